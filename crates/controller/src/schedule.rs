//! The leader's own work: starting epochs.

use super::disks::{Disks, Verdict};
use super::experience::{Conditions, Experience};
use super::failure_detector::FailureDetector;
use super::ledger::{
    Boot, Cause, Command, Epoch, Job, Ledger, Member, Report, Setback, Stamp, State,
};
use super::losses::is_timing_an_absence;
use super::placement::{Offer, Placing, awaits_larger, take, total, usual_round_trip};
use super::queue::{MoveReason, Queue, is_small};
use super::raft::{Raft, Vote};
use super::{Beat, Controller, EpochStatus, StoreStatus, searches};
use crate::metrics::METRICS;
use ebbtide_contract::DiskSpace;
use ebbtide_contract::{Crew, Size};
use ebbtide_protocol::timeouts::{
    ABSENCE_NOTED, DOUBTFUL, EXPIRY_INTERVAL, GATHERING, INPUTS_SOUGHT, LONGEST_BACKOFF,
    MACHINES_AWAITED, MEMORY_AWAITED, OVERDUE, PROMPT, RESUMED, SETTLED, SHUNNED, STATE_AWAITED,
    TICK, Ticks, UNATTENDED,
};
use ebbtide_protocol::{Error, JobId, Stage};
use ebbtide_store::Backlog;
use openraft::async_runtime::WatchReceiver;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior, interval};

/// What the leader has heard in this term. The next leader hears it afresh.
#[derive(Default)]
pub struct SoftState {
    pub term: Option<Vote>,
    pub has_shared_disk: bool,
    /// Whether a machine that is silent may know more than the ledger.
    is_unsure: bool,
    pub detector: FailureDetector,
    pub clock: super::clock::Clock,
    leaving: BTreeSet<Boot>,
    /// Those that the operator has named as controllers.
    pub named: BTreeSet<Boot>,
    round_trips: BTreeMap<Boot, Duration>,
    speeds: BTreeMap<Boot, f64>,
    experience: Experience,
    attended: BTreeMap<JobId, Ticks>,
    /// Since when each job has been queued, by the stamp at which it was.
    queued: BTreeMap<(JobId, Stamp), Ticks>,
    /// When each search that waits for the holders of its state is to do without them.
    deadlines: BTreeMap<JobId, Ticks>,
    /// Since when the ranks of each epoch have been running.
    running: BTreeMap<Stamp, Ticks>,
    /// Since when each job has shunned this many machines and links.
    shunning: BTreeMap<(JobId, usize), Ticks>,
    pub disks: Disks,
    pub followers: super::voters::Followers,
    pub intent: Option<super::voters::Intent>,
    last_expiry: Option<Ticks>,
    /// How many machines were up when a job gave up waiting for more. While that lasts, later jobs
    /// do not wait, or each gradient of a calibration would.
    settled_for: Option<usize>,
    store_status: BTreeMap<Boot, StoreStatus>,
    pub queue: Queue,
    turns: searches::Turns,
    upgrades: super::upgrades::Upgrades,
    pub losses: super::losses::Losses,
    pub searches: super::archive::Searches,
    pub epoch_status: BTreeMap<Stamp, EpochStatus>,
    pub efforts: super::efforts::Efforts,
    /// The jobs that wait for machines with more memory.
    pub outsized: BTreeSet<JobId>,
    /// Why each queued job is not running.
    pub waits: BTreeMap<JobId, Cow<'static, str>>,
}

impl SoftState {
    pub fn new(term: Option<Vote>) -> Self {
        Self { term, ..Self::default() }
    }

