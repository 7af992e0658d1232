//! Planning a job when it is submitted, so that one which cannot run does not queue to be told so.

use super::Node;
use super::compiled::Entries;
use super::epoch_error::EpochError;
use super::worker_process::WorkerProcess;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::Prospect;
use ebbtide_protocol::timeouts::SCREENING_PATIENCE;
use ebbtide_protocol::{Error, Result, Spec, wire};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::Options;
use ebbtide_store::{Blob, Hash};
use ebbtide_worker::{Event, Order, Room};
use futures::future::OptionFuture;
use std::collections::VecDeque;
use std::sync::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// The workers use cores and memory that no job has been given.
const AT_ONCE: usize = 2;
const PASSES_KEPT: usize = 1000;

pub struct Screening {
    turns: Semaphore,
    /// A calibration or an ensemble asks about the same again and again. A doubt is not kept.
    passed: Mutex<VecDeque<(Hash, u64)>>,
}

impl Default for Screening {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE), passed: Mutex::default() }
    }
}

impl Node {
    /// Refuses a job that the whole cluster would. In any doubt the job passes, and its lead decides.
    /// Gives the greatest size of its result, or 0 if that is left to the lead too.
    pub(super) async fn screen(
        &self,
        user: &str,
        spec: &Spec,
        program: Blob,
        is_followed: bool,
    ) -> Result<u64> {
        let ask = LeaderRequest::Prospect(user.into(), Box::new(spec.clone()));
        let prospect: Option<Prospect> = self.ask_leader(ask).await?;
        // A client that follows a job which starts at once hears as soon from its lead.
        let Some(Prospect { machines: mut seats, has_checkpoints, disk_bytes, .. }) =
            prospect.filter(|prospect| prospect.may_wait || !is_followed)
        else {
            return Ok(0);
        };
        let ranks = spec.ranks as usize;
        let wanted = spec.layout.machines.map(|machines| machines.min(ranks));
        seats.truncate(wanted.unwrap_or(ranks));
        // The job waits a little for machines that have yet to join.
        let Some(&largest) = seats.first() else { return Ok(0) };
        seats.resize(wanted.unwrap_or(seats.len()), largest);
        let all: u64 = seats.iter().map(|seat| seat.memory_bytes).sum();
        let mut options = Options {
            machine_bytes: Some(spec.options.machine_bytes.unwrap_or(all).min(all)),
            free_disk_bytes: has_checkpoints.then_some(u64::MAX).or(spec.options.free_disk_bytes),
            networked: seats.len() > 1,
            ..spec.options.clone()
        };
        let terms = Hash::of(&wire::encode(&(spec.program, ranks, &options, &seats)));
        let Screening { turns, passed } = &self.screening;
        let passed_as = || passed.lock().unwrap().iter().find(|pass| pass.0 == terms).map(|p| p.1);
        if let Some(result_bytes) = passed_as() {
            return Ok(result_bytes);
        }
        let (mut result_bytes, mut are_disks_full) = (0, false);
        let verdict = async {
            let _turn = turns.acquire().await;
            if let Some(known) = passed_as() {
                result_bytes = known;
                return Ok(());
            }
            let entries = Entries { node: self, spec, program, is_careful: false };
            let (job, keeping) = entries.compiled().await?;
            result_bytes = job.most_result_bytes;
            // The leader's figures are some seconds old.
            let roomiest = self.probe_disk().await.unwrap_or(0).max(disk_bytes);
            options.free_disk_bytes.get_or_insert(roomiest.saturating_mul(seats.len() as u64));
            let room = Room { options: options.clone(), seats: seats.clone() };
            let mut worker =
                WorkerProcess::start(&*self.host, Order::Screen(job.summary.clone(), room))?;
            // The job's lead will then find it in the store.
            let (answer, _) = futures::join!(worker.answer(), OptionFuture::from(keeping));
            // The plan had the roomiest disk. Any earlier lack of room was only this node's.
            are_disks_full = matches!(answer, Err(EpochError::Fatal(Error::Full(_))));
            if let Event::Screened = answer? {
                let mut passed = passed.lock().unwrap();
                passed.truncate(PASSES_KEPT - 1);
                passed.push_front((terms, result_bytes));
            }
            Ok(())
        };
        match timeout(SCREENING_PATIENCE, verdict).await {
            Ok(Err(EpochError::Fatal(refusal @ (Error::Refused(_) | Error::Job(Refused(_)))))) => {
                Err(refusal)
            }
            Ok(Err(EpochError::Fatal(full))) if are_disks_full => Err(full),
            _ => Ok(result_bytes),
        }
    }
}
