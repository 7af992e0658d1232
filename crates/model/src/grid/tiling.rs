//! Cutting a grid into one rectangle for each rank.

use std::ops::Range;

/// Kernels work on rows in vectors of this many cells.
pub const LANES: usize = 8;
/// Heavy kernels copy a row by transposing it, this many vectors at a time.
pub const BLOCK: usize = LANES;
/// A halo this wide serves three steps or more, which make a heavy kernel.
const HEAVY_HALO: usize = 4;

/// The cells that one rank owns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    pub y: Range<usize>,
    pub x: Range<usize>,
}

impl Tile {
    pub fn shape(&self) -> [usize; 2] {
        [self.y.len(), self.x.len()]
    }

    pub fn contains(&self, y: usize, x: usize) -> bool {
        self.y.contains(&y) && self.x.contains(&x)
    }

    pub(super) fn cells(&self) -> usize {
        self.y.len() * self.x.len()
    }
}

/// Covers the grid with `count` tiles, which must not exceed its cells. Tiles lie in bands. Where
/// `count` has no handy factors, some bands hold one tile more than others, and are taller.
/// Kernels will work on a `halo` round each tile too.
pub fn cover([ny, nx]: [usize; 2], count: usize, halo: usize) -> Vec<Tile> {
    let bands = (count.div_ceil(nx)..=count.min(ny))
        .min_by_key(|&bands| cost([ny, nx], count, bands, halo))
        .expect("no more tiles than cells");
    let tiles_before = |band: usize| count * band / bands;
    let top = |band: usize| band + (ny - bands) * tiles_before(band) / count;
    let band = |band: usize| {
        let across = tiles_before(band + 1) - tiles_before(band);
        let unit = if nx / LANES >= across { LANES } else { 1 };
        let left = move |i: usize| match lined_width(nx, across, halo) {
            Some(width) => (i * width).min(nx),
            None => (nx.div_ceil(unit) * i / across * unit).min(nx),
        };
        let y = top(band)..top(band + 1);
        (0..across).map(move |i| Tile { y: y.clone(), x: left(i)..left(i + 1) })
    };
    (0..bands).flat_map(band).collect()
}

/// A width for all tiles of a band but the last, with which their padded rows are whole vectors.
fn lined_width(nx: usize, across: usize, halo: usize) -> Option<usize> {
    let width = lined(nx.div_ceil(across), halo);
    ((across - 1) * width < nx).then_some(width)
}

/// The greatest width that takes no more vectors than this one.
pub fn lined(width: usize, halo: usize) -> usize {
    (width + 2 * halo).next_multiple_of(LANES) - 2 * halo
}

/// The work of the slowest tile.
fn cost([ny, nx]: [usize; 2], count: usize, bands: usize, halo: usize) -> usize {
    let tile = |across: usize| {
        let width = lined_width(nx, across, halo);
        let width = width.unwrap_or(nx.div_ceil(across).next_multiple_of(LANES));
        work([1 + ((ny - bands) * across).div_ceil(count), width], halo)
    };
    tile(count / bands).max(tile(count.div_ceil(bands)))
}

/// A tile's work, in vectors. A kernel takes whole padded rows, but fewer of them with each step of
/// a group. The exchange of rows costs as much as three rows.
pub fn work([height, width]: [usize; 2], halo: usize) -> usize {
    let vectors = (width + 2 * halo).div_ceil(LANES);
    // Copying a block, full or not, and its halos costs about two vectors. Any row costs one.
    let overhead = if halo >= HEAVY_HALO { 2 * vectors.div_ceil(BLOCK) } else { 1 };
    (vectors + overhead) * (height + halo) + 3 * vectors
}

/// The most rows that a tile so wide can have, with at most this much work.
pub fn tallest(width: usize, halo: usize, most: usize) -> usize {
    let [empty, one] = [0, 1].map(|height| work([height, width], halo));
    most.saturating_sub(empty) / (one - empty)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(tiles: &[Tile], y: usize, x: usize) -> usize {
        tiles.iter().filter(|tile| tile.contains(y, x)).count()
    }

    #[test]
    fn every_cell_has_one_owner_for_any_count() {
        for [ny, nx] in [[1, 1], [1, 9], [7, 1], [5, 6], [13, 37]] {
            for count in 1..=ny * nx {
                let tiles = cover([ny, nx], count, count % 4);
                assert_eq!(tiles.len(), count);
                assert!(tiles.iter().all(|tile| tile.cells() > 0));
                assert!((0..ny * nx).all(|cell| owners(&tiles, cell / nx, cell % nx) == 1));
            }
        }
    }

    #[test]
    fn padded_rows_are_whole_vectors_and_longer_than_columns() {
        for Tile { y, x } in cover([1024, 1024], 512, 3).into_iter().filter(|t| t.x.end < 1024) {
            assert!((x.len() + 6) % LANES == 0 && (y.len()..100).contains(&x.len()));
        }
    }

    #[test]
    fn a_prime_count_gives_compact_tiles_of_like_size() {
        for tile in cover([1024, 1024], 509, 2) {
            assert!(tile.x.len().max(tile.y.len()) < 100 && tile.cells() < 2400, "{tile:?}");
        }
    }
}
