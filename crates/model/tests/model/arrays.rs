use crate::harness::*;

/// Asserts the shape, values and gradient of a function of `x`.
#[track_caller]
fn assert_maps(
    from: &[usize],
    to: &[usize],
    serial: impl Fn(&[f64]) -> Vec<f64>,
    function: impl Fn(Traced) -> Traced + Sync,
) {
    let values = numbers(from.iter().product());
    let outcome = assert_like_serial(
        1,
        &x(from, &values),
        |x| score(serial(x)),
        |_| {
            let y = function(input("x").read());
            record("y", y);
            add_misfit(traced_score(y.cast(DType::Float)));
        },
    );
    assert_eq!(outcome.outputs["y"].shape, to);
    assert_close(&outcome.outputs["y"].elements, &serial(&values), 1e-14);
}

/// As `assert_maps`, for a function that only moves elements. -1 stands for a zero.
#[track_caller]
fn assert_picks(from: &[usize], to: &[usize], picks: &[i32], f: impl Fn(Traced) -> Traced + Sync) {
    assert_maps(
        from,
        to,
        |x| picks.iter().map(|&i| *x.get(i as usize).unwrap_or(&0.0)).collect(),
        f,
    );
}

fn ints(shape: &[usize], values: &[f64]) -> Traced {
    constant(DType::Int, shape, values)
}

fn values_of(function: impl Fn() -> Traced + Sync) -> Vec<f64> {
    forward(1, &Arrays::default(), |_| record("y", function())).outputs["y"].elements.clone()
}

fn list(values: &[f64]) -> Traced {
    values.into()
}

#[test]
fn elementwise_functions_match_the_standard_library() {
    type Pair = (fn(Traced) -> Traced, fn(f64) -> f64);
    let pairs: [Pair; 19] = [
        (|x| x.tan(), f64::tan),
        (|x| x.sinh(), f64::sinh),
        (|x| x.cosh(), f64::cosh),
        (|x| (x - 1.0).arcsin(), |x| (x - 1.0).asin()),
        (|x| (x - 1.0).arccos(), |x| (x - 1.0).acos()),
        (|x| (x - 1.0).arcsinh(), |x| (x - 1.0).asinh()),
        (|x| (x + 1.0).arccosh(), |x| (x + 1.0).acosh()),
        (|x| (x - 1.0).arctanh(), |x| (x - 1.0).atanh()),
        (|x| x.exp2() + x.log2() * x.log10(), |x| x.exp2() + x.log2() * x.log10()),
        (|x| x.hypot(2), |x| x.hypot(2.0)),
        (|x| x.pow(x), |x| x.powf(x)),
        (|x| x.pow(3) + x.pow(4) * x.pow(-2), |x| x.powi(3) + x * x),
        (|x| x.clip(0.7, 1.2), |x| x.clamp(0.7, 1.2)),
        (|x| x + (-7.0 * x).floor_divide(2), |x| x + (-3.5 * x).floor()),
        (|x| (-x) % 0.3, |x| (-x).rem_euclid(0.3)),
        (|x| x.logaddexp(1), |x| (x.exp() + 1f64.exp()).ln()),
        (|x| x.copysign(x - 1.0), |x| x.copysign(x - 1.0)),
        (|x| x.fmin(f64::NAN).fmax(1), |x| x.max(1.0)),
        (|x| x * (x - 1.0).heaviside(0.5), |x| x * f64::from(x > 1.0)),
    ];
    for (traced, plain) in pairs {
        assert_maps(&[6], &[6], |x| x.iter().map(|&x| plain(x)).collect(), traced);
    }
}

#[test]
fn types_promote_as_in_numpy() {
    forward(1, &Arrays::default(), |_| {
        let (int, bool) = (arange(3), arange(3).gt(0));
        let floats = [int / 2, int + 0.5, int.pow(0.5), bool * 1.0, int.floor_divide(2.0)];
        assert!(floats.iter().all(|x| x.dtype() == DType::Float));
        let ints = [int * 2, int.pow(5), int.floor_divide(2), bool.sum(), int % 2];
        assert!(ints.iter().all(|x| x.dtype() == DType::Int));
    });
    assert_eq!(values_of(|| list(&[-1.7, 2.9]).cast(DType::Int).pow(5)), [-1.0, 32.0]);
    assert_eq!(values_of(|| (arange(4) - 2).floor_divide(2)), [-1.0, -1.0, 0.0, 0.0]);
    let odd = || list(&[1.0, f64::NAN, f64::NEG_INFINITY]);
    assert_eq!(
        values_of(|| odd().isfinite() + 2 * odd().isnan() + 4 * odd().isinf()),
        [1.0, 2.0, 4.0]
    );
    assert_eq!(
        values_of(|| stack(&[arange(3).any(), arange(3).all(), zeros(&[0]).all()], 0)),
        [1.0, 0.0, 1.0]
    );
}

