//! The pass that sends a whole traced program through the emitter.

use super::{Emitter, Names, Runs};
use crate::powers::{Derivative, as_powers};
use ebbtide_ir::{Block, RankProgram, Tables, WholeGrid};
use std::sync::Arc;

/// A rank's program without repeated or needlessly looped work.
pub struct Hoisted {
    /// It goes on to write the adjoint, with what it knows of the forward values.
    pub(crate) emitter: Emitter,
    pub main: Block,
    /// How many of the first phases get the plain adjoint. All ranks must have the same.
    pub plain_phases: usize,
    /// What it was made from, if it runs on blocks.
    pub whole: Option<Arc<WholeGrid>>,
}

/// It is prepared for a gradient with respect to the inputs in `wrt`, if there are any.
pub fn hoist(rank: &RankProgram, wrt: &[&str]) -> Hoisted {
    let rescaled = crate::limiters::rescaled(rank);
    let rank = rescaled.as_ref().unwrap_or(rank);
    let powers = (!wrt.is_empty()).then(|| as_powers(rank, Derivative::Gradient)).flatten();
    let rank = powers.as_ref().unwrap_or(rank);
    let mut emitter = Emitter::new(&rank.tables);
    if !wrt.is_empty() {
        emitter.pinned = super::pinned::pinned(&rank.main, wrt);
    }
    emitter.open(Runs::AtMostOnce);
    emitter.inline(&rank.main, &mut Names::default(), Some(&rank.tables.types));
    let main = emitter.close(Vec::new());
    Hoisted { emitter, main, plain_phases: 0, whole: None }
}

impl Hoisted {
    /// For a pass that only changes the order of instructions.
    pub fn parts_mut(&mut self) -> (&mut Block, &Tables) {
        (&mut self.main, &self.emitter.tables)
    }

    pub fn to_program(&self) -> RankProgram {
        RankProgram { tables: self.emitter.tables.clone(), main: self.main.clone() }
    }
}
