//! Schedules are carried out on a stack of step numbers, and counted.

use ebbtide_schedule::*;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
struct Counts {
    repeats: u64,
    /// The states that were pushed and then had another pushed on them.
    writes: u64,
    loads: u64,
    /// The states on disk that could be read a stretch early.
    foreseen: u64,
}

/// Runs the first pass over `first`, reverses the steps before its end, and checks every action.
fn carry_out(schedule: Schedule, first: std::ops::Range<u64>, durable: Vec<u64>) -> Counts {
    carry_out_holding(schedule, first, durable, Holding { groups: u64::MAX, can_write: false })
}

fn carry_out_holding(
    schedule: Schedule,
    first: std::ops::Range<u64>,
    durable: Vec<u64>,
    holding: Holding,
) -> Counts {
    let (mut cursor, mut end) = (Cursor::new(schedule), first.end);
    let mut stack = vec![0];
    stack.extend(first.filter(|&state| cursor.stores(state)));
    assert!(stack.len() as u64 <= schedule.stored + 1);
    let mut counts = Counts { writes: stack.len() as u64 - 1, ..Counts::default() };
    let mut top_is_new = true;
    let (disk, mut written) = (schedule.disk, 0..0);
    cursor.hold(holding);
    cursor.turn(end, durable.clone());
    let mut foreseen = None;
    while let Some(action) = cursor.next() {
        if let Action::Unshelve(state) = action {
            assert!(foreseen.is_none_or(|foreseen| foreseen == state));
            foreseen = cursor.next_from_disk();
            counts.foreseen += u64::from(foreseen.is_some());
        }
        assert!(foreseen.is_none() || stack.len() as u64 <= schedule.snapshots);
        match action {
            Action::Unshelve(state) => {
                let is_held = holding.groups & disk.group(disk.position(state).unwrap()) != 0;
                assert!(is_held || written.contains(&state));
                assert!(stack.last() < Some(&state) && state < end);
                stack.push(state);
            }
            Action::Advance { from, to } | Action::Shelve { from, to } => {
                if let Action::Shelve { .. } = action {
                    assert!(holding.can_write);
                    written = from + 1..to;
                }
                assert!(stack.last() == Some(&from) && from < to && to < end);
                counts.repeats += to - from;
                counts.writes += u64::from(top_is_new);
                stack.push(to);
            }
            Action::Load(state) => {
                assert!(durable.contains(&state) && stack.last() < Some(&state) && state < end);
                counts.loads += 1;
                stack.push(state);
            }
            Action::Forget => {
                assert!(durable.contains(&stack.remove(stack.len() - 2)));
            }
            Action::Park(_) | Action::Drop | Action::Unpark => panic!("no sweep is early"),
            Action::Reverse(step) => {
                end -= 1;
                assert_eq!((stack.pop(), step), (Some(end), end));
            }
        }
        top_is_new = !matches!(action, Action::Reverse(_));
        assert!(stack.len() as u64 <= schedule.snapshots + 1);
    }
    assert_eq!(end, 0);
    counts
}

/// The fewest repeats by trying every first stride. A sweep that is not `free` is itself repeated.
fn fewest(of: Schedule, free: bool, known: &mut BTreeMap<(u64, u64, u64, bool), u64>) -> u64 {
    let Schedule { steps, snapshots, stored, .. } = of;
    if steps <= 1 {
        return 0;
    } else if snapshots == 0 {
        return 1 << 40;
    } else if stored == 0 {
        return fewest(Schedule::alone(steps, snapshots), false, known);
    } else if let Some(&repeats) = known.get(&(steps, snapshots, stored, free)) {
        return repeats;
    }
    let costs = (1..steps).map(|stride| {
        let rest =
            Schedule { steps: steps - stride, snapshots: snapshots - 1, stored: stored - 1, ..of };
        let sweep = if free { 0 } else { stride };
        sweep + fewest(Schedule::alone(stride, snapshots), false, known) + fewest(rest, free, known)
    });
    let repeats = costs.min().unwrap();
    known.insert((steps, snapshots, stored, free), repeats);
    repeats
}

#[test]
fn published_counts_are_met() {
    for row in include_str!("optimal_counts.csv").lines().skip(1) {
        let numbers: Vec<u64> = row.split(',').map(|n| n.parse().unwrap()).collect();
        let [steps, snapshots, advances, writes] = numbers[..] else { panic!("{row}") };
        let schedule = Schedule::alone(steps, snapshots);
        let counts = carry_out(schedule, 0..steps, vec![]);
        assert_eq!(steps + counts.repeats, advances + 1, "{row}");
        assert_eq!(schedule.repeats(), counts.repeats, "{row}");
        assert!(counts.writes <= writes, "{row}: {counts:?}");
    }
}

