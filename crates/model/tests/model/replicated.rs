//! Which terms of the misfit count once, and which for each rank.

use crate::harness::*;

/// `x` is 1, 2, 3, and each of three ranks has one element as its own.
#[track_caller]
fn assert_scores(misfit: f64, slopes: [f64; 3], model: impl Fn(&Comm, Traced) + Sync) {
    let outcome = gradient(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| model(comm, own_share(comm)));
    assert_result(&outcome, misfit, &slopes);
}

/// The same for an ensemble, which has no serial run.
#[track_caller]
fn assert_members_score(misfit: f64, slopes: [f64; 3], model: impl Fn(&Comm, Traced) + Sync) {
    let outcome = of_members(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| model(comm, own_row(comm)));
    assert_result(&outcome, misfit, &slopes);
}

fn first() -> Traced {
    input("x").read_part(index![0])
}

#[test]
fn results_of_collectives_count_once() {
    assert_scores(36.0, [12.0; 3], |comm, own| add_misfit(comm.sum(own).pow(2)));
    assert_members_score(2.0, [0.0, 1.0, 0.0], |comm, own| add_misfit(comm.bcast(own, 1)));
    assert_members_score(6.0, [1.0; 3], |comm, own| add_misfit(comm.allgather(own)));
    assert_members_score(36.0, [12.0; 3], |comm, own| {
        add_shared_misfit(comm.sum(own).pow(2), comm)
    });
    assert_scores(12.0, [2.0; 3], |comm, own| {
        let total = comm.sum(own);
        (0..2).for_each(|_| add_misfit(total));
    });
}

#[test]
fn a_prior_counts_once_even_inside_a_sum() {
    assert_scores(1.0, [2.0, 0.0, 0.0], |_, _| add_misfit(first().pow(2)));
    assert_scores(7.5, [2.5, 2.0, 3.0], |_, own| {
        add_misfit(0.5 * ((own * own).sum() + first().pow(3)))
    });
    assert_scores(-4.0, [-0.5, -1.5, -2.5], |comm, own| {
        add_misfit((comm.sum(own) - (own * own).sum()) / 2)
    });
}

#[test]
fn shared_state_counts_once_whatever_else_is_carried() {
    assert_scores(12.0, [2.0; 3], |comm, own| {
        let state = vec![0.0.into(); 2 + comm.rank()];
        let state = time_loop(3, state, |mut state: Vec<Traced>, _| {
            (state[0], state[1]) = (state[0] + comm.sum(own), state[0]);
            state
        });
        add_misfit(state[1]);
    });
    assert_members_score(12.0, [2.0; 3], |comm, own| {
        let one = |i: usize| arange(3).eq(i) * own;
        let step = |sums: Traced, _| sums + comm.allreduce(one(comm.rank()), Reduction::Sum);
        add_shared_misfit(time_loop(2, zeros(&[3]), step), comm);
    });
}

#[test]
fn terms_that_only_look_alike_count_for_each_rank() {
    assert_scores(6.0, [6.0, 0.0, 0.0], |comm, _| {
        add_misfit(comm.sum(zeros(&[6 / comm.size()]) + first()));
    });
    assert_members_score(30.0, [5.0; 3], |comm, own| {
        add_own_misfit(comm.sum(own) * (1 + comm.rank().min(1)))
    });
    assert_scores(1.0, [1.0, 0.0, 0.0], |comm, _| add_misfit(comm.sum(first() / comm.size())));
    assert_members_score(18.0, [3.0; 3], |comm, own| {
        time_loop(3, (), |(), n| {
            let total = comm.sum(own);
            only_when(n.eq(comm.rank()), || add_own_misfit(total));
        });
    });
}

#[test]
fn a_prior_may_also_be_one_ranks_own_term() {
    assert_scores(7.5, [2.0, 2.0, 3.0], |_, own| {
        add_misfit(0.5 * (own.pow(2).sum() + first().pow(2)))
    });
    assert_scores(7.5, [2.0, 2.0, 3.0], |comm, own| {
        add_misfit(
            0.5 * ((own * own).sum() + if comm.rank() == 0 { first().pow(2) } else { 0.0.into() }),
        );
    });
}

#[test]
fn a_shared_term_that_every_rank_gives_to_a_sum_is_refused() {
    for shape in [&[][..], &[2]] {
        let words = ["replicated.rs", "this collective"];
        assert_fails(3, &x(&[3], &[1.0, 2.0, 3.0]), &words, |comm| {
            add_misfit(comm.sum(zeros(shape) + first()));
        });
    }
}

#[test]
fn a_uniform_array_counts_as_it_does_on_one_rank() {
    assert_scores(2.0, [2.0, 0.0, 0.0], |_, _| add_misfit(zeros(&[2]) + first()));
    assert_scores(24.0, [4.0; 3], |comm, own| add_misfit(full(&[4], comm.sum(own))));
    assert_scores(2.0, [6.0, 0.0, 0.0], |_, _| {
        add_misfit(time_loop(3, full(&[2], 1.0), |boxes: Traced, _| boxes * first()));
    });
    assert_scores(6.0, [6.0, 0.0, 0.0], |comm, _| add_misfit(full(&[6 / comm.size()], first())));
}

