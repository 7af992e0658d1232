//! How a large cluster notices a loss as soon as a small one does.
//!
//! Its heartbeats are far apart, to spare the leader. So each node calls the next few in the roster,
//! and tells the leader of any that does not answer. That is only a hint: the leader asks the node
//! for a heartbeat at once, and gives up on it only if none comes.

use super::lead::host_of;
use super::{Node, Request};
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Boot, Stamp};
use ebbtide_protocol::scaling;
use ebbtide_protocol::timeouts::{CUT_SURVEY, HANDSHAKE_PATIENCE, LEADER_PATIENCE, PING_INTERVAL};
use futures::future::OptionFuture;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const WATCHED: usize = 3;
/// With one of three zones, one node in 27 goes together with all its watchers. So a node watches one
/// more for each that it misses, up to this many.
const MOST_WATCHED: usize = 12;

impl Node {
    pub(super) async fn watch_neighbours(self: Arc<Self>) {
        // A call stays open until it is answered, so that a slow handshake is not begun again.
        let (mut pings, mut telling) = (BTreeMap::<Boot, JoinSet<bool>>::new(), JoinSet::new());
        let mut watched = WATCHED;
        self.until_large().await;
        loop {
            let (neighbours, mut missed) = (self.neighbours(watched), Vec::new());
            pings.retain(|boot, _| neighbours.contains_key(boot));
            for (boot, address) in neighbours {
                let ping = pings.entry(boot).or_default();
                if !ping.is_empty() && !matches!(ping.try_join_next(), Some(Ok(true))) {
                    missed.push(boot);
                }
                if ping.is_empty() {
                    let calls = self.calls.clone();
                    ping.spawn(async move {
                        calls.call::<()>(&address, Request::Watch, HANDSHAKE_PATIENCE).await.is_ok()
                    });
                }
            }
            watched = MOST_WATCHED.min(WATCHED + missed.len());
            _ = telling.try_join_next();
            let leader = self.leader.borrow().clone();
            if let Some(leader) = leader.filter(|_| !missed.is_empty() && telling.is_empty()) {
                let (calls, hint) = (self.calls.clone(), LeaderRequest::Missed(missed));
                telling.spawn(async move {
                    _ = calls.call::<()>(&leader, Request::Leader(hint), LEADER_PATIENCE).await;
                });
            }
            sleep(PING_INTERVAL).await;
        }
    }

    /// A firewall may stop the workers' ports alone.
    pub(super) async fn reaches(&self, nodes: &[String], epoch: Stamp) -> Vec<bool> {
        let group = self.known.borrow().worker_groups.get(&epoch).cloned();
        let peers = group.iter().filter_map(|group| group.peers.get()).flatten();
        let peers = BTreeMap::from_iter(peers.map(|peer| (host_of(peer), peer)));
        let reaches = async |node: &String| {
            let worker =
                peers.get(host_of(node)).map(|peer| timeout(CUT_SURVEY, self.host.is_open(peer)));
            let ping = self.calls.call::<()>(node, Request::Ping, CUT_SURVEY);
            let (ping, worker) = futures::join!(ping, OptionFuture::from(worker));
            ping.is_ok() && worker.is_none_or(|is_open| is_open == Ok(true))
        };
        futures::future::join_all(Vec::from_iter(nodes.iter().map(&reaches))).await
    }

    pub(super) async fn until_large(&self) {
        let mut known = self.known.subscribe();
        _ = known.wait_for(|known| known.up.is_some_and(|up| scaling::slack(up) > 1)).await;
    }

    /// The next nodes that are up, round the roster, with their addresses.
    fn neighbours(&self, count: usize) -> BTreeMap<Boot, String> {
        let members = &self.known.borrow().roster.members;
        let (before, after) = members.split_at(members.partition_point(|m| m.id <= self.me.id));
        let others =
            after.iter().chain(before).filter(|m| m.down_since.is_none() && m.id != self.me.id);
        others.take(count).map(|member| (member.boot, member.address.clone())).collect()
    }
}
