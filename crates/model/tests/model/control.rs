use crate::harness::*;

#[test]
fn branches_and_sub_cycles() {
    let serial = |x: &[f64]| {
        let run = |mut u: f64| {
            let mut misfit = 0.0;
            for n in 0..6 {
                (0..3).for_each(|turn| u = (u + 0.1 * f64::from(turn)).sin() + 0.3);
                u = if u > 1.25 { 0.4 * u } else { u * u };
                misfit += if n % 2 == 1 { u } else { 0.0 };
            }
            misfit
        };
        x.iter().map(|&u| run(u)).sum()
    };
    for ranks in RANKS {
        assert_like_serial(ranks, &x(&[ranks], &numbers(ranks)), serial, |comm| {
            time_loop(6, own_row(comm), |u, n| {
                let u = for_loop(3, u, |u, turn| (u + 0.1 * turn).sin() + 0.3);
                let u = when(u.gt(1.25), || 0.4 * u, || u * u);
                only_when((n % 2).eq(1), || add_own_misfit(u));
                u
            });
        });
    }
}

#[test]
fn loops_stop_on_a_global_test() {
    let serial = |x: &[f64]| {
        let mut u = x.to_vec();
        while u.iter().sum::<f64>() > 2.0 {
            u.iter_mut().for_each(|u| *u /= 1.0 + *u);
        }
        u.iter().map(|u| u * u).sum()
    };
    let data = x(&[20], &numbers(20));
    for ranks in RANKS {
        assert_like_serial(ranks, &data, serial, |comm| {
            let step = |u: Traced, _| (u / (1.0 + u), comm.sum(u / (1.0 + u)).le(2));
            add_misfit(time_loop_until(100, own_share(comm), step).pow(2));
        });
        assert_like_serial(ranks, &data, serial, |comm| {
            let u = while_loop_with(
                Slopes::Turns,
                100,
                own_share(comm),
                |&u, _| comm.sum(u).gt(2),
                |u, _| u / (1.0 + u),
            );
            add_misfit(u.pow(2));
        });
    }
}

#[test]
fn forcing_is_streamed_and_interpolated_in_time() {
    let times = [0.0, 1.0, 2.5, 3.0];
    let serial = |x: &[f64]| {
        let run = |cell: usize| {
            (0..7).fold(0.0, |u: f64, n| {
                let time = 0.5 * f64::from(n);
                let k = times[1..3].iter().filter(|&&later| later <= time).count();
                let weight = (time - times[k]) / (times[k + 1] - times[k]);
                u.cos() * (x[16 * k + cell] * (1.0 - weight) + x[16 * (k + 1) + cell] * weight)
            })
        };
        (0..16).map(run).sum()
    };
    for ranks in RANKS {
        assert_like_serial(ranks, &x(&[4, 4, 4], &numbers(64)), serial, |comm| {
            let grid = Grid::new(comm, [4, 4], GridOptions::default());
            add_misfit(time_loop(7, zeros(&grid.tile_shape()), |u, n| {
                let read = |record| grid.read_record(&input("x"), record);
                u.cos() * interpolate_in_time(times[..].into(), 0.5 * n, read)
            }));
        });
    }
}

#[test]
fn spin_up_is_cut_off_by_stop_gradient() {
    let outcome = gradient(1, &x(&[], &[2.0]), |_| {
        let p = input("x").read();
        let spun_up = time_loop(3, 1.0.into(), |u: Traced, _| u * p).stop_gradient();
        add_misfit(time_loop(2, spun_up, |u, _| u * p));
    });
    assert_result(&outcome, 32.0, &[32.0]);
}

#[test]
fn a_custom_rule_replaces_the_derivative() {
    let outcome = of_members(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| {
        add_misfit(time_loop(2, own_row(comm), |u, _| {
            custom(u, |u| u * u, |u, y, dy| dy * (u + y))
        }));
    });
    assert_result(&outcome, 98.0, &[2.0 * 2.0, 6.0 * 20.0, 12.0 * 90.0]);
}

#[test]
fn a_solver_of_ones_own_may_be_unsymmetric() {
    let serial = |x: &[f64]| score([(x[1] - x[0] * x[2] / 3.0) / 2.0, x[2] / 3.0]);
    assert_like_serial(1, &x(&[3], &numbers(3)), serial, |_| {
        let x = input("x").read();
        let (upper, diagonal) = (x.take(0, 0), Traced::from(&[2.0, 3.0][..]));
        add_misfit(traced_score(linear_solve(
            |u| diagonal * u + upper * u.shift(&[1]),
            x.get(index![1..]),
            |b| tridiagonal(0, diagonal, upper, b, 0),
            |b| tridiagonal(upper, diagonal, 0, b, 0),
        )));
    });
}