#[test]
fn small_schedules_equal_an_exhaustive_search() {
    let mut known = BTreeMap::new();
    for (steps, snapshots) in (0..=45).flat_map(|n| (1..=25).map(move |s| (n, s))) {
        for stored in 0..=snapshots {
            let schedule = Schedule { stored, ..Schedule::alone(steps, snapshots) };
            let repeats = carry_out(schedule, 0..steps, vec![]).repeats;
            assert_eq!(repeats, fewest(schedule, true, &mut known), "{schedule:?}");
            assert_eq!(repeats, schedule.repeats(), "{schedule:?}");
            let in_long_runs = Schedule { long_runs: true, ..schedule };
            assert_eq!(carry_out(in_long_runs, 0..steps, vec![]).repeats, repeats, "{schedule:?}");
        }
    }
}

#[test]
fn a_loop_may_stop_or_resume_anywhere() {
    for snapshots in [1, 2, 3, 7, 50] {
        let schedule = Schedule::alone(40, snapshots);
        for at in 0..=40 {
            assert!(carry_out(schedule, 0..at, vec![]).repeats <= schedule.repeats());
            carry_out(schedule, at..40, vec![]);
            let (bare, helped) = (vec![], vec![10, 20, 30]);
            let [bare, helped] = [bare, helped].map(|states| carry_out(schedule, at..at, states));
            if snapshots > 1 {
                assert_eq!(helped.loads, at.saturating_sub(1) / 10);
            }
            assert!(snapshots < 7 || helped.repeats <= bare.repeats);
        }
    }
}

#[test]
fn long_loops_are_walked_lazily() {
    let schedule = Schedule::alone(1_000_000, 200);
    assert_eq!(carry_out(schedule, 0..1_000_000, vec![]).repeats, schedule.repeats());
    for (snapshots, stored) in
        [(1, 1), (2, 0), (1000, 3), (MOST_STEPS / 2, 1), (u64::MAX, u64::MAX)]
    {
        let schedule = Schedule { stored, ..Schedule::alone(MOST_STEPS, snapshots) };
        assert_eq!(Cursor::new(schedule).wanted().is_some(), stored > 0);
        assert_eq!(schedule.repeats() == 0, stored == u64::MAX);
    }
}

const NEED: Need = Need { first: 300, reverse: 700, snapshot: 100 };

fn limits(rank_bytes: u64) -> Limits {
    Limits {
        pool: None,
        rank_bytes: Some(rank_bytes),
        machine_bytes: u64::MAX,
        max_recompute: 2.0,
        byte_cost: 0.0,
        disk: DiskLimits::default(),
    }
}

fn looping(steps: u64) -> Phase {
    Phase { steps, stride: 1, reversed: true, test: None, step_cost: 1.0 }
}

#[test]
fn a_refusal_names_the_least_budgets_that_work() {
    let (phases, ranks) = ([looping(1000)], [vec![NEED], vec![Need { snapshot: 10, ..NEED }]]);
    let refusal = plan(&phases, &ranks, limits(1000)).unwrap_err();
    assert!(plan(&phases, &ranks, limits(refusal.least_bytes - 1)).is_err());
    let schedules = plan(&phases, &ranks, limits(refusal.least_bytes)).unwrap();
    assert_eq!(peak_bytes(&ranks[0], &schedules), refusal.least_bytes);
    assert_eq!(
        refusal.to_string(),
        "a memory budget of 1000B a rank is too small: the job needs 2.15KiB to repeat its steps \
         at most 2 times, and no schedule fits in less than 700B. To run in 1000B, raise \
         max_recompute to 7"
    );
    let patient = |bytes| Limits { max_recompute: f64::INFINITY, ..limits(bytes) };
    assert_eq!(plan(&phases, &ranks, patient(700)).unwrap()[0].snapshots, 1);
    assert_eq!(plan(&phases, &ranks, patient(699)).unwrap_err().recompute, None);
    let unlimited = plan(&phases, &ranks, Limits { max_recompute: f64::MAX, ..limits(699) });
    assert!(unlimited.unwrap_err().to_string().contains("the job needs 700B, and no schedule"));
}

