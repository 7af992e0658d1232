//! Lets a checkpoint wait for the work before it, while its block goes on.

use crate::{Block, DivisionId, Fault, Field, Pending, Stored};
use std::collections::VecDeque;

/// A place in a block's work.
pub struct Milestone {
    batches: u64,
    /// Those since the last were taken: a count, and what must be added to it.
    kinks: (u64, VecDeque<Pending>),
}

impl Block {
    /// All blocks must call this alike. Each may then wait for what came before, or not, as it likes.
    /// The `fields` are brought to the last step's division, and replaced by handles that stay there.
    pub fn milestone(&mut self, fields: &mut [Field]) -> Milestone {
        self.enter(self.team.as_ref().map_or(DivisionId::HOME, |team| team.of_step));
        self.bring(fields);
        fields.iter_mut().for_each(|field| *field = field.pinned());
        self.close_round(self.submitted);
        Milestone { batches: self.submitted, kinks: std::mem::take(&mut self.kinks) }
    }

    /// Whether all blocks' results before it had come when it last looked.
    pub fn has_passed(&self, milestone: &Milestone) -> bool {
        self.merged() >= milestone.batches
    }

    /// Waits for those, and gives its kinks.
    pub fn pass(&mut self, Milestone { batches, kinks }: &Milestone) -> Result<u64, Fault> {
        self.await_round(*batches)?;
        kinks.1.iter().try_fold(kinks.0, |sum, it| Ok(sum + self.wait(it)?[0].to_bits()))
    }

    /// For one of a milestone's fields. It waits for no later work.
    pub fn store_at(&mut self, milestone: &Milestone, field: &Field) -> Result<Stored, Fault> {
        self.advance(milestone.batches, 0)?;
        Ok(Stored::new(field))
    }
}
