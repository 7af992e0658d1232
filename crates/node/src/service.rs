//! What any node does for users. The HTTP interface is a thin layer over this.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::ledger::{Applied, Command, DURABLE_COPIES};
use ebbtide_controller::{DashboardQuery, LeaderRequest};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::http::RESULT_PART_BYTES;
use ebbtide_protocol::timeouts::{JOIN_PATIENCE, STATUS_HOLD};
use ebbtide_protocol::{Error, JobId, Kind, Machine, Result, Spec, Stage, Status, limits};
use ebbtide_store::{Blob, Hash};
use futures::future::{FusedFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;
use tokio::time::timeout;

impl Node {
    /// A page holds receipts that have been safe until now, so the controllers get copies too. Its
    /// usual holders may be machines that have come up without their disks.
    pub(crate) async fn keep(&self, blob: Blob, bytes: Bytes) -> Result<()> {
        self.ready().await?;
        self.store.put(blob.group, bytes.clone(), self.copies(DURABLE_COPIES)).await?;
        if !self.shared_disk {
            self.store.copy_to(&self.record().controllers, blob, bytes).await;
        }
        Ok(())
    }

    /// It is lost only if every node has been asked.
    pub(crate) async fn read_kept(&self, blob: Blob, what: &str) -> Result<Bytes> {
        let membership = self.membership();
        self.store.get(blob).await.map_err(|error| match error.into() {
            Error::Lost(_) if !membership.is_complete() => {
                Error::Unavailable(format!("the nodes that hold {what} are down"))
            }
            Error::Lost(_) => Error::Lost(format!("{what} is damaged")),
            other => other,
        })
    }

    /// Once this returns, the job and its inputs are as safe as a result, or its result can be read.
    /// It `is_followed` if the client will wait for it.
    pub async fn submit(&self, user: &str, spec: Spec, is_followed: bool) -> Result<Status> {
        spec.check()?;
        spec.options.check()?;
        let abandon = Command::Abandon(user.into(), spec.uploads().collect());
        let answer = self.offer(user, spec, is_followed).await;
        if let Err(Error::Refused(_) | Error::Job(_)) = answer {
            _ = self.ask_leader::<Applied>(LeaderRequest::Commit(abandon)).await;
        }
        answer
    }

    async fn offer(&self, user: &str, spec: Spec, is_followed: bool) -> Result<Status> {
        self.ready().await?;
        let numerics = self.build_for_a_job();
        let kind = spec
            .kind
            .filter(|&kind| kind != Kind::Calibration)
            .or(Some(Kind::plain(spec.reverses())));
        let mut spec =
            Spec { numerics, planned_bytes: 0, accepted_with: None, asked_by: None, kind, ..spec };
        if let Some(search) = &mut spec.search {
            (search.owner, spec.detached) = (user.into(), true);
        }
        let owns = LeaderRequest::Owns(user.into(), Box::new(spec.clone()));
        let blobs = match self.uploads_of(user, &spec, is_followed).await {
            Err(error) if error == Error::no_leader() => return Err(error),
            // Its owner has sent them once, and there may be no place for them now.
            Err(Error::Lost(_) | Error::Full(_) | Error::Unavailable(_))
                if self.ask_leader(owns.clone()).await? =>
            {
                Vec::new()
            }
            blobs => blobs?,
        };
        let screening = match blobs.last() {
            Some(&program) => self.screen(user, &mut spec, program, is_followed).await?,
            None => None,
        };
        let status = self.enter(user, spec, blobs).await?;
        screening.into_iter().for_each(|unfinished| unfinished.go_on(user.into(), status.job));
        // Only reading shows damage. The next try finds the result, or has it computed again.
        if status.was_saved {
            let (job, blob) = (status.job, self.result_blob(user, status.job).await?);
            if status.is_lost() || !self.is_readable(blob).await {
                let why = format!("no sound copy of the result of job {job} can be reached");
                return Err(Error::Unavailable(status.note.unwrap_or(why)));
            }
        }
        Ok(status)
    }

    pub(super) async fn enter(&self, user: &str, spec: Spec, blobs: Vec<Blob>) -> Result<Status> {
        let (spec, searched, owned) = (Box::new(spec), None, None);
        let command = Command::Submit { user: user.into(), spec, blobs, searched, owned };
        match self.ask_leader(LeaderRequest::Commit(command)).await? {
            Applied::Submitted(job) => self.status(user, job, Duration::ZERO).await,
            other => unreachable!("a submission gave {other:?}"),
        }
    }

    /// Reading a large result would outlast its client's patience. Its fetching finds any damage.
    async fn is_readable(&self, blob: Blob) -> bool {
        match blob.len > limits::BLOB_BYTES {
            true => self.store.unheld(&[blob]).await.is_empty(),
            false => self.store.copies(blob.chunks(), 1).await > 0,
        }
    }

    /// Answers as soon as the job has ended, or after `hold`. Holding counts as waiting for it.
    pub async fn status(&self, user: &str, job: JobId, hold: Duration) -> Result<Status> {
        self.ask_leader(LeaderRequest::Status {
            user: user.into(),
            job,
            // Like heartbeats, the polls of a large cluster's clients are further apart.
            hold: hold.saturating_mul(self.slack()).min(STATUS_HOLD),
        })
        .await
    }

    pub async fn jobs(&self, user: &str) -> Result<Vec<Status>> {
        self.ask_leader(LeaderRequest::Jobs { user: user.into() }).await
    }

    pub async fn cancel(&self, user: &str, job: JobId, request: Option<u64>) -> Result<Status> {
        self.status(user, job, Duration::ZERO).await?;
        self.ask_leader::<Applied>(LeaderRequest::Commit(Command::Cancel(
            user.into(),
            job,
            request,
        )))
        .await?;
        self.status(user, job, Duration::ZERO).await
    }

    /// The result as it is stored, checked against the hash that comes with it.
    pub async fn result(&self, user: &str, job: JobId) -> Result<(Hash, Bytes)> {
        let blob = self.result_blob(user, job).await?;
        if blob.len > limits::BLOB_BYTES {
            let why = "is too large for a node to convert or draw; save it with `ebbtide result`";
            return Err(Error::Refused(format!("the result of job {job} {why}")));
        }
        Ok((blob.hash, self.read_result(user, job, blob).await?))
    }

    async fn read_result(&self, user: &str, job: JobId, blob: Blob) -> Result<Bytes> {
        match self.read_kept(blob, &format!("the saved result of job {job}")).await {
            Ok(bytes) => Ok(bytes),
            Err(error) => Err(self.why_unread(user, job, error).await),
        }
    }

    /// The job's result, which is `blob`, chunk by chunk. Unless the caller has memory to hold it in,
    /// it is read twice, so that a loss is told before the first byte is sent.
    pub async fn result_in_chunks(
        &self,
        user: &str,
        job: JobId,
        blob: Blob,
        may_hold: bool,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        if may_hold {
            return Ok(stream::iter([Ok(self.read_result(user, job, blob).await?)]).boxed());
        }
        let chunks = || self.store.stream(blob).map_err(Error::from);
        match chunks().try_for_each(|_| std::future::ready(Ok(()))).await {
            Ok(()) => Ok(chunks().boxed()),
            Err(error) => Err(self.why_unread(user, job, error).await),
        }
    }

    /// One part of it. Past its end, parts are empty.
    pub async fn part_of_result(
        &self,
        user: &str,
        job: JobId,
        blob: Blob,
        part: u64,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let each = RESULT_PART_BYTES as usize / ebbtide_store::CHUNK_BYTES;
        let own = blob.chunks().skip(each.saturating_mul(part as usize)).take(each);
        let (indices, mut chunks) = (Vec::from_iter(own.map(|id| id.index)), BTreeMap::new());
        let take = |index, chunk| Result::Ok(_ = chunks.insert(index, Ok(chunk)));
        match self.store.read_chunks::<Error>(blob, &indices, take).await {
            Ok(()) => Ok(stream::iter(chunks.into_values()).boxed()),
            Err(error) => Err(self.why_unread(user, job, error).await),
        }
    }

    /// Only the leader calls a result lost. This node may not have heard of its holders yet.
    pub(super) async fn why_unread(&self, user: &str, job: JobId, error: Error) -> Error {
        let is_unfound = error.is_transient() || matches!(error, Error::Lost(_));
        match self.status(user, job, Duration::ZERO).await {
            Ok(Status { stage: Stage::Failed(lost), .. }) => lost,
            Ok(Status { note: Some(why), .. }) if is_unfound => Error::Unavailable(why),
            Ok(_) if matches!(error, Error::Lost(_)) => {
                Error::Unavailable(format!("this node cannot find the result of job {job} yet"))
            }
            Err(unasked) if is_unfound && unasked.is_transient() => unasked,
            _ => error,
        }
    }

    /// Reads every copy of the result, and counts those of its rarest chunk. None is an error.
    pub async fn copies_of_result(&self, user: &str, job: JobId) -> Result<usize> {
        let blob = self.result_blob(user, job).await?;
        let count =
            || self.store.copies(blob.chunks().chain([blob.label(job.label())]), DURABLE_COPIES);
        if let copies @ 1.. = count().await {
            return Ok(copies);
        }
        // Reading searches further than counting does, and a label can be made again.
        _ = self.result_in_chunks(user, job, blob, false).await?;
        self.store.label(blob, job.label(), self.copies(DURABLE_COPIES)).await?;
        Ok(count().await.max(1))
    }

    /// From the leader, because operators judge by it whether another controller may go.
    pub async fn machines(&self) -> Result<Vec<Machine>> {
        self.ask_leader(LeaderRequest::Machines).await
    }

    /// As JSON.
    pub async fn query(&self, user: &str, query: DashboardQuery) -> Result<String> {
        self.ask_leader(LeaderRequest::DashboardQuery { user: user.into(), query }).await
    }

    /// A result outlives the controllers that knew of it.
    pub async fn result_blob(&self, user: &str, job: JobId) -> Result<Blob> {
        let mut last_resort = pin!(self.last_resort(user, job).fuse());
        let answer = tokio::select! {
            biased;
            answer = self.ask_leader(LeaderRequest::Result { user: user.into(), job }) => answer,
            Some(blob) = &mut last_resort => return Ok(blob),
        };
        match answer {
            Ok(Some(blob)) => self.ready().await.map(|()| blob),
            Ok(None)
                if user == ADMIN
                    && let Some(blob) = self.labelled(job).await? =>
            {
                Ok(blob)
            }
            Err(lost @ Error::Lost(_)) if user == ADMIN => self.labelled(job).await?.ok_or(lost),
            // Only a status says for certain that there is no such job.
            Ok(None) => {
                self.status(user, job, Duration::ZERO).await?;
                Err(Error::deferred(format_args!("job {job} has only just become known")))
            }
            Err(error) if error.is_deferred() => Err(error),
            Err(error) if error.is_transient() && !last_resort.is_terminated() => {
                last_resort.await.ok_or_else(|| with_advice(error))
            }
            Err(error) => Err(with_advice(error)),
        }
    }

    /// A result whose receipt is lost, so that nobody knows whose it is.
    async fn labelled(&self, job: JobId) -> Result<Option<Blob>> {
        let Ok(blob) = self.store.find(job.label()).await else { return Ok(None) };
        let is_removed: bool = self.ask_leader(LeaderRequest::IsRemoved(job, blob)).await?;
        Ok((!is_removed).then_some(blob))
    }

    pub(crate) async fn ready(&self) -> Result<()> {
        let joined = timeout(JOIN_PATIENCE, self.joined()).await;
        joined.map_err(|_| Error::no_leader())
    }
}

/// For a result that no node has been able to vouch for.
pub(super) fn with_advice(error: Error) -> Error {
    let advice = "if most controllers are lost, the operator can run `ebbtide salvage`";
    match error == Error::no_leader() {
        true => Error::Unavailable(format!("{error}; {advice}")),
        false => error,
    }
}
