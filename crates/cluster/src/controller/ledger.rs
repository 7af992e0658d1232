//! The facts that the controllers agree on, and the commands that change them.
//!
//! Applying a command reads no clock and draws no random number, so every controller that applies
//! the same log holds the same ledger.

mod accounts;
mod admission;
mod calendar;
mod results;

pub use accounts::Notices;
pub use admission::{Predecessor, Prospect};
pub use results::{EXPIRY_INTERVAL, Filing, Page};

use super::telemetry::seconds;
use crate::worker::Reached;
use crate::{Allowance, Attempt, Capacity, Change, Error, JobId, Result, Spec, Spent, Upload};
use ebbtide_runtime::{Boundary, Progress};
use ebbtide_store::{Blob, Fate, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Microseconds for which the cluster has had a leader, nudged forward so that it grows with every
/// command. Ages are differences of stamps, so no wall clock can hurry a deletion. Epochs and leases
/// are stamps too. They count from the date on which the ledger began, so none is ever used twice,
/// even by a lone controller that has lost its disk.
pub type Stamp = u64;
/// Kept with a node's Raft log: a node that loses its log is a new node.
pub type NodeId = u64;
/// Drawn whenever a node starts.
pub type Boot = u64;

/// The serial of an epoch's result. Its checkpoints count up from 1.
pub const RESULT_SERIAL: u64 = u64::MAX;
pub const DURABLE_COPIES: usize = 3;
/// The newest, and one to fall back to.
const LATEST_KEPT: usize = 2;
/// Older ones of the first pass, from which a resumed reverse pass recomputes.
const ANCHORS_KEPT: usize = 30;

/// Reserves the archive's pages. No user can have this name.
const ARCHIVIST: &str = "";

/// Bounds each of a job's lists of past events.
const REMEMBERED: usize = 64;
const ATTEMPTS_KEPT: usize = 16;

const UPLOADS_KEPT: Duration = Duration::from_secs(3600);
const ABSENT_MEMBERS_KEPT: Duration = Duration::from_secs(24 * 3600);
const STOPPED_JOBS_KEPT: Duration = Duration::from_secs(7 * 24 * 3600);
const PREDECESSORS_KEPT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub stamp: Stamp,
    pub members: BTreeMap<NodeId, Member>,
    pub notices: Notices,
    /// When `members` or `notices` last changed.
    pub members_stamp: Stamp,
    /// When members went down: by stamp, and by the time that retention counts.
    absences: BTreeMap<Stamp, Duration>,
    /// The jobs that have no result.
    pub jobs: BTreeMap<JobId, Job>,
    /// The latest results.
    pub saved: BTreeMap<JobId, Receipt>,
    pub results: results::Results,
    #[serde(rename = "legacies")]
    pub predecessors: BTreeMap<admission::Line, Predecessor>,
    /// The latest numbered submissions, each by a hash, with the job that it gave and when, by
    /// the time that retention counts.
    requests: VecDeque<(u64, JobId, Duration)>,
    /// The latest numbered changes and cancellations, each by a hash.
    done: VecDeque<u64>,
    pins: BTreeMap<Hash, Pin>,
    accounts: BTreeMap<String, accounts::Account>,
    /// Everyone's, but for what their own says.
    allowance: Allowance,
    #[serde(default)]
    pub calendar: calendar::Calendar,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub boot: Boot,
    pub address: String,
    pub capacity: Capacity,
    pub down_since: Option<Stamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub spec: Spec,
    identity: Hash,
    pub owners: Owners,
    pub submitted: Stamp,
    /// Its place among its owner's jobs: when it was submitted, or the first of its line.
    pub turn: Stamp,
    /// When its first epoch began.
    pub started: Option<Stamp>,
    /// When it was last submitted or stopped running.
    pub changed: Stamp,
    pub state: State,
    /// The epochs that it has begun.
    pub epochs: u32,
    /// The latest of them, since it was last submitted afresh.
    pub attempts: Vec<Attempt>,
    /// Oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// What has interrupted it since its last checkpoint.
    pub setbacks: Vec<Setback>,
    /// Pairs of nodes that it should not use together, as accuser and accused.
    pub blames: Vec<(Boot, Boot)>,
    /// How often its blames have lapsed.
    pub pardons: u32,
    /// The machines of its latest epoch, or of the job that it follows, by seat.
    pub seated: Vec<Boot>,
}

