//! Running a job for a calibration, as its owner's client would.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::Command;
use ebbtide_protocol::orders::Ran;
use ebbtide_protocol::timeouts::STATUS_HOLD;
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{JobId, Result, Spec, Stage, Status, Upload};
use std::time::Duration;

impl Node {
    /// `new` holds those of the job's uploads that the calibration does not keep in the store.
    pub(super) async fn run_for_search(
        &self,
        user: &str,
        calibration: JobId,
        spec: &Spec,
        new: &[(Upload, Bytes)],
    ) -> Result<Ran> {
        // Like any job, it goes on when the token that brought it is revoked.
        let bearer = Bearer::new(user, None);
        let Status { times, search, .. } = self.status(user, calibration, Duration::ZERO).await?;
        let (began, is_waiting) = (times.submitted, search.is_some_and(|it| it.job.is_some()));
        let submission = self.submit_for_search(user, spec, new, is_waiting);
        let mut status = self.serve_as(bearer, submission).await??;
        while !status.stage.is_final() {
            status = self.status(user, status.job, STATUS_HOLD).await?;
        }
        let end = match status.stage {
            Stage::Failed(error) => Err(error),
            _ => Ok(self.result_blob(user, status.job).await?),
        };
        Ok(Ran { end, after_s: status.times.ended.map_or(0.0, |ended| ended - began) })
    }

    async fn submit_for_search(
        &self,
        user: &str,
        spec: &Spec,
        new: &[(Upload, Bytes)],
        is_waiting: bool,
    ) -> Result<Status> {
        spec.check()?;
        // A search that has paused asks again for a job that may end at any moment. A reservation
        // would then take its result for one that has been read, and give it up to the quota.
        if is_waiting
            && let Ok(held) = self.reservations(user, &Vec::from_iter(spec.uploads())).await
            && held.iter().all(|it| it.is_sent)
        {
            return self.enter(user, spec.clone(), held.iter().map(|it| it.blob).collect()).await;
        }
        if self.ask_leader(LeaderRequest::Owns(user.into(), spec.clone().into())).await? {
            return self.enter(user, spec.clone(), Vec::new()).await;
        }
        let uploads = Vec::from_iter(new.iter().map(|&(upload, _)| upload));
        let asker = spec.asked_by.expect("a search names itself");
        let reserve = Command::ReserveForSearch(user.into(), asker, uploads.clone());
        let missing = self.reserve_by(reserve, user, uploads).await?;
        let mut sends = Vec::new();
        for (upload, bytes) in new.iter().filter(|(upload, _)| missing.contains(upload)) {
            sends.push(self.upload_from(user, upload.hash, *upload, |part| Ok(bytes.slice(part))));
        }
        futures::future::try_join_all(sends).await?;
        let held = self.reservations(user, &Vec::from_iter(spec.uploads())).await?;
        self.enter(user, spec.clone(), held.iter().map(|it| it.blob).collect()).await
    }
}
