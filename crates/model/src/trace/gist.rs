//! A fingerprint of what a trace does, which is the same for the same work in another order.
//!
//! Python goes through a dict in the order of its keys, and the job may decide that order. Two
//! traces with one gist give the same answer, but for the rounding of sums and products.

use super::{Recorder, with};
use crate::State;
use crate::grid::Origin;
use crate::state::flatten;
use ebbtide_ir::{Binary, Inst, Op, Span, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

/// For bindings: the gist of the innermost open block so far, if it ended with these results.
pub fn gist(results: &impl State) -> u128 {
    let results = flatten(results);
    with(|recorder| {
        let results = Vec::from_iter(results.into_iter().map(|x| recorder.value(x)));
        let blocks = recorder.builder.open_blocks();
        let insts = blocks.last().expect("the main block is open");
        digest(Reader::new(recorder).block(insts, &results, 0))
    })
}

fn digest(source: impl Debug) -> u128 {
    let hash = blake3::hash(format!("{source:?}").as_bytes());
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Effects that keep their order among themselves.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Messages,
    Output(Arc<str>),
}

#[derive(Debug, Default)]
struct Effects {
    /// The sum of the gists of all the instructions that have one.
    all: u128,
    /// The gist of the latest in each queue, which covers those before it.
    latest: BTreeMap<Queue, u128>,
}

/// Arrays that are joined along an axis, as far as `filled`, and the sum of their gists.
#[derive(Clone, Copy)]
struct Stack {
    axis: usize,
    filled: usize,
    parts: u128,
}

struct Reader<'a> {
    recorder: &'a Recorder,
    gists: FxHashMap<Value, u128>,
    /// For a sum, a product or the like: its operation, and the sum of the gists of its terms.
    terms: FxHashMap<Value, (Binary, u128)>,
    stacks: FxHashMap<Value, Stack>,
    /// What exchanges of halos make. Each has its own channel, so its place in the order is moot.
    in_exchanges: FxHashSet<u32>,
}

impl<'a> Reader<'a> {
    fn new(recorder: &'a Recorder) -> Self {
        let made = recorder.origins.values().filter_map(|(_, origin)| match origin {
            Origin::Exchange { made, .. } => Some(made.clone()),
            Origin::Read { .. } => None,
        });
        let in_exchanges = made.flatten().collect();
        let (gists, terms, stacks) = Default::default();
        Self { recorder, gists, terms, stacks, in_exchanges }
    }

    /// A value from outside the block is known by its number.
    fn of(&self, value: Value) -> u128 {
        self.gists.get(&value).copied().unwrap_or_else(|| digest(value))
    }

    fn all(&self, values: &[Value]) -> Vec<u128> {
        values.iter().map(|&value| self.of(value)).collect()
    }

    fn block(&mut self, insts: &[Inst], results: &[Value], depth: usize) -> (Vec<u128>, Effects) {
        let mut effects = Effects::default();
        for inst in insts {
            let gist = self.inst(inst, depth, &mut effects);
            for (place, &out) in inst.outs.iter().enumerate() {
                let gist = match self.recorder.origins.get(&out) {
                    Some((grid, Origin::Exchange { field, .. })) if *field != out => {
                        digest((grid.exchange_plan(), self.of(*field)))
                    }
                    _ => digest((gist, place, self.recorder.builder.type_of(out))),
                };
                self.gists.insert(out, gist);
            }
        }
        (self.all(results), effects)
    }

