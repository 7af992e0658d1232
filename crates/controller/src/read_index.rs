//! Sharing one round of Raft among the requests that need the lead confirmed.
//!
//! A round for each heartbeat triples the leader's packets, and fills a controller that has one core.

use super::raft::Raft;
use super::with_quorum;
use ebbtide_protocol::Result;
use futures::future::{BoxFuture, FutureExt, Shared};
use openraft::ReadPolicy;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

type Round = Shared<BoxFuture<'static, Result<()>>>;

/// The latest round, and the time before which it does not begin.
#[derive(Default)]
pub struct ReadIndex(Mutex<Option<(Instant, Round)>>);

impl ReadIndex {
    /// Gives a round that begins after this call, and at least `gap` after the one before.
    pub fn next_round(&self, raft: &Raft, gap: Duration) -> Round {
        let (mut latest, now) = (self.0.lock().unwrap(), Instant::now());
        let start = match &*latest {
            Some((start, round)) if *start > now => return round.clone(),
            Some((start, _)) => now.max(*start + gap),
            None => now,
        };
        let raft = raft.clone();
        let round = async move {
            if start > now {
                sleep_until(start).await;
            }
            with_quorum(raft.ensure_linearizable(ReadPolicy::ReadIndex)).await.map(drop)
        };
        latest.insert((start, round.boxed().shared())).1.clone()
    }
}