#[test]
fn conjugate_gradients_refuse_what_they_cannot_solve() {
    let data = x(&[8], &numbers(8));
    let model = |most, skew: f64| {
        move |comm: &Comm| {
            let apply = |u: Traced| 3.0 * u - u.shift(&[1]) - skew * u.shift(&[-1]);
            let solver = ConjugateGradient { most, ..Default::default() };
            add_misfit(solver.solve(comm, apply, input("x").read()).pow(2));
        }
    };
    assert_fails(1, &data, &["did not converge", "in 2 iterations", "control.rs"], model(2, 1.0));
    assert_fails(1, &data, &["need a symmetric matrix"], model(500, 1.01));
}

#[test]
fn conjugate_gradients_take_any_scale() {
    for scale in [1e-200, 1e200] {
        let outcome = gradient(2, &x(&[2], &[1.0, 2.0]), |comm| {
            let solver = ConjugateGradient::default();
            let b = scale * own_share(comm);
            add_misfit(solver.solve_preconditioned(comm, |u| 4.0 * u, b, |r| r / 3.0));
        });
        assert_result(&outcome, 0.75 * scale, &[0.25 * scale; 2]);
    }
}

#[test]
fn a_first_guess_changes_neither_the_solution_nor_its_derivative() {
    for factor in [0.0, 1.0, -1e200, 1e-200, f64::NAN, f64::INFINITY] {
        let outcome = gradient(2, &x(&[4], &[1.0, 2.0, 4.0, 0.5]), |comm| {
            let (solver, own) = (ConjugateGradient::default(), own_share(comm));
            let b = zeros(&own.shape()) + 1.0;
            add_misfit(solver.solve_from(comm, |u| own * u, b, |r| r, factor * own));
        });
        assert_result(&outcome, 3.75, &[-1.0, -0.25, -0.0625, -4.0]);
    }
}

#[test]
fn conjugate_gradients_keep_their_accuracy_over_few_turns_and_many() {
    for (len, shift, tolerance) in [(3, 1.0, 1e-30), (300, 10.0, 1e-20), (300, 1e-4, 1e-12)] {
        let values = Vec::from_iter((0..len).map(|i| (f64::from(i).powi(2)).sin()));
        let outcome = gradient(1, &x(&[len as usize], &values), |comm| {
            let apply = |u: Traced| (2.0 + shift) * u - u.shift(&[1]) - u.shift(&[-1]);
            let (solver, b) = (ConjugateGradient { tolerance, most: 400 }, input("x").read());
            let residual = b - apply(solver.solve(comm, apply, b.stop_gradient()));
            record("residual", comm.sum(residual * residual) / comm.sum(b * b));
            add_misfit(b);
        });
        let residual = outcome.outputs["residual"].elements[0].sqrt();
        assert!(residual < 2.0 * tolerance + 2e-15, "{len}, {shift}: {residual:e}");
    }
}

#[test]
fn a_good_guess_saves_iterations() {
    let data = x(&[4], &[1.0, 2.0, 4.0, 0.5]);
    let model = |power: f64| {
        move |comm: &Comm| {
            let (solver, own) = (ConjugateGradient { most: 1, tolerance: 1e-9 }, own_share(comm));
            let (own, b) = (own.stop_gradient(), zeros(&own.shape()) + 1.0);
            add_misfit(solver.solve_from(comm, |u| own * u, b, |r| r, own.pow(power) * 7.0));
        }
    };
    assert_result(&gradient(2, &data, model(-1.0)), 3.75, &[0.0; 4]);
    assert_fails(2, &data, &["did not converge"], model(2.0));
    assert_fails(1, &data, &["the guess is float[3]"], |comm| {
        let solver = ConjugateGradient::default();
        add_misfit(solver.solve_from(comm, |u| u, input("x").read(), |r| r, zeros(&[3])));
    });
}

#[test]
fn either_branch_may_give_a_plain_number() {
    let outcome = gradient(1, &x(&[2], &[2.0, 3.0]), |_| {
        let x = input("x").read();
        time_loop(3, (), |(), n| {
            let (a, b) = when(n.eq(0), || (1.into(), x * x), || (x, Traced::from(0)));
            add_misfit(a + b);
        });
    });
    assert_result(&outcome, 25.0, &[6.0, 8.0]);
}
