//! Small cases in which other adjoint tools have gone wrong.

use crate::case::*;
use ebbtide_model::*;

fn counting(to: usize) -> Vec<f64> {
    (1..=to).map(|i| i as f64).collect()
}

fn share(comm: &Comm, name: &str) -> Traced {
    let bound = |rank| input(name).shape()[0] * rank / comm.size();
    input(name).read_part(index![bound(comm.rank())..bound(comm.rank() + 1)])
}

#[test]
fn a_global_sum_is_seeded_once() {
    let twice: Vec<_> = counting(12).iter().map(|x| 2.0 * x).collect();
    for ranks in [1, 2, 3, 5, 12] {
        with("x", &[12], &counting(12))
            .on(ranks, |comm| add_misfit(comm.sum(share(comm, "x").pow(2))))
            .expect(650.0, &[("x", &twice)]);
    }
}

#[test]
fn two_global_sums_are_added() {
    let case = with("x", &[3], &counting(3)).on(3, |comm| {
        let x = share(comm, "x");
        add_misfit(comm.sum(comm.sum(x) * x) + comm.sum(x * x));
    });
    case.expect(50.0, &[("x", &[14.0, 16.0, 18.0])]);
}

#[test]
fn a_send_is_not_dead_code() {
    let case = with("x", &[], &[3.0]).on(2, |comm| match comm.rank() {
        0 => comm.send(read("x").pow(2), 1, 0),
        _ => add_misfit(5.0 * comm.recv(&floats(&[]), 0, 0).data),
    });
    case.expect(45.0, &[("x", &[30.0])]);
}

#[test]
fn a_reply_keeps_its_place_after_the_question() {
    for n in [1, 100_000] {
        let case = with("a", &[n], &vec![2.0; n]).with("b", &[n], &vec![3.0; n]).on(2, |comm| {
            if comm.rank() == 0 {
                comm.send(read("a"), 1, 0);
                add_misfit(comm.recv(&floats(&[n]), 1, 0).data.pow(2));
            } else {
                comm.send(comm.recv(&floats(&[n]), 0, 0).data * read("b"), 0, 0);
            }
        });
        case.expect(36.0 * n as f64, &[("a", &vec![36.0; n]), ("b", &vec![24.0; n])]);
    }
}

#[test]
fn uneven_pieces_are_scattered_and_gathered() {
    let case = with("x", &[8], &counting(8)).on(4, |comm| {
        let counts = [3, 0, 1, 4];
        let piece = comm.scatterv(read("x"), &counts, 0);
        if let Some(squares) = comm.gatherv(piece * piece, &counts, 0) {
            add_misfit((arange(8) + 1) * squares);
        }
    });
    case.expect(1296.0, &[("x", &Vec::from_iter(counting(8).iter().map(|i| 2.0 * i * i)))]);
}

#[test]
fn a_shared_number_is_reported_once() {
    for ranks in [1, 2, 5, 12] {
        with("n", &[], &[0.5])
            .with("x", &[12], &counting(12))
            .on(ranks, |comm| add_misfit((read("n") * share(comm, "x")).pow(2)))
            .expect(162.5, &[("n", &[650.0])]);
    }
}

#[test]
fn a_gauge_lies_between_four_tiles() {
    let case = with("x", &[2, 2], &[1.0; 4]).on(4, |comm| {
        let grid = Grid::new(comm, [2, 2], GridOptions::default());
        let gauges = grid.bilinear_gauges(&[[0.5, 0.5]], Point::Centre);
        add_misfit(0.5 * gauges.sample(grid.read(&input("x"))).pow(2));
    });
    case.expect(0.5, &[("x", &[0.25; 4])]);
}

#[test]
fn every_short_run_has_the_same_bits_on_any_schedule() {
    for steps in 0..=20 {
        let case = with("u", &[], &[1.0])
            .serial(|| add_misfit(time_loop(steps, read("u"), |u, _| u / (1.0 + u))));
        let last = 1.0 / (steps + 1) as f64;
        let outcome = case.expect(last, &[("u", &[last * last])]);
        assert_eq!(outcome.checksum(), case.frugal_gradient().checksum());
    }
}

