//! The elementary functions against pxfm, which rounds correctly.

use ebbtide_ir::math;
use fastrand::Rng;

const SAMPLES: usize = 200_000;

/// Zeros, ones, limits, ties, and the double that is closest to a multiple of pi/2.
fn special_values() -> Vec<f64> {
    let hardest_angle = 6381956970095103.0 * 2f64.powi(797);
    let ends = [5e-324, 1e-310, f64::MIN_POSITIVE, 1e-300, 1e300, f64::MAX, f64::INFINITY];
    let plain = [0.0, 1e-17, 0.25, 0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 10.0, 27.0, 709.78, 710.0, 745.0];
    let wide = [2f64.powi(20), 2f64.powi(52) - 0.5, 2f64.powi(53) - 1.0, hardest_angle, f64::NAN];
    let near = [1f64.next_down(), 1f64.next_up(), std::f64::consts::PI, 0.5f64.next_down()];
    [&ends[..], &plain, &wide, &near].concat().iter().flat_map(|&x| [x, -x]).collect()
}

fn sample(rng: &mut Rng) -> f64 {
    let unit = 2.0 * rng.f64() - 1.0;
    match rng.u8(..6) {
        0 => f64::from_bits(rng.u64(..)),
        1 => unit * 750.0,
        2 => unit * 2f64.powi(rng.i32(-60..30)),
        3 => 1.0 + unit * 2f64.powi(rng.i32(-50..0)),
        4 => f64::from(rng.i32(-700_000..700_000) >> rng.u8(..20)) * std::f64::consts::FRAC_PI_2,
        _ => unit * 3.0,
    }
}

/// Zeros, infinities and NaNs must agree exactly.
fn ulps(a: f64, b: f64) -> u64 {
    match (a.is_nan(), b.is_nan()) {
        (true, true) => 0,
        (false, false) if a.is_infinite() == b.is_infinite() => a.to_bits().abs_diff(b.to_bits()),
        _ => u64::MAX,
    }
}

fn compare(name: &str, ours: fn(f64, f64) -> f64, truth: impl Fn(f64, f64) -> f64, limit: u64) {
    let (mut rng, special) = (Rng::with_seed(1), special_values());
    let pairs = special.iter().flat_map(|&a| special.iter().map(move |&b| (a, b)));
    for (a, b) in pairs.chain((0..SAMPLES).map(|_| (sample(&mut rng), sample(&mut rng)))) {
        let (found, wanted) = (ours(a, b), truth(a, b));
        assert!(ulps(found, wanted) <= limit, "{name}({a:e}, {b:e}) = {found:e}, not {wanted:e}");
    }
}

macro_rules! within {
    ($limit:expr, $($name:ident: $truth:path),+) => {
        $(compare(stringify!($name), |x, _| math::$name(x), |x, _| $truth(x), $limit);)+
    };
}

#[test]
fn roundings_are_exact() {
    within!(0, floor: f64::floor, ceil: f64::ceil, trunc: f64::trunc, round: f64::round_ties_even);
    compare("sign", |x, _| math::sign(x), |x, _| if x == 0.0 { 0.0 } else { x.signum() }, 0);
}

#[test]
fn functions_of_one_number_are_within_an_ulp_or_two() {
    within!(1, exp: pxfm::f_exp, expm1: pxfm::f_expm1, log: pxfm::f_log, log1p: pxfm::f_log1p);
    within!(1, sin: pxfm::f_sin, cos: pxfm::f_cos, atan: pxfm::f_atan, cbrt: pxfm::f_cbrt);
    within!(2, tanh: pxfm::f_tanh);
}

#[test]
fn sigmoids_are_within_a_few_ulps() {
    // pxfm has no error functions, and those of libm are within an ulp or two.
    within!(2, erf: libm::erf);
    within!(6, erfc: libm::erfc);
    let plain = |x: f64| if x < -700.0 { pxfm::f_exp(x) } else { 1.0 / (1.0 + pxfm::f_exp(-x)) };
    within!(4, logistic: plain);
}

