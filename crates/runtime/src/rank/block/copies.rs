//! Takes the parcels of a block's snapshots to its partner, and keeps those of its ward.
//!
//! No step waits for this. Only a little is on the wire at a time, so that halos do not queue behind
//! it, and a copy is given up if the link or the partner's disk falls too far behind.

use super::{Estate, Links};
use ebbtide_blocks::{Courier, DivisionId};
use ebbtide_comm::Extent;
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// What may have been sent and not yet written by the partner. It covers a round trip of 40 ms.
const WINDOW_BYTES: usize = 3 << 20;

#[derive(Serialize, Deserialize)]
enum Header {
    /// Its bytes follow.
    Parcel { slot: u64, nth: usize },
    /// With the number of the state's parcels, unless some were left out.
    End { slot: u64, parcels: Option<usize>, division: DivisionId },
    /// From the partner.
    Taken { bytes: usize, is_full: bool },
}

impl Header {
    fn before(&self, body: &[u8]) -> Vec<u8> {
        let mut message = postcard::to_stdvec(self).expect("a vector can grow");
        message.extend_from_slice(body);
        message
    }
}

/// The messages that wait for the thread which [serves](Copies::serve).
#[derive(Default)]
pub struct Trays {
    held: Mutex<Held>,
    has_news: Condvar,
}

#[derive(Default)]
struct Held {
    incoming: VecDeque<Vec<u8>>,
    outgoing: VecDeque<Vec<u8>>,
    outgoing_bytes: usize,
    /// Sent, and not yet taken.
    travelling_bytes: usize,
    /// Until the block knows what it keeps of earlier epochs, nothing may be written.
    is_open: bool,
    is_partner_full: bool,
}

impl Held {
    fn has_work(&self) -> bool {
        let can_send = !self.outgoing.is_empty() && self.travelling_bytes < WINDOW_BYTES;
        self.is_open && (can_send || !self.incoming.is_empty())
    }
}

impl Trays {
    fn change(&self, change: impl FnOnce(&mut Held)) {
        change(&mut self.held.lock());
        self.has_news.notify_one();
    }

    pub fn deliver(&self, message: &[u8]) {
        let message = message.to_vec();
        self.change(|held| held.incoming.push_back(message));
    }

    fn post(&self, message: Vec<u8>) {
        self.change(|held| {
            held.outgoing_bytes += message.len();
            held.outgoing.push_back(message);
        });
    }
}

pub struct Copies {
    pub estate: Estate,
    links: Arc<Links>,
    /// With more than this waiting to be sent, no copy is begun.
    room_bytes: usize,
    /// By slot and number, the ward's parcels whose last has not come.
    arrived: Mutex<BTreeMap<u64, BTreeMap<usize, Extent>>>,
}

impl Copies {
    pub fn new(estate: Estate, links: Arc<Links>, room_bytes: usize) -> Self {
        Self { estate, links, room_bytes: room_bytes.max(WINDOW_BYTES), arrived: Mutex::default() }
    }

    pub fn open(&self) {
        // Spares the copies' packing and bytes, about 4% of a job. Off, since a loss then makes all
        // blocks sweep again. Turn it on only to time them: see `journal/snapshots-with-a-partner.md`.
        let is_off = std::env::var_os("EBBTIDE_NO_COPIES").is_some();
        self.links.trays.change(|held| (held.is_open, held.is_partner_full) = (true, is_off));
    }

    /// Comes before a slot is written. Whatever it had, here or as a copy, is no longer used.
    pub fn begin(&self, slot: u64) -> Arc<Shipment> {
        self.estate.change(slot, |holding| *holding = Default::default());
        let (trays, room_bytes) = (self.links.trays.clone(), self.room_bytes);
        Arc::new(Shipment {
            trays,
            room_bytes,
            slot,
            has_begun: false.into(),
            is_given_up: false.into(),
        })
    }

    /// Does all that can be done, after waiting at most so long for anything.
    pub fn serve(&self, patience: Duration) {
        let Trays { held, has_news } = &*self.links.trays;
        let mut guard = held.lock();
        if !patience.is_zero() {
            has_news.wait_while_for(&mut guard, |held| !held.has_work(), patience);
        }
        while guard.has_work() {
            if guard.travelling_bytes < WINDOW_BYTES
                && let Some(message) = guard.outgoing.pop_front()
            {
                guard.outgoing_bytes -= message.len();
                guard.travelling_bytes += message.len();
                drop(guard);
                self.links.send_to_partner(&message);
            } else {
                let message = guard.incoming.pop_front().expect("there is work");
                drop(guard);
                self.take(&message);
            }
            guard = held.lock();
        }
    }

    fn take(&self, message: &[u8]) {
        let Ok((header, body)) = postcard::take_from_bytes(message) else { return };
        let mut is_full = false;
        match header {
            Header::Parcel { slot, nth } => match self.estate.keep_parcel(body) {
                Ok(extent) => _ = self.arrived.lock().entry(slot).or_default().insert(nth, extent),
                Err(_) => is_full = true,
            },
            Header::End { slot, parcels, division } => {
                let arrived = self.arrived.lock().remove(&slot).unwrap_or_default();
                if parcels.is_some_and(|count| arrived.keys().copied().eq(0..count))
                    && let extents = Vec::from_iter(arrived.into_values())
                    && let Ok(list) = Extent::encode(&self.estate.log.reserve(), &extents)
                {
                    self.estate.change(slot, |holding| holding.copy = Some((division, list)));
                }
            }
            Header::Taken { bytes, is_full } => {
                return self.links.trays.change(|held| {
                    held.travelling_bytes -= bytes;
                    held.is_partner_full |= is_full;
                });
            }
        }
        self.links.send_to_ward(&Header::Taken { bytes: message.len(), is_full }.before(&[]));
    }
}

/// One state's copy, on its way to the partner.
pub struct Shipment {
    trays: Arc<Trays>,
    room_bytes: usize,
    pub slot: u64,
    has_begun: AtomicBool,
    is_given_up: AtomicBool,
}

impl Shipment {
    /// Once all its parcels' jobs have ended, on all blocks.
    pub fn end(&self, parcels: usize, division: DivisionId) {
        let (slot, parcels) = (self.slot, (!self.is_given_up.load(Relaxed)).then_some(parcels));
        self.trays.post(Header::End { slot, parcels, division }.before(&[]));
    }
}

impl Courier for Shipment {
    fn wants_more(&self) -> bool {
        let held = self.trays.held.lock();
        // Or a slow link would carry a part of every copy, and the whole of none.
        let room_bytes = self.room_bytes << u8::from(self.has_begun.swap(true, Relaxed));
        let gives_up = held.is_partner_full || held.outgoing_bytes > room_bytes;
        !(self.is_given_up.fetch_or(gives_up, Relaxed) || gives_up)
    }

    fn take(&self, nth: usize, parcel: Vec<u8>) {
        self.trays.post(Header::Parcel { slot: self.slot, nth }.before(&parcel));
    }
}
