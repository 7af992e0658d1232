//! Each kind of message through whole jobs: packed, in separate workers and over sockets.

use crate::{Case, bits};
use ebbtide_model::*;
use ebbtide_runtime::{Goal, Local, Options, Tensor, prepare};

const RANKS: usize = 4;
const STEPS: u64 = 9;
const START: [f64; 2 * RANKS] = [0.31, -0.72, 0.53, 0.94, -0.15, 0.66, 0.47, -0.28];

fn layouts() -> [Local; 4] {
    let layout = |workers, sockets, delays| Local { workers, sockets, delays, ..Local::default() };
    [
        layout(1, false, Some(1)),
        layout(3, false, Some(2)),
        layout(RANKS, true, None),
        layout(2, true, Some(3)),
    ]
}

/// `model` maps a rank's two numbers to two others, which the misfit weighs.
fn case(model: impl Fn(&Comm, Traced) -> Traced + Sync) -> Case {
    Case::new(RANKS, &[("x", &[RANKS, 2], &START)], |comm| {
        let last = model(comm, input("x").read_part(index![comm.rank()]));
        add_own_misfit(last * last * (comm.rank() + 1));
    })
}

/// Checks the gradient against differences of plain runs, and that nothing else changes a bit.
fn assert_sound(model: impl Fn(&Comm, Traced) -> Traced + Sync) {
    let case = case(model);
    let outcome = case.outcome().unwrap();
    let plain = prepare(&case.program, &Options { goal: Goal::Forward, ..case.options.clone() });
    let moved = |element: usize, by: f64| {
        let mut x = START;
        x[element] += by;
        let x = Tensor { shape: [RANKS, 2].into(), elements: x.into() };
        let local = Local { threads: Some(1), ..Local::default() };
        local.run(plain.as_ref().unwrap(), &[("x".into(), x.into())].into()).unwrap().misfit
    };
    assert_eq!(moved(0, 0.0), outcome.misfit);
    let gradient = &outcome.gradients["x"].elements;
    let size = gradient.iter().map(|slope| slope.abs()).sum::<f64>();
    for (element, slope) in gradient.iter().enumerate() {
        let difference = (moved(element, 1e-6) - moved(element, -1e-6)) / 2e-6;
        assert!((slope - difference).abs() < 1e-6 * size, "{element}: {slope} and {difference}");
    }

    let tight = case.with_snapshots(2);
    for layout in layouts() {
        let again = case.run(&tight, &layout).unwrap();
        assert!(again.statistics.recomputed_steps > 0);
        assert_eq!(bits(&again), bits(&outcome), "{layout:?}");
    }
    let case = case.compiled();
    assert_eq!(bits(&case.run(&case.with_snapshots(3), &layouts()[2]).unwrap()), bits(&outcome));
}

/// The failure of a model, which must be the same in every layout.
fn failure(model: impl Fn(&Comm, Traced, Traced) + Sync) -> String {
    let case = case(|comm, x| {
        time_loop(STEPS, x, |x, n| {
            model(comm, x, n.eq(5));
            x.sin()
        })
    });
    let failure = case.failure(&Local::default());
    layouts().iter().for_each(|layout| assert_eq!(case.failure(layout), failure));
    assert!(failure.step == Some(5) && failure.site.unwrap().starts_with(file!()));
    failure.message
}

/// Folds in a message so that the order matters, and derivatives neither die nor explode.
fn mix(x: Traced, mail: Traced) -> Traced {
    0.9 * x + 0.3 * (x + 2.0 * mail).sin()
}

fn next(comm: &Comm) -> usize {
    (comm.rank() + 1) % comm.size()
}

fn previous(comm: &Comm) -> usize {
    (comm.rank() + comm.size() - 1) % comm.size()
}

/// Sends `x` to every rank, this one included, and posts a receive from each.
fn trade(comm: &Comm, x: Traced) -> Vec<Request> {
    (0..RANKS).for_each(|rank| comm.send(x, rank, 0));
    (0..RANKS).rev().map(|rank| comm.irecv(&x.ty(), rank, 0)).collect()
}

