//! Whose job starts next, what is kept free, and which running jobs make way.
//!
//! Users take turns by their standing, and each one's jobs by theirs. A job that does not fit is
//! passed by those that do, until it is overdue: then machines are kept for it, and if need be,
//! taken from users who have more than their due. A small job need wait for none of that.

mod express;
mod newcomers;
mod round;

pub use express::is_small;

use super::ledger::{Cause, Epoch, Job, Ledger, Predecessor, Seat, Stamp};
use super::placement::{self, Offer, Placing, take};
use super::rests::Rest;
use super::shares::History;
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{
    EXPRESS_STAY, GROWTH_INTERVAL, OVERDUE, PROMPT, SEATS_KEPT, SETTLED, TICK, Ticks, UNDISTURBED,
};
use round::{Ousting, Round};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// These bound the work of one decision.
const MOST_STARTS: usize = 32;
const MOST_ATTEMPTS: usize = 64;

/// Why a running job should take a checkpoint, and begin again elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MoveReason {
    /// It could have many more cores: no other job waits for them, or they are its user's due.
    Grow,
    Drain,
    Share,
}

#[derive(Default)]
pub struct Queue {
    history: History,
    pub arrivals: newcomers::Arrivals,
    /// Since when each has been a user's first job, and has not fitted.
    blocked: BTreeMap<JobId, Ticks>,
    /// Those of them for which others make way before they are overdue.
    urgent: BTreeSet<JobId>,
    /// Of the jobs that have been swapped for others.
    rests: BTreeMap<JobId, Rest>,
    /// Whether a job waits only for the memory that the express lane holds.
    is_lane_closed: bool,
    /// When each epoch was first seen, and the end of each job that a next of its line may follow.
    seen: BTreeMap<Stamp, Ticks>,
    /// The epochs that are asked to move.
    pub moves: BTreeMap<Stamp, MoveReason>,
    /// Of the jobs that are ready, from 1.
    pub places: BTreeMap<JobId, usize>,
}

