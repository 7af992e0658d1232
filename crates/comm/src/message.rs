//! A message, and the ticket that names it.

use crate::Place;
use crate::compression::Original;
use ebbtide_ir::{Array, Context, DType, NOBODY, Rank, Site, TICKET_LEN};
use serde::{Deserialize, Serialize};

/// The most elements in one message: 1 GiB.
pub const MOST_ELEMENTS: usize = 1 << 27;
/// The ways in which a step can be run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    /// Matches messages and records the matches.
    First,
    /// Follows the record.
    Repeat,
    /// Sends cotangents back along the tickets.
    Reverse,
}

/// Identifies a message to one of its two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// The rank at the other end, or `NOBODY`.
    pub peer: i64,
    pub step: i64,
    /// How many messages the sender had sent before this one in that step.
    pub sequence: i64,
    pub count: i64,
}

impl Ticket {
    pub const NONE: Self = Self { peer: NOBODY, step: 0, sequence: 0, count: 0 };

    pub fn to_array(self) -> [f64; TICKET_LEN] {
        [self.peer, self.step, self.sequence, self.count].map(|field| field as f64)
    }

    pub fn from_slice(fields: &[f64]) -> Self {
        let [peer, step, sequence, count] = std::array::from_fn(|i| fields[i] as i64);
        Self { peer, step, sequence, count }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Ordinary(Pass),
    /// A cotangent. Its step and sequence number are those of the message that it answers.
    Adjoint,
}

/// The order in which open choices take messages: least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub step: u64,
    pub round: u32,
    pub source: Rank,
    pub sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub turn: u64,
    /// Orders the steps that share a turn.
    pub tick: u64,
    pub stamp: Stamp,
    pub kind: Kind,
    pub context: Context,
    pub tag: i64,
    pub dtype: DType,
    /// The sender's line and its step within its time loop, for errors.
    pub site: Site,
    pub loop_step: Option<u32>,
}

impl Header {
    pub fn origin(&self) -> Place {
        Place::new(self.stamp.source, self.loop_step, self.site)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    pub header: Header,
    pub payload: Array,
    /// Only on its way from a link to a rank that may keep it.
    #[serde(skip)]
    pub original: Option<Box<Original>>,
}

impl Message {
    pub fn new(header: Header, payload: Array) -> Self {
        Self { header, payload, original: None }
    }

    pub fn is(&self, source: Rank, step: u64, sequence: u32) -> bool {
        let stamp = &self.header.stamp;
        stamp.sequence == sequence && stamp.source == source && stamp.step == step
    }

    pub fn bytes(&self) -> usize {
        let original = self.original.as_ref().map_or(0, |original| original.bytes.len());
        Self::bytes_with(self.payload.len()) + original
    }

    pub fn bytes_with(elements: usize) -> usize {
        size_of::<Self>() + Array::footprint(elements)
    }
}

/// The first `len` elements, padded with zeros. An array of that length is not copied.
pub(crate) fn resized(array: Array, len: usize) -> Array {
    if array.len() == len {
        return array;
    }
    let common = len.min(array.len());
    let mut result = Array::filled(len, 0.0);
    result.make_mut()[..common].copy_from_slice(&array[..common]);
    result
}
