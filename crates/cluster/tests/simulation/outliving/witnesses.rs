//! Stories in which the only machines that know of something are silent.

use super::{Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::Fault;
use crate::keeping::save;
use crate::users::{Plan, STEPS, work};
use crate::world::address;
use ebbtide_node::Node;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{Change, Error, JobId, Result};
use std::sync::Arc;
use std::time::Duration;

impl Lab {
    /// Asks the first machine, and does not try again.
    pub(super) fn once<F>(
        &mut self,
        ask: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let network = self.user.network.clone();
        self.storm.complete("an answer", async move { network.visit(None, 0, ask).await }).unwrap()
    }

    fn refusal_of(&mut self, job: JobId) -> Error {
        self.once(async move |node| node.result("user", job).await.map(drop)).unwrap_err()
    }
}

pub fn nothing_is_denied_or_deleted_while_a_witness_is_minutes_late() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    lab.operate(Change::List(0));
    lab.storm.pass(Duration::from_secs(5));
    let backups = [lab.disk(0), lab.disk(1)];
    let (kept, removed) = (lab.save(), lab.save().0);
    lab.storm.pass(SETTLING);
    let files = lab.disk(1).files.into_iter();
    let chunks =
        Vec::from_iter(files.filter(|(at, _)| at.contains('/') && !at.starts_with("log.")));
    lab.storm.hold(Fault::Crash(2));
    backups.into_iter().enumerate().for_each(|(machine, disk)| lab.boot_with(machine, disk));
    // As on a machine that holds inputs and pages, but no transcript.
    lab.user.disks[1].state().contents.files.extend(chunks.clone());
    lab.user.machines = vec![0, 1];
    lab.storm.pass(SETTLING + chance::millis(0..200_000));
    let refusal = lab.refusal_of(kept.0);
    assert!(refusal.is_transient() && refusal.to_string().contains(&address(2)), "{refusal}");
    assert!(
        chunks.iter().all(|(path, _)| lab.disk(1).files.contains_key(path)),
        "some are deleted"
    );
    lab.remove(removed);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_has("user", &kept);
    lab.assert_lacks("user", removed);
}

pub fn a_dead_machine_is_waited_for_only_so_long() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let unknown = JobId::from(ebbtide_store::Hash::of(b"unknown"));
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.storm.pass(Duration::from_secs(10));
    assert_eq!(lab.refusal_of(unknown), Error::no_job(unknown), "no controller has started");
    (0..2).for_each(|machine| lab.storm.world.cut_power(machine));
    lab.storm.pass(SETTLING);
    assert!(lab.refusal_of(unknown).is_transient());
    lab.storm.pass(RESULT_AWAITED);
    assert_eq!(lab.refusal_of(unknown), Error::no_job(unknown));
}

pub fn a_new_ledger_honours_no_old_token_until_all_are_heard() {
    let mut lab = Lab::new(3, 1);
    lab.change(Change::Share { with: "eve".into(), access: Some(ebbtide_protocol::Access::Read) });
    let job = lab.save().0;
    lab.storm.pass(Duration::from_secs(5));
    let stale = lab.disk(1);
    lab.operate(Change::Void { user: "eve".into() });
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    lab.boot_with(1, stale);
    lab.boot_with(0, Contents::default());
    lab.user.machines = vec![0, 1];
    for _ in 0..2 {
        lab.storm.pass(RESULT_AWAITED + SETTLING);
        assert!(lab.is_served(1, "admin", job) && !lab.is_served(1, "eve", job));
        lab.storm.world.cut_power(0);
    }
    lab.storm.pass(SETTLING);
    let way = chance::below(3);
    match way {
        0 => lab.storm.relent(),
        1 => lab.operate(Change::Drain { address: address(2), undo: false }),
        _ => assert_eq!(lab.salvage(1, "admin"), Ok(Vec::new())),
    }
    lab.storm.pass(SETTLING);
    assert!(lab.is_served(1, "user", job));
    assert!(way > 0 || !lab.is_served(1, "eve", job));
}

pub fn a_change_that_one_disk_has_is_not_acknowledged() {
    let mut lab = Lab::new(3, 1);
    let job = lab.save().0;
    let fault = [Fault::Crash, Fault::FullDisk][chance::below(2)];
    (1..3).for_each(|machine| lab.storm.hold(fault(machine)));
    let removal = Change::Remove { job, saved_by: None };
    let refusal = lab.once(async |node| node.change("user", removal, None).await).unwrap_err();
    assert!(refusal.to_string().contains("would not outlive"), "{refusal}");
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.remove(job);
    lab.boot_with(0, Contents::default());
    lab.assert_lacks("user", job);
}

pub fn a_removal_holds_against_a_claim_that_was_forgotten() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &lab.user, &work).job;
    lab.live_twice(|lab| _ = save(&mut lab.storm, &lab.user, &work), |lab| lab.remove(job));
    lab.assert_lacks("user", job);
}
