//! The boundary between a rank's walk through its program and whatever holds its arrays.
//!
//! The timeline and the machine are the same for plain ranks and for blocks. All that differs is an
//! [`Engine`]. One that is lazy may give handles in place of numbers, and only queue their work.

use super::block::Testament;
use super::checksum::checksum;
use super::shelf::{Rows, Unlabelled};
use super::{Counters, Stop};
use crate::Boundary;
use crate::code::FieldWork;
use ebbtide_blocks::{Absence, Area, Fault, Receipt};
use ebbtide_comm::Step;
use ebbtide_ir::{Array, BlockError, Rank};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Model(#[from] BlockError),
    #[error(transparent)]
    Engine(#[from] Fault),
}

/// States are numbered over the whole run. A method with a body has nothing to do where every array
/// is its numbers.
pub trait Engine: Send + Sync {
    /// `None` if it has no fields, and so is never lazy.
    fn fields(&mut self) -> Option<&mut dyn Fields> {
        None
    }

    fn begin_pass(&mut self, _phase: usize, _is_reverse: bool) {}

    /// Begins or ends a piece of a sweep that is not needed yet.
    fn set_early(&mut self, _is_early: bool) {}

    /// Comes before a forward step begins. A step always has the same state.
    fn name_state(&mut self, _step: Step, _state: &[Array]) {}

    fn begin_step(&mut self, _step: Step, _counters: &Counters) -> Result<(), Fault> {
        Ok(())
    }

    /// Follows a step that the epoch takes for the first time, with what that has kept for its adjoint.
    fn remember(&mut self, _step: Step, _kept: &[Array]) {}

    /// Comes once a reversed step has begun. It may replace what a repeat has kept by the same numbers.
    fn recall(&mut self, _step: Step, _kept: &mut [Array]) -> Result<(), Fault> {
        Ok(())
    }

    /// Raises a counter to a value, once its work has come this far.
    fn count(&mut self, counter: &Arc<AtomicU64>, value: u64) {
        counter.store(value, Relaxed);
    }

    /// `work` is that of all the instructions so far.
    fn end_step(&mut self, _work: u64, _counters: &Counters) {}

    /// Replaces a handle to numbers by those numbers.
    fn settle(&mut self, _array: &mut Array) -> Result<(), Fault> {
        Ok(())
    }

    /// Whether it could settle the array without other engines doing the same.
    fn can_settle_alone(&self, _array: &Array) -> bool {
        true
    }

    /// Comes at a boundary that is saved, with its arrays, which later work must leave as they are.
    fn begin_save(&mut self, _arrays: &mut dyn Iterator<Item = &mut Array>) {}

    /// Whether all that came before that boundary has ended, so that `end_save` would not wait.
    fn can_end_save(&self) -> bool {
        true
    }

    /// Waits for that work, and for all that could show a fault in it. Then it makes the boundary's
    /// arrays fit to be written, on any thread. Gives the kinks up to there, which `finish` leaves out.
    fn end_save(&mut self, _arrays: &mut dyn Iterator<Item = &mut Array>) -> Result<u64, Stop> {
        Ok(0)
    }

    /// Waits for all work, and for all that could still show a fault. Gives the kinks since the last call.
    fn finish(&mut self, _counters: &Counters) -> Result<u64, Stop> {
        Ok(0)
    }

    /// Takes a state's checksum, unless it has one.
    fn witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault>;

    fn has_witness(&self, state: u64) -> bool;

    /// For state `n` of the phase that starts at `offset`. A lazy engine may find the fault later.
    fn check_witness(&mut self, offset: u64, n: u64, values: &[Array]) -> Result<(), Stop>;

    /// The state's step has been reversed.
    fn dismiss_witness(&mut self, state: u64) -> Result<(), Stop>;

    /// Takes back one that has been on disk with its state.
    fn recall_witness(&mut self, state: u64, witness: u64);
}

/// The work on a grid's fields, of which an engine holds a part.
pub trait Fields {
    /// The only cells that it needs of an input.
    fn held(&self) -> &Area;

    /// The cells that it restores, which are those that were planned for it.
    fn own(&self) -> Area;

    /// Comes before each instruction, which may take memory that fields have had.
    fn make_room(&mut self);

    /// The arguments are settled, if the work [`waits`](crate::code::Kind::waits).
    fn perform(
        &mut self,
        work: &FieldWork,
        args: &mut dyn Iterator<Item = &Array>,
    ) -> Result<Vec<Array>, Failure>;

    /// From `[layers, rows, columns]` of an area, with zeros elsewhere.
    fn import(&mut self, part: Array, area: Area, layers: usize) -> Array;

    /// From `[layers, rows, columns]` of its own cells.
    fn restore(&mut self, own: Array, layers: usize) -> Result<Array, Fault>;

    /// Takes the witness of the state before the next that goes to disk.
    fn precede_shelving(&mut self, position: u64, values: &[Array]);

    /// Writes a state's fields during so many `steps`. The one before must have been ended.
    fn shelve(&mut self, state: Unlabelled, rows: Rows, steps: u64);

    /// Comes after those steps. Gives the states that now lack only their labels, or waits for `all`.
    fn end_shelving(&mut self, all: bool) -> Result<Vec<Unlabelled>, Fault>;

    /// Gives those up to the state at this position, if that lacks its label.
    fn await_shelving(&mut self, position: u64) -> Result<Vec<Unlabelled>, Fault>;

    /// For the state before a step. It only queues the reading, so damage shows later.
    fn unshelve(
        &mut self,
        step: u64,
        receipt: &Receipt,
        rows: Rows,
        absence: Absence,
    ) -> Result<Vec<Array>, Fault>;

    /// Follows the end of a save, and leaves a testament for its boundary.
    fn bequeath(&mut self, boundary: Boundary) -> Result<(), Fault>;

    /// Comes before any step of an epoch that resumes `from` a testament's boundary.
    fn inherit(
        &mut self,
        testament: Testament,
        heirs: &[usize],
        from: Boundary,
    ) -> Result<(), Fault>;
}

/// The engine of a plain rank, whose machine does all work at once.
pub struct Plain {
    rank: Rank,
    /// The first pass also takes that of the state before each snapshot, which is the last that the
    /// stretch before it recomputes.
    witnesses: BTreeMap<u64, u64>,
}

impl Plain {
    pub fn new(rank: Rank) -> Self {
        Self { rank, witnesses: BTreeMap::new() }
    }
}

impl Engine for Plain {
    fn end_step(&mut self, work: u64, counters: &Counters) {
        counters.work.store(work, Relaxed);
    }

    fn witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault> {
        self.witnesses.entry(state).or_insert_with(|| checksum(values));
        Ok(())
    }

    fn has_witness(&self, state: u64) -> bool {
        self.witnesses.contains_key(&state)
    }

    fn check_witness(&mut self, offset: u64, n: u64, values: &[Array]) -> Result<(), Stop> {
        match self.witnesses.get(&(offset + n)).is_some_and(|&first| first != checksum(values)) {
            true => Err(Stop::drifted(format_args!("rank {}", self.rank.0), n)),
            false => Ok(()),
        }
    }

    fn dismiss_witness(&mut self, state: u64) -> Result<(), Stop> {
        self.witnesses.remove(&state);
        Ok(())
    }

    fn recall_witness(&mut self, state: u64, witness: u64) {
        self.witnesses.entry(state).or_insert(witness);
    }
}
