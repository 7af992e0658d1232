//! A first pass may have a wider window than the reverse pass, if the memory is there.

use crate::models::wave;
use crate::payloads::{on, volumes};
use crate::*;
use ebbtide_model::*;

const RANKS: usize = 3;
const LEN: usize = 20_000;

/// Each rank passes its state on to the next, so only the window holds the first one back.
fn cascade(steps: u64) -> Case {
    Case::new(RANKS, &[("x", &[RANKS, LEN], &wave(RANKS * LEN, 1.0))], |comm| {
        let rank = comm.rank();
        let x = input("x").read_part(&[Index::At(rank as isize)]);
        let end = time_loop(steps, x, |x, _| {
            if rank + 1 < RANKS {
                comm.send(x, rank as i64 + 1, 0);
            }
            record("total", comm.sum(x));
            match rank {
                0 => 0.99 * x,
                _ => 0.9 * x + 0.1 * comm.irecv(&x.ty(), rank as i64 - 1, 0).wait().data,
            }
        });
        add_own_misfit(end * end);
    })
}

#[test]
fn the_window_follows_the_budget_and_the_lag_does_not() {
    let mut case = cascade(40);
    let ample = case.prepare(None).unwrap().plan;
    let tight = case.with_snapshots(2).plan.windows;
    assert!(ample.sums_lag && ample.windows.first > ample.windows.reverse, "{:?}", ample.windows);
    assert_eq!((tight.lag, tight.first), (ample.windows.lag, ample.windows.reverse));
    case.options.networked = false;
    assert_eq!(case.prepare(None).unwrap().plan.windows, tight);
    assert!(!payloads::wanderers(3, 5).prepare(None).unwrap().plan.sums_lag);
}

#[test]
fn a_rank_that_runs_a_wide_window_ahead_changes_no_bit_and_breaks_no_budget() {
    let mut case = cascade(400);
    let job = case.prepare(Some(20 << 20)).unwrap();
    assert!(job.plan.keeps_payloads && job.plan.windows.first > job.plan.windows.reverse);
    case.options.networked = false;
    let expected = bits(&case.outcome().unwrap());
    let mut lead = 0;
    let outcome = case.run_in_turns(&job, &on(&volumes()), None, |workers| {
        if workers.len() == RANKS {
            while workers[0].step(0) {}
            let [first, last] = [0, 2].map(|worker| workers[worker].progress().forward_steps);
            lead = lead.max(first.saturating_sub(last));
        }
    });
    let outcome = outcome.unwrap();
    assert!(lead > job.plan.windows.reverse.into(), "{lead}");
    assert_eq!(bits(&outcome), expected);
    assert_eq!(outcome.statistics.offline_steps, job.plan.recomputed_steps);
    assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
}
