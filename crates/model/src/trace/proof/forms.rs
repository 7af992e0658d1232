//! Follows the forms of one rank's values through its program, to its terms and its collective calls.

use super::{Claim, How, Share, Subject};
use crate::Grid;
use crate::grid::Origin;
use crate::trace::Recorder;
use crate::trace::terms::{Mark, Marks, hash};
use ebbtide_ir::*;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Form {
    /// Holds for any rank count, and so leaves out the extents that `layout` accounts for.
    pub formula: u64,
    pub layout: Layout,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    /// All of an array, which does not vary along its last `flat` axes, of at most two.
    Whole { flat: usize },
    /// The tile with `pad` cells round it, along the last two axes. So many `fresh` ones before and
    /// after it, along y and then x, are what one rank has there.
    Field { pad: usize, fresh: [[usize; 2]; 2], is_zero_on_land: bool },
    /// The rank's gauges, along the last axis.
    Gauges { places: u64, own: u64, share: Share },
    /// Numbers of which only the sum over all ranks is known.
    Subtotal(Share),
}

impl Layout {
    pub fn field(pad: usize) -> Self {
        Self::Field { pad, fresh: [[pad; 2]; 2], is_zero_on_land: false }
    }
}

/// A formula, with the rank's share of its elements unless it has all of them.
pub(super) type Part = (u64, Option<Share>);

/// Each hash also stands for the loops and branches that it is in.
#[derive(Default)]
pub(super) struct Effects {
    pub terms: Vec<Option<Part>>,
    /// What it writes to each output.
    pub records: Vec<(Arc<str>, Option<Part>)>,
    /// What it gives to exchanges and collectives. Their results have a form on the understanding
    /// that all ranks give the same.
    pub calls: Vec<Option<u64>>,
}

pub(super) struct Forms<'a> {
    pub tables: &'a Tables,
    pub grid: Option<&'a Grid>,
    marks: &'a Marks,
    recorder: &'a Recorder,
    forms: Vec<Option<Form>>,
    /// By value, the numbers of a constant.
    pub numbers: Vec<Option<&'a [f64]>>,
    effects: Effects,
}

impl<'a> Forms<'a> {
    pub fn effects(
        RankProgram { tables, main }: &'a RankProgram,
        marks: &'a Marks,
        recorder: &'a Recorder,
        grid: Option<&'a Grid>,
    ) -> Effects {
        let (forms, numbers) = (vec![None; tables.types.len()], vec![None; tables.types.len()]);
        let effects = Effects::default();
        let mut this = Self { tables, grid, marks, recorder, forms, numbers, effects };
        this.block(main, 0);
        this.effects
    }

    pub fn of(&self, value: Value) -> Option<Form> {
        self.forms[value.0 as usize]
    }

    fn set(&mut self, value: Value, form: Option<Form>) {
        self.forms[value.0 as usize] = form;
    }

