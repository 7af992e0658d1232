//! How long a job on several machines rests between its checkpoints.
//!
//! A checkpoint's cost is guessed from its duration, but can be far more where cores are few. So
//! the first pass measures it too, by the steps that it takes during each and between them.

use ebbtide_contract::{Anchors, Boundary};
use ebbtide_protocol::timeouts::CHECKPOINT_SETTLING;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// The part of its time that a job gives to checkpoints, and what it adds for anchors.
const OVERHEAD: f64 = 0.02;
const FOR_ANCHORS: f64 = 0.01;
/// By how much a checkpoint slows the ranks while it is stored, if they fill the links by themselves.
const SLOWING: f64 = 1.0 / 3.0;
/// The same for blocks in reverse, which have repeats to go on with while a halo is late.
const SLOWING_IN_REVERSE: f64 = 1.0 / 8.0;
const GUESSES_KEPT: usize = 9;
/// The guess weighs as much as so many measurements which scatter by as much as the guess itself.
const GUESS_WEIGHT: f64 = 2.0;
/// The least and the most of it that is believed. Measurements miss some costs: see `journal/anchors.md`.
const BELIEVED: (f64, f64) = (1.0, 4.0);
/// Ranks advance in bursts, so fewer steps tell nothing of their pace.
const LEAST_STEPS: u64 = 8;
/// Faults come in runs. After one, the next is expected as long from now as that was ago, or in this time.
const NEXT_FAULT_S: f64 = 10.0;
/// Each checkpoint is a command for the controllers.
const LEAST_REST: Duration = Duration::from_millis(100);
/// From the start of one to that of the next, for blocks after a fault.
const CLOSEST: Duration = Duration::from_millis(500);

/// A time, and how far the ranks had come by then.
pub type Mark = (Instant, Boundary);

pub struct Taken {
    pub began: Mark,
    pub ended: Mark,
    /// For how long ranks were held, until they had agreed on a boundary.
    pub held: Duration,
    /// For how long the median machine stored pieces.
    pub stored: Duration,
    /// How many the job may keep.
    pub anchors: Option<u16>,
}

impl Taken {
    /// With the way to its boundary, which lies beyond all that the workers had queued.
    fn took(&self) -> Duration {
        self.ended.0 - self.began.0
    }
}

#[derive(Default)]
pub struct Pacing {
    /// They work on during a checkpoint, most of which is the wait for what they had queued.
    are_blocks: bool,
    anchors: Option<Anchors>,
    /// The start of an epoch that follows a fault.
    fault: Option<Instant>,
    last: Option<Taken>,
    /// What the last few are guessed to have cost, newest first.
    guesses_s: VecDeque<f64>,
    /// Of the measured costs, as multiples of their guesses: the count, the sum, and the sum of squares.
    moments: [f64; 3],
    /// Between the last two, if they were both in the first pass.
    step_s: Option<f64>,
}

impl Pacing {
    pub fn new(anchors: Option<Anchors>, fault: Option<Instant>) -> Self {
        Self { anchors, fault, ..Self::default() }
    }

    pub fn on_blocks(self, are_blocks: bool) -> Self {
        Self { are_blocks, ..self }
    }

    pub fn note(&mut self, taken: Taken) {
        let is_reverse = |it: &Taken| self.are_blocks && it.began.1.is_reverse();
        let slowing = if is_reverse(&taken) { SLOWING_IN_REVERSE } else { SLOWING };
        if self.last.as_ref().is_some_and(|last| is_reverse(last) != is_reverse(&taken)) {
            (self.guesses_s, self.moments) = Default::default();
        }
        self.guesses_s.push_front((taken.held + taken.stored.mul_f64(slowing)).as_secs_f64());
        self.guesses_s.truncate(GUESSES_KEPT);
        let rest = self.last.as_ref().and_then(|last| stretch(last.ended, taken.began));
        self.step_s = rest.map(|(seconds, steps)| seconds / steps.max(1) as f64);
        if let Some(step_s) = self.step_s.filter(|_| rest.is_some_and(|it| it.1 >= LEAST_STEPS))
            && let Some((seconds, steps)) = stretch(taken.began, taken.ended)
        {
            let ratio = (seconds - steps as f64 * step_s) / self.guess_s();
            (0..).zip(&mut self.moments).for_each(|(power, sum)| *sum += ratio.powi(power));
        }
        self.last = Some(taken);
    }

    /// `slack` is the cluster's.
    pub fn rest(&self, slack: u32) -> Duration {
        let mut least = CHECKPOINT_SETTLING * slack;
        if self.are_blocks {
            let closest = if self.fault.is_some() { CLOSEST * slack } else { least };
            let took = self.last.as_ref().map_or(Duration::ZERO, Taken::took);
            least = closest.saturating_sub(took).max(LEAST_REST * slack);
        }
        let Some(last) = self.last.as_ref().filter(|_| self.guesses_s.len() > 1) else {
            return least;
        };
        let cost_s = self.guess_s() * self.correction();
        // Young's interval, with which checkpoints and lost work together cost least.
        let after_fault_s = self.fault.map_or(f64::INFINITY, |at| {
            (2.0 * cost_s * (last.ended.0 - at).as_secs_f64().max(NEXT_FAULT_S)).sqrt()
        });
        let within =
            |interval_s: f64| Duration::from_secs_f64(interval_s).saturating_sub(last.took());
        let usual = within((cost_s / OVERHEAD).min(after_fault_s)).max(least);
        let anchor = self.anchors_apart_s(last, cost_s).map(within);
        anchor.map_or(usual, |rest| rest.max(LEAST_REST * slack).min(usual))
    }

