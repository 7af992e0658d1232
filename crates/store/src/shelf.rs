//! One node's chunks.

use crate::{ChunkId, Disk, Error, Group, Hash, Result, Sealed, Sections, blocking};
use ebbtide_persist::{Verdict, is_full};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout};

/// Left free, so that a full store does not stop the node's other, small writes.
pub const RESERVE_BYTES: u64 = 16 << 20;
const READS_OF_A_WRONG_CHUNK: usize = 2;
/// Begins the name of a file that is still being written.
const STAGING_PREFIX: &str = ".tmp";
/// A chunk that cannot be read is waited for this long, and then counts as missing.
const UNREADABLE_PATIENCE: Duration = Duration::from_secs(10);
/// Each request that is at the disk holds a thread, and for good if the disk hangs.
const REQUESTS_AT_THE_DISK: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Put(ChunkId, Sealed),
    /// The same, for a second copy that only a drained node can take.
    PutSpare(ChunkId, Sealed),
    Get(ChunkId),
    /// Checks the whole chunk, and sends only these sections.
    Excerpt(ChunkId, Sections),
    /// Reads the chunk, but does not send it.
    Check(ChunkId),
    /// The same, for one who would delete its own copy. A node that is leaving or drained refuses.
    Confirm(ChunkId),
    /// Reads these chunks, and lists those that are whole and that it would take now.
    Prove(Vec<ChunkId>),
    List(Vec<Group>),
    /// The same, for one who would count them as copies. A node that is leaving refuses.
    Vouch(Vec<Group>),
    /// Looks in every group for the first chunk with this name.
    Find(Hash),
    /// Lists the pieces of all its logs.
    Logs,
    /// Gives the bytes that its disk has free, and in use.
    Room,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Whole,
    Chunk(ChunkId, Sealed),
    Listing(Vec<ChunkId>),
    Missing,
    Room { free: u64, used: u64 },
}

pub struct Shelf {
    disk: Arc<dyn Disk>,
    /// Names the disk in messages.
    place: String,
    /// Chunks that were found damaged, for repair to fetch again.
    damaged: Mutex<BTreeSet<ChunkId>>,
    /// Those whose last read went wrong. Others are not told that the shelf has these.
    flawed: Mutex<BTreeMap<ChunkId, Flaw>>,
    /// Those that it may be about to trim, and that nobody may count on.
    disowned: Mutex<BTreeSet<ChunkId>>,
    /// Whether it refuses new chunks, as when it is drained.
    is_closed: AtomicBool,
    /// Whether its node has been told to stop, and whether it has since begun to hand its chunks over.
    is_leaving: AtomicBool,
    is_shut: AtomicBool,
    /// They take their turns apart, since a disk that takes no writes may still be read.
    writers: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    /// Tells whatever else could spare some of the disk that it is needed.
    pub lacks_room: Notify,
    pub tally: Tally,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    UnreadableSince(Instant),
    WrongChecksum,
}

/// What a shelf has done since it was opened.
#[derive(Default)]
pub struct Tally {
    pub written_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
    pub damaged_chunks: AtomicU64,
}

impl Shelf {
    pub fn new(disk: Arc<dyn Disk>, place: String) -> Self {
        let (damaged, flawed, disowned, is_closed, is_leaving, is_shut, tally) = Default::default();
        let [writers, readers] = [(); 2].map(|()| Arc::new(Semaphore::new(REQUESTS_AT_THE_DISK)));
        Self {
            disk,
            place,
            damaged,
            flawed,
            disowned,
            is_closed,
            is_leaving,
            is_shut,
            writers,
            readers,
            lacks_room: Notify::new(),
            tally,
        }
    }

    /// Has a request wait for its turn with no thread, and then be answered by `serve`.
    pub async fn in_turn(
        self: &Arc<Self>,
        request: Request,
        serve: fn(&Self, Request) -> Result<Reply>,
        patience: Duration,
    ) -> Result<Reply> {
        let writes = matches!(request, Request::Put(..) | Request::PutSpare(..));
        let turns = if writes { &self.writers } else { &self.readers };
        let answer = async {
            let (shelf, turn) = (self.clone(), turns.clone().acquire_owned().await);
            let task = tokio::spawn(async move { (serve(&shelf, request), turn).0 });
            task.await.map_err(|ended| Error::Unavailable(ended.to_string()))?
        };
        let hung = |_| Error::Failing(format!("{}: the disk does not answer", self.place));
        timeout(patience, answer).await.map_err(hung)?
    }

    /// What another node sends may have been damaged on its way.
    pub fn serve_peer(&self, request: Request) -> Result<Reply> {
        if let Request::Put(id, sealed) | Request::PutSpare(id, sealed) = &request {
            blocking(|| id.verify(sealed)).ok_or_else(Error::arrived_damaged)?;
        }
        self.serve(request)
    }

