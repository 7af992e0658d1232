//! Cuts the borders between blocks into patches, each with a message of its own.
//!
//! A patch leaves as soon as its rows are made, and holds up only the rows from its own on.

use crate::halos::Patch;
use crate::tiling::{Tile, pieces};
use crate::{Area, Layout, Peers};
use std::ops::Range;
use std::sync::Arc;

pub struct Borders {
    pub patches: Vec<Patch>,
    pub peers: Peers,
    pub layout: Arc<Layout>,
}

impl Borders {
    /// A patch has at most so many rows and groups.
    pub fn new(peers: &Peers, layout: &Arc<Layout>, [rows, groups]: [usize; 2]) -> Self {
        let &Peers { ref division, block, .. } = peers;
        let (mut patches, held) = (Vec::new(), &layout.held);
        for peer in (0..division.blocks()).filter(|&peer| peer != block) {
            for (from, to) in [(block, peer), (peer, block)] {
                let shared = division.own(from).meet(&division.held(to));
                if shared.is_empty() {
                    continue;
                }
                let (shared, receiver) = (shared.within(held), division.own(to).within(held));
                let Tile { y, x } = shared.tile();
                let across = |y: Range<i32>| pieces(x.clone(), groups).map(move |x| (y.clone(), x));
                for (part, (y, x)) in (0..).zip(pieces(y, rows).flat_map(across)) {
                    if y.clone().any(|y| !layout.trimmed(y, x.clone()).is_empty()) {
                        let area = Area::from(&Tile { y, x }).meet(&shared);
                        let (is_sent, receiver) = (from == block, receiver.clone());
                        let strips = Default::default();
                        patches.push(Patch { peer, part, is_sent, area, receiver, strips });
                    }
                }
            }
        }
        // In the order in which a lane comes to them.
        patches.sort_by_key(|patch| patch.area.rows.start);
        Self { patches, peers: peers.clone(), layout: layout.clone() }
    }
}