#[test]
fn functions_of_two_numbers_are_within_an_ulp() {
    compare("atan2", math::atan2, pxfm::f_atan2, 1);
    compare("pow", math::pow, f64::powf, 1);
    // Powers near the ends of the range magnify the logarithm's error most.
    let far = |x: f64, y: f64| (y % 700.0) / math::log(x.abs());
    let mut rng = Rng::with_seed(2);
    for _ in 0..SAMPLES {
        let x = 0.5 + 2.0 * rng.f64();
        let y = far(x, 1400.0 * rng.f64() - 700.0);
        assert!(ulps(math::pow(x, y), pxfm::f_pow(x, y)) <= 1, "pow({x:e}, {y:e})");
    }
}

#[test]
fn whole_powers_and_roots_are_exact() {
    for base in 1..2000u64 {
        for power in (0..53).take_while(|&power| base.pow(power) < 1 << 53) {
            assert_eq!(math::pow(base as f64, power.into()), base.pow(power) as f64);
        }
        assert_eq!(math::cbrt(base.pow(3) as f64), base as f64);
    }
}

#[test]
fn the_remainder_is_numpys() {
    let numpy = |a: f64, b: f64| match a % b {
        0.0 => 0f64.copysign(b),
        rest if (rest < 0.0) != (b < 0.0) => rest + b,
        rest => rest,
    };
    compare("modulo", math::modulo, numpy, 0);
}

#[test]
fn a_lane_does_not_depend_on_its_neighbours() {
    let mut rng = Rng::with_seed(3);
    for _ in 0..SAMPLES / 8 {
        let [a, b]: [[f64; 8]; 2] = [(); 2].map(|()| [(); 8].map(|()| sample(&mut rng)));
        let (sin, cos, rest) = (math::sin_lanes(a), math::cos_lanes(a), math::modulo_lanes(a, b));
        for lane in 0..8 {
            assert_eq!(ulps(sin[lane], math::sin(a[lane])), 0);
            assert_eq!(ulps(cos[lane], math::cos(a[lane])), 0);
            assert_eq!(ulps(rest[lane], math::modulo(a[lane], b[lane])), 0);
        }
    }
}

#[test]
fn an_emulated_multiply_add_rounds_once() {
    let check = |a: f64, b: f64, c: f64| {
        let ([found], right) = (math::mul_add_lanes([a], [b], [c]), a.mul_add(b, c));
        let is_same = found.to_bits() == right.to_bits() || found.is_nan() && right.is_nan();
        assert!(is_same, "{a:e} * {b:e} + {c:e} is {right:e}, not {found:e}");
    };
    let special = special_values();
    for &a in &special {
        special.iter().for_each(|&b| special.iter().for_each(|&c| check(a, b, c)));
    }
    let rng = &mut Rng::with_seed(7);
    // Numbers with few bits set or few clear make ties, and near ones.
    let mut number = |exponent: i32| {
        let sparse = (0..rng.u8(..4)).fold(0, |bits, _| bits | 1 << rng.u8(..52));
        let fraction = [sparse, !sparse, rng.u64(..)][rng.usize(..3)] & ((1 << 52) - 1);
        let exponent = (exponent + 1023).clamp(0, 2046) as u64;
        f64::from_bits(u64::from(rng.bool()) << 63 | exponent << 52 | fraction)
    };
    let rng = &mut Rng::with_seed(8);
    for _ in 0..10 * SAMPLES {
        let product = [0, -1074, -1022, -960, 990, 1023][rng.usize(..6)] + rng.i32(-60..60);
        let first = product / 2 + rng.i32(-520..520);
        let (a, b) = (number(first), number(product - first));
        check(a, b, number(product + rng.i32(-130..130)));
        check(a, b, -(a * b));
        check(a, b, (-(a * b)).next_up());
        check(a, b, sample(rng));
    }
}
