//! Snapshots on disk save steps, and change no bit whatever becomes of them.

use crate::models::{heat, relay};
use crate::payloads::{volumes, wanderers};
use crate::*;
use ebbtide_comm::Volume;
use ebbtide_comm::testing::{Dice, MemoryVolume};
use ebbtide_runtime::Error;
use std::sync::atomic::Ordering::Relaxed;

impl Case {
    /// With so many snapshots in memory, and up to so many on disk for each loop.
    pub(crate) fn shelving(&self, snapshots: u64, states: u64) -> PlannedJob {
        let mut job = self.keeping(snapshots);
        let Plan { phases, windows, disk_snapshots, recomputed_steps, .. } = &mut job.plan;
        *recomputed_steps = 0;
        for PhasePlan { schedule, stride, .. } in phases {
            let period = u64::from(windows.first) + 2;
            let states = states.min((schedule.steps.saturating_sub(1) / period).saturating_sub(1));
            schedule.disk = ebbtide_schedule::DiskLevel { states, period };
            *disk_snapshots += schedule.disk.states;
            *recomputed_steps += schedule.repeats() * *stride;
        }
        assert!(*disk_snapshots > 0);
        job
    }
}

fn on(volumes: &[Arc<MemoryVolume>]) -> Local {
    let snapshots = volumes.iter().map(|volume| volume.clone() as Arc<dyn Volume>).collect();
    Local { workers: volumes.len(), snapshots, ..Local::default() }
}

#[test]
fn a_disk_level_gives_the_same_bits_with_the_planned_repeats() {
    for case in [heat(6, [9, 8], 120), relay(5, 200), wanderers(5, 100)] {
        let expected = bits(&case.outcome().unwrap());
        for (seed, (snapshots, states)) in (0..).zip([(2, 1), (2, 100), (4, 3)]) {
            let job = case.shelving(snapshots, states);
            let local =
                Local { workers: 1 + seed as usize, delays: Some(seed), ..Local::default() };
            let outcome = case.run(&job, &local).unwrap();
            assert_eq!(bits(&outcome), expected);
            assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
        }
    }
}

#[test]
fn the_disk_lets_a_job_run_that_memory_alone_would_not() {
    let mut case = relay(3, 3000);
    (case.options.max_recompute, case.options.free_disk_bytes) = (2.0, Some(1 << 40));
    let least = |case: &Case| match case.prepare(Some(1)) {
        Err(Error::Refused(refusal)) => refusal.least_bytes,
        _ => panic!("one byte was enough"),
    };
    let job = case.prepare(Some(least(&case))).unwrap();
    assert!(job.plan.to_string().contains("more snapshots"));
    let volumes = volumes();
    let outcome = case.run(&job, &on(&volumes)).unwrap();
    assert_eq!(bits(&outcome), bits(&case.outcome().unwrap()));
    assert!(outcome.statistics.recomputed_steps <= 2 * 3002);
    assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
    let used: usize = volumes.iter().map(|volume| volume.bytes().len()).sum();
    assert!((1..=job.plan.disk_snapshot_bytes).contains(&(used as u64)));

    case.options.disk_bytes = Some(0);
    assert!(least(&case) > job.plan.rank_bytes);
}

#[test]
fn a_full_disk_costs_only_steps() {
    let case = relay(5, 200);
    let (job, expected) = (case.shelving(3, 100), bits(&case.outcome().unwrap()));
    let check = |volumes: &[Arc<MemoryVolume>], fills_at: u64| {
        let outcome = case.run_in_turns(&job, &on(volumes), None, |workers| {
            if workers[0].progress().forward_steps > fills_at {
                volumes[1].free_bytes.store(100 << 20, Relaxed);
            }
        });
        let outcome = outcome.unwrap();
        assert_eq!(bits(&outcome), expected);
        assert!(outcome.statistics.recomputed_steps > job.plan.recomputed_steps);
    };
    let (failing, filling) = (volumes(), volumes());
    failing[2].fails_beyond.store(20_000, Relaxed);
    check(&failing, u64::MAX);
    check(&filling, 150);
    assert!(filling[1].bytes().is_empty() && !filling[0].bytes().is_empty());
}

