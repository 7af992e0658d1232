//! Reverse-mode differentiation of whole programs, messages included.
//!
//! The `compiler` crate runs these passes in order. [`differentiate`] finds with all ranks what
//! derivatives flow through (`activity`), cuts each rank's program into phases (`lower`) and gives
//! each its reverse (`reverse`). Nothing here knows of memory budgets, schedules or placement, so
//! none of them can change a bit of a gradient.

mod activity;
mod emit;
mod graph;
mod limiters;
mod loop_tests;
mod loose;
mod lower;
mod powers;
mod prune;
mod reverse;
mod signs;
mod splice;

pub use activity::{check_rules, check_slopes};
pub use emit::{Hoisted, hoist};
pub use loop_tests::{check_loops, tests_state};
pub use lower::{lag, makes_choices, renumber};
pub use powers::{Derivative, as_powers};
pub use prune::{prune, prune_repeats};
pub use reverse::Care;
pub use signs::steep_roots;

use activity::{Activity, Channels};
use ebbtide_ir::{ABSENT, ClassedProgram, Context, DType, Inst, Op, RankProgram, Sweeps, Type};
use rayon::prelude::*;
use reverse::RankReverser;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Why a program cannot be differentiated as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot differentiate for `{name}`: the model does not read it (it reads: {known})")]
    UnknownInput { name: String, known: String },
    #[error(
        "cannot differentiate for `{name}`: it holds {dtype} values, not real numbers. If the \
         model was traced beforehand, trace it again with floats there"
    )]
    NotReal { name: String, dtype: DType },
    #[error(
        "{site}: the inner loop around this line may take too many turns to be reversed; \
         lower its greatest count, or give it a custom rule"
    )]
    LoopTooLong { site: Arc<str> },
    #[error(
        "{site}: a test of this loop's own state decides whether a turn changes it, so say which \
         slopes are meant. If it solves an equation, use `fixed_point`, whose slopes are right from \
         any start. If its turns are the physics, as substeps are, give it `slopes=\"turns\"` (Rust: \
         `while_loop_with` or `for_loop_with`). To say that of a saved program, run it with \
         `--slopes turns` (Python: `slopes=\"turns\"`)"
    )]
    UnstatedSlopes { site: Arc<str> },
    #[error("{site}: a search for the least must be finished in the block that starts it")]
    LooseLeast { site: Arc<str> },
    #[error(
        "{site}: a fixed point's update cannot make a non-blocking sum, since the model has some that \
         overlap or stay open across steps. Use `comm.sum` here"
    )]
    LooseAtFixedPoint { site: Arc<str> },
    #[error(
        "{site}: this function has a custom rule, but uses a value that is not among its \
         arguments and may depend on what is differentiated for. Pass that as an argument, or \
         through `stop_gradient` if it should have no derivative"
    )]
    Closure { site: Arc<str> },
    #[error(
        "{site}: this function has a custom rule, but starts a sum that is finished outside it, \
         and the rule cannot give that sum's derivative. Wait for the sum inside the function"
    )]
    SumLeftOpen { site: Arc<str> },
    #[error(
        "the model takes the plain values of input `{name}`, so its gradient would be incomplete; \
         read it as a traced array instead. `np.array`, `int`, `float`, `math` functions and \
         writing into a plain array all take plain values"
    )]
    TakenPlain { name: String },
}

/// Refuses to differentiate a program for an input that shaped it, or past a custom rule, where
/// part of the derivative would be missing.
pub fn check_wrt(program: &ClassedProgram, wrt: &[impl AsRef<str>]) -> Result<(), Error> {
    let wrt = Vec::from_iter(wrt.iter().map(AsRef::as_ref));
    let is_custom = |inst: &Inst| contains(inst, &|op| matches!(op, Op::Custom { .. }));
    let has_rule = |class: &RankProgram| class.main.insts.iter().any(is_custom);
    if !wrt.is_empty() && program.classes.par_iter().any(has_rule) {
        check_rules(program, &wrt)?;
    }
    let is_plain = |name: &&str| program.shaped_by.get(*name).is_some_and(|hash| *hash != ABSENT);
    wrt.into_iter()
        .find(is_plain)
        .map_or(Ok(()), |name| Err(Error::TakenPlain { name: name.into() }))
}

/// The sums across ranks that need care, by their contexts.
pub struct Sums {
    /// Those that some rank does not finish in the block that starts them.
    loose: FxHashSet<Context>,
    /// Those that may not be complete until some rank has made an open choice.
    after_choices: FxHashSet<Context>,
    /// Whether some rank may wait for one of those with a receive from any source still open.
    beside_open_choices: bool,
}

impl Sums {
    pub fn of(ranks: &[Hoisted]) -> Self {
        let has_choices = ranks.par_iter().any(makes_choices);
        let after_choices = |rank| lower::sums_after_choices(rank, has_choices);
        Self {
            loose: ranks.par_iter().flat_map_iter(|rank| loose::loose_sums(&rank.main)).collect(),
            after_choices: ranks.par_iter().flat_map_iter(after_choices).collect(),
            beside_open_choices: ranks.par_iter().any(lower::leaves_choices_open),
        }
    }
}

/// Refuses to differentiate for what is no input of real numbers.
pub fn check_input(inputs: &BTreeMap<Arc<str>, Type>, name: &str) -> Result<(), Error> {
    match inputs.get(name).map(|ty| ty.dtype) {
        Some(DType::Float) => Ok(()),
        Some(dtype) => Err(Error::NotReal { name: name.into(), dtype }),
        None => {
            let known = Vec::from_iter(
                inputs.keys().filter(|name| ebbtide_ir::adjoint_output(name).is_none()).cloned(),
            )
            .join(", ");
            Err(Error::UnknownInput { name: name.into(), known })
        }
    }
}

/// Each rank's sweeps for the gradient of the misfit with respect to the inputs named in `wrt`.
/// With none, they make a plain forward run. Each stands for as many ranks as `counts` says.
pub fn differentiate(
    ranks: Vec<Hoisted>,
    counts: &[usize],
    inputs: &BTreeMap<Arc<str>, Type>,
    wrt: &[&str],
    sums: &Sums,
) -> Result<Vec<Sweeps>, Error> {
    wrt.iter().try_for_each(|name| check_input(inputs, name))?;
    if let Some(site) = ranks.iter().find_map(|rank| loose::loose_least(rank, &sums.loose)) {
        return Err(Error::LooseLeast { site });
    }
    let channels = Channels::new(&ranks, counts);
    let activities = Activity::of_ranks(&ranks, &channels, wrt, &sums.loose);
    let each = || ranks.par_iter().zip(&activities);
    if let Some(error) =
        each().find_map_first(|(r, a)| reverse::check_limits(r, a, &sums.loose).err())
    {
        return Err(error);
    }
    // All ranks follow one schedule, so a phase that one of them reverses is reversed by all.
    let either = |a: Vec<bool>, b: Vec<bool>| a.into_iter().zip(b).map(|(a, b)| a || b).collect();
    let phases = each().map(|(rank, activity)| activity.phases(&rank.main));
    let is_reversed = phases.reduce_with(either).unwrap_or_default();

    let lower = |(rank, activity): (Hoisted, Activity)| {
        let mut reverser = RankReverser::new(&rank, &activity, &sums.loose);
        let sweeps = lower::lower(rank, |emitter, position, phase| {
            let hoisted = is_reversed[position].then(|| reverser.reverse(emitter, position, phase));
            reverser.leave(phase);
            hoisted.unwrap_or_default()
        });
        reverser.finish();
        sweeps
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
