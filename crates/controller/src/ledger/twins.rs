//! Second results of one job, which a merger finds when both ledgers have saved it.
//!
//! A ledger cannot know which of the two the machines still have. So both stay until the leader has looked.

use super::{Ledger, Receipt};
use ebbtide_protocol::JobId;
use ebbtide_store::Blob;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Twin {
    pub job: JobId,
    pub result: Blob,
    misfit: f64,
}

impl Ledger {
    pub(super) fn note_twin(&mut self, job: JobId, &Receipt { result, misfit, .. }: &Receipt) {
        self.results.twins.insert(result.group.lease, Twin { job, result, misfit });
    }

    /// Buries the one that is not `kept`, unless the job's result has changed since that was chosen.
    pub(super) fn choose(&mut self, Twin { job, result, misfit }: Twin, kept: Option<Blob>) {
        let (listed, lease) = (self.result_of(job), result.group.lease);
        let replaces = kept == Some(result) && listed.is_some();
        // One that a merger found during an upgrade has not been noted.
        let is_unnoted = listed != Some(result)
            && self.page_for(job).is_none()
            && !self.results.buried.contains_key(&lease);
        if !(kept == listed || replaces)
            || !(self.results.twins.remove(&lease).is_some() || is_unnoted)
        {
            return;
        }
        if !replaces {
            self.bury(lease);
        } else if let Some(own) = self.unsave(job) {
            self.bury(own.result.group.lease);
            self.results.buried.remove(&lease);
            self.results.removals.withheld.entry(lease).and_modify(|it| it.is_listed = true);
            self.save(job, Receipt { result, misfit, touched: self.stamp, ..own });
        }
    }
}
