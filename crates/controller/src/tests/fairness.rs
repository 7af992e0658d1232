//! What `docs/queue.md` promises of turns, sizes and refusals.

use super::lab::{GIB, Lab, job};
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_protocol::*;

fn cores(seats: &[Seat]) -> usize {
    seats.iter().map(|seat| seat.share.cores).sum()
}

fn flood(lab: &mut Lab, user: &str, jobs: usize, work: f64) {
    (0..jobs).for_each(|_| _ = lab.submit(user, job(64, 8), work));
}

#[test]
fn one_job_passes_anothers_five_hundred() {
    let mut lab = Lab::new(4, 8);
    flood(&mut lab, "heavy", 500, 80.0);
    lab.pass(25);
    let light = lab.submit("light", job(64, 8), 80.0);
    lab.finish(light, 25);
    assert!(lab.wait(light) <= 10, "it waits for one job to end");
}

#[test]
fn a_full_queue_gives_each_job_one_machine_and_an_empty_one_all() {
    let mut lab = Lab::new(4, 8);
    let alone = lab.submit("ada", job(64, 8), 32.0);
    lab.finish(alone, 2);
    assert_eq!(cores(&lab.runs[&alone].seats), 32);
    flood(&mut lab, "ada", 50, 80.0);
    lab.pass(30);
    let sizes: Vec<_> =
        lab.ledger.epochs().map(|epoch| (epoch.seats.len(), epoch.cores())).collect();
    assert_eq!(sizes, [(1, 8); 4]);
}

#[test]
fn jobs_that_need_the_memory_of_several_machines_get_all_their_cores() {
    let mut lab = Lab::new(6, 8);
    (0..20).for_each(|_| _ = lab.submit("ada", job(512, 70), 1e4));
    lab.tick();
    let sizes: Vec<_> =
        lab.ledger.epochs().map(|epoch| (epoch.seats.len(), epoch.cores())).collect();
    assert_eq!(sizes, [(3, 24); 2]);
}

#[test]
fn only_the_first_job_waits_for_a_machine_that_stays_down() {
    fn wait_for(machines: usize, lab: &mut Lab) -> (u64, usize) {
        let mut spec = job(6, 6);
        spec.layout.machines = Some(machines);
        let id = lab.submit("ada", spec, 6.0);
        lab.finish(id, 20);
        (lab.wait(id), lab.runs[&id].seats.len())
    }
    let mut lab = Lab::new(4, 2);
    lab.apply(Command::Down(4)).unwrap();
    assert_eq!(wait_for(4, &mut lab), (10, 3));
    assert_eq!(wait_for(4, &mut lab), (0, 3));
    lab.apply(Command::Down(3)).unwrap();
    assert_eq!(wait_for(4, &mut lab), (10, 2), "another loss may be a short one");
    assert_eq!(wait_for(3, &mut lab), (0, 2));
}

#[test]
fn busy_users_share_by_weight() {
    let mut lab = Lab::new(8, 8);
    lab.allow("ada", Allowance { weight: Some(3), ..Allowance::default() });
    flood(&mut lab, "bob", 300, 400.0);
    flood(&mut lab, "ada", 300, 400.0);
    lab.pass(1500);
    let (ada, bob) = (lab.used["ada"], lab.used["bob"]);
    assert!((2.7..3.3).contains(&(ada / bob)) && ada + bob > 0.98 * 64.0 * 1500.0, "{ada} {bob}");
}

#[test]
fn small_jobs_pass_a_large_one_but_not_for_ever() {
    let mut lab = Lab::new(4, 8);
    let past = lab.submit("large", job(32, 100), 320.0);
    lab.finish(past, 20);
    let mut large = None;
    // Each is new, and so stands better than the large job's user. They never leave a machine idle.
    for user in 0..200 {
        let small = lab.submit(&format!("u{user}"), job(1, 1), 20.0);
        large = large.or_else(|| (user == 20).then(|| lab.submit("large", job(32, 120), 320.0)));
        lab.tick();
        assert!(user > 45 || lab.runs[&small].started == Some(lab.now - 1), "u{user} was held up");
    }
    assert!((30..=52).contains(&lab.wait(large.unwrap())), "{}", lab.wait(large.unwrap()));
}

