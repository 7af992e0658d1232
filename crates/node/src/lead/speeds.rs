//! Measuring how fast an epoch's machines are, and remembering that for the next job.
//!
//! The lead compares the time for which each machine's ranks have run with their planned work. Only
//! the ratios mean anything to another program, so a node is rated against the others.

use super::Lead;
use crate::epoch_error::EpochError;
use crate::worker_group::{SeatStatus, Task};
use ebbtide_protocol::orders::Planned;
use ebbtide_protocol::timeouts::{SPEED_INTERVAL, SPEED_KEPT, SPEEDS_AVERAGED, SPEEDS_WATCHED};
use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// A step that is under way has been worked on and is not yet counted, so a stretch needs several.
/// Two machines' errors together are then less than the difference for which a job moves.
const LEAST_STEPS: u64 = 12;
/// With less than this part of another's work, a machine mostly waits, and shows nothing of its speed.
pub const NEGLIGIBLE: f64 = 0.02;
/// Ranks run ahead of each other, so the count of their work corrects the plan only beyond this factor.
/// Two machines' errors together are then less than the slowness for which one loses all its ranks.
const COUNT_DOUBTED: f64 = 1.5;
const READINGS_KEPT: usize = 2 * SPEEDS_WATCHED.1.div_duration_f64(SPEED_INTERVAL) as usize;

/// How fast this node's cores were in its last job on several machines.
#[derive(Default)]
pub struct Rating(Mutex<Option<(Instant, f64)>>);

impl Rating {
    pub fn speed(&self) -> f64 {
        let rating = self.0.lock().unwrap().filter(|(at, _)| at.elapsed() < SPEED_KEPT);
        rating.map_or(1.0, |(_, speed)| speed)
    }

    pub fn set(&self, speed: f64) {
        *self.0.lock().unwrap() = Some((Instant::now(), speed));
    }
}

/// What a deal gives one machine, in the planner's nanoseconds for the whole job.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    pub work: f64,
    /// That of the busiest rank, which no second core can help.
    pub longest: f64,
}

/// The machines' latest readings, oldest first.
#[derive(Default)]
pub struct Timesheet {
    /// By seat, the speeds at which they were rated when the epoch began.
    pub rated: Vec<f64>,
    /// By phase and seat, the work that the whole job would have if it were all like that phase.
    work: Vec<Vec<f64>>,
    are_blocks: bool,
    /// By seat, its planned work and its threads.
    seats: Vec<(f64, usize)>,
    /// The time loop of which all the readings are.
    phase: usize,
    /// Of the seats that have ranks.
    readings: VecDeque<(Instant, Vec<Reading>)>,
}

struct Reading {
    steps: u64,
    fraction: f64,
    busy_s: f64,
    work: u64,
}

/// What the machines did between two readings.
pub struct Stretch {
    pub lasted: Duration,
    /// What the whole job would take at this pace.
    pub job_s: f64,
    /// By seat, the planned work that a core did in a second, or would have by its rating.
    pub speeds: Vec<f64>,
}

impl Timesheet {
    pub fn expect(&mut self, planned: &Planned) {
        self.are_blocks = planned.dealer.is_none();
        self.seats = vec![(0.0, 0); self.rated.len()];
        for portion in &planned.workers {
            let (work, threads) = &mut self.seats[portion.seat];
            (*work, *threads) = (*work + portion.work, *threads + portion.threads);
        }
        let all: f64 = planned.workers.iter().map(|portion| portion.work).sum();
        let scaled = |phase| {
            let work = planned.work_in(phase..=phase, self.rated.len());
            let scale = all / work.iter().sum::<f64>();
            work.iter().map(|own| own * scale).collect()
        };
        self.work = (0..planned.phase_work.first().map_or(0, Vec::len)).map(scaled).collect();
    }

    /// By seat, its part of a step's work just now, and its threads.
    pub fn shares(&self, statuses: &[SeatStatus]) -> Vec<(f64, usize)> {
        let has_cells = statuses.iter().any(|status| status.cells > 0);
        let own = |(status, &(work, threads)): (&SeatStatus, &(f64, usize))| {
            (if has_cells { status.cells as f64 } else { work }, threads)
        };
        let each = statuses.iter().zip(&self.seats).map(own);
        let all = each.clone().map(|(work, _)| work).sum::<f64>().max(f64::MIN_POSITIVE);
        each.map(|(work, threads)| (work / all, threads)).collect()
    }

