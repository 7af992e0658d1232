//! Follows a rank's cells turn by turn, for a model that exchanges only in some steps.
//!
//! `flow` joins all turns and both branches, which cannot tell a halo that is renewed in time from
//! one that is not. Here a branch that exchanges is taken as the step's number says. If that does
//! not settle it, a halo is good only where both branches leave it alike.

use super::axis::{Axis, Label, Reach};
use super::cells::{Cells, Placing};
use super::flow::{Facts, Rules};
use super::recipe::hash;
use super::survey::Survey;
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

/// The longest schedule of exchanges that is followed. A loop is followed for twice as many turns.
const PERIOD: u64 = 32;
/// Loops within loops multiply the turns, and all this only chooses the line for a message.
const MOST_FOLLOWED: u64 = 100_000;

/// How a number goes on in the turns that are not followed.
#[derive(Clone, Copy, PartialEq)]
enum Course {
    /// It is the turn's number, but for a constant.
    Counts,
    /// It comes back after so many turns.
    Repeats(u64),
}

const CONSTANT: Course = Course::Repeats(1);

/// The period of two things together, unless it is too long.
fn common(a: u64, b: u64) -> Option<u64> {
    (1..=PERIOD).find(|period| period % a == 0 && period % b == 0)
}

struct Walk<'a, F> {
    survey: &'a Survey<'a>,
    placing: Placing<'a>,
    cells: Facts<Cells>,
    numbers: FxHashMap<Value, (f64, Course)>,
    step: Option<(f64, Course)>,
    /// That of all the branches that have been decided.
    period: u64,
    see: F,
}

impl Survey<'_> {
    pub fn has_exchange(&self, inst: &Inst) -> bool {
        let mut found = false;
        inst.op.blocks().for_each(|x| x.visit(&mut |x| found |= self.exchanged(x).is_some()));
        found
    }

    fn turns_followed(&self, inst: &Inst) -> u64 {
        match inst.op {
            Op::TimeLoop { steps: most, .. } | Op::Repeat { most, .. } => {
                most.min(if self.has_exchange(inst) { 2 * PERIOD } else { PERIOD })
            }
            _ => 1,
        }
    }

    fn instructions_followed(&self, block: &Block) -> u64 {
        let of = |inst: &Inst| {
            let nested = inst.op.blocks().map(|block| self.instructions_followed(block));
            nested.fold(1, u64::saturating_add).saturating_mul(self.turns_followed(inst))
        };
        block.insts.iter().map(of).fold(0, u64::saturating_add)
    }

    pub fn is_quick_to_follow(&self) -> bool {
        self.instructions_followed(self.main) <= MOST_FOLLOWED
    }

    /// Calls `see` whenever a value is exchanged or carried, with a hash of the turn.
    pub fn follow(&self, see: impl FnMut(u64, Value, &Cells)) {
        let placing = Placing { tables: self.tables, sources: &self.sources };
        let (cells, numbers) = (self.cells.clone(), FxHashMap::default());
        Walk { survey: self, placing, cells, numbers, step: None, period: 1, see }
            .block(self.main, 0);
    }
}

