//! Missing a leader that has a seat in a job, which stands still until that leader is given up on.
//!
//! Raft waits out the leader's lease and then a time-out, and the next leader would only then begin to
//! count the silence. So the other controllers call it meanwhile. If it answers none of them, they stand
//! as soon as its lease is over, and the winner counts that time. See `journal/restarts.md`.

use super::ledger::Member;
use super::raft::Raft;
use super::{Controller, Probe, Request};
use ebbtide_protocol::timeouts::{
    CANDIDATES_APART, ELECTION_MAX, PROBE_PATIENCE, RAFT_HEARTBEAT, TICK, UNANSWERED,
};
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

impl Controller {
    pub(super) async fn keep_vigil(&self, raft: &Raft) {
        let mut elections = raft.server_metrics();
        loop {
            // Most nodes never vote, and so are never woken for this.
            while self.voters == 1 || !raft.voter_ids().any(|id| id == self.log.id()) {
                if elections.changed().await.is_err() {
                    return;
                }
            }
            sleep(RAFT_HEARTBEAT).await;
            if let Some((leader, led)) = self.missing_leader(raft) {
                tokio::select! {
                    biased;
                    () = self.until_heard(&leader, led) => {}
                    () = self.stand(raft, &leader, led) => {}
                }
                // If this one has won, its detector has taken that by now.
                self.silent_leader.lock().unwrap().take();
            }
        }
    }

    /// With the time of its last call. A large cluster gives every node the full time.
    fn missing_leader(&self, raft: &Raft) -> Option<(Member, Instant)> {
        let led = self.last_led.lock().unwrap().filter(|led| led.elapsed() > 2 * RAFT_HEARTBEAT)?;
        let id = raft.server_metrics().borrow_watched().current_leader;
        let id = id.filter(|&id| id != self.log.id() && self.slack() == 1)?;
        let ledger = self.ledger.borrow();
        let leader = ledger.members.get(&id)?;
        let is_seated = ledger.epochs().flat_map(|it| &it.seats).any(|it| it.boot == leader.boot);
        is_seated.then(|| (leader.clone(), led))
    }

    /// Returns once it answers, or any controller has led. Silence is counted in calls, so that a
    /// pause of this node is not put down to the leader.
    async fn until_heard(&self, leader: &Member, led: Instant) {
        let mut silence = Duration::ZERO;
        while *self.last_led.lock().unwrap() == Some(led) {
            let probe = self.node.probe(&leader.address, Request::Ping, PROBE_PATIENCE);
            if let (Probe::Answered, ()) = futures::join!(probe, sleep(PROBE_PATIENCE)) {
                return;
            }
            silence += PROBE_PATIENCE;
            *self.silent_leader.lock().unwrap() = Some((leader.id, silence));
        }
    }

    /// It first asks whether it would win, so a leader that the others hear is not disturbed.
    async fn stand(&self, raft: &Raft, leader: &Member, led: Instant) {
        let others = raft.voter_ids().filter(|&id| id != leader.id && id < self.log.id());
        let mut turn = led + ELECTION_MAX + TICK / 4 + CANDIDATES_APART * others.count() as u32;
        let round = CANDIDATES_APART * raft.voter_ids().count() as u32;
        // From then on Raft's own time-outs do as well.
        while turn < led + 3 * ELECTION_MAX / 2 {
            sleep_until(turn).await;
            let silence = self.silent_leader.lock().unwrap().map(|it| it.1);
            let follows = raft.server_metrics().borrow_watched().current_leader == Some(leader.id);
            if follows && silence >= Some(TICK * (UNANSWERED / 2) as u32) {
                _ = raft.trigger().elect(true).await;
            }
            turn += round;
        }
        std::future::pending().await
    }
}
