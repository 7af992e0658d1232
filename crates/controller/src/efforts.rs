//! What each machine has done in a job's earlier attempts. Only the leader knows it.

use super::EpochStatus;
use super::ledger::{Ledger, Stamp};
use ebbtide_protocol::{Effort, JobId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Efforts {
    /// Of each epoch that has been heard of, its job and its seats' addresses.
    seats: BTreeMap<Stamp, (JobId, Vec<String>)>,
    /// By address, the seconds of computing and of waiting.
    earlier: BTreeMap<JobId, BTreeMap<String, [f64; 2]>>,
}

impl Efforts {
    /// Adds up the epochs that have ended, from the last that was `heard` of each.
    pub fn follow(&mut self, ledger: &Ledger, heard: &BTreeMap<Stamp, EpochStatus>) {
        let epoch_of = |job: &JobId| ledger.jobs.get(job)?.epoch().map(|epoch| epoch.id);
        let ended = self.seats.extract_if(.., |id, (job, _)| epoch_of(job) != Some(*id));
        for (id, (job, addresses)) in ended {
            let efforts = heard.get(&id).into_iter().flat_map(|status| &status.efforts);
            for (address, effort) in addresses.into_iter().zip(efforts) {
                let sums = self.earlier.entry(job).or_default().entry(address).or_default();
                *sums = [sums[0] + effort.computing_s, sums[1] + effort.waiting_s];
            }
        }
        self.earlier.retain(|job, _| ledger.jobs.get(job).is_some_and(|job| job.is_live()));
        for (&id, job) in &ledger.jobs {
            if let Some(epoch) = job.epoch() {
                let addresses = || epoch.seats.iter().map(|seat| seat.address.clone()).collect();
                self.seats.entry(epoch.id).or_insert_with(|| (id, addresses()));
            }
        }
    }

    /// From a machine's effort in the present attempt.
    pub fn in_all(&self, job: JobId, address: &str, now: &Effort) -> Effort {
        let earlier = self.earlier.get(&job).and_then(|machines| machines.get(address));
        let [computing_s, waiting_s] = earlier.copied().unwrap_or_default();
        Effort {
            computing_s: computing_s + now.computing_s,
            waiting_s: waiting_s + now.waiting_s,
            ..now.clone()
        }
    }
}
