//! Writes out the turns of a short loop over layers, so that each names its layer and can fuse.
//!
//! The body must have no effects, and every index and condition must be known and in bounds. Any
//! other loop stays, and fails where it would have.

use crate::known::{Counters, fold, single_index};
use crate::writer::{Writer, long_extents};
use ebbtide_ir::{Block, Inst, Op, RankProgram, Tables, Value};
use rustc_hash::FxHashMap;

const MOST_TURNS: usize = 64;
/// The most instructions that one loop may become.
const MOST_WRITTEN: usize = 4096;

pub fn unroll(RankProgram { tables, main }: &mut RankProgram) {
    let mut has_loop = false;
    main.visit(&mut |inst| has_loop |= matches!(inst.op, Op::Repeat { .. }));
    if has_loop {
        block(main, tables, &mut Counters::default(), &mut FxHashMap::default());
    }
}

type Names = FxHashMap<Value, Value>;

fn rename(values: &[Value], names: &Names) -> Vec<Value> {
    values.iter().map(|value| *names.get(value).unwrap_or(value)).collect()
}

fn block(code: &mut Block, tables: &mut Tables, counters: &mut Counters, names: &mut Names) {
    let mut w = Writer::new(tables);
    for mut inst in std::mem::take(&mut code.insts) {
        inst.args = rename(&inst.args, names);
        inst.op.blocks_mut().for_each(|nested| block(nested, w.tables, counters, names));
        fold(&inst, w.tables, counters);
        let before = (w.insts.len(), w.tables.types.len());
        if let Some(state) = turns(&inst, &mut w, counters) {
            names.extend(inst.outs.into_iter().zip(state));
        } else {
            w.insts.truncate(before.0);
            (before.1..w.tables.types.len()).for_each(|x| _ = counters.remove(&Value(x as u32)));
            w.tables.types.truncate(before.1);
            w.insts.push(inst);
        }
    }
    (code.insts, code.results) = (w.insts, rename(&code.results, names));
}

/// Writes a loop's turns, and gives its last state. With `None`, what it wrote is to be dropped.
fn turns(inst: &Inst, w: &mut Writer, counters: &mut Counters) -> Option<Vec<Value>> {
    let Op::Repeat { most, body, .. } = &inst.op else { return None };
    let sets_layer = |inst: &Inst| {
        matches!(inst.op, Op::Scatter { .. })
            && single_index(inst, w.tables).is_some()
            && long_extents(&w.tables[inst.args[0]].shape).count() >= 3
    };
    let is_expression = |inst: &Inst| inst.op.is_pure() || matches!(inst.op, Op::Read { .. });
    if !body.insts.iter().all(is_expression) || !body.insts.iter().any(sets_layer) {
        return None;
    }
    let most = (*most as usize).min(MOST_TURNS).min(MOST_WRITTEN / body.insts.len());
    let mut state = inst.args.clone();
    for turn in 0..=most {
        if *counters.get(&state[0])? == 0.0 {
            return Some(state.split_off(1));
        }
        w.site = inst.site;
        state[0] = w.index(turn);
        counters.insert(state[0], turn as f64);
        let mut names = Names::from_iter(body.params.iter().copied().zip(state));
        for inst in &body.insts {
            let mut args = rename(&inst.args, &names);
            w.site = inst.site;
            if let Some((_, extent)) = single_index(inst, w.tables) {
                let index = counters.get(&args[1]).filter(|i| (0.0..extent as f64).contains(i));
                args[1] = w.index(*index? as usize);
            }
            let ty = w.tables[inst.outs[0]].clone();
            names.insert(inst.outs[0], w.push(inst.op.clone(), &args, Some(ty))[0]);
            fold(w.insts.last()?, w.tables, counters);
        }
        state = rename(&body.results, &names);
    }
    None
}
