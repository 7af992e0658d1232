//! Runs a job beside that of one rank for some of their steps, and compares what they give.
//!
//! This decides what labels cannot follow. It is also done whenever it costs little.

mod excerpt;
mod fields;
mod inputs;
mod shake;
mod solvers;
mod steps;

use super::doubt::Doubt;
use super::ledger::OR_OWN;
use crate::{Dataset, Error};
use ebbtide_ir::*;
use ebbtide_runtime::{self as runtime, Goal, Local, Options, Outcome};
use excerpt::{Excerpt, term_names};
use fields::Carried;
use inputs::Given;
use rustc_hash::FxHashSet;
pub(super) use shake::Shake;
pub(super) use solvers::Solvers;
use std::sync::Arc;
use steps::{CYCLE, Loop};

/// The work that a trial gets at first, in operations on one element.
const LITTLE: u64 = 1 << 24;
/// The most work and the most steps that it gets, if fewer settle nothing.
const MOST: u64 = 1 << 33;
const MOST_STEPS: u64 = 1 << 20;
/// A run of more work repays compiling, which changes no bit of it.
const COMPILED: u64 = 1 << 31;
/// How far inputs are moved.
const STIR: f64 = 1e-2;
/// Two misfits agree if rounding the inputs by this much would part them as far.
const ROUNDING: f64 = 1e-12;
/// Two gradients agree if they differ by this share of the largest element, as solvers' may.
const SLOPES: f64 = 1e-8;

pub(super) struct Trial<'a> {
    pub job: &'a Program,
    pub serial: &'a Program,
    pub fields: Vec<Carried>,
    /// For the ranks of `job` and then of `serial`, if there is a doubt.
    pub shakes: Vec<Shake>,
    /// For the same ranks.
    pub solvers: Vec<Solvers>,
    /// Whether gradients may differ where misfits agree.
    pub alters_derivative: bool,
    /// The lines whose terms are said to be the ranks' own.
    pub own: FxHashSet<Arc<str>>,
    /// If there is one, the trial must show that the jobs agree.
    pub doubt: Option<Doubt>,
}

enum Finding {
    Same,
    Different([f64; 2]),
    /// The misfits agree, but not the gradients for this input.
    OtherSlopes(Arc<str>),
    /// The job fails or has no finite misfit, and will say so itself.
    Fails,
    /// A run gave nothing to compare, for this reason.
    Broken(String),
    /// The misfits agree so far, but later steps may part them, for this reason.
    Unsettled(String),
}

/// A trial on one set of inputs.
struct Round<'a> {
    trial: &'a Trial<'a>,
    /// The job and that of one rank, which may have been shaken.
    programs: [&'a Program; 2],
    is_shaken: bool,
    /// Whether solvers are cut short.
    is_cut: bool,
    loops: &'a [Loop],
    given: &'a Given,
    stir: f64,
}

