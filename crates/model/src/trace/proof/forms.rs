//! Follows the forms of one rank's values through its program, to its terms and its collective calls.

use super::cuts::{Cut, Cuts};
use super::extremes::Candidates;
use super::pieces::Piece;
use super::serial::{Guide, Step, Steps};
use super::within::Placing;
use super::{Claim, How, Share, Subject};
use crate::Grid;
use crate::grid::Origin;
use crate::mesh::OnMesh;
use crate::trace::lift::is_solver;
use crate::trace::terms::{Mark, Marks, hash};
use crate::trace::{Recorder, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::trace) struct Form {
    /// Holds for any rank count, and so leaves out the extents that `layout` accounts for.
    pub formula: u64,
    pub layout: Layout,
}

impl Form {
    pub(super) fn placed(self) -> (u64, Placing) {
        (self.formula, self.layout.into())
    }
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
    /// Some items of a list, such as a mesh's nodes, along the last axis. If it has just those that
    /// are `owned`, each item is on one rank.
    Listed { list: u64, owned: Option<usize> },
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

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Term,
    Record(Arc<str>),
    /// A check, or the test that ends a time loop.
    Check,
    /// A check within one of the library's solvers, which may rest on noise that differs with the ranks.
    Trial,
    /// What a rank gives to an exchange or a collective. Their results have a form on the
    /// understanding that all ranks give the same.
    Call,
}

#[derive(Clone)]
pub(super) struct Effect {
    pub kind: Kind,
    /// Its hash also stands for the loops and branches that the effect is in.
    pub part: Option<Part>,
    /// With no part, the line at which a form was lost. Otherwise its own.
    pub site: Site,
}

#[derive(Clone, Copy)]
pub(super) enum Rules<'a> {
    /// Blocks make every total exact, where plain ranks round their subtotals.
    ForBlocks,
    /// The same for the run that they take their instructions from, with its solvers'.
    ForLift,
    /// The same ones, for plain ranks.
    Few,
    All(&'a Cuts<'a>),
    /// The same with exact totals.
    AllForBlocks(&'a Cuts<'a>),
}

pub(in crate::trace) struct Forms<'a> {
    pub tables: &'a Tables,
    pub grid: Option<&'a Grid>,
    pub(super) marks: &'a Marks,
    pub(super) recorder: &'a Recorder,
    forms: Vec<Option<(u64, Placing)>>,
    /// By value, unless it comes from a loop or a branch.
    pub(super) makers: Vec<Option<&'a Inst>>,
    /// By value, the numbers of a constant.
    pub numbers: Vec<Option<&'a [f64]>>,
    /// By value, the line at which it, or what it is made from, was first left with no form.
    losses: Vec<Option<Site>>,
    pub(super) effects: Vec<Effect>,
    /// With none, it keeps to what a block can run.
    pub(super) cuts: Option<&'a Cuts<'a>>,
    pub(super) cuts_made: FxHashSet<Cut>,
    pub(super) is_for_blocks: bool,
    is_for_lift: bool,
    /// The subtotals whose rounding depends on the division.
    pub(super) rounded: FxHashSet<Value>,
    pub(super) candidates: FxHashMap<Value, Candidates>,
    /// Of the serial run of a grid, and the updates that it leaves out.
    pub(super) steps: Option<Steps<'a>>,
    missed: Vec<Value>,
    /// For any other run of a grid.
    pub(super) guide: Option<&'a Guide<'a>>,
    pub(super) pieces: FxHashMap<Value, Vec<Piece>>,
    /// By the guide's constant, the rank's that is taken for it.
    pub(super) constants: FxHashMap<Value, Value>,
}

impl<'a> Forms<'a> {
    /// Of one rank, for blocks.
    pub fn new(serial: &'a Trace) -> Self {
        Self::of_serial(serial, Rules::ForLift, &[])
    }