    /// Tells whether the node is newly fit for work.
    pub fn hear(&mut self, beat: &Beat) -> bool {
        let was_fit = self.is_fit(beat.member.boot);
        self.detector.hear(beat);
        self.clock.hear(beat.member.boot, beat.wall_clock);
        self.round_trips.extend(beat.round_trip.map(|time| (beat.member.boot, time)));
        self.speeds.insert(beat.member.boot, beat.speed);
        self.store_status.insert(beat.member.boot, beat.store_status);
        self.disks.hear(self.detector.now, beat.member.boot, beat.store_status.is_full);
        self.named.extend(beat.is_named.then_some(beat.member.boot));
        self.leaving.extend(beat.leaving.then_some(beat.member.boot));
        self.epoch_status
            .extend(beat.epochs.iter().filter_map(|(&id, way)| Some((id, way.clone()?))));
        if !was_fit && self.is_fit(beat.member.boot) {
            self.queue.arrivals.note(self.detector.now, &beat.member.address);
        }
        !was_fit && !self.is_sick(beat.member.boot)
    }

    /// Tells whether nobody was waiting for the job before.
    pub fn attend(&mut self, job: JobId) -> bool {
        self.attended.insert(job, self.detector.now).is_none()
    }

    pub fn is_leaving(&self, boot: Boot) -> bool {
        self.leaving.contains(&boot)
    }

    /// Whether the node has seen to its chunks' other copies since then.
    pub fn is_tidy(&self, boot: Boot, since: Stamp) -> bool {
        self.store_status.get(&boot).is_some_and(|store_status| store_status.tidy_stamp >= since)
    }

    /// The stamp of the roster since which all the nodes that are up have seen to their chunks' copies.
    pub fn repaired_as_of(&self, ledger: &Ledger) -> Stamp {
        let placed =
            |member: &Member| self.store_status.get(&member.boot).map(|it| it.placed_stamp);
        // A later stamp is of a ledger that has since gone back.
        let each = ledger.up().map(|member| placed(member).filter(|&it| it <= ledger.stamp));
        each.min().flatten().unwrap_or(0)
    }

    /// Has all nodes told of those that are to stop, so that they send them no copies.
    fn announce_leavers(&self, ledger: &Ledger) -> Option<Command> {
        let unannounced = self.leaving.difference(&ledger.notices.leaving);
        let unannounced = BTreeSet::from_iter(unannounced.copied());
        let up = ledger.up().map(|member| member.boot);
        let boots = BTreeSet::from_iter(up.filter(|boot| unannounced.contains(boot)));
        (!boots.is_empty() && !self.has_shared_disk).then_some(Command::Leave(boots))
    }

    pub fn backlog(&self, member: &Member) -> Backlog {
        let store_status =
            self.store_status.get(&member.boot).filter(|_| member.down_since.is_none());
        store_status.map(|store_status| store_status.backlog).unwrap_or_default()
    }

    /// One that has not been heard of has nothing free.
    pub fn disk_of(&self, boot: Boot) -> DiskSpace {
        let scratch = self.store_status.get(&boot).map(|it| it.scratch).unwrap_or_default();
        DiskSpace { free_bytes: scratch.free_bytes, is_in_memory: scratch.is_in_memory }
    }

    pub fn roomiest_disk(&self, ledger: &Ledger) -> u64 {
        let heard = ledger.members.values().filter_map(|m| self.store_status.get(&m.boot));
        heard.map(|status| status.scratch.free_bytes).max().unwrap_or(0)
    }

    pub fn has_sick(&self, ledger: &Ledger) -> bool {
        ledger.up().any(|member| self.is_sick(member.boot))
    }

    /// Whether its node answers, but its disk does not work.
    pub fn is_sick(&self, boot: Boot) -> bool {
        self.store_status.get(&boot).is_some_and(|status| status.scratch.is_failing)
    }

    /// Takes a job off a sick machine, unless it has nowhere to go.
    fn rescue(&self, ledger: &Ledger) -> Option<Command> {
        let (&id, epoch, seat) = ledger.jobs.iter().find_map(|(id, job)| {
            let epoch = job.epoch()?;
            Some((id, epoch, epoch.seats.iter().find(|seat| self.is_sick(seat.boot))?))
        })?;
        let reason = format!("the disk of node {} does not work", seat.address);
        let setback = Setback { reason, cause: Cause::Departure };
        let report = Command::Report(id, epoch.id, Report::Interrupted(setback));
        (!self.offers(ledger).is_empty()).then_some(report)
    }

