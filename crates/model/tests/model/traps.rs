//! Small cases that other adjoint tools have got wrong.

use crate::harness::*;
use ebbtide_runtime::Options;

fn counting(count: u32, f: impl Fn(f64) -> f64) -> Vec<f64> {
    (1..=count).map(|i| f(i.into())).collect()
}

#[test]
fn a_global_score_is_seeded_once() {
    for ranks in [1, 2, 3, 5, 12] {
        let outcome = gradient(ranks, &x(&[12], &counting(12, |i| i)), |comm| {
            add_misfit(comm.sum(own_share(comm).pow(2)));
        });
        assert_result(&outcome, 650.0, &counting(12, |i| 2.0 * i));
    }
}

#[test]
fn two_global_sums_add() {
    let outcome = of_members(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| {
        let x = own_row(comm);
        add_shared_misfit(comm.sum(comm.sum(x) * x) + comm.sum(x * x), comm);
    });
    assert_result(&outcome, 50.0, &[14.0, 16.0, 18.0]);
}

#[test]
fn a_send_is_not_dead_code() {
    let outcome = gradient(2, &x(&[], &[3.0]), |comm| match comm.rank() {
        0 => comm.send(input("x").read().pow(2), 1, 0),
        _ => add_misfit(5.0 * comm.recv(&float(&[]), 0, 0).data),
    });
    assert_result(&outcome, 45.0, &[30.0]);
}

#[test]
fn a_send_and_a_receive_keep_their_order_at_any_size() {
    for len in [1, 8_000_000] {
        let data = x(&[2, len], &[vec![2.0; len], vec![3.0; len]].concat());
        let outcome = gradient(2, &data, |comm| {
            let own = own_row(comm);
            match comm.rank() {
                0 => add_misfit(comm.sendrecv(own, 1, 1, 0).data.pow(2)),
                _ => comm.send(comm.recv(&own.ty(), 0, 0).data * own, 0, 0),
            }
        });
        assert!(outcome.gradients["x"].elements == [vec![36.0; len], vec![24.0; len]].concat());
    }
}

#[test]
fn uneven_scatter_and_gather() {
    let outcome = gradient(4, &x(&[8], &counting(8, |i| i)), |comm| {
        let piece = comm.scatterv(input("x").read(), &[3, 0, 1, 4], 0);
        if let Some(squares) = comm.gatherv(piece * piece, &[3, 0, 1, 4], 0) {
            add_misfit((arange(8) + 1) * squares);
        }
    });
    assert_result(&outcome, 1296.0, &counting(8, |i| 2.0 * i * i));
}

#[test]
fn a_shared_scalar_has_one_gradient() {
    for ranks in [1, 2, 3, 5, 12] {
        let outcome = gradient(ranks, &x(&[], &[0.5]), |comm| {
            let own = 12 * comm.rank() / comm.size()..12 * (comm.rank() + 1) / comm.size();
            add_misfit((input("x").read() * (arange(own.len()) + (own.start + 1))).pow(2));
        });
        assert_result(&outcome, 162.5, &[650.0]);
    }
}

#[test]
fn a_gauge_between_four_tiles_is_not_lost() {
    let model = |place: [f64; 2]| {
        move |comm: &Comm| {
            let grid = Grid::new(comm, [2, 2], GridOptions::default());
            let gauges = grid.bilinear_gauges(&[place], Point::Centre);
            add_misfit(0.5 * gauges.sample(grid.read(&input("x"))).pow(2));
        }
    };
    let data = x(&[2, 2], &[1.0; 4]);
    assert_result(&gradient(4, &data, model([0.5, 0.5])), 0.5, &[0.25; 4]);
    assert_fails(4, &data, &["gauge 0 at (0.5, 2) is outside"], model([0.5, 2.0]));
}

/// The checksums of a model under budgets from the least that is accepted to an ample one, and how
/// many different amounts of recomputation they led to.
fn under_every_budget(ranks: usize, data: &Arrays, model: impl Fn(&Comm) + Sync) -> usize {
    let ample = gradient(ranks, data, &model);
    let run = |bytes: u64| {
        let options = Options { rank_bytes: Some(bytes), max_recompute: 1e3, ..interpreted() };
        run_with(options, local(), ranks, data, &model).ok()
    };
    let (mut refused, mut accepted) = (0, 1 << 30);
    while accepted - refused > 1024 {
        let middle = (refused + accepted) / 2;
        *(if run(middle).is_some() { &mut accepted } else { &mut refused }) = middle;
    }
    let recomputed = (0..25).map(|extra| {
        let outcome = run(accepted + extra * 8 * CELLS as u64).unwrap();
        assert_eq!(outcome.checksum(), ample.checksum());
        outcome.statistics.recomputed_steps
    });
    std::collections::BTreeSet::from_iter(recomputed).len()
}

