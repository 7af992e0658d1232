//! Derivatives that cross ranks.

use crate::case::*;
use ebbtide_model::*;

/// Each rank has two elements of `x`.
fn ring(ranks: usize, model: impl Fn(&Comm, Traced) + Sync) -> Case {
    with("x", &[ranks, 2], &random(2 * ranks, 3)).with("p", &[], &[0.7]).on(ranks, |comm| {
        model(comm, input("x").read_part(index![comm.rank()]));
    })
}

fn next(comm: &Comm) -> usize {
    (comm.rank() + 1) % comm.size()
}

fn previous(comm: &Comm) -> usize {
    (comm.rank() + comm.size() - 1) % comm.size()
}

fn pass_on(comm: &Comm, x: Traced, tag: usize) -> Traced {
    comm.send(x, next(comm), tag);
    comm.recv(&x.ty(), previous(comm), tag).data
}

#[track_caller]
fn right_on_any_schedule(case: Case) {
    assert_eq!(case.expect_differences().checksum(), case.frugal_gradient().checksum());
}

#[test]
fn a_ring_of_one_rank_or_several() {
    for ranks in [1, 2, 5] {
        right_on_any_schedule(ring(ranks, |comm, x| {
            let last = time_loop(9, x, |x, _| (x * pass_on(comm, x, 0)).sin() + read("p") * x);
            add_own_misfit(last * last);
        }));
    }
}

#[test]
fn requests_waited_for_out_of_order_keep_their_cotangents() {
    let case = with("x", &[2], &[2.0, 3.0]).on(2, |comm| {
        if comm.rank() == 0 {
            (0..2).for_each(|i| comm.send(read("x").get(index![i]), 1, 0));
        } else {
            let [a, b] = [(); 2].map(|()| comm.irecv(&floats(&[]), 0, 0));
            add_misfit(10.0 * b.wait().data + a.wait().data);
        }
    });
    case.expect(32.0, &[("x", &[1.0, 10.0])]);
}

#[test]
fn one_channel_carries_active_inactive_and_unused_messages() {
    right_on_any_schedule(ring(3, |comm, x| {
        let last = time_loop(3, x, |x, n| {
            let constant = pass_on(comm, n + comm.rank(), 0);
            pass_on(comm, x.exp(), 0);
            pass_on(comm, x, 0).sin() * constant
        });
        add_own_misfit(last);
    }));
}

#[test]
fn wildcards_and_counts_that_depend_on_data() {
    right_on_any_schedule(ring(4, |comm, x| {
        let last = time_loop(6, x, |x, n| {
            let root = n % 4;
            comm.send_first(x * x, 1 + (n + comm.rank()) % 2, root, comm.rank());
            let collect = |x: Traced, _| (0.5 * x + comm.recv(&x.ty(), ANY, ANY).data).sin();
            when(root.eq(comm.rank()), || for_loop(4, x, collect), || x)
        });
        add_own_misfit(last);
    }));
}

#[test]
fn a_receive_stays_open_across_steps_and_phases() {
    right_on_any_schedule(ring(3, |comm, x| {
        let post = |x: Traced| {
            comm.send(x * read("p"), next(comm), 0);
            comm.irecv(&x.ty(), previous(comm), 0)
        };
        let step = |(x, open): (Traced, Request), _| {
            let x = (x + open.wait().data).sin();
            (x, post(x))
        };
        let (x, open) = time_loop(4, time_loop(5, (x, post(x)), step), step);
        add_own_misfit(x * open.wait().data);
    }));
}

#[test]
fn a_message_is_received_in_a_later_phase() {
    right_on_any_schedule(ring(2, |comm, x| {
        let sent = time_loop(3, x, |x, _| {
            comm.send(x, next(comm), 0);
            x.sin()
        });
        let receive = |y: Traced, _| y * comm.recv(&y.ty(), previous(comm), 0).data;
        add_own_misfit(time_loop(3, sent.stop_gradient() * 0.0 + 1.0, receive));
    }));
}

