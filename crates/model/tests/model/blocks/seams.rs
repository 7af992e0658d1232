//! Periodic grids, solvers and extremes, at random and with planted mistakes.

use super::*;

fn any_grid(comm: &Comm, rng: &mut fastrand::Rng, masks: &[Option<&str>]) -> Grid {
    let periodic = [[false, true], [true, false], [true, true], [false; 2]][rng.usize(..4)];
    let (halo, mask) = (rng.usize(1..3), masks[rng.usize(..masks.len())].map(input));
    let wet = mask.as_ref().map(Mask::Input);
    Grid::new(comm, SHAPE, GridOptions { halo, periodic, wet, ..Default::default() })
}

/// One of the things that a step may do. Some reach further than the laps, or wait for a sum.
fn change(grid: &Grid, rng: &mut fastrand::Rng, [u, other]: [Traced; 2], n: Traced) -> Traced {
    let (k, far) = (grid.read_padded(&input("k"), 0.5), grid.halo() as isize);
    let [by_y, by_x] = [(); 2].map(|()| rng.isize(-far..=far));
    let onward = |u: Traced| grid.at(grid.exchange(&[u])[0] * k, by_y, by_x) + 0.3 * u;
    match rng.usize(..12) {
        0 => (0..rng.usize(5..11)).fold(u, |u, _| onward(u).sin()),
        1 => for_loop(rng.u64(..12), u, |u, _| (onward(u) + 0.1 * other).tanh()),
        2 => for_loop(2, u, |u, _| {
            let image = onward(u);
            (u + image / (1.0 + grid.sum(image * image))).sin() + 0.1 * onward(image)
        }),
        3 => when(n.eq(1), || onward(u), || other),
        4 => onward(u + grid.read_record(&input("forcing"), n)),
        5 => onward(u - 0.02 * grid.sum_along(other, rng.usize(..2))),
        6 => onward(u / (2.0 + grid.max(other.abs()).value) + 0.1 * grid.min(u).value),
        7 => {
            let [y, x] = [[0, 12, 5], [16, 0, 3]].map(|at: [usize; 3]| Traced::from(&at[..]));
            u * grid.sample(onward(other), y, x).sum().cos()
        }
        8 => {
            let [y, x] = grid.indices();
            onward(select(x.lt(2) | y.gt(10), other, u))
        }
        // The sign of a zero must cross the seam too.
        9 => {
            u + (1.0 / grid.at(grid.exchange(&[(0.5 - u).stop_gradient() * 0.0])[0], by_y, by_x))
                .gt(0)
        }
        10 => {
            let padded = grid.exchange(&[other])[0];
            u + 0.1 * grid.interior((padded * padded.shift(&[0, by_x])).shift(&[by_y, 0]))
        }
        _ => diffuse(grid, u, grid.interior(k)),
    }
}

#[test]
fn random_periodic_models_are_lifted_rightly() {
    for seed in 0..40 {
        println!("seed {seed}");
        assert_lifts(&|comm| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let grid = &any_grid(comm, &mut rng, &[None, None, Some("bay"), Some("shore")]);
            let start = grid.read(&input("x"));
            let [u, v] = time_loop(3, [start, 0.5 * start], |mut state, n| {
                let rng = &mut rng.clone();
                for _ in 0..rng.usize(1..5) {
                    state = [change(grid, rng, state, n), state[rng.usize(..2)]];
                    state.rotate_left(rng.usize(..2));
                }
                record("most", grid.max(state[0] + 1.0).value);
                state
            });
            grid.record("u", u);
            add_misfit(grid.sum(u * v) + grid.sum(start.sin()));
        });
    }
}

#[test]
fn gauges_between_the_ends_of_a_periodic_axis_see_both() {
    assert_lifts(&|comm| {
        let grid =
            &Grid::new(comm, SHAPE, GridOptions { periodic: [true; 2], ..Default::default() });
        let gauges = grid.bilinear_gauges(&[[3.3, 16.6], [12.5, 2.2], [12.4, 16.3]], Point::Centre);
        let u = time_loop(3, grid.read(&input("x")), |u, _| {
            // That spoils just the laps in which the gauges' last cells would lie.
            let u = (0..8).fold(u, |u, _| (u + grid.at(grid.exchange(&[u])[0], 1, 1)).sin());
            gauges.record("gauges", gauges.sample(u));
            add_misfit(gauges.sample(u).sin());
            u
        });
        add_misfit(grid.sum(u * u));
    });
}

