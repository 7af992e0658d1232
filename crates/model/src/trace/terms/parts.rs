//! Takes what a rank adds to the misfit, or gives to a collective, apart into a weighted sum.

use super::Mark;
use super::cells::is_zero;
use super::flow::Facts;
use super::kind::Kind;
use super::recipe::hash;
use super::survey::Survey;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

/// How many parts of a term are followed, for each value of its rank. Every choice on the way to a
/// running total doubles them.
const PATIENCE: usize = 16;

/// A term of the misfit, or what is given to a collective.
#[derive(Clone)]
pub(super) struct Term {
    /// The collective's context and name.
    pub call: Option<(Context, u64)>,
    pub value: Value,
    pub combined: Reduction,
    pub site: Site,
    /// The conditions of the branches and inner loops that it is in, and which way each must go.
    pub conditions: Vec<(Value, bool)>,
    /// The steps of the time loop that it is in.
    pub times: u64,
    /// Which time loop that is, counted from one.
    pub time_loop: usize,
    pub is_in_inner_loop: bool,
    /// Whether the model has said that it is the rank's own.
    pub is_own: bool,
}

/// What a rank gives away, in the program's order.
#[derive(Default)]
pub(super) struct Effects<'a> {
    pub terms: Vec<Term>,
    pub records: Vec<(&'a Inst, Term)>,
    /// The terms that the model says a team shares, each with its call.
    pub shared: Vec<(Context, Term)>,
}

impl Effects<'_> {
    /// What the rank gives to sums over the ranks, each with its call.
    pub fn summed(&self) -> impl Iterator<Item = (Context, Value)> {
        let sums = self.terms.iter().filter(|term| term.combined == Reduction::Sum);
        sums.filter_map(|term| Some((term.call?.0, term.value)))
    }

    /// The terms of the misfit of which the model says nothing, by their places among all.
    pub fn undeclared(&self) -> BTreeMap<usize, Term> {
        let shared = FxHashSet::from_iter(self.shared.iter().map(|(_, term)| term.value));
        let added = self.terms.iter().filter(|term| term.call.is_none()).cloned().enumerate();
        added.filter(|(_, term)| !term.is_own && !shared.contains(&term.value)).collect()
    }
}

impl Term {
    /// Under no condition and in no loop.
    pub fn outermost() -> Self {
        let (combined, site) = (Reduction::Sum, Site::default());
        Self {
            call: None,
            value: Value(0),
            combined,
            site,
            conditions: vec![],
            times: 1,
            time_loop: 0,
            is_in_inner_loop: false,
            is_own: false,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub value: Value,
    pub weight: f64,
    /// Stands for the traced factors and the choices between it and its term.
    pub scale: u64,
    /// Whether a loop or a branch passes it on, so that it cannot be taken out.
    pub is_carried: bool,
}

/// An argument in which an instruction is linear, with its weight and what else it is scaled by.
type Summand = (Value, f64, Option<u64>);

/// The scale of a summand, within a sum that has this one.
pub(super) fn scaled(scale: u64, by: Option<u64>) -> u64 {
    by.map_or(scale, |by| scale.wrapping_add(hash(by)))
}

impl Survey<'_> {
    pub fn effects(&self) -> Effects<'_> {
        let (mut effects, mut time_loop) = (Effects::default(), 0);
        let mut open = vec![(self.main.insts.iter(), Term::outermost())];
        while let Some((insts, outer)) = open.last_mut() {
            let Some(inst) = insts.next() else {
                open.pop();
                continue;
            };
            let term = |value| Term { value, site: inst.site, ..outer.clone() };
            let under = |more: &[(Value, bool)]| Term {
                conditions: [&outer.conditions, more].concat(),
                ..outer.clone()
            };
            let inner = match &inst.op {
                Op::When { then, otherwise } => {
                    vec![
                        (otherwise, under(&[(inst.args[0], false)])),
                        (then, under(&[(inst.args[0], true)])),
                    ]
                }
                Op::Repeat { body, .. } => {
                    let outer = under(&[(inst.args[0], true), (body.results[0], true)]);
                    vec![(body, Term { is_in_inner_loop: true, ..outer })]
                }
                Op::TimeLoop { body, steps, .. } => {
                    time_loop += 1;
                    vec![(
                        body,
                        Term { times: *steps, time_loop, ..under(&[(body.results[0], true)]) },
                    )]
                }
                Op::Custom { forward, .. } => vec![(forward, under(&[]))],
                op => {
                    match (op, inst.outs.first().and_then(|out| self.marks.get(out))) {
                        (Op::AddMisfit, _) => {
                            let is_own = crate::trace::own::is_own(inst, self.marks);
                            effects.terms.push(Term { is_own, ..term(inst.args[0]) })
                        }
                        (Op::Record { .. }, _) => effects.records.push((inst, term(inst.args[0]))),
                        (_, Some(&Mark::Gives { call, given, combined })) => {
                            let call = Some((call, self.calls[&inst.outs[0]]));
                            effects.terms.push(Term { call, combined, ..term(given) })
                        }
                        (_, Some(&Mark::Shared { call, term: value })) => {
                            effects.shared.push((call, term(value)))
                        }
                        _ => {}
                    }
                    continue;
                }
            };
            open.extend(inner.into_iter().map(|(block, outer)| (block.insts.iter(), outer)));
        }
        effects
    }

