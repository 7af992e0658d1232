//! The leader's part in bringing a result back from a backup.

use super::Controller;
use super::ledger::Command;
use ebbtide_protocol::{Error, JobId, Result, Upload};
use ebbtide_store::Blob;

impl Controller {
    /// The blob that is to be the job's result. It has other bytes than the backup's if the job has
    /// been computed again, and that result is sound.
    pub(super) async fn place_for(&self, job: JobId, upload: Upload) -> Result<Blob> {
        if let (Some(own), _) = self.search_to_restore(job).await?
            && (own.hash == upload.hash || self.is_readable(own).await)
        {
            return Ok(own);
        }
        self.commit(Command::Await(job, upload)).await?;
        let awaited = self.ledger.borrow().awaited(job).filter(|blob| blob.hash == upload.hash);
        awaited.ok_or_else(|| Error::unavailable("another restore has come between"))
    }

    pub(super) async fn is_readable(&self, blob: Blob) -> bool {
        self.node.unheld(&[blob]).await.is_some_and(|(_, unheld)| unheld.is_empty())
    }

    /// The job's result, or else the page that lacks its receipt. A page that is lost lacks all.
    pub(super) async fn search_to_restore(
        &self,
        job: JobId,
    ) -> Result<(Option<Blob>, Option<Blob>)> {
        let page = self.ledger.borrow().page_for(job);
        match self.with_job(job, |ledger, lacking| (ledger.result_of(job), lacking)).await {
            Err(Error::Lost(_)) => Ok((None, page)),
            found => found,
        }
    }
}
