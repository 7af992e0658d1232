//! Tiles that hug the water.
//!
//! The grid is cut into upright strips whose padded rows are whole vectors, and each strip into
//! tiles of any height, which shrink to the water that they hold.

use super::tiling::{self, BLOCK, LANES, Tile, lined, tallest, work};
use std::ops::Range;

/// How many widths a strip may have.
const WIDTHS: usize = 12;
/// How many bounds on a tile's work are tried, from the least that can be met.
const LOOSER_BOUNDS: usize = 4;

/// The cells that must belong to some rank: the water, and a margin round it.
pub struct Coast {
    shape: [usize; 2],
    /// By column and then by row, the first such cell of the row from that column on, and the end
    /// of the last one up to that column.
    starts: Vec<u32>,
    ends: Vec<u32>,
    cells: usize,
    /// Marks those cells, in row-major order.
    pub near: Vec<bool>,
}

impl Coast {
    pub fn new(
        shape @ [ny, nx]: [usize; 2],
        periodic: [bool; 2],
        margin: usize,
        wet: &[bool],
    ) -> Self {
        let mut near = wet.to_vec();
        for (axis, stride) in [(0, nx), (1, 1)] {
            let (extent, before) = (shape[axis] as isize, near.clone());
            for cell in (0..ny * nx).filter(|&cell| before[cell]) {
                let (place, margin) = ((cell / stride % shape[axis]) as isize, margin as isize);
                for to in place - margin..=place + margin {
                    let to = if periodic[axis] {
                        to.rem_euclid(extent)
                    } else {
                        to.clamp(0, extent - 1)
                    };
                    near[cell.wrapping_add_signed((to - place) * stride as isize)] = true;
                }
            }
        }
        let (mut starts, mut ends) = (vec![0; ny * nx], vec![0; ny * nx]);
        for (y, row) in near.chunks(nx).enumerate() {
            let (mut start, mut end) = (nx as u32, 0);
            for (x, back) in (0..nx).zip((0..nx).rev()) {
                end = if row[x] { x as u32 + 1 } else { end };
                start = if row[back] { back as u32 } else { start };
                (starts[back * ny + y], ends[x * ny + y]) = (start, end);
            }
        }
        Self { shape, starts, ends, cells: near.iter().filter(|&&near| near).count(), near }
    }

    pub fn cells(&self) -> usize {
        self.cells
    }

    /// Covers the cells with `count` tiles, whose greatest and mean work with this `halo` are
    /// together as small as it can find.
    pub fn cover(&self, count: usize, halo: usize) -> Vec<Tile> {
        if self.cells < count {
            return tiling::cover(self.shape, count, halo);
        }
        let side = (self.cells / count).isqrt();
        let widths = (1..=WIDTHS).map(|i| side / 3 + 3 * side * i / WIDTHS);
        let in_blocks = (side + 2 * halo).next_multiple_of(BLOCK * LANES) - 2 * halo;
        let widths = widths.chain([self.shape[1].div_ceil(count), in_blocks]);
        let widths = widths.map(|x| lined(x.max(1), halo));
        let widths = Vec::from_iter(std::collections::BTreeSet::from_iter(widths));
        let fits = |most| self.strips(&widths, most, halo).filter(|(tiles, _)| *tiles <= count);
        let most = least(work(self.shape, halo), |most| fits(most).is_some());

        // Rows come in whole numbers, so a slightly looser bound may admit better widths.
        let bounds = (0..LOOSER_BOUNDS).map(|nth| most + most * nth / 48);
        let covers = bounds.filter_map(|most| Some(self.tiles(&fits(most)?.1, most, count, halo)));
        let cost = |tiles: &Vec<Tile>| {
            let each = tiles.iter().map(|tile| work(tile.shape(), halo));
            each.clone().sum::<usize>() + count * each.max().unwrap_or(0)
        };
        let mut tiles = covers.min_by_key(cost).expect("a strip can be one tile");

        // Rank 0 collects gauges and the like, which would make it the fullest and the slowest.
        let smallest = (0..count).min_by_key(|&i| tiles[i].cells()).expect("there is a rank");
        tiles[..=smallest].rotate_right(1);
        tiles
    }

    /// Cuts strips into `count` tiles, given that so many with at most this much work are enough.
    fn tiles(&self, strips: &[Range<usize>], most: usize, count: usize, halo: usize) -> Vec<Tile> {
        // Each strip is cut evenly, and spare ranks go to those with the most work.
        let cut = |x: &Range<usize>, count: usize| {
            let fits = |most| self.cut(x, most, halo).filter(|tiles| tiles.len() <= count);
            let most = least(most, |most| fits(most).is_some());
            (most, count, fits(most).expect("it fitted before"))
        };
        let first = |x| cut(x, self.cut(x, most, halo).expect("it was chosen").len());
        let mut cuts = Vec::from_iter(strips.iter().map(first));
        for _ in cuts.iter().map(|cut| cut.1).sum()..count {
            let fullest = (0..cuts.len()).max_by_key(|&i| cuts[i].0).expect("there is water");
            cuts[fullest] = cut(&strips[fullest], cuts[fullest].1 + 1);
        }
        let mut tiles = Vec::from_iter(cuts.into_iter().flat_map(|(.., tiles)| tiles));
        while tiles.len() < count {
            let largest = (0..tiles.len()).max_by_key(|&i| tiles[i].cells()).expect("has cells");
            let half = split_off(&mut tiles[largest]);
            tiles.insert(largest + 1, half);
        }
        tiles
    }

