//! The controllers: a Raft group that keeps the [`Ledger`], and whose leader schedules jobs.
//!
//! Every node with a log runs Raft, and most are never spoken to. That lets the leader make any of
//! them a voter when one is lost.

mod answers;
mod archive;
mod beats;
mod clock;
mod cuts;
mod dashboard;
mod deletions;
mod disks;
mod efforts;
mod environment;
mod experience;
mod failure_detector;
mod filed_gradients;
mod handover;
mod lapses;
mod leases;
pub mod ledger;
mod leftovers;
mod log;
mod losses;
pub mod metrics;
mod parting;
mod placement;
mod queue;
mod raft;
mod read_index;
mod rejoin;
mod restoring;
mod rests;
mod roster;
mod schedule;
mod searches;
mod shares;
mod status;
mod telemetry;
#[cfg(test)]
mod tests;
mod transcript;
mod transcription;
mod turnstile;
mod upgrades;
mod vigil;
mod voters;
mod witnesses;

pub use answers::LeaderRequest;
pub use beats::{Allocation, Beat, EpochStatus, Former, Role, Scratch, StoreStatus, View};
pub use dashboard::{DashboardQuery, Filter};
pub use environment::{Environment, Probe, Request};
pub use leases::Bulletin;
pub use log::{LedgerId, Log, LogFile, RELEASED_LEDGER};
pub use queue::MoveReason;
pub use raft::{LogId, Message};
pub use rejoin::{ClusterRecord, RaftStatus, RollCall};
pub use roster::Roster;
pub use transcript::OfflineLedger;
pub use turnstile::{Slot, Slots, Turns, Turnstile};

use crate::metrics::METRICS;
use bytes::Bytes;
use ebbtide_protocol::timeouts::{
    ELECTION_PATIENCE, QUORUM_PATIENCE, REJOIN_GRACE, ROUND_INTERVAL, SURVEY_INTERVAL,
};
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{Error, JobId, Result, Status, stored};
use ebbtide_store::{Blob, Fate, Group};
use ledger::{Applied, Command, Edition, Ledger, Life, NodeId, Stamp};
use openraft::BasicNode;
use openraft::storage::RaftLogStorage;
use raft::{Proposal, Raft};
use schedule::SoftState;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::{Instant, sleep, timeout};

ebbtide_protocol::stored_roots! {
    "log's head": log::Head,
    "log's entry": raft::Entry,
    "log's snapshot": raft::Image,
    "ledger": Ledger,
    "page of the archive": ledger::Page,
    "memento": ClusterRecord,
    "catalogue of a backup": ledger::Catalogue,
    "rights of a backup": ledger::Rights,
    "piece of a transcript": transcript::Piece,
    "proposal": Proposal,
    "member": ledger::Member,
}

ebbtide_protocol::messages! {
    "view": View,
    "outcome of a command": Applied,
    "fates": Vec<(Group, Fate)>,
    "fates with a stamp": (Vec<(Group, Fate)>, Stamp),
    "groups": Option<Vec<Group>>,
    "reservations": Option<Vec<ledger::Reservation>>,
    "revocations": ebbtide_protocol::tokens::Revoked,
    "removals": (Vec<JobId>, Stamp),
    "prospect": Option<ledger::Prospect>,
    "status": Status,
    "statuses": Vec<Status>,
    "machines": Vec<ebbtide_protocol::Machine>,
    "users": ebbtide_protocol::Users,
    "blob": Blob,
    "result's blob": Option<Blob>,
    "ledger": Ledger,
    "page": ledger::Page,
    "fitness": handover::Fitness,
    "status of Raft": RaftStatus,
    "answer to entries": raft::Appended,
    "vote": openraft::raft::VoteResponse<raft::Types>,
    "answer to a snapshot": openraft::raft::SnapshotResponse<raft::Types>,
    "answer to a transfer": openraft::raft::TransferLeaderResponse<raft::Types>,
}

pub struct Controller {
    pub log: Log,
    node: Arc<dyn Environment>,
    /// How many voters to keep.
    voters: usize,
    raft: OnceLock<Raft>,
    read_index: read_index::ReadIndex,
    /// No vote goes to a log that ends before this.
    floor: Mutex<Option<LogId>>,
    /// The last whose log was found to have parted from this one.
    refused_leader: Mutex<Option<raft::Vote>>,
    /// Its node's.
    life: watch::Receiver<Life>,
    remedy: watch::Sender<Option<parting::Remedy>>,
    ledger: watch::Sender<Ledger>,
    soft_state: Mutex<SoftState>,
    transcription: watch::Sender<transcription::Transcription>,
    rosters: Mutex<roster::Rosters>,
    witnesses: Mutex<witnesses::Witnesses>,
    /// Those that its mergers have found while the ledger was in a version that has no place for them.
    unlogged_twins: Mutex<Vec<ledger::Twin>>,
    leases: watch::Sender<leases::Leases>,
    /// How many it has issued.
    bulletins: watch::Sender<u64>,
    /// When it last led, or was called by a leader.
    last_led: Mutex<Option<Instant>>,
    /// A leader that has answered none of its calls, and for how long.
    silent_leader: Mutex<Option<(NodeId, Duration)>>,
    /// Wakes the scheduler when the soft state changes in a way that could start a job.
    news: Notify,
    /// Wakes the heartbeats that are held, when some node has been missed.
    misses: Notify,
    /// Tells that Raft has been spoken to.
    calls: Notify,
    /// When this node has lately handed the lead to another.
    handovers: Mutex<Vec<Instant>>,
    /// Is read by commands that need the receipts which they have recalled to stay in the ledger.
    filing: RwLock<()>,
    /// For users' requests: before Raft confirms the lead, and before the work that follows.
    turnstiles: [Turnstile; 2],
}

