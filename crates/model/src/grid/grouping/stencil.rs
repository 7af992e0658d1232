//! The work that leads to a step's exchanges, in a form that does not depend on the tile.
//!
//! A rank can do that work for its neighbours if they all have the same form. Then each of its
//! values is a function of a cell's place in the grid, whichever rank computes it.

use super::reach::{Reach, Shift};
use crate::{Input, Traced};
use ebbtide_ir::{DType, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A field that leads to an exchange. Each comes after its arguments.
#[derive(PartialEq)]
pub(super) struct Node {
    pub kind: Kind,
    pub args: Vec<Arg>,
    pub dtype: DType,
    pub layers: Vec<usize>,
    /// Whether it is made in each step, and not once before the loop.
    pub varies: bool,
}

#[derive(PartialEq)]
pub(super) enum Kind {
    /// Its offsets and regions leave out y and x.
    Work(Op),
    /// The bits of a number that fills it.
    Number(u64),
    Exchange,
    /// Its arguments are those of a record and a fill, if it has them.
    Read {
        input: Arc<str>,
        has_record: bool,
    },
    /// It is fixed, and its owners send it once. If it was `exchanged`, it is zero in the cells
    /// that no rank owns. If not, they do not matter.
    Fetch {
        exchanged: bool,
    },
    /// A slot of the loop's state. Its argument is what the loop starts from.
    State(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Arg<F = usize> {
    Field(F, Shift),
    /// A value that is read whole, by a hash that is the same only where the value is.
    Common(u64),
}

/// An array of the loop's state that leads to an exchange.
#[derive(PartialEq)]
pub(super) struct Slot {
    pub param: usize,
    pub next: usize,
}

/// What one rank's time loop shows.
#[derive(Default)]
pub(super) struct Loop {
    pub steps: u64,
    pub nodes: Vec<Node>,
    pub slots: BTreeMap<usize, Slot>,
    /// By node, the value that it stands for.
    pub values: Vec<Value>,
    /// By node, the cells that the rest of the step reads.
    pub read: Vec<Option<Reach>>,
    /// The slots whose halos are read as they come, each with the cells that are read after the loop.
    pub halos_read: BTreeMap<usize, Reach>,
    /// The input, record and fill of each value that a grid read.
    pub reads: FxHashMap<Value, (Input, Option<Traced>, Option<Traced>)>,
    /// The values of the body, nested ones too, that may change from step to step.
    pub varying: FxHashSet<Value>,
    /// By place in the body, whether the instruction is needed as it was written.
    pub is_kept: Vec<bool>,
    /// The stencil's values whose derivatives may have kinks.
    pub kinked: FxHashSet<Value>,
    /// Whether the stencil waits for a collective in each step.
    pub waits: bool,
}

impl Loop {
    /// The node that stands for a value.
    pub fn node(&self, value: Value) -> Option<usize> {
        self.values.binary_search(&value).ok()
    }

    /// The most exchanges of a step that wait for one another.
    pub fn rounds(&self) -> u32 {
        let mut rounds = Vec::<u32>::new();
        for node in &self.nodes {
            let before = node.args.iter().map(|arg| match *arg {
                Arg::Field(arg, _) => rounds[arg],
                Arg::Common(_) => 0,
            });
            let own = u32::from(node.varies && node.kind == Kind::Exchange);
            rounds.push(before.max().unwrap_or(0) + own);
        }
        rounds.into_iter().max().unwrap_or(0)
    }

    /// The node that takes a value's place in each step.
    pub fn widened(&self, value: Value) -> Option<usize> {
        self.node(value).filter(|&node| self.nodes[node].varies)
    }
}
