//! Results that no receipt names. Only a life that was given up had them, or their page of
//! the archive is lost. They are known by their labels alone.

use super::Node;
use super::life::GIVEN_UP;
use ebbtide_controller::ledger::{Command, RESULT_SERIAL, Stamp};
use ebbtide_controller::{LeaderRequest, OfflineLedger};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::SEARCH_INTERVAL;
use ebbtide_protocol::{At, Error, JobId, Result};
use ebbtide_store::{Blob, Hash, Reply, Request, blocking};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::sleep;

/// Each with the lease of its group.
type Labels = BTreeSet<(Hash, Stamp)>;

impl Node {
    /// The operator can remove whatever the operator can fetch.
    pub(super) async fn remove_unlisted(&self, job: JobId) -> Result<()> {
        let listed = LeaderRequest::Result { user: ADMIN.into(), job };
        if let Ok(None) | Err(Error::Lost(_)) = self.ask_leader::<Option<Blob>>(listed).await
            && let Ok(Blob { group, .. }) = self.store.find(job.label()).await
        {
            self.commit(Command::Discard { job, lease: group.lease, searched: None }).await?;
        }
        Ok(())
    }

    /// For a node that is about to set its ledger aside. A label has other holders than its chunks, and
    /// those may have been replaced.
    pub(super) async fn label_own_results(&self) {
        let logged =
            async { Vec::from_iter(self.any_log().and_then(|it| blocking(|| it.replay().ok()))) };
        let ledger = OfflineLedger::find(&self.store, vec![self.me.address.clone()], logged).await;
        let (Some(ledger), Ok(groups)) = (ledger, self.shelf.groups()) else { return };
        let groups = BTreeSet::from_iter(groups);
        for (job, result) in ledger.results(&self.store).await {
            if groups.contains(&result.group)
                && let Err(error) = self.shelf.label(result, job.label())
            {
                tracing::warn!(event = "upkeep_failed", reason = %error);
            }
        }
    }

    /// A result of the life that this node has given up may have been restored or computed again, in
    /// another group. When that is removed, the old group must go too.
    pub(super) async fn bury_what_was_given_up(self: Arc<Self>) {
        let (mut labels, mut heard) = (None, 0);
        self.joined().await;
        loop {
            labels = labels.or_else(|| blocking(|| self.labels_of_another_life()).ok());
            match &labels {
                Some(labels) if labels.is_empty() => return std::future::pending().await,
                Some(labels) => heard = self.bury_removed(labels, heard).await.unwrap_or(heard),
                None => {}
            }
            sleep(SEARCH_INTERVAL * self.slack()).await;
        }
    }

    /// If this node has given up a life, any result on its shelf may be of that.
    fn labels_of_another_life(&self) -> Result<Labels> {
        if !self.disk.list("").at("the store")?.iter().any(|name| name.starts_with(GIVEN_UP)) {
            return Ok(Labels::new());
        }
        let mut groups = self.shelf.groups()?;
        groups.retain(|group| group.serial == RESULT_SERIAL);
        let Reply::Listing(chunks) = self.shelf.serve(Request::List(groups))? else {
            unreachable!("a listing was asked for")
        };
        Ok(chunks.iter().filter(|id| id.index == 0).map(|id| (id.name, id.group.lease)).collect())
    }

    /// Gives the stamp up to which it has now heard of removals.
    async fn bury_removed(&self, labels: &Labels, heard: Stamp) -> Result<Stamp> {
        let (jobs, as_of): (Vec<JobId>, _) = self.ask_leader(LeaderRequest::Removed(heard)).await?;
        for job in jobs {
            for &(_, lease) in labels.range((job.label(), 0)..=(job.label(), Stamp::MAX)) {
                self.commit(Command::Bury(job, lease)).await?;
            }
        }
        Ok(as_of)
    }
}
