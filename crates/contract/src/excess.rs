//! The user's limits that only a run can find out that it passes. It stops, or its result says so.

use crate::{Size, Statistics};
use serde::{Deserialize, Serialize};

const REMEDY: &str = "or carry the requests in the state, so that memory is planned for them";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Excess {
    Memory,
    Disk,
    Repeats,
}

impl Excess {
    /// The name of a result's note begins with this, and ends with the option.
    pub const NOTE: &str = "passed ";

    /// The option that was passed, and why.
    pub fn note(self) -> (String, String) {
        let (option, why) = match self {
            Self::Memory => {
                ("--memory", format!("the index of its late messages grew. Raise it, {REMEDY}"))
            }
            Self::Disk => (
                "--disk",
                format!("late messages waited on disk. Give the job more memory, {REMEDY}"),
            ),
            Self::Repeats => {
                ("--max-recompute", "a disk lacked room for its snapshots, or lost them".into())
            }
        };
        (format!("{}{option}", Self::NOTE), why)
    }

    /// For a run that began at its inputs. One that resumes must make its snapshots again.
    pub fn of_repeats(max_recompute: f64, planned_repeats: u64, run: &Statistics) -> Option<Self> {
        let allowed = (max_recompute * run.steps as f64).max(planned_repeats as f64);
        (run.recomputed_steps as f64 > allowed).then_some(Self::Repeats)
    }

    /// Why a job stops if its late messages alone take more of a worker's disk than its `cap`.
    pub fn refusal(cap: u64) -> crate::Error {
        crate::Error::TooLarge(format!(
            "the job's late messages fit neither in its memory nor in the {} that `--disk` gives \
             a worker. Raise `--disk` or `--memory`, {REMEDY}",
            Size(cap)
        ))
    }
}
