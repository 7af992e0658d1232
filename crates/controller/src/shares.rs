//! How much of the cluster each user has, has had of late, and is due.

use super::ledger::{Job, Ledger, Seat};
use super::placement::total;
use ebbtide_protocol::timeouts::{HALF_LIFE, Ticks};
use std::collections::BTreeMap;

/// A part of the cluster that is as good as none.
const FORGOTTEN: f64 = 1e-9;

/// The part of the cluster that each user has held of late. A new leader starts everyone level,
/// which makes those who hold the most the last in line again within moments.
#[derive(Default)]
pub struct History {
    lately: BTreeMap<String, f64>,
    as_of: Ticks,
}

/// One user's, among those who have jobs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    pub weight: f64,
    /// The parts of the cluster that it holds, and has held: of the cores or of the memory,
    /// whichever is greater.
    held: f64,
    lately: f64,
    /// The cores that it holds, that its waiting jobs could use, and that are its due.
    pub cores: f64,
    wanted: f64,
    pub due: f64,
}

pub type Shares<'a> = BTreeMap<&'a str, Share>;

impl Share {
    /// The user for whom this is least goes first.
    pub fn standing(&self) -> f64 {
        (self.held + self.lately) / self.weight
    }

    pub fn has_had_more_than(&self, other: &Self) -> bool {
        self.lately / self.weight > other.lately / other.weight
    }

    pub fn is_owed(&self) -> bool {
        self.cores < self.due
    }

    /// The cores for one of the user's waiting jobs: its part of what the user is still due. But jobs
    /// that each get a sliver all end late, so it may have a whole machine if the user is due one.
    pub fn allowed(&self, ranks: u32, machine_cores: usize) -> usize {
        let part = f64::from(ranks) * ((self.due - self.cores) / self.wanted).min(1.0);
        part.max(self.due.min(machine_cores as f64)).round().max(1.0) as usize
    }
}

impl History {
    /// `waiting` tells the cores that users could use besides those that they hold.
    pub fn shares<'a, 'b>(
        &mut self,
        now: Ticks,
        ledger: &Ledger,
        (cores, bytes): (usize, u64),
        running: impl Iterator<Item = (&'a Job, &'b [Seat])>,
        waiting: impl Iterator<Item = (&'a str, usize)>,
    ) -> Shares<'a> {
        let mut shares = Shares::new();
        for (job, seats) in running {
            let own = total(seats.iter().map(|seat| &seat.share));
            let held = (own.0 as f64 / cores.max(1) as f64).max(own.1 as f64 / bytes.max(1) as f64);
            for user in job.claimants() {
                let share = shares.entry(user).or_default();
                share.held += held / job.claimants().count() as f64;
                share.cores += cores_of_each(job, seats);
            }
        }
        for (user, cores) in waiting {
            shares.entry(user).or_default().wanted += cores as f64;
        }
        self.remember(now, &shares);
        for (user, share) in &mut shares {
            share.weight = ledger.terms(user).weight.into();
            share.lately = self.lately.get(*user).copied().unwrap_or(0.0);
        }
        divide(cores as f64, &mut shares);
        shares
    }

    fn remember(&mut self, now: Ticks, shares: &Shares) {
        let ticks = now - std::mem::replace(&mut self.as_of, now);
        if ticks == 0 {
            return;
        }
        let kept = (-(ticks as f64) / HALF_LIFE as f64).exp2();
        self.lately.values_mut().for_each(|lately| *lately *= kept);
        for (user, share) in shares {
            *self.lately.entry((*user).into()).or_default() += (1.0 - kept) * share.held;
        }
        self.lately.retain(|_, lately| *lately > FORGOTTEN);
    }
}

/// Those who have asked for the same job pay for it together.
pub fn cores_of_each(job: &Job, seats: &[Seat]) -> f64 {
    let cores: usize = seats.iter().map(|seat| seat.share.cores).sum();
    cores as f64 / job.claimants().count().max(1) as f64
}

/// By weight. What one user cannot use is divided among the rest.
fn divide(mut cores: f64, shares: &mut Shares) {
    let demand = |share: &Share| share.cores + share.wanted;
    let mut modest_first: Vec<_> = shares.values_mut().collect();
    modest_first.sort_by(|a, b| (demand(a) / a.weight).total_cmp(&(demand(b) / b.weight)));
    let mut weight: f64 = modest_first.iter().map(|share| share.weight).sum();
    for share in modest_first {
        share.due = demand(share).min(cores * share.weight / weight);
        (cores, weight) = (cores - share.due, weight - share.weight);
    }
}
