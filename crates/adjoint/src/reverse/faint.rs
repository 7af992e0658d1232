//! Carries a cotangent that is too faint for a float, from one quotient back to another.
//!
//! In `1 / (1 + K / x)` at `x = 1e-200`, the sum's cotangent is 1e-400 on its way to a slope of
//! `1 / K`. Where a divisor is that huge, its cotangent travels apart from the others and multiplied
//! by a power of two, as far as the quotients that made it huge. Other cells are not touched.
//!
//! It enters only values whose every use leads to such a divisor. In `r / (1 + r)` two faint terms
//! cancel, and to save one of them alone would be worse than to lose both.

use super::Reverser;
use super::cotangents::Cotangents;
use super::kinks::Kinks;
use super::roots::may_be_root;
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary::*, Block, Inst, Op, Reduction, Unary::*, Value};
use rustc_hash::FxHashSet;

/// A divisor is huge above this, if its quotient is below the reciprocal.
const HUGE: f64 = 1e80;
/// A faint cotangent is multiplied by this twice. It is 2 to the power of 565, or about 1e170.
const LIFT: f64 = f64::from_bits((1023 + 565) << 52);
/// A number below this is still far from overflow after that.
const ROOM: f64 = 1e-60;

/// The faint cotangents of one block.
#[derive(Default)]
pub struct Faint {
    /// The values that may have one.
    carriers: FxHashSet<Value>,
    cotangents: Cotangents,
}

impl Faint {
    pub fn finish(self) {
        self.cotangents.finish();
    }
}

impl<'a> Reverser<'a> {
    pub fn faint(&self, block: &'a Block, kinks: &mut Kinks<'a>) -> Faint {
        let active = || block.insts.iter().filter(|inst| self.activity.inst(inst, self.phase));
        let mut carriers = FxHashSet::default();
        for inst in active() {
            let is_source = self.divisor(inst).is_some();
            if is_source || self.passes(inst) && inst.args.iter().any(|x| carriers.contains(x)) {
                carriers.insert(inst.outs[0]);
            }
        }
        for &value in active().rev().flat_map(|inst| &inst.outs) {
            let is_closed = |user: Option<(&Inst, usize)>| match user {
                Some((user, phase)) if !self.activity.inst(user, phase) => true,
                Some((user, phase)) if phase == self.phase => match self.flattened(user) {
                    Some(at) => user.args.iter().enumerate().all(|(i, &x)| i == at || x != value),
                    None => self.passes(user) && carriers.contains(&user.outs[0]),
                },
                _ => false,
            };
            if carriers.contains(&value) && !kinks.users(value).into_iter().all(is_closed) {
                carriers.remove(&value);
            }
        }
        // Some have just lost the only quotient behind them.
        for inst in active().filter(|inst| self.passes(inst)) {
            if !inst.args.iter().any(|x| carriers.contains(x)) {
                carriers.remove(&inst.outs[0]);
            }
        }
        Faint { carriers, cotangents: Cotangents::default() }
    }

    /// Comes before the instruction's own rule, and takes its faint cotangent to the arguments.
    pub fn pass_faint(&mut self, inst: &Inst, faint: &mut Faint) {
        let Some(&y) = inst.outs.first().filter(|y| faint.carriers.contains(y)) else { return };
        std::mem::swap(&mut self.cotangents, &mut faint.cotangents);
        let mut plain = Vec::new();
        if let Some((at, power)) = self.divisor(inst) {
            if let Some(g) = self.take(y) {
                let (drop, y) = (self.e.float(1.0 / LIFT), self.output(y));
                let inverse = self.e.binary(Div, drop, self.primal.of(inst.args[at]));
                let term = [y, drop, inverse].into_iter().fold(g, |g, x| self.times(g, x));
                plain.push((inst.args[at], self.times_number(term, power)));
                if at == 1 {
                    plain.push((
                        inst.args[0],
                        [inverse, drop].into_iter().fold(g, |g, x| self.times(g, x)),
                    ));
                }
            }
        } else {
            if may_be_root(inst, self.e)
                && let Some(g) = self.take(y)
            {
                // At a kink a faint cotangent counts as zero, as it does unlifted.
                let is_smooth = self.e.with_number(NotEqual, self.primal.of(inst.args[0]), 0.0);
                let value = self.e.only_where(is_smooth, g.value);
                self.add(y, g.on(value));
            }
            self.rule(inst, Default::default(), None);
            for &x in inst.args.iter().filter(|x| !faint.carriers.contains(x)) {
                let term = self.take(x);
                let lower = |g| (0..2).fold(g, |g, _| self.times_number(g, 1.0 / LIFT));
                plain.extend(term.map(lower).map(|term| (x, term)));
            }
        }
        std::mem::swap(&mut self.cotangents, &mut faint.cotangents);
        plain.into_iter().for_each(|(x, term)| self.add(x, term));
    }

