//! What ends an epoch early.

use super::Node;
use ebbtide_contract::Boundary;
use ebbtide_controller::ledger::{Cause, Setback, Stamp};
use ebbtide_protocol::Error;
use ebbtide_protocol::timeouts::LINK_STALL;
use ebbtide_store::{self as store, Store};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use tokio::time::Instant;

/// Why an epoch cannot go on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EpochError {
    /// Another epoch would fail in the same way.
    Fatal(Error),
    Setback(Setback),
    /// A link to this worker failed.
    Link {
        peer: u32,
        reason: String,
    },
}

impl EpochError {
    pub fn setback(cause: Cause, reason: impl Display) -> Self {
        Self::Setback(Setback { reason: reason.to_string(), cause })
    }

    /// For work that no mistake of a user's can fail, but a machine's can.
    pub fn doubted(self) -> Self {
        match self {
            Self::Fatal(Error::Rejected(reason)) => Self::setback(Cause::Unexplained(None), reason),
            other => other,
        }
    }

    pub fn lost_checkpoint(at: Boundary, error: Error) -> Self {
        Self::setback(Cause::LostCheckpoint(at), format_args!("a checkpoint is lost: {error}"))
    }

    pub fn out_of_turn() -> Self {
        Self::setback(Cause::Crash, "a worker answered out of turn")
    }
}

impl From<Error> for EpochError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::setback(Cause::Crash, reason),
            lasting => Self::Fatal(lasting),
        }
    }
}

/// How the members stood when a read began, which tells what its failure means.
pub struct MembershipSnapshot<'a> {
    node: &'a Node,
    roster_stamp: Stamp,
    some_are_down: bool,
    began: Instant,
}

impl Node {
    /// For what an epoch waits for. A machine that is cut off from it is left as soon as any other.
    pub(super) fn epochs_store(&self) -> Store {
        self.store.bearing_silence_for(LINK_STALL)
    }

    pub(super) fn membership(&self) -> MembershipSnapshot<'_> {
        let roster_stamp = self.known.borrow().roster.stamp;
        let (some_are_down, began) = (self.some_are_down(), Instant::now());
        MembershipSnapshot { node: self, roster_stamp, some_are_down, began }
    }
}

impl MembershipSnapshot<'_> {
    /// Whether every node was up throughout, so that what none of them had is gone.
    pub fn is_complete(&self) -> bool {
        !self.some_are_down && self.is_current()
    }

    fn is_current(&self) -> bool {
        self.node.known.borrow().roster.stamp == self.roster_stamp
    }

    /// Why the nodes that were asked have not answered.
    pub fn unanswered(&self) -> Cause {
        // By now the leader would have given up on nodes that it did not hear either.
        match self.is_current() && self.began.elapsed() >= LINK_STALL {
            true => Cause::CutOff(self.node.me.boot),
            false => Cause::HoldersAway { as_of: None },
        }
    }

    /// Gives `None` if the data will not come back.
    fn holders_away(&self, what: &str, if_down: Cause, error: &Error) -> Option<EpochError> {
        let (cause, why) = match error {
            Error::Lost(_) if !self.is_complete() => (if_down, "waiting for nodes that are down"),
            Error::Unavailable(why) => (self.unanswered(), &**why),
            _ => return None,
        };
        Some(EpochError::setback(cause, format_args!("cannot read {what}: {why}")))
    }

    /// Only its holders can say that a checkpoint is gone, so one that this node cannot reach never is.
    pub fn on_checkpoint(&self, at: Boundary, error: store::Error) -> EpochError {
        let (cause, why) = match &error {
            store::Error::Unavailable(why) => (self.unanswered(), &**why),
            store::Error::Failing(why) => (Cause::CheckpointAway(at), &**why),
            store::Error::Lost(_) if !self.is_complete() => {
                (Cause::CheckpointAway(at), "no machine that is up has all of it")
            }
            _ => return EpochError::lost_checkpoint(at, error.into()),
        };
        EpochError::setback(cause, format_args!("cannot read a checkpoint: {why}"))
    }

    /// For a search, which waits for holders that are down or whose disks fail until it is `impatient`.
    pub fn on_state(&self, at: Boundary, error: store::Error, impatient: bool) -> EpochError {
        let has_given_up = impatient && !matches!(error, store::Error::Unavailable(_));
        let (error, if_down) =
            (error.into(), Cause::HoldersAway { as_of: Some(self.roster_stamp) });
        let away = self.holders_away("a checkpoint", if_down, &error).filter(|_| !has_given_up);
        away.unwrap_or_else(|| EpochError::lost_checkpoint(at, error))
    }

    pub fn on_input(&self, error: Error) -> EpochError {
        let if_down = Cause::InputsAway { as_of: self.roster_stamp };
        self.holders_away("the inputs", if_down, &error).unwrap_or_else(|| match error {
            Error::Lost(why) => {
                EpochError::Fatal(Error::Lost(format!("{why}; submit the job again")))
            }
            other => EpochError::Fatal(other),
        })
    }
}
