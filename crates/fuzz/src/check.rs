//! Runs one random program in several ways, and compares the results.

use crate::reference::{self, Answer, Gradients};
use crate::{Case, Compiled, crashes, generate};
use ebbtide_ir::{Block, Op};
use ebbtide_runtime::{Error, Goal, Inputs, Local, Options, Outcome, PlannedJob, prepare};
use fastrand::Rng;
use std::sync::mpsc;
use std::time::Duration;

/// How far a derivative may be from the tape's, as a part of the sum of its terms' magnitudes.
const TOLERANCE: f64 = 1e-13;
/// A run takes seconds at most, so one that takes this long will never end.
const HUNG: Duration = Duration::from_secs(120);

/// What was checked, so that a suite of empty programs cannot pass.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub programs: u64,
    pub nonzero_gradients: u64,
    pub with_open_choices: u64,
    /// The programs whose repeated steps differed between two budgets.
    pub rescheduled: u64,
    /// The programs in which matching in arrival order changed the misfit.
    pub rematched: u64,
    pub resumed_in_reverse: u64,
    pub with_bundles: u64,
    /// In the programs whose compiled run was compared.
    pub kernels: u64,
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |a, b| Self {
            programs: a.programs + b.programs,
            nonzero_gradients: a.nonzero_gradients + b.nonzero_gradients,
            with_open_choices: a.with_open_choices + b.with_open_choices,
            rescheduled: a.rescheduled + b.rescheduled,
            rematched: a.rematched + b.rematched,
            resumed_in_reverse: a.resumed_in_reverse + b.resumed_in_reverse,
            with_bundles: a.with_bundles + b.with_bundles,
            kernels: a.kernels + b.kernels,
        })
    }
}

type Checked<T> = Result<T, String>;

/// No kernels, and no limit on memory or on repeated steps.
pub(crate) fn plain_options() -> Options {
    Options {
        compiled: false,
        max_recompute: f64::INFINITY,
        machine_bytes: Some(u64::MAX >> 8),
        ..Options::default()
    }
}

pub fn check(seed: u64, compiled: Option<Compiled>) -> Checked<Tally> {
    let (case, mut rng) = (generate(seed), Rng::with_seed(!seed));
    let inputs: Inputs = case.inputs.iter().map(|(k, v)| (k.clone(), v.clone().into())).collect();
    let plain = plain_options();
    let calm = Local { threads: Some(1), ..Local::default() };
    let plan =
        |options: &Options| prepare(&case.program, options).map_err(|e| format!("plan: {e}"));
    let run = |what: &str, job: &PlannedJob, local: &Local| {
        let owned = (local.clone(), job.clone(), inputs.clone());
        let outcome = unless_hung(move || owned.0.run(&owned.1, &owned.2));
        let outcome = outcome.map_err(|e| format!("{what}: {e}, with {local:?}"))?;
        let (held, planned) = (outcome.statistics.peak_rank_bytes, job.plan.rank_bytes);
        ensure(held <= planned, || format!("{what}: a rank held {held} bytes of {planned}"))?;
        Checked::Ok(outcome)
    };
    let stormy = |rng: &mut Rng| Local {
        threads: Some(rng.usize(1..=3)),
        workers: rng.usize(1..=4),
        delays: Some(rng.u64(..)),
        sockets: rng.u8(..16) == 0,
        ..calm.clone()
    };

    let roomy = plan(&plain)?;
    let forward = plan(&Options { goal: Goal::Forward, ..plain.clone() })?;
    let first = match run("interpreted", &roomy, &calm) {
        // A square can underflow to zero under a root, whose derivative is then truly infinite.
        Err(why) if why.contains("is not finite") => {
            let gradients = tapes_gradients(&case, &run("forward", &forward, &calm)?)?;
            let mut derivatives = gradients.values().flatten();
            ensure(derivatives.any(|derivative| !derivative.value.is_finite()), || why)?;
            return Ok(Tally { programs: 1, ..Tally::default() });
        }
        first => first?,
    };
    agrees_with_tape(&case, &first).map_err(|e| format!("against the tape: {e}"))?;
    let same = |what: &str, job: &PlannedJob, local: &Local| {
        let outcome = run(what, job, local)?;
        same_bits(&first, &outcome, !job.plan.wrt.is_empty())
            .map_err(|e| format!("{what}: {e}"))?;
        Checked::Ok(outcome.statistics.recomputed_steps)
    };

    let apart = prepare(&ebbtide_ir::ClassedProgram::apart(case.program.clone()), &plain);
    same("with every rank compiled by itself", &apart.map_err(|e| e.to_string())?, &calm)?;
    same("forward", &forward, &stormy(&mut rng))?;
    let least = match prepare(&case.program, &Options { rank_bytes: Some(1), ..plain.clone() }) {
        Err(Error::Refused(refusal)) => refusal.least_at_all_bytes,
        _ => return Err("a budget of one byte was not refused".into()),
    };
    let budget = least + roomy.plan.rank_bytes.saturating_sub(least) / 3 * rng.u64(..3);
    let tight = plan(&Options { rank_bytes: Some(budget), ..plain.clone() })?;
    ensure(tight.plan.rank_bytes <= budget, || "the plan is over its budget".into())?;
    let recomputed = same("on a tight budget", &tight, &stormy(&mut rng))?;

    let with_open_choices = first.outputs.keys().any(|name| name.starts_with("choice"));
    let mut rematched = false;
    if with_open_choices {
        let local = Local { arrival_order: true, ..stormy(&mut rng) };
        let other = run("in arrival order", &tight, &local)?;
        agrees_with_tape(&case, &other).map_err(|e| format!("in arrival order: {e}"))?;
        rematched = other.misfit != first.misfit;
    }
    let mut kernels = 0;
    if let Some(Compiled { job, library, isa }) = compiled {
        let local = Local { library: Some(library), ..stormy(&mut rng) };
        same(&format!("compiled for {isa:?}"), &job, &local)?;
        kernels = job.source.kernels() as u64;
    }

    // These programs are too small for the planner to give them the memory, so none is checked.
    let mut keeping = tight.clone();
    (keeping.plan.keeps_payloads, keeping.plan.rank_bytes) = (true, u64::MAX);
    // Nor do they need a narrower window in reverse.
    keeping.plan.windows.reverse = keeping.plan.windows.reverse.min(2 << (seed % 4));
    same("from kept payloads", &keeping, &Local { workers: 3, ..stormy(&mut rng) })?;

    let phases = roomy.pieces.iter().flat_map(|piece| &piece.sweeps.phases);
    let traced = case.program.ranks.iter().map(|rank| &rank.main);
    let with_bundles = sends(phases.map(|phase| &phase.first)) < sends(traced);

    let resumed_in_reverse = unless_hung(move || crashes::run(&[roomy, tight], &inputs, seed))
        .and_then(|(outcome, in_reverse)| same_bits(&first, &outcome, true).map(|()| in_reverse))
        .map_err(|e| format!("through crashes: {e}"))?;

    let is_nonzero = first.gradients.values().flat_map(|g| &g.elements).any(|&x| x != 0.0);
    Ok(Tally {
        programs: 1,
        nonzero_gradients: is_nonzero.into(),
        with_open_choices: with_open_choices.into(),
        rescheduled: (recomputed != first.statistics.recomputed_steps).into(),
        rematched: rematched.into(),
        resumed_in_reverse: resumed_in_reverse.into(),
        with_bundles: with_bundles.into(),
        kernels,
    })
}

