//! Each array operation's rule, against an inner product or a closed form.

use crate::case::*;
use ebbtide_model::*;

/// For `f` linear in `x`, the misfit `w . f(x)` equals `gradient . x`.
#[track_caller]
fn transposes(shape: &[usize], f: impl Fn(Traced) -> Traced + Sync) {
    for seed in 0..2 {
        let x = random(shape.iter().product(), seed);
        let case = with("x", shape, &x).serial(|| {
            let y = f(read("x"));
            add_misfit(y * table(&y.shape(), 99));
        });
        let outcome = case.gradient();
        assert_ne!(outcome.misfit, 0.0);
        assert_close(&[dot(&outcome.gradients["x"].elements, &x)], &[outcome.misfit]);
    }
}

fn table(shape: &[usize], seed: u64) -> Traced {
    constant(DType::Float, shape, &random(shape.iter().product(), seed))
}

fn integers(shape: &[usize], numbers: &[f64]) -> Traced {
    constant(DType::Int, shape, numbers)
}

#[test]
fn functions_of_one_number() {
    type Slope = fn(f64) -> f64;
    let slopes: [(Unary, Slope); 19] = [
        (Unary::Neg, |_| -1.0),
        (Unary::Abs, f64::signum),
        (Unary::Sign, |_| 0.0),
        (Unary::Floor, |_| 0.0),
        (Unary::Ceil, |_| 0.0),
        (Unary::Trunc, |_| 0.0),
        (Unary::Round, |_| 0.0),
        (Unary::Sqrt, |x| 0.5 / x.sqrt()),
        (Unary::Cbrt, |x| x.abs().powf(-2.0 / 3.0) / 3.0),
        (Unary::Exp, f64::exp),
        (Unary::Expm1, f64::exp),
        (Unary::Log, f64::recip),
        (Unary::Log1p, |x| 1.0 / (1.0 + x)),
        (Unary::Sin, f64::cos),
        (Unary::Cos, |x| -x.sin()),
        (Unary::Erf, |x| 2.0 * (-x * x).exp() / std::f64::consts::PI.sqrt()),
        (Unary::Erfc, |x| -2.0 * (-x * x).exp() / std::f64::consts::PI.sqrt()),
        (Unary::Logistic, |x| x.exp() / (1.0 + x.exp()).powi(2)),
        (Unary::Tanh, |x| x.cosh().powi(-2)),
    ];
    for (f, slope) in slopes.into_iter().chain([(Unary::Atan, (|x| 1.0 / (1.0 + x * x)) as Slope)])
    {
        let x = [0.3, 2.7, if matches!(f, Unary::Sqrt | Unary::Log) { 9.0 } else { -0.6 }];
        let case = with("x", &[3], &x).serial(|| add_misfit(-3.0 * read("x").unary(f)));
        assert_close(&case.gradient().gradients["x"].elements, &x.map(|x| -3.0 * slope(x)));
    }
}

#[test]
fn functions_of_two_numbers_with_either_one_constant_or_broadcast() {
    type Slopes = fn(f64, f64) -> [f64; 2];
    let slopes: [(Binary, Slopes); 9] = [
        (Binary::Add, |_, _| [1.0, 1.0]),
        (Binary::Sub, |_, _| [1.0, -1.0]),
        (Binary::Mul, |a, b| [b, a]),
        (Binary::Div, |a, b| [1.0 / b, -a / (b * b)]),
        (Binary::Min, |a, b| [f64::from(a < b), f64::from(b < a)]),
        (Binary::Max, |a, b| [f64::from(a > b), f64::from(b > a)]),
        (Binary::Pow, |a, b| [b * a.powf(b - 1.0), a.powf(b) * a.ln()]),
        (Binary::Atan2, |a, b| [b / (a * a + b * b), -a / (a * a + b * b)]),
        (Binary::Mod, |a, b| [1.0, -(a / b).floor()]),
    ];
    let (a, b) = ([0.7, 3.1], [2.0, -0.4, 1.3]);
    for (f, slopes) in slopes {
        let inputs = || with("a", &[2, 1], &a).with("b", &[3], &b);
        let both = inputs().serial(|| add_misfit(read("a").binary(f, read("b")))).gradient();
        let for_a = a.map(|a| b.iter().map(|&b| slopes(a, b)[0]).sum());
        let for_b = b.map(|b| a.iter().map(|&a| slopes(a, b)[1]).sum());
        assert_close(&both.gradients["a"].elements, &for_a);
        assert_close(&both.gradients["b"].elements, &for_b);

        let constants = inputs().serial(|| {
            b.iter().for_each(|&b| add_misfit(read("a").binary(f, b)));
            a.iter().for_each(|&a| add_misfit(Traced::from(a).binary(f, read("b"))));
        });
        constants.expect(both.misfit * 2.0, &[("a", &for_a), ("b", &for_b)]);
    }
}

