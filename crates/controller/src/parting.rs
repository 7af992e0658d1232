//! A controller whose log has parted from the others'.
//!
//! An old disk and a controller that had missed the news can outvote a witness that is away. Raft
//! then has two entries for one index, and a ledger that has applied the wrong one never recovers.
//! So the witness gives up its log. What it alone knew comes back from the transcript.

use super::raft::{LogId, Vote};
use super::{Controller, Message, Raft};
use ebbtide_protocol::{Error, Result};
use openraft::async_runtime::WatchReceiver;

impl Controller {
    /// One that no forgotten life of this log has used, so that the two lives' entries can be told
    /// apart. By the date, it is above that life's too, so that the witness is the one to yield.
    pub(super) fn unused_term(&self, known: Option<Vote>) -> Vote {
        let known = known.map_or(0, |vote| vote.leader_id.term);
        let date = self.node.wall_clock().as_millis() as u64;
        Vote::new(known.max(date) + 1 + self.node.random() % 1024, self.log.id())
    }

    /// Refuses a leader whose log differs in an entry that has been applied here.
    pub(super) fn check_leader(&self, raft: &Raft, message: &Message) -> Result<()> {
        let (vote, ids, committed) = match message {
            Message::Append(append) => {
                let ids = append.entries.iter().map(|entry| entry.log_id).chain(append.prev_log_id);
                (append.vote, Vec::from_iter(ids), append.leader_commit)
            }
            Message::Install(vote, image) => {
                (*vote, Vec::from_iter(image.applied()), image.applied())
            }
            _ => return Ok(()),
        };
        let leader = vote.leader_id;
        if self.log.vote().is_some_and(|own| own.leader_id > leader) {
            return Ok(());
        }
        let applied = raft.metrics().borrow_watched().last_applied;
        let differs =
            |id: LogId| applied.is_some_and(|a| id.index <= a.index) && self.log.lacks(id);
        let mut refused = self.refused_leader.lock().unwrap();
        if *refused != Some(vote) && !ids.into_iter().any(differs) {
            return Ok(());
        }
        *refused = Some(vote);
        // Only then is there a majority without this log, which can take its node in anew.
        if committed.is_some_and(|id| id.leader_id.term == leader.term) {
            self.outvoted.notify_one();
        }
        Err(Error::unavailable("that leader's log has parted from this one"))
    }

    pub(super) async fn give_up_log(&self, raft: &Raft) -> Error {
        tracing::error!(event = "raft_log_put_aside", reason = "it has parted from the leader's");
        _ = raft.shutdown().await;
        match self.log.renew(self.node.random(), self.node.address()) {
            Ok(()) => Error::unavailable("its log had parted from the leader's, and is new"),
            Err(error) => Error::unavailable(error),
        }
    }
}