    /// A hash of when a term comes, unless a message decides that.
    pub fn occasion(&self, term: &Term) -> Option<u64> {
        let add =
            |sum, &(test, way): &(Value, bool)| Some(hash((sum, self.recipes[test]?.hash, way)));
        term.conditions.iter().try_fold(0, add)
    }

    /// Stands for the rows that a record writes, if no message and no loop's state decides them.
    pub fn rows_written(&self, record: &Term) -> Option<(usize, u64)> {
        let mut is_known = true;
        self.sources.walk(record.conditions.iter().map(|&(test, _)| test), |_, source| {
            is_known &= matches!(source, Source::Inst(_));
            if is_known { source.inputs().to_vec() } else { Vec::new() }
        });
        Some((record.time_loop, self.occasion(record).filter(|_| is_known)?))
    }

    pub fn number(&self, value: Value) -> Option<f64> {
        self.sources
            .numbers(value)
            .filter(|_| self.tables[value].shape.is_empty())
            .map(|numbers| numbers[0])
    }

    /// The arguments that a result is a weighted sum of, if it is one.
    pub fn summands(&self, inst: &Inst, kinds: &Facts<Kind>) -> Option<Vec<Summand>> {
        let (args, size) = (&inst.args[..], self.size(inst.outs[0]));
        let is_full = |x: Value| self.size(x) == size || is_zero(self.cells[x].uniform);
        let whole = |x: Value| self.recipes[x].filter(|_| kinds[x] == Kind::Whole).map(|x| x.hash);
        let scaled = |x: Value, by: Value, power: i32| match (self.number(by), whole(by)) {
            _ if self.size(x) != size => None,
            (Some(number), _) => Some((x, number.powi(power), None)),
            // Each row of subtotals has a weight of its own.
            _ if matches!(
                (kinds[x], kinds[by]),
                (Kind::Subtotal(_), Kind::Cells | Kind::Whole)
            ) && !self.tables[by].shape.is_empty()
                && is_full(by) =>
            {
                Some((x, 1.0, Some(self.line(inst.site))))
            }
            (_, Some(by)) if kinds[x] != Kind::Whole => Some((x, 1.0, Some(hash((by, power))))),
            _ => None,
        };
        let plain = |x: Value| (x, 1.0, None);
        let summands = match &inst.op {
            Op::Unary(Unary::Neg) => vec![(args[0], -1.0, None)],
            Op::Unary(Unary::Cast) | Op::Reshape | Op::Transpose { .. } | Op::Broadcast
                if is_full(args[0]) =>
            {
                vec![plain(args[0])]
            }
            Op::StopGradient => vec![(args[0], 1.0, Some(0))],
            Op::Binary(f @ (Binary::Add | Binary::Sub)) if is_full(args[0]) && is_full(args[1]) => {
                let side = self.sides_apart.then(|| self.line(inst.site));
                vec![plain(args[0]), (args[1], if *f == Binary::Add { 1.0 } else { -1.0 }, side)]
            }
            Op::Binary(Binary::Mul) => {
                let [x, by] = if self.number(args[0]).is_some() {
                    [args[1], args[0]]
                } else {
                    [args[0], args[1]]
                };
                vec![scaled(x, by, 1).or_else(|| scaled(by, x, 1))?]
            }
            Op::Binary(Binary::Div) => vec![scaled(args[0], args[1], -1)?],
            Op::Select if is_full(args[1]) && is_full(args[2]) => {
                let test = whole(args[0])?;
                [1, 2].map(|i| (args[i], 1.0, Some(hash((test, i))))).into()
            }
            Op::Reduce { kind: Reduction::Sum, .. } => vec![plain(args[0])],
            Op::Window { .. } | Op::Slice(_) if self.keeps_all(inst) => vec![plain(args[0])],
            Op::Window { .. } | Op::Slice(_) => {
                vec![(args[0], 1.0, Some(hash(format!("{:?}", inst.op))))]
            }
            Op::Gather { .. } => vec![(args[0], 1.0, Some(whole(args[1])?))],
            Op::Update { .. } | Op::Scatter { .. } => {
                vec![plain(args[0]), plain(args[args.len() - 1])]
            }
            _ => return None,
        };
        Some(summands)
    }

