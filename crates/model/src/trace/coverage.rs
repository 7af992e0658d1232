//! Whether a trace on fewer ranks is the whole model, or only a part such as its server or the first
//! member of its ensemble.

use super::{Sources, Trace, own};
use ebbtide_ir::{Op, Pick, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

pub(super) struct Coverage {
    /// By input and axis, the indices that some rank may read, unless only for a term of its own.
    read: FxHashMap<(Arc<str>, usize), Vec<bool>>,
    /// The inputs that every rank reads whole. Those are no member's or component's data, and fewer
    /// ranks may do without them, as one does without an ordering of the cells.
    common: FxHashSet<Arc<str>>,
}

impl Coverage {
    pub fn of(trace: &Trace) -> Self {
        let (Trace { program, recorders, marks }, mut picks) = (trace, FxHashSet::default());
        let mut common = FxHashSet::from_iter(program.inputs.keys().cloned());
        for ((rank, recorder), marks) in program.ranks.iter().zip(recorders).zip(marks) {
            let mut whole = FxHashSet::default();
            let private = own::private_values(rank, marks);
            let sources = std::cell::LazyCell::new(|| Sources::new(rank));
            rank.main.visit(&mut |inst| {
                let Op::Read { input, selection } = &inst.op else { return };
                if private.contains(&inst.outs[0]) {
                    return;
                }
                let shape = &program.inputs[input].shape;
                if rank.tables[inst.outs[0]].elements() == program.inputs[input].elements() {
                    whole.insert(input);
                }
                let all = |axis: usize| Pick::Span(Span::from(0..shape[axis]));
                let record = inst.args.first().map(|&record| match sources.numbers(record) {
                    Some(&[known]) => Pick::List([known as usize].into()),
                    _ => all(0),
                });
                // Which land is read depends on the tiling.
                let has_land = recorder.coasts.iter().any(|grid| shape.ends_with(grid));
                if selection.iter().all(|pick| pick.count() > 0) {
                    for (axis, pick) in record.into_iter().chain(selection.to_vec()).enumerate() {
                        let pick =
                            if has_land && axis + 2 >= shape.len() { all(axis) } else { pick };
                        picks.insert((input.clone(), axis, pick));
                    }
                }
                if shape.is_empty() {
                    picks.insert((input.clone(), 0, Pick::List([0].into())));
                }
            });
            common.retain(|input| whole.contains(input));
        }
        let mut read = FxHashMap::default();
        for (input, axis, pick) in picks {
            let extent = program.inputs[&input].shape.get(axis).map_or(1, |&extent| extent);
            let flags: &mut Vec<_> =
                read.entry((input, axis)).or_insert_with(|| vec![false; extent]);
            let indices = (0..pick.count()).map(|i| pick.index(i)).filter(|&index| index < extent);
            indices.for_each(|index| flags[index] = true);
        }
        Self { read, common }
    }

    /// Whether a trace reads all of this, and has both ends of its messages.
    pub fn is_met_by(&self, trace: &Trace) -> bool {
        let (mut sent, mut awaited) = (FxHashSet::default(), FxHashSet::default());
        for rank in &trace.program.ranks {
            rank.main.visit(&mut |inst| match inst.op {
                Op::Send(channel) => _ = sent.insert(channel.context),
                Op::Post { channel, .. } => _ = awaited.insert(channel.context),
                _ => {}
            });
        }
        let Self { read, .. } = Self::of(trace);
        let is_read = |(axis, wanted): (&(Arc<str>, usize), &Vec<bool>)| match read.get(axis) {
            Some(read) => wanted.iter().zip(read).all(|(wanted, read)| read >= wanted),
            None => self.common.contains(&axis.0),
        };
        sent == awaited && self.read.iter().all(is_read)
    }
}
