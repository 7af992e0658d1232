//! Puts the sums of a block's reverse step in the order in which a walk down the rows meets their
//! terms. See `journal/adjoint-in-place.md`.
//!
//! A stencil's cotangent then grows row by row, so a kernel can add each row's terms to a sum that
//! waits for them. A sum over the layers goes the way of the pass that makes its terms. The order
//! depends on the program alone, and forward values keep their bits.

mod by_parts;
mod factors;
mod products;
mod terms;
#[cfg(test)]
mod tests;
pub mod timing;

use crate::literals::{Literals, literals};
use crate::writer::{Writer, at_position};
use ebbtide_ir::{Binary, Block, Inst, Op, Reduction, Region, Sweeps, Tables, Value};
use products::Multiple;
use rustc_hash::FxHashMap;
use terms::Sum;
use timing::Times;

pub use terms::is_sum;

pub fn regroup(sweeps: &mut Sweeps) {
    for_each_reverse_step(sweeps, by_parts::sum_by_parts);
    let literals = literals(sweeps);
    for_each_reverse_step(sweeps, |step, tables, times| {
        factors::move_factors(step, tables, times, &literals)
    });
    for_each_reverse_step(sweeps, |step, tables, times| {
        Regrouper::new(step, tables, times, &literals).block(step)
    });
}

/// Rewrites those of time loops, and removes what is then dead.
pub fn for_each_reverse_step(
    Sweeps { tables, phases }: &mut Sweeps,
    rewrite: impl Fn(&mut Block, &mut Tables, Times),
) {
    for phase in phases.iter_mut().filter(|phase| phase.steps.is_some()) {
        let Some(reverse) = &mut phase.reverse else { continue };
        let step = &mut reverse.step;
        let times = Times::new(&step.params[2 * phase.finals.len() + reverse.kept..]);
        rewrite(step, tables, times);
        ebbtide_adjoint::prune(step);
    }
}

#[derive(Clone, Copy, Default)]
struct Uses {
    all: usize,
    /// Those by instructions that are no part of a sum.
    others: usize,
}

struct Regrouper<'a> {
    writer: Writer<'a>,
    times: Times,
    literals: &'a Literals,
    uses: FxHashMap<Value, Uses>,
    multiples: FxHashMap<Value, Multiple>,
    /// The sums that later ones may take apart. Each is written once something else needs it.
    sums: FxHashMap<Value, Sum>,
    /// What stands for each sum that has been written.
    names: FxHashMap<Value, Value>,
    /// The array, the region and the part of each addition to a region.
    patches: FxHashMap<Value, (Value, Region, Value)>,
}

impl<'a> Regrouper<'a> {
    fn new(step: &Block, tables: &'a mut Tables, times: Times, literals: &'a Literals) -> Self {
        let mut uses = FxHashMap::<Value, Uses>::default();
        let within = step.insts.iter().flat_map(|inst| {
            let is_other = !terms::is_sum(inst, tables);
            inst.uses().map(move |value| (value, is_other))
        });
        for (value, is_other) in within.chain(step.results.iter().map(|&value| (value, true))) {
            let uses = uses.entry(value).or_default();
            (uses.all, uses.others) = (uses.all + 1, uses.others + usize::from(is_other));
        }
        let (multiples, sums, names, patches) = Default::default();
        Self { writer: Writer::new(tables), times, literals, uses, multiples, sums, names, patches }
    }

    fn block(mut self, step: &mut Block) {
        std::mem::take(&mut step.insts).into_iter().for_each(|inst| self.inst(inst));
        step.results.iter_mut().for_each(|result| *result = self.written(*result));
        step.insts = self.writer.insts;
    }

    fn inst(&mut self, mut inst: Inst) {
        self.times.learn(&inst, self.writer.tables);
        let is_cotangent = inst.outs.first().is_some_and(|&out| {
            self.writer.tables[out].is_field && self.times.of(out).lag.is_some()
        });
        if is_cotangent && terms::is_sum(&inst, self.writer.tables) {
            return self.gather(&inst);
        }
        if inst.op.blocks().next().is_some() || matches!(inst.op, ebbtide_ir::frame_ops!()) {
            // A kernel may end here, and would have to store each term.
            self.write_all();
        }
        for value in Vec::from_iter(inst.uses()) {
            self.written(value);
        }
        inst.map_values(&mut |value| self.names.get(&value).copied().unwrap_or(value));
        self.writer.site = inst.site;
        if is_cotangent && self.follow_layers(&mut inst) {
            return self.inst(inst);
        }
        self.note_multiple(&inst);
        self.writer.insts.push(inst);
    }

    /// Rewrites an operation along the layers that would need a pass of its own.
    fn follow_layers(&mut self, inst: &mut Inst) -> bool {
        let Some(&x) = inst.args.first() else { return false };
        let shape = self.writer.shape(x);
        match inst.op {
            Op::Update { ref region, add: true } if self.writer.tables[inst.args[1]].is_field => {
                self.patches.insert(inst.outs[0], (x, region.clone(), inst.args[1]));
                false
            }
            // Substitution goes up, and so do the sums of what it makes.
            Op::Reduce { kind: Reduction::Sum, axis }
                if axis + 3 == shape.len() && shape[axis] > 1 && self.times.of(x).goes_up() =>
            {
                inst.args[0] = self.apply(Op::Cumsum { axis, reverse: true }, &[x]);
                inst.op = Op::Slice(at_position(&shape, axis, 0).into());
                true
            }
            // What is added to the first layer of a running sum goes to all, and can be added later.
            Op::Cumsum { axis, reverse }
                if let Some((base, region, part)) = self.patches.get(&x) =>
            {
                let (base, part) = (*base, *part);
                let first = if reverse { shape[axis] - 1 } else { 0 };
                let is_first = **region == at_position(&shape, axis, first);
                if is_first {
                    inst.args = vec![self.apply(inst.op.clone(), &[base]), part];
                    inst.op = Op::Binary(Binary::Add);
                }
                is_first
            }
            _ => false,
        }
    }

    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        let value = self.writer.apply(op, args);
        self.learn_latest();
        value
    }

    fn learn_latest(&mut self) {
        let inst = self.writer.insts.last().expect("one has just been written");
        self.times.learn(inst, self.writer.tables);
    }
}
