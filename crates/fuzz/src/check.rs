//! Runs one random program in several ways, and compares the results.

use crate::care::{Course, settled};
use crate::reference::{self, Answer};
use crate::{Case, Compiled, Trap, crashes};
use ebbtide_comm::testing::SmallDisk;
use ebbtide_ir::{AsClasses, Block, Op};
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
    /// Those that rightly gave no gradient.
    pub refused: u64,
    /// In the programs whose compiled run was compared.
    pub kernels: u64,
    /// Those whose Hessian product was confirmed by differences.
    pub smooth: u64,
    /// Those that ended with the plain adjoint, and those in which it gave up.
    pub plain: u64,
    pub restarted: u64,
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
            refused: a.refused + b.refused,
            kernels: a.kernels + b.kernels,
            smooth: a.smooth + b.smooth,
            plain: a.plain + b.plain,
            restarted: a.restarted + b.restarted,
        })
    }
}

pub(crate) type Checked<T> = Result<T, String>;

/// No kernels, and no limit on memory or on repeated steps.
pub(crate) fn plain_options() -> Options {
    Options {
        compiled: false,
        max_recompute: f64::INFINITY,
        machine_bytes: Some(u64::MAX >> 8),
        ..Options::default()
    }
}

pub(crate) fn calm() -> Local {
    Local { threads: Some(1), ..Local::default() }
}

fn inputs(case: &Case) -> Inputs {
    case.inputs.iter().map(|(name, x)| (name.clone(), x.clone().into())).collect()
}

pub(crate) fn plan(case: &Case, options: &Options) -> Checked<PlannedJob> {
    prepare(&case.program, options).map_err(|e| format!("plan: {e}"))
}

pub(crate) fn run(what: &str, case: &Case, job: &PlannedJob, local: &Local) -> Checked<Outcome> {
    let owned = (local.clone(), job.clone(), inputs(case));
    let outcome = unless_hung(move || owned.0.run(&owned.1, &owned.2));
    let outcome = outcome.map_err(|e| format!("{what}: {e}, with {local:?}"))?;
    let (held, planned) = (outcome.statistics.peak_rank_bytes, job.plan.rank_bytes);
    ensure(held <= planned, || format!("{what}: a rank held {held} bytes of {planned}"))?;
    Ok(outcome)
}

/// Starts again if the plain adjoint gives up, as a job does. The same budget must then do.
pub(crate) fn run_to_the_end(
    what: &str,
    case: &Case,
    options: &Options,
    local: &Local,
) -> Checked<Outcome> {
    let job = plan(case, options).map_err(|why| format!("{what}: {why}"))?;
    match run(what, case, &job, local) {
        Err(why) if ebbtide_compiler::needs_care(&why) => {
            let mut careful = Case { program: case.program.clone(), inputs: case.inputs.clone() };
            ebbtide_compiler::insist_on(ebbtide_compiler::Care::Full, &mut careful.program.notes);
            run(what, &careful, &plan(&careful, options)?, local)
        }
        outcome => outcome,
    }
}

pub(crate) fn forward_options() -> Options {
    Options { goal: Goal::Forward, ..plain_options() }
}

/// The run that all others are held against. `None` if it rightly gives no gradient.
fn first_run(case: &Case, trap: Option<Trap>) -> Checked<Option<(PlannedJob, Outcome)>> {
    let wrt = Vec::from_iter(case.program.default_wrt.iter().map(|name| &**name));
    match ebbtide_adjoint::check_rules(&case.program.as_classes(), &wrt) {
        Err(ebbtide_adjoint::Error::Closure { .. }) if trap == Some(Trap::Closure) => {
            return Ok(None);
        }
        verdict => verdict.map_err(|e| e.to_string())?,
    }
    let job = plan(case, &plain_options())?;
    let first = match run("interpreted", case, &job, &calm()) {
        Err(why) if why.contains("is not finite") && trap == Some(Trap::Pole) => return Ok(None),
        // A square can underflow to zero under a root, whose derivative is then truly infinite.
        Err(why) if why.contains("is not finite") => {
            let forward = run("forward", case, &plan(case, &forward_options())?, &calm())?;
            let gradients = tapes_answer(case, &forward)?.gradients;
            let mut derivatives = gradients.values().flatten();
            ensure(derivatives.any(|derivative| !derivative.value.is_finite()), || why)?;
            return Ok(None);
        }
        first => first?,
    };
    agrees_with_tape(case, &first).map_err(|e| format!("against the tape: {e}"))?;
    Ok(Some((job, first)))
}

impl Tally {
    fn of(first: Option<&Outcome>, course: Course) -> Self {
        let [plain, restarted] = [Course::Plain, Course::Restarted].map(|it| (it == course).into());
        let one = Self { programs: 1, plain, restarted, ..Self::default() };
        let Some(first) = first else { return Self { refused: 1, ..one } };
        let is_nonzero = first.gradients.values().flat_map(|g| &g.elements).any(|&x| x != 0.0);
        let has_choices = first.outputs.keys().any(|name| name.starts_with("choice"));
        let (nonzero_gradients, with_open_choices) = (is_nonzero.into(), has_choices.into());
        Self { nonzero_gradients, with_open_choices, ..one }
    }
}

