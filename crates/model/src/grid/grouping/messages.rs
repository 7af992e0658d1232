//! Which steps may be copied, as far as their messages go.

use crate::trace::{Recorder, Sources};
use ebbtide_ir::{Block, Context, Inst, Op};
use rustc_hash::{FxHashMap, FxHashSet};

/// For the context of each collective call, the place in the main block that has all its messages.
/// A communicator's own context has none.
pub(super) struct Homes(FxHashMap<Context, Option<usize>>);

impl Homes {
    pub fn new(main: &Block, recorder: &Recorder) -> Self {
        let mut homes = FxHashMap::from_iter(recorder.calls.keys().map(|&comm| (comm, None)));
        for (place, top) in main.insts.iter().enumerate() {
            let mut note = |inst: &Inst| {
                if let Some(context) = context_of(inst) {
                    let home = homes.entry(context).or_insert(Some(place));
                    *home = home.filter(|&home| home == place);
                }
            };
            note(top);
            top.op.blocks().for_each(|block| block.visit(&mut note));
        }
        Self(homes)
    }

    /// Whether all of a step's messages belong to collective calls that begin and end in it. Which
    /// message any other receive takes may depend on the waits that grouping removes.
    pub fn keeps_to_itself(&self, place: usize, step: &Block, sources: &Sources) -> bool {
        let (mut requests, mut holds) = (FxHashSet::default(), true);
        step.visit(&mut |inst| {
            if inst.op.communicates() {
                holds &= context_of(inst).is_some_and(|context| self.0[&context] == Some(place));
                if matches!(inst.op, Op::Wait(_) | Op::FinishSum { .. }) {
                    let request = inst.args[0];
                    holds &= requests.contains(&request) || sources.numbers(request).is_some();
                } else {
                    requests.extend(inst.outs.iter().copied());
                }
            }
        });
        holds
    }
}

fn context_of(inst: &Inst) -> Option<Context> {
    inst.op.communicates().then(|| context_mut(&mut inst.op.clone()).copied())?
}

/// The context of a message or a sum. A choice has none: it may look into several.
pub(super) fn context_mut(op: &mut Op) -> Option<&mut Context> {
    match op {
        Op::Send(channel) | Op::Post { channel, .. } | Op::Wait(channel) => {
            Some(&mut channel.context)
        }
        Op::StartSum { context, .. } | Op::FinishSum { context } => Some(context),
        _ => None,
    }
}
