//! Reachability over all ranks' programs at once.
//!
//! Each rank has its own graph. Ranks meet only in [`Shared`] nodes: what one rank reaches there,
//! all do. That is how they come to agree without knowing each other's peers.

use ebbtide_ir::{Channel, Context, Value};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    /// Where a search starts.
    Source,
    Value(Value),
    /// An instruction, by its position in a walk.
    Inst(u32),
    Shared(Shared),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Shared {
    Sum(Context),
    /// The messages of a channel, from the given phase until it is next known to be empty.
    Messages(Channel, usize),
    /// The custom rules that communicate in a context.
    Rule(Context),
    /// Inside custom functions: sums, rules, and the messages of one line's calls or of all.
    InnerSum(Context),
    InnerRule(Context),
    InnerMessages(Channel, Option<usize>),
    /// The sums that are started inside a custom function, for whatever finishes them outside.
    LeftOpen(Context),
}

impl From<Value> for Node {
    fn from(value: Value) -> Self {
        Self::Value(value)
    }
}

impl From<Shared> for Node {
    fn from(shared: Shared) -> Self {
        Self::Shared(shared)
    }
}

#[derive(Default)]
pub struct Graph {
    /// For each node, the newest of the edges that leave it and have not been followed.
    newest: FxHashMap<Node, u32>,
    /// Each edge's end, and the previous edge from the same node.
    edges: Vec<(Node, Option<u32>)>,
    reached: FxHashSet<Node>,
}

impl Graph {
    pub fn link(&mut self, from: impl Into<Node>, to: impl Into<Node>) {
        let previous = self.newest.insert(from.into(), self.edges.len() as u32);
        self.edges.push((to.into(), previous));
    }

    pub fn reached(&self, node: impl Into<Node>) -> bool {
        self.reached.contains(&node.into())
    }

    /// Follows every edge from these nodes. Returns the shared nodes that it is first to reach.
    pub fn search(&mut self, from: &[Node]) -> Vec<Node> {
        let mut stack = from.to_vec();
        self.reached.extend(from);
        let mut shared = Vec::new();
        while let Some(node) = stack.pop() {
            let mut next = self.newest.remove(&node);
            while let Some(edge) = next {
                let to;
                (to, next) = self.edges[edge as usize];
                if self.reached.insert(to) {
                    stack.push(to);
                    shared.extend(matches!(to, Node::Shared(_)).then_some(to));
                }
            }
        }
        shared
    }

    /// Searches from every rank's source, until no rank reaches anything new.
    pub fn search_together(graphs: &mut [Self]) {
        let mut frontier = vec![Node::Source];
        while !frontier.is_empty() {
            let found: Vec<_> = graphs.par_iter_mut().map(|g| g.search(&frontier)).collect();
            frontier = Vec::from_iter(FxHashSet::from_iter(found.into_iter().flatten()));
        }
    }
}
