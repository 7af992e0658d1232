//! A rectangular grid, divided into one tile for each rank.
//!
//! Fields are arrays whose last two axes are y and x. A field is either a *tile*, with this rank's
//! cells, or *padded*, with a halo round them. Past an edge that is not periodic, halos hold zero.

mod coast;
mod gauges;
mod grouping;
mod halo;
mod marks;
mod sampling;
mod tiling;

pub use gauges::Gauges;
pub(crate) use grouping::{Origin, Origins, group_steps};
pub use tiling::Tile;

use crate::array::whole;
use crate::error::ensure;
use crate::trace::{Axis, Claim, Made, Moment, Subject};
use crate::{Comm, Input, Located, Traced, arange, constant, record_part, select, trace};
use ebbtide_ir::{DType, MAX_ELEMENTS, MAX_STRIDE, Pick, Reduction, ShapeText};
use halo::{Cells, Halo};
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub struct GridOptions<'a> {
    /// How many cells a padded field has past each edge of its tile.
    pub halo: usize,
    /// Whether y and x wrap round.
    pub periodic: [bool; 2],
    // Gains tiles that shrink to their water: by a count of vectors, the Salish Sea has 44% of the
    // work of its flooded grid on 512 ranks. Off, since only the model knows that its water does
    // not depend on inland cells. Turn it on for a grid with much land. See journal/tiles-on-a-
    // coast.md.
    /// Marks the cells that matter. Land further than `halo` from them may then belong to no rank.
    /// So that the tiling does not show, an exchanged field holds zero there, and all land is left
    /// out of sums and extremes, and is NaN in records.
    pub wet: Option<Mask<'a>>,
    /// How many steps of a time loop share one exchange, where that is valid. With `None`, it is
    /// chosen from the step and the tiles.
    pub exchange_every: Option<u8>,
}

#[derive(Clone, Copy, Debug)]
pub enum Mask<'a> {
    /// Where an input is positive. It shapes the program, and is gone through once for all ranks.
    Input(&'a Input),
    /// In row-major order. Every rank goes through its copy, to see that they agree.
    Cells(&'a [bool]),
}

impl Mask<'_> {
    /// The same text for the same mask, on any rank.
    #[track_caller]
    fn identify(self, shape: [usize; 2]) -> String {
        match self {
            Self::Input(input) => {
                let (name, given, wanted) =
                    (input.name(), ShapeText(input.shape()), ShapeText(&shape));
                let fits = input.shape() == shape;
                ensure!(fits, Shape, "the mask `{name}` has shape {given}, not {wanted}");
                format!("`{name}`")
            }
            Self::Cells(wet) => {
                let (marks, [ny, nx]) = (wet.len(), shape);
                let fits = marks == ny * nx;
                ensure!(fits, Shape, "{marks} cells are marked wet or dry, of {ny} x {nx}");
                let hash = blake3::hash(&Vec::from_iter(wet.iter().map(|&wet| u8::from(wet))));
                format!("{:.16}", hash.to_hex())
            }
        }
    }

    fn cells(self) -> Vec<bool> {
        match self {
            Self::Input(input) => input.values().iter().map(|&value| value > 0.0).collect(),
            Self::Cells(wet) => wet.to_vec(),
        }
    }
}

impl Default for GridOptions<'_> {
    fn default() -> Self {
        Self { halo: 1, periodic: [false; 2], wet: None, exchange_every: None }
    }
}

/// Where in its cell a field's value sits. Every field has one value for each cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Point {
    #[default]
    Centre,
    /// The face towards greater x, where a C grid has `u`.
    East,
    /// The face towards greater y, where a C grid has `v`.
    North,
    /// The corner between those faces.
    Corner,
}

impl Point {
    /// In half cells along y and x.
    fn offset(self) -> [isize; 2] {
        let (north, east) = (Self::North, Self::East);
        [north, east].map(|face| isize::from(self == face || self == Self::Corner))
    }
}

/// What all the ranks of a grid share.
#[derive(Debug)]
struct Layout {
    tiles: Vec<Tile>,
    wet: Option<Arc<Vec<bool>>>,
    /// Whether some land is so far from water that a tiling may leave it out.
    has_inland: bool,
    /// With a mask, the cells that every tiling covers.
    near_water: Option<Vec<bool>>,
    /// The input that the mask is, and whether that holds just zeros on land.
    mask: Option<(Arc<str>, bool)>,
}

