//! The memory that an epoch has, and whether a job that lacks some is refused or waits.

use super::Lead;
use crate::epoch_error::EpochError;
use ebbtide_contract::Error::Refused;
use ebbtide_controller::Allocation;
use ebbtide_controller::ledger::{Cause, Seat, Setback};
use ebbtide_protocol::orders::{Compiled, Order, Room};
use ebbtide_protocol::{Capacity, Error, Memory};

/// More than any machine has, though the most machines' sum does not overflow.
pub const AMPLE_BYTES: u64 = 1 << 46;

impl Lead {
    pub fn room(&self) -> Room {
        let wholes = self.node.capacities();
        let is_whole =
            |seat: &Seat| wholes.get(&seat.boot).is_some_and(|it| it.cores == seat.share.cores);
        let mut room = self.room_in(&self.shares());
        // Only a job that has its machines to itself may run more threads than it has cores.
        room.layout.threads.take_if(|_| !self.allocation.seats.iter().all(is_whole));
        room
    }

    /// The same with each seat's disk. If this one fails, the worker that plans will say so.
    pub async fn room_with_disks(&self) -> Room {
        match self.node.disk_for(self.allocation.job).await {
            Some(own) => self.room().with_disks(own, &self.allocation.disks),
            None => self.room(),
        }
    }

    fn shares(&self) -> Vec<Capacity> {
        self.allocation.seats.iter().map(|seat| seat.share).collect()
    }

    fn room_in(&self, shares: &[Capacity]) -> Room {
        let Allocation { spec, resume, .. } = &self.allocation;
        let room = Room::new(&spec.options, &spec.layout, spec.ranks, shares);
        Room { is_under_way: !resume.is_empty(), ..room }
    }

    fn has_as_much_as(&self, machines: &[Capacity]) -> bool {
        let ranks = self.allocation.spec.ranks;
        Memory::of(&self.shares(), ranks).covers(Memory::of(machines, ranks))
    }

    /// Of the members that `count`, which is told whether one is down, and whether it is drained.
    fn roomiest(&self, counts: impl Fn(bool, bool) -> bool) -> Vec<Capacity> {
        let spec = &self.allocation.spec;
        self.node.with_roster(|roster| {
            let members = roster.members.iter().filter(|it| {
                counts(it.down_since.is_some(), roster.notices.drained.contains_key(&it.address))
            });
            spec.layout.roomiest(members.map(|member| member.capacity), spec.ranks)
        })
    }

    /// A plan's refusal is final only if the whole cluster gives it too, and has lost no memory that would help.
    pub async fn unless_it_may_fit(&self, job: &Compiled, failure: EpochError) -> EpochError {
        match failure {
            EpochError::Fatal(refusal) if is_refusal(&refusal) => {
                self.judge(job, refusal).await.unwrap_or_else(|setback| setback)
            }
            other => other,
        }
    }

    async fn judge(&self, job: &Compiled, refusal: Error) -> Result<EpochError, EpochError> {
        let Allocation { spec, is_shrunk, disk_bytes, .. } = &self.allocation;
        // The nodes of a shared folder never come back, but their like may.
        let may_return = *is_shrunk || !self.node.shares_disk();
        let whole = self.roomiest(|is_down, is_drained| !is_down || (may_return && !is_drained));
        let with_disks = |shares: &[Capacity]| {
            // A job that was accepted waits for room, and any other may have the roomiest disks.
            let hoped = if spec.planned_bytes == 0 { *disk_bytes } else { u64::MAX };
            self.room_in(shares).with_disks_like(hoped)
        };
        if let Some(last_word) = self.refusal_in(job, with_disks(&whole)).await? {
            let has_shrunk =
                spec.accepted_with.is_some_and(|it| !Memory::of(&whole, spec.ranks).covers(it));
            let ample = Vec::from_iter(
                whole.iter().map(|&it| Capacity { memory_bytes: AMPLE_BYTES, ..it }),
            );
            let waits = has_shrunk && self.refusal_in(job, with_disks(&ample)).await?.is_none();
            return Ok(if waits { shortage(&refusal) } else { EpochError::Fatal(last_word) });
        }
        let lacks_disk = self.refusal_in(job, with_disks(&self.shares())).await?.is_none();
        // Its disk may have room again before a larger machine returns.
        let at_hand = self.roomiest(|is_down, is_drained| !is_down && !is_drained);
        if !self.has_as_much_as(if lacks_disk { &at_hand } else { &whole })
            && (!lacks_disk || self.refusal_in(job, self.room_in(&at_hand)).await?.is_none())
        {
            return Ok(shortage(&refusal));
        }
        let full = format!(
            "the disk of node {} has too little room for the job's snapshots",
            self.node.me().address
        );
        Ok(EpochError::Fatal(if lacks_disk { Error::Full(full) } else { refusal }))
    }

    async fn refusal_in(&self, job: &Compiled, room: Room) -> Result<Option<Error>, EpochError> {
        match self.node.start_worker(Order::Screen(job.summary.clone(), room))?.answer().await {
            Err(EpochError::Fatal(refusal)) => Ok(Some(refusal)),
            answer => answer.map(|_| None),
        }
    }

    /// Rows or messages that have outgrown their memory get the largest machines, whole, before the job is refused.
    pub fn unless_cramped(&self, failure: EpochError) -> EpochError {
        // One machine gathers all the rows, but messages have the memory of them all.
        let (refusal, needs_all) = match &failure {
            EpochError::Fatal(refusal @ Error::Refused(_)) => (refusal.clone(), false),
            EpochError::Setback(Setback { cause: Cause::Shortage { .. }, reason }) => {
                (Error::Refused(reason.clone()), true)
            }
            _ => return failure,
        };
        let Allocation { spec, seats, is_shrunk, causes, .. } = &self.allocation;
        let in_service = self.roomiest(|is_down, is_drained| !is_down && !is_drained);
        let largest = &in_service[..in_service.len().min(seats.len())];
        // That more would help is a guess, so the job does not wait for the little that a restart can cost a node.
        let generous =
            |it: &Capacity| Capacity { memory_bytes: it.memory_bytes + it.memory_bytes / 4, ..*it };
        // Drained machines were counted when it was accepted, so only a larger one is worth a wait.
        let [serving, up] = [&in_service, &self.roomiest(|is_down, _| !is_down)]
            .map(|machines| spec.memory_of(machines.iter().map(generous)));
        let has_shrunk = spec.accepted_with.is_some_and(|it| {
            (needs_all && !up.covers(it)) || serving.first_bytes < it.first_bytes
        });
        let tries = causes.iter().filter(|it| matches!(it, Cause::Shortage { .. })).count();
        if self.has_as_much_as(largest) && !has_shrunk && !(*is_shrunk && tries < 2) {
            return EpochError::Fatal(refusal);
        }
        waiting_for(largest.iter().map(|whole| whole.memory_bytes).sum(), &refusal)
    }
}

pub fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Refused(_) | Error::Job(Refused(_)))
}

fn shortage(refusal: &Error) -> EpochError {
    match refusal {
        Error::Job(Refused(it)) if it.of_machines => waiting_for(it.least_bytes, refusal),
        _ => waiting_for(0, refusal),
    }
}

fn waiting_for(least_bytes: u64, refusal: &Error) -> EpochError {
    EpochError::setback(
        Cause::Shortage { least_bytes },
        format_args!("waiting for more memory: {refusal}"),
    )
}
