//! Local disk saves time, and changes no bit whatever becomes of it.

use crate::models::{heat, relay, wave};
use crate::*;
use ebbtide_comm::Volume;
use ebbtide_comm::testing::MemoryVolume;
use ebbtide_model::*;
use ebbtide_runtime::Error;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

const WORKERS: usize = 3;

/// Who talks to whom depends on the values, and a sum stays open from one step to the next.
pub fn wanderers(ranks: usize, steps: u64) -> Case {
    Case::new(ranks, &[("x", &[ranks], &wave(ranks, 1.0))], |comm| {
        let x = input("x").read_part(&[Index::At(comm.rank() as isize)]);
        let (end, _) = time_loop(steps, (x, x), |(x, older), _| {
            let shift = (1000.0 * comm.sum(x)).floor() % ranks as f64;
            let peer = ((shift + comm.rank() as f64) % ranks as f64).cast(DType::Int);
            comm.send(x, peer, 0);
            let came = comm.irecv(&x.ty(), ANY, 0).wait().data;
            ((came * x + older).sin() * 0.5 + 0.6, x)
        });
        add_own_misfit(end * end);
    })
}

pub fn volumes() -> Vec<Arc<MemoryVolume>> {
    (0..WORKERS).map(|_| Arc::default()).collect()
}

pub fn on(volumes: &[Arc<MemoryVolume>]) -> Local {
    let payloads = volumes.iter().map(|volume| volume.clone() as Arc<dyn Volume>).collect();
    Local { workers: WORKERS, payloads, ..Local::default() }
}

impl Case {
    /// With only so many snapshots, though its plan has the memory to keep payloads.
    pub(crate) fn keeping(&self, snapshots: u64) -> PlannedJob {
        let mut job = self.prepare(None).unwrap();
        for phase in job.plan.phases.iter_mut().filter(|phase| phase.is_loop) {
            phase.schedule = ebbtide_schedule::Schedule::alone(phase.schedule.steps, snapshots);
        }
        job.plan.keeps_payloads = true;
        job
    }

    /// Runs all the workers on this thread, so that no disk falls behind.
    pub(crate) fn run_in_turns(
        &self,
        job: &PlannedJob,
        local: &Local,
        resume: Option<Resume>,
        mut meanwhile: impl FnMut(&[Worker]),
    ) -> Result<Outcome, Error> {
        let mut workers = local.workers(job, &self.inputs)?;
        resume.iter().for_each(|resume| workers.iter().for_each(|w| w.resume(resume.clone())));
        let (mut dice, mut shares) = (ebbtide_comm::testing::Dice::new(1, 0), Vec::new());
        while !workers.is_empty() {
            meanwhile(&workers);
            if workers.iter().filter(|worker| worker.step(dice.below(100))).count() == 0 {
                workers.iter().for_each(|worker| worker.exchange().nudge());
                std::thread::yield_now();
            }
            for worker in workers.extract_if(.., |worker| worker.is_finished()) {
                shares.push(worker.finish()?);
            }
        }
        merge(&job.plan, shares)
    }
}

#[test]
fn steps_are_repeated_offline_with_the_same_bits() {
    for case in [heat(6, [9, 8], 40), relay(5, 200), wanderers(5, 50)] {
        let expected = bits(&case.outcome().unwrap());
        for (seed, snapshots) in (0..).zip([1, 3, 12]) {
            let job = case.keeping(snapshots);
            let outcome = case.run_in_turns(&job, &on(&volumes()), None, |_| ()).unwrap();
            let Statistics { recomputed_steps, offline_steps, .. } = outcome.statistics;
            assert_eq!((bits(&outcome), offline_steps), (expected.clone(), recomputed_steps));
            assert!(offline_steps > 0);

            let local =
                Local { workers: 2 + seed as usize, delays: Some(seed), ..Local::default() };
            assert_eq!(bits(&case.run(&job, &local).unwrap()), expected);
        }
    }
}

