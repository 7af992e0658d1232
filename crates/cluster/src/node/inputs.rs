//! A job's inputs as files, once for all the workers on this machine.

use super::Node;
use super::caches::Fate;
use crate::error::At;
use crate::worker::paginate;
use crate::{JobId, Result, ScratchFile};
use bytes::Bytes;
use ebbtide_store::{Blob, Hash, blocking};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

/// How long a file outlasts an unfinished epoch, in case the job goes on here.
const LINGER: Duration = Duration::from_secs(10);

pub type Files = Arc<Mutex<BTreeMap<(JobId, Hash), Weak<dyn ScratchFile>>>>;

impl Node {
    pub(super) async fn input_file(
        &self,
        job: JobId,
        blob: Blob,
        fate: impl Future<Output = Fate> + Send + 'static,
    ) -> Result<Arc<dyn ScratchFile>> {
        let kept = self.inputs.lock().unwrap().get(&(job, blob.hash)).and_then(Weak::upgrade);
        let file = match kept {
            Some(file) => file,
            None => self.download(blob).await?,
        };
        let (mut files, held) = (self.inputs.lock().unwrap(), file.clone());
        files.retain(|_, file| file.strong_count() > 0);
        files.insert((job, blob.hash), Arc::downgrade(&file));
        let files = self.inputs.clone();
        tokio::spawn(async move {
            match fate.await {
                Fate::Done => {}
                // It may be what was damaged, so the next epoch fetches it anew.
                Fate::Faulty => drop(files.lock().unwrap().remove(&(job, blob.hash))),
                Fate::Interrupted => tokio::time::sleep(LINGER).await,
            }
            drop(held);
        });
        Ok(file)
    }

    async fn download(&self, blob: Blob) -> Result<Arc<dyn ScratchFile>> {
        let mut file = self.host.scratch_file()?;
        let place = format!("scratch space of node {}", self.me.address);
        let mut start = 0;
        let append = |chunk: Bytes| {
            let written = blocking(|| file.write_all(&paginate(start, &chunk)));
            start += chunk.len();
            written.at(&place)
        };
        self.store.read(blob, append).await?;
        Ok(file.into())
    }
}
