//! A controller whose log has parted from the others'.
//!
//! An old disk and a controller that had missed the news can outvote a witness that is away. Raft
//! then has two entries for one index, and cannot take back one that has been applied. So a
//! controller that has applied what its leader lacks takes that leader's whole log, and starts
//! again. Either life may win the election. What the other knew comes back from the transcript.

use super::ledger::{Command, Life, Origin};
use super::log::Whole;
use super::raft::{LogId, Vote};
use super::{Controller, Message, Raft};
use ebbtide_protocol::{Error, Result};
use openraft::async_runtime::WatchReceiver;

/// Two lives of a log take the same term about once in so many times.
const TERMS_A_SECOND: u64 = 1 << 24;

/// What is to become of a log that has parted.
#[derive(Clone)]
pub enum Remedy {
    Replace(Box<Whole>),
    /// A majority does without it, and can take its node in anew.
    Renew,
}

/// The answer on which a leader sends its whole log.
pub fn parted() -> Error {
    Error::unavailable("that leader's log has parted from this one")
}

impl Controller {
    /// For a leader: the last life that its log has begun, and where its ledger stands.
    pub async fn origin(&self) -> Result<(Option<Life>, Origin)> {
        self.confirm_lead().await?;
        let ledger = self.ledger.borrow();
        Ok((ledger.life(), ledger.origin()))
    }

    /// Gives the life that holds, which another leader may have drawn.
    pub async fn begin_life(&self, life: Life) -> Result<Life> {
        self.commit(Command::BeginLife(life)).await?;
        self.ledger.borrow().life().ok_or_else(Error::no_leader)
    }

    /// One that no forgotten life of this log has used, so that the two lives' entries can be told
    /// apart. The date only favours the later life, whose jobs then need not be interrupted.
    pub(super) fn unused_term(&self, known: Option<Vote>) -> Vote {
        let known = known.map_or(0, |vote| vote.leader_id.term);
        let date = self.node.wall_clock().as_secs().min(1 << 38) * TERMS_A_SECOND;
        Vote::new(known.max(date) + 1 + self.node.random() % TERMS_A_SECOND, self.log.id())
    }

    /// Makes its log that of a group of one. Raft must have been stopped.
    pub fn take_all_votes(&self) -> std::io::Result<()> {
        self.log.shrink(self.unused_term(self.log.vote()), self.node.address())
    }

    /// Refuses a leader whose log differs in an entry that has been committed here.
    pub(super) fn check_leader(&self, raft: &Raft, message: &Message) -> Result<()> {
        let (vote, ids, image) = match message {
            Message::Append(append) => {
                let ids = append.entries.iter().map(|entry| entry.log_id).chain(append.prev_log_id);
                (append.vote, Vec::from_iter(ids), None)
            }
            Message::Install(vote, image) => (*vote, Vec::from_iter(image.applied()), Some(image)),
            _ => return Ok(()),
        };
        if self.has_outvoted(vote) {
            return Ok(());
        }
        let Some(ours) = raft.metrics().borrow_watched().local_committed else { return Ok(()) };
        let differs = |id: LogId| match id.index <= ours.index {
            true => self.log.lacks(id),
            false => id < ours || image.is_some_and(|image| image.lacks(ours)),
        };
        let mut refused = self.refused_leader.lock().unwrap();
        if *refused != Some(vote) && !ids.into_iter().any(differs) {
            return Ok(());
        }
        *refused = Some(vote);
        Err(parted())
    }

    fn has_outvoted(&self, leader: Vote) -> bool {
        self.log.vote().is_some_and(|own| own.leader_id > leader.leader_id)
    }

    /// Takes the log of the leader that has been refused, if that was still leading when it sent it.
    pub(super) fn offer_log(&self, whole: Box<Whole>) {
        let refused = *self.refused_leader.lock().unwrap();
        if refused.is_some_and(|refused| refused.leader_id == whole.vote.leader_id) {
            self.remedy.send_replace(Some(Remedy::Replace(whole)));
        }
    }

    pub fn term(&self) -> Option<u64> {
        self.log.vote().map(|vote| vote.leader_id.term)
    }

    /// To be called when a majority has confirmed a leader in a `term`, after this log had reached `last`. In
    /// one life that entry cannot be of a later term. Raft may never call this node again, and its
    /// log could then win an election, however stale.
    pub fn hear_of(&self, term: u64, last: Option<LogId>) {
        if self.voters > 1 && last.is_some_and(|last| last.leader_id.term > term) {
            self.remedy.send_replace(Some(Remedy::Renew));
        }
    }

    pub(super) async fn until_parted(&self) -> Remedy {
        let mut remedy = self.remedy.subscribe();
        let found = remedy.wait_for(Option::is_some).await;
        found.ok().and_then(|remedy| remedy.clone()).expect("it was awaited")
    }

    pub(super) async fn give_up_log(&self, raft: &Raft, remedy: Remedy) -> Error {
        _ = raft.shutdown().await;
        tracing::error!(event = "raft_log_put_aside", reason = "it has parted from the leader's");
        let done = match remedy {
            Remedy::Replace(whole) if self.has_outvoted(whole.vote) => Ok(()),
            Remedy::Replace(whole) => self.log.replace(*whole),
            Remedy::Renew => self.log.renew(self.node.random(), self.node.address()),
        };
        done.map_or_else(Error::unavailable, |()| {
            Error::unavailable("its log had parted from the leader's")
        })
    }
}
