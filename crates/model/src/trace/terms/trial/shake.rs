//! Rewrites a job so that its first steps use all that later ones could.
//!
//! A little of what each choice passes over is added to its result, and factors that change with
//! time are moved off zero. Each change is a function of one cell's values, so two jobs that
//! compute every cell alike still do.

use super::super::flow::Facts;
use super::super::kind::Kind;
use super::super::survey::Survey;
use super::excerpt::Appender;
use crate::trace::sources::Source;
use ebbtide_ir::{Binary::*, *};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Small enough to keep a model sane, and large enough to show through two choices.
const LEAK: f64 = 1e-3;
/// The sine of anything larger would magnify its rounding.
const LARGEST: f64 = 1e7;

/// What is done to one rank's program.
#[derive(Default)]
pub(in super::super) struct Shake {
    /// By an instruction's first result: its line, and the arguments that leak into it. A branch
    /// that is listed is taken both ways.
    leaks: FxHashMap<Value, ((u64, &'static str), Vec<usize>)>,
    /// Results, each with an argument that is one number for all ranks, and changes with time.
    signals: FxHashSet<(Value, Value)>,
}

impl Shake {
    /// For the ranks of both jobs, which must be treated alike.
    pub fn plan(surveys: &[Survey], kinds: &[Facts<Kind>]) -> Vec<Self> {
        let ranks = || surveys.par_iter().zip(kinds);
        // An empty slot holds anything, so no choice of a rank's own may let it through.
        let has_slots = ranks().any(|(survey, kinds)| {
            survey.insts().iter().any(|inst| {
                matches!(inst.op, Op::Scatter { add: false, .. })
                    && survey.is_own_index(inst.args[1], kinds)
            })
        });
        let (mut shakes, spared): (Vec<_>, Vec<_>) =
            ranks().map(|(survey, kinds)| survey.shake(kinds, has_slots)).unzip();
        let spared = FxHashSet::from_iter(spared.into_iter().flatten());
        let is_spared =
            |&(line, op): &_| spared.contains(&(line, op)) || spared.contains(&(line, ""));
        shakes.iter_mut().for_each(|shake| shake.leaks.retain(|_, leak| !is_spared(&leak.0)));
        shakes
    }

    pub fn apply(shakes: &[Self], program: &Program) -> Program {
        let mut program = program.clone();
        for (shake, RankProgram { tables, main }) in shakes.iter().zip(&mut program.ranks) {
            shake.block(main, tables, &program.inputs);
        }
        program
    }

    fn block(&self, block: &mut Block, tables: &mut Tables, inputs: &BTreeMap<Arc<str>, Type>) {
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested, tables, inputs));
            let mut end = Appender { tables, block, site: inst.site };
            let leak = inst.outs.first().and_then(|out| self.leaks.get(out));
            let leaked = leak.map(|(_, args)| Vec::from_iter(args.iter().map(|&i| inst.args[i])));
            let is_float = inst.outs.first().is_some_and(|&x| end.tables[x].dtype == DType::Float);
            match &mut inst.op {
                Op::Check { .. } => continue,
                Op::When { then, otherwise } if leak.is_some() => {
                    end.block.insts.extend(then.insts.drain(..).chain(otherwise.insts.drain(..)));
                    for (i, &out) in inst.outs.iter().enumerate() {
                        let args = vec![inst.args[0], then.results[i], otherwise.results[i]];
                        let (both, site) = (args[1..].to_vec(), inst.site);
                        end.leak(Inst { op: Op::Select, args, outs: vec![out], site }, &both);
                    }
                    continue;
                }
                // A branch that is taken out of its time may look past the end of its data.
                Op::Read { input, .. } if !inst.args.is_empty() => {
                    inst.args[0] = end.clamp(inst.args[0], inputs[input].shape[0]);
                }
                &mut Op::Gather { axis } => {
                    inst.args[1] = end.clamp(inst.args[1], end.tables[inst.args[0]].shape[axis]);
                }
                op @ (Op::Binary(Add | Sub | Mul | Div)
                | Op::Update { .. }
                | Op::Scatter { .. })
                    if is_float =>
                {
                    let first = if let Op::Scatter { .. } = op { 2 } else { 0 };
                    let is_signal = |x: &&mut Value| self.signals.contains(&(inst.outs[0], **x));
                    for arg in inst.args[first..].iter_mut().filter(is_signal) {
                        *arg = end.with_number(Add, *arg, LEAK, DType::Float);
                    }
                }
                _ => {}
            }
            match leaked {
                Some(leaked) => end.leak(inst, &leaked),
                None => block.insts.push(inst),
            }
        }
    }
}