    fn inst(&mut self, inst: &Inst, depth: usize, effects: &mut Effects) -> u128 {
        if let Some(stack) = self.stack_of(inst) {
            self.stacks.insert(inst.outs[0], stack);
        }
        if let Some(terms) = self.terms_of(inst) {
            self.terms.insert(inst.outs[0], terms);
            return digest(terms);
        }
        if let Op::Reduce { axis, .. } = inst.op
            && let Some(stack) = self.stacks.get(&inst.args[0]).filter(|stack| stack.axis == axis)
        {
            return digest((&inst.op, stack.parts, self.recorder.builder.type_of(inst.args[0])));
        }
        let (args, mut queues) = (self.all(&inst.args), Vec::new());
        let is_in_exchange = inst.outs.iter().any(|out| self.in_exchanges.contains(&out.0));
        let own = match &inst.op {
            op if op.communicates() && is_in_exchange => return digest((op.name(), args)),
            Op::StartSum { group, totals, keys, .. } => digest((group, totals, keys)),
            Op::When { .. } | Op::FinishSum { .. } | Op::Custom { .. } => 0,
            Op::Repeat { most, .. } => digest(most),
            Op::TimeLoop { steps, stride, .. } => digest((steps, stride)),
            op => {
                queues.extend(op.communicates().then_some(Queue::Messages));
                if let Op::Record { output, .. } = op {
                    queues.push(Queue::Output(output.clone()));
                }
                digest(op)
            }
        };
        let mut gist = digest((inst.op.name(), own, args));
        for block in inst.op.blocks() {
            let params = block.params.iter().enumerate();
            self.gists.extend(params.map(|(place, &param)| (param, digest((depth, place)))));
            let (results, inner) = self.block(&block.insts, &block.results, depth + 1);
            gist = digest((gist, results, &inner));
            queues.extend(inner.latest.into_keys());
        }
        for queue in queues {
            let latest = effects.latest.entry(queue).or_default();
            gist = digest((gist, *latest));
            *latest = gist;
        }
        if inst.op.has_effects() {
            effects.all = effects.all.wrapping_add(gist);
        }
        gist
    }

    /// A stack begins as a window on its first part. Each other part is written behind the last.
    fn stack_of(&self, inst: &Inst) -> Option<Stack> {
        let shape = |value| &self.recorder.builder.type_of(value).shape;
        let (&first, &out) = (inst.args.first()?, inst.outs.first()?);
        let whole = shape(out);
        match &inst.op {
            Op::Window { offset } if offset.iter().all(|&by| by == 0) => {
                let mut axes = (0..whole.len()).filter(|&axis| shape(first)[axis] != whole[axis]);
                let (axis, other) = (axes.next()?, axes.next());
                let (filled, parts) = (shape(first)[axis], self.of(first));
                (other.is_none() && filled < whole[axis]).then_some(Stack { axis, filled, parts })
            }
            Op::Update { region, add: false } => {
                let (Stack { axis, filled, parts }, part) =
                    (*self.stacks.get(&first)?, inst.args[1]);
                let end = filled + shape(part).get(axis)?;
                let span = |at| Span::from(if at == axis { filled..end } else { 0..whole[at] });
                let is_next = (0..whole.len()).map(span).eq(region.iter().copied());
                is_next.then(|| Stack {
                    axis,
                    filled: end,
                    parts: parts.wrapping_add(self.of(part)),
                })
            }
            Op::Reshape if whole.len() == 1 => {
                Some(Stack { axis: 0, filled: whole[0], parts: self.stacks.get(&first)?.parts })
            }
            Op::Unary(_) | Op::Binary(_) | Op::Reduce { .. } => self.layer_by_layer(inst),
            _ => None,
        }
    }

    /// Work on one stack that treats all its layers alike gives a stack too.
    fn layer_by_layer(&self, inst: &Inst) -> Option<Stack> {
        let shape = |value| &self.recorder.builder.type_of(value).shape;
        let whole = shape(inst.outs[0]);
        let (own, stack) = inst.args.iter().find_map(|x| Some((*x, self.stacks.get(x)?)))?;
        let axis = stack.axis;
        if shape(own).len() != whole.len() || shape(own)[axis] != whole[axis] {
            return None;
        }
        let is_even = |x| shape(x).iter().rev().nth(whole.len() - 1 - axis).is_none_or(|&n| n == 1);
        let part = |&x| match x == own {
            true => Some((true, stack.parts)),
            false => is_even(x).then(|| (false, self.of(x))),
        };
        let args: Vec<_> = inst.args.iter().map(part).collect::<Option<_>>()?;
        let parts = digest((&inst.op, axis, shape(own), args));
        Some(Stack { axis, filled: whole[axis], parts })
    }

    /// Unless the order of the instruction's terms matters to more than its rounding.
    fn terms_of(&self, inst: &Inst) -> Option<(Binary, u128)> {
        use Binary::{Add, And, Max, Min, Mul, Or, Sub};
        let (&Op::Binary(op), &[a, b]) = (&inst.op, &inst.args[..]) else { return None };
        let terms = |kind, value| match self.terms.get(&value) {
            Some(&(its_kind, terms)) if its_kind == kind => terms,
            _ => self.of(value),
        };
        match op {
            Add | Mul | Min | Max | And | Or => Some((op, terms(op, a).wrapping_add(terms(op, b)))),
            Sub => Some((Add, terms(Add, a).wrapping_add(digest((Sub, self.of(b)))))),
            _ => None,
        }
    }
}
