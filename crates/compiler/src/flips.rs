//! Cancels reversals of the layers, as in `cumsum(x[::-1])[::-1]`, which no kernel performs.
//!
//! Work on reversed arrays is done on the arrays themselves, and its result reversed. That changes no
//! bit, and the reversals that nothing reads any more are pruned later.

use crate::writer::{Writer, whole};
use ebbtide_ir::{Block, Inst, Op, RankProgram, Span, Tables, Value};
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Flips {
    /// The array whose layers each value has in the opposite order.
    originals: FxHashMap<Value, Value>,
    /// What stands for each value that has gone.
    names: FxHashMap<Value, Value>,
}

pub fn cancel_flips(RankProgram { tables, main }: &mut RankProgram) {
    Flips::default().block(main, tables);
}

/// The region that reverses the layers of an array, if it has several.
fn reversal(shape: &[usize]) -> Option<Vec<Span>> {
    let (mut region, axis) = (whole(shape), shape.len().checked_sub(3)?);
    region[axis] = Span { start: shape[axis].checked_sub(1)?, step: -1, len: shape[axis] };
    (shape[axis] > 1).then_some(region)
}

impl Flips {
    fn block(&mut self, block: &mut Block, tables: &mut Tables) {
        let mut w = Writer::new(tables);
        for mut inst in std::mem::take(&mut block.insts) {
            inst.args.iter_mut().for_each(|x| *x = *self.names.get(x).unwrap_or(x));
            inst.op.blocks_mut().for_each(|nested| self.block(nested, w.tables));
            w.site = inst.site;
            let (Some(&first), &[out]) = (inst.args.first(), &inst.outs[..]) else {
                w.insts.push(inst);
                continue;
            };
            let is_flip = matches!(&inst.op, Op::Slice(region) if reversal(&w.tables[first].shape).is_some_and(|it| *it == **region));
            match (self.originals.get(&first), is_flip) {
                (Some(&original), true) => _ = self.names.insert(out, original),
                (None, true) => {
                    self.originals.insert(out, first);
                    w.insts.push(inst);
                }
                _ if let Some((op, args)) = self.mirrored(&inst, w.tables) => {
                    let ty = w.tables[out].clone();
                    let (region, made) = (reversal(&ty.shape), w.push(op, &args, Some(ty))[0]);
                    let Some(region) = region else {
                        self.names.insert(out, made);
                        continue;
                    };
                    self.originals.insert(out, made);
                    w.insts.push(Inst { op: Op::Slice(region.into()), args: vec![made], ..inst });
                }
                _ => w.insts.push(inst),
            }
        }
        block.results.iter_mut().for_each(|x| *x = *self.names.get(x).unwrap_or(x));
        block.insts = w.insts;
    }

    /// The instruction that gives the same layers in the opposite order, if it needs no reversal.
    fn mirrored(&self, inst: &Inst, tables: &Tables) -> Option<(Op, Vec<Value>)> {
        inst.args.iter().find(|x| self.originals.contains_key(x))?;
        let original = |x: &Value| match self.originals.get(x) {
            None if reversal(&tables[*x].shape).is_none() => Some(*x),
            original => original.copied(),
        };
        let args = inst.args.iter().map(original).collect::<Option<Vec<_>>>()?;
        let [from, to] = [args[0], inst.outs[0]].map(|x| &tables[x].shape);
        let layers = to.len().checked_sub(3)?;
        let op = match &inst.op {
            _ if inst.is_range_checked(tables) || to.contains(&0) => return None,
            op @ (Op::Unary(_) | Op::Binary(_) | Op::Select | Op::StopGradient) => op.clone(),
            &Op::Cumsum { axis, reverse } if axis == layers => {
                Op::Cumsum { axis, reverse: !reverse }
            }
            Op::Window { offset } => {
                let mut offset = offset.to_vec();
                offset[layers] = from[layers] as isize - to[layers] as isize - offset[layers];
                Op::Window { offset: offset.into() }
            }
            Op::Slice(region) if region[layers].step == 1 => {
                let mut region = region.to_vec();
                region[layers].start = from[layers] - to[layers] - region[layers].start;
                Op::Slice(region.into())
            }
            _ => return None,
        };
        Some((op, args))
    }
}
