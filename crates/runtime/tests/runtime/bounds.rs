//! A model's bound on the total of a step's messages: planned for, and enforced.

use crate::{Case, bits};
use ebbtide_model::*;
use ebbtide_runtime::{Error, Local};

const RANKS: usize = 6;
const ROOM: usize = 10_000;
const LOOPS: usize = 20;
const STEPS: u64 = 12;
/// Each step has one full message, among many of a single element.
const TOTAL: usize = ROOM + LOOPS - 1;

/// Ranks pass messages round a ring. From step `surge` on, one of them has an element more.
fn ring(bounds: impl Fn(usize) -> Option<usize> + Sync, surge: u64) -> Case {
    Case::new(RANKS, &[("x", &[RANKS], &[0.3, 0.8, 0.1, 0.5, 0.9, 0.4])], |world| {
        let comm = bounds(world.rank()).map_or_else(|| world.dup(), |most| world.bounded(most));
        let x = input("x").read_part(index![comm.rank()]);
        add_own_misfit(time_loop(STEPS, x, |x, n| {
            let (long, payload) = (n % LOOPS, full(&[ROOM], x));
            for k in 0..LOOPS {
                let short = select(n.ge(surge) & (k == LOOPS - 1), 2, 1);
                let count = select(long.eq(k), ROOM, short);
                comm.send_first(payload, count, (comm.rank() + 1) % RANKS, 0);
            }
            for_loop(LOOPS as u64, x, |x, _| {
                0.9 * x + (x + comm.recv(&payload.ty(), ANY, 0).data.mean()).sin()
            })
        }));
    })
}

#[test]
fn a_bound_lowers_the_least_budget_and_changes_no_bit() {
    let (loose, bounded) = (ring(|_| None, STEPS), ring(|_| Some(TOTAL), STEPS));
    let least = |case: &Case| match case.prepare(Some(1)) {
        Err(Error::Refused(refusal)) => refusal.least_bytes,
        _ => panic!("one byte was enough"),
    };
    let (before, after) = (least(&loose), least(&bounded));
    assert!(3 * after < before, "{after} of {before}");
    let expected = bits(&loose.outcome().unwrap());
    for (budget, seed) in [(after, 1), (after, 2), (2 * after, 3)] {
        let local = Local { workers: 2, delays: Some(seed), ..Local::default() };
        let outcome = bounded.run(&bounded.prepare(Some(budget)).unwrap(), &local).unwrap();
        assert_eq!(bits(&outcome), expected);
        assert!(outcome.statistics.peak_rank_bytes <= budget);
    }
}

#[test]
fn one_element_past_the_bound_fails_the_same_way_wherever_it_runs() {
    // In this one, only rank 2 is past its bound.
    let one = ring(|rank| Some(if rank == 2 { TOTAL } else { 2 * TOTAL }), 7);
    let all = ring(|_| Some(TOTAL), 7);
    for (case, rank) in [(all, 0), (one, 2)] {
        let failures = [(1, None), (2, Some(1)), (3, Some(2))]
            .map(|(workers, delays)| case.failure(&Local { workers, delays, ..Local::default() }));
        assert!(failures.iter().all(|failure| *failure == failures[0]), "{failures:?}");
        let failure = &failures[0];
        assert_eq!((failure.rank.0, failure.step), (rank, Some(7)));
        assert!(failure.message.contains(&format!("{} elements", TOTAL + 1)), "{failure}");
    }
}

#[test]
fn a_bound_holds_for_what_is_received_and_for_collectives() {
    let funnel = |most| {
        Case::new(RANKS, &[("x", &[1], &[0.5])], move |world| {
            let rows = full(&[RANKS, 4], input("x").read_part(index![0]) * world.rank());
            let counts = stack(&[2, 0, 0, 0, 0, 0].map(Traced::from), 0);
            add_own_misfit(world.bounded(most).alltoall_first(rows, counts).0.sin());
        })
    };
    funnel(2 * RANKS).outcome().unwrap();
    let failure = funnel(2 * RANKS - 1).failure(&Local::default());
    assert!(failure.rank.0 == 0 && failure.message.contains("receives 12 elements"), "{failure}");

    let program = funnel(5).program;
    let parsed: ebbtide_ir::Program = program.to_string().parse().unwrap();
    assert_eq!(Vec::from_iter(parsed.ranks[1].tables.bounds.values()), [&5]);
}
