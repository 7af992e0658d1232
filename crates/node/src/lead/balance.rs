//! Giving the faster machines more ranks: when an epoch starts, and by a move while it runs.
//!
//! Ranks go in lock step, so a job is as slow as the machine that takes longest over its share.

use super::Lead;
use super::preparation::PreparedJob;
use super::speeds::{Stretch, Workload};
use crate::epoch_error::EpochError;
use crate::worker_group::slowest;
use ebbtide_contract::{Goal, MachineShare, Progress};
use ebbtide_protocol::Capacity;
use ebbtide_protocol::orders::{Dealing, Event, Order, usual_speed};
use ebbtide_protocol::timeouts::{REPORT_INTERVAL, RESTART, SPEEDS_WATCHED};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The part of its time that the slowest machine must save for a job to start with a new deal,
const WORTH_A_DEAL: f64 = 0.03;
/// and for one that resumes, whose kept payloads are then of no use.
const WORTH_THE_PAYLOADS: f64 = 0.15;
/// The part of its wait that a running job must save to move.
const WORTH_A_MOVE: f64 = 0.05;
/// Speeds waver, and machines that are evenly loaded all wait for the slowest of the moment.
const WAVERING: f64 = 1.15;
/// What a step without its snapshot adds, as a part of its time in the first pass. Some are repeated
/// no more often than they would have been, and repeats overlap with waiting.
const REPEATING: f64 = 0.7;
/// Speeds are watched for this part of what a job's first move would cost. One that has begun again
/// before may have seen a slowness pass, and watches for the whole cost.
const WATCHED_OF_COST: f64 = 0.2;

impl Lead {
    pub async fn deal_at_start(&self, ready: PreparedJob) -> Result<PreparedJob, EpochError> {
        if ready.planned.dealer.is_none() {
            return Ok(ready);
        }
        let speeds = &self.rated_speeds();
        let worth =
            if self.allocation.resume.is_empty() { WORTH_A_DEAL } else { WORTH_THE_PAYLOADS };
        let (seats, old) = (&self.room().seats, self.workloads(&ready.planned));
        let pays =
            |new: &[Workload]| time(new, seats, speeds) < (1.0 - worth) * time(&old, seats, speeds);
        // The first deal is the best for like machines.
        let is_first =
            !ready.planned.follows_speeds && speeds.iter().all(|&speed| speed == speeds[0]);
        if !is_first
            && pays(&ideal(&old, seats, speeds))
            && let Some(new) = self.deal(&ready, speeds).await?
            && pays(&self.workloads(&new.planned))
        {
            self.retain(&new);
            return Ok(new);
        }
        Ok(ready)
    }

    /// Returns only if the job should start a new epoch, with the deal that this node then retains.
    /// Blocks never do, since they would lose their snapshots and their log: see `journal/sliding-cuts.md`.
    pub async fn find_better_deal(&self, ready: &PreparedJob) {
        if !self.spans_machines() || ready.planned.dealer.is_none() {
            return std::future::pending().await;
        }
        let (seats, old) = (&self.room().seats, self.workloads(&ready.planned));
        let (mut patience, mut next_try) = (SPEEDS_WATCHED.0, Instant::now());
        loop {
            sleep(REPORT_INTERVAL * self.node.slack()).await;
            let Some(outlook) = self.outlook(&old).filter(|_| Instant::now() >= next_try) else {
                continue;
            };
            let speeds = &outlook.whole.speeds;
            if !outlook.pays(&old, &ideal(&old, seats, speeds), seats) {
                continue;
            }
            if let Ok(Some(new)) = self.deal(ready, speeds).await
                && outlook.pays(&old, &self.workloads(&new.planned), seats)
                && self.rate(speeds, &old, 1.0).await.is_ok()
            {
                return self.retain(&new);
            }
            // Ranks are whole and memory is bounded, so there may be no deal near to the ideal.
            (next_try, patience) = (Instant::now() + patience, SPEEDS_WATCHED.1.min(2 * patience));
        }
    }

    /// Tells whether it has retained a deal that gives a straggler no ranks. That keeps its seat,
    /// but a spare in its seat is better still.
    pub async fn relieve(&self, ready: &PreparedJob, seat: usize, slowness: f64) -> bool {
        let up = self.node.machines_up().len();
        if !self.spans_machines() || up > self.allocation.seats.len() {
            return false;
        }
        let mut speeds = self.rated_speeds();
        speeds[seat] = usual_speed(&speeds) / slowness;
        let Ok(Some(new)) = self.deal(ready, &speeds).await else { return false };
        let is_relieved = self.workloads(&new.planned)[seat].work == 0.0
            && self.rate(&speeds, &self.workloads(&ready.planned), 1.0).await.is_ok();
        if is_relieved {
            self.retain(&new);
        }
        is_relieved
    }

