//! Values on their way between a model and the source. An array has Fortran's last dimension first,
//! as a NumPy view of the same memory would, and then any axes of columns.

use super::Machine;
use super::arithmetic::Numbers;
use super::declarations::{Component, Declared};
use super::expressions::Value;
use super::text::trimmed;
use crate::graph::{Axes, Axis, MOST_DIMENSIONS, Pick, Shape, dimensions};
use crate::halt::{refuse, require};
use crate::memory::{Numeric, Type, View};
use crate::read::syntax::{Declaration, Expr};
use ebbtide_model::{DType, Traced};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub enum Given {
    Traced(Traced),
    /// In row-major order. Only what is known can set a size.
    Known {
        dtype: DType,
        shape: Vec<usize>,
        elements: Arc<[f64]>,
    },
    Text(String),
    /// Some components of a derived type, or `re` and `im` of a complex number.
    Record(Vec<(String, Given)>),
    /// An array of strings, or of a derived type.
    List(Vec<Given>),
    /// Storage as it is declared, for the source to set.
    Unset,
}

/// An array has no lower bounds of its own, and a record no type. What a pointer or an allocatable needs
/// of those goes with it, under these names.
const VALUES: &str = "values";
const LBOUND: &str = "lbound";
/// The shape of a component that is left out, if it would otherwise seem unallocated or have its default.
const UNSET: &str = "unset";
const DYNAMIC_TYPE: &str = "(type)";

impl From<Traced> for Given {
    fn from(x: Traced) -> Self {
        x.known().map_or(Self::Traced(x), |only| Self::Known {
            dtype: x.dtype(),
            shape: Vec::new(),
            elements: [only].into(),
        })
    }
}

impl Given {
    fn integers(numbers: impl Iterator<Item = i64>) -> Self {
        let elements = Arc::<[f64]>::from_iter(numbers.map(|number| number as f64));
        Self::Known { dtype: DType::Int, shape: vec![elements.len()], elements }
    }

    fn with_bounds(self, lower: Self) -> Self {
        Self::Record(vec![(VALUES.into(), self), (LBOUND.into(), lower)])
    }

    /// The array itself, and its lower bounds if it comes with them.
    fn without_bounds(&self) -> (&Self, Option<&Self>) {
        let Self::Record(parts) = self else { return (self, None) };
        let part = |name: &str| parts.iter().find(|part| part.0 == name).map(|part| &part.1);
        match (part(VALUES), part(LBOUND)) {
            (Some(values), lower @ Some(_)) if parts.len() == 2 => (values, lower),
            _ => (self, None),
        }
    }

    /// Of numbers.
    pub(super) fn shape(&self) -> Option<Vec<usize>> {
        match self.without_bounds().0 {
            Self::Traced(x) => Some(x.shape().to_vec()),
            Self::Known { shape, .. } => Some(shape.clone()),
            _ => None,
        }
    }

    /// `None` if it suits any.
    pub(super) fn rank(&self) -> Option<usize> {
        match self.without_bounds().0 {
            Self::Text(_) => Some(0),
            Self::List(_) => Some(1),
            _ => self.shape().map(|shape| shape.len()),
        }
    }

    fn numeric(&self) -> Option<Numeric> {
        let dtype = match self.without_bounds().0 {
            Self::Traced(x) => x.dtype(),
            Self::Known { dtype, .. } => *dtype,
            _ => return None,
        };
        Some(match dtype {
            DType::Float => Numeric::Real(8),
            DType::Int => Numeric::Integer(8),
            _ => Numeric::Logical,
        })
    }

    /// Whether a generic name should take it for this type.
    pub(super) fn suits(&self, ty: &Type) -> bool {
        match (self.without_bounds().0, ty) {
            (Self::Unset, _)
            | (Self::Text(_), Type::Text(_))
            | (Self::Record(_), Type::Numeric(Numeric::Complex(_))) => true,
            (Self::Record(parts), Type::Record(layout)) => parts.iter().all(|(name, _)| {
                name.contains('(')
                    || layout.components.iter().any(|each| *each.name == name.to_lowercase())
            }),
            (Self::List(items), _) => items.iter().all(|item| item.suits(ty)),
            (_, Type::Numeric(Numeric::Integer(4))) => self.numeric() == Some(Numeric::Integer(8)),
            (_, Type::Numeric(numeric)) => self.numeric() == Some(*numeric),
            _ => false,
        }
    }
}

