use crate::harness::*;

fn ring(comm: &Comm) -> (usize, usize) {
    ((comm.rank() + 1) % comm.size(), (comm.rank() + comm.size() - 1) % comm.size())
}

/// Each rank's value after `steps` of `u = u * sin(u before it) + 0.5`, scored by rank.
fn serial_ring(x: &[f64], steps: usize) -> f64 {
    let before = |u: &[f64], i: usize| u[(i + u.len() - 1) % u.len()];
    let step = |u: Vec<f64>, _| (0..u.len()).map(|i| u[i] * before(&u, i).sin() + 0.5).collect();
    score((0..steps).fold(x.to_vec(), step))
}

#[track_caller]
fn assert_ring(steps: usize, run: impl Fn(&Comm, Traced) -> Traced + Sync) {
    for ranks in RANKS {
        assert_like_serial(
            ranks,
            &x(&[ranks], &numbers(ranks)),
            |x| serial_ring(x, steps),
            |comm| {
                add_own_misfit(run(comm, own_row(comm)).pow(2) * (comm.rank() + 1));
            },
        );
    }
}

#[test]
fn sendrecv_round_a_ring_with_traced_tags() {
    assert_ring(7, |comm, u| {
        let (next, before) = ring(comm);
        time_loop(7, u, |u, n| u * comm.sendrecv(u, next, before, n).data.sin() + 0.5)
    });
}

#[test]
fn persistent_requests() {
    assert_ring(6, |comm, u| {
        let (next, before) = ring(comm);
        let (sender, receiver) = (comm.send_init(next, 4), comm.recv_init(&u.ty(), before, ANY));
        time_loop(3, u, |u, _| {
            for_loop(2, u, |u, _| {
                u * waitall(&[receiver.start(), sender.start(u)])[0].data.sin() + 0.5
            })
        })
    });
}

#[test]
fn requests_stay_open_across_steps() {
    assert_ring(9, |comm, u| {
        let (next, before) = ring(comm);
        let start = |u: Traced| (u, comm.isend(u, next, 0), comm.irecv(&u.ty(), before, 0));
        let finish = |(u, sent, coming): (Traced, Request, Request)| {
            u * waitall(&[coming, sent])[0].data.sin() + 0.5
        };
        finish(time_loop(8, start(u), |state, _| start(finish(state))))
    });
}

#[test]
fn waiting_out_of_order_keeps_each_cotangent_with_its_message() {
    let outcome = gradient(2, &x(&[2], &[2.0, 3.0]), |comm| {
        if comm.rank() == 0 {
            (0..2).for_each(|i| comm.send(input("x").read_part(index![i]), 1, 0));
        } else {
            let (first, second) = (comm.irecv(&float(&[]), 0, 0), comm.irecv(&float(&[]), 0, 0));
            add_misfit(10.0 * second.wait().data + first.wait().data);
        }
    });
    assert_result(&outcome, 32.0, &[1.0, 10.0]);
}

#[test]
fn envelopes_tell_the_source_tag_and_count() {
    let outcome = gradient(2, &x(&[3], &[1.0, 2.0, 3.0]), |comm| {
        if comm.rank() == 1 {
            let x = input("x").read();
            comm.send_first(x, x.lt(2.5).sum(), 0, 9);
            comm.send(arange(2), 0, 1);
            return comm.send(zeros(&[0]), 0, 2);
        }
        let (none, seen) = (comm.iprobe(ANY, 5), comm.probe(ANY, ANY));
        let got = comm.recv(&float(&[4]), seen.source, seen.tag);
        let ints = comm.recv(&Type::new(DType::Int, &[2]), 1, 1).data;
        let empty = comm.recv(&float(&[1]), 1, ANY);
        let facts =
            [none.found, seen.count, got.source, got.tag, got.count, ints.sum(), empty.count];
        record("facts", stack(&facts, 0));
        add_misfit(traced_score(got.data));
    });
    assert_eq!(outcome.outputs["facts"].elements, [0.0, 2.0, 1.0, 9.0, 2.0, 1.0, 0.0]);
    assert_result(&outcome, 9.0, &[2.0, 8.0, 0.0]);
}

/// Rank 0 folds everyone's value in the order it is given them, which must be that of the ranks.
#[track_caller]
fn assert_folds_in_rank_order(fold: impl Fn(&Comm, Vec<Request>) -> Traced + Sync) {
    for ranks in RANKS {
        let serial = |x: &[f64]| x.iter().fold(0.0, |sum, x| 0.5 * sum + x * x);
        assert_like_serial(ranks, &x(&[ranks], &numbers(ranks)), serial, |comm| {
            comm.send(own_row(comm).pow(2), 0, 0);
            if comm.rank() == 0 {
                let requests = (0..ranks).rev().map(|rank| comm.irecv(&float(&[]), rank, 0));
                add_misfit(fold(comm, requests.collect()));
            }
        });
    }
}

