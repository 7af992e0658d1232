//! Keeping a chunk's copies in zones that do not fail together.

use crate::ranking::USUAL_HOLDERS;
use std::collections::BTreeMap;

/// A third zone gets a copy only if it has a node among so many that come next. Otherwise a zone
/// of a few machines would have to hold the whole store.
const NEAR: usize = 16;
/// For the same reason, a partner in a third zone is sought for only so many laps of the ring.
const LAPS: usize = 3;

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

    /// The places on the ring of the nodes, each in another zone, that hold the other copies of what
    /// `first` does. All nodes are dealt theirs together, so that none is the partner of many.
    ///
    /// Round the ring, each node takes on the latest of those who still wait, up to its share. The
    /// share grows with each further lap. Taking the latest keeps a new node's effect close to it.
    pub(crate) fn partners<'a>(
        &self,
        ring: impl Iterator<Item = &'a String>,
        first: usize,
    ) -> Vec<usize> {
        let mut numbers = BTreeMap::new();
        let zones =
            ring.enumerate().map(|(at, node)| *numbers.entry(self.0.get(node)).or_insert(at));
        let zones = Vec::from_iter(zones);
        // A place that is yet to be filled repeats the first.
        let mut sets = Vec::from_iter((0..zones.len()).map(|node| [node; USUAL_HOLDERS]));
        let mut loads = vec![0; zones.len()];
        for place in 1..USUAL_HOLDERS.min(numbers.len()) {
            let (mut waiting, mut lap) = (Vec::<usize>::new(), 0);
            while lap == 0 || (!waiting.is_empty() && (place == 1 || lap < LAPS)) {
                // It doubles, so that a zone of one machine among a thousand takes few laps.
                let share = place + (1 << lap) / 4;
                for node in 0..zones.len() {
                    let is_apart = |set: &[usize]| set.iter().all(|&it| zones[it] != zones[node]);
                    while loads[node] < share
                        && let Some(at) = waiting.iter().rposition(|&it| is_apart(&sets[it]))
                    {
                        sets[waiting.remove(at)][place] = node;
                        loads[node] += 1;
                    }
                    waiting.extend((lap == 0).then_some(node));
                }
                lap += 1;
            }
        }
        sets[first].into_iter().filter(|&node| node != first).collect()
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
