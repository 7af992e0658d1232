//! A static model of time, in nanoseconds. Its ratios are better than its absolute values.

use ebbtide_ir::{Block, Inst, Op, Sweeps, Tables, Value};
use serde::{Deserialize, Serialize};

const STEP: f64 = 200.0;
const INSTRUCTION: f64 = 25.0;
const MESSAGE: f64 = 200.0;
/// One addition, on one element.
const OPERATION: f64 = 0.025;
/// Reading or writing one element of an array.
const ACCESS: f64 = 0.25;
/// One term of an exact sum.
const TERM: f64 = 0.8;
/// An adjoint holds more values at once than its step does, so each operation moves more data.
const ADJOINT_OPERATION: f64 = 1.6 * OPERATION;
/// An element of a state that a step is reversed from. It has left the cache since it was stored,
/// and its checksum is taken.
const STORED: f64 = 1.2;

/// The first touch of a byte of memory, which the system must find and clear. It takes from 0.2 to
/// over 2 in a virtual machine, and guessing high costs at most one more forward run.
pub const FRESH_BYTE: f64 = 1.5;

/// Writing a byte to disk and reading it back, at 400 MB/s, during which a machine's cores wait.
pub const DISK_BYTE: f64 = 5.0;
/// Copying a byte into the system's cache or out of it, with its checksum.
pub const COPIED_BYTE: f64 = 0.25;
pub const CORES_A_DISK: usize = 32;
/// A disk level that would save less than this is not worth the risk of a slow disk.
pub const DISK_LEVEL: f64 = 2e8;

/// The time of one step, in each way that it can run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepCosts {
    pub first: f64,
    pub again: f64,
    pub reverse: f64,
}

impl StepCosts {
    pub fn of_phases(sweeps: &Sweeps) -> Vec<Self> {
        let tables = &sweeps.tables;
        let forward = |block| time(block, tables, OPERATION);
        let phases = sweeps.phases.iter().map(|phase| {
            let stored = phase.steps.map_or(0.0, |_| STORED * elements(&phase.initial, tables));
            let [again, reverse] = phase.reverse.as_ref().map_or([0.0; 2], |reverse| {
                let adjoint = time(&reverse.step, tables, ADJOINT_OPERATION);
                [STEP + forward(&reverse.again), STEP + stored + adjoint]
            });
            Self { first: STEP + forward(&phase.first) + forward(&phase.lagging), again, reverse }
        });
        phases.collect()
    }
}

impl std::iter::Sum for StepCosts {
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        costs.fold(Self::default(), |a, b| Self {
            first: a.first + b.first,
            again: a.again + b.again,
            reverse: a.reverse + b.reverse,
        })
    }
}

/// Visits each instruction with how often it is expected to run: either branch half the time, and
/// a loop to its bound.
pub fn visit_expected<'a>(block: &'a Block, times: f64, visit: &mut impl FnMut(&'a Inst, f64)) {
    for inst in &block.insts {
        match &inst.op {
            Op::When { .. } => inst.op.blocks().for_each(|b| visit_expected(b, times / 2.0, visit)),
            Op::Repeat { most: turns, body, .. } | Op::TimeLoop { steps: turns, body, .. } => {
                visit_expected(body, times * *turns as f64, visit);
            }
            Op::Custom { forward, .. } => visit_expected(forward, times, visit),
            _ => visit(inst, times),
        }
    }
}

fn elements(values: &[Value], tables: &Tables) -> f64 {
    values.iter().map(|&value| tables[value].elements() as f64).sum()
}

fn time(block: &Block, tables: &Tables, operation: f64) -> f64 {
    let mut total = 0.0;
    visit_expected(block, 1.0, &mut |inst, times| total += times * once(inst, tables, operation));
    total
}

/// What a rank counts each time that it runs an instruction.
pub fn work_of(inst: &Inst, tables: &Tables) -> u32 {
    once(inst, tables, OPERATION) as u32
}

fn once(inst: &Inst, tables: &Tables, operation: f64) -> f64 {
    let elements = |values: &[Value]| elements(values, tables);
    let touched = match inst.op {
        Op::Const(_) | Op::Reshape | Op::EmptyStack => return 0.0,
        Op::Update { .. } | Op::Scatter { .. } | Op::Push => 2.0 * elements(&inst.args[1..]),
        Op::Slice(_) | Op::Gather { .. } | Op::Row => 2.0 * elements(&inst.outs),
        _ => elements(&inst.args) + elements(&inst.outs),
    };
    let fixed = if inst.op.communicates() { MESSAGE } else { INSTRUCTION };
    let is_sum = matches!(inst.op, Op::StartSum { .. } | Op::AddMisfit);
    let access = if is_sum { TERM } else { ACCESS };
    fixed + touched * access + operations(inst, tables) * operation
}

/// The time of a traced block, supposing that its arithmetic is fused and stays in the cache.
pub fn fused_time(block: &Block, tables: &Tables) -> f64 {
    let mut total = 0.0;
    visit_expected(block, 1.0, &mut |inst, times| {
        let fixed = if inst.op.communicates() { MESSAGE } else { 0.0 };
        total += times * (fixed + operations(inst, tables) * OPERATION);
    });
    total
}

pub fn operations(inst: &Inst, tables: &Tables) -> f64 {
    let counted = match &inst.op {
        Op::Fused(call) => return call.body.insts.iter().map(|i| operations(i, tables)).sum(),
        Op::Reduce { .. } | Op::Total => inst.args.first(),
        _ => inst.outs.first(),
    };
    counted.map_or(0.0, |&array| inst.op.cost() as f64 * tables[array].elements() as f64)
}
