//! The operations of the IR on messages between two ranks.

use super::bounds::Way;
use super::matcher::Pattern;
use super::{Endpoint, Obstacle};
use crate::exchange::{Choice, Trigger};
use crate::message::{Header, Kind, Message, Stamp, resized};
use crate::queue::Seen;
use crate::record::{Event, Record};
use crate::{Awaited, Error, MOST_ELEMENTS, Misuse, Pass, Ticket};
use ebbtide_ir::{ANY, Array, Channel, Context, DType, NOBODY, Rank, Site, Type};
use serde::{Deserialize, Serialize};
use std::task::{Poll, ready};

/// A request is a whole number below 2^53, made of its step, its ordinal and two flags. A repeated
/// step makes the same ones, as it must: they can be part of the state.
pub const MOST_A_STEP: u32 = 1 << 25;
pub(super) const SUM: i64 = 1;
pub(super) const REVERSED: i64 = 2;

pub struct Outgoing {
    pub context: Context,
    pub payload: Array,
    pub dtype: DType,
    pub destination: i64,
    pub tag: i64,
    /// How many of the payload's elements to send.
    pub count: i64,
}

/// What a wait was traced to receive.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub channel: Channel,
    dtype: DType,
    room: usize,
}

impl Expected {
    pub fn new(channel: Channel, payload: &Type) -> Self {
        Self { channel, dtype: payload.dtype, room: payload.elements() }
    }
}

pub struct Received {
    /// Padded with zeros to the receive's length.
    pub payload: Array,
    pub tag: i64,
    /// Its peer is the source.
    pub ticket: Ticket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Found {
    pub source: i64,
    pub tag: i64,
    pub count: i64,
}

impl Endpoint {
    /// It is pending only after a mistake.
    pub fn send(&mut self, outgoing: Outgoing, site: Site) -> Poll<Ticket> {
        let Outgoing { context, payload, dtype, destination, tag, count } = outgoing;
        ready!(self.resume_call());
        if destination == NOBODY {
            return Poll::Ready(Ticket::NONE);
        }
        let peer = ready!(self.peer(destination, site));
        let most = payload.len().min(MOST_ELEMENTS);
        if tag < 0 {
            return self.misuse(Misuse::Tag(tag), site);
        } else if !(0..=most as i64).contains(&count) {
            return self.misuse(Misuse::Count { count, most }, site);
        }
        ready!(self.count(Way::Sent, context, count as usize, site));
        let sequence = ready!(self.ordinal(self.made.messages, site));
        self.made.messages += 1;
        let event = Event::Sent { to: peer, tag, count: count as u32 };
        ready!(self.note_or_check(event, site));
        let (kind, step) = (Kind::Ordinary(self.step.pass), self.step.number);
        let header = Header { context, tag, dtype, ..self.header(kind, step, sequence, site) };
        if !self.has_kept(peer) {
            let payload = resized(payload, count as usize);
            self.must_flush |= self.exchange.send(peer, Message::new(header, payload));
        }
        Poll::Ready(Ticket {
            peer: destination,
            step: step as i64,
            sequence: sequence.into(),
            count,
        })
    }

    /// Posts a receive, and returns its request. It is pending only after a mistake.
    pub fn post(&mut self, context: Context, source: i64, tag: i64, site: Site) -> Poll<i64> {
        ready!(self.resume_call());
        if source == NOBODY {
            return Poll::Ready(NOBODY);
        }
        let pattern = ready!(self.pattern(context, source, tag, site));
        let request = ready!(self.request(self.made.receives, site));
        self.made.receives += 1;
        if self.step.pass != Pass::Repeat {
            self.matcher.post(request, pattern, site);
        }
        Poll::Ready(request)
    }