    pub fn is_fit(&self, boot: Boot) -> bool {
        let is_doubted = self.detector.of(boot) >= DOUBTFUL || self.detector.is_missed(boot);
        self.detector.has_heard(boot)
            && !is_doubted
            && !self.is_leaving(boot)
            && !self.is_sick(boot)
    }

    fn forget_the_past(&mut self, ledger: &Ledger) {
        let (now, epochs) =
            (self.detector.now, ledger.epochs().map(|e| e.id).collect::<BTreeSet<_>>());
        self.efforts.follow(ledger, &self.epoch_status);
        self.epoch_status.retain(|id, _| epochs.contains(id));
        self.experience.forget_the_past(now, |id| epochs.contains(id));
        self.attended.retain(|_, seen| now - *seen < UNATTENDED);
        self.queued
            .retain(|(id, stamp), _| ledger.jobs.get(id).is_some_and(|j| j.changed == *stamp));
        self.running.retain(|id, _| epochs.contains(id));
        self.turns.asked.retain(|id| epochs.contains(id));
        for (&id, _) in self.epoch_status.iter().filter(|(_, it)| it.stage != Stage::Starting) {
            self.running.entry(id).or_insert(now);
        }
        let is_held_up = |job: &Job| {
            let since = job.epoch().and_then(|epoch| self.running.get(&epoch.id));
            !job.setbacks.is_empty() && since.is_none_or(|since| now - since < RESUMED)
        };
        self.deadlines.retain(|id, _| ledger.jobs.get(id).is_some_and(is_held_up));
        self.shunning
            .retain(|(id, n), _| ledger.jobs.get(id).is_some_and(|j| j.blames.len() == *n));
        self.disks.forget_the_past(now, ledger);
        self.waits.clear();
        self.outsized.clear();
    }

    fn speed(&self, boot: Boot) -> f64 {
        self.speeds.get(&boot).copied().unwrap_or(1.0)
    }

    fn learn(&mut self, ledger: &Ledger) {
        for (job, epoch) in ledger.jobs.values().filter_map(|job| Some((job, job.epoch()?))) {
            // It shares its cores with another job.
            let Some(status) = self.epoch_status.get(&epoch.id).filter(|_| epoch.cores() > 0)
            else {
                continue;
            };
            let seats = || epoch.seats.iter();
            let conditions = Conditions {
                crew: seats().fold(Crew::default(), |crew, seat| {
                    crew.with(seat.share.cores, self.speed(seat.boot))
                }),
                round_trip: usual_round_trip(
                    seats().filter_map(|seat| self.round_trips.get(&seat.boot).copied()),
                ),
            };
            self.experience.note(self.detector.now, &job.spec, epoch, status, conditions);
        }
    }

    /// The next things to do. They are applied before any more are chosen.
    pub(super) fn decide(&mut self, ledger: &Ledger) -> Vec<Command> {
        self.learn(ledger);
        self.forget_the_past(ledger);
        let down = self.detector.take_down(ledger, &self.leaving);
        if !down.is_empty() {
            return down;
        }
        let leavers = self.announce_leavers(ledger);
        if let Some(command) =
            leavers.or_else(|| self.rescue(ledger)).or_else(|| self.pardon(ledger))
        {
            return vec![command];
        }
        let upgrades =
            self.upgrades.decide(self.detector.now, ledger, self.has_shared_disk, self.is_unsure);
        if !upgrades.is_empty() {
            return upgrades;
        }
        let wanted = |id, job: &Job| job.spec.detached || self.attended.contains_key(id);
        let mut queue = Vec::new();
        for (id, job) in &ledger.jobs {
            match &job.state {
                State::Running(epoch) if !wanted(id, job) && self.detector.now > UNATTENDED => {
                    return vec![Command::Report(*id, epoch.id, Report::Unattended)];
                }
                State::Queued if wanted(id, job) => queue.push((*id, job)),
                State::Queued => {
                    _ = self.waits.insert(*id, "paused until a client waits for it".into())
                }
                _ => {}
            }
        }
        if let Some(command) = self.expire(ledger) {
            return vec![command];
        }
        let starts = self.start(ledger, &queue);
        let has_waited = |id, job: &Job| {
            self.queued.get(&(id, job.changed)).is_some_and(|at| self.detector.now - at >= SETTLED)
        };
        if starts.is_empty() {
            self.turns.asked.extend(searches::make_way(ledger, has_waited));
        }
        starts
    }