impl Trial<'_> {
    pub fn hold(&self, dataset: &dyn Dataset) -> Result<(), Error> {
        let [once, each_step] = steps::cost([self.job, self.serial]);
        let mut loops = Loop::all(self.job);
        let others = Loop::all(self.serial);
        let longest = loops.iter().chain(&others).map(|x| x.steps).max().unwrap_or(0);
        if loops != others {
            // Neither job can be cut short to match the other.
            if each_step.saturating_mul(longest) > MOST {
                return self.judge(Finding::Broken("there are too many steps to run".into()));
            }
            loops.clear();
        }
        if self.doubt.is_none() && once + each_step * CYCLE.min(longest) > LITTLE {
            return Ok(());
        }
        let given = &Given::load(dataset, self.serial);
        let first = match LITTLE / each_step {
            all if self.doubt.is_some() && all >= longest => longest,
            some => some.clamp(CYCLE, 10 * CYCLE),
        };
        let most = if self.doubt.is_some() { (MOST / each_step).min(MOST_STEPS) } else { first };
        if self.doubt.is_some()
            && loops.iter().any(|x| x.steps > first)
            && let Ok(outcome) = run(&steps::branches(self.serial), Goal::Forward, given, [0.0; 2])
        {
            loops.iter_mut().enumerate().for_each(|(number, x)| x.note(number, &outcome));
        }
        let can_cut = loops == others && self.can_cut();
        let on = |stir| {
            let programs = [self.job, self.serial];
            let (is_shaken, is_cut, loops) = (false, false, &*loops);
            let round = Round { trial: self, programs, is_shaken, is_cut, loops, given, stir };
            if can_cut && stir != 0.0 && round.clears_cut_short(first) {
                return Finding::Same;
            }
            match round.settle(first, most) {
                Finding::Same
                    if self.doubt.is_some() && !round.is_whole(&round.pick(first, false)) =>
                {
                    match round.shaken() {
                        None => Finding::Same,
                        // Shaking may upset a right model, which only all its steps can then clear.
                        Some(_) if longest <= most => round.settle(longest, most),
                        Some(why) => Finding::Unsettled(format!(
                            "there are too many steps to run, and {why}"
                        )),
                    }
                }
                finding => finding,
            }
        };
        self.judge(match on(STIR) {
            // Moved inputs may be out of the model's range.
            Finding::Fails | Finding::Broken(_) => on(0.0),
            finding => finding,
        })
    }

    fn can_cut(&self) -> bool {
        let ranks = [self.job, self.serial]
            .into_iter()
            .flat_map(|program| program.ranks.iter().map(|rank| (rank, program.ranks.len())));
        self.doubt.is_some()
            && !self.alters_derivative
            && ranks.zip(&self.solvers).all(|((rank, ranks), solvers)| solvers.can_cut(rank, ranks))
    }

    fn shaken(&self) -> [Program; 2] {
        let (of_job, of_serial) = self.shakes.split_at(self.job.ranks.len());
        [Shake::apply(of_job, self.job), Shake::apply(of_serial, self.serial)]
    }

    fn judge(&self, finding: Finding) -> Result<(), Error> {
        let fewer = match self.serial.ranks.len() {
            1 => "one".into(),
            ranks => ranks.to_string(),
        };
        let Doubt { line, cause } = match (&self.doubt, &finding) {
            (Some(doubt), _) => doubt.clone(),
            (None, Finding::Different(_) | Finding::OtherSlopes(_)) => {
                let line = self.terms(self.job).next().unwrap_or_default().into();
                Doubt { line, cause: "adds to it" }
            }
            (None, _) => return Ok(()),
        };
        let problem = match finding {
            Finding::Same | Finding::Fails => return Ok(()),
            Finding::Different([found, wanted]) => format!(
                "the misfit changes with the rank count, and this line {cause}. A trial of the first steps, on \
                 inputs near these, gave {found} on {} ranks and {wanted} on {fewer}",
                self.job.ranks.len()
            ),
            Finding::OtherSlopes(input) => format!(
                "the gradient for `{input}` changes with the rank count, and this line {cause}. A trial gave one \
                 misfit on {} ranks and on {fewer}, so a custom rule or a `stop_gradient` treats a rank's edge or \
                 share in a way of its own",
                self.job.ranks.len()
            ),
            Finding::Broken(why) | Finding::Unsettled(why) => format!(
                "the misfit may change with the rank count, since this line {cause}. A trial against {fewer} could \
                 not settle it: {why}. `ebbtide check` can compare a smaller case in full"
            ),
        };
        Err(Error::Job(format!(
            "{line}: {problem}. Look for a forgotten or wrong exchange, a boundary condition that every rank applies \
             to its own edge, or a number that depends on the rank or on the size of its share. {OR_OWN}"
        )))
    }

    /// The lines of the terms that are compared.
    fn terms<'a>(&'a self, program: &'a Program) -> impl Iterator<Item = &'a str> {
        let mut lines = Vec::new();
        for RankProgram { tables, main } in &program.ranks {
            main.visit(&mut |inst| {
                let line = &*tables.sites[inst.site.line as usize];
                lines.extend(matches!(inst.op, Op::AddMisfit).then_some(line));
            });
        }
        lines.into_iter().filter(|line| !self.own.contains(*line))
    }
}

