//! What openraft needs: the ledger as its state machine, and our nodes as its network.

use super::ledger::{Applied, Command, Edition, Era, Ledger, NodeId, Stamp};
use super::log::{Log, Whole, copy_of};
use super::parting::parted;
use super::{Environment, Request};
use bytes::Bytes;
use ebbtide_protocol::timeouts::{
    ELECTION_MAX, ELECTION_MIN, RAFT_HEARTBEAT, RAFT_REPLY_PATIENCE, SNAPSHOT_AWAITED,
    SNAPSHOT_PATIENCE,
};
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{Error, Result, stored, wire};
use futures::{Stream, TryStreamExt};
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::{BasicNode, Config, EntryPayload, RaftNetworkFactory, StoredMembership};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

openraft::declare_raft_types!(pub Types: D = Proposal, R = Result<Applied>);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;
pub type Membership = openraft::Membership<NodeId, BasicNode>;
type Snapshot = SnapshotOf<Types, Image>;

const TERMS_KEPT: usize = 256;
/// Far more than a voter that is being stopped is still sent.
const ENTRIES_AFTER_SHRINKING: u64 = 1000;

/// A later release applies the logged ones again, and must come to the same ledger. So a command
/// keeps its meaning for good, and whatever it takes from its build is written in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    #[serde(rename = "wall_clock")]
    pub stamp: Stamp,
    pub command: Command,
    /// Whose request it is, if it came from outside.
    pub by: Option<Bearer>,
    /// The first two releases had none.
    pub era: Option<Era>,
    /// The first is not named.
    pub edition: Option<Edition>,
    /// How far the store has the ledger, if no other controller will have this entry.
    pub copied: Option<super::ledger::Moment>,
}

impl Proposal {
    /// As the log's entry of this index.
    pub fn apply(self, index: u64, ledger: &mut Ledger) -> Result<Applied> {
        let Self { stamp, command, by, era, edition, copied } = self;
        ledger.note_copied(copied);
        ledger.edition = edition.unwrap_or(Edition::First);
        let applied = ledger.in_era((era, index), command, |ledger, command| match by {
            Some(bearer) => ledger.apply_for(&bearer, stamp, command),
            None => ledger.apply(stamp, command),
        });
        ledger.edition = Edition::default();
        applied
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.command)
    }
}

/// Starts with elections off: the caller knows when its log can be trusted.
pub async fn start(
    log: Log,
    ledger: watch::Sender<Ledger>,
    environment: Arc<dyn Environment>,
) -> Result<Raft> {
    let config = Config {
        heartbeat_interval: RAFT_HEARTBEAT.as_millis() as u64,
        election_timeout_min: ELECTION_MIN.as_millis() as u64,
        election_timeout_max: ELECTION_MAX.as_millis() as u64,
        install_snapshot_timeout: SNAPSHOT_PATIENCE.as_millis() as u64,
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        // An old disk keeps its id, and would otherwise never be mended. `rejoin` guards its vote.
        allow_log_reversion: Some(true),
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(200),
        max_in_snapshot_log_to_keep: 100,
        ..Config::default()
    };
    let mut machine = Machine::new(log.clone(), ledger);
    if let Some(image) = log.image() {
        machine.publish(image.ledger()?, &image);
    }
    let (runtime, links) = (environment.raft_runtime(), Links(environment, log.clone()));
    // Its tasks go to the runtime that it is made on.
    let raft = runtime.spawn(Raft::new(log.id(), Arc::new(config), links, log, machine)).await;
    raft.map_err(Error::unavailable)?.map_err(Error::unavailable)
}

