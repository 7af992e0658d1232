//! A node's Raft log, vote and snapshot, kept in redb and mirrored in memory.

use super::ledger::NodeId;
use super::raft::{Entry, Image, LogId, Types, Vote};
use crate::wire;
use ebbtide_store::blocking;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use redb::{Database, ReadableTable, StorageBackend, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard};

/// Entries by index, and the two keys below.
const RECORDS: TableDefinition<u64, &[u8]> = TableDefinition::new("records");
const HEAD: u64 = u64::MAX;
const IMAGE: u64 = u64::MAX - 1;

type Records<'a> = Table<'a, u64, &'static [u8]>;

#[derive(Clone)]
pub struct Log {
    database: Arc<Database>,
    memory: Arc<Mutex<Memory>>,
    /// Whether it was made just now, so that its node can have promised nothing.
    pub(crate) is_new: bool,
}

struct Memory {
    head: Head,
    entries: BTreeMap<u64, Entry>,
    image: Option<Image>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Head {
    id: NodeId,
    vote: Option<Vote>,
    purged: Option<LogId>,
}

impl Log {
    /// Reads and checks all of it. An empty log takes `new_id`. Damage is `InvalidData`.
    pub fn open(backend: impl StorageBackend, new_id: NodeId) -> io::Result<Self> {
        let open = AssertUnwindSafe(|| Self::load(backend, new_id));
        catch_unwind(open).unwrap_or_else(|_| Err(damaged("it cannot be parsed")))
    }

    fn load(backend: impl StorageBackend, new_id: NodeId) -> io::Result<Self> {
        let mut builder = Database::builder();
        // Without this, and without two-phase commits, redb hides damage to the newest entry.
        builder.set_check_integrity_on_open(true).set_cache_size(16 << 20);
        let database = builder.create_with_backend(backend).map_err(from_redb)?;
        let head = Head { id: new_id, vote: None, purged: None };
        let mut memory = Memory { head, entries: BTreeMap::new(), image: None };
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
        Ok(Self { database: Arc::new(database), memory: Arc::new(Mutex::new(memory)), is_new })
    }

    pub(crate) fn id(&self) -> NodeId {
        self.memory().head.id
    }

    pub(crate) fn vote(&self) -> Option<Vote> {
        self.memory().head.vote
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        let memory = self.memory();
        let last_entry = memory.entries.values().next_back().map(|entry| entry.log_id);
        last_entry.or(memory.head.purged)
    }

    pub(super) fn image(&self) -> Option<Image> {
        self.memory().image.clone()
    }

    pub(super) fn save_image(&self, image: Image) -> io::Result<()> {
        commit(&self.database, |records| {
            // A snapshot that was built slowly must not replace one that was installed meanwhile.
            let mut memory = self.memory();
            let stale = memory.image.as_ref().is_some_and(|old| old.applied() > image.applied());
            if stale { Ok(()) } else { insert(records, IMAGE, memory.image.insert(image)) }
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
        Ok(LogState { last_purged_log_id: self.memory().head.purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let head = Head { vote: Some(*vote), ..self.memory().head };
        commit(&self.database, |records| insert(records, HEAD, &head))?;
        self.memory().head = head;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().map(|e| (e.log_id.index, e)).collect();
        commit(&self.database, |records| {
            entries.iter().try_for_each(|(index, entry)| insert(records, *index, entry))
        })?;
        self.memory().entries.extend(entries);
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let first = last.map_or(0, |last| last.index + 1);
        commit(&self.database, |records| Ok(records.retain_in(first..IMAGE, |_, _| false)?))?;
        self.memory().entries.split_off(&first);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let head = Head { purged: Some(last), ..self.memory().head };
        commit(&self.database, |records| {
            records.retain_in(..=last.index, |_, _| false)?;
            insert(records, HEAD, &head)
        })?;
        let mut memory = self.memory();
        memory.entries = memory.entries.split_off(&(last.index + 1));
        memory.head = head;
        Ok(())
    }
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

fn insert(records: &mut Records, key: u64, value: &impl Serialize) -> Result<(), redb::Error> {
    records.insert(key, &wire::seal(value)[..])?;
    Ok(())
}

fn unseal<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    wire::unseal(record).map_err(damaged)
}

fn from_redb(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Io(error) if error.kind() != io::ErrorKind::UnexpectedEof => error,
        error @ redb::Error::PreviousIo => io::Error::other(error.to_string()),
        error => damaged(error),
    }
}

fn damaged(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the controller's log is damaged: {why}"))
}
