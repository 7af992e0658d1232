//! The express lane, in which a small job starts at once on a full cluster.
//!
//! It borrows cores, which it shares with the jobs that hold them: a few seconds of that cost them
//! less than a checkpoint and a move would. Memory is never shared, so other jobs leave some free.

use super::MOST_ATTEMPTS;
use super::round::Round;
use crate::ledger::{Boot, Job, Member, Seat};
use crate::placement::{self, Offer, Placing, place};
use ebbtide_protocol::timeouts::{EXPRESS_STAY, SMALL_WORK, TICK, TINY_WORK};
use ebbtide_protocol::{Attempt, Capacity, JobId};
use std::collections::BTreeMap;

/// The lane has one core for so many, of each machine and of the cluster.
const CORES_A_LANE: usize = 4;
/// And one byte for so many.
const BYTES_A_LANE: u64 = 16;
/// A job passes those that have so many times its work. Passing its like would gain nothing.
const DWARFED: f64 = 4.0;
/// So many small jobs of one user that wait together are a burst.
const BURST: usize = 5;
/// A job is lent a core for so many seconds of its work.
const WORK_A_CORE_S: f64 = 2.0;
/// Those for which the lane may be closed. Any that starves comes to be among the oldest.
const OLDEST_HEEDED: usize = 4;

pub fn is_small(job: &Job) -> bool {
    work_s(job) <= SMALL_WORK.as_secs_f64()
}

/// In seconds of one core. A job that has belied its forecast has none.
fn work_s(job: &Job) -> f64 {
    let stay_s = EXPRESS_STAY as f64 * TICK.as_secs_f64();
    let was_long =
        |attempt: &Attempt| attempt.ended.is_some_and(|end| end - attempt.began > 0.9 * stay_s);
    let forecast = job.spec.forecast.as_ref().filter(|_| !job.attempts.iter().any(was_long));
    forecast.map_or(f64::INFINITY, |forecast| forecast.work_s)
}

/// The next job for the lane. It is twice as wide for the smallest, which would otherwise wait a
/// minute behind the others.
pub fn choose(
    round: &Round,
    ready: &[(JobId, &Job)],
    starting: &[(JobId, Placing)],
    are_machines_kept: bool,
) -> Option<(JobId, Placing)> {
    let small = Vec::from_iter(ready.iter().copied().filter(|(_, job)| is_small(job)));
    small.first()?;
    let lane = Lane::new(round, starting);
    if lane.least_s.is_empty() && !are_machines_kept {
        // Whatever holds a job up is no other job.
        return None;
    }
    let (tiny, rest): (Vec<_>, Vec<_>) =
        small.into_iter().partition(|(_, job)| work_s(job) <= TINY_WORK.as_secs_f64());
    lane.admit(&tiny, 2).or_else(|| lane.admit(&rest, 1))
}

struct Lane<'a> {
    round: &'a Round<'a>,
    /// The cores and bytes that it has of each machine.
    lent: BTreeMap<Boot, (usize, u64)>,
    /// The work of each user's smallest running job, and of the largest of all.
    least_s: BTreeMap<&'a str, f64>,
    most_s: f64,
}

impl<'a> Lane<'a> {
    fn new(round: &'a Round<'a>, starting: &[(JobId, Placing)]) -> Self {
        let jobs = &round.ledger.jobs;
        let running = jobs.values().filter(|job| !job.is_search());
        let running = running.filter_map(|job| Some((job, &job.epoch()?.seats)));
        let starting = starting.iter().map(|(id, placing)| (&jobs[id], &placing.seats));
        let mut lane = Self { round, lent: BTreeMap::new(), least_s: BTreeMap::new(), most_s: 0.0 };
        for (job, seats) in running.chain(starting) {
            for seat in seats.iter().filter(|seat| seat.borrowed_cores > 0) {
                let (cores, bytes) = lane.lent.entry(seat.boot).or_default();
                (*cores, *bytes) = (*cores + seat.borrowed_cores, *bytes + seat.share.memory_bytes);
            }
            let work_s = work_s(job);
            lane.most_s = work_s.max(lane.most_s);
            for user in job.claimants() {
                lane.least_s.entry(user).and_modify(|s| *s = work_s.min(*s)).or_insert(work_s);
            }
        }
        lane
    }

