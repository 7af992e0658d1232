//! Functions of single elements.

use super::Handle;
use crate::error::fail;
use crate::trace::{emit, emit_as};
use crate::{Traced, constant, insist};
use ebbtide_ir::{Binary, DType, Op, Type, Unary};
use std::f64::consts::{E, LN_2, LN_10};

/// NumPy's `where`. The side that is not chosen cannot spoil a value or a gradient.
#[track_caller]
pub fn select(condition: impl Into<Traced>, a: impl Into<Traced>, b: impl Into<Traced>) -> Traced {
    let (condition, a, b) = (condition.into(), a.into(), b.into());
    match condition.0 {
        Handle::Number(truth, DType::Bool) if a.ty() == b.ty() => [b, a][truth as usize],
        _ => emit(Op::Select, &[condition, a, b]),
    }
}

macro_rules! unary {
    ($($name:ident $op:ident),+) => {$(
        #[track_caller]
        pub fn $name(self) -> Traced {
            self.unary(Unary::$op)
        }
    )+};
}

macro_rules! binary {
    ($($name:ident $op:ident),+) => {$(
        #[track_caller]
        pub fn $name(self, other: impl Into<Traced>) -> Traced {
            self.binary(Binary::$op, other)
        }
    )+};
}

/// Functions that are written in terms of the IR's own.
macro_rules! derived {
    ($($name:ident($x:ident $(, $other:ident)*) => $formula:expr;)+) => {$(
        #[track_caller]
        pub fn $name(self $(, $other: impl Into<Traced>)*) -> Traced {
            let $x = self;
            $(let $other: Traced = $other.into();)*
            $formula
        }
    )+};
}

impl Traced {
    #[track_caller]
    pub fn unary(self, f: Unary) -> Traced {
        match (f, self.0) {
            (Unary::Not, Handle::Number(truth, DType::Bool)) => (truth == 0.0).into(),
            _ => emit(Op::Unary(f), &[self]),
        }
    }

    #[track_caller]
    pub fn binary(self, f: Binary, other: impl Into<Traced>) -> Traced {
        let other = other.into();
        match fold(f, self.0, other.0) {
            Some(known) => known,
            None => emit(Op::Binary(f), &[self, other]),
        }
    }

    /// As NumPy's `astype`: floats are cut towards zero, and any number but zero is true.
    #[track_caller]
    pub fn cast(self, dtype: DType) -> Traced {
        let cast = Op::Unary(Unary::Cast);
        match (self.dtype(), dtype, self.known()) {
            (from, to, _) if from == to => self,
            (_, DType::Bool, _) => self.ne(0),
            (_, DType::Int, Some(number)) => constant(dtype, &[], &[number.trunc()]),
            (_, DType::Float, Some(number)) => number.into(),
            (DType::Float, ..) => emit_as(cast, &[self.trunc()], &Type::scalar(dtype)),
            _ => emit_as(cast, &[self], &Type::scalar(dtype)),
        }
    }

    /// The same values, with no derivative.
    #[track_caller]
    pub fn stop_gradient(self) -> Traced {
        emit(Op::StopGradient, &[self])
    }

    /// Small whole powers become products, and the power 0.5 a square root.
    #[track_caller]
    pub fn pow(self, exponent: impl Into<Traced>) -> Traced {
        let exponent = exponent.into();
        let dtype = self.dtype().join(exponent.dtype()).join(DType::Int);
        let x = self.cast(dtype);
        if dtype == DType::Int {
            const NEGATIVE: &str =
                "an integer cannot have a negative integer power: make it a float";
            match exponent.known() {
                Some(n) if n < 0.0 => fail!(Bounds, "{NEGATIVE}"),
                Some(_) => {}
                None => insist(exponent.ge(0), NEGATIVE),
            }
        }
        match exponent.known() {
            Some(0.5) => x.sqrt(),
            Some(1.0) => x,
            Some(2.0) => x * x,
            Some(3.0) => x * x * x,
            Some(4.0) => x.pow(2).pow(2),
            Some(n @ (-2.0 | -1.0)) => 1.0 / x.pow(-n),
            _ if dtype == DType::Int => x.binary(Binary::Pow, exponent).round().cast(dtype),
            _ => x.binary(Binary::Pow, exponent),
        }
    }

    unary!(abs Abs, sign Sign, floor Floor, ceil Ceil, trunc Trunc, round Round, sqrt Sqrt);
    unary!(cbrt Cbrt, exp Exp, expm1 Expm1, log Log, log1p Log1p);
    unary!(sin Sin, cos Cos, tanh Tanh, arctan Atan, erf Erf, erfc Erfc, logistic Logistic);
    binary!(minimum Min, maximum Max, arctan2 Atan2);
    binary!(lt Less, le LessEqual, eq Equal, ne NotEqual);

