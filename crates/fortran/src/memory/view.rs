//! Names for storage: variables, sections, components and arguments.
//!
//! An array of a derived type is one array for each component, so a loop over it has lanes too.

use super::{Key, Memory, Part, Store, Table};
use crate::graph::{Axis, Graph, Node, Shape};
use crate::halt::require;
use crate::run::{Declared, Layout};
use ebbtide_model::{Binary, DType, Unary};
use smallvec::SmallVec;
use std::rc::Rc;

/// With its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numeric {
    Integer(u8),
    Real(u8),
    Complex(u8),
    Logical,
}

#[derive(Clone)]
pub enum Type {
    Numeric(Numeric),
    /// With its length.
    Text(usize),
    Record(Rc<Layout>),
    /// A pointer or an allocatable itself.
    Slot(Rc<Declared>),
}

#[derive(Clone)]
pub enum Data {
    Numbers(Rc<Store>),
    Cells(Rc<Table>),
    /// Each has its own dimensions first, and then those of the whole. A complex number has two.
    Fields(Rc<[View]>),
}

#[derive(Clone)]
enum Dimension {
    Fixed(Part),
    Free {
        start: i64,
        step: i64,
        len: usize,
    },
    /// A vector subscript. Such a view is only read or written as a whole.
    List(Node, usize),
}

/// From a view's subscripts to those of its storage.
#[derive(Clone)]
struct Map {
    dimensions: SmallVec<[Dimension; 3]>,
    /// If there is one, the last of the dimensions are its own.
    sequence: Option<Rc<Sequence>>,
}

/// An array of another shape over the elements of a map, as an argument may be.
struct Sequence {
    shape: Shape,
    offset: Node,
    over: Map,
}

#[derive(Clone)]
pub struct View {
    pub data: Data,
    pub ty: Type,
    map: Map,
    pub lower: SmallVec<[i64; 3]>,
    /// Where a substring begins.
    pub first_character: usize,
}

/// Counted from 0.
pub enum Subscript {
    At(Node),
    Range {
        start: i64,
        step: i64,
        len: usize,
    },
    /// Along the first dimension of an array expression.
    List(Node, usize),
}

impl Numeric {
    pub fn dtype(self) -> DType {
        match self {
            Self::Integer(_) => DType::Int,
            Self::Logical => DType::Bool,
            Self::Real(_) | Self::Complex(_) => DType::Float,
        }
    }
}

impl std::fmt::Display for Type {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Numeric(numeric) => write!(f, "{}", format!("{numeric:?}").to_lowercase()),
            Self::Text(_) => write!(f, "character"),
            Self::Record(layout) => write!(f, "type({})", layout.definition.name),
            Self::Slot(_) => write!(f, "pointer"),
        }
    }
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        self.lower == other.lower && self.is_same_storage(other)
    }
}

impl Map {
    fn shape(&self) -> Shape {
        let len = |each: &Dimension| {
            if let Dimension::Free { len, .. } | Dimension::List(_, len) = each {
                Some(*len)
            } else {
                None
            }
        };
        self.dimensions.iter().filter_map(len).collect()
    }

    /// Each dimension, with the free ones at these subscripts.
    fn fixed(&self, graph: &Graph, subscripts: &[Part]) -> Key {
        let mut subscripts = subscripts.iter();
        let part = |each: &Dimension| match *each {
            Dimension::Fixed(ref part) => part.clone(),
            Dimension::Free { start, step, .. } => {
                moved(graph, subscripts.next().expect("one for each"), start, step)
            }
            Dimension::List(ref list, len) => {
                Part::of(listed(graph, list, len, subscripts.next().expect("one for each")))
            }
        };
        self.dimensions.iter().map(part).collect()
    }

    fn key(&self, graph: &Graph, subscripts: &[Part]) -> Key {
        let mut key = self.fixed(graph, subscripts);
        let Some(Sequence { shape, offset, over }) = self.sequence.as_deref() else { return key };
        let own = Vec::from_iter(key.drain(key.len() - shape.len()..).map(|part| part.node(graph)));
        let mut rest = graph.binary(Binary::Add, offset, &flattened(graph, &own, shape));
        let mut next = |len: usize| {
            let len = Node::from(len.max(1) as i64);
            let quotient = graph.binary(
                Binary::Div,
                &graph.cast(&rest, DType::Float),
                &graph.cast(&len, DType::Float),
            );
            let index = graph.binary(Binary::Mod, &rest, &len);
            rest = graph.cast(&graph.unary(Unary::Floor, &quotient), DType::Int);
            Part::of(index)
        };
        key.extend(over.key(graph, &Vec::from_iter(over.shape().into_iter().map(&mut next))));
        key
    }
}

