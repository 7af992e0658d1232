//! From a rank's program to its timeline of phases.
//!
//! Until [`renumber`], a value has one name in every block that computes it, and a fixed value has
//! the name that it had in the stretch that made it.

mod lagging;
mod renumber;

pub use lagging::{lag, leaves_choices_open, makes_choices, sums_after_choices};
pub use renumber::renumber;

use crate::emit::{Emitter, Hoisted, Names};
use crate::prune::prune;
use ebbtide_ir::{Block, DType, Inst, Op, Phase, Site, Sweeps, Type, Value};
use rustc_hash::FxHashSet;

/// Cuts the program into phases, and hands each to `reverse` with its position, the last first.
/// `reverse` returns the instructions that it needs run before the phase.
pub fn lower(
    Hoisted { mut emitter, main, .. }: Hoisted,
    mut reverse: impl FnMut(&mut Emitter, usize, &mut Phase) -> Vec<Inst>,
) -> Sweeps {
    let mut phases = split(main);
    let mut needed = FxHashSet::<Value>::default();
    let mut hoisted = Vec::new();
    for (position, phase) in phases.iter_mut().enumerate().rev() {
        if phase.steps.is_none() {
            let Block { insts, results, .. } = &mut phase.first;
            insts.append(&mut hoisted);
            let defined = insts.iter().flat_map(|inst| &inst.outs);
            phase.finals = defined.filter(|&value| needed.contains(value)).copied().collect();
            let go_on = emitter.value(Type::scalar(DType::Bool));
            let op = Op::Const([1.0].into());
            insts.push(Inst { op, args: Vec::new(), outs: vec![go_on], site: Site::default() });
            *results = [&[go_on], &phase.finals[..]].concat();
        }
        hoisted = reverse(&mut emitter, position, phase);
        needed.extend(&phase.initial);
        for block in Sweeps::blocks_mut(std::slice::from_mut(phase)) {
            erase_derivative_marks(block, &mut Names::default(), false);
            prune(block);
            needed.extend(block.captures());
        }
    }
    Sweeps { tables: emitter.tables, phases }
}

/// Stretches and time loops take turns, with a stretch at either end.
fn split(main: Block) -> Vec<Phase> {
    let phase = |steps, initial, finals, first| Phase {
        steps,
        initial,
        finals,
        first,
        lagging: Block::default(),
        reverse: None,
    };
    let stretch = |insts| phase(None, Vec::new(), Vec::new(), Block { insts, ..Block::default() });
    let (mut phases, mut insts) = (Vec::new(), Vec::new());
    for inst in main.insts {
        if let Op::TimeLoop { steps, body, .. } = inst.op {
            phases.push(stretch(std::mem::take(&mut insts)));
            phases.push(phase(Some(steps), inst.args, inst.outs, *body));
        } else {
            insts.push(inst);
        }
    }
    phases.push(stretch(insts));
    phases
}

/// Leaves only the forward meaning of `StopGradient`, `AssumeEqual`, `FixedPoint` and `Custom`.
fn erase_derivative_marks(block: &mut Block, names: &mut Names, in_custom: bool) {
    let mut insts = Vec::with_capacity(block.insts.len());
    for mut inst in std::mem::take(&mut block.insts) {
        inst.args.iter_mut().for_each(|arg| *arg = names.of(*arg));
        inst.site.in_custom = in_custom;
        match &mut inst.op {
            Op::StopGradient => names.bind(&inst.outs, &inst.args),
            Op::AssumeEqual(_) | Op::FixedPoint { .. } => {}
            Op::Custom { forward, .. } => {
                names.bind(&forward.params, &inst.args);
                erase_derivative_marks(forward, names, true);
                insts.append(&mut forward.insts);
                names.bind(&inst.outs, &forward.results);
            }
            op => {
                op.blocks_mut().for_each(|nested| erase_derivative_marks(nested, names, in_custom));
                insts.push(inst);
            }
        }
    }
    block.insts = insts;
    block.results = names.all(&block.results);
}