    fn block(&mut self, block: &'a Block, depth: usize) {
        for inst in &block.insts {
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, [then, otherwise], depth),
                Op::TimeLoop { body, steps: most, .. } | Op::Repeat { body, most } => {
                    self.looped(inst, body, *most, depth)
                }
                // A rule need not be the derivative of its function, so its results get no form.
                Op::Custom { forward, .. } => self.block(forward, depth),
                Op::AddMisfit if crate::trace::own::is_own(inst, self.marks) => {}
                Op::AddMisfit if self.tables[inst.args[0]].elements() > 0 => {
                    let whole = self.whole(inst.args[0]).map(|formula| (formula, None));
                    let part = || self.subtotal(inst.args[0]).map(|(x, share)| (x, Some(share)));
                    self.effects.terms.push(whole.or_else(part));
                }
                Op::Record { output, shape, selection } => {
                    let part = self.recorded(inst.args[0], shape, selection);
                    self.effects.records.push((output.clone(), part));
                }
                op => {
                    if let Op::Const(numbers) = op {
                        self.numbers[inst.outs[0].0 as usize] = Some(numbers);
                    }
                    if let [out] = inst.outs[..] {
                        self.set(out, self.made(inst));
                    }
                }
            }
            inst.outs.iter().for_each(|&out| self.heed_library(out));
        }
    }

    /// Takes the library's word for the arrays that it makes by other instructions on each rank.
    fn heed_library(&mut self, value: Value) {
        if let Some((grid, origin)) = self.recorder.origins.get(&value) {
            let is_ours = self.grid.is_some_and(|ours| ours.is_same(grid));
            let form = self.given_by_grid(grid, origin).filter(|_| is_ours);
            self.set(value, form);
            if let Origin::Exchange { .. } = origin {
                self.effects.calls.push(form.map(|form| form.formula));
            }
        }
        match self.marks.get(&value) {
            Some(&Mark::Gives { call, given, .. }) => {
                let part = self.of(given).filter(|x| !matches!(x.layout, Layout::Whole { .. }));
                self.effects.calls.push(part.map(|part| hash((call, part.formula))));
            }
            Some(Mark::Claims(claim)) => {
                let form = self.claimed(claim);
                self.set(claim.result, form);
                // Each rank may have filled its tile with another number.
                if let Subject::Extreme { .. } = claim.subject {
                    self.effects.calls.push(form.map(|form| form.formula));
                }
            }
            _ => {}
        }
    }

    fn given_by_grid(&self, grid: &Grid, origin: &Origin) -> Option<Form> {
        let (formula, pad) = match origin {
            Origin::Exchange { field, .. } => {
                (hash(("exchange", self.as_field(*field)?.formula)), grid.halo())
            }
            Origin::Read { input, record, fill } => {
                let whole = |x: &Option<crate::Traced>| match x.map(|x| (x.value(), x)) {
                    None => Some(0),
                    Some((Some(value), _)) => self.whole(value),
                    Some((None, plain)) => Some(hash(plain.known()?.to_bits())),
                };
                let pad = fill.map_or(0, |_| grid.halo());
                (hash(("read", input.name(), whole(record)?, whole(fill)?)), pad)
            }
        };
        Some(Form { formula, layout: Layout::field(pad) })
    }

    fn claimed(&self, Claim { args, grid, subject, .. }: &Claim) -> Option<Form> {
        self.grid.filter(|ours| ours.is_same(grid))?;
        match *subject {
            Subject::Gauges { ref how, places, own, share } => {
                let Form { formula, layout } =
                    self.of_gauges(how, args, Layout::Gauges { places, own, share })?;
                Some(Form { formula: hash((formula, places)), layout })
            }
            Subject::Extreme { kind, is_index } => {
                let formula = hash(("extreme", kind, is_index, self.as_field(args[0])?.formula));
                Some(Form { formula, layout: Layout::Whole { flat: 2 } })
            }
        }
    }

    fn of_gauges(&self, how: &How, args: &[Value], gauges: Layout) -> Option<Form> {
        let at_gauges = |&arg: &Value| self.operand(arg, gauges);
        let (formula, layout) = match *how {
            How::Sampled { reach } => {
                let field = self.as_field(args[0])?;
                let Layout::Field { fresh, .. } = field.layout else { return None };
                fresh.as_flattened().iter().all(|&cells| cells >= reach).then_some(())?;
                (hash(("sample", field.formula)), gauges)
            }
            How::Collected => {
                self.of(args[0]).filter(|samples| samples.layout == gauges)?;
                (hash(("collect", at_gauges(&args[0])?)), Layout::Whole { flat: 0 })
            }
            How::ByGauge { function } => {
                (hash((function, args.iter().map(at_gauges).collect::<Option<Vec<_>>>()?)), gauges)
            }
        };
        Some(Form { formula, layout })
    }

    fn when(&mut self, inst: &Inst, ways: [&'a Block; 2], depth: usize) {
        let test = self.whole(inst.args[0]);
        for (way, block) in ways.into_iter().enumerate() {
            let start = self.effects_so_far();
            self.block(block, depth);
            self.enclose(start, test.map(|test| hash((test, way))));
        }
        for (i, &out) in inst.outs.iter().enumerate() {
            let results = ways.map(|block| block.results[i]);
            let form = || {
                let layout = self.joined(&results)?;
                let [a, b] = results.map(|result| self.operand(result, layout));
                Some(Form { formula: hash(("when", test?, a?, b?)), layout: layout.settled() })
            };
            self.set(out, form());
        }
    }

    /// The state's formulas stand for its places in the loop, whose own hash says what comes there.
    fn looped(&mut self, inst: &Inst, body: &'a Block, most: u64, depth: usize) {
        let (turn, state) = body.params.split_at(body.params.len() - inst.outs.len());
        let (begins, firsts) = inst.args.split_at(turn.len());
        let whole = Layout::Whole { flat: 0 };
        for &turn in turn {
            let layout = Layout::Whole { flat: 2 };
            self.set(turn, Some(Form { formula: hash(("turn", depth)), layout }));
        }
        let first_layout =
            |&first: &Value| Some(self.as_field(first).or(self.of(first))?.layout.settled());
        let mut layouts = Vec::from_iter(firsts.iter().map(first_layout));
        let start = self.effects_so_far();
        // A state's layout must hold for every turn. Each round can only weaken it.
        loop {
            for (i, (&param, layout)) in state.iter().zip(&layouts).enumerate() {
                let form = layout.map(|layout| {
                    let formula = hash(("state", depth, i, self.extents(param, layout)));
                    Form { formula, layout }
                });
                self.set(param, form);
            }
            self.block(body, depth + 1);
            let lasting = |(&param, &next): (&Value, &Value)| {
                let layout = self.joined(&[param, next])?;
                let was = self.of(param)?.layout;
                (std::mem::discriminant(&layout) == std::mem::discriminant(&was)).then_some(layout)
            };
            let next = Vec::from_iter(state.iter().zip(&body.results[1..]).map(lasting));
            if std::mem::replace(&mut layouts, next) == layouts {
                break;
            }
            self.effects.terms.truncate(start[0]);
            self.effects.calls.truncate(start[1]);
            self.effects.records.truncate(start[2]);
        }

        let each = |i: usize| {
            let [first, next] =
                [firsts[i], body.results[1 + i]].map(|x| self.operand(x, layouts[i]?));
            first.zip(next)
        };
        let tests = begins.iter().chain(&body.results[..1]).map(|&test| self.operand(test, whole));
        let definition = tests.collect::<Option<Vec<_>>>().map(|tests| {
            hash((inst.op.name(), most, tests, Vec::from_iter((0..state.len()).map(each))))
        });
        self.enclose(start, definition);
        for (&out, &param) in inst.outs.iter().zip(state) {
            let last = |(form, of): (Form, u64)| Form { formula: hash((of, form.formula)), ..form };
            self.set(out, self.of(param).zip(definition).map(last));
        }
    }

    fn effects_so_far(&self) -> [usize; 3] {
        [self.effects.terms.len(), self.effects.calls.len(), self.effects.records.len()]
    }

    fn enclose(&mut self, [terms, calls, records]: [usize; 3], within: Option<u64>) {
        let records = self.effects.records[records..].iter_mut().map(|(_, part)| part);
        for part in self.effects.terms[terms..].iter_mut().chain(records) {
            *part =
                part.zip(within).map(|((formula, share), within)| (hash((within, formula)), share));
        }
        for call in &mut self.effects.calls[calls..] {
            *call = call.zip(within).map(hash);
        }
    }
}