#[derive(Clone, Debug)]
pub struct Grid {
    comm: Comm,
    shape: [usize; 2],
    periodic: [bool; 2],
    width: usize,
    layout: Arc<Layout>,
    halo: Arc<Halo>,
    /// Of a tile, and of a padded field.
    axes: [[Axis; 2]; 2],
    exchange_every: Option<u8>,
}

impl Grid {
    /// `shape` is the number of cells along y and x.
    #[track_caller]
    pub fn new(comm: &Comm, shape: [usize; 2], options: GridOptions) -> Self {
        let (GridOptions { halo: width, periodic, wet, exchange_every }, [ny, nx]) =
            (options, shape);
        let (ranks, cells) = (comm.size(), ny.saturating_mul(nx));
        ensure!(cells <= MAX_ELEMENTS, Limit, "a grid may have at most {MAX_ELEMENTS} cells");
        ensure!(
            ranks <= cells,
            Limit,
            "a grid of {ny} x {nx} cells can hold at most {cells} ranks, not {ranks}"
        );
        let widest = ny.max(nx).max(8);
        ensure!(width <= widest, Limit, "a halo of {width} is wider than the grid of {ny} x {nx}");

        let mut call = format!("Grid of {ny} x {nx}, halo {width}, periodic {periodic:?}");
        if let Some(every) = exchange_every {
            let fits = (1..=MAX_STRIDE).contains(&every.into());
            ensure!(fits, Limit, "`exchange_every` must be 1 to {MAX_STRIDE}, not {every}");
            call += &format!(", exchanged every {every}");
        }
        if let Some(wet) = wet {
            call += &format!(", mask {}", wet.identify(shape));
        }
        let layout = trace::memo(blake3::hash(format!("{call} on {ranks}").as_bytes()), || {
            let mask = match wet {
                Some(Mask::Input(it)) => {
                    Some((it.name().into(), it.values().iter().all(|&x| x >= 0.0)))
                }
                Some(Mask::Cells(_)) | None => None,
            };
            let wet = wet.map(Mask::cells);
            trace::with(|recorder| recorder.job.usage().note_grid(shape, wet.as_deref()));
            let frame = |cells| grouping::likely_halo(shape, cells, ranks, &options);
            let Some(wet) = wet else {
                return Layout {
                    tiles: tiling::cover(shape, ranks, frame(cells)),
                    wet: None,
                    has_inland: false,
                    near_water: None,
                    mask,
                };
            };
            let coast = coast::Coast::new(shape, periodic, width, &wet);
            let tiles = coast.cover(ranks, frame(coast.cells()));
            let has_inland = coast.cells() < cells;
            Layout { tiles, wet: Some(wet.into()), has_inland, near_water: Some(coast.near), mask }
        });
        comm.collective(call);
        layout.note_land(shape, comm.rank(), width);
        let halo = Arc::new(Halo::plan(&layout.tiles, comm.rank(), shape, periodic, width));
        let axes =
            [0, width].map(|by| marks::axes(&layout.tiles[comm.rank()], shape, periodic, by));
        Self { comm: comm.clone(), shape, periodic, width, layout, halo, axes, exchange_every }
    }

    /// The same tiles with another halo.
    fn widened(&self, width: usize) -> Self {
        let (rank, shape, periodic) = (self.comm.rank(), self.shape, self.periodic);
        let halo = Arc::new(Halo::plan(self.tiles(), rank, shape, periodic, width));
        let axes = [0, width].map(|by| marks::axes(&self.tile(), shape, periodic, by));
        Self { width, halo, axes, ..self.clone() }
    }

    /// Whether there is one tile, which has no neighbour.
    fn is_alone(&self) -> bool {
        self.tiles().len() == 1 && self.periodic == [false; 2]
    }

    pub fn comm(&self) -> &Comm {
        &self.comm
    }

    pub fn shape(&self) -> [usize; 2] {
        self.shape
    }

    pub fn halo(&self) -> usize {
        self.width
    }

    /// Every rank's tile.
    pub fn tiles(&self) -> &[Tile] {
        &self.layout.tiles
    }

    pub fn tile(&self) -> Tile {
        self.tiles()[self.comm.rank()].clone()
    }

    pub fn tile_shape(&self) -> [usize; 2] {
        self.tile().shape()
    }

    pub fn padded_shape(&self) -> [usize; 2] {
        self.tile_shape().map(|extent| extent + 2 * self.width)
    }