    pub fn move_reason(&self, epoch: Stamp) -> Option<MoveReason> {
        let of_search = self.turns.asked.contains(&epoch).then_some(MoveReason::Share);
        self.queue.moves.get(&epoch).copied().or(of_search)
    }

    /// A short retention needs it more often, and receipts are filed only once it has dated them.
    fn expire(&mut self, ledger: &Ledger) -> Option<Command> {
        let keep_s = if ledger.is_overfull() { Some(0) } else { ledger.shortest_keep_s() };
        let tenth = keep_s.map(|keep_s| Duration::from_secs(keep_s.max(10)) / 10);
        let longest = if is_timing_an_absence(ledger) { ABSENCE_NOTED } else { EXPIRY_INTERVAL };
        let interval = tenth.unwrap_or(longest).min(longest);
        let lived = self.last_expiry.map(|last| TICK * (self.detector.now - last) as u32);
        lived.is_none_or(|lived| lived >= interval).then(|| {
            self.last_expiry = Some(self.detector.now);
            // The retention may have been lifted since.
            let counts = !self.is_unsure || ledger.shortest_keep_s().is_none();
            Command::Expire(lived.filter(|_| counts).unwrap_or_default())
        })
    }

    /// Links heal and machines recover, and only trying them again can tell.
    fn pardon(&mut self, ledger: &Ledger) -> Option<Command> {
        let now = self.detector.now;
        let mut shunning = ledger.jobs.iter().filter(|(_, job)| !job.blames.is_empty());
        let (&id, _) = shunning.find(|&(&id, job)| {
            let since = self.shunning.entry((id, job.blames.len())).or_insert(now);
            now - *since >= SHUNNED << job.pardons.min(16) || self.disks.have_relieved(job, *since)
        })?;
        Some(Command::Pardon(id))
    }

