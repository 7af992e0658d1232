//! What workers say to each other, as bytes.
//!
//! A frame is its length (four bytes, little-endian), a [`Frame`] in postcard's encoding, how its
//! payload is packed, and then that payload. A plain one has eight little-endian bytes an element.

use crate::compression::{Compressor, Packing, Route};
use crate::exchange::{Share, Signal, SumKey};
use crate::message::{Header, MOST_ELEMENTS};
use ebbtide_ir::{Array, Rank};
use serde::{Deserialize, Serialize};

/// Room for the largest message and its header.
const MOST_FRAME_BYTES: usize = 8 * MOST_ELEMENTS + 1024;
const LENGTH_BYTES: usize = 4;
/// Workers refuse each other unless they agree on this.
pub(crate) const PROTOCOL_VERSION: u32 = 4;
/// A frame of no length, which only shows that its link is alive.
pub(crate) const PING: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    Message {
        destination: Rank,
        header: Header,
    },
    /// A subtree's share of a sum, on its way to a root.
    Partial {
        key: SumKey,
        round: u32,
        share: Share,
    },
    /// A sum's result, on its way back.
    Total {
        key: SumKey,
        round: u32,
    },
    Signal(Signal),
}

pub(crate) struct Decoded<'a> {
    pub frame: Frame,
    pub payload: Array,
    pub bytes: &'a [u8],
    /// If it came packed, how many payloads of its route have, with this one.
    pub nth: Option<u64>,
}

impl Frame {
    /// The turn and round of a frame that can wake a rank. Such frames are counted.
    pub fn moment(&self) -> Option<(u64, u32)> {
        match self {
            Self::Message { header, .. } => Some((header.turn, header.stamp.round)),
            Self::Partial { key, round, .. } | Self::Total { key, round } => {
                Some((key.turn, *round))
            }
            Self::Signal(_) => None,
        }
    }

    fn route(&self) -> Option<Route> {
        let Self::Message { destination, header } = self else { return None };
        Some(Route::new(*destination, header))
    }

    pub fn encode(
        &self,
        payload: &Array,
        compressor: Option<&mut Compressor>,
        bytes: &mut Vec<u8>,
    ) {
        let packed = compressor.zip(self.route()).and_then(|(compressor, route)| {
            compressor.choose(route, payload).map(|packing| (compressor, route, packing))
        });
        let head = (self, packed.as_ref().map(|&(_, _, packing)| packing));
        let start = bytes.len();
        bytes.extend([0; LENGTH_BYTES]);
        postcard::to_io(&head, &mut *bytes).expect("a frame can be written to memory");
        match packed {
            Some((compressor, route, packing)) => compressor.pack(route, packing, payload, bytes),
            None => bytes.extend_from_slice(payload.as_bytes()),
        }
        let length = (bytes.len() - start - LENGTH_BYTES) as u32;
        bytes[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// Takes one frame and its payload off the front of `bytes`, if a whole one is there.
    pub fn decode<'a>(
        bytes: &mut &'a [u8],
        compressor: &mut Compressor,
    ) -> Result<Option<Decoded<'a>>, String> {
        while let Some(rest) = bytes.strip_prefix(&PING) {
            *bytes = rest;
        }
        let Some((length, rest)) = bytes.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MOST_FRAME_BYTES {
            return Err(format!("a frame of {length} bytes is over {MOST_FRAME_BYTES}"));
        }
        let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        let ((frame, packing), elements) =
            postcard::take_from_bytes::<(Self, Option<Packing>)>(body)
                .map_err(|error| format!("a frame is malformed: {error}"))?;
        let payload = match packing {
            Some(packing) => {
                frame.route().and_then(|route| compressor.unpack(route, packing, elements))
            }
            None => Array::from_bytes(elements),
        };
        let payload = payload.ok_or("a frame's payload is malformed")?;
        let nth = packing.and(frame.route()).map(|route| compressor.count(route));
        let own = &std::mem::replace(bytes, rest)[..LENGTH_BYTES + length];
        Ok(Some(Decoded { frame, payload, bytes: own, nth }))
    }
}
