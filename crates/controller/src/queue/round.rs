//! What one decision can do with the machines: place a job, or have others move for it.

use super::{Lines, MOST_ATTEMPTS};
use crate::ledger::{Epoch, Job, Ledger, Seat, Stamp};
use crate::placement::{self, Offer, Placing, place, take};
use crate::shares::{Share, Shares, cores_of_each};
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{MOVE_COST, Ticks};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// One decision's view of the cluster.
pub struct Round<'a> {
    pub ledger: &'a Ledger,
    pub shares: Shares<'a>,
    pub offers: Vec<Offer<'a>>,
    pub machine_cores: usize,
    is_crowded: bool,
    /// The epochs that are to leave, and what will be free once others have their promised seats.
    leaving: BTreeSet<Stamp>,
    coming: Vec<Offer<'a>>,
}

/// What a running job owes to one that waits. They are taken away in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// It goes only if no jobs' leaving would do.
    IsASearch,
    HasPassed,
    /// It goes if its users have too much, or have had.
    MayLose,
    Stays,
}

#[derive(Clone, Copy)]
pub struct Victim<'a> {
    pub id: JobId,
    pub job: &'a Job,
    pub epoch: &'a Epoch,
    pub way: Way,
}

/// Those that are to make way for a job, and the seats that it then gets.
pub struct Ousting<'a> {
    pub victims: Vec<Victim<'a>>,
    pub placing: Placing,
    /// Whether their users will be as short of cores as the job's is now.
    pub is_swap: bool,
}

impl<'a> Round<'a> {
    pub fn new(
        ledger: &'a Ledger,
        shares: Shares<'a>,
        offers: Vec<Offer<'a>>,
        machine_cores: usize,
        is_crowded: bool,
    ) -> Self {
        let (leaving, coming) = (BTreeSet::new(), offers.clone());
        Self { ledger, shares, offers, machine_cores, is_crowded, leaving, coming }
    }

    fn allowed(&self, user: &str, job: &Job) -> Option<usize> {
        self.is_crowded.then(|| self.shares[user].allowed(job.spec.ranks, self.machine_cores))
    }

    pub fn place(&self, user: &str, job: &Job, offers: &[Offer]) -> Option<Placing> {
        place(job, offers, self.allowed(user, job))
    }

    /// For a job that has waited in vain for its due: what is free, down to one machine.
    pub fn squeeze(&self, user: &str, job: &Job) -> Option<Placing> {
        let allowed = self.allowed(user, job)?;
        let halves = std::iter::successors(Some(allowed), |&cores| {
            (cores > self.machine_cores).then(|| (cores / 2).max(self.machine_cores))
        });
        halves.skip(1).find_map(|cores| place(job, &self.offers, Some(cores)))
    }

    pub fn would_give_room(&self, Ousting { victims, placing, .. }: &Ousting) -> bool {
        placement::has_room(&self.without(victims), &placing.seats)
    }

