//! Two leaders of one ledger.
//!
//! An old disk and a controller that was replaced while it was off can be a majority of a former group
//! of controllers, beside the present one. Raft need never bring the two together. So controllers call
//! the leaders of the nodes that their own has lost, and the answer makes one side give up its logs.

use super::{Node, Request};
use ebbtide_controller::LeaderRequest;
use ebbtide_protocol::timeouts::{LEADER_PATIENCE, SEARCH_INTERVAL};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::sleep;

const ASKED_AT_ONCE: usize = 16;

impl Node {
    pub(super) async fn look_for_rivals(self: Arc<Self>) {
        for round in 0.. {
            sleep(SEARCH_INTERVAL).await;
            let mut lost = {
                let known = self.known.borrow();
                if self.voters == 1 || !known.view.voters.contains_key(&self.me.id) {
                    continue;
                }
                let down = known.roster.members.iter().filter(|it| it.down_since.is_some());
                Vec::from_iter(down.map(|member| member.address.clone()))
            };
            lost.extend(self.controller.iter().flat_map(|controller| controller.lapsed()));
            let turns = lost.len().div_ceil(ASKED_AT_ONCE).max(1);
            let asked = lost.into_iter().skip(round % turns).step_by(turns);
            let led = self.contacts(asked).await.into_values().filter(|it| it.is_answered);
            for leader in BTreeSet::from_iter(led.filter_map(|contact| contact.leader)) {
                let ping = Request::Leader(LeaderRequest::Ping);
                _ = self.calls.call::<()>(&leader, ping, LEADER_PATIENCE).await;
            }
        }
    }
}
