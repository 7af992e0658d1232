//! A job's inputs as files, once for all the workers on a machine. A file has only the chunks that
//! those workers read, and holes for the rest.

use super::Node;
use super::caches::Ending;
use crate::ScratchFile;
use bytes::Bytes;
use ebbtide_protocol::timeouts::INPUTS_KEPT;
use ebbtide_protocol::{At, Error, Result};
use ebbtide_store::{Blob, CHUNK_BYTES, Hash, blocking};
use ebbtide_worker::{paginate, place_of};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use tokio_util::sync::CancellationToken;

/// By [`Delivery::slot`].
pub type Files = Arc<Mutex<BTreeMap<Hash, Weak<InputCopy>>>>;

/// What one machine needs of one input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The same for this input in every epoch of the job, and in every job of its series.
    pub slot: Hash,
    pub is_in_series: bool,
    pub blob: Blob,
    pub chunks: BTreeSet<u64>,
    /// The blob, if it is small.
    pub enclosed: Option<Bytes>,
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
    held: Mutex<BTreeSet<u64>>,
    /// Its slot has newer values, so no later job will want it.
    outdated: CancellationToken,
}

impl InputCopy {
    pub fn path(&self) -> PathBuf {
        self.file.path()
    }

    fn add(&self, index: u64, chunk: &[u8]) -> std::io::Result<()> {
        let start = index as usize * CHUNK_BYTES;
        blocking(|| self.file.write_at(place_of(start), &paginate(start, chunk)))?;
        self.held.lock().unwrap().insert(index);
        Ok(())
    }
}

impl Node {
    pub(super) async fn input_file(
        &self,
        delivery: Delivery,
        ending: impl Future<Output = Ending> + Send + 'static,
    ) -> Result<Arc<InputCopy>, FetchError> {
        let copy = self.hold_copy(&delivery, ending).map_err(FetchError::Scratch)?;
        let Delivery { blob, chunks, enclosed, .. } = delivery;
        let place = format!("scratch space of node {}", self.me.address);
        let add = |index: u64, chunk: Bytes| {
            // An earlier release took jobs without checking this, and the file would hide a gap.
            if chunk.len() as u64 != (blob.len - index * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64)
            {
                let why = format!("upload {} does not have {} bytes", blob.hash, blob.len);
                return Err(FetchError::Store(Error::Rejected(why)));
            }
            copy.add(index, &chunk).at(&place).map_err(FetchError::Scratch)
        };
        let lacking: Vec<_> = chunks.difference(&copy.held.lock().unwrap()).copied().collect();
        match enclosed {
            Some(bytes) => add(0, bytes)?,
            None => self.epochs_store().read_chunks(blob, &lacking, add).await?,
        }
        Ok(copy)
    }

    /// The copy that an earlier epoch or job has left, or an empty one.
    fn hold_copy(
        &self,
        &Delivery { slot, is_in_series, blob: Blob { hash, .. }, .. }: &Delivery,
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
        let files = self.inputs.clone();
        tokio::spawn(async move {
            match ending.await {
                Ending::Done if !is_in_series => {}
                // It may be what was damaged, so the next epoch fetches it anew.
                Ending::Faulty => drop(files.lock().unwrap().remove(&slot)),
                _ => _ = held.outdated.run_until_cancelled(tokio::time::sleep(INPUTS_KEPT)).await,
            }
            drop(held);
        });
        Ok(copy)
    }
}
