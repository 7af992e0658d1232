//! Choosing a job's machines, so that no core and no byte of memory is given out twice.

use super::ledger::{Boot, Job, Member, Seat};
use crate::{Capacity, Spec};
use std::cmp::Reverse;
use std::time::Duration;

/// What a worker process holds besides its ranks.
pub const PROCESS_BYTES: u64 = 8 << 20;

/// More machines are taken only if fewer would be this many times as slow.
const WORTHWHILE: f64 = 1.05;

/// A machine that can be given work, and what running epochs have left of it.
pub struct Offer<'a> {
    pub member: &'a Member,
    pub free: Capacity,
    /// To other machines. Nodes that share one machine have none.
    pub round_trip: Option<Duration>,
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
    let ranks = spec.ranks as usize;
    // Ranks are whole, so each machine but one may be left with room for almost another.
    let budget = spec.options.rank_bytes.map(|bytes| bytes.saturating_add(overhead_bytes(spec)));
    let wish = |machines| budget.map(|bytes| bytes.saturating_mul((ranks + machines - 1) as u64));
    let offers = without_blamed(offers, &job.blames);
    let best_first = |capacity: fn(&Offer) -> Capacity| {
        let all = offers.iter().map(|offer| (offer.member, usable(capacity(offer))));
        let mut all: Vec<_> = all.filter(|(_, capacity)| capacity.cores > 0).collect();
        all.sort_by_key(|(_, capacity)| Reverse((capacity.cores, capacity.memory_bytes)));
        all.into_iter().take(ranks).unzip::<_, _, Vec<_>, Vec<_>>()
    };

    let (members, idle) = best_first(|offer| offer.member.capacity);
    let enough = || fewest(&idle, |machines| (ranks, wish(machines).unwrap_or(0)));
    let count = spec.layout.machines.or_else(enough).unwrap_or(idle.len()).min(idle.len());
    let count = worthwhile(spec, &idle[..count], &offers, wish).unwrap_or(count);
    let (cores, memory) = total(&idle[..count]);
    let cores = cores.min(ranks);
    // With no budget, a job waits for half of the memory that goes with its cores.
    let of_core =
        members.iter().map(|m| m.capacity.memory_bytes / m.capacity.cores as u64).min()?;
    let need = |machines| (cores, memory.min(wish(machines).unwrap_or(of_core * cores as u64 / 2)));

    let (members, free) = best_first(|offer| offer.free);
    let count = if spec.layout.machines.is_some() { count } else { fewest(&free, need)? };
    let free = free.get(..count).filter(|free| covers(free, need(count)))?;
    let cores = deal(ranks as u64, free.iter().map(|free| free.cores as u64));
    let seat = |i: usize| Seat {
        boot: members[i].boot,
        address: members[i].address.clone(),
        share: Capacity { cores: cores[i] as usize, ..free[i] },
    };
    Some((0..count).map(seat).collect())
}

/// How many of the machines shorten the job, if that is to be chosen and can be foreseen.
fn worthwhile(
    spec: &Spec,
    machines: &[Capacity],
    offers: &[&Offer],
    wish: impl Fn(usize) -> Option<u64>,
) -> Option<usize> {
    let forecast = spec.forecast.as_ref().filter(|_| spec.layout.machines.is_none())?;
    // A node's quickest answer may have taken two trips, as when the leader asks its followers.
    let mut trips: Vec<_> = offers.iter().filter_map(|offer| offer.round_trip).collect();
    trips.sort();
    let round_trip = *trips.get(trips.len() / 4)?;
    let memory = |count| (0, wish(count).unwrap_or(u64::MAX).min(forecast.ample_bytes));
    let seconds = |count| forecast.seconds(count, total(&machines[..count]).0, round_trip);
    let mut counts = fewest(machines, memory)?..=machines.len();
    let least = counts.clone().map(seconds).fold(f64::INFINITY, f64::min);
    counts.find(|&count| seconds(count) <= WORTHWHILE * least)
}

/// Leaves out the stragglers, and one end of every link that has failed the job, but never all.
fn without_blamed<'a>(offers: &'a [Offer], blames: &[(Boot, Boot)]) -> Vec<&'a Offer<'a>> {
    let guilt = |boot| -> usize {
        blames.iter().map(|&(by, on)| usize::from(by == boot) + 2 * usize::from(on == boot)).sum()
    };
    let mut ranked: Vec<_> = offers.iter().collect();
    ranked.sort_by_cached_key(|offer| guilt(offer.member.boot));
    let mut kept: Vec<&Offer> = Vec::new();
    for offer in ranked {
        let boot = offer.member.boot;
        let clashes = |other| blames.contains(&(boot, other)) || blames.contains(&(other, boot));
        let clashes = || clashes(boot) || kept.iter().any(|kept| clashes(kept.member.boot));
        if kept.is_empty() || guilt(boot) == 0 || !clashes() {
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
