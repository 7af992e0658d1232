//! What a user's storage quota has room for.

use super::{Command, Edition, Ledger, Report, State};
use ebbtide_contract::Size;
use ebbtide_protocol::{Error, JobId, Result, Spec, Upload};
use std::collections::BTreeMap;
use std::iter::empty;

impl Ledger {
    /// Results to come are counted, so that none has to be refused once it has been computed.
    pub(super) fn check_storage(
        &self,
        user: &str,
        uploads: impl Iterator<Item = Upload>,
        result_bytes: u64,
    ) -> Result<()> {
        match self.excess(user, uploads, result_bytes) {
            None => Ok(()),
            Some([quota, saved, more]) => Err(Error::Refused(format!(
                "{user} would pass a storage quota of {}, with {} of saved results and {} for \
                 unfinished jobs and this one: `ebbtide remove` makes room",
                Size(quota),
                Size(saved),
                Size(more),
            ))),
        }
    }

    /// If a quota would be passed: its bytes, those that are saved, and those to come.
    pub(super) fn excess(
        &self,
        user: &str,
        uploads: impl Iterator<Item = Upload>,
        result_bytes: u64,
    ) -> Option<[u64; 3]> {
        let quota = self.terms(user).storage_bytes?;
        let saved = self.accounts.get(user).map_or(0, |account| account.result_bytes);
        let read = self.unfinished(user).flat_map(|job| job.spec.uploads());
        let read =
            read.chain(self.loose(user)).chain(uploads).map(|upload| (upload.hash, upload.len));
        let read: u64 = read.collect::<BTreeMap<_, _>>().into_values().sum();
        let written = self.unfinished(user).map(|job| self.charge_of(job));
        let more = written.chain([result_bytes]).fold(read, u64::saturating_add);
        (saved.saturating_add(more) > quota).then_some([quota, saved, more])
    }

    /// Notes how large a job's result will be, and fails the job if nobody may keep that much.
    pub(super) fn foresee(&mut self, id: JobId, bytes: u64) {
        let job = &self.jobs[&id];
        let more = bytes.saturating_sub(job.spec.result_bytes());
        for user in Vec::from_iter(job.claimants().filter(|_| more > 0).map(String::from)) {
            self.make_way(&user, &[], more);
        }
        let job = &self.jobs[&id];
        let verdicts = job.claimants().map(|user| self.check_storage(user, empty(), more));
        let verdict = verdicts.reduce(Result::or).filter(|_| more > 0);
        let job = self.jobs.get_mut(&id).expect("it was just read");
        job.spec.planned_bytes = bytes;
        if let Some(Err(refusal)) = verdict {
            job.stop(State::Failed(refusal), self.stamp);
        } else if let Some(asker) = job.spec.asked_by.filter(|_| self.edition != Edition::First)
            && let Some(search) = self.jobs.get_mut(&asker.job)
        {
            search.spec.planned_bytes = bytes.max(search.spec.planned_bytes);
        }
    }

    /// By how much it would be passed.
    pub(super) fn lack(&self, user: &str, uploads: &[Upload], result_bytes: u64) -> u64 {
        let excess = self.excess(user, uploads.iter().copied(), result_bytes);
        excess.map_or(0, |[quota, saved, more]| saved.saturating_add(more) - quota)
    }

    /// Whether a calibration holds the room for this job.
    pub(super) fn has_room_already(&self, spec: &Spec) -> bool {
        spec.asked_by.is_some() && self.edition != Edition::First
    }

    pub(super) fn bytes_to_come(&self, user: &str, spec: &Spec) -> u64 {
        let earlier = self.jobs.get(&self.id_for(user, spec));
        let planned = earlier.map_or(0, |job| job.spec.planned_bytes.max(self.charge(&job.spec)));
        planned.max(self.charge(spec))
    }

    /// The users whose quotas have no room for a command, with the bytes that each lacks.
    pub fn lacks_for(&self, command: &Command) -> Vec<(String, u64)> {
        let of = |user: &str, uploads: &[Upload], bytes| {
            (user.to_owned(), self.lack(user, uploads, bytes))
        };
        let mut all = match command {
            Command::Reserve(user, uploads) => vec![of(user, uploads, 0)],
            Command::ReserveForSearch(user, ..) => vec![of(user, &[], 0)],
            Command::Submit { user, spec, .. }
                if !self.has_room_already(spec) && self.terms(user).storage_bytes.is_some() =>
            {
                vec![of(user, &Vec::from_iter(spec.uploads()), self.bytes_to_come(user, spec))]
            }
            Command::Report(id, _, Report::Sized(bytes)) if let Some(job) = self.jobs.get(id) => {
                let more = bytes.saturating_sub(job.spec.result_bytes());
                job.claimants().map(|user| of(user, &[], more)).collect()
            }
            _ => Vec::new(),
        };
        all.retain(|&(_, bytes)| bytes > 0);
        all
    }
}