    /// Takes a reading if one is due, and all have ended a step since the last.
    pub fn note(&mut self, statuses: &[SeatStatus]) {
        if self.readings.back().is_some_and(|(at, _)| at.elapsed() < SPEED_INTERVAL) {
            return;
        }
        let begun = |status: &SeatStatus| {
            let at = status.progress.filter(|at| at.fraction > 0.0)?;
            let steps = at.forward_steps + at.reversed_steps;
            Some(Reading { steps, fraction: at.fraction, busy_s: status.busy_s, work: status.work })
        };
        let working = statuses.iter().filter(|status| status.progress.is_some() || !status.done);
        let Some(now) = working.clone().map(begun).collect::<Option<Vec<_>>>() else { return };
        let mut phases = working.map(|status| status.phase);
        let common = phases.next().filter(|&first| first % 2 == 1 && phases.all(|it| it == first));
        let Some(phase) = common else { return };
        if std::mem::replace(&mut self.phase, phase) != phase {
            self.readings.clear();
        }
        if self.readings.back().is_none_or(|(_, last)| are_apart(last, &now, 1)) {
            self.readings.drain(..self.readings.len().saturating_sub(READINGS_KEPT));
            self.readings.push_back((Instant::now(), now));
        }
    }

    /// The halves of the shortest stretch up to now that has lasted so long, and then the whole.
    pub fn latest(&self, span: Duration, workloads: &[Workload]) -> Option<[Stretch; 3]> {
        let (first, last) = (self.older_than(span)?, self.readings.len() - 1);
        let latest_middle = self.well_before(last)?;
        let first = first.min(self.well_before(latest_middle)?);
        let is_far_enough = |&middle: &usize| self.well_before(middle) >= Some(first);
        let middle =
            (first.midpoint(last)..latest_middle).find(is_far_enough).unwrap_or(latest_middle);
        let stretch = |from, to| self.stretch(from, to, workloads);
        Some([stretch(first, middle)?, stretch(middle, last)?, stretch(first, last)?])
    }

    /// How long the shortest stretch up to now that has two halves has lasted.
    pub fn shortest(&self) -> Option<Duration> {
        let last = self.readings.len().checked_sub(1)?;
        let first = self.well_before(self.well_before(last)?)?;
        Some(self.readings[last].0 - self.readings[first].0)
    }

    /// The latest reading from which a stretch to that one has enough steps.
    fn well_before(&self, reading: usize) -> Option<usize> {
        let (_, end) = self.readings.get(reading)?;
        self.readings.range(..reading).rposition(|(_, start)| are_apart(start, end, LEAST_STEPS))
    }

    fn older_than(&self, span: Duration) -> Option<usize> {
        let (end, _) = self.readings.back()?;
        self.readings.iter().rposition(|(at, _)| *end - *at >= span)
    }

    fn stretch(&self, from: usize, to: usize, workloads: &[Workload]) -> Option<Stretch> {
        let ((start, before), (end, after)) = (self.readings.get(from)?, self.readings.get(to)?);
        let working = || (0..workloads.len()).filter(|&seat| workloads[seat].work > 0.0);
        let each = || working().zip(before.iter().zip(after));
        let planned = |(seat, (before, after)): (usize, (&Reading, &Reading))| {
            let work = self.work.get(self.phase).map_or(workloads[seat].work, |all| all[seat]);
            work * (after.fraction - before.fraction)
        };
        let ran = |(_, (before, after)): (_, (&Reading, &Reading))| {
            after.work.saturating_sub(before.work) as f64
        };
        // Data may have dealt the work out otherwise than the plan supposed, and so do sliding cuts.
        let doubt = if self.are_blocks { 1.0 } else { COUNT_DOUBTED };
        let [all_planned, all_ran] = [each().map(planned).sum::<f64>(), each().map(ran).sum()];
        let speed = |it @ (seat, (before, after)): (usize, (&Reading, &Reading))| {
            let counted = if all_ran > 0.0 { all_planned * ran(it) / all_ran } else { planned(it) };
            let work = planned(it).max(counted / doubt).min(counted * doubt);
            let of_job = workloads[seat].work * (after.fraction - before.fraction);
            let speed = work / (after.busy_s - before.busy_s);
            (work > NEGLIGIBLE * of_job && speed.is_normal() && speed > 0.0).then_some(speed)
        };
        let shown = Vec::from_iter(each().filter_map(|it| Some((it.0, speed(it)?))));
        // A block that has lost all its cells keeps its rating.
        if shown.is_empty() || !self.are_blocks && shown.len() < working().count() {
            return None;
        }
        let ratios = Vec::from_iter(shown.iter().map(|&(seat, speed)| speed / self.rated[seat]));
        let scale = geometric_mean(&ratios);
        let mut speeds = Vec::from_iter(self.rated.iter().map(|rating| scale * rating));
        shown.into_iter().for_each(|(seat, speed)| speeds[seat] = speed);
        let lasted = *end - *start;
        let job_s = lasted.as_secs_f64() / (after.first()?.fraction - before.first()?.fraction);
        Some(Stretch { lasted, job_s, speeds })
    }

