//! What is done once for a job: verify, differentiate, fuse and plan.

use crate::{Error, Graph};
use ebbtide_ir::{Program, Rank, Sweeps};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    /// A plain run: no record, no snapshots.
    Forward,
    /// With no names, the program's own default.
    Gradient { wrt: Vec<Arc<str>> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub goal: Goal,
    /// Each rank's budget. With `None`, an equal share of `machine_bytes`.
    pub rank_bytes: Option<u64>,
    /// The memory that the machines have for all the ranks together. With `None`, this machine's.
    pub machine_bytes: Option<u64>,
    /// The most steps to repeat, for each step of the run.
    pub max_recompute: f64,
    /// Whether pure stretches become compiled kernels. The bits are the same either way.
    pub compiled: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            goal: Goal::Gradient { wrt: Vec::new() },
            rank_bytes: None,
            machine_bytes: None,
            max_recompute: 2.0,
            compiled: true,
        }
    }
}

/// A program that is ready to run, on any placement and with any values of its inputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// What every worker needs.
    pub plan: Plan,
    /// What each rank's worker needs, in rank order.
    pub pieces: Vec<Piece>,
    pub graph: Graph,
}

/// One rank's part of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub rank: Rank,
    pub(crate) sweeps: Sweeps,
}

/// The schedule that all ranks follow, and what it costs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub ranks: u32,
    /// The inputs that get gradients. Empty for a plain run.
    pub wrt: Vec<Arc<str>>,
    /// The steps of all the time loops.
    pub steps: u64,
    pub snapshots: u64,
    pub recomputed_steps: u64,
    /// The reverse pass with its recomputation, in forward runs, by a static cost model.
    pub reverse_estimate: f64,
    /// The budget that was planned for.
    pub budget_bytes: u64,
    /// What the fullest rank will hold at most.
    pub rank_bytes: u64,
    /// What all the ranks together will hold at most.
    pub total_bytes: u64,
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:#?}")
    }
}

pub fn prepare(_program: &Program, _options: &Options) -> Result<Job, Error> {
    todo!()
}
