//! Copying a running cluster's results and rights to a folder, and from there to any cluster.
//!
//! A backup is of the ledger at one moment. A saved result never changes, so its bytes can be
//! fetched at leisure, and the cluster holds nothing still and keeps no note of the backup.

mod folder;
mod restoring;
mod taking;

pub use restoring::{check, restore};
pub use taking::back_up;

use bytes::Bytes;
use ebbtide_client::Client;
use ebbtide_protocol::timeouts::RESULT_AWAITED;
use ebbtide_protocol::{JobId, Result};
use hyper::Method;
use serde::Serialize;
use std::cell::RefCell;
use std::time::Duration;

const AT_ONCE: usize = 8;
const NEWS_INTERVAL: Duration = Duration::from_secs(5);
/// Outlasts the wait for machines that are down, after which what only they have counts as lost.
const PATIENCE: Duration = RESULT_AWAITED.saturating_mul(2);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// When the backup began, in seconds since 1970.
    pub date: u64,
    /// The results that there are to deal with.
    #[serde(skip)]
    pub listed: usize,
    /// Those that are whole at the other end, and their size.
    pub results: usize,
    pub bytes: u64,
    /// Those of them that had to be sent.
    pub copied: usize,
    pub copied_bytes: u64,
    /// Those that were removed from the cluster before their turn came.
    pub removed: Vec<JobId>,
    /// The files that a backup has left in its folder, since it cannot tell that they were removed.
    pub unlisted: usize,
    /// What is lost or damaged. All else has been done.
    pub faults: Vec<String>,
}

impl Report {
    fn count(&mut self, bytes: u64, is_copied: bool) {
        self.results += 1;
        self.bytes += bytes;
        self.copied += usize::from(is_copied);
    }
}

/// Is told every few seconds how far the work has come, and what it waits for.
pub type Watch<'a> = &'a dyn Fn(&Report, Option<String>);

struct Transfer<'a> {
    client: &'a Client,
    report: RefCell<Report>,
}

impl<'a> Transfer<'a> {
    fn run(
        client: &'a Client,
        watch: Watch,
        work: impl AsyncFnOnce(&Self) -> Result<()>,
    ) -> Result<Report> {
        let this = Self { client, report: RefCell::default() };
        let tell = async {
            loop {
                tokio::time::sleep(NEWS_INTERVAL).await;
                watch(&this.report.borrow(), client.hindrance());
            }
        };
        client.block_on(async {
            tokio::select! {
                done = work(&this) => done,
                never = tell => never,
            }
        })?;
        Ok(this.report.take())
    }

    async fn ask(&self, method: Method, path: &str, body: impl Into<Bytes>) -> Result<Bytes> {
        self.client.request(method, path, body.into(), PATIENCE).await
    }

    async fn post(&self, path: &str, body: &impl Serialize) -> Result<Bytes> {
        let body = serde_json::to_vec(body).expect("every request can be encoded");
        self.ask(Method::POST, path, body).await
    }
}

/// A slow disk must not make the requests that are under way look stalled.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("it does not panic")
}