#[test]
fn selecting_broadcasting_and_reshaping() {
    transposes(&[2, 3], |x| select(table(&[3], 1).gt(0), x, 2.0 * x.get(index![0])));
    transposes(&[3, 1], |x| x.broadcast_to(&[2, 3, 4]));
    transposes(&[2, 6], |x| x.reshape(&[3, 1, 4]));
    transposes(&[2, 3, 4], |x| x.transpose(&[1, 2, 0]));
}

#[test]
fn windows_shift_trim_and_pad() {
    transposes(&[4, 5], |x| x.shift(&[1, -2]));
    transposes(&[4, 5], |x| x.window(&[1, 1], &[2, 3]));
    transposes(&[4, 5], |x| x.window(&[-1, 2], &[7, 6]));
}

#[test]
fn slices_and_updates() {
    let backwards = Index::Range { start: None, stop: None, step: -2 };
    transposes(&[3, 12], |x| x.get(index![1, backwards]));
    transposes(&[3, 12], |x| x.set(index![0, backwards], 3.0 * x.get(index![2, 0..6])));
    transposes(&[3, 12], |x| x.add_at(index![.., 0..2], x.get(index![.., 1..3])));
    transposes(&[3, 12], |x| x.set(index![1..3, 2..4], x.get(index![1, 2])));
}

#[test]
fn updates_of_padding_may_overlap_it_and_each_other() {
    transposes(&[12], |x| {
        let padded = x.pad(&[(2, 2)], 0.0);
        let padded = padded.set(index![0..2], x.get(index![5..7]));
        let padded = padded.set(index![1..2], 3.0 * padded.get(index![0..1]));
        padded.set(index![13..15], x.get(index![6..8]))
    });
}

#[test]
fn gathers_and_scatters_with_repeated_indices() {
    let indices = || integers(&[2, 2], &[3.0, 0.0, 3.0, 1.0]);
    transposes(&[2, 4, 3], |x| x.take(indices(), 1));
    let part = |x: Traced| x.reshape(&[2, 2, 2, 3]) * 0.5;
    transposes(&[2, 4, 3], |x| x.add_at(index![.., indices()], part(x)));
    transposes(&[2, 4, 3], |x| x.set(index![.., indices()], part(x)));
    transposes(&[2, 3], |x| x * 2.0 + x.ravel().take(integers(&[3], &[5.0, 5.0, 0.0]), 0));
}

#[test]
fn sums_and_running_sums() {
    for axis in 0..3 {
        transposes(&[2, 3, 4], |x| x.reduce(Reduction::Sum, &[axis], true));
        transposes(&[2, 3, 4], |x| x.cumsum(axis));
        transposes(&[2, 3, 4], |x| x.cumsum_reversed(axis));
    }
}

#[test]
fn a_product_with_no_zero_one_zero_and_two() {
    let x = [2.0, 3.0, 4.0, 2.0, 0.0, 4.0, 0.0, 3.0, 0.0];
    with("x", &[3, 3], &x)
        .serial(|| add_misfit(read("x").reduce(Reduction::Product, &[1], false)))
        .expect(24.0, &[("x", &[12.0, 8.0, 6.0, 0.0, 8.0, 0.0, 0.0, 0.0, 0.0])]);
}

#[test]
fn ties_share_equally() {
    let inputs = || with("x", &[4], &[1.0, 0.0, 1.0, -2.0]);
    let extreme = |kind| inputs().serial(|| add_misfit(read("x").reduce(kind, &[0], false)));
    extreme(Reduction::Max).expect(1.0, &[("x", &[0.5, 0.0, 0.5, 0.0])]);
    extreme(Reduction::Min).expect(-2.0, &[("x", &[0.0, 0.0, 0.0, 1.0])]);
    let split = || read("x").maximum(0.0) + read("x").minimum(0.0);
    inputs().serial(|| add_misfit(split())).expect(0.0, &[("x", &[1.0; 4])]);
    inputs().serial(|| add_misfit(read("x").abs())).expect(4.0, &[("x", &[1.0, 0.0, 1.0, -1.0])]);
}

