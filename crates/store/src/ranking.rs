//! Which nodes should hold a chunk.

use crate::{ChunkId, Home};
use std::collections::BTreeMap;

/// A scattered chunk's first node and its neighbours on the ring.
pub const USUAL_HOLDERS: usize = 3;

/// The nodes that are up, in the order in which they should hold a chunk.
///
/// The first is its home, or else is drawn by rendezvous hashing, which spreads the load. Neighbours
/// on a fixed ring follow it. If they were drawn too, any two nodes would between them hold both
/// copies of some chunk of every large blob.
pub fn ranked(nodes: BTreeMap<String, bool>, id: ChunkId) -> Vec<String> {
    let mut ring: Vec<_> = nodes.into_iter().collect();
    ring.sort_by_cached_key(|(node, _)| Home::of(node));
    let mut places: Vec<_> = (0..ring.len()).collect();
    if let Some(home) = id.home {
        places.rotate_left(ring.partition_point(|(node, _)| Home::of(node) < home));
    } else {
        let key = blake3::hash(id.path().as_bytes());
        places.sort_by_cached_key(|&i| {
            *blake3::keyed_hash(key.as_bytes(), ring[i].0.as_bytes()).as_bytes()
        });
        let with_neighbours = |first| (first..first + USUAL_HOLDERS).map(|i| i % ring.len());
        places = places.into_iter().flat_map(with_neighbours).collect();
    }
    let mut ring: Vec<_> = ring.into_iter().map(|(node, up)| up.then_some(node)).collect();
    places.into_iter().filter_map(|i| ring[i].take()).collect()
}