/// A job stays in so many series besides its latest, so that one user's claim has a bounded size.
const EARLIER_SERIES: usize = 100;

/// By user.
pub type Owners = BTreeMap<String, Claim>;

/// One user's interest in a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The series that it was last submitted in.
    pub series: Option<String>,
    /// Those before that, oldest first. Calibrations from one start share their first gradient.
    #[serde(default)]
    earlier_series: Vec<String>,
    /// The user has cancelled the job, which may go on for others.
    pub is_withdrawn: bool,
    /// When the user last submitted it, or it was saved.
    asked: Stamp,
    /// The same by the time that retention counts, which is known at the next expiry.
    kept_from: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum State {
    Queued,
    Running(Epoch),
    Failed(Error),
}

/// One attempt at a job, on fixed machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Epoch {
    pub id: Stamp,
    /// The first is the lead, which drives the others.
    pub seats: Vec<Seat>,
    /// The job's checkpoints when it began, which its ranks may read at any time.
    pub resume: Vec<Checkpoint>,
    /// Whether a checkpoint whose holders are away counts as lost.
    pub impatient: bool,
    /// Whether it has less than an idle cluster would give it.
    pub is_shrunk: bool,
    is_planned: bool,
    last_serial: u64,
}

/// The part of a machine that an epoch holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    pub boot: Boot,
    pub address: String,
    pub share: Capacity,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Lists every rank's blobs. The moving parts are in its group.
    pub manifest: Blob,
    /// The fixed parts, which an epoch's checkpoints of one stage share.
    pub fixed: Group,
    pub reached: Reached,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setback {
    pub reason: String,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[derive(strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// A node went away, or asked to.
    Departure,
    /// A worker died or hung, and its node did not.
    Crash,
    /// One node cannot reach another, or is held up by it. A node may blame itself.
    Blame { by: Boot, on: Boot },
    /// This node has no room on its disk.
    Full(Boot),
    /// No whole copy of the checkpoint was found.
    LostCheckpoint(Boundary),
    /// The machines have too little memory free. The job needs this much, or 0 if that is not known.
    Shortage { least_bytes: u64 },
    /// The nodes that hold its inputs or its checkpoint are out of reach. If they are known to be
    /// down, there is no use in trying again before the members change from how they were `as_of`.
    HoldersAway { as_of: Option<Stamp> },
    /// Another build of Ebbtide wrote the checkpoints, so the job starts again without them.
    Upgrade,
    /// The system killed a worker for lack of memory, on this node if that is known.
    OutOfMemory(Option<Boot>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    identity: Hash,
    /// When it last changed, or came from the archive.
    touched: Stamp,
    pub owners: Owners,
    /// Those who cancelled the job while it went on for others.
    pub withdrawn: BTreeSet<String>,
    pub result: Blob,
    pub misfit: f64,
    pub submitted: Stamp,
    pub started: Stamp,
    pub ended: Stamp,
    pub ranks: u32,
    pub cores: usize,
    pub steps: u64,
    pub machines: usize,
    pub recoveries: u32,
    pub resumed_from: Option<Progress>,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pin {
    group: Group,
    used: Stamp,
    /// The reservations that no submission has followed yet.
    awaited: u32,
    /// Who reserved it, and its length, until a job has used it.
    loose: Option<(String, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Command {
    Join(Member),
    Down(Boot),
    /// Keeps uploads for a while, whether or not their bytes have come yet.
    Pin(String, Vec<Upload>),
    /// The same for a page of the archive.
    PinPage(Upload),
    /// The blobs are those that the submitting node found whole.
    Submit {
        user: String,
        spec: Box<Spec>,
        blobs: Vec<Blob>,
        /// The page of the archive in which the leader did not find the job.
        searched: Option<(JobId, Blob)>,
    },
    /// These two are carried out once for each request number.
    Cancel(String, JobId, Option<u64>),
    Change(String, Change, Option<u64>),
    /// Brings receipts back from this page, unless it has been replaced.
    Recall(Blob, Page),
    /// Replaces a page by one that has these receipts, or lacks them, as they were at these stamps.
    File {
        page: u8,
        old: Option<Blob>,
        new: Blob,
        filed: Vec<(JobId, Stamp)>,
    },
    /// Fails a job that no epoch could, for want of machines.
    Stop(JobId, Error),
    Begin {
        job: JobId,
        seats: Vec<Seat>,
        impatient: bool,
        is_shrunk: bool,
    },
    /// Refused unless the epoch is the job's current one. This is the fence.
    Report(JobId, Stamp, Report),
    /// Lets a job try again the machines and links that it has shunned.
    Pardon(JobId),
    /// Tells how long the leader has lived since its last one.
    Expire(Duration),
    /// From now on, the date is this many microseconds ahead of the stamp.
    Date(i64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// The memory that each seat needs, now that the job has been planned.
    Planned(Vec<u64>),
    /// With the time that the epoch took to get there.
    Checkpoint(Checkpoint, Spent),
    /// The disks are full: all checkpoints but the newest may go.
    Shed,
    Saved {
        result: Blob,
        steps: u64,
        misfit: f64,
        spent: Spent,
    },
    Failed(Error),
    Interrupted(Setback),
    /// No client waits for the job, and it was not meant to outlive them.
    Unattended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Applied {
    Done,
    Submitted(JobId),
}

impl Claim {
    fn new(series: Option<String>, now: Stamp) -> Self {
        let earlier_series = Vec::new();
        Self { series, earlier_series, is_withdrawn: false, asked: now, kept_from: None }
    }

    /// Takes the place of a user's former claim, and stays in its series.
    fn after(mut self, former: Option<&Self>) -> Self {
        let others = former.into_iter().flat_map(Self::all_series);
        let mut others =
            Vec::from_iter(others.filter(|&s| self.series.as_ref() != Some(s)).cloned());
        self.earlier_series = others.split_off(others.len().saturating_sub(EARLIER_SERIES));
        self
    }

    pub fn all_series(&self) -> impl Iterator<Item = &String> {
        self.earlier_series.iter().chain(&self.series)
    }
}

impl Epoch {
    pub fn cores(&self) -> usize {
        self.seats.iter().map(|seat| seat.share.cores).sum()
    }

    pub fn resumed_from(&self) -> Option<Progress> {
        self.resume.last().map(|checkpoint| checkpoint.reached.progress)
    }
}

impl Job {
    pub fn epoch(&self) -> Option<&Epoch> {
        match &self.state {
            State::Running(epoch) => Some(epoch),
            _ => None,
        }
    }

    pub fn is_live(&self) -> bool {
        !matches!(self.state, State::Failed(_))
    }

    /// The owners who still want it.
    pub fn claimants(&self) -> impl Iterator<Item = &str> {
        self.owners.iter().filter(|(_, claim)| !claim.is_withdrawn).map(|(user, _)| &**user)
    }

    fn keep(&mut self, checkpoint: Checkpoint) {
        let (kept, count) = (&mut self.checkpoints, |c: &Checkpoint| c.reached.boundary);
        if kept.last().is_none_or(|last| count(last) < count(&checkpoint)) {
            self.setbacks.clear();
        }
        kept.retain(|older| count(older) < count(&checkpoint));
        kept.push(checkpoint);
        let latest = kept.split_off(kept.len().saturating_sub(LATEST_KEPT));
        kept.retain(|older| !count(older).is_reverse());
        if kept.len() > ANCHORS_KEPT {
            // The one that leaves the least gap.
            let step = |i: Option<usize>| i.map_or(0, |i| count(&kept[i]).0);
            let gap = |&i: &usize| step(Some(i + 1)) - step(i.checked_sub(1));
            kept.remove((0..kept.len() - 1).min_by_key(gap).unwrap_or(0));
        }
        kept.extend(latest);
    }

    /// Gives the machines that remain their old seats, and so the ranks whose payloads they have kept.
    fn reseat(&mut self, seats: &mut [Seat]) {
        let kind = |seat: &Seat| (seat.share.cores, seat.share.vectors);
        for (old, boot) in self.seated.iter().enumerate().take(seats.len()) {
            let new = seats.iter().position(|seat| seat.boot == *boot);
            if let Some(new) = new.filter(|&new| kind(&seats[new]) == kind(&seats[old])) {
                seats.swap(old, new);
            }
        }
        self.seated = seats.iter().map(|seat| seat.boot).collect();
    }

    fn stop(&mut self, state: State, now: Stamp) {
        if let State::Failed(Error::Job(ebbtide_runtime::Error::Model(_))) = state {
            self.checkpoints.clear();
        }
        self.end_attempt(now);
        (self.state, self.changed) = (state, now);
    }

    fn begin_attempt(&mut self, epoch: Epoch) {
        self.attempts.push(Attempt {
            began: seconds(0, epoch.id),
            ended: None,
            machines: epoch.seats.len(),
            resumed_from: epoch.resumed_from(),
            interruption: None,
            spent: None,
        });
        keep_last(&mut self.attempts, ATTEMPTS_KEPT);
        self.state = State::Running(epoch);
    }

    /// Gives the attempt, if one was under way.
    fn end_attempt(&mut self, now: Stamp) -> Option<&mut Attempt> {
        let attempt = self.attempts.last_mut().filter(|attempt| attempt.ended.is_none())?;
        attempt.ended = Some(seconds(0, now));
        Some(attempt)
    }

    fn interrupt(&mut self, setback: Setback, now: Stamp) {
        /// A worker that dies this often with no progress will never get through.
        const MOST_CRASHES: usize = 20;
        /// Each such kill has starved its whole machine, and may have hit other processes first.
        const MOST_KILLS: usize = 3;
        match setback.cause {
            Cause::Blame { by, on } => self.blames.push((by, on)),
            Cause::Full(boot) | Cause::OutOfMemory(Some(boot)) => self.blames.push((boot, boot)),
            Cause::LostCheckpoint(at) => self.checkpoints.retain(|c| c.reached.boundary != at),
            Cause::Upgrade => self.checkpoints.clear(),
            _ => {}
        }
        let crashes = self.setbacks.iter().filter(|earlier| earlier.cause == Cause::Crash).count();
        let is_kill = |setback: &&Setback| matches!(setback.cause, Cause::OutOfMemory(_));
        let kills = self.setbacks.iter().filter(is_kill).count();
        let state = if setback.cause == Cause::Crash && crashes + 1 >= MOST_CRASHES {
            let reason = format!("gave up after {MOST_CRASHES} attempts: {}", setback.reason);
            State::Failed(Error::Unavailable(reason))
        } else if is_kill(&&setback) && kills + 1 >= MOST_KILLS {
            State::Failed(Error::Refused(format!(
                "gave up after {MOST_KILLS} attempts: {}; free some, or give the job a smaller \
                 `--memory`",
                setback.reason
            )))
        } else {
            State::Queued
        };
        if let Some(attempt) = self.end_attempt(now) {
            attempt.interruption = Some(setback.reason.clone());
        }
        self.setbacks.push(setback);
        keep_last(&mut self.setbacks, REMEMBERED);
        keep_last(&mut self.blames, REMEMBERED);
        self.stop(state, now);
    }
}

impl Ledger {
    pub fn apply(&mut self, proposed: Stamp, command: Command) -> Result<Applied> {
        self.stamp = proposed.max(self.stamp + 1);
        let now = self.stamp;
        match command {
            Command::Join(member) => self.join(member),
            Command::Down(boot) => self.take_down(|m| m.boot == boot, "stopped answering"),
            Command::Pin(user, uploads) => self.reserve(&user, &uploads)?,
            Command::PinPage(page) => self.pin(ARCHIVIST, &[page]),
            Command::Submit { user, spec, blobs, searched } => {
                return self.submit(user, *spec, &blobs, searched).map(Applied::Submitted);
            }
            Command::Cancel(user, job, request) => {
                self.once((&user, job), request, |ledger| ledger.cancel(&user, job))?
            }
            Command::Change(user, change, request) => {
                self.once((&user, &change), request, |ledger| ledger.change(&user, change.clone()))?
            }
            Command::Recall(page, receipts) => self.recall(page, receipts),
            Command::File { page, old, new, filed } => self.file(page, (old, new), &filed)?,
            Command::Stop(id, error) => {
                if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_live()) {
                    job.stop(State::Failed(error), now);
                }
            }
            Command::Begin { job, seats, impatient, is_shrunk } => {
                self.begin(job, seats, impatient, is_shrunk)?
            }
            Command::Report(id, epoch, report) => self.report(id, epoch, report)?,
            Command::Pardon(id) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    (job.blames, job.pardons) = (Vec::new(), job.pardons + 1);
                }
            }
            Command::Expire(lived) => self.expire(lived),
            Command::Date(offset) => self.calendar.set(now, offset),
        }
        Ok(Applied::Done)
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.down_since.is_none())
    }

    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.jobs.values().filter_map(Job::epoch)
    }

    pub fn pinned(&self, upload: Upload) -> Option<Blob> {
        let Upload { hash, len } = upload;
        self.pins.get(&hash).map(|pin| Blob { group: pin.group, hash, len, home: None })
    }

    /// A group that is dead stays dead, so a node may act on this answer however late it comes.
    pub fn fates(&self, groups: &[Group]) -> Vec<(Group, Fate)> {
        let running: BTreeMap<_, _> = self.epochs().map(|e| (e.id, e.last_serial)).collect();
        let checkpoints = self.jobs.values().flat_map(|job| &job.checkpoints);
        let checkpoints = checkpoints.chain(self.epochs().flat_map(|epoch| &epoch.resume));
        let checkpoints = checkpoints.flat_map(|c| [c.manifest.group, c.fixed]);
        let copies = crate::scaling::checkpoint_copies(self.members.len());
        let checkpoints = checkpoints.map(|group| (group, Fate::Kept { copies }));
        let durable = Fate::Kept { copies: DURABLE_COPIES };
        let pins = self.pins.values();
        let pins =
            pins.map(|pin| (pin.group, if pin.loose.is_none() { durable } else { Fate::Open }));
        let known: BTreeMap<_, _> = checkpoints.chain(pins).collect();
        let is_buried = |group: Group| self.results.buried.contains_key(&group.lease);
        let fate = |group: Group| match known.get(&group) {
            Some(&fate) => fate,
            None if group.lease > self.stamp => Fate::Open,
            None if running.get(&group.lease).is_some_and(|&last| group.serial > last) => {
                Fate::Open
            }
            // Even a result that this ledger does not know: an earlier one may have reported it.
            None if group.serial == RESULT_SERIAL && !is_buried(group) => {
                Fate::Lasting { copies: DURABLE_COPIES }
            }
            None => Fate::Dead,
        };
        groups.iter().map(|&group| (group, fate(group))).collect()
    }

    fn join(&mut self, member: Member) {
        if self.members.get(&member.id) == Some(&member) {
            return;
        }
        let replaced = |old: &Member| old.id == member.id || old.address == member.address;
        self.take_down(replaced, "restarted");
        self.members.retain(|_, old| !replaced(old));
        self.members.insert(member.id, member);
    }

    fn take_down(&mut self, gone: impl Fn(&Member) -> bool, how: &str) {
        self.members_stamp = self.stamp;
        for member in self.members.values_mut().filter(|member| gone(member)) {
            member.down_since.get_or_insert(self.stamp);
            for job in self.jobs.values_mut() {
                // It was the node that failed, and not its links.
                job.blames.retain(|&(by, on)| by == on || ![by, on].contains(&member.boot));
                if job.epoch().is_some_and(|e| e.seats.iter().any(|s| s.boot == member.boot)) {
                    let reason = format!("node {} {how}", member.address);
                    job.interrupt(Setback { reason, cause: Cause::Departure }, self.stamp);
                }
            }
        }
    }

    fn begin(
        &mut self,
        id: JobId,
        mut seats: Vec<Seat>,
        impatient: bool,
        is_shrunk: bool,
    ) -> Result<()> {
        let has_room = self.has_room_for(&seats);
        match self.jobs.get_mut(&id) {
            Some(job @ Job { state: State::Queued, .. }) if has_room => {
                job.reseat(&mut seats);
                let resume = job.checkpoints.clone();
                job.begin_attempt(Epoch {
                    id: self.stamp,
                    seats,
                    resume,
                    impatient,
                    is_shrunk,
                    is_planned: false,
                    last_serial: 0,
                });
                job.epochs += 1;
                job.started.get_or_insert(self.stamp);
                Ok(())
            }
            _ => Err(Error::Rejected("the job or its machines have changed".into())),
        }
    }

    /// A decision whose commit was given up on may yet be applied, after the next has been made.
    fn has_room_for(&self, seats: &[Seat]) -> bool {
        let mut free: BTreeMap<_, _> =
            self.up().map(|member| (member.boot, member.capacity)).collect();
        self.epochs().flat_map(|epoch| &epoch.seats).chain(seats).all(
            |Seat { boot, share, .. }| {
                free.get_mut(boot).is_some_and(|free| {
                    let fits = share.cores <= free.cores && share.memory_bytes <= free.memory_bytes;
                    free.cores = free.cores.saturating_sub(share.cores);
                    free.memory_bytes = free.memory_bytes.saturating_sub(share.memory_bytes);
                    fits
                })
            },
        )
    }

    fn report(&mut self, id: JobId, epoch: Stamp, report: Report) -> Result<()> {
        let now = self.stamp;
        let ended = || Error::Rejected(format!("epoch {epoch} has ended"));
        let job = self.jobs.get_mut(&id).ok_or_else(ended)?;
        let current = match &mut job.state {
            State::Running(current) if current.id == epoch => current,
            _ => return Err(ended()),
        };
        match report {
            Report::Checkpoint(checkpoint, spent) => {
                if checkpoint.manifest.group.serial > current.last_serial {
                    current.last_serial = checkpoint.manifest.group.serial;
                    job.keep(checkpoint);
                    if let Some(last) = job.attempts.last_mut() {
                        last.spent = Some(spent);
                    }
                }
            }
            Report::Planned(bytes) => {
                current.is_planned = true;
                for (Seat { share, .. }, bytes) in current.seats.iter_mut().zip(bytes) {
                    share.memory_bytes = share.memory_bytes.min(bytes);
                }
            }
            Report::Shed => keep_last(&mut job.checkpoints, 1),
            Report::Saved { result, steps, misfit, spent } => {
                let mut attempts = std::mem::take(&mut job.attempts);
                if let Some(last) = attempts.last_mut() {
                    (last.ended, last.spent) = (Some(seconds(0, now)), Some(spent));
                }
                let wanted = job.owners.iter().filter(|(_, claim)| !claim.is_withdrawn);
                let owners = wanted.map(|(user, claim)| {
                    (user.clone(), Claim::new(claim.series.clone(), now).after(Some(claim)))
                });
                let withdrawn = job.owners.iter().filter(|(_, claim)| claim.is_withdrawn);
                let receipt = Receipt {
                    withdrawn: withdrawn.map(|(user, _)| user.clone()).collect(),
                    identity: job.identity,
                    touched: now,
                    attempts,
                    result,
                    steps,
                    misfit,
                    submitted: job.submitted,
                    started: job.started.unwrap_or(epoch),
                    ended: now,
                    ranks: job.spec.ranks,
                    cores: current.cores(),
                    machines: current.seats.len(),
                    resumed_from: current.resumed_from(),
                    recoveries: job.epochs - 1,
                    owners: owners.collect(),
                };
                for upload in job.spec.uploads() {
                    self.pins.entry(upload.hash).and_modify(|pin| pin.used = now);
                }
                let job = self.jobs.remove(&id).ok_or_else(ended)?;
                self.record_predecessor(&job);
                self.save(id, receipt);
            }
            Report::Failed(error) => job.stop(State::Failed(error), now),
            Report::Interrupted(setback) => job.interrupt(setback, now),
            Report::Unattended => job.stop(State::Queued, now),
        }
        Ok(())
    }

    fn expire(&mut self, lived: Duration) {
        self.age_results(lived);
        let now = self.stamp;
        let within = |since: Stamp, time: Duration| u128::from(now - since) < time.as_micros();
        self.jobs.retain(|_, job| {
            let wanted = job.epoch().is_some() || (job.is_live() && job.spec.detached);
            wanted || within(job.changed, STOPPED_JOBS_KEPT)
        });
        let live = self.jobs.values().filter(|job| job.is_live());
        let needed = live.flat_map(|job| job.spec.uploads()).map(|upload| upload.hash);
        let pages = self.results.pages.values().map(|page| page.hash);
        let needed: BTreeSet<_> = needed.chain(pages).collect();
        self.predecessors.retain(|_, predecessor| within(predecessor.ended, PREDECESSORS_KEPT));
        self.pins.retain(|hash, pin| needed.contains(hash) || within(pin.used, UPLOADS_KEPT));
        self.forget_absent_members();
    }

    /// What only a forgotten member holds counts as lost, so no wrong clock may hurry this.
    fn forget_absent_members(&mut self) {
        let (lived, members) = (self.results.lived, self.members.len());
        let dated = |since| (since, self.absences.get(&since).copied().unwrap_or(lived));
        self.absences = self.members.values().filter_map(|m| m.down_since).map(dated).collect();
        let is_recent = |since| lived - self.absences[&since] < ABSENT_MEMBERS_KEPT;
        self.members.retain(|_, member| member.down_since.is_none_or(is_recent));
        if self.members.len() != members {
            self.members_stamp = self.stamp;
        }
    }
}

fn keep_last<T>(items: &mut Vec<T>, count: usize) {
    items.drain(..items.len().saturating_sub(count));
}
