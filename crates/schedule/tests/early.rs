//! A resumed reversal's sweeps are spread among the reversed steps, within the same memory.

use ebbtide_schedule::*;

const RHYTHM: Rhythm = Rhythm { forward: 8, offset: 3, reverse: 48 };

#[derive(Debug, Default)]
struct Counts {
    repeats: u64,
    /// The most repeats between two reversed steps.
    longest_wait: u64,
    pieces: u64,
}

/// Resumes at a state, in the first pass or in reverse, and checks every action.
fn carry_out(schedule: Schedule, durable: &[u64], (at, is_reverse): (u64, bool)) -> Counts {
    let mut cursor = Cursor::new(schedule);
    let mut early = Early::new(&mut cursor, durable, at, RHYTHM);
    let (mut stack, mut end) = (vec![0], if is_reverse { at } else { schedule.steps });
    stack.extend((at..end).filter(|&state| cursor.stores(state)));
    let (disk, start) = (schedule.disk, end);
    let mut on_disk = Vec::from_iter((at..end).filter(|&state| disk.position(state).is_some()));
    let lost = (0..at).filter_map(|state| disk.position(state));
    let lost = lost.fold(0, |groups, position| groups | disk.group(position));
    cursor.hold(Holding { groups: if is_reverse { 0 } else { !lost }, can_write: true });
    cursor.turn(end, durable.into());

    let (mut counts, mut wait, mut parked) = (Counts::default(), 0, None::<Vec<u64>>);
    let mut next = || match &mut early {
        Some(early) => early.next(&mut cursor),
        None => cursor.next(),
    };
    while let Some(action) = next() {
        match action {
            Action::Advance { from, to } | Action::Shelve { from, to } => {
                assert!(stack.last() == Some(&from) && from < to && to < end);
                on_disk.extend((from + 1..=to).filter(|_| matches!(action, Action::Shelve { .. })));
                (counts.repeats, wait) = (counts.repeats + to - from, wait + to - from);
                stack.push(to);
            }
            Action::Load(state) | Action::Unshelve(state) => {
                let held = if action == Action::Load(state) { durable } else { &on_disk };
                assert!(held.contains(&state) && stack.last() < Some(&state) && state < end);
                stack.push(state);
            }
            Action::Forget => _ = stack.remove(stack.len() - 2),
            Action::Drop => assert!(on_disk.contains(&stack.pop().unwrap())),
            Action::Park(kept) => assert!(parked.replace(stack.split_off(kept as usize)).is_none()),
            Action::Unpark => {
                stack.extend(parked.take().unwrap());
                counts.pieces += 1;
            }
            Action::Reverse(step) => {
                if end < start {
                    counts.longest_wait = counts.longest_wait.max(wait);
                }
                (end, wait) = (end - 1, 0);
                assert_eq!((stack.pop(), step, &parked), (Some(end), end, &None));
            }
        }
        assert!(stack.is_sorted());
        assert!(
            (stack.len() + parked.as_ref().map_or(0, Vec::len)) as u64 <= schedule.snapshots + 1
        );
    }
    assert_eq!(end, 0);
    counts
}

fn on_blocks(steps: u64, snapshots: u64, period: u64) -> Schedule {
    let states = (steps - 1).checked_div(period).map_or(0, |periods| periods.saturating_sub(1));
    let disk = DiskLevel { states, period };
    Schedule { long_runs: true, disk, ..Schedule::alone(steps, snapshots) }
}

#[test]
fn a_reversal_waits_only_for_the_sweep_from_its_first_anchor() {
    let durable = Vec::from_iter((1..13).map(|n| n * 1500 + n * n * 97 % 400));
    for period in [0, 96] {
        for (at, is_reverse) in [(10_400, true), (12_300, false), (20_000, true)] {
            let before = Vec::from_iter(durable.iter().copied().filter(|&state| state <= at));
            let counts = carry_out(on_blocks(20_000, 144, period), &before, (at, is_reverse));
            assert!(counts.longest_wait <= 2 * 144, "{counts:?} from {at}");
            assert!(counts.repeats < 2 * at + (20_000 - at) * u64::from(!is_reverse), "{counts:?}");
        }
    }
}

#[test]
fn early_sweeps_leave_the_stretches_of_a_full_disk_level_whole() {
    let durable = Vec::from_iter((1..20).map(|n| n * 480));
    let counts = carry_out(on_blocks(20_000, 50, 48), &durable, (9600, true));
    assert!(counts.longest_wait <= 3 * 48, "{counts:?}");
    assert!(counts.repeats <= 2 * 9600, "{counts:?}");
}

#[test]
fn any_schedule_resumes_with_any_anchors() {
    let mut seed = 1u64;
    let mut below = |end: u64| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) % end
    };
    let mut pieces = 0;
    for _ in 0..3000 {
        let (steps, snapshots) = (50 + below(900), 2 + below(60));
        let (period, at) = (below(2) * (1 + below(snapshots)), below(steps));
        let mut durable = Vec::from_iter((0..below(12)).map(|_| below(at + 1)));
        durable.sort_unstable();
        durable.dedup();
        let schedule = Schedule { long_runs: below(4) > 0, ..on_blocks(steps, snapshots, period) };
        pieces += carry_out(schedule, &durable, (at, below(2) == 0)).pieces;
    }
    assert!(pieces > 3000, "{pieces}");
}

/// Early sweeps once took a quarter of the snapshots whatever that cost.
#[test]
fn a_loss_costs_each_remaining_step_at_most_one_more_repeat() {
    for (steps, snapshots) in [(150, 8), (3500, 8), (1500, 20), (5000, 30), (4000, 60)] {
        for period in [0, snapshots - 1, 2 * snapshots] {
            let schedule = on_blocks(steps, snapshots, period);
            for (at, anchors) in [(steps / 2, 0), (steps - 1, 0), (steps - 1, 1), (steps - 1, 9)] {
                let durable = Vec::from_iter((1..=anchors).map(|n| n * at / 10));
                for (is_reverse, left) in [(true, at), (false, steps)] {
                    let repeats = carry_out(schedule, &durable, (at, is_reverse)).repeats;
                    let most = (schedule.steepest() + 1.0) * left as f64;
                    assert!(repeats as f64 <= most, "{repeats} from {at} of {schedule:?}");
                }
            }
        }
    }
}
