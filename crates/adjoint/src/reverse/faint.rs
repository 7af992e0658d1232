//! Carries a cotangent that is too faint for a float, from one quotient back to another.
//!
//! In `1 / (1 + K / x)` at `x = 1e-200`, the sum's cotangent is 1e-400 on its way to a slope of
//! `1 / K`. Where a divisor is that huge, its cotangent travels apart from the others and multiplied
//! by a power of two, as far as the quotients or exponentials that made it huge.
//! Other cells are not touched.
//!
//! Branches and loops carry it as a second cotangent. A message has room for only one number for
//! each cell, so the two are packed into that.
//!
//! Where it cannot be carried, a number above 1e150 is marked as an [infinity](super::infinities) is.

use super::Reverser;
use super::roots::may_be_root;
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary::*, Inst, Op, Unary::*, Value};

/// A divisor is huge above this, if its quotient is below the reciprocal.
pub const HUGE: f64 = 1e80;
/// A faint cotangent is multiplied by this twice. It is 2 to the power of 565, or about 1e170.
const LIFT: f64 = f64::from_bits((1023 + 565) << 52);
/// A number below this is still far from overflow after that.
const ROOM: f64 = 1e-60;
/// The packed cotangent of a huge number is multiplied by that number and by this, about 1e150.
const PACKED: f64 = f64::from_bits((1023 + 500) << 52);
/// What that lacks of a faint cotangent's factor.
const REST: f64 = LIFT / PACKED * LIFT;

/// A number overflows if it is multiplied by this, from about 1e150.
const TOO_HUGE: f64 = f64::MAX / 1e150;

/// Which of a value's cotangents is meant. The true one is their sum, without the lift.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Lane {
    #[default]
    Plain,
    Faint,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Plain, Self::Faint];
}

pub type Slot = (Value, Lane);