/// Only the comparison with the tape, which is what finds a wrong pass of the compiler.
pub fn check_gradient(seed: u64, trap: Option<Trap>) -> Checked<Tally> {
    let (case, course) = settled(seed, trap)?;
    let first = first_run(&case, trap)?;
    Ok(Tally::of(first.as_ref().map(|(_, first)| first), course))
}

pub fn check(seed: u64, compiled: Option<Compiled>) -> Checked<Tally> {
    let ((case, course), mut rng) = (settled(seed, None)?, Rng::with_seed(!seed));
    let (inputs, plain, calm) = (inputs(&case), plain_options(), calm());
    let plan = |options: &Options| plan(&case, options);
    let run = |what: &str, job: &PlannedJob, local: &Local| run(what, &case, job, local);
    let stormy = |rng: &mut Rng| Local {
        threads: Some(rng.usize(1..=3)),
        workers: rng.usize(1..=4),
        delays: Some(rng.u64(..)),
        sockets: rng.u8(..16) == 0,
        ..calm.clone()
    };

    let Some((roomy, first)) = first_run(&case, None)? else { return Ok(Tally::of(None, course)) };
    let (tally, forward) = (Tally::of(Some(&first), course), plan(&forward_options())?);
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
    let within_budget = Options { rank_bytes: Some(budget), ..plain.clone() };
    let tight = plan(&within_budget)?;
    ensure(tight.plan.rank_bytes <= budget, || "the plan is over its budget".into())?;
    let recomputed = same("on a tight budget", &tight, &stormy(&mut rng))?;

    let mut rematched = false;
    if tally.with_open_choices > 0 {
        let local = Local { arrival_order: true, ..stormy(&mut rng) };
        let other = run_to_the_end("in arrival order", &case, &within_budget, &local)?;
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

    // With no memory for them, messages wait on disk: those that cross a step, or else all.
    let cramped = [(&tight, true), (&keeping, false), (&roomy, false)].map(|(job, is_bare)| {
        let mut job = job.clone();
        for reserve in job.pieces.iter_mut().map(|piece| &mut piece.reserve) {
            (reserve.forward, reserve.reverse) = (0, 0);
            reserve.in_flight *= usize::from(!is_bare);
        }
        job
    });
    for (job, free_bytes) in [(0, u64::MAX), (1, u64::MAX), (1, 2000), (2, 2000 * (seed % 4))] {
        let disk = Some(SmallDisk::new(free_bytes, u64::MAX));
        same("with messages on disk", &cramped[job], &Local { disk, ..stormy(&mut rng) })?;
    }
    let (jobs, given) = ([cramped[0].clone(), roomy.clone()], inputs.clone());
    unless_hung(move || crashes::run(&jobs, &given, !seed))
        .and_then(|(outcome, _)| same_bits(&first, &outcome, true))
        .map_err(|e| format!("through crashes, with messages on disk: {e}"))?;

    let resumed_in_reverse = unless_hung(move || crashes::run(&[roomy, tight], &inputs, seed))
        .and_then(|(outcome, in_reverse)| same_bits(&first, &outcome, true).map(|()| in_reverse))
        .map_err(|e| format!("through crashes: {e}"))?;

    Ok(Tally {
        rescheduled: (recomputed != first.statistics.recomputed_steps).into(),
        rematched: rematched.into(),
        resumed_in_reverse: resumed_in_reverse.into(),
        with_bundles: with_bundles.into(),
        kernels,
        ..tally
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

/// The tape's answer for a run's own choices, if it has that run's misfit and outputs.
fn tapes_answer(case: &Case, outcome: &Outcome) -> Checked<Answer> {
    let answer =
        reference::answer(case, &outcome.outputs).ok_or("the recorded choices are not legal")?;
    let outputs = &answer.outputs;
    same_numbers("the misfit", &[outcome.misfit], &[answer.misfit])?;
    for (name, found) in &outcome.outputs {
        let unwritten = vec![f64::NAN; found.elements.len()];
        same_numbers(name, &found.elements, outputs.get(name).unwrap_or(&unwritten))?;
    }
    ensure(outputs.keys().all(|name| outcome.outputs.contains_key(name)), || {
        "a lost output".into()
    })?;
    Ok(answer)
}

fn agrees_with_tape(case: &Case, outcome: &Outcome) -> Checked<()> {
    let Answer { gradients, has_kinks, .. } = tapes_answer(case, outcome)?;
    ensure(!has_kinks || outcome.kinks > 0, || "a kink was not counted".into())?;
    for (name, wanted) in &gradients {
        let found = outcome.gradients.get(name).map_or(&[][..], |found| &found.elements);
        ensure(found.len() == wanted.len(), || format!("no whole gradient for {name}"))?;
        for (index, (found, wanted)) in found.iter().zip(wanted).enumerate() {
            let is_close = (found - wanted.value).abs() <= TOLERANCE * wanted.scale;
            ensure(is_close, || format!("d/d{name}[{index}] is {found:e}, not {wanted:?}"))?;
        }
    }
    Ok(())
}

pub(crate) fn same_bits(wanted: &Outcome, found: &Outcome, has_gradient: bool) -> Checked<()> {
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

pub(crate) fn ensure(holds: bool, why: impl FnOnce() -> String) -> Checked<()> {
    if holds { Ok(()) } else { Err(why()) }
}
