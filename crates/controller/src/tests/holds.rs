//! Machines are held only for a job that is about to start, and accepted jobs wait for what they lack.

use super::express::foreseen;
use super::fairness::calibration;
use super::lab::{GIB, Lab, job};
use crate::ledger::*;
use ebbtide_protocol::*;

const ENDLESS: f64 = 1e9;

fn on(machines: usize) -> Spec {
    let mut spec = job(2 * machines as u32, 1);
    spec.layout.machines = Some(machines);
    spec
}

fn runs(lab: &Lab, id: JobId) -> bool {
    lab.ledger.jobs[&id].epoch().is_some()
}

/// Ada's first job is in the way of her second, which needs all four machines. Gives both.
fn behind_her_own(wide: Spec) -> (Lab, [JobId; 2]) {
    let mut lab = Lab::new(4, 2);
    let first = lab.submit("ada", on(1), ENDLESS);
    lab.pass(1);
    let second = lab.submit("ada", wide, 800.0);
    lab.pass(60);
    (lab, [first, second])
}

#[test]
fn a_job_that_cannot_start_keeps_nobody_off_idle_machines() {
    for (wide, user) in [(on(4), "bob"), (on(4), "ada"), (job(8, 28), "bob")] {
        let (mut lab, _) = behind_her_own(wide);
        let id = lab.submit(user, on(1), 100.0);
        lab.pass(1);
        assert!(runs(&lab, id), "{user}");
    }
}

#[test]
fn a_job_that_cannot_start_keeps_nobody_from_making_way() {
    let (mut lab, _) = behind_her_own(on(4));
    lab.submit("bob", on(3), ENDLESS);
    lab.pass(30);
    let id = lab.submit("cy", on(1), 100.0);
    lab.pass(4);
    assert!(runs(&lab, id));
}

#[test]
fn jobs_that_have_passed_give_their_machines_back() {
    let (mut lab, [first, wide]) = behind_her_own(on(4));
    let later = [(); 3].map(|()| lab.submit("ada", on(1), ENDLESS));
    lab.pass(600);
    assert!(later.iter().all(|&id| runs(&lab, id) && lab.runs[&id].moves == 0));
    lab.apply(Command::Cancel("ada".into(), first, None)).unwrap();
    lab.pass(2);
    assert!(runs(&lab, wide));
}

fn a_job_that_has_passed_makes_way_after(fault: fn(&mut Lab, [JobId; 2])) {
    let (mut lab, [first, wide]) = behind_her_own(on(4));
    let passer = lab.submit("ada", on(1), ENDLESS);
    lab.pass(60);
    fault(&mut lab, [first, passer]);
    lab.pass(10);
    assert!(runs(&lab, first) && runs(&lab, passer));
    lab.apply(Command::Cancel("ada".into(), first, None)).unwrap();
    lab.pass(90);
    assert!(runs(&lab, wide));
}

#[test]
fn who_has_passed_is_known_after_an_earlier_jobs_recovery() {
    a_job_that_has_passed_makes_way_after(|lab, [first, _]| lab.interrupt(first, Cause::Crash));
}

#[test]
fn who_has_passed_is_known_after_its_own_recovery() {
    a_job_that_has_passed_makes_way_after(|lab, [_, passer]| lab.interrupt(passer, Cause::Crash));
}

#[test]
fn who_has_passed_is_known_after_an_election() {
    a_job_that_has_passed_makes_way_after(|lab, _| lab.elect());
}

#[test]
fn others_make_way_ever_more_seldom_for_a_job_that_cannot_run() {
    for cause in [Cause::HoldersAway { as_of: None }, Cause::InputsAway { as_of: 0 }] {
        let mut lab = Lab::new(1, 2);
        let stuck = lab.submit("ada", on(1), ENDLESS);
        let pass = |lab: &mut Lab, seconds| {
            for _ in 0..seconds {
                lab.tick();
                if runs(lab, stuck) {
                    lab.interrupt(stuck, cause);
                }
            }
        };
        pass(&mut lab, 60);
        let sound = lab.submit("bob", on(1), ENDLESS);
        pass(&mut lab, 3600);
        // After 2, 4, 8 and 16 minutes, and 16 more.
        assert!((1..=6).contains(&lab.runs[&sound].moves), "{:?}", lab.runs[&sound]);
    }
}

#[test]
fn a_job_that_has_lost_a_machine_holds_no_others_behind_a_long_job() {
    let mut lab = Lab::new(4, 2);
    lab.submit("ada", on(1), ENDLESS);
    lab.pass(1);
    let wide = lab.submit("ada", on(3), ENDLESS);
    lab.pass(60);
    lab.apply(Command::Down(lab.runs[&wide].seats[0].boot)).unwrap();
    let id = lab.submit("bob", on(1), 100.0);
    lab.pass(1);
    assert!(runs(&lab, id) && !runs(&lab, wide));
}

#[test]
fn nothing_is_held_for_long_on_the_word_of_a_job_that_does_not_leave() {
    let mut lab = Lab::new(2, 1);
    let stubborn = lab.submit("ada", on(1), ENDLESS);
    lab.runs.get_mut(&stubborn).unwrap().is_deaf = true;
    lab.pass(300);
    lab.submit("bob", on(2), ENDLESS);
    lab.pass(5);
    let id = lab.submit("ada", on(1), ENDLESS);
    lab.pass(1);
    assert!(lab.note(id).contains("held"), "{}", lab.note(id));
    lab.pass(60);
    assert!(runs(&lab, id));
}

