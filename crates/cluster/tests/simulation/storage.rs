//! Disks that give errors. A passing error must cost nothing that was kept, and damage must be mended.

use crate::chance;
use crate::disk::{Disk, LogTrouble};
use crate::faults::{Fault, RESULT_FOLDER_END, Storm};
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::{now, tell};
use ebbtide_node::Node;
use ebbtide_protocol::timeouts::LOG_PATIENCE;
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{Change, JobId, Stage, Status};
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 11] = [
    ("locked", || a_lone_log_is_waited_for(LogTrouble::Locked, 40_000)),
    ("hiccup", || a_lone_log_is_waited_for(LogTrouble::SyncsFail, 40_000)),
    ("outage", || a_lone_log_is_waited_for(LogTrouble::ReadsFail, 15_000)),
    ("unbound logs", logs_that_fail_as_a_cluster_is_founded_are_opened_again),
    ("revoked", a_lost_log_lets_no_revoked_user_in),
    ("sector", chunks_that_cannot_be_read_are_replaced),
    ("lone sector", a_lone_result_that_cannot_be_read_is_computed_again),
    ("blink", a_short_run_of_failed_reads_costs_no_checkpoint),
    ("full", a_full_disk_during_a_resume_costs_no_checkpoint),
    ("all full", jobs_wait_while_every_disk_is_full),
    ("errors", the_promises_hold_while_disks_give_errors),
];

fn a_lone_log_is_waited_for(trouble: LogTrouble, most_ms: usize) {
    let (mut storm, user) = Storm::new(1 + 2 * chance::below(2), 1, None);
    let before = checkpointed(&mut storm, &user, work(Plan::Wait, 100 * STEPS), 1);
    user.disks[0].state().log_trouble = Some(trouble);
    if trouble != LogTrouble::SyncsFail {
        storm.world.cut_power(0);
    }
    storm.pass(chance::millis(5000..most_ms));
    // A thread that is stuck in a sync keeps the lock.
    user.disks[0].state().log_trouble = Some(LogTrouble::Locked);
    storm.pass(chance::millis(1000..4000));
    user.disks[0].state().log_trouble = None;
    assert_eq!(user.disks[0].state().logs_put_aside, 0);
    assert_goes_on(&mut storm, &user, before);
}

fn logs_that_fail_as_a_cluster_is_founded_are_opened_again() {
    let (mut storm, user) = Storm::new(3, 3, None);
    (0..3).for_each(|machine| storm.world.start(machine));
    // Their next write is of the ledger's id, and so is not Raft's.
    for trouble in [Some(LogTrouble::SyncsFail), None] {
        user.disks[1..].iter().for_each(|disk| disk.state().log_trouble = trouble);
        storm.pass(Duration::from_secs(8));
    }
    saved(&mut storm, &user, work(Plan::Wait, STEPS).into());
}

fn a_lost_log_lets_no_revoked_user_in() {
    let machines = 1 + 2 * chance::below(2);
    let (mut storm, user) = Storm::new(machines, 1, None);
    storm.pass(Duration::from_secs(10));
    let revoke = Change::Revoke { user: "eve".into(), until: 10 };
    storm.complete("a revocation", User { name: "admin", ..user.clone() }.change(revoke));
    (0..machines).for_each(|machine| storm.world.cut_power(machine));
    let loses_disk = machines > 1 && chance::one_in(2);
    if loses_disk {
        storm.pass(Duration::from_secs(10));
        storm.world.cut_power(0);
        user.disks[0].state().contents = Default::default();
        // The others must first tell it.
        storm.pass(Duration::from_secs(10));
    } else {
        user.disks[0].state().log_trouble = Some(LogTrouble::ReadsFail);
        storm.pass_until("a new log", |_| user.disks[0].state().logs_put_aside == 1);
        assert!(now() > LOG_PATIENCE);
    }
    for machine in 0..machines {
        let user = User { machines: vec![machine], ..user.clone() };
        let revoked = storm.complete("two tokens", async move {
            let shown = |granted| Bearer::new("eve", Some(granted));
            let ask =
                |bearer| user.ask(async move |node: Arc<Node>| node.has_revoked(&bearer).await);
            (ask(shown(10)).await, ask(shown(11)).await)
        });
        assert_eq!(revoked, (Ok(true), Ok(false)), "machine {machine}");
    }
}