    /// The rank that has a cell, unless it is outside the grid or was dropped as land.
    pub fn owner(&self, y: usize, x: usize) -> Option<usize> {
        self.tiles().iter().position(|tile| tile.contains(y, x))
    }

    /// This rank's tile of a global field.
    #[track_caller]
    pub fn read(&self, input: &Input) -> Traced {
        self.read_region(input, None, None)
    }

    /// This rank's tile of a global field with its halo, which is `fill` outside the domain.
    #[track_caller]
    pub fn read_padded(&self, input: &Input, fill: impl Into<Traced>) -> Traced {
        self.read_region(input, None, Some(fill.into()))
    }

    /// This rank's tile of `input[record]`.
    #[track_caller]
    pub fn read_record(&self, input: &Input, record: impl Into<Traced>) -> Traced {
        self.read_region(input, Some(record.into()), None)
    }

    /// The general read: of one record if it is given, and padded if a fill is. An input that is one
    /// short along an axis lies on the faces between the cells, and the last cell has the fill or zero.
    #[track_caller]
    pub fn read_region(
        &self,
        input: &Input,
        record: Option<Traced>,
        fill: Option<Traced>,
    ) -> Traced {
        let shape = input.shape().get(usize::from(record.is_some())..).unwrap_or_default();
        let (name, given, wanted) =
            (input.name(), ShapeText(input.shape()), ShapeText(&self.shape));
        let plane = shape.last_chunk::<2>().copied().unwrap_or_default();
        let is_staggered =
            |axis: usize| !self.periodic[axis] && plane[axis] + 1 == self.shape[axis];
        let fits = (0..2)
            .all(|axis| plane[axis] == self.shape[axis] || plane[axis] > 0 && is_staggered(axis));
        ensure!(fits, Shape, "input `{name}` has shape {given}, which does not end in {wanted}");
        let (mut picks, mut outside) = (whole(&shape[..shape.len() - 2]), Vec::new());
        let (tile, width) = (self.tile(), fill.map_or(0, |_| self.width));
        for (axis, own) in [tile.y, tile.x].into_iter().enumerate() {
            let extent = plane[axis];
            let past = (width.saturating_sub(own.start), (own.end + width).saturating_sub(extent));
            if self.periodic[axis] && past != (0, 0) {
                let wrap = |cell: usize| (cell + extent * width - width) % extent;
                picks.push(Pick::List((own.start..own.end + 2 * width).map(wrap).collect()));
                outside.push((0, 0));
            } else {
                picks.push((own.start + past.0 - width..own.end + width - past.1).into());
                outside.push(past);
            }
        }
        let cells = input.read_picks(record, &picks);
        let cells = cells.pad(&outside, fill.unwrap_or(Traced::from(false).cast(input.dtype())));
        self.note(cells, Origin::Read { input: input.clone(), record, fill });
        self.marked(cells, Made::Directly)
    }

    /// Pads each field's tile with its neighbours' cells, corners included. A field that is padded
    /// already gets a new halo.
    #[track_caller]
    pub fn exchange(&self, fields: &[Traced]) -> Vec<Traced> {
        let given = Vec::from_iter(fields.iter().map(|&x| (x, self.halo.padded_cells())));
        let start = Moment::now();
        let (padded, end) = (self.exchange_cells(&given, self.without_inland()), Moment::now());
        for (field, &result) in fields.iter().zip(&padded).filter(|_| self.width > 0) {
            let field = field.value().expect("a field is no plain number");
            self.note(result, Origin::Exchange { field, made: start.0..end.0 });
        }
        padded
    }

    /// Marks the cells of a padded field that are on the grid and near water, unless none is inland.
    /// Whether a rank has an inland cell depends on the tiling, so no other cell may see one.
    #[track_caller]
    fn without_inland(&self) -> Option<Traced> {
        let near = self.layout.near_water.as_ref().filter(|_| self.width > 0)?;
        let (tile, width) = (self.tile(), self.width as isize);
        let [rows, columns] = [0, 1].map(|axis| {
            let (own, extent) = ([&tile.y, &tile.x][axis], self.shape[axis] as isize);
            let cell = |place: isize| {
                let exists = self.periodic[axis] || (0..extent).contains(&place);
                exists.then(|| place.rem_euclid(extent) as usize)
            };
            Vec::from_iter((own.start as isize - width..own.end as isize + width).map(cell))
        });
        let cells = || {
            let places = rows.iter().flat_map(|&y| columns.iter().map(move |&x| y.zip(x)));
            places.map(|place| place.map(|(y, x)| near[y * self.shape[1] + x]))
        };
        cells().find(|&is_near| is_near == Some(false))?;
        let marks = Vec::from_iter(cells().map(|is_near| f64::from(is_near == Some(true))));
        Some(constant(DType::Bool, &self.padded_shape(), &marks))
    }

