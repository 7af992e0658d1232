//! Loops whose steps share an exchange of halos.

use crate::harness::*;

const SHAPE: [usize; 2] = [13, 17];

fn data() -> Arrays {
    x(&[2, 13, 17], &numbers(442)).with("forcing", &[11], numbers(11))
}

fn grid(comm: &Comm, halo: usize, exchange_every: Option<u8>) -> Grid {
    Grid::new(comm, SHAPE, GridOptions { halo, exchange_every, ..Default::default() })
}

/// More for a step to do.
type Also = fn(&Comm);

/// A message of the model's own, which keeps its steps from being grouped.
fn message(comm: &Comm) {
    comm.sendrecv(1.0, comm.rank(), comm.rank(), 0);
}

/// Two exchanges a step that reach different ways, an older time level, a number in the state,
/// and a sum, a record and a gauge between the steps.
fn wave(grid: &Grid, steps: u64, also: Also) {
    let start = grid.read_padded(&input("x"), 0.25);
    let gauges = grid.bilinear_gauges(&[[3.5, 6.25]], Point::Centre);
    let step = |(old, now, clock): (Traced, Traced, Traced), n: Traced| {
        let flux = (now.shift(&[0, 1]) - now) * start + now.shift(&[1, 0]).cumsum(0).tanh();
        let flux = grid.exchange(&[flux * input("forcing").read_record(n, &[])])[0];
        let new = 0.5 * old + 0.1 * (flux - flux.shift(&[-1, -1])) + 0.01 * clock;
        let new = grid.exchange(&[new])[0];
        record("total", grid.sum(new));
        also(grid.comm());
        only_when((n % 3).eq(1), || add_misfit(gauges.sample(new).sin()));
        (now, new, clock + 1.0)
    };
    let (old, now, _) = grid.time_loop(steps, (start, start, 0.0.into()), step);
    grid.record("final", grid.at(now, 1, -1) + grid.interior(old));
    add_misfit(grid.at(now, -1, 0).sin());
}

