//! What a job has stored and no longer needs goes, and nothing else does.

use crate::faults::{Fault, Storm};
use crate::keeping::{ask, fetch, is_result, started};
use crate::safety::{drain, submit};
use crate::storage::until;
use crate::users::{Plan, User};
use crate::world::TICK;
use ebbtide_node::Node;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{JobId, Stage};
use std::sync::Arc;
use std::time::Duration;

const PROMPTLY: Duration = Duration::from_secs(20);

pub const SCENES: [(&str, fn()); 6] = [
    ("half saved", a_result_that_was_never_finished_goes),
    ("half saved, one late", || is_kept_for(RESULT_AWAITED / 2, |storm, _| storm.relent())),
    ("half saved, one drained", || {
        is_kept_for(RESULT_AWAITED / 2, |storm, user| drain(storm, user, 3, false))
    }),
    ("half saved, one lost", || {
        is_kept_for(2 * RESULT_AWAITED, |storm, user| drain(storm, user, 3, false))
    }),
    ("forgotten receipt", one_that_the_ledger_has_forgotten_stays),
    ("own checkpoint", a_checkpoint_gives_way_to_its_jobs_result),
];

fn half_saved(fault: Option<Fault>) -> (Storm, User) {
    let (mut storm, mut user) = started(4, 3);
    user.machines.truncate(3);
    storm.world.network.shared().latency = Some(Duration::from_millis(100));
    let (job, _) = submit(&mut storm, &user, Plan::Wait);
    while !has_results(&user) {
        storm.pass(TICK);
    }
    (0..4).for_each(|machine| storm.world.cut_power(machine));
    fault.into_iter().for_each(|fault| storm.hold(fault));
    cancel(&mut storm, &user, job);
    (storm, user)
}

fn a_result_that_was_never_finished_goes() {
    let (mut storm, user) = half_saved(None);
    storm.pass_until("its deletion", |_| !has_results(&user));
}

/// The others' disks may be old ones, and the silent machine may know that it was saved.
fn is_kept_for(wait: Duration, end_the_wait: fn(&mut Storm, &User)) {
    let (mut storm, user) = half_saved(Some(Fault::Crash(3)));
    storm.pass(wait);
    assert!(has_results(&user), "it went too soon");
    end_the_wait(&mut storm, &user);
    storm.pass(PROMPTLY);
    assert!(!has_results(&user), "it stays");
}

fn one_that_the_ledger_has_forgotten_stays() {
    let (mut storm, user) = started(1, 1);
    let (job, _) = submit(&mut storm, &user, Plan::Wait);
    until(&mut storm, &user, job, |status| status.stage == Stage::Running);
    let mut old = user.disks[0].state().contents.clone();
    until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
    storm.world.cut_power(0);
    old.files.extend(user.disks[0].state().contents.files.extract_if(.., |it, _| is_result(it)));
    old.lose_power();
    user.disks[0].state().contents = old;
    cancel(&mut storm, &user, job);
    storm.pass(Duration::from_secs(60));
    assert!(has_results(&user));
}

fn a_checkpoint_gives_way_to_its_jobs_result() {
    let (mut storm, user) = started(1, 1);
    let (job, work) = submit(&mut storm, &user, Plan::Record);
    let is_late = |status: &ebbtide_protocol::Status| {
        status.checkpoint.is_some_and(|it| it.reversed_steps > 0)
    };
    until(&mut storm, &user, job, is_late);
    // The rows take 96 KiB, in that checkpoint and in the result.
    let mut others = user.disks[0].state().contents.clone();
    others.files.retain(|path, _| path.matches('-').count() != 3);
    user.disks[0].state().store_bytes = Some(others.chunk_bytes() + (100 << 10));
    until(&mut storm, &user, job, |it| {
        it.note.as_ref().is_some_and(|note| note.contains("waiting for room"))
    });
    assert_eq!(until(&mut storm, &user, job, |it| it.stage == Stage::Saved).recoveries, 0);
    fetch(&mut storm, &user, job, &work);
}

fn cancel(storm: &mut Storm, user: &User, job: JobId) {
    // Or the job could be saved while its user waits for a dead machine.
    storm.world.network.shared().only_processes_die = true;
    let cancel = async move |node: Arc<Node>| node.cancel("user", job, None).await;
    assert!(matches!(ask(storm, user, cancel).unwrap().stage, Stage::Failed(_)));
}

/// On the first three machines.
fn has_results(user: &User) -> bool {
    user.disks.iter().take(3).any(|disk| disk.state().contents.files.keys().any(|it| is_result(it)))
}
