//! How each of a rank's values is made, for walking back from it.

use ebbtide_ir::*;
use rustc_hash::FxHashSet;

#[derive(Clone)]
pub(crate) enum Source<'a> {
    Inst(&'a Inst),
    /// It is one of these values, as a loop or a branch passes them on.
    OneOf(&'a Inst, Vec<Value>),
    /// It comes from a message.
    Opaque,
}

impl Source<'_> {
    pub fn inputs(&self) -> &[Value] {
        match self {
            Self::Inst(inst) => &inst.args,
            Self::OneOf(_, values) => values,
            Self::Opaque => &[],
        }
    }
}

/// By value.
pub(crate) struct Sources<'a>(Vec<Source<'a>>);

impl<'a> std::ops::Index<Value> for Sources<'a> {
    type Output = Source<'a>;

    fn index(&self, value: Value) -> &Source<'a> {
        &self.0[value.0 as usize]
    }
}

impl<'a> Sources<'a> {
    pub fn new(rank: &'a RankProgram) -> Self {
        let mut sources = vec![Source::Opaque; rank.tables.types.len()];
        rank.main.visit(&mut |inst| note_sources(inst, &mut sources));
        Self(sources)
    }

    /// The numbers of a constant: one for each element, or one for all.
    pub fn numbers(&self, value: Value) -> Option<&'a [f64]> {
        match self[value] {
            Source::Inst(Inst { op: Op::Const(numbers), .. }) => Some(numbers),
            _ => None,
        }
    }

    /// Visits each value once. `visit` gives those to go on to.
    pub fn walk(
        &self,
        from: impl IntoIterator<Item = Value>,
        mut visit: impl FnMut(Value, &Source<'a>) -> Vec<Value>,
    ) {
        let (mut open, mut seen) = (Vec::from_iter(from), FxHashSet::default());
        while let Some(value) = open.pop() {
            if seen.insert(value) {
                open.extend(visit(value, &self[value]));
            }
        }
    }
}

fn note_sources<'a>(inst: &'a Inst, sources: &mut [Source<'a>]) {
    let mut pass = |to: &[Value], from: &[&[Value]]| {
        for (position, to) in to.iter().enumerate() {
            let values = from.iter().map(|from| from[position]).collect();
            sources[to.0 as usize] = Source::OneOf(inst, values);
        }
    };
    match &inst.op {
        Op::When { then, otherwise } => pass(&inst.outs, &[&then.results, &otherwise.results]),
        Op::TimeLoop { body, steps, .. } => {
            pass(&body.params, &[&inst.args, &body.results[1..]]);
            pass(&inst.outs, &[if *steps == 0 { &inst.args } else { &body.results[1..] }]);
        }
        Op::Repeat { body, .. } => {
            pass(&body.params[1..], &[&inst.args[1..], &body.results[1..]]);
            pass(&inst.outs, &[&body.results[1..]]);
        }
        Op::Custom { forward, .. } => {
            pass(&forward.params, &[&inst.args]);
            pass(&inst.outs, &[&forward.results]);
        }
        op if op.communicates() => {}
        _ => inst.outs.iter().for_each(|out| sources[out.0 as usize] = Source::Inst(inst)),
    }
}
