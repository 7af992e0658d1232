//! The working memory of a block's tasks, found by laying out the sweeps that it will run.

use super::division::LONGEST_PERIOD;
use crate::code::{Kind, SWEEP_TURNS, Sizes, lower_on_fields};
use ebbtide_blocks::{Division, OWN_RING_BYTES, SWEEP_STEPS, Sketch};
use ebbtide_ir::{Block, Inst, Op, Phase, Sweeps, Tables, Value};
use ebbtide_kernels::Source;
use rustc_hash::FxHashMap;

/// More turns of an inner loop than this fill no sweep further.
const MOST_TURNS: u64 = 96;

/// What one task needs beyond its thread's own memory: for a lone kernel, and then for the sweeps of
/// each period.
pub(super) fn ring_bytes(
    Sweeps { tables, phases }: &Sweeps,
    sizes: &Sizes,
    source: &Source,
) -> Vec<f64> {
    let (sketch, numbers, most_bytes) = Default::default();
    let mut walk = Walk { tables, sizes, source, sketch, numbers, most_bytes, is_eager: true };
    let of_period = |period: usize| {
        walk.is_eager = period == 0;
        let periods = Division::periods_of(period.max(1));
        for Phase { steps, first, lagging, reverse, .. } in phases {
            let most = steps.filter(|_| !walk.is_eager).unwrap_or(1);
            let [ahead, back] =
                [0, 1].map(|way| most.min((periods[way] * SWEEP_STEPS[way]) as u64));
            walk.sweep(first, ahead, &first.results[1..], &first.params);
            walk.sweep(lagging, 1, &[], &[]);
            if let Some(reverse) = reverse {
                let (again, step) = (&reverse.again, &reverse.step);
                let adjoint = &step.params[step.params.len().saturating_sub(step.results.len())..];
                walk.sweep(again, ahead, &again.results, &again.params);
                walk.sweep(&reverse.start, 1, &[], &[]);
                walk.sweep(step, back, &step.results, adjoint);
            }
        }
        walk.most_bytes.saturating_sub(OWN_RING_BYTES) as f64
    };
    (0..=LONGEST_PERIOD).map(of_period).collect()
}

struct Walk<'a> {
    tables: &'a Tables,
    sizes: &'a Sizes,
    source: &'a Source,
    is_eager: bool,
    sketch: Sketch,
    /// Of the fields in that sketch.
    numbers: FxHashMap<Value, usize>,
    most_bytes: usize,
}

impl Walk<'_> {
    /// Each step hands its `results` to the next one's `params`.
    fn sweep(&mut self, block: &Block, steps: u64, results: &[Value], params: &[Value]) {
        for _ in 0..steps {
            block.insts.iter().for_each(|inst| self.inst(inst, MOST_TURNS));
            self.hand_on(results.iter().zip(params));
        }
        self.end_sweep();
    }

    fn end_sweep(&mut self) {
        self.most_bytes =
            std::mem::take(&mut self.sketch).least_bytes(self.source).max(self.most_bytes);
        self.numbers.clear();
    }

    fn hand_on<'v>(&mut self, pairs: impl Iterator<Item = (&'v Value, &'v Value)>) {
        let handed = Vec::from_iter(pairs.filter_map(|(x, &to)| Some((to, *self.numbers.get(x)?))));
        self.numbers.extend(handed);
    }

    fn inst(&mut self, inst: &Inst, most_turns: u64) {
        let Inst { op, args, outs, .. } = inst;
        match op {
            Op::When { .. } => {
                for way in op.blocks() {
                    way.insts.iter().for_each(|inst| self.inst(inst, most_turns));
                    self.hand_on(way.results.iter().zip(outs));
                }
            }
            Op::Repeat { most, body, .. } => {
                let is_apart = ebbtide_kernels::is_sub_stepping(inst, self.tables);
                let turns = (*most).clamp(1, if is_apart { SWEEP_TURNS } else { most_turns });
                if is_apart {
                    self.end_sweep();
                }
                self.hand_on(args.iter().rev().zip(body.params.iter().rev()));
                for _ in 0..turns {
                    body.insts.iter().for_each(|inst| self.inst(inst, (most_turns / turns).max(1)));
                    self.hand_on(body.results.iter().rev().zip(body.params.iter().rev()));
                }
                self.hand_on(body.results.iter().rev().zip(outs.iter().rev()));
                if is_apart {
                    self.end_sweep();
                }
            }
            _ if outs.iter().all(|&out| self.sizes.layers(self.tables, out).is_none()) => {}
            Op::EmptyStack | Op::Push | Op::Row => _ = self.numbers.remove(&outs[0]),
            Op::Fused(call) => self.queue(inst, Some(call.kernel)),
            _ => match lower_on_fields(inst, self.tables, self.sizes) {
                Some(Kind::Fields(work)) if work.dense_bytes() > 0 => self.end_sweep(),
                Some(Kind::Fields(_)) => self.queue(inst, None),
                _ => self.hand_on(args.iter().zip(outs)),
            },
        }
    }

    fn queue(&mut self, Inst { args, outs, .. }: &Inst, kernel: Option<u32>) {
        if self.is_eager || self.sketch.is_full() {
            self.end_sweep();
        }
        let layers = |value: &Value| self.sizes.layers(self.tables, *value);
        let number = |arg: &Value| {
            let layers = layers(arg)?;
            Some(*self.numbers.entry(*arg).or_insert_with(|| self.sketch.stored(layers)))
        };
        let (args, layers) =
            (args.iter().map(number).collect(), Vec::from_iter(outs.iter().flat_map(layers)));
        let kernel = kernel.filter(|&kernel| self.source.row_kernel(kernel).is_some());
        self.numbers.extend(outs.iter().copied().zip(self.sketch.push(kernel, args, &layers)));
    }
}
