//! Makes the adjoint's sums over a field's cells into `Total`s, which are exact in any order.

use ebbtide_ir::{Block, DType, Frame, Inst, Op, Reduction, Sweeps, Tables};
use rustc_hash::FxHashMap;

pub fn totals(Sweeps { tables, phases }: &mut Sweeps, frame: &Frame) {
    for block in Sweeps::blocks_mut(phases) {
        rewrite(block, tables, frame);
        ebbtide_adjoint::prune(block);
    }
}

/// The adjoint undoes a broadcast to a field by a sum down its rows, and then one along the row
/// that is left.
fn rewrite(block: &mut Block, tables: &Tables, frame: &Frame) {
    let mut fields_of_rows = FxHashMap::default();
    for Inst { op, args, outs, .. } in &mut block.insts {
        op.blocks_mut().for_each(|nested| rewrite(nested, tables, frame));
        let Op::Reduce { kind: Reduction::Sum, axis } = *op else { continue };
        let ty = &tables[args[0]];
        match ty.shape.len() - axis {
            2 if frame.layers(&ty.shape).is_some() && ty.dtype == DType::Float => {
                fields_of_rows.insert(outs[0], args[0]);
            }
            1 if let Some(&field) = fields_of_rows.get(&args[0]) => {
                (*op, args[0]) = (Op::Total, field);
            }
            _ => {}
        }
    }
}
