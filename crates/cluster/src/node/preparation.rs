//! Getting a job ready for an epoch's machines, or finding that some node has done so before.

use super::Node;
use super::crew::Task;
use super::lead::Lead;
use super::trouble::Trouble;
use crate::controller::ledger::{Cause, Seat};
use crate::controller::{Charge, overhead_bytes};
use crate::worker::{Event, Preparation, Prepared};
use crate::{Capacity, Error, wire};
use ebbtide_store::Hash;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A job that is over sooner is not worth an understudy.
const UNDERSTUDY_AFTER: Duration = Duration::from_secs(2);

const SEATS_ASKED: usize = 16;

/// The last few that this node has used or been given. A calibration asks for the same again and
/// again, and so does a recovery.
pub type PreparedJobs = Mutex<VecDeque<Ready>>;
const PREPARED_KEPT: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ready {
    terms: Terms,
    pub prepared: Arc<Prepared>,
}

/// All that goes into a preparation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The program and its settings.
    job: Hash,
    /// What the ranks may use of each machine.
    seats: Vec<Capacity>,
}

impl Ready {
    /// A spare seldom has the very same memory free as the machine that it replaces.
    fn suits(&self, terms: &Terms) -> bool {
        let (old, new) = (&self.terms.seats, &terms.seats);
        let memory = |seats: &[Capacity]| seats.iter().map(|seat| seat.memory_bytes).sum::<u64>();
        let fits = |(seat, (old, new)): (usize, (&Capacity, &Capacity))| {
            let portions = self.prepared.workers.iter().filter(|portion| portion.seat == seat);
            (old.cores, old.vectors) == (new.cores, new.vectors)
                && portions.map(|portion| portion.bytes).sum::<u64>() <= new.memory_bytes
        };
        (self.terms.job, old.len()) == (terms.job, new.len())
            && memory(old).abs_diff(memory(new)) <= memory(old) / 10
            && old.iter().zip(new).enumerate().all(fits)
    }
}

impl Node {
    pub(super) fn recall(&self, terms: &Terms) -> Option<Ready> {
        self.prepared.lock().unwrap().iter().find(|ready| ready.suits(terms)).cloned()
    }

    pub(super) fn retain(&self, ready: Ready) {
        let mut kept = self.prepared.lock().unwrap();
        kept.retain(|older| older.terms != ready.terms);
        kept.truncate(PREPARED_KEPT - 1);
        kept.push_front(ready);
    }
}

impl Lead {
    pub async fn prepare(&self) -> Result<Ready, Trouble> {
        let Charge { spec, blobs, seats, .. } = &self.charge;
        let ranks = u64::from(spec.ranks);
        // A machine takes whole ranks, so each but one may be left with room for almost another.
        let all: u64 = seats.iter().map(|seat| seat.share.memory_bytes).sum();
        let rank_bytes = all / (ranks + seats.len() as u64 - 1);
        let own_bytes = rank_bytes.saturating_sub(overhead_bytes(spec));
        let for_ranks = |share: Capacity| Capacity {
            memory_bytes: share.memory_bytes
                - share.memory_bytes / rank_bytes.max(1) * (rank_bytes - own_bytes),
            ..share
        };
        let seats: Vec<_> = seats.iter().map(|seat| for_ranks(seat.share)).collect();
        let (mut options, mut layout) = (spec.options.clone(), spec.layout.clone());
        options.networked = seats.len() > 1;
        // Only a job that has its machines to itself may run more threads than it has cores.
        layout.threads = layout.threads.filter(|_| self.has_all_cores());
        if !self.charge.resume.is_empty() {
            // A job that is under way is not refused because the disks have filled since.
            options.free_disk_bytes = Some(u64::MAX);
        }
        options.machine_bytes =
            Some(options.machine_bytes.unwrap_or(u64::MAX).min(own_bytes * ranks));

        let job = Hash::of(&wire::encode(&(spec.program, ranks, &spec.options, &layout)));
        let terms = Terms { job, seats: seats.clone() };
        if let Some(ready) = self.recall(&terms).await? {
            self.node.retain(ready.clone());
            return Ok(ready);
        }
        tracing::info!(event = "preparing", job = %self.charge.job);
        let (program, outlook) = (self.node.store.get(blobs[blobs.len() - 1]), self.node.outlook());
        let program = program.await.map_err(|error| outlook.on_input(error.into()))?;
        let preparation = Preparation { program, ranks: spec.ranks, options, layout, seats };
        let prepared = match self.node.prepare(preparation).await {
            Ok(Event::Prepared(prepared)) => Arc::new(prepared),
            Ok(_) => return Err(Trouble::out_of_turn()),
            Err(Trouble::Fatal(refusal))
                if let Some(least_bytes) = memory_lacked(&refusal)
                    && self.is_cramped(least_bytes) =>
            {
                let reason = format!("waiting for more memory: {refusal}");
                return Err(Trouble::setback(Cause::Shortage { least_bytes }, reason));
            }
            Err(trouble) => return Err(self.blame(0, trouble)),
        };
        let ready = Ready { terms, prepared };
        self.node.retain(ready.clone());
        Ok(ready)
    }

    async fn recall(&self, terms: &Terms) -> Result<Option<Ready>, Trouble> {
        let mut ready = self.node.recall(terms);
        // The last lead and its understudy keep their seats, or have moved to the front.
        for seat in 1..self.charge.seats.len().min(SEATS_ASKED) {
            if ready.is_none() && self.charge.recoveries > 0 {
                ready = self.ask(seat, Task::Recall(terms.clone())).await?;
            }
        }
        Ok(ready)
    }

    /// Gives a second node the job, so that the loss of this one costs no planning or compiling.
    /// Never returns: if that node fails, its reports tell.
    pub async fn brief_understudy(&self, ready: &Ready) -> Trouble {
        if self.charge.seats.len() > 1 {
            tokio::time::sleep(UNDERSTUDY_AFTER).await;
            _ = self.ask::<()>(1, Task::Retain(ready.clone())).await;
        }
        std::future::pending().await
    }

    fn has_all_cores(&self) -> bool {
        let known = self.node.known.borrow();
        let wholes: BTreeMap<_, _> =
            known.roster.members.iter().map(|m| (m.boot, m.capacity.cores)).collect();
        self.charge.seats.iter().all(|seat| wholes.get(&seat.boot) == Some(&seat.share.cores))
    }

    /// Whether the job may be given more memory later: when machines return, or other jobs end.
    fn is_cramped(&self, least_bytes: u64) -> bool {
        let known = self.node.known.borrow();
        if least_bytes
            > known.roster.members.iter().map(|member| member.capacity.memory_bytes).sum()
        {
            return false;
        }
        let is_shared = |seat: &Seat| {
            let member = known.roster.members.iter().find(|member| member.boot == seat.boot);
            member.is_some_and(|member| seat.share.memory_bytes < member.capacity.memory_bytes)
        };
        let some_are_down = known.roster.members.iter().any(|member| member.down_since.is_some());
        self.charge.is_shrunk
            || self.charge.seats.iter().any(is_shared)
            || (self.charge.recoveries > 0 && some_are_down)
    }
}

/// The memory that the job needs, or 0 if that is not known, if it was refused for want of it.
fn memory_lacked(error: &Error) -> Option<u64> {
    match error {
        Error::Job(ebbtide_runtime::Error::Refused(refusal)) => {
            refusal.of_machines.then_some(refusal.least_bytes)
        }
        other => matches!(other, Error::Refused(_)).then_some(0),
    }
}
