//! Holding machines for a job that does not fit yet.
//!
//! They are held only while all that is in the job's way is about to leave, so no hold is long.
//! Until then other jobs may pass it, and those give their machines back once it lacks no others.

use super::round::{Ousting, Round, Victim, Way};
use super::{Entry, Lines, MOST_ATTEMPTS, MoveReason, Queue, is_displaced};
use crate::ledger::{Epoch, Job, Stamp};
use crate::placement::{Placing, has_room};
use ebbtide_protocol::JobId;
use ebbtide_protocol::timeouts::{
    MOVE_AWAITED, OVERDUE, PROMPT, SETTLED, TICK, Ticks, UNDISTURBED,
};

/// Bounds the work of one decision, and the jobs that are disturbed at once.
const MOST_HOLDS: usize = 8;
/// A job that so many faults have stopped with no progress may well not last this time either.
const SETBACKS_TRUSTED: usize = 3;

/// How a job came to run. The default is for one that an earlier leader started.
#[derive(Clone, Copy, Default)]
pub struct Start {
    /// When it became its user's first. A recovery does not change that.
    fronted: Option<Ticks>,
    is_recovery: bool,
    /// One for which room was made has passed nobody, or jobs would oust one another in a ring.
    was_held: bool,
}

/// A job keeps the seats that it was promised. Were they chosen anew whenever a victim had left,
/// the victim could start again in its own, and be asked to leave once more.
#[derive(Clone)]
pub struct Hold {
    job: JobId,
    /// When the job came to the queue.
    queued: Stamp,
    pub placing: Placing,
    victims: Vec<(JobId, Stamp, Way)>,
    is_swap: bool,
}

