//! The ways in which a job can fail, told apart by what a caller should do about them.

use crate::{Boundary, Refusal};
use ebbtide_ir::Rank;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The program, the inputs or the options are wrong. Nothing ran.
    #[error("{0}")]
    Invalid(String),
    /// No schedule fits. Nothing ran.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The model failed by itself, and would fail again.
    #[error(transparent)]
    Model(#[from] ModelFailure),
    /// A machine or a disk failed. Another attempt may succeed.
    #[error("{0}")]
    Machine(String),
    /// Another attempt may succeed, above all one that does without this link.
    #[error("the link to worker {peer} failed: {cause}")]
    Link { peer: u32, cause: String },
    /// Another attempt may succeed if it does without this checkpoint.
    #[error("a checkpoint cannot be used: {cause}")]
    Checkpoint { boundary: Boundary, cause: String },
    #[error("the job was cancelled")]
    Cancelled,
    /// The result cannot be saved. Nothing ran, unless data decided how much is recorded. A
    /// cluster sends and stores it as a refusal of its own.
    #[error("{0}")]
    #[serde(skip)]
    TooLarge(String),
    /// More messages wait than the ranks have room for. A cluster makes a refusal of this too.
    #[error("{0}")]
    #[serde(skip)]
    Backlog(String),
    /// This machine's disk has no room for what the ranks must write. A cluster has an error of
    /// its own for this too.
    #[error("{0}")]
    #[serde(skip)]
    Full(String),
}

impl Error {
    /// Whether the job is to start again with the careful adjoint, and has not failed.
    pub fn needs_care(&self) -> bool {
        matches!(self, Self::Model(failure) if failure.message.contains(ebbtide_ir::NEEDS_CARE))
    }

    pub fn invalid(why: impl ToString) -> Self {
        Self::Invalid(why.to_string())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub struct ModelFailure {
    pub message: String,
    pub rank: Rank,
    /// The step within its time loop, or `None` outside the time loops.
    pub step: Option<u64>,
    /// The model's source position, as `file:line`.
    pub site: Option<String>,
}

impl fmt::Display for ModelFailure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // An error about messages names its own places.
        let says = |words: String| self.message.contains(&words);
        if self.site.as_ref().is_some_and(|site| says(format!(" at {site}")))
            && self.step.is_none_or(|step| says(format!("step {step}")))
        {
            return f.write_str(&self.message);
        }
        write!(f, "{} (rank {}", self.message, self.rank.0)?;
        if let Some(step) = self.step {
            write!(f, ", step {step}")?;
        }
        if let Some(site) = &self.site {
            write!(f, ", at {site}")?;
        }
        write!(f, ")")
    }
}
