//! Loops that exchange their halos once in several steps.

use crate::harness::*;

const SHAPE: [usize; 2] = [13, 17];

fn data() -> Arrays {
    x(&[2, 13, 17], &numbers(442)).with("forcing", &[11], numbers(11))
}

fn grid(comm: &Comm, halo: usize, exchange_every: Option<u8>) -> Grid {
    Grid::new(comm, SHAPE, GridOptions { halo, exchange_every, ..Default::default() })
}

/// Two exchanges a step that reach different ways, an older time level, a number in the state,
/// and a sum, a record and a gauge between the steps.
fn wave(grid: &Grid, steps: u64) {
    let start = grid.read_padded(&input("x"), 0.25);
    let gauges = grid.bilinear_gauges(&[[3.5, 6.25]], Point::Centre);
    let step = |(old, now, clock): (Traced, Traced, Traced), n: Traced| {
        let flux = (now.shift(&[0, 1]) - now) * start + now.shift(&[1, 0]).cumsum(0).tanh();
        let flux = grid.exchange(&[flux * input("forcing").read_record(n, &[])])[0];
        let new = 0.5 * old + 0.1 * (flux - flux.shift(&[-1, -1])) + 0.01 * clock;
        let new = grid.exchange(&[new])[0];
        record("total", grid.sum(new));
        only_when((n % 3).eq(1), || add_misfit(gauges.sample(new).sin()));
        (now, new, clock + 1.0)
    };
    let (old, now, _) = grid.time_loop(steps, (start, start, 0.0.into()), step);
    grid.record("final", grid.at(now, 1, -1) + grid.interior(old));
    add_misfit(grid.at(now, -1, 0).sin());
}

/// The step exchanges first, and carries two older time levels and a padded total.
fn leapfrog(grid: &Grid, steps: u64) {
    let start = grid.read_padded(&input("x"), 0.25);
    let step = |[older, old, now, total, depth]: [Traced; 5], n: Traced| {
        let padded = grid.exchange(&[now])[0];
        let around = padded.shift(&[0, 1]) + padded.shift(&[-1, -1]).sin() * depth;
        let new = now - 0.5 * old + 0.25 * older + 0.1 * around;
        record("total", grid.sum(new));
        add_misfit(grid.at(padded, 1, 0) * grid.interior(new));
        [old, now, new + input("forcing").read_record(n, &[]), total + new, depth]
    };
    // The second loop starts from what the first has left.
    let state = grid.time_loop(steps - 1, [start; 5], step);
    let [older, _, now, total, depth] = grid.time_loop(1, state, step);
    grid.record("final", grid.interior(now + older) + grid.at(depth, 1, 1));
    add_misfit(grid.interior(total).sin());
}

#[test]
fn the_bits_are_those_of_exchanging_at_every_call() {
    assert_same_bits(wave, 2);
}

#[test]
fn a_step_may_exchange_first() {
    assert_same_bits(leapfrog, 0);
}

#[test]
fn a_field_may_come_from_messages_or_be_exchanged_twice() {
    fn model(grid: &Grid, steps: u64) {
        let step = |u: Traced, _| {
            record("total", grid.sum(u));
            let new = grid.exchange(&[grid.interior(u + u.shift(&[0, 1]).sin())])[0];
            (0..3).fold(new, |new, _| grid.exchange(&[new])[0])
        };
        let last = grid.time_loop(steps, grid.read_padded(&input("x"), 0), step);
        add_misfit(grid.at(last, 1, 0).sin());
    }
    assert_same_bits(model, 0);
}

/// The halo is a cell for each step of a group, and `more`.
fn assert_same_bits(model: fn(&Grid, u64), more: usize) {
    for periodic in [[false; 2], [true; 2], [true, false]] {
        for (every, steps, ranks) in [(1, 3, 4), (2, 6, 1), (2, 7, 6), (3, 11, 20), (3, 2, 2)] {
            let run = |exchange_every| {
                let halo = usize::from(every) + more;
                let options = GridOptions { halo, periodic, wet: None, exchange_every };
                gradient(ranks, &data(), |comm| model(&Grid::new(comm, SHAPE, options), steps))
            };
            let (plain, deferred) = (run(None), run(Some(every)));
            assert_eq!(deferred.statistics.steps, steps);
            assert_eq!(deferred.outputs["total"].shape, [steps as usize]);
            assert_eq!((plain.misfit, &plain.outputs), (deferred.misfit, &deferred.outputs));
            assert_result(&deferred, plain.misfit, &plain.gradients["x"].elements);
        }
    }
}

