//! Sending a job, with whatever the cluster lacks of its program and inputs.

use crate::stream::Cutter;
use crate::submission::{Body, Content};
use crate::{Client, EncodedJob, Watch};
use bytes::Bytes;
use ebbtide_protocol::timeouts::UPLOADS_AWAITED;
use ebbtide_protocol::timeouts::{CLIENT_PATIENCE, FOLLOWING_PATIENCE, WATCH_INTERVAL};
use ebbtide_protocol::{Error, Result, Status, Upload, parts};
use ebbtide_runtime::Size;
use futures::channel::mpsc::unbounded;
use futures::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tokio::sync::SemaphorePermit;
use tokio_util::sync::CancellationToken;

const MOST_POSTS: usize = 3;
/// Of those with streamed or large inputs.
pub(crate) const JOBS_SENT_AT_ONCE: usize = 2;
const UPLOADS_AT_ONCE: usize = 4;
/// Enough to keep the link busy while the next slab is read.
const PARTS_AT_ONCE: usize = 6;
/// A shorter upload is not worth a watcher's attention.
const UNWATCHED: Duration = Duration::from_secs(1);

impl Client {
    /// An upload's holders may die before its job is taken, and then it is sent again.
    pub(crate) fn post(&self, job: &EncodedJob, follow: bool, watch: Watch) -> Result<Status> {
        let is_bulky = |it: &Content| {
            matches!(it.body, Body::Streamed(..)) || it.hashed.digest.upload.is_large()
        };
        let _turn =
            job.contents.values().any(is_bulky).then(|| self.turn(job, watch)).transpose()?;
        for _ in 1..MOST_POSTS {
            match self.post_once(job, follow, watch) {
                Err(Error::Lost(_)) => {}
                answer => return answer,
            }
        }
        self.post_once(job, follow, watch)
    }

