//! Follows a rank's own least or greatest element to the collective that makes it that of all.
//!
//! It must be found in one stage, since each stage shares a tie's derivative by itself.

use super::forms::{Form, Forms, Layout};
use crate::trace::terms::hash;
use ebbtide_ir::*;

/// Stands for the elements of all ranks, of which this one has its own, or has reduced those.
#[derive(Clone, Copy)]
pub(super) struct Candidates {
    formula: u64,
    reduced: Option<Reduction>,
}

impl Forms<'_> {
    fn candidates_of(&self, value: Value) -> Option<Candidates> {
        self.candidates.get(&value).copied().or_else(|| {
            let layout = self.placed(value)?.1.layout;
            // Land that no rank holds adds nothing to a sum, but its zero may be the extreme.
            let has_gaps = matches!(layout, Layout::Field { .. }) && self.grid?.has_inland();
            let formula = self.subtotal(value).filter(|_| layout.divided() > 0 && !has_gaps)?.0;
            Some(Candidates { formula, reduced: None })
        })
    }

    pub(super) fn follow_candidates(&mut self, inst: &Inst) {
        let found = match inst.op {
            Op::Reshape => self.candidates_of(inst.args[0]),
            // A product is rounded on each rank, and so depends on the division.
            Op::Reduce { kind: kind @ (Reduction::Min | Reduction::Max), .. }
                if self.shape(inst.args[0]).len() == 1 =>
            {
                let own = self.candidates_of(inst.args[0]).filter(|own| own.reduced.is_none());
                own.map(|own| Candidates { reduced: Some(kind), ..own })
            }
            _ => return,
        };
        // A loop is followed again once its state has lost a form, and must not find the old one.
        self.candidates.remove(&inst.outs[0]);
        self.candidates.extend(found.map(|found| (inst.outs[0], found)));
    }

    pub(super) fn over_ranks(&self, kind: Reduction, given: Value) -> Option<Form> {
        let own = self.candidates.get(&given).filter(|own| own.reduced == Some(kind))?;
        let formula = hash(("over ranks", kind, own.formula));
        Some(Form { formula, layout: Layout::Whole { flat: 2 } })
    }
}
