//! A calibration that runs in the cluster. It is a job with no ranks of its own, which submits one
//! gradient after another.

use crate::sealed::Format;
use crate::{InputSpec, JobId, Spec, Upload};
use ebbtide_persist::schema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A [`Request`](ebbtide_calibration::Request), as it is uploaded.
pub static CALIBRATION: Format = Format {
    kind: "calibration",
    schema: schema!("formats/calibration.jsonl"),
    deflated_from: None,
};

/// What makes a job a calibration. The rest of its [`Spec`] is that of its first gradient.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub settings: Upload,
    /// Further problems with the same parameters. Their misfits are added to the first's.
    pub others: Vec<Case>,
    /// Whose gradients they are, so users never share a calibration. The node fills it in.
    pub owner: String,
}

impl Search {
    /// A calibration's inputs go by the names of all its problems', with this between them.
    pub const AND: &str = ", ";
}

/// A program with its inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    pub program: Upload,
    pub ranks: u32,
    pub inputs: BTreeMap<Arc<str>, InputSpec>,
}

/// The calibration that submits a job. It is refused once that epoch has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asker {
    pub job: JobId,
    pub epoch: u64,
}

/// A point that a calibration has reached.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iterate {
    /// The start is 0.
    pub iteration: u64,
    pub misfit: f64,
    pub prior: f64,
    /// Those that had been asked for by then.
    pub gradients: u64,
}

impl Iterate {
    /// Keeps the latest and the one with the least misfit, and of a long course only every second
    /// or fourth of the others, and so on.
    pub fn thin(course: &mut Vec<Self>) {
        const KEPT: u64 = 128;
        let least = course.iter().min_by(|a, b| a.misfit.total_cmp(&b.misfit));
        let [latest, least] = [course.last(), least].map(|it| it.map_or(0, |it| it.iteration));
        let stride = latest.div_ceil(KEPT).next_power_of_two();
        course.retain(|it| {
            it.iteration.is_multiple_of(stride) || [latest, least].contains(&it.iteration)
        });
    }
}

/// How a search has ended, and why.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub end: Ending,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Converged,
    Unconverged,
    /// It has no result.
    Failed,
}

impl Verdict {
    pub fn new(end: Ending, mut reason: String) -> Self {
        crate::error::abridge(&mut reason, crate::limits::REFUSAL_BYTES);
        Self { end, reason }
    }

    pub fn of_result(is_converged: bool, reason: String) -> Self {
        Self::new(if is_converged { Ending::Converged } else { Ending::Unconverged }, reason)
    }
}

/// How far a calibration in the cluster has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Searching {
    pub reached: Option<Iterate>,
    /// The job that it waits for, or did last.
    pub job: Option<JobId>,
}

impl Case {
    pub fn uploads(&self) -> impl Iterator<Item = Upload> {
        self.inputs.values().map(|input| input.upload).chain([self.program])
    }
}

impl Spec {
    pub(crate) fn others(&self) -> impl Iterator<Item = &Case> {
        self.search.iter().flat_map(|search| &search.others)
    }

    /// A plain job for each of a calibration's problems, at the start.
    pub fn cases(&self) -> impl Iterator<Item = Self> {
        let first = || Self { search: None, planned_bytes: 0, ..self.clone() };
        let other =
            move |Case { program, ranks, inputs }| Self { program, ranks, inputs, ..first() };
        // One that has been cut short names no member, and then all go by it.
        let names = Vec::from_iter(self.names.inputs.iter().flat_map(|all| all.split(Search::AND)));
        let are_whole = names.len() == 1 + self.others().count();
        let all = std::iter::once_with(first).chain(self.others().cloned().map(other));
        all.enumerate().map(move |(number, mut case)| {
            if are_whole {
                case.names.inputs = Some(names[number].into());
            }
            case
        })
    }

    /// For a calibration: what one gradient takes of a quota, with its own values of the parameters.
    pub fn room_for_a_gradient(&self) -> u64 {
        let room = |_| {
            let parameters = self.gradient_bytes();
            parameters.saturating_add(self.planned_bytes.max(parameters))
        };
        self.search.as_ref().map_or(0, room)
    }

    /// The memory that a calibration's search may need, if all its inputs' cells are free.
    pub fn search_bytes(&self) -> u64 {
        const PROCESS_BYTES: u64 = 64 << 20;
        /// A program is deflated, and is held in a few forms.
        const PROGRAM_GROWTH: u64 = 64;
        let programs = self.others().map(|case| case.program.len).sum::<u64>() + self.program.len;
        let vectors = ebbtide_calibration::Search::bytes(self.gradient_bytes() as usize / 8);
        // Each further problem's start, and its gradient.
        let others = 2 * self.others().count() as u64 * self.gradient_bytes();
        PROCESS_BYTES + PROGRAM_GROWTH * programs + vectors as u64 + others
    }
}

#[test]
fn calibrations_agree_with_their_schema() {
    CALIBRATION.audit::<ebbtide_calibration::Request>().assert_passes(env!("CARGO_MANIFEST_DIR"));
}
