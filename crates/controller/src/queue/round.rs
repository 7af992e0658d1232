//! What one decision can do with the machines: place a job, keep them for it, or have others move.

use super::{Lines, MOST_ATTEMPTS};
use crate::ledger::{Epoch, Job, Ledger, Seat, Stamp};
use crate::placement::{self, Offer, Placing, place, take};
use crate::shares::{Share, Shares, cores_of_each};
use ebbtide_protocol::timeouts::{MOVE_COST, Ticks};
use std::cmp::Reverse;

/// One decision's view of the cluster.
pub struct Round<'a> {
    pub ledger: &'a Ledger,
    pub shares: Shares<'a>,
    pub offers: Vec<Offer<'a>>,
    pub machine_cores: usize,
    pub is_crowded: bool,
}

type Victim<'a> = (&'a Job, &'a Epoch);

/// The epochs that are to make way for a job, and the seats that it then gets.
#[derive(Default)]
pub struct Ousting {
    pub epochs: Vec<Stamp>,
    pub seats: Vec<Seat>,
    /// Whether their users will be as short of cores as the job's is now.
    pub is_swap: bool,
}

impl Round<'_> {
    fn allowed(&self, user: &str, job: &Job) -> Option<usize> {
        self.is_crowded.then(|| self.shares[user].allowed(job.spec.ranks, self.machine_cores))
    }

    pub fn place(&self, user: &str, job: &Job, offers: &[Offer]) -> Option<Placing> {
        place(job, offers, self.allowed(user, job))
    }

    pub fn reserve(&mut self, user: &str, job: &Job) {
        let seats = placement::awaited(job, &self.offers, self.allowed(user, job));
        take(&mut self.offers, &seats);
    }

    /// The running jobs whose end would let the job start. No user is left with less than the job's
    /// would then have, so the favour is never returned. Failing that, a user with no cores takes a turn
    /// from those who have had more of late.
    pub fn find_victims(
        &self,
        user: &str,
        job: &Job,
        is_settled: impl Fn(&Epoch) -> bool,
    ) -> Option<Ousting> {
        let own = self.shares[user];
        let fair = self.clear_for(user, job, &is_settled, |share| share.cores > share.due);
        let fair = fair.filter(|(victims, seats)| self.is_fair(user, job, seats, victims));
        let is_swap = fair.is_none();
        let (victims, seats) = match fair {
            None if own.cores == 0.0 => {
                self.clear_for(user, job, &is_settled, |it| it.has_had_more_than(&own))?
            }
            fair => fair?,
        };
        Some(Ousting {
            epochs: victims.iter().map(|(_, epoch)| epoch.id).collect(),
            seats,
            is_swap,
        })
    }

    /// If need be a gradient counts on its search's memory, which that gives up once its machine is idle.
    fn clear_for(
        &self,
        user: &str,
        job: &Job,
        is_settled: impl Fn(&Epoch) -> bool,
        may_lose: impl Fn(&Share) -> bool,
    ) -> Option<(Vec<Victim<'_>>, Vec<Seat>)> {
        let among = |offers| self.clear_among(offers, user, job, &is_settled, &may_lose);
        among(self.offers.clone()).or_else(|| {
            let search = self.ledger.jobs.get(&job.spec.asked_by?.job)?.epoch()?;
            let mut offers = self.offers.clone();
            placement::give_back(&mut offers, &search.seats);
            among(offers)
        })
    }

    /// Takes running jobs away, the youngest first, until the job fits. Gives those, and its seats.
    fn clear_among(
        &self,
        mut offers: Vec<Offer>,
        user: &str,
        job: &Job,
        is_settled: impl Fn(&Epoch) -> bool,
        may_lose: impl Fn(&Share) -> bool,
    ) -> Option<(Vec<Victim<'_>>, Vec<Seat>)> {
        let (mut shares, mut victims) = (self.shares.clone(), Vec::new());
        let mut running: Vec<_> = self.running().filter(|(_, epoch)| is_settled(epoch)).collect();
        running.sort_by_key(|(_, epoch)| Reverse(epoch.id));
        for (victim, epoch) in running {
            if !victim.claimants().all(|owner| may_lose(&shares[owner])) {
                continue;
            }
            for owner in victim.claimants() {
                shares.entry(owner).and_modify(|s| s.cores -= cores_of_each(victim, &epoch.seats));
            }
            placement::give_back(&mut offers, &epoch.seats);
            victims.push((victim, epoch));
            if let Some(Placing { seats, .. }) = self.place(user, job, &offers) {
                // The others were in the way of nothing.
                let is_met = |epoch: &Epoch| {
                    epoch.seats.iter().any(|a| seats.iter().any(|b| a.boot == b.boot))
                };
                victims.retain(|(_, epoch)| is_met(epoch));
                return Some((victims, seats));
            }
        }
        None
    }

    fn is_fair(&self, user: &str, job: &Job, seats: &[Seat], victims: &[Victim]) -> bool {
        let (mut shares, mut offers) = (self.shares.clone(), self.offers.clone());
        let mut shift = |job: &Job, seats: &[Seat], sign: f64| {
            for owner in job.claimants() {
                let share = shares.get_mut(owner).expect("every owner has a share");
                share.cores += sign * cores_of_each(job, seats);
            }
        };
        for (victim, epoch) in victims {
            placement::give_back(&mut offers, &epoch.seats);
            shift(victim, &epoch.seats, -1.0);
        }
        take(&mut offers, seats);
        shift(job, seats, 1.0);
        for (victim, _) in victims {
            let due = victim.claimants().map(|owner| self.shares[owner].due).fold(1.0, f64::max);
            if let Some(Placing { seats, .. }) = place(victim, &offers, Some(due as usize)) {
                take(&mut offers, &seats);
                shift(victim, &seats, 1.0);
            }
        }
        // Sizes are whole machines, so a loser may end a little below the winner, but never as low
        // as the winner was.
        let level = |share: &Share| share.cores / share.weight;
        let (before, after) = (level(&self.shares[user]), level(&shares[user]));
        let losers = victims.iter().flat_map(|(victim, _)| victim.claimants());
        losers.map(|owner| level(&shares[owner])).all(|left| left >= before.midpoint(after))
    }

    /// A job that began in a rush must not stay small for as long as others keep the queue full. It
    /// may start again on half of what it is allowed, so that must be four times what it has.
    pub fn find_stunted(
        &self,
        lines: &Lines,
        is_settled: impl Fn(&Epoch) -> bool,
    ) -> Option<Stamp> {
        let cores = placement::total(self.offers.iter().map(|offer| &offer.member.capacity)).0;
        let of_a_weight =
            cores as f64 / self.shares.values().map(|share| share.weight).sum::<f64>();
        self.running().filter(|(_, epoch)| epoch.is_shrunk && is_settled(epoch)).find_map(
            |(job, epoch)| {
                let share = self.shares[job.claimants().find(|user| !lines.contains_key(user))?];
                let allowed = (of_a_weight * share.weight - share.cores) as usize + epoch.cores();
                let is_stunted = |cores| cores >= 4 * epoch.cores();
                (is_stunted(allowed) && is_stunted(placement::cores(job, &self.offers, allowed)))
                    .then_some(epoch.id)
            },
        )
    }

    /// A job that could have a quarter more cores. For a machine that it has lost, less will do once
    /// going without has cost as much as a move.
    pub fn find_outgrown(&self, age: impl Fn(&Epoch) -> Ticks) -> Option<Stamp> {
        let small = self.running().filter(|(job, epoch)| epoch.cores() < job.spec.ranks as usize);
        let standing =
            |job: &Job| job.claimants().map(|u| self.shares[u].standing()).fold(f64::MAX, f64::min);
        let mut small: Vec<_> = small.collect();
        small.sort_by(|a, b| standing(a.0).total_cmp(&standing(b.0)));
        small.into_iter().take(MOST_ATTEMPTS).find_map(|(job, epoch)| {
            let mut offers = self.offers.clone();
            placement::give_back(&mut offers, &epoch.seats);
            let free = offers.iter().map(|offer| offer.free.cores).sum();
            let anew = place(job, &offers, self.is_crowded.then_some(free))?;
            let cores: usize = anew.seats.iter().map(|seat| seat.share.cores).sum();
            let had = job.attempts.iter().map(|attempt| attempt.machines).max().unwrap_or(0);
            let forgone = age(epoch) * cores.saturating_sub(epoch.cores()) as u64 / cores as u64;
            let regains = had.min(anew.seats.len()) > epoch.seats.len() && forgone >= MOVE_COST;
            (regains || 4 * cores >= 5 * epoch.cores()).then_some(epoch.id)
        })
    }

    /// Those that hold cores.
    pub fn running(&self) -> impl Iterator<Item = (&Job, &Epoch)> {
        let running = self.ledger.jobs.values().filter_map(|job| Some((job, job.epoch()?)));
        running.filter(|(_, epoch)| epoch.cores() > 0)
    }
}
