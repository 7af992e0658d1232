//! Jobs that lack disk or memory, for a while or for good.

use crate::faults::{Fault, Storm};
use crate::keeping::{fetch, save, started};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, work, work_of};
use crate::world::{CAPACITY, machine_at, now, tell};
use crate::{blocks, chance};
use ebbtide_model::{Arrays, Index, add_own_misfit, input, record, time_loop, trace};
use ebbtide_protocol::{Error, JobId, Stage};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::{Goal, Options};
use std::sync::Arc;
use std::time::Duration;

pub const UNEQUAL: &str = "unequal memories";

pub const SCENES: [(&str, fn()); 6] = [
    ("tiny controllers", || small_controllers_hold_no_job_up(CAPACITY.cores)),
    ("idle controllers", || small_controllers_hold_no_job_up(0)),
    (UNEQUAL, a_job_is_refused_at_once_or_is_saved),
    ("slow screening", a_refusal_that_takes_long_does_not_wait_for_its_turn),
    ("too large", a_job_that_no_disk_can_hold_ends_whatever_else_they_hold),
    ("full for long", a_small_job_waits_for_as_long_as_others_fill_the_disks),
];

/// Each disk has 1 GiB, of which others take 400 MiB. The job has a checkpoint, and then finds no
/// room once its ranks have written so much.
fn out_of_room(written_mib: u64) -> (Storm, User, JobId, Arc<Work>) {
    let (mut storm, user) = started([1, 3][chance::below(2)], 1);
    for disk in &user.disks {
        let disk = &mut *disk.state();
        (disk.store_bytes, disk.others_bytes) = (Some(608 << 20), 400 << 20);
    }
    user.network.shared().workers.disk_bytes = written_mib << 20;
    user.network.shared().workers.are_caches_sound = true;
    let mut work = work(Plan::Record, 8 * STEPS);
    work.spec.layout.ranks_per_process = None;
    let work = Arc::new(work);
    let (asker, asked) = (user.clone(), work.clone());
    let job = storm.complete("a submission", async move { asker.submit(&asked).await });
    until(&mut storm, &user, job, |status| status.checkpoint.is_some());
    user.network.shared().workers.is_scratch_full = true;
    (storm, user, job, work)
}

fn a_job_that_no_disk_can_hold_ends_whatever_else_they_hold() {
    for (written_mib, minutes, words) in
        [(1100, 0, "needs larger disks"), (608, 29, "waited in vain")]
    {
        let (mut storm, user, job, work) = out_of_room(written_mib);
        storm.pass(Duration::from_mins(minutes));
        // One that needs larger disks has nothing to wait for, and may have ended already.
        assert!(minutes == 0 || !until(&mut storm, &user, job, |_| true).stage.is_final());
        let ended = until(&mut storm, &user, job, |status| status.stage.is_final());
        assert!(ended.note.as_ref().is_some_and(|note| note.contains(words)), "{:?}", ended.note);
        user.network.shared().workers.is_scratch_full = false;
        assert!(save(&mut storm, &user, &work).resumed_from.is_some());
    }
}

fn a_small_job_waits_for_as_long_as_others_fill_the_disks() {
    let (mut storm, user, job, work) = out_of_room(30);
    // They have always made room by the time that anyone looks.
    user.disks.iter().for_each(|disk| disk.state().others_bytes = 0);
    storm.pass(Duration::from_mins(35));
    user.network.shared().workers.is_scratch_full = false;
    assert!(until(&mut storm, &user, job, |it| it.stage == Stage::Saved).recoveries > 10);
    fetch(&mut storm, &user, job, &work);
}

