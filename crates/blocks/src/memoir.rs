//! What a later epoch must know to use the log and the snapshots of this one.

use crate::itinerary::Itinerary;
use crate::kept::{Doubts, History};
use crate::margin::Margin;
use crate::{Block, DivisionId, Fault};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;

/// Any block's serves a block that has kept nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Memoir {
    /// Blocks whose memoirs have the same can go on together.
    pub digest: u64,
    itinerary: Itinerary,
    span: Margin,
    deepest: Vec<(usize, Margin)>,
    latest_step: u64,
    has_turned: bool,
    log: History,
}

/// One that lacks the halos whose rounds are still on their way.
pub struct DraftMemoir(Memoir, Doubts);

impl Memoir {
    /// It knows no division after this one.
    pub fn newest(&self) -> DivisionId {
        self.itinerary.newest()
    }
}

impl DraftMemoir {
    /// Once all the rounds before it have come.
    pub fn finish(self) -> Memoir {
        let Self(mut memoir, doubts) = self;
        memoir.log.settle(doubts);
        memoir
    }
}

impl Block {
    /// For a block with a log, between two batches. It goes with that log's notes as they now are.
    pub fn draft_memoir(&mut self) -> Option<DraftMemoir> {
        let team = self.team.as_mut()?;
        let (log, doubts) = team.kept.as_mut()?.history().ok()?;
        let memoir = Memoir {
            digest: team.digest,
            itinerary: team.course.itinerary.clone(),
            span: team.span,
            deepest: team.deepest.clone().into_iter().collect(),
            latest_step: team.latest_step,
            has_turned: team.course.has_turned,
            log,
        };
        Some(DraftMemoir(memoir, doubts))
    }

    /// Comes before any step, once the log has the memoir's notes. The `heirs` have only those, and
    /// none of its halos. All blocks must call this alike.
    pub fn inherit(&mut self, memoir: Memoir, heirs: &[usize]) -> Result<(), Fault> {
        let Memoir { digest, itinerary, span, deepest, latest_step, has_turned, log } = memoir;
        let team = self.team.as_mut().expect("only one of several has a memoir");
        team.digest = FxBuildHasher.hash_one((team.digest, digest, heirs));
        (team.course.itinerary, team.course.has_turned) = (itinerary, has_turned);
        (team.span, team.latest_step) = (span, latest_step);
        team.deepest = FxHashMap::from_iter(deepest);
        team.kept.as_mut().expect("it has a log").inherit(log, heirs)
    }
}