#[test]
fn long_jobs_make_way_once_and_no_more() {
    const HOURS: f64 = 6.0 * 3600.0;
    for jobs in [1, 2, 4, 50] {
        let mut lab = Lab::new(4, 8);
        flood(&mut lab, "heavy", jobs, 32.0 * HOURS);
        lab.pass(200);
        let light = lab.submit("light", job(64, 8), 32.0 * HOURS);
        lab.pass(1800);
        assert!(lab.wait(light) <= 32, "{jobs} jobs: {}", lab.wait(light));
        assert!(lab.runs.values().map(|run| run.moves).sum::<u32>() <= 2, "{jobs} jobs");
        assert_eq!(lab.ledger.epochs().map(Epoch::cores).sum::<usize>(), 32, "{jobs} jobs");
    }
}

#[test]
fn a_job_that_began_in_a_rush_grows_though_the_queue_stays_full() {
    let mut lab = Lab::new(4, 8);
    flood(&mut lab, "heavy", 500, 80.0);
    let long = lab.submit("ada", job(64, 1), 1e6);
    (0..40).for_each(|user| _ = lab.submit(&format!("u{user}"), job(64, 1), 10.0));
    lab.pass(60);
    assert_eq!(cores(&lab.runs[&long].seats), 1);
    lab.pass(120);
    assert!(cores(&lab.runs[&long].seats) >= 8 && lab.ledger.jobs[&long].epoch().is_some());
}

#[test]
fn a_decision_that_is_applied_late_takes_nothing_twice() {
    let mut lab = Lab::new(1, 8);
    let (first, job) = (lab.submit("ada", job(8, 30), 80.0), lab.submit("ada", job(8, 30), 80.0));
    lab.tick();
    let seats = lab.runs[&first].seats.clone();
    assert!(lab.apply(Command::Begin { job, seats, impatient: false, is_shrunk: false }).is_err());
}

#[test]
fn jobs_that_cannot_be_divided_take_ever_longer_turns() {
    for (machines, moves) in [(1, 2..=8), (3, 1..=1)] {
        let mut lab = Lab::new(machines, 8);
        for user in ["ada", "bob"] {
            (0..5).for_each(|_| _ = lab.submit(user, job(8, 30), 1e6));
            lab.pass(200);
        }
        lab.pass(1800);
        let made = lab.runs.values().map(|run| run.moves).sum::<u32>();
        assert!(moves.contains(&made), "{made} moves on {machines} machines");
    }
}

#[test]
fn a_long_job_makes_way_whatever_machines_either_has_asked_for() {
    let on = |machines| {
        let mut spec = job(2, 1);
        spec.layout.machines = Some(machines);
        spec
    };
    for (hers, his) in [(2, 1), (1, 2), (2, 2)] {
        let mut lab = Lab::new(2, 1);
        let long = lab.submit("ada", on(hers), 40_000.0);
        for _ in 0..3 {
            lab.pass(300);
            let short = lab.submit("bob", on(his), 40.0);
            lab.finish(short, 50);
            assert!(lab.wait(short) <= 4, "{}", lab.wait(short));
        }
        let other = lab.submit("bob", on(his), 40_000.0);
        lab.pass(4 * 3600);
        let seconds =
            [("ada", hers), ("bob", his)].map(|(user, cores)| lab.used[user] / cores as f64);
        assert!(seconds.iter().all(|&had| had > 3600.0), "{seconds:?} on {hers} and {his}");
        [long, other].into_iter().for_each(|job| lab.finish(job, 80_000));
        assert!(lab.runs.values().all(|run| run.moves <= 50), "{:?}", lab.runs);
    }
}

pub(super) fn calibration(user: &str) -> Spec {
    let search = Search { settings: Upload::of(b""), others: Vec::new(), owner: user.into() };
    Spec { search: Some(search), ..job(1, 1) }
}

#[test]
fn a_gradient_that_needs_its_searchs_memory_gets_a_turn_from_a_long_job() {
    let mut lab = Lab::new(1, 4);
    let search = lab.submit("ada", calibration("ada"), 1.0);
    lab.submit("bob", job(2, 4), 1e9);
    lab.pass(300);
    let asker = Asker { job: search, epoch: lab.ledger.jobs[&search].epoch().unwrap().id };
    let gradient = lab.submit("ada", Spec { asked_by: Some(asker), ..job(4, 16) }, 40.0);
    lab.finish(gradient, 120);
}

