//! Where calibrations run. A search works only between its gradients, so it holds some memory of one
//! machine, but no cores, and does not queue with the jobs that need those. Users take turns at
//! that memory: a search that makes way keeps its state, and goes on later.

use super::ledger::{Boot, Cause, Command, Epoch, Job, Ledger, Seat, Stamp};
use super::placement::{Offer, take};
use super::rests::Rest;
use ebbtide_protocol::timeouts::Ticks;
use ebbtide_protocol::{Capacity, JobId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Unless there is only one, a machine's searches hold at most one byte in so many.
const BYTES_A_SEARCH: u64 = 4;

#[derive(Default)]
pub struct Turns {
    /// Of the users whose searches have all made way.
    rests: BTreeMap<String, Rest>,
    /// The epochs that are asked to make way.
    pub asked: BTreeSet<Stamp>,
}

/// A search that runs, with its owner.
type Running<'a> = (&'a str, &'a Epoch);

impl Turns {
    /// Starts those of the queued searches that have room, first those of the users who have fewest.
    /// If none has, searches that are settled make way for the first that `has_waited`.
    pub fn start(
        &mut self,
        now: Ticks,
        ledger: &Ledger,
        mut ready: Vec<(JobId, &Job)>,
        offers: &mut [Offer],
        has_waited: impl Fn(JobId, &Job) -> bool,
        is_settled: impl Fn(&Epoch) -> bool,
    ) -> Vec<Command> {
        let all = || ledger.jobs.iter().filter(|(_, job)| job.is_search() && job.is_live());
        self.rests
            .retain(|user, _| all().any(|(_, job)| owner(job) == user && job.started.is_some()));
        let mut running =
            Vec::from_iter(all().filter_map(|(_, job)| Some((owner(job), job.epoch()?))));
        let (mut held, mut counts) = (BTreeMap::<Boot, u64>::new(), BTreeMap::<&str, u32>::new());
        for &(user, Epoch { seats, .. }) in &running {
            *held.entry(seats[0].boot).or_default() += seats[0].share.memory_bytes;
            *counts.entry(user).or_default() += 1;
        }
        let is_resting = |job: &Job| self.rests.get(owner(job)).is_some_and(|rest| rest.lasts(now));
        let mut ahead = counts.clone();
        ready.sort_by_key(|(_, job)| job.turn);
        let mut ready = Vec::from_iter(ready.into_iter().map(|(id, job)| {
            let count = ahead.entry(owner(job)).or_default();
            *count += 1;
            ((is_resting(job), level(ledger, owner(job), *count - 1)), id, job)
        }));
        ready.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("weights are positive"));
        ready.retain(|&(.., job)| !is_at_rest(ledger, job));
        let starts = Vec::from_iter(
            ready.iter().filter_map(|&(_, id, job)| begin(id, job, offers, &mut held)),
        );
        if !starts.is_empty() || !self.asked.is_empty() {
            return starts;
        }

        running.retain(|(.., epoch)| is_settled(epoch));
        running.sort_by_key(|&(user, epoch)| Reverse((counts[user], epoch.id)));
        let mut users = BTreeSet::new();
        ready.retain(|&((is_resting, _), id, job)| {
            users.insert(owner(job)) && !is_resting && has_waited(id, job)
        });
        let victims = ready.iter().find_map(|&(.., job)| {
            let ways = offers
                .iter()
                .filter(|offer| offer.member.may_run(job))
                .filter_map(|offer| victims(ledger, job, offer, &running, &held, counts.clone()));
            let cost =
                |way: &Vec<Running>| (way.iter().filter(|it| counts[it.0] == 1).count(), way.len());
            Some((owner(job), ways.min_by_key(cost)?))
        });
        let Some((user, victims)) = victims else { return Vec::new() };
        self.rests.entry(user.into()).and_modify(Rest::take_turn_back);
        for (user, epoch) in victims {
            let count = counts.get_mut(user).expect("it has one");
            *count -= 1;
            if *count == 0 {
                self.rests.entry(user.into()).or_default().begin(now);
            }
            self.asked.insert(epoch.id);
        }
        Vec::new()
    }
}

/// One that has made way has nothing to do until its gradient has ended.
fn is_at_rest(ledger: &Ledger, search: &Job) -> bool {
    let has_made_way = search.setbacks.last().is_some_and(|it| it.cause == Cause::Moved);
    has_made_way && ledger.awaited_by(search).is_some()
}

fn owner(job: &Job) -> &str {
    job.spec.search.as_ref().map_or("", |search| &search.owner)
}

fn level(ledger: &Ledger, user: &str, searches: u32) -> f64 {
    f64::from(searches) / f64::from(ledger.terms(user).weight)
}

/// Whether a search has room beside those that hold so much, once `freed` of that is given back.
fn fits(bytes: u64, Offer { member, free, .. }: &Offer, held: u64, freed: u64) -> bool {
    free.memory_bytes + freed >= bytes
        && (held == freed || held - freed + bytes <= member.capacity.memory_bytes / BYTES_A_SEARCH)
}