    /// The instruction that makes a value, with its summands, if the value is to be taken apart.
    pub fn sum(&self, value: Value, kinds: &Facts<Kind>) -> Option<(&Inst, Vec<Summand>)> {
        let Source::Inst(inst) = self.sources[value] else { return None };
        let is_number = |&x: &Value| self.tables[x].shape.is_empty();
        let is_sum = match inst.op {
            _ if self.marks.contains_key(&value) => false,
            _ if matches!(kinds[value], Kind::Subtotal(_)) => true,
            Op::Select | Op::StopGradient => false,
            Op::Reshape => is_number(&inst.args[0]),
            _ => inst.args.iter().all(is_number) && is_number(&value),
        };
        Some((inst, self.summands(inst, kinds).filter(|_| is_sum)?))
    }

    /// The parts of a term that are not zero, or the place where a loop or too many choices make that
    /// impossible.
    pub fn parts(&self, term: &Term, kinds: &Facts<Kind>) -> Result<Vec<Part>, Site> {
        let mut parts = Vec::new();
        let whole = Part { value: term.value, weight: 1.0, scale: 0, is_carried: false };
        match term.combined {
            Reduction::Sum => {
                let mut patience = PATIENCE * self.tables.types.len();
                self.expand(whole, kinds, &mut Vec::new(), &mut parts, &mut patience)?
            }
            kind => self.candidates(whole, kind, kinds, &mut parts),
        }
        parts.retain(|part| {
            part.weight != 0.0
                && self.size(part.value) > 0
                && !is_zero(self.cells[part.value].uniform)
        });
        Ok(parts)
    }

    /// `entered` has the loops' states and the branches' results that are being looked into.
    fn expand(
        &self,
        sum: Part,
        kinds: &Facts<Kind>,
        entered: &mut Vec<Part>,
        parts: &mut Vec<Part>,
        patience: &mut usize,
    ) -> Result<(), Site> {
        // A value is numbered after its arguments, so its weight is whole when its turn comes.
        let mut open = BTreeMap::from([((sum.value, sum.scale), sum.weight)]);
        while let Some(((value, scale), weight)) = open.pop_last() {
            let part = Part { value, weight, scale, ..sum };
            if let Source::Inst(inst) | Source::OneOf(inst, _) = self.sources[value] {
                *patience = patience.checked_sub(1).ok_or(inst.site)?;
            }
            if let Some((_, summands)) = self.sum(value, kinds) {
                for (arg, factor, by) in summands {
                    *open.entry((arg, scaled(scale, by))).or_default() += weight * factor;
                }
            } else if let (Source::OneOf(inst, values), Kind::Subtotal(_)) =
                (&self.sources[value], kinds[value])
            {
                if let Some(first) = entered.iter().find(|first| first.value == value) {
                    // What a loop carries round must come back as it left.
                    if first.weight != weight {
                        return Err(inst.site);
                    }
                    continue;
                }
                let choice = inst.args.first().filter(|_| matches!(inst.op, Op::When { .. }));
                let choice = choice.and_then(|&test| self.recipes[test]).map(|test| test.hash);
                entered.push(part);
                for (way, &value) in values.iter().enumerate() {
                    let scale = scale.wrapping_add(hash((choice, way)));
                    self.expand(
                        Part { value, weight, scale, is_carried: true },
                        kinds,
                        entered,
                        parts,
                        patience,
                    )?;
                }
                entered.pop();
            } else {
                parts.push(part);
            }
        }
        Ok(())
    }

    /// Without the reshapes and casts that it last went through.
    fn unshaped(&self, value: Value) -> Value {
        match self.sources[value] {
            Source::Inst(Inst { op: Op::Reshape | Op::Unary(Unary::Cast), args, .. }) => {
                self.unshaped(args[0])
            }
            _ => value,
        }
    }

    /// The arguments of what made a value, if that was `op`.
    fn made_by(&self, value: Value, op: Op) -> Option<&[Value]> {
        let Source::Inst(inst) = self.sources[self.unshaped(value)] else { return None };
        (inst.op == op).then_some(&inst.args)
    }

    /// The vector whose `argmin` or `argmax` this index is, once indexing has wrapped it.
    fn extreme_at(&self, index: Value, kind: Reduction) -> Option<Value> {
        let over_all = |kind| Op::Reduce { kind, axis: 0 };
        let position = self.made_by(index, Op::Select)?[2];
        let wins =
            self.made_by(self.made_by(position, over_all(Reduction::Min))?[0], Op::Select)?[0];
        let equal = self
            .made_by(self.made_by(wins, Op::Binary(Binary::Or))?[0], Op::Binary(Binary::Equal))?;
        Some(self.unshaped(self.made_by(equal[1], over_all(kind))?[0]))
    }