impl Machine {
    /// Numbers or a string. It has so many dimensions of its own, and may have the columns after them.
    pub(super) fn given_value(&self, given: &Given, rank: usize, columns: &[Axis]) -> Value {
        let (graph, given) = (self.graph(), given.without_bounds().0);
        let (Some(all), Some(ty)) = (given.shape(), given.numeric()) else {
            let Given::Text(text) = given else {
                refuse!("numbers or a string must be given here")
            };
            return Value::text(text.as_bytes());
        };
        let rank = if all.is_empty() { 0 } else { rank };
        let (own, across) = all.split_at(rank.min(all.len()));
        let lanes = &columns[columns.len().saturating_sub(across.len())..];
        let fits = own.len() == rank
            && (rank == 0 || across.is_empty() || across.len() == columns.len())
            && across.len() == lanes.len();
        let fits = fits
            && all.len() < MOST_DIMENSIONS
            && across.iter().zip(lanes).all(|(&len, lane)| len == 1 || len == lane.len);
        require!(
            fits,
            "this has {rank} dimensions, with columns of shape {:?}, but is given an array of shape {all:?}",
            Vec::from_iter(columns.iter().map(|lane| lane.len))
        );
        let shape = Shape::from_iter(own.iter().rev().copied());
        let lanes =
            Axes::from_iter(across.iter().zip(lanes).map(|(&len, lane)| Axis { len, ..*lane }));
        let axes = [&dimensions(&shape)[..], &lanes].concat();
        let node = match given {
            Given::Traced(x) => {
                let leaf = graph.leaf(&axes, x.dtype(), x.dtype() == DType::Float);
                graph.bind_for_good(&leaf, *x);
                leaf
            }
            Given::Known { dtype, elements, .. } => graph.known(&axes, *dtype, elements.to_vec()),
            _ => unreachable!("it has a shape"),
        };
        let shared = Vec::from_iter(
            lanes.iter().filter(|lane| lane.len == 1).map(|&lane| (lane, Pick::At(0))),
        );
        Numbers { node: graph.take(&node, &shared), imaginary: None, ty, shape }.into()
    }

    /// Storage for an argument of the present procedure.
    pub(super) fn given_argument(
        &self,
        dummy: &Declaration,
        given: &Given,
        columns: &[Axis],
    ) -> View {
        let view = match given {
            _ if dummy.is_slot() => self.new_slot(dummy),
            _ => {
                let shape = self.shape_given(given, dummy.extents.len());
                let ty = self.type_of(dummy, || length_given(given));
                self.build(
                    &dummy.name,
                    &ty,
                    &self.bounds(&dummy.extents, &shape),
                    &[],
                    &self.memory.birth(),
                )
            }
        };
        self.put(&view, given, columns, &dummy.name);
        view
    }

    fn shape_given(&self, given: &Given, rank: usize) -> Shape {
        match given.without_bounds().0 {
            Given::List(items) => Shape::from_slice(&[items.len()]),
            Given::Record(parts) if rank > 0 => {
                parts.first().map(|(_, part)| self.shape_given(part, rank)).unwrap_or_default()
            }
            _ => given.shape().unwrap_or_default().into_iter().take(rank).rev().collect(),
        }
    }

    pub(super) fn put(&self, view: &View, given: &Given, columns: &[Axis], name: &str) {
        let (given, lower) = given.without_bounds();
        self.deeper(|| match (given, &view.ty) {
            (Given::Unset, _) => {}
            (_, Type::Slot(declared)) => {
                self.put(&self.room_for(view, declared, given, lower), given, columns, name)
            }
            (Given::Record(parts), _) => self.put_components(view, parts, columns, name),
            (Given::List(items), _) => {
                require!(items.len() == view.size(), "`{name}` has {} elements, but is given {}", view.size(), items.len());
                view.elements(self.graph()).zip(items).for_each(|(element, item)| self.put(&element, item, columns, name));
            }
            _ => {
                let (value, wanted) = (self.given_value(given, view.rank(), columns), view.shape());
                let numpy = |shape: &Shape| Vec::from_iter(shape.iter().rev().copied());
                require!(
                    value.shape().is_empty() || value.shape() == wanted,
                    "`{name}` needs an array of shape {:?}, with Fortran's last dimension first, but is given {:?}", numpy(&wanted), numpy(&value.shape())
                );
                let is_cut = matches!((&view.ty, value.ty()), (Type::Numeric(Numeric::Integer(_)), Type::Numeric(Numeric::Real(_))));
                require!(!is_cut, "`{name}` is an integer, but is given reals");
                self.assign(view, &value);
            }
        });
    }