impl Controller {
    pub fn new(
        log: Log,
        node: Arc<dyn Environment>,
        voters: usize,
        life: watch::Receiver<Life>,
    ) -> Self {
        Self {
            life,
            log,
            node,
            voters,
            raft: OnceLock::new(),
            read_index: Default::default(),
            floor: Mutex::default(),
            refused_leader: Mutex::default(),
            remedy: watch::Sender::default(),
            ledger: watch::Sender::default(),
            soft_state: Mutex::default(),
            transcription: watch::Sender::default(),
            rosters: Mutex::default(),
            witnesses: Mutex::default(),
            unlogged_twins: Mutex::default(),
            leases: watch::Sender::default(),
            bulletins: watch::Sender::default(),
            last_led: Mutex::default(),
            silent_leader: Mutex::default(),
            news: Notify::new(),
            misses: Notify::new(),
            calls: Notify::new(),
            handovers: Mutex::default(),
            filing: RwLock::default(),
            turnstiles: Default::default(),
        }
    }

    /// Returns only when the log can no longer be written. It makes the first log if `founders` gives
    /// its voters.
    pub async fn run(
        &self,
        founders: impl Future<Output = Option<BTreeMap<NodeId, String>>>,
        record: impl Fn() -> ClusterRecord,
    ) -> Error {
        let raft = match self.start(&record).await {
            Ok(raft) => raft,
            Err(error) => return error,
        };
        let work = async {
            if let Some(founders) = founders.await {
                let voters =
                    founders.into_iter().map(|(id, address)| (id, BasicNode::new(address)));
                // It fails only if a leader has reached this node first, or the log cannot be written.
                _ = raft.initialize(BTreeMap::from_iter(voters)).await;
            }
            self.catch_up(raft, &record).await;
            self.do_chores(raft).await
        };
        let wait = raft.wait(None);
        tokio::select! {
            biased;
            stopped = wait.metrics(|metrics| metrics.running_state.is_err(), "a fatal error") => {
                Error::Unavailable(match stopped.map(|metrics| metrics.running_state) {
                    Ok(Err(fatal)) => format!("the controller stopped: {fatal}"),
                    _ => "the controller stopped".into(),
                })
            }
            remedy = self.until_parted() => self.give_up_log(raft, remedy).await,
            never = work => match never {},
        }
    }

    async fn do_chores(&self, raft: &Raft) -> std::convert::Infallible {
        futures::join!(
            self.schedule(raft),
            self.probe(raft),
            self.keep_vigil(raft),
            self.step_aside_if_unfit(raft),
            self.step_aside_for_the_absent(raft),
            self.fall_silent_if_stalled(raft),
            self.replace_voters(raft),
            self.discard_leftovers(raft),
            self.keep_archive(raft),
            self.keep_transcripts(raft),
            self.let_members_lapse(raft),
            self.log_the_unheard(raft),
            self.choose_among_twins(raft),
            self.audit(raft)
        )
        .0
    }

    async fn start(&self, record: impl Fn() -> ClusterRecord) -> Result<&Raft> {
        let mut is_vouched_for = self.log.vote().is_none();
        if self.voters > 1 && !self.log.is_new {
            let survey = survey(&*self.node, record).await;
            *self.floor.lock().unwrap() = survey.floor(Duration::ZERO);
            is_vouched_for |= survey.heard_most_besides_one();
            let vote = survey.vote_for(self.log.id());
            if let Some(vote) = vote.filter(|&vote| self.log.vote().is_none_or(|own| own < vote)) {
                self.log.clone().save_vote(&vote).await.map_err(Error::unavailable)?;
            }
        }
        if !is_vouched_for {
            let vote = self.unused_term(self.log.vote());
            self.log.clone().save_vote(&vote).await.map_err(Error::unavailable)?;
        }
        let raft = raft::start(self.log.clone(), self.ledger.clone(), self.node.clone()).await?;
        Ok(self.raft.get_or_init(|| raft))
    }

