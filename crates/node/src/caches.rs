//! The files in which a node's workers keep payloads. They outlast an epoch, so that after a loss
//! the machines that remain still have theirs. They have no names, so no crash leaves one behind.

use super::Node;
use crate::ScratchFile;
use ebbtide_controller::ledger::Stamp;
use ebbtide_protocol::JobId;
use ebbtide_protocol::orders::Portion;
use ebbtide_protocol::timeouts::PAYLOADS_KEPT;
use ebbtide_store::blocking;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

#[derive(Clone, Default)]
pub struct Caches(Arc<Mutex<BTreeMap<JobId, Cache>>>);

#[derive(Default)]
struct Cache {
    epoch: Stamp,
    /// By the ranks of their workers.
    files: BTreeMap<Vec<u32>, Box<dyn ScratchFile>>,
    /// A worker has found a fault here. The disk may be to blame, so the job does without it.
    is_barred: bool,
}

/// How an epoch ended on one node.
pub enum Ending {
    Done,
    Faulty,
    Interrupted,
}

impl Caches {
    /// A file for each of an epoch's workers.
    pub fn lend<'a>(
        &self,
        node: &Node,
        (job, epoch): (JobId, Stamp),
        workers: impl Iterator<Item = &'a Portion>,
        ending: impl Future<Output = Ending> + Send + 'static,
    ) -> Vec<Option<PathBuf>> {
        tokio::spawn(self.clone().take_back(job, epoch, ending));
        let mut caches = self.0.lock().unwrap();
        let cache = caches.entry(job).or_default();
        let mut older = std::mem::take(&mut cache.files);
        cache.epoch = epoch;
        let lend = |portion: &Portion| {
            let ranks = Vec::from_iter(portion.pieces.keys().copied());
            let new = || node.host.cache_file().ok().filter(|_| !cache.is_barred);
            // A block reads no halos of an earlier epoch, and must not wait while they are freed.
            let file =
                if portion.area.is_some() { new() } else { older.remove(&ranks).or_else(new) }?;
            Some(cache.files.entry(ranks).or_insert(file).path())
        };
        let paths = workers.map(lend).collect();
        tokio::spawn(async move { blocking(|| drop(older)) });
        paths
    }

    async fn take_back(self, job: JobId, epoch: Stamp, ending: impl Future<Output = Ending>) {
        let ending = ending.await;
        if !matches!(ending, Ending::Interrupted) {
            let files = self.0.lock().unwrap().get_mut(&job).map(|cache| {
                cache.is_barred |= matches!(ending, Ending::Faulty);
                std::mem::take(&mut cache.files)
            });
            // Freeing gigabytes takes time.
            blocking(|| drop(files));
        }
        tokio::time::sleep(PAYLOADS_KEPT).await;
        let is_idle = |of: &JobId, cache: &mut Cache| *of == job && cache.epoch == epoch;
        let idle = self.0.lock().unwrap().extract_if(.., is_idle).next();
        blocking(|| drop(idle));
    }
}
