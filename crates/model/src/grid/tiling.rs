//! Cutting a grid into one rectangle for each rank.

use std::ops::Range;

/// Kernels work on rows in vectors of this many cells.
const LANES: usize = 8;
/// The finest covering that fits may waste lanes, so this many are compared.
const COMPARED: usize = 32;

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

    fn cells(&self) -> usize {
        self.y.len() * self.x.len()
    }

    /// Gives away half of the tile, across its longer side.
    fn split_off(&mut self) -> Tile {
        let mut other = self.clone();
        let (kept, given) = if self.x.len() > self.y.len() {
            (&mut self.x, &mut other.x)
        } else {
            (&mut self.y, &mut other.y)
        };
        kept.end = kept.start.midpoint(kept.end);
        given.start = kept.end;
        other
    }
}

/// Covers the grid with `count` tiles, which must not exceed its cells. Tiles lie in bands. Where
/// `count` has no handy factors, some bands hold one tile more than others, and are taller.
/// Kernels will work on `extra` rows and columns besides a tile's own.
pub fn cover([ny, nx]: [usize; 2], count: usize, extra: usize) -> Vec<Tile> {
    let bands = (count.div_ceil(nx)..=count.min(ny))
        .min_by_key(|&bands| cost([ny, nx], count, bands, extra))
        .expect("no more tiles than cells");
    let tiles_before = |band: usize| count * band / bands;
    let top = |band: usize| band + (ny - bands) * tiles_before(band) / count;
    let band = |band: usize| {
        let across = tiles_before(band + 1) - tiles_before(band);
        let unit = if nx / LANES >= across { LANES } else { 1 };
        let left = move |i: usize| match lined_width(nx, across, extra) {
            Some(width) => (i * width).min(nx),
            None => (nx.div_ceil(unit) * i / across * unit).min(nx),
        };
        let y = top(band)..top(band + 1);
        (0..across).map(move |i| Tile { y: y.clone(), x: left(i)..left(i + 1) })
    };
    (0..bands).flat_map(band).collect()
}

/// A width for all tiles of a band but the last, with which their padded rows are whole cache lines.
fn lined_width(nx: usize, across: usize, extra: usize) -> Option<usize> {
    let width = (nx.div_ceil(across) + extra).next_multiple_of(LANES) - extra;
    (extra > 0 && (across - 1) * width < nx).then_some(width)
}

/// The work of the slowest tile.
fn cost([ny, nx]: [usize; 2], count: usize, bands: usize, extra: usize) -> usize {
    let tile = |across: usize| {
        let width = lined_width(nx, across, extra).unwrap_or(nx.div_ceil(across));
        work([1 + ((ny - bands) * across).div_ceil(count), width], extra)
    };
    tile(count / bands).max(tile(count.div_ceil(bands)))
}

/// A tile's work, in cells. A halo column costs more than a halo row, since its cells are not next
/// to each other in memory. A padded row that is not whole cache lines costs about one more.
fn work([height, width]: [usize; 2], extra: usize) -> usize {
    let is_ragged = extra > 0 && !(width + extra).is_multiple_of(LANES);
    let row = (width + extra).next_multiple_of(LANES) + usize::from(is_ragged) * LANES;
    (height + extra) * row + (8 + extra) * height + 4 * width
}

/// Covers the wet cells and a margin round them with `count` tiles, as small as it can find.
pub fn cover_wet(shape: [usize; 2], count: usize, extra: usize, wet: &WetCells) -> Vec<Tile> {
    let cells = shape[0] * shape[1];
    let finest = (count * cells).div_ceil(wet.total().max(1)).min(cells);
    let trials = std::iter::successors(Some(finest), |&trial| {
        (trial > count).then(|| (trial - trial.div_ceil(512)).max(count))
    });
    let mut tiles = trials
        .map(|trial| cover(shape, trial, extra).into_iter().filter(|tile| wet.near(tile)).collect())
        .filter(|tiles: &Vec<Tile>| {
            tiles.len() <= count && tiles.iter().map(Tile::cells).sum::<usize>() >= count
        })
        .take(COMPARED)
        .min_by_key(|tiles| tiles.iter().map(|tile| work(tile.shape(), extra)).max())
        .unwrap_or_else(|| cover(shape, count, extra));
    while tiles.len() < count {
        let largest = (0..tiles.len()).max_by_key(|&i| tiles[i].cells()).expect("has cells");
        let half = tiles[largest].split_off();
        tiles.insert(largest + 1, half);
    }
    // Rank 0 collects gauges and the like, which would make it the fullest and the slowest.
    let smallest = (0..count).min_by_key(|&i| tiles[i].cells()).expect("there is a rank");
    tiles[..=smallest].rotate_right(1);
    tiles
}