    fn without(&self, victims: &[Victim]) -> Vec<Offer<'a>> {
        let mut offers = self.coming.clone();
        victims.iter().for_each(|it| placement::give_back(&mut offers, &it.epoch.seats));
        offers
    }

    /// Holds as much of what is free now as the job will need beside what its victims leave.
    pub fn promise(&mut self, job: &Job, Ousting { victims, placing, .. }: &Ousting) {
        let seats = &placing.seats;
        for victim in victims {
            self.leaving.insert(victim.epoch.id);
            placement::give_back(&mut self.coming, &victim.epoch.seats);
            shift(&mut self.shares, victim.job, &victim.epoch.seats, -1.0);
        }
        take(&mut self.coming, seats);
        shift(&mut self.shares, job, seats, 1.0);
        for (Offer { free, .. }, coming) in self.offers.iter_mut().zip(&self.coming) {
            free.cores = free.cores.min(coming.free.cores);
            free.memory_bytes = free.memory_bytes.min(coming.free.memory_bytes);
        }
    }

    /// The running jobs whose end would let the job start. Unless they have passed it, no user is left
    /// with less than the job's would then have, so the favour is never returned. Failing that, a user
    /// with no cores takes a turn from those who have had more of late.
    pub fn find_victims(
        &self,
        user: &str,
        job: &Job,
        way: impl Fn(JobId, &Job, &Epoch) -> Way,
    ) -> Option<Ousting<'a>> {
        let mut running = Vec::from_iter(self.ledger.jobs.iter().filter_map(|(&id, job)| {
            let epoch =
                job.epoch().filter(|it| !it.is_express() && !self.leaving.contains(&it.id))?;
            Some(Victim { id, job, epoch, way: way(id, job, epoch) })
        }));
        running.retain(|victim| victim.way != Way::Stays);
        running.sort_by_key(|victim| (victim.way, Reverse(victim.epoch.id)));
        let jobs = &running[running.partition_point(|victim| victim.way == Way::IsASearch)..];
        let clear = |may_lose: &dyn Fn(&Share) -> bool| {
            let among = |running| self.clear_among(running, user, job, may_lose);
            among(jobs).or_else(|| (jobs.len() < running.len()).then(|| among(&running)).flatten())
        };
        let own = self.shares[user];
        let fair = clear(&|share| share.cores > share.due)
            .filter(|(victims, placing)| self.is_fair(user, job, &placing.seats, victims));
        let is_swap = fair.is_none();
        let (victims, placing) = match fair {
            None if own.cores == 0.0 => clear(&|share| share.has_had_more_than(&own))?,
            fair => fair?,
        };
        Some(Ousting { victims, placing, is_swap })
    }

    /// Takes running jobs away until the job fits. Gives those, and its seats.
    fn clear_among(
        &self,
        running: &[Victim<'a>],
        user: &str,
        job: &Job,
        may_lose: impl Fn(&Share) -> bool,
    ) -> Option<(Vec<Victim<'a>>, Placing)> {
        let (mut shares, mut victims) = (self.shares.clone(), running.to_vec());
        victims.retain(|&Victim { job, epoch, way, .. }| {
            let goes = way != Way::MayLose || job.claimants().all(|it| may_lose(&shares[it]));
            if goes {
                shift(&mut shares, job, &epoch.seats, -1.0);
            }
            goes
        });
        let place_without = |victims| self.place(user, job, &self.without(victims));
        // Most searches are in vain, and one try shows that.
        place_without(&victims)?;
        let (count, placing) = (0..=victims.len())
            .find_map(|count| Some((count, place_without(&victims[..count])?)))?;
        victims.truncate(count);
        // The others were in the way of nothing.
        let seats = &placing.seats;
        victims.retain(|it| it.epoch.seats.iter().any(|a| seats.iter().any(|b| a.boot == b.boot)));
        Some((victims, placing))
    }

    fn is_fair(&self, user: &str, job: &Job, seats: &[Seat], victims: &[Victim]) -> bool {
        let (mut shares, mut offers) = (self.shares.clone(), self.coming.clone());
        for victim in victims {
            placement::give_back(&mut offers, &victim.epoch.seats);
            shift(&mut shares, victim.job, &victim.epoch.seats, -1.0);
        }
        take(&mut offers, seats);
        shift(&mut shares, job, seats, 1.0);
        let losers = || victims.iter().filter(|it| it.way == Way::MayLose).map(|it| it.job);
        for victim in losers() {
            let due = victim.claimants().map(|owner| self.shares[owner].due).fold(1.0, f64::max);
            if let Some(Placing { seats, .. }) = place(victim, &offers, Some(due as usize)) {
                take(&mut offers, &seats);
                shift(&mut shares, victim, &seats, 1.0);
            }
        }
        // Sizes are whole machines, so a loser may end a little below the winner, but never as low
        // as the winner was.
        let level = |share: &Share| share.cores / share.weight;
        let (before, after) = (level(&self.shares[user]), level(&shares[user]));
        losers()
            .flat_map(Job::claimants)
            .map(|owner| level(&shares[owner]))
            .all(|left| left >= before.midpoint(after))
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

/// Adds the cores of these seats to the job's owners, or takes them away.
fn shift(shares: &mut Shares, job: &Job, seats: &[Seat], sign: f64) {
    for owner in job.claimants() {
        let share = shares.get_mut(owner).expect("every owner has a share");
        share.cores += sign * cores_of_each(job, seats);
    }
}
