//! Lets a plain adjoint do without the care for [infinities](super::infinities) and
//! [faint cotangents](super::faint), by ending the run at the first value that needs it.
//!
//! All that care begins where an operation takes a huge argument and its result has a cotangent.
//! An *alarm* is the product of those two, enlarged so that it is then not finite.

use super::Reverser;
use super::faint::HUGE;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Binary::*, DType, Inst, Op, Reduction, Value};

/// Which adjoint is written. Where both give a gradient, it differs only by rounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Care {
    Full,
    Alarms,
}

impl Reverser<'_> {
    /// Comes before the instruction's own rule.
    pub fn set_alarms(&mut self, inst: &Inst) {
        let is_watched = |&at: &usize| {
            let is_flattened = self.activity.flattened(inst, self.e) == Some(at);
            self.absorbs(inst, at) || is_flattened && self.activity.needs_faint(inst.args[at])
        };
        for at in Vec::from_iter((0..inst.args.len()).filter(is_watched)) {
            let Some(g) = self.take(inst.outs[0]) else { return };
            self.add(inst.outs[0], g);
            let x = self.e.with_number(Mul, self.primal.of(inst.args[at]), 2.0 * (f64::MAX / HUGE));
            let mut cotangent = g.value;
            if let Op::Tridiagonal { axis, .. } = inst.op {
                // One cell's cotangent is the whole column's.
                let squares = self.e.binary(Scale, cotangent, cotangent);
                cotangent = self.e.reduce(Reduction::Sum, squares, axis);
            }
            let alarm = self.e.binary(Scale, cotangent, x);
            self.add_alarm(alarm, Add);
        }
    }

    /// Sets one off in these cells, which may have no cotangent.
    pub fn alarm_where(&mut self, cells: Value) {
        self.add_alarm(cells, Or);
    }

    fn add_alarm(&mut self, alarm: Value, join: Binary) {
        let (e, alarms) = (&mut *self.e, &mut self.cotangents.alarms);
        match alarms.iter_mut().find(|sum| e.tables[**sum] == e.tables[alarm]) {
            Some(sum) => *sum = e.binary(join, *sum, alarm),
            None => alarms.push(alarm),
        }
    }

    /// Must come before a cotangent leaves its block, its rank or the reverse pass.
    pub fn check_alarms(&mut self) {
        for alarms in std::mem::take(&mut self.cotangents.alarms) {
            // The kernel that makes them can sum their layers.
            let shape = self.e.shape(alarms);
            let plane = &shape[shape.len().saturating_sub(2)..];
            let is_quiet = if self.e.tables[alarms].dtype == DType::Bool {
                // A block checks only the cells in which it would count a kink.
                let marks = self.e.cast(alarms, DType::Float);
                let columns = self.e.unbroadcast(Reduction::Sum, marks, plane);
                self.e.with_number(Equal, columns, 0.0)
            } else {
                // Each cell decides alone, since a sum of them might overflow in one order only.
                let zero_or_nan = self.e.binary(Sub, alarms, alarms);
                let columns = self.e.unbroadcast(Reduction::Sum, zero_or_nan, plane);
                let total = self.e.shaped(Op::Total, columns, &[]);
                self.is_finite(total)
            };
            self.e.push(Op::Check { message: ebbtide_ir::NEEDS_CARE.into() }, vec![is_quiet], None);
        }
    }
}
