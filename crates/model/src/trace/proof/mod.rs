//! Proves that a job's misfit is the same function of the inputs as on one rank.
//!
//! Each value gets a `Form`: a hash of the formula that makes it, in terms of whole fields, and the
//! part of that which the rank holds. `rules` is the short list of what keeps a form, and `forms`
//! follows them through loops and branches. All else has none, and a term with none is not proved.

mod forms;
mod rules;

use super::{Mark, Trace};
use crate::{Grid, Traced, constant};
use ebbtide_ir::{DType, Reduction, Value};
use forms::{Effects, Forms};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::sync::Arc;

/// What the library vouches for of an array that it makes by other instructions on each rank.
#[derive(Clone)]
pub(crate) struct Claim {
    result: Value,
    args: Vec<Value>,
    grid: Grid,
    subject: Subject,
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
    let ([alone], [first, ..]) = (&serial.recorders[..], &job.recorders[..]) else { return None };
    let (grid, whole) = (Grid::first_of(first), Grid::first_of(alone));
    let is_like_serial = match (grid, whole) {
        (Some(grid), Some(whole)) => {
            grid.is_like(whole) && grid.tiles().len() == job.recorders.len()
        }
        (grid, whole) => grid.is_none() && whole.is_none(),
    };
    let effects = |trace: &Trace, rank: usize, grid| {
        Forms::effects(&trace.program.ranks[rank], &trace.marks[rank], &trace.recorders[rank], grid)
    };
    let of_rank = |(rank, recorder)| {
        let own = Grid::first_of(recorder).filter(|own| grid.is_some_and(|grid| grid.is_same(own)));
        effects(job, rank, own)
    };
    let ranks: Vec<_> = job.recorders.par_iter().enumerate().map(of_rank).collect();
    (is_like_serial && ranks.iter().all(|rank| rank.calls == ranks[0].calls)).then_some(())?;
    let serial = effects(serial, 0, whole);
    adds_up(&ranks, &serial)?;
    let outputs = BTreeSet::from_iter(ranks.iter().flat_map(|rank| &rank.records).map(|x| &x.0));
    Some(outputs.into_iter().filter(|name| !is_written(name, &ranks, &serial)).cloned().collect())
}

/// Whether each rank that writes an output makes one rank's writes, and they leave out no part.
fn is_written(output: &str, ranks: &[Effects], serial: &Effects) -> bool {
    let writes = |rank: &Effects| {
        let writes = rank.records.iter().filter(|(name, _)| **name == *output);
        writes.map(|&(_, write)| write).collect::<Option<Vec<_>>>()
    };
    let (Some(wanted), Some(mut found)) =
        (writes(serial), ranks.iter().map(writes).collect::<Option<Vec<_>>>())
    else {
        return false;
    };
    found.retain(|writes| !writes.is_empty());
    let is_covered = |i: usize| {
        let own = found.iter().filter_map(|writes| Some(writes[i].1?.own)).sum();
        found[0][i].1.is_none_or(|share| share.all == own)
    };
    found.iter().all(|writes| writes.iter().map(|x| x.0).eq(wanted.iter().map(|x| x.0)))
        && (0..wanted.len()).all(is_covered)
}

/// Whether the ranks add each element of each term as often as one rank does.
fn adds_up(ranks: &[Effects], serial: &Effects) -> Option<()> {
    let counts = |rank: &Effects| {
        let mut counts = FxHashMap::<u64, (usize, Option<Share>)>::default();
        for &term in &rank.terms {
            let (formula, share) = term?;
            counts.entry(formula).or_insert((0, share)).0 += 1;
        }
        Some(counts)
    };
    let (wanted, mut found) = (counts(serial)?, FxHashMap::<u64, (usize, usize)>::default());
    for rank in ranks {
        for (formula, (count, share)) in counts(rank)? {
            let &(times, _) = wanted.get(&formula)?;
            let (part, all) = match share {
                None => (count, times),
                Some(Share { own, all }) => (count == times).then_some((own, all))?,
            };
            found.entry(formula).or_insert((0, all)).0 += part;
        }
    }
    (found.len() == wanted.len() && found.values().all(|(part, all)| part == all)).then_some(())
}
