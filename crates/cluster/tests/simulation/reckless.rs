//! A storm in which a controller loses its disk or gets an old one, whatever else is amiss, and even
//! if it is the only one. The cluster may forget for a while, but must end with all that it promised.

use crate::chance;
use crate::faults::{LAST_LOG_LOSS, STORM, Storm};
use crate::users::{HOLD, Plan, STEPS, User, work};
use crate::world::{now, tell};
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Error, JobId, Stage, Status};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// What became of a job that was acknowledged.
enum End {
    Saved { checksum: String },
    Removed { submitted: Duration },
}

pub fn simulate() {
    storm(false)
}

/// Another machine is off for minutes after each loss. But the controllers have their keepsakes, and
/// so know whom to wait for: no job may be denied meanwhile, and every removal must hold.
pub fn with_late_witnesses() {
    storm(true)
}

fn storm(is_strict: bool) {
    let (machines, controllers) = [(3, 1), (5, 1), (3, 3), (4, 3), (6, 5)][chance::below(5)];
    let victim = chance::below(controllers);
    tell(format_args!("{machines} machines, {controllers} controllers, victim {victim}"));
    let (mut storm, user) = Storm::new(machines, controllers, Some(victim));
    storm.is_reckless = true;
    storm.pass(Duration::from_secs(10));
    if is_strict {
        storm.has_late_witnesses = true;
        (0..controllers).for_each(|machine| storm.world.leave_keepsake(machine));
    }
    let users =
        (0..3).map(|_| storm.world.outside.spawn(keep_busy(user.clone(), victim, is_strict)));
    let users = Vec::from_iter(users);
    storm.rage(STORM, 1 + chance::below(3));
    let promises = storm.complete("P4: the jobs finish", futures::future::join_all(users));
    storm.pass(Duration::from_secs(30));
    storm.complete("P3: the results are their owner's", async move {
        for (job, end) in promises.into_iter().flat_map(Result::unwrap) {
            let status = status(&user, job).await;
            match end {
                End::Saved { checksum } => {
                    assert_eq!(status.map(|status| status.stage), Ok(Stage::Saved), "job {job}");
                    user.result("user", job, &checksum).await;
                }
                End::Removed { submitted } => assert_removed(&user, job, submitted, status).await,
            }
        }
    });
}

async fn keep_busy(user: User, victim: usize, is_strict: bool) -> Vec<(JobId, End)> {
    let mut promises = Vec::new();
    while now() < STORM {
        sleep(chance::millis(0..4000)).await;
        let work = work(Plan::Wait, STEPS);
        let (submitted, job) = (now(), user.submit(&work).await);
        tell(format_args!("job {job} is accepted"));
        loop {
            match status(&user, job).await.map(|status| status.stage) {
                Ok(Stage::Saved) => break,
                // Its holders may be away.
                Ok(Stage::Failed(Error::Lost(_))) => sleep(HOLD).await,
                Ok(stage) => assert!(!stage.is_final(), "P4: job {job} is {stage:?}"),
                Err(denial) if is_strict => panic!("job {job} was accepted: {denial}"),
                Err(_) => sleep(HOLD).await,
            }
        }
        tell(format_args!("job {job} is saved"));
        if !chance::one_in(3) {
            promises.push((job, End::Saved { checksum: work.expected.unwrap() }));
        } else if remove(&user, job, victim).await || is_strict {
            promises.push((job, End::Removed { submitted }));
        }
    }
    promises
}

/// Tells whether the removal must hold. It need not if it took so long that the cluster may have
/// forgotten the job meanwhile, nor if no other disk could take note of it.
async fn remove(user: &User, job: JobId, victim: usize) -> bool {
    let pieces = || {
        let others = user.disks.iter().enumerate().filter(|(at, _)| *at != victim);
        let files = others.flat_map(|(_, disk)| disk.state().history.clone());
        BTreeSet::from_iter(files.filter(|path| path.starts_with("log.")))
    };
    let (before, asked) = (pieces(), now());
    user.clone().change(Change::Remove { job, saved_by: None }).await;
    tell(format_args!("job {job} is removed"));
    now() < asked + Duration::from_secs(1) && pieces() != before
}

/// A log that has gone back since may have missed the removal, or a first saving of the job. Only then
/// may a result be withheld, and only until the removal is repeated.
async fn assert_removed(user: &User, job: JobId, since: Duration, mut told: Result<Status, Error>) {
    let may_have_missed = LAST_LOG_LOSS.get() >= since;
    if may_have_missed && told.as_ref().err() == Some(&Error::withheld(job)) {
        user.clone().change(Change::Remove { job, saved_by: None }).await;
        told = status(user, job).await;
    }
    assert_eq!(told.err(), Some(Error::no_job(job)), "it was removed");
}

async fn status(user: &User, job: JobId) -> Result<Status, Error> {
    user.ask(async move |node: Arc<Node>| node.status("user", job, HOLD).await).await
}
