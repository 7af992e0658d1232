//! Jobs whose cuts slide.

use crate::blocks::{block, sea};
use crate::checkpoints::Shelf;
use crate::divisions::machines;
use crate::payloads::{on, volumes};
use crate::resumed_blocks::{from_all_writers, interrupted};
use crate::*;
use std::collections::BTreeSet;

const STEPS: u64 = 400;

/// On three machines, with so few snapshots that steps are repeated.
fn sliding(case: &Case) -> PlannedJob {
    let machines = Machines { may_drift: true, ..machines(&[1.0; 3]) };
    let mut job = prepare_on(&case.program, &case.options, &machines).unwrap();
    assert!(job.plan.division.as_ref().unwrap().may_slide());
    for phase in job.plan.phases.iter_mut().filter(|phase| phase.is_loop) {
        (phase.schedule.snapshots, phase.schedule.stored) = (30, 30);
    }
    job.plan.keeps_payloads = true;
    job
}

/// Gives the outcome, and the numbers of cells that each block has had.
fn paced(
    case: &Case,
    job: &PlannedJob,
    shelf: Option<&Shelf>,
    pace: impl FnMut(usize, Progress) -> f64,
) -> (Outcome, Vec<BTreeSet<u64>>) {
    paced_from(case, job, shelf, None, pace)
}

fn paced_from(
    case: &Case,
    job: &PlannedJob,
    shelf: Option<&Shelf>,
    resume: Option<Resume>,
    mut pace: impl FnMut(usize, Progress) -> f64,
) -> (Outcome, Vec<BTreeSet<u64>>) {
    let mut sizes = vec![BTreeSet::new(); 3];
    let snapshots = volumes().into_iter().map(|volume| volume as _).collect();
    let outcome =
        case.run_in_turns(job, &Local { snapshots, ..on(&volumes()) }, resume, |workers| {
            shelf.inspect(|it| it.tend(&Vec::from_iter(workers.iter().map(Worker::checkpoints))));
            for (block, worker) in workers.iter().enumerate().filter(|_| workers.len() == 3) {
                worker.set_cell_time(1e-4 * pace(block, worker.progress()));
                sizes[block].extend(Some(worker.cells()).filter(|&cells| cells > 0));
            }
        });
    (outcome.unwrap(), sizes)
}

#[test]
fn a_slow_machine_hands_over_cells_but_keeps_its_log() {
    let (case, expected) = (block(20, STEPS), sea(1, STEPS, f64::MAX).outcome().unwrap());
    let job = sliding(&case);
    let (even, planned) = paced(&case, &job, None, |_, _| 0.0);
    let (uneven, sizes) = paced(&case, &job, None, |block, _| [1.0, 1.6, 1.0][block]);
    assert_eq!(bits(&uneven), bits(&expected));
    let planned = planned[1].first().unwrap();
    assert!(sizes[1].len() <= 4 && 5 * sizes[1].first().unwrap() < 4 * planned, "{sizes:?}");
    let [even, uneven] = [even, uneven].map(|outcome| outcome.statistics);
    assert_eq!(uneven.recomputed_steps, even.recomputed_steps);
    assert!(10 * uneven.offline_steps > 8 * even.offline_steps, "{uneven:?}, {even:?}");
}

#[test]
fn a_machine_that_turns_slow_in_reverse_hands_over_cells_too() {
    let (case, expected) = (block(20, 2 * STEPS), sea(1, 2 * STEPS, f64::MAX).outcome().unwrap());
    let pace = |block, at: Progress| if block == 2 && at.reversed_steps > 0 { 6.0 } else { 1.0 };
    let (outcome, sizes) = paced(&case, &sliding(&case), None, pace);
    assert_eq!(bits(&outcome), bits(&expected));
    assert!(sizes[2].len() > 1, "{sizes:?}");
}

#[test]
fn so_it_does_with_the_snapshots_on_its_disk() {
    let (case, expected) = (block(20, 2 * STEPS), sea(1, 2 * STEPS, f64::MAX).outcome().unwrap());
    let mut job = sliding(&case);
    let schedule = &mut job.plan.phases[1].schedule;
    schedule.disk = ebbtide_schedule::DiskLevel { states: 2 * STEPS / 24 - 1, period: 24 };
    (job.plan.disk_snapshots, job.plan.recomputed_steps) =
        (schedule.disk.states, schedule.repeats());
    let pace = |block, at: Progress| if block == 2 && at.reversed_steps > 0 { 6.0 } else { 1.0 };
    let (outcome, sizes) = paced(&case, &job, None, pace);
    assert_eq!(bits(&outcome), bits(&expected));
    assert!(sizes[2].len() > 1, "{sizes:?}");
    assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
}

#[test]
fn swinging_cuts_keep_to_the_plan_and_their_checkpoints_suit_any_division() {
    let (case, expected) = (block(20, STEPS), sea(1, STEPS, f64::MAX).outcome().unwrap());
    let machines = Machines { may_drift: true, ..machines(&[1.0; 3]) };
    let job = prepare_on(&case.program, &case.options, &machines).unwrap();
    let swing =
        |block, at: Progress| if at.forward_steps / 90 % 3 == block as u64 { 9.0 } else { 1.0 };
    let mut shelved = sliding(&case);
    let schedule = &mut shelved.plan.phases[1].schedule;
    schedule.disk = ebbtide_schedule::DiskLevel { states: STEPS / 24 - 1, period: 24 };
    let counts = (schedule.disk.states, schedule.repeats());
    (shelved.plan.disk_snapshots, shelved.plan.recomputed_steps) = counts;
    for job in [sliding(&case), shelved, job] {
        let shelf = Shelf::for_blocks(&job);
        let (outcome, sizes) = paced(&case, &job, Some(&shelf), swing);
        assert_eq!(bits(&outcome), bits(&expected));
        assert!(sizes.iter().all(|seen| seen.len() > 2), "{sizes:?}");
        assert!(job.plan.disk_snapshots == 0 || outcome.statistics.recomputed_steps < STEPS);
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
        let boundaries = shelf.complete();
        assert!(boundaries.len() > 8);
        let reader = prepare_on(&case.program, &case.options, &Machines::alike(2, 2)).unwrap();
        for &from in boundaries.iter().step_by(boundaries.len() / 4) {
            assert_eq!(bits(&case.in_turns(&reader, Some((&shelf, from))).0), bits(&expected));
        }
    }
}

#[test]
fn cuts_may_swing_under_the_early_sweeps_of_a_job_that_has_resumed() {
    let (case, expected) = (block(20, 2 * STEPS), sea(1, 2 * STEPS, f64::MAX).outcome().unwrap());
    let (shelf, [_, reversed]) = interrupted(&case, 2 * STEPS - 20, 170);
    let swing = |block, at: Progress| {
        if (at.forward_steps + at.reversed_steps) / 130 % 3 == block as u64 { 9.0 } else { 1.0 }
    };
    for (from, period) in [(reversed, 0), (reversed, 16), (shelf.complete()[3], 16)] {
        let mut job = sliding(&case);
        let states = (2 * STEPS).checked_div(period).map_or(0, |periods| periods - 2);
        job.plan.phases[1].schedule.disk = ebbtide_schedule::DiskLevel { states, period };
        job.plan.disk_snapshots = states;
        let (resume, later) = (from_all_writers(&shelf, from), Shelf::for_blocks(&job));
        let (outcome, sizes) = paced_from(&case, &job, Some(&later), Some(resume), swing);
        assert_eq!(bits(&outcome), bits(&expected), "from {from:?}");
        assert!(sizes.iter().all(|seen| seen.len() > 1), "{sizes:?}");
    }
}
