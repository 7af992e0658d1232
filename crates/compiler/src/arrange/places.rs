//! Chooses where each axis of the model goes.

use crate::axes::{Alignment, Class, Classes, handed_on, long_axes};
use crate::known::{Known, single_index};
use crate::writer::long_extents;
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Reduction, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The longest axis that is split, unless kernels cannot do without.
const FEW_PARTS: usize = 8;
/// The longest fourth axis that is split. Each part lengthens the kernels.
const MOST_PARTS: usize = 64;
/// A program with an array of more parts than this would take minutes to compile.
const MOST_OF_AN_ARRAY: usize = 128;
/// The longest axis that is moved to the layers.
const MOST_LAYERS: usize = 256;
/// Rows that are shorter than this waste much of their vectors.
const SHORT_ROW: usize = 32;
/// What transposing an element costs, in the operations on it that must gain.
const TRANSPOSE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Each position becomes an array of its own.
    Split,
    /// The position in `[layer, y, x]`.
    Axis(usize),
}

/// The place of each axis of an array, or of each dimension of an instruction. Those of extent 1
/// have none.
pub type Layout = Vec<Option<Place>>;

pub struct Places {
    classes: Classes,
    places: FxHashMap<Class, Place>,
}

/// What loops do with arrays that have the same axes. Work is counted in elements.
#[derive(Default)]
struct Usage {
    work: usize,
    /// For each axis: the sums and solves along it.
    columns: BTreeMap<Class, usize>,
    /// For each axis: the work with fields that lack it, as maps lack layers.
    maps: BTreeMap<Class, usize>,
}

impl Places {
    /// `None` if the program is best left as it is.
    pub fn choose(main: &Block, tables: &Tables, known: &Known) -> Option<Self> {
        let classes = Classes::of(main, tables, known);
        let mut this = Self { classes, places: FxHashMap::default() };
        let (mut aligned, mut others) = (Vec::new(), Vec::new());
        main.visit(&mut |inst| match Alignment::of(inst, tables) {
            Some(alignment) => aligned.push((inst, alignment)),
            None => others.push(inst),
        });
        let unsplittable = aligned.iter().filter(|(inst, _)| !can_split(inst, tables, known));
        let mut unsplittable =
            FxHashSet::from_iter(unsplittable.filter_map(|x| this.along(&x.1, tables)));
        this.keep_the_grids_axes(tables);
        unsplittable.extend(this.places.keys());
        aligned.retain(|(inst, _)| known.varies(inst));

        this.split(&aligned, &unsplittable, tables, known);
        if aligned.iter().any(|(_, alignment)| this.parts(alignment, tables) > MOST_OF_AN_ARRAY) {
            return None;
        }
        this.orient(&aligned, tables);

        let moved = |x: &Value| {
            let layout = this.of_value(*x, tables).unwrap_or_default();
            let places = Vec::from_iter(layout.iter().flatten());
            let is_split = places.contains(&&Place::Split);
            let is_moved = is_split || places.len() == 3 && !axes_in(&layout).is_sorted();
            if is_moved { tables[*x].elements() } else { 0 }
        };
        let most_moved = |inst: &Inst| inst.args.iter().chain(&inst.outs).map(moved).max();
        let (kept, lost): (Vec<_>, Vec<_>) =
            aligned.iter().partition(|(inst, a)| this.of_dims(inst, a, tables).is_some());
        let others =
            others.into_iter().filter(|i| known.varies(i) && handed_on(i).next().is_none());
        let gain: usize = kept.iter().filter_map(|(inst, _)| most_moved(inst)).sum();
        let loss: usize = lost.iter().map(|x| x.0).chain(others).filter_map(most_moved).sum();
        (gain > TRANSPOSE * loss).then_some(this)
    }

    /// A block divides its fields by their last two axes, so those are neither moved nor split.
    fn keep_the_grids_axes(&mut self, tables: &Tables) {
        for (x, ty) in (0..).map(Value).zip(&tables.types).filter(|(_, ty)| ty.is_field) {
            for (axis, place) in (0..ty.shape.len()).rev().zip([2, 1].map(Place::Axis)) {
                self.places.extend(self.classes.get((x, axis)).map(|class| (class, place)));
            }
        }
    }

    fn along(&self, alignment: &Alignment, tables: &Tables) -> Option<Class> {
        self.classes.of_dims(alignment, tables)[alignment.along?]
    }

    /// The classes of an instruction's widest array, but for those that are split.
    fn frame(&self, alignment: &Alignment, tables: &Tables) -> Vec<Class> {
        let classes_of = |x: Value| long_axes(x, tables).filter_map(|axis| self.classes.get(axis));
        let widest = alignment.arrays.iter().map(|x| x.0).max_by_key(|&x| classes_of(x).count());
        widest.into_iter().flat_map(classes_of).filter(|&class| !self.is_split(class)).collect()
    }

    fn parts(&self, alignment: &Alignment, tables: &Tables) -> usize {
        let classes = self.classes.of_dims(alignment, tables).into_iter().flatten();
        classes.filter(|&x| self.is_split(x)).map(|x| self.classes.extent(x)).product()
    }