    /// Each epoch that the job has had doubles the least watch, so that it cannot flap. Where steps
    /// are long, it is they that set the least.
    fn outlook(&self, workloads: &[Workload]) -> Option<Outlook> {
        let progress =
            slowest(self.seat_statuses.borrow().iter().filter_map(|status| status.progress))?;
        let cost_s = self.cost_of_moving_s(progress);
        let (timesheet, recoveries) = (self.timesheet.lock().unwrap(), self.allocation.recoveries);
        let least = SPEEDS_WATCHED.0.max(timesheet.shortest()?) * (1 << recoveries.min(16));
        let part = if recoveries == 0 { WATCHED_OF_COST } else { 1.0 };
        let span = Duration::from_secs_f64(part * cost_s).max(least).min(SPEEDS_WATCHED.1);
        let [first, second, whole] = timesheet.latest(span, workloads)?;
        Some(Outlook { halves: [first, second], whole, left: 1.0 - progress.fraction, cost_s })
    }

    /// The snapshots are lost, so most steps that are yet to be reversed are repeated once more.
    fn cost_of_moving_s(&self, progress: Progress) -> f64 {
        let restart_s = (RESTART * self.node.slack()).as_secs_f64();
        if self.allocation.spec.options.goal == Goal::Forward {
            return restart_s;
        }
        let reversed = progress.reversed_steps as f64 / progress.forward_steps.max(1) as f64;
        let first_pass_s = self.allocation.earlier.forward_s + self.spent().forward_s;
        restart_s + REPEATING * (1.0 - reversed).max(0.0) * first_pass_s
    }

    async fn deal(
        &self,
        ready: &PreparedJob,
        speeds: &[f64],
    ) -> Result<Option<PreparedJob>, EpochError> {
        let Some(dealer) = ready.planned.dealer.clone() else {
            let planned = self.plan(&ready.compiled, None, speeds.into(), true);
            return Ok(Some(PreparedJob { planned: planned.await?.into(), ..ready.clone() }));
        };
        let order = Order::Deal(Dealing { dealer, machines: shares(&self.room().seats, speeds) });
        let dealt = self.node.start_worker(order)?.answer().await?;
        let Event::Dealt(workers) = dealt else { return Err(EpochError::out_of_turn()) };
        Ok(workers.map(|workers| ready.redealt(workers)))
    }
}

/// What a running job has to go by.
struct Outlook {
    halves: [Stretch; 2],
    whole: Stretch,
    /// The part of the job that is still to do.
    left: f64,
    cost_s: f64,
}

impl Outlook {
    /// Both halves must say so, which a moment's load cannot bring about.
    fn pays(&self, old: &[Workload], new: &[Workload], seats: &[Capacity]) -> bool {
        self.halves.iter().all(|Stretch { speeds, job_s, .. }| {
            let saved_s = time(old, seats, speeds) - WAVERING * time(new, seats, speeds);
            saved_s > WORTH_A_MOVE * job_s && self.left * saved_s > self.cost_s
        })
    }
}

fn shares(seats: &[Capacity], speeds: &[f64]) -> Vec<MachineShare> {
    let share = |(seat, &speed): (&Capacity, &f64)| MachineShare {
        cores: seat.cores,
        bytes: seat.memory_bytes,
        speed,
    };
    seats.iter().zip(speeds).map(share).collect()
}

/// That of the machine which takes longest.
fn time(workloads: &[Workload], seats: &[Capacity], speeds: &[f64]) -> f64 {
    let each = workloads.iter().zip(shares(seats, speeds));
    each.map(|(load, share)| share.time(load.work, load.longest)).fold(0.0, f64::max)
}

/// The deal that there would be if ranks could be split.
fn ideal(workloads: &[Workload], seats: &[Capacity], speeds: &[f64]) -> Vec<Workload> {
    let powers = || shares(seats, speeds).into_iter().map(|share| share.power());
    let each = workloads.iter().map(|load| load.work).sum::<f64>() / powers().sum::<f64>();
    powers().map(|power| Workload { work: each * power, longest: 0.0 }).collect()
}
