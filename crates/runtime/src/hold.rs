//! For tests: a job waits at a step that they name, so that no fault races it.
//!
//! A save is complete only some steps after its boundary. So each checkpoint lets a held job go a
//! little further, by the same steps on all workers, and checkpoints become ever rarer meanwhile.

use crate::{Boundary, Plan};

/// More than blocks queue, or ranks lag.
const STEPS_A_CHECKPOINT: u64 = 256;

#[derive(Default)]
pub struct Hold {
    /// The forward and the reversed steps at which the job waits, as its progress counts them.
    steps: [Option<u64>; 2],
    /// Where the last checkpoint was to be taken, or else where the epoch began.
    saved_from: Option<Boundary>,
    is_reached: bool,
    /// The checkpoints since then.
    checkpoints: u32,
}

impl Hold {
    /// Gives whether that is a change.
    pub fn move_to(&mut self, steps: [Option<u64>; 2]) -> bool {
        let is_new = steps != self.steps;
        if is_new {
            *self = Self { steps, saved_from: self.saved_from, ..Self::default() };
        }
        is_new
    }

    pub fn note_checkpoint(&mut self, from: Boundary) {
        self.saved_from = Some(from.next_resumable());
        self.checkpoints += u32::from(self.is_reached);
    }

    /// How many times as long as usual the job rests before its next checkpoint.
    pub fn rests(&self) -> u32 {
        1 << self.checkpoints.saturating_sub(1).min(16)
    }

    pub fn stops(&mut self, boundary: Boundary, plan: &Plan) -> bool {
        if boundary.is_repeat() {
            return false;
        }
        let from = *self.saved_from.get_or_insert(boundary);
        let (way, at) = (usize::from(boundary.is_reverse()), plan.progress_at(boundary));
        let done = [at.forward_steps, at.reversed_steps][way];
        let is_beyond = self.steps[way].is_some_and(|held| done >= held);
        self.is_reached |= is_beyond;
        is_beyond && boundary.0 >= from.0 + STEPS_A_CHECKPOINT
    }
}