#[test]
fn sums_feed_back_though_only_one_rank_reads_them() {
    right_on_any_schedule(ring(3, |comm, x| {
        let last = time_loop(8, x, |x, _| {
            let total = comm.sum(if comm.rank() == 1 { x.stop_gradient() * 0.0 } else { x * x });
            let each = comm.allreduce(x, Reduction::Sum);
            let rows = comm.sums(stack(&[x, x.exp(), x * x], 0), 1);
            if comm.rank() == 2 {
                (x * total + 0.05 * each * rows.sum()).tanh()
            } else {
                x * read("p")
            }
        });
        add_own_misfit(last);
    }));
}

#[test]
fn a_sum_is_finished_after_a_message_or_in_another_phase() {
    right_on_any_schedule(ring(2, |comm, x| {
        let open = comm.isum(x * x);
        let (x, open) = time_loop(3, (x, open), |(x, open), _| {
            let sum = comm.isum(x);
            let x = if comm.rank() == 0 {
                let x = x * sum.wait().data;
                comm.send(x, 1, 0);
                x
            } else {
                comm.recv(&x.ty(), 0, 0).data * sum.wait().data + x
            };
            (x.sin(), open)
        });
        add_misfit(x * open.wait().data);
    }));
}

#[test]
fn messages_and_sums_in_inner_loops_and_branches() {
    right_on_any_schedule(ring(3, |comm, x| {
        let last = time_loop(5, x, |x, n| {
            let turn = |y: Traced, i: Traced| {
                let y = when((i % 2).eq(0), || y * pass_on(comm, y.cos(), 1), || y + x);
                0.5 * (y + 0.1 * comm.sum(y * y)).sin()
            };
            while_loop(4, x, |_, i| i.lt(n), turn)
        });
        add_own_misfit(last);
    }));
}

#[test]
fn a_custom_rule_that_communicates_runs_on_every_rank() {
    let case = with("x", &[], &[3.0]).on(2, |comm| {
        let room = floats(&[]);
        if comm.rank() == 0 {
            let back = |_, (), ()| 2.0 * comm.recv(&room, 1, 1).data;
            custom(read("x"), |x| comm.send(x, 1, 0), back);
        } else {
            let y = custom((), |()| comm.recv(&room, 0, 0).data, |(), _, g| comm.send(g, 0, 1));
            add_misfit(y * y);
        }
    });
    case.expect(9.0, &[("x", &[12.0])]);
}

#[test]
fn halos_on_any_tiling() {
    let case = |ranks| {
        with("x", &[2, 6, 7], &random(84, 1)).on(ranks, |comm| {
            let options = GridOptions { periodic: [false, true], ..GridOptions::default() };
            let grid = Grid::new(comm, [6, 7], options);
            let start = grid.read_padded(&input("x"), 0.0);
            let last = time_loop(4, start, |x, _| {
                let around = x.shift(&[1, 1]) * x.shift(&[0, -1]) + x.shift(&[-1, 0]);
                let mixed = tridiagonal(-0.3, 2.0 + x * x, -0.3, around, 0);
                grid.exchange(&[grid.interior(mixed)])[0]
            });
            add_misfit(grid.interior(last).pow(2));
        })
    };
    let serial = case(1).expect_differences();
    for ranks in [2, 6, 9] {
        case(ranks).expect(serial.misfit, &[("x", &serial.gradients["x"].elements)]);
    }
}

#[test]
fn ranks_finish_a_sum_in_different_steps() {
    right_on_any_schedule(ring(3, |comm, x| {
        let open = comm.isum(x * x);
        let last = time_loop(5, x, |x, n| {
            when(n.eq(2 * comm.rank()), || x * open.wait().data, || x.sin())
        });
        add_own_misfit(last);
    }));
}

#[test]
fn a_sum_is_polled_by_some_ranks_and_never_awaited_by_another() {
    right_on_any_schedule(ring(3, |comm, x| {
        let last = time_loop(3, x, |x, _| {
            let mut open = comm.iallreduce(x * x, Reduction::Sum);
            if comm.rank() == 2 {
                return x.cos();
            }
            let (_, early) = open.test();
            (x + 0.3 * early.data + 0.3 * open.wait().data).sin()
        });
        add_own_misfit(last);
    }));
}