impl<F: FnMut(u64, Value, &Cells)> Walk<'_, F> {
    fn set(&mut self, value: Value, mut cells: Cells, number: Option<(f64, Course)>) {
        if let Some(mark) = self.survey.marks.get(&value) {
            cells = self.placing.marked(value, mark, cells, &self.cells);
        }
        self.cells[value] = cells;
        self.numbers.remove(&value);
        self.numbers.extend(number.map(|number| (value, number)));
    }

    /// Numbers are kept only if `is_whole`, since one that is carried need not repeat.
    fn pass(&mut self, to: &[Value], from: &[Value], is_whole: bool) {
        let get = |x: &Value| (self.cells[*x].clone(), self.numbers.get(x).copied());
        for (&to, (cells, number)) in to.iter().zip(Vec::from_iter(from.iter().map(get))) {
            self.set(to, cells, number.filter(|_| is_whole));
        }
    }

    fn number(&self, inst: &Inst) -> Option<(f64, Course)> {
        let tables = self.survey.tables;
        match &inst.op {
            _ if !tables[*inst.outs.first()?].shape.is_empty() => return None,
            Op::Step => return self.step,
            Op::Const(numbers) => return Some((numbers[0], CONSTANT)),
            Op::Unary(_) | Op::Binary(_) | Op::Select => {}
            _ => return None,
        }
        let args: Vec<_> =
            inst.args.iter().map(|arg| self.numbers.get(arg).copied()).collect::<Option<_>>()?;
        let course = match (&inst.op, &args[..]) {
            (Op::Binary(Binary::Add | Binary::Sub), [(_, Course::Counts), (_, CONSTANT)])
            | (Op::Binary(Binary::Add), [(_, CONSTANT), (_, Course::Counts)]) => Course::Counts,
            (Op::Binary(Binary::Mod), &[(_, Course::Counts), (by, CONSTANT)])
                if by >= 1.0 && by.fract() == 0.0 =>
            {
                Course::Repeats(by as u64)
            }
            _ => Course::Repeats(args.iter().try_fold(1, |all, arg| match arg.1 {
                Course::Repeats(period) => common(all, period),
                Course::Counts => None,
            })?),
        };
        let args = Vec::from_iter(args.iter().map(|arg| Array::scalar(arg.0)));
        let out = Prepared::new(inst, tables).eval(args[0].clone(), &Vec::from_iter(&args));
        Some((out.ok()?[0], course))
    }

    fn decide(&mut self, test: Value) -> Option<bool> {
        let &(number, Course::Repeats(period)) = self.numbers.get(&test)? else { return None };
        self.period = common(self.period, period)?;
        Some(number != 0.0)
    }

    fn block(&mut self, block: &Block, turn: u64) {
        for inst in &block.insts {
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, [then, otherwise], turn),
                &Op::TimeLoop { ref body, steps, stride } => {
                    self.looped(inst, body, steps, stride.into(), turn)
                }
                Op::Repeat { body, most, .. } => self.looped(inst, body, *most, 1, turn),
                Op::Custom { forward, .. } => {
                    self.pass(&forward.params, &inst.args, true);
                    self.block(forward, turn);
                    self.pass(&inst.outs, &forward.results, true);
                }
                _ => inst.outs.iter().for_each(|&out| {
                    self.set(out, self.placing.made(inst, out, &self.cells), self.number(inst))
                }),
            }
            if let Some((field, _)) = self.survey.exchanged(inst) {
                (self.see)(turn, field, &self.cells[field]);
            }
        }
    }

    fn when(&mut self, inst: &Inst, [then, otherwise]: [&Block; 2], turn: u64) {
        let (test, exchanges) = (inst.args[0], self.survey.has_exchange(inst));
        if exchanges && let Some(holds) = self.decide(test) {
            let taken = if holds { then } else { otherwise };
            self.block(taken, turn);
            return self.pass(&inst.outs, &taken.results, false);
        }
        self.block(then, turn);
        self.block(otherwise, turn);
        for (i, &out) in inst.outs.iter().enumerate() {
            let [a, b] = [then, otherwise].map(|block| &self.cells[block.results[i]]);
            let mut cells = self.placing.either(inst, out, [a, b, &self.cells[test]]);
            if exchanges {
                for (axis, (a, b)) in cells.axes.iter_mut().zip(a.axes.iter().zip(&b.axes)) {
                    *axis = agreed(axis, a, b);
                }
            }
            self.set(out, cells, None);
        }
    }

    fn looped(&mut self, inst: &Inst, body: &Block, most: u64, stride: u64, outer: u64) {
        let (index, state) = body.params.split_at(body.params.len() - inst.outs.len());
        let turns = self.survey.turns_followed(inst);
        let is_whole = turns == most;
        self.pass(state, &inst.args[index.len()..], is_whole);
        for n in (0..turns).map(|turn| turn * stride) {
            // Where every turn is followed, nothing has to repeat.
            let number = Some((n as f64, if is_whole { CONSTANT } else { Course::Counts }));
            match index {
                [index] => self.set(*index, Cells::default(), number),
                _ => self.step = number,
            }
            self.block(body, hash((outer, n)));
            self.pass(state, &body.results[1..], is_whole);
            state.iter().for_each(|&x| (self.see)(hash((outer, n + stride)), x, &self.cells[x]));
        }
        self.pass(&inst.outs, state, false);
    }
}

/// `either` of two branches, without the halo cells that they do not leave alike.
fn agreed(either: &Axis, a: &Axis, b: &Axis) -> Axis {
    let label = |(label, (a, b)): (Label, (Label, Label))| match label.is_held() {
        false if a.reach != b.reach => Label { reach: Reach::NONE, ..label },
        _ => label,
    };
    match either {
        Axis::Listed(_) => either.labels().zip(a.labels().zip(b.labels())).map(label).collect(),
        _ => either.clone(),
    }
}
