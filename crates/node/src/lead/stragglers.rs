//! Finding that a job which runs should move to other machines.

use super::Lead;
use super::preparation::PreparedJob;
use super::speeds::NEGLIGIBLE;
use crate::epoch_error::EpochError;
use crate::worker_group::{SeatStatus, slowest};
use ebbtide_controller::MoveReason;
use ebbtide_controller::ledger::Cause;
use ebbtide_protocol::orders::{Planned, SLOWNESS};
use ebbtide_protocol::timeouts::{STEP_AWAITED, STRAGGLER_WINDOW};
use std::time::Duration;
use tokio::time::Instant;

/// How often in a window the lead looks whether another job waits for its machines.
const GLANCES: u32 = 25;
/// How many windows on end must give the same verdict. Each machine or link that the job has shunned
/// doubles it for the next.
pub const LASTING: u32 = 2;
/// Cores or a link that are in use for this part of the time can hold a job up.
pub const SATURATED: f64 = 0.6;
/// A job that is nearer to its end than this stays where it is.
const ENDING: Duration = Duration::from_secs(30);

/// What one machine did in a window.
#[derive(Clone, Copy, Default)]
struct Effort {
    /// The planner's estimate for the phases that were under way.
    work: f64,
    /// Its estimate for what the ranks really ran, which data or sliding cuts may have chosen.
    ran: f64,
    threads: usize,
    busy_s: f64,
    /// The part of the job that its ranks did.
    done: f64,
    /// The steps that they repeated, which are no part of that.
    repeats: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Stay,
    Shun(usize),
    Asked(MoveReason),
}

pub enum Move {
    /// Away from a node that wants to stop,
    Leave(EpochError),
    /// or from one that is slow.
    Shun(EpochError),
    /// At the leader's wish or for speed, which is not worth the work since the last checkpoint.
    Asked(Cause, &'static str),
}

const MAKING_WAY: Move = Move::Asked(Cause::Moved, "making way for other jobs");
const REDEALING: Move = Move::Asked(Cause::Redealt, "moving ranks to the faster machines");

impl Lead {
    /// Returns only once there is a reason to move.
    pub async fn find_move(&self, ready: &PreparedJob) -> Move {
        let leaver = |all: &Vec<SeatStatus>| all.iter().position(|seat_status| seat_status.leaving);
        let mut seat_statuses = self.seat_statuses.subscribe();
        let better = async {
            let better = self.find_better_machines(ready).await;
            if let Move::Asked(Cause::Moved, _) = better {
                // Or the next epoch would deal evenly, and have to measure the speeds all over again.
                _ = self.rate_at_end(&ready.planned).await;
            }
            better
        };
        let seat = tokio::select! {
            biased;
            Ok(all) = seat_statuses.wait_for(|all| leaver(all).is_some()) => leaver(&all),
            better = better => return better,
            () = self.find_better_deal(ready) => return REDEALING,
        };
        let address = &self.allocation.seats[seat.unwrap_or(0)].address;
        Move::Leave(EpochError::setback(
            Cause::Departure,
            format_args!("node {address} was stopped"),
        ))
    }

    /// Returns only if the job must make way, and its ranks come to no boundary for a checkpoint.
    pub async fn find_endless_step(&self) -> EpochError {
        let moves = self.allocation.count(Cause::Moved);
        let (glance, patience) = (STRAGGLER_WINDOW / GLANCES, STEP_AWAITED * (1 << moves.min(16)));
        let (mut done, mut waited) = (0, Duration::ZERO);
        loop {
            tokio::time::sleep(glance).await;
            let before =
                std::mem::replace(&mut done, self.seat_statuses.borrow().iter().map(steps).sum());
            let (cause, why) = match *self.worker_group.move_reason.lock().unwrap() {
                Some(MoveReason::Share) if done == before => {
                    (Cause::Moved, "making way for other jobs")
                }
                Some(MoveReason::Drain) if done == before => {
                    (Cause::Departure, "leaving a drained machine")
                }
                _ => {
                    waited = Duration::ZERO;
                    continue;
                }
            };
            waited += glance;
            if waited >= patience {
                return EpochError::setback(cause, format_args!("{why}, in the middle of a step"));
            }
        }
    }

