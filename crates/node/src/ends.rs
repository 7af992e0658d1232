//! Seeing controllers' processes end, which tells a port that is closed from one behind a firewall.

use super::Node;
use ebbtide_protocol::timeouts::{LEASE, LEASE_RENEWAL};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// When each controller last hung up, unless it has answered since.
#[derive(Default)]
pub struct Ends(Mutex<BTreeMap<String, Instant>>);

impl Ends {
    pub fn seen(&self, controller: &str) -> Option<Instant> {
        self.0.lock().unwrap().get(controller).copied()
    }

    pub fn forget(&self, controller: &str) {
        self.0.lock().unwrap().remove(controller);
    }
}

impl Node {
    /// Keeps a line open to each. Lines are short-lived, and overlap, since a firewall may spare an
    /// old connection while it refuses new ones.
    pub(super) async fn watch_for_ends(self: Arc<Self>) {
        let mut watched = BTreeMap::<String, (Instant, JoinSet<()>)>::new();
        loop {
            sleep(LEASE_RENEWAL * self.slack()).await;
            let (controllers, turn) = (self.possible_voters(), LEASE * self.slack());
            watched.retain(|address, _| controllers.contains(address));
            for address in controllers.into_iter().filter(|at| *at != self.me.address) {
                let fresh = || (Instant::now(), JoinSet::new());
                let (opened, lines) = watched.entry(address.clone()).or_insert_with(fresh);
                while lines.try_join_next().is_some() {}
                if self.has_lease() && (lines.is_empty() || opened.elapsed() > turn) {
                    *opened = Instant::now();
                    let node = self.clone();
                    lines.spawn(async move {
                        let line = timeout(2 * turn, node.host.until_hung_up(&address));
                        if let Ok(Ok(())) = line.await {
                            node.ends.0.lock().unwrap().insert(address, Instant::now());
                        }
                    });
                }
            }
        }
    }
}
