//! What the library knows of one rank's values beyond their instructions.

use super::axis::Axis;
use crate::trace::Claim;
use ebbtide_ir::{Context, Rank, Reduction, Site, Value};
use rustc_hash::FxHashMap;
use std::sync::Arc;

pub(crate) type Marks = FxHashMap<Value, Mark>;

#[derive(Clone)]
pub(crate) enum Mark {
    /// The model has said that this term is the rank's own.
    Own,
    /// Stands where the model says that the ranks of a call hold one term, which their first adds.
    Shared { call: Context, term: Value },
    /// Stands in a custom rule of the library's, which gives the true derivative.
    ExactRule,
    /// Stands after an array whose form the library vouches for.
    Claims(Box<Claim>),
    /// A field of a grid or a mesh.
    Field(Field),
    /// Stands where the rank gives a value to a collective.
    Gives { call: Context, given: Value, combined: Reduction },
    /// Stands where `minloc` or `maxloc` has `found` one of the indices that the ranks have `given`.
    Finds { given: Value, found: Value },
    /// The result of a collective, which is the same on all the ranks that get it. `team` is the
    /// lowest of those, unless they are the whole job. Calls may share a context, but not an `id`.
    Result { call: Context, id: Context, team: Option<Rank>, is_sum: bool, site: Site },
}

#[derive(Clone)]
pub(crate) struct Field {
    /// Its last axes.
    pub axes: Vec<Axis>,
    /// The grid's mask, if some tilings leave land out.
    pub wet: Option<Arc<Vec<bool>>>,
    pub made: Made,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Made {
    /// By its instructions, which are not to be trusted with its axes.
    Directly,
    /// From this field, by an exchange.
    From(Value),
    /// By setting the land to what changes no sum or extreme.
    WithoutLand,
}
