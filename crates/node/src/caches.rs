//! The files in which a node's workers keep payloads, and blocks their snapshots. They outlast an
//! epoch, so that after a loss the machines that remain still have theirs. They have no names, so no
//! crash leaves one behind.

use super::Node;
use crate::ScratchFile;
use ebbtide_controller::ledger::Stamp;
use ebbtide_protocol::JobId;
use ebbtide_protocol::orders::{Lent, Portion, RunConfig};
use ebbtide_protocol::timeouts::PAYLOADS_KEPT;
use ebbtide_store::blocking;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex};
use twox_hash::XxHash3_64;

#[derive(Clone, Default)]
pub struct Caches(Arc<Mutex<BTreeMap<JobId, Cache>>>);

#[derive(Default)]
struct Cache {
    epoch: Stamp,
    /// By the ranks of their workers, and a block's by its plan too.
    files: BTreeMap<(Vec<u32>, Option<u64>), Files>,
    /// A worker has found a fault here. The disk may be to blame, so the job does without it.
    is_barred: bool,
}

struct Files {
    payloads: Box<dyn ScratchFile>,
    snapshots: Option<Box<dyn ScratchFile>>,
}

/// How an epoch ended on one node.
pub enum Ending {
    Done,
    Faulty,
    Interrupted,
}

impl Caches {
    /// The files for each of an epoch's workers.
    pub fn lend<'a>(
        &self,
        node: &Node,
        (&RunConfig { job, ref plan, .. }, epoch): (&RunConfig, Stamp),
        workers: impl Iterator<Item = &'a Portion>,
        ending: impl Future<Output = Ending> + Send + 'static,
    ) -> Vec<Option<Lent>> {
        tokio::spawn(self.clone().take_back(job, epoch, ending));
        let mut caches = self.0.lock().unwrap();
        let cache = caches.entry(job).or_default();
        let mut older = std::mem::take(&mut cache.files);
        cache.epoch = epoch;
        let lend = |portion: &Portion| {
            // A block has no use for those of another plan, and must not wait while they are freed.
            let plan = portion.area.as_ref().map(|_| XxHash3_64::oneshot(plan));
            let key = (Vec::from_iter(portion.pieces.keys().copied()), plan);
            let new = || {
                let payloads = node.host.cache_file().ok().filter(|_| !cache.is_barred)?;
                Some(Files { payloads, snapshots: plan.and_then(|_| node.host.shelf_file().ok()) })
            };
            let files = older.remove(&key).or_else(new)?;
            let Files { payloads, snapshots } = cache.files.entry(key).or_insert(files);
            Some(Lent {
                payloads: payloads.path(),
                snapshots: snapshots.as_ref().map(|it| it.path()),
            })
        };
        let paths = workers.map(lend).collect();
        tokio::spawn(async move { blocking(|| drop(older)) });
        paths
    }

    /// What a job's earlier epochs have left, which its next one will use or free.
    pub fn held_bytes(&self, job: JobId) -> u64 {
        let caches = self.0.lock().unwrap();
        let files = caches.get(&job).into_iter().flat_map(|cache| cache.files.values());
        let files = files.flat_map(|it| it.snapshots.iter().chain([&it.payloads]));
        let paths = Vec::from_iter(files.map(|file| file.path()));
        drop(caches);
        blocking(|| paths.iter().flat_map(std::fs::metadata).map(|it| 512 * it.blocks()).sum())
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
