// Elementary functions that give the same bits on every processor and at every vector width.
//
// Kernels include this text, so it uses only `core` and cannot panic. Every `if` chooses between
// values that are already computed, which lets a loop over lanes vectorise. The exceptions are
// `sin`, `cos`, `modulo` and `mul_add`, whose rare hard cases need a real branch: their `_lanes`
// forms take that branch once for a whole vector. They index their lanes, since a kernel would call
// `zip` out of line.
//
// The polynomials interpolate each function's series at Chebyshev points of the stated interval.

use core::f64::consts::{FRAC_1_SQRT_2, FRAC_2_PI, FRAC_PI_2, FRAC_PI_4, LOG2_E};
// After a long computation, an `if` would become a branch round it, and the lanes would part.
use core::hint::select_unpredictable as pick;

/// From here on, every `f64` is whole.
const WHOLE: f64 = two_to(52);
/// Adding this rounds a number below 2^51 to a whole one, and leaves it in the low bits.
const ROUNDER: f64 = 1.5 * WHOLE;
/// ln 2 in two parts. The first has 40 bits, so its product with any exponent is exact.
const LN_2_PARTS: (f64, f64) = (0.6931471805601177, -1.7239444525614835e-13);
/// What `FRAC_PI_2` leaves out.
const FRAC_PI_2_TAIL: f64 = 6.123233995736766e-17;

#[inline(always)]
pub fn sign(x: f64) -> f64 {
    let unit = if x == 0.0 { 0.0 } else { 1f64.copysign(x) };
    if x.is_nan() { x } else { unit }
}

/// Ties go to even.
#[inline(always)]
pub fn round(x: f64) -> f64 {
    let rounded = ((x.abs() + WHOLE) - WHOLE).copysign(x);
    if x.abs() < WHOLE { rounded } else { x }
}

#[inline(always)]
pub fn floor(x: f64) -> f64 {
    let nearest = round(x);
    nearest - if nearest > x { 1.0 } else { 0.0 }
}

#[inline(always)]
pub fn ceil(x: f64) -> f64 {
    -floor(-x)
}

#[inline(always)]
pub fn trunc(x: f64) -> f64 {
    floor(x.abs()).copysign(x)
}

#[inline(always)]
pub fn exp(x: f64) -> f64 {
    exp_of_sum(x, 0.0)
}

#[inline(always)]
pub fn expm1(x: f64) -> f64 {
    let (k, r, tail) = exp_parts(clamp(x, -40.0, 710.0), 0.0);
    // Half of 2^k (1 + r + tail) - 1, since 2^k itself may overflow.
    let half = exp2_whole(k - 1.0);
    let (sum, error) = ordered_sum(half - 0.5, half * r);
    let y = 2.0 * (sum + (error + half * tail));
    if x.abs() < two_to(-54) { x } else { y }
}

#[inline(always)]
pub fn tanh(x: f64) -> f64 {
    let grown = expm1(2.0 * clamp(x.abs(), 0.0, 20.0));
    let (divisor, error) = sum(grown, 2.0);
    let y = grown / divisor;
    (y - y * error * (0.5 - 0.5 * y)).copysign(x)
}

#[inline(always)]
pub fn logistic(x: f64) -> f64 {
    let decay = exp(-x.abs());
    pick(x < 0.0, decay, 1.0) / (1.0 + decay)
}

#[inline(always)]
pub fn erf(x: f64) -> f64 {
    // erf(x) / x - 1, for x² from 0 to 1.
    let series = [
        0.1283791670955126,
        -0.3761263890318375,
        0.11283791670954879,
        -0.026866170645076792,
        0.0052239776248180145,
        -0.000854832698083379,
        0.0001205533111164271,
        -1.4925595266831182e-05,
        1.6461000484121368e-06,
        -1.6350312701054695e-07,
        1.4659775274047436e-08,
        -1.1372848856791674e-09,
        5.957176147748911e-11,
    ];
    pick(x.abs() < 1.0, x + x * polynomial(x * x, series), (1.0 - erfc(x.abs())).copysign(x))
}

