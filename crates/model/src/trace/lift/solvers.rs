//! Writes the library's linear solvers, with their rules and their tests of the matrix.

use super::frame::Cells;
use super::writer::{Held, Writer};
use ebbtide_ir::*;

impl Writer<'_> {
    pub fn solver(&mut self, inst: &Inst, [forward, rule]: [&Block; 2], role: Role) -> Built<()> {
        let holdings = |values: &[Value]| Vec::from_iter(values.iter().map(|&x| self.holding(x)));
        let (given, made) = (holdings(&forward.params), holdings(&inst.outs));
        // A tangent puts a field in the place of the right side.
        let side = forward.insts.first().filter(|_| role == Role::Solver && !made.is_empty());
        let is_tile = |&x: &Value| self.holding(x) == Held::Field && self.pad(x) == 0;
        if !inst.outs.iter().chain(side.iter().flat_map(|copy| &copy.outs)).all(is_tile) {
            return self.refuse("a solver whose right side or whose unknowns are no tile");
        }
        let args = self.all(&inst.args, &given)?;
        self.open(&forward.params, &given);
        let forward = self.finish(inst, forward, &forward.results, &made)?.into();

        self.open(&rule.params, &[&given[..], &made, &made].concat());
        self.insts(rule)?;
        self.at(inst);
        let mut cotangents = self.all(&rule.results, &given)?;
        // Its solution is right only in the near cells, and a cotangent is in each cell once.
        if role == Role::Solution {
            cotangents[1] = self.zero_outside(Cells::Counted, cotangents[1])?;
        }
        let reverse = self.b.close(&cotangents)?.into();
        let outs = self.b.infer(Op::Custom { forward, reverse, role }, &args, None)?.to_vec();
        self.set(&inst.outs, &made, &outs);
        Ok(())
    }
}
