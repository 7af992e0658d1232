//! How far a job has come, and how long the rest will take.

use crate::JobId;
use ebbtide_protocol::{Effort, Kind, Names, Searching, Stage, Status, Times};
use serde::Serialize;
use std::fmt;
use std::time::Instant;

#[derive(Clone, Debug, Serialize)]
pub struct Progress {
    pub job: JobId,
    /// One of `queued`, `starting`, `forward`, `reverse`, `saving`, `saved`, `cancelled`, `failed`,
    /// `lost` for a saved result that has no copy left, or `searching` for a calibration.
    pub stage: &'static str,
    /// The time steps of one sweep.
    pub steps: u64,
    pub forward_steps: u64,
    pub reversed_steps: u64,
    /// The estimated part of the sweeps that is done, from 0 to 1.
    pub fraction: f64,
    /// Known once the job has been watched for a moment.
    pub seconds_left: Option<f64>,
    pub machines: usize,
    /// The addresses of the nodes that run it now, its lead first.
    pub nodes: Vec<String>,
    /// One for each of those, once its steps have begun.
    pub efforts: Vec<Effort>,
    pub recoveries: u32,
    /// The step counts at the newest committed checkpoint.
    pub checkpoint: Option<ebbtide_runtime::Progress>,
    /// The step counts from which its latest start went on.
    pub resumed_from: Option<ebbtide_runtime::Progress>,
    /// What the job is waiting for, or why it failed.
    pub note: Option<String>,
    pub owners: Vec<String>,
    pub series: Option<String>,
    pub names: Names,
    /// In the queue, from 1.
    pub place: Option<usize>,
    /// Whether it runs in the express lane.
    pub express: bool,
    pub times: Times,
    pub ranks: u32,
    /// Those that it holds, or held when it was saved.
    pub cores: usize,
    /// Unknown for a job that has ended for this user, and gone on for others.
    pub kind: Option<Kind>,
    /// Known once it is saved. A product has none.
    pub misfit: Option<f64>,
    /// Of a calibration, until it is saved.
    pub search: Option<Searching>,
}

impl From<&Status> for Progress {
    fn from(status: &Status) -> Self {
        let mut note = status.note.clone();
        let stage = match &status.stage {
            Stage::Queued => "queued",
            Stage::Starting => "starting",
            Stage::Running if status.search.is_some() => "searching",
            Stage::Running if status.progress.reversed_steps == 0 => "forward",
            Stage::Running => "reverse",
            Stage::Saving => "saving",
            Stage::Saved => "saved",
            Stage::Failed(ebbtide_protocol::Error::Job(ebbtide_runtime::Error::Cancelled)) => {
                "cancelled"
            }
            Stage::Failed(_) if status.is_lost() => "lost",
            Stage::Failed(why) => {
                note = Some(why.to_string());
                "failed"
            }
        };
        Self {
            job: status.job,
            stage,
            steps: status.steps,
            forward_steps: status.progress.forward_steps,
            reversed_steps: status.progress.reversed_steps,
            fraction: status.progress.fraction,
            seconds_left: None,
            machines: status.machines,
            nodes: status.nodes.clone(),
            efforts: status.efforts.clone(),
            recoveries: status.recoveries,
            checkpoint: status.checkpoint,
            resumed_from: status.resumed_from,
            note,
            owners: status.owners.clone(),
            series: status.series.clone(),
            names: status.names.clone(),
            place: status.place,
            express: status.express,
            times: status.times,
            ranks: status.ranks,
            cores: status.cores,
            kind: status.kind,
            misfit: status.misfit,
            search: status.search,
        }
    }
}

impl Progress {
    /// Of a job that has yet to get a place in the queue, and so an id.
    pub(crate) fn unqueued(why: String) -> Self {
        let times = Times { submitted: ebbtide_runtime::wall_clock(), started: None, ended: None };
        let nobody = ebbtide_protocol::Upload::of(&[]).hash.into();
        Self { note: Some(why), ..Self::from(&Status::new(nobody, Stage::Queued, 0, times)) }
    }
}

/// Measures a job's pace from when it was first seen running, since a resumed job starts part done.
#[derive(Default)]
pub(crate) struct Pace {
    first_seen: Option<(Instant, f64)>,
}

impl Pace {
    pub fn follow(&mut self, status: &Status) -> Progress {
        let mut progress = Progress::from(status);
        if status.stage != Stage::Running {
            self.first_seen = None;
        } else if progress.fraction > 0.0 {
            let (since, from) = *self.first_seen.get_or_insert((Instant::now(), progress.fraction));
            let (done, left) = (progress.fraction - from, 1.0 - progress.fraction);
            progress.seconds_left =
                (done > 0.0).then(|| since.elapsed().as_secs_f64() * left / done);
        }
        progress
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.stage)?;
        self.place.iter().try_for_each(|place| write!(f, ", place {place}"))?;
        let sweeps = [("forward", self.forward_steps), ("reverse", self.reversed_steps)];
        if let Some((_, done)) = sweeps.iter().find(|(stage, _)| *stage == self.stage) {
            let percent = (100.0 * self.fraction).floor();
            write!(f, ", step {done} of {}, {percent}% of the job", self.steps)?;
        }
        if let Some(Searching { reached, job }) = self.search {
            if let Some(at) = reached {
                write!(f, ", iteration {}, misfit {:.6e}", at.iteration, at.misfit)?;
            }
            job.iter().try_for_each(|job| write!(f, ", waiting for job {job}"))?;
        }
        if let Some(seconds) = self.seconds_left.map(|seconds| seconds.ceil() as u64) {
            write!(f, ", {}:{:02}:{:02} left", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
        }
        if self.recoveries > 0 {
            write!(f, ", recoveries: {}", self.recoveries)?;
        }
        self.note.iter().try_for_each(|note| write!(f, " ({})", crate::printable_line(note)))
    }
}
