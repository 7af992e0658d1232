//! Planning a job when it is submitted, so that one which cannot run does not queue to be told so.

use super::Node;
use super::compiled::Entries;
use super::epoch_error::EpochError;
use super::lead::{AMPLE_BYTES, is_refusal};
use super::worker_process::WorkerProcess;
use ebbtide_contract::Size;
use ebbtide_controller::ledger::{Applied, Command, Prospect};
use ebbtide_controller::{LeaderRequest, Slot, Slots};
use ebbtide_protocol::orders::{Event, Order, Room};
use ebbtide_protocol::stored::name_of;
use ebbtide_protocol::timeouts::{
    JOINING_AWAITED, LEADING_HOLD, PREPARING_PATIENCE, SCREENING_PATIENCE, SMALL_WORK, TICK,
};
use ebbtide_protocol::{Capacity, Error, JobId, Memory, Result, Spec, Stage};
use ebbtide_store::{Blob, Hash};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The workers use cores and memory that no job has been given.
const AT_ONCE: usize = 2;
const PASSES_KEPT: usize = 1000;
/// With no machine to go by, a job may hope for any.
const BOUNDLESS: Memory = Memory { first_bytes: u64::MAX, usable_bytes: u64::MAX };

/// Whether it was accepted by a cluster that had no machine for jobs.
pub fn came_before_machines(spec: &Spec) -> bool {
    spec.accepted_with.is_some_and(|it| it.covers(BOUNDLESS))
}

pub struct Screening {
    /// A user has one at a time, and so cannot hold up the others.
    turns: Slots,
    /// One more for small jobs, which must start at once while large ones are being planned.
    express: Slots,
    /// A calibration or an ensemble asks about the same again and again. A doubt is not kept.
    passed: Mutex<VecDeque<(Hash, u64)>>,
}

impl Default for Screening {
    fn default() -> Self {
        let (turns, express) = (Slots::new(AT_ONCE, 0), Slots::new(1, 0));
        Self { turns, express, passed: Mutex::default() }
    }
}

impl Screening {
    async fn turn(&self, user: &str, is_small: bool) -> Slot {
        tokio::select! {
            biased;
            turn = self.turns.take(user) => turn,
            turn = self.express.take(user), if is_small => turn,
        }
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
        let deadline = Instant::now() + SCREENING_PATIENCE;
        let ask = LeaderRequest::Prospect(user.into(), Box::new(spec.clone()));
        let mut prospect: Option<Prospect> = self.ask_leader(ask.clone()).await?;
        if prospect.as_ref().is_some_and(|it| !it.has_checkpoints)
            && self.await_machines(spec).await?
        {
            prospect = self.ask_leader(ask).await?;
        }
        let Some(Prospect { machines, may_wait, has_checkpoints, disk_bytes }) = prospect else {
            return Ok(None);
        };
        let mut seats = spec.layout.roomiest(machines, spec.ranks);
        let memory = if seats.is_empty() { BOUNDLESS } else { Memory::of(&seats, spec.ranks) };
        spec.accepted_with = Some(memory);
        if spec.search.is_some() && memory.first_bytes < spec.search_bytes() {
            let (needed, most) = (Size(spec.search_bytes()), Size(memory.first_bytes));
            let why =
                format!("the search needs {needed} of one machine, and the largest has {most}");
            return Err(Error::Refused(why));
        }
        let is_blind = seats.is_empty();
        // Only its own settings can stand in its way.
        if is_blind {
            let ample = Capacity { cores: 1, memory_bytes: AMPLE_BYTES, ..self.me.capacity };
            seats = spec.layout.roomiest([ample], spec.ranks);
        }
        let disk_bytes = if is_blind { u64::MAX } else { disk_bytes };
        // A client that follows a job which starts at once hears as soon from its lead.
        let Some(&largest) = seats.first().filter(|_| is_blind || may_wait || !is_followed) else {
            return Ok(None);
        };
        if let Some(wanted) = spec.layout.machines {
            // Machines that are down and drained still count.
            seats.resize(wanted.min(spec.ranks as usize), largest);
        }
        let room = Room::new(&spec.options, &spec.layout, spec.ranks, &seats);
        let room = if has_checkpoints { room.with_free_disk(u64::MAX) } else { room };
        let node = self.calls.node()?;
        let verdict = node.clone().verdict(user.into(), spec.clone(), program, room, disk_bytes);
        let mut verdict = verdict.boxed();
        let Ok(in_time) = timeout_at(deadline, &mut verdict).await else {
            return Ok(Some(Unfinished { node, settings: spec.identity_with_settings(), verdict }));
        };
        spec.planned_bytes = in_time?;
        Ok(None)
    }