fn begin(
    id: JobId,
    job: &Job,
    offers: &mut [Offer],
    held: &mut BTreeMap<Boot, u64>,
) -> Option<Command> {
    let memory_bytes = job.spec.search_bytes();
    let has_room = |it: &&Offer| {
        it.member.may_run(job)
            && fits(memory_bytes, it, held.get(&it.member.boot).copied().unwrap_or(0), 0)
    };
    let Offer { member, .. } = offers.iter().filter(has_room).max_by_key(|offer| {
        let is_blamed = job.blames.iter().any(|&(_, on)| on == offer.member.boot);
        (!is_blamed, !offer.is_full, offer.free.memory_bytes)
    })?;
    let share = Capacity { cores: 0, memory_bytes, ..member.capacity };
    let (boot, address) = (member.boot, member.address.clone());
    let seats = vec![Seat { boot, address, share, borrowed_cores: 0 }];
    *held.entry(boot).or_default() += memory_bytes;
    take(offers, &seats);
    Some(Command::Begin { job: id, seats, impatient: false, is_shrunk: false })
}

/// The searches whose end would give the job room on a machine. Unless its user has none, no user is
/// left with fewer than that one would then have.
fn victims<'a>(
    ledger: &Ledger,
    job: &Job,
    offer: &Offer,
    running: &[Running<'a>],
    held: &BTreeMap<Boot, u64>,
    mut counts: BTreeMap<&'a str, u32>,
) -> Option<Vec<Running<'a>>> {
    let (user, &held) = (owner(job), held.get(&offer.member.boot)?);
    let (own, mut victims, mut freed) = (counts.get(user).copied().unwrap_or(0), Vec::new(), 0);
    for &(other, epoch) in running.iter().filter(|it| it.1.seats[0].boot == offer.member.boot) {
        let left = counts[other] - 1;
        if own == 0 || level(ledger, other, left) >= level(ledger, user, own + 1) {
            counts.insert(other, left);
            victims.push((other, epoch));
            freed += epoch.seats[0].share.memory_bytes;
            if fits(job.spec.search_bytes(), offer, held, freed) {
                return Some(victims);
            }
        }
    }
    None
}

/// A search whose job `has_waited` while its own machine stands idle may hold the very memory that
/// the queue is waiting for. It then rests until that job has ended.
pub fn make_way(ledger: &Ledger, has_waited: impl Fn(JobId, &Job) -> bool) -> Option<Stamp> {
    ledger.jobs.values().filter(|job| job.is_search()).find_map(|search| {
        let epoch = search.epoch()?;
        ledger
            .awaited_by(search)
            .filter(|&(id, job)| job.epoch().is_none() && has_waited(id, job))?;
        let mut busy = ledger.epochs().filter(|it| !it.is_search()).flat_map(|it| &it.seats);
        let is_idle = busy.all(|seat| seat.boot != epoch.seats[0].boot);
        is_idle.then_some(epoch.id)
    })
}

/// The youngest job of other users whose memory would give room to a search, if its user runs nothing.
pub fn job_in_the_way(
    ledger: &Ledger,
    search: &Job,
    offers: &[Offer],
    is_settled: impl Fn(&Epoch) -> bool,
) -> Option<(JobId, Stamp)> {
    let running = || ledger.jobs.iter().filter_map(|(&id, job)| Some((id, job, job.epoch()?)));
    let is_own = |job: &Job| job.claimants().any(|user| user == owner(search));
    if is_at_rest(ledger, search) || running().any(|(_, job, _)| is_own(job)) {
        return None;
    }
    let mut held = BTreeMap::<Boot, u64>::new();
    for seat in ledger.epochs().filter(|epoch| epoch.is_search()).flat_map(|epoch| &epoch.seats) {
        *held.entry(seat.boot).or_default() += seat.share.memory_bytes;
    }
    let has_room = |offer: &Offer, freed| {
        let free = Capacity { memory_bytes: offer.free.memory_bytes + freed, ..offer.free };
        let held = held.get(&offer.member.boot).copied().unwrap_or(0);
        offer.member.may_run(search)
            && fits(search.spec.search_bytes(), &Offer { free, ..offer.clone() }, held, 0)
    };
    if offers.iter().any(|offer| has_room(offer, 0)) {
        return None;
    }
    let gives_room = |seat: &Seat| {
        let place = offers.binary_search_by_key(&seat.boot, |offer| offer.member.boot);
        place.is_ok_and(|place| has_room(&offers[place], seat.share.memory_bytes))
    };
    let settled = running().filter(|(.., epoch)| epoch.cores() > 0 && is_settled(epoch));
    let in_the_way = settled.filter(|(.., epoch)| epoch.seats.iter().any(gives_room));
    in_the_way.map(|(id, _, epoch)| (id, epoch.id)).max_by_key(|&(_, epoch)| epoch)
}