#[derive(Clone, Copy)]
enum Entry<'a> {
    Job(JobId, &'a Job),
    /// A job that is expected at any moment.
    Heir(&'a Predecessor),
}

/// By user.
type Lines<'a> = BTreeMap<&'a str, Vec<Entry<'a>>>;

impl Queue {
    /// The jobs to start, of those that are `ready` and wait only for room. They are committed
    /// together, since one commit for each would leave cores idle when jobs are short.
    pub fn choose<'a>(
        &mut self,
        now: Ticks,
        ledger: &'a Ledger,
        mut ready: Vec<(JobId, &'a Job)>,
        mut offers: Vec<Offer<'a>>,
    ) -> Vec<(JobId, Placing)> {
        self.note_the_time(now, ledger);
        let is_crowded =
            ready.len() + ledger.epochs().filter(|epoch| !epoch.is_search()).count() > 1;
        let machine_cores = offers.iter().map(|o| o.member.capacity.cores).max().unwrap_or(1);
        let whole = placement::total(offers.iter().map(|offer| &offer.member.capacity));
        let mut chosen: Vec<(JobId, Placing)> = Vec::new();
        let was_lane_closed = std::mem::take(&mut self.is_lane_closed);
        while chosen.len() < MOST_STARTS {
            let lines = self.lines(now, ledger, &ready);
            let waiting =
                lines.iter().flat_map(|(&user, line)| line.iter().map(move |e| (user, e.cores())));
            let running = ledger.jobs.values().filter_map(|job| Some((job, &*job.epoch()?.seats)));
            let starting = chosen.iter().map(|(id, placing)| (&ledger.jobs[id], &*placing.seats));
            let shares = self.history.shares(now, ledger, whole, running.chain(starting), waiting);
            let round = Round { ledger, shares, offers: offers.clone(), machine_cores, is_crowded };
            if ready.is_empty() {
                self.rest(now, round, &lines, chosen.is_empty());
                break;
            }
            if chosen.is_empty() {
                self.note_places(&round, &lines);
                self.is_lane_closed = express::is_in_the_way(&round, &ready);
            }
            let express =
                if self.is_lane_closed { None } else { express::choose(&round, &ready, &chosen) };
            let next = self.next(now, round, lines).map(|(id, mut placing)| {
                express::leave_room(&ledger.jobs[&id], &offers, &mut placing.seats);
                (id, placing)
            });
            // A large job may take all the memory, so small ones go first, but not once it has waited for them.
            let is_first = |(id, _): &(JobId, _)| was_lane_closed || is_small(&ledger.jobs[id]);
            let Some((id, placing)) = (match next {
                Some(next) if is_first(&next) => Some(next),
                next => express.or(next),
            }) else {
                break;
            };
            take(&mut offers, &placing.seats);
            ready.retain(|&(other, _)| other != id);
            chosen.push((id, placing));
        }
        let has_overstayed =
            |epoch: &&Epoch| epoch.is_express() && now - self.seen[&epoch.id] >= EXPRESS_STAY;
        self.moves.extend(
            ledger.epochs().filter(has_overstayed).map(|epoch| (epoch.id, MoveReason::Share)),
        );
        chosen
    }

    /// With no job waiting, a running one may have what is free.
    fn rest(&mut self, now: Ticks, mut round: Round, lines: &Lines, is_calm: bool) {
        self.blocked.clear();
        self.places.clear();
        self.moves.retain(|_, move_reason| *move_reason == MoveReason::Grow && is_calm);
        if is_calm && now.is_multiple_of(GROWTH_INTERVAL) {
            lines.values().flatten().for_each(|heir| take(&mut round.offers, heir.seats()));
            self.arrivals.forget_the_past(now);
            let is_flapping = |it: &&mut Offer| !self.arrivals.is_steady(now, &it.member.address);
            round.offers.iter_mut().filter(is_flapping).for_each(|offer| offer.free.cores = 0);
            let outgrown = round.find_outgrown(|epoch| now - self.seen[&epoch.id]);
            self.moves = outgrown.map(|id| (id, MoveReason::Grow)).into_iter().collect();
        }
    }

    fn next<'a>(
        &mut self,
        now: Ticks,
        mut round: Round<'a>,
        mut lines: Lines<'a>,
    ) -> Option<(JobId, Placing)> {
        let seen = &self.seen;
        let has_run = |ticks| move |epoch: &Epoch| now - seen[&epoch.id] >= ticks;
        let stunted = round.find_stunted(&lines, has_run(UNDISTURBED));
        self.moves = stunted.map(|id| (id, MoveReason::Grow)).into_iter().collect();

        let mut users: Vec<_> = lines.keys().copied().collect();
        let key = |user: &str| (round.shares[user].standing(), lines[user][0].turn());
        users.sort_by(|a, b| key(a).partial_cmp(&key(b)).expect("standings are finite"));
        let first = |user: &'a str| Some((user, lines[user].iter().find_map(Entry::job)?));
        let mut firsts: Vec<_> = users.iter().copied().filter_map(first).collect();
        firsts.retain(|(_, (id, _))| self.rests.get(id).is_none_or(|rest| !rest.lasts(now)));
        let since = |id: JobId| self.blocked.get(&id).copied().unwrap_or(now);
        self.blocked = firsts.iter().map(|&(_, (id, _))| (id, since(id))).collect();
        let has_waited =
            |id, ticks| self.blocked.get(&id).is_some_and(|since| now - since >= ticks);

        // A user who has nothing is not kept waiting by those who have more than their due.
        let has_nothing = |user: &str| round.shares[user].cores == 0.0;
        let victims = |user, job| {
            let spared = if has_nothing(user) { SETTLED } else { UNDISTURBED };
            round.find_victims(user, job, has_run(spared))
        };
        self.urgent.retain(|id| self.blocked.contains_key(id));
        let needy =
            firsts.iter().find(|(user, (id, _))| has_nothing(user) && has_waited(*id, PROMPT));
        if let Some(&(user, (id, job))) = needy
            && round.place(user, job, &round.offers).is_none()
            && let Some(Ousting { is_swap, .. }) = victims(user, job)
            // While short jobs come and go, its turn may come with no swap.
            && (!is_swap || round.running().all(|(_, epoch)| has_run(SETTLED)(epoch)))
        {
            self.urgent.insert(id);
        }
        let is_overdue = |id| has_waited(id, OVERDUE) || self.urgent.contains(&id);

        // However good the standing of those who keep coming, a user who is owed cores gets them.
        let owed =
            firsts.iter().filter(|(user, (id, _))| is_overdue(*id) && round.shares[user].is_owed());
        let mut has_reserved = false;
        if let Some(&(user, (id, job))) =
            owed.min_by_key(|(_, (id, job))| (self.blocked[id], job.turn))
        {
            if let Some(placing) = round.place(user, job, &round.offers) {
                return Some((id, placing));
            }
            let Ousting { epochs, seats, is_swap } = victims(user, job).unwrap_or_default();
            let is_swapped =
                |job: &Job| is_swap && job.epoch().is_some_and(|it| epochs.contains(&it.id));
            for (&id, _) in round.ledger.jobs.iter().filter(|(_, job)| is_swapped(job)) {
                self.rests.entry(id).or_default().begin(now);
            }
            if let Some(rest) = self.rests.get_mut(&id).filter(|_| is_swap) {
                rest.take_turn_back();
            }
            self.moves.extend(epochs.into_iter().map(|epoch| (epoch, MoveReason::Share)));
            match seats.is_empty() {
                true => round.reserve(user, job),
                false => take(&mut round.offers, &seats),
            }
            has_reserved = true;
            lines.values_mut().for_each(|line| line.retain(|e| e.job().is_none_or(|j| j.0 != id)));
        }

        // A job that a fault has stopped had its turn already, and others must not take its machines.
        let jobs = lines
            .iter()
            .flat_map(|(&user, line)| line.iter().filter_map(move |e| Some((user, e.job()?))));
        let mut displaced: Vec<_> = jobs.filter(|(_, (_, job))| is_displaced(job)).collect();
        displaced.sort_by_key(|(_, (_, job))| job.turn);
        displaced.truncate(MOST_ATTEMPTS);
        for &(user, (id, job)) in &displaced {
            if let Some(placing) = round.place(user, job, &round.offers) {
                return Some((id, placing));
            }
        }
        if let Some(&(user, (_, job))) = displaced.first() {
            round.reserve(user, job);
        }

        let mut attempts = 0;
        for user in users {
            let mut tried = Vec::new();
            for entry in &lines[user] {
                let Some((id, job)) = entry.job() else {
                    take(&mut round.offers, entry.seats());
                    continue;
                };
                let shape = (job.spec.program, job.spec.options.rank_bytes, &job.spec.layout);
                if job.setbacks.is_empty() && tried.contains(&shape) {
                    continue;
                } else if attempts == MOST_ATTEMPTS
                    || round.offers.iter().all(|o| o.free.cores == 0)
                {
                    return None;
                } else if let Some(placing) = round.place(user, job, &round.offers) {
                    return Some((id, placing));
                } else if is_overdue(id) && !std::mem::replace(&mut has_reserved, true) {
                    round.reserve(user, job);
                }
                attempts += 1;
                tried.push(shape);
            }
        }
        None
    }

    /// The order in which the jobs would start if all were alike: users take turns by their weights.
    fn note_places(&mut self, round: &Round, lines: &Lines) {
        let mut order = Vec::new();
        for (user, line) in lines {
            let share = round.shares[user];
            for (ahead, (id, job)) in (0u32..).zip(line.iter().filter_map(Entry::job)) {
                let turns = (f64::from(ahead) / share.weight).floor();
                order.push((!is_displaced(job), turns, share.standing(), job.turn, id));
            }
        }
        order.sort_by(|a, b| a.partial_cmp(b).expect("standings are finite"));
        self.places.clear();
        for (.., id) in order {
            let next = self.places.len() + 1;
            self.places.entry(id).or_insert(next);
        }
    }

    fn note_the_time(&mut self, now: Ticks, ledger: &Ledger) {
        let ends = ledger.predecessors.values().map(|predecessor| predecessor.ended);
        let stamps: BTreeSet<_> = ledger.epochs().map(|epoch| epoch.id).chain(ends).collect();
        self.rests.retain(|id, _| ledger.jobs.get(id).is_some_and(Job::is_live));
        self.seen.retain(|stamp, _| stamps.contains(stamp));
        stamps.into_iter().for_each(|stamp| _ = self.seen.entry(stamp).or_insert(now));
    }

    /// Each user's entries, in turn. A job that several have asked for stands in each one's line.
    fn lines<'a>(&self, now: Ticks, ledger: &'a Ledger, ready: &[(JobId, &'a Job)]) -> Lines<'a> {
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        for &(id, job) in ready {
            job.claimants()
                .for_each(|user| lines.entry(user).or_default().push(Entry::Job(id, job)));
        }
        for ((user, series, _), predecessor) in
            ledger.predecessors.iter().filter(|(_, predecessor)| predecessor.is_awaited)
        {
            // A job of another program that goes on from it must not wait for these seats.
            let follows = |(_, job): &(JobId, &Job)| {
                job.submitted > predecessor.ended
                    && job.owners.get(user).is_some_and(|claim| claim.series == *series)
            };
            let ticks = |micros: Stamp| micros / TICK.as_micros() as u64;
            let kept = (ticks(predecessor.ended - predecessor.started) / 10)
                .clamp(SEATS_KEPT.0, SEATS_KEPT.1);
            // The ledger's clock stands still between commands, and a new leader's has only just started.
            // Dates count the time for which the cluster was stopped.
            let [ended, latest] =
                [predecessor.ended, ledger.stamp].map(|at| ledger.calendar.date(at));
            if (now - self.seen[&predecessor.ended]).max(ticks(latest.saturating_sub(ended)))
                <= kept
                && !ready.iter().any(follows)
            {
                lines.entry(user).or_default().push(Entry::Heir(predecessor));
            }
        }
        lines.values_mut().for_each(|line| line.sort_by_key(Entry::turn));
        lines
    }
}

impl<'a> Entry<'a> {
    fn job(&self) -> Option<(JobId, &'a Job)> {
        if let Self::Job(id, job) = *self { Some((id, job)) } else { None }
    }

    fn seats(&self) -> &'a [Seat] {
        if let Self::Heir(predecessor) = self { &predecessor.seats } else { &[] }
    }

    fn turn(&self) -> Stamp {
        match self {
            Self::Job(_, job) => job.turn,
            Self::Heir(predecessor) => predecessor.turn,
        }
    }

    fn cores(&self) -> usize {
        match self {
            Self::Job(_, job) => job.spec.ranks as usize,
            Self::Heir(predecessor) => predecessor.seats.iter().map(|seat| seat.share.cores).sum(),
        }
    }
}

/// Whether a fault has stopped it. Every cause is one unless it is excepted here, and a recovery that
/// is then given too little memory is still a recovery.
fn is_displaced(job: &Job) -> bool {
    let mut causes = job.setbacks.iter().rev().map(|setback| setback.cause);
    causes.find(|cause| !matches!(cause, Cause::Shortage { .. })).is_some_and(|c| c != Cause::Moved)
}
