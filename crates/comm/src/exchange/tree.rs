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
        let workers = distinct(workers);
        let index = workers.binary_search(&here).expect("a worker holds at least one rank");
        Self {
            parent: index.checked_sub(1).map(|before| workers[before / FAN_OUT]),
            children: workers.into_iter().skip(index * FAN_OUT + 1).take(FAN_OUT).collect(),
        }
    }
}

/// Where one worker's share of a sum goes.
#[derive(Clone, Debug)]
pub(super) struct Roads {
    pub tree: Tree,
    /// The other roots, if there are several. Each sends its share to all, and finds the result.
    pub peers: Vec<Worker>,
}

impl Roads {
    /// Workers that one root could serve are all roots. Each then has the work that it would have
    /// had, and a sum crosses the network once instead of twice.
    pub fn new(workers: impl Iterator<Item = Worker>, here: Worker) -> Self {
        let mut workers = distinct(workers);
        if workers.len() > FAN_OUT + 1 {
            return Self { tree: Tree::new(workers.into_iter(), here), peers: Vec::new() };
        }
        workers.retain(|&worker| worker != here);
        Self { tree: Tree { parent: None, children: Vec::new() }, peers: workers }
    }
}

fn distinct(workers: impl Iterator<Item = Worker>) -> Vec<Worker> {
    let mut workers: Vec<_> = workers.collect();
    workers.sort_unstable();
    workers.dedup();
    workers
}