fn chunks_that_cannot_be_read_are_replaced() {
    let machines = 1 + 2 * chance::below(2);
    let (mut storm, user) = Storm::new(machines, machines, None);
    storm.pass(Duration::from_secs(10));
    let first = Arc::new(work(Plan::Wait, STEPS));
    let (job, checksum) =
        (saved(&mut storm, &user, first.clone()), first.expected.clone().unwrap());
    storm.pass(Duration::from_secs(5));
    let disk = user.disks[chance::below(machines)].clone();
    let is_result = |path: &str| path.contains(RESULT_FOLDER_END);

    // The next job has the same program, which its client must be asked for again.
    spoil(&disk, |path| path.contains('/') && !is_result(path));
    saved(&mut storm, &user, work(Plan::Wait, STEPS).into());

    let (asker, promise) = (user.clone(), [(job, checksum.clone())]);
    let lease = |path: &str| path.split('/').next().map(String::from);
    let oldest = disk.state().contents.files.keys().find(|path| is_result(path)).map(|p| lease(p));
    let spoilt = spoil(&disk, |path| Some(lease(path)) == oldest);
    if machines == 1 {
        let read =
            async move { asker.ask(async move |n: Arc<Node>| n.result("user", job).await).await };
        assert!(storm.complete("a read that fails", read).is_err());
        assert!(spoilt.iter().all(|path| disk.state().contents.files.contains_key(path)));
        disk.state().unreadable.clear();
    } else {
        storm.complete("repair", async move { asker.await_repair(&promise).await });
        assert!(spoilt.iter().all(|path| !disk.state().unreadable.contains(path)));
    }
    storm.complete("the result", async move { user.result("user", job, &checksum).await });
}

fn a_lone_result_that_cannot_be_read_is_computed_again() {
    let (mut storm, user) = Storm::new(1, 1, None);
    storm.pass(Duration::from_secs(10));
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    saved(&mut storm, &user, work.clone());
    spoil(&user.disks[0], |path| path.contains(RESULT_FOLDER_END));
    let (job, checksum) = (saved(&mut storm, &user, work.clone()), work.expected.clone().unwrap());
    storm.complete("the result", async move { user.result("user", job, &checksum).await });
}

fn a_short_run_of_failed_reads_costs_no_checkpoint() {
    let (mut storm, user) = Storm::new(1, 1, None);
    let before = checkpointed(&mut storm, &user, work(Plan::Wait, 100 * STEPS), 1);
    storm.begin(Fault::KillWorker);
    spoil(&user.disks[0], |path| path.contains('/'));
    storm.pass(chance::millis(2000..9000));
    user.disks[0].state().unreadable.clear();
    assert_goes_on(&mut storm, &user, before);
}

fn a_full_disk_during_a_resume_costs_no_checkpoint() {
    let (mut storm, user) = Storm::new(1 + 2 * chance::below(2), 1, None);
    // By then its outputs are too large for memory.
    let before = checkpointed(&mut storm, &user, work(Plan::Record, 20 * STEPS), 12);
    user.network.shared().workers.is_scratch_full = true;
    storm.begin(Fault::KillWorker);
    // That is more often than a worker may crash.
    until(&mut storm, &user, before.job, move |status| status.recoveries > before.recoveries + 25);
    user.network.shared().workers.is_scratch_full = false;
    assert_goes_on(&mut storm, &user, before);
}