/// Its halo would hold something else than the cells that it stands for.
#[test]
fn a_padded_field_must_repeat_along_a_periodic_axis() {
    let blocks = |change: fn(Traced) -> Traced| {
        let options = GridOptions { periodic: [false, true], ..Default::default() };
        let model: Model = &|comm| {
            let grid = Grid::new(comm, SHAPE, options);
            let padded = change(grid.exchange(&[grid.read(&input("x"))])[0]);
            add_misfit((grid.at(padded, -1, 1) * grid.at(padded, 0, -1)).sin());
        };
        let program = traced(1, model);
        if let Blocks::Whole(whole) = &program.blocks {
            let found = alone(&program, whole.program.clone()).unwrap();
            assert_alike(&found, &outcome(program.clone()).unwrap(), 1e-12);
        }
        matches!(program.blocks, Blocks::Whole(_))
    };
    assert!(blocks(|x| x.set(index![.., 0], 2.0)));
    assert!(blocks(|x| x.set(index![.., 0], x.get(index![.., 1]))));
    assert!(blocks(|x| x * arange(SHAPE[0] + 2).expand_dims(1)));
    assert!(!blocks(|x| x * arange(SHAPE[1] + 2)));
    assert!(!blocks(|x| x.set(index![.., .., 0], 2.0)));
    assert!(!blocks(|x| x.set(index![.., .., 1], 2.0)));
    assert!(!blocks(|x| x.set(index![.., 0, 1..SHAPE[1] + 1], 2.0)));
    blocks(|x| x.set(index![.., 0, 1..], x.get(index![.., 1, ..SHAPE[1] + 1])));
    blocks(|x| x + x.get(index![.., 1..2]));
    blocks(|x| x + x.get(index![.., .., 0..1]));
}

const LINE_MISTAKES: usize = 8;

/// A sum along an axis as it is written with MPI, which goes wrong on several ranks if there is a `mistake`.
fn own_line_sums(comm: &Comm, seed: u64, mistake: Option<usize>) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let grid = &any_grid(comm, &mut rng, &[None, Some("shore")]);
    let (Tile { y, x }, axis) = (grid.tile(), rng.usize(..2));
    let (own, all) = ([x, y][axis].clone(), SHAPE[1 - axis]);
    let errs = |nth: usize| mistake == Some(nth) && comm.size() > 1;
    let u = time_loop(2, grid.read(&input("x")), |u, _| {
        let (mut rng, u) = (rng.clone(), diffuse(grid, u, grid.read(&input("k"))));
        let cells = if errs(0) && comm.rank() == 1 { 2.0 * u } else { u };
        let cells = if errs(1) { cells.flip(2 - axis as isize) } else { cells };
        let sums = cells.sum_along(1 + axis as isize);
        let sums = if errs(2) { sums / grid.tile_shape()[axis] } else { sums / SHAPE[axis] };
        let sums = [sums, input("rate").read() * sums][rng.usize(..2)];
        let sums = if errs(3) { sums.flip(0) } else { sums };
        let start = if errs(4) { all - own.end } else { own.start };
        let line = match rng.usize(..3) {
            _ if errs(5) => full(&[2, all], 0.5).set(index![.., own.clone()], sums),
            0 => sums.pad(&[(start, all - start - own.len())], 0.0),
            1 => zeros(&[2, all]).set(index![.., start..start + own.len()], sums),
            _ => zeros(&[2, all]).add_at(index![.., start..start + own.len()], sums),
        };
        let line = if errs(6) && comm.rank() == 2 { 0.0 * line } else { line };
        let line = if errs(7) { line + 0.1 } else { line };
        let means = comm.allreduce(line, Reduction::Sum);
        u - 0.3 * means.narrow(1, own.clone()).expand_dims(1 + axis as isize)
    });
    add_misfit(grid.sum(u * u));
}

#[test]
fn a_models_own_sums_along_an_axis_are_lifted_unless_they_are_wrong() {
    for seed in 0..12 {
        println!("seed {seed}");
        assert_lifts(&|comm| own_line_sums(comm, seed, None));
        let expected = outcome(traced(1, &|comm| own_line_sums(comm, seed, None))).unwrap();
        for mistake in 0..LINE_MISTAKES {
            let model: Model = &|comm| own_line_sums(comm, seed, Some(mistake));
            let program = trace_for_blocks([4, 12][seed as usize % 2], Arc::new(data()), model);
            // On some tiles a mistake does no harm.
            if let Ok(program @ Program { blocks: Blocks::Whole(_), .. }) = program {
                assert!([2, 4].contains(&mistake), "{mistake}");
                assert_alike(&outcome(program).unwrap(), &expected, 1e-12);
            }
        }
    }
}