#[inline(always)]
pub fn erfc(x: f64) -> f64 {
    let a = clamp(x.abs(), 0.0, 28.0);
    // (1 + 2a) exp(a²) erfc(a) - 1, for (a - 4) / (a + 4) from -1 to 3/4.
    let series = [
        0.2329951186255525,
        -0.13962111684056253,
        0.015379652102619558,
        0.06809705425469323,
        -0.10103906603629459,
        0.09373283499833023,
        -0.0663303658124095,
        0.03716751553777026,
        -0.01619773405599449,
        0.005031969975753176,
        -0.0007577732973669146,
        -0.00019925668432389153,
        0.00015062169704678355,
        -2.439924428312988e-05,
        -1.1222046316669005e-05,
        5.709784760966506e-06,
        2.9377854943443786e-07,
        -8.254699744871162e-07,
        7.471952780500971e-08,
        1.1005996198640057e-07,
        -1.799947545903142e-08,
        -1.4091982822555755e-08,
        1.868487385473519e-09,
        1.263782858042137e-09,
    ];
    let scaled = (1.0 + polynomial((a - 4.0) / (a + 4.0), series)) / (1.0 + 2.0 * a);
    let (square, error) = product(a, a);
    let tail = pick(a == 0.0, 1.0, scaled * exp_of_sum(-square, -error));
    pick(x < 0.0, 2.0 - tail, tail)
}

#[inline(always)]
pub fn log(x: f64) -> f64 {
    log_or_limit(x, log_plus(x, 0.0))
}

#[inline(always)]
pub fn log1p(x: f64) -> f64 {
    let (whole, error) = sum(1.0, x);
    let y = log_or_limit(whole, log_plus(whole, error / whole));
    if x.abs() < two_to(-54) { x } else { y }
}

#[inline(always)]
pub fn pow(x: f64, y: f64) -> f64 {
    let (high, low) = precise_log(x.abs());
    // A larger power gives the same 0, 1 or infinity, and would overflow the exact product.
    let power = clamp(y, -two_to(70), two_to(70));
    let (exponent, error) = product(log_or_limit(x.abs(), high), power);
    let error = pick(exponent.abs() < 800.0, error + low * power, 0.0);
    let size = exp_of_sum(exponent, error);

    let is_whole = round(y) == y;
    let is_odd = is_whole & (round(0.5 * y) * 2.0 != y);
    let signed = pick(is_odd, size.copysign(x), size);
    let real = pick((x < 0.0) & (x > f64::NEG_INFINITY) & !is_whole, f64::NAN, signed);
    pick((x == 1.0) | (y == 0.0), 1.0, real)
}

#[inline(always)]
pub fn cbrt(x: f64) -> f64 {
    let is_small = x.abs() < 1.0;
    let a = x.abs() * pick(is_small, two_to(300), two_to(-300));
    let back = pick(is_small, two_to(-100), two_to(100));
    // A third of the exponent is good to 4 bits, and each of Halley's steps triples that.
    let third = (a.to_bits() >> 32) * 0x5555_5555 + (0x2a9f_8000 << 32);
    let halley = |t: f64| t * ((t * t * t + 2.0 * a) / (2.0 * t * t * t + a));
    // The last step starts from half the bits, so that its square is exact.
    let (t, _) = halves(halley(halley(halley(f64::from_bits(third)))));
    let ratio = a / (t * t);
    let root = (t + t * ((ratio - t) / (2.0 * t + ratio))) * back;
    pick((x == 0.0) | x.is_infinite(), x, root.copysign(x))
}

#[inline(always)]
pub fn atan(x: f64) -> f64 {
    atan2(x, 1.0)
}

#[inline(always)]
pub fn atan2(y: f64, x: f64) -> f64 {
    let is_steep = y.abs() > x.abs();
    let (rise, run) = pick(is_steep, (x.abs(), y.abs()), (y.abs(), x.abs()));
    // Measure from the axis or the diagonal, so that |t| <= 1/2.
    let is_diagonal = (2.0 * rise > run) | (rise == f64::INFINITY);
    let shrink = pick(run > 1.0, 0.5, 1.0);
    let over = pick(is_diagonal, (rise - run) * shrink, rise);
    let under = pick(is_diagonal, rise * shrink + run * shrink, run);
    let t = pick(rise == run, 0.0, over / under);
    let series = [
        -0.3333333333333333,
        0.19999999999999488,
        -0.14285714285599188,
        0.11111111100917376,
        -0.09090908620322523,
        0.07692294712540285,
        -0.06666435677235948,
        0.05879578429582425,
        -0.05240099507994713,
        0.04628024868570153,
        -0.03806653672057366,
        0.025006503566489507,
        -0.009215792047089858,
    ];
    // The angle is `eighths` of a turn, plus or minus atan(t).
    let eighths = pick(is_diagonal, 1.0, 0.0);
    let (eighths, t) = pick(is_steep, (2.0 - eighths, -t), (eighths, t));
    let (eighths, t) = pick(x.is_sign_negative(), (4.0 - eighths, -t), (eighths, t));
    let (head, error) = ordered_sum(eighths * FRAC_PI_4, t);
    let tail = t * (t * t) * polynomial(t * t, series) + eighths * (0.5 * FRAC_PI_2_TAIL);
    (head + (error + tail)).copysign(y)
}

