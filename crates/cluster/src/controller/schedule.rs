//! The leader's own work: starting epochs, and keeping up the voters.

use super::ledger::{Boot, Cause, Command, Job, Ledger, NodeId, Report, Seat, Stamp, State};
use super::placement::{Offer, place};
use super::raft::{Raft, Vote};
use super::silence::{DOUBTFUL, DOWN, Silences, TICK, Ticks};
use super::{Beat, Controller, Headway, with_quorum};
use crate::metrics::METRICS;
use crate::{Error, JobId};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

/// A node that is silent for this long loses its vote.
const REPLACED: Ticks = 150;
const UNATTENDED: Ticks = 50;
/// How long a job that names its number of machines waits for them to come up.
const MACHINES_AWAITED: Ticks = 100;
/// Once a job has waited this long for room, no later job passes it.
const PASSED_OVER: Ticks = 600;
/// A job waits for the holders of its checkpoint for as long as it has run, within these bounds.
const HOLDERS_AWAITED: (Ticks, Ticks) = (1200, 18_000);
/// How long a job shuns a machine or a link. Each time that it has gone back doubles this.
const SHUNNED: Ticks = 600;
const LONGEST_BACKOFF: Ticks = 30;
const OUTGROWN_INTERVAL: Ticks = 10;
const EXPIRY_INTERVAL: Ticks = 6000;

/// What the leader has heard in this term. The next leader hears it afresh.
#[derive(Default)]
pub struct Hearsay {
    pub term: Option<Vote>,
    pub silences: Silences,
    leaving: BTreeSet<Boot>,
    round_trips: BTreeMap<Boot, Duration>,
    attended: BTreeMap<JobId, Ticks>,
    /// Since when each job has been queued, by the stamp at which it was.
    queued: BTreeMap<(JobId, Stamp), Ticks>,
    /// When each job that waits for holders is to do without them.
    deadlines: BTreeMap<JobId, Ticks>,
    /// Since when each job has shunned this many machines and links.
    shunning: BTreeMap<(JobId, usize), Ticks>,
    next_expiry: Ticks,
    /// An epoch that could have many more cores than it has, which no other job waits for.
    pub outgrown: Option<Stamp>,
    pub headway: BTreeMap<Stamp, Headway>,
    /// Why each queued job is not running.
    pub waits: BTreeMap<JobId, String>,
}

impl Hearsay {
    pub fn new(term: Option<Vote>) -> Self {
        Self { term, ..Self::default() }
    }

    /// Tells whether the node is newly fit for work.
    pub fn hear(&mut self, beat: &Beat) -> bool {
        let was_fit = self.is_fit(beat.member.boot);
        self.silences.hear(beat);
        self.round_trips.extend(beat.round_trip.map(|time| (beat.member.boot, time)));
        self.leaving.extend(beat.leaving.then_some(beat.member.boot));
        self.headway.extend(beat.epochs.iter().filter_map(|(&id, way)| Some((id, way.clone()?))));
        !was_fit
    }

    /// Tells whether nobody was waiting for the job before.
    pub fn attend(&mut self, job: JobId) -> bool {
        self.attended.insert(job, self.silences.now).is_none()
    }

    pub fn is_leaving(&self, boot: Boot) -> bool {
        self.leaving.contains(&boot)
    }

    fn is_fit(&self, boot: Boot) -> bool {
        self.silences.has_heard(boot) && self.silences.of(boot) < DOUBTFUL && !self.is_leaving(boot)
    }

    fn forget_the_past(&mut self, ledger: &Ledger) {
        let (now, epochs) =
            (self.silences.now, ledger.epochs().map(|e| e.id).collect::<BTreeSet<_>>());
        self.headway.retain(|id, _| epochs.contains(id));
        self.attended.retain(|_, seen| now - *seen < UNATTENDED);
        self.queued
            .retain(|(id, stamp), _| ledger.jobs.get(id).is_some_and(|j| j.changed == *stamp));
        self.deadlines
            .retain(|id, _| ledger.jobs.get(id).is_some_and(|job| !job.setbacks.is_empty()));
        self.shunning
            .retain(|(id, n), _| ledger.jobs.get(id).is_some_and(|j| j.blames.len() == *n));
        self.waits.clear();
    }

