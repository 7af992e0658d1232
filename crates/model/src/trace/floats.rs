//! Why an array holds floats. A model that goes by an array's type may mean something else once its
//! inputs hold integers.

use super::with;
use crate::Traced;
use ebbtide_ir::elementwise::Gives;
use ebbtide_ir::{Binary, DType, Inst, Op, Unary, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Traced {
    /// The same array, which has its type from `other`.
    #[track_caller]
    pub fn typed_like(self, other: Traced) -> Traced {
        if other.value().is_none() {
            return self;
        }
        with(|recorder| {
            let [own, other] = [self, other].map(|x| recorder.value(x));
            recorder.type_sources.insert(own, other);
            recorder.handle(own)
        })
    }

    /// It holds floats if any of these inputs does. With none, it does so whatever they hold, or it
    /// holds none now. `None` if that cannot be told, as of a message.
    #[track_caller]
    pub fn floats_from(self) -> Option<BTreeSet<Arc<str>>> {
        with(|recorder| {
            let own = self.value().map(|_| recorder.value(self));
            let mut makers = FxHashMap::<Value, &Inst>::default();
            for inst in recorder.builder.open_blocks().into_iter().flatten() {
                makers.extend(inst.outs.iter().map(|&out| (out, inst)));
            }
            let (mut open, mut seen) = (Vec::from_iter(own), FxHashSet::default());
            let (mut inputs, mut is_in_doubt) = (BTreeSet::new(), false);
            while let Some(value) = open.pop() {
                if recorder.builder.type_of(value).dtype != DType::Float || !seen.insert(value) {
                    continue;
                }
                let source = recorder.type_sources.get(&value);
                open.extend(source);
                let Some(Inst { op, args, outs, .. }) = makers.get(&value) else {
                    match recorder.starts.get(&value).copied().flatten().map(Traced::value) {
                        Some(Some(start)) => open.push(start),
                        Some(None) => return Some(BTreeSet::new()),
                        None => is_in_doubt = true,
                    }
                    continue;
                };
                match op {
                    Op::Read { input, .. } => _ = inputs.insert(input.clone()),
                    // A state that begins as floats stays so.
                    Op::TimeLoop { .. } | Op::Repeat { .. } => {
                        let starts = outs.iter().rev().zip(args.iter().rev());
                        open.extend(
                            starts.filter(|&(&out, _)| out == value).map(|(_, start)| start),
                        )
                    }
                    _ if op.communicates() || op.blocks().next().is_some() => is_in_doubt = true,
                    _ if source.is_none() && always_gives_floats(op) => {
                        return Some(BTreeSet::new());
                    }
                    _ => open.extend(args),
                }
            }
            (!is_in_doubt || !inputs.is_empty()).then_some(inputs)
        })
    }
}

fn always_gives_floats(op: &Op) -> bool {
    match op {
        Op::Tridiagonal { .. } | Op::Unary(Unary::Cast) => true,
        // The library uses the others, and powers, in functions that keep integers.
        Op::Const(numbers) => numbers.iter().any(|x| x.fract().abs() > 0.0),
        Op::Binary(Binary::Pow) => false,
        Op::Unary(f) => matches!(f.definition().gives, Gives::Float),
        Op::Binary(f) => matches!(f.definition().gives, Gives::Float),
        _ => false,
    }
}
