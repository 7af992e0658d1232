//! A node's Raft log, vote and snapshot, kept in redb and mirrored in memory.
//!
//! An append returns before its entries are synced, and Raft is told once they are. Every other write
//! syncs them first, so the disk gets all in Raft's order.

use super::ledger::{Ledger, Life, NodeId};
use super::raft::{Entry, Image, LogId, Membership, Proposal, Types, Vote, placed};
use ebbtide_persist::{Verdict, unknown};
use ebbtide_protocol::stored::{self, Stored, unseal};
use ebbtide_protocol::timeouts::{LOG_PATIENCE, SNAPSHOT_AWAITED, WRITES_REMEMBERED};
use ebbtide_store::blocking;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{BasicNode, EntryPayload};
use redb::{Database, ReadableTable, StorageBackend, Table, TableDefinition};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::io;
use std::ops::{RangeBounds, RangeInclusive};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Entries by index, and the two keys below.
const RECORDS: TableDefinition<u64, &[u8]> = TableDefinition::new("records");
const HEAD: u64 = u64::MAX;
const IMAGE: u64 = u64::MAX - 1;

/// The median of so many is not moved by a disk that hesitates.
const WRITES_TIMED: usize = 9;

type Records<'a> = Table<'a, u64, &'static [u8]>;

/// Drawn when a ledger is founded.
pub type LedgerId = u64;
/// That of every ledger which was founded before they had ids.
pub const RELEASED_LEDGER: LedgerId = 0;

/// Where a log is kept.
pub trait LogFile: Clone + Send + Sync + 'static {
    /// Makes an empty file if there is none.
    fn open(&self) -> io::Result<impl StorageBackend>;
    fn put_aside(&self) -> io::Result<()>;
}

/// Fails once the log may have passed to another node.
type Fence = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

type Reopen = Arc<dyn Fn(&Fence) -> io::Result<Database> + Send + Sync>;

#[derive(Clone)]
pub struct Log {
    /// One that has failed a write takes no other, until it is opened again.
    database: Arc<Mutex<Option<Database>>>,
    reopen: Reopen,
    fence: Fence,
    memory: Arc<Mutex<Memory>>,
    /// Held while the head is changed, or a snapshot is saved.
    heading: Arc<Mutex<()>>,
    /// Held while appended entries are written.
    flushing: Arc<Mutex<()>>,
    /// Whether it was made just now, so that its node can have promised nothing.
    pub(crate) is_new: bool,
    /// Whether its node has just been stopped by a failure, which may well come again.
    pub has_failed: bool,
}

struct Memory {
    head: Head,
    entries: BTreeMap<u64, Entry>,
    image: Option<Image>,
    /// The last of the entries that have left the memory, while the disk may still have them.
    dropped: Option<LogId>,
    /// How often it has been rewritten since it was opened.
    rewrites: u64,
    /// The last of the entries, which the disk may lack.
    unsynced: Vec<Entry>,
    /// Those who wait to hear that it has them.
    appenders: Vec<IOFlushed<Types>>,
    /// When each of the latest syncs began, how long it took, and how many appends shared it.
    writes: VecDeque<(Instant, Duration, usize)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    id: NodeId,
    vote: Option<Vote>,
    purged: Option<LogId>,
    ledger: Option<LedgerId>,
    /// Where the node was when it had this id.
    address: Option<String>,
    /// Its node's, with the format of the version that it was lived under.
    life: Option<(u32, Life)>,
}

/// All that a leader's log holds, with the vote under which it held that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whole {
    pub vote: Vote,
    purged: Option<LogId>,
    image: Option<Image>,
    entries: BTreeMap<u64, Entry>,
}

impl Memory {
    fn is_synced(&self) -> bool {
        self.unsynced.is_empty() && self.appenders.is_empty()
    }

    fn purged(&self) -> Option<LogId> {
        self.head.purged.max(self.dropped)
    }