fn listed(graph: &Graph, list: &Node, len: usize, at: &Part) -> Node {
    graph.gather(list, &[(Axis::dimension(0, len), at.node(graph))])
}

/// `start + step * part`.
fn moved(graph: &Graph, part: &Part, start: i64, step: i64) -> Part {
    match *part {
        Part::At(at) => Part::At(start + step * at),
        Part::Run { axis, start: first, step: stride } => {
            Part::Run { axis, start: start + step * first, step: step * stride }
        }
        Part::Any(_) if (start, step) == (0, 1) => part.clone(),
        Part::Any(ref index) => Part::Any(graph.binary(
            Binary::Add,
            &graph.binary(Binary::Mul, index, &step.into()),
            &start.into(),
        )),
    }
}

fn flattened(graph: &Graph, indices: &[Node], shape: &[usize]) -> Node {
    indices.iter().zip(shape).rev().fold(0.into(), |outer, (index, &len)| {
        graph.binary(Binary::Add, &graph.binary(Binary::Mul, &outer, &(len as i64).into()), index)
    })
}

impl View {
    pub fn new(data: Data, ty: Type, bounds: &[(i64, usize)]) -> Self {
        let dimensions =
            bounds.iter().map(|&(_, len)| Dimension::Free { start: 0, step: 1, len }).collect();
        let lower = bounds.iter().map(|&(lower, _)| lower).collect();
        Self { data, ty, map: Map { dimensions, sequence: None }, lower, first_character: 0 }
    }

    pub fn shape(&self) -> Shape {
        self.map.shape()
    }

    pub fn rank(&self) -> usize {
        self.lower.len()
    }

    pub fn size(&self) -> usize {
        self.shape().iter().product()
    }

    pub fn bounds(&self) -> Vec<(i64, usize)> {
        self.lower.iter().copied().zip(self.shape()).collect()
    }

    pub fn has_list(&self) -> bool {
        self.map.dimensions.iter().any(|each| matches!(each, Dimension::List(..)))
    }

    pub fn counted_from_one(mut self) -> Self {
        self.lower.fill(1);
        self
    }

    /// As ASSOCIATED tells it, however each view came to them.
    pub fn has_the_elements_of(&self, graph: &Graph, other: &Self) -> bool {
        if !self.has_the_data_of(other) || self.shape() != other.shape() || self.size() == 0 {
            return false;
        }
        let agree = |(a, b): (&Part, &Part)| {
            let is_equal = graph.binary(Binary::Equal, &a.node(graph), &b.node(graph));
            require!(
                a == b || is_equal.is_known() && !is_equal.axes().iter().any(|axis| axis.is_lane()),
                "whether these are associated depends on the model's state, or on a loop's turn"
            );
            a == b || is_equal.number() == Some(1.0)
        };
        self.first_character == other.first_character
            && self.key(graph).iter().zip(&other.key(graph)).all(agree)
    }

    fn has_the_data_of(&self, other: &Self) -> bool {
        match (&self.data, &other.data) {
            (Data::Numbers(a), Data::Numbers(b)) => Rc::ptr_eq(a, b),
            (Data::Cells(a), Data::Cells(b)) => Rc::ptr_eq(a, b),
            (Data::Fields(a), Data::Fields(b)) => Rc::ptr_eq(a, b),
            _ => false,
        }
    }

    fn is_same_storage(&self, other: &Self) -> bool {
        let same = |pair: (&Dimension, &Dimension)| match pair {
            (Dimension::Fixed(a), Dimension::Fixed(b)) => a == b,
            (
                Dimension::Free { start, step, len },
                Dimension::Free { start: a, step: b, len: c },
            ) => (start, step, len) == (a, b, c),
            _ => false,
        };
        let sequence = |view: &Self| view.map.sequence.as_ref().map(Rc::as_ptr);
        self.has_the_data_of(other)
            && sequence(self) == sequence(other)
            && self.map.dimensions.iter().zip(&other.map.dimensions).all(same)
    }

    /// Its elements in its storage, with its dimensions along those of an array expression.
    pub fn key(&self, graph: &Graph) -> Key {
        let dimensions = self
            .shape()
            .into_iter()
            .enumerate()
            .map(|(at, len)| Part::all(Axis::dimension(at, len)));
        self.map.key(graph, &Key::from_iter(dimensions))
    }

