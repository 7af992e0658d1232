//! Takes out of a rank's program what another rank does for it.

use ebbtide_ir::*;
use rustc_hash::FxHashMap;

/// A change to the argument of one misfit term or record.
pub(super) struct Edit {
    pub without: Vec<Value>,
    /// The sums that lead from those to the argument, each with which arguments are its summands.
    pub sums: Vec<(Inst, [bool; 2])>,
}

/// `edits` has one for each term and record, in the program's order.
pub(super) fn apply(RankProgram { tables, main }: &mut RankProgram, edits: Vec<Edit>) {
    if edits.iter().any(|edit| !edit.without.is_empty()) {
        edit_block(main, tables, &mut edits.into_iter());
    }
}

fn edit_block(block: &mut Block, tables: &mut Tables, edits: &mut impl Iterator<Item = Edit>) {
    for mut inst in std::mem::take(&mut block.insts) {
        inst.op.blocks_mut().for_each(|nested| edit_block(nested, tables, edits));
        if matches!(inst.op, Op::AddMisfit | Op::Record { .. }) {
            let edit = edits.next().expect("one for each instruction");
            let Some(rest) = rest_of(inst.args[0], edit, tables, &mut block.insts) else {
                continue;
            };
            inst.args[0] = rest;
        }
        block.insts.push(inst);
    }
}

/// What is left of a term, if anything. The instructions that make it go to `insts`.
fn rest_of(term: Value, edit: Edit, tables: &mut Tables, insts: &mut Vec<Inst>) -> Option<Value> {
    let mut rests: FxHashMap<_, _> = edit.without.into_iter().map(|value| (value, None)).collect();
    for (sum, is_summand) in edit.sums {
        let rest =
            |(arg, is_summand)| rests.get(arg).filter(|_| is_summand).map_or(Some(*arg), |x| *x);
        let args: Vec<_> = sum.args.iter().zip(is_summand).map(rest).collect();
        if args.iter().zip(&sum.args).all(|(new, old)| *new == Some(*old)) {
            continue;
        }
        let mut emit = |op, args: Vec<Value>| {
            let types = output_types(&op, &args, None, tables).expect("scalars");
            let out = tables.new_value(types[0].clone());
            insts.push(Inst { op, args, outs: vec![out], site: sum.site });
            out
        };
        let rest = match (sum.op, &args[..]) {
            (Op::Binary(Binary::Add), &[None, rest]) => rest,
            (Op::Binary(Binary::Add | Binary::Sub), &[rest, None]) => rest,
            (Op::Binary(Binary::Sub), &[None, Some(x)]) => {
                Some(emit(Op::Unary(Unary::Neg), vec![x]))
            }
            (op, _) => args.into_iter().collect::<Option<_>>().map(|args| emit(op, args)),
        };
        rests.insert(sum.outs[0], rest);
    }
    rests.get(&term).map_or(Some(term), |rest| *rest)
}
