//! What the sweeps hold: the work that must be saved, and not only the answer.

use crate::case::*;
use ebbtide_ir::{Block, Op, Reverse, Sweeps};
use ebbtide_model::*;

fn count(block: &Block, name: &str) -> usize {
    let mut found = 0;
    block.visit(&mut |inst| found += usize::from(inst.op.name() == name));
    found
}

fn reversed(rank: &Sweeps) -> Vec<bool> {
    rank.phases.iter().map(|phase| phase.reverse.is_some()).collect()
}

/// The last rank's program and its sweeps, without source lines.
fn listing(case: &Case) -> String {
    let rank = case.program.ranks.last().unwrap();
    let text = format!("{rank}\n{}", case.sweeps().last().unwrap());
    Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("at "))).join("\n")
}

#[test]
fn listing_of_a_decay() {
    let case = with("p", &[4], &[1.0; 4]).serial(|| {
        let p = read("p");
        add_misfit(time_loop(10, p, |u, _| u - 0.1 * p.exp() * u * u));
    });
    insta::assert_snapshot!(listing(&case));
}

#[test]
fn listing_of_a_halo_exchange_with_a_check() {
    let case = with("x", &[2, 4, 20], &[1.0; 160]).on(2, |comm| {
        let options = GridOptions { exchange_every: Some(2), ..GridOptions::default() };
        let grid = Grid::new(comm, [4, 20], options);
        let last = time_loop(10, grid.read_padded(&input("x"), 0.0), |x, _| {
            let solved = tridiagonal(-0.1, 1.2 + grid.interior(x), -0.1, grid.at(x, 0, 1), 0);
            let x = grid.exchange(&[solved])[0];
            check(comm.sum(solved).isfinite(), "the run blew up");
            x
        });
        add_misfit(grid.interior(last));
    });
    insta::assert_snapshot!(listing(&case));
}

#[test]
fn listing_of_a_gauge() {
    let case = with("x", &[8, 8], &[1.0; 64]).serial(|| {
        time_loop(10, read("x"), |x, n| {
            let x = x.shift(&[0, 1]);
            only_when((n % 5).eq(0), || add_misfit(x.ravel().take(n, 0).pow(2)));
            x
        });
    });
    insta::assert_snapshot!(listing(&case));
}

#[test]
fn a_plain_run_has_no_reverse() {
    let case = with("p", &[], &[1.0]).serial(|| add_misfit(time_loop(3, read("p"), |u, _| u * u)));
    let ranks = ebbtide_compiler::compile(&case.program, &[] as &[&str], false).unwrap().ranks;
    assert_eq!(reversed(&ranks[0]), [false; 3]);
}

#[test]
fn a_spin_up_is_not_reversed_though_it_shares_its_tags() {
    let case = with("p", &[], &[0.5]).on(2, |comm| {
        let step = |u: Traced, _| {
            comm.send(u, 1 - comm.rank(), 0);
            read("p") * comm.recv(&u.ty(), 1 - comm.rank(), 0).data
        };
        let spun = time_loop(2, Traced::from(comm.rank() as f64), step).stop_gradient();
        add_own_misfit(time_loop(1, spun, step));
    });
    for rank in case.sweeps() {
        assert_eq!(reversed(&rank), [true, false, false, true, true]);
    }
    case.expect(0.125, &[("p", &[0.25])]);
}

#[test]
fn only_active_channels_have_adjoint_messages() {
    let case = with("p", &[], &[0.5]).on(2, |comm| {
        let swap = |x: Traced, tag: usize| {
            comm.send(x, 1 - comm.rank(), tag);
            comm.recv(&x.ty(), 1 - comm.rank(), tag).data
        };
        add_own_misfit(time_loop(2, read("p"), |u, n| {
            record(&format!("watched{}", comm.rank()), swap(u, 0));
            swap(u, 1) + swap(n * 1.0, 2)
        }));
    });
    let reverse = case.sweeps()[0].phases[1].reverse.clone().unwrap();
    assert_eq!(["send_adjoint", "receive_adjoint"].map(|op| count(&reverse.step, op)), [1, 1]);
    assert_eq!((count(&reverse.again, "send"), count(&reverse.again, "record")), (3, 0));
    assert_eq!(reverse.kept, 2);
}

