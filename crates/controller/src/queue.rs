//! Whose job starts next, what is kept free, and which running jobs make way.
//!
//! Users take turns by their standing, and each one's jobs by theirs. A job that does not fit is
//! passed by those that do, until it is overdue: then machines are kept for it, and if need be,
//! taken from users who have more than their due.

use super::ledger::{Cause, Epoch, Job, Ledger, Predecessor, Seat, Stamp};
use super::placement::{self, Offer, Placing, place, take};
use super::shares::{History, Share, Shares, cores_of_each};
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{TICK, Ticks};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// How long a user's first job may be passed.
pub const OVERDUE: Ticks = 300;
/// A job that has run for less does not make way, since each move costs it some seconds.
pub const UNDISTURBED: Ticks = 1200;
/// A saved job's seats are kept for the next of its line for a tenth of its time, within these bounds.
const SEATS_KEPT: (Ticks, Ticks) = (10, 300);
/// These bound the work of one decision.
const MOST_STARTS: usize = 32;
const MOST_ATTEMPTS: usize = 64;
const GROWTH_INTERVAL: Ticks = 10;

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
    /// Since when each has been a user's first job, and has not fitted.
    blocked: BTreeMap<JobId, Ticks>,
    /// When each epoch was first seen, and the end of each job that a next of its line may follow.
    seen: BTreeMap<Stamp, Ticks>,
    /// The epochs that are asked to move.
    pub moves: BTreeMap<Stamp, MoveReason>,
}