    fn start(&mut self, ledger: &Ledger, queue: &[(JobId, &Job)]) -> Vec<Command> {
        for (_, job) in
            queue.iter().filter(|(id, job)| !self.queued.contains_key(&(*id, job.changed)))
        {
            self.disks.note(self.detector.now, job);
        }
        let offers = self.offers(ledger);
        self.settled_for.take_if(|up| *up != offers.len());
        let full_since = self.disks.all_full_since(&offers);
        let has_sick = self.has_sick(ledger);
        let (mut ready, mut impatient) = (Vec::new(), BTreeSet::new());
        for &(id, job) in queue {
            let waited = self.detector.now
                - *self.queued.entry((id, job.changed)).or_insert(self.detector.now);
            let cause = job.setbacks.last().map(|setback| setback.cause);
            if job.is_search() && matches!(cause, Some(Cause::HoldersAway { .. })) {
                let run = (job.changed - job.submitted) / TICK.as_micros() as u64;
                let patience = run.clamp(STATE_AWAITED.0, STATE_AWAITED.1);
                self.deadlines.entry(id).or_insert(self.detector.now + patience);
            }
            if self.deadlines.get(&id).is_some_and(|&deadline| self.detector.now >= deadline) {
                impatient.insert(id);
            }
            let hopeless = job.is_search()
                && cause == Some(Cause::HoldersAway { as_of: Some(ledger.members_stamp) });
            let has_looked = cause == Some(Cause::InputsAway { as_of: ledger.members_stamp });
            let pause = if has_looked { INPUTS_SOUGHT } else { backoff(job) };
            if waited < pause || (hopeless && !impatient.contains(&id)) {
                continue;
            }
            if !offers.is_empty() && !offers.iter().any(|offer| offer.member.may_run(job)) {
                self.waits.insert(id, "waiting for a machine that has its build".into());
                continue;
            }
            let has_its_memory =
                |it: &Offer| it.member.capacity.memory_bytes >= job.spec.search_bytes();
            if job.is_search() && !offers.is_empty() && !offers.iter().any(has_its_memory) {
                let needed = Size(job.spec.search_bytes());
                self.waits.insert(id, format!("waiting for a machine that has {needed}").into());
                self.outsized.insert(id);
                continue;
            }
            if awaits_larger(job, &offers) {
                self.outsized.insert(id);
                continue;
            }
            match self.disks.judge(self.detector.now, id, job, full_since) {
                Verdict::Try => {}
                Verdict::Wait => {
                    self.waits.insert(id, "waiting for room: every machine's disk is full".into());
                    continue;
                }
                Verdict::GiveUp(reason) => return vec![Command::Stop(id, Error::Full(reason))],
            }
            let machines = job.spec.layout.machines.unwrap_or(0).min(job.spec.ranks as usize);
            if machines > offers.len() && job.epochs == 0 && !job.is_search() {
                if waited < MACHINES_AWAITED && self.settled_for.is_none() {
                    let short =
                        format!("{machines} machines were asked for, and {} are up", offers.len());
                    self.waits.insert(id, short.into());
                    continue;
                }
                self.settled_for = Some(offers.len());
            }
            let wait = match (offers.is_empty(), has_sick) {
                (true, true) => "waiting for a machine whose disk works",
                (true, false) => "waiting for a machine, since none that runs jobs is in service",
                (false, _) => "waiting for cores or memory to come free",
            };
            self.waits.insert(id, wait.into());
            ready.push((id, job));
        }
        let searches = Vec::from_iter(ready.extract_if(.., |(_, job)| job.is_search()));
        let now = self.detector.now;
        let has_waited = |id, job: &Job| now - self.queued[&(id, job.changed)] >= PROMPT;
        let mut overdue = searches.clone();
        overdue.retain(|&(id, job)| now - self.queued[&(id, job.changed)] >= OVERDUE);
        let is_settled =
            |epoch: &Epoch| self.running.get(&epoch.id).is_some_and(|at| now - at >= SETTLED);
        if !searches.is_empty()
            && let mut unheld = self.queue.unheld(&offers)
            && let mut starts =
                self.turns.start(now, ledger, searches, &mut unheld, has_waited, is_settled)
            && !starts.is_empty()
        {
            for start in &mut starts {
                if let Command::Begin { job, impatient: is_impatient, .. } = start {
                    *is_impatient = impatient.contains(job);
                }
            }
            return starts;
        }
        // A new leader has yet to hear from the nodes, and would squeeze jobs onto the first. That
        // does a small one no harm, while a node that has died would keep it waiting. After a loss
        // in a large cluster, a job might be given nodes that are lost too.
        let is_in_doubt =
            |boot| self.detector.is_awaited(boot) || self.detector.is_unaccounted_for(boot);
        if ledger.up().any(|member| is_in_doubt(member.boot)) {
            let has_most = self.detector.now >= GATHERING
                && 2 * offers.len() > ledger.up().filter(|it| it.runs_jobs()).count();
            ready
                .retain(|(_, job)| has_most && is_small(job) && job.spec.layout.machines.is_none());
            if ready.is_empty() {
                return Vec::new();
            }
        }
        let chosen = self.queue.choose(self.detector.now, ledger, ready, &overdue, offers);
        for &id in &self.queue.kept_out {
            let held = "waiting briefly, while the free machines are held for a job ahead of it";
            self.waits.insert(id, held.into());
        }
        let begin = |(job, Placing { seats, is_shrunk })| Command::Begin {
            job,
            seats,
            impatient: impatient.contains(&job),
            is_shrunk: is_shrunk || has_sick || self.misses_a_machine(ledger, &ledger.jobs[&job]),
        };
        chosen.into_iter().map(begin).collect()
    }