    fn is_split(&self, class: Class) -> bool {
        self.places.get(&class) == Some(&Place::Split)
    }

    /// Splits the axes that a step rolls, a short last axis of two, and the shortest until three are left.
    fn split(
        &mut self,
        work: &[(&Inst, Alignment)],
        barred: &FxHashSet<Class>,
        tables: &Tables,
        known: &Known,
    ) {
        let is_allowed = |class: &Class, all: &Classes| {
            all.extent(*class) <= FEW_PARTS && !barred.contains(class)
        };
        for (inst, alignment) in work {
            if matches!(inst.op, Op::Gather { .. })
                && tables[inst.args[0]] == tables[inst.outs[0]]
                && known.indices(inst, tables).is_some()
                && let Some(class) = self.along(alignment, tables)
                && is_allowed(&class, &self.classes)
            {
                self.places.insert(class, Place::Split);
            }
        }
        let frames = work.iter().map(|(_, alignment)| self.frame(alignment, tables));
        let mut in_fields = FxHashSet::from_iter(frames.filter(|frame| frame.len() > 2).flatten());
        // A narrow tile is no list of short vectors, as a shift along both its axes shows.
        for (inst, alignment) in work {
            let is_moved = |&dim: &usize| !crate::axes::takes_whole(inst, dim, tables);
            if (0..alignment.dims).filter(is_moved).count() > 1 {
                in_fields.extend(self.frame(alignment, tables));
            }
        }
        let terms = matrix_terms(work, tables);
        let is_product = |a: &Alignment| a.arrays.iter().any(|(x, _)| terms.contains(x));
        let products = work.iter().filter(|(_, alignment)| is_product(alignment));
        let in_products = FxHashSet::from_iter(products.flat_map(|x| self.frame(&x.1, tables)));
        for (_, alignment) in work.iter().filter(|(_, alignment)| !is_product(alignment)) {
            let mut frame = self.frame(alignment, tables);
            if let [long, short] = frame[..]
                && self.classes.extent(long) >= 2 * SHORT_ROW
                && is_allowed(&short, &self.classes)
                && !in_products.contains(&short)
                && !in_fields.contains(&short)
            {
                self.places.insert(short, Place::Split);
            }
            let spare = frame.len().saturating_sub(3);
            let extent = |class: &Class| self.classes.extent(*class);
            frame.sort_by_key(extent);
            // The two longest are the grid's, which never stand in for a short axis that is barred.
            let long = frame.iter().rev().take(2).filter(|x| extent(x) > FEW_PARTS).count();
            frame.truncate(frame.len() - long);
            frame.retain(|x| extent(x) <= MOST_PARTS && !barred.contains(x));
            if frame.len() >= spare {
                self.places.extend(frame[..spare].iter().map(|&class| (class, Place::Split)));
            }
        }
    }

    /// The arrays with the most work choose first, and the others follow them.
    fn orient(&mut self, work: &[(&Inst, Alignment)], tables: &Tables) {
        let mut usages: BTreeMap<Vec<Class>, Usage> = BTreeMap::new();
        let mut parted = FxHashSet::default();
        for (inst, alignment) in work {
            let frame = self.frame(alignment, tables);
            let of_dims = self.classes.of_dims(alignment, tables);
            if of_dims.iter().flatten().any(|&class| self.is_split(class)) {
                parted.insert(frame.clone());
            }
            usages.entry(frame).or_default().add(inst, alignment, &of_dims, tables);
        }
        usages.retain(|frame, _| frame.len() <= 3 && are_distinct(frame));
        let mut usages = Vec::from_iter(usages);
        usages.sort_by_key(|(frame, usage)| Reverse((frame.len(), usage.work)));
        for (frame, usage) in usages {
            let taken = Vec::from_iter(frame.iter().filter_map(|c| self.places.get(c).copied()));
            let order = match frame[..] {
                [a, b, c] if taken.is_empty() => usage.order([a, b, c], &self.classes).to_vec(),
                _ if taken.is_empty() && !parted.contains(&frame) => continue,
                _ => frame,
            };
            let mut free = (0..3).rev().map(Place::Axis).filter(|place| !taken.contains(place));
            for class in order.into_iter().rev() {
                self.places.entry(class).or_insert_with(|| free.next().expect("three are enough"));
            }
        }
    }

    /// How a loop or a branch hands on a value. `None` is as the model wrote it.
    pub fn of_value(&self, x: Value, tables: &Tables) -> Option<Layout> {
        let mut layout = vec![None; tables[x].shape.len()];
        for axis in long_axes(x, tables) {
            layout[axis.1] = Some(*self.places.get(&self.classes.get(axis)?)?);
        }
        (is_sound(&layout) && tables[x].elements() > 0).then_some(layout)
    }