    fn anchors_apart_s(&self, last: &Taken, cost_s: f64) -> Option<f64> {
        let Anchors { steps, apart, first_pass, .. } = self.anchors?;
        let apart = apart.max(steps.checked_div(last.anchors?.into())?);
        let afforded_s = cost_s / (OVERHEAD + FOR_ANCHORS / first_pass);
        Some(afforded_s.max(apart as f64 * self.step_s? + cost_s))
    }

    /// A median, since one slow checkpoint, as when a disk hesitates, must not leave a long stretch with none.
    fn guess_s(&self) -> f64 {
        let mut sorted = Vec::from(self.guesses_s.clone());
        sorted.sort_by(f64::total_cmp);
        sorted[(sorted.len() - 1) / 2].max(1e-3)
    }

    /// The guess gives way to the measurements as far as those agree with one another.
    fn correction(&self) -> f64 {
        let [count, sum, squares] = self.moments;
        let mean = sum / count.max(1.0);
        let weight = count * count / (1.0 + squares - sum * mean).max(1.0);
        ((GUESS_WEIGHT + weight * mean) / (GUESS_WEIGHT + weight)).clamp(BELIEVED.0, BELIEVED.1)
    }
}

/// Its seconds and steps, if it lies in the first pass.
fn stretch((began, from): Mark, (ended, to): Mark) -> Option<(f64, u64)> {
    (!to.is_reverse())
        .then(|| ((ended - began).as_secs_f64(), to.step().saturating_sub(from.step())))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEPS: u64 = 40_000;
    const STEP_S: f64 = 0.005;
    const STORED: Duration = Duration::from_millis(300);
    const ANCHORS: Anchors = Anchors { steps: STEPS, apart: 400, stride: 1, first_pass: 0.2 };

    /// A first pass in which checkpoints cost the given times, in turn. Gives their number, and their part of its time.
    fn run(mut pacing: Pacing, costs_s: &[f64], room: u16) -> (usize, f64) {
        let (mut at, mut count, mut lost_s) = ((Instant::now(), Boundary(0)), 0, 0.0);
        let after = |(time, Boundary(step)): Mark, span: Duration, lost_s: f64| {
            (time + span, Boundary(step + ((span.as_secs_f64() - lost_s) / STEP_S).round() as u64))
        };
        while at.1.0 < STEPS {
            let (began, cost_s) = (after(at, pacing.rest(1), 0.0), costs_s[count % costs_s.len()]);
            (at, count, lost_s) = (after(began, STORED, cost_s), count + 1, lost_s + cost_s);
            let (held, anchors) = (Duration::ZERO, Some(room));
            pacing.note(Taken { began, ended: at, held, stored: STORED, anchors });
        }
        (count, lost_s / (lost_s + STEPS as f64 * STEP_S))
    }

    #[test]
    fn checkpoints_take_their_share_whatever_each_costs() {
        for cost_s in [0.1, 0.2, 0.3] {
            let share = run(Pacing::default(), &[cost_s], 0).1;
            assert!((0.017..0.028).contains(&share), "{share} at {cost_s} s");
        }
    }

    #[test]
    fn anchors_come_as_closely_as_they_are_of_use_and_can_be_kept_and_afforded() {
        let with = |cost_s, room| run(Pacing::new(Some(ANCHORS), None), &[cost_s], room);
        let [useful, kept] = [256, 50].map(|room| with(0.1, room).0);
        assert!(useful.abs_diff(100) <= 5 && kept.abs_diff(50) <= 5, "{useful} and {kept}");
        assert!((0.06..0.075).contains(&with(0.2, 256).1));
    }

    #[test]
    fn a_pace_that_wavers_is_not_believed() {
        // Eight measurements whose mean is three times the guess.
        let [steady, wavering] = [0.1f64, 2.0].map(|scatter| {
            Pacing { moments: [8.0, 24.0, 8.0 * (9.0 + scatter.powi(2))], ..Pacing::default() }
                .correction()
        });
        assert!(steady > 2.9 && wavering < 2.0, "{steady} and {wavering}");
    }

    #[test]
    fn blocks_in_reverse_do_not_rest_after_the_wait_for_their_queue() {
        let rest = |are_blocks| {
            let (mut pacing, now) = (Pacing::default().on_blocks(are_blocks), Instant::now());
            for _ in 0..3 {
                let [began, ended] =
                    [0, 2].map(|s| (now + Duration::from_secs(s), Boundary::reverse(900 - s)));
                let (held, stored, anchors) = (Duration::ZERO, STORED, None);
                pacing.note(Taken { began, ended, held, stored, anchors });
            }
            pacing.rest(1)
        };
        assert!(rest(true) == LEAST_REST && rest(false) > Duration::from_millis(2900));
    }

    #[test]
    fn a_fault_brings_checkpoints_closer() {
        let [calm, after] =
            [None, Some(Instant::now())].map(|at| run(Pacing::new(None, at), &[0.3], 0).0);
        assert!(after > calm * 3 / 2, "{after} and {calm}");
    }
}
