//! Blocks write snapshots to disk behind their steps. That spares repeats, and changes no bit.

use crate::checkpoints::Shelf;
use crate::divisions::machines;
use crate::failures::Flaky;
use crate::sums::{Model, logged, withholding};
use crate::*;
use ebbtide_comm::Volume;
use ebbtide_comm::testing::{Dice, MemoryVolume};
use ebbtide_runtime::Error;
use ebbtide_schedule::DiskLevel;
use std::sync::atomic::Ordering::Relaxed;

/// With a state on disk in every `period`.
pub fn shelved(case: &Case, speeds: &[f64], snapshots: u64, period: u64) -> PlannedJob {
    let mut job = logged(case, speeds, snapshots);
    let schedule = &mut job.plan.phases[1].schedule;
    schedule.disk = DiskLevel { states: (schedule.steps - 1) / period - 1, period };
    schedule.halves = period > snapshots;
    let counts = (schedule.disk.states, schedule.repeats());
    (job.plan.disk_snapshots, job.plan.recomputed_steps) = counts;
    job
}

/// Each block's log, and then each one's snapshots.
pub fn volumes(job: &PlannedJob) -> Vec<Arc<MemoryVolume>> {
    (0..2 * job.pieces.len()).map(|_| Arc::default()).collect()
}

#[test]
fn any_period_and_any_full_disk_give_the_interpreters_bits() {
    for seed in 0..6 {
        let dice = &mut Dice::new(seed, 7);
        let case = Model::random(dice).case();
        let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
        for is_full in [false, false, true] {
            let speeds = Vec::from_iter((0..2 + dice.below(3)).map(|_| 1.0 + dice.below(4) as f64));
            let job = shelved(&case, &speeds, 4 + dice.below(40), 1 + dice.below(50));
            let (volumes, late) = (volumes(&job), dice.below(speeds.len() as u64));
            if is_full {
                let all = job.plan.disk_snapshots * 4096;
                volumes[speeds.len() + late as usize].fails_beyond.store(dice.below(all), Relaxed);
            }
            let outcome = withholding(&case, &job, (late, seed), &volumes, None).0.unwrap();
            assert_eq!(bits(&outcome), expected, "seed {seed}");
            let repeats = outcome.statistics.recomputed_steps;
            assert_eq!(repeats == job.plan.recomputed_steps, !is_full, "seed {seed}");
        }
    }
}

#[test]
fn halved_stretches_give_the_same_bits_and_resume_anywhere() {
    for (seed, period) in (0..).zip([34, 31, 22]) {
        let case = Model { steps: 200, ..Model::random(&mut Dice::new(seed, 9)) };
        let case = Model { failing: [200; 2], ..case }.case();
        let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
        let job = shelved(&case, &[1.0, 2.0], 20, period);
        let shelf = Shelf::for_blocks(&job);
        let outcome = withholding(&case, &job, (1, 0), &volumes(&job), Some(&shelf)).0.unwrap();
        assert_eq!(bits(&outcome), expected);
        assert!(outcome.statistics.recomputed_steps < 200);
        let boundaries = shelf.complete();
        for &from in boundaries.iter().step_by(boundaries.len().div_ceil(4)) {
            assert_eq!(bits(&case.in_turns(&job, Some((&shelf, from))).0), expected, "{from:?}");
        }
    }
}

#[test]
fn fields_of_many_bands_are_read_back_on_many_threads() {
    let case = Model::plain([700, 600], 100).case().compiled();
    let expected = bits(&case.outcome().unwrap());
    for speeds in [&[1.0][..], &[1.0, 2.0]] {
        let job = shelved(&case, speeds, 32, 24);
        let outcome = case.run(&job, &Local { delays: Some(1), ..Local::default() }).unwrap();
        assert_eq!(bits(&outcome), expected);
        assert_eq!(outcome.statistics.recomputed_steps, 4 * 23);
    }
}

#[test]
fn snapshots_on_disk_make_no_block_wait_for_late_sums() {
    let case = Model::plain([180, 200], 1200).case().compiled();
    let mut job = shelved(&case, &[1.0; 3], 56, 48);
    job.plan.windows.lag = 512;
    let (outcome, stalls) = withholding(&case, &job, (2, 0), &volumes(&job), None);
    assert_eq!(outcome.unwrap().statistics.recomputed_steps, 24 * 47);
    let within = |steps: fn(&Progress) -> u64| {
        stalls.iter().map(steps).filter(|step| (1..1200).contains(step)).count()
    };
    assert!(within(|it| it.forward_steps) <= 2 && within(|it| it.reversed_steps) <= 5);
}