/// Its ranks and its result each need up to about 30 MiB.
fn of_any_size() -> Work {
    let (ranks, row) = (1 + chance::below(5), 1 + chance::below(2) * chance::below(40_000));
    let (x, cells) = (vec![0.5; ranks], (10_000 + chance::below(200_000)) / ranks);
    let program = trace(ranks, Arc::new(Arrays::default().with("x", &[ranks], &x[..])), |comm| {
        let x = input("x").read_part(&[Index::At(comm.rank() as isize)]);
        add_own_misfit(time_loop(8, x.broadcast_to(&[cells]), |u, _| {
            if comm.rank() == 0 {
                record("u", u.mean().broadcast_to(&[row]));
            }
            u * u + 0.1 * x
        }));
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        machine_bytes: Some(1 << 30),
        disk_bytes: Some(0),
        compiled: false,
        ..Options::default()
    };
    let mut work = work_of(&program.unwrap(), x, options);
    work.spec.layout.threads = None;
    work
}

fn a_job_is_refused_at_once_or_is_saved() {
    let count = 2 + chance::below(4);
    let (mut storm, mut user) = Storm::new(count, 1, None);
    user.machines.truncate(1);
    user.network.shared().only_processes_die = true;
    for machine in &mut storm.world.machines {
        machine.memory_bytes = Some((4 + chance::below(24) as u64) << 20);
    }
    storm.pass(Duration::from_secs(10));
    let mut accepted = Vec::new();
    while accepted.len() < 8 {
        (1..count).filter(|_| chance::one_in(3)).for_each(|it| storm.begin(Fault::Crash(it)));
        storm.pass(chance::millis(0..4000));
        let work = Arc::new(of_any_size());
        let (asker, asked) = (user.clone(), work.clone());
        match storm.complete("an answer", async move { asker.offer(&asked, false).await }) {
            Ok(job) => accepted.push((job, work)),
            Err(refusal) => tell(refusal),
        }
    }
    for (job, work) in accepted {
        until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
        fetch(&mut storm, &user, job, &work);
    }
}

fn a_refusal_that_takes_long_does_not_wait_for_its_turn() {
    let (mut storm, user) = started(1, 1);
    let submit = |storm: &mut Storm, steps, rank_bytes| {
        let (mut work, user) = (work(Plan::Wait, steps), user.clone());
        (work.spec.layout.threads, work.spec.options.rank_bytes) = (None, rank_bytes);
        storm.complete("a submission", async move { user.submit(&work).await })
    };
    let long = submit(&mut storm, 100 * STEPS, None);
    until(&mut storm, &user, long, |status| status.checkpoint.is_some());
    user.network.shared().workers.preparing_turns = 200;
    let (unfit, fit) = (submit(&mut storm, STEPS, Some(1)), submit(&mut storm, 2 * STEPS, None));
    storm.pass(Duration::from_secs(15));
    let [unfit, fit] = [unfit, fit].map(|job| until(&mut storm, &user, job, |_| true).stage);
    assert!(matches!(unfit, Stage::Failed(Error::Job(Refused(_)))), "{unfit:?}");
    assert_eq!(fit, Stage::Queued);
}

/// A job asks for the four other machines, and loses one.
fn small_controllers_hold_no_job_up(cores: usize) {
    let (mut storm, mut user) = Storm::new(7, 3, None);
    user.machines.truncate(3);
    for controller in &mut storm.world.machines[..3] {
        (controller.cores, controller.memory_bytes) = (Some(cores), Some(1 << 10));
    }
    storm.pass(Duration::from_secs(10));
    let mut work = blocks::work(Plan::Wait, 8, 4 * STEPS);
    (work.spec.layout.machines, work.spec.layout.ranks_per_process) = (Some(4), None);
    let work = Arc::new(work);
    let (asker, asked) = (user.clone(), work.clone());
    let job = storm.complete("a submission", async move { asker.submit(&asked).await });
    let before = until(&mut storm, &user, job, |status| status.checkpoint.is_some());
    storm.hold(Fault::Crash(machine_at(&before.nodes[chance::below(4)])));
    let start = now();
    let after = until(&mut storm, &user, job, |it| it.recoveries > 0 && it.stage == Stage::Running);
    assert!(now() - start < Duration::from_secs(10), "it took {:?}", now() - start);
    assert!(cores > 0 || (after.recoveries, after.machines) == (1, 3), "{after:?}");
    until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
    fetch(&mut storm, &user, job, &work);
}
