//! Runs a job beside that of one rank for their first steps, and compares their misfits.
//!
//! This decides what labels cannot follow. It is also done whenever it costs little.

use super::doubt::Doubt;
use super::ledger::OR_OWN;
use super::recipe::hash;
use crate::{Dataset, Error};
use ebbtide_ir::*;
use ebbtide_runtime::{self as runtime, Goal, Input, Inputs, Local, Options, Outcome};
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// The work that a trial gets at first, in operations on one element.
const LITTLE: u64 = 1 << 24;
/// The most that it gets, to reach a term that comes late.
const MOST: u64 = 1 << 34;
/// What it costs to run an instruction, and to prepare one, beside the work on its elements.
const TO_RUN: u64 = 64;
const TO_PREPARE: u64 = 2048;
/// A loop is cut short by a multiple of this, so that rotating time levels end as they would.
const CYCLE: u64 = 6;
/// A larger input is not loaded, and random numbers stand in for it.
const LARGEST_INPUT: usize = 1 << 26;
/// How far inputs are moved, so that a start at rest or a perfect fit hides nothing.
const STIR: f64 = 1e-2;
/// Two misfits agree if rounding the inputs by this much would part them as far.
const ROUNDING: f64 = 1e-12;

pub(super) struct Trial<'a> {
    pub job: &'a Program,
    pub serial: &'a Program,
    /// The lines whose terms are said to be the ranks' own.
    pub own: FxHashSet<Arc<str>>,
    /// If there is one, the trial must succeed.
    pub doubt: Option<Doubt>,
}

enum Finding {
    Same,
    Different([f64; 2]),
    /// The job itself fails, or its misfit is not finite.
    Fails,
    /// Nothing could be compared, for this reason.
    Unknown(String),
    /// The misfits agree, but without a term that comes later.
    Idle(String),
}

