//! Running one worker's ranks.

use crate::{Error, Inputs, Options, Outcome, Piece, Plan, Share};
use ebbtide_ir::Program;
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;

/// How far a worker's slowest rank has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub forward_steps: u64,
    pub recomputed_steps: u64,
    pub reversed_steps: u64,
    /// The estimated part of the whole job that is done, from 0 to 1.
    pub fraction: f64,
}

pub struct Worker {}

impl Worker {
    pub fn new(_plan: &Plan, _pieces: Vec<Piece>, _inputs: &Inputs) -> Result<Self, Error> {
        todo!()
    }

    /// Runs the ranks to their end. `watch` is called on the calling thread about ten times a
    /// second, and cancels the run by breaking.
    pub fn run(
        self,
        _threads: usize,
        _watch: impl FnMut(Progress) -> ControlFlow<()>,
    ) -> Result<Share, Error> {
        todo!()
    }
}

/// How to run a whole job inside this process.
#[derive(Clone, Debug, Default)]
pub struct Local {
    /// Threads for each worker. With `None`, the cores are shared out.
    pub threads: Option<usize>,
    /// Simulated workers, between which messages travel as bytes. Zero means one.
    pub workers: usize,
    /// Delays messages at random, from this seed.
    pub delays: Option<u64>,
}

/// Prepares a job, runs it inside this process, and merges the result.
pub fn run(
    _program: &Program,
    _inputs: &Inputs,
    _options: &Options,
    _local: &Local,
) -> Result<Outcome, Error> {
    todo!()
}