/// A search and a long job share the large machine, and the gradients run on the small one. Gives that
/// job, and one that has asked for all of the large machine.
fn beside_a_search_that_never_waits() -> (Lab, [JobId; 2]) {
    let mut lab = Lab::new(1, 4);
    lab.submit("ada", calibration("ada"), 1.0);
    let long = lab.submit("bob", job(2, 8), 1e9);
    lab.pass(300);
    lab.add_machine(2, 1);
    let mut whole = job(4, 16);
    whole.layout.machines = Some(1);
    let whole = lab.submit("cy", whole, 40.0);
    lab.pass(600);
    (lab, [long, whole])
}

#[test]
fn no_job_makes_way_for_one_that_a_search_would_still_keep_out() {
    let (lab, [long, whole]) = beside_a_search_that_never_waits();
    assert!(lab.runs[&long].moves == 0 || lab.runs[&whole].ended.is_some());
}

#[test]
fn a_search_makes_way_for_another_users_job_that_needs_its_memory() {
    let (lab, [_, whole]) = beside_a_search_that_never_waits();
    assert!(lab.runs[&whole].ended.is_some(), "it has had no turn");
}

#[test]
fn a_search_keeps_its_machine_between_gradients_but_not_from_its_owner() {
    for (rival, wait) in [("heavy", 0), ("ada", 39)] {
        let mut lab = Lab::new(1, 4);
        let earlier = lab.submit("heavy", job(4, 2), 1200.0);
        lab.finish(earlier, 310);
        let search =
            lab.submit("ada", Spec { search: calibration("ada").search, ..job(4, 4) }, 1.0);
        lab.pass(2);
        let asker = Asker { job: search, epoch: lab.ledger.jobs[&search].epoch().unwrap().id };
        let gradient = || Spec { asked_by: Some(asker), ..job(4, 4) };
        let first = lab.submit("ada", gradient(), 80.0);
        lab.tick();
        lab.submit(rival, Spec { series: Some("other".into()), ..job(4, 4) }, 160.0);
        lab.finish(first, 30);
        lab.tick();
        let next = lab.submit("ada", gradient(), 80.0);
        lab.finish(next, 100);
        assert_eq!(lab.wait(next), wait, "{rival}");
    }
}

#[test]
fn a_calibration_that_has_been_interrupted_makes_way_too() {
    let mut lab = Lab::default();
    lab.apply(Command::Join(super::member(1, 4, 320 << 20))).unwrap();
    let hers = lab.submit("ada", calibration("ada"), 1.0);
    lab.tick();
    lab.interrupt(hers, Cause::Departure);
    lab.pass(30);
    let his = lab.submit("bob", calibration("bob"), 1.0);
    lab.pass(30);
    assert_eq!(lab.wait(his), 2);
}

#[test]
fn kills_for_lack_of_memory_only_delay_a_job() {
    let mut lab = Lab::new(1, 4);
    let long = lab.submit("ada", job(4, 4), 1e9);
    for _ in 0..3 {
        lab.pass(5);
        lab.interrupt(long, Cause::OutOfMemory(Some(1)));
    }
    assert!(lab.ledger.jobs[&long].is_live(), "it has failed");
}

#[test]
fn calibrations_take_turns() {
    let mut lab = Lab::default();
    // Two searches fit.
    lab.apply(Command::Join(super::member(1, 4, 640 << 20))).unwrap();
    let calibrate = |lab: &mut Lab, user: &str| {
        let id = lab.submit(user, calibration(user), 1.0);
        lab.pass(30);
        lab.wait(id)
    };
    let waits = ["ada", "ada", "ada", "bob", "bob", "cy"].map(|user| calibrate(&mut lab, user));
    assert_eq!(waits, [0, 0, 30, 2, 30, 2]);
    let mut had = std::collections::BTreeMap::<_, u32>::new();
    for iteration in 0..3600 {
        lab.tick();
        let running = lab.ledger.jobs.iter().filter_map(|(&id, job)| Some((id, job.epoch()?.id)));
        for (id, epoch) in Vec::from_iter(running) {
            *had.entry(lab.runs[&id].user.clone()).or_default() += 1;
            let iterate = Iterate { iteration, misfit: 0.0, prior: 0.0, gradients: 0 };
            lab.apply(Command::Report(id, epoch, Report::Reached(iterate))).unwrap();
        }
    }
    assert!(had.len() == 3 && had.values().all(|&seconds| seconds > 900), "{had:?}");
    assert!(lab.ledger.jobs.values().map(|job| job.epochs).sum::<u32>() <= 20);
}