/// The disks fill under jobs that are queued, starting, running and saving.
fn jobs_wait_while_every_disk_is_full() {
    let machines = 1 + 2 * chance::below(2);
    let (mut storm, user) = Storm::new(machines, machines, None);
    storm.pass(Duration::from_secs(10));
    let jobs = Vec::from_iter((0..8).map(|_| {
        let (asker, work) = (user.clone(), work(Plan::Wait, STEPS));
        let checksum = work.expected.clone().unwrap();
        (storm.complete("a submission", async move { asker.submit(&work).await }), checksum)
    }));
    storm.pass(chance::millis(0..5000));
    user.disks.iter().for_each(|disk| disk.state().has_reserve = true);
    (0..machines).for_each(|machine| storm.hold(Fault::FullDisk(machine)));
    storm.pass(Duration::from_secs(22));
    storm.relent();
    for (job, checksum) in jobs {
        until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
        let user = user.clone();
        storm.complete("a result", async move { user.result("user", job, &checksum).await });
    }
}

fn the_promises_hold_while_disks_give_errors() {
    const END: Duration = Duration::from_secs(50);
    let (machines, controllers) = [(1, 1), (3, 1), (3, 3), (5, 3)][chance::below(4)];
    let (mut storm, user) = Storm::new(machines, controllers, None);
    let users = (0..3).map(|_| storm.world.outside.spawn(user.clone().work_until(END)));
    let (users, victim) = (Vec::from_iter(users), chance::below(machines));
    while now() < END {
        let machine = chance::below(machines);
        let trouble = [LogTrouble::Locked, LogTrouble::SyncsFail][chance::below(2)];
        tell(format_args!("machine {machine}'s log: {trouble:?}"));
        user.disks[machine].state().log_trouble = Some(trouble);
        if chance::one_in(2) {
            storm.world.cut_power(machine);
        }
        storm.pass(chance::millis(100..8000));
        user.disks[machine].state().log_trouble = None;
        if machines >= 3 {
            spoil(&user.disks[victim], |_| chance::one_in(4));
        }
        storm.rage(now() + Duration::from_secs(4), 1);
    }
    let promises = storm.complete("P4: the jobs finish", futures::future::join_all(users));
    let promises: Vec<_> = promises.into_iter().flat_map(Result::unwrap).collect();
    assert!(user.disks.iter().all(|disk| disk.state().logs_put_aside == 0));
    storm.complete("repair", async move { user.await_repair(&promises).await });
}

/// Makes some files unreadable, and gives their names.
fn spoil(disk: &Disk, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
    let mut state = disk.state();
    let paths = Vec::from_iter(state.contents.files.keys().filter(|path| is_wanted(path)).cloned());
    state.unreadable.extend(paths.clone());
    paths
}

fn saved(storm: &mut Storm, user: &User, work: Arc<Work>) -> JobId {
    let asker = user.clone();
    let job = storm.complete("a submission", async move { asker.submit(&work).await });
    until(storm, user, job, |status| status.stage == Stage::Saved).job
}

fn checkpointed(storm: &mut Storm, user: &User, work: Work, steps: u64) -> Status {
    storm.pass(Duration::from_secs(10));
    let asker = user.clone();
    let job = storm.complete("a submission", async move { asker.submit(&work).await });
    until(storm, user, job, move |status| {
        status.checkpoint.is_some_and(|at| at.forward_steps >= steps)
    })
}

fn assert_goes_on(storm: &mut Storm, user: &User, before: Status) {
    let steps = |at: Option<ebbtide_runtime::Progress>| at.map_or(0, |at| at.forward_steps);
    let kept = steps(before.checkpoint);
    let after = until(storm, user, before.job, move |status| {
        let is_further = steps(status.checkpoint) > steps(status.resumed_from).max(kept);
        status.recoveries > before.recoveries && is_further
    });
    assert!(steps(after.resumed_from) >= kept, "it went on from {:?}", after.resumed_from);
}

pub fn until(
    storm: &mut Storm,
    user: &User,
    job: JobId,
    reached: impl Fn(&Status) -> bool + Send + 'static,
) -> Status {
    let user = user.clone();
    storm.complete("a job's progress", async move {
        loop {
            let status = user.status(job, Duration::from_millis(200)).await;
            if reached(&status) {
                return status;
            }
            assert!(!status.stage.is_final(), "the job ended as {:?}", status.stage);
        }
    })
}
