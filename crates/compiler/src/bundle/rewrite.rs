//! Sends a bundle in place of its last part, and receives it in place of its first. It takes over
//! the ticket of the part that was sent first, and steps no longer keep the others'. If a step kept
//! all the parts for its adjoint, it keeps the bundle.

use super::Bundle;
use super::layout::{Layout, Pen};
use super::survey::{End, Place};
use ebbtide_ir::{Block, DType, Inst, Op, Phase, Tables, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn phase(phase: &mut Phase, bundles: &[Bundle], tables: &mut Tables) {
    let first = block(&mut phase.first, bundles, tables, |end| Some(end.first));
    let Some(reverse) = &mut phase.reverse else { return };
    let again = block(&mut reverse.again, bundles, tables, |end| end.again);
    block(&mut reverse.step, bundles, tables, |end| Some(end.adjoint?.place));

    let followers = bundles.iter().flat_map(|bundle| &bundle.parts[1..]);
    let mut dropped = FxHashSet::from_iter(followers.filter_map(|end| Some(end.adjoint?.kept)));
    let states = phase.finals.len();
    let mut packed = FxHashMap::default();
    for (number, bundle) in bundles.iter().enumerate() {
        let Some(kept) = bundle.parts.iter().map(|end| end.kept).collect::<Option<Vec<_>>>() else {
            continue;
        };
        let (params, whole) =
            (&mut reverse.step.params[2 * states..], tables.new_value(bundle.layout.ty.clone()));
        packed.extend(
            (0..).zip(&kept).map(|(index, &at)| (params[at], (&bundle.layout, whole, index))),
        );
        params[kept[0]] = whole;
        phase.first.results[1 + states + kept[0]] = first[&number];
        reverse.again.results[states + kept[0]] = again[&number];
        dropped.extend(&kept[1..]);
    }
    unpack_when_needed(&mut reverse.step, packed, tables);
    for (values, before) in [
        (&mut phase.first.results, 1 + states),
        (&mut reverse.again.results, states),
        (&mut reverse.step.params, 2 * states),
    ] {
        let mut positions = (0usize..).map(|position| position.wrapping_sub(before));
        values.retain(|_| positions.next().is_some_and(|position| !dropped.contains(&position)));
    }
    reverse.kept -= dropped.len();
}

/// `packed` gives each value's bundle, and its position there.
fn unpack_when_needed(
    block: &mut Block,
    mut packed: FxHashMap<Value, (&Layout, Value, usize)>,
    tables: &mut Tables,
) {
    if packed.is_empty() {
        return;
    }
    let mut pen = Pen { insts: Vec::new(), tables, site: Default::default() };
    let mut need = |value: Value, pen: &mut Pen| {
        if let Some((layout, bundle, index)) = packed.remove(&value) {
            layout.unpack(bundle, index, value, pen);
        }
    };
    for inst in std::mem::take(&mut block.insts) {
        pen.site = inst.site;
        inst.uses().for_each(|value| need(value, &mut pen));
        pen.insts.push(inst);
    }
    block.results.iter().for_each(|&value| need(value, &mut pen));
    block.insts = pen.insts;
}

/// Gives the payloads of the bundles that it receives, by their numbers.
fn block(
    block: &mut Block,
    bundles: &[Bundle],
    tables: &mut Tables,
    place: fn(&End) -> Option<Place>,
) -> FxHashMap<usize, Value> {
    let mut payloads = FxHashMap::default();
    let mut pen = Pen { insts: Vec::new(), tables, site: Default::default() };
    let (mut replacements, mut requests) = (FxHashMap::default(), FxHashSet::default());
    for (number, bundle) in bundles.iter().enumerate() {
        let mut places =
            Vec::from_iter(bundle.parts.iter().filter_map(|&end| place(end)).map(|p| p.at));
        let parts = Vec::from_iter(places.iter().map(|&at| &block.insts[at]));
        let Some(lead) = parts.first() else { continue };
        let Bundle { layout, .. } = bundle;
        if let Op::Send(_) | Op::SendAdjoint = lead.op {
            places.sort_unstable();
            let last = places.pop().expect("it has parts");
            pen.site = block.insts[last].site;
            let payload =
                layout.pack(&Vec::from_iter(parts.iter().map(|part| part.args[0])), &mut pen);
            send(bundle, lead, payload, &mut pen);
            replacements.extend(places.into_iter().map(|at| (at, Vec::new())));
            replacements.insert(last, std::mem::take(&mut pen.insts));
        } else {
            let mut order = Vec::from_iter(places.into_iter().zip(0..));
            order.sort_unstable();
            for (at, index) in order {
                let part = &block.insts[at];
                pen.site = part.site;
                let payload =
                    *payloads.entry(number).or_insert_with(|| receive(bundle, lead, &mut pen));
                layout.unpack(payload, index, part.outs[0], &mut pen);
                replacements.insert(at, std::mem::take(&mut pen.insts));
                requests.extend(matches!(part.op, Op::Wait(_)).then_some(part.args[0]));
            }
        }
    }
    for (at, inst) in std::mem::take(&mut block.insts).into_iter().enumerate() {
        match replacements.remove(&at) {
            Some(insts) => block.insts.extend(insts),
            None if inst.outs.first().is_some_and(|out| requests.contains(out)) => {}
            None => block.insts.push(inst),
        }
    }
    payloads
}

fn send(bundle: &Bundle, lead: &Inst, payload: Value, pen: &mut Pen) {
    if lead.op == Op::SendAdjoint {
        return pen.push(Op::SendAdjoint, vec![payload, lead.args[1]], Vec::new());
    }
    let ([peer, tag], count) = (address(bundle, pen), pen.int(bundle.layout.ty.elements()));
    pen.push(Op::Send(bundle.channel), vec![payload, peer, tag, count], lead.outs.clone());
}

fn receive(bundle: &Bundle, lead: &Inst, pen: &mut Pen) -> Value {
    let (channel, ty, int) = (bundle.channel, bundle.layout.ty.clone(), Type::scalar(DType::Int));
    if lead.op == Op::ReceiveAdjoint {
        return pen.make(Op::ReceiveAdjoint, lead.args.clone(), ty);
    }
    let address = address(bundle, pen).into();
    let request = pen.make(Op::Post { channel, payload: ty.clone() }, address, int);
    let payload = pen.tables.new_value(ty);
    pen.push(Op::Wait(channel), vec![request], [&[payload], &lead.outs[1..]].concat());
    payload
}

fn address(bundle: &Bundle, pen: &mut Pen) -> [Value; 2] {
    let tag = bundle.channel.tag.expect("a regular channel has a tag");
    [bundle.parts[0].peer, tag as usize].map(|number| pen.int(number))
}