    pub fn wait(&mut self, request: i64, expected: Expected, site: Site) -> Poll<Received> {
        let Expected { channel, room, .. } = expected;
        if request == NOBODY {
            let payload = Array::filled(room, 0.0);
            return Poll::Ready(Received { payload, tag: 0, ticket: Ticket::NONE });
        }
        let message = ready!(match self.step.pass {
            Pass::Repeat => self.wait_again(site),
            Pass::First | Pass::Reverse => self.wait_for_match(request, site),
        });
        let Header { stamp, context, tag, dtype, .. } = message.header;
        let count = message.payload.len();
        // Ranks agree by channel on which messages have adjoints.
        if context != channel.context || channel.tag.is_some_and(|known| tag != i64::from(known)) {
            return self.misuse(Misuse::Channel, site);
        }
        if count > room || dtype != expected.dtype {
            let (at, sent) = (self.place(site), message.header.origin());
            return self.stop(Into::into(match count > room {
                true => Error::Truncated { at, room, sent, count },
                false => Error::WrongType { at, expected: expected.dtype, sent, found: dtype },
            }));
        }
        // The end that is inside has no adjoint.
        if self.step.pass == Pass::First && message.header.site.in_custom != site.in_custom {
            let (at, sent) = (self.place(site), message.header.origin());
            return self.stop(Error::CrossesRule { at, sent }.into());
        }
        ready!(self.count(Way::Received, context, count, site));
        let Stamp { source, sequence, step, .. } = stamp;
        let age = self.step.number.wrapping_sub(step) as u32;
        let event = Event::Received { from: source, age, sequence, tag, count: count as u32 };
        ready!(self.note_or_check(event, site));
        if self.step.pass == Pass::First {
            self.lateness.note(&message);
        }
        let (peer, sequence) = (source.0.into(), sequence.into());
        let ticket = Ticket { peer, step: step as i64, sequence, count: count as i64 };
        Poll::Ready(Received { payload: resized(message.payload, room), tag, ticket })
    }

    fn wait_for_match(&mut self, request: i64, site: Site) -> Poll<Message> {
        ready!(self.resume_call());
        let Some(index) = self.matcher.position(request) else {
            return self.misuse(Misuse::Request, site);
        };
        let pattern = self.matcher.receives[index].pattern;
        self.attempt(
            site,
            |_| false,
            |this| {
                this.try_gather(pattern);
                this.matcher.take(index).ok_or_else(|| awaiting(pattern))
            },
        )
    }

    fn wait_again(&mut self, site: Site) -> Poll<Message> {
        ready!(self.resume_call());
        let next = self.record.as_ref().and_then(Record::peek);
        let Some(Event::Received { from, age, sequence, tag, .. }) = next else {
            return self.misuse(Misuse::Diverged, site);
        };
        let step = self.step.number - u64::from(age);
        let awaits = Awaited::Message { source: Some(from), tag: Some(tag) };
        self.attempt(
            site,
            |_| false,
            |this| this.repeated.take(from, step, sequence).ok_or_else(|| from_rank(from, &awaits)),
        )
    }

    /// The position of a request that has completed, or -1. Of several, it is the one whose message
    /// has the least stamp; a sum counts after the messages of the round in which it completed.
    pub fn choose(&mut self, requests: &[i64], blocking: bool, site: Site) -> Poll<i64> {
        ready!(self.resume_call());
        let live = || (0..).zip(requests.iter().copied()).filter(|(_, request)| *request != NOBODY);
        if live().next().is_none() {
            return Poll::Ready(-1);
        }
        match self.replay() {
            Some(Some(Event::Chose(index))) => return Poll::Ready(index),
            Some(_) => return self.misuse(Misuse::Diverged, site),
            None if live().any(|(_, request)| self.completion(request).is_none()) => {
                return self.misuse(Misuse::Request, site);
            }
            None => {}
        }
        let completed = |this: &Self| {
            let stamps = live().filter_map(|(i, request)| Some((this.completion(request)??, i)));
            stamps.collect::<Vec<_>>()
        };
        let seen = std::cell::Cell::new(0);
        let has_come = |this: &Self| completed(this).len() > seen.get();
        let index = ready!(self.attempt(site, has_come, |this| {
            if !blocking && this.is_refused() {
                return Ok(-1);
            }
            let completed = completed(this);
            seen.set(completed.len());
            let choice = match completed.iter().min() {
                // With all complete, no closure could change the answer.
                Some((stamp, index))
                    if this.matcher.is_closed(stamp) || completed.len() == live().count() =>
                {
                    return Ok(*index);
                }
                Some(_) => Choice::Ready,
                None if blocking => Choice::None,
                None => Choice::Polling,
            };
            let sums = live().filter_map(|(_, request)| this.open_sum(request));
            sums.for_each(|sum| this.watch(&sum.outcome));
            let receives = live().filter_map(|(_, request)| this.matcher.position(request));
            let sources = receives.filter_map(|i| this.matcher.receives[i].pattern.source);
            let awaits = Some(Awaited::OneOf(sources.collect()));
            Err(Obstacle { trigger: Trigger::MessageOrSum, choice, awaits })
        }));
        self.note(Event::Chose(index));
        Poll::Ready(index)
    }

