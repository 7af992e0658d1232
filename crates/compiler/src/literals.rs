//! The values of a program that are one known number throughout.

use ebbtide_ir::{Op, Sweeps, Value};
use rustc_hash::FxHashMap;

pub type Literals = FxHashMap<Value, f64>;

/// Those of the reverse steps, and the fixed ones that any block may read.
pub fn literals(sweeps: &Sweeps) -> Literals {
    let mut literals = Literals::default();
    for phase in &sweeps.phases {
        let steps = phase.reverse.iter().flat_map(|reverse| &reverse.step.insts);
        for inst in phase.first.insts.iter().chain(steps) {
            if let Op::Const(numbers) = &inst.op
                && let [number] = numbers[..]
            {
                literals.insert(inst.outs[0], number);
            }
        }
        if phase.steps.is_none() {
            for (&fixed, result) in phase.finals.iter().zip(&phase.first.results[1..]) {
                literals.extend(literals.get(result).map(|&number| (fixed, number)));
            }
        }
    }
    literals
}
