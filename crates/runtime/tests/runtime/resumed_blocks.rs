//! Blocks that resume sweep from their anchors beside the reversal. That changes no bit.

use crate::block_shelves::{shelved, volumes};
use crate::checkpoints::Shelf;
use crate::payloads::on;
use crate::sums::{Model, logged, withholding_from};
use crate::*;
use ebbtide_comm::testing::Dice;
use ebbtide_ir::Rank;
use std::sync::atomic::Ordering::Relaxed;

/// Runs a job on three blocks. Of its checkpoints, it keeps anchors that are about so far `apart`, and
/// one of the reverse pass at about this `step`. Gives the last of each pass.
pub fn interrupted(case: &Case, step: u64, apart: u64) -> (Arc<Shelf>, [Boundary; 2]) {
    let shelf = case.in_turns(&logged(case, &[1.0, 2.0, 1.0], 20), None).1;
    let (reversed, mut kept): (Vec<_>, _) =
        shelf.complete().into_iter().partition(|at| at.is_reverse());
    kept.dedup_by_key(|at| at.step() / apart);
    let last = [kept[kept.len() - 1], reversed.into_iter().find(|at| at.step() <= step).unwrap()];
    kept.push(last[1]);
    shelf.retain(&kept);
    (shelf, last)
}

/// For any block of a job that was [`interrupted`].
pub fn from_all_writers(shelf: &Arc<Shelf>, from: Boundary) -> Resume {
    let everyone = |at| (at, Vec::from_iter((0..3).map(Rank)));
    Resume { writers: shelf.complete().into_iter().map(everyone).collect(), ..shelf.resume(from) }
}

#[test]
fn any_anchors_and_any_disks_give_the_interpreters_bits() {
    for seed in 0..5 {
        let dice = &mut Dice::new(seed, 2);
        let case = Model::random(dice).case();
        let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
        let (shelf, last) = interrupted(&case, 140 + dice.below(200), 20 + dice.below(90));
        for from in [last[0], last[1], last[1]] {
            let (speeds, snapshots) = ([1.0, 1.0 + dice.below(3) as f64], 12 + dice.below(20));
            let (mut job, period) = match dice.below(5) {
                period @ (1 | 2) => (logged(&case, &speeds, snapshots), period as usize),
                // Such stretches keep only every second state.
                3 => (shelved(&case, &speeds, snapshots, 2 * snapshots - 6 - dice.below(4)), 1),
                _ => (shelved(&case, &speeds, snapshots, 1 + dice.below(16)), 1),
            };
            job.plan.division = job.plan.division.map(|division| division.with_period(period));
            let (volumes, from) = (volumes(&job), Some((&shelf, from)));
            if dice.below(3) == 0 {
                volumes[0].fails_beyond.store(dice.below(100_000), Relaxed);
            }
            let resumed = withholding_from(&case, &job, (1, seed), &volumes, None, from).0;
            assert_eq!(bits(&resumed.unwrap()), expected, "seed {seed}");
        }
    }
}

#[test]
fn a_reversal_stops_for_late_sums_only_near_its_anchors() {
    let case = Model::plain([60, 90], 1200).case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let (shelf, [_, from]) = interrupted(&case, 1190, 300);
    for job in [logged(&case, &[1.0; 3], 60), shelved(&case, &[1.0; 3], 27, 48)] {
        let (outcome, stalls) =
            withholding_from(&case, &job, (2, 0), &volumes(&job), None, Some((&shelf, from)));
        assert_eq!(bits(&outcome.unwrap()), expected);
        let mut steps = Vec::from_iter(stalls.iter().map(|it| it.reversed_steps));
        steps.dedup();
        // It has four anchors, and 25 stretches.
        assert!(steps.len() <= 16, "{steps:?}");
    }
}

#[test]
fn it_stands_still_only_for_its_first_sweep_and_fetches_each_halo_once() {
    let case = Model::plain([60, 90], 1200).case().compiled();
    let (shelf, [_, from]) = interrupted(&case, 1190, 300);
    let (job, resume) = (logged(&case, &[1.0; 3], 60), from_all_writers(&shelf, from));
    let mut marks = Vec::new();
    let note = |workers: &[Worker]| marks.push(workers[0].progress());
    let outcome = case.run_in_turns(&job, &on(&volumes(&job)[..3]), Some(resume), note).unwrap();

    marks.dedup_by_key(|it| it.reversed_steps);
    marks.retain(|it| it.reversed_steps > job.plan.progress_at(from).reversed_steps);
    // Each step is repeated twice.
    let ahead = |at: &Progress| at.recomputed_steps as i64 - 2 * at.reversed_steps as i64;
    let waits = marks.windows(2).map(|pair| ahead(&pair[1]) - ahead(&pair[0]));
    assert!(waits.clone().max().unwrap() < 120, "{:?}", waits.max());
    // The last stretch after each anchor is repeated only once, and so needs the network.
    assert!(outcome.statistics.offline_steps + 5 * 60 > from.step(), "{:?}", outcome.statistics);
}