#[test]
fn a_worker_repeats_steps_while_the_others_stand_still() {
    let case = heat(6, [9, 8], 200);
    let mut job = case.keeping(1);
    let last = job.plan.phases.iter_mut().rfind(|phase| phase.is_loop).unwrap();
    last.schedule.stored = 0;
    let mut repeated = None;
    let outcome = case.run_in_turns(&job, &on(&volumes()), None, |workers| {
        if repeated.is_none() && workers[0].progress().recomputed_steps > 0 {
            while workers[0].step(0) {}
            repeated = Some(workers[0].progress().recomputed_steps);
        }
    });
    assert!(outcome.is_ok() && repeated >= Some(99), "{repeated:?}");
}

#[test]
fn repeats_are_spread_among_the_reversed_steps_and_stay_within_the_budget() {
    assert_spread(models::heat_on(models::ungrouped(), 6, [90, 80], 150), 3 << 19, 150);
}

#[test]
fn so_are_the_repeats_of_grouped_steps() {
    assert_spread(models::heat_on(models::grouped(), 6, [90, 80], 150), GROUPED_BUDGET, 50);
}

/// Too little to store every turn of three steps.
const GROUPED_BUDGET: u64 = 5 << 19;

fn assert_spread(case: Case, budget: u64, turns: usize) {
    let (job, expected) = (case.prepare(Some(budget)).unwrap(), bits(&case.outcome().unwrap()));
    for has_failed in [false, true] {
        let (volumes, mut repeated, mut busy) = (volumes(), 0, BTreeSet::new());
        if has_failed {
            volumes[1].fails_beyond.store(0, Relaxed);
        }
        let outcome = case.run_in_turns(&job, &on(&volumes), None, |workers| {
            let Progress { recomputed_steps, reversed_steps, .. } = workers[0].progress();
            if std::mem::replace(&mut repeated, recomputed_steps) < recomputed_steps {
                busy.insert(reversed_steps);
            }
        });
        let outcome = outcome.unwrap();
        let Statistics { offline_steps, peak_rank_bytes, .. } = outcome.statistics;
        assert!(busy.len() > turns / 2, "{busy:?}");
        assert_eq!((bits(&outcome), offline_steps == 0), (expected.clone(), has_failed));
        assert!(peak_rank_bytes <= job.plan.rank_bytes);
    }
}

#[test]
fn the_planner_keeps_payloads_within_the_budget_unless_told_not_to() {
    assert_kept(models::heat_on(models::ungrouped(), 6, [90, 80], 150), 3 << 19);
}

#[test]
fn so_it_does_for_grouped_steps() {
    assert_kept(models::heat_on(models::grouped(), 6, [90, 80], 150), GROUPED_BUDGET);
}

fn assert_kept(mut case: Case, budget: u64) {
    let (budget, expected) = (Some(budget), bits(&case.outcome().unwrap()));
    let job = case.prepare(budget).unwrap();
    assert!(job.plan.to_string().contains("those that cross machines are kept"));
    let outcome = case.run_in_turns(&job, &on(&volumes()), None, |_| ()).unwrap();
    assert_eq!(outcome.statistics.offline_steps, job.plan.recomputed_steps);
    assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
    assert_eq!(bits(&outcome), expected);

    case.options.disk_bytes = Some(0);
    let (job, volumes) = (case.prepare(budget).unwrap(), volumes());
    let outcome = case.run(&job, &on(&volumes)).unwrap();
    assert_eq!((bits(&outcome), outcome.statistics.offline_steps), (expected, 0));
    assert!(volumes.iter().all(|volume| volume.bytes().is_empty()));
}