#[test]
fn a_solve_is_linear_in_its_right_side() {
    let diagonal = || table(&[4, 1, 3], 2) + 4.0;
    transposes(&[4, 2, 3], |x| tridiagonal(table(&[4, 2, 3], 1), diagonal(), 0.5, x, 0));
    transposes(&[4, 2, 3], |x| tridiagonal(table(&[3], 1), diagonal(), table(&[2, 1], 3), x, 2));
    let off = || table(&[4, 1, 1], 1);
    transposes(&[4, 2, 3], |x| tridiagonal(off().shift(&[-1, 0, 0]), diagonal(), off(), x, 0));
}

/// Solving for `T x` gives `x` back whatever the bands, so their two gradients must cancel.
#[test]
fn a_solve_undoes_a_product() {
    let bands = random(3 * 8, 1);
    let case = with("bands", &[3, 4, 2], &bands).serial(|| {
        let [lower, diagonal, upper] = [0, 1, 2].map(|band| read("bands").get(index![band]));
        let (diagonal, x) = (diagonal + 4.0, table(&[4, 2], 2));
        let rhs = lower * x.shift(&[-1, 0]) + diagonal * x + upper * x.shift(&[1, 0]);
        add_misfit(tridiagonal(lower, diagonal, upper, rhs, 0) * table(&[4, 2], 3));
    });
    case.expect(dot(&random(8, 2), &random(8, 3)), &[("bands", &[0.0; 24])]);
}

#[test]
fn a_column_of_nans_that_nothing_reads_poisons_nothing() {
    let case = with("k", &[2], &[1.0, f64::NAN]).with("b", &[], &[3.0]).serial(|| {
        let x = tridiagonal(-read("k"), 4.0 * read("k"), -read("k"), full(&[2, 2], read("b")), 0);
        add_misfit(select(read("k").isnan(), 0.0, x));
    });
    case.expect(2.0, &[("k", &[-2.0, 0.0]), ("b", &[2.0 / 3.0])]);
}

#[test]
fn constant_factors_may_cancel_but_not_underflow() {
    let inputs = || with("x", &[], &[1e300]).with("w", &[], &[1e300]);
    let tiny = inputs().serial(|| add_misfit(read("x") * 1e-200 * 1e-200 * read("w"))).gradient();
    assert_close(&[tiny.gradients["x"].elements[0] * 1e100], &[1.0]);
    inputs().serial(|| add_misfit(read("x") - read("x"))).expect(0.0, &[("x", &[0.0])]);
}

#[test]
fn kinks_are_counted_unless_masked() {
    let kinks = |f: &(dyn Fn(Traced) -> Traced + Sync)| {
        let case = with("x", &[3], &[0.0, 4.0, 0.0]).serial(|| add_misfit(f(read("x"))));
        case.gradient().kinks
    };
    let speed = |x: Traced| (x * x).sqrt();
    assert_eq!(kinks(&|x| x * speed(x)), 2);
    assert_eq!(kinks(&|x| x.sqrt() * x.sqrt()), 0);
    assert_eq!(kinks(&|x| x * x.pow(0.3)), 0);
    assert_eq!(kinks(&|x| x.pow(1.5)), 0);
    assert_eq!(kinks(&|x| select(arange(3).gt(0), 2.0 * x * speed(x), 0.0)), 1);
    assert_eq!(kinks(&|x| select(x.gt(0), x, 0.0).sqrt()), 0);
    assert_eq!(kinks(&|x| (x * speed(x)).window(&[1], &[2])), 1);
    assert_eq!(kinks(&|x| x + x.sqrt().stop_gradient()), 0);
}

#[test]
fn kinks_are_counted_in_every_step() {
    let case = with("x", &[2], &[0.0, 1.0]).serial(|| {
        add_misfit(time_loop(5, read("x"), |x, _| x * (x * x).sqrt()));
    });
    assert_eq!(case.gradient().kinks, 5);
}
