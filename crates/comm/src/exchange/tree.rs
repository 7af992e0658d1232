//! The tree over which workers combine things.

use super::Worker;

/// Each child costs its parent a read and a write for every sum, which hold up the parent's own
/// messages. Each level costs a crossing of the network, but only when someone is waiting.
const FAN_OUT: usize = 8;

/// One worker's place in a tree.
#[derive(Clone, Debug)]
pub(super) struct Tree {
    pub parent: Option<Worker>,
    pub children: Vec<Worker>,
}

impl Tree {
    /// `workers` may be in any order and hold repeats. The lowest is the root.
    pub fn new(workers: impl Iterator<Item = Worker>, here: Worker) -> Self {
        let mut workers: Vec<_> = workers.collect();
        workers.sort_unstable();
        workers.dedup();
        let index = workers.binary_search(&here).expect("a worker holds at least one rank");
        Self {
            parent: index.checked_sub(1).map(|before| workers[before / FAN_OUT]),
            children: workers.into_iter().skip(index * FAN_OUT + 1).take(FAN_OUT).collect(),
        }
    }
}