    pub fn serve(&self, request: Request) -> Result<Reply> {
        let found = |id, sealed: Option<Sealed>| sealed.map(|sealed| Reply::Chunk(id, sealed));
        let reply = match request {
            Request::Put(id, sealed) => Some(self.take(id, &sealed, || self.check_keeps(id))?),
            Request::PutSpare(id, sealed) => Some(self.take(id, &sealed, || self.check_stays())?),
            Request::Get(id) => found(id, self.get(id)?),
            Request::Excerpt(id, sections) => self.get(id)?.map(|whole| {
                let (id, sealed) = id.excerpt(&whole, sections);
                Reply::Chunk(id, sealed)
            }),
            Request::Check(id) => self.get(id)?.map(|_| Reply::Whole),
            Request::Confirm(_) | Request::Vouch(_) if self.is_leaving.load(SeqCst) => {
                return Err(self.leaving());
            }
            Request::Confirm(id) => {
                self.check_keeps(id)?;
                self.get(id)?.map(|_| Reply::Whole)
            }
            Request::Prove(chunks) => {
                let mut whole = Vec::new();
                for id in chunks {
                    whole.extend(self.get(id)?.map(|_| id));
                    self.check_keeps(id)?;
                }
                (!whole.is_empty()).then_some(Reply::Listing(whole))
            }
            Request::List(groups) => Some(Reply::Listing(self.sound_chunks(groups)?)),
            Request::Vouch(groups) => {
                // First, or a chunk could be listed, and then trimmed before it is found here.
                let disowned = self.disowned.lock().unwrap().clone();
                let mut chunks = self.sound_chunks(groups)?;
                chunks.retain(|id| !disowned.contains(id));
                Some(Reply::Listing(chunks))
            }
            Request::Logs => {
                let logs = self.groups()?.into_iter().filter(|group| group.is_log());
                Some(self.serve(Request::List(logs.collect()))?)
            }
            Request::Room => {
                let free = self.with_disk(|disk| disk.free_bytes())?;
                Some(Reply::Room { free, used: self.with_disk(|disk| disk.used_bytes())? })
            }
            Request::Find(name) => {
                let ids = self.groups()?.into_iter().map(|group| ChunkId::label(group, name));
                ids.rev().find_map(|id| found(id, self.get(id).ok()?))
            }
        };
        Ok(reply.unwrap_or(Reply::Missing))
    }

    fn sound_chunks(&self, groups: Vec<Group>) -> Result<Vec<ChunkId>> {
        let chunks = groups.into_iter().map(|group| self.chunks(group));
        let mut chunks = chunks.collect::<Result<Vec<_>>>()?.concat();
        let flawed = self.flawed.lock().unwrap();
        chunks.retain(|id| !flawed.contains_key(id));
        Ok(chunks)
    }

    /// Keeps a label here, wherever its usual holders are.
    pub fn label(&self, blob: crate::Blob, name: Hash) -> Result<()> {
        let (id, payload) = (blob.label(name), blob.as_label());
        let hash = Hash::of(&payload);
        self.put(id, &id.seal(payload, hash))
    }

    /// Whether it would refuse even the smallest chunk.
    pub fn is_full(&self) -> bool {
        self.with_disk(|disk| disk.free_bytes()).is_ok_and(|free| free < RESERVE_BYTES)
    }

    /// Once it is closed, a listing shows all that a writer can count on. Tells whether that changed.
    pub(crate) fn set_closed(&self, is_closed: bool) -> bool {
        self.is_closed.swap(is_closed, SeqCst) != is_closed
    }

