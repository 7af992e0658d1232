//! Submitting jobs and getting their results.

mod digests;
mod embedded;
mod fetching;
mod formats;
mod grants;
mod line;
mod link;
mod memo;
mod operator;
mod pace;
mod proxy;
mod sending;
mod stream;
mod submission;

pub use grants::grant;
pub use memo::{Memo, Traffic};
pub use stream::{Stream, Version};
pub use submission::{EncodedJob, Given, Submission};

use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::local::Folder;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::timeouts::{
    CLIENT_PATIENCE, FOLLOWING_PATIENCE, SALVAGE_PATIENCE, WATCH_INTERVAL,
};
use ebbtide_protocol::{
    At, CALIBRATION, Change, Error, JobId, Laps, Machine, Result, Saved, Stage, Status, Verified,
    random,
};
use embedded::Embedded;
use hyper::Method;
use link::Link;
use std::cell::RefCell;
use std::ops::ControlFlow;
use std::path::Path;

/// Is told how a job stands about ten times a second, and ends the wait by breaking.
pub type Watch<'a> = &'a mut dyn FnMut(&Status) -> ControlFlow<()>;

/// Its calls block, and must not be made from asynchronous code.
pub struct Client {
    runtime: tokio::runtime::Runtime,
    link: Link,
    /// Each holds buffers, which a call's many jobs must not multiply.
    transfers: tokio::sync::Semaphore,
    /// A larger result is fetched to a temporary file, where its large arrays stay.
    pub held_bytes: u64,
}

impl Client {
    /// `path` is a cluster's folder, or a file from `init` or `grant`.
    pub fn connect(path: &Path) -> Result<Self> {
        Credentials::read(path)?;
        Self::new(Link::new(std::path::absolute(path).at(path.display())?, None))
    }

    /// Uses the node in `dir`, starting it from the `ebbtide` command if there is none.
    pub fn embedded(executable: &Path, dir: Option<&Path>) -> Result<Self> {
        let embedded = Embedded::attach(executable, dir)?;
        Self::new(Link::new(embedded.folder.path().into(), Some(embedded)))
    }

