//! A job's inputs as files, once for all the workers on a machine. A file has only the parts that
//! those workers read, and holes for the rest.

use super::Node;
use super::caches::Ending;
use crate::ScratchFile;
use bytes::Bytes;
use ebbtide_contract::Size;
use ebbtide_protocol::orders::{paginate, place_of};
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_protocol::timeouts::{COPIES_DROPPED, INPUTS_KEPT, STREAMS_KEPT};
use ebbtide_protocol::{At, Error, Result};
use ebbtide_store::{Blob, CHUNK_BYTES, Hash, RESERVE_BYTES, Sections, blocking};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// Of one input.
const CHUNKS_IN_A_ROUND: usize = 256;

/// By [`Delivery::slot`].
pub type Files = Arc<Mutex<BTreeMap<Hash, Weak<InputCopy>>>>;

/// What one machine needs of one input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The same for all the epochs that may share a copy.
    pub slot: Hash,
    pub reuse: Reuse,
    pub blob: Blob,
    pub chunks: BTreeMap<u64, Sections>,
    /// The blob, if it is small.
    pub enclosed: Option<Bytes>,
}

/// Whose later epochs may want a copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reuse {
    Job,
    Series,
    /// Long forcing serves many models and settings.
    AnyJob,
}

pub enum FetchError {
    Store(Error),
    /// This machine could not write its copy, which is no fault of the holders.
    Scratch(Error),
}

impl From<ebbtide_store::Error> for FetchError {
    fn from(error: ebbtide_store::Error) -> Self {
        Self::Store(error.into())
    }
}

pub struct InputCopy {
    file: Box<dyn ScratchFile>,
    hash: Hash,
    held: Mutex<BTreeMap<u64, Sections>>,
    /// Its slot has newer values, so no later job will want it.
    outdated: CancellationToken,
}

impl Delivery {
    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|(&index, some)| some.bytes(self.blob.chunk_len(index)) as u64).sum()
    }
}

impl InputCopy {
    pub fn path(&self) -> PathBuf {
        self.file.path()
    }

    /// `bytes` are those sections of the chunk, end to end.
    fn add(&self, blob: Blob, index: u64, some: Sections, mut bytes: Bytes) -> std::io::Result<()> {
        for run in some.runs(blob.chunk_len(index)) {
            let (start, part) =
                (index as usize * CHUNK_BYTES + run.start, bytes.split_to(run.len()));
            blocking(|| self.file.write_at(place_of(start), &paginate(start, &part)))?;
        }
        *self.held.lock().unwrap().entry(index).or_default() |= some;
        Ok(())
    }

    fn lacking(&self, mut wanted: BTreeMap<u64, Sections>) -> Vec<(u64, Sections)> {
        let held = self.held.lock().unwrap();
        for (index, some) in &mut wanted {
            *some = *some - held.get(index).copied().unwrap_or_default();
        }
        wanted.into_iter().filter(|(_, some)| !some.is_empty()).collect()
    }
}

impl Node {
    /// Fetches one round's worth of what the copy lacks, and gives about how many bytes are left.
    pub(super) async fn fill(
        &self,
        copy: &InputCopy,
        delivery: Delivery,
    ) -> Result<u64, FetchError> {
        let Delivery { blob, chunks, enclosed, .. } = delivery;
        let place = format!("scratch space of node {}", self.me.address);
        let add = |index: u64, some: Sections, bytes: Bytes| {
            // An earlier release took jobs without checking this, and the file would hide a gap.
            if bytes.len() != some.bytes(blob.chunk_len(index)) {
                let why = format!("upload {} does not have {} bytes", blob.hash, blob.len);
                return Err(FetchError::Store(Error::Rejected(why)));
            }
            copy.add(blob, index, some, bytes).at(&place).map_err(FetchError::Scratch)
        };
        let lacking = copy.lacking(chunks);
        let bytes = |chunks: &[(u64, Sections)]| -> u64 {
            chunks.iter().map(|&(index, some)| some.bytes(blob.chunk_len(index)) as u64).sum()
        };
        if bytes(&lacking) > PART_BYTES {
            let needed = place_of(bytes(&lacking) as usize);
            if self.make_room_for(needed).await.map_err(FetchError::Scratch)?
                < RESERVE_BYTES + needed
            {
                let why =
                    format!("the {place} has no room for {} of an input", Size(bytes(&lacking)));
                return Err(FetchError::Scratch(ebbtide_store::Error::Full(why).into()));
            }
        }
        let (now, later) = lacking.split_at(lacking.len().min(CHUNKS_IN_A_ROUND));
        match enclosed {
            Some(bytes) => add(0, Sections::ALL, bytes)?,
            None => {
                let now = BTreeMap::from_iter(now.iter().copied());
                let add = |index, bytes| add(index, now[&index], bytes);
                self.epochs_store().read_sections(blob, &now, add).await?
            }
        }
        Ok(bytes(later))
    }

    /// Drops the copies that are only kept for later jobs, if the disk lacks that room. Gives what is free.
    pub(super) async fn make_room_for(&self, bytes: u64) -> Result<u64> {
        let free = self.host.probe_scratch().await?;
        if free >= RESERVE_BYTES + bytes {
            return Ok(free);
        }
        self.shelf.lacks_room.notify_waiters();
        sleep(COPIES_DROPPED).await;
        self.host.probe_scratch().await
    }

    /// The copy that an earlier epoch or job has left, or an empty one.
    pub(super) fn hold_copy(
        &self,
        &Delivery { slot, reuse, blob: Blob { hash, len, .. }, .. }: &Delivery,
        ending: impl Future<Output = Ending> + Send + 'static,
    ) -> Result<Arc<InputCopy>> {
        let kept = self.inputs.lock().unwrap().get(&slot).and_then(Weak::upgrade);
        let copy = match kept {
            Some(copy) if copy.hash == hash => copy,
            older => {
                older.inspect(|older| older.outdated.cancel());
                let (file, held, outdated) =
                    (self.host.scratch_file()?, Mutex::default(), CancellationToken::new());
                Arc::new(InputCopy { file, hash, held, outdated })
            }
        };
        let (mut files, held) = (self.inputs.lock().unwrap(), copy.clone());
        files.retain(|_, file| file.strong_count() > 0);
        files.insert(slot, Arc::downgrade(&copy));
        let (files, host, shelf) = (self.inputs.clone(), self.host.clone(), self.shelf.clone());
        tokio::spawn(async move {
            match ending.await {
                Ending::Done if reuse == Reuse::Job => {}
                // It may be what was damaged, so the next epoch fetches it anew.
                Ending::Faulty => drop(files.lock().unwrap().remove(&slot)),
                _ if reuse == Reuse::AnyJob => {
                    // It only saves time, so it goes once anything lacks room, or the disk has less
                    // free than twice its size.
                    let until = Instant::now() + STREAMS_KEPT;
                    while Instant::now() < until
                        && timeout(INPUTS_KEPT, shelf.lacks_room.notified()).await.is_err()
                        && host.probe_scratch().await.is_ok_and(|free| free > 2 * len)
                    {
                    }
                }
                _ => _ = held.outdated.run_until_cancelled(sleep(INPUTS_KEPT)).await,
            }
            drop(held);
        });
        Ok(copy)
    }
}
