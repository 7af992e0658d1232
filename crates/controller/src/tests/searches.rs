//! A gradient goes with the last of the calibrations that have asked for it.

use super::fairness::calibration;
use super::lab::{Lab, job};
use super::mergers::take_in;
use super::restores::restore;
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Ada's calibration, and a gradient in a series that it has asked for, or else she herself.
fn with_a_gradient(series: &str, is_her_own: bool) -> (Lab, JobId, JobId) {
    let mut lab = Lab::new(1, 8);
    let search = lab.submit("ada", calibration("ada"), 1.0);
    lab.pass(5);
    let asker = Asker { job: search, epoch: lab.ledger.jobs[&search].epoch().unwrap().id };
    let (series, asked_by) = (Some(series.into()), (!is_her_own).then_some(asker));
    let gradient = lab.submit("ada", Spec { series, asked_by, ..job(1, 1) }, 1.0);
    (lab, search, gradient)
}

#[test]
fn a_restored_result_does_not_go_with_a_calibration_that_has_computed_it_too() {
    for (is_her_own, is_saved) in [(true, true), (true, false), (false, true)] {
        let (mut backup, _, gradient) = with_a_gradient("thesis", is_her_own);
        backup.finish(gradient, 10);
        let (mut lab, search, again) = with_a_gradient("fit", false);
        assert_eq!(again, gradient);
        if is_saved {
            lab.finish(gradient, 10);
        }
        for _ in 0..2 {
            restore(&mut lab.ledger, 1, &backup.ledger);
        }
        let series =
            Vec::from_iter(lab.ledger.saved[&gradient].owners["ada"].all_series().cloned());
        lab.apply(Command::Cancel("ada".into(), search, None)).unwrap();
        lab.change("ada", Change::Remove { job: search, saved_by: None }).unwrap();
        assert_eq!(lab.ledger.saved.contains_key(&gradient), is_her_own);
        assert_eq!(series, ["thesis", "fit"]);
    }
}

/// Starts one of Ada's calibrations. All are in one series.
fn begin(lab: &mut Lab, number: u32) -> JobId {
    let spec = Spec { series: Some("fit".into()), numerics: number, ..calibration("ada") };
    let search = lab.offer("ada", &spec, None).unwrap();
    start(lab, search, 0);
    search
}

fn start(lab: &mut Lab, job: JobId, cores: usize) -> Stamp {
    let share = Capacity { cores, memory_bytes: 1, ..lab.ledger.members[&1].capacity };
    let seats = vec![Seat { borrowed_cores: 0, boot: 1, address: "1".into(), share }];
    lab.apply(Command::Begin { job, seats, impatient: false, is_shrunk: false }).unwrap();
    lab.ledger.stamp
}

/// With no calibration, Ada asks herself.
fn ask(lab: &mut Lab, search: Option<JobId>, point: u32) -> JobId {
    let asker = |job| Asker { job, epoch: lab.ledger.jobs[&job].epoch().unwrap().id };
    let (series, asked_by) = (Some("fit".into()), search.map(asker));
    lab.offer("ada", &Spec { series, asked_by, numerics: point, ..job(1, 1) }, None).unwrap()
}

fn finish(lab: &mut Lab, id: JobId) {
    if let Some(job) = lab.ledger.jobs.get(&id) {
        let epoch = job.epoch().map(|it| it.id).unwrap_or_else(|| start(lab, id, 1));
        lab.save(id, epoch, 8);
    }
}

fn gradient(lab: &mut Lab, search: Option<JobId>, point: u32) -> JobId {
    let id = ask(lab, search, point);
    finish(lab, id);
    id
}

fn remove(lab: &mut Lab, search: JobId) {
    lab.apply(Command::Cancel("ada".into(), search, None)).unwrap();
    lab.change("ada", Change::Remove { job: search, saved_by: None }).unwrap();
}

/// A cluster on which a calibration has asked for the first so many points, and finished.
fn calibrated(edition: Edition, number: u32, points: u32) -> (Lab, JobId, Vec<JobId>) {
    let mut lab = Lab::new(1, 8);
    (lab.ledger.edition, lab.now) = (edition, 100 * u64::from(number));
    let search = begin(&mut lab, number);
    let gradients = Vec::from_iter((0..points).map(|it| gradient(&mut lab, Some(search), it)));
    finish(&mut lab, search);
    lab.ledger.edition = Edition::default();
    (lab, search, gradients)
}

fn are_saved(lab: &Lab, jobs: &[JobId]) -> Vec<bool> {
    jobs.iter().map(|job| lab.ledger.saved.contains_key(job)).collect()
}

#[test]
fn a_restored_calibration_keeps_the_gradients_that_another_has_asked_for_too() {
    let editions = [Edition::Second, Edition::Third];
    for (of_backup, of_cluster) in editions.into_iter().flat_map(|it| editions.map(|to| (it, to))) {
        let (backup, restored, _) = calibrated(of_backup, 100, 2);
        let (mut lab, longer, gradients) = calibrated(of_cluster, 101, 3);
        restore(&mut lab.ledger, 1, &backup.ledger);
        remove(&mut lab, longer);
        assert_eq!(are_saved(&lab, &gradients), [true, true, false]);
        remove(&mut lab, restored);
        assert!(lab.ledger.saved.is_empty());
    }
}