impl Round<'_> {
    fn pick(&self, count: u64, jumps: bool) -> Vec<Vec<u64>> {
        self.loops.iter().map(|x| x.pick(count, jumps)).collect()
    }

    /// Whether `count` steps agree with their solvers cut short, both as they are and shaken, which
    /// stirs the cells that no source has reached. Any other finding says nothing.
    fn clears_cut_short(&self, count: u64) -> bool {
        let (steps, shaken) = (self.pick(count, true), self.trial.shaken());
        let agrees = |programs, is_shaken| {
            let round = Round { programs, is_shaken, is_cut: true, ..*self };
            matches!(round.compare(&steps), Finding::Same)
        };
        rayon::join(|| agrees(self.programs, false), || agrees(shaken.each_ref(), true))
            == (true, true)
    }

    /// Runs `count` steps of each loop, and then more, up to `most`, until that settles something.
    fn settle(&self, mut count: u64, most: u64) -> Finding {
        // A jump may upset a right model, so it can only clear one.
        let with_jumps = self.pick(count, true);
        if with_jumps != self.pick(count, false)
            && matches!(self.compare(&with_jumps), Finding::Same)
        {
            return Finding::Same;
        }
        loop {
            let steps = self.pick(count, false);
            let mut loops = self.loops.iter().zip(&steps);
            let late = loops.find_map(|(x, steps)| x.firsts.iter().find(|x| !steps.contains(x)));
            let finding = match (self.compare(&steps), late) {
                (Finding::Same, Some(step)) => {
                    Finding::Unsettled(format!("a branch is first taken in step {step}"))
                }
                (finding, _) => finding,
            };
            let is_open = matches!(finding, Finding::Broken(_) | Finding::Unsettled(_));
            if !is_open || count >= most || self.is_whole(&steps) {
                return finding;
            }
            count = most.min(4 * count);
        }
    }

    /// Why the jobs may part in later steps, if a few shaken ones do not agree.
    fn shaken(&self) -> Option<String> {
        let (steps, shaken) = (self.pick(CYCLE, false), self.trial.shaken());
        let programs = shaken.each_ref();
        let outcome = match (Round { programs, is_shaken: true, ..*self }).compare(&steps) {
            Finding::Same => return None,
            Finding::Different(_) => "the misfits differ".into(),
            Finding::OtherSlopes(input) => format!("the gradients for `{input}` differ"),
            Finding::Fails => "the model fails".into(),
            Finding::Broken(why) | Finding::Unsettled(why) => why,
        };
        Some(format!("with every branch taken and all forcing switched on, {outcome}"))
    }

    /// An input for which the jobs' gradients differ. One that either cannot give is left to the job
    /// that asks for it.
    fn other_slopes(&self, programs: [&Program; 2], wrt: &[Arc<str>]) -> Option<Arc<str>> {
        let run = |i: usize, rounding| {
            run(programs[i], Goal::Gradient { wrt: wrt.into() }, self.given, [self.stir, rounding])
        };
        let (Ok(found), Ok(wanted)) = rayon::join(|| run(0, 0.0), || run(1, 0.0)) else {
            let mut each = wrt.chunks(1).filter(|_| wrt.len() > 1);
            return each.find_map(|wrt| self.other_slopes(programs, wrt));
        };
        let rounded = std::cell::LazyCell::new(|| run(1, ROUNDING));
        let differs = |name: &&Arc<str>| {
            let wanted = &wanted.gradients[*name].elements;
            let gap = |other: &Outcome| {
                let pairs = other.gradients[*name].elements.iter().zip(wanted);
                pairs.fold(0.0, |most, (a, b)| (a - b).abs().max(most))
            };
            gap(&found) > SLOPES * wanted.iter().fold(0.0, |most, x| x.abs().max(most))
                && !rounded.as_ref().is_ok_and(|rounded| gap(&found) <= gap(rounded))
        };
        wrt.iter().find(differs).cloned()
    }

    fn is_whole(&self, steps: &[Vec<u64>]) -> bool {
        self.loops.iter().zip(steps).all(|(all, steps)| steps.len() as u64 == all.steps)
    }

    fn compare(&self, steps: &[Vec<u64>]) -> Finding {
        let (Trial { fields, own, doubt, .. }, [job, serial]) = (self.trial, self.programs);
        let is_whole = self.is_whole(steps);
        let is_watched = doubt.is_some() && (!is_whole || self.is_cut);
        let excerpt = Excerpt { steps, own, records_terms: false, records_states: is_watched };
        let (mut job, mut serial) =
            (excerpt.of(job), Excerpt { records_terms: is_watched, ..excerpt }.of(serial));
        let mut solutions = Vec::new();
        if self.is_cut {
            let (of_job, of_serial) = self.trial.solvers.split_at(job.ranks.len());
            Solvers::cut(of_job, &mut job);
            solutions = Solvers::cut(of_serial, &mut serial);
        }
        let run =
            |program, rounding| run(program, Goal::Forward, self.given, [self.stir, rounding]);
        let (found, wanted) = match rayon::join(|| run(&job, 0.0), || run(&serial, 0.0)) {
            (Ok(found), Ok(wanted)) if found.misfit.is_finite() || wanted.misfit.is_finite() => {
                (found, wanted)
            }
            (Ok(found), _) if !found.misfit.is_finite() && is_whole => return Finding::Fails,
            (Ok(_), Ok(_)) => return Finding::Broken("the misfit is not finite".into()),
            (Ok(_), Err(error)) => return Finding::Broken(format!("on fewer ranks, {error}")),
            (Err(runtime::Error::Invalid(_)), _) if is_whole => return Finding::Fails,
            // Otherwise it may have failed only for being cut short.
            (Err(runtime::Error::Model(failure)), _)
                if is_whole || (steps.len() == 1 && failure.step.is_some()) =>
            {
                return Finding::Fails;
            }
            (Err(error), _) => return Finding::Broken(error.to_string()),
        };
        let gap = (found.misfit - wanted.misfit).abs();
        let explains = |by| run(&serial, by).is_ok_and(|x| gap <= (x.misfit - wanted.misfit).abs());
        let is_small = gap.is_finite() && gap <= ROUNDING * wanted.misfit.abs();
        if !(is_small || explains(ROUNDING) || explains(-3.0 * ROUNDING)) {
            return Finding::Different([found.misfit, wanted.misfit]);
        }
        let mut wrt = self.given.free(&serial);
        wrt.retain(|name| self.trial.alters_derivative && job.inputs.contains_key(name));
        if !wrt.is_empty()
            && let Some(input) = self.other_slopes([&job, &serial], &wrt)
        {
            return Finding::OtherSlopes(input);
        } else if !is_watched {
            return Finding::Same;
        }
        let count = steps.iter().map(Vec::len).max().unwrap_or(0);
        let has_added =
            |name: &String| wanted.outputs.get(&**name).is_some_and(|x| x.elements.contains(&1.0));
        if let Some(line) = fields::unmatched(fields, &found, &wanted) {
            Finding::Unsettled(format!("after {count} steps, the fields of {line} differ"))
        } else if fields::unmatched(&solutions, &found, &wanted).is_some()
            || (self.is_shaken && !solutions.iter().all(|x| fields::varies_everywhere(x, &wanted)))
        {
            Finding::Unsettled("the solvers' first turns differ, or miss some cells".into())
        } else if self.is_shaken {
            fields::flat(fields, &wanted).map_or(Finding::Same, |line| {
                Finding::Unsettled(format!("a field of {line} is too flat to show a wrong message"))
            })
        } else if let Some(line) =
            self.trial.terms(&serial).find(|line| !term_names(line).iter().any(has_added))
        {
            Finding::Unsettled(format!("{line} adds nothing in {count} steps"))
        } else {
            Finding::Same
        }
    }
}

fn run(
    program: &Program,
    goal: Goal,
    given: &Given,
    [stir, rounding]: [f64; 2],
) -> Result<Outcome, runtime::Error> {
    let threads = Some(rayon::current_num_threads().min(program.ranks.len().div_ceil(4)));
    let (local, inputs) =
        (Local { threads, ..Local::default() }, given.moved(program, stir, rounding));
    let run = |compiled| {
        let options = Options { goal: goal.clone(), compiled, ..Options::default() };
        runtime::run(program, &inputs, &options, &local)
    };
    let is_long = steps::work_in_all(program) > COMPILED;
    match run(is_long) {
        // The machine that traces need not have a compiler.
        Err(runtime::Error::Machine(_)) if is_long => run(false),
        outcome => outcome,
    }
}