    pub(super) fn of_serial(trace: &'a Trace, rules: Rules<'a>, missed: &[Value]) -> Self {
        let grid = Grid::first_of(&trace.recorders[0]);
        let (steps, missed) = (grid.map(|_| Steps::default()), missed.to_vec());
        Self { steps, missed, ..Self::blank(trace, 0, grid, rules) }.followed(trace, 0)
    }

    pub(super) fn of_rank(
        trace: &'a Trace,
        rank: usize,
        grid: Option<&'a Grid>,
        rules: Rules<'a>,
        guide: Option<&'a Guide<'a>>,
    ) -> Self {
        Self { guide, ..Self::blank(trace, rank, grid, rules) }.followed(trace, rank)
    }

    fn blank(trace: &'a Trace, rank: usize, grid: Option<&'a Grid>, rules: Rules<'a>) -> Self {
        let tables = &trace.program.ranks[rank].tables;
        let (marks, recorder, values) =
            (&trace.marks[rank], &trace.recorders[rank], tables.types.len());
        let (forms, numbers, losses) = (vec![None; values], vec![None; values], vec![None; values]);
        let (effects, cuts_made, rounded, candidates, steps, missed, guide, pieces, constants) =
            Default::default();
        Self {
            tables,
            grid,
            marks,
            recorder,
            forms,
            makers: vec![None; values],
            numbers,
            losses,
            effects,
            cuts: if let Rules::All(cuts) | Rules::AllForBlocks(cuts) = rules {
                Some(cuts)
            } else {
                None
            },
            cuts_made,
            is_for_blocks: !matches!(rules, Rules::Few | Rules::All(_)),
            is_for_lift: matches!(rules, Rules::ForLift),
            rounded,
            candidates,
            steps,
            missed,
            guide,
            pieces,
            constants,
        }
    }

    fn followed(mut self, trace: &'a Trace, rank: usize) -> Self {
        self.block(&trace.program.ranks[rank].main, 0);
        self
    }

    /// `None` too if its divided axes are not its last.
    pub fn of(&self, value: Value) -> Option<Form> {
        let (formula, Placing { layout, after }) = self.placed(value)?;
        (after == 0).then_some(Form { formula, layout })
    }

    pub(super) fn placed(&self, value: Value) -> Option<(u64, Placing)> {
        self.forms[value.0 as usize]
    }

    pub(super) fn set(&mut self, value: Value, form: Option<Form>) {
        self.set_placed(value, form.map(Form::placed));
    }

    pub(super) fn set_placed(&mut self, value: Value, form: Option<(u64, Placing)>) {
        self.forms[value.0 as usize] = form;
        self.pieces.remove(&value);
        if let Some((steps, (formula, _))) = self.steps.as_mut().zip(form) {
            steps.formulas.insert(formula);
        }
    }

    /// Gives a value all that is known of another.
    pub(super) fn copy(&mut self, from: Value, to: Value) {
        self.set_placed(to, self.placed(from));
        self.pieces.extend(self.pieces.get(&from).cloned().map(|pieces| (to, pieces)));
    }

    /// An instruction with one output and no blocks.
    fn make(&mut self, inst: &'a Inst, out: Value) {
        self.makers[out.0 as usize] = Some(inst);
        if self.missed.contains(&out) {
            return self.set(out, self.like_field(inst.args[0]));
        }
        let is_same = self.takes_all_in_order(inst);
        if is_same && self.steps.is_none() {
            return self.copy(inst.args[0], out);
        }
        let made = match is_same {
            true => self.placed(inst.args[0]),
            false => self.cut(inst).or_else(|| self.made_anywhere(inst)),
        };
        self.set_placed(out, made);
        let is_on_grid =
            |form: Form| matches!(form.layout, Layout::Whole { .. } | Layout::Field { .. });
        let (form, is_own) = (self.of(out).filter(|&x| is_on_grid(x)), !inst.op.communicates());
        // A tile of one row is an edge too, and may lose that axis without being summed.
        let is_summed = made.is_some_and(|x| matches!(x.1.layout, Layout::Subtotal(_)));
        if let Some(guide) =
            self.guide.filter(|_| is_own && (form.is_some() == made.is_some() || is_summed))
        {
            self.set_guided(inst, form, guide);
            if is_summed {
                self.forms[out.0 as usize] = self.placed(out).or(made);
            }
        } else if self.steps.is_some()
            && let Some(out) = form.filter(|_| is_own)
            && let Some(args) = inst.args.iter().map(|&x| self.of(x)).collect()
        {
            self.steps.as_mut().expect("tested above").list.push(Step { inst, args, out });
        }
    }