    /// Gives each field the part of its halo that lies in these cells. The rest holds zero, and so
    /// does all that is not `kept`.
    #[track_caller]
    fn exchange_cells(&self, fields: &[(Traced, Cells)], kept: Option<Traced>) -> Vec<Traced> {
        let mut padded = Vec::new();
        for &(field, cells) in fields {
            let (tile, reach) = (self.interior(field), self.halo.reach(cells));
            let (ty, width) = (tile.ty(), self.width);
            let layers = ShapeText(&ty.shape[..ty.shape.len() - 2]);
            let call = format!("exchange of {} layers {layers}, as far as {reach:?}", ty.dtype);
            padded.push((tile.pad(&[(width, width); 2], 0), reach, self.comm.collective(call)));
        }
        let masked = |x: Traced| Some(select(kept?, x, Traced::from(false).cast(x.dtype())));
        let padded = self.halo.exchange(padded).into_iter().map(|x| masked(x).unwrap_or(x));
        fields.iter().zip(padded).map(|(&(x, _), padded)| self.exchanged(x, padded)).collect()
    }

    /// For each cell of the tile, a padded field's value `y` and `x` cells on.
    #[track_caller]
    pub fn at(&self, padded: Traced, y: isize, x: isize) -> Traced {
        let width = self.width;
        let (given, wanted) = (padded.shape(), self.padded_shape());
        ensure!(
            given.ends_with(&wanted),
            Shape,
            "expected a padded field, whose shape ends in {}, not {}; exchange it first",
            ShapeText(&wanted),
            ShapeText(&given)
        );
        let reach = y.unsigned_abs().max(x.unsigned_abs());
        ensure!(reach <= width, Bounds, "a halo of {width} does not reach {reach} cells");
        padded.window(&[y, x].map(|cells| cells + width as isize), &self.tile_shape())
    }

    /// This rank's own cells of a field, padded or not.
    #[track_caller]
    pub fn interior(&self, field: Traced) -> Traced {
        if self.is_padded(field) { self.at(field, 0, 0) } else { field }
    }

    #[track_caller]
    fn is_padded(&self, field: Traced) -> bool {
        let (shape, tile, padded) = (field.shape(), self.tile_shape(), self.padded_shape());
        ensure!(
            shape.ends_with(&tile) || shape.ends_with(&padded),
            Shape,
            "a field's shape must end in {}, or {} with its halo, but it is {}",
            ShapeText(&tile),
            ShapeText(&padded),
            ShapeText(&shape)
        );
        shape.ends_with(&padded)
    }

    /// A padded field's tile, averaged from one kind of point to another.
    #[track_caller]
    pub fn average(&self, padded: Traced, from: Point, to: Point) -> Traced {
        let [y, x] = [0, 1].map(|axis| to.offset()[axis] - from.offset()[axis]);
        let here = self.at(padded, 0, 0);
        match (y, x) {
            (0, 0) => here,
            (0, _) | (_, 0) => 0.5 * (here + self.at(padded, y, x)),
            _ => {
                0.25 * (here
                    + self.at(padded, 0, x)
                    + self.at(padded, y, 0)
                    + self.at(padded, y, x))
            }
        }
    }

    /// The difference of a padded field across each `to` point, which is half a cell from a `from`
    /// point along one axis.
    #[track_caller]
    pub fn difference(&self, padded: Traced, from: Point, to: Point) -> Traced {
        let [y, x] = [0, 1].map(|axis| to.offset()[axis] - from.offset()[axis]);
        ensure!((y == 0) != (x == 0), Bounds, "{from:?} and {to:?} must differ along one axis");
        self.at(padded, y.max(0), x.max(0)) - self.at(padded, y.min(0), x.min(0))
    }

    /// The global row and column numbers of the tile's cells, as a column and a row.
    #[track_caller]
    pub fn indices(&self) -> [Traced; 2] {
        let Tile { y, x } = self.tile();
        let [y, x] = [y, x].map(Vec::from_iter);
        [Traced::from(&y[..]).expand_dims(1), Traced::from(&x[..])]
    }

