//! What changes when a cluster is large.

use std::time::Duration;

/// How many times as long as usual a cluster's nodes leave between their heartbeats, and wait for
/// the leader, which bounds its work. With more than 1, they watch each other for losses. Only the
/// nodes that are up count, since the others make no work.
pub fn slack(nodes: usize) -> u32 {
    nodes.div_ceil(250).max(1) as u32
}

/// The slack of a node that has yet to join, and so cannot know how many others are trying to. If
/// they all gave up and called again at the usual pace, the controllers would answer none.
pub fn newcomers_slack(waited: Duration) -> u32 {
    (waited.as_secs() / 2).clamp(1, 8) as u32
}

/// Two have been synced when a checkpoint counts. Once a tenth of the nodes is two or more, two
/// of a random tenth are too often neighbours.
pub fn checkpoint_copies(nodes: usize) -> usize {
    if nodes < 20 { 2 } else { 3 }
}
