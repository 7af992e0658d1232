//! Moves a cotangent's product past the choice that follows it. It is then a term of a sum,
//! and so costs nothing beside its addition.

use super::timing::Times;
use crate::literals::Literals;
use crate::writer::Writer;
use ebbtide_ir::{Binary, Block, Inst, Op, Tables};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn move_factors(step: &mut Block, tables: &mut Tables, mut times: Times, literals: &Literals) {
    step.insts.iter().for_each(|inst| times.learn(inst, tables));
    let is_product = |inst: &&Inst| {
        inst.op == Op::Binary(Binary::Scale)
            && times.of(inst.args[0]).lag.is_some()
            && times.of(inst.args[1]).lag.is_none()
            && tables[inst.args[0]] == tables[inst.outs[0]]
    };
    let products = step.insts.iter().filter(is_product);
    let products = FxHashMap::from_iter(products.map(|it| (it.outs[0], [it.args[0], it.args[1]])));
    // The side of a choice that is not zero.
    let side = |inst: &Inst| {
        let is_zero = |at: usize| literals.get(&inst.args[at]) == Some(&0.0);
        (1..3).find(|&at| inst.op == Op::Select && is_zero(3 - at))
    };
    let sides = step.insts.iter().filter_map(|it| side(it).map(|at| (it.args[0], it.args[at], at)));
    let sides = FxHashSet::from_iter(sides);

    let mut writer = Writer::new(tables);
    for mut inst in std::mem::take(&mut step.insts) {
        writer.site = inst.site;
        // With one side alone, the choice may be what hides a quick form's NaNs.
        if let Some(at) = side(&inst)
            && let Some(&[g, factor]) = products.get(&inst.args[at])
            && sides.contains(&(inst.args[0], inst.args[at], 3 - at))
            && writer.tables[g] == writer.tables[inst.outs[0]]
        {
            inst.args[at] = factor;
            inst.args = vec![g, writer.apply(Op::Select, &inst.args)];
            inst.op = Op::Binary(Binary::Scale);
        }
        writer.insts.push(inst);
    }
    step.insts = writer.insts;
}
