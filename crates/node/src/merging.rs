//! A seat's part of a result, which it keeps until the lead has fetched it.

use bytes::Bytes;
use ebbtide_runtime::ParcelId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// What a seat's workers have made.
#[derive(Default)]
pub struct Shares {
    /// One for each worker that is done.
    pub indices: Vec<Bytes>,
    pub parcels: BTreeMap<ParcelId, Bytes>,
}

/// The same, with only the parcels' lengths.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub indices: Vec<Bytes>,
    pub parcels: Vec<(ParcelId, usize)>,
}

impl Shares {
    pub fn listing(&self) -> Listing {
        let parcels = self.parcels.iter().map(|(&id, parcel)| (id, parcel.len())).collect();
        Listing { indices: self.indices.clone(), parcels }
    }

    /// The lead has the earlier ones by now, so they go. These stay, since a call may be repeated.
    pub fn hand_over(&mut self, ids: RangeInclusive<ParcelId>) -> Vec<(ParcelId, Bytes)> {
        self.parcels = self.parcels.split_off(ids.start());
        self.parcels.range(ids).map(|(&id, parcel)| (id, parcel.clone())).collect()
    }
}