#[test]
fn hoisting_leaves_in_the_loop_what_is_cheaper_than_memory() {
    let case = with("p", &[4, 5], &[1.0; 20]).serial(|| {
        let layers = arange(3).reshape(&[3, 1, 1]) * 0.5;
        add_misfit(time_loop(2, full(&[3, 4, 5], 1.0), |u, _| {
            let p = read("p");
            u * (p.exp() * layers) + p.shift(&[0, 1]) * u + (p * layers).sin()
        }));
    });
    let first = &case.sweeps()[0].phases[1].first;
    let found = ["read", "const", "exp", "sin", "window", "mul"].map(|op| count(first, op));
    assert_eq!(found, [0, 0, 0, 0, 1, 3]);
    case.expect_differences();
}

#[test]
fn a_sum_lags_unless_it_orders_a_choice_or_feeds_the_state() {
    let lags = |body: fn(&Comm, Traced) -> Traced| {
        let case = with("p", &[], &[0.5]).on(1, |comm| {
            add_misfit(time_loop(3, read("p"), |u, _| body(comm, u)));
        });
        case.expect_differences();
        let phase = case.sweeps()[0].phases[1].clone();
        let again = &phase.reverse.as_ref().unwrap().again;
        (count(&phase.lagging, "finish_sum"), count(again, "start_sum"))
    };
    fn watch(comm: &Comm, u: Traced) -> Traced {
        record("total", 2.0 * comm.sum(u));
        u
    }
    fn choose(comm: &Comm, u: Traced) -> Traced {
        comm.send(u, 0, 0);
        comm.recv(&u.ty(), ANY, 0).data
    }
    assert_eq!(lags(|comm, u| watch(comm, choose(comm, u))), (1, 0));
    assert_eq!(lags(|comm, u| choose(comm, watch(comm, u))), (1, 0));
    assert_eq!(lags(|comm, u| choose(comm, watch(comm, choose(comm, u)))), (0, 0));
    assert_eq!(lags(|comm, u| u * comm.sum(u)), (0, 1));
}

#[test]
fn a_later_step_of_the_same_body_holds_a_sum_back_only_if_a_choice_could_take_its_messages() {
    let lagging_sums = |choose: fn(&Comm, Traced)| {
        let mut case = with("p", &[4, 4], &[0.5; 16]).on(1, |comm| {
            let step = |u: Traced| {
                choose(comm, u);
                record("total", comm.sum(u));
                u.sin()
            };
            add_misfit(time_loop(2, read("p"), |u, _| step(step(u))));
        });
        // As in a program that an earlier release has saved.
        for inst in &mut case.program.ranks[0].main.insts {
            if let Op::TimeLoop { stride, body, .. } = &mut inst.op {
                let first = body.insts.iter().position(|inst| inst.op.name() == "sin").unwrap();
                body.insts[first + 1..].iter_mut().for_each(|inst| inst.site.later = 1);
                *stride = 2;
            }
        }
        case.sweeps()[0].phases.iter().map(|p| count(&p.lagging, "finish_sum")).sum::<usize>()
    };
    fn choose(comm: &Comm, u: Traced) {
        comm.send(u, 0, 0);
        record("got", comm.recv(&u.ty(), ANY, 0).data);
    }
    assert_eq!(lagging_sums(choose), 1);
    assert_eq!(lagging_sums(|comm, u| choose(&comm.dup(), u)), 2);
}

/// The reverse of a loop with this step, whose gradient is checked.
fn reverse_of(step: fn(Traced) -> Traced) -> Reverse {
    let case = with("u", &[4], &[0.3, -0.2, 0.8, 0.5]).serial(|| {
        add_misfit(time_loop(3, read("u"), |u, _| step(u)));
    });
    case.expect_differences();
    case.sweeps()[0].phases[1].reverse.clone().unwrap()
}

#[test]
fn a_positive_argument_needs_no_count_of_kinks() {
    let counts = |step| count(&reverse_of(step).step, "count_kinks");
    assert_eq!(counts(|u| (u * u + 0.1).sqrt()), 0);
    assert_eq!(counts(|u| select(u.lt(9) & u.gt(0), u, 1.0).sqrt()), 0);
    assert_eq!(counts(|u| (u * u).sqrt()), 1);
}

