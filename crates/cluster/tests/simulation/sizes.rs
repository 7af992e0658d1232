//! Jobs that lack disk or memory, for a while or for good.

use crate::chance;
use crate::faults::Storm;
use crate::keeping::{fetch, save, started};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, work};
use ebbtide_protocol::{JobId, Stage};
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 2] = [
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
        assert!(!until(&mut storm, &user, job, |_| true).stage.is_final());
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