    /// Half of the lane is kept for jobs that are of no burst, and are far smaller than any that
    /// their users have running. Those go in the order in which they came, whatever their users hold.
    fn admit(&self, jobs: &[(JobId, &Job)], widening: usize) -> Option<(JobId, Placing)> {
        let Round { ledger, offers, shares, machine_cores, .. } = self.round;
        let width_of = |cores: usize| widening * cores.div_ceil(CORES_A_LANE);
        let width = width_of(offers.iter().map(|offer| offer.member.capacity.cores).sum());
        let in_use: usize = self.lent.values().map(|lent| lent.0).sum();
        if in_use >= width {
            return None;
        }
        let mut waiting = BTreeMap::<_, usize>::new();
        jobs.iter()
            .flat_map(|(_, job)| job.claimants())
            .for_each(|user| *waiting.entry(user).or_default() += 1);
        let rank = |&(id, job): &(JobId, &Job)| {
            let passes = |other_s: f64| DWARFED * work_s(job) <= other_s;
            let is_alone =
                |user| waiting[user] < BURST && self.least_s.get(user).is_none_or(|&s| passes(s));
            if job.claimants().any(is_alone) {
                return Some(((None, job.turn), id));
            }
            let standing = job.claimants().map(|user| shares[user].standing()).reduce(f64::min);
            (2 * in_use < width && passes(self.most_s)).then_some(((standing, job.turn), id))
        };
        let mut ranked = Vec::from_iter(jobs.iter().filter_map(rank));
        ranked.sort_by(|a, b| a.partial_cmp(b).expect("all are finite"));
        ranked.first()?;

        // To the placement, the lane is a cluster of smaller machines.
        let lent = |offer: &Offer| self.lent.get(&offer.member.boot).copied().unwrap_or_default();
        let members = Vec::from_iter(offers.iter().map(|offer| {
            let whole = offer.member.capacity;
            let memory_bytes =
                (offer.free.memory_bytes + lent(offer).1).max(whole.memory_bytes / BYTES_A_LANE);
            let capacity =
                Capacity { cores: width_of(whole.cores).min(whole.cores), memory_bytes, ..whole };
            Member { capacity, ..offer.member.clone() }
        }));
        let lane = Vec::from_iter(offers.iter().zip(&members).map(|(offer, member)| {
            let cores = member.capacity.cores.saturating_sub(lent(offer).0);
            Offer { member, free: Capacity { cores, ..offer.free }, ..offer.clone() }
        }));
        let most_cores = machine_cores.div_ceil(CORES_A_LANE);
        let mut first = ranked.into_iter().take(MOST_ATTEMPTS);
        first.find_map(|(_, id)| Some((id, borrow(&ledger.jobs[&id], &lane, most_cores)?)))
    }
}

/// A job that has been short of memory gets one more try, with what it lacked.
fn borrow(job: &Job, lane: &[Offer], most_cores: usize) -> Option<Placing> {
    let cores = ((work_s(job) / WORK_A_CORE_S).ceil() as usize).clamp(1, most_cores);
    let mut seats = place(job, lane, Some(cores))?.seats;
    let (_, bytes) = placement::total(seats.iter().map(|seat| &seat.share));
    for seat in &mut seats {
        seat.borrowed_cores = std::mem::take(&mut seat.share.cores);
    }
    let fits =
        job.shortages().count() < 2 && job.shortages().all(|least_bytes| least_bytes <= bytes);
    fits.then_some(Placing { seats, is_shrunk: true })
}

/// Takes the lane's memory off the seats of an ordinary job, unless it has shown that it needs all.
pub fn leave_room(job: &Job, offers: &[Offer], seats: &mut [Seat]) {
    if job.shortages().next().is_some() {
        return;
    }
    for Seat { boot, share, .. } in seats {
        let offer = &offers[offers.partition_point(|offer| offer.member.boot < *boot)];
        let left = offer.free.memory_bytes - share.memory_bytes;
        let lacking = (offer.member.capacity.memory_bytes / BYTES_A_LANE).saturating_sub(left);
        share.memory_bytes -= lacking.min(share.memory_bytes / 2);
    }
}

/// Whether a job would start but for the memory that the lane holds.
pub fn is_in_the_way(round: &Round, ready: &[(JobId, &Job)]) -> bool {
    let mut express = round.ledger.epochs().filter(|epoch| epoch.is_express()).peekable();
    if express.peek().is_none() {
        return false;
    }
    let mut without = round.offers.clone();
    express.for_each(|epoch| placement::give_back(&mut without, &epoch.seats));
    let mut oldest = Vec::from_iter(ready.iter().map(|&(_, job)| job));
    oldest.sort_by_key(|job| job.turn);
    oldest.into_iter().take(OLDEST_HEEDED).any(|job| {
        let fits = |offers| job.claimants().any(|user| round.place(user, job, offers).is_some());
        fits(&without) && !fits(&round.offers)
    })
}
