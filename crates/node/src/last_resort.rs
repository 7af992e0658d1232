//! Serving results while the cluster has no leader.
//!
//! To a node, controllers that are gone look like controllers that it cannot reach, which may have
//! removed a result or revoked a token since. So it answers a user from the ledger's transcript at
//! once only if it has seen them go, and otherwise only after they have been awaited.

use super::Node;
use super::accounts::bearer;
use ebbtide_controller::{Environment, Probe, Request, Testament};
use ebbtide_protocol::JobId;
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::{
    DOWN, ELECTION_PATIENCE, IDLE_HOLD, PING_INTERVAL, PROBE_PATIENCE, RESULT_AWAITED, TICK,
};
use ebbtide_store::Blob;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy)]
pub struct Vigil {
    began: Instant,
    /// When most controllers' ports were last found closed, if that has been so ever since the
    /// node heard from the leader.
    all_closed: Option<Instant>,
}

impl Default for Vigil {
    fn default() -> Self {
        Self { began: Instant::now(), all_closed: None }
    }
}

impl Node {
    pub(super) async fn keep_vigil(self: Arc<Self>) {
        loop {
            sleep(PING_INTERVAL * self.slack()).await;
            let Some(heard) = self.known.borrow().heard else { continue };
            let sure = self.vigil.lock().unwrap().all_closed.map_or(heard, |at| at.max(heard));
            if heard.elapsed() < (IDLE_HOLD + PING_INTERVAL) * self.slack() || !self.is_fresh(sure)
            {
                continue;
            }
            let controllers = self.record().controllers;
            let probes = controllers.iter().filter(|&address| *address != self.me.address);
            let probes = probes.map(|a| self.calls.probe(a, Request::RaftStatus, PROBE_PATIENCE));
            let probes = futures::future::join_all(Vec::from_iter(probes)).await;
            let closed = probes.iter().filter(|probe| matches!(probe, Probe::Refused)).count();
            if 2 * closed > controllers.len() && self.is_fresh(sure) {
                self.vigil.lock().unwrap().all_closed = Some(Instant::now());
            }
        }
    }

    /// Whether it is too recent for the node to have been given up on since.
    fn is_fresh(&self, moment: Instant) -> bool {
        moment.elapsed() < TICK * DOWN as u32 * self.slack()
    }

    fn has_seen_the_end(&self) -> bool {
        let (heard, closed) = (self.known.borrow().heard, self.vigil.lock().unwrap().all_closed);
        closed > heard && closed.is_some_and(|at| at.elapsed() < 2 * PING_INTERVAL * self.slack())
    }

    /// Whether it has belonged to a cluster whose leader is no longer waited for.
    pub(super) fn is_abandoned(&self) -> bool {
        let since = self.known.borrow().heard.unwrap_or(self.vigil.lock().unwrap().began);
        since.elapsed() > RESULT_AWAITED && self.ledger().is_some()
    }

    /// Finds a result with no leader, once that has had its time to answer. In a large cluster a
    /// node waits for the leader for longer than a client waits for the node.
    pub(super) async fn last_resort(&self, user: &str, job: JobId) -> Option<Blob> {
        let start = Instant::now();
        while !self.has_seen_the_end() && start.elapsed() < ELECTION_PATIENCE {
            sleep(Duration::min(TICK, ELECTION_PATIENCE - start.elapsed())).await;
        }
        if user != ADMIN && !self.has_seen_the_end() && !self.is_abandoned() {
            return None;
        }
        let testament = Testament::find(&self.store, self.everyone()).await;
        if let Some(testament) = &testament {
            bearer().iter().try_for_each(|bearer| testament.check_token(bearer)).ok()?;
            if let found @ Some(_) = testament.result(&self.store, user, job).await {
                return found;
            }
        }
        let labelled = if user == ADMIN { self.store.find(job.label()).await.ok() } else { None };
        labelled.filter(|&blob| !testament.is_some_and(|t| t.has_removed(job, blob)))
    }
}
