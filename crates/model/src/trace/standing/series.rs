//! Evens out the cotangent of a fixed point's unknown that all its ranks hold alike.
//!
//! Each has a part, and only the sum means anything. The parts may cancel and never shrink, so the
//! series could not be judged by them. Only the finished traces show which unknowns those are.

use crate::trace::terms::{Hashes, hash};
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

pub(super) fn even_out(program: &mut Program, hashes: &Hashes) {
    let mut calls = FxHashMap::<Context, Vec<Vec<Option<u64>>>>::default();
    for (rank, RankProgram { main, .. }) in program.ranks.iter().enumerate() {
        main.visit(&mut |inst| {
            if let Some((call, _)) = first_sum(inst) {
                let held = inst.outs.iter().map(|&out| hashes.of(rank, out));
                calls.entry(call).or_default().push(held.collect());
            }
        });
    }
    calls.retain(|_, ranks| ranks.len() > 1);
    let shared = calls.into_iter().map(|(call, ranks)| {
        let is_alike =
            |&i: &usize| ranks.iter().all(|own| own[i].is_some() && own[i] == ranks[0][i]);
        (call, (Vec::from_iter((0..ranks[0].len()).filter(is_alike)), ranks.len()))
    });
    let shared = Shared::from_iter(shared);
    if !shared.is_empty() {
        program.ranks.iter_mut().for_each(|rank| edit(&mut rank.main, &mut rank.tables, &shared));
    }
}

/// By call, the places in its state that are alike, and the number of its ranks.
type Shared = FxHashMap<Context, (Vec<usize>, usize)>;

/// That in the rule of a [`Role::Series`], which names the call and its ranks.
fn first_sum(inst: &Inst) -> Option<(Context, Group)> {
    let Op::Custom { role: Role::Series, reverse, .. } = &inst.op else { return None };
    let mut first = None;
    reverse.visit(&mut |inner| {
        if let Op::StartSum { context, group, .. } = &inner.op {
            first.get_or_insert_with(|| (*context, group.clone()));
        }
    });
    first
}

fn edit(block: &mut Block, tables: &mut Tables, shared: &Shared) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| edit(nested, tables, shared));
        let Some((call, group)) = first_sum(inst) else { continue };
        let Some((places, ranks)) = shared.get(&call) else { continue };
        let (site, rule) = (inst.site, inst.op.blocks_mut().nth(1).expect("it has a rule"));
        let (cotangents, mut insts) = (&mut rule.params[2 * inst.outs.len()..], Vec::new());
        for &place in places {
            // The rule hands on the cotangent of an unknown, and of nothing else in the state.
            let (mean, ty) = (cotangents[place], tables[cotangents[place]].clone());
            if rule.results[place] != mean || !(1..=MOST_TOTALS).contains(&ty.elements()) {
                continue;
            }
            let (context, totals) = (Context(hash((call, place))), ty.elements());
            let types = [ty.clone(), ty, Type::scalar(DType::Int), Type::scalar(DType::Float)];
            let [part, sum, request, count] = types.map(|ty| tables.new_value(ty));
            cotangents[place] = part;
            let steps = [
                (
                    Op::StartSum { context, group: group.clone(), totals, keys: 0 },
                    vec![part],
                    request,
                ),
                (Op::FinishSum { context }, vec![request], sum),
                (Op::Const([*ranks as f64].into()), vec![], count),
                (Op::Binary(Binary::Div), vec![sum, count], mean),
            ];
            insts.extend(steps.map(|(op, args, out)| Inst { op, args, outs: vec![out], site }));
        }
        rule.insts.splice(..0, insts);
    }
}