#[test]
fn a_sum_is_started_only_after_a_message_from_a_rank_that_has_started() {
    right_on_any_schedule(ring(2, |comm, x| {
        let y = if comm.rank() == 0 {
            let open = comm.isum(x * x);
            comm.send(x, 1, 0);
            open.wait().data
        } else {
            comm.isum(x * comm.recv(&x.ty(), 0, 0).data).wait().data
        };
        add_misfit(x * y);
    }));
}

/// Sums of one context match by their order, which only their starts share.
#[test]
fn ranks_finish_the_sums_of_one_context_in_different_orders() {
    let start =
        |request, x| format!("{request}: int = start_sum({x}) context=c1 group=all totals=1");
    let finish = |total, request| format!("{total}: float = finish_sum({request}) context=c1");
    let (a, b) = (start("v2", "v0"), start("v3", "v1"));
    let (first, second) = (finish("v4", "v2"), finish("v5", "v3"));
    let nested = format!(
        "v6: bool = const [1] v7: float = when(v6) then={{ {b} {second} yield v5 }} \
         otherwise={{ yield v0 }} {first} v8: float = div(v4, v7) add_misfit(v8)"
    );
    let plain = |one, other| format!("{b} {one} {other} v8: float = div(v4, v5) add_misfit(v8)");
    let ranks = [plain(&first, &second), plain(&second, &first), nested];
    let mut text = String::from(r#"input "x": float input "y": float"#);
    for (rank, body) in ranks.iter().enumerate() {
        text += &format!(
            r#" rank {rank} {{ at "model" v0: float = read input="x" selection=[]
                v1: float = read input="y" selection=[] {a} {body} }}"#
        );
    }
    let mut case = with("x", &[], &[6.0]).with("y", &[], &[2.0]);
    case.program = text.parse().unwrap();
    case.expect(9.0, &[("x", &[1.5]), ("y", &[-4.5])]);
}

/// Rank 1 starts its sum only after a message that rank 0 sends at `send`.
fn with_a_message_before_the_start(first: impl Fn(&Comm, Traced, &dyn Fn()) -> Traced + Sync) {
    right_on_any_schedule(ring(2, |comm, x| {
        let last = time_loop(3, x, |x, _| {
            let total = match comm.rank() {
                0 => first(comm, x, &|| comm.send(x.cos(), 1, 0)),
                _ => comm.isum(x * comm.recv(&x.ty(), 0, 0).data).wait().data,
            };
            (x + 0.3 * total).sin()
        });
        add_misfit(last);
    }));
}

#[test]
fn a_sum_is_polled_before_the_message_that_another_member_needs_to_start_it() {
    with_a_message_before_the_start(|comm, x, send| {
        let mut open = comm.isum(x * x);
        let (done, early) = open.test();
        check(!done, "rank 1 has not started");
        send();
        early.data + open.wait().data
    });
}

#[test]
fn that_message_may_lie_anywhere_between_the_start_and_the_finish() {
    with_a_message_before_the_start(|comm, x, send| {
        let open = comm.isum(x * x);
        let finish = |scale: f64| {
            send();
            scale * open.wait().data
        };
        when(x.sum().gt(0.0), || finish(1.0), || finish(2.0))
    });
    with_a_message_before_the_start(|comm, x, send| {
        let open = comm.isum(x * x);
        let (_, total) = for_loop(3, (open, Traced::from(0.0)), |(mut open, total), turn| {
            only_when(turn.eq(1), send);
            let total = total + open.test().1.data;
            (open, total)
        });
        total
    });
    with_a_message_before_the_start(|comm, x, send| {
        comm.isum(x * x);
        send();
        x.sum()
    });
}

#[test]
fn a_sum_that_crosses_into_a_custom_function_is_an_error() {
    let case = ring(2, |comm, x| {
        let (seen, hidden) = (comm.isum(x), comm.isum(x * x));
        add_misfit(x * seen.wait().data * custom((), |()| hidden.wait().data, |(), _, _| ()));
    });
    let error = case.try_gradient().unwrap_err().to_string();
    assert!(error.contains("shares a sum with a custom function") && error.contains(file!()));
}