#[test]
fn no_stop_repeats_more_than_the_steepest_stretch() {
    for (steps, snapshots) in
        [7, 20, 45, 100, 257].into_iter().flat_map(|n| (1..=14).map(move |s| (n, s)))
    {
        for (stored, states) in (0..=snapshots).flat_map(|s| [(s, 0), (s, 1), (s, 5)]) {
            let schedule =
                Schedule { stored, ..Schedule::alone(steps, snapshots) }.with_disk(states, 4);
            for stop in 1..=steps {
                let repeats = carry_out(schedule, 0..stop, vec![]).repeats;
                let most =
                    (schedule.steepest() * stop as f64 + 1e-9).min(schedule.repeats() as f64);
                assert!(repeats as f64 <= most, "{repeats} after {stop} steps of {schedule:?}");
            }
        }
    }
}

#[test]
fn the_limit_on_repeats_holds_wherever_loops_stop() {
    let stopping = |steps| Phase { test: Some(steps as usize), ..looping(steps) };
    let (light, heavy) = (Need { snapshot: 10, ..NEED }, Need { snapshot: 1000, ..NEED });
    for (phases, needs) in [
        ([stopping(3000), looping(200)], [light, heavy]),
        ([Phase { reversed: false, ..stopping(3000) }, looping(200)], [light, heavy]),
        ([looping(200), stopping(300)], [light, heavy]),
        ([stopping(300), stopping(200)], [heavy, light]),
    ] {
        for max_recompute in [0.5, 1.5, 2.0, 3.3] {
            let within =
                |bytes| plan(&phases, &[needs.into()], Limits { max_recompute, ..limits(bytes) });
            let schedules = within(within(1).unwrap_err().least_bytes).unwrap();
            let excess = phases.iter().zip(schedules).map(|(phase, schedule)| {
                let repeats =
                    |stop| carry_out(schedule, 0..stop * u64::from(phase.reversed), vec![]).repeats;
                let stops = if phase.test.is_some() { 1 } else { phase.steps }..=phase.steps;
                stops
                    .map(|stop| repeats(stop) as f64 - max_recompute * stop as f64)
                    .fold(f64::MIN, f64::max)
            });
            assert!(excess.sum::<f64>() <= 1e-9, "{phases:?} with {max_recompute}");
        }
    }
}

/// As those of a job and of the run that it is compared with do.
#[test]
fn the_limit_on_repeats_holds_for_loops_that_stop_together() {
    let phases = [Phase { test: Some(0), ..looping(300) }; 2];
    for max_recompute in [0.5, 0.8, 1.2, 1.5, 2.0, 2.5] {
        let within =
            |bytes| plan(&phases, &[vec![NEED; 2]], Limits { max_recompute, ..limits(bytes) });
        let schedules = within(within(1).unwrap_err().least_bytes).unwrap();
        for stop in 1..=300 {
            let repeats: u64 =
                schedules.iter().map(|&it| carry_out(it, 0..stop, vec![]).repeats).sum();
            let each = repeats as f64 / (2 * stop) as f64;
            assert!(
                each <= max_recompute,
                "an early stop passes the limit: {each} for {max_recompute}"
            );
        }
    }
}

#[test]
fn loops_that_stop_together_are_judged_by_their_worst_stop() {
    for (steps, snapshot, disk_bytes) in
        [(40, 100, 0), (150, 10, 0), (150, 100, 0), (150, 700, 0), (150, 100, 2000)]
    {
        let phases = [Phase { test: Some(0), ..looping(steps) }; 2];
        let disk =
            DiskLimits { rank_bytes: disk_bytes, machine_bytes: u64::MAX, ..Default::default() };
        for bytes in (900..6000).step_by(130) {
            let within = |max_recompute| {
                let limits = Limits { max_recompute, disk, ..limits(bytes) };
                plan(&phases, &[vec![NEED, Need { snapshot, ..NEED }]], limits)
            };
            let Some(named) = within(0.0).unwrap_err().recompute else { continue };
            let schedules = within(named).unwrap();
            let each = |stop| {
                let repeats = schedules.iter().map(|&it| carry_out(it, 0..stop, vec![]).repeats);
                repeats.sum::<u64>() as f64 / (2 * stop) as f64
            };
            let worst = (1..=steps).map(each).fold(0.0, f64::max);
            assert!(worst <= named + 1e-9, "{worst} for {named}: {schedules:?}");
            assert!(disk_bytes > 0 || named <= worst + 1e-9, "{named} for {worst}: {schedules:?}");
        }
    }
}