impl Survey<'_> {
    /// Also gives the operations of each line that must be left as they are, on all ranks.
    fn shake(&self, kinds: &Facts<Kind>, has_slots: bool) -> (Shake, Vec<(u64, &'static str)>) {
        let (mut shake, mut spared, mut insts) = (Shake::default(), Vec::new(), Vec::new());
        let mut varying = FxHashSet::default();
        self.follow_time(self.main, false, &mut varying, &mut insts);
        let is_lookup = |inst: &Inst| {
            matches!(inst.op, Op::Gather { .. })
                && self.size(inst.outs[0]) > 1
                && self.is_own_index(inst.args[1], kinds)
        };
        let loops = insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        let of_state = self.behind(loops.flat_map(|inst| inst.outs.iter().copied()));
        let of_lookups = self.behind(insts.iter().filter(|x| is_lookup(x)).map(|x| x.args[1]));
        let is_signal = |x: &Value| varying.contains(x) && kinds[*x] == Kind::Whole;
        for inst in insts {
            let Some(&out) = inst.outs.first() else { continue };
            let (args, name) = (&inst.args, (self.line(inst.site), inst.op.name()));
            let varies = |i: usize| varying.contains(&args[i]);
            let is_switch = |i: usize| varies(i) && self.tables[args[i]].dtype == DType::Bool;
            let is_data = |i: usize| varies(i) || !self.is_plain(args[i]);
            let signals = args.iter().filter(|&&x| is_signal(&x) && self.size(x) == 1);
            shake.signals.extend(signals.map(|&x| (out, x)));
            let leaks = match inst.op {
                Op::When { .. } if varies(0) => vec![],
                _ if is_lookup(inst) => {
                    // It works in the rank's own coordinates.
                    spared.push((name.0, ""));
                    continue;
                }
                _ if self.tables[out].dtype != DType::Float => continue,
                Op::Read { .. } if !args.is_empty() && varies(0) => vec![],
                Op::Gather { .. } if is_signal(&args[1]) => vec![],
                Op::Select if varies(0) => vec![1, 2],
                Op::Binary(Min | Max) if varies(0) || varies(1) => {
                    Vec::from_iter((0..2).filter(|&i| is_data(i)))
                }
                Op::Binary(Mul) if let Some(i) = (0..2).find(|&i| is_switch(i)) => vec![1 - i],
                Op::Unary(Unary::Cast) if is_switch(0) => vec![],
                // This also spreads the inputs' noise over a field that is flat.
                Op::Binary(Mul) if is_data(0) && is_data(1) && (varies(0) || varies(1)) => {
                    Vec::from_iter((0..2).filter(|&i| varies(1 - i)))
                }
                _ => continue,
            };
            let is_shared = kinds[args[0]] == Kind::Whole;
            let is_cellwise = |x: Value| match kinds[x] {
                Kind::Whole | Kind::Cells => true,
                // These may be a subtotal, and a position within the rank's share.
                Kind::Received => self.size(x) > 1 || of_state.contains(&x),
                Kind::Local(_) => !of_lookups.contains(&x),
                _ => false,
            };
            let is_safe = match inst.op {
                _ if inst.outs.iter().all(|&out| kinds[out] == Kind::Whole) => true,
                Op::When { .. } => is_shared && inst.outs.iter().all(|&out| is_cellwise(out)),
                _ if has_slots || (self.cells[out].has_slots && !of_state.contains(&out)) => false,
                _ => is_cellwise(out) && leaks.iter().all(|&i| is_cellwise(args[i])),
            };
            spared.extend((!is_safe).then_some(name));
            shake.leaks.insert(out, (name, leaks));
        }
        (shake, spared)
    }

    /// These values, and all that they are made from.
    fn behind(&self, values: impl Iterator<Item = Value>) -> FxHashSet<Value> {
        let mut found = FxHashSet::default();
        self.sources.walk(values, |value, source| {
            found.insert(value);
            source.inputs().to_vec()
        });
        found
    }

    /// Finds the values that change with time, and the instructions that may be shaken. Solvers and
    /// other loops that wait for a result are left out, since they might never end.
    fn follow_time<'a>(
        &self,
        block: &'a Block,
        in_loop: bool,
        varying: &mut FxHashSet<Value>,
        insts: &mut Vec<&'a Inst>,
    ) {
        varying.extend(block.params.iter().filter(|_| in_loop));
        for inst in &block.insts {
            let in_loop = in_loop || matches!(inst.op, Op::TimeLoop { .. });
            match &inst.op {
                Op::Custom { forward, .. } if !inst.args.is_empty() => {
                    self.follow_time(forward, in_loop, varying, insts)
                }
                Op::Custom { .. } => {}
                Op::Repeat { body, .. } if !self.is_plain(body.results[0]) => {}
                op => op.blocks().for_each(|x| self.follow_time(x, in_loop, varying, insts)),
            }
            let from_afar = |&x: &Value| !matches!(self.sources[x], Source::Inst(_));
            if matches!(inst.op, Op::Step)
                || (in_loop && inst.outs.iter().any(from_afar))
                || inst.args.iter().any(|arg| varying.contains(arg))
            {
                varying.extend(&inst.outs);
            }
            insts.push(inst);
        }
    }
}

