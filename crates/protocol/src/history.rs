//! A job's attempts, and where their time went. Every job has this, since it takes no measurement
//! that a job does not make anyway.

use ebbtide_contract::{Boundary, Progress, Statistics};
use serde::{Deserialize, Serialize};

/// One epoch, as users see it. Times are in seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub began: f64,
    pub ended: Option<f64>,
    pub machines: usize,
    pub resumed_from: Option<Progress>,
    pub interruption: Option<String>,
    /// If it did not finish, as far as its last checkpoint.
    pub spent: Option<Spent>,
}

/// The five phases follow one another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    pub preparing_s: f64,
    pub starting_s: f64,
    pub forward_s: f64,
    pub reverse_s: f64,
    pub saving_s: f64,
    pub threads: usize,
    /// The time that all the threads have spent in ranks, together.
    pub busy_s: f64,
    pub recomputed_steps: u64,
}

impl Spent {
    /// The sweeps' times in the attempts since the last that started from the beginning.
    pub fn in_sweeps(attempts: &[Attempt]) -> Self {
        let first = attempts.iter().rposition(|attempt| attempt.resumed_from.is_none());
        let spent = || attempts[first.unwrap_or(0)..].iter().filter_map(|attempt| attempt.spent);
        Self {
            forward_s: spent().fold(0.0, |sum, spent| sum + spent.forward_s),
            reverse_s: spent().fold(0.0, |sum, spent| sum + spent.reverse_s),
            ..Self::default()
        }
    }

    pub fn total_s(&self) -> f64 {
        self.preparing_s + self.starting_s + self.forward_s + self.reverse_s + self.saving_s
    }

    /// Takes the workers' own times for the sweeps, which a lead sees only five times a second.
    /// They include those of `earlier` epochs.
    pub fn settle(&mut self, sweeps: &Statistics, earlier: Self) {
        let running_s = self.starting_s + self.forward_s + self.reverse_s;
        self.forward_s = (sweeps.forward_s - earlier.forward_s).max(0.0).min(running_s);
        // Each is its slowest worker's, so the two may overlap.
        self.reverse_s =
            (sweeps.reverse_s - earlier.reverse_s).max(0.0).min(running_s - self.forward_s);
        self.starting_s = running_s - self.forward_s - self.reverse_s;
        (self.busy_s, self.recomputed_steps) = (sweeps.busy_s, sweeps.recomputed_steps);
    }
}

/// Where a checkpoint stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    pub boundary: Boundary,
    pub stage: usize,
    pub progress: Progress,
}