impl Trial<'_> {
    pub fn hold(&self, dataset: &dyn Dataset) -> Result<(), Error> {
        let Cost { once, each_step, steps: all } = Cost::of([self.job, self.serial]);
        let types = || self.job.inputs.iter().chain(&self.serial.inputs);
        let loading: u64 = types().map(|(_, ty)| ty.elements() as u64).sum();
        if self.doubt.is_none() && once + loading + each_step * CYCLE.min(all) > LITTLE {
            return Ok(());
        }
        let values = std::collections::BTreeMap::from_iter(types());
        let values = Vec::from_iter(values.into_iter().map(|(name, ty)| {
            let is_fixed = ty.dtype != DType::Float || self.job.shaped_by.contains_key(name);
            (name, ty, Values::load(dataset, name, ty, is_fixed))
        }));
        let inputs = |stir: f64, rounding: f64| {
            Inputs::from_iter(values.iter().map(|(name, ty, values)| {
                let source = Arc::new(Values { stir, rounding, ..values.clone() });
                (Arc::clone(name), Input { shape: ty.shape.to_vec(), source })
            }))
        };
        let steps = (LITTLE / each_step.max(1)).clamp(CYCLE, 10 * CYCLE);
        let most = if self.doubt.is_some() { MOST / each_step.max(1) } else { steps };
        // Stirred inputs may be out of the model's range.
        let finding = match self.compare(|by| inputs(STIR, by), steps, most, all) {
            Finding::Fails | Finding::Unknown(_) => {
                self.compare(|by| inputs(0.0, by), steps, most, all)
            }
            finding => finding,
        };
        self.judge(finding)
    }

    fn compare(
        &self,
        inputs: impl Fn(f64) -> Inputs,
        mut steps: u64,
        most: u64,
        all: u64,
    ) -> Finding {
        loop {
            let is_whole = steps + CYCLE > all;
            let run = |program, rounding| self.run(program, &inputs(rounding), steps);
            let found = match run(self.job, 0.0) {
                Err(runtime::Error::Model(failure)) if !is_whole && steps < most => {
                    // It may have failed only for being cut short.
                    steps = most.min(if failure.step.is_some() { 8 * steps } else { all });
                    continue;
                }
                Err(runtime::Error::Model(_)) if is_whole => return Finding::Fails,
                Err(runtime::Error::Invalid(_)) => return Finding::Fails,
                Err(error) => return Finding::Unknown(error.to_string()),
                Ok(outcome) => outcome.misfit,
            };
            let wanted = match run(self.serial, 0.0) {
                Ok(outcome) => outcome,
                Err(runtime::Error::Model(_)) if !found.is_finite() => return Finding::Fails,
                Err(error) => return Finding::Unknown(format!("on fewer ranks, {error}")),
            };
            if !found.is_finite() && !wanted.misfit.is_finite() {
                return Finding::Fails;
            }
            let gap = (found - wanted.misfit).abs();
            let is_within = |other: Outcome| gap <= (other.misfit - wanted.misfit).abs();
            if !(gap <= ROUNDING * wanted.misfit.abs()
                || [ROUNDING, -3.0 * ROUNDING]
                    .into_iter()
                    .any(|by| run(self.serial, by).is_ok_and(is_within)))
            {
                return Finding::Different([found, wanted.misfit]);
            }
            match self.idle_term(&wanted).filter(|_| !is_whole) {
                None => return Finding::Same,
                Some(_) if steps < most => steps = most.min(4 * steps),
                Some(line) => {
                    return Finding::Idle(format!(
                        "{line} adds nothing in the first {steps} steps"
                    ));
                }
            }
        }
    }

    fn judge(&self, finding: Finding) -> Result<(), Error> {
        let fewer = match self.serial.ranks.len() {
            1 => "one".into(),
            ranks => ranks.to_string(),
        };
        let Doubt { line, cause } = match (&self.doubt, &finding) {
            (Some(doubt), _) => doubt.clone(),
            (None, Finding::Different(_)) => {
                let line = self.terms(self.job).next().unwrap_or_default().into();
                Doubt { line, cause: "adds to it" }
            }
            (None, _) => return Ok(()),
        };
        let problem = match finding {
            // The job will fail by itself, and say more.
            Finding::Same | Finding::Fails => return Ok(()),
            Finding::Different([found, wanted]) => format!(
                "the misfit changes with the rank count, and this line {cause}. A trial of the first steps, on \
                 inputs near these, gave {found} on {} ranks and {wanted} on {fewer}. Look for a forgotten or wrong \
                 exchange, a boundary condition that every rank applies to its own edge, or a number that depends on \
                 the rank or on the size of its share",
                self.job.ranks.len()
            ),
            Finding::Unknown(why) | Finding::Idle(why) => format!(
                "the misfit may change with the rank count, since this line {cause}, and a trial on {fewer} could \
                 not settle it: {why}. Compare a smaller case with `ebbtide check`"
            ),
        };
        Err(Error::Job(format!("{line}: {problem}. {OR_OWN}")))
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

    /// A term that has been zero throughout, or since the first two steps.
    fn idle_term(&self, outcome: &Outcome) -> Option<&str> {
        self.terms(self.serial).find(|line| {
            let named = |place| outcome.outputs.get(&*format!("{place} {line}"));
            let is_added = |steps: &[f64]| steps.contains(&1.0);
            !["in", "after"].into_iter().filter_map(named).any(|x| is_added(&x.elements))
        })
    }

    fn run(
        &self,
        program: &Program,
        inputs: &Inputs,
        steps: u64,
    ) -> Result<Outcome, runtime::Error> {
        let (mut short, is_watched) = (program.clone(), std::ptr::eq(program, self.serial));
        for RankProgram { tables, main } in &mut short.ranks {
            Shortening { tables, own: &self.own, steps, is_watched }.block(main, false);
        }
        let inputs = inputs.iter().filter(|(name, _)| program.inputs.contains_key(*name));
        let inputs = inputs.map(|(name, input)| (name.clone(), input.clone())).collect();
        let options = Options { goal: Goal::Forward, compiled: false, ..Options::default() };
        let threads = Some(rayon::current_num_threads().min(program.ranks.len().div_ceil(16)));
        runtime::run(&short, &inputs, &options, &Local { threads, ..Local::default() })
    }
}

/// Leaves a rank with a few steps, and with no results but the terms that are compared.
struct Shortening<'a> {
    tables: &'a mut Tables,
    own: &'a FxHashSet<Arc<str>>,
    steps: u64,
    /// Whether to record when each term adds anything.
    is_watched: bool,
}