    /// The strips that need the fewest tiles with at most this much work each, and that number.
    fn strips(
        &self,
        widths: &[usize],
        most: usize,
        halo: usize,
    ) -> Option<(usize, Vec<Range<usize>>)> {
        let [ny, nx] = self.shape;
        // For the columns before each one: the tiles, their work, and where the last strip starts.
        let mut best = vec![None; nx + 1];
        best[0] = Some((0, 0, 0));
        for from in 0..nx {
            let Some((tiles, total, _)) = best[from] else { continue };
            let start = *self.starts[from * ny..][..ny].iter().min().expect("has rows") as usize;
            for end in widths.iter().map(|width| nx.min(start + width)) {
                let Some(cut) = self.cut(&(from..end), most, halo) else { continue };
                let more: usize = cut.iter().map(|tile| work(tile.shape(), halo)).sum();
                let new = (tiles + cut.len(), total + more, from);
                best[end] = Some(best[end].map_or(new, |old| new.min(old)));
            }
        }
        let edges =
            std::iter::successors(Some(nx), |&end| (end > 0).then(|| best[end].map(|x| x.2))?);
        let edges = Vec::from_iter(edges);
        Some((best[nx]?.0, edges.windows(2).rev().map(|pair| pair[1]..pair[0]).collect()))
    }

    /// Cuts a strip into the fewest tiles with at most this much work each, if no row has more.
    fn cut(&self, x: &Range<usize>, most: usize, halo: usize) -> Option<Vec<Tile>> {
        let (ny, mut tiles) = (self.shape[0], Vec::<Tile>::new());
        let rows = self.starts[x.start * ny..][..ny].iter().zip(&self.ends[(x.end - 1) * ny..]);
        let mut rows = rows.enumerate().filter(|(_, (start, end))| start < end);
        let mut next = rows.next();
        while let Some((top, (&start, &end))) = next {
            let (mut x, mut last) = (start..end, top);
            let mut limit = top + tallest(x.len(), halo, most);
            (limit > top).then_some(())?;
            next = rows.find(|&(y, (&start, &end))| {
                let wider = x.start.min(start)..x.end.max(end);
                if wider != x {
                    limit = top + tallest(wider.len(), halo, most);
                }
                if y < limit {
                    (x, last) = (wider, y);
                }
                y >= limit
            });
            tiles.push(Tile { y: top..last + 1, x: x.start as usize..x.end as usize });
        }
        Some(tiles)
    }
}

/// The least number that passes a test, to within one part in 128, given that `most` does.
fn least(mut most: usize, passes: impl Fn(usize) -> bool) -> usize {
    let mut fails = 0;
    while most - fails > 1 + most / 128 {
        // The first bounds are far apart.
        let trial = ((fails + 1) * most).isqrt().clamp(fails + 1, most - 1);
        if passes(trial) { most = trial } else { fails = trial }
    }
    most
}

/// Gives away half of a tile, across its longer side.
fn split_off(tile: &mut Tile) -> Tile {
    let mut other = tile.clone();
    let (kept, given) = if tile.x.len() > tile.y.len() {
        (&mut tile.x, &mut other.x)
    } else {
        (&mut tile.y, &mut other.y)
    };
    kept.end = kept.start.midpoint(kept.end);
    given.start = kept.end;
    other
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn water_and_its_margin_have_one_owner_and_no_cell_has_two() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let shape @ [ny, nx] = [rng.usize(1..30), rng.usize(1..50)];
            let (share, periodic, margin) =
                (rng.f64().powi(4), [rng.bool(), rng.bool()], rng.usize(..3));
            let wet = Vec::from_iter((0..ny * nx).map(|_| rng.f64() < share));
            let count = rng.usize(1..=ny * nx).min(rng.usize(1..40));
            let tiles = Coast::new(shape, periodic, margin, &wet).cover(count, rng.usize(..6));
            assert!(tiles.len() == count && tiles.iter().all(|tile| tile.cells() > 0));
            for [y, x] in (0..ny * nx).map(|cell| [cell / nx, cell % nx]) {
                let is_near = |axis: usize, apart: usize| {
                    apart <= margin || periodic[axis] && shape[axis] - apart <= margin
                };
                let is_needed = (0..ny * nx).any(|cell| {
                    wet[cell]
                        && is_near(0, y.abs_diff(cell / nx))
                        && is_near(1, x.abs_diff(cell % nx))
                });
                let owners = tiles.iter().filter(|tile| tile.contains(y, x)).count();
                assert!((usize::from(is_needed)..=1).contains(&owners), "seed {seed}");
            }
        }
    }

    #[test]
    fn tiles_follow_a_slanting_channel() {
        let wet = Vec::from_iter(
            (0..256 * 256).map(|cell: usize| (cell / 256).abs_diff(cell % 256) < 24),
        );
        let coast = Coast::new([256; 2], [false; 2], 1, &wet);
        for count in [16, 61] {
            let held: usize = coast.cover(count, 3).iter().map(Tile::cells).sum();
            assert!(held < coast.cells() * 7 / 5, "{held} for {}", coast.cells());
        }
    }
}
