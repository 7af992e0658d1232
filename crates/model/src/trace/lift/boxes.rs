//! Puts on the frame the arrays that are no fields: edges, and whole arrays that meet a field.
//!
//! An edge is computed where it will be set, as a field that is right in that box alone. What it takes
//! from another field is then a shift, and so stays in the kernels. Whatever cannot be had in that way
//! is computed as it was written, and copied in.

use super::writer::{Held, Writer};
use crate::Tile;
use crate::array::whole;
use crate::trace::Source;
use crate::trace::proof::Layout;
use ebbtide_ir::*;
use std::ops::Range;

/// The furthest shift that kernels fuse, and the width of a box that is listed cell by cell.
const NEAR: usize = 8;

type Fresh = [[usize; 2]; 2];

/// Where an array goes, in the grid's rows and columns.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Place {
    corner: [isize; 2],
    /// Whether its last axes include y, and x. An edge may have dropped one.
    has: [bool; 2],
    /// The cells that are wanted, of which only those matter that are in a `fresh` halo or are near.
    /// An axis with one element is broadcast over them.
    wanted: [Range<isize>; 2],
    fresh: Fresh,
}

/// The values of [`Place::has`].
const WAYS: [[bool; 2]; 4] = [[true, true], [true, false], [false, true], [false, false]];

/// An array's layers, and its extents along y and x.
fn parted(mut shape: &[usize], has: [bool; 2]) -> (&[usize], [usize; 2]) {
    let [x, y] = [1, 0].map(|axis| match has[axis] {
        true => shape.split_off_last().copied().unwrap_or(1),
        false => 1,
    });
    (shape, [y, x])
}

impl Place {
    fn part<'s>(&self, shape: &'s [usize]) -> (&'s [usize], [usize; 2]) {
        parted(shape, self.has)
    }
}

fn cells([rows, columns]: &[Range<isize>; 2]) -> impl Iterator<Item = [isize; 2]> {
    rows.clone().flat_map(|y| columns.clone().map(move |x| [y, x]))
}

fn area(corner: [isize; 2], plane: [usize; 2]) -> [Range<isize>; 2] {
    [0, 1].map(|axis| corner[axis]..corner[axis] + plane[axis] as isize)
}