/// Its waiters are woken by elections alone, and not by every entry.
pub async fn until_leading(raft: &Raft) {
    let mut metrics = raft.server_metrics();
    while !metrics.borrow_watched().state.is_leader() {
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// Between a leader's chores. Most nodes never lead, and so are never woken for them.
pub async fn pause_as_leader(raft: &Raft, pause: Duration) {
    until_leading(raft).await;
    sleep(pause).await;
}

/// The same nodes, some of them at new addresses.
pub fn placed(group: &Membership, places: &BTreeMap<NodeId, String>) -> Membership {
    let nodes = group.nodes().map(|(&id, node)| (id, places.get(&id).unwrap_or(&node.addr)));
    let nodes = BTreeMap::from_iter(nodes.map(|(id, address)| (id, BasicNode::new(address))));
    Membership::new(group.get_joint_config().clone(), nodes).expect("it has the same nodes")
}

/// A snapshot of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    meta: SnapshotMetaOf<Types>,
    ledger: Bytes,
    /// The first entry of each of the latest terms.
    #[serde(default)]
    terms: Vec<LogId>,
}

impl Image {
    pub fn membership(&self) -> &Membership {
        self.meta.last_membership.membership()
    }

    pub fn ledger(&self) -> Result<Ledger> {
        stored::decode(&self.ledger)
    }

    pub fn placed(mut self, places: &BTreeMap<NodeId, String>) -> Self {
        let (at, group) = (*self.meta.last_membership.log_id(), placed(self.membership(), places));
        self.meta.last_membership = StoredMembership::new(at, group);
        self
    }

    /// Whether the history that it stands for is known not to include an entry of its time.
    pub fn lacks(&self, entry: LogId) -> bool {
        let term = self.terms.iter().rfind(|first| first.index <= entry.index);
        term.is_some_and(|first| first.leader_id != entry.leader_id)
    }

    pub fn applied(&self) -> Option<LogId> {
        self.meta.last_log_id
    }
}

impl From<Image> for Snapshot {
    fn from(image: Image) -> Self {
        Self { meta: image.meta.clone(), snapshot: image }
    }
}

pub struct Machine {
    log: Log,
    /// The log's, when this began.
    rewrites: u64,
    ledger: watch::Sender<Ledger>,
    meta: SnapshotMetaOf<Types>,
    terms: Vec<LogId>,
    /// A snapshot that is on its way to the disk, or that Raft has yet to hear of.
    saving: Option<JoinHandle<io::Result<Image>>>,
}

impl Machine {
    pub fn new(log: Log, ledger: watch::Sender<Ledger>) -> Self {
        let rewrites = log.rewrites();
        Self { log, rewrites, ledger, meta: Default::default(), terms: Vec::new(), saving: None }
    }

    fn image(&self) -> Image {
        let ledger = stored::encode(&*self.ledger.borrow());
        Image { meta: self.meta.clone(), ledger, terms: self.terms.clone() }
    }

    /// Waits for the snapshot that is being saved, if there is one. It may be given up and called again.
    async fn saved(&mut self) -> Option<io::Result<Image>> {
        let saved = self.saving.as_mut()?.await;
        self.saving = None;
        Some(saved.unwrap_or_else(|error| Err(io::Error::other(error))))
    }

    fn publish(&mut self, ledger: Ledger, image: &Image) {
        self.ledger.send_replace(ledger);
        (self.meta, self.terms) = (image.meta.clone(), image.terms.clone());
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let before = self.meta.last_log_id.replace(entry.log_id);
            if before.is_none_or(|before| before.leader_id != entry.log_id.leader_id) {
                self.terms.push(entry.log_id);
                self.terms.drain(..self.terms.len().saturating_sub(TERMS_KEPT));
            }
            let mut applied = Ok(Applied::Done);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(proposal) => {
                    let index = entry.log_id.index;
                    self.ledger.send_modify(|ledger| applied = proposal.apply(index, ledger));
                }
                EntryPayload::Membership(voters) => {
                    self.meta.last_membership = StoredMembership::new(Some(entry.log_id), voters);
                }
            }
            if let Some(responder) = responder {
                responder.send(applied);
            }
        }
        Ok(())
    }

    /// Raft purges what a snapshot covers, so one that finds no room is put off. So is one that the
    /// disk is slow to take, since a leader whose disk hangs must go on until another leads.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Builder> {
        if force {
            return Some(self.get_snapshot_builder().await);
        }
        if self.saving.as_ref().is_some_and(|saving| !saving.is_finished()) {
            return None;
        }
        // Former voters must be able to go back to before the group shrank, if the last ones are lost.
        let since = |shrunk: u64| self.meta.last_log_id?.index.checked_sub(shrunk);
        if self.log.shrunk_at().and_then(since).is_some_and(|it| it < ENTRIES_AFTER_SHRINKING) {
            return None;
        }
        // One that was put off may be on the disk by now. A disk that is always slow gets no other.
        if let Some(Ok(late)) = self.saved().await {
            return Some(Builder(Ok(late)));
        }
        let (log, image, rewrites) = (self.log.clone(), self.image(), self.rewrites);
        self.saving =
            Some(tokio::spawn(async move { log.save_image(&image, rewrites).map(|()| image) }));
        match tokio::time::timeout(SNAPSHOT_AWAITED, self.saved()).await.ok()?? {
            Err(error) if ebbtide_persist::is_full(&error) => {
                tracing::warn!(event = "no_room_for_a_snapshot");
                None
            }
            saved => Some(Builder(saved)),
        }
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.saved().await;
        let image = self.image();
        Builder(self.log.save_image(&image, self.rewrites).map(|()| image))
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        image: Image,
    ) -> io::Result<()> {
        let image = Image { meta: meta.clone(), ..image };
        let ledger = image.ledger().map_err(io::Error::other)?;
        // An older one must not land on top of it.
        self.saved().await;
        self.log.save_image(&image, self.rewrites)?;
        self.publish(ledger, &image);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.log.image().map(Snapshot::from))
    }
}

