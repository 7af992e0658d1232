//! Sampling a field at scattered places.

use super::{Grid, Point};
use crate::array::whole;
use crate::error::{ensure, fail};
use crate::trace::{Claim, How, Moment, Share, Subject, emit_as, hash};
use crate::{Traced, constant, for_loop, record_part, trace};
use ebbtide_ir::{ANY, DType, Op, Pick, Reduction, Type};
use std::sync::Arc;

/// Places on a grid, each sampled by the rank that has its cell.
#[derive(Clone, Debug)]
pub struct Gauges {
    grid: Grid,
    /// For each gauge, the cell at or before it.
    cells: Vec<[usize; 2]>,
    /// For each gauge, how it interpolates. `None` if all are on cells.
    stencils: Option<Vec<Stencil>>,
    /// For each rank, its gauges.
    owned: Arc<Vec<Vec<usize>>>,
    /// Stands for the cells and the stencils.
    places: u64,
}

/// A bilinear blend of the points around a gauge that are in water.
#[derive(Clone, Debug)]
struct Stencil {
    /// For each of two rows and two columns, the offset of the point that is read. A point on land
    /// or with no weight may hold NaN, so one that counts is read in its place.
    points: [[[usize; 2]; 2]; 2],
    /// The weights of the second row and of the second column.
    fractions: [f64; 2],
}

impl Stencil {
    /// The points in water share all the weight, in their usual proportions. `None` if there are none.
    fn new([down, along]: [f64; 2], in_water: impl Fn([usize; 2]) -> bool) -> Option<Stencil> {
        let (rows, columns) = ([1.0 - down, down], [1.0 - along, along]);
        let weight = |y: usize, x: usize| rows[y] * columns[x];
        let mut counts = [0, 1].map(|y| [0, 1].map(|x| weight(y, x) > 0.0 && in_water([y, x])));
        // Water that touches only at a corner is on the other side of the land.
        for x in [0, 1] {
            if counts == [[x == 0, x == 1], [x == 1, x == 0]] {
                let is_first_nearer = weight(0, x) > weight(1, 1 - x);
                counts[usize::from(is_first_nearer)] = [false; 2];
            }
        }
        let row = |y: usize| match counts[y] {
            [true, true] => Some(([[y, 0], [y, 1]], 1.0)),
            [true, false] => Some(([[y, 0]; 2], columns[0])),
            [false, true] => Some(([[y, 1]; 2], columns[1])),
            [false, false] => None,
        };
        let (first, second) = (row(0).or(row(1))?, row(1).or(row(0))?);
        let down = match first.1 == second.1 {
            true => down,
            false => down * second.1 / (rows[0] * first.1 + down * second.1),
        };
        Some(Stencil { points: [first.0, second.0], fractions: [down, along] })
    }
}

impl Grid {
    /// Gauges on the cells with these rows and columns.
    #[track_caller]
    pub fn gauges(&self, cells: &[[usize; 2]]) -> Gauges {
        for (gauge, &cell) in cells.iter().enumerate() {
            self.check_gauge(gauge, cell.map(|i| i as f64), cell);
        }
        self.place_gauges(cells.to_vec(), None)
    }

    /// Gauges that interpolate a field of the given points bilinearly. Positions are `[y, x]` in
    /// cells, with the first cell's centre at 0. Between the outermost points and the edge of the
    /// grid, the field is taken to be level. Only points with water on every side are used.
    #[track_caller]
    pub fn bilinear_gauges(&self, positions: &[[f64; 2]], point: Point) -> Gauges {
        ensure!(self.width > 0, Bounds, "bilinear gauges need a grid with a halo");
        let (mut cells, mut stencils) = (Vec::new(), Vec::new());
        for (gauge, &position) in positions.iter().enumerate() {
            let place = [0, 1].map(|axis| {
                let (extent, given) = (self.shape[axis] as f64, position[axis]);
                let place = given - 0.5 * point.offset()[axis] as f64;
                match self.periodic[axis] {
                    true => given.is_finite().then(|| place.rem_euclid(extent) % extent),
                    false => (-0.5..=extent - 0.5)
                        .contains(&given)
                        .then(|| place.clamp(0.0, extent - 1.0)),
                }
            });
            let [Some(y), Some(x)] = place else { self.refuse_gauge(gauge, position) };
            let holder = self.cell_at(position.map(|place| (place + 0.5).floor() as isize));
            self.check_gauge(gauge, position, holder);
            let in_water = |[down, along]: [usize; 2]| {
                let (y, x) = (y as isize + down as isize, x as isize + along as isize);
                let [north, east] = point.offset();
                let around = [[y, x], [y + north, x], [y, x + east], [y + north, x + east]];
                around.map(|cell| self.cell_at(cell)).iter().all(|&[y, x]| self.is_wet(y, x))
            };
            let Some(stencil) = Stencil::new([y.fract(), x.fract()], in_water) else {
                let [y, x] = position;
                fail!(Bounds, "gauge {gauge} at ({y}, {x}) has only points on the coast around it")
            };
            cells.push([y as usize, x as usize]);
            stencils.push(stencil);
        }
        self.place_gauges(cells, Some(stencils))
    }

