//! Chooses the steps that a trial runs, and says what they cost.

use super::excerpt::{Appender, record_name};
use ebbtide_ir::*;
use ebbtide_runtime::Outcome;
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;

/// Steps are left out in runs of so many, so that rotating time levels go on as they would.
pub(super) const CYCLE: u64 = 6;
/// The most steps that are searched for a branch.
const SEARCHED: u64 = 1 << 17;
/// What it costs to run an instruction, and to prepare one, in operations on one element.
const TO_RUN: u64 = 64;
const TO_PREPARE: u64 = 2048;

/// A time loop, with the steps in which each of its branches is first taken.
#[derive(PartialEq)]
pub(super) struct Loop {
    pub steps: u64,
    pub firsts: Vec<u64>,
}

impl Loop {
    pub fn all(program: &Program) -> Vec<Self> {
        let of = |inst: &Inst| match inst.op {
            Op::TimeLoop { steps, .. } => Some(Self { steps, firsts: Vec::new() }),
            _ => None,
        };
        program.ranks[0].main.insts.iter().filter_map(of).collect()
    }

    /// About `count` steps from the start and, if `jumps`, those round each of `firsts`.
    pub fn pick(&self, count: u64, jumps: bool) -> Vec<u64> {
        let mut cycles = BTreeSet::from_iter(0..count.min(self.steps).div_ceil(CYCLE));
        cycles.extend(self.firsts.iter().filter(|_| jumps).map(|step| step / CYCLE));
        let end = cycles.last().map_or(0, |last| (last + 1) * CYCLE);
        let steps = cycles.into_iter().flat_map(|cycle| cycle * CYCLE..(cycle + 1) * CYCLE);
        steps.chain(end..end + self.steps % CYCLE).filter(|&step| step < self.steps).collect()
    }

    /// Takes `firsts` from the outcome of [`branches`]. The first two steps show too little to count.
    pub fn note(&mut self, number: usize, outcome: &Outcome) {
        let taken = outcome.outputs.iter().filter(|x| x.0.starts_with(&record_name(number, "")));
        let first = |steps: &[f64]| steps.iter().find(|&&step| step > 1.0).map(|&step| step as u64);
        self.firsts = taken.filter_map(|(_, steps)| first(&steps.elements)).collect();
        self.firsts.extend((self.steps > SEARCHED).then(|| self.steps - 1));
    }
}

/// A program that only records when each branch that the step's number decides is taken.
pub(super) fn branches(program: &Program) -> Program {
    let mut program = program.clone();
    for (rank, RankProgram { tables, main }) in program.ranks.iter_mut().enumerate() {
        *main = Search { tables, rank, known: FxHashSet::default(), loops: 0 }.block(main, false);
    }
    program
}

struct Search<'a> {
    tables: &'a mut Tables,
    rank: usize,
    /// The values that need no state and no message.
    known: FxHashSet<Value>,
    loops: usize,
}

impl Search<'_> {
    fn block(&mut self, block: &Block, in_loop: bool) -> Block {
        let mut kept = Block::default();
        for inst in &block.insts {
            let bare =
                |op, args: &[Value]| Inst { op, args: args.into(), outs: vec![], site: inst.site };
            match &inst.op {
                &Op::TimeLoop { steps, stride, ref body } => {
                    let mut body = Box::new(self.block(body, true));
                    let mut end =
                        Appender { tables: self.tables, block: &mut body, site: inst.site };
                    body.results =
                        vec![end.emit(Op::Const([1.0].into()), &[], Type::scalar(DType::Bool))];
                    kept.insts
                        .push(bare(Op::TimeLoop { steps: steps.min(SEARCHED), stride, body }, &[]));
                    self.loops += 1;
                }
                op if !op.has_effects() && inst.uses().all(|x| self.known.contains(&x)) => {
                    self.known.extend(&inst.outs);
                    kept.insts.push(inst.clone());
                }
                Op::When { then, otherwise } if in_loop && self.known.contains(&inst.args[0]) => {
                    let [then, otherwise] =
                        [then, otherwise].map(|x| self.branch(x, inst.site).into());
                    kept.insts.push(bare(Op::When { then, otherwise }, &inst.args));
                }
                _ => {}
            }
        }
        kept
    }

    fn branch(&mut self, branch: &Block, site: Site) -> Block {
        let (mut block, mut matters) = (self.block(branch, true), !branch.results.is_empty());
        branch.visit(&mut |inst| matters |= matches!(inst.op, Op::AddMisfit));
        if matters {
            let mut end = Appender { tables: self.tables, block: &mut block, site };
            let step = end.emit(Op::Step, &[], Type::scalar(DType::Int));
            end.record(record_name(self.loops, format!("{} {}", self.rank, step.0)), step);
        }
        block
    }
}

/// Of running these programs: once, and for each step of all their time loops.
pub(super) fn cost(programs: [&Program; 2]) -> [u64; 2] {
    let (mut once, mut each_step) = (0, 0);
    for Program { ranks, inputs, .. } in programs {
        once += inputs.values().map(|ty| ty.elements() as u64).sum::<u64>();
        for RankProgram { tables, main } in ranks {
            once += TO_PREPARE * tables.types.len() as u64 + work(main, tables);
            for inst in main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. })) {
                each_step += inst.op.blocks().map(|body| work(body, tables)).sum::<u64>();
            }
        }
    }
    [once, each_step.max(1)]
}

/// Of running all the steps of a program.
pub(super) fn work_in_all(program: &Program) -> u64 {
    let of_rank = |RankProgram { tables, main }: &RankProgram| {
        let of_loop = |inst: &Inst| match &inst.op {
            Op::TimeLoop { steps, body, .. } => work(body, tables).saturating_mul(*steps),
            _ => 0,
        };
        main.insts.iter().map(of_loop).fold(work(main, tables), u64::saturating_add)
    };
    program.ranks.iter().map(of_rank).fold(0, u64::saturating_add)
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
    // Any more is far too much, and would overflow.
    block.insts.iter().map(of).fold(0, |sum, work| (sum + work).min(1 << 36))
}