#[test]
fn waitany_and_waitsome() {
    assert_sound(|comm, x| {
        time_loop(STEPS, x, |x, _| {
            let mut requests = trade(comm, x);
            let x = mix(x, waitany(&mut requests).1.data);
            let x = waitsome(&mut requests).1.iter().fold(x, |x, mail| mix(x, mail.data));
            waitall(&requests).iter().fold(x, |x, mail| mix(x, mail.data))
        })
    });
}

#[test]
fn a_loop_that_tests_until_its_message_comes() {
    assert_sound(|comm, x| {
        time_loop(STEPS, x, |x, _| {
            if comm.rank() == 0 {
                comm.send(x, 1, 0);
            }
            let start = (x, comm.irecv(&x.ty(), previous(comm), 0), Traced::from(false));
            let (x, ..) = while_loop(
                8,
                start,
                |(.., done), _| !*done,
                |(x, mut request, _), turn| {
                    let (done, mail) = request.test();
                    // Higher ranks send after more turns, so rank 0 is told no several times.
                    let passes = turn.eq(2 * comm.rank()) & Traced::from(comm.rank() > 0);
                    comm.send(x, select(passes, next(comm), NOBODY), 0);
                    (mix(x, mail.data), request, done & turn.ge(2 * comm.rank()))
                },
            );
            x
        })
    });
}

#[test]
fn probes_of_messages_whose_tag_and_size_depend_on_data() {
    assert_sound(|comm, x| {
        time_loop(STEPS, x, |x, n| {
            let count = (x.gt(0.0).sum() + n) % 3;
            comm.send_first(x, count, next(comm), 10 + count);
            let seen = comm.probe(ANY, ANY);
            let mail = comm.recv(&x.ty(), seen.source, seen.tag);
            check(mail.count.eq(seen.count) & mail.tag.eq(10 + mail.count), "a wrong envelope");
            check(!comm.iprobe(ANY, ANY).found, "a message too many");
            mix(x, mail.data)
        })
    });
}

#[test]
fn persistent_requests_integers_and_empty_messages() {
    assert_sound(|comm, x| {
        let (sender, receiver) = (comm.send_init(next(comm), 0), comm.recv_init(&x.ty(), ANY, 0));
        time_loop(STEPS, x, |x, n| {
            let request = receiver.start();
            sender.start(x);
            comm.sendrecv(zeros(&[0]), previous(comm), next(comm), 1);
            let number = comm.sendrecv(n + comm.rank(), next(comm), ANY, 2).data;
            mix(x, request.wait().data * (number % 3))
        })
    });
}

#[test]
fn a_causal_chain_of_receives_from_any_source() {
    assert_sound(|comm, x| {
        time_loop(STEPS, x, |mut x, _| {
            if comm.rank() < RANKS - 1 {
                x = mix(x, comm.recv(&x.ty(), ANY, 0).data);
            }
            if comm.rank() > 0 {
                comm.send(x, comm.rank() - 1, 0);
                comm.send(0.5 * x, 0, 0);
                return x;
            }
            (1..RANKS).fold(x, |x, _| mix(x, comm.recv(&x.ty(), ANY, 0).data))
        })
    });
}

/// The sum between the two phases feeds only a check, yet it must still keep them apart.
#[test]
fn a_sum_that_only_a_check_reads_still_separates_two_phases() {
    assert_sound(|comm, x| {
        time_loop(STEPS, x, |mut x, _| {
            for sender in [3, 1] {
                comm.send(x, if comm.rank() == sender { 0 } else { NOBODY }, 0);
                if comm.rank() == 0 {
                    let mail = comm.recv(&x.ty(), ANY, 0);
                    check(mail.source.eq(sender), "a later phase's message came early");
                    x = mix(x, mail.data);
                }
                check(comm.sum(x).lt(100.0), "the run blew up");
            }
            x
        })
    });
}

