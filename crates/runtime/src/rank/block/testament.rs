//! Writes down, at each checkpoint, what an epoch that resumes there needs to use this one's log.

use super::OnBlock;
use super::estate::Testament;
use crate::Boundary;
use ebbtide_blocks::{DraftMemoir, Fault};
use ebbtide_comm::Index;

/// One that awaits the rounds before its boundary.
pub struct Draft(DraftMemoir, Index<Vec<u8>>);

impl OnBlock {
    pub(super) fn begin_testament(&mut self) {
        self.testament = self.copies.as_ref().and_then(|copies| {
            let memoir = self.engine.draft_memoir()?;
            Some(Draft(memoir, copies.estate.log.notes().clone()))
        });
    }

    /// Once those rounds have come.
    pub(super) fn end_testament(&mut self, boundary: Boundary, is_only: bool) -> Result<(), Fault> {
        let draft = self.testament.take().filter(|_| !boundary.is_repeat());
        if let Some((Draft(memoir, notes), copies)) = draft.zip(self.copies.clone()) {
            self.write_samples()?;
            let (memoir, samples) = (memoir.finish(), self.samples.written.clone());
            copies.estate.bequeath(boundary, &Testament { memoir, notes, samples }, is_only);
        }
        Ok(())
    }

    /// It then leaves one of its own, so that the heirs are survivors of the next loss.
    pub(super) fn follow_testament(
        &mut self,
        Testament { memoir, notes, samples }: Testament,
        heirs: &[usize],
        boundary: Boundary,
    ) -> Result<(), Fault> {
        *self.copies.as_ref().expect("only then is anything left").estate.log.notes() = notes;
        self.samples.written = samples;
        self.engine.inherit(memoir, heirs)?;
        self.begin_testament();
        self.end_testament(boundary, true)
    }
}
