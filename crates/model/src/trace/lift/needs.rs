//! What one rank's results depend on, if each call of the library is taken as one operation.

use crate::grid::Origin;
use crate::trace::proof::{Forms, LineSums};
use crate::trace::{How, Mark, Subject, Trace};
use crate::{Input, Traced};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// What the library made a value from, by whichever instructions.
#[derive(Clone, Copy)]
pub enum Call<'a> {
    Read {
        input: &'a Input,
        record: Option<Traced>,
        fill: Option<Traced>,
    },
    Exchange(Value),
    Sample(Value, &'a [[usize; 2]]),
    /// A field, and the traced rows and columns.
    SampleAt([Value; 3]),
    Collect(Value),
    Sum(Value),
    SumAlong(usize, Value),
    /// The same, as the model has written it. This is what it gives to the sum over ranks.
    LineSums(Value),
    /// With no kind, the cell that has it.
    Extreme(Option<Reduction>, Value),
}

pub struct Needs<'a> {
    calls: FxHashMap<Value, Call<'a>>,
    values: FxHashSet<Value>,
    main: &'a Block,
    forms: &'a Forms<'a>,
}

impl<'a> Needs<'a> {
    pub fn of(trace: &'a Trace, forms: &'a Forms<'a>) -> Self {
        let (main, recorder) = (&trace.program.ranks[0].main, &trace.recorders[0]);
        let (mut calls, mut summed) = (FxHashMap::default(), FxHashMap::default());
        calls.extend(recorder.origins.iter().map(|(&value, (_, origin))| match *origin {
            Origin::Read { ref input, record, fill } => (value, Call::Read { input, record, fill }),
            Origin::Exchange { field, .. } => (value, Call::Exchange(field)),
        }));
        calls.extend(recorder.samples.iter().map(|(x, of, cells)| (*x, Call::Sample(*of, cells))));
        for mark in trace.marks[0].values() {
            let Mark::Claims(claim) = mark else { continue };
            let call = match (&claim.subject, &claim.args[..]) {
                (Subject::Gauges { how: How::Collected, .. }, &[x]) => Call::Collect(x),
                (Subject::Sampled, &[field, y, x]) => Call::SampleAt([field, y, x]),
                (&Subject::SumAlong { axis }, &[x]) => Call::SumAlong(axis, x),
                (&Subject::Extreme { kind, is_index }, &[x]) => {
                    Call::Extreme(Some(kind).filter(|_| !is_index), x)
                }
                _ => continue,
            };
            calls.insert(claim.result, call);
        }
        main.visit(&mut |inst| match inst.op {
            Op::StartSum { keys: 0, .. } => _ = summed.insert(inst.outs[0], inst.args[0]),
            Op::FinishSum { .. } => {
                if let Some(&x) = summed.get(&inst.args[0]) {
                    let is_each =
                        forms.tables[x].elements() == forms.tables[inst.outs[0]].elements();
                    let is_lines = is_each && forms.line_sums(x).is_some();
                    let call = if is_lines { Call::LineSums(x) } else { Call::Sum(x) };
                    calls.entry(inst.outs[0]).or_insert(call);
                }
            }
            _ => {}
        });
        // A loop's state may be needed only by a later turn.
        let (mut needs, mut before) =
            (Self { calls, values: FxHashSet::default(), main, forms }, None);
        while before.replace(needs.values.len()) != Some(needs.values.len()) {
            needs.follow(main);
        }
        needs
    }

    pub fn call(&self, inst: &Inst) -> Option<Call<'a>> {
        self.calls.get(inst.outs.first()?).copied()
    }

    /// Whether an instruction's result goes only into comparisons, perhaps by way of other factors.
    pub fn only_compares(&self, maker: &Inst) -> bool {
        let (x, mut only) = (maker.outs[0], true);
        self.main.visit(&mut |inst| {
            only &= !inst.op.blocks().any(|block| block.results.contains(&x));
            only &= match inst.op {
                _ if !inst.args.contains(&x) => true,
                Op::Binary(Binary::Mul | Binary::Div) => self.only_compares(inst),
                ref op => matches!(op, Op::Binary(Binary::Less | Binary::LessEqual)),
            };
        });
        only
    }

    pub fn has(&self, value: Value) -> bool {
        self.values.contains(&value)
    }

    pub fn keeps(&self, inst: &Inst) -> bool {
        matches!(inst.op, result_ops!() | Op::TimeLoop { .. })
            || inst.outs.iter().any(|&out| self.has(out))
            || inst.op.blocks().any(|block| block.insts.iter().any(|inst| self.keeps(inst)))
    }

    /// Those of a list, with one value for each of an instruction's outputs, that are needed.
    pub fn carried(&self, inst: &Inst, values: &[Value]) -> Vec<Value> {
        let values = &values[values.len() - inst.outs.len()..];
        inst.outs.iter().zip(values).filter(|(out, _)| self.has(**out)).map(|(_, &x)| x).collect()
    }

    fn follow(&mut self, block: &Block) {
        for inst in block.insts.iter().rev() {
            if !self.keeps(inst) {
                continue;
            }
            let used = match (self.call(inst), &inst.op) {
                (Some(Call::Read { record, fill, .. }), _) => {
                    record.iter().chain(&fill).filter_map(|x| x.value()).collect()
                }
                (
                    Some(Call::Exchange(x) | Call::Sample(x, _) | Call::Collect(x) | Call::Sum(x)),
                    _,
                ) => vec![x],
                (Some(Call::Extreme(_, x) | Call::SumAlong(_, x)), _) => vec![x],
                (Some(Call::LineSums(x)), _) => {
                    let LineSums { field, factors, .. } =
                        self.forms.line_sums(x).expect("it has been found");
                    factors.into_iter().map(|(_, by)| by).chain([field]).collect()
                }
                (Some(Call::SampleAt(args)), _) => args.to_vec(),
                (None, Op::When { then, otherwise }) => {
                    let [a, b] = [then, otherwise].map(|way| self.carried(inst, &way.results));
                    [a, b, inst.args.clone()].concat()
                }
                (None, Op::TimeLoop { body, .. } | Op::Repeat { body, .. }) => {
                    let turns = body.params.len() - inst.outs.len();
                    let state = body.params[turns..].iter().zip(&inst.outs);
                    let outs = state.filter(|(param, _)| self.has(**param)).map(|(_, &out)| out);
                    let tests = [&inst.args[..turns], &body.results[..1]].concat();
                    let [firsts, nexts] =
                        [&inst.args, &body.results].map(|x| self.carried(inst, x));
                    [outs.collect(), tests, firsts, nexts].concat()
                }
                (None, Op::Custom { forward, reverse, .. }) => {
                    [&inst.args[..], &forward.results, &reverse.results].concat()
                }
                (None, _) => inst.args.clone(),
            };
            self.values.extend(used);
            inst.op.blocks().for_each(|nested| self.follow(nested));
        }
    }
}