fn sends<'a>(blocks: impl Iterator<Item = &'a Block>) -> usize {
    let mut count = 0;
    for block in blocks {
        block.visit(&mut |inst| count += usize::from(matches!(inst.op, Op::Send(_))));
    }
    count
}

fn unless_hung<T: Send + 'static>(
    run: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Checked<T> {
    let (to, from) = mpsc::channel();
    std::thread::spawn(move || _ = to.send(run()));
    from.recv_timeout(HUNG).map_err(|why| why.to_string())?.map_err(|error| error.to_string())
}

/// The tape's gradients for a run's own choices, if it has that run's misfit and outputs.
fn tapes_gradients(case: &Case, outcome: &Outcome) -> Checked<Gradients> {
    let Answer { misfit, gradients, outputs } =
        reference::answer(case, &outcome.outputs).ok_or("the recorded choices are not legal")?;
    same_numbers("the misfit", &[outcome.misfit], &[misfit])?;
    for (name, found) in &outcome.outputs {
        let unwritten = vec![f64::NAN; found.elements.len()];
        same_numbers(name, &found.elements, outputs.get(name).unwrap_or(&unwritten))?;
    }
    ensure(outputs.keys().all(|name| outcome.outputs.contains_key(name)), || {
        "a lost output".into()
    })?;
    Ok(gradients)
}

fn agrees_with_tape(case: &Case, outcome: &Outcome) -> Checked<()> {
    for (name, wanted) in &tapes_gradients(case, outcome)? {
        let found = outcome.gradients.get(name).map_or(&[][..], |found| &found.elements);
        ensure(found.len() == wanted.len(), || format!("no whole gradient for {name}"))?;
        for (index, (found, wanted)) in found.iter().zip(wanted).enumerate() {
            let is_close = (found - wanted.value).abs() <= TOLERANCE * wanted.scale;
            ensure(is_close, || format!("d/d{name}[{index}] is {found:e}, not {wanted:?}"))?;
        }
    }
    Ok(())
}

fn same_bits(wanted: &Outcome, found: &Outcome, has_gradient: bool) -> Checked<()> {
    let arrays = |outcome: &Outcome| {
        let gradients = outcome.gradients.clone().into_iter().filter(|_| has_gradient);
        Vec::from_iter(outcome.outputs.clone().into_iter().chain(gradients))
    };
    same_numbers("the misfit", &[found.misfit], &[wanted.misfit])?;
    ensure(!has_gradient || found.kinks == wanted.kinks, || "the count of kinks differs".into())?;
    let (wanted, found) = (arrays(wanted), arrays(found));
    ensure(wanted.len() == found.len(), || "the results have other names".into())?;
    let mut pairs = wanted.iter().zip(&found);
    pairs.try_for_each(|((name, a), (_, b))| same_numbers(name, &b.elements, &a.elements))
}

fn same_numbers(name: &str, found: &[f64], wanted: &[f64]) -> Checked<()> {
    let (m, n) = (found.len(), wanted.len());
    ensure(m == n, || format!("{name} has {m} elements, not {n}"))?;
    found.iter().zip(wanted).enumerate().try_for_each(|(index, (a, b))| {
        ensure(a.to_bits() == b.to_bits(), || format!("{name}[{index}] is {a:e}, not {b:e}"))
    })
}

fn ensure(holds: bool, why: impl FnOnce() -> String) -> Checked<()> {
    if holds { Ok(()) } else { Err(why()) }
}