#[test]
fn the_machines_bound_a_generous_budget() {
    let (phases, ranks) = ([looping(1000)], vec![vec![NEED]; 10]);
    let on = |machine_bytes| plan(&phases, &ranks, Limits { machine_bytes, ..limits(1 << 30) });
    assert_eq!(peak_bytes(&ranks[0], &on(50_000).unwrap()), 5000);
    assert!(on(10_000).unwrap_err().of_machines);
    assert_eq!(on(1 << 40).unwrap()[0].repeats(), 0);
}

#[test]
fn memory_is_left_unused_where_it_costs_more_than_the_steps_it_saves() {
    let ranks = [vec![Need { snapshot: 1 << 20, ..NEED }]];
    let snapshots = |steps_for_a_snapshot: f64, max_recompute| {
        let byte_cost = steps_for_a_snapshot / f64::from(1 << 20);
        let limits = Limits { byte_cost, max_recompute, ..limits(1 << 40) };
        plan(&[looping(1000)], &ranks, limits).unwrap()[0].snapshots
    };
    // From 44 snapshots on, each saves one step. Just below that, each saves about 45.
    assert_eq!(snapshots(0.9, 2.0), 999);
    assert!((43..=45).contains(&snapshots(3.0, 2.0)));
    assert!((499..=520).contains(&snapshots(3.0, 0.5)));
}

#[test]
fn loops_share_memory_as_well_as_one_long_loop_would() {
    let spin_up = Phase { reversed: false, ..looping(5000) };
    let phases = [spin_up, looping(300), looping(1), looping(300), looping(400)];
    let ranks = [vec![NEED; 5]];
    for snapshots in [8, 20, 50, 200, 600, 1000] {
        let budget = NEED.reverse + snapshots * NEED.snapshot;
        let schedules = plan(&phases, &ranks, limits(budget)).unwrap();
        assert!(peak_bytes(&ranks[0], &schedules) <= budget);
        let repeats: u64 = schedules.iter().map(|schedule| schedule.repeats()).sum();
        assert!(repeats <= Schedule::alone(1000, snapshots).repeats(), "{schedules:?}");
    }
}

#[test]
fn a_disk_level_repeats_what_it_says_whatever_becomes_of_it() {
    for (steps, snapshots, states) in [(60, 2, 5), (500, 3, 100), (500, 6, 3), (9000, 5, 400)] {
        for stored in [1, snapshots] {
            let plain = Schedule { stored, ..Schedule::alone(steps, snapshots) };
            let schedule = plain.with_disk(states, 4);
            assert!(schedule.disk.states == states && schedule.disk.period >= 4);
            assert_eq!(carry_out(schedule, 0..steps, vec![]).repeats, schedule.repeats());
            let periods = 4..=(steps - 1) / (states + 1);
            let others =
                periods.map(|period| Schedule { disk: DiskLevel { states, period }, ..plain });
            assert_eq!(others.map(Schedule::repeats).min(), Some(schedule.repeats()));
            for (groups, can_write) in [(0, false), (0, true), (0xf0f0_ffff_0000_00f1, true)] {
                for first in [0..steps / 3, steps / 3..steps, steps..steps] {
                    let holding = Holding { groups, can_write };
                    carry_out_holding(schedule, first, vec![steps / 7, steps / 4], holding);
                }
            }
        }
    }
}

#[test]
fn a_resumed_reversal_writes_its_disk_level_again() {
    let schedule = Schedule::alone(100_000, 10).with_disk(2000, 18);
    let [bare, helped] = [false, true].map(|can_write| {
        let (anchors, holding) = (vec![30_000, 60_000], Holding { groups: 0, can_write });
        carry_out_holding(schedule, 100_000..100_000, anchors, holding).repeats
    });
    assert!(helped < schedule.repeats() + 120_000 && bare > 2 * helped, "{helped} and {bare}");
}

#[test]
fn the_disk_is_used_where_it_pays_or_where_nothing_else_will_do() {
    let (phases, ranks) = ([looping(1_000_000)], vec![vec![NEED]; 2]);
    let on = |snapshots: u64, rank_bytes, byte_cost| {
        let machine_bytes = u64::MAX;
        let disk = DiskLimits {
            rank_bytes,
            machine_bytes,
            least_period: 18,
            byte_cost,
            ..Default::default()
        };
        plan(&phases, &ranks, Limits { disk, ..limits(600 + 100 * snapshots) }).map(|plan| plan[0])
    };
    let (dear, cheap) = (1e9, 0.01);
    assert_eq!(on(1200, u64::MAX, dear).unwrap().disk.states, 0);
    assert!(on(1200, u64::MAX, cheap).unwrap().repeats() < 1_000_000);
    let needed = on(120, u64::MAX, dear).unwrap();
    assert!(needed.repeats() <= 2_000_000 && (80..120).contains(&needed.disk.states), "{needed:?}");

    let refusal = on(120, 5000, cheap).unwrap_err();
    let least = (refusal.least_bytes - 600) / 100;
    assert!(on(least, 5000, cheap).unwrap().disk.states <= 50);
    assert!(on(least - 1, 5000, cheap).is_err());
    assert!(refusal.least_bytes < on(120, 0, cheap).unwrap_err().least_bytes);
}