    /// Takes the cells in which an argument is huge out of its term, and gives them a faint one.
    pub fn split_faint(
        &mut self,
        inst: &Inst,
        at: usize,
        g: Scaled,
        term: Scaled,
        faint: Option<&mut Faint>,
    ) -> Scaled {
        let faint = faint.filter(|faint| faint.carriers.contains(&inst.args[at]));
        let Some(faint) = faint.filter(|_| self.flattened(inst) == Some(at)) else { return term };
        let (x, lift, zero) =
            (self.primal.of(inst.args[at]), self.e.float(LIFT), self.e.float(0.0));
        // The slope is `power * y / x`. For a huge `x`, that of `arctan` is `1 / x / x`.
        let (power, y) = match self.divisor(inst) {
            Some((_, power)) => (power, self.output(inst.outs[0])),
            None => (1.0, self.e.reciprocal(x)),
        };
        let [size, result] = [x, y].map(|x| self.e.unary(Abs, x));
        let huge = self.e.float(HUGE);
        let is_huge = self.e.binary(Less, huge, size);
        let is_tiny = self.e.with_number(Less, result, 1.0 / HUGE);
        // On its way, a faint cotangent may grow to this share.
        let share = self.times(g, y);
        let size = self.e.unary(Abs, share.value);
        let has_room = self.e.with_number(Less, size, ROOM / share.by.abs());
        let cells = self.e.binary(And, is_huge, is_tiny);
        let cells = self.e.binary(And, cells, has_room);
        let [lifted, inverse] = [self.e.binary(Mul, y, lift), self.e.binary(Div, lift, x)];
        let slope = self.e.binary(Mul, lifted, inverse);
        let slope = self.e.only_where(cells, slope);
        let own = self.times(g, slope);
        let own = self.times_number(own, power);
        std::mem::swap(&mut self.cotangents, &mut faint.cotangents);
        self.add(inst.args[at], own);
        std::mem::swap(&mut self.cotangents, &mut faint.cotangents);
        term.on(self.e.select(cells, zero, term.value))
    }

    /// The position of an active argument that is raised to a negative power, and that power.
    fn divisor(&self, inst: &Inst) -> Option<(usize, f64)> {
        let (at, power) = match inst.op {
            Op::Binary(Div) => (1, -1.0),
            Op::Binary(Pow) => (0, self.e.literal(inst.args[1]).filter(|&power| power < 0.0)?),
            _ => return None,
        };
        let is_plain = at == 1 || !self.activity.value(inst.args[1]);
        (is_plain && self.activity.value(inst.args[at])).then_some((at, power))
    }

    /// The position of an argument for which the slope is faint if that argument is huge.
    fn flattened(&self, inst: &Inst) -> Option<usize> {
        self.divisor(inst).map(|(at, _)| at).or((inst.op == Op::Unary(Atan)).then_some(0))
    }

    /// Whether the operation's own rule serves for a faint cotangent.
    fn passes(&self, inst: &Inst) -> bool {
        match inst.op {
            Op::Unary(Cast | Neg | Abs | Sqrt | Cbrt) => true,
            Op::Binary(Add | Sub | Mul | Min | Max) | Op::Select => true,
            Op::Binary(Div | Pow) => self.divisor(inst).is_none(),
            Op::Broadcast | Op::Reshape | Op::Transpose { .. } | Op::Window { .. } => true,
            Op::Slice(_) | Op::Update { .. } | Op::Gather { .. } | Op::Scatter { .. } => true,
            Op::Reduce { kind, .. } => kind != Reduction::Product,
            _ => matches!(inst.op, Op::Cumsum { .. }),
        }
    }
}
