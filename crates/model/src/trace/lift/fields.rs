//! Writes what makes a field, what works on one, and what leaves the fields.
//!
//! A field is right only where the proof shows that the ranks' are: on the near cells, and in their
//! fresh halos. So all that leaves the fields is first selected to those, or discards the rest.

use super::frame::Cells;
use super::needs::Call;
use super::writer::{Held, Writer};
use crate::array::{Handle, whole};
use crate::trace::Source;
use crate::trace::proof::Layout;
use crate::{Input, Traced};
use ebbtide_ir::*;

impl Writer<'_> {
    pub fn layout(&self, value: Value) -> Option<Layout> {
        self.forms.of(value).map(|form| form.layout)
    }

    pub fn pad(&self, value: Value) -> usize {
        if let Some(Layout::Field { pad, .. }) = self.layout(value) { pad } else { 0 }
    }

    /// An argument of an operation that broadcasts it to a field.
    fn operand(&mut self, value: Value) -> Built<Value> {
        match self.held(value).0 {
            Held::Flat | Held::Extreme(_) => self.get(value, Held::Flat),
            Held::AsWritten | Held::Later => self.on_frame(value),
            _ => self.get(value, Held::Field),
        }
    }

    pub fn zero_outside(&mut self, cells: Cells, x: Value) -> Built<Value> {
        let zero = self.b.zeros(&Type::scalar(self.b.type_of(x).dtype))?;
        self.b.select(self.mask(cells), x, zero)
    }

    /// A window with these offsets along y and x, and these extents there.
    pub fn moved(&mut self, x: Value, by: [isize; 2], to: [usize; 2]) -> Built<Value> {
        let shape = self.b.type_of(x).shape.clone();
        let layers = &shape[..shape.len() - 2];
        self.window(x, &[&vec![0; layers.len()], &by[..]].concat(), &[layers, &to].concat())
    }

    /// Its last two extents are the frame's, or the grid's, which are less.
    pub fn window(&mut self, x: Value, offset: &[isize], shape: &[usize]) -> Built<Value> {
        let (is_field, from) = (shape.ends_with(&self.framing.shape), self.b.type_of(x));
        // Its transpose would keep the frame's extents, and so give that array a field's cotangent.
        if from.dtype == DType::Float && !from.is_field && from.shape.ends_with(&self.framing.shape)
        {
            return self.refuse("a slice of an array that has just the extents of their own");
        }
        let ty = Type { is_field, ..Type::new(from.dtype, shape) };
        let is_same = *self.b.type_of(x) == ty && offset.iter().all(|&by| by == 0);
        if is_same { Ok(x) } else { self.emit(Op::Window { offset: offset.into() }, &[x], &ty) }
    }

    fn on_grid(&mut self, field: Value) -> Built<Value> {
        self.moved(field, self.framing.corner.map(|at| at as isize), self.framing.grid.shape())
    }

    pub fn called(&mut self, call: Call, out: Value) -> Built<(Held, Value)> {
        let ty = self.ty(out, Held::AsWritten);
        let is_flat = self.ty(out, Held::Flat) == ty;
        Ok(match call {
            Call::Read { .. } | Call::Exchange(_) if self.layout(out).is_none() => {
                return self.refuse("a field that is not the first grid's");
            }
            Call::Read { input, record, fill } => (Held::Field, self.read(input, record, fill)?),
            Call::Exchange(field) => {
                let field = self.operand(field)?;
                (Held::Field, self.zero_outside(Cells::Near, field)?)
            }
            Call::Sample(field, cells) => {
                let cells = cells.iter().map(|&cell| self.framing.own_place(cell)).collect();
                let field = self.get(field, Held::Field)?;
                (Held::AsWritten, self.emit(Op::Sample { cells }, &[field], &ty)?)
            }
            Call::SampleAt([field, y, x]) => {
                let field = self.get(field, Held::Field)?;
                let args = [self.zero_outside(Cells::Wet, field)?, self.places([y, x])?];
                (Held::AsWritten, self.emit(Op::Sample { cells: [].into() }, &args, &ty)?)
            }
            Call::Extreme(Some(kind), tile) if ty.dtype == DType::Float => {
                (Held::Extreme(kind), self.get(tile, Held::Field)?)
            }
            Call::Extreme(..) => {
                return self.refuse("the place of an extreme, or that of integers");
            }
            Call::SumAlong(axis, x) => (Held::AsWritten, self.sum_along(axis, x)?),
            Call::LineSums(x) => {
                let lines = self.forms.line_sums(x).expect("it has been found");
                let mut sums = self.sum_along(lines.axis, lines.field)?;
                for &(f, by) in lines.factors.iter().rev() {
                    let by = self.get(by, Held::AsWritten)?;
                    sums = self.b.binary(f, sums, by)?;
                }
                (
                    if is_flat { Held::Flat } else { Held::AsWritten },
                    self.b.reshape(sums, &ty.shape)?,
                )
            }
            Call::Collect(samples) => (Held::AsWritten, self.get(samples, Held::AsWritten)?),
            Call::Sum(x) => {
                let totals = self.total(x, &ty.shape)?;
                let is_float = ty.dtype == DType::Float;
                let totals = if is_float { totals } else { self.b.cast(totals, ty.dtype)? };
                (if is_flat { Held::Flat } else { Held::AsWritten }, totals)
            }
        })
    }

    /// A field's exact sums along y or x, for all of the grid's other axis.
    fn sum_along(&mut self, axis: usize, x: Value) -> Built<Value> {
        let field = self.get(x, Held::Field)?;
        let cells = self.zero_outside(Cells::Counted, field)?;
        let shape = self.b.type_of(cells).shape.clone();
        let layers = &shape[..shape.len() - 2];
        let lines = |len: usize| Type::new(DType::Float, &[layers, &[len]].concat());
        let wanted = lines(self.framing.grid.shape()[1 - axis]);
        if axis == 1 {
            let sums = self.emit(Op::Total, &[cells], &lines(self.framing.shape[0]))?;
            let offset = [vec![0; layers.len()], vec![self.framing.corner[0] as isize]].concat();
            return self.b.window(sums, &offset, &wanted.shape);
        }
        let (cells, mut order) = (self.on_grid(cells)?, Vec::from_iter(0..shape.len()));
        order[layers.len()..].reverse();
        let runs = self.b.transpose(cells, &order)?;
        self.emit(Op::Total, &[runs], &wanted)
    }

    /// The row-major places of some cells. Those that are off the grid come to its margin.
    fn places(&mut self, cells: [Value; 2]) -> Built<Value> {
        let mut place = self.b.zeros(&Type::scalar(DType::Int))?;
        for ((list, extent), corner) in
            cells.into_iter().zip(self.framing.shape).zip(self.framing.corner)
        {
            let list = self.get(list, Held::AsWritten)?;
            let mut with = |f, x, number: usize| {
                let number = self.b.constant(&Type::scalar(DType::Int), &[number as f64])?;
                self.b.binary(f, x, number)
            };
            let list = with(Binary::Add, list, corner)?;
            let list = with(Binary::Max, list, 0)?;
            let list = with(Binary::Min, list, extent - 1)?;
            let before = with(Binary::Mul, place, extent)?;
            place = self.b.binary(Binary::Add, before, list)?;
        }
        Ok(place)
    }

    fn read(
        &mut self,
        input: &Input,
        record: Option<Traced>,
        fill: Option<Traced>,
    ) -> Built<Value> {
        let mut flat = |x: Traced| match x.0 {
            Handle::Value { value, .. } => self.get(value, Held::Flat),
            Handle::Number(number, dtype) => self.b.constant(&Type::scalar(dtype), &[number]),
        };
        let fill = fill.filter(|fill| fill.known().is_none_or(|number| number.to_bits() != 0));
        let (record, fill) = (record.map(&mut flat).transpose()?, fill.map(flat).transpose()?);
        let picks = whole(&input.shape()[usize::from(record.is_some())..]);
        let cells =
            self.b.read(input.name(), &Type::new(input.dtype(), input.shape()), &picks, record)?;
        let field =
            self.moved(cells, self.framing.corner.map(|at| -(at as isize)), self.framing.shape)?;
        let Some(fill) = fill else { return Ok(field) };
        let plane = *input.shape().last_chunk::<2>().expect("it is a map");
        let is_staggered = plane != self.framing.grid.shape();
        let given =
            if is_staggered { self.marks([0; 2], plane, &[1.0])? } else { self.mask(Cells::Grid) };
        self.b.select(given, field, fill)
    }

    /// What the proof has found to do the same in every cell. `ty` is that of the result.
    pub fn on_field(&mut self, inst: &Inst, ty: &Type) -> Built<Value> {
        if inst.is_range_checked(self.forms.tables) {
            return self.refuse("a field of integers");
        }
        let (args, layers) = (&inst.args[..], ty.shape.len() - 2);
        let framed = |region: &[Span], frame: &[usize]| [&region[..layers], &whole(frame)].concat();
        let grown = self.pad(inst.outs[0]) as isize - self.pad(args[0]) as isize;
        match &inst.op {
            Op::Select if self.forms.in_water(inst).is_some() => {
                let (wet, dry) = (self.operand(args[1])?, self.operand(args[2])?);
                self.b.select(self.mask(Cells::Wet), wet, dry)
            }
            Op::Window { offset } => {
                let (x, mut offset) = (self.get(args[0], Held::Field)?, offset.to_vec());
                offset[layers..].iter_mut().for_each(|by| *by += grown);
                self.window(x, &offset, &ty.shape)
            }
            Op::Slice(region) => {
                let (x, kept) =
                    (self.get(args[0], Held::Field)?, framed(region, &self.framing.shape));
                let is_all = kept == whole::<Span>(&self.b.type_of(x).shape);
                let x = if is_all { x } else { self.b.slice(x, &kept)? };
                let by = [0, 1].map(|axis| region[layers + axis].start as isize + grown);
                self.moved(x, by, self.framing.shape)
            }
            Op::Update { region, .. }
                if region[layers..]
                    != whole::<Span>(&self.forms.tables[args[0]].shape[layers..]) =>
            {
                self.update_box(inst, &self.place_of(inst.outs[0]))
            }
            Op::Update { region, add } => {
                let is_number = self.forms.tables[args[1]].shape.is_empty();
                let base = self.get(args[0], Held::Field)?;
                let part = self.get(args[1], if is_number { Held::Flat } else { Held::Field })?;
                self.b.update(base, &framed(region, &self.framing.shape), part, *add)
            }
            op => {
                let mut arg = |(position, &x): (usize, &Value)| match (op, position) {
                    (Op::Gather { .. } | Op::Scatter { .. }, 1) => self.get(x, Held::AsWritten),
                    (Op::Scatter { .. }, _) | (Op::Tridiagonal { .. }, 3) => {
                        self.get(x, Held::Field)
                    }
                    _ => self.operand(x),
                };
                let args = args.iter().enumerate().map(&mut arg).collect::<Built<Vec<_>>>()?;
                self.emit(op.clone(), &args, ty)
            }
        }
    }

    /// The exact sums of a value on all ranks.
    fn total(&mut self, value: Value, shape: &[usize]) -> Built<Value> {
        let terms = match (self.held(value), self.layout(value)) {
            ((Held::Sum, x), _) => x,
            ((Held::Field, x), Some(Layout::Field { is_zero_on_land: true, .. }))
                if !self.framing.has_laps() =>
            {
                x
            }
            ((Held::Field, x), _) if self.forms.subtotal(value).is_some() => {
                self.zero_outside(Cells::Counted, x)?
            }
            _ => self.get(value, Held::AsWritten)?,
        };
        self.emit(Op::Total, &[terms], &Type::new(DType::Float, shape))
    }

    fn sum(&mut self, value: Value) -> Built<Value> {
        if let (Held::Sum, sum) = self.held(value) { Ok(sum) } else { self.total(value, &[]) }
    }

    fn is_from_fields(&self, value: Value) -> bool {
        matches!(self.held(value).0, Held::Field | Held::Sum)
    }

    /// The sum of an instruction's result, if that is a subtotal of a field.
    pub fn subtotal(&mut self, inst: &Inst) -> Built<Option<Value>> {
        let is_subtotal = matches!(self.layout(inst.outs[0]), Some(Layout::Subtotal(_)));
        if !(is_subtotal && inst.args.iter().any(|&x| self.is_from_fields(x))) {
            return Ok(None);
        }
        let mut arg = |x: Value| match self.is_from_fields(x) {
            true => self.sum(x),
            false => self.get(x, Held::AsWritten),
        };
        let first = arg(inst.args[0])?;
        let Op::Binary(f) = inst.op else { return Ok(Some(first)) };
        let second = arg(inst.args[1])?;
        self.b.binary(f, first, second).map(Some)
    }

    pub fn effect(&mut self, inst: &Inst) -> Built<()> {
        let x = inst.args[0];
        match &inst.op {
            Op::AddMisfit if self.forms.tables[x].elements() == 0 => Ok(()),
            Op::AddMisfit if self.is_from_fields(x) => {
                self.sum(x).and_then(|x| self.b.add_misfit(x))
            }
            Op::Check { message } if self.is_from_fields(x) => {
                if !self.holds_inland(x) {
                    return self.refuse("a check of cells far inland, unless `where` masks them");
                }
                let (holds, cells) =
                    (self.held(x).1, if self.pad(x) > 0 { Cells::Padded } else { Cells::Counted });
                let fails = self.b.unary(Unary::Not, holds)?;
                self.none_of(cells, fails).and_then(|x| self.b.check(x, message))
            }
            Op::Record { output, shape, selection } => {
                let grid = self.framing.grid;
                let is_map = shape.ends_with(&grid.shape());
                let is_tiled = is_map && self.held(x).0 == Held::Flat && grid.has_inland();
                if !(self.is_from_fields(x) || is_tiled) {
                    return self.effect_as_written(inst);
                }
                let Some(cells) = self.recorded(x)?.filter(|_| is_map) else {
                    return self.refuse("a record of a field that `grid.record` does not make");
                };
                let place = [&selection[..shape.len() - 2], &whole(&grid.shape())].concat();
                self.b.record(output, shape, &place, cells)
            }
            _ => self.effect_as_written(inst),
        }
    }

    /// A field on the grid. `None` if that would show which inland cells the tiles happen to hold.
    fn recorded(&mut self, value: Value) -> Built<Option<Value>> {
        let is_nan = |x: Value| {
            self.forms.numbers[x.0 as usize].is_some_and(|x| x.iter().all(|x| x.is_nan()))
        };
        match self.sources[value] {
            Source::Inst(inst)
                if inst.op == Op::Select
                    && self.forms.in_water(inst).is_some()
                    && is_nan(inst.args[2]) =>
            {
                let (field, nan) =
                    (self.get(inst.args[1], Held::Field)?, self.operand(inst.args[2])?);
                let (wet, cells) = (self.on_grid(self.mask(Cells::Wet))?, self.on_grid(field)?);
                self.b.select(wet, cells, nan).map(Some)
            }
            _ if self.framing.grid.has_inland() => Ok(None),
            _ => self.on_grid(self.held(value).1).map(Some),
        }
    }
}
