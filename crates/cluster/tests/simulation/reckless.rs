//! A storm in which a controller loses its disk or gets an old one, whatever else is amiss, and even
//! if it is the only one. The cluster may forget for a while, but must end with all that it promised.

use crate::chance;
use crate::faults::{STORM, Storm};
use crate::users::{HOLD, Plan, STEPS, User, work};
use crate::world::{now, tell};
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Error, JobId, Stage, Status};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// A job that was acknowledged, with its checksum unless its result has been removed.
type Promise = (JobId, Option<String>);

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
        for (job, checksum) in promises.into_iter().flat_map(Result::unwrap) {
            let status = status(&user, job).await;
            match checksum {
                Some(checksum) => {
                    assert_eq!(status.map(|status| status.stage), Ok(Stage::Saved), "job {job}");
                    user.result("user", job, &checksum).await;
                }
                None => crate::outliving::assert_removed(status.map(drop), job),
            }
        }
    });
}

async fn keep_busy(user: User, victim: usize, is_strict: bool) -> Vec<Promise> {
    let mut promises = Vec::new();
    while now() < STORM {
        sleep(chance::millis(0..4000)).await;
        let work = work(Plan::Wait, STEPS);
        let job = user.submit(&work).await;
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
            promises.push((job, work.expected.ok()));
        } else if remove(&user, job, victim).await || is_strict {
            promises.push((job, None));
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

async fn status(user: &User, job: JobId) -> Result<Status, Error> {
    user.ask(async move |node: Arc<Node>| node.status("user", job, HOLD).await).await
}