#[test]
fn snapshots_go_on_where_other_jobs_payloads_have_taken_all_that_they_may() {
    let case = relay(5, 200);
    let job = case.shelving(3, 100);
    for is_taken_first in [true, false] {
        let volumes = volumes();
        let take = || volumes[1].free_bytes.store(500 << 20, Relaxed);
        is_taken_first.then(take);
        let outcome = case.run_in_turns(&job, &on(&volumes), None, |_| take()).unwrap();
        assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
    }
}

#[test]
fn a_flipped_bit_is_a_fault_of_the_machine() {
    let case = relay(5, 100);
    let (job, mut dice) = (case.shelving(3, 100), Dice::new(3, 0));
    for _ in 0..30 {
        let (volumes, mut is_flipped) = (volumes(), false);
        let outcome = case.run_in_turns(&job, &on(&volumes), None, |workers| {
            if workers[0].progress().reversed_steps > 0 && !std::mem::replace(&mut is_flipped, true)
            {
                // Only bytes that were written are ever other than zero.
                let mut bytes = volumes[1].bytes();
                let mut written: Vec<_> = bytes.iter_mut().filter(|byte| **byte != 0).collect();
                *written.swap_remove(dice.below(written.len() as u64) as usize) ^=
                    1 << dice.below(8);
            }
        });
        assert!(matches!(outcome, Err(Error::Machine(why)) if why.contains("a snapshot on disk")));
    }
}

#[test]
fn a_loop_that_stops_just_after_a_state_on_disk_repeats_no_more_than_planned() {
    use ebbtide_model::{add_misfit, input, time_loop_until};
    let case = Case::new(1, &[("u", &[], &[1.0])], |_| {
        add_misfit(time_loop_until(400, input("u").read(), |u, n| (u.sin(), n.ge(36))));
    });
    let job = case.shelving(2, 20);
    let schedule = job.plan.phases[1].schedule;
    assert_eq!(schedule.disk.position(36), Some(1));
    let local = Local { snapshots: on(&volumes()).snapshots, ..Local::default() };
    let counts = case.run(&job, &local).unwrap().statistics;
    let stretch = ebbtide_schedule::Schedule::alone(schedule.disk.period, 2);
    let each = ebbtide_schedule::Schedule { stored: 0, snapshots: 1, ..stretch }.repeats();
    let first = ebbtide_schedule::Schedule { stored: 0, ..stretch }.repeats();
    assert!(counts.recomputed_steps <= first + each, "it lost a state on disk");
}

#[test]
fn ranks_that_stop_anywhere_keep_every_state_on_disk() {
    use ebbtide_model::*;
    for stop in 30..60 {
        let case = Case::new(3, &[("u", &[], &[1.0])], |comm| {
            let (next, last) = ((comm.rank() + 1) % 3, (comm.rank() + 2) % 3);
            let u = input("u").read() + comm.rank();
            comm.send(u, next, 0);
            let u = time_loop_until(400, u, |u, n| {
                comm.send(u, next, 0);
                let u = (u + comm.recv(&u.ty(), last, 0).data).sin();
                (u, comm.sum(u).lt(1e9) & n.ge(stop))
            });
            add_own_misfit(u * comm.recv(&u.ty(), last, 0).data);
        });
        let job = case.shelving(2, 20);
        let local = Local { delays: Some(stop), ..on(&volumes()) };
        let outcome = case.run(&job, &local).unwrap();
        assert_eq!(bits(&outcome), bits(&case.outcome().unwrap()));
        let mut cursor = ebbtide_schedule::Cursor::new(job.plan.phases[1].schedule);
        cursor.hold(ebbtide_schedule::Holding { groups: u64::MAX, can_write: false });
        cursor.turn(stop + 1, Vec::new());
        let planned = cursor.repeats().flatten().count() as u64;
        assert_eq!(outcome.statistics.recomputed_steps, planned, "at {stop}");
    }
}