#[test]
fn basic_indexing() {
    let step = |start, stop, step| Index::Range { start, stop, step };
    assert_picks(&[3, 4], &[2], &[9, 10], |x| x.get(index![-1, 1..-1]));
    assert_picks(&[3, 4], &[3, 1], &[2, 6, 10], |x| {
        x.get(index![Index::Ellipsis, 2, Index::NewAxis])
    });
    assert_picks(&[12], &[4], &[10, 7, 4, 1], |x| x.get(&[step(Some(-2), None, -3)]));
    assert_picks(&[12], &[2], &[7, 8], |x| x.get(index![7..9]));
    assert_picks(&[4], &[3], &[1, 2, 3], |x| x.get(index![1..99]));
    assert_picks(&[4], &[0], &[], |x| x.get(index![3..1]));
    assert_picks(&[4], &[0], &[], |x| x.get(&[step(Some(-9), None, -1)]));
}

#[test]
fn indexing_by_arrays() {
    let pair = |a, b| ints(&[2], &[a, b]);
    assert_picks(&[3, 4], &[2], &[11, 1], |x| x.get(index![pair(-1.0, 0.0), pair(3.0, 1.0)]));
    assert_picks(&[2, 3], &[2, 2], &[2, 2, 5, 5], |x| x.get(index![.., pair(2.0, 2.0)]));
    // A slice between two lookups moves their axis to the front, and an integer counts as one.
    assert_picks(&[2, 2, 2], &[2, 2], &[1, 3, 4, 6], |x| {
        x.get(index![pair(0.0, 1.0), .., pair(1.0, 0.0)])
    });
    assert_picks(&[2, 2, 2], &[2, 2], &[5, 7, 4, 6], |x| x.get(index![1, .., pair(1.0, 0.0)]));
    assert_picks(&[2, 3], &[2, 1], &[2, 3], |x| x.take_along_axis(ints(&[2, 1], &[2.0, 0.0]), 1));
}

#[test]
fn writing_by_index() {
    assert_picks(&[2, 3], &[2, 3], &[0, 3, 3, 3, 3, 3], |x| {
        x.set(index![.., 1..], x.get(index![1, 0]))
    });
    assert_picks(&[2, 3], &[2, 3], &[0, 1, 2, 2, 1, 0], |x| {
        x.set(index![1], x.get(index![0]).flip(0))
    });
    assert_picks(&[2, 2, 2], &[2, 2, 2], &[0, 6, 2, 7, 6, 5, 7, 7], |x| {
        let (first, last) = (ints(&[2], &[0.0, 1.0]), ints(&[2], &[1.0, 0.0]));
        x.set(index![first, .., last], x.get(index![1, 1]))
    });
    let added = |x: &[f64]| vec![x[0], x[1] + x[2], x[2], x[3] + x[0] + x[1]];
    assert_maps(&[4], &[4], added, |x| {
        x.add_at(index![ints(&[3], &[3.0, -1.0, 1.0])], x.narrow(0, 0..3))
    });
    assert_picks(&[2, 3], &[2, 3], &[0, 1, 2, 3, -1, 5], |x| {
        x.set(index![ints(&[1], &[1.0]), 1..2], 0)
    });
}

#[test]
fn moving_elements() {
    assert_picks(&[4], &[4], &[1, 2, 3, -1], |x| x.shift(&[1]));
    assert_picks(&[4], &[4], &[3, 0, 1, 2], |x| x.roll(5, 0));
    assert_picks(&[2, 2], &[2, 3], &[0, 1, 0, 2, 3, 2], |x| {
        concatenate(&[x, x.narrow(1, 0..1)], -1)
    });
    assert_picks(&[2], &[2, 2], &[0, 1, 1, 0], |x| stack(&[x, x.flip(0)], 1));
    assert_picks(&[2, 3], &[3, 2], &[0, 3, 1, 4, 2, 5], |x| x.transpose(&[1, 0]));
    assert_picks(&[3], &[6], &[1, 1, 0, 1, 2, 1], |x| x.pad(&[(2, 1)], x.take(1, 0)));
    for (how, picks) in [
        (Continuation::Edge, [0, 0, 0, 1, 2, 2, 2, 2]),
        (Continuation::Wrap, [1, 2, 0, 1, 2, 0, 1, 2]),
        (Continuation::Reflect, [2, 1, 0, 1, 2, 1, 0, 1]),
        (Continuation::Symmetric, [1, 0, 0, 1, 2, 2, 1, 0]),
    ] {
        assert_picks(&[3], &[8], &picks, |x| x.extend(&[(2, 3)], how));
    }
}

