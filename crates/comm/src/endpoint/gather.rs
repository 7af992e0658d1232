//! Receives from any source that wait for their senders, and not for a round to close.

use super::Endpoint;
use super::matcher::Pattern;
use crate::Pass;
use crate::queue::Sought;
use ebbtide_ir::Context;
use serde::{Deserialize, Serialize};

/// A context in which this many ranks can send to one, each at most once a step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gather {
    pub context: Context,
    pub senders: usize,
}

impl Endpoint {
    /// In the rest of a step in which the rank has received in one of these, it may send only to
    /// itself, and no rank may poll, choose or await a sum. The matches are then those of the rounds.
    pub fn expect_gathers(&mut self, gathers: &[Gather]) {
        self.gathers = gathers.into();
    }

    /// Matches a receive of a gather if all the senders have sent in this step. What they sent
    /// earlier came earlier, so nothing is missing. Otherwise the round closes as usual.
    pub(super) fn try_gather(&mut self, Pattern { context, .. }: Pattern) {
        let Some(gather) = self.gathers.iter().find(|gather| gather.context == context) else {
            return;
        };
        let (context, step) = (Some(context), Some(self.step.number));
        let here = self.matcher.messages.find(Sought { context, step, ..Sought::default() });
        if self.step.pass == Pass::First && here.count() == gather.senders {
            (self.matcher.gathered, self.made.has_gathered) = (context, true);
            self.matcher.match_all();
        }
    }

    /// The round of what the rank sends, as if its gathers had waited for one to close.
    pub(super) fn round(&self) -> u32 {
        self.closure.round.max(self.made.has_gathered.into())
    }
}