#[test]
fn a_flipped_bit_on_a_blocks_disk_is_a_fault_of_the_machine() {
    let case = Model::plain([30, 40], 200).case().compiled();
    let (job, mut dice) = (shelved(&case, &[1.0], 30, 24), Dice::new(3, 0));
    for _ in 0..20 {
        let volume = Arc::<MemoryVolume>::default();
        let snapshots = vec![volume.clone() as Arc<dyn Volume>];
        let cache = Some(env!("CARGO_TARGET_TMPDIR").into());
        let local = Local { snapshots, cache, threads: Some(1), ..Local::default() };
        let mut is_flipped = false;
        let outcome = case.run_in_turns(&job, &local, None, |workers| {
            if workers[0].progress().reversed_steps > 0 && !std::mem::replace(&mut is_flipped, true)
            {
                let mut bytes = volume.bytes();
                let mut written = Vec::from_iter(bytes.iter_mut().filter(|byte| **byte != 0));
                *written.swap_remove(dice.below(written.len() as u64) as usize) ^=
                    1 << dice.below(8);
            }
        });
        assert!(matches!(outcome, Err(Error::Machine(why)) if why.contains("a snapshot on disk")));
    }
}

#[test]
fn a_repeat_from_disk_is_held_against_the_first_pass_before_any_checkpoint() {
    let sound = Model::plain([30, 40], 400).case().compiled();
    let (job, expected) = (shelved(&sound, &[1.0; 3], 56, 48), bits(&sound.outcome().unwrap()));
    for repeats in [60, 110, 180] {
        let (mut case, shelf) = (Model::plain([30, 40], 400).case(), Shelf::for_blocks(&job));
        let drifting = Flaky((3 * (400 + repeats)).into(), |x| {
            x[0] = 1.000_001;
            Ok(())
        });
        case.inputs.get_mut("tide").unwrap().source = Arc::new(drifting);
        let result = withholding(&case, &job, (2, 0), &volumes(&job), Some(&shelf)).0;
        let is_found = |why: &str| why.contains("not what the first pass made");
        assert!(matches!(&result, Err(Error::Machine(why)) if is_found(why)), "{result:?}");
        let last = shelf.complete().pop().unwrap();
        assert_eq!(bits(&sound.in_turns(&job, Some((&shelf, last))).0), expected, "{last:?}");
    }
}

#[test]
fn an_epoch_that_resumes_writes_its_snapshots_again() {
    let case = Model { adds_up: true, ..Model::plain([30, 40], 300) }.case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let job = shelved(&case, &[1.0, 2.0], 12, 10);
    let shelf = Shelf::for_blocks(&job);
    withholding(&case, &job, (1, 0), &volumes(&job), Some(&shelf)).0.unwrap();
    let boundaries = shelf.complete();
    assert!(boundaries.iter().any(|at| at.is_reverse()) && !boundaries[0].is_reverse());
    for &from in boundaries.iter().step_by(boundaries.len() / 8) {
        assert_eq!(bits(&case.in_turns(&job, Some((&shelf, from))).0), expected, "{from:?}");
    }
}

#[test]
fn machines_repeat_each_step_once_if_their_disks_have_room() {
    let case = Model::plain([1024, 1024], 20_000).case().compiled();
    let plan = |disk_bytes, free: u64| {
        let (rank_bytes, machine_bytes) = (Some(200 << 20), Some(64 << 30));
        let options = Options { rank_bytes, machine_bytes, disk_bytes, ..case.options.clone() };
        let options = Options { free_disk_bytes: Some(free), ..options };
        prepare_on(&case.program, &options, &machines(&[1.0; 4])).unwrap().plan
    };
    let roomy = plan(None, 1 << 40);
    let ebbtide_schedule::Schedule { disk, snapshots, .. } = roomy.phases[1].schedule;
    assert!(roomy.recomputed_steps < 20_000, "{roomy}");
    assert!(disk.period.is_multiple_of(2) && disk.period > snapshots, "{disk:?}");
    assert!(roomy.phases[1].offset.is_multiple_of(8));
    assert!(disk.states * disk.period > 19_000, "{disk:?}");

    let capped = plan(Some(100 << 20), 1 << 40);
    assert!((1..=500 << 20).contains(&capped.disk_snapshot_bytes), "{capped}");
    for bare in [plan(Some(0), 1 << 40), plan(None, 0)] {
        assert!(bare.disk_snapshots == 0 && bare.recomputed_steps > 30_000, "{bare}");
    }
}
