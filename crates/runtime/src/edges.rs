//! Edges first: what other workers wait for is computed on a thin band of the tile, and sent, before
//! the kernel runs on all of it. Such a message keeps its number, and is recorded where the model
//! sends it, so the record does not depend on placement.
//!
//! A trial: it takes a kernel's reach to be the width of the halo, and marks a send that goes ahead
//! with a fifth argument, which counts the sends that it overtakes.

use ebbtide_ir::{Block, Fused, Inst, Op, Site, Span, Sweeps, Tables, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// An axis, counted from the last, and whether it is its far end.
type Side = (usize, bool);

pub fn edges_first(Sweeps { tables, phases }: &mut Sweeps, is_remote: &dyn Fn(usize) -> bool) {
    for phase in phases.iter_mut().filter(|phase| phase.steps.is_some()) {
        rewrite(&mut phase.first, tables, is_remote);
    }
}

fn rewrite(block: &mut Block, tables: &mut Tables, is_remote: &dyn Fn(usize) -> bool) -> Option<()> {
    let size = |inst: &Inst| if let Op::Fused(call) = &inst.op { call.body.insts.len() } else { 0 };
    let at = (0..block.insts.len()).max_by_key(|&at| size(&block.insts[at]))?;
    let (kernel, insts) = (block.insts[at].clone(), &mut block.insts);
    let made: FxHashMap<Value, usize> =
        insts.iter().enumerate().flat_map(|(i, inst)| inst.outs.iter().map(move |&out| (out, i))).collect();
    let mut sends = Vec::new();
    for (i, send) in insts.iter().enumerate().skip(at).filter(|(_, inst)| matches!(inst.op, Op::Send(_))) {
        let Some(Op::Const(peer)) = made.get(&send.args[1]).map(|&i| &insts[i].op) else { continue };
        let (mut chain, mut pending) = (BTreeSet::new(), vec![i]);
        while let Some(i) = pending.pop() {
            if chain.insert(i) {
                pending.extend(insts[i].args.iter().filter_map(|arg| made.get(arg)).filter(|&&i| i > at));
            }
        }
        sends.extend(is_remote(peer[0] as usize).then_some(chain));
    }
    let reads_kernel = |inst: &Inst| inst.args.iter().any(|arg| kernel.outs.contains(arg));
    let strips = |chain: &BTreeSet<usize>| -> Option<Vec<(usize, [Span; 2], [usize; 2])>> {
        let strip = |&i: &usize| {
            let Op::Slice(region) = &insts[i].op else { return None };
            let (shape, [y, x]) = (&tables[insts[i].args[0]].shape, *region.last_chunk()?);
            Some((i, [x, y], [shape[shape.len() - 1], shape[shape.len() - 2]]))
        };
        chain.iter().filter(|&&i| reads_kernel(&insts[i])).map(strip).collect()
    };
    let mut sends: Vec<_> = sends.into_iter().map(|chain| Some((strips(&chain)?, chain))).collect::<Option<_>>()?;
    let margins = sends.iter().flat_map(|(strips, _)| strips).flat_map(|(_, spans, plane)| {
        [0, 1].map(|a| spans[a].start.min(plane[a] - spans[a].start - spans[a].len))
    });
    let (halo, plane) = (margins.min().filter(|&halo| halo > 0)?, sends[0].0.first()?.2);
    let covers = |(axis, far): Side, strips: &[(usize, [Span; 2], [usize; 2])]| {
        strips.iter().all(|(_, spans, _)| match far {
            false => spans[axis].start + spans[axis].len <= 2 * halo,
            true => spans[axis].start + 2 * halo >= plane[axis],
        }) && plane[axis] > 3 * halo
    };
    sends.sort_by_key(|(strips, _)| std::cmp::Reverse(strips.first().map(|(_, [x, y], _)| x.len * y.len)));
    let mut sides = BTreeMap::<Side, Vec<_>>::new();
    for (strips, chain) in sends {
        let mut all = sides.keys().copied().chain([(1, false), (1, true), (0, false), (0, true)]);
        let side = all.find(|&side| covers(side, &strips))?;
        sides.entry(side).or_default().push((strips, chain));
    }

    let (mut early, mut moved, mut emptied) = (Vec::new(), FxHashSet::default(), Vec::new());
    for ((axis, far), sends) in sides {
        let dropped = plane[axis] - 3 * halo;
        let outs = Some(band(&kernel, (axis, far), dropped, tables, &mut early));
        for (strips, chain) in sends {
            for i in chain {
                if !moved.insert(i) {
                    continue;
                }
                let mut inst = insts[i].clone();
                if let (Some(outs), Op::Slice(region)) = (&outs, &mut inst.op)
                    && strips.iter().any(|strip| strip.0 == i)
                {
                    let mut spans = region.to_vec();
                    spans[region.len() - 1 - axis].start -= if far { dropped } else { 0 };
                    *region = spans.into();
                    inst.args[0] = outs[kernel.outs.iter().position(|out| *out == inst.args[0])?];
                }
                if let Op::Send(_) = inst.op {
                    let overtaken = insts[at..i].iter().filter(|inst| matches!(inst.op, Op::Send(_))).count();
                    let number = tables.new_value(tables[inst.args[1]].clone());
                    let op = Op::Const([overtaken as f64].into());
                    early.push(Inst { op, args: Vec::new(), outs: vec![number], site: inst.site });
                    inst.args.push(number);
                    inst.outs[0] = tables.new_value(tables[inst.outs[0]].clone());
                    moved.remove(&i);
                    emptied.push(i);
                }
                early.push(inst);
            }
        }
    }
    emptied.into_iter().for_each(|i| insts[i].args[0] = insts[i].args[3]);
    let mut index = 0..;
    insts.retain(|_| index.next().is_some_and(|i| !moved.contains(&i)));
    insts.splice(at..at, early);
    Some(())
}

/// Calls a kernel on one side of its arguments.
fn band(kernel: &Inst, (axis, far): Side, dropped: usize, tables: &mut Tables, insts: &mut Vec<Inst>) -> Vec<Value> {
    let Op::Fused(call) = &kernel.op else { unreachable!() };
    let site: Site = kernel.site;
    let place = |ty: &Type| ty.shape.len().checked_sub(1 + axis).filter(|&at| ty.shape[at] > 1);
    let narrow = |value: Value, tables: &mut Tables| {
        let (ty, mut shape) = (tables[value].clone(), tables[value].shape.to_vec());
        place(&ty).inspect(|&at| shape[at] -= dropped);
        tables.new_value(Type::new(ty.dtype, &shape))
    };
    let mut args = kernel.args.clone();
    for arg in &mut args {
        let Some(at) = place(&tables[*arg]) else { continue };
        let out = narrow(*arg, tables);
        let mut region: Vec<Span> = tables[out].shape.iter().map(|&len| (0..len).into()).collect();
        region[at].start = if far { dropped } else { 0 };
        insts.push(Inst { op: Op::Slice(region.into()), args: vec![*arg], outs: vec![out], site });
        *arg = out;
    }
    let (mut body, mut names) = (call.body.clone(), FxHashMap::default());
    let mut rename = |value: Value| *names.entry(value).or_insert_with(|| narrow(value, tables));
    body.params.iter_mut().chain(&mut body.results).for_each(|value| *value = rename(*value));
    for inst in &mut body.insts {
        inst.args.iter_mut().chain(&mut inst.outs).for_each(|value| *value = rename(*value));
    }
    let outs = Vec::from_iter(kernel.outs.iter().map(|&out| narrow(out, tables)));
    let lengths = args.iter().chain(&outs).map(|&value| tables[value].elements()).collect();
    let numbers = ebbtide_kernels::numbers(&body, tables);
    let op = Op::Fused(Arc::new(Fused { body, numbers, lengths, ..(**call).clone() }));
    insts.push(Inst { op, args, outs: outs.clone(), site });
    outs
}
