//! Proves that a job's misfit and outputs are the same functions of the inputs as on one rank.
//!
//! Each value gets a `Form`: a hash of the formula that makes it, in terms of whole fields, and the
//! part of that which the rank holds. `rules` is the short list of what keeps a form, and `forms`
//! follows them through loops and branches. All else has none, and a term with none is not proved.
//! `pieces` adds whatever can be shown, cell by cell, to be part of an array of the `serial` run, and
//! `gauges` what is the rank's part of a table of all the gauges.
//! `effects` then sets what the ranks do against what one rank does.
//!
//! That much is what a block can run. If it does not suffice, the proof is tried again with the rules
//! of `cuts`, `within`, `meshes`, `extremes` and `customs`.

mod customs;
mod cuts;
mod effects;
mod extremes;
mod forms;
mod gauges;
mod lines;
mod meshes;
mod pieces;
mod rules;
mod serial;
mod stretches;
mod within;

use super::{Mark, Trace};
use crate::mesh::OnMesh;
use crate::{Grid, Mesh, Traced, constant};
use ebbtide_ir::{DType, Reduction, Value};
pub use effects::Digest;
pub(super) use effects::{Effects, Wanted};
pub(super) use forms::{Forms, Layout};
pub(super) use lines::LineSums;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What the library vouches for of an array that it makes by other instructions on each rank.
#[derive(Clone)]
pub(crate) struct Claim {
    pub result: Value,
    pub args: Vec<Value>,
    grid: Option<Grid>,
    pub subject: Subject,
}

impl Claim {
    /// Notes one in the trace, and gives `made` back.
    #[track_caller]
    pub fn make(grid: &Grid, subject: Subject, args: &[Traced], made: Traced) -> Traced {
        Self::note(Some(grid), subject, args, made)
    }

    /// The same for what rests on no grid.
    #[track_caller]
    pub fn without_grid(subject: Subject, args: &[Traced], made: Traced) -> Traced {
        Self::note(None, subject, args, made)
    }

    #[track_caller]
    fn note(grid: Option<&Grid>, subject: Subject, args: &[Traced], made: Traced) -> Traced {
        let (result, args) = super::with(|recorder| {
            (recorder.value(made), args.iter().map(|&arg| recorder.value(arg)).collect())
        });
        let claim = Self { result, args, grid: grid.cloned(), subject };
        super::mark(constant(DType::Bool, &[0], &[0.0]), Mark::Claims(claim.into()));
        made
    }
}

#[derive(Clone)]
pub(crate) enum Subject {
    /// `places` stands for where all the gauges are, and `own` lists the rank's own.
    Gauges { how: How, places: u64, own: Arc<[usize]>, share: Share },
    /// A tile's values on the whole grid, at the rows and the columns in two lists.
    Sampled,
    /// A field's exact sums along y or x, for all of the other axis.
    SumAlong { axis: usize },
    /// A field's least or greatest value on the whole grid, or the first cell that has it.
    Extreme { kind: Reduction, is_index: bool },
    /// The least or the greatest of what all the job's ranks give.
    OverRanks { kind: Reduction },
    /// What a mesh of all the job's ranks gives.
    Mesh { mesh: Box<Mesh>, call: OnMesh },
    /// What a solver finds out about each row of a matrix, by noise that differs with the ranks. The
    /// argument is a product of that matrix.
    Found,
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

/// How many a rank has of the gauges, or of the tiles, or what its piece of a term weighs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Share {
    pub own: usize,
    pub all: usize,
}

/// For plain ranks, and for all but their `own_outputs`. If the proof does not hold, this gives the
/// first line that lost it, if one is to blame.
pub(super) fn prove(
    job: &Trace,
    serial: &Trace,
    own_outputs: &[Arc<str>],
) -> Result<(), Option<Arc<str>>> {
    // The outputs that are left, each with its line.
    let judge = |both: &Effects| -> Result<BTreeMap<_, Arc<str>>, Option<Arc<str>>> {
        both.adds_up().and_then(|()| both.calls_agree()).map_err(|line| Some(line.into()))?;
        let left = both.unwritten().filter(|(name, _)| !own_outputs.contains(name));
        Ok(left.map(|(name, line)| (name.clone(), line.into())).collect())
    };
    let narrow = judge(&Effects::with_few_rules(job, serial).ok_or(None)?);
    if narrow.as_ref().is_ok_and(BTreeMap::is_empty) {
        return Ok(());
    }
    let left = match (narrow, judge(&Effects::with_all_rules(job, serial))) {
        (Ok(narrow), Ok(wide)) => wide.into_iter().filter(|x| narrow.contains_key(&x.0)).collect(),
        (narrow, wide) => narrow.or(wide)?,
    };
    left.into_values().next().map_or(Ok(()), |line| Err(Some(line)))
}
