//! Estimates the cycles that a row stage takes for one group, and so chooses how many vectors go
//! through it abreast. The prices were fitted to measurements: see `journal/row-kernels.md`
//! and `journal/adjoint-in-place.md`.

use super::column::{Action, Buffer, Column, Layer, Step};
use super::passes::Passes;
use super::stages::{Layout, Stage};
use ebbtide_ir::cost::DIVISION;
use rustc_hash::FxHashSet;

/// Prices in a pass, for each layer, on a core that another thread may share.
const OPERATION: f64 = 0.2;
const LOAD: f64 = 0.3;
/// A shift's second load, and its shuffle.
const JOIN: f64 = 0.45;
const KEPT: f64 = 0.6;
/// A line of a row, which comes from the second-level cache.
const READ: f64 = 1.0;
const WRITTEN: f64 = 1.8;
/// A cycle of waiting for the layer before. Neighbouring passes fill some.
const STALL: f64 = 0.5;
/// Each value that a pass holds throughout, beyond the `REGISTERS` that it can spare.
const SPILL: f64 = 0.3;
const REGISTERS: usize = 20;
/// Each row that a pass uses, beyond the `STREAMS` that the processor can fetch ahead.
const UNFORESEEN: f64 = 1.5;
const STREAMS: usize = 24;
/// Each line that a stage uses, beyond the `NEAR_LINES` that stay in the first-level cache.
const CROWDING: f64 = 0.6;
const NEAR_LINES: usize = 512;

/// Prices outside the passes.
const FLAT: f64 = 0.35;
const FLAT_READ: f64 = 0.9;
const FLAT_DIVISION: f64 = 2.0;
/// A division that a pass must wait for.
pub const AWAITED: f64 = 6.0;
const PASS: f64 = 3.0;
const STAGE: f64 = 15.0;

/// More would hide little more, and each wastes work at the end of a row.
const MOST_ABREAST: usize = 3;
pub const ROW_END: f64 = 0.03;

/// How vectors go through a stage.
pub struct Gait {
    pub abreast: usize,
    /// For each pass, whether they go through it together, rather than one after another.
    pub together: Vec<bool>,
    pub cycles: f64,
}

pub fn cycles(layout: &Layout) -> f64 {
    layout.stages.iter().map(|stage| gait(stage).cycles).sum()
}

pub fn gait(stage: &Stage) -> Gait {
    best_gait(&stage.column, &stage.passes)
}

/// What so many vectors abreast lose, because their lines do not fit the first-level cache.
pub fn crowding(stage: &Stage, abreast: usize) -> f64 {
    Work::of(&stage.column, &stage.passes).crowding(abreast)
}

/// Those of the stage that has this column.
pub fn column_cycles(column: &Column) -> f64 {
    best_gait(column, &Passes::of(column, super::Storage::Rows)).cycles
}

fn best_gait(column: &Column, passes: &Passes) -> Gait {
    let work = Work::of(column, passes);
    let most = if work.loops.iter().any(|each| each.chain > ADDITION) { MOST_ABREAST } else { 1 };
    let gaits = (1..=most).map(|abreast| work.gait(abreast));
    gaits.min_by(|a, b| a.cycles.total_cmp(&b.cycles)).expect("one vector can go alone")
}

/// The cycles for which a layer holds up the next.
const ADDITION: usize = 2;
const MULTIPLICATION: usize = 3;
const MULTIPLY_ADD: usize = 4;
const QUOTIENT: usize = 13;

/// What a pass does in one of its middle layers.
#[derive(Clone, Default)]
struct Loop {
    layers: usize,
    operations: usize,
    loads: usize,
    joins: usize,
    kept: usize,
    registers: usize,
    chain: usize,
    read: Vec<(Buffer, i32)>,
    written: usize,
}

impl Loop {
    fn cycles(&self, abreast: usize) -> f64 {
        let [operations, loads, joins, kept] =
            [self.operations, self.loads, self.joins, self.kept].map(|count| count as f64);
        let busy = 0.3 * (operations + joins) + 0.25 * (loads + kept);
        let stall = (self.chain as f64 / abreast as f64 - busy).max(0.0);
        let spills = (self.registers * abreast).saturating_sub(REGISTERS) as f64 / abreast as f64;
        let each = OPERATION * operations + LOAD * loads + JOIN * joins + KEPT * kept;
        let streams = (self.read.len() + self.written).saturating_sub(STREAMS) as f64;
        (each + STALL * stall + SPILL * spills + UNFORESEEN * streams) * self.layers as f64
            + PASS / abreast as f64
    }
}

#[derive(Default)]
struct Work {
    loops: Vec<Loop>,
    /// The cycles that do not depend on how many go abreast.
    cycles: f64,
    /// Those that vectors spend waiting together.
    awaited: f64,
    lines: usize,
    /// The layered rows that are read, and with each the groups beside the vector's own.
    columns: FxHashSet<(Buffer, i32, i32)>,
}

