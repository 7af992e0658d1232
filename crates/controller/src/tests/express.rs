//! Small jobs, and users who have nothing, do not wait for large jobs. Nor do those starve.

use super::lab::{GIB, Lab, job};
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_contract::Forecast;
use ebbtide_protocol::*;

const HOURS: f64 = 6.0 * 3600.0;

/// One that is foreseen to take `work_s` of one core.
pub(super) fn foreseen(spec: Spec, work_s: f64) -> Spec {
    let ample_bytes = spec.options.rank_bytes.unwrap() * u64::from(spec.ranks);
    let (longest_s, crossings, sent_bytes) = Default::default();
    Spec {
        forecast: Some(Forecast { work_s, longest_s, crossings, sent_bytes, ample_bytes }),
        ..spec
    }
}

fn submit(lab: &mut Lab, user: &str, spec: Spec, work_s: f64) -> JobId {
    lab.submit(user, foreseen(spec, work_s), work_s)
}

fn small() -> Spec {
    let mut spec = job(4, 1);
    spec.options.rank_bytes = Some(GIB / 64);
    spec
}

fn borrowed(lab: &Lab) -> usize {
    lab.ledger.epochs().map(|epoch| epoch.cores_used() - epoch.cores()).sum()
}

#[test]
fn a_small_job_starts_at_once_behind_six_large_ones() {
    // With the second budget, each large job is given all the memory that it may have.
    for (machines, cores, gib) in [(1, 1, 1), (1, 8, 8), (3, 2, 8), (4, 8, 8), (4, 8, 128)] {
        for user in ["heavy", "light"] {
            let mut lab = Lab::new(machines, cores);
            (0..6).for_each(|_| _ = submit(&mut lab, "heavy", job(64, gib), HOURS));
            for pause in [1, 60] {
                lab.pass(pause);
                let id = submit(&mut lab, user, small(), 2.0);
                lab.finish(id, 3);
                assert_eq!(lab.wait(id), 0);
            }
            assert!(lab.runs.values().all(|run| run.moves == 0));
        }
    }
}

#[test]
fn a_burst_of_small_jobs_holds_up_no_other_users_one() {
    let mut lab = Lab::new(4, 8);
    (0..6).for_each(|_| _ = submit(&mut lab, "heavy", job(64, 8), HOURS));
    lab.pass(1);
    (0..200).for_each(|_| _ = submit(&mut lab, "heavy", small(), 20.0));
    lab.pass(1);
    assert_eq!(borrowed(&lab), 4);
    let id = submit(&mut lab, "light", small(), 20.0);
    lab.pass(1);
    assert_eq!(lab.wait(id), 0);
}

#[test]
fn a_users_equal_jobs_borrow_nothing() {
    let mut lab = Lab::new(2, 4);
    (0..50).for_each(|_| _ = submit(&mut lab, "ada", job(16, 1), 40.0));
    for _ in 0..100 {
        lab.pass(1);
        assert_eq!(borrowed(&lab), 0);
    }
}

#[test]
fn small_jobs_without_end_starve_no_large_one() {
    for (seed, needs_all) in [(0, false), (1, true)] {
        let (mut lab, mut dice) = (Lab::new(4, 8), Dice::new(seed, 0));
        let large = Vec::from_iter((0..4).map(|_| submit(&mut lab, "heavy", job(64, 128), 1600.0)));
        for second in 0..600 {
            for n in 0..3 {
                submit(&mut lab, &format!("u{second}-{n}"), small(), (1 + dice.below(6)) as f64);
            }
            lab.tick();
            assert!(borrowed(&lab) <= 16 + 1);
            for &id in large.iter().filter(|_| needs_all) {
                if lab.ledger.jobs.get(&id).is_some_and(|j| j.epochs == 1 && j.epoch().is_some()) {
                    lab.interrupt(id, Cause::Shortage { least_bytes: 128 * GIB });
                }
            }
        }
        assert!(large.iter().all(|id| lab.runs[id].ended.is_some()), "{needs_all}");
    }
}

#[test]
fn a_job_that_only_seemed_small_leaves_the_lane() {
    let mut lab = Lab::new(1, 4);
    (0..2).for_each(|_| _ = submit(&mut lab, "ada", job(4, 1), HOURS));
    lab.pass(1);
    let id = lab.submit("ada", foreseen(small(), 1.0), HOURS);
    lab.pass(119);
    assert_eq!(borrowed(&lab), 1);
    lab.pass(300);
    assert_eq!((borrowed(&lab), lab.ledger.jobs[&id].epochs), (0, 1));
}

#[test]
fn a_user_who_has_nothing_gets_machines_for_a_large_job_within_seconds() {
    let mut lab = Lab::new(4, 8);
    (0..6).for_each(|_| _ = submit(&mut lab, "heavy", job(64, 8), HOURS));
    lab.pass(25);
    let id = submit(&mut lab, "light", job(64, 8), HOURS);
    lab.pass(600);
    assert!(lab.wait(id) <= 3, "{}", lab.wait(id));
    assert!(lab.runs.values().map(|run| run.moves).sum::<u32>() <= 2);
}

#[test]
fn a_job_of_a_second_passes_those_of_a_minute_that_fill_the_lane() {
    let mut lab = Lab::new(6, 2);
    (0..6).for_each(|_| _ = submit(&mut lab, "heavy", job(64, 8), HOURS));
    lab.pass(1);
    (0..5).for_each(|n| _ = submit(&mut lab, &format!("u{n}"), small(), 55.0));
    lab.pass(1);
    assert_eq!(borrowed(&lab), 3);
    let id = submit(&mut lab, "heavy", small(), 1.0);
    lab.finish(id, 2);
}

#[test]
fn bursts_of_users_who_have_less_do_not_pass_a_lone_small_job() {
    let mut lab = Lab::new(2, 2);
    (0..6).for_each(|_| _ = submit(&mut lab, "heavy", job(64, 8), HOURS));
    lab.pass(1);
    (0..200).for_each(|n| _ = submit(&mut lab, &format!("u{}", n % 5), small(), 3.0));
    lab.pass(1);
    let id = submit(&mut lab, "heavy", small(), 3.0);
    lab.finish(id, 4);
}
