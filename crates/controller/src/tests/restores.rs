//! What a restore makes of limits, shares and retention.

use super::fairness::calibration;
use super::lab::{Lab, job};
use super::mergers::{HOUR_S, await_result, commit, idle_for_two_hours, save, take_in};
use crate::ledger::*;
use ebbtide_protocol::*;
use ebbtide_store::Hash;
use std::collections::{BTreeMap, BTreeSet};

fn new_cluster(era: Era) -> Ledger {
    let mut ledger = Ledger::default();
    commit(&mut ledger, era, 1, Command::Join(super::member(1, 8, 1 << 40)));
    commit(&mut ledger, era, 1, Command::Mark);
    ledger
}

fn restore(ledger: &mut Ledger, era: Era, backup: &Ledger) {
    commit(ledger, era, 1, Command::MergeRights(backup.rights(), Vec::new()));
    let mut receipts = backup.receipts(Page::new());
    ledger.reprieve(&mut receipts, &backup.rights());
    for (job, receipt) in receipts {
        let place = await_result(ledger, job, receipt.result);
        let (receipt, request) = (receipt.with_result(place).into(), ledger.stamp);
        commit(ledger, era, 1, Command::Restore { job, receipt, searched: None, request });
    }
}

fn allow(ledger: &mut Ledger, era: Era, user: Option<&str>, allowance: Allowance) {
    let change = Change::Allow { user: user.map(Into::into), allowance, reset: false };
    commit(ledger, era, 1, Command::Change("admin".into(), change, None));
}

fn retention(keep_s: u64) -> Allowance {
    Allowance { keep_s: Some(keep_s), ..Allowance::default() }
}

fn share(access: Option<Access>) -> Command {
    Command::Change("ada".into(), Change::Share { with: "bob".into(), access }, None)
}

#[test]
fn a_restored_retention_takes_no_result_that_was_there_until_the_operator_sets_it() {
    let (mut other, mut ours, mut next) = (new_cluster(5), new_cluster(1), new_cluster(6));
    allow(&mut other, 5, None, retention(HOUR_S));
    let earlier = save(&mut ours, Some(1), 1);
    restore(&mut ours, 1, &other);
    let later = save(&mut ours, Some(1), 2);
    commit(&mut ours, 1, 1, Command::Mend(earlier));
    restore(&mut next, 6, &ours);
    for mut ledger in [ours, next] {
        idle_for_two_hours(&mut ledger);
        assert_eq!([earlier, later].map(|job| ledger.saved.contains_key(&job)), [true, false]);
        allow(&mut ledger, 1, None, retention(HOUR_S));
        idle_for_two_hours(&mut ledger);
        assert!(ledger.saved.is_empty());
    }
}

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

#[test]
fn nor_does_a_result_that_a_merger_brings() {
    let (mut ours, mut theirs) = (new_cluster(1), new_cluster(1));
    let (search, gradient) = (save(&mut ours, Some(2), 2), save(&mut ours, Some(2), 1));
    assert_eq!(save(&mut theirs, Some(3), 1), gradient);
    ours.saved.get_mut(&gradient).unwrap().owners.get_mut("ada").unwrap().search = Some(search);
    take_in(&mut ours, &theirs);
    assert_eq!(ours.saved[&gradient].owners["ada"].search, None);
}

#[test]
fn a_ledger_of_the_first_releases_takes_the_rights_that_it_has_not_set() {
    let (mut other, mut lab) = (new_cluster(5), Lab::new(1, 8));
    let both = Allowance { weight: Some(4), jobs: Some(4), ..Allowance::default() };
    allow(&mut other, 5, Some("ada"), both);
    commit(&mut other, 5, 1, share(Some(Access::Read)));
    lab.allow("ada", Allowance { jobs: Some(9), ..Allowance::default() });
    restore(&mut lab.ledger, 1, &other);
    let terms = lab.ledger.terms("ada");
    assert_eq!((terms.weight, terms.jobs), (4, 9));
    assert!(lab.ledger.allows("ada", "bob", Access::Read));
}

/// The default retention, and Ada's own.
type Retentions = [Option<u64>; 2];