    /// Together the machines keep the rating that they had, so they still compare with those that
    /// took no part. The new figures count for `weight`, and the old for the rest.
    fn ratings(&self, speeds: &[f64], weight: f64) -> Vec<f64> {
        let scale = geometric_mean(&self.rated) / geometric_mean(speeds);
        let each = self.rated.iter().zip(speeds);
        each.map(|(old, new)| old.powf(1.0 - weight) * (scale * new).powf(weight)).collect()
    }
}

fn are_apart(start: &[Reading], end: &[Reading], least_steps: u64) -> bool {
    start.iter().zip(end).all(|(start, end)| end.steps >= start.steps + least_steps)
}

fn geometric_mean(all: &[f64]) -> f64 {
    (all.iter().map(|speed| speed.ln()).sum::<f64>() / all.len() as f64).exp()
}

impl Lead {
    /// By seat.
    pub fn workloads(&self, planned: &Planned) -> Vec<Workload> {
        let mut all = vec![Workload::default(); self.allocation.seats.len()];
        for portion in &planned.workers {
            let Workload { work, longest } = &mut all[portion.seat];
            (*work, *longest) = (*work + portion.work, longest.max(portion.longest));
        }
        all
    }

    /// Nodes on one machine share its cores, so what they show of their speeds is noise.
    pub async fn recall_speeds(&self) -> Result<(), EpochError> {
        let speeds = match self.spans_machines() {
            true => self.ask_all(|_| Task::Speed).await?,
            false => vec![1.0; self.allocation.seats.len()],
        };
        self.timesheet.lock().unwrap().rated = speeds;
        Ok(())
    }

    pub fn rated_speeds(&self) -> Vec<f64> {
        self.timesheet.lock().unwrap().rated.clone()
    }

    /// A short job changes the ratings little.
    pub async fn rate_at_end(&self, planned: &Planned) -> Result<(), EpochError> {
        let workloads = self.workloads(planned);
        let stretch = {
            let timesheet = self.timesheet.lock().unwrap();
            let first = timesheet.older_than(SPEEDS_AVERAGED).unwrap_or(0);
            let last = timesheet.readings.len().saturating_sub(1);
            let latest = timesheet.well_before(last);
            latest.and_then(|latest| timesheet.stretch(first.min(latest), last, &workloads))
        };
        let Some(Stretch { lasted, speeds, .. }) = stretch else { return Ok(()) };
        self.rate(&speeds, &workloads, lasted.div_duration_f64(lasted + SPEEDS_WATCHED.0)).await
    }

    /// The rating of a machine with no ranks is left to lapse, so that it is tried again.
    pub async fn rate(
        &self,
        speeds: &[f64],
        workloads: &[Workload],
        weight: f64,
    ) -> Result<(), EpochError> {
        let ratings = self.timesheet.lock().unwrap().ratings(speeds, weight);
        let rate = |seat: usize| Task::Rate((workloads[seat].work > 0.0).then_some(ratings[seat]));
        self.ask_all::<()>(rate).await.map(drop)
    }
}

#[test]
fn a_machine_to_which_data_gives_more_work_is_not_rated_a_straggler() {
    let slowness = |work| {
        let reading = |part: u64, busy_s, work| Reading {
            steps: 20 * part,
            fraction: 0.1 * part as f64,
            busy_s,
            work,
        };
        let readings = [
            [reading(0, 0.0, 0), reading(0, 0.0, 0)],
            [reading(1, 1.0, 1), reading(1, 10.0, work)],
        ];
        let readings = readings.map(|both| (Instant::now(), both.into())).into();
        let timesheet = Timesheet { rated: vec![1.0; 2], readings, ..Timesheet::default() };
        let speeds =
            timesheet.stretch(0, 1, &[Workload { work: 1.0, longest: 1.0 }; 2]).unwrap().speeds;
        speeds[0] / speeds[1]
    };
    assert!(slowness(10) < ebbtide_protocol::orders::SLOWNESS && slowness(1) > 9.9);
}