#[test]
fn weights_that_add_up_to_those_of_one_rank_count_for_each_rank() {
    assert_scores(6.0, [6.0, 0.0, 0.0], |comm, _| add_misfit(first() * (6 / comm.size())));
    assert_scores(1.0, [2.0, 0.0, 0.0], |comm, _| add_misfit(first().pow(2) / comm.size()));
    assert_scores(6.0, [6.0, 0.0, 0.0], |comm, _| {
        (0..6 / comm.size()).for_each(|_| add_misfit(first()));
    });
}

#[test]
fn a_shared_value_among_a_ranks_own_is_refused() {
    let refused = |term: fn(Traced, Traced) -> Traced| {
        let words = ["replicated.rs", "by itself", "changes with the rank count"];
        assert_fails(3, &x(&[6], &numbers(6)), &words, |comm| {
            add_misfit(term(own_share(comm), first().exp()));
        });
    };
    refused(|own, prior| concatenate(&[own, prior.expand_dims(0)], 0).pow(2));
    refused(|own, prior| time_loop(2, 0.0.into(), |total: Traced, _| total + own.sum() + prior));
    refused(|own, prior| {
        let [with, without] = [prior, 0.0.into()].map(|x| concatenate(&[own, x.expand_dims(0)], 0));
        (with - without.sin()).pow(2)
    });
    // The ranks' own data reach the scored part of the state only in the third step.
    refused(|own, prior| time_loop(3, [prior; 3], |[a, b, c], _| [b, c, own.sum() + a])[0]);

    assert_members_score(7.0, [-5.0, 1.0, 1.0], |comm, own| {
        add_misfit(own / first());
        add_shared_misfit(first() / first(), comm);
    });
    assert_scores(9.0, [4.0, 1.0, 1.0], |_, own| add_uncompared_misfit(own + first()));
    assert_scores(14.0, [4.0, 2.0, 2.0], |comm, own| {
        let prior = if comm.rank() == 0 { first().abs() } else { 0.0.into() };
        add_misfit(time_loop(2, 0.0.into(), |total: Traced, _| total + own.sum() + prior));
    });
}

#[test]
fn a_model_that_needs_several_ranks_may_add_a_total_but_no_other_shared_term() {
    let several = |comm: &Comm| assert!(comm.size() > 1);
    assert_scores(6.0, [1.0; 3], |comm, own| {
        several(comm);
        add_misfit(comm.sum(own));
    });
    assert_fails(2, &x(&[1], &[1.0]), &["add_shared_misfit"], |comm| {
        several(comm);
        add_misfit(first());
    });
}

#[test]
fn a_total_that_is_divided_by_the_rank_count_is_refused() {
    let refused = |ranks: usize, term: fn(Traced, Traced, usize) -> Traced| {
        let words = ["replicated.rs", "add_own_misfit", "add_shared_misfit"];
        assert_members_fail(ranks, &x(&[3], &[1.0, 2.0, 3.0]), &words, |comm| {
            add_misfit(term(comm.sum(own_row(comm)), own_row(comm), comm.size()));
        });
    };
    refused(2, |total, _, size| total / size);
    refused(2, |total, _, size| total * (1.0 / size as f64));
    refused(3, |total, own, size| own + 0.5 * (total * (1.0 / size as f64)));
    refused(3, |_, _, size| (input("x").read() / size).sum());

    assert_members_score(2.0, [1.0 / 3.0; 3], |comm, own| add_misfit(own / comm.size()));
    assert_members_score(2.0, [1.0 / 3.0; 3], |comm, own| {
        let mean = comm.sum(own) / comm.size();
        (comm.rank() == 0).then(|| add_misfit(mean));
    });
    let half = |comm: &Comm| add_shared_misfit(0.5 * comm.sum(own_row(comm)), comm);
    assert_result(&of_members(2, &x(&[2], &[1.0, 2.0]), half), 1.5, &[0.5; 2]);
}

#[test]
fn one_rank_at_a_time_records_a_value_of_its_own() {
    assert_fails(3, &x(&[3], &[1.0, 2.0, 3.0]), &["replicated.rs", "comm.rank == 0"], |comm| {
        record("any", own_row(comm));
    });
    let outcome = forward(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| {
        own_output("in_turn");
        time_loop(3, (), |(), n| {
            (comm.rank() == 0).then(|| record("lowest", own_row(comm)));
            only_when(n.eq(comm.rank()), || record("in_turn", own_row(comm)));
        });
    });
    assert_eq!(outcome.outputs["lowest"].elements, [1.0; 3]);
    assert_eq!(outcome.outputs["in_turn"].elements, [1.0, 2.0, 3.0]);
}

#[test]
fn a_constant_with_the_shape_of_a_tile_is_each_ranks_own() {
    assert_scores(9.0, [9.0, 0.0, 0.0], |comm, _| {
        let grid = Grid::new(comm, [3, 2], GridOptions::default());
        let weights = [1.0, 2.0].repeat(grid.tile_shape()[0]);
        add_misfit(first() * constant(DType::Float, &grid.tile_shape(), &weights));
    });
    assert_scores(6.0, [6.0, 0.0, 0.0], |comm, _| {
        let grid = Grid::new(comm, [3, 2], GridOptions::default());
        add_misfit(full(&grid.tile_shape(), first()));
    });
}

#[test]
fn indexing_does_not_make_a_prior_a_tile() {
    assert_scores(7.0, [0.0, 2.0, 1.0], |_, _| {
        let all = input("x").read();
        add_misfit(all.set(index![..1], zeros(&[1])));
        add_misfit(all.take(&[1usize][..], 0));
    });
}
