//! Cuts the borders between blocks into patches, each with a message of its own.
//!
//! A patch leaves as soon as its rows are made, and holds up only the rows from its own on.

use crate::halos::Patch;
use crate::tiling::{Tile, pieces};
use crate::{Area, Division, Layout, Peers};
use std::ops::Range;
use std::sync::Arc;

pub struct Borders {
    pub patches: Vec<Patch>,
    pub peers: Peers,
    pub layout: Arc<Layout>,
}

impl Borders {
    /// Those of a division's halos.
    pub fn new(peers: &Peers, layout: &Arc<Layout>, size: [usize; 2], division: &Division) -> Self {
        let shared = |from, to| [division.own(from).meet(&division.held(to)), division.own(to)];
        Self::of(peers, layout, size, 0, shared)
    }

    /// A patch has at most so many rows and groups. `shared` gives the cells that may go from one
    /// block to another, and the area from which the receiver counts depths.
    pub fn of(
        peers: &Peers,
        layout: &Arc<Layout>,
        [rows, groups]: [usize; 2],
        first_part: u64,
        shared: impl Fn(usize, usize) -> [Area; 2],
    ) -> Self {
        let &Peers { ref division, block, .. } = peers;
        let (mut patches, held) = (Vec::new(), &layout.held);
        for peer in (0..division.blocks()).filter(|&peer| peer != block) {
            for (from, to) in [(block, peer), (peer, block)] {
                let [shared, receiver] = shared(from, to);
                if shared.is_empty() {
                    continue;
                }
                let (shared, receiver) = (shared.within(held), receiver.within(held));
                let Tile { y, x } = shared.tile();
                let across = |y: Range<i32>| pieces(x.clone(), groups).map(move |x| (y.clone(), x));
                for (part, (y, x)) in (first_part..).zip(pieces(y, rows).flat_map(across)) {
                    if y.clone().any(|y| !layout.trimmed(y, x.clone()).is_empty()) {
                        let area = Area::from(&Tile { y, x }).meet(&shared);
                        let (is_sent, receiver) = (from == block, receiver.clone());
                        let (strips, last) = Default::default();
                        patches.push(Patch { peer, part, is_sent, area, receiver, strips, last });
                    }
                }
            }
        }
        // In the order in which a lane comes to them.
        patches.sort_by_key(|patch| patch.area.rows.start);
        Self { patches, peers: peers.clone(), layout: layout.clone() }
    }
}