#[test]
fn receives_and_sums_that_stay_open_across_steps() {
    assert_sound(|comm, x| {
        let open = |x: Traced| {
            comm.send(x, next(comm), 0);
            comm.irecv(&x.ty(), ANY, 0)
        };
        // Each receive is waited for two steps after it was posted.
        let (x, older, newer) =
            time_loop(STEPS, (x, open(x), open(2.0 * x)), |(x, older, newer), _| {
                let x = mix(x, older.wait().data) + 0.01 * comm.sum(x);
                (x, newer, open(x))
            });
        mix(mix(x, newer.wait().data), older.wait().data)
    });
}

#[test]
fn messages_that_wait_some_steps_for_their_receives() {
    assert_sound(|comm, x| {
        let x = time_loop(STEPS + 1, x, |x, n| {
            comm.send(x, next(comm), n % 2);
            let take = |x: Traced, _| mix(x, comm.recv(&x.ty(), ANY, ANY).data);
            when((n % 4).eq(3), || for_loop(4, x, take), || x.sin())
        });
        // The last two cross into another loop, and are taken in the opposite order.
        time_loop(2, x, |x, n| mix(x, comm.recv(&x.ty(), previous(comm), 1 - n).data))
    });
}

#[test]
fn messages_from_a_spin_up_that_is_not_reversed() {
    assert_sound(|comm, x| {
        let spun = time_loop(3, full(&[2], 0.1 * comm.rank() as f64), |y, _| {
            comm.send(y, next(comm), 0);
            y.cos()
        });
        time_loop(STEPS, x + spun, |x, n| {
            comm.send(x, select(n.lt(STEPS - 3), next(comm), NOBODY), 0);
            mix(x, comm.recv(&x.ty(), ANY, 0).data)
        })
    });
}

#[test]
fn split_communicators_with_roots_that_depend_on_the_step() {
    assert_sound(|comm, x| {
        let half = comm.split(Some(comm.rank() as i64 % 2), -(comm.rank() as i64)).unwrap();
        time_loop(STEPS, x, |x, n| {
            let total = half.iallreduce(x, Reduction::Sum);
            let x = mix(x, comm.bcast(x, n % RANKS));
            let x = mix(x, half.sendrecv(x, next(&half), ANY, 0).data);
            mix(x, 0.5 * total.wait().data + comm.allreduce(x, Reduction::Max))
        })
    });
}

#[test]
fn a_custom_rule_that_communicates_in_reverse() {
    assert_sound(|comm, x| {
        let pass = |x: Traced, to, from| comm.sendrecv(x, to, from, 0).data + 0.1 * comm.sum(x);
        time_loop(STEPS, x, |x, _| {
            let mail = custom(
                x,
                |x| pass(x, next(comm), previous(comm)),
                |_, _, cotangent| pass(cotangent, previous(comm), next(comm)),
            );
            mix(x, mail)
        })
    });
}

#[test]
fn a_deadlock_names_who_waits_for_whom() {
    let message = failure(|comm, x, is_due| {
        comm.send(x, select(is_due, NOBODY, next(comm)), 3);
        comm.recv(&x.ty(), previous(comm), 3);
    });
    assert_eq!(message.matches("waits for a message from rank").count(), RANKS, "{message}");
}

#[test]
fn a_message_that_nobody_receives_is_an_error() {
    let message = failure(|comm, x, is_due| comm.send(x, select(is_due, 2, NOBODY), 3));
    assert!(message.ends_with("with tag 3 that rank 2 never received"), "{message}");
}

#[test]
fn a_collective_that_one_rank_skips_is_an_error() {
    let message = failure(|comm, x, is_due| {
        only_when(!is_due | Traced::from(comm.rank() != 2), || add_own_misfit(comm.sum(x)));
    });
    assert!(message.starts_with("mismatched") && message.ends_with("without rank 2"), "{message}");
}

#[test]
fn a_message_that_does_not_fit_or_has_nowhere_to_go_is_an_error() {
    let message = failure(|comm, x, is_due| {
        comm.send_first(x, 1 + is_due, next(comm), 0);
        comm.recv(&Type::scalar(DType::Float), ANY, 0);
    });
    assert!(message.starts_with("truncated receive: rank 0"), "{message}");
    let message = failure(|comm, x, is_due| comm.send(x, select(is_due, 7, NOBODY), 0));
    assert!(message.contains("rank 7"), "{message}");
}
