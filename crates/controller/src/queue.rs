//! Whose job starts next, what is kept free, and which running jobs make way.
//!
//! Users take turns by their standing, and each one's jobs by theirs. A job that does not fit is
//! passed by those that do, until it is overdue and [room can be made](holds) for it. A small job
//! need wait for none of that.

mod express;
mod holds;
mod newcomers;
mod round;

pub use express::is_small;

use super::ledger::{Cause, Epoch, Job, Ledger, Predecessor, Seat, Stamp, State};
use super::placement::{self, Offer, Placing, take};
use super::rests::Rest;
use super::searches;
use super::shares::History;
use ebbtide_protocol::timeouts::{
    EXPRESS_STAY, GROWTH_INTERVAL, OVERDUE, SEATS_KEPT, TICK, Ticks, UNDISTURBED,
};
use ebbtide_protocol::{JobId, Spec};
use round::Round;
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
    /// When each waiting job became its user's first, though an earlier one may be back for a while.
    fronted: BTreeMap<JobId, Ticks>,
    /// How each running job started, which tells whom it has passed.
    started: BTreeMap<JobId, holds::Start>,
    /// The seats that jobs will have once others have left.
    held: Vec<holds::Hold>,
    /// Since when each epoch has been asked to make way.
    asked: BTreeMap<Stamp, Ticks>,
    /// Users' first jobs that would start, if no machines were held for others.
    pub kept_out: BTreeSet<JobId>,
    /// Of the jobs that take nothing from others for now, mostly since they have been swapped.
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
        searches: &[(JobId, &Job)],
        mut offers: Vec<Offer<'a>>,
    ) -> Vec<(JobId, Placing)> {
        self.note_the_time(now, ledger);
        self.kept_out.clear();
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
            let round = Round::new(ledger, shares, offers.clone(), machine_cores, is_crowded);
            if ready.is_empty() {
                self.rest(now, round, &lines, chosen.is_empty());
                break;
            }
            if chosen.is_empty() {
                self.note_places(&round, &lines);
                self.is_lane_closed = express::is_in_the_way(&round, &ready);
            }
            let has_heirs = lines.values().flatten().any(|entry| entry.job().is_none());
            let express = match self.is_lane_closed {
                true => None,
                false => express::choose(&round, &ready, &chosen, has_heirs),
            };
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
            self.note_start(now, id, &ledger.jobs[&id]);
            take(&mut offers, &placing.seats);
            ready.retain(|&(other, _)| other != id);
            chosen.push((id, placing));
        }
        let has_overstayed =
            |epoch: &&Epoch| epoch.is_express() && now - self.seen[&epoch.id] >= EXPRESS_STAY;
        self.moves.extend(
            ledger.epochs().filter(has_overstayed).map(|epoch| (epoch.id, MoveReason::Share)),
        );
        if chosen.is_empty() {
            self.make_room_for_a_search(now, ledger, searches, &offers);
        }
        self.note_who_is_asked(now);
        chosen
    }

    /// What is free, but for the seats that jobs have been promised.
    pub fn unheld<'a>(&self, offers: &[Offer<'a>]) -> Vec<Offer<'a>> {
        let mut offers = offers.to_vec();
        self.held.iter().for_each(|hold| take(&mut offers, &hold.placing.seats));
        offers
    }

    /// A search takes turns with another user's job that leaves it no memory, as two jobs would.
    fn make_room_for_a_search(
        &mut self,
        now: Ticks,
        ledger: &Ledger,
        waiting: &[(JobId, &Job)],
        offers: &[Offer],
    ) {
        let is_settled = |epoch: &Epoch| self.has_run(now, epoch, UNDISTURBED);
        let mut waiting = waiting.iter().filter(|&&(id, _)| !self.is_resting(now, id));
        let swap = waiting.find_map(|&(id, search)| {
            Some((id, searches::job_in_the_way(ledger, search, offers, is_settled)?))
        });
        if let Some((search, (job, epoch))) = swap {
            self.rests.entry(search).and_modify(Rest::take_turn_back);
            self.rests.entry(job).or_default().begin(now);
            self.moves.insert(epoch, MoveReason::Share);
        }
    }

    fn has_run(&self, now: Ticks, epoch: &Epoch, ticks: Ticks) -> bool {
        now - self.seen[&epoch.id] >= ticks
    }

    fn has_waited(&self, now: Ticks, id: JobId, ticks: Ticks) -> bool {
        self.blocked.get(&id).is_some_and(|since| now - since >= ticks)
    }

    fn is_resting(&self, now: Ticks, id: JobId) -> bool {
        self.rests.get(&id).is_some_and(|rest| rest.lasts(now))
    }

    /// With no job waiting, a running one may have what is free.
    fn rest(&mut self, now: Ticks, mut round: Round, lines: &Lines, is_calm: bool) {
        self.blocked.clear();
        self.held.clear();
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
        lines: Lines<'a>,
    ) -> Option<(JobId, Placing)> {
        let stunted = round.find_stunted(&lines, |epoch| self.has_run(now, epoch, UNDISTURBED));
        self.moves = stunted.map(|id| (id, MoveReason::Grow)).into_iter().collect();

        let mut users: Vec<_> = lines.keys().copied().collect();
        let key = |user: &str| (round.shares[user].standing(), lines[user][0].turn());
        users.sort_by(|a, b| key(a).partial_cmp(&key(b)).expect("standings are finite"));
        let free = round.offers.clone();
        let next = self.serve_the_pressing(now, &mut round, &lines, &users);
        let next = next.or_else(|| self.first_that_fits(now, &mut round, &lines, &users));
        let is_held = |(was, is): (&Offer, &Offer)| was.free != is.free;
        if next.is_none() && free.iter().zip(&round.offers).any(is_held) {
            let first = |user| Some((user, lines[user].iter().find_map(Entry::job)?));
            let firsts = users.iter().copied().filter_map(first).take(MOST_ATTEMPTS);
            let kept_out =
                firsts.filter(|(user, (_, job))| round.place(user, job, &free).is_some());
            self.kept_out = kept_out.map(|(_, (id, _))| id).collect();
        }
        next
    }

    fn first_that_fits(
        &self,
        now: Ticks,
        round: &mut Round,
        lines: &Lines,
        users: &[&str],
    ) -> Option<(JobId, Placing)> {
        // Each user has attempts of their own, so that one's many jobs cannot use up another's.
        let attempts = (4 * MOST_ATTEMPTS).div_ceil(users.len());
        for &user in users {
            let (mut tried, mut is_overdue) = (Vec::new(), false);
            for entry in &lines[user] {
                let Some((id, job)) = entry.job() else {
                    take(&mut round.offers, entry.seats());
                    continue;
                };
                if self.is_held(id) {
                    continue;
                }
                is_overdue |= self.has_waited(now, id, OVERDUE) || self.is_resting(now, id);
                let Spec { program, ranks, options, layout, .. } = &job.spec;
                let is_as_submitted = job.setbacks.is_empty() && job.blames.is_empty();
                let shape = (program, ranks, options.rank_bytes, layout, job.build());
                let shape = is_as_submitted.then_some(shape);
                if tried.len() == attempts || (is_as_submitted && tried.contains(&shape)) {
                    continue;
                } else if round.offers.iter().all(|offer| offer.free.cores == 0) {
                    return None;
                }
                let placing = round.place(user, job, &round.offers);
                let squeezed = || is_overdue.then(|| round.squeeze(user, job)).flatten();
                if let Some(placing) = placing.or_else(squeezed) {
                    return Some((id, placing));
                }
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
        self.started.retain(|id, _| ledger.jobs.get(id).is_some_and(Job::is_live));
        self.fronted.retain(|id, _| {
            let is_resting = self.rests.get(id).is_some_and(|rest| rest.lasts(now));
            !is_resting && ledger.jobs.get(id).is_some_and(|it| matches!(it.state, State::Queued))
        });
        self.asked.retain(|stamp, _| stamps.contains(stamp));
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
                && series
                    .as_ref()
                    .is_none_or(|it| ledger.conclusion(user, it, predecessor.ended).is_none())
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
