//! Finding a machine that is alive, but so slow that the job is better off without it.

use super::hired::Trouble;
use super::lead::Lead;
use crate::controller::ledger::Cause;
use crate::worker::Prepared;
use std::time::Duration;

/// Doubled by each machine or link that the job has already shunned.
const WINDOW: Duration = Duration::from_secs(5);
/// How many windows on end a machine must lag, and how many more the job must have before it.
const LAGGING_WINDOWS: u32 = 2;
const WINDOWS_LEFT: f64 = 6.0;
/// Doing without one machine costs at most a factor of two.
const SLOWNESS: f64 = 3.0;

/// What one machine did in a window.
#[derive(Clone, Copy)]
struct Effort {
    /// The planner's estimate for the whole job.
    work: f64,
    threads: usize,
    busy_s: f64,
}

impl Lead {
    pub async fn find_straggler(&self, prepared: &Prepared) -> Trouble {
        let window = WINDOW * (1 << self.charge.blames.min(8));
        let mut efforts =
            vec![Effort { work: 0.0, threads: 0, busy_s: 0.0 }; self.charge.seats.len()];
        for portion in &prepared.workers {
            efforts[portion.seat].work += portion.work;
            efforts[portion.seat].threads += portion.threads;
        }
        let (mut suspect, mut windows) = (None, 0);
        loop {
            let before = self.standings.borrow().clone();
            tokio::time::sleep(window).await;
            let after = self.standings.borrow();
            for (effort, (before, after)) in efforts.iter_mut().zip(before.iter().zip(&*after)) {
                effort.busy_s = after.busy_s - before.busy_s;
            }
            let found = straggler(&efforts, window).filter(|&seat| {
                let done =
                    |all: &[super::crew::Standing]| all[seat].progress.map_or(0.0, |p| p.fraction);
                1.0 - done(&after) > WINDOWS_LEFT * (done(&after) - done(&before))
            });
            windows = if found == suspect { windows + 1 } else { 1 };
            suspect = found;
            if let Some(seat) = suspect.filter(|_| windows >= LAGGING_WINDOWS) {
                let seat = &self.charge.seats[seat];
                let reason = format!("node {} is much slower than the others", seat.address);
                return Trouble::setback(Cause::Blame { by: seat.boot, on: seat.boot }, reason);
            }
        }
    }
}

/// The machine that holds the others up, and takes much longer than most for the same work. Load
/// that all share, or work that is dealt unevenly, makes none.
fn straggler(efforts: &[Effort], window: Duration) -> Option<usize> {
    let working = efforts.iter().enumerate().filter(|(_, effort)| effort.work > 0.0);
    let mut paces: Vec<_> = working.map(|(seat, e)| (e.busy_s / e.work, seat)).collect();
    paces.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (worst, seat) = paces.pop()?;
    let (usual, _) = paces.get(paces.len() / 2)?;
    let Effort { busy_s, threads, .. } = efforts[seat];
    let saturated = busy_s > 0.6 * threads as f64 * window.as_secs_f64();
    (saturated && *usual > 0.0 && worst > SLOWNESS * usual).then_some(seat)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(machines: &[(f64, f64)]) -> Option<usize> {
        let effort = |&(work, busy_s): &(f64, f64)| Effort { work, threads: 1, busy_s };
        straggler(&machines.iter().map(effort).collect::<Vec<_>>(), WINDOW)
    }

    #[test]
    fn only_a_slow_machine_that_holds_the_others_up_is_a_straggler() {
        assert_eq!(among(&[(1.0, 1.0), (1.0, 5.0), (1.0, 1.2)]), Some(1));
        assert_eq!(among(&[(1.0, 5.0), (1.0, 5.0), (1.0, 4.0)]), None, "all are loaded");
        assert_eq!(among(&[(1.0, 1.0), (5.0, 5.0), (1.0, 1.0)]), None, "it has more work");
        assert_eq!(among(&[(1.0, 0.1), (1.0, 1.0), (1.0, 0.1)]), None, "the network is the limit");
        assert_eq!(among(&[(1.0, 5.0)]), None);
    }
}
