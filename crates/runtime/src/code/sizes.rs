//! Block sizes that a job's ranks share.
//!
//! Tiles differ a little in size. If their arrays' blocks did too, a kernel could not write into
//! the block that the last rank freed, which is still in the cache. So arrays that are nearly as
//! long as a state array get blocks of its size. The fullest rank, which sets the plan, pays little.

use ebbtide_ir::{Array, Sweeps, Tables, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Shorter arrays already share the pool's own sizes.
const LEAST_LEN: usize = 4096;

/// The lengths that blocks are made for, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizes(Arc<[usize]>);

impl Sizes {
    pub fn new(ranks: &[Sweeps]) -> Self {
        let states = ranks.iter().flat_map(|rank| {
            let initial = rank.phases.iter().flat_map(|phase| &phase.initial);
            initial.map(|&value| rank.tables[value].elements())
        });
        let mut lens: Vec<usize> = states.filter(|&len| len >= LEAST_LEN).collect();
        lens.sort_unstable_by(|a, b| b.cmp(a));
        lens.dedup_by(|len, room| suits(*len, *room));
        Self(lens.into_iter().rev().collect())
    }

    /// The elements that an array's block should have room for.
    pub fn room(&self, len: usize) -> usize {
        let next = self.0.get(self.0.partition_point(|&room| room < len));
        next.copied().filter(|&room| suits(len, room)).unwrap_or(len)
    }

    /// The most that a value takes.
    pub fn bytes(&self, tables: &Tables, value: Value) -> u64 {
        Array::footprint(self.room(tables[value].elements())) as u64
    }
}

fn suits(len: usize, room: usize) -> bool {
    len >= room - room / 6
}