    /// Every list of voters, the latest first.
    fn groups(&self) -> impl Iterator<Item = &Membership> {
        let logged = self.entries.values().rev().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(group) => Some(group),
            _ => None,
        });
        logged.chain(self.image.as_ref().map(Image::membership))
    }
}

impl Head {
    fn new(id: NodeId) -> Self {
        Self { id, vote: None, purged: None, ledger: None, address: None, life: None }
    }
}

impl Log {
    /// A log that is shown to be damaged is put aside, and an empty one takes `new_id`. Any other
    /// error leaves the file as it is. The caller has been trying for as long as it has `waited`.
    pub fn open(file: &impl LogFile, new_id: NodeId, waited: Duration) -> io::Result<Self> {
        let error = match Self::check_and_load(file, new_id) {
            Ok(log) => return Ok(log),
            Err(error) if Verdict::of(&error) == Verdict::Wait && waited >= LOG_PATIENCE => {
                // Redb does not tell a failed read from a failed write. A locked file is in use.
                let is_locked = error.kind() == io::ErrorKind::WouldBlock;
                if is_locked { error } else { read_through(&file.open()?).err().unwrap_or(error) }
            }
            Err(error) => error,
        };
        if Verdict::of(&error) != Verdict::Damaged {
            return Err(error);
        }
        tracing::error!(event = "raft_log_put_aside", reason = %error);
        file.put_aside()?;
        Self::check_and_load(file, new_id)
    }

    fn check_and_load(file: &impl LogFile, new_id: NodeId) -> io::Result<Self> {
        let open = AssertUnwindSafe(|| Self::load(file.clone(), new_id));
        catch_unwind(open).unwrap_or_else(|_| Err(damaged("it cannot be parsed")))
    }

    fn load(file: impl LogFile, new_id: NodeId) -> io::Result<Self> {
        let database = database(file.open()?)?;
        let reopen = Arc::new(move |fence: &Fence| {
            // In this order, since the file may be a successor's by now.
            let backend = file.open()?;
            fence()?;
            self::database(backend)
        });
        let head = Head::new(new_id);
        let mut memory = Memory {
            head,
            entries: BTreeMap::new(),
            image: None,
            dropped: None,
            rewrites: 0,
            unsynced: Vec::new(),
            appenders: Vec::new(),
            writes: VecDeque::new(),
        };
        let mut is_new = true;
        commit(&database, |records| {
            for record in records.iter()? {
                let (key, value) = record?;
                match (key.value(), value.value()) {
                    (HEAD, value) => (memory.head, is_new) = (unseal(value)?, false),
                    (IMAGE, value) => memory.image = Some(unseal(value)?),
                    (index, value) => _ = memory.entries.insert(index, unseal(value)?),
                }
            }
            insert(records, HEAD, &memory.head)
        })?;
        let (database, memory) = (Arc::new(Some(database).into()), Arc::new(memory.into()));
        Ok(Self {
            database,
            reopen,
            fence: Arc::new(|| Ok(())),
            memory,
            heading: Arc::default(),
            flushing: Arc::default(),
            is_new,
            has_failed: false,
        })
    }

    /// No write is begun, or counts as done, unless `fence` shows the log to be still this node's.
    pub fn fenced(self, fence: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self { fence: Arc::new(fence), ..self }
    }

    fn commit(
        &self,
        change: impl FnOnce(&mut Records) -> Result<(), redb::Error>,
    ) -> io::Result<()> {
        self.flush()?;
        self.transact(change)
    }

    /// Syncs all that has been appended, in one write. What fails stays in line, so that no later
    /// entry can leave a gap on the disk.
    fn flush(&self) -> io::Result<()> {
        if self.memory().is_synced() {
            return Ok(());
        }
        blocking(|| {
            let _turn = self.flushing.lock().unwrap();
            let (entries, appenders) = {
                let mut memory = self.memory();
                (memory.unsynced.clone(), std::mem::take(&mut memory.appenders))
            };
            if entries.is_empty() && appenders.is_empty() {
                return Ok(());
            }
            let began = Instant::now();
            let done = self.transact(|records| {
                entries.iter().try_for_each(|entry| insert(records, entry.log_id.index, entry))
            });
            if done.is_ok() {
                let mut memory = self.memory();
                memory.unsynced.drain(..entries.len());
                memory.writes.truncate(WRITES_TIMED - 1);
                memory.writes.push_front((began, began.elapsed(), appenders.len()));
            }
            for appender in appenders {
                appender.io_completed(done.as_ref().copied().map_err(copy_of));
            }
            done
        })
    }