    /// Whether a job that starts again does so without a machine that it may have later. Its lead
    /// could not tell, since the machine may be back by the time that the job is planned.
    fn misses_a_machine(&self, ledger: &Ledger, job: &Job) -> bool {
        let is_displaced = job.shortages().count() < job.setbacks.len();
        let has_run = is_displaced || job.has_checkpoints();
        let is_missed = |member: &Member| match member.down_since {
            // A shared folder's nodes never come back, so only a job that has had them hopes for their like.
            Some(_) => has_run || !self.has_shared_disk,
            // A drain may be for good, so it holds up only a job that the others are too small for.
            None if ledger.is_drained(member) => {
                let others = ledger.up().filter(|member| !ledger.is_drained(member));
                let bytes = total(others.map(|member| &member.capacity)).1;
                let may_suffice = |least| (1..=bytes).contains(&least);
                is_displaced || (has_run && !job.shortages().all(may_suffice))
            }
            None => !self.is_fit(member.boot),
        };
        job.epochs > 0 && ledger.workforce().any(is_missed)
    }

    /// What is free, in the order of the machines' boots.
    fn offers<'a>(&self, ledger: &'a Ledger) -> Vec<Offer<'a>> {
        let fit = ledger.up().filter(|member| {
            member.runs_jobs() && self.is_fit(member.boot) && !ledger.is_drained(member)
        });
        let offer = |member: &'a Member| Offer {
            member,
            free: member.capacity,
            round_trip: self.round_trips.get(&member.boot).copied(),
            speed: self.speed(member.boot),
            run_times: self.experience.run_times.clone(),
            is_full: self.disks.is_full(member.boot),
        };
        let mut offers: Vec<_> = fit.map(offer).collect();
        offers.sort_by_key(|offer| offer.member.boot);
        ledger.epochs().for_each(|epoch| take(&mut offers, &epoch.seats));
        offers
    }
}

/// The first setback is retried at once.
fn backoff(job: &Job) -> Ticks {
    let kills = job.setbacks.iter().filter(|it| matches!(it.cause, Cause::OutOfMemory(_))).count();
    match job.setbacks.last().map(|setback| setback.cause) {
        // Each such kill has starved its whole machine, and may have hit other processes first.
        Some(Cause::OutOfMemory(_)) if kills >= 3 => {
            (MEMORY_AWAITED.0 << (kills - 3).min(16)).min(MEMORY_AWAITED.1)
        }
        None
        | Some(
            Cause::Departure
            | Cause::Moved
            | Cause::Redealt
            | Cause::Outgrown
            | Cause::LostCheckpoint(_)
            | Cause::HoldersBack
            | Cause::Upgrade,
        ) => 0,
        Some(_) => ((1 << (job.setbacks.len() - 1).min(16)) - 1).min(LONGEST_BACKOFF),
    }
}

impl Controller {
    pub(super) async fn schedule(&self, raft: &Raft) -> Infallible {
        let mut ledger = self.ledger.subscribe();
        let mut ticks = interval(TICK);
        let (mut elections, mut predecessor) = (raft.server_metrics(), None);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_leader = elections.borrow_watched().state.is_leader();
            let ticked = tokio::select! {
                biased;
                _ = ticks.tick(), if is_leader => true,
                // Once Raft has stopped this fails at once, and the loop would never yield.
                Ok(()) = elections.changed() => false,
                _ = ledger.changed() => false,
                () = self.news.notified() => false,
            };
            let leader = elections.borrow_watched().current_leader;
            predecessor = leader.filter(|&id| id != self.log.id()).or(predecessor);
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let is_unsure = self.check_sure().is_err();
            let commands = {
                let ledger = ledger.borrow_and_update();
                // How long a jump of the date has lasted is known only by looking.
                self.time(&ledger);
                let mut soft_state = self.soft_state.lock().unwrap();
                soft_state.detector.began.get_or_insert_with(Instant::now);
                soft_state.detector.now += Ticks::from(ticked);
                soft_state.detector.predecessor = predecessor;
                soft_state.detector.needs_opinions = self.voters > 1;
                soft_state.is_unsure = is_unsure;
                soft_state.has_shared_disk = self.node.has_shared_disk();
                METRICS.deciding.observe_closure_duration(|| soft_state.decide(&ledger))
            };
            // What was refused, or lost with the lead, is decided again.
            futures::future::join_all(commands.into_iter().map(|command| self.commit(command)))
                .await;
        }
    }
}