impl Work {
    fn of(column: &Column, passes: &Passes) -> Self {
        let loops =
            passes.passes.iter().map(|pass| Loop { layers: pass.layers, ..Loop::default() });
        let mut this = Self { loops: loops.collect(), cycles: STAGE, ..Self::default() };
        let (steps, is_invariant) = (&column.steps, invariants(column));
        // The passes, as bits, whose middle layers use each step.
        let mut users = vec![0u64; steps.len()];
        let mut flat_reads = FxHashSet::default();
        for (id, step) in steps.iter().enumerate().rev() {
            let Some(pass) = passes.place[id] else { continue };
            let is_kept = passes.kept_until[id].is_some();
            let is_for_ends = step.is_elementwise() && users[id] == 0 && !is_kept;
            if step.layers == 1 || is_for_ends || matches!(step.action, Action::Pick(_)) {
                if let Action::Load { buffer, offset, layer } = step.action {
                    flat_reads.insert((buffer, offset[0], layer));
                }
                this.once(step, pass < this.loops.len());
                continue;
            }
            let is_hoisted = step.is_elementwise() && is_invariant[id];
            this.in_loop(step, pass, is_kept, is_hoisted);
            let bit = 1 << (pass % 64);
            for arg in step.args().filter(|&arg| step.usual().is_none_or(|usual| usual == arg)) {
                if users[arg] & bit == 0
                    && (passes.place[arg] != Some(pass) || column.height(arg) == 1)
                {
                    this.fetch(column, passes, arg, pass);
                }
                users[arg] |= bit;
            }
        }
        let is_new = |&&(buffer, down, layer): &&(Buffer, i32, Layer)| {
            layer == Layer::At(0) || !this.columns.contains(&(buffer, down, 0))
        };
        this.cycles += FLAT_READ * flat_reads.iter().filter(is_new).count() as f64;
        this
    }

    /// A flat step, or one that only an end layer needs.
    fn once(&mut self, step: &Step, precedes_a_pass: bool) {
        match step.action {
            Action::Zero | Action::Number(_) => {}
            Action::Load { offset: [_, across], .. } if across != 0 => self.cycles += 2.0 * FLAT,
            Action::Store(_) => self.cycles += WRITTEN,
            Action::Pointwise(op) if op.traits().cost >= DIVISION => {
                let divisions = op.traits().cost as f64 / DIVISION as f64;
                match precedes_a_pass {
                    true => self.awaited += AWAITED * divisions,
                    false => self.cycles += FLAT_DIVISION * divisions,
                }
            }
            _ => self.cycles += FLAT,
        }
    }

    fn in_loop(&mut self, step: &Step, pass: usize, is_kept: bool, is_hoisted: bool) {
        let (operations, chain) = match step.action {
            _ if is_hoisted => (0, 0),
            Action::InLayers { .. } | Action::Recall(_) | Action::Store(_) => (0, 0),
            Action::Cumsum { .. } if step.args().count() == 2 => (1, MULTIPLY_ADD),
            Action::Sum | Action::Cumsum { .. } => (1, ADDITION),
            Action::Pivot => (6, ADDITION + 2 * MULTIPLICATION + QUOTIENT),
            Action::Eliminate { .. } => (3, ADDITION + 2 * MULTIPLICATION),
            Action::Substitute { .. } => (2, ADDITION + MULTIPLICATION),
            Action::Pointwise(op) => (op.traits().cost, 0),
            _ => (1, 0),
        };
        let own = &mut self.loops[pass];
        own.operations += operations;
        own.chain = own.chain.max(chain);
        own.registers += usize::from(chain > 0);
        own.kept += usize::from(is_kept);
        let is_written = matches!(step.action, Action::Store(_));
        own.written += usize::from(is_written);
        self.lines += step.layers * usize::from(is_kept || is_written);
        self.cycles += if is_written { WRITTEN * step.layers as f64 } else { 0.0 };
    }

    /// A pass uses a step that it does not make.
    fn fetch(&mut self, column: &Column, passes: &Passes, id: usize, pass: usize) {
        let (step, own) = (column.steps[id], &mut self.loops[pass]);
        match step.action {
            Action::Zero => {}
            _ if column.height(id) == 1 => own.registers += 1,
            Action::Load { buffer, offset: [down, across], .. } => {
                own.loads += 1;
                if !own.read.contains(&(buffer, down)) {
                    own.read.push((buffer, down));
                }
                own.joins += usize::from(across != 0);
                for side in [0, across.signum()] {
                    if self.columns.insert((buffer, down, side)) {
                        self.lines += step.layers;
                        self.cycles += if side == 0 { READ * step.layers as f64 } else { 0.0 };
                    }
                }
            }
            _ if passes.place[id].is_none() => own.registers += 1,
            _ => own.loads += 1,
        }
    }

    fn crowding(&self, abreast: usize) -> f64 {
        CROWDING * (self.lines * abreast).saturating_sub(NEAR_LINES) as f64
    }

    fn gait(&self, abreast: usize) -> Gait {
        let each = self.loops.iter().map(|each| [each.cycles(abreast), each.cycles(1)]);
        let together = each.clone().map(|[together, apart]| together < apart).collect();
        let loops: f64 = each.map(|[together, apart]| together.min(apart)).sum();
        let crowding = self.crowding(abreast);
        let cycles = self.cycles + loops + (self.awaited + crowding) / abreast as f64;
        Gait { abreast, together, cycles: cycles * (1.0 + ROW_END * (abreast - 1) as f64) }
    }
}

/// For each step, whether it is the same in all the middle layers.
fn invariants(column: &Column) -> Vec<bool> {
    let mut is_invariant = Vec::with_capacity(column.steps.len());
    for (id, step) in column.steps.iter().enumerate() {
        let inherits = match step.usual() {
            Some(arg) => is_invariant[arg],
            None => step.is_elementwise() && step.args().all(|arg| is_invariant[arg]),
        };
        is_invariant.push(inherits || column.height(id) == 1);
    }
    is_invariant
}