impl<'a> Writer<'a> {
    fn shape(&self, value: Value) -> &'a [usize] {
        &self.forms.tables[value].shape
    }

    /// That of a field, or of an array that broadcasts to one.
    pub fn place_of(&self, value: Value) -> Place {
        let (shape, grid) = (self.shape(value), self.framing.grid);
        let extents = shape.iter().rev().zip(grid.tile_shape().into_iter().rev());
        let pad = extents.map(|(own, all)| own.saturating_sub(all) / 2).max().unwrap_or(0);
        let fresh = match self.layout(value) {
            Some(Layout::Field { fresh, .. }) => fresh,
            _ => [[pad; 2]; 2],
        };
        // One rank has only a box round the water.
        let Tile { y, x } = grid.tile();
        let corner = [y, x].map(|own| own.start as isize - pad as isize);
        Place {
            corner,
            has: [true; 2],
            wanted: area(corner, grid.tile_shape().map(|n| n + 2 * pad)),
            fresh,
        }
    }

    /// A whole array as a field, or as a flat array if that will do.
    pub fn on_frame(&mut self, value: Value) -> Built<Value> {
        self.put(value, &self.place_of(value))
    }

    /// Makes a field of a flat array.
    pub fn widened(&mut self, x: Value) -> Built<Value> {
        let Type { dtype, shape, is_field } = self.b.type_of(x).clone();
        let shape = [&shape[..shape.len().saturating_sub(2)], &self.framing.shape].concat();
        if is_field { Ok(x) } else { self.emit(Op::Broadcast, &[x], &Type::field(dtype, &shape)) }
    }

    /// Whether a field is right in a cell, and its derivative counts there.
    fn matters(&self, cell: [isize; 2], fresh: Fresh) -> bool {
        let grid = self.framing.grid;
        let around = [0, 1].map(|axis| {
            let [before, after] = fresh[axis].map(|cells| cells as isize);
            let (from, to) = (cell[axis] - after, cell[axis] + before + 1);
            match grid.periodic()[axis] && before + after > 0 {
                true => from..to,
                false => from.max(0)..to.min(grid.shape()[axis] as isize),
            }
        });
        let own = |axis: usize, at: isize| at.rem_euclid(grid.shape()[axis] as isize) as usize;
        cells(&around).any(|[y, x]| grid.is_near(own(0, y), own(1, x)))
    }

    /// A field of truths, which is false but for a box that has these.
    pub fn marks(&mut self, corner: [isize; 2], plane: [usize; 2], truths: &[f64]) -> Built<Value> {
        let truths = self.b.constant(&Type::new(DType::Bool, &plane), truths)?;
        self.copied_in(truths, corner)
    }

    fn copied_in(&mut self, x: Value, corner: [isize; 2]) -> Built<Value> {
        self.moved(x, self.in_frame(corner).map(|at| -at), self.framing.shape)
    }

    fn in_frame(&self, cell: [isize; 2]) -> [isize; 2] {
        [0, 1].map(|axis| cell[axis] + self.framing.corner[axis] as isize)
    }

    /// One rank has some cells of a periodic axis twice, in its tile and in its halo, and a frame has them
    /// once. So a padded field may be given only what is the same all along that axis.
    fn keep_period(&self, place: &Place, varies: [bool; 2]) -> Built<()> {
        let Tile { y, x } = self.framing.grid.tile();
        let breaks = |(axis, tile): (usize, Range<usize>)| {
            let ([before, after], wanted) = (place.fresh[axis], &place.wanted[axis]);
            let is_all = wanted.start <= tile.start as isize - before as isize
                && wanted.end >= (tile.end + after) as isize;
            self.framing.laps[axis] > 0 && before + after > 0 && (varies[axis] || !is_all)
        };
        match [y, x].into_iter().enumerate().any(breaks) {
            true => self.refuse("work on a padded field that differs along a periodic axis"),
            false => Ok(()),
        }
    }

    /// Marks the wanted cells that matter, or those that lie so far from them.
    fn wanted(&mut self, Place { wanted, fresh, .. }: &Place, by: [isize; 2]) -> Built<Value> {
        let mut truths = Vec::from_iter(cells(wanted).map(|x| f64::from(self.matters(x, *fresh))));
        truths.truncate(if truths.contains(&0.0) { usize::MAX } else { 1 });
        self.marks(
            [0, 1].map(|i| wanted[i].start + by[i]),
            [0, 1].map(|i| wanted[i].len()),
            &truths,
        )
    }

    fn put(&mut self, value: Value, place: &Place) -> Built<Value> {
        let key = (value, place.clone());
        if let Some(&x) = self.framed.get(&key).filter(|&&x| self.b.in_scope(x)) {
            return Ok(x);
        }
        let (held, plane) = (self.held(value).0, place.part(self.shape(value)).1);
        let is_wide = (0..2).all(|axis| plane[axis] > 1 && place.wanted[axis].len() > NEAR);
        let made = match self.sources[value] {
            _ if held == Held::Flat && place.has == [true; 2] => Some(self.get(value, held)?),
            Source::Inst(inst)
                if (held == Held::Later || is_wide) && self.needs.call(inst).is_none() =>
            {
                self.at_line_of(inst, |this| this.in_place(inst, place))?
            }
            _ => None,
        };
        let made = made.map_or_else(|| self.copied(value, place), Ok)?;
        self.framed.insert(key, made);
        Ok(made)
    }

    fn field(&mut self, value: Value, place: &Place) -> Built<Value> {
        self.put(value, place).and_then(|x| self.widened(x))
    }

    /// Which of the grid's axes an edge still has. Its shape alone may not tell them from one layer.
    fn axes_of(&self, value: Value) -> [bool; 2] {
        let (Held::Later, Source::Inst(Inst { op, args, .. })) =
            (self.held(value).0, &self.sources[value])
        else {
            return WAYS[0];
        };
        let edges = args.iter().filter(|&&x| self.held(x).0 == Held::Later);
        let Some(&from) = edges.max_by_key(|&&x| self.shape(x).len()) else { return WAYS[0] };
        let had = self.axes_of(from);
        let is_same =
            |&has: &_| parted(self.shape(value), has).1 == parted(self.shape(from), had).1;
        if *op == Op::Reshape { WAYS.into_iter().find(is_same).unwrap_or(had) } else { had }
    }

    /// Does an instruction on the frame, if it can be done there.
    fn in_place(&mut self, inst: &Inst, place: &Place) -> Built<Option<Value>> {
        let (out, args) = (inst.outs[0], &inst.args[..]);
        let (layers, plane) = place.part(self.shape(out));
        let ty = Type::field(self.forms.tables[out].dtype, &[layers, &self.framing.shape].concat());
        Ok(Some(match &inst.op {
            _ if inst.is_range_checked(self.forms.tables) || ty.elements() == 0 => return Ok(None),
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => {
                let args = args.iter().map(|&x| self.put(x, place)).collect::<Built<Vec<_>>>()?;
                self.emit(inst.op.clone(), &args, &ty)?
            }
            Op::Reshape => {
                let mut ways = [self.axes_of(args[0])].into_iter().chain(WAYS);
                let Some(has) = ways.find(|&has| parted(self.shape(args[0]), has).1 == plane)
                else {
                    return Ok(None);
                };
                let from = Place { has, ..place.clone() };
                let x = self.field(args[0], &from)?;
                if *self.b.type_of(x) == ty { x } else { self.emit(Op::Reshape, &[x], &ty)? }
            }
            &(Op::Reduce { axis, .. } | Op::Cumsum { axis, .. }) if axis < layers.len() => {
                let x = self.field(args[0], place)?;
                self.emit(inst.op.clone(), &[x], &ty)?
            }
            Op::Slice(_) | Op::Window { .. } => return self.cut(inst, place, &ty),
            Op::Update { region, .. }
                if place.has == [true; 2]
                    && region.len() >= 2
                    && (0..2).all(|axis| plane[axis] >= place.wanted[axis].len()) =>
            {
                self.update_box(inst, place)?
            }
            _ => return Ok(None),
        }))
    }

    /// A slice is its argument, put where the part that it takes lies in the right place.
    fn cut(&mut self, inst: &Inst, place: &Place, ty: &Type) -> Built<Option<Value>> {
        let (arg, layers) = (inst.args[0], ty.shape.len() - 2);
        let ((_, plane), (_, all)) =
            (place.part(self.shape(inst.outs[0])), place.part(self.shape(arg)));
        let starts = match &inst.op {
            Op::Slice(region) if region[layers..].iter().any(|span| span.step != 1) => {
                return Ok(None);
            }
            Op::Slice(region) => Vec::from_iter(region.iter().map(|span| span.start as isize)),
            Op::Window { offset } => offset.to_vec(),
            _ => unreachable!("it is a slice or a window"),
        };
        let (mut across, mut from) = (&starts[layers..], place.clone());
        for axis in [1, 0].into_iter().filter(|&axis| place.has[axis]) {
            let start = across.split_off_last().copied().unwrap_or(0);
            let is_inside = start >= 0 && start as usize + plane[axis] <= all[axis];
            if !is_inside || plane[axis] < place.wanted[axis].len() && all[axis] > 1 {
                return Ok(None);
            }
            from.corner[axis] -= start;
        }
        let x = match self.held(arg).0 {
            Held::Field if let Some(x) = self.shifted(arg, &from)? => x,
            Held::Field => return Ok(None),
            _ => self.field(arg, &from)?,
        };
        Ok(Some(match &inst.op {
            Op::Slice(region) if region[..layers] != whole::<Span>(&self.shape(arg)[..layers]) => {
                self.b.slice(x, &[&region[..layers], &whole(&self.framing.shape)].concat())?
            }
            Op::Slice(_) => x,
            _ => self.window(x, &[&starts[..layers], &[0, 0]].concat(), &ty.shape)?,
        }))
    }

    /// A field in another place, if that is near and no cell that matters comes from one that does not.
    fn shifted(&mut self, field: Value, to: &Place) -> Built<Option<Value>> {
        let from = self.place_of(field);
        let by = [0, 1].map(|axis| from.corner[axis] - to.corner[axis]);
        let reach = by[0].unsigned_abs().max(by[1].unsigned_abs());
        let is_right = |[y, x]: [isize; 2]| {
            !self.matters([y, x], to.fresh) || self.matters([y + by[0], x + by[1]], from.fresh)
        };
        let is_spread = (0..2).any(|axis| from.wanted[axis].len() < to.wanted[axis].len());
        if to.has != [true; 2] || reach > NEAR || is_spread || !cells(&to.wanted).all(is_right) {
            return Ok(None);
        }
        // Rows that are shifted across a seam would leave the cells that `wanted` can mark.
        let is_across = |axis: usize| self.framing.laps[axis] > 0 && by[axis] != 0;
        if (0..2).any(|axis| {
            is_across(axis) && (reach > self.framing.grid.halo() || to.fresh[axis] != [0; 2])
        }) {
            return Ok(None);
        }
        let mut x = self.get(field, Held::Field)?;
        // Its transpose would otherwise bring in cells that a block does not compute.
        if reach > self.framing.grid.halo() && self.b.type_of(x).dtype == DType::Float {
            let (taken, rest) = (self.wanted(to, by)?, self.b.stop_gradient(x)?);
            x = self.b.select(taken, x, rest)?;
        }
        self.moved(x, by, self.framing.shape).map(Some)
    }

    /// Computes an array as it was written, and puts that on the frame.
    fn copied(&mut self, value: Value, place: &Place) -> Built<Value> {
        let ((layers, own), dtype) =
            (place.part(self.shape(value)), self.forms.tables[value].dtype);
        let with = |plane: &[usize]| [layers, plane].concat();
        if let Some(&[number]) = self.forms.numbers[value.0 as usize] {
            return self.b.constant(&Type::new(dtype, &with(&[1, 1])), &[number]);
        }
        let mut x = self.get(value, Held::AsWritten)?;
        if self.shape(value) != with(&own) {
            x = self.b.reshape(x, &with(&own))?;
        }
        if own == [1, 1] {
            return Ok(x);
        }
        self.keep_period(place, own.map(|extent| extent > 1))?;
        // A number for each row, such as a zonal mean, is spread along the row as that is made.
        if own[1] == 1 && place.wanted[1].len() > NEAR {
            let [rows, _] = self.framing.shape;
            let by = [&vec![0; layers.len()][..], &[-self.in_frame(place.corner)[0], 0]].concat();
            let line = self.b.window(x, &by, &with(&[rows, 1]))?;
            return self.emit(
                Op::Broadcast,
                &[line],
                &Type::field(dtype, &with(&self.framing.shape)),
            );
        }
        let (mut corner, mut plane) = (place.corner, own);
        for axis in (0..2).filter(|&axis| own[axis] == 1) {
            (corner[axis], plane[axis]) = (place.wanted[axis].start, place.wanted[axis].len());
        }
        if plane != own {
            x = self.b.broadcast(x, &with(&plane))?;
        }
        let (area, frame) = (area(self.in_frame(corner), plane), self.framing.shape);
        let is_on_frame = (0..2).all(|i| area[i].start >= 0 && area[i].end <= frame[i] as isize);
        if dtype != DType::Float || plane[0].min(plane[1]) > NEAR || !is_on_frame {
            return self.copied_in(x, corner);
        }
        let number = |[y, x]: [isize; 2]| y as usize * frame[1] + x as usize;
        let list = self.b.reshape(x, &with(&[plane[0] * plane[1]]))?;
        let op = Op::Spread { cells: cells(&area).map(number).collect() };
        self.emit(op, &[list], &Type::field(dtype, &with(&frame)))
    }

    /// An update of an array that lies at `place`, as a choice in each cell.
    pub fn update_box(&mut self, inst: &Inst, place: &Place) -> Built<Value> {
        let Op::Update { region, add } = &inst.op else { unreachable!("it is an update") };
        let (layers, spans) = region.split_last_chunk::<2>().expect("it has rows and columns");
        if spans.iter().any(|span| span.step != 1) {
            return self.refuse("an update of every few rows or columns");
        }
        let base = match self.held(inst.args[0]).0 {
            Held::Field => self.get(inst.args[0], Held::Field)?,
            _ => self.field(inst.args[0], place)?,
        };
        let corner = [0, 1].map(|axis| place.corner[axis] + spans[axis].start as isize);
        let written = area(corner, spans.map(|span| span.len));
        let wanted = [0, 1].map(|axis| {
            let [a, b] = [&written[axis], &place.wanted[axis]];
            a.start.max(b.start)..a.end.min(b.end)
        });
        if wanted.iter().any(Range::is_empty) || layers.iter().any(|span| span.len == 0) {
            return Ok(base);
        }
        let inner = Place { corner, wanted, ..place.clone() };
        self.keep_period(&inner, [false; 2])?;
        let (is_set, part) = (self.wanted(&inner, [0; 2])?, self.put(inst.args[1], &inner)?);
        let region = [layers, &whole(&self.framing.shape)].concat();
        let is_all = region == whole::<Span>(&self.b.type_of(base).shape);
        let old = if is_all { base } else { self.b.slice(base, &region)? };
        let new = if *add { self.b.binary(Binary::Add, old, part)? } else { part };
        let new = self.b.select(is_set, new, old)?;
        if is_all { Ok(new) } else { self.b.update(base, &region, new, false) }
    }

    /// A box of a field, as it was written. `None` for any other instruction.
    pub fn out_of_field(&mut self, inst: &Inst) -> Built<Option<Value>> {
        let is_field = |x: &&Value| self.held(**x).0 == Held::Field;
        let Some(&field) = inst.args.first().filter(is_field) else { return Ok(None) };
        let (place, out) = (self.place_of(field), inst.outs[0]);
        let taken = [0, 1].map(|axis| {
            let (at, corner) = (self.shape(field).len() - 2 + axis, place.corner[axis]);
            let (start, step) = match &inst.op {
                Op::Slice(region) => (region[at].start as isize, region[at].step),
                Op::Window { offset } => (offset[at], 1),
                _ => return None,
            };
            let last = start + step * (self.shape(out)[at] as isize - 1);
            Some(corner + start.min(last)..corner + start.max(last) + 1)
        });
        let [Some(rows), Some(columns)] = taken else { return Ok(None) };
        if !cells(&[rows, columns]).all(|cell| self.matters(cell, place.fresh)) {
            return self.refuse("a slice of cells that are far inland, or are in a stale halo");
        }
        let (x, plane) = (self.get(field, Held::Field)?, place.part(self.shape(field)).1);
        let x = self.moved(x, self.in_frame(place.corner), plane)?;
        self.emit(inst.op.clone(), &[x], &self.ty(out, Held::AsWritten)).map(Some)
    }
}
