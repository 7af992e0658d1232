//! Compiled jobs and their kernels, which the store keeps for as long as their program.
//!
//! They know nothing of placement or memory, so any node that comes to lead the program can use
//! them. One that is missing, damaged or cannot be written costs only the time to make it again.

use super::Node;
use super::epoch_error::EpochError;
use bytes::Bytes;
use ebbtide_controller::ledger::DURABLE_COPIES;
use ebbtide_protocol::orders::{Compilation, Compiled, check_room_to_compile};
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::timeouts::COMPILED_SILENCE;
use ebbtide_protocol::{Error, Spec, Vectors, wire};
use ebbtide_store::{Blob, Copies, Hash, RESERVE_BYTES, blocking};
use serde::de::DeserializeOwned;
use tokio::task::JoinHandle;

/// On a disk with less room than this many times an entry's size, the store has better uses for it.
const ROOM_TO_SPARE: u64 = 64;

/// The entries of one job's program and goal.
pub struct Entries<'a> {
    pub node: &'a Node,
    pub spec: &'a Spec,
    pub program: Blob,
    pub build: u32,
    /// As in a [`Compilation`].
    pub is_careful: bool,
    /// Whether the job has been accepted, so that a cluster with no compiler only makes it wait.
    pub awaits_compiler: bool,
}

impl Entries<'_> {
    /// Unless the store had it, it comes with the task that puts it there.
    pub async fn compiled(&self) -> Result<(Compiled, Option<JoinHandle<()>>), EpochError> {
        if let Some(compiled) = self.pull(None).await {
            return Ok((compiled, None));
        }
        let Spec { ranks, options, accepted_with, .. } = self.spec;
        let members = self.node.known.borrow().roster.members.clone();
        let machines = members.iter().map(|member| member.capacity.memory_bytes);
        // A job that was accepted does not fail because its machine has gone.
        let largest = machines.chain(accepted_with.map(|it| it.first_bytes)).max();
        check_room_to_compile(self.program.len, largest.unwrap_or(u64::MAX))?;
        tracing::info!(event = "preparing", program = %self.program.hash);
        let (store, membership) = (self.node.epochs_store(), self.node.membership());
        let program =
            store.get(self.program).await.map_err(|error| membership.on_input(error.into()))?;
        let (goal, fuses) = (options.goal.clone(), options.compiled);
        let (ranks, is_careful) = (*ranks, self.is_careful);
        let compilation = Compilation { program, ranks, goal, fuses, is_careful };
        let compiled = self.node.compile(self.build, compilation).await?;
        let keeping = self.keep(None, &compiled);
        Ok((compiled, Some(keeping)))
    }

    pub async fn kernels(&self, job: &Compiled, vectors: Vectors) -> Result<Bytes, EpochError> {
        if let Some(kernels) = self.pull(Some(vectors)).await {
            return Ok(kernels);
        }
        let kernels =
            self.node.build(self.build, &job.source, vectors, self.awaits_compiler).await?;
        self.keep(Some(vectors), &kernels);
        Ok(kernels)
    }

    /// Fails if no member has a compiler, and the job's kernels are not to be had without one.
    pub async fn check_compiler(&self, job: &Compiled) -> Result<(), Error> {
        if self.spec.options.compiled
            && self.node.knows_of_no_compiler(self.build).await
            && let Err(EpochError::Fatal(error @ Error::Rejected(_))) =
                self.kernels(job, self.node.me.capacity.vectors).await
        {
            return Err(error);
        }
        Ok(())
    }

    /// Of the job, or of its kernels for some processors.
    fn name(&self, vectors: Option<Vectors>) -> Hash {
        let Spec { program, ranks, options, .. } = self.spec;
        let compilation = (self.build, program, ranks, &options.goal, options.compiled);
        name_of(&(compilation, self.is_careful, vectors))
    }

    async fn pull<T: DeserializeOwned>(&self, vectors: Option<Vectors>) -> Option<T> {
        let blob = self.node.store.peek(self.program.group, self.name(vectors)).await?;
        let store = self.node.store.bearing_silence_for(COMPILED_SILENCE * self.node.slack());
        let bytes = store.get(blob).await.ok()?;
        blocking(|| wire::decode(&bytes)).ok()
    }

    /// In a task of its own, so that no epoch waits for it, and none ends it.
    fn keep(
        &self,
        vectors: Option<Vectors>,
        entry: &impl wire::Message<crate::messages::Messages>,
    ) -> JoinHandle<()> {
        let (store, disk) = (self.node.store.clone(), self.node.disk.clone());
        let (group, name) = (self.program.group, self.name(vectors));
        let (bytes, copies) = (wire::encode(entry), Copies { required: 1, wanted: DURABLE_COPIES });
        tokio::spawn(async move {
            let needed = RESERVE_BYTES + ROOM_TO_SPARE * bytes.len() as u64;
            if blocking(|| disk.free_bytes()).is_ok_and(|free| free >= needed)
                && let Ok(blob) = store.put(group, bytes, copies).await
            {
                _ = store.label(blob, name, copies).await;
            }
        })
    }
}
