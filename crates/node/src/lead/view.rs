//! All that a lead may know and use of its own node.

use super::{Deals, Estates};
use crate::compiled::Entries;
use crate::epoch_error::{EpochError, MembershipSnapshot};
use crate::tree::{Branch, SeatError};
use crate::worker_process::WorkerProcess;
use crate::{Host, Node};
use bytes::Bytes;
use ebbtide_controller::ledger::{Applied, Boot, Command, Member, Stamp};
use ebbtide_controller::{LeaderRequest, Roster};
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::orders::{Order, Ran};
use ebbtide_protocol::{Capacity, JobId, Spec, Upload};
use ebbtide_store::{Blob, Copies, Store};
use std::collections::BTreeMap;
use std::sync::Arc;

/// With the job's build.
pub struct NodeView(Arc<Node>, u32);

impl NodeView {
    pub fn new(node: Arc<Node>, build: u32) -> Self {
        Self(node, build)
    }

    pub fn build(&self) -> u32 {
        self.1
    }

    pub fn host(&self) -> &dyn Host {
        &*self.0.host
    }

    pub fn me(&self) -> &Member {
        &self.0.me
    }

    pub fn start_worker(&self, first: Order) -> Result<WorkerProcess, EpochError> {
        WorkerProcess::start(self.host(), self.build(), first)
    }

    pub fn deals(&self) -> &Deals {
        &self.0.deals
    }

    /// What its disk has for a job, with the files that the job's earlier epochs have left.
    pub async fn disk_for(
        &self,
        job: ebbtide_protocol::JobId,
    ) -> Option<ebbtide_contract::DiskSpace> {
        let free_bytes = self.0.probe_disk().await.ok()?;
        let free_bytes = free_bytes.saturating_add(self.0.caches.held_bytes(job));
        let is_in_memory = self.0.host.is_scratch_in_memory();
        Some(ebbtide_contract::DiskSpace { free_bytes, is_in_memory })
    }

    pub fn estates(&self) -> &Estates {
        &self.0.estates
    }

    pub fn slack(&self) -> u32 {
        self.0.slack()
    }

    pub async fn back_off(&self, pause: &mut Backoff) {
        self.0.back_off(pause).await;
    }

    /// Returns once the ledger has the command, or has refused it.
    pub async fn commit(&self, command: Command) {
        let ask = LeaderRequest::Commit(command);
        while self.0.ask_leader::<Applied>(ask.clone()).await.is_err_and(|e| e.is_transient()) {}
    }

    pub async fn call_branch(&self, epoch: Stamp, branch: Branch) -> Result<Vec<Bytes>, SeatError> {
        self.0.call_branch(epoch, branch).await
    }

    pub fn membership(&self) -> MembershipSnapshot<'_> {
        self.0.membership()
    }

    pub fn with_roster<T>(&self, look: impl FnOnce(&Roster) -> T) -> T {
        look(&self.0.known.borrow().roster)
    }

    pub async fn until_roster_after(&self, stamp: Stamp) {
        _ = self.0.known.subscribe().wait_for(|known| known.roster.stamp != stamp).await;
    }

    /// Of all the members, up or down.
    pub fn capacities(&self) -> BTreeMap<Boot, Capacity> {
        self.with_roster(|roster| roster.members.iter().map(|it| (it.boot, it.capacity)).collect())
    }

    pub fn machines_up(&self) -> Vec<Capacity> {
        self.with_roster(|roster| {
            let up = roster.members.iter().filter(|it| it.down_since.is_none() && it.runs_jobs());
            up.map(|member| member.capacity).collect()
        })
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn epochs_store(&self) -> Store {
        self.0.epochs_store()
    }

    pub fn entries<'a>(
        &'a self,
        spec: &'a Spec,
        program: Blob,
        awaits_compiler: bool,
    ) -> Entries<'a> {
        let build = self.build();
        Entries { node: &self.0, spec, program, build, is_careful: false, awaits_compiler }
    }

    pub fn result_copies(&self) -> Copies {
        self.0.result_copies()
    }

    pub fn checkpoint_copies(&self) -> Copies {
        self.0.checkpoint_copies()
    }

    pub fn shelves_up(&self) -> usize {
        self.0.shelves_up()
    }

    pub async fn make_room_for(&self, bytes: u64) -> ebbtide_protocol::Result<u64> {
        self.0.make_room_for(bytes).await
    }

    pub fn is_leaving(&self) -> bool {
        *self.0.leaving.borrow()
    }

    pub async fn run_for_search(
        &self,
        user: &str,
        calibration: JobId,
        spec: &Spec,
        new: &[(Upload, Bytes)],
    ) -> ebbtide_protocol::Result<Ran> {
        self.0.run_for_search(user, calibration, spec, new).await
    }

    pub fn shares_disk(&self) -> bool {
        self.0.shared_disk
    }
}