/// A new cluster that is given a release's backups, each with its era and stamp.
fn restored_from(backups: &[(Era, Stamp, Retentions)]) -> Ledger {
    let mut ledger = new_cluster(1);
    for &(era, stamp, retentions) in backups {
        let mut old = Lab::new(1, 8);
        for (user, keep_s) in [None, Some("ada")].into_iter().zip(retentions) {
            let allowance = Allowance { keep_s, ..Allowance::default() };
            let change = Change::Allow { user: user.map(Into::into), allowance, reset: false };
            old.change("admin", change).unwrap();
        }
        let rights = old.ledger.rights().or_as_of(Moment { era, stamp });
        commit(&mut ledger, 1, 1, Command::MergeRights(rights, Vec::new()));
    }
    ledger
}

/// The same for two with a restart between them, in each order.
fn restored_in_both_orders(earlier: Retentions, later: Retentions) -> [Ledger; 2] {
    let (earlier, later) = ((5, 5, earlier), (6, 6, later));
    [[earlier, later], [later, earlier]].map(|backups| restored_from(&backups))
}

#[test]
fn a_releases_backup_from_before_a_retention_costs_no_result() {
    for mut ledger in restored_in_both_orders([None, None], [Some(15), Some(24 * HOUR_S)]) {
        let job = save(&mut ledger, Some(1), 1);
        allow(&mut ledger, 1, None, retention(15));
        idle_for_two_hours(&mut ledger);
        assert!(ledger.saved.contains_key(&job));
    }
}

#[test]
fn a_retention_that_a_release_has_reset_does_not_come_back_with_an_earlier_backup() {
    for ledger in restored_in_both_orders([None, Some(HOUR_S)], [None, None]) {
        assert_eq!(ledger.terms("ada").keep_s, None, "the retention came back");
    }
}

fn all_retentions() -> Vec<Retentions> {
    let with = |default| [None, Some(5), Some(20), Some(40)].map(|own| [default, own]);
    [None, Some(10), Some(30)].map(with).concat()
}

#[test]
fn no_two_backups_of_a_release_keep_less_than_the_later() {
    for later @ [default, own] in all_retentions() {
        assert_eq!(restored_from(&[(5, 5, later)]).terms("ada").keep_s, own.or(default));
        for earlier in all_retentions() {
            for mut ledger in restored_in_both_orders(earlier, later) {
                for _ in 0..2 {
                    let [kept, meant] = [ledger.terms("ada").keep_s, own.or(default)]
                        .map(|keep_s| keep_s.unwrap_or(u64::MAX));
                    assert!(kept >= meant, "{earlier:?}, and then {later:?}");
                    allow(&mut ledger, 1, None, retention(default.unwrap_or(u64::MAX)));
                }
            }
        }
    }
}

#[test]
#[should_panic = "the retention was lifted"]
fn a_releases_backup_from_before_a_retention_does_not_erase_it() {
    for ledger in restored_in_both_orders([None, None], [None, Some(HOUR_S)]) {
        assert_eq!(ledger.terms("ada").keep_s, Some(HOUR_S), "the retention was lifted");
    }
}

#[test]
#[should_panic = "the retention is too short"]
fn nor_do_three_backups_keep_less_than_the_last() {
    let [first, second, last] = [(5, 5, 40), (5, 6, 20), (6, 7, 30)]
        .map(|(era, stamp, keep_s)| (era, stamp, [None, Some(keep_s)]));
    let kept = restored_from(&[last, first, second]).terms("ada").keep_s;
    assert!(kept.is_none_or(|keep_s| keep_s >= 30), "the retention is too short");
}

#[test]
fn a_second_clusters_results_do_not_get_the_retention_of_the_first() {
    let (mut first, mut second, mut ours) = (new_cluster(5), new_cluster(6), new_cluster(1));
    allow(&mut first, 5, None, retention(HOUR_S));
    let job = save(&mut second, Some(6), 1);
    restore(&mut ours, 1, &first);
    restore(&mut ours, 1, &second);
    assert!(ours.saved.contains_key(&job));
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.contains_key(&job), "the other's retention took it");
    allow(&mut ours, 1, None, retention(HOUR_S));
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.is_empty());
}

#[test]
fn a_restored_result_gets_the_retention_that_the_operator_has_chosen() {
    // Whose retention another backup brings, whose the operator sets, and whether that is Ada's.
    let (ada, bob) = (Some("ada"), Some("bob"));
    for (brought, set, is_hers) in [
        (None, None, true),
        (None, ada, true),
        (ada, ada, true),
        (ada, None, false),
        (None, bob, false),
    ] {
        let (mut first, mut second, mut ours) = (new_cluster(5), new_cluster(6), new_cluster(1));
        allow(&mut first, 5, brought, retention(HOUR_S));
        let job = save(&mut second, Some(6), 1);
        restore(&mut ours, 1, &first);
        allow(&mut ours, 1, set, retention(HOUR_S));
        restore(&mut ours, 1, &second);
        idle_for_two_hours(&mut ours);
        assert_eq!(ours.saved.contains_key(&job), !is_hers, "{brought:?}, {set:?}");
    }
}