    derived! {
        gt(x, y) => y.lt(x);
        ge(x, y) => y.le(x);
        isnan(x) => x.ne(x);
        isinf(x) => x.abs().eq(f64::INFINITY);
        isfinite(x) => x.abs().lt(f64::INFINITY);
        clip(x, low, high) => high.minimum(low.maximum(x));
        floor_divide(x, y) => {
            let remainder = x % y;
            let quotient = ((x - remainder) / y).typed_like(remainder).round();
            if remainder.dtype() != DType::Float || y.known().is_some_and(f64::is_normal) {
                return quotient.cast(remainder.dtype());
            }
            let beside_infinity = select(x.isfinite() & remainder.isinf(), -1.0, quotient);
            select(y.eq(0), (x / y).typed_like(remainder).stop_gradient(), beside_infinity)
        };
        hypot(x, y) => {
            // A power of two keeps the squares in range, and changes no bit of the rest.
            let size = x.stop_gradient().abs() + y.stop_gradient().abs();
            let (is_huge, is_tiny) = (size.gt(HUGE), size.lt(1.0 / HUGE) & size.gt(0));
            let scale = |by: f64| select(is_huge, 1.0 / by, select(is_tiny, by, 1.0));
            let (up, down) = (scale(2f64.powi(600)), scale(2f64.powi(-600)));
            let length = ((x * up).pow(2) + (y * up).pow(2)).sqrt() * down;
            select((x.isinf() | y.isinf()) & size.isnan(), f64::INFINITY, length)
        };
        xor(x, y) => (x | y) & !(x & y);
        fmin(x, y) => select(x.isnan(), y, select(y.isnan(), x, x.minimum(y)));
        fmax(x, y) => select(x.isnan(), y, select(y.isnan(), x, x.maximum(y)));
        signbit(x) => x.lt(0) | (1.0 / x.stop_gradient()).lt(0);
        copysign(x, y) => select(x.signbit().eq(y.signbit()), x, -x).cast(DType::Float);
        heaviside(x, at_zero) => select(x.eq(0), at_zero, select(x.isnan(), f64::NAN, x.gt(0)));
        logaddexp(x, y) => {
            // No `max` or `abs`, whose kinks would cancel but be counted.
            let (low, high) = (select(x.lt(y), x, y), select(x.lt(y), y, x));
            high + select(high.isinf() & !low.isnan(), 0.0, (low - high).exp().log1p())
        };
        exp2(x) => Traced::from(2.0).pow(x);
        log2(x) => exact_at_powers(x, 2.0, x.log() / LN_2);
        log10(x) => exact_at_powers(x, 10.0, x.log() / LN_10);
        tan(x) => x.sin() / x.cos();
        sinh(x) => {
            let (shift, factor) = short_of_overflow(x);
            factor * ((x - shift).expm1() - (shift - x).expm1())
        };
        cosh(x) => {
            let (shift, factor) = short_of_overflow(x);
            factor * ((x - shift).exp() + (shift - x).exp())
        };
        arcsin(x) => x.arctan2(((1.0 - x) * (1.0 + x)).sqrt());
        arccos(x) => ((1.0 - x) * (1.0 + x)).sqrt().arctan2(x);
        arcsinh(x) => {
            // Worked out for the positive side, where nothing cancels. `abs` would put a kink at 0.
            let sign = select(x.lt(0), -1.0, 1.0);
            let near = (sign * x + x * x / (1.0 + (1.0 + x * x).sqrt())).log1p();
            sign * select((sign * x).gt(HUGE), (sign * x).log() + LN_2, near)
        };
        arccosh(x) => {
            let near = (x - 1.0 + (x - 1.0).sqrt() * (x + 1.0).sqrt()).log1p();
            select(x.gt(HUGE), x.log() + LN_2, near)
        };
        arctanh(x) => 0.5 * (x.log1p() - (-x).log1p());
    }
}

/// Past this, a square comes near to overflowing.
const HUGE: f64 = 1e150;

/// Makes a logarithm whole at the powers of its base, where `floor` would show the last bit.
#[track_caller]
fn exact_at_powers(x: Traced, base: f64, logarithm: Traced) -> Traced {
    let rough = logarithm.stop_gradient();
    let whole = rough.round();
    let is_power = whole.isfinite() & Traced::from(base).pow(whole).eq(x);
    logarithm + select(is_power, whole - rough, 0.0)
}

/// `exp(x)` overflows before half of it does. Gives how far to move `x` towards zero, and the
/// factor that then takes the place of that half.
#[track_caller]
fn short_of_overflow(x: Traced) -> (Traced, Traced) {
    let shift = select(x.gt(700), 1.0, select(x.lt(-700), -1.0, 0.0));
    (shift, select(shift.eq(0), 0.5, 0.5 * E))
}

/// Does whole-number arithmetic while tracing, so that peers and tags made from ranks stay known.
fn fold(f: Binary, a: Handle, b: Handle) -> Option<Traced> {
    use DType::{Bool, Int};
    let (Handle::Number(a, a_type), Handle::Number(b, b_type)) = (a, b) else { return None };
    let whole = |x: f64| Int.holds(x).then_some(Traced(Handle::Number(x + 0.0, Int)));
    match (f, a_type.join(b_type)) {
        (Binary::Add, Int) => whole(a + b),
        (Binary::Sub, Int) => whole(a - b),
        (Binary::Mul, Int) => whole(a * b),
        (Binary::Mod, Int) if b > 0.0 => whole(a.rem_euclid(b)),
        (Binary::Less, _) => Some((a < b).into()),
        (Binary::LessEqual, _) => Some((a <= b).into()),
        (Binary::Equal, _) => Some((a == b).into()),
        (Binary::NotEqual, _) => Some((a != b).into()),
        (Binary::And, Bool) => Some((a * b > 0.0).into()),
        (Binary::Or, Bool) => Some((a + b > 0.0).into()),
        _ => None,
    }
}
