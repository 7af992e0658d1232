//! A job's inputs as files, once for all the workers on a machine. A file has only the chunks that
//! those workers read, and holes for the rest.

use super::Node;
use super::caches::Fate;
use super::crew::Task;
use super::lead::Lead;
use super::trouble::Trouble;
use crate::error::At;
use crate::worker::{Portion, paginate, place_of};
use crate::{JobId, Result, ScratchFile};
use bytes::Bytes;
use ebbtide_store::{Blob, CHUNK_BYTES, Hash, blocking};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

/// How long a file outlasts an unfinished epoch, in case the job goes on here.
const LINGER: Duration = Duration::from_secs(10);
/// The lead of many seats hands out an input of this size itself, or they would all call its holders.
const SMALL_BYTES: u64 = 256 << 10;
const MANY_SEATS: usize = 4;

pub type Files = Arc<Mutex<BTreeMap<(JobId, Hash), Weak<InputCopy>>>>;

/// What one machine needs of one input.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    blob: Blob,
    chunks: BTreeSet<u64>,
    /// The blob, if it is small.
    enclosed: Option<Bytes>,
}

pub struct InputCopy {
    file: Box<dyn ScratchFile>,
    held: Mutex<BTreeSet<u64>>,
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

impl Lead {
    /// `portions` are by seat and worker.
    pub async fn deliver_inputs(&self, portions: &[BTreeMap<u32, Portion>]) -> Result<(), Trouble> {
        let (blobs, outlook) = (&self.charge.blobs, self.node.outlook());
        let inputs = &self.charge.spec.inputs;
        let enclose = blobs[..inputs.len()].iter().map(|&blob| async move {
            let is_small = blob.len <= SMALL_BYTES && portions.len() >= MANY_SEATS;
            if is_small { self.node.store.get(blob).await.map(Some) } else { Ok(None) }
        });
        let enclosed = try_join_all(enclose.collect::<Vec<_>>()).await;
        let enclosed = enclosed.map_err(|error| outlook.on_input(error.into()))?;
        let fetch = |seat: usize| {
            let each =
                inputs.iter().zip(blobs).zip(&enclosed).map(|(((name, input), &blob), all)| {
                    let read =
                        portions[seat].values().filter_map(|portion| portion.chunks.get(name));
                    // An input of the wrong shape is the workers' to report.
                    let exists = |index: &u64| index * (CHUNK_BYTES as u64) < blob.len;
                    let chunks: BTreeSet<_> = read.flatten().copied().filter(exists).collect();
                    let enclosed = all.clone().filter(|_| !chunks.is_empty());
                    (name.clone(), (input.shape.clone(), Delivery { blob, chunks, enclosed }))
                });
            Task::Fetch(self.charge.job, each.collect())
        };
        self.ask_all::<()>(fetch).await.map(drop)
    }
}

impl Node {
    pub(super) async fn input_file(
        &self,
        job: JobId,
        Delivery { blob, chunks, enclosed }: Delivery,
        fate: impl Future<Output = Fate> + Send + 'static,
    ) -> Result<Arc<InputCopy>> {
        let copy = self.hold_copy((job, blob.hash), fate)?;
        let place = format!("scratch space of node {}", self.me.address);
        let add = |index, chunk: Bytes| copy.add(index, &chunk).at(&place);
        let lacking: Vec<_> = chunks.difference(&copy.held.lock().unwrap()).copied().collect();
        match enclosed {
            Some(bytes) => add(0, bytes)?,
            None => self.store.read_chunks(blob, &lacking, add).await?,
        }
        Ok(copy)
    }

    /// The copy that an earlier epoch has left, or an empty one.
    fn hold_copy(
        &self,
        key: (JobId, Hash),
        fate: impl Future<Output = Fate> + Send + 'static,
    ) -> Result<Arc<InputCopy>> {
        let kept = self.inputs.lock().unwrap().get(&key).and_then(Weak::upgrade);
        let copy = match kept {
            Some(copy) => copy,
            None => Arc::new(InputCopy { file: self.host.scratch_file()?, held: Mutex::default() }),
        };
        let (mut files, held) = (self.inputs.lock().unwrap(), copy.clone());
        files.retain(|_, file| file.strong_count() > 0);
        files.insert(key, Arc::downgrade(&copy));
        let files = self.inputs.clone();
        tokio::spawn(async move {
            match fate.await {
                Fate::Done => {}
                // It may be what was damaged, so the next epoch fetches it anew.
                Fate::Faulty => drop(files.lock().unwrap().remove(&key)),
                Fate::Interrupted => tokio::time::sleep(LINGER).await,
            }
            drop(held);
        });
        Ok(copy)
    }
}
