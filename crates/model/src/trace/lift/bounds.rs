//! Writes a comparison of a field's extreme, such as a test of the Courant number, as a count of cells.
//!
//! The greatest is below a limit if all are. It is above one if any is, and none is NaN.

use super::frame::Cells;
use super::writer::{Held, Writer};
use ebbtide_ir::*;

pub const ONLY_COMPARED: &str = "an extreme that is not just compared with a limit";

impl Writer<'_> {
    /// `None` if no argument is an extreme.
    pub fn on_extreme(&mut self, inst: &Inst) -> Option<Built<(Held, Value)>> {
        let extreme = |(side, &arg): (usize, &Value)| match self.held(arg) {
            (Held::Extreme(kind), field) => Some((side, kind, field)),
            _ => None,
        };
        let (side, kind, field) = inst.args.iter().enumerate().find_map(extreme)?;
        Some(self.use_extreme(inst, side, kind, field))
    }

    fn use_extreme(
        &mut self,
        inst: &Inst,
        side: usize,
        kind: Reduction,
        field: Value,
    ) -> Built<(Held, Value)> {
        let (&Op::Binary(f), []) = (&inst.op, &*self.forms.tables[inst.outs[0]].shape) else {
            return self.refuse(ONLY_COMPARED);
        };
        let other = self.get(inst.args[1 - side], Held::AsWritten)?;
        let [a, b] = if side == 0 { [field, other] } else { [other, field] };
        let each = self.b.binary(f, a, b)?;
        // Rounding keeps the order too, so the extreme's bits are those of some cell's result.
        let keeps_order = self.b.known_number(other).is_some_and(|x| x.is_finite() && x > 0.0);
        match (f, side) {
            (Binary::Mul, _) | (Binary::Div, 0) if keeps_order => Ok((Held::Extreme(kind), each)),
            (Binary::Less | Binary::LessEqual, _) if (side == 0) == (kind == Reduction::Max) => {
                let fails = self.b.unary(Unary::Not, each)?;
                Ok((Held::Flat, self.none_of(Cells::Near, fails)?))
            }
            (Binary::Less | Binary::LessEqual, _) => {
                let is_nan = self.b.binary(Binary::NotEqual, field, field)?;
                let is_number = self.none_of(Cells::Near, is_nan)?;
                let none = self.none_of(Cells::Near, each)?;
                let any = self.b.unary(Unary::Not, none)?;
                Ok((Held::Flat, self.b.binary(Binary::And, is_number, any)?))
            }
            _ => self.refuse(ONLY_COMPARED),
        }
    }

    /// Whether a field of truths is false in all these cells.
    pub fn none_of(&mut self, cells: Cells, truths: Value) -> Built<Value> {
        let truths = self.b.binary(Binary::And, self.mask(cells), truths)?;
        let count = self.emit(Op::Total, &[truths], &Type::scalar(DType::Float))?;
        let zero = self.b.float(0.0);
        self.b.binary(Binary::Equal, count, zero)
    }
}
