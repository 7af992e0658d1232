//! Where the rings lie in scratch memory: after the columns, and a row of zeros.

use crate::emit::WIDEST;
use crate::schedule::expansion::RING_MARGIN;
use crate::schedule::regions::Regions;
use crate::schedule::stages::Layout;

/// Between two rings is room for a margin of each, and for starting on a cache line.
const GAP: usize = 2 * RING_MARGIN as usize + WIDEST;

/// The row that stands for those that a ring does not have.
pub fn zeros() -> String {
    format!("at(scratch, COLUMNS + {GAP})")
}

/// The gaps, and the lines of a pitch each, that come before a ring. With `None`, after them all.
pub fn before(layout: &Layout, ring: Option<usize>) -> [usize; 2] {
    let earlier = layout.rings.range(..ring.unwrap_or(usize::MAX)).map(|(_, ring)| ring);
    let lines: usize = earlier.clone().map(|ring| ring.rows * ring.layers).sum();
    [(2 + earlier.count()) * GAP, tallest(layout) + lines]
}

fn tallest(layout: &Layout) -> usize {
    layout.rings.values().map(|ring| ring.layers).max().unwrap_or(0)
}

/// A ring's first cell, which lies so that its vectors start on cache lines.
pub fn start(layout: &Layout, id: usize) -> String {
    let [gaps, lines] = before(layout, Some(id));
    let low = layout.stages[layout.rings[&id].stage].bounds.low[1];
    format!("at(scratch, COLUMNS + {gaps} + {lines} * pitch + (({low} - origin) & {}))", WIDEST - 1)
}

/// Zeroes the rings whole. A line's margin lies in the next line, which may be read before it has
/// been stored.
pub fn prepare(layout: &Layout, regions: &Regions) -> String {
    if !regions.pads_rings() || layout.rings.is_empty() {
        return String::new();
    }
    let [gaps, lines] = before(layout, None);
    format!("at(scratch, COLUMNS).write_bytes(0, {gaps} + {lines} * pitch as usize);\n")
}
