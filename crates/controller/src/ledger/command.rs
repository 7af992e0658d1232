//! The entries of the Raft log.

use super::{Boot, Checkpoint, Member, NodeId, Page, Seat, Setback, Stamp};
use ebbtide_protocol::tokens::Issuer;
use ebbtide_protocol::{
    Asker, Change, Error, Iterate, JobId, Spec, Spent, Upload, abridge, limits,
};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Command {
    Join(Member),
    Down(Boot),
    /// Keeps uploads for a while, whether or not their bytes have come yet.
    Reserve(String, Vec<Upload>),
    /// The same for a calibration's next gradient.
    ReserveForSearch(String, Asker, Vec<Upload>),
    /// This user has sent bytes of this hash and length, and they are stored.
    Sent(String, Blob),
    /// The user's job with these uploads was refused, or has not come.
    Abandon(String, Vec<Upload>),
    /// What the first two releases logged for `Reserve`. It gives nobody the use of an upload.
    Pin(String, Vec<Upload>),
    /// Keeps a page of the archive for a while.
    PinPage(Upload),
    /// The blobs are those that the submitting node found whole.
    Submit {
        user: String,
        spec: Box<Spec>,
        blobs: Vec<Blob>,
        /// The page of the archive in which the leader did not find the job.
        searched: Option<(JobId, Blob)>,
        /// The user's own result of this job, if another's fresh run has since taken its place.
        owned: Option<JobId>,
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
    /// Corrects what users are charged for their results.
    Recount(super::Recount),
    /// Fails a job that no epoch could, for want of machines.
    Stop(JobId, Error),
    /// A screening that outlasted the submission has refused the job with these settings.
    Refuse(JobId, Hash, Error),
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
    /// Changes nothing, but gives a new era a moment at which its transcript can begin.
    Mark,
    /// Follows an upgrade, or a declared return to a backup.
    BeginLife(super::Life),
    /// Takes in what another ledger of this cluster knew.
    TakeIn(Box<super::Merged>),
    /// The user is still sending this upload, so all that were reserved with it are still awaited.
    Renew(String, Hash),
    /// Drains the address at which the folder of a drained machine is about to join.
    CarryDrain(String),
    /// Frees a drained address for another machine. The drain stays with the one that was there.
    LiftDrain(String),
    /// This epoch of the job is over, and has never reported a result. What it had stored of one may go.
    Scrap(JobId, Stamp),
    /// These nodes have been told to stop.
    Leave(BTreeSet<Boot>),
    /// What releases logged for `MergeRights`.
    RestoreRights(super::Rights),
    /// Gives a result a group, in which its bytes may then be stored.
    Await(JobId, Upload),
    Restore {
        job: JobId,
        receipt: Box<super::Receipt>,
        /// The page of the archive in which the leader did not find the job.
        searched: Option<Blob>,
        request: u64,
    },
    /// Takes in a backup's. Its revocations spare the tokens of these, if it does not know them.
    MergeRights(super::Rights, Vec<Issuer>),
    /// A restore is about to send bytes that the job's result has lost.
    Mend(JobId),
    /// The results of the backup with this [listing](super::Catalogue::listing) have come back, but
    /// for these.
    Restored(Hash, BTreeSet<JobId>),
    /// A user's removal of a job that this page does not list.
    Disclaim {
        user: String,
        job: JobId,
        saved_by: Option<f64>,
        request: Option<u64>,
        page: Blob,
    },
    /// Deletes a group that has the label of a removed job, and that no receipt names.
    Bury(JobId, Stamp),
    /// The operator's removal of a job that has no receipt, and whose label is in this group.
    Discard {
        job: JobId,
        lease: Stamp,
        /// The page of the archive that lacks the job, or is lost.
        searched: Option<Blob>,
    },
    /// The members that are down may know more than the ledger.
    Doubt,
    /// Forgets these members, unless they have come back since they went down at these stamps.
    Lapse(BTreeMap<NodeId, Stamp>),
    /// All the members that are up run this build.
    Upgrade(ebbtide_protocol::Build),
    /// Gives a queued job another build. Its next lead gives up its checkpoints.
    Rebuild(JobId, u32),
    /// These machines, and no others, may know more than the ledger did at its last `Doubt`.
    Unheard(BTreeSet<String>),
    /// Of a job's result and its twin, this one has been read whole. `None` if it has no result any more.
    Choose {
        twin: super::Twin,
        kept: Option<Blob>,
    },
    /// Changes nothing, but its entry tells that a second disk has the latest receipts.
    Copied,
}

/// The rules under which a command was logged, and under which it is applied for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Edition {
    /// Those of the releases up to 0.3.0.
    First,
    /// Those of 0.4.0.
    Second,
    /// Those of 0.5.0.
    Third,
    #[default]
    Fourth,
}