    /// Looks at the message that a receive would take if it were posted now.
    pub fn probe(
        &mut self,
        context: Context,
        source: i64,
        tag: i64,
        blocking: bool,
        site: Site,
    ) -> Poll<Option<Found>> {
        ready!(self.resume_call());
        if source == NOBODY {
            return Poll::Ready(Some(Found { source, tag: 0, count: 0 }));
        }
        let pattern = ready!(self.pattern(context, source, tag, site));
        match self.replay() {
            Some(Some(Event::Probed(found))) => return Poll::Ready(found),
            Some(_) => return self.misuse(Misuse::Diverged, site),
            None => {}
        }
        let found = ready!(self.attempt(
            site,
            |_| false,
            |this| {
                if !blocking && this.is_refused() {
                    return Ok(None);
                }
                if let Some(Seen { header, len, .. }) = this.matcher.peek(&pattern) {
                    let (source, count) = (header.stamp.source.0.into(), len as i64);
                    return Ok(Some(Found { source, tag: header.tag, count }));
                }
                let choice = match this.matcher.offers(&pattern) {
                    true => Choice::Ready,
                    false if blocking => Choice::None,
                    false => Choice::Polling,
                };
                Err(Obstacle { choice, ..awaiting(pattern) })
            }
        ));
        self.note(Event::Probed(found));
        Poll::Ready(found)
    }

    /// Answers the message that `ticket` came with. It is pending only after a mistake.
    pub fn send_adjoint(&mut self, cotangent: Array, ticket: Ticket, site: Site) -> Poll<()> {
        ready!(self.resume_call());
        if ticket.peer != NOBODY {
            let peer = ready!(self.peer(ticket.peer, site));
            let header =
                self.header(Kind::Adjoint, ticket.step as u64, ticket.sequence as u32, site);
            let count = cotangent.len().min(ticket.count as usize);
            let payload = resized(cotangent, count);
            self.must_flush |= self.exchange.send(peer, Message::new(header, payload));
        }
        Poll::Ready(())
    }

    /// The answer to the message that was sent with `ticket`, padded with zeros to `len`.
    pub fn receive_adjoint(&mut self, ticket: Ticket, len: usize, site: Site) -> Poll<Array> {
        ready!(self.resume_call());
        if ticket.peer == NOBODY {
            return Poll::Ready(Array::filled(len, 0.0));
        }
        let peer = ready!(self.peer(ticket.peer, site));
        let message = ready!(self.attempt(
            site,
            |_| false,
            |this| {
                this.cotangents
                    .take(peer, ticket.step as u64, ticket.sequence as u32)
                    .ok_or_else(|| from_rank(peer, &Awaited::Cotangent(peer)))
            }
        ));
        Poll::Ready(resized(message.payload, len))
    }

    /// Whether the round in which the pending call blocked has closed with nothing to choose.
    fn is_refused(&self) -> bool {
        self.closure.refuses && self.blocked_in.is_some_and(|round| round < self.closure.round)
    }