/// Counts the wet cells of any rectangle in constant time.
pub struct WetCells {
    shape: [usize; 2],
    periodic: [bool; 2],
    margin: usize,
    /// At `[y, x]`, the wet cells of `0..y` by `0..x`.
    running: Vec<usize>,
}

impl WetCells {
    pub fn new(shape: [usize; 2], periodic: [bool; 2], margin: usize, wet: &[bool]) -> Self {
        let stride = shape[1] + 1;
        let mut running = vec![0; (shape[0] + 1) * stride];
        for (y, row) in wet.chunks(shape[1]).enumerate() {
            let mut in_row = 0;
            for (x, &is_wet) in row.iter().enumerate() {
                in_row += usize::from(is_wet);
                running[(y + 1) * stride + x + 1] = running[y * stride + x + 1] + in_row;
            }
        }
        Self { shape, periodic, margin, running }
    }

    fn total(&self) -> usize {
        self.running[self.running.len() - 1]
    }

    /// Whether some cell has no water within the margin.
    pub fn has_inland(&self) -> bool {
        let is_inland = |y, x| !self.near(&Tile { y: y..y + 1, x: x..x + 1 });
        (0..self.shape[0]).any(|y| (0..self.shape[1]).any(|x| is_inland(y, x)))
    }

    fn near(&self, tile: &Tile) -> bool {
        let at = |y: usize, x: usize| self.running[y * (self.shape[1] + 1) + x];
        self.widen(&tile.y, 0).iter().any(|y| {
            self.widen(&tile.x, 1).iter().any(|x| {
                at(y.end, x.end) + at(y.start, x.start) > at(y.start, x.end) + at(y.end, x.start)
            })
        })
    }

    /// The range with its margin, and the parts of the margin that wrap round either edge.
    fn widen(&self, range: &Range<usize>, axis: usize) -> [Range<usize>; 3] {
        let extent = self.shape[axis];
        let wrapped = |cells: usize| if self.periodic[axis] { cells.min(extent) } else { 0 };
        [
            range.start.saturating_sub(self.margin)..(range.end + self.margin).min(extent),
            extent - wrapped(self.margin.saturating_sub(range.start))..extent,
            0..wrapped((range.end + self.margin).saturating_sub(extent)),
        ]
    }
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
    fn tiles_are_twice_as_wide_as_high() {
        assert!(cover([1024, 1024], 512, 0).iter().all(|tile| tile.shape() == [32, 64]));
    }

    #[test]
    fn a_prime_count_gives_compact_tiles_of_like_size() {
        for tile in cover([1024, 1024], 509, 0) {
            assert!(tile.x.len().max(tile.y.len()) < 100 && tile.cells() < 2400, "{tile:?}");
        }
    }

    #[test]
    fn land_is_left_out_and_water_is_not() {
        let wet: Vec<bool> = (0..128 * 128).map(|cell| cell / 128 > cell % 128).collect();
        for count in [1, 3, 16, 61] {
            let tiles =
                cover_wet([128; 2], count, 0, &WetCells::new([128; 2], [false; 2], 1, &wet));
            assert_eq!(tiles.len(), count);
            assert!((0..wet.len()).all(|i| !wet[i] || owners(&tiles, i / 128, i % 128) == 1));
            assert!(count < 16 || tiles.iter().map(Tile::cells).sum::<usize>() < wet.len() * 4 / 5);
        }
    }
}
