//! Makes a read of each slice of a read. A block can then fetch just its own cells of each part of an
//! input that is taken apart, and each part's gradient leaves by itself.

use ebbtide_ir::{Block, Inst, Op, Pick, Span};
use rustc_hash::FxHashMap;

pub fn narrow_reads(block: &mut Block) {
    let mut reads = FxHashMap::default();
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(narrow_reads);
        if let Op::Slice(region) = &inst.op
            && let Some(Inst { op: Op::Read { input, selection }, args, site, .. }) =
                reads.get(&inst.args[0])
        {
            let selection = selection.iter().zip(region.iter()).map(within).collect();
            inst.op = Op::Read { input: input.clone(), selection };
            (inst.args, inst.site) = (args.clone(), *site);
        }
        if let Op::Read { .. } = inst.op {
            reads.insert(inst.outs[0], inst.clone());
        }
    }
}

fn within((pick, &part): (&Pick, &Span)) -> Pick {
    let index = |position| pick.index(Pick::Span(part).index(position));
    match pick {
        _ if part.len == 0 => (0..0).into(),
        Pick::Span(span) => {
            Pick::Span(Span { start: index(0), step: span.step * part.step, ..part })
        }
        Pick::List(_) => Pick::List((0..part.len).map(index).collect()),
    }
}