    /// For an open request: when it completed, if it has.
    fn completion(&self, request: i64) -> Option<Option<Stamp>> {
        if let Some(sum) = self.open_sum(request) {
            let (step, source) = (step_of(request), Rank(u32::MAX));
            let round = sum.outcome.result.get().map(|(_, round)| *round);
            return Some(round.map(|round| Stamp { step, round, source, sequence: 0 }));
        }
        let receive = &self.matcher.receives[self.matcher.position(request)?];
        Some(receive.matched.as_ref().map(|message| message.header.stamp))
    }

    /// In a repeated step: what the first pass did next, if anything.
    fn replay(&mut self) -> Option<Option<Event>> {
        let record = self.record.as_mut().filter(|_| self.step.pass == Pass::Repeat);
        record.map(Record::next)
    }

    fn note_or_check(&mut self, event: Event, site: Site) -> Poll<()> {
        self.note(event);
        match self.replay() {
            Some(recorded) if recorded != Some(event) => self.misuse(Misuse::Diverged, site),
            _ => Poll::Ready(()),
        }
    }

    pub(super) fn note(&mut self, event: Event) {
        if let (Pass::First, Some(record)) = (self.step.pass, &mut self.record) {
            record.push(event);
        }
    }

    pub(super) fn header(&self, kind: Kind, step: u64, sequence: u32, site: Site) -> Header {
        Header {
            turn: self.turn,
            tick: self.tick,
            stamp: Stamp { step, round: self.round(), source: self.rank, sequence },
            kind,
            context: Context(0),
            tag: 0,
            dtype: DType::Float,
            site,
            loop_step: self.loop_step(),
        }
    }

    fn peer(&mut self, peer: i64, site: Site) -> Poll<Rank> {
        let ranks = self.exchange.config.placement.len();
        match (0..ranks as i64).contains(&peer) {
            true => Poll::Ready(Rank(peer as u32)),
            false => self.misuse(Misuse::Peer { peer, ranks }, site),
        }
    }

    fn pattern(&mut self, context: Context, source: i64, tag: i64, site: Site) -> Poll<Pattern> {
        if tag < 0 && tag != ANY {
            return self.misuse(Misuse::Tag(tag), site);
        }
        let source = if source == ANY { None } else { Some(ready!(self.peer(source, site))) };
        Poll::Ready(Pattern { context, source, tag: (tag != ANY).then_some(tag) })
    }

    fn ordinal(&mut self, made: u32, site: Site) -> Poll<u32> {
        assert!(self.in_step, "messages and requests are made within a step");
        match made < MOST_A_STEP {
            true => Poll::Ready(made),
            false => self.misuse(Misuse::TooMany(MOST_A_STEP), site),
        }
    }

    pub(super) fn request(&mut self, made: u32, site: Site) -> Poll<i64> {
        let flag = if self.step.pass == Pass::Reverse { REVERSED } else { 0 };
        self.ordinal(made, site).map(|ordinal| request_of(self.step.number, ordinal) | flag)
    }
}

pub(super) fn request_of(step: u64, ordinal: u32) -> i64 {
    (step as i64 * i64::from(MOST_A_STEP) + i64::from(ordinal)) << 2
}

/// How many requests of its kind a request's step had made before it.
pub(super) fn ordinal_of(request: i64) -> u32 {
    (request >> 2) as u32 % MOST_A_STEP
}

/// The step that made a request.
pub(super) fn step_of(request: i64) -> u64 {
    (request >> 2) as u64 / u64::from(MOST_A_STEP)
}

fn awaiting(Pattern { source, tag, .. }: Pattern) -> Obstacle {
    Obstacle {
        trigger: source.map_or(Trigger::MessageOrSum, Trigger::MessageFrom),
        choice: Choice::None,
        awaits: Some(Awaited::Message { source, tag }),
    }
}

fn from_rank(source: Rank, awaits: &Awaited) -> Obstacle {
    let awaits = Some(awaits.clone());
    Obstacle { trigger: Trigger::MessageFrom(source), choice: Choice::None, awaits }
}
