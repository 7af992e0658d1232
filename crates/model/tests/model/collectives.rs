use crate::harness::*;
use Reduction::{Max, Min, Product, Sum};

type Rows<'a> = &'a [&'a [f64]];

/// Gives each of `P` ranks a row of `width(P)` numbers, and asserts what each gets from a call.
#[track_caller]
fn assert_gives(
    width: fn(usize) -> usize,
    expected: impl Fn(Rows, usize) -> Vec<f64>,
    call: impl Fn(&Comm, Traced) -> Traced + Sync,
) {
    for ranks in RANKS {
        let serial = |x: &[f64]| {
            let rows: Vec<_> = x.chunks(width(ranks)).collect();
            (0..ranks).map(|rank| (rank + 1) as f64 * score(expected(&rows, rank))).sum()
        };
        let data = x(&[ranks, width(ranks)], &numbers(ranks * width(ranks)));
        assert_like_serial(ranks, &data, serial, |comm| {
            add_uncompared_misfit(traced_score(call(comm, own_row(comm))) * (comm.rank() + 1));
        });
    }
}

fn fold(rows: Rows, kind: Reduction) -> Vec<f64> {
    let combine = |a: f64, b: f64| match kind {
        Sum => a + b,
        Product => a * b,
        Min => a.min(b),
        Max => a.max(b),
    };
    (0..rows[0].len()).map(|i| rows.iter().map(|row| row[i]).reduce(combine).unwrap()).collect()
}

/// Rank 0, the last rank, and the last rank as a number that is not known while tracing.
const ROOTS: [fn(usize) -> Traced; 3] =
    [|_| 0.into(), |size| (size - 1).into(), |size| arange(size).max()];

fn root(choice: usize, size: usize) -> usize {
    if choice == 0 { 0 } else { size - 1 }
}

fn uneven(size: usize) -> Vec<usize> {
    (0..size).map(|rank| (rank + 2) % 3).collect()
}

fn piece(whole: &[f64], counts: &[usize], rank: usize) -> Vec<f64> {
    whole[counts[..rank].iter().sum()..][..counts[rank]].to_vec()
}

fn total(size: usize) -> usize {
    uneven(size).iter().sum()
}

fn nothing() -> Traced {
    zeros(&[0])
}

#[test]
fn broadcast() {
    for (choice, traced) in ROOTS.into_iter().enumerate() {
        let expected = |rows: Rows, _| rows[root(choice, rows.len())].to_vec();
        assert_gives(|_| 2, expected, |comm, x| comm.bcast(x, traced(comm.size())));
        assert_gives(|_| 2, expected, |comm, x| comm.ibcast(x, traced(comm.size())).wait().data);
    }
}

#[test]
fn a_rank_may_learn_the_type_of_a_broadcast_from_its_root() {
    assert_gives(
        |_| 2,
        |rows, _| rows[rows.len() - 1].to_vec(),
        |comm, x| {
            let root = comm.size() - 1;
            comm.bcast(
                if comm.rank() == root { x } else { zeros(&comm.root_type(root).shape) },
                root,
            )
        },
    );
}

#[test]
fn reductions() {
    for kind in [Sum, Product, Min, Max] {
        let all = |rows: Rows, _| fold(rows, kind);
        assert_gives(|_| 2, all, |comm, x| comm.allreduce(x, kind));
        assert_gives(|_| 2, all, |comm, x| comm.iallreduce(x, kind).wait().data);
        let scattered = |rows: Rows, rank| piece(&fold(rows, kind), &uneven(rows.len()), rank);
        assert_gives(total, scattered, |comm, x| {
            comm.reduce_scatter(x, kind, &uneven(comm.size()))
        });
        assert_gives(total, scattered, |comm, x| {
            comm.ireduce_scatter(x, kind, &uneven(comm.size())).wait().data
        });
    }
    for (choice, traced) in ROOTS.into_iter().enumerate() {
        let expected = |rows: Rows, rank| match rank == root(choice, rows.len()) {
            true => fold(rows, Product),
            false => vec![],
        };
        assert_gives(
            |_| 2,
            expected,
            |comm, x| comm.reduce(x, Product, traced(comm.size())).unwrap_or_else(nothing),
        );
        assert_gives(
            |_| 2,
            expected,
            |comm, x| comm.ireduce(x, Product, traced(comm.size())).wait().data,
        );
    }
}

#[test]
fn scans() {
    for kind in [Sum, Product, Min, Max] {
        let inclusive = |rows: Rows, rank| fold(&rows[..=rank], kind);
        assert_gives(|_| 2, inclusive, |comm, x| comm.scan(x, kind));
        assert_gives(|_| 2, inclusive, |comm, x| comm.iscan(x, kind).wait().data);
    }
    let exclusive = |rows: Rows, rank| fold(&[&[&[1.0, 1.0][..]], &rows[..rank]].concat(), Product);
    assert_gives(|_| 2, exclusive, |comm, x| comm.exscan(x, Product));
    assert_gives(|_| 2, exclusive, |comm, x| comm.iexscan(x, Product).wait().data);
}

#[test]
fn a_product_with_a_zero_has_a_gradient() {
    let outcome = of_members(3, &x(&[3], &[2.0, 0.0, 5.0]), |comm| {
        add_misfit(comm.allreduce(own_row(comm), Product));
    });
    assert_result(&outcome, 0.0, &[0.0, 10.0, 0.0]);
}

#[test]
fn gathers() {
    let joined = |rows: Rows| {
        rows.iter().zip(uneven(rows.len())).flat_map(|(row, count)| row[..count].to_vec()).collect()
    };
    let own = |comm: &Comm, x: Traced| x.narrow(0, 0..uneven(comm.size())[comm.rank()]);
    assert_gives(|_| 2, |rows, _| rows.concat(), |comm, x| comm.allgather(x));
    assert_gives(|_| 2, |rows, _| rows.concat(), |comm, x| comm.iallgather(x).wait().data);
    assert_gives(
        |_| 2,
        |rows, _| joined(rows),
        |comm, x| comm.allgatherv(own(comm, x), &uneven(comm.size())),
    );
    for (choice, traced) in ROOTS.into_iter().enumerate() {
        let expected =
            |rows: Rows, rank| if rank == root(choice, rows.len()) { joined(rows) } else { vec![] };
        assert_gives(
            |_| 2,
            expected,
            |comm, x| {
                let size = comm.size();
                comm.gatherv(own(comm, x), &uneven(size), traced(size)).unwrap_or_else(nothing)
            },
        );
        assert_gives(
            |_| 2,
            expected,
            |comm, x| {
                comm.igatherv(own(comm, x), &uneven(comm.size()), traced(comm.size())).wait().data
            },
        );
    }
}

#[test]
fn scatters() {
    assert_gives(|size| size, |rows, rank| vec![rows[0][rank]], |comm, x| comm.scatter(x, 0));
    assert_gives(
        |size| size,
        |rows, rank| vec![rows[0][rank]],
        |comm, x| comm.iscatter(x, 0).wait().data,
    );
    for (choice, traced) in ROOTS.into_iter().enumerate() {
        let expected =
            |rows: Rows, rank| piece(rows[root(choice, rows.len())], &uneven(rows.len()), rank);
        assert_gives(total, expected, |comm, x| {
            comm.scatterv(x, &uneven(comm.size()), traced(comm.size()))
        });
        assert_gives(total, expected, |comm, x| {
            comm.iscatterv(x, &uneven(comm.size()), traced(comm.size())).wait().data
        });
    }
}

#[test]
fn all_to_all() {
    let column = |rows: Rows, rank| rows.iter().map(|row| row[rank]).collect();
    assert_gives(|size| size, column, |comm, x| comm.alltoall(x));
    let pieces = |rows: Rows, rank| {
        rows.iter().flat_map(|row| piece(row, &uneven(rows.len()), rank)).collect()
    };
    assert_gives(total, pieces, |comm, x| {
        let sent = uneven(comm.size());
        comm.alltoallv(x, &sent, &vec![sent[comm.rank()]; comm.size()])
    });
    let large = |rows: Rows, rank: usize| {
        let kept = rows.iter().map(|row| if row[rank] > 1.0 { row[rank] } else { 0.0 });
        kept.chain(rows.iter().map(|row| f64::from(row[rank] > 1.0))).collect()
    };
    assert_gives(
        |size| size,
        large,
        |comm, x| {
            let (data, counts) = comm.alltoall_first(x.expand_dims(1), x.gt(1).cast(DType::Int));
            concatenate(&[data.ravel(), counts], 0)
        },
    );
}

#[test]
fn ties_go_to_the_lowest_global_index_for_every_rank_count() {
    let values = [3.0, 1.0, 4.0, 1.0, 4.0, 1.0, 2.0];
    for ranks in RANKS {
        let outcome = gradient(ranks, &x(&[7], &values), |comm| {
            let own = own_share(comm);
            // Numbered from the far end, so that the lowest index is not the lowest rank's.
            let index = 6 - (arange(own.size()) + 7 * comm.rank() / ranks);
            let (least, most) = (comm.min_of_all(own, index), comm.max_of_all(own, index));
            record("where", stack(&[least.index, most.index], 0));
            add_misfit(least.value + 10.0 * most.value);
        });
        assert_result(&outcome, 41.0, &[0.0, 0.0, 0.0, 0.0, 10.0, 1.0, 0.0]);
        assert_eq!(outcome.outputs["where"].elements, [1.0, 2.0]);
    }
    let outcome =
        of_members(7, &x(&[7], &values), |comm| add_misfit(comm.allreduce(own_row(comm), Min)));
    assert_result(&outcome, 1.0, &values.map(|x| f64::from(x == 1.0) / 3.0));
    let outcome = of_members(7, &x(&[7], &values), |comm| {
        let (own, index) = (own_row(comm), 60 - 10 * comm.rank());
        let [least, most] = [comm.iminloc(own, index), comm.imaxloc(own, index)];
        add_shared_misfit(least.wait().data + most.wait().data, comm);
    });
    assert_result(&outcome, 35.0, &[0.0, 0.0, 0.0, 0.0, 1.0, 1.0, 0.0]);
}

#[test]
fn extremes_have_the_same_bits_however_many_there_are() {
    let rows = [[0.0, -0.0, 1.0, 2.0], [-0.0, 0.0, f64::NAN, f64::NEG_INFINITY], [0.0; 4]];
    for copies in [1, 2000] {
        let outcome = of_members(3, &x(&[3], &[2.0, 5.0, 5.0]), |comm| {
            let own = constant(DType::Float, &[4], &rows[comm.rank()]).broadcast_to(&[copies, 4]);
            let all = [Min, Max].map(|kind| comm.allreduce(own, kind).get(index![0]));
            record("extremes", stack(&all, 0));
            let is_first = Traced::from(comm.rank() == 0).broadcast_to(&[copies, 4]);
            let truths = [Min, Max].map(|kind| comm.allreduce(is_first, kind).get(index![0, 0]));
            assert_eq!(truths.map(|truth| truth.dtype()), [DType::Bool; 2]);
            record("truths", stack(&truths, 0));
            let tied = own_row(comm).broadcast_to(&[copies, 4]);
            add_shared_misfit(comm.allreduce(tied, Max).get(index![0]), comm);
        });
        assert_result(&outcome, 20.0, &[0.0, 2.0, 2.0]);
        let extremes = format!("{:?}", outcome.outputs["extremes"].elements);
        assert_eq!(extremes, "[0.0, 0.0, NaN, -inf, 0.0, 0.0, NaN, 2.0]");
        assert_eq!(outcome.outputs["truths"].elements, [0.0, 1.0]);
    }
}

#[test]
fn split_communicators_order_ranks_by_key() {
    let team =
        |size: usize, rank: usize| Vec::from_iter((0..size).rev().filter(|r| r % 2 == rank % 2));
    let expected = |rows: Rows, rank: usize| {
        let team = team(rows.len(), rank);
        let place = team.iter().position(|&member| member == rank).unwrap();
        let before = (place + team.len() - 1) % team.len();
        let members: Vec<_> = team.iter().map(|&member| rows[member]).collect();
        [members.concat(), fold(&members, Sum), members[before].to_vec(), vec![before as f64]]
            .concat()
    };
    assert_gives(
        |_| 2,
        expected,
        |world, x| {
            let comm = world.split(Some(world.rank() as i64 % 2), -(world.rank() as i64)).unwrap();
            let next = (arange(comm.rank() + 1).max() + 1) % comm.size();
            let passed = comm.sendrecv(x, next, ANY, 3);
            let all = [comm.allgather(x), comm.allreduce(x, Sum), passed.data, passed.source];
            concatenate(&all.map(Traced::ravel), 0)
        },
    );
}

#[test]
fn a_split_may_be_split_again_and_leave_ranks_out() {
    let outcome = of_members(5, &x(&[5], &[1.0, 2.0, 3.0, 4.0, 5.0]), |world| {
        let Some(four) = world.split((world.rank() > 0).then_some(0), 0) else { return };
        let pair = four.split(Some(four.rank() as i64 / 2), 0).unwrap();
        add_misfit(pair.allreduce(own_row(world), Product));
    });
    assert_result(&outcome, 26.0, &[0.0, 3.0, 2.0, 5.0, 4.0]);
}

/// Without the barrier, rank 0 would take rank 1's later message first.
#[test]
fn barriers_keep_phases_apart() {
    let barriers: [fn(&Comm); 2] = [|comm| comm.barrier(), |comm| _ = comm.ibarrier().wait()];
    for barrier in barriers {
        let outcome = of_members(3, &x(&[3], &[1.0, 2.0, 3.0]), |comm| {
            let (own, room) = (own_row(comm), float(&[]));
            match comm.rank() {
                0 => add_misfit(10.0 * comm.recv(&room, ANY, 0).data),
                2 => comm.send(own, 0, 0),
                _ => {}
            }
            barrier(comm);
            match comm.rank() {
                0 => add_misfit(comm.recv(&room, ANY, 0).data),
                1 => comm.send(own, 0, 0),
                _ => {}
            }
        });
        assert_result(&outcome, 32.0, &[0.0, 1.0, 10.0]);
    }
}

/// Rank 0 waits before it sends, and the others receive before they wait.
#[test]
fn non_blocking_collectives_need_no_help_to_finish() {
    let expected = |rows: Rows, _| [fold(rows, Max), fold(rows, Sum), rows[0].to_vec()].concat();
    assert_gives(
        |_| 2,
        expected,
        |comm, x| {
            let requests = [comm.iallreduce(x, Max), comm.iallreduce(x, Sum)];
            let early = (comm.rank() > 0).then(|| comm.recv(&x.ty(), 0, 0).data);
            let results = waitall(&requests);
            if comm.rank() == 0 {
                (1..comm.size()).for_each(|rank| comm.send(x, rank, 0));
            }
            concatenate(&[results[0].data, results[1].data, early.unwrap_or(x)], 0)
        },
    );
}

#[test]
fn non_blocking_collectives_can_be_polled() {
    for kind in [Sum, Min] {
        assert_gives(
            |_| 2,
            |rows, _| fold(rows, kind),
            |comm, x| {
                let start = (comm.iallreduce(x, kind), Traced::from(false), zeros(&[2]));
                let poll = |(mut request, _, _): (Request, Traced, Traced), _| {
                    let (done, result) = request.test();
                    (request, done, result.data)
                };
                while_loop(4, start, |(_, done, _), _| !*done, poll).2
            },
        );
    }
}

#[test]
fn non_blocking_collectives_stay_open_across_steps() {
    for kind in [Sum, Max] {
        let expected = |rows: Rows, rank: usize| {
            let mut u: Vec<_> = rows.iter().map(|row| row[0]).collect();
            for _ in 0..5 {
                let all = fold(&Vec::from_iter(u.chunks(1)), kind)[0];
                let first = u[0];
                u.iter_mut().for_each(|u| *u = *u * (0.05 * all).cos() + 0.1 * first);
            }
            vec![u[rank]]
        };
        assert_gives(
            |_| 1,
            expected,
            |comm, u| {
                let start = |u| (u, [comm.iallreduce(u, kind), comm.ibcast(u, 0)]);
                let finish = |(u, [all, first]): (Traced, [Request; 2])| {
                    u * (0.05 * all.wait().data).cos() + 0.1 * first.wait().data
                };
                finish(time_loop(4, start(u), |state, _| start(finish(state))))
            },
        );
    }
}

#[test]
fn like_non_blocking_collectives_may_be_waited_for_out_of_order() {
    for kind in [Sum, Max] {
        let expected = |rows: Rows, _| fold(rows, kind);
        assert_gives(
            |_| 2,
            expected,
            |comm, x| {
                let requests = [0, 1].map(|i| comm.iallreduce(x.get(index![i]), kind));
                let mut results = [0, 1].map(|i| requests[(i + comm.rank()) % 2].wait().data);
                results.rotate_left(comm.rank() % 2);
                stack(&results, 0)
            },
        );
    }
}

#[test]
fn ranks_may_finish_a_sum_in_different_steps() {
    let outcome = of_members(2, &x(&[2], &[2.0, 3.0]), |comm| {
        let own = own_row(comm);
        let request = comm.isum(own * own);
        time_loop(2, (), |(), n| {
            only_when(n.eq(comm.rank()), || add_misfit(own * request.wait().data));
        });
    });
    assert_result(&outcome, 65.0, &[33.0, 43.0]);
}

/// Two sums are always open. At the end, odd ranks wait for the newer one first.
#[test]
fn open_sums_may_queue_in_the_state() {
    let expected = |rows: Rows, rank: usize| {
        let mut u: Vec<_> = rows.iter().map(|row| row[0]).collect();
        let mut sums = vec![u.iter().sum::<f64>(), u.iter().map(|u| u * u).sum()];
        for n in 0..3 {
            u.iter_mut().for_each(|u| *u *= (0.05 * sums[n]).cos());
            sums.push(u.iter().sum());
        }
        vec![u[rank] * (sums[3] + 2.0 * sums[4])]
    };
    assert_gives(
        |_| 1,
        expected,
        |comm, u| {
            let start = (u, [comm.isum(u), comm.isum(u * u)]);
            let (u, queue) = time_loop(3, start, |(u, [older, newer]), _| {
                let u = u * (0.05 * older.wait().data).cos();
                (u, [newer, comm.isum(u)])
            });
            let order = [comm.rank() % 2, 1 - comm.rank() % 2];
            let [a, b] = order.map(|i| (i + 1) as f64 * queue[i].wait().data);
            u * (a + b)
        },
    );
}