    /// The lines of `minloc` or `maxloc` whose index is `needed`, and is given as a position within
    /// the rank's share.
    pub fn local_positions(&self, kinds: &Facts<Kind>, needed: &FxHashSet<Value>) -> Vec<Site> {
        let is_position = |x: Value| {
            let unmoved =
                self.made_by(x, Op::Binary(Binary::Add)).filter(|x| self.number(x[1]) == Some(0.0));
            let search = Op::Reduce { kind: Reduction::Min, axis: 0 };
            matches!(kinds[x], Kind::Mixed(_))
                && self.made_by(unmoved.map_or(x, |x| x[0]), search).is_some()
        };
        let site = |inst: &Inst| match self.marks.get(inst.outs.first()?)? {
            Mark::Finds { given, found } if needed.contains(found) && is_position(*given) => {
                Some(inst.site)
            }
            _ => None,
        };
        self.insts().into_iter().filter_map(site).collect()
    }

    /// The booleans that a value is the sum of.
    fn counted(&self, value: Value) -> Option<Value> {
        match self.sources[self.unshaped(value)] {
            Source::Inst(Inst { op: Op::Reduce { kind: Reduction::Sum, .. }, args, .. }) => {
                let flags = self.unshaped(args[0]);
                if self.tables[flags].dtype == DType::Bool {
                    Some(flags)
                } else {
                    self.counted(flags)
                }
            }
            _ => None,
        }
    }

    /// The arrays among whose elements a least, a greatest or a product is taken.
    fn candidates(&self, part: Part, kind: Reduction, kinds: &Facts<Kind>, parts: &mut Vec<Part>) {
        use {Binary::*, Reduction as R, Unary::*};
        let (Source::Inst(inst), Kind::Mixed(_), false) =
            (&self.sources[part.value], kinds[part.value], self.marks.contains_key(&part.value))
        else {
            return parts.push(part);
        };
        let opposite = if kind == R::Min { R::Max } else { R::Min };
        let (args, is_whole) = (&inst.args, |i: usize| kinds[inst.args[i]] == Kind::Whole);
        // A traced factor is taken to be positive, as a speed or a length is.
        let signed = |by: usize, kind, opposite| {
            if self.number(args[by]).is_some_and(|x| x < 0.0) { opposite } else { kind }
        };
        let next = match (&inst.op, kind) {
            (Op::Reshape | Op::Transpose { .. } | Op::StopGradient | Op::Unary(Cast), _) => {
                vec![(0, kind)]
            }
            (Op::Reduce { kind: own, .. }, _) if *own == kind => vec![(0, kind)],
            (Op::Binary(Min), R::Min)
            | (Op::Binary(Max), R::Max)
            | (Op::Binary(Mul), R::Product) => vec![(0, kind), (1, kind)],
            (_, R::Product) => vec![],
            (Op::Gather { .. }, _)
                if self.extreme_at(args[1], kind) == Some(self.unshaped(args[0])) =>
            {
                vec![(0, kind)]
            }
            // Some element is true if any rank's count of them is above zero.
            (Op::Binary(Less), R::Max)
                if self.number(args[0]) == Some(0.0)
                    && let Some(flags) = self.counted(args[1]) =>
            {
                return self.candidates(Part { value: flags, ..part }, kind, kinds, parts);
            }
            (Op::Unary(Sqrt | Cbrt | Exp | Log), _) => vec![(0, kind)],
            (Op::Unary(Neg), _) => vec![(0, opposite)],
            (Op::Binary(Add | Sub | Min | Max), _) if is_whole(1) => vec![(0, kind)],
            (Op::Binary(Add | Min | Max), _) if is_whole(0) => vec![(1, kind)],
            (Op::Binary(Mul | Div), _) if is_whole(1) => vec![(0, signed(1, kind, opposite))],
            (Op::Binary(Mul), _) if is_whole(0) => vec![(1, signed(0, kind, opposite))],
            (Op::Binary(Div), _) if is_whole(0) => vec![(1, signed(0, opposite, kind))],
            (Op::Update { add: false, .. }, _) => vec![(0, kind), (1, kind)],
            (Op::Window { .. }, _) if self.keeps_all(inst) => vec![(0, kind)],
            _ => vec![],
        };
        parts.extend(next.is_empty().then_some(part));
        let used = args
            .iter()
            .filter(|&&arg| kinds[arg] == Kind::Whole && args.len() > 1)
            .map(|&arg| self.use_of(inst, arg));
        let scale = used.fold(part.scale, u64::wrapping_add);
        for (i, kind) in next {
            self.candidates(Part { value: args[i], scale, ..part }, kind, kinds, parts);
        }
    }
}
