//! Reverse-mode differentiation of whole programs, messages included.
//!
//! [`differentiate`] simplifies each rank's program (`emit`, `prune`), finds with all ranks what
//! derivatives flow through (`activity`), cuts it into phases (`lower`) and gives each its reverse
//! (`reverse`). It knows nothing of memory budgets, schedules or placement, so none of them can
//! change a bit of a gradient.

mod activity;
mod emit;
mod graph;
mod loose;
mod lower;
mod prune;
mod reverse;

use activity::{Activity, Channels};
use ebbtide_ir::{Context, DType, Inst, Op, Program, Sweeps};
use lower::Simplified;
use rayon::prelude::*;
use reverse::RankReverser;
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// Why a program cannot be differentiated as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot differentiate for `{name}`: the model does not read it (it reads: {known})")]
    UnknownInput { name: String, known: String },
    #[error("cannot differentiate for `{name}`: it holds {dtype} values, not real numbers")]
    NotReal { name: String, dtype: DType },
    #[error(
        "{site}: the inner loop around this line may take too many turns to be reversed; \
         lower its greatest count, or give it a custom rule"
    )]
    LoopTooLong { site: Arc<str> },
}

/// Each rank's sweeps for the gradient of the misfit with respect to the inputs named in `wrt`.
/// With none, they make a plain forward run. The program must have been verified.
pub fn differentiate(program: &Program, wrt: &[impl AsRef<str>]) -> Result<Vec<Sweeps>, Error> {
    let wrt: Vec<_> = wrt.iter().map(AsRef::as_ref).collect();
    wrt.iter().try_for_each(|name| check_input(program, name))?;

    let ranks: Vec<_> = program.ranks.par_iter().map(lower::simplify).collect();
    let loose: FxHashSet<_> =
        ranks.par_iter().flat_map_iter(|rank| loose::loose_sums(&rank.main)).collect();
    let after_choices: FxHashSet<_> =
        ranks.par_iter().flat_map_iter(lower::sums_after_choices).collect();
    let mut ranks = with_reverses(ranks, &wrt, &loose)?;
    prune::prune_repeats(&mut ranks);
    let finish = |mut rank: Sweeps| {
        for phase in &mut rank.phases {
            lower::lag(phase, &rank.tables, &after_choices, &loose);
        }
        lower::renumber(rank)
    };
    Ok(ranks.into_par_iter().map(finish).collect())
}

fn check_input(program: &Program, name: &str) -> Result<(), Error> {
    match program.inputs.get(name).map(|ty| ty.dtype) {
        Some(DType::Float) => Ok(()),
        Some(dtype) => Err(Error::NotReal { name: name.into(), dtype }),
        None => {
            let known = Vec::from_iter(program.inputs.keys().cloned()).join(", ");
            Err(Error::UnknownInput { name: name.into(), known })
        }
    }
}

fn with_reverses(
    ranks: Vec<Simplified>,
    wrt: &[&str],
    loose: &FxHashSet<Context>,
) -> Result<Vec<Sweeps>, Error> {
    let channels = Channels::new(&ranks);
    let activities = Activity::of_ranks(&ranks, &channels, wrt);
    let each = || ranks.par_iter().zip(&activities);
    if let Some(error) = each().find_map_first(|(r, a)| reverse::check_limits(r, a).err()) {
        return Err(error);
    }
    // All ranks follow one schedule, so a phase that one of them reverses is reversed by all.
    let either = |a: Vec<bool>, b: Vec<bool>| a.into_iter().zip(b).map(|(a, b)| a || b).collect();
    let phases = each().map(|(rank, activity)| activity.phases(&rank.main));
    let is_reversed = phases.reduce_with(either).unwrap_or_default();

    let lower = |(rank, activity): (Simplified, Activity)| {
        let mut reverser = RankReverser::new(&activity, loose);
        lower::lower(rank, |emitter, position, phase| match is_reversed[position] {
            true => reverser.reverse(emitter, position, phase),
            false => Vec::new(),
        })
    };
    Ok(ranks.into_par_iter().zip(activities).map(lower).collect())
}

/// Whether an instruction, or one nested in it, passes a test.
fn contains(inst: &Inst, test: &impl Fn(&Op) -> bool) -> bool {
    test(&inst.op) || inst.op.blocks().flat_map(|b| &b.insts).any(|inner| contains(inner, test))
}

fn communicates(inst: &Inst) -> bool {
    contains(inst, &Op::communicates)
}

fn handles_messages(inst: &Inst) -> bool {
    let is_sum = |op: &Op| matches!(op, Op::StartSum { .. } | Op::FinishSum { .. });
    contains(inst, &|op| op.communicates() && !is_sum(op))
}