    fn new(link: Link) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let transfers = tokio::sync::Semaphore::new(sending::JOBS_SENT_AT_ONCE);
        Ok(Self {
            runtime: runtime.at("cannot start the client")?,
            link,
            transfers,
            held_bytes: u64::MAX,
        })
    }

    /// Submits a job, or attaches to it, and waits for its result. If the wait ends early, the job
    /// goes on, except on the embedded cluster, where it rests until it is asked for again.
    pub fn run(&self, submission: &Submission, watch: Watch) -> Result<Saved> {
        let mut encoded = self.pack(submission, self.link.embedded.is_none())?;
        let mut laps: [Laps; 2] = Default::default();
        laps[0].end("encoding and hashing");
        let mut run = |encoded: &EncodedJob| {
            let status = self.post(encoded, true, watch)?;
            laps[0].end("sending the job");
            let (job, reused) = (status.job, status.reused);
            if let Stage::Failed(error) = self.follow(status, watch)?.stage {
                return Err(error);
            }
            laps[1] = Laps::default();
            laps[1].end("storing the result");
            let mut saved = Saved { reused, ..self.fetch(job, FOLLOWING_PATIENCE)? };
            laps[1].end("fetching the result");
            saved.profile.iter_mut().for_each(|profile| profile.client = laps.clone());
            Ok(saved)
        };
        match run(&encoded) {
            // The store has lost the inputs or the result, and we have all it takes to replace them.
            Err(Error::Lost(_)) => {
                (encoded.spec.fresh, encoded.spec.request) = (Some(random()), Some(random()));
                run(&encoded)
            }
            result => result,
        }
    }

    /// The job goes on after this client has gone.
    pub fn submit(&self, submission: &Submission) -> Result<JobId> {
        Ok(self.post(&self.pack(submission, true)?, false, &mut |_| ControlFlow::Continue(()))?.job)
    }

    /// Submits a calibration, given its first gradient, those of any further problems, and its
    /// settings in their [stored form](ebbtide_protocol::CALIBRATION).
    pub fn submit_search(
        &self,
        first: &Submission,
        others: &[Submission],
        settings: &[u8],
    ) -> Result<JobId> {
        let others = others.iter().map(|other| self.pack(other, true)).collect::<Result<_>>()?;
        let lags = self.lags_in(&CALIBRATION, |it| it.calibration)?;
        let older = lags.then(|| formats::for_last_release(&CALIBRATION, settings)).transpose()?;
        let job =
            self.pack(first, true)?.into_search(others, older.as_deref().unwrap_or(settings))?;
        Ok(self.post(&job, false, &mut |_| ControlFlow::Continue(()))?.job)
    }

    pub fn status(&self, job: JobId) -> Result<Status> {
        self.runtime.block_on(self.link.get(&format!("/v1/jobs/{job}"), CLIENT_PATIENCE))
    }

    /// Those that are unfinished or failed, and the latest that are saved, oldest first.
    pub fn jobs(&self) -> Result<Vec<Status>> {
        self.runtime.block_on(self.link.get("/v1/jobs", CLIENT_PATIENCE))
    }

    pub fn machines(&self) -> Result<Vec<Machine>> {
        self.runtime.block_on(self.link.get("/v1/machines", CLIENT_PATIENCE))
    }

    /// The nodes of a shared folder's earlier allocations will not come back.
    pub fn awaits_absent_machines(&self) -> bool {
        !Folder::is_shared(&self.link.file)
    }

    pub fn users(&self) -> Result<ebbtide_protocol::Users> {
        self.runtime.block_on(self.link.get("/v1/users", CLIENT_PATIENCE))
    }

    pub fn change(&self, change: &Change) -> Result<()> {
        let path = format!("/v1/changes?request={}", random());
        self.runtime.block_on(self.link.send(Method::POST, &path, change, CLIENT_PATIENCE))
    }

    /// Says that most controllers are lost. Gives the nodes that now serve results without them.
    pub fn salvage(&self, for_good: bool) -> Result<Vec<String>> {
        let nodes = self.credentials()?.addresses.join(",");
        let path = format!("/v1/salvage?nodes={nodes}&for_good={for_good}");
        let salvage = self.link.send(Method::POST, &path, &(), CLIENT_PATIENCE);
        self.runtime.block_on(salvage).map_err(|error| match error {
            Error::Unavailable(why) => Error::Unavailable(format!(
                "{why}; if none of the file's `addresses` is left, put those of the surviving nodes \
                 into a copy of it, and give that"
            )),
            other => other,
        })
    }

    /// After a salvage for good, the last controllers start again and elect one.
    pub fn await_leader(&self) -> Result<()> {
        let listing = self.link.get::<Vec<Machine>>("/v1/machines", SALVAGE_PATIENCE);
        self.runtime.block_on(listing).map(drop).map_err(|error| {
            Error::Unavailable(format!(
                "the nodes that are left serve results, but have elected no leader so far, so the \
                 cluster takes no jobs. Start another controller, or restore a backup ({error})"
            ))
        })
    }

    /// Returns once the job is saved or has failed.
    pub fn wait(&self, job: JobId, watch: Watch) -> Result<Status> {
        self.follow(self.status(job)?, watch)
    }

    pub fn result(&self, job: JobId) -> Result<Saved> {
        self.fetch(job, CLIENT_PATIENCE)
    }

    /// The job's checkpoints are kept for a week, in case it is submitted again.
    pub fn cancel(&self, job: JobId) -> Result<Status> {
        let path = format!("/v1/jobs/{job}?request={}", random());
        self.runtime.block_on(self.link.send(Method::DELETE, &path, &(), CLIENT_PATIENCE))
    }

    /// How many sound copies the rarest chunk of a result has.
    pub fn copies(&self, job: JobId) -> Result<usize> {
        self.runtime.block_on(self.link.get(&format!("/v1/jobs/{job}/copies"), CLIENT_PATIENCE))
    }

    pub fn verify(&self, job: JobId) -> Result<Verified> {
        let copies = self.copies(job)?;
        Ok(Verified { checksum: self.result(job)?.checksum(), copies })
    }

    fn pack<'a>(&self, submission: &Submission<'a>, detached: bool) -> Result<EncodedJob<'a>> {
        let job = submission.encode(detached, self.lags_in(&PROGRAM, |it| it.program)?)?;
        if let (Some(machines @ 2..), Some(_)) = (submission.layout.machines, &self.link.embedded) {
            return Err(Error::Refused(format!(
                "{machines} machines were asked for, and the embedded cluster has one; \
                 `ebbtide up --nodes {machines}` starts more"
            )));
        }
        Ok(job)
    }

    fn follow(&self, status: Status, watch: Watch) -> Result<Status> {
        let path = format!("/v1/jobs/{}?wait_ms=200", status.job);
        let latest = RefCell::new(status);
        let poll = async {
            let mut line = None;
            while !latest.borrow().stage.is_final() {
                latest.replace(self.link.poll(&mut line, &path, FOLLOWING_PATIENCE).await?);
            }
            Ok(latest.borrow().clone())
        };
        let tell = async {
            loop {
                let mut status = latest.borrow().clone();
                status.note = self.link.last_error.lock().unwrap().clone().or(status.note);
                if watch(&status).is_break() {
                    return Err(Error::CANCELLED);
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        };
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                ended = poll => ended,
                broken_off = tell => broken_off,
            }
        })
    }
}
