//! Keeps what a rank holds from one turn to the next within the memory that was planned for it.
//!
//! A turn's end is judged a window later, when all that crossed it is sure to have arrived, so
//! that timing cannot change the verdict.

use super::Endpoint;
use super::matcher::Receive;
use super::open::OpenSum;
use crate::message::{Header, Message};
use crate::{Error, Misuse, Pass};
use ebbtide_ir::Array;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::task::{Poll, ready};

/// The most bytes that a rank may hold across the end of a step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reserve {
    /// Going forward: messages sent and not yet received, and open requests. Each snapshot can
    /// hold as much.
    pub forward: usize,
    /// In reverse: cotangents that have come before the step that they answer.
    pub reverse: usize,
}

impl Reserve {
    /// What a message takes, with the receive that is posted for it.
    pub fn message_bytes(elements: usize) -> usize {
        size_of::<Receive>() + size_of::<Message>() + Array::footprint(elements)
    }

    pub fn sum_bytes(totals: usize) -> usize {
        size_of::<OpenSum>().max(size_of::<Message>()) + Array::footprint(totals)
    }
}

/// The ends of turns that have not been judged, oldest first.
#[derive(Default)]
pub(super) struct Backlog(VecDeque<Crossed>);

/// What crossed the end of a turn, apart from messages that are still waiting.
#[derive(Default)]
struct Crossed {
    bytes: usize,
    oldest: Option<Header>,
}

impl Crossed {
    fn add(&mut self, message: &Message) {
        self.bytes += message.bytes();
        if self.oldest.is_none_or(|oldest| message.header.stamp < oldest.stamp) {
            self.oldest = Some(message.header);
        }
    }
}

impl Backlog {
    pub fn note_taken(&mut self, message: &Message, turn: u64) {
        let late = (turn - message.header.turn) as usize;
        self.0.iter_mut().rev().take(late).for_each(|crossed| crossed.add(message));
    }
}

impl Endpoint {
    /// Notes the end of the turn under way, and judges the one a window before it.
    pub(super) fn mind_backlog(&mut self) -> Poll<()> {
        let mut bytes = 0;
        if self.step.pass == Pass::First {
            let limit = self.reserve.forward;
            bytes = request_bytes(&self.matcher.receives, &self.sums);
            if bytes > limit {
                let receives = self.matcher.receives.iter().map(|r| (r.request, r.site));
                let open = receives.chain(self.sums.iter().map(|s| (s.request, s.site)));
                let oldest = open.min_by_key(|(request, _)| *request);
                return self.misuse(Misuse::Abandoned(limit), oldest.expect("one is open").1);
            }
        }
        self.backlog.0.push_back(Crossed { bytes, oldest: None });
        if self.backlog.0.len() > self.exchange.config.window as usize {
            ready!(self.judge_oldest(self.turn + 1));
        }
        Poll::Ready(())
    }

    /// Judges all that are left, once every rank has ended the same turns.
    pub(super) fn clear_backlog(&mut self) -> Poll<()> {
        while !self.backlog.0.is_empty() {
            ready!(self.judge_oldest(self.turn));
        }
        Poll::Ready(())
    }

    fn judge_oldest(&mut self, ended: u64) -> Poll<()> {
        let turn = ended - self.backlog.0.len() as u64;
        let mut crossed = self.backlog.0.pop_front().expect("a turn has ended");
        let waiting = self.matcher.unreceived().chain(&self.cotangents);
        waiting.filter(|m| m.header.turn <= turn).for_each(|message| crossed.add(message));
        let Reserve { forward, reverse } = self.reserve;
        let is_reverse = self.step.pass != Pass::First;
        let limit = if is_reverse { reverse } else { forward };
        match crossed {
            Crossed { bytes, oldest: Some(oldest) } if bytes > limit => {
                let (sent, destination) = (oldest.origin(), self.rank);
                self.stop(Error::Backlog { sent, destination, bytes, limit, is_reverse }.into())
            }
            _ => Poll::Ready(()),
        }
    }
}

/// What open requests take, without their messages.
pub(super) fn request_bytes(receives: &[Receive], sums: &[OpenSum]) -> usize {
    let sums = sums.iter().map(|sum| Reserve::sum_bytes(sum.kind.totals as usize));
    size_of_val(receives) + sums.sum::<usize>()
}