#[test]
fn so_does_one_that_a_release_has_restored() {
    let (backup, restored, _) = calibrated(Edition::Second, 100, 2);
    let mut lab = Lab::new(1, 8);
    super::mergers::idle_for_two_hours(&mut lab.ledger);
    lab.ledger.edition = Edition::Second;
    let longer = begin(&mut lab, 101);
    let gradients = Vec::from_iter((0..2).map(|it| gradient(&mut lab, Some(longer), it)));
    finish(&mut lab, longer);
    restore(&mut lab.ledger, 1, &backup.ledger);
    lab.ledger.edition = Edition::default();
    remove(&mut lab, longer);
    assert_eq!(are_saved(&lab, &gradients), [true; 2]);
    remove(&mut lab, restored);
    assert!(lab.ledger.saved.is_empty());
}

#[test]
fn a_merger_keeps_all_who_have_asked_for_a_gradient() {
    for is_her_own in [false, true] {
        let mut labs = [Lab::new(1, 8), Lab::new(1, 8)];
        let mut asked = Vec::new();
        for (lab, era) in labs.iter_mut().zip([1, 2]) {
            lab.lead(era);
            let search = begin(lab, 100 + era as u32);
            asked
                .push((search, gradient(lab, Some(search).filter(|_| !is_her_own || era == 1), 0)));
            finish(lab, search);
        }
        let [mut ours, theirs] = labs;
        take_in(&mut ours.ledger, &theirs.ledger);
        let kept = asked.iter().map(|&(search, gradient)| {
            remove(&mut ours, search);
            ours.ledger.saved.contains_key(&gradient)
        });
        assert_eq!(Vec::from_iter(kept), [true, is_her_own]);
    }
}

#[test]
fn a_gradient_that_a_release_noted_for_one_calibration_stays_for_the_other() {
    for removed_under in [Edition::Second, Edition::Third] {
        let (mut lab, first, gradients) = calibrated(Edition::Second, 100, 1);
        lab.ledger.edition = Edition::Second;
        let second = begin(&mut lab, 101);
        gradient(&mut lab, Some(second), 0);
        finish(&mut lab, second);
        assert!(lab.ledger.saved[&gradients[0]].owners["ada"].searches().eq([first]));
        lab.ledger.edition = removed_under;
        remove(&mut lab, first);
        assert_eq!(are_saved(&lab, &gradients), [true]);
        remove(&mut lab, second);
        assert!(lab.ledger.saved.is_empty());
    }
}

#[test]
fn a_gradient_of_very_many_calibrations_becomes_its_users_own() {
    let mut lab = Lab::new(1, 8);
    let counts = (0..150).map(|number| {
        let search = begin(&mut lab, 100 + number);
        let id = gradient(&mut lab, Some(search), 0);
        finish(&mut lab, search);
        lab.ledger.saved[&id].owners["ada"].searches().count()
    });
    assert!(counts.eq((1..=100).chain([0; 50])));
}

/// Calibrations of one series run at once, and ask for the same few points, saved or not.
#[test]
fn removing_a_calibration_deletes_just_what_nobody_else_has_asked_for() {
    for seed in 0..200 {
        let (mut dice, mut lab) = (Dice::new(seed, 0), Lab::new(1, 8));
        let mut askers = BTreeMap::<JobId, BTreeSet<Option<JobId>>>::new();
        let (mut searches, mut awaited) = (Vec::new(), BTreeMap::new());
        for turn in 0..60 {
            let search = searches.get(dice.below(4) as usize).copied();
            let is_free = |it: &JobId| {
                lab.ledger.jobs.get(it).is_some_and(|it| lab.ledger.awaited_by(it).is_none())
            };
            match (dice.below(10), search) {
                (0..3, None) => searches.push(begin(&mut lab, 100 + turn)),
                (3, None) | (0..6, Some(_)) if search.as_ref().is_none_or(is_free) => {
                    let id = ask(&mut lab, search, dice.below(6) as u32);
                    askers.entry(id).or_default().insert(search);
                    awaited.insert(search, id);
                }
                (6 | 7, _) => {
                    awaited.remove(&search).into_iter().for_each(|it| finish(&mut lab, it))
                }
                (8, Some(search)) if is_free(&search) => finish(&mut lab, search),
                (9, Some(search)) => {
                    remove(&mut lab, search);
                    searches.retain(|&it| it != search);
                    askers.retain(|_, all| !all.remove(&Some(search)) || !all.is_empty());
                }
                _ => {}
            }
            let Ledger { saved, jobs, .. } = &lab.ledger;
            let live = jobs.iter().filter(|(_, job)| job.is_live()).map(|(id, _)| id);
            let kept = saved.keys().chain(live).filter(|id| !searches.contains(id));
            assert!(
                BTreeSet::from_iter(kept).into_iter().eq(askers.keys()),
                "seed {seed}, turn {turn}"
            );
        }
    }
}
