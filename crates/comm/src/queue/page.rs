//! A few messages on disk. A page never changes, so a rank and its snapshots can share it.

use super::Marks;
use super::annex::{Annex, Extent};
use crate::Pass;
use crate::message::{Header, Kind, Message};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::io;
use std::sync::Arc;
use twox_hash::XxHash3_64;

/// Payloads are copied to be written together, so only one that is alone may be longer.
const JOINED_BYTES: usize = 64 << 10;

/// A bit for each of a page's messages.
pub(super) type Seats = u64;

pub(super) struct Page {
    annex: Arc<Annex>,
    envelopes: Extent,
    checksum: u64,
    payloads: Extent,
    pub marks: Marks,
    /// The messages that custom rules sent in reversed steps.
    pub of_reverse: Seats,
    /// What its messages took in memory.
    pub bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    pub header: Header,
    pub len: usize,
    /// Where its payload starts among the page's.
    start: u64,
    checksum: u64,
}

impl Page {
    pub fn has_room(messages: usize, bytes: usize) -> bool {
        messages <= Seats::BITS as usize && bytes <= JOINED_BYTES
    }

    /// Writes as many of the first messages as go together, and tells how many.
    pub fn write(annex: &Arc<Annex>, messages: &[Message]) -> io::Result<(Self, usize)> {
        let (mut envelopes, mut end) = (Vec::new(), 0);
        for Message { header, payload, .. } in messages.iter().take(Seats::BITS as usize) {
            let (start, bytes) = (end as u64, payload.as_bytes());
            end += bytes.len();
            if end > JOINED_BYTES && !envelopes.is_empty() {
                break;
            }
            let checksum = XxHash3_64::oneshot(bytes);
            envelopes.push(Envelope { header: *header, len: payload.len(), start, checksum });
        }
        let messages = &messages[..envelopes.len()];
        let payloads: Cow<[u8]> = match messages {
            [alone] => alone.payload.as_bytes().into(),
            _ => Vec::from_iter(messages.iter().map(|m| m.payload.as_bytes())).concat().into(),
        };
        let envelopes = postcard::to_stdvec(&envelopes).expect("memory can be written");
        let is_of_reverse = |m: &Message| m.header.kind == Kind::Ordinary(Pass::Reverse);
        let page = Self {
            annex: annex.clone(),
            envelopes: annex.store(&envelopes)?,
            checksum: XxHash3_64::oneshot(&envelopes),
            payloads: annex.store(&payloads)?,
            marks: messages.iter().fold(Marks::ANY, |marks, m| marks.with(&m.header)),
            of_reverse: messages
                .iter()
                .rfold(0, |bits, m| bits << 1 | Seats::from(is_of_reverse(m))),
            bytes: messages.iter().map(Message::bytes).sum(),
        };
        Ok((page, messages.len()))
    }

    /// The envelopes of these seats, each with its seat.
    pub fn envelopes(&self, seats: Seats) -> io::Result<Vec<(u32, Envelope)>> {
        let mut bytes = vec![0; self.envelopes.len];
        self.annex.read(self.envelopes.offset, &mut bytes, self.checksum)?;
        let all: Vec<Envelope> = postcard::from_bytes(&bytes).map_err(damaged)?;
        Ok((0..).zip(all).filter(|(seat, _)| seats >> seat & 1 == 1).collect())
    }

    /// Reads them one at a time.
    pub fn messages(&self, seats: Seats) -> impl Iterator<Item = io::Result<Message>> {
        let (envelopes, error) = match self.envelopes(seats) {
            Ok(envelopes) => (envelopes, None),
            Err(error) => (Vec::new(), Some(Err(error))),
        };
        let read = |(_, Envelope { header, len, start, checksum })| {
            let mut payload = Array::scratch(len);
            if len > 0 {
                let bytes = bytemuck::cast_slice_mut(payload.make_mut());
                self.annex.read(self.payloads.offset + start, bytes, checksum)?;
            }
            Ok(Message::new(header, payload))
        };
        envelopes.into_iter().map(read).chain(error)
    }

    pub fn noting_failure<T>(&self, result: io::Result<T>) -> Option<T> {
        self.annex.noting_failure(result)
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.annex.free(self.envelopes);
        self.annex.free(self.payloads);
    }
}
