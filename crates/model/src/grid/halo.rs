//! Which strips a tile trades with which ranks. Tiles may be any rectangles, and narrower than the
//! halo, so strips are found by intersecting them.

use super::Tile;
use crate::array::whole;
use crate::{Comm, Traced, full};
use ebbtide_ir::{Span, Type};

/// From `[start, end]` along y, and the same along x.
pub(super) type Cells = [[isize; 2]; 2];

/// All cells are given as places in this rank's padded field.
#[derive(Debug)]
pub(super) struct Halo {
    tile: Cells,
    width: isize,
    neighbours: Vec<Neighbour>,
}

/// Another tile, or one of its periodic images, that lies partly in this one's halo.
#[derive(Debug)]
struct Neighbour {
    rank: usize,
    cells: Cells,
    /// Tags number the images, so the neighbour's tag for this one mirrors this rank's for it.
    outgoing_tag: usize,
    incoming_tag: usize,
}

impl Halo {
    pub fn plan(
        tiles: &[Tile],
        rank: usize,
        shape: [usize; 2],
        periodic: [bool; 2],
        width: usize,
    ) -> Self {
        let laps = [0, 1].map(|i| if periodic[i] { width.div_ceil(shape[i]) as isize } else { 0 });
        let images: Vec<[isize; 2]> = (-laps[0]..=laps[0])
            .flat_map(|y| (-laps[1]..=laps[1]).map(move |x| [y, x]))
            .map(|[y, x]| [y * shape[0] as isize, x * shape[1] as isize])
            .collect();
        let (own, width) = (&tiles[rank], width as isize);
        let place = |tile: &Tile, [y, x]: [isize; 2]| {
            [(&tile.y, y - own.y.start as isize), (&tile.x, x - own.x.start as isize)]
                .map(|(cells, by)| [cells.start, cells.end].map(|edge| edge as isize + by + width))
        };
        let mut halo = Self { tile: place(own, [0, 0]), width, neighbours: Vec::new() };
        for (tag, &image) in images.iter().enumerate() {
            for (other, tile) in tiles.iter().enumerate() {
                let cells = place(tile, image);
                if strip(cells, halo.padded_cells()).is_some() && (other, image) != (rank, [0, 0]) {
                    let (outgoing_tag, incoming_tag) = (images.len() - 1 - tag, tag);
                    halo.neighbours.push(Neighbour {
                        rank: other,
                        cells,
                        outgoing_tag,
                        incoming_tag,
                    });
                }
            }
        }
        halo
    }

    pub fn tile_cells(&self) -> Cells {
        self.tile
    }

    pub fn padded_cells(&self) -> Cells {
        self.tile.map(|[_, end]| [0, end + self.width])
    }

    /// How far these cells go past each edge of the tile, which is the same for every rank.
    pub fn reach(&self, cells: Cells) -> Cells {
        [0, 1].map(|axis| {
            let ([start, end], [first, last]) = (cells[axis], self.tile[axis]);
            [(start - first).min(0), (end - last).max(0)]
        })
    }

    /// Marks the cells of a padded field that belong to some rank.
    #[track_caller]
    pub fn owned(&self) -> Traced {
        let all = self.padded_cells();
        let tiles = self.neighbours.iter().map(|neighbour| neighbour.cells).chain([self.tile]);
        let places = tiles.filter_map(|cells| strip(cells, all));
        let nowhere = full(&all.map(|[_, extent]| extent as usize), false);
        places.fold(nowhere, |owned, place| owned.update(&place, true.into(), false))
    }

    /// Fills padded fields' halos as far as their reach. Each has a collective call of its own.
    /// All strips are sent before any is awaited.
    pub fn exchange(&self, fields: Vec<(Traced, Cells, Comm)>) -> Vec<Traced> {
        let around = |tile: Cells, reach: Cells| {
            [0, 1].map(|axis| [0, 1].map(|side| tile[axis][side] + reach[axis][side]))
        };
        let mut own_strips = Vec::new();
        for (index, &(field, reach, ref call)) in fields.iter().enumerate() {
            for neighbour in &self.neighbours {
                let Some(cells) = strip(self.tile, around(neighbour.cells, reach)) else {
                    continue;
                };
                let strip = field.slice(&region(field, cells));
                if neighbour.rank == call.rank() {
                    own_strips.push(((index, neighbour.outgoing_tag), strip));
                } else {
                    call.send(strip, neighbour.rank, neighbour.outgoing_tag);
                }
            }
        }
        let fill = |(index, (mut field, reach, call)): (usize, (Traced, Cells, Comm))| {
            for &Neighbour { rank, cells, incoming_tag: tag, .. } in &self.neighbours {
                let Some(cells) = strip(cells, around(self.tile, reach)) else { continue };
                let place = region(field, cells);
                let strip = if rank == call.rank() {
                    own_strips.iter().find(|own| own.0 == (index, tag)).expect("cut above").1
                } else {
                    let shape: Vec<_> = place.iter().map(|span| span.len).collect();
                    call.recv(&Type::new(field.dtype(), &shape), rank, tag).data
                };
                field = field.update(&place, strip, false);
            }
            field
        };
        fields.into_iter().enumerate().map(fill).collect()
    }
}

pub(super) fn overlap(a: Cells, b: Cells) -> Cells {
    [0, 1].map(|axis| [a[axis][0].max(b[axis][0]), a[axis][1].min(b[axis][1])])
}

/// The cells that two boxes share, if any.
fn strip(a: Cells, b: Cells) -> Option<[Span; 2]> {
    let shared = overlap(a, b);
    let spans = || shared.map(|[start, end]| (start as usize..end as usize).into());
    shared.iter().all(|[start, end]| start < end).then(spans)
}

fn region(field: Traced, cells: [Span; 2]) -> Vec<Span> {
    let shape = field.shape();
    [&whole(&shape[..shape.len() - 2]), &cells[..]].concat()
}
