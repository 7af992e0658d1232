use super::*;

/// Many of these read past their fresh cells. Those must have an obstacle, and the rest be right.
#[test]
fn random_stencils_are_lifted_rightly_or_not_at_all() {
    let mut lifted = 0;
    for seed in 0..60 {
        let model: Model = &|comm| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let grid =
                grid(comm, rng.usize(1..3), [None, Some("bay"), Some("shore")][rng.usize(..3)]);
            let k = grid.read_padded(&input("k"), f64::from(rng.u8(..2)));
            let u = time_loop(3, grid.read_padded(&input("x"), 0.0), |u, n| {
                let (mut rng, mut made) =
                    (rng.clone(), vec![u, k * u, u + input("rate").read() * n]);
                for _ in 0..rng.usize(2..9) {
                    let [a, b] = [(); 2].map(|()| made[made.len() - 1 - rng.usize(..3)]);
                    let by = [(); 3].map(|()| rng.isize(-1..=1));
                    made.push(match rng.usize(..7) {
                        0 | 1 => 0.5 * (a.shift(&by) + b),
                        2 => select(a.gt(b), a, 0.9 * b),
                        3 => (a * b).sin() + k.shift(&by[1..]),
                        4 => grid.exchange(&[a])[0],
                        5 => grid.interior(a).pad(&[(grid.halo(), grid.halo()); 2], 0),
                        _ => a / (2.0 + grid.sum(b * b) * 0.01),
                    });
                }
                let last = made[made.len() - 1].tanh();
                if rng.usize(..4) > 0 { grid.exchange(&[last])[0] } else { last }
            });
            grid.record("u", u);
            add_misfit(grid.sum(u * u));
        };
        if let Blocks::Whole(_) = traced(1, model).blocks {
            assert_lifts(model);
            lifted += 1;
        }
    }
    assert!((20..55).contains(&lifted), "{lifted} were lifted");
}

/// Values are rounded so that they often tie with their limits, and some are NaN or infinite.
#[test]
fn random_tests_of_extremes_come_out_as_on_plain_ranks() {
    for seed in 0..30 {
        assert_lifts(&|comm| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let grid =
                grid(comm, rng.usize(1..3), [None, Some("bay"), Some("shore")][rng.usize(..3)]);
            let k = grid.read(&input("k"));
            let u = time_loop(3, grid.read(&input("x")), |u, n| {
                let (mut rng, mut u) = (rng.clone(), diffuse(&grid, u, k));
                for test in 0..12 {
                    let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.5][rng.usize(..4)];
                    let x = select(k.gt(2.0 * rng.f64()), odd, (2.0 * u).round());
                    let x = if rng.bool() { x } else { x.get(index![0]) };
                    let x = if rng.bool() { grid.max(x) } else { grid.min(x) }.value;
                    let x = [x, 0.5 * x, x * 3.0 / 1.5][rng.usize(..3)];
                    let limit = n + if rng.u8(..5) == 0 { odd } else { rng.i8(-2..2).into() };
                    let holds =
                        [x.lt(limit), x.le(limit), x.gt(limit), x.ge(limit)][rng.usize(..4)];
                    record(&format!("test{test}"), holds);
                    u = select(holds, u, 0.9 * u);
                }
                u
            });
            add_misfit(grid.sum(u * u));
        });
    }
}