    /// The next thing to do. Each command is applied before the next is chosen.
    fn decide(&mut self, ledger: &Ledger) -> Option<Command> {
        self.forget_the_past(ledger);
        if let Some(command) = self.silences.take_down(ledger).or_else(|| self.pardon(ledger)) {
            return Some(command);
        }
        let wanted = |id, job: &Job| job.spec.detached || self.attended.contains_key(id);
        let mut queue = Vec::new();
        for (id, job) in &ledger.jobs {
            match &job.state {
                State::Running(epoch) if !wanted(id, job) && self.silences.now > UNATTENDED => {
                    return Some(Command::Report(*id, epoch.id, Report::Unattended));
                }
                State::Queued if wanted(id, job) => queue.push((*id, job)),
                State::Queued => {
                    _ = self.waits.insert(*id, "paused until a client waits for it".into())
                }
                _ => {}
            }
        }
        queue.sort_by_key(|(_, job)| job.submitted);
        if let Some(command) = self.start_one(ledger, &queue) {
            return Some(command);
        }
        if self.silences.now.is_multiple_of(OUTGROWN_INTERVAL) {
            self.outgrown = queue.is_empty().then(|| self.find_outgrown(ledger)).flatten();
        }
        (self.silences.now >= self.next_expiry).then(|| {
            self.next_expiry = self.silences.now + EXPIRY_INTERVAL;
            Command::Expire
        })
    }

    /// Links heal and machines recover, and only trying them again can tell.
    fn pardon(&mut self, ledger: &Ledger) -> Option<Command> {
        let now = self.silences.now;
        let mut shunning = ledger.jobs.iter().filter(|(_, job)| !job.blames.is_empty());
        let (&id, _) = shunning.find(|&(&id, job)| {
            let since = self.shunning.entry((id, job.blames.len())).or_insert(now);
            now - *since >= SHUNNED << job.pardons.min(16)
        })?;
        Some(Command::Pardon(id))
    }

    fn start_one(&mut self, ledger: &Ledger, queue: &[(JobId, &Job)]) -> Option<Command> {
        if queue.is_empty() {
            return None;
        }
        let offers = self.offers(ledger, None);
        // A new leader has yet to hear from the nodes, and would squeeze jobs onto the first.
        let unheard = ledger.up().any(|member| !self.silences.has_heard(member.boot));
        let mut held_back = unheard && self.silences.now < DOUBTFUL;
        for &(id, job) in queue {
            let waited = self.silences.now
                - *self.queued.entry((id, job.changed)).or_insert(self.silences.now);
            let cause = job.setbacks.last().map(|setback| setback.cause);
            if let Some(Cause::HoldersAway { .. }) = cause {
                let run = (job.changed - job.submitted) / TICK.as_micros() as u64;
                let patience = run.clamp(HOLDERS_AWAITED.0, HOLDERS_AWAITED.1);
                self.deadlines.entry(id).or_insert(self.silences.now + patience);
            }
            let impatient =
                self.deadlines.get(&id).is_some_and(|&deadline| self.silences.now >= deadline);
            let hopeless = cause == Some(Cause::HoldersAway { as_of: Some(ledger.members_stamp) });
            if waited < backoff(job) || (hopeless && !impatient) {
                continue;
            }
            let machines = job.spec.layout.machines.unwrap_or(1).min(job.spec.ranks as usize);
            if machines > offers.len() && job.epochs == 0 {
                let short =
                    format!("{machines} machines were asked for, and {} are up", offers.len());
                if waited < MACHINES_AWAITED {
                    self.waits.insert(id, short);
                    continue;
                } else if machines > ledger.members.len() {
                    return Some(Command::Stop(id, Error::Refused(short)));
                }
            }
            if !held_back && let Some(seats) = place(job, &offers) {
                return Some(Command::Begin { job: id, seats, impatient });
            }
            self.waits.insert(id, "waiting for cores or memory to come free".into());
            held_back |= waited > PASSED_OVER;
        }
        None
    }

    fn find_outgrown(&self, ledger: &Ledger) -> Option<Stamp> {
        let cores = |seats: &[Seat]| seats.iter().map(|seat| seat.share.cores).sum::<usize>();
        ledger.jobs.values().find_map(|job| {
            let epoch =
                job.epoch().filter(|epoch| cores(&epoch.seats) < job.spec.ranks as usize)?;
            let anew = place(job, &self.offers(ledger, Some(epoch.id)))?;
            (4 * cores(&anew) >= 5 * cores(&epoch.seats)).then_some(epoch.id)
        })
    }

