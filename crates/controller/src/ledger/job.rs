//! An unfinished job: its attempts, its checkpoints, and what has interrupted it.

use super::{Boot, Edition, Epoch, Owners, Seat, Stamp, checkpoints};
use crate::telemetry::seconds;
use ebbtide_contract::Boundary;
use ebbtide_protocol::{Attempt, Error, Reached, Searching, Spec};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};

/// Bounds each of a job's lists of past events.
const REMEMBERED: usize = 64;
const ATTEMPTS_KEPT: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub spec: Spec,
    pub(super) identity: Hash,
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
    /// In the order of a job's steps. It goes on from the last.
    pub checkpoints: Vec<Checkpoint>,
    /// In the same order, those that could not be read when they were last looked for.
    #[serde(default)]
    pub aside: Vec<Checkpoint>,
    /// What has interrupted it since its last checkpoint.
    pub setbacks: Vec<Setback>,
    /// Pairs of nodes that it should not use together, as accuser and accused.
    pub blames: Vec<(Boot, Boot)>,
    /// How often its blames have lapsed.
    pub pardons: u32,
    /// The machines of its latest epoch, or of the job that it follows, by seat.
    pub seated: Vec<Boot>,
    /// Empty unless it is a calibration.
    #[serde(default)]
    pub search: Searching,
    #[serde(default)]
    pub(super) course: super::courses::Course,
    /// The build that it has been given, since no machine had its own.
    pub(super) rebuilt: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum State {
    Queued,
    Running(Epoch),
    Failed(Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Lists every rank's blobs. The moving parts are in its group.
    pub manifest: Blob,
    /// The fixed parts, which an epoch's checkpoints of one stage share.
    pub fixed: Group,
    pub reached: Reached,
    /// How many anchors the job has use and room for, if that is more than any job may keep.
    pub anchors: Option<u16>,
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
    /// A worker died or hung, and its node did not. The lead makes it a [`Self::CrashOn`].
    Crash,
    /// One node cannot reach another, or is held up by it. A node may blame itself.
    Blame { by: Boot, on: Boot },
    /// This node has no room on its disk.
    Full(Boot),
    /// No whole copy of the checkpoint was found.
    LostCheckpoint(Boundary),
    /// The machines have too little memory free. The job needs this much, or 0 if that is not known.
    Shortage { least_bytes: u64 },
    /// The nodes that hold its inputs or its checkpoint are out of reach. If those of a search's state
    /// are down, there is no use in trying again before the members change from how they were `as_of`.
    HoldersAway { as_of: Option<Stamp> },
    /// Another build of Ebbtide wrote the checkpoints, so the job starts again without them.
    Upgrade,
    /// The system killed a worker for lack of memory, on this node if that is known.
    OutOfMemory(Option<Boot>),
    /// The leader asked it to make way, or to grow.
    Moved,
    /// Its ranks are to follow its machines' speeds. It has not given up its turn.
    Redealt,
    /// A worker of this node died or hung, or met with an error that may pass.
    #[strum(serialize = "crash")]
    CrashOn(Boot),
    /// The holders of its inputs or checkpoint are up, and this node cannot get them to answer.
    CutOff(Boot),
    /// An error that is no model's and no refusal. Only trying again elsewhere can tell a bug from a
    /// fault of the machine, which is this one if that is known.
    Unexplained(Option<Boot>),
    /// Its plain adjoint met a value that needs the careful one, so it starts again. In older
    /// ledgers, late messages needed another plan.
    Outgrown,
    /// No node that was up `as_of` then has some part of its inputs, and others were down.
    #[strum(serialize = "holders_away")]
    InputsAway { as_of: Stamp },
    /// A worker was killed or paused from outside, on this node if that is known. No job is to blame.
    #[strum(serialize = "crash")]
    Struck(Option<Boot>),
    /// The holders of some part of this checkpoint are down, or their disks fail.
    #[strum(serialize = "holders_away")]
    CheckpointAway(Boundary),
    /// A later checkpoint, which had been set aside, can be read again.
    HoldersBack,
}

impl Job {
    pub fn epoch(&self) -> Option<&Epoch> {
        match &self.state {
            State::Running(epoch) => Some(epoch),
            _ => None,
        }
    }

    /// The one that all its workers are of.
    pub fn build(&self) -> u32 {
        self.rebuilt.unwrap_or(self.spec.numerics)
    }

    pub fn is_live(&self) -> bool {
        !matches!(self.state, State::Failed(_))
    }

    /// The owners who still want it.
    pub fn claimants(&self) -> impl Iterator<Item = &str> {
        self.owners.iter().filter(|(_, claim)| !claim.is_withdrawn).map(|(user, _)| &**user)
    }

    /// The memory that it has been found to need, each time that it was given too little.
    pub fn shortages(&self) -> impl Iterator<Item = u64> {
        self.setbacks.iter().filter_map(|setback| match setback.cause {
            Cause::Shortage { least_bytes } => Some(least_bytes),
            _ => None,
        })
    }

    /// Gives the machines that remain their old seats, and so the ranks whose payloads they have kept.
    pub(super) fn reseat(&mut self, seats: &mut [Seat]) {
        let kind = |seat: &Seat| (seat.share.cores, seat.share.vectors);
        for (old, boot) in self.seated.iter().enumerate().take(seats.len()) {
            let new = seats.iter().position(|seat| seat.boot == *boot);
            if let Some(new) = new.filter(|&new| kind(&seats[new]) == kind(&seats[old])) {
                seats.swap(old, new);
            }
        }
        self.seated = seats.iter().map(|seat| seat.boot).collect();
    }

    pub(super) fn stop(&mut self, state: State, now: Stamp) {
        // A search's state counts what one submission has computed.
        if let State::Failed(error) = &state
            && (self.is_search() || matches!(error, Error::Job(ebbtide_contract::Error::Model(_))))
        {
            self.shed(0);
        }
        self.end_attempt(now);
        (self.state, self.changed) = (state, now);
    }

    pub(super) fn begin_attempt(&mut self, epoch: Epoch) {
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

    pub(super) fn interrupt(&mut self, setback: Setback, now: Stamp, edition: Edition) {
        /// A worker that dies this often with no progress will never get through.
        const MOST_CRASHES: usize = 20;
        /// Up to 0.5.0, so many kills for lack of memory failed a job.
        const MOST_KILLS: usize = 3;
        /// An error that has come so often, each time on another machine if there is one, is a bug.
        const MOST_UNEXPLAINED: usize = 3;
        let repeats = self.setbacks.iter().filter(|it| it.cause == setback.cause).count();
        match setback.cause {
            // Two crashes may be chance, and the machine still has the job's inputs and payloads.
            Cause::CrashOn(boot) | Cause::Struck(Some(boot)) if repeats >= 2 => {
                self.blames.push((boot, boot))
            }
            Cause::CutOff(boot) | Cause::Unexplained(Some(boot)) => self.blames.push((boot, boot)),
            Cause::Blame { by, on } => self.blames.push((by, on)),
            Cause::Full(boot) | Cause::OutOfMemory(Some(boot)) => self.blames.push((boot, boot)),
            Cause::LostCheckpoint(at) => checkpoints::lose(&mut self.checkpoints, at),
            Cause::CheckpointAway(at) => self.set_aside(|it| it.reached.boundary == at),
            Cause::Upgrade | Cause::Outgrown => self.shed(0),
            _ => {}
        }
        let is_last = |most: usize, is_alike: fn(Cause) -> bool| {
            let earlier = self.setbacks.iter().filter(|earlier| is_alike(earlier.cause)).count();
            is_alike(setback.cause) && earlier + 1 >= most
        };
        let state = if is_last(MOST_UNEXPLAINED, |it| matches!(it, Cause::Unexplained(_))) {
            State::Failed(Error::Rejected(setback.reason.clone()))
        } else if is_last(MOST_CRASHES, |it| matches!(it, Cause::Crash | Cause::CrashOn(_))) {
            let reason = format!("gave up after {MOST_CRASHES} attempts: {}", setback.reason);
            State::Failed(Error::Unavailable(reason))
        } else if edition < Edition::Fourth
            && is_last(MOST_KILLS, |it| matches!(it, Cause::OutOfMemory(_)))
        {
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
        // Only repeats go, or a job could forget the first machines that it shuns before it has found the last.
        let is_repeated = |&at: &usize| self.blames[at + 1..].contains(&self.blames[at]);
        if self.blames.len() > REMEMBERED
            && let Some(oldest) = (0..self.blames.len()).find(is_repeated)
        {
            self.blames.remove(oldest);
        }
        self.stop(state, now);
    }
}

pub(super) fn keep_last<T>(items: &mut Vec<T>, count: usize) {
    items.drain(..items.len().saturating_sub(count));
}