type Waiting<'a> = (&'a str, (JobId, &'a Job));

impl Queue {
    /// Starts a job that may wait no longer, or else has room made for as many of them as can have
    /// it. `users` are in the order of their standing.
    pub(super) fn serve_the_pressing<'a>(
        &mut self,
        now: Ticks,
        round: &mut Round<'a>,
        lines: &Lines<'a>,
        users: &[&'a str],
    ) -> Option<(JobId, Placing)> {
        let pressing = self.pressing(now, round, lines, users);
        if let Some(start) = self.keep_promises(now, round, lines) {
            return Some(start);
        }
        for (user, (id, job)) in pressing {
            let has_a_claim = is_displaced(job)
                || self.is_held(id)
                || self.urgent.contains(&id)
                || (self.has_waited(now, id, OVERDUE) && round.shares[user].is_owed());
            if let Some(placing) = round.place(user, job, &round.offers) {
                match has_a_claim {
                    true => return Some((id, placing)),
                    false => continue,
                }
            }
            if self.held.len() == MOST_HOLDS || self.is_held(id) || self.is_resting(now, id) {
                continue;
            }
            let Some(ousting) = self.find_victims(now, round, user, id, job) else { continue };
            if !has_a_claim && !self.has_waited(now, id, OVERDUE) {
                // While short jobs come and go, its turn may come with no swap.
                let is_calm = round.running().all(|(_, it)| self.has_run(now, it, SETTLED));
                if ousting.is_swap && !is_calm {
                    continue;
                }
                self.urgent.insert(id);
            }
            self.hold(now, round, id, job, ousting);
        }
        None
    }

    /// Starts a job whose seats have come free, or else renews the holds that can still be kept.
    fn keep_promises<'a>(
        &mut self,
        now: Ticks,
        round: &mut Round<'a>,
        lines: &Lines<'a>,
    ) -> Option<(JobId, Placing)> {
        let mut holds = std::mem::take(&mut self.held).into_iter();
        while let Some(hold) = holds.next() {
            let Hold { job: id, queued, placing, victims, is_swap } = hold.clone();
            let mut ready = lines.values().flatten().filter_map(Entry::job);
            let Some((_, job)) = ready.find(|it| it.0 == id && it.1.changed == queued) else {
                continue;
            };
            if has_room(&round.offers, &placing.seats) {
                self.held.extend([hold].into_iter().chain(holds));
                return Some((id, placing));
            }
            let victims = victims.into_iter().filter_map(|(id, epoch, way)| {
                let job = round.ledger.jobs.get(&id)?;
                let epoch = job.epoch().filter(|it| it.id == epoch)?;
                (!self.is_slow_to_leave(now, epoch.id)).then_some(Victim { id, job, epoch, way })
            });
            let ousting = Ousting { victims: victims.collect(), placing, is_swap };
            if round.would_give_room(&ousting) {
                self.hold(now, round, id, job, ousting);
            }
        }
        None
    }

    fn hold(&mut self, now: Ticks, round: &mut Round, id: JobId, job: &Job, ousting: Ousting) {
        // A job that has passed is counted on at once, but is first given the time to end by itself.
        if ousting.victims.iter().all(|victim| self.has_run(now, victim.epoch, SETTLED)) {
            self.ask_to_leave(now, id, job, &ousting);
        }
        round.promise(job, &ousting);
        let Ousting { victims, placing, is_swap } = ousting;
        let victims = victims.iter().map(|it| (it.id, it.epoch.id, it.way)).collect();
        self.held.push(Hold { job: id, queued: job.changed, placing, victims, is_swap });
    }

    pub(super) fn is_held(&self, id: JobId) -> bool {
        self.held.iter().any(|hold| hold.job == id)
    }

    /// However good the standing of those who keep coming, a user who is owed cores gets them. Next
    /// come the jobs that a fault has stopped, which had their turn already.
    fn pressing<'a>(
        &mut self,
        now: Ticks,
        round: &Round<'a>,
        lines: &Lines<'a>,
        users: &[&'a str],
    ) -> Vec<Waiting<'a>> {
        let jobs =
            |user: &'a str| lines[user].iter().filter_map(Entry::job).map(move |j| (user, j));
        let mut firsts = Vec::from_iter(users.iter().filter_map(|user| jobs(user).next()));
        firsts.retain(|&(_, (id, _))| !self.is_resting(now, id));
        let since = |id: JobId| self.blocked.get(&id).copied().unwrap_or(now);
        self.blocked = firsts.iter().map(|&(_, (id, _))| (id, since(id))).collect();
        self.blocked.keys().for_each(|&id| _ = self.fronted.entry(id).or_insert(now));
        self.urgent.retain(|id| self.blocked.contains_key(id));

        let is_overdue = |id| self.has_waited(now, id, OVERDUE) || self.urgent.contains(&id);
        let (mut owed, mut rest): (Vec<_>, Vec<_>) = firsts
            .into_iter()
            .partition(|&(user, (id, _))| is_overdue(id) && round.shares[user].is_owed());
        owed.sort_by_key(|(_, (id, job))| (self.blocked[id], job.turn));
        // A user who has nothing is not kept waiting by those who have more than their due.
        rest.retain(|&(user, (id, _))| {
            is_overdue(id) || (round.shares[user].cores == 0.0 && self.has_waited(now, id, PROMPT))
        });
        let all = users.iter().flat_map(|user| jobs(user));
        let mut displaced = Vec::from_iter(all.filter(|(_, (_, job))| is_displaced(job)));
        displaced.sort_by_key(|(_, (_, job))| job.turn);
        [owed, displaced, rest]
            .into_iter()
            .flat_map(|it| it.into_iter().take(MOST_ATTEMPTS))
            .collect()
    }

    fn find_victims<'a>(
        &self,
        now: Ticks,
        round: &Round<'a>,
        user: &str,
        id: JobId,
        job: &Job,
    ) -> Option<Ousting<'a>> {
        let (share, fronted) = (round.shares[user], self.fronted.get(&id).copied().unwrap_or(now));
        let is_overdue = self.has_waited(now, id, OVERDUE);
        let is_needy = share.cores == 0.0 && self.has_waited(now, id, PROMPT);
        let has_passed = |other: JobId, victim: &Job, epoch: &Epoch| {
            let start = self.started.get(&other).copied().unwrap_or_default();
            let is_junior = match start.fronted {
                _ if start.was_held || victim.is_search() => false,
                _ if start.is_recovery && is_displaced(job) => victim.turn > job.turn,
                Some(since) => is_displaced(job) || (since, victim.turn) > (fronted, job.turn),
                // All that the ledger tells is that it came later, and began while the job waited.
                None => victim.turn > job.turn && epoch.id > job.changed,
            };
            is_junior
                && match is_displaced(job) {
                    // One that had only just begun when the fault came has little to lose.
                    true => epoch.id + SETTLED * TICK.as_micros() as u64 > job.changed,
                    false => is_overdue && (share.is_owed() || victim.claimants().eq([user])),
                }
        };
        round.find_victims(user, job, |other, victim, epoch| {
            let spared = if is_needy || victim.is_search() { SETTLED } else { UNDISTURBED };
            if self.is_slow_to_leave(now, epoch.id) {
                Way::Stays
            } else if has_passed(other, victim, epoch) {
                Way::HasPassed
            } else if !(is_overdue || is_needy) || !self.has_run(now, epoch, spared) {
                Way::Stays
            } else if victim.is_search() {
                Way::IsASearch
            } else if share.is_owed() {
                Way::MayLose
            } else {
                Way::Stays
            }
        })
    }

    fn ask_to_leave(&mut self, now: Ticks, id: JobId, job: &Job, ousting: &Ousting) {
        // Its rests grow too, or one that cannot run would stop others every two minutes for good.
        let mut takes_a_turn = is_doubted(job) && !ousting.victims.is_empty();
        for victim in &ousting.victims {
            if victim.way == Way::IsASearch || (ousting.is_swap && victim.way == Way::MayLose) {
                self.rests.entry(victim.id).or_default().begin(now);
                takes_a_turn = true;
            }
            self.moves.insert(victim.epoch.id, MoveReason::Share);
        }
        if let Some(rest) = self.rests.get_mut(&id).filter(|_| takes_a_turn) {
            rest.take_turn_back();
        }
    }

    pub(super) fn note_start(&mut self, now: Ticks, id: JobId, job: &Job) {
        let (was_held, is_recovery) = (self.is_held(id), is_displaced(job));
        let since = self.fronted.remove(&id).unwrap_or(now);
        let fronted = match (was_held, is_recovery) {
            (true, _) => Some(0),
            (_, true) => self.started.get(&id).and_then(|earlier| earlier.fronted),
            _ => Some(since),
        };
        self.started.insert(id, Start { fronted, is_recovery, was_held });
        if is_doubted(job) {
            self.rests.entry(id).or_default().begin(now);
        }
    }

    /// One that has been slow to leave stays asked for as long as jobs wait.
    pub(super) fn note_who_is_asked(&mut self, now: Ticks) {
        let slow = self.asked.keys().filter(|&&epoch| self.is_slow_to_leave(now, epoch));
        let slow = Vec::from_iter(slow.filter(|_| !self.places.is_empty()).copied());
        self.moves.extend(slow.into_iter().map(|epoch| (epoch, MoveReason::Share)));
        let asked = self.moves.iter().filter(|(_, reason)| **reason == MoveReason::Share);
        self.asked = asked.map(|(&id, _)| (id, *self.asked.get(&id).unwrap_or(&now))).collect();
    }

    fn is_slow_to_leave(&self, now: Ticks, epoch: Stamp) -> bool {
        self.asked.get(&epoch).is_some_and(|since| now - since >= MOVE_AWAITED)
    }
}

fn is_doubted(job: &Job) -> bool {
    is_displaced(job) && job.setbacks.len() >= SETBACKS_TRUSTED
}