#[test]
fn a_chain_keeps_its_turn_and_its_machine() {
    for user in ["ada", "heavy"] {
        let mut lab = Lab::new(4, 8);
        let link = || Spec { series: Some("tides".into()), ..job(8, 8) };
        let first = lab.submit(user, link(), 160.0);
        (0..300).for_each(|n| _ = lab.submit("heavy", job(64, 8), 300.0 + f64::from(n % 7) * 40.0));
        lab.finish(first, 60);
        let mut last = first;
        for _ in 0..20 {
            lab.tick();
            let next = lab.submit(user, link(), 160.0);
            lab.finish(next, 100);
            assert_eq!(lab.wait(next), 0, "{user}");
            assert_eq!(lab.runs[&next].seats, lab.runs[&last].seats);
            last = next;
        }
    }
}

/// As it does for a calibration's comparisons, and for Gauss-Newton's products.
#[test]
fn a_chain_does_not_wait_for_itself_when_its_program_changes() {
    for series in [Some("tides"), None] {
        let mut lab = Lab::new(1, 8);
        let link = || Spec { series: series.map(String::from), ..job(8, 30) };
        for spec in [link(), link(), Spec { program: Upload::of(b"another"), ..link() }] {
            let next = lab.submit("ada", spec, 800.0);
            lab.finish(next, 200);
            assert_eq!(lab.wait(next), 0, "{series:?}");
        }
    }
}

#[test]
fn chains_do_not_keep_the_cluster_to_themselves() {
    let mut lab = Lab::new(1, 8);
    let link = || Spec { series: Some("tides".into()), ..job(8, 30) };
    let first = lab.submit("ada", link(), 80.0);
    lab.tick();
    let other = lab.submit("bob", job(8, 30), 80.0);
    lab.finish(first, 20);
    lab.submit("ada", link(), 80.0);
    lab.finish(other, 12);
}

#[test]
fn any_traffic_is_served_within_the_machines() {
    for seed in 0..20 {
        let mut dice = Dice::new(seed, 0);
        let mut lab = Lab::new(2 + dice.below(6), 1 << dice.below(5));
        for second in 0..300 {
            let (ranks, user) = (1 << dice.below(10), dice.below(20).min(dice.below(20)));
            let mut spec = job(ranks, 1 + dice.below(7));
            spec.series = (dice.below(3) == 0).then(|| "tides".into());
            spec.layout.machines = (dice.below(8) == 0).then_some(1);
            spec.options.rank_bytes = spec.options.rank_bytes.filter(|_| dice.below(4) > 0);
            lab.submit(
                &format!("u{user}"),
                spec,
                (1 << dice.below(if second % 50 == 0 { 12 } else { 5 })) as f64,
            );
            match second {
                100 | 200 => lab
                    .change("admin", Change::Drain { address: "1".into(), undo: second == 200 })
                    .unwrap(),
                150 => lab.add_machine(100, 6),
                170 => _ = lab.apply(Command::Down(2)).unwrap(),
                _ => lab.tick(),
            }
        }
        let all: Vec<_> = lab.runs.keys().copied().collect();
        all.into_iter().for_each(|job| lab.finish(job, 8000));
    }
}

#[test]
fn overload_is_refused_by_name_and_leaves_room_for_the_modest() {
    let mut lab = Lab::new(1, 8);
    let mut offer = |user: &str| {
        let spec = lab.vary(job(1, 1), 8);
        lab.offer(user, &spec, None).map_err(|error| error.to_string())
    };
    (0..1000).for_each(|_| _ = offer("u0").unwrap());
    assert!(offer("u0").unwrap_err().starts_with("u0 has 1000 unfinished jobs"));
    (1000..9000).for_each(|n| _ = offer(&format!("u{}", n / 1000)).unwrap());
    (0..3).for_each(|_| _ = offer("ada").unwrap());
    assert!(offer("ada").unwrap_err().starts_with("the queue is full"));
    offer("bob").unwrap();
}