impl Reverser<'_> {
    /// Whether a value may have a faint cotangent.
    fn is_carrier(&self, value: Value) -> bool {
        self.activity.is_careful(self.phase) && self.activity.needs_faint(value)
    }

    /// The cotangents that these values may have.
    pub fn slots(&self, values: &[Value]) -> Vec<Slot> {
        let all = Lane::ALL.into_iter().flat_map(|lane| values.iter().map(move |&x| (x, lane)));
        all.filter(|&(x, lane)| lane == Lane::Plain || self.is_carrier(x)).collect()
    }

    /// A value that has no faint cotangent gets such a term in its plain one.
    pub fn add_to(&mut self, (value, lane): Slot, term: Scaled) {
        if lane == Lane::Faint && !self.is_carrier(value) {
            self.lose(value, term);
            let term = self.lowered(term);
            return self.add(value, term);
        }
        self.in_lane(lane, |this| this.add(value, term));
    }

    pub fn take_from(&mut self, (value, lane): Slot) -> Option<Scaled> {
        self.in_lane(lane, |this| this.take(value))
    }

    pub fn take_plain_from(&mut self, (value, lane): Slot) -> Option<Value> {
        self.in_lane(lane, |this| this.take_plain(value))
    }

    /// Does some work with one lane's cotangents in the place of the plain ones.
    fn in_lane<T>(&mut self, lane: Lane, work: impl FnOnce(&mut Self) -> T) -> T {
        let earlier = self.cotangents.enter(lane);
        let result = work(self);
        self.cotangents.enter(earlier);
        result
    }

    fn lowered(&mut self, faint: Scaled) -> Scaled {
        (0..2).fold(faint, |g, _| self.times_number(g, 1.0 / LIFT))
    }

    /// Notes a faint cotangent for a value that cannot carry it.
    fn lose(&mut self, value: Value, faint: Scaled) {
        if self.activity.may_be_huge(value) && !self.is_carrier(value) {
            self.cotangents.lost.push((value, faint.value));
        }
    }

    /// Gives those values NaN where they are too huge to do without it. They must have been replayed.
    pub fn mark_lost(&mut self) {
        for (value, faint) in std::mem::take(&mut self.cotangents.lost) {
            let zero_or_nan = self.nan_if_too_huge(value);
            let marks = self.e.binary(Scale, faint, zero_or_nan);
            self.add(value, marks.into());
        }
    }

    /// NaN where an argument is so huge that its cotangent is lost, or infinite, and zero elsewhere.
    pub fn nan_if_lost(&mut self, inst: &Inst, at: usize) -> Value {
        let (activity, arg, x) = (self.activity, inst.args[at], self.primal.of(inst.args[at]));
        let is_flattened = activity.flattened(inst, self.e) == Some(at);
        let is_quotient = matches!((&inst.op, at), (Op::Binary(Div), 1) | (Op::Binary(Pow), 0));
        let can_lose = match inst.op {
            _ if is_flattened => !self.is_carrier(arg),
            Op::Binary(Atan2) | Op::Tridiagonal { .. } => true,
            _ => is_quotient,
        };
        if !can_lose || !activity.may_be_huge(arg) {
            return self.e.binary(Sub, x, x);
        }
        let marks = self.nan_if_too_huge(arg);
        if !is_quotient || is_flattened && activity.follows_quotient(arg) {
            return marks;
        }
        // Nothing is lost in the sigmoid `e / (1 + e)`, or if a power turns out to be positive.
        let result = self.e.unary(Abs, self.primal.of(inst.outs[0]));
        let is_tiny = self.e.with_number(Less, result, 1.0 / HUGE);
        let if_infinite = self.e.binary(Sub, x, x);
        self.e.select(is_tiny, marks, if_infinite)
    }

    /// Zero in the other cells.
    fn nan_if_too_huge(&mut self, value: Value) -> Value {
        let scaled = self.e.with_number(Mul, self.primal.of(value), TOO_HUGE);
        self.e.binary(Sub, scaled, scaled)
    }

    /// Removes both cotangents of a value that came from other ranks, and makes one array of them.
    /// Both ends know the value, so that can set the unit of each cell.
    pub fn take_packed(&mut self, value: Value) -> Value {
        let plain = self.take_or_zeros(value);
        if !self.is_carrier(value) {
            return plain;
        }
        let faint = self.take_from((value, Lane::Faint));
        let (faint, x) = (self.or_zeros(faint, value), self.primal.of(value));
        let (share, unit) =
            (self.e.binary(Scale, plain, x), self.e.with_number(Mul, x, 1.0 / REST));
        let parts = [self.e.with_number(Mul, share, PACKED), self.e.binary(Scale, faint, unit)];
        let packed = self.e.binary(Add, parts[0], parts[1]);
        let lowered = self.lowered(faint.into());
        let lowered = self.plain(lowered);
        let (is_packed, usual) = (self.is_packed(x), self.e.binary(Add, plain, lowered));
        self.e.select(is_packed, packed, usual)
    }

    /// The two cotangents that were packed for the numbers `x`.
    pub fn unpack(&mut self, packed: Value, x: Value) -> [(Lane, Value); 2] {
        let (is_packed, size) = (self.is_packed(x), self.e.unary(Abs, packed));
        let has_room = self.e.with_number(Less, size, ROOM * PACKED);
        let is_faint = self.e.binary(And, is_packed, has_room);
        let (rest, zero) = (self.e.float(REST), self.e.float(0.0));
        let unit = self.e.binary(Div, rest, x);
        let faint = self.e.binary(Scale, packed, unit);
        let share = self.e.with_number(Mul, packed, 1.0 / PACKED);
        let plain = self.e.binary(Div, share, x);
        let plain = self.e.select(is_packed, plain, packed);
        let plain = self.e.select(is_faint, zero, plain);
        [(Lane::Plain, plain), (Lane::Faint, self.e.only_where(is_faint, faint))]
    }

    fn is_packed(&mut self, x: Value) -> Value {
        let (size, huge) = (self.e.unary(Abs, x), self.e.float(HUGE));
        let (is_huge, is_finite) = (self.e.binary(Less, huge, size), self.is_finite(x));
        self.e.binary(And, is_huge, is_finite)
    }

    /// Comes before the instruction's own rule, and takes its faint cotangent to the arguments.
    pub fn pass_faint(&mut self, inst: &Inst) {
        let activity = self.activity;
        let Some(&y) = inst.outs.first().filter(|&&y| self.is_carrier(y)) else { return };
        self.cotangents.enter(Lane::Faint);
        let mut plain = Vec::new();
        if let Some((at, power)) = activity.divisor(inst, self.e) {
            if let Some(g) = self.take(y) {
                let (drop, y) = (self.e.float(1.0 / LIFT), self.output(y));
                let inverse = self.e.binary(Div, drop, self.primal.of(inst.args[at]));
                let term = [y, drop, inverse].into_iter().fold(g, |g, x| self.times(g, x));
                plain.push((inst.args[at], self.times_number(term, power)));
                if at == 1 {
                    let (x, term) = (
                        inst.args[0],
                        [inverse, drop].into_iter().fold(g, |g, x| self.times(g, x)),
                    );
                    plain.push((x, term));
                    self.lose(x, g);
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
            self.rule(inst, Default::default());
            for &x in inst.args.iter().filter(|&&x| !activity.needs_faint(x)) {
                let Some(term) = self.take(x) else { continue };
                plain.push((x, self.lowered(term)));
                self.lose(x, term);
            }
        }
        self.cotangents.enter(Lane::Plain);
        plain.into_iter().for_each(|(x, term)| self.add(x, term));
    }

    /// Takes the cells in which an argument is huge out of its term, and gives them a faint one.
    pub fn split_faint(&mut self, inst: &Inst, at: usize, g: Scaled, term: Scaled) -> Scaled {
        let is_divisor = self.activity.flattened(inst, self.e) == Some(at);
        if !is_divisor || !self.is_carrier(inst.args[at]) {
            return term;
        }
        let (x, lift, zero) =
            (self.primal.of(inst.args[at]), self.e.float(LIFT), self.e.float(0.0));
        // The slope is `power * y / x`. For a huge `x`, that of `arctan` is `1 / x / x`.
        let (power, y) = match self.activity.divisor(inst, self.e) {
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
        self.add_to((inst.args[at], Lane::Faint), own);
        term.on(self.e.select(cells, zero, term.value))
    }
}