/// A snapshot that has been saved already, since Raft takes any failure of a builder for fatal.
pub struct Builder(io::Result<Image>);

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.0.as_ref().map(|image| image.clone().into()).map_err(copy_of)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Install(Vote, Image),
    Transfer(TransferLeaderRequest<Types>),
    /// For a controller whose log has parted from the leader's.
    Replace(Box<Whole>),
}

impl Message {
    /// Whether it may hold a whole ledger.
    pub fn is_large(&self) -> bool {
        let is_large = |entry: &Entry| {
            matches!(&entry.payload, EntryPayload::Normal(it)
                if matches!(it.command, Command::TakeIn(_) | Command::MergeRights(..)))
        };
        match self {
            Self::Append(append) => append.entries.iter().any(is_large),
            Self::Install(..) | Self::Replace(_) => true,
            Self::Vote(_) | Self::PreVote(_) | Self::Transfer(_) => false,
        }
    }
}

/// An [`AppendResult`] in a form that can travel.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::UpTo(last),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

pub async fn receive(
    raft: &Raft,
    message: Message,
    offer: impl FnOnce(Box<Whole>),
) -> Result<Bytes> {
    fn reply(
        result: Result<impl wire::Message<super::Messages>, impl fmt::Display>,
    ) -> Result<Bytes> {
        result.map(|reply| wire::encode(&reply)).map_err(Error::unavailable)
    }
    match message {
        Message::Append(request) => reply(raft.append_entries(request).await.map(Appended::from)),
        Message::Vote(request) => reply(raft.vote(request).await),
        Message::PreVote(request) => reply(raft.pre_vote(request).await),
        Message::Transfer(request) => reply(raft.handle_transfer_leader(request).await),
        Message::Install(vote, image) => {
            reply(raft.install_full_snapshot(vote, image.into()).await)
        }
        Message::Replace(whole) => {
            offer(whole);
            Ok(wire::encode(&()))
        }
    }
}

struct Links(Arc<dyn Environment>, Log);

struct Link {
    environment: Arc<dyn Environment>,
    log: Log,
    id: NodeId,
    address: String,
}

impl RaftNetworkFactory<Types> for Links {
    type Network = Link;

    async fn new_client(&mut self, id: NodeId, node: &BasicNode) -> Link {
        Link { environment: self.0.clone(), log: self.1.clone(), id, address: node.addr.clone() }
    }
}

impl Link {
    async fn send<T: DeserializeOwned>(
        &self,
        message: Message,
        option: RPCOption,
    ) -> Result<T, Unreachable<Types>> {
        let patience = option.hard_ttl().max(RAFT_REPLY_PATIENCE);
        let reply =
            self.environment.call(&self.address, Request::Raft(self.id, message), patience).await;
        if reply.as_ref().is_err_and(|error| *error == parted())
            && let Some(whole) = self.log.whole()
        {
            let request = Request::Raft(self.id, Message::Replace(whole.into()));
            _ = self.environment.request(&self.address, request, SNAPSHOT_PATIENCE).await;
        }
        reply.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(self.send::<Appended>(Message::Append(request), option).await?.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::Vote(request), option).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::PreVote(request), option).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::Transfer(request), option).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        _cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Ok(self.send(Message::Install(vote, snapshot.snapshot), option).await?)
    }
}