#[inline(always)]
pub fn sin(x: f64) -> f64 {
    let [y] = sin_lanes([x]);
    y
}

#[inline(always)]
pub fn cos(x: f64) -> f64 {
    let [y] = cos_lanes([x]);
    y
}

#[inline(always)]
pub fn sin_lanes<const N: usize>(x: [f64; N]) -> [f64; N] {
    turned_sines(x, 0)
}

#[inline(always)]
pub fn cos_lanes<const N: usize>(x: [f64; N]) -> [f64; N] {
    turned_sines(x, 1)
}

/// The remainder with the sign of `b`, as in NumPy.
#[inline(always)]
pub fn modulo(a: f64, b: f64) -> f64 {
    let [y] = modulo_lanes([a], [b]);
    y
}

#[inline(always)]
pub fn modulo_lanes<const N: usize>(a: [f64; N], b: [f64; N]) -> [f64; N] {
    let (mut left, mut all_within) = ([0.0; N], true);
    for i in 0..N {
        left[i] = a[i].abs();
        all_within &= a[i].abs() < b[i].abs();
    }
    // Positions that are wrapped at every step seldom have far to go.
    if !all_within {
        left = remainders(left, b);
    }
    for i in 0..N {
        let wraps = (left[i] != 0.0) & ((a[i] < 0.0) != (b[i] < 0.0));
        left[i] = pick(wraps, b[i].abs() - left[i], left[i]).copysign(b[i]);
    }
    left
}

/// `a * b + c` with one rounding, for processors that have no such instruction.
#[inline(always)]
pub fn mul_add_lanes<const N: usize>(a: [f64; N], b: [f64; N], c: [f64; N]) -> [f64; N] {
    let (mut result, mut all_easy) = ([0.0; N], true);
    for i in 0..N {
        let (a, b, c) = (a[i], b[i], c[i]);
        let (product, product_error) = product(a, b);
        let (high, sum_error) = sum(c, product);
        // Rounded to odd, the low part cannot make a tie that the exact result does not have.
        let (low, lost) = sum(sum_error, product_error);
        let (bits, is_beyond) = (low.to_bits(), (low.to_bits() ^ lost.to_bits()) >> 63);
        let odd = f64::from_bits(pick(lost == 0.0, bits, bits.wrapping_sub(is_beyond) | 1));
        let is_plain = (a == 0.0) | (b == 0.0);
        result[i] = pick(is_plain | (low == 0.0), high, high + odd);
        let is_moderate = (a.abs() + b.abs() + c.abs() + product.abs()) < two_to(990);
        all_easy &= is_plain | is_moderate & (product.abs() > two_to(-960));
    }
    if !all_easy {
        for i in 0..N {
            result[i] = long_mul_add(a[i], b[i], c[i]);
        }
    }
    result
}

/// The same in whole numbers, which neither overflow nor underflow.
#[cold]
fn long_mul_add(a: f64, b: f64, c: f64) -> f64 {
    if !a.is_finite() || !b.is_finite() || a == 0.0 || b == 0.0 {
        return a * b + c;
    } else if !c.is_finite() {
        return c;
    } else if c == 0.0 {
        return a * b;
    }
    // Magnitudes are a power of two and its factor.
    let parts = |x: f64| {
        let exponent = (x.abs().to_bits() >> 52).max(1);
        (exponent as i32 - 1075, u128::from(x.abs().to_bits() - ((exponent - 1) << 52)))
    };
    let widened = |(power, factor): (i32, u128), is_negative: bool| {
        let by = factor.leading_zeros() - 3;
        (power - by as i32, factor << by, is_negative)
    };
    let (first, second) = (parts(a), parts(b));
    let product = widened((first.0 + second.0, first.1 * second.1), (a < 0.0) != (b < 0.0));
    let term = widened(parts(c), c < 0.0);
    let (large, small) = if product > term { (product, term) } else { (term, product) };
    // The last bit stands for all that are shifted out.
    let gap = (large.0 - small.0).min(127);
    let aligned = (small.1 >> gap) | u128::from(small.1 & ((1 << gap) - 1) != 0);
    let total = if large.2 == small.2 { large.1 + aligned } else { large.1 - aligned };
    if total == 0 {
        return 0.0;
    }
    let spare = (75 - total.leading_zeros() as i32).max(-1074 - large.0);
    let factor = match spare {
        ..=0 => total << -spare,
        1..127 => (total + (1 << (spare - 1)) - 1 + ((total >> spare) & 1)) >> spare,
        _ => 0,
    };
    let bits = (((large.0 + spare + 1074) as u64) << 52) + factor as u64;
    let magnitude = f64::from_bits(bits.min(f64::INFINITY.to_bits()));
    if large.2 { -magnitude } else { magnitude }
}