#[test]
fn a_thousand_loops_share_memory_as_well_as_one_long_loop_would() {
    let phases: Vec<_> = (0..1000).map(|p| looping(20 + p * 37 % 100)).collect();
    let (steps, ranks) = (phases.iter().map(|phase| phase.steps).sum(), [vec![NEED; 1000]]);
    for snapshots in [12, 50, 400, 20_000, 100_000] {
        let budget = NEED.reverse + snapshots * NEED.snapshot;
        let schedules = plan(&phases, &ranks, limits(budget)).unwrap();
        assert!(peak_bytes(&ranks[0], &schedules) <= budget);
        let repeats: u64 = schedules.iter().map(|schedule| schedule.repeats()).sum();
        assert!(repeats <= Schedule::alone(steps, snapshots).repeats());
    }
    let hasty = |bytes| plan(&phases, &ranks, Limits { max_recompute: 0.5, ..limits(bytes) });
    let least = hasty(1000).unwrap_err().least_bytes;
    assert!(hasty(least).is_ok() && hasty(least - 1).is_err());
}

#[test]
fn no_durable_state_makes_a_reversal_repeat_more() {
    for (steps, snapshots) in [30, 61, 100].into_iter().flat_map(|n| (1..=6).map(move |s| (n, s))) {
        for (states, can_write) in [(0, false), (3, true), (100, true)] {
            let schedule = Schedule::alone(steps, snapshots).with_disk(states, 4);
            let holding = Holding { groups: 0, can_write };
            for end in [steps / 3, steps - 9, steps] {
                let repeats =
                    |durable| carry_out_holding(schedule, end..end, durable, holding).repeats;
                for (one, other) in
                    (1..end).flat_map(|one| (one..end).step_by(5).map(move |it| (one, it)))
                {
                    let (helped, bare) = (repeats(vec![one, other]), repeats(vec![]));
                    assert!(
                        helped <= bare,
                        "{helped} > {bare} with {one} and {other} of {end} in {schedule:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_state_on_disk_is_read_early_only_if_the_stretch_before_leaves_room() {
    for (snapshots, foreseen) in [(8, 0), (24, 0), (25, 8), (40, 8)] {
        let disk = DiskLevel { states: 9, period: 24 };
        let schedule = Schedule { disk, ..Schedule::alone(250, snapshots) };
        assert_eq!(carry_out(schedule, 0..250, Vec::new()).foreseen, foreseen, "{snapshots}");
    }
}

#[test]
fn halved_stretches_repeat_each_step_once_and_keep_to_their_snapshots() {
    for (snapshots, period) in [(20, 34), (20, 33), (20, 22), (9, 12), (20, 36)] {
        let disk = DiskLevel { states: 5, period };
        let schedule =
            Schedule { disk, halves: true, ..Schedule::alone(6 * period + 1, snapshots) };
        let (mut cursor, mut repeats, mut stored) = (Cursor::new(schedule), 0, vec![0]);
        stored.extend((0..schedule.steps).filter(|&state| cursor.stores(state)));
        cursor.hold(Holding { groups: u64::MAX, can_write: false });
        cursor.turn(schedule.steps, Vec::new());
        while let Some(action) = cursor.next() {
            match action {
                Action::Advance { from, to } => {
                    assert_eq!(stored.last(), Some(&from));
                    stored.push(to);
                    assert!(stored.len() as u64 <= snapshots);
                    stored.retain(|&state| state != from || !cursor.is_hollow(from));
                    repeats += to - from;
                }
                Action::Unshelve(state) => stored.push(state),
                Action::Reverse(state) if stored.last() == Some(&state) => _ = stored.pop(),
                Action::Reverse(state) => assert_eq!(stored.last(), Some(&(state - 1))),
                _ => panic!("{action:?}"),
            }
        }
        assert_eq!([repeats, schedule.repeats()], [6 * (period - 1); 2]);
    }
}