/// Enough that a snapshot weighs in the budget.
const CELLS: usize = 512;

#[test]
fn any_step_count_and_snapshot_count() {
    let data = x(&[CELLS], &[1.0; CELLS]);
    for steps in 0..=20 {
        let model =
            |_: &Comm| add_misfit(time_loop(steps, input("x").read(), |u, _| u / (1.0 + u)));
        let end = 1.0 / (steps + 1) as f64;
        assert_result(&gradient(1, &data, model), CELLS as f64 * end, &[end * end; CELLS]);
        assert!(under_every_budget(1, &data, model) > 2 || steps < 10);
    }
}

#[test]
fn a_matrix_that_follows_the_state_is_recomputed_with_it() {
    let schedules = under_every_budget(2, &x(&[2 * CELLS], &numbers(2 * CELLS)), |comm| {
        add_uncompared_misfit(time_loop(60, own_share(comm), |level, _| {
            let ratio = 0.1 * level * level + 1e-4 * comm.sum(level);
            tridiagonal(-ratio, 1.0 + 2.0 * ratio, -ratio, level, 0)
        }));
    });
    assert!(schedules > 2);
}

#[test]
fn initialisation_is_reversed_too() {
    let outcome = gradient(1, &x(&[], &[2.0]), |_| {
        add_misfit(time_loop(9, input("x").read().pow(2), |u, _| u / (1.0 + u)));
    });
    assert_result(&outcome, 4.0 / 37.0, &[4.0 / 1369.0]);
}

#[test]
fn a_solve_is_sensitive_to_its_matrix_and_right_from_rest() {
    // The input is p, and then b.
    let model = |comm: &Comm| {
        let (x, other) = (input("x"), 1 - comm.rank());
        let diagonal = 2.0 + x.read_part(index![0]) * other;
        let apply = |u: Traced| diagonal * u - comm.sendrecv(u, other, other, 0).data;
        let b = x.read_part(index![1 + comm.rank()]);
        add_misfit(ConjugateGradient::default().solve(comm, apply, b) * other);
    };
    assert_result(&gradient(2, &x(&[3], &[1.0, 1.0, 0.0]), model), 0.4, &[-0.16, 0.4, 0.2]);
    assert_result(&gradient(2, &x(&[3], &[1.0, 0.0, 0.0]), model), 0.0, &[0.0, 0.4, 0.2]);
}

#[test]
fn drag_has_a_gradient_at_rest() {
    let drag = |_: &Comm| {
        let velocity = input("x").read();
        add_misfit(velocity.take(0, 0) * velocity.pow(2).sum().sqrt());
    };
    assert_result(&gradient(1, &x(&[2], &[0.0, 0.0]), drag), 0.0, &[0.0, 0.0]);
    assert_result(&gradient(1, &x(&[2], &[3.0, 4.0]), drag), 15.0, &[6.8, 2.4]);
}

#[test]
fn the_branch_not_chosen_does_not_leak() {
    let outcome = gradient(1, &x(&[4], &[2.0, 0.0, f64::NAN, 4.0]), |_| {
        add_misfit(select((arange(4) % 3).eq(0), 1.0 / input("x").read(), 0));
    });
    assert_result(&outcome, 0.75, &[-0.25, 0.0, 0.0, -0.0625]);
    let outcome = gradient(1, &x(&[2], &[2.0, 3.0]), |_| {
        let observed = Traced::from(&[f64::NAN, 1.0][..]);
        add_misfit(select(observed.isnan(), 0, (input("x").read() - observed).pow(2)));
    });
    assert_result(&outcome, 4.0, &[0.0, 4.0]);
}

#[test]
fn an_infinite_derivative_is_reported_with_its_step() {
    assert_fails(1, &x(&[], &[3.0]), &["step 3", "rank 0"], |_| {
        time_loop(4, (), |(), n| add_misfit((input("x").read() - n).sqrt()));
    });
}