    fn put_components(&self, view: &View, parts: &[(String, Given)], columns: &[Axis], name: &str) {
        let part_named = |name: &str| {
            parts.iter().find(|(each, _)| each.eq_ignore_ascii_case(name)).map(|(_, given)| given)
        };
        if let Some(Given::Text(ty)) = part_named(DYNAMIC_TYPE) {
            require!(
                view.ty.to_string() == *ty,
                "`{name}` would be a {}, but is given a {ty}. Keep it in a module, and set it up with `after`",
                view.ty
            );
        }
        for (key, given) in parts.iter().filter(|(key, _)| key != DYNAMIC_TYPE) {
            let (word, part) =
                key.strip_suffix(')').and_then(|key| key.split_once('(')).unwrap_or(("", key));
            let field = self.component(view, &part.to_lowercase());
            let field = field
                .filter(|_| ["", LBOUND, UNSET].contains(&word))
                .unwrap_or_else(|| refuse!("`{name}` has no component `{key}`"));
            let (lower, name) =
                (part_named(&format!("{LBOUND}({part})")), format!("{name}%{part}"));
            match (word, given, &field.ty) {
                ("", ..) => {
                    let bounded = lower.map(|lower| given.clone().with_bounds(lower.clone()));
                    self.put(&field, bounded.as_ref().unwrap_or(given), columns, &name);
                }
                (LBOUND, ..) => {}
                _ if part_named(part).is_some() => {}
                (_, _, Type::Slot(_)) if self.pointee(field.clone()).is_some() => {}
                (_, Given::Known { elements, .. }, ty) => {
                    let shape = elements.iter().map(|&len| len as usize).collect();
                    let like = Given::Known { dtype: DType::Float, shape, elements: [].into() };
                    let target = match ty {
                        Type::Slot(declared) => self.room_for(&field, declared, &like, lower),
                        _ => field.clone(),
                    };
                    let what =
                        format!("`{name}`, which its dict left out as it was not wholly set");
                    self.spoil(&target, self.graph().mark(&what));
                }
                _ => refuse!("the shape of `{name}` must be plain integers"),
            }
        }
    }

    /// What a slot holds, which is allocated first if need be.
    fn room_for(
        &self,
        slot: &View,
        declared: &Declared,
        given: &Given,
        lower: Option<&Given>,
    ) -> View {
        let (name, rank) = (&declared.declaration.name, declared.declaration.extents.len());
        let lower = lower.map(|lower| match lower {
            Given::Known { dtype: DType::Int, elements, .. } if elements.len() == rank => {
                elements.iter().map(|&bound| bound as i64).collect()
            }
            _ => refuse!("the `lbound` of `{name}` must be {rank} plain integers"),
        });
        let (table, at) = self.cell(slot);
        let held = self.memory.held(table, at).and_then(|_| self.pointee(slot.clone()));
        let mut target = held.unwrap_or_else(|| {
            require!(
                lower.is_some() || rank == 0 || !table.has_lost_bounds.get(),
                "an omitted routine may have given `{name}` lower bounds other than 1, so set it to \
                 {{\"values\": array, \"lbound\": [...]}}"
            );
            let bounds = Vec::from_iter(self.shape_given(given, rank).into_iter().map(|len| (1, len)));
            self.allocate(slot, declared, &bounds, length_given(given).map(Type::Text))
        });
        if let Some(lower) = lower.filter(|lower| *lower != target.lower) {
            target.lower = lower;
            self.point(slot, Some(target.clone()));
        }
        target
    }

    /// What a pointer or an allocatable holds, with its type if that is not the declared one. Then its
    /// lower bounds, unless they are all 1.
    fn taken_from(&self, view: &View, target: &View, mut given: Given) -> (Given, Option<Given>) {
        if !matches!(view.ty, Type::Slot(_)) {
            return (given, None);
        }
        if matches!((&target.ty, self.profile(view).0), (Type::Record(own), Type::Record(declared)) if !own.is(&declared))
        {
            let records = match &mut given {
                Given::List(items) => &mut items[..],
                only => std::slice::from_mut(only),
            };
            for record in records {
                if let Given::Record(parts) = record {
                    parts.insert(0, (DYNAMIC_TYPE.into(), Given::Text(target.ty.to_string())));
                }
            }
        }
        let has_bounds = target.lower.iter().any(|&bound| bound != 1);
        let lower = has_bounds.then(|| Given::integers(target.lower.iter().copied()));
        (given, lower)
    }

