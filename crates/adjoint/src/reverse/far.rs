//! Takes the slope of a [square](super::squares) to a root of zero in another step, branch or rank.
//!
//! If `c` is `sqrt(h)` at 0, the square of its change is the change of `h`. So the cotangent of that
//! square travels back in a lane of its own, and counts only at such a root. Where several roots may
//! have been added up it becomes NaN, since the square of their sum has no slope.

use super::Reverser;
use super::control::Carried;
use super::faint::Lane;
use super::roots::may_be_root;
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Role, Unary::*, Value};

/// A message has one number for each cell. Where it has no cotangent, it holds that of the square
/// times this, about 1e250, and is known by being above `LEAST`. `MOST` stands for NaN, and is known
/// by its digits beside any value.
const LIFT: f64 = f64::from_bits((1023 + 830) << 52);
const LEAST: f64 = 1e150;
const MOST: f64 = std::f64::consts::SQRT_2 * 1.2345e300;
/// A value that is not zero, nor within this factor of 1, may need such numbers for its own cotangent.
const ORDINARY: f64 = 1e30;

impl Reverser<'_> {
    /// Comes before the instruction's own rule.
    pub fn pass_square(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        let Some(mut g) = outs.first().and_then(|&y| self.take_from((y, Lane::Square))) else {
            return;
        };
        let y = outs[0];
        if may_be_root(inst, self.e) && !crate::activity::is_logarithm(op) {
            g = self.end_at_root(inst, g);
        }
        let steep = args.iter().filter(|&&x| self.activity.roots.carriers.reached(x)).count();
        let mixes = match op {
            Op::Binary(_) | Op::Update { add: true, .. } => steep > 1,
            Op::Reduce { .. } | Op::Total => {
                self.e.tables[args[0]].elements() > self.e.tables[y].elements()
            }
            _ => matches!(
                op,
                Op::Cumsum { .. }
                    | Op::Tridiagonal { .. }
                    | Op::Scatter { add: true, .. }
                    | Op::Spread { .. }
            ),
        };
        // With the rule's own, that makes the square of the slope.
        let terms = match *op {
            _ if mixes => vec![self.unknown(g)],
            Op::Unary(Abs) => return self.add_to((args[0], Lane::Square), g),
            Op::Unary(f) => vec![self.unary(f, args[0], y, g)],
            Op::Binary(Min | Max) => vec![g],
            Op::Binary(f) => self.binary(f, [args[0], args[1]], y, g).into(),
            _ => vec![g],
        };
        let at = if self.activity.roots.carriers.reached(args[0]) { 0 } else { terms.len() - 1 };
        self.add_to((y, Lane::Square), terms[at]);
        self.in_lane(Lane::Square, |this| this.rule(inst, Default::default()));
    }

    /// A rule may add up any cells, so it only shows which of them lead to a square. A result that has
    /// a `plain` cotangent leads to the root by that, so a solver mostly has nothing to do here.
    pub fn pass_squares_by_rule(&mut self, inst: &Inst, rule: &Block, plain: &[Value]) {
        if matches!(inst.op, Op::Custom { role: Role::Test | Role::Series, .. }) {
            for (&x, &y) in inst.args.iter().zip(&inst.outs) {
                let square = self.take_from((y, Lane::Square));
                square.into_iter().for_each(|g| self.add_to((x, Lane::Square), g));
            }
        } else if self.activity.rule_carries_roots(inst) {
            let mut seeds = plain.to_vec();
            for (seed, &y) in seeds.iter_mut().zip(&inst.outs) {
                if self.e.tables[y].dtype == DType::Float {
                    let square = self.take_square(y);
                    *seed = self.only_squared(*seed, square);
                }
            }
            for (x, reach) in self.by_rule(inst, rule, &seeds) {
                let marks = self.unknown(reach.into());
                self.add_to((x, Lane::Square), marks);
            }
        }
    }

    /// A fixed point is reversed only while it has a plain cotangent, which may be too few turns to
    /// take a square to a distant root. So it is reversed once more, with ones in that place.
    pub fn pass_squares_by_turns(
        &mut self,
        carried: &[Carried],
        after: &[Value],
        reverse: impl Fn(&mut Self, &[Value]) -> Vec<Value>,
    ) {
        let each = || carried.iter().zip(after);
        let seeds = Vec::from_iter(each().map(|(item, &own)| {
            let is_square = |x: &Carried| (x.param, x.lane) == (item.param, Lane::Square);
            match (item.lane, each().find(|(x, _)| is_square(x) && x.param != x.last)) {
                (Lane::Plain, Some((_, &square))) => self.only_squared(own, square),
                (Lane::Square, Some(_)) => self.unknown(own.into()).value,
                _ => self.or_zeros(None, item.param),
            }
        }));
        for (item, found) in carried.iter().zip(reverse(self, &seeds)) {
            let marks = self.e.binary(Sub, found, found);
            self.add_to((item.first, item.lane), marks.into());
        }
    }

    /// One where a square's is the only cotangent.
    fn only_squared(&mut self, plain: Value, square: Value) -> Value {
        let is_squared = self.e.with_number(NotEqual, square, 0.0);
        let is_hidden = self.e.with_number(Equal, plain, 0.0);
        let cells = self.e.binary(And, is_squared, is_hidden);
        self.e.cast(cells, DType::Float)
    }

    pub fn take_square(&mut self, x: Value) -> Value {
        self.in_lane(Lane::Square, |this| this.take_or_zeros(x))
    }

    /// NaN, where the term is not zero.
    pub fn unknown(&mut self, term: Scaled) -> Scaled {
        self.e.with_number(Scale, term.value, f64::NAN).into()
    }

    /// Gives what goes on, from the cells in which the root is not zero.
    fn end_at_root(&mut self, inst: &Inst, g: Scaled) -> Scaled {
        let (x, g) = (inst.args[0], self.plain(g));
        let is_zero = self.e.with_number(Equal, self.primal.of(x), 0.0);
        // Unlike NaN, an infinity is dropped by a speed whose squares have underflowed.
        let mut slope = self.e.unary(Abs, g);
        let (is_number, endless) = (self.is_finite(g), self.e.float(f64::INFINITY));
        slope = match inst.op {
            Op::Unary(Sqrt) => g,
            Op::Binary(Pow) => {
                let is_low = self.e.with_number(LessEqual, self.primal.of(inst.args[1]), 0.5);
                let steep = self.e.binary(Scale, slope, endless);
                self.e.only_where(is_low, steep)
            }
            _ => self.e.binary(Scale, slope, endless),
        };
        let slope = self.e.select(is_number, slope, endless);
        let (slope, zero) = (self.e.only_where(is_zero, slope), self.e.float(0.0));
        self.add(x, slope.into());
        self.e.select(is_zero, zero, g).into()
    }

    /// What a receive sends back, from its other cotangents.
    pub fn with_square(&mut self, inst: &Inst, cotangent: Value) -> Value {
        if !self.activity.carries_roots(&inst.op, self.phase) {
            return cotangent;
        }
        let (x, square) = (inst.outs[0], self.take_square(inst.outs[0]));
        let (lifted, most) = (self.e.with_number(Mul, square, LIFT), self.e.float(MOST));
        let (fits, has_room) = (self.is_below(lifted, MOST), self.has_room(x));
        let is_none = self.is_below(lifted, LEAST);
        let may_stay = self.e.binary(Or, has_room, is_none);
        let fits = self.e.binary(And, fits, may_stay);
        let lifted = self.e.select(fits, lifted, most);
        let [is_sent, would_mislead] = [lifted, cotangent].map(|g| self.holds_square(g, x));
        let is_free = self.e.with_number(Equal, cotangent, 0.0);
        let (is_sent, endless) =
            (self.e.binary(And, is_free, is_sent), self.e.float(f64::INFINITY));
        let cotangent = self.e.select(would_mislead, endless, cotangent);
        self.e.select(is_sent, lifted, cotangent)
    }

    /// The other cotangents, from what has come back to a send.
    pub fn without_square(&mut self, inst: &Inst, received: Value) -> Value {
        let x = inst.args[0];
        if !self.activity.carries_roots(&inst.op, self.phase) || !self.activity.value(x) {
            return received;
        }
        let (cells, fits) = (self.holds_square(received, x), self.is_below(received, MOST));
        let (square, nan) = (self.e.with_number(Mul, received, 1.0 / LIFT), self.e.float(f64::NAN));
        let square = self.e.select(fits, square, nan);
        let (square, zero) = (self.e.only_where(cells, square), self.e.float(0.0));
        self.add_to((x, Lane::Square), square.into());
        self.e.select(cells, zero, received)
    }

    /// A loose sum has no room for it. A total of roots that is zero fails the job at once.
    pub fn give_up_square(&mut self, total: Value) {
        if let Some(g) = self.take_from((total, Lane::Square))
            && !self.activity.roots.mixed.reached(total)
        {
            let is_zero = self.e.with_number(Equal, self.primal.of(total), 0.0);
            let g = self.e.only_where(is_zero, g.value);
            let marks = self.unknown(g.into());
            self.add(total, marks);
        }
    }

    fn holds_square(&mut self, message: Value, x: Value) -> Value {
        let (is_small, is_finite) = (self.is_below(message, LEAST), self.is_finite(message));
        // Of two truths, `a < b` is "not a, but b".
        let is_lifted = self.e.binary(Less, is_small, is_finite);
        let (has_room, is_mark) = (self.has_room(x), self.e.with_number(Equal, message, MOST));
        let is_lifted = self.e.binary(And, has_room, is_lifted);
        self.e.binary(Or, is_lifted, is_mark)
    }

    fn has_room(&mut self, x: Value) -> Value {
        let is_zero = self.e.with_number(Equal, self.primal.of(x), 0.0);
        let [is_tiny, is_bounded] =
            [1.0 / ORDINARY, ORDINARY].map(|limit| self.is_below(self.primal.of(x), limit));
        let is_ordinary = self.e.binary(Less, is_tiny, is_bounded);
        self.e.binary(Or, is_zero, is_ordinary)
    }

    fn is_below(&mut self, x: Value, limit: f64) -> Value {
        let size = self.e.unary(Abs, x);
        self.e.with_number(Less, size, limit)
    }
}
