//! What a job computes, and within which limits.

use crate::Error;
use serde::{Deserialize, Serialize};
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
    /// Each rank's budget. With `None`, the job takes at most half of `machine_bytes`, unless it
    /// cannot do with less.
    pub rank_bytes: Option<u64>,
    /// The memory that the machines have for all the ranks together. With `None`, most of what
    /// this machine has free.
    pub machine_bytes: Option<u64>,
    /// The most that a worker may keep on disk, for each of its ranks. With `None`, half of what
    /// its disk has free.
    pub disk_bytes: Option<u64>,
    /// What each machine's disk is taken to have free. With `None`, what it does have.
    pub free_disk_bytes: Option<u64>,
    /// The most steps to repeat, for each step of the run.
    pub max_recompute: f64,
    /// Whether pure stretches become compiled kernels. The bits are the same either way.
    pub compiled: bool,
    // Gains fewer repeated steps; that gain was not measured by itself. Off, since on one machine
    // fresh memory is priced at 1.5 ns a byte, and can cost more than a repeat. A job's lead turns
    // it on for several machines. See journal/schedules.md.
    /// Whether messages will cross a network. A repeated step then costs far more than its
    /// arithmetic, so the plan uses all the memory that it may.
    pub networked: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            goal: Goal::Gradient { wrt: Vec::new() },
            rank_bytes: None,
            machine_bytes: None,
            disk_bytes: None,
            free_disk_bytes: None,
            max_recompute: 2.0,
            compiled: true,
            networked: false,
        }
    }
}

impl Options {
    pub fn check(&self) -> Result<(), Error> {
        let given = self.max_recompute;
        if given.is_nan() || given < 0.0 {
            return Err(Error::Invalid(format!("max_recompute must be 0 or more, not {given}")));
        }
        Ok(())
    }
}
