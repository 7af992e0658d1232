//! Notices a snapshot that has changed in memory, before a result or a checkpoint can depend on it.
//!
//! Each gets a checksum, its *witness*, when it is made. That is compared once its step has been
//! reversed, and before any checkpoint that follows steps which were repeated from it.

use super::Stop;
use super::timeline::Timeline;
use crate::PhasePlan;
use ebbtide_ir::Array;
use std::ops::Range;

/// The latest repeated steps that have each started from the state which the one before made.
#[derive(Default)]
pub struct Chain {
    steps: Range<u64>,
    /// Whether its last state had a witness before it was made.
    is_witnessed: bool,
}

impl Chain {
    pub fn extend(&mut self, step: u64, is_witnessed: bool) {
        let start = if self.steps.end == step { self.steps.start } else { step };
        *self = Self { steps: start..step + 1, is_witnessed };
    }

    /// Whether a state was sound when it was used, if the chain's first and last states are.
    pub fn vouches_for(&self, state: u64) -> bool {
        self.is_witnessed && self.steps.start < state && state < self.steps.end
    }
}

impl Timeline {
    /// For state `n` of a phase. It keeps the witness that it has.
    pub fn witness(&mut self, plan: &PhasePlan, n: u64, state: &[Array]) -> Result<(), Stop> {
        Ok(self.machine.engine.witness(plan.offset + n, state)?)
    }

    /// The same for the newest snapshot.
    pub fn witness_top(&mut self, plan: &PhasePlan, n: u64) -> Result<(), Stop> {
        let state = self.trail().snapshots.last().expect("one was made").values.clone();
        self.witness(plan, n, &state)
    }

    pub fn check_witness(&mut self, offset: u64, n: u64, state: &[Array]) -> Result<(), Stop> {
        self.machine.engine.check_witness(offset, n, state)
    }

    /// The same for a state whose step has been reversed.
    pub fn dismiss_witness(&mut self, offset: u64, n: u64, state: &[Array]) -> Result<(), Stop> {
        self.check_witness(offset, n, state)?;
        self.machine.engine.dismiss_witness(offset + n)
    }

    /// Comes before a checkpoint.
    pub fn check_used_snapshots(&mut self) -> Result<(), Stop> {
        let offset = self.machine.around.plan.phases[self.trails.len() - 1].offset;
        for place in (0..self.trail().snapshots.len()).rev() {
            let snapshot = &mut self.trail().snapshots[place];
            if let Some(n) = snapshot.used_as.take().filter(|_| !snapshot.values.is_empty()) {
                let state = snapshot.values.clone();
                self.check_witness(offset, n, &state)?;
            }
        }
        Ok(())
    }
}
