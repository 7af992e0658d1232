//! What a restore makes of limits and shares.

use super::lab::Lab;
use super::mergers::{await_result, commit, save, take_in};
use crate::ledger::*;
use ebbtide_protocol::*;
use ebbtide_store::Hash;
use std::collections::{BTreeMap, BTreeSet};

pub(super) fn new_cluster(era: Era) -> Ledger {
    let mut ledger = Ledger::default();
    commit(&mut ledger, era, 1, Command::Join(super::member(1, 8, 1 << 40)));
    commit(&mut ledger, era, 1, Command::Mark);
    ledger
}

pub(super) fn restore(ledger: &mut Ledger, era: Era, backup: &Ledger) {
    commit(ledger, era, 1, Command::MergeRights(backup.rights(), Vec::new()));
    let mut receipts = backup.receipts(Page::new());
    backup.rights().give_retentions(&mut receipts);
    for (job, receipt) in receipts {
        let place = await_result(ledger, era, job, receipt.result);
        let (receipt, request) = (receipt.with_result(place).into(), ledger.stamp);
        commit(ledger, era, 1, Command::Restore { job, receipt, searched: None, request });
    }
}

pub(super) fn allow(ledger: &mut Ledger, era: Era, user: Option<&str>, allowance: Allowance) {
    let change = Change::Allow { user: user.map(Into::into), allowance, reset: false };
    commit(ledger, era, 1, Command::Change("admin".into(), change, None));
}

fn share(access: Option<Access>) -> Command {
    Command::Change("ada".into(), Change::Share { with: "bob".into(), access }, None)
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

#[test]
fn calibrations_come_back_user_by_user_and_undo_no_right() {
    let (mut old, mut new) = (new_cluster(1), new_cluster(2));
    for user in ["ada", "bob"] {
        allow(
            &mut old,
            1,
            Some(user),
            Allowance { jobs: Some(3), keep_s: Some(9), ..Default::default() },
        );
        let iterates = vec![Iterate { iteration: 1, misfit: 1.0, prior: 0.0, gradients: 2 }];
        let reach = Change::Reach { series: "fit".into(), iterates, fresh: false };
        commit(&mut old, 1, 1, Command::Change(user.into(), reach, None));
    }
    commit(&mut old, 1, 1, share(Some(Access::Read)));
    let (mut whole, mut rights) = (new.clone(), old.rights());
    commit(&mut whole, 2, 1, Command::MergeRights(rights.clone(), Vec::new()));
    let series = rights.split_off_series();
    assert_eq!(series.len(), 2);
    for part in [rights].into_iter().chain(series) {
        commit(&mut new, 2, 1, Command::MergeRights(part, Vec::new()));
    }
    for user in ["ada", "bob"] {
        assert_eq!(new.terms(user), whole.terms(user));
    }
    assert!(new.allows("ada", "bob", Access::Read));
    assert_eq!(new.rights().split_off_series().len(), 2);
}