impl Edition {
    /// The newest that all controllers know.
    pub(crate) fn in_force() -> Self {
        /// The cluster's format in 0.5.0.
        const LAST_OF_THIRD: u32 = 68;
        if ebbtide_protocol::stored::version() > LAST_OF_THIRD { Self::Fourth } else { Self::Third }
    }
}

impl Command {
    /// Whether a calibration may be over once it is applied, other than by being saved.
    pub(super) fn may_end_a_search(&self) -> bool {
        matches!(
            self,
            Self::Cancel(..)
                | Self::Stop(..)
                | Self::Refuse(..)
                | Self::Report(.., Report::Failed(_) | Report::Interrupted(_))
                | Self::Change(_, Change::Revoke { .. }, _)
                | Self::MergeRights(..)
                | Self::Expire(_)
        )
    }

    /// Whether it is a user's or the operator's change.
    pub(crate) fn is_decision(&self) -> bool {
        matches!(
            self,
            Self::Change(..) | Self::Cancel(..) | Self::Disclaim { .. } | Self::Discard { .. }
        )
    }

    pub(crate) fn is_restore(&self) -> bool {
        matches!(self, Self::Restore { .. } | Self::MergeRights(..) | Self::Restored(..))
    }

    /// Cuts the texts that a model or a machine has worded, before they enter the log.
    pub(crate) fn abridge(&mut self) {
        match self {
            Self::Stop(_, error) | Self::Refuse(.., error) => error.abridge(),
            Self::Report(.., report) => report.abridge(),
            _ => {}
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// The most that its result can take. It fails if no owner's quota has room for that.
    Sized(u64),
    /// The memory that each seat needs, now that the job has been planned.
    Planned(Vec<u64>),
    /// With the time that the epoch took to get there.
    Checkpoint(Checkpoint, Spent),
    /// The disks are full: all checkpoints but the newest may go.
    Shed,
    /// The epoch will commit no checkpoint whose groups are up to this serial.
    Spoilt(u64),
    /// Its result has no room. The ranks have ended, so they will read and write no checkpoint.
    Computed {
        checkpoints_kept: usize,
    },
    Saved {
        result: Blob,
        steps: u64,
        misfit: f64,
        spent: Spent,
    },
    Failed(Error),
    Interrupted(Setback),
    /// These machines lie beyond the cut that is about to interrupt it.
    Shun(BTreeSet<Boot>),
    /// No client waits for the job, and it was not meant to outlive them.
    Unattended,
    /// A calibration has come this far.
    Reached(Iterate),
    /// Its search has ended. Those are all, with the probes after its last iterate.
    Searched {
        gradients: u64,
        verdict: Option<ebbtide_protocol::Verdict>,
    },
    /// Only in older logs, from when late messages needed another plan.
    Outgrown(Outgrowth),
    /// The checkpoints whose manifests are in these groups cannot be read.
    SetAside(BTreeSet<Group>),
    /// Those can be read again. The epoch ends if one is later than the job's last.
    TakeUp(BTreeSet<Group>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outgrowth {
    pub rank: u32,
}

impl Report {
    pub fn abridge(&mut self) {
        match self {
            Self::Failed(error) => error.abridge(),
            Self::Interrupted(setback) => abridge(&mut setback.reason, limits::MESSAGE_BYTES / 8),
            _ => {}
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Applied {
    Done,
    Submitted(JobId),
}