    /// Stands for what comes from other ranks. Two calls may look the same from a tile, and still differ.
    pub(super) fn numbered(&self, formula: u64) -> u64 {
        let is_local = !self.missed.is_empty() || self.guide.is_some_and(|guide| guide.is_local);
        let calls = self.effects.iter().filter(|effect| effect.kind == Kind::Call);
        if is_local { hash((formula, calls.count())) } else { formula }
    }

    pub(super) fn one_rank(&self) -> Share {
        Share { own: 1, all: self.recorder.ranks }
    }

    /// Of an input or a plain array that the model has cut to the rank's share.
    fn cut(&mut self, inst: &Inst) -> Option<(u64, Placing)> {
        let (cuts, line) = (self.cuts?, &self.tables.sites[inst.site.line as usize]);
        let cut = match (&inst.op, &inst.args[..]) {
            (Op::Read { input, selection }, []) => cuts.read(line, input, selection, None)?,
            (Op::Read { input, selection }, &[record]) => {
                cuts.read(line, input, selection, Some(self.whole(record)?))?
            }
            (Op::Const(numbers), _) => {
                let equal = cuts.constant(line, numbers, &self.tables[inst.outs[0]]);
                let is_new = |cut: &&(u64, _)| !self.cuts_made.contains(&(line.clone(), cut.0));
                *equal.iter().find(is_new).or(equal.first())?
            }
            _ => return None,
        };
        self.cuts_made.insert((line.clone(), cut.0));
        Some(cut)
    }