    /// Refuses a job that asks for more machines than the cluster has, unless they join in a moment.
    /// Tells whether it has waited.
    async fn await_machines(&self, spec: &Spec) -> Result<bool> {
        let asked = spec.layout.machines.unwrap_or(0).min(spec.ranks as usize);
        let known =
            || self.known.borrow().roster.members.iter().filter(|it| it.runs_jobs()).count();
        let (began, is_short) = (Instant::now(), asked > known());
        while asked > known() {
            if began.elapsed() >= JOINING_AWAITED {
                let why =
                    format!("{asked} machines were asked for, and the cluster has {}", known());
                return Err(Error::Refused(why));
            }
            sleep(TICK).await;
        }
        Ok(is_short)
    }

    async fn verdict(
        self: Arc<Self>,
        user: String,
        spec: Spec,
        program: Blob,
        room: Room,
        disk_bytes: u64,
    ) -> Verdict {
        let terms = name_of(&(spec.numerics, spec.program, spec.ranks, &room));
        let passed = &self.screening.passed;
        let passed_as = || passed.lock().unwrap().iter().find(|pass| pass.0 == terms).map(|p| p.1);
        let is_small =
            spec.forecast.as_ref().is_some_and(|it| it.work_s <= SMALL_WORK.as_secs_f64());
        let turn = passed_as().is_none().then(|| self.screening.turn(&user, is_small));
        let _turn = OptionFuture::from(turn).await;
        if let Some(result_bytes) = passed_as() {
            return Ok(result_bytes);
        }
        let (build, is_blind) = (spec.numerics, came_before_machines(&spec));
        // This node must not spend the memory that the job only hopes for.
        let spec = Spec { accepted_with: spec.accepted_with.filter(|_| !is_blind), ..spec };
        let entries = Entries {
            node: &self,
            spec: &spec,
            program,
            build,
            is_careful: false,
            awaits_compiler: false,
        };
        let (job, keeping) = match entries.compiled().await {
            Ok(compiled) => compiled,
            Err(EpochError::Fatal(refusal)) if is_refusal(&refusal) && !is_blind => {
                return Err(refusal);
            }
            Err(_) => return Ok(0),
        };
        // The leader's figures are some seconds old.
        let roomiest = self.probe_disk().await.unwrap_or(0).max(disk_bytes);
        let order = Order::Screen(job.summary.clone(), room.with_disks_like(roomiest));
        let answer = async { WorkerProcess::start(&*self.host, build, order)?.answer().await };
        // A machine that comes may bring one.
        let compiler = async { if is_blind { Ok(()) } else { entries.check_compiler(&job).await } };
        // The job's lead will then find it in the store.
        let (answer, compiler, _) = futures::join!(answer, compiler, OptionFuture::from(keeping));
        match answer {
            Ok(Event::Screened) => {
                compiler?;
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

#[test]
fn nobody_waits_for_one_users_plans_and_no_small_job_for_large_ones() {
    let screening = Screening::default();
    let turn = |user, is_small| screening.turn(user, is_small).now_or_never();
    let asked = [("ada", false), ("ada", false), ("bob", false), ("cy", false), ("cy", true)];
    let turns = asked.map(|(user, is_small)| turn(user, is_small));
    assert_eq!(turns.map(|turn| turn.is_some()), [true, false, true, false, true]);
}