    /// Past an edge, this wraps round or else gives the outermost cell.
    fn cell_at(&self, place: [isize; 2]) -> [usize; 2] {
        [0, 1].map(|axis| match (self.periodic[axis], self.shape[axis] as isize) {
            (true, extent) => place[axis].rem_euclid(extent) as usize,
            (false, extent) => place[axis].clamp(0, extent - 1) as usize,
        })
    }

    fn place_gauges(&self, cells: Vec<[usize; 2]>, stencils: Option<Vec<Stencil>>) -> Gauges {
        // The job keeps every layout, so an address names one.
        let key = cells.as_flattened().iter().copied().chain([Arc::as_ptr(&self.layout).addr()]);
        let key = blake3::keyed_hash(&[1; 32], &Vec::from_iter(key.flat_map(usize::to_le_bytes)));
        let owned = trace::memo(key, || {
            let mut owned = vec![Vec::new(); self.comm.size()];
            for (gauge, &[y, x]) in cells.iter().enumerate() {
                owned[self.owner(y, x).expect("cells near water have owners")].push(gauge);
            }
            owned
        });
        let blends = stencils.iter().flatten().map(|x| (x.points, x.fractions.map(f64::to_bits)));
        let places = hash((&cells, Vec::from_iter(blends)));
        Gauges { grid: self.clone(), cells, stencils, owned, places }
    }

    #[track_caller]
    fn check_gauge(&self, gauge: usize, position @ [y, x]: [f64; 2], [row, column]: [usize; 2]) {
        if row >= self.shape[0] || column >= self.shape[1] {
            self.refuse_gauge(gauge, position)
        }
        ensure!(self.is_wet(row, column), Bounds, "gauge {gauge} at ({y}, {x}) is on land");
    }

    #[track_caller]
    fn refuse_gauge(&self, gauge: usize, [y, x]: [f64; 2]) -> ! {
        let [ny, nx] = self.shape;
        fail!(Bounds, "gauge {gauge} at ({y}, {x}) is outside the grid of {ny} x {nx} cells")
    }
}

impl Gauges {
    pub fn count(&self) -> usize {
        self.cells.len()
    }

    /// The numbers of a rank's gauges, in order.
    pub fn owned_by(&self, rank: usize) -> &[usize] {
        self.owned.get(rank).map_or(&[], Vec::as_slice)
    }

    pub fn own(&self) -> &[usize] {
        self.owned_by(self.grid.comm.rank())
    }

    /// A field's values at this rank's gauges, along a last axis that replaces y and x. Bilinear
    /// gauges exchange a field that is not padded, so then every rank must call this.
    #[track_caller]
    pub fn sample(&self, field: Traced) -> Traced {
        let reach = usize::from(self.stencils.is_some() && self.grid.is_padded(field));
        self.claim(How::Sampled { reach }, &[field], self.interpolate(field))
    }

    /// For libraries that keep tables of the rank's gauges. It vouches that `result` holds, for each
    /// of those, a value that depends only on which gauge it is, on `function`, and on `args` there.
    #[doc(hidden)]
    #[track_caller]
    pub fn each(&self, function: &str, args: &[Traced], result: Traced) -> Traced {
        self.layers(result);
        let copy = emit_as(Op::Reshape, &[result], &result.ty());
        self.claim(How::ByGauge { function: hash(function) }, args, copy)
    }

    #[track_caller]
    fn claim(&self, how: How, args: &[Traced], made: Traced) -> Traced {
        let share = Share { own: self.own().len(), all: self.count() };
        let subject = Subject::Gauges { how, places: self.places, own: self.own().into(), share };
        Claim::make(&self.grid, subject, args, made)
    }

    #[track_caller]
    fn interpolate(&self, field: Traced) -> Traced {
        let padded = self.grid.is_padded(field);
        // Where steps are grouped, the rest of the halo would have to be computed for this.
        let near = |field: Traced, margin: usize| match padded {
            true => {
                let offset = self.grid.halo() as isize - margin as isize;
                field.window(&[offset; 2], &self.grid.tile_shape().map(|cells| cells + 2 * margin))
            }
            false => field,
        };
        let Some(stencils) = &self.stencils else {
            return self.pick(field, near(field, 0), |_| [0, 0]);
        };
        let around = if padded { near(field, 1) } else { self.grid.exchange(&[field])[0] };
        let corner =
            |y: usize, x: usize| self.pick(field, around, |gauge| stencils[gauge].points[y][x]);
        let blend = |axis: usize, before: Traced, after: Traced| {
            let weights: Vec<_> = self.own().iter().map(|&g| stencils[g].fractions[axis]).collect();
            before + Traced::from(&weights[..]) * (after - before)
        };
        blend(0, blend(1, corner(0, 0), corner(0, 1)), blend(1, corner(1, 0), corner(1, 1)))
    }

