//! Follows the forms of one rank's values through its program, to its terms and its collective calls.

use super::{Claim, How, Share, Subject};
use crate::Grid;
use crate::grid::Origin;
use crate::trace::terms::{Mark, Marks, hash};
use crate::trace::{Recorder, Trace};
use ebbtide_ir::*;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::trace) struct Form {
    /// Holds for any rank count, and so leaves out the extents that `layout` accounts for.
    pub formula: u64,
    pub layout: Layout,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::trace) enum Layout {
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

#[derive(Clone, PartialEq)]
pub(super) enum Kind {
    Term,
    Record(Arc<str>),
    /// A check, or the test that ends a time loop.
    Check,
    /// What a rank gives to an exchange or a collective. Their results have a form on the
    /// understanding that all ranks give the same.
    Call,
}

pub(super) struct Effect {
    pub kind: Kind,
    /// Its hash also stands for the loops and branches that the effect is in.
    pub part: Option<Part>,
    /// With no part, the line at which a form was lost. Otherwise its own.
    pub site: Site,
}

pub(in crate::trace) struct Forms<'a> {
    pub tables: &'a Tables,
    pub grid: Option<&'a Grid>,
    marks: &'a Marks,
    recorder: &'a Recorder,
    forms: Vec<Option<Form>>,
    /// By value, the numbers of a constant.
    pub numbers: Vec<Option<&'a [f64]>>,
    /// By value, the line at which it, or what it is made from, was first left with no form.
    losses: Vec<Option<Site>>,
    pub(super) effects: Vec<Effect>,
}

impl<'a> Forms<'a> {
    pub fn new(trace: &'a Trace, rank: usize, grid: Option<&'a Grid>) -> Self {
        let RankProgram { tables, main } = &trace.program.ranks[rank];
        let (marks, recorder, values) =
            (&trace.marks[rank], &trace.recorders[rank], tables.types.len());
        let (forms, numbers, losses) = (vec![None; values], vec![None; values], vec![None; values]);
        let effects = Vec::new();
        let mut this = Self { tables, grid, marks, recorder, forms, numbers, losses, effects };
        this.block(main, 0);
        this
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
                    self.effect(Kind::Term, whole.or_else(part), &inst.args, inst.site);
                }
                Op::Record { output, shape, selection } => {
                    let part = self.recorded(inst.args[0], shape, selection);
                    self.effect(Kind::Record(output.clone()), part, &inst.args, inst.site);
                }
                Op::Check { .. } => {
                    self.effect(Kind::Check, self.checked(inst.args[0]), &inst.args, inst.site)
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
            for &out in &inst.outs {
                self.heed_library(out, inst.site);
                self.note_loss(out, &inst.args, inst.site);
            }
        }
    }

    /// Takes the library's word for the arrays that it makes by other instructions on each rank.
    fn heed_library(&mut self, value: Value, site: Site) {
        if let Some((grid, origin)) = self.recorder.origins.get(&value) {
            let is_ours = self.grid.is_some_and(|ours| ours.is_same(grid));
            let form = self.given_by_grid(grid, origin).filter(|_| is_ours);
            self.set(value, form);
            if let Origin::Exchange { field, .. } = *origin {
                self.call(form.map(|form| form.formula), field, site);
            }
        }
        match self.marks.get(&value) {
            Some(&Mark::Gives { call, given, .. }) => {
                let part = self.of(given).filter(|x| !matches!(x.layout, Layout::Whole { .. }));
                self.call(part.map(|part| hash((call, part.formula))), given, site);
            }
            Some(Mark::Claims(claim)) => {
                let form = self.claimed(claim);
                self.set(claim.result, form);
                self.losses[claim.result.0 as usize] = Some(self.loss(&claim.args, site));
                // Each rank may have filled its tile with another number.
                if let Subject::Extreme { .. } = claim.subject {
                    self.call(form.map(|form| form.formula), claim.args[0], site);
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
            let start = self.effects.len();
            self.block(block, depth);
            self.enclose(
                start,
                test.map(|test| hash((test, way))),
                self.loss(&inst.args, inst.site),
            );
        }
        for (i, &out) in inst.outs.iter().enumerate() {
            let results = ways.map(|block| block.results[i]);
            let form = || {
                let layout = self.joined(&results)?;
                let [a, b] = results.map(|result| self.operand(result, layout));
                Some(Form { formula: hash(("when", test?, a?, b?)), layout: layout.settled() })
            };
            self.set(out, form());
            self.note_loss(out, &[inst.args[0], results[0], results[1]], inst.site);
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
        let start = self.effects.len();
        // A state's layout must hold for every turn. Each round can only weaken it.
        loop {
            for (i, (&param, layout)) in state.iter().zip(&layouts).enumerate() {
                let form = layout.map(|layout| {
                    let formula = hash(("state", depth, i, self.extents(param, layout)));
                    Form { formula, layout }
                });
                self.set(param, form);
                self.note_loss(param, &[firsts[i], body.results[1 + i]], inst.site);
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
            self.effects.truncate(start);
        }
        if let Op::TimeLoop { .. } = inst.op {
            self.effect(Kind::Check, Some((0, None)), &[], inst.site);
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
        let loss = self.loss(&[begins, &body.results[..1]].concat(), inst.site);
        self.enclose(start, definition, loss);
        for (&out, &param) in inst.outs.iter().zip(state) {
            let last = |(form, of): (Form, u64)| Form { formula: hash((of, form.formula)), ..form };
            self.set(out, self.of(param).zip(definition).map(last));
            self.note_loss(out, &[param], loss);
        }
    }

    /// The line to blame for what is made there from these values, if it has no form.
    fn loss(&self, from: &[Value], site: Site) -> Site {
        let lost = from.iter().filter(|&&x| self.of(x).is_none());
        lost.filter_map(|x| self.losses[x.0 as usize]).next().unwrap_or(site)
    }

    fn note_loss(&mut self, value: Value, from: &[Value], site: Site) {
        if self.of(value).is_none() && self.losses[value.0 as usize].is_none() {
            self.losses[value.0 as usize] = Some(self.loss(from, site));
        }
    }

    fn effect(&mut self, kind: Kind, part: Option<Part>, from: &[Value], site: Site) {
        self.effects.push(Effect { kind, part, site: self.loss(from, site) });
    }

    fn call(&mut self, formula: Option<u64>, given: Value, site: Site) {
        self.effect(Kind::Call, formula.map(|formula| (formula, None)), &[given], site);
    }

    fn enclose(&mut self, start: usize, within: Option<u64>, loss: Site) {
        for Effect { part, site, .. } in &mut self.effects[start..] {
            *site = if part.is_some() && within.is_none() { loss } else { *site };
            *part =
                part.zip(within).map(|((formula, share), within)| (hash((within, formula)), share));
        }
    }
}