#[derive(Clone, Copy)]
enum Entry<'a> {
    Job(JobId, &'a Job),
    /// A job that is expected at any moment.
    Heir(&'a Predecessor),
}

/// By user.
type Lines<'a> = BTreeMap<&'a str, Vec<Entry<'a>>>;

/// One decision's view of the cluster.
struct Round<'a> {
    ledger: &'a Ledger,
    shares: Shares<'a>,
    offers: Vec<Offer<'a>>,
    machine_cores: usize,
    is_crowded: bool,
}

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
        let is_crowded = ready.len() + ledger.epochs().count() > 1;
        let machine_cores = offers.iter().map(|o| o.member.capacity.cores).max().unwrap_or(1);
        let whole = placement::total(offers.iter().map(|offer| &offer.member.capacity));
        let mut chosen: Vec<(JobId, Placing)> = Vec::new();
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
            let Some((id, placing)) = self.next(now, round, lines) else { break };
            take(&mut offers, &placing.seats);
            ready.retain(|&(other, _)| other != id);
            chosen.push((id, placing));
        }
        chosen
    }

    /// With no job waiting, a running one may have what is free.
    fn rest(&mut self, now: Ticks, mut round: Round, lines: &Lines, is_calm: bool) {
        self.blocked.clear();
        self.moves.retain(|_, move_reason| *move_reason == MoveReason::Grow && is_calm);
        if is_calm && now.is_multiple_of(GROWTH_INTERVAL) {
            lines.values().flatten().for_each(|heir| take(&mut round.offers, heir.seats()));
            self.moves =
                round.find_outgrown().map(|id| (id, MoveReason::Grow)).into_iter().collect();
        }
    }

    fn next<'a>(
        &mut self,
        now: Ticks,
        mut round: Round<'a>,
        mut lines: Lines<'a>,
    ) -> Option<(JobId, Placing)> {
        let is_settled = |epoch: &Epoch| now - self.seen[&epoch.id] >= UNDISTURBED;
        let stunted = round.find_stunted(&lines, is_settled);
        self.moves = stunted.map(|id| (id, MoveReason::Grow)).into_iter().collect();

        let mut users: Vec<_> = lines.keys().copied().collect();
        let key = |user: &str| (round.shares[user].standing(), lines[user][0].turn());
        users.sort_by(|a, b| key(a).partial_cmp(&key(b)).expect("standings are finite"));
        let first = |user: &'a str| Some((user, lines[user].iter().find_map(Entry::job)?));
        let firsts: Vec<_> = users.iter().copied().filter_map(first).collect();
        let since = |id: JobId| self.blocked.get(&id).copied().unwrap_or(now);
        self.blocked = firsts.iter().map(|&(_, (id, _))| (id, since(id))).collect();
        let is_overdue = |id| self.blocked.get(&id).is_some_and(|since| now - since >= OVERDUE);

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
            let (victims, seats) = round.find_victims(user, job, is_settled).unwrap_or_default();
            self.moves.extend(victims.into_iter().map(|epoch| (epoch, MoveReason::Share)));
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

    fn note_the_time(&mut self, now: Ticks, ledger: &Ledger) {
        let ends = ledger.predecessors.values().map(|predecessor| predecessor.ended);
        let stamps: BTreeSet<_> = ledger.epochs().map(|epoch| epoch.id).chain(ends).collect();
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
        for ((user, ..), predecessor) in
            ledger.predecessors.iter().filter(|(_, predecessor)| predecessor.is_awaited)
        {
            let ticks = |micros: Stamp| micros / TICK.as_micros() as u64;
            let kept = (ticks(predecessor.ended - predecessor.started) / 10)
                .clamp(SEATS_KEPT.0, SEATS_KEPT.1);
            // The ledger's clock stands still between commands, and a new leader's has only just started.
            // Dates count the time for which the cluster was stopped.
            let [ended, latest] =
                [predecessor.ended, ledger.stamp].map(|at| ledger.calendar.date(at));
            if (now - self.seen[&predecessor.ended]).max(ticks(latest.saturating_sub(ended)))
                <= kept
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

impl Round<'_> {
    fn allowed(&self, user: &str, job: &Job) -> Option<usize> {
        self.is_crowded.then(|| self.shares[user].allowed(job.spec.ranks, self.machine_cores))
    }

    fn place(&self, user: &str, job: &Job, offers: &[Offer]) -> Option<Placing> {
        place(job, offers, self.allowed(user, job))
    }

    fn reserve(&mut self, user: &str, job: &Job) {
        let seats = placement::awaited(job, &self.offers, self.allowed(user, job));
        take(&mut self.offers, &seats);
    }

    /// The epochs whose end would let the job start, and where it would. The youngest go first.
    /// No user is left with less than the job's would then have, so the favour is never returned.
    fn find_victims(
        &self,
        user: &str,
        job: &Job,
        is_settled: impl Fn(&Epoch) -> bool,
    ) -> Option<(Vec<Stamp>, Vec<Seat>)> {
        let (mut shares, mut offers) = (self.shares.clone(), self.offers.clone());
        let mut victims = Vec::new();
        let mut running: Vec<_> = self.running().filter(|(_, epoch)| is_settled(epoch)).collect();
        running.sort_by_key(|(_, epoch)| Reverse(epoch.id));
        for (victim, epoch) in running {
            if victim.claimants().any(|owner| shares[owner].cores <= shares[owner].due) {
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
                let epochs = victims.iter().map(|(_, epoch)| epoch.id).collect();
                return self.is_fair(user, job, &seats, &victims).then_some((epochs, seats));
            }
        }
        None
    }

    fn is_fair(&self, user: &str, job: &Job, seats: &[Seat], victims: &[(&Job, &Epoch)]) -> bool {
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
    fn find_stunted(&self, lines: &Lines, is_settled: impl Fn(&Epoch) -> bool) -> Option<Stamp> {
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

    fn find_outgrown(&self) -> Option<Stamp> {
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
            (4 * cores >= 5 * epoch.cores()).then_some(epoch.id)
        })
    }

    fn running(&self) -> impl Iterator<Item = (&Job, &Epoch)> {
        self.ledger.jobs.values().filter_map(|job| Some((job, job.epoch()?)))
    }
}

/// Whether a fault has stopped it. Every cause is one unless it is excepted here, and a recovery that
/// is then given too little memory is still a recovery.
fn is_displaced(job: &Job) -> bool {
    let mut causes = job.setbacks.iter().rev().map(|setback| setback.cause);
    causes.find(|cause| !matches!(cause, Cause::Shortage { .. })).is_some_and(|c| c != Cause::Moved)
}
