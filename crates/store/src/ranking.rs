//! Which nodes should hold a chunk.

use crate::{ChunkId, Home, Zones};
use std::collections::BTreeMap;

/// A scattered chunk's first node and its neighbours on the ring.
pub const USUAL_HOLDERS: usize = 3;

/// The copies that a cluster of so many nodes keeps besides the usual three. With them, losing a
/// random tenth of its nodes at once loses something less than 5% of the time.
pub fn extra_copies(nodes: usize) -> usize {
    match nodes {
        ..64 => 0,
        64..500 => 1,
        _ => 2,
    }
}

/// The nodes that are up, in the order in which they should hold a chunk.
///
/// The first is its home, or else is drawn by rendezvous hashing, which spreads the load. Neighbours
/// on a fixed ring follow it. If they were drawn too, any two nodes would between them hold both
/// copies of some chunk of every large blob. For the same reason, it is the next on the ring that
/// stands in for one that is away. With zones the first's [partners](Zones::partners) come before those.
pub fn ranked(nodes: BTreeMap<String, bool>, zones: &Zones, id: ChunkId) -> Vec<String> {
    let mut ring: Vec<_> = nodes.into_iter().collect();
    ring.sort_by_cached_key(|(node, _)| Home::of(node));
    let mut places: Vec<_> = (0..ring.len()).collect();
    let first = match id.home {
        Some(home) => ring.partition_point(|(node, _)| Home::of(node) < home),
        None => {
            let key = blake3::hash(id.path().as_bytes());
            let lot =
                |i: &usize| *blake3::keyed_hash(key.as_bytes(), ring[*i].0.as_bytes()).as_bytes();
            (0..ring.len()).min_by_key(lot).unwrap_or(0)
        }
    };
    places.rotate_left(first);
    if let Some(&first) = places.first().filter(|_| !zones.0.is_empty()) {
        places.splice(1..1, zones.partners(ring.iter().map(|(node, _)| node), first));
    }
    let mut ring: Vec<_> = ring.into_iter().map(|(node, up)| up.then_some(node)).collect();
    let next = usize::from(ring.get(first).is_some_and(Option::is_some));
    let mut ranked = Vec::from_iter(places.into_iter().filter_map(|i| ring[i].take()));
    if id.home.is_none() || !id.group.may_be_a_checkpoint() || next + 1 >= ranked.len() {
        return ranked;
    }
    let is_far = id.group.skips_a_neighbour();
    if zones.0.is_empty() && next == 1 {
        // Successive checkpoints take every second neighbour each, so that their stand-ins for a
        // full or slow disk differ too. With the writer gone, that would only add to the repair.
        let neighbours = ranked.split_off(next).into_iter().zip([false, true].into_iter().cycle());
        let (own, others): (Vec<_>, Vec<_>) = neighbours.partition(|(_, far)| *far == is_far);
        ranked.extend(own.into_iter().chain(others).map(|(node, _)| node));
    } else if is_far {
        ranked.swap(next, next + 1);
    }
    ranked
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Group, Hash};
    use std::collections::BTreeSet;

    /// The sets of nodes that hold the chunks of a well-filled store.
    fn holders(nodes: usize, zones: usize) -> BTreeSet<Vec<usize>> {
        let all = BTreeMap::from_iter((0..nodes).map(|node| (node.to_string(), true)));
        let zoned = (0..nodes).filter(|_| zones > 0);
        let zones = Zones(zoned.map(|n| (n.to_string(), (n % zones).to_string())).collect());
        let of = |lease| {
            let id = ChunkId::label(Group { lease, serial: 0 }, Hash([0; 32]));
            let ranked = zones.spread(ranked(all.clone(), &zones, id));
            ranked[..USUAL_HOLDERS + extra_copies(nodes)]
                .iter()
                .map(|n| n.parse().unwrap())
                .collect()
        };
        (0..4 * nodes as u64).map(of).collect()
    }

    #[test]
    fn a_random_tenth_of_a_cluster_seldom_has_all_the_copies_of_any_chunk() {
        const TRIALS: usize = 2000;
        for (nodes, zones) in [(60, 0), (100, 0), (400, 0), (400, 3), (1000, 0)] {
            let holders = holders(nodes, zones);
            let is_fatal = |trial: &usize| {
                let mut lots = Vec::from_iter(0..nodes);
                lots.sort_by_cached_key(|node| Hash::of(format!("{trial} {node}").as_bytes()));
                let lost = BTreeSet::from_iter(&lots[..nodes / 10]);
                holders.iter().any(|set| set.iter().all(|node| lost.contains(node)))
            };
            let fatal = (0..TRIALS).filter(is_fatal).count();
            assert!(fatal < TRIALS / 20, "{fatal} of {TRIALS}, on {nodes} nodes in {zones} zones");
        }
    }

    #[test]
    fn no_two_nodes_have_both_copies_of_blobs_in_both_kinds_of_group() {
        for (nodes, up) in [(4, 4), (5, 5), (12, 12), (12, 7)] {
            let all = BTreeMap::from_iter((0..nodes).map(|node| (node.to_string(), node < up)));
            let [near, far] = [2, 4].map(|serial| {
                let id = ChunkId::label(Group { lease: 1, serial }, Hash([0; 32]));
                let pair = |node: usize| {
                    let id = ChunkId { home: Some(Home::of(&node.to_string())), ..id };
                    let ranked = ranked(all.clone(), &Zones::default(), id);
                    assert_eq!(ranked[0], node.to_string());
                    BTreeSet::from_iter(ranked.into_iter().take(2))
                };
                BTreeSet::from_iter((0..up).map(pair))
            });
            assert!(near.is_disjoint(&far), "{up} of {nodes}");
        }
    }

    #[test]
    fn nodes_that_are_away_add_no_sets_of_holders() {
        let all = BTreeMap::from_iter((0..62).map(|node| (node.to_string(), node < 50)));
        let of = |lease| {
            let id = ChunkId::label(Group { lease, serial: 0 }, Hash([0; 32]));
            ranked(all.clone(), &Zones::default(), id)[..USUAL_HOLDERS].to_vec()
        };
        assert_eq!(BTreeSet::from_iter((0..2000).map(of)).len(), 50);
    }

    #[test]
    fn zones_leave_the_store_even_and_every_chunk_in_several() {
        for (nodes, zones) in [(12, 3), (30, 2), (30, 3), (60, 3), (61, 3), (60, 10), (300, 3)] {
            let (holders, mut loads) = (holders(nodes, zones), vec![0; nodes]);
            holders.iter().flatten().for_each(|&node| loads[node] += 1);
            let (most, mean) = (loads.into_iter().max(), USUAL_HOLDERS + extra_copies(nodes));
            assert!(most <= Some(3 * mean / 2), "{most:?}, on {nodes} nodes in {zones} zones");
            let spread =
                |set: &Vec<usize>| BTreeSet::from_iter(set.iter().map(|n| n % zones)).len();
            assert!(holders.iter().all(|set| spread(set) >= zones.min(USUAL_HOLDERS)));
        }
    }

    #[test]
    fn a_zone_of_one_machine_is_not_given_the_whole_store() {
        let nodes = Vec::from_iter((0..61).map(|node| node.to_string()));
        let zone =
            |n: usize| (n.to_string(), ["a", "b", "c"][if n < 60 { n % 2 } else { 2 }].into());
        let zones = Zones((0..61).map(zone).collect());
        let all = BTreeMap::from_iter(nodes.iter().map(|node| (node.clone(), true)));
        let from = |first: usize| {
            let id = ChunkId::label(Group { lease: 0, serial: 0 }, Hash([0; 32]));
            ranked(all.clone(), &zones, ChunkId { home: Some(Home::of(&nodes[first])), ..id })
        };
        let held = (0..61).filter(|&first| zones.spread(from(first))[..3].contains(&nodes[60]));
        assert!((3..20).contains(&held.count()));
    }
}