    /// How an instruction's dimensions lie. `None` if it must have its arrays as they were written.
    pub fn of_dims(&self, inst: &Inst, alignment: &Alignment, tables: &Tables) -> Option<Layout> {
        let classes = self.classes.of_dims(alignment, tables);
        let mut layout = vec![None; alignment.dims];
        for (_, dim) in alignment.long_axes(tables) {
            layout[dim] = Some(*self.places.get(&classes[dim]?)?);
        }
        // A dimension with no place is dropped, so nothing may happen along it.
        let is_idle = |dim: usize| {
            alignment.along != Some(dim) && crate::axes::takes_whole(inst, dim, tables)
        };
        let is_complete = (0..alignment.dims).all(|dim| layout[dim].is_some() || is_idle(dim));
        let is_one_sum = matches!(inst.op, Op::StartSum { .. });
        let is_possible = is_complete && !(is_one_sum && layout.contains(&Some(Place::Split)));
        (is_possible && is_sound(&layout)).then_some(layout)
    }
}

impl Usage {
    fn add(&mut self, inst: &Inst, a: &Alignment, classes: &[Option<Class>], tables: &Tables) {
        let work = a.arrays.iter().map(|(x, _)| tables[*x].elements()).max().unwrap_or(0);
        self.work += work;
        match inst.op {
            Op::Reduce { kind: Reduction::Sum, axis }
            | Op::Cumsum { axis, .. }
            | Op::Tridiagonal { axis, .. } => {
                let work = work * inst.op.cost();
                classes[axis].iter().for_each(|&c| *self.columns.entry(c).or_default() += work);
            }
            Op::Binary(_) | Op::Select | Op::Broadcast => {
                let is_map = |x: Value| long_extents(&tables[x].shape).count() == 2;
                for (x, dims) in a.arrays.iter().filter(|(x, _)| is_map(*x)) {
                    let lacks =
                        |dim: &usize| long_axes(*x, tables).all(|axis| dims[axis.1] != *dim);
                    let lacked = (0..a.dims).filter(lacks).filter_map(|dim| classes[dim]);
                    lacked.for_each(|class| *self.maps.entry(class).or_default() += work);
                }
            }
            _ => {}
        }
    }

    /// Three axes as `[layer, y, x]`. They keep their order unless there is good reason.
    fn order(&self, axes: [Class; 3], classes: &Classes) -> [Class; 3] {
        let extent = |at: usize| classes.extent(axes[at]);
        let votes = |at: usize| {
            let of = |votes: &BTreeMap<Class, usize>| votes.get(&axes[at]).copied().unwrap_or(0);
            of(&self.columns) + if extent(at) <= extent(0) { of(&self.maps) } else { 0 }
        };
        let is_layers = |&at: &usize| extent(at) <= MOST_LAYERS && votes(at) > 2 * votes(0);
        let is_stub = extent(2) < SHORT_ROW && 2 * extent(2) <= extent(0).min(extent(1));
        let layers = (1..3).filter(is_layers).max_by_key(|&at| votes(at));
        let [layers, y, x] = match layers.or((is_stub && votes(0) <= votes(2)).then_some(2)) {
            None => return axes,
            Some(1) => [1, 0, 2],
            Some(_) => [2, 0, 1],
        };
        let is_narrow = extent(x) < SHORT_ROW && 2 * extent(x) <= extent(y);
        if is_narrow { [layers, x, y] } else { [layers, y, x] }.map(|at| axes[at])
    }
}

/// The terms of the matrix products that are too large to be written out. Kernels never store those.
fn matrix_terms(work: &[(&Inst, Alignment)], tables: &Tables) -> FxHashSet<Value> {
    let insts = || work.iter().map(|(inst, _)| inst);
    let sums = insts().filter(|inst| matches!(inst.op, Op::Reduce { kind: Reduction::Sum, .. }));
    let summed = FxHashSet::from_iter(sums.map(|inst| inst.args[0]));
    let products = insts().filter(|inst| {
        let is_reused =
            |&x: &Value| FEW_PARTS * tables[x].elements() <= tables[inst.outs[0]].elements();
        inst.op == Op::Binary(Binary::Mul) && inst.args.iter().all(is_reused)
    });
    products.map(|inst| inst.outs[0]).filter(|terms| summed.contains(terms)).collect()
}

/// Whether an instruction can be done part by part, if the axis that it works along is split.
fn can_split(inst: &Inst, tables: &Tables, known: &Known) -> bool {
    match inst.op {
        _ if single_index(inst, tables).is_some() => true,
        Op::Gather { .. } => known.indices(inst, tables).is_some(),
        Op::Reduce { kind: Reduction::Sum, .. } => tables[inst.outs[0]].dtype == DType::Float,
        _ => false,
    }
}

/// The positions in `[layer, y, x]` that a layout uses, in its own order.
pub fn axes_in(layout: &[Option<Place>]) -> Vec<usize> {
    let axis = |place: &Option<Place>| match *place {
        Some(Place::Axis(axis)) => Some(axis),
        _ => None,
    };
    layout.iter().filter_map(axis).collect()
}

fn is_sound(layout: &Layout) -> bool {
    layout.iter().any(Option::is_some) && are_distinct(&axes_in(layout))
}

fn are_distinct<T: PartialEq>(items: &[T]) -> bool {
    (0..items.len()).all(|i| !items[..i].contains(&items[i]))
}