    async fn catch_up(&self, raft: &Raft, record: impl Fn() -> ClusterRecord) {
        let (start, mut has_told) = (Instant::now(), false);
        while self.log.last() < *self.floor.lock().unwrap() {
            sleep(10 * SURVEY_INTERVAL).await;
            // The floor may rest on an entry that was never committed, and whose holder has died.
            let survey = survey(&*self.node, &record).await;
            let mut floor = self.floor.lock().unwrap();
            *floor = survey.floor(start.elapsed()).min(*floor);
            let is_held_up = self.log.last() < *floor && survey.floor(Duration::MAX) < *floor;
            if is_held_up && !std::mem::replace(&mut has_told, true) {
                tracing::warn!(
                    event = "awaiting_a_longer_log",
                    silent = survey.silent().join(", ")
                );
            }
        }
        if self.log.has_failed && self.voters > 1 {
            // Its log is likely the longest, so it could win every election and fail after each.
            sleep(ELECTION_PATIENCE).await;
        }
        raft.runtime_config().elect(true);
        if !raft.is_leader() && raft.voter_ids().eq([self.log.id()]) {
            _ = raft.trigger().elect(false).await;
        }
    }

    pub async fn receive(&self, to: NodeId, message: Message) -> Result<Bytes> {
        if to != self.log.id() {
            return Err(Error::unavailable("that controller's log is gone"));
        }
        self.calls.notify_one();
        if let Message::Vote(request) | Message::PreVote(request) = &message
            && request.last_log_id < *self.floor.lock().unwrap()
        {
            return Err(Error::unavailable("the candidate may lack committed entries"));
        }
        self.check_leader(self.raft()?, &message)?;
        if let Message::Append(_) | Message::Install(..) = message {
            self.note_leader();
        }
        raft::receive(self.raft()?, message, |whole| self.offer_log(whole)).await
    }

    /// Returns once another controller has taken this one for a voter or a learner.
    pub async fn until_called(&self) {
        self.calls.notified().await;
    }

    /// Returns once Raft no longer uses the log.
    pub async fn stop(&self) {
        if let Some(raft) = self.raft.get() {
            _ = raft.shutdown().await;
        }
    }

    fn raft(&self) -> Result<&Raft> {
        self.raft.get().ok_or_else(|| Error::unavailable("the controller is starting"))
    }

    /// Succeeds if this node leads, and its ledger holds all that was committed before the call.
    async fn confirm_lead(&self) -> Result<()> {
        let raft = self.raft()?;
        let asked = Instant::now();
        let gap = if self.slack() > 1 { ROUND_INTERVAL } else { Duration::ZERO };
        self.read_index.next_round(raft, gap).await?;
        METRICS.confirming.observe(asked.elapsed().as_secs_f64());
        let (term, stamp) = (self.log.vote(), self.ledger.borrow().stamp);
        let mut soft_state = self.soft_state.lock().unwrap();
        if soft_state.term != term {
            tracing::info!(event = "leading");
            *soft_state = SoftState::new(term);
            soft_state.detector.inherit(self.silent_leader.lock().unwrap().take());
            self.transcription.send_replace(transcription::Transcription::new(
                self.node.random().max(1),
                stamp + 1,
                self.voters == 1,
            ));
            self.leases.send_replace(leases::Leases::default());
            *self.witnesses.lock().unwrap() = Default::default();
        }
        drop(soft_state);
        self.note_lead(asked);
        Ok(())
    }

    async fn commit(&self, command: Command) -> Result<Applied> {
        self.commit_for(None, command).await
    }

    async fn commit_for(&self, by: Option<Bearer>, mut command: Command) -> Result<Applied> {
        command.abridge();
        let (time, offset) = {
            let ledger = self.ledger.borrow();
            (self.time(&ledger), ledger.calendar.offset(ledger.stamp))
        };
        if time.offset != offset {
            self.propose(time.stamp, Command::Date(time.offset), None).await?;
        }
        self.propose(time.stamp, command, by).await
    }

    async fn propose(&self, stamp: Stamp, command: Command, by: Option<Bearer>) -> Result<Applied> {
        let _timer = METRICS.committing.with_label_values(&[<&str>::from(&command)]).start_timer();
        let news = telemetry::News::of(&command, &self.ledger);
        let era = Some(self.transcription.borrow().era).filter(|&era| era > 0);
        let era = Some(era.ok_or_else(Error::no_leader)?);
        let (edition, copied) = (Some(Edition::in_force()), self.copied());
        let proposal = Proposal { stamp, command, by, era, edition, copied };
        // Or controllers of the last release would apply another command than this one does.
        let proposal = stored::as_all_know_it(proposal)?;
        let written = with_quorum(self.raft()?.client_write(proposal));
        let applied = written.await?.data;
        news.answered(applied.as_ref().ok());
        applied
    }
}

async fn survey(node: &dyn Environment, record: impl Fn() -> ClusterRecord) -> RollCall {
    let start = Instant::now();
    loop {
        // A survey that began within the grace may have missed a node that came back within it.
        let is_last = start.elapsed() > REJOIN_GRACE;
        let survey = RollCall::take(node, record(), 1).await;
        if survey.heard_all() || (survey.heard_most() && is_last) {
            return survey;
        }
        sleep(SURVEY_INTERVAL).await;
    }
}

async fn with_quorum<T, E>(step: impl Future<Output = Result<T, E>>) -> Result<T> {
    let done = timeout(QUORUM_PATIENCE, step).await.ok().and_then(Result::ok);
    done.ok_or_else(|| Error::unavailable("the controllers have no leader"))
}