#[test]
fn reductions_and_products() {
    let running = |x: &[f64]| (1..=5).map(|n| x[..n].iter().product()).collect();
    assert_maps(&[5], &[5], running, |x| x.cumprod(0));
    assert_maps(&[3], &[2], |x| vec![x[1] - x[0], x[2] - x[1]], |x| x.diff(0));
    let variances = |x: &[f64]| x.chunks(2).map(|row| (row[0] - row[1]).powi(2) / 2.0).collect();
    assert_maps(&[3, 2], &[3], variances, |x| x.var_over(&[-1], 1.0, false));
    assert_maps(&[2, 2], &[], |x| vec![x[0] * x[1] + x[2] * x[3]], |x| x.prod_along(1).sum());
    let square = |x: &[f64]| (0..4).map(|i| x[i & 2] * x[i & 1] + x[i | 1] * x[i | 2]).collect();
    assert_maps(&[2, 2], &[2, 2], square, |x| x.matmul(x));
    assert_maps(&[2, 2], &[2], |x| square(x)[..2].to_vec(), |x| x.take(0, 0).matmul(x));
    let ties = || constant(DType::Float, &[2, 3], &[2.0, 1.0, 1.0, 0.0, f64::NAN, 9.0]);
    assert_eq!(values_of(|| ties().argmin(1)), [1.0, 1.0]);
    assert_eq!(values_of(|| ties().argmax(0)), [0.0, 1.0, 1.0]);
}

#[test]
fn tridiagonal_solves_its_system() {
    assert_picks(&[4, 2], &[4, 2], &[0, 1, 2, 3, 4, 5, 6, 7], |x| {
        let (off, diagonal) = (-x.take(0, 0), 4.0 + x);
        tridiagonal(
            off,
            diagonal,
            off,
            diagonal * x + off * (x.shift(&[1, 0]) + x.shift(&[-1, 0])),
            0,
        )
    });
}

#[test]
fn sorting_and_searching() {
    for count in [1, 2, 5, 8, 13] {
        let sorted = |x: &[f64]| {
            let mut x = x.to_vec();
            x.chunks_mut(count).for_each(|row| row.sort_by(f64::total_cmp));
            x
        };
        assert_maps(&[2, count], &[2, count], sorted, |x| x.sort(-1));
    }
    assert_eq!(
        values_of(|| list(&[f64::NAN, 2.0, 1.0, 2.0, 1.0]).argsort(0)),
        [2.0, 4.0, 1.0, 3.0, 0.0]
    );
    let find = |side| {
        list(&[1.0, 2.0, 2.0, 3.0, 5.0]).searchsorted(list(&[0.0, 2.0, 5.0, f64::NAN]), side)
    };
    assert_eq!(values_of(|| find(Side::Left)), [0.0, 1.0, 4.0, 5.0]);
    assert_eq!(values_of(|| find(Side::Right)), [0.0, 3.0, 5.0, 5.0]);
}

#[test]
fn interpolation() {
    let line = |x: &[f64]| {
        vec![x[0], x[0] + (x[1] - x[0]) * x[1], x[2], x[1] + (x[2] - x[1]) * (x[0] - 1.0) / 2.0]
    };
    assert_maps(&[3], &[4], line, |x| {
        let points = stack(&[(-4.0).into(), x.take(1, 0), 7.0.into(), x.take(0, 0)], 0);
        points.interp(list(&[0.0, 1.0, 3.0]), x)
    });
    let between = |x: &[f64]| {
        let (up, along) = (x[1], x[0] - 1.0);
        vec![(1.0 - up) * (x[1] + along * (x[2] - x[1])) + up * (x[4] + along * (x[5] - x[4]))]
    };
    assert_maps(&[2, 3], &[], between, |x| x.bilinear(x.get(index![0, 1]), x.get(index![0, 0])));
    assert_picks(&[2, 3], &[], &[5], |x| x.bilinear(1.0, 2.0));
}

#[test]
fn constant_indices_read_only_their_part_of_an_input() {
    let part =
        || input("x").read_part(index![ints(&[3], &[-1.0, 0.0, 3.0]), .., ints(&[1], &[1.0])]);
    assert_picks(&[4, 2, 2], &[3, 2], &[13, 15, 1, 3, 13, 15], |_| part());
    let data = std::sync::Arc::new(x(&[4, 2, 2], &numbers(16)));
    let program = trace(1, data, |_| add_misfit(part())).unwrap();
    assert!(program.ranks[0].tables.types.iter().all(|ty| ty.elements() <= 6));
}
