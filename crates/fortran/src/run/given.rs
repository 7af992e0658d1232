//! Values on their way between a model and the source. An array has Fortran's last dimension first,
//! as a NumPy view of the same memory would, and then any axes of columns.

use super::Machine;
use super::arithmetic::Numbers;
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
    /// Of numbers.
    pub(super) fn shape(&self) -> Option<Vec<usize>> {
        match self {
            Self::Traced(x) => Some(x.shape().to_vec()),
            Self::Known { shape, .. } => Some(shape.clone()),
            _ => None,
        }
    }

    /// `None` if it suits any.
    pub(super) fn rank(&self) -> Option<usize> {
        match self {
            Self::Text(_) => Some(0),
            Self::List(_) => Some(1),
            _ => self.shape().map(|shape| shape.len()),
        }
    }

    fn numeric(&self) -> Option<Numeric> {
        let dtype = match self {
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
        match (self, ty) {
            (Self::Unset, _)
            | (Self::Text(_), Type::Text(_))
            | (Self::Record(_), Type::Numeric(Numeric::Complex(_))) => true,
            (Self::Record(parts), Type::Record(layout)) => parts.iter().all(|(name, _)| {
                layout.components.iter().any(|each| *each.name == name.to_lowercase())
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
        let graph = self.graph();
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
                graph.bind(&leaf, *x);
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
        match given {
            Given::List(items) => Shape::from_slice(&[items.len()]),
            Given::Record(parts) if rank > 0 => {
                parts.first().map(|(_, part)| self.shape_given(part, rank)).unwrap_or_default()
            }
            _ => given.shape().unwrap_or_default().into_iter().take(rank).rev().collect(),
        }
    }

    pub(super) fn put(&self, view: &View, given: &Given, columns: &[Axis], name: &str) {
        self.deeper(|| match (given, &view.ty) {
            (Given::Unset, _) => {}
            (_, Type::Slot(declared)) => {
                let bounds = Vec::from_iter(self.shape_given(given, declared.declaration.extents.len()).into_iter().map(|len| (1, len)));
                let (table, at) = self.cell(view);
let target = self.memory.held(table, at).and_then(|_| self.pointee(view.clone())).unwrap_or_else(|| self.allocate(view, declared, &bounds, length_given(given).map(Type::Text)));
                self.put(&target, given, columns, name);
            }
            (Given::Record(parts), _) => {
                for (part, given) in parts {
                    let field = self.component(view, &part.to_lowercase()).unwrap_or_else(|| refuse!("`{name}` has no component `{part}`"));
                    self.put(&field, given, columns, &format!("{name}%{part}"));
                }
            }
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

    /// A component that is not wholly set is left out. Numbers get the columns if they need them, or
    /// `has_columns` says so.
    pub(super) fn taken(&self, value: &Value, columns: &[Axis], has_columns: bool) -> Given {
        let graph = self.graph();
        let part = |view: &View| {
            let value = self.load(&self.pointee(view.clone())?);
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
            is_set.then(|| self.deeper(|| self.taken(&value, columns, false)))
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
                let named =
                    layout.components.iter().enumerate().filter_map(|(at, each)| {
                        Some((each.name.to_string(), part(&view.field(at))?))
                    });
                Given::Record(named.collect())
            }
            Value::Object(view) => Given::List(
                view.elements(graph)
                    .map(|element| part(&element).unwrap_or(Given::Unset))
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
    match given {
        Given::Text(text) => Some(text.len()),
        Given::List(items) => items.iter().filter_map(length_given).max(),
        _ => None,
    }
}