    /// `around` is the field's tile with as much of its halo as the offsets need.
    fn pick(&self, field: Traced, around: Traced, offset: impl Fn(usize) -> [usize; 2]) -> Traced {
        let (shape, tile) = (around.shape(), self.grid.tile());
        let (layers, &[rows, columns]) = shape.split_last_chunk().expect("a field has two axes");
        let margin = (rows - tile.y.len()) / 2;
        let cell =
            |&gauge: &usize| [0, 1].map(|axis| self.cells[gauge][axis] + offset(gauge)[axis]);
        let cells = Vec::from_iter(self.own().iter().map(cell));
        let position = |&[y, x]: &[usize; 2]| {
            (y - tile.y.start + margin) * columns + x - tile.x.start + margin
        };
        let positions: Vec<_> = cells.iter().map(position).collect();
        let flat = around.reshape(&[layers, &[rows * columns]].concat());
        let picked = flat.gather(positions[..].into(), layers.len());
        trace::with(|recorder| {
            let [picked, field] = [picked, field].map(|x| recorder.value(x));
            recorder.samples.push((picked, field, cells));
        });
        picked
    }

    /// A field's values at all the gauges, on rank 0. Other ranks get `None`.
    #[track_caller]
    pub fn collect(&self, field: Traced) -> Option<Traced> {
        self.collect_samples(self.sample(field))
    }

    /// Brings each rank's samples to rank 0. It takes them from any source, unless a rank may send
    /// again within the step: its next message could then be taken for a slower rank's.
    #[track_caller]
    pub fn collect_samples(&self, samples: Traced) -> Option<Traced> {
        let (start, all) = (Moment::now(), self.bring_to_first(samples));
        let made = start.0..Moment::now().0;
        trace::with(|recorder| recorder.collections.push(made));
        all
    }

    #[track_caller]
    fn bring_to_first(&self, samples: Traced) -> Option<Traced> {
        let layers = self.layers(samples);
        let room = |gauges: usize| Type::new(samples.dtype(), &[&[gauges], &layers[..]].concat());
        let call = self.grid.comm.collective(format!("collect of {}", room(self.count())));
        call.give(samples, Reduction::Sum);
        let rows = samples.moveaxis(-1, 0);
        // Rank 0 sends too: what came in a message is kept, and need not be computed again in reverse.
        if !self.own().is_empty() {
            call.send(rows, 0, 0);
        }
        if call.rank() > 0 {
            return None;
        }
        // Messages are padded to one size, and the padding lands in a spare row.
        let (spare, most) = (self.count(), self.owned.iter().map(Vec::len).max().unwrap_or(0));
        let padded = |own: &Vec<usize>| {
            Vec::from_iter((0..most).map(|i| *own.get(i).unwrap_or(&spare) as f64))
        };
        let places: Vec<_> = self.owned.iter().flat_map(padded).collect();
        let places = constant(DType::Int, &[call.size(), most], &places);
        let senders = Vec::from_iter((0..call.size()).filter(|&rank| !self.owned[rank].is_empty()));
        let repeats = trace::with(|recorder| recorder.repeating > 0);
        let none = constant(samples.dtype(), &room(spare + 1).shape, &[0.0]);
        let all = for_loop(senders.len() as u64, none, |all, turn| {
            let source = match repeats && !senders.is_empty() {
                true => Traced::from(&senders[..]).gather(turn, 0),
                false => ANY.into(),
            };
            let message = call.recv(&room(most), source, 0);
            all.scatter(places.gather(message.source, 0), 0, message.data, false)
        });
        let all = call.replicated(all.narrow(0, 0..spare).moveaxis(0, -1), Reduction::Sum);
        Some(self.claim(How::Collected, &[samples], all))
    }

    /// Writes this rank's samples to an output that has all the gauges.
    #[track_caller]
    pub fn record(&self, name: &str, samples: Traced) {
        let layers = self.layers(samples);
        let place = [whole(&layers), vec![Pick::List(self.own().into())]].concat();
        record_part(name, &[&layers[..], &[self.count()]].concat(), &place, samples);
    }

    #[track_caller]
    fn layers(&self, samples: Traced) -> Vec<usize> {
        let (ty, own) = (samples.ty(), self.own().len());
        match ty.shape.split_last() {
            Some((&last, layers)) if last == own => layers.to_vec(),
            _ => fail!(Shape, "expected a last axis with this rank's {own} gauges, not {ty}"),
        }
    }
}
