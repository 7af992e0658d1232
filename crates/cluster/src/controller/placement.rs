//! Choosing a job's machines, so that no core and no byte of memory is given out twice.

use super::ledger::{Boot, Job, Member, Seat};
use crate::{Capacity, Spec};
use std::cmp::Reverse;

/// What a worker process holds besides its ranks.
pub const PROCESS_BYTES: u64 = 8 << 20;

/// A machine that can be given work, and what running epochs have left of it.
pub struct Offer<'a> {
    pub member: &'a Member,
    pub free: Capacity,
}

/// What one rank costs a machine besides its own budget.
pub fn overhead_bytes(spec: &Spec) -> u64 {
    spec.layout.ranks_per_process.map_or(0, |ranks| PROCESS_BYTES / ranks as u64)
}

/// Gives the job what it would get of an idle cluster, or nothing until that much is free. It holds
/// all of its machines' free memory until it has been planned, and then gives back the rest.
pub fn place(job: &Job, offers: &[Offer]) -> Option<Vec<Seat>> {
    let spec = &job.spec;
    let usable = |capacity: Capacity| Capacity {
        cores: capacity.cores.min(spec.layout.threads.unwrap_or(usize::MAX)),
        vectors: capacity.vectors.min(spec.layout.vectors.unwrap_or(capacity.vectors)),
        ..capacity
    };
    let offers = without_blamed(offers, &job.blames);
    let mut idle: Vec<_> = offers.iter().map(|offer| usable(offer.member.capacity)).collect();
    idle.sort_by_key(|capacity| Reverse((capacity.cores, capacity.memory_bytes)));
    let ranks = spec.ranks as usize;
    let wish = |machines: usize| {
        // Ranks are whole, so each machine but one may be left with room for almost another.
        let budget = spec.options.rank_bytes.map_or(0, |b| b.saturating_add(overhead_bytes(spec)));
        (ranks, budget.saturating_mul((ranks + machines - 1) as u64))
    };
    let count = spec.layout.machines.or_else(|| fewest(&idle, wish));
    let count = count.unwrap_or(idle.len()).min(idle.len()).min(ranks);
    if count == 0 {
        return None;
    }
    // The smallest machines set the bar when the count is fixed, so that any will do.
    let fixed = spec.layout.machines.is_some();
    let (cores, memory) = total(if fixed { &idle[idle.len() - count..] } else { &idle[..count] });
    let cores = cores.min(ranks);
    // With no budget, a job waits for half of the memory that goes with its cores.
    let of_core =
        |offer: &&Offer| offer.member.capacity.memory_bytes / offer.member.capacity.cores as u64;
    let modest = offers.iter().map(of_core).min()? * cores as u64 / 2;
    let need = |machines| {
        (cores, memory.min(spec.options.rank_bytes.map_or(modest, |_| wish(machines).1)))
    };

    let offers: Vec<_> = offers.into_iter().filter(|offer| offer.free.cores > 0).collect();
    let free: Vec<_> = offers.iter().map(|offer| usable(offer.free)).collect();
    let count = if fixed { count } else { fewest(&free, need)?.min(ranks) };
    let free = free.get(..count).filter(|free| covers(free, need(count)))?;

    let cores = deal(ranks as u64, free.iter().map(|free| free.cores as u64));
    let seat = |i: usize| Seat {
        boot: offers[i].member.boot,
        address: offers[i].member.address.clone(),
        share: Capacity { cores: cores[i] as usize, ..free[i] },
    };
    Some((0..count).map(seat).collect())
}

/// The offers, best first, leaving out one end of every link that has failed the job.
fn without_blamed<'a>(offers: &'a [Offer], blames: &[(Boot, Boot)]) -> Vec<&'a Offer<'a>> {
    let guilt = |boot| -> usize {
        blames.iter().map(|&(by, on)| usize::from(by == boot) + 2 * usize::from(on == boot)).sum()
    };
    let mut ranked: Vec<_> = offers.iter().collect();
    ranked.sort_by_cached_key(|Offer { member, free }| {
        (guilt(member.boot), Reverse((free.cores, free.memory_bytes)))
    });
    let mut kept: Vec<&Offer> = Vec::new();
    for offer in ranked {
        let boot = offer.member.boot;
        let clashes = |other| blames.contains(&(boot, other)) || blames.contains(&(other, boot));
        let shunned =
            guilt(boot) > 0 && (clashes(boot) || kept.iter().any(|k| clashes(k.member.boot)));
        if kept.is_empty() || !shunned {
            kept.push(offer);
        }
    }
    kept
}

fn total(machines: &[Capacity]) -> (usize, u64) {
    machines.iter().fold((0, 0), |(cores, bytes), m| (cores + m.cores, bytes + m.memory_bytes))
}

fn covers(machines: &[Capacity], (cores, bytes): (usize, u64)) -> bool {
    let total = total(machines);
    total.0 >= cores && total.1 >= bytes
}

fn fewest(machines: &[Capacity], need: impl Fn(usize) -> (usize, u64)) -> Option<usize> {
    (1..=machines.len()).find(|&count| covers(&machines[..count], need(count)))
}

/// Shares out as much of `amount` as fits, as evenly as the room allows.
fn deal(mut amount: u64, room: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut shares: Vec<u64> = room.collect();
    let mut order: Vec<usize> = (0..shares.len()).collect();
    order.sort_by_key(|&i| shares[i]);
    for (left, i) in (1..=order.len() as u64).rev().zip(order) {
        shares[i] = shares[i].min(amount / left);
        amount -= shares[i];
    }
    shares
}