    pub(super) fn block(&mut self, block: &'a Block, depth: usize) {
        for inst in &block.insts {
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, [then, otherwise], depth),
                Op::TimeLoop { body, steps: most, .. } | Op::Repeat { body, most, .. } => {
                    self.looped(inst, body, *most, depth)
                }
                Op::Custom { forward, reverse, .. } if self.cuts.is_some() => {
                    self.custom(inst, [forward, reverse], depth)
                }
                op @ Op::Custom { forward, reverse, .. } if self.is_for_lift && is_solver(op) => {
                    self.solver(inst, [forward, reverse], depth)
                }
                Op::Custom { forward, .. } => self.block(forward, depth),
                Op::AddMisfit if crate::trace::own::is_uncompared(inst, self.tables) => {}
                Op::AddMisfit if self.tables[inst.args[0]].elements() > 0 => {
                    let part = self.term(inst.args[0]);
                    self.effect(Kind::Term, part, &inst.args, inst.site);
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
                        self.make(inst, out);
                    }
                    if self.cuts.is_some() {
                        self.follow_candidates(inst);
                    }
                    if !self.is_for_blocks {
                        self.follow_rounding(inst);
                    }
                }
            }
            for &out in &inst.outs {
                self.heed_library(out, inst.site);
                self.note_loss(out, &inst.args, inst.site);
            }
        }
    }

    fn term(&mut self, value: Value) -> Option<Part> {
        let Some(whole) = self.whole(value) else {
            let subtotal = self.subtotal(value).map(|(formula, share)| (formula, Some(share)));
            let is_divided = self.placed(value).is_some();
            return self.piece_of_term(value).filter(|_| !is_divided).or(subtotal);
        };
        let formula = self.of(value)?.formula;
        self.steps.iter_mut().for_each(|steps| steps.terms.push((value, formula, whole)));
        Some((whole, None))
    }

    /// A model may make such rounding grow once it has the total, which only a comparison shows.
    fn follow_rounding(&mut self, inst: &Inst) {
        let rounds = matches!(inst.op, Op::Reduce { .. })
            || inst.args.iter().any(|arg| self.rounded.contains(arg));
        if let [out] = inst.outs[..]
            && rounds
            && let Some(Form { layout: Layout::Subtotal(_), .. }) = self.of(out)
        {
            self.rounded.insert(out);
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
                let lines = self.line_sums(given).map(|lines| lines.formula);
                let part = lines.or(self.divided_form(given).map(|(formula, _)| formula));
                self.call(part.map(|formula| hash((call, formula))), given, site);
            }
            // Blocks make the same noise as one rank.
            Some(Mark::Claims(claim))
                if self.is_for_lift && matches!(claim.subject, Subject::Found) => {}
            Some(Mark::Claims(claim)) => {
                let form = self.claimed(claim);
                let form = form.map(|x| Form { formula: self.numbered(x.formula), ..x });
                self.set(claim.result, form);
                self.losses[claim.result.0 as usize] = Some(self.loss(&claim.args, site));
                // Each rank may have filled its tile with another number.
                if let Subject::Extreme { .. }
                | Subject::Sampled
                | Subject::SumAlong { .. }
                | Subject::OverRanks { .. }
                | Subject::Mesh { call: OnMesh::Exchange, .. } = claim.subject
                {
                    self.call(form.map(|form| form.formula), claim.args[0], site);
                }
            }
            _ => {}
        }
    }

    fn given_by_grid(&self, grid: &Grid, origin: &Origin) -> Option<Form> {
        let (formula, pad) = match origin {
            Origin::Exchange { field, .. } => {
                (self.numbered(hash(("exchange", self.as_field(*field)?.formula))), grid.halo())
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

    fn claimed(&mut self, Claim { result, args, grid, subject }: &Claim) -> Option<Form> {
        let is_ours = match grid {
            Some(grid) => self.grid?.is_same(grid),
            None => self.cuts.is_some(),
        };
        match *subject {
            _ if !is_ours => None,
            Subject::OverRanks { kind } => self.over_ranks(kind, args[0]),
            Subject::Mesh { ref mesh, call } => self.on_mesh(mesh, call, args, *result),
            Subject::Found => {
                let Form { formula, layout } = self.of(args[0])?;
                Some(Form { formula: hash(("found", formula)), layout: layout.settled() })
                    .filter(|_| layout.divided() > 0)
            }
            Subject::Gauges { ref how, places, ref own, share } => {
                let own = hash(own);
                let Form { formula, layout } =
                    self.of_gauges(how, args, Layout::Gauges { places, own, share })?;
                Some(Form { formula: hash((formula, places)), layout })
            }
            Subject::Sampled => {
                let cells = [self.whole(args[1])?, self.whole(args[2])?];
                let formula = hash(("sampled", self.as_field(args[0])?.formula, cells));
                Some(Form { formula, layout: Layout::Whole { flat: 0 } })
            }
            Subject::SumAlong { axis } => {
                let total = self.subtotal(args[0]).filter(|_| self.as_field(args[0]).is_some())?.0;
                Some(Form {
                    formula: hash(("along", axis, total)),
                    layout: Layout::Whole { flat: 0 },
                })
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
                let placing = self.common(results)?;
                let [a, b] = results.map(|result| self.operand_at(result, placing));
                Some((hash(("when", test?, a?, b?)), placing.settled()))
            };
            self.set_placed(out, form());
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
        let first_layout = |&first: &Value| Some(self.as_share(first)?.1.settled());
        let mut layouts = Vec::from_iter(firsts.iter().map(first_layout));
        let (start, mut may_restart) = (self.effects.len(), true);
        // A state's layout must hold for every turn. Each round can only weaken it.
        loop {
            for (i, (&param, layout)) in state.iter().zip(&layouts).enumerate() {
                let form = layout.map(|layout| {
                    (hash(("state", depth, i, self.extents_at(param, layout))), layout)
                });
                self.set_placed(param, form);
                self.note_loss(param, &[firsts[i], body.results[1 + i]], inst.site);
            }
            self.block(body, depth + 1);
            let lasting = |(&param, &next): (&Value, &Value)| {
                let (now, was) = (self.common([param, next])?, self.placed(param)?.1);
                let [kind, before] = [now, was].map(|x| std::mem::discriminant(&x.layout));
                (kind == before).then_some(now)
            };
            let next = Vec::from_iter(state.iter().zip(&body.results[1..]).map(lasting));
            // A whole array may have the shape of a share by chance.
            let whole = |i: usize| self.whole(firsts[i]).and(self.placed(firsts[i])).map(|x| x.1);
            let is_mistaken =
                |&i: &usize| next[i].is_none() && whole(i).is_some_and(|x| Some(x) != layouts[i]);
            let mistaken = Vec::from_iter((0..state.len()).filter(is_mistaken));
            if std::mem::take(&mut may_restart) && !mistaken.is_empty() {
                mistaken.into_iter().for_each(|i| layouts[i] = whole(i));
            } else if std::mem::replace(&mut layouts, next) == layouts {
                break;
            }
            self.effects.truncate(start);
        }
        if let Op::TimeLoop { .. } = inst.op {
            self.effect(Kind::Check, Some((0, None)), &[], inst.site);
        }

        let each = |i: usize| {
            let [first, next] =
                [firsts[i], body.results[1 + i]].map(|x| self.operand_at(x, layouts[i]?));
            first.zip(next)
        };
        let tests = begins.iter().chain(&body.results[..1]).map(|&test| self.operand(test, whole));
        let definition = tests.collect::<Option<Vec<_>>>().map(|tests| {
            hash((inst.op.name(), most, tests, Vec::from_iter((0..state.len()).map(each))))
        });
        let loss = self.loss(&[begins, &body.results[..1]].concat(), inst.site);
        self.enclose(start, definition, loss);
        for (&out, &param) in inst.outs.iter().zip(state) {
            let last = |((formula, placing), of): (_, u64)| (hash((of, formula)), placing);
            self.set_placed(out, self.placed(param).zip(definition).map(last));
            self.note_loss(out, &[param], loss);
        }
    }

    /// The line to blame for what is made there from these values, if it has no form.
    fn loss(&self, from: &[Value], site: Site) -> Site {
        let lost = from.iter().filter(|&&x| self.is_lost(x));
        lost.filter_map(|x| self.losses[x.0 as usize]).next().unwrap_or(site)
    }

    fn is_lost(&self, value: Value) -> bool {
        self.placed(value).is_none() && !self.pieces.contains_key(&value)
    }

    pub(super) fn note_loss(&mut self, value: Value, from: &[Value], site: Site) {
        if self.is_lost(value) && self.losses[value.0 as usize].is_none() {
            self.losses[value.0 as usize] = Some(self.loss(from, site));
        }
    }

    fn effect(&mut self, kind: Kind, part: Option<Part>, from: &[Value], site: Site) {
        self.effects.push(Effect { kind, part, site: self.loss(from, site) });
    }

    fn call(&mut self, formula: Option<u64>, given: Value, site: Site) {
        self.effect(
            Kind::Call,
            formula.map(|formula| (self.numbered(formula), None)),
            &[given],
            site,
        );
    }

    fn enclose(&mut self, start: usize, within: Option<u64>, loss: Site) {
        for Effect { part, site, .. } in &mut self.effects[start..] {
            *site = if part.is_some() && within.is_none() { loss } else { *site };
            *part =
                part.zip(within).map(|((formula, share), within)| (hash((within, formula)), share));
        }
    }
}