    fn transact(
        &self,
        change: impl FnOnce(&mut Records) -> Result<(), redb::Error>,
    ) -> io::Result<()> {
        blocking(|| {
            (self.fence)()?;
            let mut slot = self.database.lock().unwrap();
            let database = slot.as_ref().ok_or_else(|| from_redb(redb::Error::DatabaseClosed))?;
            let done = commit(database, change);
            if done.as_ref().is_err_and(ebbtide_persist::is_full) {
                *slot = None;
                *slot = Some((self.reopen)(&self.fence)?);
            }
            done?;
            (self.fence)()
        })
    }

    /// The ledger whose entries it holds, if it holds any.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.last().map(|_| self.bond().unwrap_or(RELEASED_LEDGER))
    }

    /// The ledger that it was last bound to.
    pub fn bond(&self) -> Option<LedgerId> {
        self.memory().head.ledger
    }

    /// Says whose entries it is about to get. Once it has any, that is settled.
    pub fn bind(&self, ledger: LedgerId) -> io::Result<()> {
        if self.last().is_some() || self.bond() == Some(ledger) {
            return Ok(());
        }
        self.change_head(|head| head.ledger = Some(ledger), |_| Ok(()))
    }

    pub fn life(&self) -> Option<(u32, Life)> {
        self.memory().head.life
    }

    pub fn set_life(&self, life: (u32, Life)) -> io::Result<()> {
        if self.life() == Some(life) {
            return Ok(());
        }
        self.change_head(|head| head.life = Some(life), |_| Ok(()))
    }

    /// Where the other controllers call this one. Older logs say so only in their list of voters.
    pub fn address(&self) -> Option<String> {
        let memory = self.memory();
        let listed =
            || memory.groups().find_map(|g| Some(g.get_node(&memory.head.id)?.addr.clone()));
        memory.head.address.clone().or_else(listed)
    }

    /// The latest, with their addresses: two groups during a change.
    pub fn voters(&self) -> Vec<BTreeMap<NodeId, String>> {
        let memory = self.memory();
        let Some(group) = memory.groups().next() else { return Vec::new() };
        let placed = |id: &NodeId| Some((*id, group.get_node(id)?.addr.clone()));
        group.get_joint_config().iter().map(|ids| ids.iter().filter_map(placed).collect()).collect()
    }

    pub fn set_address(&self, address: &str) -> io::Result<()> {
        if self.memory().head.address.as_deref() == Some(address) {
            return Ok(());
        }
        self.change_head(|head| head.address = Some(address.into()), |_| Ok(()))
    }

    /// Makes its entries those of another ledger, which no node of the old one takes for its own,
    /// and gives some voters new `places`. No controller may be running on it.
    pub fn fork(
        &self,
        ledger: LedgerId,
        address: &str,
        places: &BTreeMap<NodeId, String>,
    ) -> io::Result<()> {
        let (mut entries, image) = {
            let memory = self.memory();
            (memory.entries.clone(), memory.image.clone().map(|image| image.placed(places)))
        };
        for entry in entries.values_mut() {
            if let EntryPayload::Membership(group) = &mut entry.payload {
                *group = placed(group, places);
            }
        }
        let fork =
            |head: &mut Head| (head.ledger, head.address) = (Some(ledger), Some(address.into()));
        self.rewrite(fork, entries, image)
    }

    /// The entry with which the group began to shrink to its present size, unless a snapshot has it.
    pub fn shrunk_at(&self) -> Option<u64> {
        let memory = self.memory();
        let changes =
            memory.entries.iter().rev().filter_map(|(&index, entry)| match &entry.payload {
                EntryPayload::Membership(group) => Some((index, group.get_joint_config())),
                _ => None,
            });
        let size = memory.groups().next()?.get_joint_config().last()?.len();
        let mut since =
            changes.take_while(|(_, all)| all.last().is_some_and(|new| new.len() == size));
        let (index, _) = since.find(|(_, all)| all[0].len() > size)?;
        let applied = memory.image.as_ref().and_then(Image::applied);
        applied.is_none_or(|applied| applied.index < index).then_some(index)
    }

    /// Forgets this entry and all later ones, as an old disk has. No controller may be running on it.
    pub fn rewind(&self, first: u64) -> io::Result<()> {
        let (mut entries, image) = {
            let memory = self.memory();
            (memory.entries.clone(), memory.image.clone())
        };
        entries.split_off(&first);
        self.rewrite(|_| {}, entries, image)
    }

    /// Adds an entry in a new term, by which its node is the only voter.
    pub(super) fn shrink(&self, vote: Vote, address: &str) -> io::Result<()> {
        let (id, index) = (self.id(), self.last().map_or(0, |last| last.index + 1));
        let group = Membership::from(BTreeMap::from([(id, BasicNode::new(address))]));
        let (mut entries, image) = {
            let memory = self.memory();
            (memory.entries.clone(), memory.image.clone())
        };
        let log_id = LogId::new(vote.leader_id, index);
        entries.insert(index, Entry { log_id, payload: EntryPayload::Membership(group) });
        self.rewrite(|head| head.vote = Some(vote), entries, image)
    }

    /// Empties the log, for a node that is to be a new one. No controller may be running on it.
    pub fn renew(&self, id: NodeId, address: &str) -> io::Result<()> {
        let renew = |head: &mut Head| {
            (head.id, head.vote, head.purged) = (id, None, None);
            head.address = Some(address.into());
        };
        self.rewrite(renew, BTreeMap::new(), None)
    }

    /// Empties the log, for a voter that is to keep its id. It keeps its vote too, and so starts
    /// with all the care that an old disk needs. No controller may be running on it.
    pub fn forget(&self, address: &str) -> io::Result<()> {
        let forget = |head: &mut Head| (head.purged, head.address) = (None, Some(address.into()));
        self.rewrite(forget, BTreeMap::new(), None)
    }

    pub(super) fn whole(&self) -> Option<Whole> {
        let memory @ Memory { head, entries, image, .. } = &*self.memory();
        let (image, entries) = (image.clone(), entries.clone());
        Some(Whole { vote: head.vote?, purged: memory.purged(), image, entries })
    }

    /// Makes it a copy of a leader's, all at once. No controller may be running on it.
    pub(super) fn replace(&self, Whole { vote, purged, image, entries }: Whole) -> io::Result<()> {
        self.rewrite(|head| (head.vote, head.purged) = (Some(vote), purged), entries, image)
    }

    fn rewrite(
        &self,
        change: impl FnOnce(&mut Head),
        entries: BTreeMap<u64, Entry>,
        image: Option<Image>,
    ) -> io::Result<()> {
        let copy = |records: &mut Records| {
            records.retain(|_, _| false)?;
            image.iter().try_for_each(|image| insert(records, IMAGE, image))?;
            entries.iter().try_for_each(|(&index, entry)| insert(records, index, entry))
        };
        self.memory().rewrites += 1;
        self.change_head(change, copy)?;
        let mut memory = self.memory();
        (memory.entries, memory.image) = (entries, image);
        Ok(())
    }

    /// Whether this log's history is known not to include that entry.
    pub fn lacks(&self, entry: LogId) -> bool {
        let last = self.last();
        let memory = self.memory();
        match memory.entries.get(&entry.index) {
            Some(ours) => ours.log_id != entry,
            None if last.is_none_or(|last| last.index < entry.index) => true,
            None => memory.image.as_ref().is_some_and(|image| image.lacks(entry)),
        }
    }

    /// Those of these entries, by index, unless some have been purged.
    pub(super) fn proposals(&self, indices: RangeInclusive<u64>) -> Option<Vec<(u64, Proposal)>> {
        let (memory, mut proposals) = (self.memory(), Vec::new());
        for index in indices {
            if let EntryPayload::Normal(proposal) = &memory.entries.get(&index)?.payload {
                proposals.push((index, proposal.clone()));
            }
        }
        Some(proposals)
    }

    /// The ledger with all these entries, though the last may be yet to be committed.
    pub fn replay(&self) -> ebbtide_protocol::Result<Ledger> {
        let (image, entries) = {
            let memory = self.memory();
            (memory.image.clone(), memory.entries.clone())
        };
        let mut ledger = image.as_ref().map_or(Ok(Ledger::default()), Image::ledger)?;
        let first = image.and_then(|image| image.applied()).map_or(0, |last| last.index + 1);
        for (index, entry) in entries.into_iter().filter(|(index, _)| *index >= first) {
            if let EntryPayload::Normal(proposal) = entry.payload {
                _ = proposal.apply(index, &mut ledger);
            }
        }
        Ok(ledger)
    }

    /// Makes both changes, or neither.
    fn change_head(
        &self,
        change: impl FnOnce(&mut Head),
        also: impl FnOnce(&mut Records) -> Result<(), redb::Error>,
    ) -> io::Result<()> {
        blocking(|| {
            let _turn = self.heading.lock().unwrap();
            let (mut head, dropped) = {
                let memory = self.memory();
                (Head { purged: memory.purged(), ..memory.head.clone() }, memory.dropped)
            };
            change(&mut head);
            self.commit(|records| {
                dropped.map_or(Ok(()), |last| records.retain_in(..=last.index, |_, _| false))?;
                also(records)?;
                insert(records, HEAD, &head)
            })?;
            let mut memory = self.memory();
            memory.head = head;
            memory.dropped.take_if(|last| Some(*last) == dropped);
            Ok(())
        })
    }

    pub fn id(&self) -> NodeId {
        self.memory().head.id
    }

    pub fn vote(&self) -> Option<Vote> {
        self.memory().head.vote
    }

    pub fn last(&self) -> Option<LogId> {
        let memory = self.memory();
        let last_entry = memory.entries.values().next_back().map(|entry| entry.log_id);
        last_entry.or(memory.purged())
    }

    /// How long an append has taken of late, if there have been enough to tell.
    pub(super) fn write_time(&self) -> Option<Duration> {
        let writes = self.memory().writes.clone();
        let recent = writes.into_iter().filter(|(at, ..)| at.elapsed() < WRITES_REMEMBERED);
        // A slow disk makes few syncs, so each append counts, up to half of those that are timed.
        let appends = recent.flat_map(|(_, took, n)| vec![took; n.min(WRITES_TIMED / 2)]);
        let mut times = Vec::from_iter(appends.take(WRITES_TIMED));
        times.sort();
        // Those that a quiet log lacks count as quick, or one sync could be the median.
        times.into_iter().nth_back(WRITES_TIMED / 2)
    }

    pub(super) fn image(&self) -> Option<Image> {
        self.memory().image.clone()
    }

    pub(super) fn rewrites(&self) -> u64 {
        self.memory().rewrites
    }

    /// Nobody sees it before the disk has it. Raft stops without waiting for this, so it is refused
    /// unless it is of the log as that has been since so many `rewrites`.
    pub(super) fn save_image(&self, image: &Image, rewrites: u64) -> io::Result<()> {
        blocking(|| {
            let _turn = self.heading.lock().unwrap();
            if self.rewrites() != rewrites {
                return Err(io::Error::other("the log has been replaced"));
            }
            self.commit(|records| insert(records, IMAGE, image))?;
            self.memory().image = Some(image.clone());
            Ok(())
        })
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap()
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.memory().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.last();
        Ok(LogState { last_purged_log_id: self.memory().purged(), last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.change_head(|head| head.vote = Some(*vote), |_| Ok(()))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let (entries, mut memory) = (Vec::from_iter(entries), self.memory());
        memory.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        memory.unsynced.extend(entries);
        memory.appenders.push(callback);
        // Otherwise a flush is about to take them.
        if memory.appenders.len() == 1 {
            let log = self.clone();
            tokio::spawn(async move { log.flush() });
        }
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let first = last.map_or(0, |last| last.index + 1);
        self.commit(|records| Ok(records.retain_in(first..IMAGE, |_, _| false)?))?;
        self.memory().entries.split_off(&first);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let is_own = {
            let mut memory = self.memory();
            let is_own = memory.entries.get(&last.index).is_some_and(|it| it.log_id == last);
            memory.entries = memory.entries.split_off(&(last.index + 1));
            memory.dropped = Some(last);
            is_own
        };
        let log = self.clone();
        let write = move || log.change_head(|_| {}, |_| Ok(()));
        if !is_own {
            // A leader's snapshot has overtaken the log, and the next append would leave a gap.
            return write();
        }
        // The disk is as good with those entries, so Raft need not wait for one that hangs.
        match timeout(SNAPSHOT_AWAITED, tokio::spawn(async move { write() })).await {
            Ok(done) => done.map_err(io::Error::other)?,
            Err(_) => Ok(()),
        }
    }
}

fn database(backend: impl StorageBackend) -> io::Result<Database> {
    let mut builder = Database::builder();
    // Without this, and without two-phase commits, redb hides damage to the newest entry.
    builder.set_check_integrity_on_open(true).set_cache_size(16 << 20);
    builder.create_with_backend(backend).map_err(from_redb)
}

fn commit(
    database: &Database,
    change: impl FnOnce(&mut Records) -> Result<(), redb::Error>,
) -> io::Result<()> {
    let transact = || -> Result<(), redb::Error> {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(true);
        change(&mut transaction.open_table(RECORDS)?)?;
        Ok(transaction.commit()?)
    };
    blocking(transact).map_err(from_redb)
}

fn insert(
    records: &mut Records,
    key: u64,
    value: &impl Stored<super::Roots>,
) -> Result<(), redb::Error> {
    records.insert(key, &stored::seal(value)[..])?;
    Ok(())
}

pub(super) fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

fn read_through(file: &impl StorageBackend) -> io::Result<()> {
    let (len, mut block) = (file.len().map_err(from_backend)?, vec![0; 1 << 16]);
    (0..len).step_by(block.len()).try_for_each(|offset| {
        let part = (len - offset).min(block.len() as u64) as usize;
        ebbtide_persist::read(|| file.read(offset, &mut block[..part]).map_err(from_backend))
    })
}

fn from_backend(error: redb::BackendError) -> io::Error {
    from_redb(redb::StorageError::from(error))
}

/// Gives each error the kind by which a [`Verdict`] sorts it.
fn from_redb(error: impl Into<redb::Error>) -> io::Error {
    use redb::Error::*;
    match error.into() {
        Io(error) => error,
        DatabaseAlreadyOpen | LockProtocolMismatch | WouldBlock => {
            io::Error::new(io::ErrorKind::WouldBlock, "the controller's log is locked")
        }
        error @ (PreviousIo | DatabaseClosed | Backend(_)) => io::Error::other(error.to_string()),
        // The disk's format has been checked, so an odd version here is a flipped bit.
        error @ (Corrupted(_) | UpgradeRequired(_)) => damaged(error),
        error => unknown(format!("the controller's log cannot be used: {error}")),
    }
}

fn damaged(why: impl std::fmt::Display) -> io::Error {
    ebbtide_persist::damaged(format!("the controller's log is damaged: {why}"))
}

#[cfg(test)]
pub(crate) mod tests;