impl Appender<'_> {
    /// Adds `inst`, with a small positive function of each of `leaked` added to its result.
    fn leak(&mut self, mut inst: Inst, leaked: &[Value]) {
        let (out, site) = (inst.outs[0], inst.site);
        let ty = self.tables[out].clone();
        if ty.dtype != DType::Float {
            return self.block.insts.push(inst);
        }
        inst.outs[0] = self.tables.new_value(ty.clone());
        let mut sum = inst.outs[0];
        self.block.insts.push(inst);
        for &x in leaked {
            let float = self.tables[x].with_dtype(DType::Float);
            let x = self.emit(Op::Unary(Unary::Cast), &[x], float.clone());
            let size = self.emit(Op::Unary(Unary::Abs), &[x], float.clone());
            let is_tame = self.with_number(Less, size, LARGEST, DType::Bool);
            let zero = self.number(0.0, DType::Float);
            let x = self.emit(Op::Select, &[is_tame, x, zero], float.clone());
            let wave = self.emit(Op::Unary(Unary::Sin), &[x], float);
            let wave = self.with_number(Mul, wave, LEAK / 3.0, DType::Float);
            sum = self.emit(Op::Binary(Add), &[sum, wave], ty.clone());
        }
        let args = vec![sum, self.number(LEAK, DType::Float)];
        self.block.insts.push(Inst { op: Op::Binary(Add), args, outs: vec![out], site });
    }

    fn clamp(&mut self, index: Value, extent: usize) -> Value {
        let index = self.with_number(Min, index, extent as f64 - 1.0, DType::Int);
        self.with_number(Max, index, 0.0, DType::Int)
    }

    fn number(&mut self, x: f64, dtype: DType) -> Value {
        self.emit(Op::Const([x].into()), &[], Type::scalar(dtype))
    }

    fn with_number(&mut self, f: Binary, x: Value, number: f64, gives: DType) -> Value {
        let number = self.number(number, if gives == DType::Int { gives } else { DType::Float });
        self.emit(Op::Binary(f), &[x, number], self.tables[x].with_dtype(gives))
    }
}