#[test]
#[should_panic = "the other's retention took it"]
fn nor_does_a_result_that_both_backups_have_get_the_shorter_retention() {
    let (mut first, mut second, mut ours) = (new_cluster(5), new_cluster(6), new_cluster(1));
    allow(&mut first, 5, None, retention(HOUR_S));
    let job = save(&mut first, Some(5), 1);
    assert_eq!(save(&mut second, Some(6), 1), job);
    restore(&mut ours, 1, &first);
    restore(&mut ours, 1, &second);
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.contains_key(&job), "the other's retention took it");
}

#[test]
fn restored_rights_keep_their_order_through_a_merger() {
    let (mut first, mut ours) = (new_cluster(5), new_cluster(1));
    let [open, closed, reopened] = [Some(Access::Read), None, Some(Access::Read)].map(|access| {
        commit(&mut first, 5, 1, share(access));
        first.clone()
    });
    let mut theirs = ours.clone();
    restore(&mut theirs, 2, &closed);
    save(&mut ours, Some(1), 1);
    take_in(&mut ours, &theirs);
    let seen = [open, reopened].map(|backup| {
        restore(&mut ours, 1, &backup);
        ours.allows("ada", "bob", Access::Read)
    });
    assert_eq!(seen, [false, true]);
}

/// Ada's weight, her number of jobs and her share, as a plain account of who knew what.
#[derive(Clone, Default)]
struct Model {
    /// Each with its value, and the number of the decision.
    settings: BTreeMap<u64, (u64, u64)>,
    known: BTreeSet<u64>,
    own: BTreeSet<u64>,
}

impl Model {
    const SHARE: u64 = 2;

    fn restore(&mut self, backup: &Self) {
        for (&which, &(value, decision)) in &backup.settings {
            let yields = |&(old, made): &(u64, u64)| {
                let is_less = value == old || (which == Self::SHARE && value < old);
                !self.own.contains(&made) && (backup.known.contains(&made) || is_less)
            };
            if !self.known.contains(&decision) && self.settings.get(&which).is_none_or(yields) {
                self.settings.insert(which, (value, decision));
            }
        }
        self.known.extend(&backup.known);
    }
}

#[test]
fn decisions_are_ordered_by_ancestry_through_any_backups_and_restores() {
    for seed in 0..300_u64 {
        let (mut era, mut model) = (1, Model::default());
        let (mut ledger, mut backups) = (new_cluster(era), Vec::new());
        for turn in 2..60_u64 {
            let draw = Hash::of(&(1000 * seed + turn).to_le_bytes()).0.map(u64::from);
            match draw[0] % 10 {
                0..4 => {
                    let which = draw[1] % 3;
                    let value = if which == Model::SHARE { draw[2] % 2 } else { turn };
                    let (weight, jobs) =
                        ((which == 0).then_some(turn as u32), (which == 1).then_some(turn));
                    let allowance = Allowance { weight, jobs, ..Allowance::default() };
                    match which {
                        Model::SHARE => {
                            commit(&mut ledger, era, 1, share((value > 0).then_some(Access::Read)))
                        }
                        _ => allow(&mut ledger, era, Some("ada"), allowance),
                    }
                    model.settings.insert(which, (value, turn));
                    model.known.insert(turn);
                    model.own.insert(turn);
                }
                4..6 => backups.push((ledger.clone(), model.clone())),
                6..8 if !backups.is_empty() => {
                    let (backup, as_meant) = &backups[draw[1] as usize % backups.len()];
                    restore(&mut ledger, era, backup);
                    model.restore(as_meant);
                }
                8 => (ledger, era, model) = (new_cluster(turn), turn, Model::default()),
                _ => era = turn,
            }
            let Terms { weight, jobs, .. } = ledger.terms("ada");
            let found = [weight.into(), jobs, ledger.allows("ada", "bob", Access::Read).into()];
            let meant = [(0, 1), (1, limits::UNFINISHED_JOBS_OF_A_USER), (Model::SHARE, 0)]
                .map(|(which, default)| model.settings.get(&which).map_or(default, |it| it.0));
            assert_eq!(found, meant, "seed {seed}, turn {turn}");
        }
    }
}
