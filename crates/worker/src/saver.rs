//! A worker's side of a checkpoint.

use super::{Event, Holder, Order, out_of_turn};
use ebbtide_protocol::Reached;
use ebbtide_runtime::{Checkpoint, Checkpoints, Part, Plan};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

/// A rank leaves in pieces, so that saving it takes little memory. One chunk is hashed only once.
const PIECE_BYTES: usize = ebbtide_store::CHUNK_BYTES;

pub struct Saver {
    checkpoints: Arc<Checkpoints>,
    plan: Plan,
    ranks: usize,
    /// The ranks that the checkpoint under way still lacks.
    awaited: usize,
    stored_stage: Option<usize>,
    /// It takes the orders that come after the last checkpoint.
    pub holder: Holder,
}

type Send<'a> = &'a mut dyn FnMut(Event);

impl Saver {
    pub(super) fn new(checkpoints: Arc<Checkpoints>, plan: Plan, ranks: usize) -> Self {
        Self { checkpoints, plan, ranks, awaited: 0, stored_stage: None, holder: Holder::default() }
    }

    pub fn obey(&mut self, order: Order, send: Send) {
        match order {
            Order::Propose => send(Event::Proposed(self.checkpoints.propose())),
            Order::Locate => send(Event::Proposed(Some(self.checkpoints.next_boundary()))),
            Order::Capture { from, stored_stage } => {
                from.inspect(|_| self.checkpoints.spare_fixed_part(stored_stage));
                self.checkpoints.decide(from);
                (self.awaited, self.stored_stage) = (from.map_or(0, |_| self.ranks), stored_stage);
            }
            Order::HandOver(number, asks) => send(self.holder.hand_over(number, &asks)),
            _ => send(Event::Failed(out_of_turn())),
        }
    }

    /// Tells any thread in which phase the slowest rank is.
    pub fn phase_finder(&self) -> impl Fn() -> usize + use<> {
        let (checkpoints, plan) = (self.checkpoints.clone(), self.plan.clone());
        move || plan.phase_at(checkpoints.last_boundary())
    }

    pub fn is_busy(&self) -> bool {
        self.awaited > 0
    }

    /// Sends one rank, if one is ready in time. Once the ranks have `finished`, none will be.
    pub fn work(&mut self, within: Duration, finished: bool, send: Send) {
        if finished {
            self.awaited = 0;
            return send(Event::Captured(None, None));
        }
        let Some(checkpoint) = self.checkpoints.take(within) else { return };
        let boundary = checkpoint.boundary;
        let stage = self.plan.stage(boundary);
        let fixed = (self.stored_stage != Some(stage)).then_some(Part::Fixed);
        let mut parts = fixed.into_iter().chain([Part::Moving]);
        if let Err(error) = parts.try_for_each(|part| write(&checkpoint, part, send)) {
            if checkpoint.is_late() {
                return self.work(within, true, send);
            }
            return send(Event::Failed(ebbtide_protocol::Error::unavailable(error)));
        }
        let area = self.plan.block.map(|_| (checkpoint.rank.0, checkpoint.area()));
        drop(checkpoint);
        self.awaited -= 1;
        if self.awaited == 0 {
            let progress = self.plan.progress_at(boundary);
            send(Event::Captured(Some(Reached { boundary, stage, progress }), area));
        }
    }
}

fn write(checkpoint: &Checkpoint, part: Part, send: Send) -> io::Result<()> {
    let mut pieces = Pieces { piece: Vec::new(), checkpoint, part, send };
    checkpoint.write(part, &mut pieces)?;
    pieces.flush()
}

struct Pieces<'a> {
    piece: Vec<u8>,
    checkpoint: &'a Checkpoint,
    part: Part,
    send: Send<'a>,
}

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.checkpoint.is_late() {
            return Err(io::Error::other("the ranks have ended"));
        }
        let piece = std::mem::take(&mut self.piece).into();
        (self.send)(Event::Piece(self.checkpoint.rank.0, self.part, piece));
        Ok(())
    }
}
