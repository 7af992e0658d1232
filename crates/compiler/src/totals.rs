//! Makes what the adjoint adds up over a field's cells the same however a block divides them.

use crate::writer::Writer;
use ebbtide_ir::{
    Binary, Block, DType, Op, Reduction, Sweeps, Tables, Type, Unary, Value, WholeGrid,
};
use rustc_hash::FxHashMap;

pub fn totals(Sweeps { tables, phases }: &mut Sweeps, whole: &WholeGrid) {
    let (frame, [rows, columns]) = (&whole.frame, whole.own());
    let mut near = vec![0.0; frame.cells()];
    frame.near_runs().for_each(|run| near[run].fill(1.0));
    let mut once = near.clone();
    for (cell, mark) in once.iter_mut().enumerate() {
        let (y, x) = (cell / frame.shape[1], cell % frame.shape[1]);
        *mark *= f64::from(rows.contains(&y) && columns.contains(&x));
    }
    for block in Sweeps::blocks_mut(phases) {
        let mut writer = Writer::new(tables);
        let mut mask = |marks| writer.filled(Type::field(DType::Bool, &frame.shape), marks);
        let near = mask(&near);
        let once = if whole.laps == [0; 2] { near } else { mask(&once) };
        block.insts.splice(..0, writer.insts);
        rewrite(block, tables, [near, once]);
        ebbtide_adjoint::prune(block);
    }
}

/// The adjoint undoes a broadcast to a field by a sum down its rows, and then one along the row
/// that is left. Those become one exact `Total`, as do the sums along a field's rows. Kinks, and the
/// adjoint's checks for them, count only in the cells that are `near` water, and kinks only `once`.
fn rewrite(block: &mut Block, tables: &mut Tables, [near, once]: [Value; 2]) {
    let (mut fields_of_rows, mut writer) = (FxHashMap::default(), Writer::new(tables));
    for mut inst in std::mem::take(&mut block.insts) {
        inst.op.blocks_mut().for_each(|nested| rewrite(nested, writer.tables, [near, once]));
        if let Some(&x) = inst.args.first() {
            let ty = writer.tables[x].clone();
            let is_field = ty.is_field;
            match inst.op {
                Op::Reduce { kind: Reduction::Sum, axis } => match ty.shape.len() - axis {
                    2 if is_field && ty.dtype == DType::Float => {
                        fields_of_rows.insert(inst.outs[0], x);
                    }
                    1 if let Some(&field) = fields_of_rows.get(&x) => {
                        (inst.op, inst.args[0]) = (Op::Total, field);
                    }
                    1 if is_field && ty.dtype == DType::Float => inst.op = Op::Total,
                    _ => {}
                },
                // Kernels have sums along layers, but no maxima. The masks of kinks take these.
                Op::Reduce { kind: Reduction::Max, axis }
                    if is_field && ty.dtype == DType::Bool && axis + 2 < ty.shape.len() =>
                {
                    writer.site = inst.site;
                    let marks = writer.broadcast(x, &ty.with_dtype(DType::Float));
                    let count = writer.apply(Op::Reduce { kind: Reduction::Sum, axis }, &[marks]);
                    let none = writer.constant(DType::Float, &[], &[0.0]);
                    (inst.op, inst.args) = (Op::Binary(Binary::Less), vec![none, count]);
                }
                Op::CountKinks if is_field => {
                    writer.site = inst.site;
                    let none = writer.constant(ty.dtype, &[], &[0.0]);
                    inst.args[0] = writer.apply(Op::Select, &[once, x, none]);
                }
                Op::Check { .. } if is_field => {
                    writer.site = inst.site;
                    let fails = writer.apply(Op::Unary(Unary::Not), &[x]);
                    let fails = writer.binary(Binary::And, near, fails);
                    let count = writer.push(Op::Total, &[fails], Some(Type::scalar(DType::Float)));
                    let none = writer.constant(DType::Float, &[], &[0.0]);
                    inst.args[0] = writer.binary(Binary::Equal, count[0], none);
                }
                _ => {}
            }
        }
        writer.insts.push(inst);
    }
    block.insts = writer.insts;
}
