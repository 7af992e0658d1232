//! Pairs one rank's receives with its messages.
//!
//! The pairing is always the one that this would give: sort the messages by stamp, and let each
//! receive, in posting order, take the first that fits it. Timing only decides when a pair is known.
//! A receive from a named source knows as soon as the message is here. One from any source must
//! wait until the message's round has closed, for only then can no lesser one come.

use crate::message::{Header, Message, Stamp};
use crate::queue::{Queue, Seen, Sought};
use ebbtide_ir::{Context, Rank, Site};
use serde::{Deserialize, Serialize};

/// The messages that a receive or probe accepts. `None` stands for any.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Pattern {
    pub context: Context,
    pub source: Option<Rank>,
    pub tag: Option<i64>,
}

impl Pattern {
    fn sought(&self) -> Sought {
        Sought { context: Some(self.context), source: self.source, tag: self.tag, step: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Receive {
    pub request: i64,
    pub pattern: Pattern,
    pub site: Site,
    pub matched: Option<Message>,
}

impl Receive {
    fn wants(&self, header: &Header) -> bool {
        self.matched.is_none() && self.pattern.sought().fits(header)
    }

    fn is_open_choice(&self) -> bool {
        self.matched.is_none() && self.pattern.source.is_none()
    }
}

#[derive(Default)]
pub(super) struct Matcher {
    /// In posting order.
    pub receives: Vec<Receive>,
    /// The unmatched messages. Those of one source are in the order in which it sent them.
    pub messages: Queue,
    /// The step and round before which all rounds are closed. Until a step's first round closes,
    /// the messages of earlier steps may still be on their way, so nothing counts as closed.
    closed_before: (u64, u32),
    /// A context in which no more messages can come during this step.
    pub gathered: Option<Context>,
    /// How many receives are open choices. With none, no receive wants any of `messages`.
    open_choices: usize,
    /// In tests, every message counts as closed, and the first to have come is taken.
    pub in_arrival_order: bool,
}

impl Matcher {
    pub fn with_receives(receives: Vec<Receive>) -> Self {
        let open_choices = receives.iter().filter(|receive| receive.is_open_choice()).count();
        Self { receives, open_choices, ..Self::default() }
    }

    pub fn post(&mut self, request: i64, pattern: Pattern, site: Site) {
        self.receives.push(Receive { request, pattern, site, matched: None });
        self.open_choices += usize::from(pattern.source.is_none());
        self.try_match(self.receives.len() - 1);
    }

    pub fn arrive(&mut self, message: Message) {
        if let Some(receive) = self.receives.iter_mut().find(|r| r.wants(&message.header))
            && receive.pattern.source.is_some()
            && (self.open_choices == 0
                || self.messages.find(receive.pattern.sought()).next().is_none())
        {
            receive.matched = Some(message);
        } else {
            self.messages.push(message);
            if self.in_arrival_order {
                self.match_all();
            }
        }
    }

    /// Moves on to a round. Every message of the rounds before it must have arrived.
    pub fn enter(&mut self, step: u64, round: u32) {
        let closed_before = if round == 0 { (0, 0) } else { (step, round) };
        if std::mem::replace(&mut self.closed_before, closed_before) != closed_before {
            self.match_all();
        }
    }

    pub fn is_closed(&self, stamp: &Stamp) -> bool {
        self.in_arrival_order || (stamp.step, stamp.round) < self.closed_before
    }

    pub fn position(&self, request: i64) -> Option<usize> {
        self.receives.iter().position(|receive| receive.request == request)
    }

    /// Removes a receive that has its message.
    pub fn take(&mut self, index: usize) -> Option<Message> {
        self.receives[index].matched.as_ref()?;
        self.receives.remove(index).matched
    }

    /// The message that a receive would take if it were posted now.
    pub fn peek(&self, pattern: &Pattern) -> Option<Seen> {
        self.candidate(pattern, self.receives.len())
    }

    pub fn has_open_choices(&self) -> bool {
        self.open_choices > 0
    }

    /// Whether closing the round would match a receive.
    pub fn awaits_closure(&self) -> bool {
        self.has_open_choices()
            && self.receives.iter().any(|r| r.is_open_choice() && self.offers(&r.pattern))
    }

    pub fn offers(&self, pattern: &Pattern) -> bool {
        self.messages.find(pattern.sought()).next().is_some()
    }

    /// The messages that receives have, but that have not been waited for.
    pub fn matched(&self) -> impl Iterator<Item = &Message> {
        self.receives.iter().filter_map(|receive| receive.matched.as_ref())
    }

    /// Of the messages that have arrived but have not been waited for.
    pub fn oldest_unreceived(&self) -> Option<Header> {
        let unmatched = self.messages.find(Sought::default()).map(|seen| seen.header);
        unmatched.chain(self.matched().map(|m| m.header)).min_by_key(|header| header.stamp)
    }

    pub fn match_all(&mut self) {
        if self.has_open_choices() {
            (0..self.receives.len()).for_each(|index| self.try_match(index));
        }
    }

    fn try_match(&mut self, index: usize) {
        let Receive { pattern, matched: None, .. } = self.receives[index] else { return };
        if let Some(seen) = self.candidate(&pattern, index)
            && let Some(message) = self.messages.remove(seen.at)
        {
            self.receives[index].matched = Some(message);
            self.open_choices -= usize::from(pattern.source.is_none());
        }
    }

    /// The message that is sure to go to a receive with `earlier` receives before it.
    fn candidate(&self, pattern: &Pattern, earlier: usize) -> Option<Seen> {
        let (mut fitting, stamp) =
            (self.messages.find(pattern.sought()), |m: &Seen| m.header.stamp);
        let seen = match pattern.source.is_some() || self.in_arrival_order {
            true => fitting.next(),
            false if self.gathered == Some(pattern.context) => fitting.min_by_key(stamp),
            false => fitting.filter(|m| self.is_closed(&m.header.stamp)).min_by_key(stamp),
        }?;
        let is_contested = self.has_open_choices()
            && self.receives[..earlier].iter().any(|r| r.wants(&seen.header));
        (!is_contested).then_some(seen)
    }
}