/// The exact remainders of magnitudes `a` by those of `b`.
#[inline(always)]
fn remainders<const N: usize>(a: [f64; N], b: [f64; N]) -> [f64; N] {
    let (mut left, mut all_easy) = ([0.0; N], true);
    for i in 0..N {
        let (a, b) = (a[i], b[i].abs());
        let (multiple, error) = product(floor(a / b), b);
        // This is exact, but the quotient may have been rounded up to a whole number.
        let rest = (a - multiple) - error;
        left[i] = rest + if rest < 0.0 { b } else { 0.0 };
        all_easy &= (b > two_to(-900)) & (b < two_to(900)) & (a < b * two_to(50));
    }
    if !all_easy {
        for i in 0..N {
            left[i] = long_remainder(a[i], b[i].abs());
        }
    }
    left
}

/// The exact remainder of two magnitudes, by long division.
#[cold]
fn long_remainder(a: f64, b: f64) -> f64 {
    if !a.is_finite() || b.is_nan() || b == 0.0 {
        return f64::NAN;
    }
    let (mut left, mut multiple) = (a, b);
    while 2.0 * multiple <= left {
        multiple *= 2.0;
    }
    while left >= b {
        left -= if left >= multiple { multiple } else { 0.0 };
        multiple *= 0.5;
    }
    left
}

/// `(k, r, tail)` with `exp(x + small) = 2^k (1 + r + tail)` and `|r| <= ln(2) / 2`.
#[inline(always)]
fn exp_parts(x: f64, small: f64) -> (f64, f64, f64) {
    let k = (x * LOG2_E + ROUNDER) - ROUNDER;
    let (r, error) = ordered_sum(x - k * LN_2_PARTS.0, small - k * LN_2_PARTS.1);
    let series = [
        0.5,
        0.1666666666666667,
        0.04166666666666667,
        0.00833333333332612,
        0.0013888888888883737,
        0.00019841269874873975,
        2.480158732558584e-05,
        2.755725533255441e-06,
        2.7557273594799413e-07,
        2.510524515390137e-08,
        2.0914707069612355e-09,
    ];
    (k, r, r * r * polynomial(r, series) + (error + error * r))
}

#[inline(always)]
fn exp_of_sum(x: f64, small: f64) -> f64 {
    let (k, r, tail) = exp_parts(clamp(x, -750.0, 710.0), small);
    let (head, error) = ordered_sum(1.0, r);
    // Two factors reach past both ends of the normal range.
    let half = (0.5 * k + ROUNDER) - ROUNDER;
    (head + (error + tail)) * exp2_whole(half) * exp2_whole(k - half)
}

/// `(k, f)` with `x = 2^k (1 + f)` and `1 + f` between the roots of 1/2 and 2.
#[inline(always)]
fn log_parts(x: f64) -> (f64, f64) {
    let (normal, bias) = pick(x < f64::MIN_POSITIVE, (x * WHOLE, 1075.0), (x, 1023.0));
    let least = FRAC_1_SQRT_2.to_bits();
    let bits = normal.to_bits().wrapping_add(1f64.to_bits() - least);
    let k = f64::from_bits(WHOLE.to_bits() | bits >> 52) - (WHOLE + bias);
    (k, f64::from_bits((bits & ((1 << 52) - 1)) + least) - 1.0)
}