    /// `subscripts` has one for each of the first dimensions.
    pub fn section(&self, graph: &Graph, subscripts: impl IntoIterator<Item = Subscript>) -> Self {
        let (mut view, mut subscripts) = (self.clone(), subscripts.into_iter());
        for dimension in &mut view.map.dimensions {
            require!(
                !matches!(dimension, Dimension::List(..)),
                "this use of a vector subscript cannot be traced"
            );
            let Dimension::Free { start, step, .. } = *dimension else { continue };
            match subscripts.next() {
                Some(Subscript::At(index)) => {
                    *dimension = Dimension::Fixed(moved(graph, &Part::of(index), start, step))
                }
                Some(Subscript::Range { start: first, step: stride, len }) => {
                    *dimension =
                        Dimension::Free { start: start + step * first, step: step * stride, len };
                }
                Some(Subscript::List(list, len)) => {
                    *dimension = Dimension::List(
                        moved(graph, &Part::Any(list), start, step).node(graph),
                        len,
                    );
                }
                None => {}
            }
        }
        view.lower = SmallVec::from_elem(1, view.shape().len());
        view
    }

    /// By its place in Fortran's order.
    pub fn element(&self, graph: &Graph, mut at: usize) -> Self {
        let subscript = |len: usize| {
            let index = at % len;
            at /= len;
            Subscript::At((index as i64).into())
        };
        self.section(graph, self.shape().into_iter().map(subscript))
    }

    pub fn elements<'a>(&'a self, graph: &'a Graph) -> impl Iterator<Item = Self> + 'a {
        (0..self.size()).map(|at| {
            graph.spend(1);
            self.element(graph, at)
        })
    }

    pub fn fields(&self) -> &[Self] {
        if let Data::Fields(fields) = &self.data { fields } else { &[] }
    }

    /// A component of each element, with its own dimensions first.
    pub fn field(&self, at: usize) -> Self {
        let mut field = self.fields()[at].clone();
        field.map.dimensions.extend(self.map.dimensions.iter().cloned());
        field.map.sequence = self.map.sequence.clone();
        field.lower.extend(self.lower.iter().map(|_| 1));
        field
    }

    /// Its elements from the one at `start` on, as an array of another shape. Without a `last` extent,
    /// that takes all that is left.
    pub fn sequence(
        &self,
        memory: &Memory,
        start: &[Node],
        leading: &[usize],
        last: Option<usize>,
    ) -> Self {
        let (graph, own, at) = (&memory.graph, self.shape(), leading.len());
        let is_aligned = at < own.len()
            && own[..at] == *leading
            && start[..at].iter().all(|index| index.number() == Some(0.0));
        if is_aligned
            && let Some(first) = start[at].number()
            && let Some(room) = own[at].checked_sub(first as usize)
            && let Some(len) =
                last.or((at + 1 == own.len()).then_some(room)).filter(|&len| len <= room)
        {
            let ranges = leading.iter().map(|&len| (0, len)).chain([(first as i64, len)]);
            let ranges = ranges.map(|(start, len)| Subscript::Range { start, step: 1, len });
            return self
                .section(graph, ranges.chain(start[at + 1..].iter().cloned().map(Subscript::At)));
        }
        let (offset, layer) = (
            flattened(graph, start, &own),
            leading.iter().fold(1usize, |size, &len| size.saturating_mul(len)),
        );
        require!(
            offset.is_known() || last.is_some(),
            "the element at which this array begins depends on the model's state"
        );
        let room = self.size().saturating_sub(offset.range().1 as usize);
        let shape =
            Shape::from_iter(leading.iter().copied().chain([last.unwrap_or(room / layer.max(1))]));
        let size = shape.iter().fold(1usize, |size, &len| size.saturating_mul(len));
        let is_short = graph.binary(
            Binary::Less,
            &(self.size() as f64 - size as f64).into(),
            &graph.cast(&offset, DType::Float),
        );
        memory.forbid(&is_short, &|| {
            format!("{size} elements are wanted here, but the array that is given has fewer left")
        });
        let mut view = Self::new(
            self.data.clone(),
            self.ty.clone(),
            &Vec::from_iter(shape.iter().map(|&len| (1, len))),
        );
        view.map.sequence = Some(Sequence { shape, offset, over: self.map.clone() }.into());
        Self { first_character: self.first_character, ..view }
    }
}
