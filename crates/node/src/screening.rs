//! Planning a job when it is submitted, so that one which cannot run does not queue to be told so.

use super::Node;
use super::compiled::Entries;
use super::epoch_error::EpochError;
use super::lead::is_refusal;
use super::worker_process::WorkerProcess;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Applied, Command, Prospect};
use ebbtide_protocol::orders::{Event, Order, Room};
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::timeouts::{LEADING_HOLD, PREPARING_PATIENCE, SCREENING_PATIENCE};
use ebbtide_protocol::{Error, JobId, Memory, Result, Spec, Stage};
use ebbtide_store::{Blob, Hash};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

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

/// The greatest size of the job's result, 0 in any doubt, or the refusal.
type Verdict = Result<u64>;

/// A screening that takes longer than a client waits.
pub struct Unfinished {
    node: Arc<Node>,
    settings: Hash,
    verdict: BoxFuture<'static, Verdict>,
}

impl Node {
    /// Refuses a job that the whole cluster would, and notes on any other what it can hope for. In
    /// any doubt the job passes, and its lead decides.
    pub(super) async fn screen(
        &self,
        user: &str,
        spec: &mut Spec,
        program: Blob,
        is_followed: bool,
    ) -> Result<Option<Unfinished>> {
        let ask = LeaderRequest::Prospect(user.into(), Box::new(spec.clone()));
        let Some(Prospect { machines, may_wait, has_checkpoints, disk_bytes }) =
            self.ask_leader(ask).await?
        else {
            return Ok(None);
        };
        let mut seats = spec.layout.roomiest(machines, spec.ranks);
        spec.accepted_with = (!seats.is_empty()).then(|| Memory::of(&seats, spec.ranks));
        // A client that follows a job which starts at once hears as soon from its lead.
        let Some(&largest) = seats.first().filter(|_| may_wait || !is_followed) else {
            return Ok(None);
        };
        if let Some(wanted) = spec.layout.machines {
            // The job waits a little for machines that have yet to join.
            seats.resize(wanted.min(spec.ranks as usize), largest);
        }
        let room = Room::new(&spec.options, &spec.layout, spec.ranks, &seats);
        let room = if has_checkpoints { room.with_free_disk(u64::MAX) } else { room };
        let node = self.calls.node()?;
        let mut verdict = node.clone().verdict(spec.clone(), program, room, disk_bytes).boxed();
        let Ok(in_time) = timeout(SCREENING_PATIENCE, &mut verdict).await else {
            return Ok(Some(Unfinished { node, settings: spec.identity_with_settings(), verdict }));
        };
        spec.planned_bytes = in_time?;
        Ok(None)
    }

    async fn verdict(
        self: Arc<Self>,
        spec: Spec,
        program: Blob,
        room: Room,
        disk_bytes: u64,
    ) -> Verdict {
        let terms = name_of(&(spec.numerics, spec.program, spec.ranks, &room));
        let Screening { turns, passed } = &self.screening;
        let passed_as = || passed.lock().unwrap().iter().find(|pass| pass.0 == terms).map(|p| p.1);
        let _turn = OptionFuture::from(passed_as().is_none().then(|| turns.acquire())).await;
        if let Some(result_bytes) = passed_as() {
            return Ok(result_bytes);
        }
        let build = spec.numerics;
        let entries = Entries { node: &self, spec: &spec, program, build, is_careful: false };
        let (job, keeping) = match entries.compiled().await {
            Ok(compiled) => compiled,
            Err(EpochError::Fatal(refusal)) if is_refusal(&refusal) => return Err(refusal),
            Err(_) => return Ok(0),
        };
        // The leader's figures are some seconds old.
        let roomiest = self.probe_disk().await.unwrap_or(0).max(disk_bytes);
        let order = Order::Screen(job.summary.clone(), room.with_disks_like(roomiest));
        let answer = async { WorkerProcess::start(&*self.host, build, order)?.answer().await };
        // The job's lead will then find it in the store.
        match futures::join!(answer, OptionFuture::from(keeping)).0 {
            Ok(Event::Screened) => {
                let mut passed = passed.lock().unwrap();
                passed.truncate(PASSES_KEPT - 1);
                passed.push_front((terms, job.most_result_bytes));
            }
            // The plan had the roomiest disk. Any earlier lack of room was only this node's.
            Err(EpochError::Fatal(error))
                if is_refusal(&error) || matches!(error, Error::Full(_)) =>
            {
                return Err(error);
            }
            _ => {}
        }
        Ok(job.most_result_bytes)
    }
}

impl Unfinished {
    /// It goes on for as long as the job is in the queue, so that a refusal does not wait for its turn.
    pub fn go_on(self, user: String, job: JobId) {
        let Self { node, settings, verdict } = self;
        tokio::spawn(timeout(PREPARING_PATIENCE, async move {
            let until_started = async {
                let mut pause = LEADING_HOLD;
                while !node
                    .status(&user, job, Duration::ZERO)
                    .await
                    .is_ok_and(|it| it.stage != Stage::Queued)
                {
                    sleep(pause).await;
                    pause *= 2;
                }
            };
            tokio::select! {
                biased;
                () = until_started => {}
                verdict = verdict => if let Some(refusal) = verdict.err().filter(is_refusal) {
                    let ask = LeaderRequest::Commit(Command::Refuse(job, settings, refusal));
                    _ = node.ask_leader::<Applied>(ask).await;
                }
            }
        }));
    }
}