    /// The exact sum of a field over the whole grid, each cell counted once.
    #[track_caller]
    pub fn sum(&self, field: Traced) -> Traced {
        self.comm.sum(self.in_water(field, 0))
    }

    /// The exact sums of a field along all of y, which is axis 0, or of x. They are those of the tile's
    /// columns or rows, and the axis keeps one element.
    #[track_caller]
    pub fn sum_along(&self, field: Traced, axis: usize) -> Traced {
        ensure!(axis < 2, Bounds, "a grid has the axes 0 and 1, not {axis}");
        let (tile, Tile { y, x }) = (self.in_water(field.cast(DType::Float), 0), self.tile());
        let (own, all) = ([x, y][axis].clone(), self.shape[1 - axis]);
        let start = Moment::now();
        let runs = if axis == 0 { tile.moveaxis(-1, -2) } else { tile };
        let sums = self.comm.sum_rows(runs.pad(&[(own.start, all - own.end), (0, 0)], 0.0));
        let made = start.0..Moment::now().0;
        trace::with(|recorder| recorder.collections.push(made));
        let sums = Claim::make(self, Subject::SumAlong { axis }, &[tile], sums);
        sums.narrow(-1, own).expand_dims(axis as isize - 2)
    }

    /// A field's least value and its row-major position in the global field. Ties go to the first.
    #[track_caller]
    pub fn min(&self, field: Traced) -> Located {
        let tile = self.in_water(field, f64::INFINITY);
        let (value, index) = self.cell(tile, tile.ravel().argmin(0));
        self.locate(Reduction::Min, tile, Located { value, index })
    }

    /// As [`min`](Self::min), for the greatest.
    #[track_caller]
    pub fn max(&self, field: Traced) -> Located {
        let tile = self.in_water(field, f64::NEG_INFINITY);
        let (value, index) = self.cell(tile, tile.ravel().argmax(0));
        self.locate(Reduction::Max, tile, Located { value, index })
    }

    /// The best of the tiles' `own`, which the library vouches to be that of one rank.
    #[track_caller]
    fn locate(&self, kind: Reduction, tile: Traced, own: Located) -> Located {
        let start = Moment::now();
        let (found, end) = (self.comm.locate(kind, tile, own), Moment::now());
        trace::with(|recorder| recorder.collections.push(start.0..end.0));
        Claim::make(self, Subject::Extreme { kind, is_index: false }, &[tile], found.value);
        // Infinite water ties with land, whose first cell may be in no tile.
        if self.layout.wet.is_none() {
            Claim::make(self, Subject::Extreme { kind, is_index: true }, &[tile], found.index);
        }
        found
    }

    /// The value at a row-major position in a tile, and that cell's position in the global field.
    #[track_caller]
    fn cell(&self, tile: Traced, position: Traced) -> (Traced, Traced) {
        let at = |array: Traced| array.ravel().gather(position, 0);
        (at(tile), at(self.positions(tile)))
    }

    pub(crate) fn is_wet(&self, y: usize, x: usize) -> bool {
        self.layout.wet.as_ref().is_none_or(|wet| wet[y * self.shape[1] + x])
    }

    /// A field's tile, with another value on land.
    #[track_caller]
    fn in_water(&self, field: Traced, on_land: impl Into<Traced>) -> Traced {
        let (tile, Tile { y, x }) = (self.interior(field), self.tile());
        if self.layout.wet.is_none() {
            return tile;
        }
        let wet = y.flat_map(|y| x.clone().map(move |x| f64::from(self.is_wet(y, x))));
        let wet = constant(DType::Bool, &self.tile_shape(), &Vec::from_iter(wet));
        self.marked(select(wet, tile, on_land), Made::WithoutLand)
    }

    fn positions(&self, tile: Traced) -> Traced {
        let (shape, [y, x], [ny, nx]) = (tile.shape(), self.indices(), self.shape);
        let layers = &shape[..shape.len() - 2];
        let layer = arange(layers.iter().product()).reshape(&[layers, &[1, 1]].concat());
        (layer * ny + y) * nx + x
    }

    /// Writes this rank's cells of a global output.
    #[track_caller]
    pub fn record(&self, name: &str, field: Traced) {
        let (tile, Tile { y, x }) = (self.in_water(field, f64::NAN), self.tile());
        let shape = tile.shape();
        let layers = &shape[..shape.len() - 2];
        let place = [whole(layers), vec![y.into(), x.into()]].concat();
        record_part(name, &[layers, &self.shape].concat(), &place, tile);
    }
}