const SOLVER_MISTAKES: usize = 7;

/// Implicit diffusion, which goes wrong on several ranks if there is a `mistake`.
fn implicit(comm: &Comm, seed: u64, mistake: Option<usize>) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let grid = &any_grid(comm, &mut rng, &[None, Some("shore")]);
    let errs = |nth: usize| mistake == Some(nth) && comm.rank() == 1;
    let (k, is_singular) = (grid.read_padded(&input("k"), 0.0).abs(), seed % 3 == 2);
    let faces = [[0, 1], [0, -1], [1, 0], [-1, 0]].map(|[y, x]| (y, x, grid.at(k, y, x)));
    let rate = input("rate").read() * if errs(0) { 2.0 } else { 1.0 };
    let apply = |x: Traced| {
        let padded = grid.exchange(&[if errs(1) { 1.5 * x } else { x }])[0];
        let flows = faces.map(|(y, by, far)| far * grid.interior(k) * (x - grid.at(padded, y, by)));
        flows.into_iter().fold(if is_singular { 0.0 * x } else { x }, |sum, flow| sum + rate * flow)
    };
    let (has_guess, kind) = (rng.bool(), rng.usize(..3));
    let precondition = |r: Traced| match kind {
        _ if errs(2) => r / (1.0 + arange(grid.tile_shape()[1])),
        0 => r,
        1 => r / (1.0 + grid.interior(k)),
        _ => r + 0.01 * apply(r),
    };
    let u = time_loop(2, grid.read(&input("x")).get(index![0]), |u, _| {
        let solver = ConjugateGradient { tolerance: if errs(3) { 1e-3 } else { 1e-13 }, most: 999 };
        let b = grid.at(grid.exchange(&[u.sin()])[0], 0, if errs(4) { -1 } else { 1 });
        let (guess, all) = (has_guess.then_some(u), Singular::Everywhere);
        let x = match is_singular {
            true => solver.solve_without_mean(comm, apply, b, precondition, guess, all),
            false => solver.solve_from(comm, apply, b, precondition, guess),
        };
        errs(5).then(|| check(x.lt(1e9), "one rank alone looks"));
        grid.at(grid.exchange(&[x])[0], 1, -1) * if errs(6) { 0.02 } else { 0.01 } + u
    });
    add_misfit(grid.sum(u * u));
}

#[test]
fn random_solves_are_lifted_rightly() {
    for seed in 0..9 {
        println!("seed {seed}");
        let model: Model = &|comm| implicit(comm, seed, None);
        let (serial, program) = (traced(1, model), traced(4, model));
        let whole = whole_grid(&program);
        assert_eq!(format!("{whole:?}"), format!("{:?}", whole_grid(&serial)));
        let found = alone(&program, whole.program.clone()).unwrap();
        assert_alike(&alone(&program, with_garbage(whole)).unwrap(), &found, 1e-14);
        assert_alike(&found, &outcome(program.clone()).unwrap(), 1e-9);
    }
}

#[test]
fn no_mistake_in_a_solve_is_lifted() {
    for (seed, mistake) in (0..2 * SOLVER_MISTAKES).map(|n| (n as u64, n % SOLVER_MISTAKES)) {
        let model: Model = &|comm| implicit(comm, seed, Some(mistake));
        let program = trace_for_blocks(4, Arc::new(data()), model);
        let is_lifted = program.is_ok_and(|program| matches!(program.blocks, Blocks::Whole(_)));
        assert!(!is_lifted, "seed {seed}, mistake {mistake}");
    }
}

#[test]
fn an_extreme_may_meet_any_factor_and_another_extreme() {
    assert_lifts(&|comm| {
        let grid = grid(comm, 1, None);
        let u = grid.read(&input("x"));
        let (least, most) = (grid.min(u).value, grid.max(u).value);
        let tests = [(most * -2.0).lt(1.0), (2.0 / most).lt(1.0), least.lt(most)];
        add_misfit(tests.into_iter().fold(u, |u, holds| select(holds, u.sin(), u * most)));
    });
}

/// Of equal cells, the first has the whole derivative.
#[test]
fn a_tie_of_extremes_goes_where_it_does_on_plain_ranks() {
    for seed in 0..6 {
        assert_lifts(&|comm| {
            let grid = any_grid(comm, &mut fastrand::Rng::with_seed(seed), &[None, Some("bay")]);
            let x = grid.read(&input("x"));
            let tied = x - x.stop_gradient() + (3.0 * x).round();
            add_misfit(0.3 * grid.max(tied).value - grid.min(tied).value.sin());
        });
    }
}
