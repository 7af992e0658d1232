//! Pairs one rank's receives with its messages.
//!
//! The pairing is always the one that this would give: sort the messages by stamp, and let each
//! receive, in posting order, take the first that fits it. Timing only decides when a pair is known.
//! A receive from a named source knows as soon as the message is here. One from any source must
//! wait until the message's round has closed, for only then can no lesser one come.

use crate::message::{Header, Message, Stamp};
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
    fn fits(&self, header: &Header) -> bool {
        self.source.is_none_or(|source| source == header.stamp.source)
            && self.tag.is_none_or(|tag| tag == header.tag)
            && self.context == header.context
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
        self.matched.is_none() && self.pattern.fits(header)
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
    pub messages: Vec<Message>,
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
                || !self.messages.iter().any(|earlier| receive.wants(&earlier.header)))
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
    pub fn peek(&self, pattern: &Pattern) -> Option<&Message> {
        Some(&self.messages[self.candidate(pattern, self.receives.len())?])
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
        self.messages.iter().any(|message| pattern.fits(&message.header))
    }

    /// The messages that have arrived but have not been waited for.
    pub fn unreceived(&self) -> impl Iterator<Item = &Message> {
        self.messages.iter().chain(self.receives.iter().filter_map(|r| r.matched.as_ref()))
    }

    pub fn match_all(&mut self) {
        if self.has_open_choices() {
            (0..self.receives.len()).for_each(|index| self.try_match(index));
        }
    }

    fn try_match(&mut self, index: usize) {
        let Receive { pattern, matched: None, .. } = self.receives[index] else { return };
        if let Some(message) = self.candidate(&pattern, index) {
            self.receives[index].matched = Some(self.messages.remove(message));
            self.open_choices -= usize::from(pattern.source.is_none());
        }
    }

    /// The message that is sure to go to a receive with `earlier` receives before it.
    fn candidate(&self, pattern: &Pattern, earlier: usize) -> Option<usize> {
        let headers = self.messages.iter().map(|message| &message.header).enumerate();
        let mut fitting = headers.filter(|(_, header)| pattern.fits(header));
        let (index, header) = match pattern.source.is_some() || self.in_arrival_order {
            true => fitting.next(),
            false if self.gathered == Some(pattern.context) => fitting.min_by_key(|(_, h)| h.stamp),
            false => fitting.filter(|(_, h)| self.is_closed(&h.stamp)).min_by_key(|(_, h)| h.stamp),
        }?;
        let is_contested =
            self.has_open_choices() && self.receives[..earlier].iter().any(|r| r.wants(header));
        (!is_contested).then_some(index)
    }
}