impl Shortening<'_> {
    fn block(&mut self, block: &mut Block, in_loop: bool) {
        for mut inst in std::mem::take(&mut block.insts) {
            let line = self.tables.sites[inst.site.line as usize].clone();
            match &mut inst.op {
                Op::Record { .. } | Op::CountKinks => continue,
                Op::AddMisfit if self.own.contains(&line) => continue,
                Op::AddMisfit if self.is_watched => self.watch(&inst, &line, in_loop, block),
                Op::TimeLoop { steps, body, .. } => {
                    *steps -= steps.saturating_sub(self.steps) / CYCLE * CYCLE;
                    self.block(body, true);
                }
                op => op.blocks_mut().for_each(|nested| self.block(nested, in_loop)),
            }
            block.insts.push(inst);
        }
    }

    fn watch(&mut self, term: &Inst, line: &str, in_loop: bool, block: &mut Block) {
        let (site, ty) = (term.site, self.tables[term.args[0]].clone());
        let mut emit = |op, args: &[Value], ty| {
            let out = self.tables.new_value(ty);
            block.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site });
            out
        };
        let (number, flag) = (|x: f64| Op::Const([x].into()), || Type::new(DType::Bool, &[1]));
        let zero = emit(number(0.0), &[], Type::scalar(ty.dtype));
        let each =
            emit(Op::Binary(Binary::NotEqual), &[term.args[0], zero], ty.with_dtype(DType::Bool));
        let each = emit(Op::Reshape, &[each], Type::new(DType::Bool, &[ty.elements()]));
        let mut any = emit(Op::Reduce { kind: Reduction::Max, axis: 0 }, &[each], flag());
        if in_loop {
            let [first, step] =
                [number(1.0), Op::Step].map(|op| emit(op, &[], Type::scalar(DType::Int)));
            let is_late = emit(Op::Binary(Binary::Less), &[first, step], Type::scalar(DType::Bool));
            any = emit(Op::Binary(Binary::And), &[any, is_late], flag());
        }
        let any = emit(Op::Unary(Unary::Cast), &[any], Type::new(DType::Float, &[1]));
        let output = format!("{} {line}", if in_loop { "in" } else { "after" }).into();
        let selection = [Pick::Span(Span::from(0..1))].into();
        let op = Op::Record { output, shape: [1].into(), selection };
        block.insts.push(Inst { op, args: vec![any], outs: Vec::new(), site });
    }
}

#[derive(Default)]
struct Cost {
    once: u64,
    each_step: u64,
    /// Of the longest time loop.
    steps: u64,
}

impl Cost {
    fn of(programs: [&Program; 2]) -> Self {
        let mut cost = Self::default();
        for RankProgram { tables, main } in programs.iter().flat_map(|program| &program.ranks) {
            cost.once += TO_PREPARE * tables.types.len() as u64 + work(main, tables);
            for inst in &main.insts {
                if let Op::TimeLoop { steps, body, .. } = &inst.op {
                    cost.each_step += work(body, tables);
                    cost.steps = cost.steps.max(*steps);
                }
            }
        }
        cost
    }
}

/// Without time loops. An inner loop is taken to end within a hundred turns.
fn work(block: &Block, tables: &Tables) -> u64 {
    let of = |inst: &Inst| match &inst.op {
        Op::TimeLoop { .. } => 0,
        Op::Repeat { most, body } => work(body, tables) * (*most).min(100),
        op => {
            let elements: usize = inst.outs.iter().map(|&out| tables[out].elements()).sum();
            TO_RUN + elements as u64 + op.blocks().map(|nested| work(nested, tables)).sum::<u64>()
        }
    };
    block.insts.iter().map(|inst| of(inst).min(4 * MOST)).sum::<u64>().min(4 * MOST)
}

/// An input, moved a little.
#[derive(Clone)]
struct Values {
    /// `None` if they cannot be had.
    given: Option<Arc<[f64]>>,
    seed: u64,
    dtype: DType,
    response: Response,
    stir: f64,
    rounding: f64,
}

#[derive(Clone, Copy)]
enum Response {
    /// It shaped the program, or looks like a mask, a count or indices.
    Stays,
    /// Its zeros stay, since they may stand for land.
    Scales,
    /// It is all zeros.
    Shifts,
}

impl Values {
    fn load(dataset: &dyn Dataset, name: &str, ty: &Type, is_fixed: bool) -> Self {
        let given = (is_fixed || ty.elements() <= LARGEST_INPUT).then(|| dataset.values(name).ok());
        let given = given.flatten().filter(|values| values.len() == ty.elements());
        let response = match given.as_deref() {
            _ if is_fixed => Response::Stays,
            Some(all) if all.iter().all(|&x| x == 0.0) => Response::Shifts,
            Some(all @ [first, _, ..]) if all.iter().all(|x| x == first) => Response::Scales,
            Some(all) if all.iter().all(|x| x.fract() == 0.0) => Response::Stays,
            _ => Response::Scales,
        };
        Self { given, seed: hash(name), dtype: ty.dtype, response, stir: 0.0, rounding: 0.0 }
    }
}

impl runtime::Source for Values {
    fn read(&self, start: usize, into: &mut [f64]) -> std::io::Result<()> {
        for (index, x) in (start..).zip(into) {
            let bits = hash((self.seed, index));
            let [a, b] = [bits as u32, (bits >> 32) as u32].map(|x| f64::from(x) / 2f64.powi(32));
            let stand_in = if self.dtype == DType::Float { 0.5 + a } else { a.round() };
            let given = self.given.as_ref().map_or(stand_in, |given| given[index]);
            *x = match self.response {
                Response::Stays => given,
                Response::Scales => given * (1.0 - self.stir * a) * (1.0 + self.rounding * b),
                Response::Shifts => self.stir * a * (1.0 + self.rounding * b),
            };
        }
        Ok(())
    }
}