/// `log(x) + small` for a finite, positive `x`, from `log(1 + f) = 2 atanh(f / (2 + f))`.
#[inline(always)]
fn log_plus(x: f64, small: f64) -> f64 {
    let (k, f) = log_parts(x);
    let s = f / (2.0 + f);
    let series = [
        0.6666666666666666,
        0.4000000000000088,
        0.28571428570803253,
        0.22222222391794727,
        0.18181795631498243,
        0.15386240172447838,
        0.13268760562036724,
        0.1308675766695207,
    ];
    let bend = 0.5 * f * f;
    let tail = s * (bend + s * s * polynomial(s * s, series)) + (k * LN_2_PARTS.1 + small);
    k * LN_2_PARTS.0 + (f - (bend - tail))
}

/// `log(x)` in two parts, good to 64 bits, for a finite, positive `x`.
#[inline(always)]
fn precise_log(x: f64) -> (f64, f64) {
    let (k, f) = log_parts(x);
    let (divisor, divisor_low) = ordered_sum(2.0, f);
    let inverse = 1.0 / divisor;
    let s = f * inverse;
    let (back, back_low) = product(s, divisor);
    let s_low = ((f - back) - back_low - s * divisor_low) * inverse;

    let (square, square_low) = product(s, s);
    let (cube, cube_low) = product(square, s);
    let series = [
        0.4,
        0.28571428571429364,
        0.22222222221655907,
        0.181818183353876,
        0.15384594963074136,
        0.13334804663624336,
        0.11706237148816372,
        0.11723170160799075,
    ];
    let (factor, factor_low) = ordered_sum(2.0 / 3.0, square * polynomial(square, series));
    let (term, term_low) = product(cube, factor);
    let term_low = term_low
        + cube * (factor_low + 3.700743415417188e-17)
        + (cube_low + square_low * s) * factor;

    let (head, first_error) = ordered_sum(k * LN_2_PARTS.0, 2.0 * s);
    let (head, second_error) = ordered_sum(head, term);
    let slope = 2.0 + 2.0 * square * (1.0 + square);
    ordered_sum(head, first_error + second_error + term_low + slope * s_low + k * LN_2_PARTS.1)
}

#[inline(always)]
fn log_or_limit(x: f64, log: f64) -> f64 {
    let y = pick(x < f64::INFINITY, log, x);
    let y = pick(x == 0.0, f64::NEG_INFINITY, y);
    pick(x < 0.0, f64::NAN, y)
}

/// The sines of angles that are first advanced by some quarter turns.
#[inline(always)]
fn turned_sines<const N: usize>(x: [f64; N], turns: u64) -> [f64; N] {
    let is_huge = |x: f64| (x.abs() >= two_to(20)) & (x.abs() < f64::INFINITY);
    let (mut y, mut any_huge) = ([0.0; N], false);
    for i in 0..N {
        let x = x[i];
        let (quarters, r, low) = reduce_angle(x);
        let sine = sine(quarters.wrapping_add(turns), r, low);
        y[i] = if (turns == 0) & (x == 0.0) { x } else { sine };
        any_huge |= is_huge(x);
    }
    if any_huge {
        for i in (0..N).filter(|&i| is_huge(x[i])) {
            y[i] = turned_sine_of_huge(x[i], turns);
        }
    }
    y
}

/// `(n, r, low)` with `x = n pi/2 + r + low`, for `|x| < 2^20`. Only two bits of `n` count.
#[inline(always)]
fn reduce_angle(x: f64) -> (u64, f64, f64) {
    let shifted = x * FRAC_2_PI + ROUNDER;
    let n = shifted - ROUNDER;
    // Three pieces of pi/2 have 33 bits each, so that their products with `n` are exact.
    let (r, first_error) = sum(x - n * 1.5707963267341256, n * -6.077100506303966e-11);
    let (r, second_error) = sum(r, n * -2.0222662487111665e-21);
    (shifted.to_bits(), r, (first_error + second_error) - n * 8.4784276603689e-32)
}