    /// Returns only if it finds a straggler, or the leader asks it to move.
    async fn find_better_machines(&self, ready: &PreparedJob) -> Move {
        let (mut verdict, mut windows, mut is_ending) = (Verdict::Stay, 0, true);
        let mut wished = None;
        let reason = || *self.worker_group.move_reason.lock().unwrap();
        loop {
            let before = self.seat_statuses.borrow().clone();
            let began = Instant::now();
            let (after, straggler) = loop {
                tokio::time::sleep(STRAGGLER_WINDOW / GLANCES).await;
                if !is_ending && reason() == Some(MoveReason::Share) {
                    return MAKING_WAY;
                }
                if began.elapsed() >= STRAGGLER_WINDOW {
                    let after = self.seat_statuses.borrow().clone();
                    if let Some(straggler) = judge(&ready.planned, &before, &after) {
                        break (after, straggler);
                    }
                }
            };
            let done = |all: &[SeatStatus]| {
                slowest(all.iter().filter_map(|it| it.progress))
                    .map_or(0.0, |progress| progress.fraction)
            };
            let lasted = began.elapsed();
            is_ending = is_near_its_end(done(&before), done(&after), lasted);
            let straggler = match straggler {
                None if !is_ending => {
                    self.slow_link(&ready.planned, [&before, &after], lasted).await
                }
                found => found,
            };
            let latest = match straggler {
                _ if is_ending => Verdict::Stay,
                Some((seat, _)) => Verdict::Shun(seat),
                None => reason().map_or(Verdict::Stay, Verdict::Asked),
            };
            (verdict, windows) = (latest, if latest == verdict { windows + 1 } else { 1 });
            // Counted apart, or a machine that is a straggler now and then would keep the job small.
            // It goes by the clock, since a window lasts for at least a step.
            let is_wished = !is_ending && reason() == Some(MoveReason::Grow);
            wished = wished.or(Some(Instant::now())).filter(|_| is_wished);
            let wishes = wished
                .map_or(0, |since| 1 + since.elapsed().div_duration_f32(STRAGGLER_WINDOW) as u32);
            let endured = LASTING << self.allocation.blames.min(8);
            match verdict {
                Verdict::Shun(seat) if windows >= endured => {
                    if let Some((_, slowness)) = straggler
                        && self.relieve(ready, seat, slowness).await
                    {
                        return REDEALING;
                    }
                    let seat = &self.allocation.seats[seat];
                    let reason = format!("node {} is much slower than the others", seat.address);
                    let cause = Cause::Blame { by: seat.boot, on: seat.boot };
                    return Move::Shun(EpochError::setback(cause, reason));
                }
                _ if wishes >= LASTING => {
                    return Move::Asked(Cause::Moved, "moving to more machines");
                }
                Verdict::Asked(MoveReason::Drain) => {
                    return Move::Asked(Cause::Departure, "leaving a drained machine");
                }
                Verdict::Asked(MoveReason::Share) => return MAKING_WAY,
                _ => {}
            }
        }
    }
}

/// By the parts of the job that were done before and after a window, which lasts at least a step.
fn is_near_its_end(before: f64, after: f64, lasted: Duration) -> bool {
    1.0 - after < ENDING.div_duration_f64(lasted) * (after - before)
}

fn steps(status: &SeatStatus) -> u64 {
    let at = status.progress.unwrap_or_default();
    at.forward_steps + at.recomputed_steps + at.reversed_steps
}

/// The window's [`straggler`], or `None` if it is too soon to tell.
///
/// A part of a step tells nothing, since the others may have done theirs. A frozen machine shows all
/// the same. One that has run ahead may end no step for long, so most are enough to find a straggler.
fn judge(
    planned: &Planned,
    before: &[SeatStatus],
    after: &[SeatStatus],
) -> Option<Option<(usize, f64)>> {
    let each = || before.iter().zip(after).enumerate().filter(|(_, (_, now))| !now.done);
    let is_frozen = each().any(|(_, (then, now))| {
        now.frozen_s - then.frozen_s >= STRAGGLER_WINDOW.as_secs_f64() / 2.0
    });
    let within = each().filter(|(_, (then, now))| !is_frozen && steps(now) == steps(then));
    let within_a_step = Vec::from_iter(within.map(|(seat, _)| seat));
    if !within_a_step.is_empty() && 2 * within_a_step.len() >= each().count() {
        return None;
    }
    let mut efforts = efforts(planned, before, after);
    within_a_step.iter().for_each(|&seat| efforts[seat].work = 0.0);
    let straggler = straggler(&efforts);
    (straggler.is_some() || within_a_step.is_empty()).then_some(straggler)
}

fn efforts(planned: &Planned, before: &[SeatStatus], after: &[SeatStatus]) -> Vec<Effort> {
    let mut efforts = vec![Effort::default(); before.len()];
    for portion in &planned.workers {
        efforts[portion.seat].threads += portion.threads;
    }
    for (effort, (before, after)) in efforts.iter_mut().zip(before.iter().zip(after)) {
        let frozen_s = (after.frozen_s - before.frozen_s) * effort.threads as f64;
        effort.busy_s = frozen_s.max(after.busy_s - before.busy_s);
        effort.ran = after.work.saturating_sub(before.work) as f64;
        let [before, after] = [before, after].map(|it| it.progress.unwrap_or_default());
        effort.done = after.fraction - before.fraction;
        effort.repeats = after.recomputed_steps.saturating_sub(before.recomputed_steps);
    }
    let load = |&seat: &usize| efforts[seat].busy_s / efforts[seat].threads.max(1) as f64;
    let busiest = (0..efforts.len()).max_by(|a, b| load(a).total_cmp(&load(b))).unwrap_or(0);
    let [first, last] = [before, after].map(|all| all[busiest].phase);
    let work = planned.work_in(first.min(last)..=first.max(last), efforts.len());
    let ran = efforts[busiest].ran;
    for (effort, &own) in efforts.iter_mut().zip(&work) {
        let is_idle = own < NEGLIGIBLE * work[busiest] || effort.ran < NEGLIGIBLE * ran;
        effort.work = if is_idle { 0.0 } else { own };
    }
    efforts
}

/// The machine that holds the others up, and how many times as long as most it takes for the same
/// work. Load that all share, or work that is dealt unevenly, makes none.
fn straggler(efforts: &[Effort]) -> Option<(usize, f64)> {
    let working = efforts.iter().enumerate().filter(|(_, effort)| effort.work > 0.0);
    let mut paces: Vec<_> = working.map(|(seat, e)| (e.busy_s / e.work, seat)).collect();
    paces.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (worst, seat) = paces.pop()?;
    let &(usual, other) = paces.get(paces.len() / 2)?;
    let (Effort { busy_s, threads, done, repeats, ran, .. }, other) =
        (efforts[seat], efforts[other]);
    // One that is catching up takes more steps than those who ran ahead, and now wait for it.
    let gain = match done > 0.0 || other.done > 0.0 {
        true => done / other.done.max(f64::MIN_POSITIVE),
        false => repeats as f64 / other.repeats.max(1) as f64,
    };
    // Where steps are long, a window may also hold fewer of its steps than of theirs.
    let has_done_less = done > 0.0 && repeats <= other.repeats;
    let usual = usual * if has_done_less { gain } else { gain.max(1.0) };
    let saturated = busy_s > SATURATED * threads as f64 * STRAGGLER_WINDOW.as_secs_f64();
    let has_more_to_do = busy_s * other.ran < SLOWNESS * other.busy_s * ran;
    (saturated && !has_more_to_do && usual > 0.0 && worst > SLOWNESS * usual)
        .then(|| (seat, worst / usual))
}

#[test]
fn a_job_is_near_its_end_by_the_clock_and_not_by_its_steps() {
    let with_steps_of = |seconds| is_near_its_end(0.5, 0.6, Duration::from_secs(seconds));
    assert_eq!([5, 7, 8, 200].map(with_steps_of), [true, true, false, false]);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(machines: &[(f64, f64)]) -> Option<usize> {
        let effort = |&(work, busy_s): &(f64, f64)| Effort {
            work,
            ran: 0.0,
            threads: 1,
            busy_s,
            done: 0.1,
            repeats: 0,
        };
        straggler(&machines.iter().map(effort).collect::<Vec<_>>()).map(|(seat, _)| seat)
    }

    #[test]
    fn only_a_slow_machine_that_holds_the_others_up_is_a_straggler() {
        assert_eq!(among(&[(1.0, 1.0), (1.0, 5.0), (1.0, 1.2)]), Some(1));
        assert_eq!(among(&[(1.0, 5.0), (1.0, 5.0), (1.0, 4.0)]), None, "all are loaded");
        assert_eq!(among(&[(1.0, 1.0), (5.0, 5.0), (1.0, 1.0)]), None, "it has more work");
        assert_eq!(among(&[(1.0, 0.1), (1.0, 1.0), (1.0, 0.1)]), None, "the network is the limit");
        assert_eq!(among(&[(1.0, 5.0)]), None);
    }

    #[test]
    fn work_that_data_has_chosen_counts() {
        let is_found = |ran| {
            let other =
                Effort { work: 1.0, ran: 1.0, threads: 1, busy_s: 0.5, ..Effort::default() };
            straggler(&[Effort { ran, busy_s: 5.0, ..other }, other, other]).is_some()
        };
        assert_eq!([1.0, 3.0, 4.0, 10.0].map(is_found), [true, true, false, false]);
    }

    #[test]
    fn a_machine_that_catches_up_is_judged_by_its_steps() {
        let is_found = |(done, repeats), (others_done, others_repeats)| {
            let busy = Effort { work: 1.0, ran: 0.0, threads: 1, busy_s: 5.0, done, repeats };
            let other = Effort { busy_s: 0.5, done: others_done, repeats: others_repeats, ..busy };
            straggler(&[busy, other, other]).is_some()
        };
        assert!(!is_found((0.05, 0), (0.01, 0)), "it has half the speed");
        assert!(!is_found((0.0, 5), (0.0, 1)), "so it has when all repeat");
        assert!(is_found((0.02, 0), (0.01, 0)) && is_found((0.0, 2), (0.0, 1)));
        assert!(is_found((0.01, 9), (0.01, 0)), "the others may have no need to repeat");
        assert!(is_found((0.0, 0), (0.01, 0)) && is_found((0.0, 0), (0.0, 0)), "it is frozen");
    }
}