/// The step exchanges first, and carries two older time levels and a padded total.
fn leapfrog(grid: &Grid, steps: u64, also: Also) {
    let start = grid.read_padded(&input("x"), 0.25);
    let step = |[older, old, now, total, depth]: [Traced; 5], n: Traced| {
        let padded = grid.exchange(&[now])[0];
        let around = padded.shift(&[0, 1]) + padded.shift(&[-1, -1]).sin() * depth;
        let new = now - 0.5 * old + 0.25 * older + 0.1 * around;
        record("total", grid.sum(new));
        also(grid.comm());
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
    fn model(grid: &Grid, steps: u64, also: Also) {
        let step = |u: Traced, _| {
            record("total", grid.sum(u));
            also(grid.comm());
            let new = grid.exchange(&[grid.interior(u + u.shift(&[0, 1]).sin())])[0];
            (0..3).fold(new, |new, _| grid.exchange(&[new])[0])
        };
        let last = grid.time_loop(steps, grid.read_padded(&input("x"), 0), step);
        add_misfit(grid.at(last, 1, 0).sin());
    }
    assert_same_bits(model, 0);
}

/// The halo is a cell for each step of a group, and `more`.
fn assert_same_bits(model: fn(&Grid, u64, Also), more: usize) {
    for periodic in [[false; 2], [true; 2], [true, false]] {
        for (every, steps, ranks) in [(1, 3, 4), (2, 6, 1), (2, 7, 6), (3, 11, 20), (3, 2, 2)] {
            let model = |comm: &Comm, also| {
                let (halo, exchange_every) = (usize::from(every) + more, Some(every));
                let options = GridOptions { halo, periodic, wet: None, exchange_every };
                model(&Grid::new(comm, SHAPE, options), steps, also)
            };
            let [plain, grouped] = [(message as Also, 1), (|_| (), every)].map(|(also, every)| {
                let found = period(ranks, &data(), |comm| model(comm, also));
                assert!(found == u32::from(every) || steps < 3, "{found} for {every}");
                gradient(ranks, &data(), |comm| model(comm, also))
            });
            assert_eq!(grouped.statistics.steps, steps);
            assert_eq!(grouped.outputs["total"].shape, [steps as usize]);
            assert_eq!((plain.misfit, &plain.outputs), (grouped.misfit, &grouped.outputs));
            assert_result(&grouped, plain.misfit, &plain.gradients["x"].elements);
        }
    }
}

/// The most steps that a turn of any time loop stands for.
pub fn period(ranks: usize, data: &Arrays, model: impl Fn(&Comm) + Sync) -> u32 {
    let program = trace(ranks, std::sync::Arc::new(data.clone()), model).unwrap();
    let stride = |inst: &ebbtide_ir::Inst| match inst.op {
        ebbtide_ir::Op::TimeLoop { stride, .. } => stride,
        _ => 0,
    };
    program.ranks[0].main.insts.iter().map(stride).max().unwrap()
}

#[test]
fn a_plain_model_is_grouped_unasked_unless_it_waits_for_a_sum_in_each_step() {
    let data = x(&[64, 96], &numbers(64 * 96));
    let heat = |comm: &Comm, is_fed_back: bool| {
        let grid = Grid::new(comm, [64, 96], GridOptions::default());
        let start = grid.read(&input("x"));
        add_misfit(time_loop(24, start, |u, _| {
            let (t, total) = (grid.exchange(&[u])[0], comm.sum(u));
            record("total", total);
            let rate = if is_fed_back { 1.0 / total } else { 0.1.into() };
            u + rate * start * (grid.at(t, 0, 1) + grid.at(t, -1, 0) - 2.0 * u)
        }));
    };
    for ranks in [2, 4] {
        assert!(period(ranks, &data, |comm| heat(comm, false)) > 1);
        assert_eq!(period(ranks, &data, |comm| heat(comm, true)), 1);
    }
}

#[test]
fn the_period_follows_the_work_the_tiles_and_the_ranks() {
    let chosen = |ranks: usize, side: usize, operations: usize| {
        period(ranks, &x(&[side, side], &numbers(side * side)), |comm| {
            let grid = Grid::new(comm, [side, side], GridOptions::default());
            add_misfit(time_loop(24, grid.read(&input("x")), |u, _| {
                let t = grid.exchange(&[u])[0];
                let around = grid.at(t, 0, 1) + grid.at(t, 0, -1) + grid.at(t, 1, 0);
                (0..operations).fold(around + grid.at(t, -1, 0), |new, _| new * u)
            }));
        })
    };
    assert_eq!(chosen(4, 128, 2), 4, "a light step is bound by memory and messages");
    assert_eq!(chosen(4, 128, 60), 2, "a heavy step pays for its halo");
    assert_eq!(chosen(81, 400, 60), 4, "but a network costs more");
    assert_eq!(chosen(17, 128, 2), 1, "small tiles keep their memory");
    assert_eq!([chosen(1, 128, 2), chosen(1, 512, 2)], [1, 4], "a lone rank gains past its cache");
}

#[test]
fn the_cells_of_a_frame_that_mean_nothing_have_no_kinks() {
    let kinks = |least: f64| {
        let outcome = gradient(6, &data(), |comm| {
            let grid = grid(comm, 1, Some(3));
            let start = grid.read(&input("x")) - least;
            add_misfit(time_loop(7, start * start, |u, _| {
                0.5 * grid.at(grid.exchange(&[u])[0], 1, -1) + (u * u).sqrt()
            }));
        });
        outcome.kinks
    };
    assert!(kinks(0.0) == 0 && kinks(numbers(1)[0]) > 0);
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
fn work_that_a_neighbour_would_do_differently_runs_as_written() {
    type Term = fn(&Grid, Traced) -> Traced;
    let cases: [Term; 11] = [
        |_, u| u.shift(&[0, 3]),
        |grid, u| grid.interior(u).pad(&[(2, 2); 2], 0).shift(&[0, 1]),
        |grid, _| grid.read(&input("x")).pad(&[(2, 2); 2], 0).shift(&[1, 0]),
        |grid, u| grid.interior(u).sum(),
        |grid, _| arange(grid.padded_shape()[1]),
        |_, u| u.cumsum(-1),
        |_, u| u.cast(DType::Bool).cast(DType::Int) * 2,
        |_, u| for_loop(2, u, |u, _| u * u),
        |_, u| when(true, || u, || -u),
        |grid, _| (grid.comm().rank() as f64).into(),
        |grid, _| grid.comm().sendrecv(1.0, grid.comm().rank(), ANY, 0).data.lt(0) & false,
    ];
    let model = |comm: &Comm, term: Term| {
        let grid = grid(comm, 2, Some(2));
        grid.time_loop(4, grid.read_padded(&input("x"), 0), |u, _| {
            grid.exchange(&[u.shift(&[1, 1]) + u.shift(&[-1, -1]) + term(&grid, u)])[0]
        });
    };
    assert_eq!(period(4, &data(), |comm| model(comm, |_, u| u.shift(&[0, 2]))), 2);
    for (case, term) in cases.into_iter().enumerate() {
        assert_eq!(period(4, &data(), |comm| model(comm, term)), 1, "case {case}");
    }
}

#[test]
fn a_term_that_would_count_a_halo_is_refused() {
    assert_fails(4, &data(), &["in a halo", "grouping.rs"], |comm| {
        let grid = grid(comm, 2, Some(2));
        let start = full(&grid.padded_shape(), input("x").read().sum());
        grid.time_loop(4, start, |u, _| {
            add_misfit(grid.exchange(&[u])[0].pow(2));
            grid.exchange(&[u + u.shift(&[0, 1])])[0]
        });
    });
}

#[test]
fn the_last_faces_of_an_input_that_is_one_short_stay_zero() {
    let data = data().with("u", &[13, 16], numbers(208)).with("v", &[3, 12, 17], numbers(612));
    let [alone, grouped] = [1, 3].map(|every| {
        gradient(4, &data, |comm| {
            let grid = grid(comm, 1, Some(every));
            let u = grid.read(&input("u"));
            let last = grid.time_loop(6, grid.read(&input("x")) * u, |c, n| {
                let (padded, v) = (grid.exchange(&[c])[0], grid.read_record(&input("v"), n % 3));
                c + 0.1 * (u * grid.at(padded, 0, -1) + v * grid.at(padded, -1, 0))
            });
            add_misfit(last * last);
        })
    });
    assert_result(&grouped, alone.misfit, &alone.gradients["x"].elements);
}