#[test]
fn one_users_many_wide_jobs_hide_no_other_users_narrow_one() {
    let (mut lab, _) = behind_her_own(on(4));
    let past = lab.submit("bob", on(3), 6000.0);
    lab.finish(past, 2000);
    for model in 0..300u32 {
        lab.submit("ada", Spec { program: Upload::of(&model.to_le_bytes()), ..on(4) }, 800.0);
    }
    let id = lab.submit("bob", on(1), 100.0);
    lab.pass(1);
    assert!(runs(&lab, id));
}

#[test]
fn jobs_with_no_series_keep_neither_machines_nor_a_turn() {
    let mut lab = Lab::new(2, 1);
    for user in ["bob", "ada", "ada", "ada", "ada"] {
        let id = lab.submit(user, on(2), 600.0);
        lab.finish(id, 301);
    }
    let long = lab.submit("bob", Spec { program: Upload::of(b"long"), ..on(2) }, 20.0);
    let new = lab.submit("ada", Spec { program: Upload::of(b"new"), ..on(2) }, 20.0);
    let known = lab.submit("ada", on(2), 20.0);
    lab.pass(40);
    assert_eq!([long, new, known].map(|id| lab.wait(id)), [0, 10, 20]);
}

/// Bob has used the cluster more than Ada, whose series has just had a gradient.
fn after_a_gradient() -> Lab {
    let mut lab = Lab::new(2, 2);
    let past = lab.submit("bob", on(2), 12_000.0);
    lab.finish(past, 3001);
    let gradient = lab.submit("ada", Spec { series: Some("tides".into()), ..on(2) }, 1200.0);
    lab.finish(gradient, 301);
    lab
}

#[test]
fn a_small_job_does_not_wait_for_a_series_next_gradient() {
    let mut lab = after_a_gradient();
    let large = lab.submit("bob", on(2), 1200.0);
    let small = lab.submit("bob", foreseen(job(1, 1), 1.0), 1.0);
    lab.finish(small, 1);
    assert!(lab.note(large).contains("held"), "{}", lab.note(large));
}

#[test]
fn nothing_is_kept_for_a_calibration_that_has_ended() {
    let mut lab = after_a_gradient();
    let (refusal, gradients, verdict) = Default::default();
    lab.change("ada", Change::Conclude { series: "tides".into(), refusal, gradients, verdict })
        .unwrap();
    let id = lab.submit("bob", on(2), 1200.0);
    lab.pass(1);
    assert!(runs(&lab, id));
}

#[test]
fn a_search_and_a_job_that_needs_all_the_memory_take_turns() {
    let mut lab = Lab::new(1, 4);
    let whole = lab.submit("bob", job(4, 16), ENDLESS);
    lab.pass(1);
    lab.interrupt(whole, Cause::Shortage { least_bytes: 16 * GIB });
    lab.pass(1);
    let search = lab.submit("ada", calibration("ada"), 1.0);
    let mut had = [0, 0];
    for _ in 0..7200 {
        lab.tick();
        had[0] += u32::from(runs(&lab, whole));
        had[1] += u32::from(runs(&lab, search));
    }
    assert!(had.iter().all(|&seconds| seconds > 2400), "{had:?}");
    assert!(lab.runs[&whole].moves <= 10, "{:?}", lab.runs[&whole]);
}

#[test]
fn accepted_jobs_outlast_machines_that_are_forgotten() {
    let mut lab = Lab::new(4, 2);
    let jobs = [lab.submit("ada", job(2, 1), 10.0), lab.submit("ada", on(4), 10.0)];
    (1..=4).for_each(|boot| _ = lab.apply(Command::Down(boot)).unwrap());
    let absent = lab.ledger.members.values().map(|it| (it.id, it.down_since.unwrap()));
    lab.apply(Command::Lapse(absent.collect())).unwrap();
    lab.pass(600);
    assert!(jobs.iter().all(|&id| lab.note(id).starts_with("waiting for a machine")));
    lab.add_machine(5, 2);
    jobs.into_iter().for_each(|id| lab.finish(id, 30));
}

#[test]
fn a_job_that_is_always_killed_for_lack_of_memory_tries_ever_more_seldom() {
    let mut lab = Lab::new(1, 4);
    let id = lab.submit("ada", job(4, 4), ENDLESS);
    for _ in 0..3600 {
        lab.tick();
        if runs(&lab, id) {
            lab.interrupt(id, Cause::OutOfMemory(Some(1)));
        }
    }
    let job = &lab.ledger.jobs[&id];
    assert!(job.is_live() && (10..25).contains(&job.epochs), "{} epochs", job.epochs);
}

/// A node applies its old log again, and must come to the ledger that it had.
#[test]
fn three_kills_in_an_older_releases_log_still_fail_a_job() {
    let mut lab = Lab::new(1, 4);
    lab.ledger.edition = Edition::Third;
    let id = lab.submit("ada", job(4, 4), ENDLESS);
    for _ in 0..3 {
        lab.pass(5);
        lab.interrupt(id, Cause::OutOfMemory(Some(1)));
    }
    assert!(!lab.ledger.jobs[&id].is_live());
}

#[test]
fn a_job_takes_the_clusters_build_if_a_compiler_may_be_had_with_that() {
    let mut lab = Lab::default();
    let [old, new] = [3, 4].map(|id| Build { id, version: 1 });
    let join = |lab: &mut Lab, boot, builds| {
        lab.apply(Command::Join(Member { builds, ..super::member(boot, 2, 8 * GIB) })).unwrap()
    };
    join(&mut lab, 1, vec![new, old]);
    join(&mut lab, 2, vec![new]);
    let id = lab.submit("ada", Spec { numerics: old.id, ..on(1) }, ENDLESS);
    lab.pass(5);
    assert_eq!(lab.ledger.jobs[&id].build(), old.id);
    lab.interrupt(id, Cause::HoldersAway { as_of: None });
    lab.pass(5);
    assert!(runs(&lab, id) && lab.ledger.jobs[&id].build() == new.id);
}
