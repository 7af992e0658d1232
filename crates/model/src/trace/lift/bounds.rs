//! Writes a field's extreme. A comparison of one, such as a test of the Courant number, is a count of cells.
//!
//! The greatest is below a limit if all are. It is above one if any is, and none is NaN.

use super::frame::Cells;
use super::writer::{Held, Writer};
use ebbtide_ir::*;

impl Writer<'_> {
    /// `None` unless it compares or scales an extreme, which can be done cell by cell.
    pub fn on_extreme(&mut self, inst: &Inst) -> Built<Option<(Held, Value)>> {
        let mut extremes =
            inst.args.iter().enumerate().filter_map(|(side, &x)| match self.held(x) {
                (Held::Extreme(kind), field) => Some((side, kind, field)),
                _ => None,
            });
        let (Some((side, kind, field)), None, &Op::Binary(f), []) =
            (extremes.next(), extremes.next(), &inst.op, &*self.forms.tables[inst.outs[0]].shape)
        else {
            return Ok(None);
        };
        let other = self.get(inst.args[1 - side], Held::AsWritten)?;
        let [a, b] = if side == 0 { [field, other] } else { [other, field] };
        // Rounding keeps the order too, so the extreme's bits are those of some cell's result. It may
        // make a tie, though, which would move a derivative.
        let keeps_order = self.b.known_number(other).is_some_and(|x| x.is_finite() && x > 0.0);
        Ok(Some(match (f, side) {
            (Binary::Mul, _) | (Binary::Div, 0)
                if keeps_order && self.needs.only_compares(inst) =>
            {
                (Held::Extreme(kind), self.b.binary(f, a, b)?)
            }
            (Binary::Less | Binary::LessEqual, _) if (side == 0) == (kind == Reduction::Max) => {
                let each = self.b.binary(f, a, b)?;
                let fails = self.b.unary(Unary::Not, each)?;
                (Held::Flat, self.none_of(Cells::Counted, fails)?)
            }
            (Binary::Less | Binary::LessEqual, _) => {
                let is_nan = self.b.binary(Binary::NotEqual, field, field)?;
                let is_number = self.none_of(Cells::Counted, is_nan)?;
                let each = self.b.binary(f, a, b)?;
                let none = self.none_of(Cells::Counted, each)?;
                let any = self.b.unary(Unary::Not, none)?;
                (Held::Flat, self.b.binary(Binary::And, is_number, any)?)
            }
            _ => return Ok(None),
        }))
    }

    /// Its derivative is that of the first cell that has it, which is looked for only if one is wanted.
    pub fn extreme(&mut self, kind: Reduction, field: Value) -> Built<Value> {
        let (ty, fixed) = (self.b.type_of(field).clone(), self.b.stop_gradient(field)?);
        let value = self.over_cells(kind, self.mask(Cells::Counted), fixed)?;

        let (frame, layers) = (self.framing.shape, &ty.shape[..ty.shape.len() - 2]);
        let plane = frame[0] * frame[1];
        let cells = Vec::from_iter((0..plane).map(|cell| cell as f64));
        let cells = self.b.constant(&Type::field(DType::Float, &frame), &cells)?;
        let starts = Vec::from_iter((0..ty.elements()).step_by(plane).map(|start| start as f64));
        let starts =
            self.b.constant(&Type::new(DType::Float, &[layers, &[1, 1]].concat()), &starts)?;
        let places = self.b.binary(Binary::Add, starts, cells)?;
        let ties = self.b.binary(Binary::Equal, fixed, value)?;
        let ties = self.b.binary(Binary::And, self.mask(Cells::Counted), ties)?;
        let first = self.over_cells(Reduction::Min, ties, places)?;
        let (is_first, zero) = (self.b.binary(Binary::Equal, places, first)?, self.b.float(0.0));
        let is_first = self.b.binary(Binary::And, self.mask(Cells::Counted), is_first)?;
        let own = self.b.select(is_first, field, zero)?;
        let scalar = Type::scalar(DType::Float);
        let own = self.emit(Op::Total, &[own], &scalar)?;

        self.b.open(std::slice::from_ref(&scalar));
        let forward = self.b.close(&[value])?.into();
        let cotangent = self.b.open(&vec![scalar; 3])[2];
        let reverse = self.b.close(&[cotangent])?.into();
        Ok(self.b.infer(Op::Custom { forward, reverse, role: Role::Test }, &[own], None)?[0])
    }

    /// Of the marked cells. A zero is positive, since its sign would depend on their order.
    fn over_cells(&mut self, kind: Reduction, marks: Value, field: Value) -> Built<Value> {
        let rest =
            self.b.float(if kind == Reduction::Max { f64::NEG_INFINITY } else { f64::INFINITY });
        let cells = self.b.select(marks, field, rest)?;
        let rows = self.b.reduce(kind, cells, self.b.type_of(cells).shape.len() - 1)?;
        let rows = self.b.reshape(rows, &[self.b.type_of(rows).elements()])?;
        let (found, zero) = (self.b.reduce(kind, rows, 0)?, self.b.float(0.0));
        let found = self.b.reshape(found, &[])?;
        self.b.binary(Binary::Add, found, zero)
    }

    /// Whether a field of truths is false in all these cells.
    pub fn none_of(&mut self, cells: Cells, truths: Value) -> Built<Value> {
        let truths = self.b.binary(Binary::And, self.mask(cells), truths)?;
        let count = self.emit(Op::Total, &[truths], &Type::scalar(DType::Float))?;
        let zero = self.b.float(0.0);
        self.b.binary(Binary::Equal, count, zero)
    }
}