#[test]
fn a_small_or_failing_disk_keeps_some_steps() {
    for case in [heat(6, [9, 8], 40), relay(5, 200), wanderers(5, 50)] {
        let (mut job, whole) = (case.keeping(4), volumes());
        let expected = bits(&case.run_in_turns(&job, &on(&whole), None, |_| ()).unwrap());
        let half = whole.iter().map(|volume| volume.bytes().len() as u64).min().unwrap() / 2;
        let check = |job: &PlannedJob, volumes: &[Arc<MemoryVolume>]| {
            let outcome = case.run_in_turns(job, &on(volumes), None, |_| ()).unwrap();
            let Statistics { recomputed_steps, offline_steps, .. } = outcome.statistics;
            assert!((1..recomputed_steps).contains(&offline_steps), "{offline_steps}");
            assert_eq!(bits(&outcome), expected);
        };
        for victim in 0..WORKERS {
            let volumes = volumes();
            volumes[victim].fails_beyond.store(half, Relaxed);
            check(&job, &volumes);
        }
        job.plan.disk_bytes = Some(half / 3);
        let volumes = volumes();
        check(&job, &volumes);
        assert!(volumes.iter().all(|volume| volume.bytes().len() as u64 <= half));
    }
}

#[test]
fn payloads_give_way_to_the_store() {
    let case = relay(5, 200);
    let (job, expected) = (case.keeping(4), bits(&case.outcome().unwrap()));
    let fill_at = |is_due: fn(Progress) -> bool| {
        let volumes = volumes();
        let outcome = case.run_in_turns(&job, &on(&volumes), None, |workers| {
            if is_due(workers[0].progress()) {
                volumes[1].free_bytes.store(100 << 20, Relaxed);
            }
        });
        assert!(volumes[1].bytes().is_empty() && !volumes[0].bytes().is_empty());
        outcome
    };
    let outcome = fill_at(|progress| progress.forward_steps > 150).unwrap();
    assert_eq!((bits(&outcome), outcome.statistics.offline_steps), (expected, 0));
    // The others count on them by now, so it takes a new epoch.
    assert!(matches!(fill_at(|progress| progress.reversed_steps > 9), Err(Error::Machine(_))));
}

#[test]
fn a_flipped_bit_is_a_fault_of_the_machine_or_does_no_harm() {
    let case = relay(5, 30);
    let (job, expected) = (case.keeping(2), bits(&case.outcome().unwrap()));
    let (mut dice, mut caught) = (ebbtide_comm::testing::Dice::new(2, 0), 0);
    for _ in 0..40 {
        let (volumes, mut is_flipped) = (volumes(), false);
        let outcome = case.run_in_turns(&job, &on(&volumes), None, |workers| {
            if workers[0].progress().forward_steps == 30
                && !std::mem::replace(&mut is_flipped, true)
            {
                let mut bytes = volumes[1].bytes();
                let at = dice.below(bytes.len() as u64) as usize;
                bytes[at] ^= 1 << dice.below(8);
            }
        });
        match outcome {
            Ok(outcome) => assert_eq!(bits(&outcome), expected),
            Err(Error::Machine(why)) if why.contains("other bytes than were written") => {
                caught += 1
            }
            Err(error) => panic!("{error}"),
        }
    }
    assert!(caught > 0);
}

#[test]
fn a_plan_that_keeps_payloads_has_room_for_every_turn_of_a_solver() {
    const TURNS: u64 = 200;
    const LEN: usize = 4096;
    let case = Case::new(2, &[("x", &[2], &[0.3, 0.8])], |comm| {
        let (x, other) = (input("x").read_part(index![comm.rank()]), 1 - comm.rank());
        let turn = |(y, _): (Traced, Traced), _| {
            comm.send(y, other, 0);
            let next = 0.9 * comm.recv(&y.ty(), other, 0).data;
            (next, comm.sum(next))
        };
        let end = time_loop(100_000, full(&[LEN], x), |x, _| {
            let first = (x.stop_gradient(), Traced::from(1.0));
            (x + while_loop_with(Slopes::Turns, TURNS, first, |(_, left), _| left.gt(1e-6), turn).0)
                .sin()
        });
        add_own_misfit(end);
    });
    let step_bytes = TURNS * 8 * LEN as u64;
    let plan = |rank_bytes| case.prepare(Some(rank_bytes)).unwrap().plan;
    assert!(!plan(step_bytes).keeps_payloads);
    assert!(plan(100 * step_bytes).keeps_payloads);
}