#[test]
fn a_shared_job_is_spoilt_by_neither_a_cancellation_nor_a_budget() {
    let mut lab = Lab::new(1, 8);
    let spec = lab.vary(job(8, 8), 8);
    let id = lab.offer("ada", &spec, None).unwrap();
    assert_eq!(lab.offer("bob", &spec, None), Ok(id));
    let mut impossible = spec.clone();
    impossible.options.rank_bytes = Some(1);
    assert_ne!(lab.offer("cy", &impossible, None), Ok(id));
    assert_eq!(lab.ledger.jobs[&id].spec, spec);

    lab.change("ada", Change::Share { with: "cy".into(), access: Some(Access::Read) }).unwrap();
    assert!(lab.apply(Command::Cancel("cy".into(), id, None)).is_err());
    lab.apply(Command::Cancel("ada".into(), id, None)).unwrap();
    assert!(lab.ledger.jobs[&id].claimants().eq(["bob"]) && lab.ledger.jobs[&id].is_live());
    lab.change("bob", Change::Share { with: EVERYONE.into(), access: Some(Access::Cancel) })
        .unwrap();
    lab.apply(Command::Cancel("cy".into(), id, None)).unwrap();
    assert!(!lab.ledger.jobs[&id].is_live());
}

#[test]
fn a_job_that_loses_a_machine_keeps_the_rest_from_small_ones() {
    let mut lab = Lab::new(5, 4);
    let mut spec = job(16, 4);
    spec.layout.machines = Some(4);
    let large = lab.submit("ada", spec, 1e6);
    lab.pass(1);
    // Each is too large to leave half a machine, so the large job cannot squeeze in beside it.
    (0..400).for_each(|n| _ = lab.submit(&format!("u{}", n % 4), job(4, 15), (8 + n % 9) as f64));
    lab.pass(20);
    lab.apply(Command::Down(lab.runs[&large].seats[0].boot)).unwrap();
    lab.pass(5);
    assert!(lab.ledger.jobs[&large].epoch().is_some());
}

#[test]
fn a_full_disk_is_tried_by_one_job_a_minute() {
    let (mut lab, mut tries) = (Lab::new(3, 4), 0);
    flood(&mut lab, "ada", 300, 8.0);
    for _ in 0..100 {
        lab.pass(1);
        let running = lab.ledger.jobs.iter().filter_map(|(&id, job)| Some((id, job.epoch()?)));
        let stuck = running.filter(|(_, epoch)| epoch.seats.iter().any(|seat| seat.boot == 1));
        for (id, epoch) in Vec::from_iter(stuck.map(|(id, epoch)| (id, epoch.id))) {
            let setback = Setback { reason: String::new(), cause: Cause::Full(1) };
            lab.apply(Command::Report(id, epoch, Report::Interrupted(setback))).unwrap();
            tries += 1;
        }
    }
    assert_eq!(tries, 2);
}

#[test]
fn no_fault_costs_a_job_its_turn() {
    use Cause::*;
    let lost = LostCheckpoint(ebbtide_contract::Boundary(1));
    let (away, short) = (HoldersAway { as_of: None }, Shortage { least_bytes: 1 });
    // A departure with every machine still there is that of one which has come back.
    let aside = CheckpointAway(ebbtide_contract::Boundary(1));
    for causes in
        [&[away][..], &[lost], &[aside], &[HoldersBack], &[Upgrade], &[Departure], &[Crash, short]]
    {
        let mut lab = Lab::new(4, 4);
        let mut spec = job(16, 4);
        spec.layout.machines = Some(4);
        let large = lab.submit("ada", spec, 1e6);
        lab.pass(1);
        (0..400).for_each(|n| _ = lab.submit(&format!("u{n}"), job(4, 15), (8 + n % 9) as f64));
        lab.pass(10);
        for &cause in causes {
            lab.interrupt(large, cause);
            lab.pass(6);
            assert!(lab.ledger.jobs[&large].epoch().is_some(), "{causes:?}");
        }
    }
}