    /// What a subroutine has left in an argument, as another call can take it.
    pub(super) fn taken_argument(&self, view: &View, columns: &[Axis], has_columns: bool) -> Given {
        let Some(target) = self.pointee(view.clone()) else { return Given::Unset };
        match self.taken_from(view, &target, self.taken(&self.load(&target), columns, has_columns))
        {
            (given, Some(lower)) => given.with_bounds(lower),
            (given, None) => given,
        }
    }

    /// A component that is not wholly set is left out. Numbers get the columns if they need them, or
    /// `has_columns` says so.
    pub(super) fn taken(&self, value: &Value, columns: &[Axis], has_columns: bool) -> Given {
        let graph = self.graph();
        let part = |view: &View| {
            let target = self.pointee(view.clone())?;
            let value = self.load(&target);
            let is_set = |x: &Numbers| {
                x.imaginary
                    .iter()
                    .chain([&x.node])
                    .all(|node| graph.shadow(node, true).number() == Some(0.0))
            };
            let is_set = match &value {
                Value::Numbers(x) => is_set(x),
                other => !matches!(other, Value::Text(Err(_))),
            };
            is_set.then(|| {
                self.taken_from(view, &target, self.deeper(|| self.taken(&value, columns, false)))
            })
        };
        match value {
            Value::Numbers(x) if x.imaginary.is_some() => Given::Record(
                ["re", "im"]
                    .iter()
                    .zip(x.parts())
                    .map(|(name, part)| {
                        (name.to_string(), self.taken(&part.into(), columns, has_columns))
                    })
                    .collect(),
            ),
            Value::Numbers(x) => {
                let node = self.memory.require_set(&x.node);
                let has_columns = has_columns || node.axes().iter().any(|axis| axis.is_lane());
                let axes =
                    [&dimensions(&x.shape)[..], if has_columns { columns } else { &[] }].concat();
                graph.perform(&self.memory.take_effects(None));
                match node.is_known() {
                    true => Given::Known {
                        dtype: node.dtype(),
                        shape: axes.iter().map(|axis| axis.len).collect(),
                        elements: graph.spread(&node, &axes).into(),
                    },
                    false => Given::Traced(graph.traced(&node, &axes)),
                }
            }
            Value::Text(text) => text.as_ref().map_or(Given::Unset, |text| {
                Given::Text(String::from_utf8_lossy(trimmed(text)).into())
            }),
            Value::Object(view @ View { ty: Type::Record(layout), .. }) if view.rank() == 0 => {
                let mut parts = Vec::new();
                for (at, Component { name, start, .. }) in layout.components.iter().enumerate() {
                    let field = view.field(at);
                    let lower = if let Some((given, lower)) = part(&field) {
                        parts.push((name.to_string(), given));
                        lower
                    } else if (start.is_some() || matches!(field.ty, Type::Slot(_)))
                        && let Some(target) = self.pointee(field.clone())
                    {
                        let shape = target.shape().into_iter().rev().map(|len| len as i64);
                        parts.push((format!("{UNSET}({name})"), Given::integers(shape)));
                        self.taken_from(&field, &target, Given::Unset).1
                    } else {
                        None
                    };
                    parts.extend(lower.map(|lower| (format!("{LBOUND}({name})"), lower)));
                }
                Given::Record(parts)
            }
            Value::Object(view) => Given::List(
                view.elements(graph)
                    .map(|element| part(&element).map_or(Given::Unset, |(given, _)| given))
                    .collect(),
            ),
        }
    }

    pub(super) fn parsed_name(&self, text: &str) -> Expr {
        crate::read::expression(text)
            .unwrap_or_else(|| refuse!("`{text}` is not a Fortran variable or expression"))
    }
}

fn length_given(given: &Given) -> Option<usize> {
    match given.without_bounds().0 {
        Given::Text(text) => Some(text.len()),
        Given::List(items) => items.iter().filter_map(length_given).max(),
        _ => None,
    }
}
