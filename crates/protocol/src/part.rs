//! The pieces in which a result goes to a backup and comes back, so that neither end holds it whole.

use crate::JobId;
use ebbtide_store::{Blob, CHUNK_BYTES, Hash};
use serde::Deserialize;
use std::ops::Range;

const CHUNKS: u64 = 4;
pub const PART_BYTES: u64 = CHUNKS * CHUNK_BYTES as u64;

#[derive(Clone, Copy, Deserialize)]
pub struct Part {
    pub job: JobId,
    /// These three are those of the result's blob.
    pub lease: u64,
    pub hash: Hash,
    pub len: u64,
    number: u32,
}

impl Part {
    pub const ROUTE: &str = "/v1/backup/results/{job}/{lease}/{hash}/{len}/{number}";

    pub fn all(job: JobId, Blob { group, hash, len, .. }: Blob) -> impl Iterator<Item = Self> {
        let numbers = 0..len.div_ceil(PART_BYTES) as u32;
        numbers.map(move |number| Self { job, lease: group.lease, hash, len, number })
    }

    pub fn path(self) -> String {
        let Self { job, lease, hash, len, number } = self;
        format!("/v1/backup/results/{job}/{lease}/{hash}/{len}/{number}")
    }

    pub fn bytes(self) -> Range<u64> {
        let start = u64::from(self.number) * PART_BYTES;
        start..self.len.clamp(start, start + PART_BYTES)
    }

    pub fn chunks(self) -> Range<u64> {
        let Range { start, end } = self.bytes();
        start / CHUNK_BYTES as u64..end.div_ceil(CHUNK_BYTES as u64)
    }
}