#[test]
fn initialisation_is_reversed() {
    with("p", &[], &[2.0])
        .serial(|| add_misfit(time_loop(9, read("p").pow(2), |u, _| u / (1.0 + u))))
        .expect(4.0 / 37.0, &[("p", &[4.0 / 1369.0])]);
}

#[test]
fn a_solve_feels_its_matrix_and_works_from_rest() {
    let solve = |b: [f64; 2]| {
        with("p", &[], &[1.0]).with("b", &[2], &b).on(2, |comm| {
            let other = 1 - comm.rank();
            let diagonal = if comm.rank() == 0 { 2.0 + read("p") } else { 2.0.into() };
            let apply = |x: Traced| {
                comm.send(x, other, 0);
                diagonal * x - comm.recv(&x.ty(), other, 0).data
            };
            let x = ConjugateGradient::default().solve(comm, apply, share(comm, "b"));
            if comm.rank() == 0 {
                add_misfit(x);
            }
        })
    };
    let step = solve([1.0, 0.0]).sweeps()[0].phases[0].reverse.clone().unwrap().step;
    // The transposed solve has a loop for its starts, and one each for its rows, its symmetry, its
    // level and its patterns.
    assert_eq!(step.insts.iter().filter(|inst| inst.op.name() == "repeat").count(), 5);
    solve([1.0, 0.0]).expect(0.4, &[("p", &[-0.16]), ("b", &[0.4, 0.2])]);
    solve([0.0, 0.0]).expect(0.0, &[("p", &[0.0]), ("b", &[0.4, 0.2])]);
}

#[test]
fn a_coefficient_that_follows_the_state_is_recomputed() {
    let case = with("x", &[4], &[0.1, 0.5, 0.2, 0.9]).serial(|| {
        let step = |x: Traced, _| tridiagonal(-0.1 * x, 1.0 + 0.2 * x, -0.1 * x, x + 0.01, 0);
        add_misfit(time_loop(60, read("x"), step).pow(2));
    });
    assert_eq!(case.expect_differences().checksum(), case.frugal_gradient().checksum());
}

#[test]
fn drag_at_rest_has_no_slope() {
    let drag = |u, v| {
        with("c", &[], &[1.0]).with("u", &[], &[u]).with("v", &[], &[v]).serial(|| {
            add_misfit(read("c") * read("u") * read("u").hypot(read("v")));
        })
    };
    let at_rest = drag(0.0, 0.0).expect(0.0, &[("c", &[0.0]), ("u", &[0.0]), ("v", &[0.0])]);
    assert_eq!(at_rest.kinks, 1);
    assert_eq!(drag(3.0, 4.0).expect(15.0, &[("u", &[6.8]), ("v", &[2.4])]).kinks, 0);
}

#[test]
fn an_infinite_slope_is_an_error() {
    let case = with("p", &[], &[0.0]).serial(|| add_misfit(read("p").sqrt()));
    let error = case.try_gradient().unwrap_err().to_string();
    assert!(error.contains("not finite"), "{error}");
}

#[test]
fn a_nan_that_was_not_chosen_does_not_leak() {
    let wet = || constant(DType::Bool, &[4], &[1.0, 0.0, 0.0, 1.0]);
    with("h", &[4], &[2.0, 0.0, f64::NAN, 4.0])
        .serial(|| add_misfit(select(wet(), 1.0 / read("h"), 0.0)))
        .expect(0.75, &[("h", &[-0.25, 0.0, 0.0, -0.0625])]);
    let case = with("x", &[2], &[3.0, 3.0]).serial(|| {
        let observed = constant(DType::Float, &[2], &[1.0, f64::NAN]);
        add_misfit(select(observed.isnan(), 0.0, (read("x") - observed).pow(2)));
    });
    case.expect(4.0, &[("x", &[4.0, 0.0])]);
}