#[test]
fn a_search_awaits_its_state_for_as_long_as_it_has_run() {
    let mut lab = Lab::new(3, 4);
    let id = lab.submit("ada", calibration("ada"), 1e6);
    lab.pass(1000);
    lab.interrupt(id, Cause::HoldersAway { as_of: Some(lab.ledger.members_stamp) });
    while lab.ledger.jobs[&id].epoch().is_none() {
        lab.pass(1);
    }
    assert!((1990..2020).contains(&lab.now), "it gave up at {} s", lab.now);
}

#[test]
fn each_absence_of_the_holders_of_a_searchs_state_is_awaited_afresh() {
    let mut lab = Lab::new(3, 4);
    let id = lab.submit("ada", calibration("ada"), 1e6);
    for _ in 0..2 {
        lab.pass(200);
        let waits = std::iter::repeat_with(|| {
            lab.interrupt(id, Cause::HoldersAway { as_of: None });
            while lab.ledger.jobs[&id].epoch().is_none() {
                lab.pass(1);
            }
            !lab.ledger.jobs[&id].epoch().unwrap().impatient
        });
        assert!(waits.take(3).all(|waits| waits));
    }
}

#[test]
fn jobs_wait_for_full_disks_and_then_have_every_machine_again() {
    let mut lab = Lab::new(3, 4);
    let id = lab.submit("ada", job(64, 8), 1e6);
    lab.pass(1);
    lab.are_disks_full = true;
    lab.interrupt(id, Cause::Full(1));
    lab.pass(3600);
    assert!(lab.ledger.jobs[&id].is_live() && lab.ledger.jobs[&id].epochs == 1);
    let other = lab.submit("bob", job(1, 1), 1.0);
    lab.pass(5);
    assert_eq!(lab.runs[&other].started, None);
    lab.apply(Command::Cancel("bob".into(), other, None)).unwrap();
    lab.are_disks_full = false;
    lab.pass(1);
    assert_eq!(lab.ledger.jobs[&id].epoch().map(Epoch::cores), Some(12));
}

#[test]
fn a_job_that_no_disk_has_room_for_fails_after_half_an_hour() {
    let mut lab = Lab::new(1, 4);
    let id = lab.submit("ada", job(4, 1), 1e6);
    while lab.ledger.jobs[&id].is_live() && lab.now < 2000 {
        lab.pass(1);
        if lab.ledger.jobs[&id].epoch().is_some() {
            lab.interrupt(id, Cause::Full(1));
        }
    }
    assert!(matches!(lab.ledger.jobs[&id].state, State::Failed(Error::Full(_))));
    assert!((1800..1810).contains(&lab.now));
}

#[test]
fn a_lack_of_memory_is_not_final_for_a_job_that_was_placed_without_a_machine() {
    let drain = |undo| Change::Drain { address: "2".into(), undo };
    for is_drained in [false, true] {
        let mut lab = Lab::new(1, 1);
        lab.add_machine(2, 8);
        let id = lab.submit("ada", job(1, 16), 1e9);
        let may_wait = |lab: &mut Lab| {
            while lab.ledger.jobs[&id].epoch().is_none() {
                lab.tick();
            }
            lab.ledger.jobs[&id].epoch().unwrap().is_shrunk
        };
        assert!(!may_wait(&mut lab));
        match is_drained {
            true => lab.change("admin", drain(false)).unwrap(),
            false => _ = lab.apply(Command::Down(2)).unwrap(),
        }
        lab.tick();
        assert!(may_wait(&mut lab));

        match is_drained {
            true => lab.change("admin", drain(true)).unwrap(),
            false => lab.add_machine(2, 8),
        }
        lab.interrupt(id, Cause::Shortage { least_bytes: 16 * GIB });
        assert!(!may_wait(&mut lab));
    }
}

#[test]
fn a_job_regains_one_of_many_machines_once_that_is_worth_a_move() {
    let mut lab = Lab::new(10, 4);
    let id = lab.submit("ada", job(40, 4), 1e9);
    let machines = |lab: &Lab| lab.ledger.jobs[&id].epoch().unwrap().seats.len();
    lab.pass(10);
    lab.apply(Command::Down(10)).unwrap();
    lab.pass(2);
    lab.add_machine(11, 4);
    lab.pass(40);
    assert_eq!(machines(&lab), 9);
    lab.pass(20);
    assert_eq!(machines(&lab), 10);
}