    fn turn(&self, job: &EncodedJob, watch: Watch) -> Result<SemaphorePermit<'_>> {
        loop {
            let turn = async { tokio::time::timeout(UNWATCHED, self.transfers.acquire()).await };
            if let Ok(turn) = self.runtime.block_on(turn) {
                return Ok(turn.expect("it is never closed"));
            }
            let note = "waiting for other jobs to be sent".into();
            if watch(&Status::unsent(&job.spec, note)).is_break() {
                return Err(Error::CANCELLED);
            }
        }
    }

    fn post_once(&self, job: &EncodedJob, follow: bool, watch: Watch) -> Result<Status> {
        let (Self { runtime, link, .. }, path) = (self, format!("/v1/jobs?follow={follow}"));
        let uploads =
            Vec::from_iter(job.contents.values().map(|content| content.hashed.digest.upload));
        let submit =
            || runtime.block_on(link.send(Method::POST, &path, &job.spec, FOLLOWING_PATIENCE));
        let reserve = link.send(Method::POST, "/v1/uploads", &uploads, CLIENT_PATIENCE);
        let missing: Vec<Upload> = match runtime.block_on(reserve) {
            // A result that the user has already needs no room.
            Err(refusal @ Error::Refused(_)) => {
                return match submit() {
                    Err(Error::Lost(_)) => Err(refusal),
                    answer => answer,
                };
            }
            missing => missing?,
        };
        let missing = job.contents.values().filter(|it| missing.contains(&it.hashed.digest.upload));
        let (large, small): (Vec<_>, Vec<_>) =
            missing.partition(|it| it.hashed.digest.upload.is_large());
        let puts = stream::iter(small).map(|content| async move {
            let path = format!("/v1/uploads/{}", content.hashed.digest.upload.hash);
            let bytes = content.cutter()(0)?;
            if let Body::Streamed(..) = content.body
                && Upload::of(&bytes) != content.hashed.digest.upload
            {
                return Err(content.has_changed());
            }
            job.memo.count_sent(&bytes);
            link.request(Method::PUT, &path, bytes, FOLLOWING_PATIENCE).await.map(drop)
        });
        runtime.block_on(puts.buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>())?;
        large.into_iter().try_for_each(|content| self.send_in_parts(job, content, watch))?;
        submit()
    }

    /// A node that dies meanwhile takes copies with it, so the cluster is asked again at the end.
    fn send_in_parts(&self, job: &EncodedJob, content: &Content, watch: Watch) -> Result<()> {
        let hash = content.hashed.digest.upload.hash;
        let (path, mut fewest, mut setbacks) = (format!("/v1/uploads/{hash}/parts"), usize::MAX, 0);
        while setbacks < MOST_POSTS {
            let ask = self.link.send(Method::POST, &path, &(), FOLLOWING_PATIENCE);
            let missing: Vec<u64> = self.runtime.block_on(ask)?;
            if missing.is_empty() {
                return Ok(());
            }
            setbacks += usize::from(missing.len() >= fewest);
            fewest = fewest.min(missing.len());
            self.put_parts(job, content, &missing, watch)?;
        }
        Err(Error::Lost(format!("the cluster keeps losing parts of upload {hash}")))
    }

    /// This thread reads, since a source may be bound to it, and another sends.
    fn put_parts(
        &self,
        job: &EncodedJob,
        content: &Content,
        all: &[u64],
        watch: Watch,
    ) -> Result<()> {
        let ((queue, queued), (answer, answers)) =
            (unbounded::<(String, Bytes)>(), mpsc::channel());
        let puts = queued.for_each_concurrent(None, async |(path, bytes)| {
            let put = self.link.request(Method::PUT, &path, bytes, FOLLOWING_PATIENCE);
            _ = answer.send(put.await.map(drop));
        });
        let (upload, ended) = (content.hashed.digest.upload, CancellationToken::new());
        std::thread::scope(|scope| {
            let _ending = ended.drop_guard_ref();
            scope.spawn(|| self.runtime.block_on(ended.run_until_cancelled(puts)));
            let (mut cut, mut sent, mut done) = (content.cutter(), 0, 0);
            let (mut renewed, mut next_look) = (Instant::now(), Instant::now() + UNWATCHED);
            while done < all.len() {
                if let Some(&part) = all.get(sent).filter(|_| sent < done + PARTS_AT_ONCE) {
                    let (bytes, renew) = (cut(part)?, renewed.elapsed() > UPLOADS_AWAITED / 3);
                    renewed = if renew { Instant::now() } else { renewed };
                    let proof =
                        content.hashed.digest.proof(part).into_iter().map(|it| it.to_string());
                    let query = format!("proof={}&renew={renew}", Vec::from_iter(proof).join(","));
                    job.memo.count_sent(&bytes);
                    let path = format!("/v1/uploads/{}/parts/{part}?{query}", upload.hash);
                    _ = queue.unbounded_send((path, bytes));
                    sent += 1;
                } else if let Ok(answer) = answers.recv_timeout(WATCH_INTERVAL) {
                    answer.map_err(|error| content.explain(error))?;
                    done += 1;
                }
                if Instant::now() >= next_look {
                    next_look = Instant::now() + WATCH_INTERVAL;
                    let left = Size(upload.len.min((all.len() - done) as u64 * parts::PART_BYTES));
                    let trouble = self.link.last_error.lock().unwrap().clone();
                    let note = trouble.unwrap_or(format!("{left} of {} to send", content.name));
                    if watch(&Status::unsent(&job.spec, note)).is_break() {
                        return Err(Error::CANCELLED);
                    }
                }
            }
            Ok(())
        })
    }
}

impl Content<'_> {
    /// Gives any of its parts.
    fn cutter(&self) -> Box<dyn FnMut(u64) -> Result<Bytes> + '_> {
        match self.body {
            Body::Held(all) => Box::new(move |part| {
                Ok(Bytes::copy_from_slice(&all[parts::range(all.len() as u64, part)]))
            }),
            Body::Streamed(name, stream) => {
                let mut cutter = Cutter::new(name, stream);
                Box::new(move |part| cutter.part(part).map(Bytes::from))
            }
        }
    }

    /// The node has checked a part against the hash, which spares the client that.
    fn explain(&self, error: Error) -> Error {
        match error {
            Error::Rejected(why) if why.starts_with(parts::NOT_THE_PART) => self.has_changed(),
            other => other,
        }
    }

    fn has_changed(&self) -> Error {
        Error::Rejected(format!(
            "{} has changed while it was being read, or since. It is too large to be copied, so \
             leave it as it is while it is in use, or start again with its new values",
            self.name
        ))
    }
}