#[test]
fn waitany_completes_each_request_once() {
    assert_folds_in_rank_order(|comm, requests| {
        let (sum, mut requests) =
            for_loop(comm.size() as u64, (0.0.into(), requests), |state, turn| {
                let (sum, mut requests): (Traced, Vec<_>) = state;
                let (position, message) = waitany(&mut requests);
                check(
                    message.source.eq(turn) & (position + turn).eq(comm.size() - 1),
                    "out of order",
                );
                (0.5 * sum + message.data, requests)
            });
        check(waitany(&mut requests).0.eq(-1), "a request was left");
        sum
    });
}

#[test]
fn waitsome_completes_all_that_are_ready() {
    assert_folds_in_rank_order(|_, mut requests| {
        let (completed, messages) = waitsome(&mut requests);
        check(completed, "a message was left");
        messages.iter().rev().fold(0.0.into(), |sum: Traced, message| 0.5 * sum + message.data)
    });
}

#[test]
fn waitany_takes_sends_first() {
    let outcome = forward(1, &Arrays::default(), |comm| {
        let mut requests = [comm.irecv(&float(&[]), 0, 0), comm.isend(1.0, 0, 0)];
        record("order", stack(&[0; 3].map(|_| waitany(&mut requests).0), 0));
    });
    assert_eq!(outcome.outputs["order"].elements, [1.0, 0.0, -1.0]);
}

#[test]
fn test_says_no_until_the_message_can_exist() {
    let outcome = gradient(2, &x(&[2], &[2.0, 3.0]), |comm| {
        let own = own_row(comm);
        if comm.rank() == 1 {
            return comm.send(own * comm.recv(&own.ty(), 0, 0).data, 0, 1);
        }
        let mut reply = comm.irecv(&own.ty(), 1, 1);
        let (early, nothing) = reply.test();
        comm.send(own, 1, 0);
        let (late, message) = reply.test();
        check(!early & late & reply.test().0, "wrong answers");
        add_misfit(message.data + nothing.data);
    });
    assert_result(&outcome, 6.0, &[3.0, 2.0]);
}

#[test]
fn destinations_may_depend_on_data() {
    for ranks in RANKS {
        let target = |x: f64| (x * 100.0) as usize % ranks;
        let serial = |x: &[f64]| {
            let arrivals = |rank| x.iter().filter(move |&&x| target(x) == rank);
            (0..ranks).map(|rank| arrivals(rank).fold(0.0, |sum, x| 0.5 * sum + x).powi(2)).sum()
        };
        assert_like_serial(ranks, &x(&[ranks], &numbers(ranks)), serial, |comm| {
            let own = own_row(comm);
            let target = (own * 100.0).cast(DType::Int) % ranks;
            let due = comm.allreduce(arange(ranks).eq(target), Reduction::Sum).take(comm.rank(), 0);
            comm.send(own, target, 0);
            let take = |sum: Traced, _| 0.5 * sum + comm.recv(&own.ty(), ANY, 0).data;
            let sum = while_loop(ranks as u64, 0.0.into(), |_, taken| taken.lt(due), take);
            add_own_misfit(sum.pow(2));
        });
    }
}

#[test]
fn a_message_may_not_cross_the_edge_of_a_custom_function() {
    let model = |comm: &Comm, [sends, waits]: [bool; 2]| {
        let (next, own) = ((comm.rank() + 1) % comm.size(), own_row(comm));
        let last = (comm.rank() + comm.size() - 1) % comm.size();
        // A message with another tag, wholly inside, does not excuse it.
        let send = |x: Traced, tag: usize| comm.send(x, next, tag);
        let receive = |tag: usize| comm.recv(&own.ty(), last, tag).data;
        (!sends).then(|| send(own, 0));
        let inside = |x: Traced| {
            sends.then(|| send(x, 0));
            send(x, 1);
            receive(1) + if waits { receive(0) } else { x }
        };
        add_own_misfit(custom(own, inside, |_, _, cotangent| 2.0 * cotangent));
        (!waits).then(|| add_own_misfit(receive(0)));
    };
    let data = x(&[3], &[1.0, 2.0, 3.0]);
    for ranks in [1, 3] {
        for ends in [[true, false], [false, true]] {
            assert_fails(ranks, &data, &["messages.rs", "same side"], |comm| model(comm, ends));
        }
    }
    // With one tag, only the order of matching tells that these two messages cross.
    assert_fails(3, &data, &["messages.rs", "same side"], |comm| {
        let (next, last, own) = ((comm.rank() + 1) % 3, (comm.rank() + 2) % 3, own_row(comm));
        comm.send(own, next, 0);
        let inside = |x: Traced| {
            comm.send(x, next, 0);
            comm.recv(&own.ty(), last, 0).data
        };
        add_own_misfit(custom(own, inside, |_, _, cotangent| cotangent));
        add_own_misfit(comm.recv(&own.ty(), last, 0).data);
    });
    assert_result(&gradient(3, &data, |comm| model(comm, [true; 2])), 12.0, &[2.0; 3]);
    assert_result(&gradient(3, &data, |comm| model(comm, [false; 2])), 18.0, &[3.0; 3]);
}