#[test]
fn a_total_is_kept_only_if_repeated_steps_find_it_anyway() {
    let feeds_back = reverse_of(|u| u / u.cos().sum());
    assert_eq!((feeds_back.kept, count(&feeds_back.step, "reduce")), (1, 1));
    let only_scored = reverse_of(|u| {
        add_misfit(u.sum().pow(2));
        u.sin()
    });
    assert_eq!((only_scored.kept, count(&only_scored.again, "reduce")), (0, 0));
}

#[test]
fn a_branch_keeps_a_few_samples_but_not_a_large_part_of_a_field() {
    let kept = |cells: &'static [usize]| {
        let values = Vec::from_iter((0..16).map(|i| 0.1 * f64::from(i)));
        let case = with("u", &[16], &values).serial(|| {
            add_misfit(time_loop(3, read("u"), |u, n| {
                let field = u.sin();
                when(n.eq(1), || add_misfit(field.take(cells, 0).pow(2)), || ());
                field + u
            }));
        });
        case.expect_differences();
        let reverse = case.sweeps()[0].phases[1].reverse.clone().unwrap();
        (reverse.kept, count(&reverse.step, "sin"))
    };
    assert_eq!(kept(&[9, 2]), (1, 0));
    assert_eq!(kept(&[9, 2, 7]), (0, 1));
}

#[test]
fn multiples_of_a_scalar_share_one_reduction() {
    let reverse = reverse_of(|u| {
        let dt = u.get(index![0]);
        u * dt + u.sin() * (dt / 3.0) + u.cos() * -(0.5 * dt)
    });
    assert_eq!(count(&reverse.step, "reduce"), 1);
}

#[test]
fn a_solution_in_the_next_state_is_not_kept_twice() {
    let case = with("b", &[4], &[1.0, 2.0, 1.0, 2.0]).on(1, |comm| {
        let apply = |x: Traced| x * read("b");
        let step = |x, _| ConjugateGradient::default().solve(comm, apply, x);
        add_misfit(time_loop(3, read("b"), step));
    });
    let sweeps = &case.sweeps()[0];
    let phase = &sweeps.phases[1];
    let kept = phase.first.results.iter().rev().take(phase.reverse.as_ref().unwrap().kept);
    // Only the two totals that tell whether the matrix has walls.
    assert_eq!(Vec::from_iter(kept.map(|&x| sweeps.tables[x].elements())), [1, 1]);
    case.expect(2.5, &[("b", &[-2.0, -0.25, -2.0, -0.25])]);
}

#[test]
fn the_reverse_grows_no_faster_than_the_model() {
    let size = |parts: usize| {
        let case = with("x", &[2], &[0.5; 2]).serial(|| {
            let part = |x: Traced, n: Traced, i| when(n.eq(i), || x.sin(), || x).cos();
            add_misfit(time_loop(2, read("x"), |x, n| (0..parts).fold(x, |x, i| part(x, n, i))));
        });
        let mut size = 0;
        let reverse = case.sweeps()[0].phases[1].reverse.clone().unwrap();
        reverse.step.visit(&mut |inst| size += usize::from(!matches!(inst.op, Op::Const(_))));
        size
    };
    assert!(size(5000) < 11 * size(500));
}

#[test]
fn a_solution_that_is_masked_by_whole_systems_is_read_from_the_next_state() {
    for (mask, solves) in [(&[5][..], 1), (&[3, 5], 2)] {
        let signs = Vec::from_iter((0..mask.iter().product()).map(|i: usize| [1.0, -1.0][i % 2]));
        let case = with("x", &[3, 5], &random(15, 2)).with("mask", mask, &signs).serial(|| {
            let is_kept = read("mask").gt(0.0);
            let step =
                |x: Traced, _| select(is_kept, tridiagonal(-0.1, 2.0 + x * x, -0.1, x, 0), 0.5);
            add_misfit(time_loop(3, read("x"), step));
        });
        let sweeps = case.sweeps().remove(0);
        let reverse = sweeps.phases.iter().find(|phase| phase.steps.is_some()).unwrap();
        assert_eq!(count(&reverse.reverse.as_ref().unwrap().step, "tridiagonal"), solves);
        case.expect_differences();
    }
}
