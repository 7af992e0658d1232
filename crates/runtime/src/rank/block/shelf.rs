//! A block's states on their way to disk. The engine writes their fields behind the next steps. The
//! label must have their numbers and witnesses, and so follows once those have come.

use super::OnBlock;
use super::awaited::Awaited;
use super::witnesses::Sum;
use crate::rank::shelf::{Rows, Unlabelled};
use ebbtide_blocks::{Fault, Field, Shelving};
use ebbtide_ir::Array;
use std::sync::Arc;

/// What a draft takes besides its arrays.
const DRAFT_BYTES: usize = 1024;

pub struct Drafts {
    /// The witness of the state before the one at this position.
    before: Option<(u64, Vec<Sum>)>,
    /// It takes the place of a snapshot in memory, as its fields do.
    newest: Option<Draft>,
    /// Those whose fields' jobs are all queued.
    older: Awaited<Draft>,
}

struct Draft {
    state: Unlabelled,
    shelving: Shelving,
    sums: [Option<Vec<Sum>>; 2],
}

impl Drafts {
    pub fn new(room_bytes: usize) -> Self {
        Self { before: None, newest: None, older: Awaited::with_room(room_bytes) }
    }
}

impl OnBlock {
    pub(super) fn witness_before_shelving(&mut self, position: u64, values: &[Array]) {
        self.drafts.before = Some((position, self.sums(values)));
    }

    pub(super) fn begin_draft(&mut self, mut state: Unlabelled, rows: Rows, steps: u64) {
        let (values, mut fields) = (&mut state.snapshot.values, Vec::new());
        let before = self.drafts.before.take().filter(|before| before.0 == state.position);
        let sums = [before.map(|before| before.1), Some(self.sums(values))];
        for (place, array) in values.iter_mut().enumerate() {
            if let Some(field) = array.held::<Field>() {
                fields.push(field.clone());
                state.fields.push(place);
                *array = Array::default();
            }
        }
        state.row_bytes = self.engine.shelf_bytes(&fields);
        let (slot, courier) = (Arc::new(rows.last(state.row_bytes)), state.shipment.clone());
        let shelving = self.engine.shelve(fields, slot, courier.map(|it| it as _), steps);
        self.drafts.newest = Some(Draft { state, shelving, sums });
    }

    /// Gives those that are due, or `all`. One whose fields could not be written has no receipt.
    pub(super) fn end_draft(&mut self, all: bool) -> Result<Vec<Unlabelled>, Fault> {
        self.engine.end_shelving();
        if let Some(draft) = self.drafts.newest.take() {
            let arrays = draft.state.snapshot.values.iter().map(Array::block_bytes);
            self.drafts.older.push(&self.engine, DRAFT_BYTES + arrays.sum::<usize>(), draft);
        }
        if all {
            self.drafts.before = None;
        }
        let mut ended = Vec::new();
        while let Some(draft) = match all {
            true => self.drafts.older.next_of_all(),
            false => self.drafts.older.next_due(&self.engine),
        } {
            ended.push(self.complete(draft)?);
        }
        Ok(ended)
    }

    pub(super) fn await_draft(&mut self, position: u64) -> Result<Vec<Unlabelled>, Fault> {
        let is_newest = self.drafts.newest.as_ref().is_some_and(|it| it.state.position == position);
        let mut ended = if is_newest { self.end_draft(false)? } else { Vec::new() };
        while self.drafts.older.iter().any(|draft| draft.state.position == position)
            && let Some(draft) = self.drafts.older.next_of_all()
        {
            ended.push(self.complete(draft)?);
        }
        Ok(ended)
    }

    fn complete(
        &mut self,
        Draft { mut state, shelving, sums }: Draft,
    ) -> Result<Unlabelled, Fault> {
        state.snapshot.values.iter_mut().try_for_each(|array| self.await_numbers(array))?;
        for (witness, sums) in state.witnesses.iter_mut().zip(sums) {
            *witness = sums.map(|sums| self.number_of(&sums)).transpose()?;
        }
        state.receipt = self.engine.receipt(shelving)?;
        Ok(state)
    }
}
