//! Keeping a chunk's copies in zones that do not fail together.

use crate::ranking::USUAL_HOLDERS;
use std::collections::BTreeMap;

/// A third zone gets a copy only if it has a node among so many that come next. Otherwise a zone
/// of a few machines would have to hold the whole store.
const NEAR: usize = 16;

/// The zone of each node that has one. The other nodes make up one more.
#[derive(Clone, Debug, Default)]
pub struct Zones(pub BTreeMap<String, String>);

impl Zones {
    pub(crate) fn differ(&self, one: &str, other: &str) -> bool {
        self.0.get(one) != self.0.get(other)
    }

    /// Whether the nodes are in more than one zone.
    pub(crate) fn part(&self, nodes: &[String]) -> bool {
        !self.0.is_empty() && nodes.iter().any(|node| self.differ(node, &nodes[0]))
    }

    /// Brings nodes of different zones to the front. The rest keep their order, so a chunk that
    /// was placed with no zones is still found at once.
    pub(crate) fn spread(&self, mut nodes: Vec<String>) -> Vec<String> {
        for place in (1..USUAL_HOLDERS.min(nodes.len())).filter(|_| !self.0.is_empty()) {
            let (chosen, rest) = nodes.split_at_mut(place);
            let mut near = rest.iter().take(if place == 1 { usize::MAX } else { NEAR });
            let is_apart = |node: &String| chosen.iter().all(|other| self.differ(node, other));
            let Some(found) = near.position(is_apart) else { break };
            rest[..=found].rotate_right(1);
        }
        nodes
    }
}