    /// For a drain that has ended, since upkeep may be resting. Tells whether it was closed.
    pub fn reopen(&self) -> bool {
        self.set_closed(false)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// From now on no other node counts on its copies.
    pub fn give_notice(&self) {
        self.is_leaving.store(true, SeqCst);
    }

    pub(crate) fn shut(&self) {
        self.give_notice();
        self.is_shut.store(true, SeqCst);
    }

    pub(crate) fn is_shut(&self) -> bool {
        self.is_shut.load(SeqCst)
    }

    fn leaving(&self) -> Error {
        Error::Unavailable(format!("{} is being stopped", self.place))
    }

    pub(crate) fn set_disowned(&self, id: ChunkId, is_disowned: bool) {
        let mut disowned = self.disowned.lock().unwrap();
        _ = if is_disowned { disowned.insert(id) } else { disowned.remove(&id) };
    }

    fn check_stays(&self) -> Result<()> {
        if self.is_shut() { Err(self.leaving()) } else { Ok(()) }
    }

    fn check_keeps(&self, id: ChunkId) -> Result<()> {
        self.check_stays()?;
        let why = match self.is_closed() {
            true => "is drained",
            false if self.disowned.lock().unwrap().contains(&id) => "is giving that chunk up",
            false => return Ok(()),
        };
        Err(Error::Unavailable(format!("{} {why}", self.place)))
    }

    fn take(&self, id: ChunkId, sealed: &Sealed, check: impl Fn() -> Result<()>) -> Result<Reply> {
        check()?;
        match self.put(id, sealed) {
            // A write that is tried again must not need room for what it has stored already.
            Err(Error::Full(_)) if self.get(id)?.is_some_and(|it| it.payload == sealed.payload) => {
            }
            written => written?,
        }
        // A drain waits for no write, since one may hang. So a write that it has overtaken does not count.
        check().map(|()| Reply::Whole)
    }

    pub(crate) fn put(&self, id: ChunkId, sealed: &Sealed) -> Result<()> {
        self.with_disk(|disk| {
            // The ledger's transcript may dip into the reserve, since a removal needs it.
            let reserve = if id.group.is_log() { RESERVE_BYTES / 2 } else { RESERVE_BYTES };
            if disk.free_bytes()? < reserve + sealed.payload.len() as u64 {
                self.lacks_room.notify_waiters();
                return Err(ErrorKind::StorageFull.into());
            }
            self.tally.written_bytes.fetch_add(sealed.payload.len() as u64, Relaxed);
            disk.write(&id.path(), &sealed.stored())?;
            self.flawed.lock().unwrap().remove(&id);
            Ok(())
        })
    }

    /// A damaged chunk is never returned. It stays until a whole copy replaces it, since it may be
    /// the last, and the fault may be the read's and not the file's.
    pub(crate) fn get(&self, id: ChunkId) -> Result<Option<Sealed>> {
        self.with_disk(|disk| {
            for _ in 0..READS_OF_A_WRONG_CHUNK {
                let file = match ebbtide_persist::read(|| disk.read(&id.path())) {
                    Err(error) if Verdict::of(&error) == Verdict::Damaged => {
                        let flaw = Flaw::UnreadableSince(Instant::now());
                        return match self.found_flawed(id, flaw, &error) {
                            Flaw::UnreadableSince(since)
                                if since.elapsed() < UNREADABLE_PATIENCE =>
                            {
                                Err(error)
                            }
                            _ => Ok(None),
                        };
                    }
                    read => read?,
                };
                let Some(file) = file else { return Ok(None) };
                self.tally.read_bytes.fetch_add(file.len() as u64, Relaxed);
                let whole = Sealed::from_stored(file).filter(|sealed| id.verify(sealed).is_some());
                if whole.is_some() {
                    self.flawed.lock().unwrap().remove(&id);
                    return Ok(whole);
                }
            }
            self.found_flawed(id, Flaw::WrongChecksum, &"its checksum is wrong");
            Ok(None)
        })
    }

    /// Gives the flaw that was found first.
    fn found_flawed(&self, id: ChunkId, flaw: Flaw, reason: &dyn std::fmt::Display) -> Flaw {
        self.note_damaged(id);
        *self.flawed.lock().unwrap().entry(id).or_insert_with(|| {
            self.tally.damaged_chunks.fetch_add(1, Relaxed);
            tracing::warn!(event = "chunk_damaged", chunk = id.path(), %reason);
            flaw
        })
    }

    /// Whether its checksum was wrong when it was last read, and still is.
    pub(crate) fn is_rotten(&self, id: ChunkId) -> bool {
        let was = self.flawed.lock().unwrap().get(&id) == Some(&Flaw::WrongChecksum);
        was && matches!(self.get(id), Ok(None))
    }

    pub fn groups(&self) -> Result<Vec<Group>> {
        let folders = self.with_disk(|disk| disk.list(""))?;
        Ok(folders.iter().filter_map(|name| Group::from_folder(name)).collect())
    }

    pub(crate) fn chunks(&self, group: Group) -> Result<Vec<ChunkId>> {
        let files = self.with_disk(|disk| disk.list(&group.folder()))?;
        Ok(files.iter().filter_map(|name| ChunkId::from_file(group, name)).collect())
    }

    pub(crate) fn remove(&self, group: Group) -> Result<()> {
        self.damaged.lock().unwrap().retain(|id| id.group != group);
        self.flawed.lock().unwrap().retain(|id, _| id.group != group);
        self.with_disk(|disk| {
            // A folder of somebody else's may have a name like a group's.
            let is_ours = |name: &String| {
                ChunkId::from_file(group, name).is_some() || name.starts_with(STAGING_PREFIX)
            };
            match disk.list(&group.folder())?.iter().all(is_ours) {
                true => disk.remove(&group.folder()),
                false => self
                    .chunks(group)
                    .into_iter()
                    .flatten()
                    .try_for_each(|id| disk.remove(&id.path())),
            }
        })
    }

    pub(crate) fn remove_chunk(&self, id: ChunkId) -> Result<()> {
        self.forget_damaged(id);
        self.flawed.lock().unwrap().remove(&id);
        self.with_disk(|disk| disk.remove(&id.path()))
    }

    pub(crate) fn note_damaged(&self, id: ChunkId) {
        self.damaged.lock().unwrap().insert(id);
    }

    pub(crate) fn forget_damaged(&self, id: ChunkId) {
        self.damaged.lock().unwrap().remove(&id);
    }

    pub(crate) fn take_damaged(&self) -> BTreeSet<ChunkId> {
        std::mem::take(&mut self.damaged.lock().unwrap())
    }

    fn with_disk<T>(&self, work: impl FnOnce(&dyn Disk) -> io::Result<T>) -> Result<T> {
        blocking(|| work(&*self.disk)).map_err(|error| match is_full(&error) {
            true => Error::Full(self.place.clone()),
            false => Error::Failing(format!("{}: {error}", self.place)),
        })
    }
}