    /// What is free, or would be without one epoch.
    fn offers<'a>(&self, ledger: &'a Ledger, without: Option<Stamp>) -> Vec<Offer<'a>> {
        let fit = ledger.up().filter(|member| self.is_fit(member.boot));
        let round_trip = |boot| self.round_trips.get(&boot).copied();
        let offer =
            |member| Offer { member, free: member.capacity, round_trip: round_trip(member.boot) };
        let mut offers: BTreeMap<_, _> = fit.map(|member| (member.boot, offer(member))).collect();
        for seat in
            ledger.epochs().filter(|epoch| Some(epoch.id) != without).flat_map(|epoch| &epoch.seats)
        {
            if let Some(Offer { free, .. }) = offers.get_mut(&seat.boot) {
                free.cores = free.cores.saturating_sub(seat.share.cores);
                free.memory_bytes = free.memory_bytes.saturating_sub(seat.share.memory_bytes);
            }
        }
        offers.into_values().collect()
    }

    /// The voters that there should be, with their addresses.
    fn voters(
        &self,
        ledger: &Ledger,
        current: &BTreeSet<NodeId>,
        count: usize,
    ) -> BTreeSet<NodeId> {
        let lost = |id: &NodeId| match ledger.members.get(id) {
            Some(member) => self.silences.of(member.boot) > REPLACED,
            None => self.silences.now > DOWN,
        };
        let spares = ledger.up().filter(|m| !current.contains(&m.id) && self.is_fit(m.boot));
        let (lost, sound): (Vec<NodeId>, Vec<NodeId>) = current.iter().partition(|id| lost(id));
        sound.into_iter().chain(spares.map(|member| member.id)).chain(lost).take(count).collect()
    }
}

/// The first setback is retried at once.
fn backoff(job: &Job) -> Ticks {
    match job.setbacks.last().map(|setback| setback.cause) {
        None | Some(Cause::Departure | Cause::LostCheckpoint(_)) => 0,
        Some(_) => ((1 << (job.setbacks.len() - 1).min(16)) - 1).min(LONGEST_BACKOFF),
    }
}

impl Controller {
    pub(super) async fn schedule(&self, raft: &Raft) -> Infallible {
        let mut ledger = self.ledger.subscribe();
        let mut ticks = interval(TICK);
        let mut predecessor = None;
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let ticked = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                _ = ledger.changed() => false,
                () = self.news.notified() => false,
            };
            let leader = raft.metrics().borrow_watched().current_leader;
            predecessor = leader.filter(|&id| id != self.log.id()).or(predecessor);
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let command = {
                let ledger = ledger.borrow_and_update();
                let mut hearsay = self.hearsay.lock().unwrap();
                hearsay.silences.now += Ticks::from(ticked);
                hearsay.silences.predecessor = predecessor;
                METRICS.deciding.observe_closure_duration(|| hearsay.decide(&ledger))
            };
            if let Some(command) = command {
                // What was refused, or lost with the lead, is decided again.
                _ = self.commit(command).await;
            }
        }
    }

    pub(super) async fn replace_voters(&self, raft: &Raft) {
        /// How long a new voter may take to copy the ledger.
        const CATCHING_UP: Duration = Duration::from_secs(30);
        if self.voters == 1 {
            return;
        }
        loop {
            sleep(5 * TICK).await;
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let group = raft.metrics().borrow_watched().membership_config.membership().clone();
            let configs = group.get_joint_config();
            let current = configs.last().cloned().unwrap_or_default();
            let (wanted, newcomers) = {
                let ledger = self.ledger.borrow();
                let wanted = self.hearsay.lock().unwrap().voters(&ledger, &current, self.voters);
                let address = |id: &NodeId| (*id, BasicNode::new(&ledger.members[id].address));
                let newcomers: Vec<_> = wanted.difference(&current).map(address).collect();
                (wanted, newcomers)
            };
            if configs.len() > 1 {
                // An earlier leader left a change half done.
                _ = with_quorum(raft.change_membership(current, false)).await;
            } else if wanted != current {
                let learn = |(id, node)| timeout(CATCHING_UP, raft.add_learner(id, node, true));
                let learnt = futures::future::join_all(newcomers.into_iter().map(learn)).await;
                if learnt.iter().all(|learnt| matches!(learnt, Ok(Ok(_)))) {
                    tracing::warn!(event = "replacing_controller");
                    _ = with_quorum(raft.change_membership(wanted, false)).await;
                }
            } else if group.non_write_voter_ids().next().is_some() {
                let leftovers = ChangeMembers::RemoveNodes(group.non_write_voter_ids().collect());
                _ = with_quorum(raft.change_membership(leftovers, false)).await;
            }
        }
    }
}
