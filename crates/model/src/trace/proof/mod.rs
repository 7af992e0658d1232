//! Proves that a job's misfit is the same function of the inputs as on one rank.
//!
//! Each value gets a `Form`: a hash of the formula that makes it, in terms of whole fields, and the
//! part of that which the rank holds. `rules` is the short list of what keeps a form, and `forms`
//! follows them through loops and branches. All else has none, and a term with none is not proved.
//! `effects` then sets what the ranks do against what one rank does.

mod effects;
mod forms;
mod rules;

use super::{Mark, Trace};
use crate::{Grid, Traced, constant};
use ebbtide_ir::{DType, Reduction, Value};
pub(super) use effects::Effects;
pub(super) use forms::{Forms, Layout};
use std::sync::Arc;

/// What the library vouches for of an array that it makes by other instructions on each rank.
#[derive(Clone)]
pub(crate) struct Claim {
    pub result: Value,
    pub args: Vec<Value>,
    grid: Grid,
    pub subject: Subject,
}

impl Claim {
    /// Notes one in the trace, and gives `made` back.
    #[track_caller]
    pub fn make(grid: &Grid, subject: Subject, args: &[Traced], made: Traced) -> Traced {
        let (result, args) = super::with(|recorder| {
            (recorder.value(made), args.iter().map(|&arg| recorder.value(arg)).collect())
        });
        let claim = Self { result, args, grid: grid.clone(), subject };
        super::mark(constant(DType::Bool, &[0], &[0.0]), Mark::Claims(claim.into()));
        made
    }
}

#[derive(Clone)]
pub(crate) enum Subject {
    /// `places` stands for where all the gauges are, and `own` for the list of the rank's own.
    Gauges { how: How, places: u64, own: u64, share: Share },
    /// A field's least or greatest value on the whole grid, or the first cell that has it.
    Extreme { kind: Reduction, is_index: bool },
}

#[derive(Clone)]
pub(crate) enum How {
    /// The field at the rank's gauges, which needs so many cells of its halo.
    Sampled { reach: usize },
    /// The samples of all the gauges.
    Collected,
    /// For each of the rank's gauges, a function of which gauge it is and of the arguments there.
    ByGauge { function: u64 },
}

/// How many a rank has of the gauges, or of the tiles.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Share {
    pub own: usize,
    pub all: usize,
}

/// If the proof holds, it gives the outputs that it does not cover.
pub(super) fn prove(job: &Trace, serial: &Trace) -> Option<Vec<Arc<str>>> {
    let both = Effects::of(job, serial)?;
    (both.calls_agree() && both.adds_up().is_ok()).then_some(())?;
    Some(Vec::from_iter(both.unwritten().map(|(name, _)| name.clone())))
}