/// Reduces by multiplying with just the 192 bits of 2/pi that bear on the angle within a turn.
#[cold]
fn turned_sine_of_huge(x: f64, turns: u64) -> f64 {
    #[rustfmt::skip]
    const TWO_OVER_PI: [u64; 21] = [
        0, 0xa2f9836e4e441529, 0xfc2757d1f534ddc0, 0xdb6295993c439041, 0xfe5163abdebbc561,
        0xb7246e3a424dd2e0, 0x06492eea09d1921c, 0xfe1deb1cb129a73e, 0xe88235f52ebb4484,
        0xe99c7026b45f7e41, 0x3991d639835339f4, 0x9c845f8bbdf9283b, 0x1ff897ffde05980f,
        0xef2f118b5a0a6d1f, 0x6d367ecf27cb09b7, 0x4f463f669e5fea2d, 0x7527bac7ebe5f17b,
        0x3d0739f78a5292ea, 0x6bfb5fb11f8d5d08, 0x56033046fc7b6bab, 0xf0cfbc209af4361d,
    ];
    let bits = x.abs().to_bits();
    let mantissa = u128::from(bits & ((1 << 52) - 1) | 1 << 52);
    let first_bit = (bits >> 52).wrapping_sub(1013) as usize;
    let word = |i: usize| u128::from(TWO_OVER_PI.get(first_bit / 64 + i).copied().unwrap_or(0));
    let part = |i: usize| mantissa * ((word(i) << 64 | word(i + 1)) << (first_bit % 64) >> 64);
    // Quarter turns, with two bits before the point and 126 after it.
    let angle = (part(0) << 64).wrapping_add(part(1)).wrapping_add(part(2) >> 64);
    let angle = if x < 0.0 { angle.wrapping_neg() } else { angle };
    let quarters = (angle.wrapping_add(1 << 125) >> 126) as u64;

    let fraction = (angle << 2) as i128;
    let piece = |shift: u32| ((fraction >> shift) as i64 & ((1 << 43) - 1)) as f64;
    let (f, error) = sum((fraction >> 86) as i64 as f64 * two_to(-42), piece(43) * two_to(-85));
    let (f, f_low) = sum(f, error + piece(0) * two_to(-128));
    let (r, low) = product(f, FRAC_PI_2);
    sine(quarters + turns, r, low + (f * FRAC_PI_2_TAIL + f_low * FRAC_PI_2))
}

/// `sin(quarters pi/2 + r + low)`, for `|r| <= pi/4`.
#[inline(always)]
fn sine(quarters: u64, r: f64, low: f64) -> f64 {
    let odd = [
        -0.16666666666666666,
        0.008333333333333331,
        -0.0001984126984126506,
        2.755731921933466e-06,
        -2.505210623088241e-08,
        1.6058531370931902e-10,
        -7.586682497157786e-13,
    ];
    let even = [
        0.041666666666666664,
        -0.0013888888888887395,
        2.480158729876295e-05,
        -2.755731727031051e-07,
        2.087614597263508e-09,
        -1.1382611119025631e-11,
    ];
    let square = r * r;
    let (parabola, error) = ordered_sum(1.0, -0.5 * square);
    let sin = r + (r * square * polynomial(square, odd) + low * parabola);
    let cos = parabola + (error + (square * square * polynomial(square, even) - r * low));
    let y = if quarters & 1 == 0 { sin } else { cos };
    f64::from_bits(y.to_bits() ^ (quarters & 2) << 62)
}

/// Horner's rule, for coefficients in rising order.
#[inline(always)]
fn polynomial<const N: usize>(x: f64, coefficients: [f64; N]) -> f64 {
    let [rest @ .., last] = coefficients.as_slice() else { return 0.0 };
    rest.iter().rev().fold(*last, |sum, coefficient| sum * x + coefficient)
}

/// A NaN stays one.
#[inline(always)]
fn clamp(x: f64, least: f64, most: f64) -> f64 {
    let x = if x < least { least } else { x };
    if x > most { most } else { x }
}

#[inline(always)]
const fn two_to(exponent: i64) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// 2^k for a whole `k` in the normal range.
#[inline(always)]
fn exp2_whole(k: f64) -> f64 {
    f64::from_bits((k + (ROUNDER + 1023.0)).to_bits() << 52)
}

/// A sum and its rounding error.
#[inline(always)]
fn sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_taken = sum - a;
    (sum, (a - (sum - b_taken)) + (b - b_taken))
}

/// A sum and its rounding error, where `a` is zero or the larger.
#[inline(always)]
fn ordered_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    (sum, b - (sum - a))
}

/// Two numbers of 26 bits that add up to `x`.
#[inline(always)]
fn halves(x: f64) -> (f64, f64) {
    let spread = x * (two_to(27) + 1.0);
    let high = spread - (spread - x);
    (high, x - high)
}

/// A product and its rounding error, without a fused multiply-add.
#[inline(always)]
fn product(a: f64, b: f64) -> (f64, f64) {
    let ((a_high, a_low), (b_high, b_low)) = (halves(a), halves(b));
    let product = a * b;
    (product, (a_high * b_high - product) + a_high * b_low + a_low * b_high + a_low * b_low)
}
