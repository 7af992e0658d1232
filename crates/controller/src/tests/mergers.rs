//! The ages of results, when one ledger takes in another that has run for a different time.

use super::lab::{Lab, job};
use crate::ledger::*;
use ebbtide_protocol::timeouts::EXPIRY_INTERVAL;
use ebbtide_protocol::*;
use std::time::Duration;

const HOUR_S: u64 = 3600;

fn with_a_result() -> (Lab, JobId) {
    let mut lab = Lab::new(1, 8);
    let id = lab.submit("ada", job(1, 1), 1.0);
    lab.finish(id, 10);
    (lab, id)
}

/// As the leader of an era, so many seconds after the ledger's last command.
fn commit(ledger: &mut Ledger, era: Era, after_s: u64, command: Command) {
    let (stamp, index) = (ledger.stamp + 1_000_000 * after_s, ledger.history.index + 1);
    let apply = |ledger: &mut Ledger, command| ledger.apply(stamp, command);
    ledger.in_era((Some(era), index), command, apply).unwrap();
}

fn idle_for_two_hours(ledger: &mut Ledger) {
    for _ in 0..2 * HOUR_S / EXPIRY_INTERVAL.as_secs() {
        commit(ledger, 1, EXPIRY_INTERVAL.as_secs(), Command::Expire(EXPIRY_INTERVAL));
    }
}

fn take_in(ours: &mut Ledger, theirs: &Ledger) {
    let mut merger = Merger::new(ours, theirs);
    for (number, _) in merger.pages() {
        merger.merge_page(number, [Some(Page::new()), Some(Page::new())]);
    }
    let merged = merger.finish();
    commit(ours, 1, 0, Command::TakeIn(merged.into()));
}

#[test]
fn a_ledger_that_has_only_idled_ages_no_result_of_another() {
    let (mut idle, (mut busy, id)) = (Ledger::default(), with_a_result());
    busy.allow("ada", Allowance { keep_s: Some(HOUR_S), ..Allowance::default() });
    busy.apply(Command::Expire(Duration::ZERO)).unwrap();
    idle_for_two_hours(&mut idle);
    take_in(&mut idle, &busy.ledger);
    commit(&mut idle, 1, 0, Command::Expire(Duration::ZERO));
    assert!(idle.saved.contains_key(&id), "a new result has passed its retention");
    idle_for_two_hours(&mut idle);
    assert!(idle.saved.is_empty());
}

#[test]
#[should_panic = "an old result is spared"]
fn a_result_keeps_its_age_through_a_merger() {
    let (Lab { ledger: mut ours, .. }, id) = with_a_result();
    let mut theirs = ours.clone();
    let change = |change| Command::Change("ada".into(), change, None);
    let share =
        |with: &str| change(Change::Share { with: with.into(), access: Some(Access::Read) });
    commit(&mut ours, 1, 0, share("bob"));
    commit(&mut theirs, 2, 0, share("cy"));
    idle_for_two_hours(&mut ours);
    take_in(&mut ours, &theirs);
    commit(&mut ours, 1, 0, change(Change::RemoveOlder { user: None, age_s: HOUR_S }));
    assert!(!ours.saved.contains_key(&id), "an old result is spared");
}
