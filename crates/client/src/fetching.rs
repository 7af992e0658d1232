//! Fetching a result in parts, each from whichever node answers.

use crate::Client;
use bytes::Bytes;
use ebbtide_protocol::http::{
    CHECKSUM_HEADER, LEADERLESS_HEADER, LENGTH_HEADER, RESULT_PART_BYTES,
};
use ebbtide_protocol::{Error, JobId, Result, Saved, stored};
use ebbtide_runtime::Size;
use futures::stream::{self, StreamExt, TryStreamExt};
use hyper::Response;
use std::io::{self, Write};
use std::time::Duration;

const PARTS_AT_ONCE: usize = 4;
/// In a result that is left on disk, an array so many times smaller than `held_bytes` is loaded.
const SMALL_SHARE: u64 = 32;

impl Client {
    pub(crate) fn fetch(&self, job: JobId, patience: Duration) -> Result<Saved> {
        let first = self.runtime.block_on(async {
            let response = self.part(job, 0, patience).await?;
            let is_doubtful = response.headers().contains_key(LEADERLESS_HEADER);
            if !is_doubtful || !self.link.turn_to_a_node_with_a_leader().await {
                return Ok(response);
            }
            drop(response);
            self.part(job, 0, patience).await
        })?;
        self.learn_to_read(first.body())?;
        let len = first.headers().get(LENGTH_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let len = len.unwrap_or(first.body().len() as u64);
        let unreadable = |error| Error::Rejected(format!("job {job}: {error}"));
        if len <= self.held_bytes {
            let mut all = Vec::new();
            all.try_reserve_exact(len as usize).map_err(|why| no_room(job, len, why.into()))?;
            self.download(job, (first, len), patience, &mut all)?;
            return stored::decode(&all).map_err(unreadable);
        }
        let make = || {
            let file = tempfile::tempfile()?;
            let has_room = ebbtide_runtime::free_disk(&std::env::temp_dir()) > len;
            has_room.then_some(file).ok_or(io::ErrorKind::StorageFull.into())
        };
        let mut file = make().map_err(|why| no_room(job, len, why))?;
        self.download(job, (first, len), patience, &mut file)?;
        let saved = Saved::open(file).map_err(unreadable)?;
        saved
            .load((self.held_bytes / SMALL_SHARE) as usize / size_of::<f64>())
            .map_err(|why| no_room(job, len, why))
    }

    async fn part(&self, job: JobId, part: u64, patience: Duration) -> Result<Response<Bytes>> {
        self.link.search(&format!("/v1/jobs/{job}/result?part={part}"), patience).await
    }

    /// Another thread hashes and writes, so that this one keeps the link busy.
    fn download(
        &self,
        job: JobId,
        (first, len): (Response<Bytes>, u64),
        patience: Duration,
        into: &mut (impl Write + Send),
    ) -> Result<()> {
        let checksum = first.headers().get(CHECKSUM_HEADER).cloned();
        let later = (1..len.div_ceil(RESULT_PART_BYTES)).map(|part| self.part(job, part, patience));
        let mut parts =
            stream::iter([Ok(first)]).chain(stream::iter(later).buffered(PARTS_AT_ONCE));
        let (pass_on, mut arrived) = tokio::sync::mpsc::channel::<Bytes>(1);
        let write = move || {
            let mut hasher = blake3::Hasher::new();
            while let Some(bytes) = arrived.blocking_recv() {
                rayon::join(|| _ = hasher.update_rayon(&bytes), || into.write_all(&bytes)).1?;
            }
            io::Result::Ok(hasher.finalize().to_hex())
        };
        let hash = std::thread::scope(|scope| {
            let writing = scope.spawn(write);
            self.runtime.block_on(async move {
                while let Some(part) = parts.try_next().await?
                    && pass_on.send(part.into_body()).await.is_ok()
                {}
                Ok::<_, Error>(())
            })?;
            writing.join().expect("writing does not panic").map_err(|why| no_room(job, len, why))
        })?;
        match checksum.is_some_and(|sent| sent == *hash) {
            true => Ok(()),
            false => Err(Error::Unavailable(format!(
                "the result of job {job} arrived damaged, or was replaced meanwhile"
            ))),
        }
    }
}

fn no_room(job: JobId, len: u64, why: io::Error) -> Error {
    let (len, folder) = (Size(len), std::env::temp_dir());
    Error::Refused(format!(
        "the result of job {job} is saved, but its {len} cannot be fetched by way of {}: {why}. \
         Set TMPDIR to a folder with room, and ask again",
        folder.display()
    ))
}