#[test]
fn one_exchange_sends_only_the_cells_that_are_read() {
    let program = trace(2, std::sync::Arc::new(data()), |comm| {
        let grid = grid(comm, 3, Some(2));
        let start = grid.read_padded(&input("x"), 0);
        grid.time_loop(4, start, |u, _| {
            grid.exchange(&[u + u.shift(&[0, 1]) + u.shift(&[1, 0])])[0]
        });
    });
    let sent = program.unwrap().ranks.into_iter().map(|rank| {
        let bodies = rank.main.insts.iter().flat_map(|inst| inst.op.blocks());
        let sends = bodies.flat_map(|body| &body.insts).filter(|inst| inst.op.name() == "send");
        Vec::from_iter(sends.map(|send| rank.tables[send.args[0]].shape.to_vec()))
    });
    let sent = Vec::from_iter(sent);
    assert!(sent[0].is_empty() && sent[1].len() == 1 && sent[1][0][1..].contains(&2), "{sent:?}");
}

#[test]
fn an_error_names_the_models_own_step() {
    for wrong in 0..7 {
        assert_fails(2, &data(), &["too late", &format!("step {wrong},")], |comm| {
            let grid = grid(comm, 3, Some(3));
            grid.time_loop(7, grid.read_padded(&input("x"), 0), |u, n| {
                check(n.lt(wrong), "too late");
                grid.exchange(&[u + u.shift(&[0, 1])])[0]
            });
        });
    }
}

#[test]
fn work_that_a_neighbour_would_do_differently_is_refused() {
    type Term = fn(&Grid, Traced) -> Traced;
    let cases: [(&str, Term); 9] = [
        ("Widen `halo`", |_, u| u.shift(&[0, 2])),
        ("Widen `halo`", |grid, u| grid.interior(u).pad(&[(2, 2); 2], 0)),
        ("Widen `halo`", |grid, _| grid.read(&input("x")).pad(&[(2, 2); 2], 0)),
        ("same values", |grid, u| grid.interior(u).sum()),
        ("same values", |grid, _| arange(grid.padded_shape()[1])),
        ("same values", |_, u| u.cumsum(-1)),
        ("a branch, an inner loop", |_, u| for_loop(2, u, |u, _| u * u)),
        ("a branch, an inner loop", |_, u| when(true, || u, || -u)),
        ("alike on all ranks", |grid, _| (grid.comm().rank() as f64).into()),
    ];
    for (why, term) in cases {
        assert_fails(4, &data(), &[why, "deferred.rs"], |comm| {
            let grid = grid(comm, 2, Some(2));
            let last = grid.time_loop(4, grid.read_padded(&input("x"), 0), |u, _| {
                grid.exchange(&[u.shift(&[1, 1]) + u.shift(&[-1, -1]) + term(&grid, u)])[0]
            });
            add_misfit(grid.interior(last));
        });
    }
}

#[test]
fn terms_that_would_read_a_wrong_halo_or_count_one_are_refused() {
    type Term = fn(&Grid, Traced) -> Traced;
    let cases: [(&str, Term); 3] = [
        ("in a halo", |grid, u| grid.exchange(&[u])[0].pow(2)),
        ("exchange inside one", |grid, u| {
            let bare = grid.interior(u).pad(&[(2, 2); 2], 0);
            grid.at(for_loop(1, bare, |v, _| grid.exchange(&[v])[0]), 0, 1)
        }),
        ("exchange inside one", |grid, u| {
            let bare = grid.interior(u).pad(&[(2, 2); 2], 0);
            custom(bare, |v| grid.at(grid.exchange(&[v])[0], 0, 1), |v, _, _| v)
        }),
    ];
    for (why, term) in cases {
        assert_fails(4, &data(), &[why, "deferred.rs"], |comm| {
            let grid = grid(comm, 2, Some(1));
            let start = full(&grid.padded_shape(), input("x").read().sum());
            grid.time_loop(4, start, |u, _| {
                add_misfit(term(&grid, u));
                grid.exchange(&[u + u.shift(&[0, 1])])[0]
            });
        });
    }
}
