//! Where one stage's work begins and ends, which is all that decides its column.

use super::column::Buffer;
use super::stages::Choice;
use crate::frame::Offset;
use crate::graph::Graph;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Ends {
    /// What it writes, with operands before their users.
    pub roots: Vec<(usize, Buffer)>,
    /// The stored nodes that it loads.
    loaded: Vec<usize>,
    /// The lag of the row that counts as the stage's own, which is the last to be written.
    lag: i32,
}

impl Ends {
    /// Enough to lay out a stage that has no skew, though not to tell it from others.
    pub fn of_one_row(mut roots: Vec<(usize, Buffer)>) -> Self {
        roots.sort();
        Self { roots, loaded: Vec::new(), lag: 0 }
    }
}

/// One stage of a choice.
#[derive(Clone, Copy)]
pub struct Level<'a> {
    pub graph: &'a Graph,
    pub choice: &'a Choice,
    pub levels: &'a [usize],
    pub level: usize,
}

impl Level<'_> {
    /// Adds to the `roots` that others need the rings that only this stage reads.
    pub fn ends(self, mut roots: Vec<(usize, Buffer)>) -> Ends {
        let Self { graph, choice, levels, level } = self;
        let mut open = Vec::from_iter(roots.iter().map(|&(id, _)| (id, false)));
        let (mut is_met, mut loaded) = (vec![[false; 2]; levels.len()], Vec::new());
        while let Some((id, is_past)) = open.pop() {
            if std::mem::replace(&mut is_met[id][usize::from(is_past)], true) {
            } else if !choice.stored[id] || levels[id] >= level && !is_past {
                let args = graph.nodes[id].args.iter();
                open.extend(args.map(|&arg| (arg, is_past || choice.waits(graph, id, arg))));
            } else {
                loaded.push(id);
                if levels[id] == level {
                    roots.push((id, Buffer::Ring(id)));
                    open.push((id, false));
                }
            }
        }
        roots.sort();
        roots.dedup();
        let lag = roots.iter().map(|&(id, _)| choice.lag(id)).max().unwrap_or(0);
        Ends { roots, loaded, lag }
    }

    /// How many rows beyond the stage's own a node is made.
    pub fn ahead(self, ends: &Ends, id: usize) -> i32 {
        ends.lag - self.choice.lag(id)
    }

    pub fn is_loaded(self, ends: &Ends, id: usize, [down, _]: Offset) -> bool {
        let is_past = || self.choice.skew.is_some() && down < self.ahead(ends, id);
        let level = self.levels[id];
        self.choice.stored[id] && (level < self.level || level == self.level && is_past())
    }
}
