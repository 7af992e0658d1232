//! What becomes of results, when one ledger takes in another that has run for a different time.

use super::lab::{Lab, job};
use crate::ledger::*;
use ebbtide_protocol::timeouts::EXPIRY_INTERVAL;
use ebbtide_protocol::*;
use ebbtide_store::{Blob, Group, Hash};
use std::time::Duration;

pub(super) const HOUR_S: u64 = 3600;

pub(super) fn with_a_result() -> (Lab, JobId) {
    let mut lab = Lab::new(1, 8);
    let id = lab.submit("ada", job(1, 1), 1.0);
    lab.finish(id, 10);
    (lab, id)
}

/// As the leader of an era, so many seconds after the ledger's last command.
pub(super) fn commit(ledger: &mut Ledger, era: Era, after_s: u64, command: Command) {
    let (stamp, index) = (ledger.stamp + 1_000_000 * after_s, ledger.history.index + 1);
    let apply = |ledger: &mut Ledger, command| ledger.apply(stamp, command);
    ledger.in_era((Some(era), index), command, apply).unwrap();
}

pub(super) fn idle_for_two_hours(ledger: &mut Ledger) {
    for _ in 0..2 * HOUR_S / EXPIRY_INTERVAL.as_secs() {
        commit(ledger, 1, EXPIRY_INTERVAL.as_secs(), Command::Expire(EXPIRY_INTERVAL));
    }
}

pub(super) fn take_in(ours: &mut Ledger, theirs: &Ledger) {
    take_in_as(ours, 1, theirs)
}

pub(super) fn take_in_as(ours: &mut Ledger, era: Era, theirs: &Ledger) {
    let mut merger = Merger::new(ours, theirs);
    for (number, _) in merger.pages() {
        merger.merge_page(number, [Some(Page::new()), Some(Page::new())]);
    }
    for (number, _) in merger.own_pages() {
        merger.withhold(number, [None, None]);
    }
    let merged = merger.finish();
    commit(ours, era, 0, Command::TakeIn(merged.into()));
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

/// Has a ledger save one more result, with all its commands in this era.
pub(super) fn save(ledger: &mut Ledger, era: Option<Era>, number: u64) -> JobId {
    let mut spec = job(1, 1);
    spec.fresh = Some(number);
    let run = |ledger: &mut Ledger, command| {
        let index = ledger.history.index + 1;
        ledger.in_era((era, index), command, |ledger, command| ledger.apply(0, command)).unwrap()
    };
    run(ledger, Command::Pin("ada".into(), spec.uploads().collect()));
    let blobs = spec.uploads().map(|upload| ledger.pinned(upload).unwrap()).collect();
    let submit = Command::Submit {
        user: "ada".into(),
        spec: spec.into(),
        blobs,
        searched: None,
        owned: None,
    };
    let Applied::Submitted(job) = run(ledger, submit) else { panic!("it was refused") };
    let share = ledger.members[&1].capacity;
    let seats = vec![Seat { borrowed_cores: 0, boot: 1, address: "1".into(), share }];
    run(ledger, Command::Join(super::member(1, share.cores, share.memory_bytes)));
    run(ledger, Command::Begin { job, seats, impatient: false, is_shrunk: false });
    let group = Group { lease: ledger.stamp, serial: RESULT_SERIAL };
    let result = Blob { group, hash: Hash([0; 32]), len: 8, home: None };
    let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
    run(ledger, Command::Report(job, group.lease, saved));
    job
}

fn remove_older_than_an_hour(ledger: &mut Ledger) {
    let change = Change::RemoveOlder { user: None, age_s: HOUR_S };
    commit(ledger, 1, 0, Command::Change("ada".into(), change, None));
}

/// Two lives of a ledger with one result, of which the first has gone on for two hours.
fn two_lives() -> ([Ledger; 2], [JobId; 2]) {
    let (Lab { ledger: mut long, .. }, shared) = with_a_result();
    commit(&mut long, 1, 0, Command::Mark);
    let mut short = long.clone();
    commit(&mut short, 2, 1, Command::Mark);
    commit(&mut long, 1, 60, Command::Mark);
    let later = save(&mut long, Some(1), 1);
    idle_for_two_hours(&mut long);
    ([long, short], [shared, later])
}

#[test]
fn a_merger_ages_no_result_of_the_shorter_life() {
    for is_long_ours in [false, true] {
        let ([long, mut short], [shared, _]) = two_lives();
        let young = save(&mut short, Some(2), 2);
        let (mut ours, theirs) = if is_long_ours { (long, short) } else { (short, long) };
        take_in(&mut ours, &theirs);
        remove_older_than_an_hour(&mut ours);
        assert_eq!([shared, young].map(|id| ours.saved.contains_key(&id)), [false, true]);
    }
}

#[test]
fn a_page_that_is_lost_during_a_merger_may_hold_young_results() {
    let ([mut ours, mut theirs], [shared, _]) = two_lives();
    let young = save(&mut theirs, Some(2), 2);
    let filed = theirs.saved.remove(&young).unwrap();
    let mut merger = Merger::new(&ours, &theirs);
    for (number, _) in merger.pages() {
        merger.merge_page(number, [Some(Page::new()), (number != young.page()).then(Page::new)]);
    }
    let merged = merger.finish();
    commit(&mut ours, 1, 0, Command::TakeIn(merged.into()));
    remove_older_than_an_hour(&mut ours);
    assert!(!ours.has_lapsed("ada", &filed.owners["ada"]), "it would go if its page came back");
    assert!(!ours.saved.contains_key(&shared));
}

#[test]
fn a_result_keeps_its_age_though_the_other_life_has_saved_one_before_it() {
    let ([mut ours, mut theirs], [_, later]) = two_lives();
    let young = save(&mut theirs, Some(2), 2);
    take_in(&mut ours, &theirs);
    remove_older_than_an_hour(&mut ours);
    assert!(!ours.saved.contains_key(&later), "an old result is spared");
    assert!(ours.saved.contains_key(&young));
}

/// As a release's leader does when it starts, and so many seconds later.
fn start_a_release(ledger: &mut Ledger, offset: i64, runs_s: u64) {
    ledger.apply(0, Command::Date(offset)).unwrap();
    ledger.apply(ledger.stamp + 1_000_000 * runs_s, Command::Expire(Duration::ZERO)).unwrap();
}

#[test]
fn a_release_that_has_gone_on_from_a_copy_takes_in_nothing_of_the_first_upgrade() {
    for (theirs_s, ours_s) in [(None, 10), (Some(100), 10), (Some(100), 1000)] {
        let (Lab { ledger: mut ours, .. }, _) = with_a_result();
        start_a_release(&mut ours, 1, 1);
        let mut theirs = ours.clone();
        theirs_s.inspect(|&runs_s| start_a_release(&mut theirs, 2, runs_s));
        commit(&mut theirs, 2, 0, Command::Date(3));
        commit(&mut theirs, 2, 0, Command::Mark);
        assert!(theirs.descends_from(&ours.origin()) && ours.can_take_in(&theirs));
        start_a_release(&mut ours, 4, ours_s);
        commit(&mut ours, 1, 0, Command::Date(5));
        assert!(!theirs.descends_from(&ours.origin()) && !ours.can_take_in(&theirs));
    }
}

#[test]
fn a_copy_with_eras_is_an_old_disk_only_until_it_is_changed() {
    let ([long, mut short], _) = two_lives();
    assert!(long.descends_from(&short.origin()));
    save(&mut short, Some(2), 2);
    assert!(!long.descends_from(&short.origin()));
}

#[test]
fn of_two_lives_that_are_drawn_at_once_the_first_holds() {
    let (mut ledger, pending) = (Ledger::default(), Life::FIRST.next(false));
    let lives = [pending.drawn(1), pending.drawn(2), pending.drawn(1).next(true).drawn(3)];
    let begun = lives.map(|life| {
        commit(&mut ledger, 1, 0, Command::BeginLife(life));
        ledger.life().unwrap()
    });
    assert_eq!(begun, [lives[0], lives[0], lives[2]]);
}

#[test]
fn a_copy_from_before_an_upgrade_brings_back_nothing_that_was_removed() {
    let (Lab { ledger: mut ours, .. }, _) = with_a_result();
    start_a_release(&mut ours, 1, 1);
    let removed = save(&mut ours, None, 1);
    let mut theirs = ours.clone();
    start_a_release(&mut theirs, 2, 100);
    let removal = Change::Remove { job: removed, saved_by: None };
    theirs.apply(0, Command::Change("ada".into(), removal, None)).unwrap();
    theirs.results.buried.clear();
    commit(&mut theirs, 2, 0, Command::Date(3));
    commit(&mut ours, 1, 0, Command::Date(4));
    save(&mut ours, Some(1), 2);
    take_in(&mut ours, &theirs);
    assert!(!ours.saved.contains_key(&removed));
}

#[test]
fn a_backup_from_before_an_upgrade_undoes_no_rule() {
    let (mut lab, _) = with_a_result();
    let jobs = |jobs| Allowance { jobs: Some(jobs), ..Allowance::default() };
    lab.allow("ada", jobs(1));
    start_a_release(&mut lab.ledger, 1, 1);
    let mut backup = lab.ledger.clone();
    start_a_release(&mut lab.ledger, 2, 100);
    lab.allow("ada", jobs(2));
    let share = Change::Share { with: "bob".into(), access: Some(Access::Read) };
    commit(&mut lab.ledger, 2, 0, Command::Change("ada".into(), share, None));
    take_in(&mut backup, &lab.ledger);
    assert_eq!((backup.allows("ada", "bob", Access::Read), backup.terms("ada").jobs), (true, 2));
}

/// A leader leaves a transcript alone if it cannot be taken in.
fn offer(ours: &mut Ledger, theirs: &Ledger) {
    if ours.can_take_in(theirs) {
        take_in(ours, theirs);
    }
}

#[test]
fn a_removal_since_a_return_holds_against_the_first_upgrade() {
    let (Lab { ledger: mut ours, .. }, _) = with_a_result();
    start_a_release(&mut ours, 1, 1);
    let mut theirs = ours.clone();
    start_a_release(&mut theirs, 2, 1);
    save(&mut theirs, None, 1);
    commit(&mut theirs, 2, 0, Command::Mark);
    start_a_release(&mut ours, 3, 2);
    let job = save(&mut ours, None, 1);
    let removal = Change::Remove { job, saved_by: None };
    ours.apply(0, Command::Change("ada".into(), removal, None)).unwrap();
    offer(&mut ours, &theirs);
    assert!(!ours.saved.contains_key(&job), "a removed result is back");
}

#[test]
fn a_limit_since_a_return_holds_against_the_first_upgrade() {
    let (mut lab, _) = with_a_result();
    lab.allow("ada", Allowance { jobs: Some(1), ..Allowance::default() });
    start_a_release(&mut lab.ledger, 1, 1);
    let mut theirs = lab.ledger.clone();
    start_a_release(&mut theirs, 2, 100);
    commit(&mut theirs, 2, 0, Command::Mark);
    start_a_release(&mut lab.ledger, 3, 1);
    lab.allow("ada", Allowance { jobs: Some(2), ..Allowance::default() });
    offer(&mut lab.ledger, &theirs);
    assert_eq!(lab.ledger.terms("ada").jobs, 2, "an older limit is back");
}

/// The ledger of a release, with a result that is shared with bob and kept for an hour.
fn with_a_share_and_a_retention() -> (Ledger, JobId) {
    let (mut lab, id) = with_a_result();
    lab.change("ada", Change::Share { with: "bob".into(), access: Some(Access::Read) }).unwrap();
    lab.allow("ada", Allowance { keep_s: Some(HOUR_S), ..Allowance::default() });
    start_a_release(&mut lab.ledger, 1, 1);
    (lab.ledger, id)
}

/// The commands that end both.
fn liftings() -> [Command; 2] {
    let unshare = Change::Share { with: "bob".into(), access: None };
    let lift =
        Change::Allow { user: Some("ada".into()), allowance: Allowance::default(), reset: true };
    [Command::Change("ada".into(), unshare, None), Command::Change("admin".into(), lift, None)]
}

/// Whether bob may read, and whether the result is deleted within two hours.
fn is_shared_and_deleted(mut ledger: Ledger, id: JobId) -> [bool; 2] {
    assert!(ledger.saved.contains_key(&id));
    idle_for_two_hours(&mut ledger);
    [ledger.allows("ada", "bob", Access::Read), !ledger.saved.contains_key(&id)]
}

#[test]
fn an_ended_share_and_retention_stay_so_through_a_second_upgrade() {
    let (mut ours, id) = with_a_share_and_a_retention();
    let mut abandoned = ours.clone();
    start_a_release(&mut abandoned, 2, 100);
    commit(&mut abandoned, 2, 0, Command::Mark);
    start_a_release(&mut ours, 3, 1);
    liftings().into_iter().for_each(|command| _ = ours.apply(0, command).unwrap());
    assert_eq!(is_shared_and_deleted(ours.clone(), id), [false; 2]);
    offer(&mut ours, &abandoned);
    assert_eq!(is_shared_and_deleted(ours, id), [false; 2], "the old rules are back");
}

#[test]
fn a_backup_that_idles_on_a_release_deletes_no_later_result_and_undoes_no_rule() {
    for has_gone_on in [false, true] {
        let (mut backup, _) = with_a_share_and_a_retention();
        let mut live = backup.clone();
        has_gone_on.then(|| start_a_release(&mut live, 2, 1));
        liftings().into_iter().for_each(|command| commit(&mut live, 2, 0, command));
        let id = save(&mut live, Some(2), 1);
        start_a_release(&mut backup, 3, 100);
        commit(&mut backup, 3, 0, Command::Mark);
        let (mut led_by_the_backup, result) = (backup.clone(), live.saved[&id].result);
        offer(&mut led_by_the_backup, &live);
        idle_for_two_hours(&mut led_by_the_backup);
        assert!(is_kept(&led_by_the_backup, result));
        offer(&mut live, &backup);
        assert_eq!(is_shared_and_deleted(live, id), [false; 2], "the old rules are back");
    }
}

#[test]
fn a_share_that_this_life_has_ended_stays_so_whichever_has_run_for_longer() {
    for runs_s in [1, 100] {
        let (mut ours, _) = with_a_share_and_a_retention();
        let mut theirs = ours.clone();
        for (ledger, offset, runs_s, guest) in
            [(&mut ours, 2, runs_s, "bob"), (&mut theirs, 3, 10, "cy")]
        {
            start_a_release(ledger, offset, runs_s);
            let end = Change::Share { with: guest.into(), access: None };
            ledger.apply(0, Command::Change("ada".into(), end, Some(ledger.stamp))).unwrap();
        }
        commit(&mut theirs, 2, 0, Command::Mark);
        offer(&mut ours, &theirs);
        assert!(!ours.allows("ada", "bob", Access::Read));
    }
}

#[test]
fn a_result_that_a_return_has_regained_outlasts_the_second_upgrade() {
    for has_gone_on in [false, true] {
        let (Lab { ledger: mut ours, .. }, job) = with_a_result();
        start_a_release(&mut ours, 1, 1);
        let mut theirs = ours.clone();
        has_gone_on.then(|| start_a_release(&mut theirs, 2, 100));
        let removal = Change::Remove { job, saved_by: None };
        commit(&mut theirs, 2, 0, Command::Change("ada".into(), removal, Some(1)));
        start_a_release(&mut ours, 3, 1);
        save(&mut ours, None, 1);
        // A machine that comes later has more of the first upgrade's transcript.
        for _ in 0..2 {
            offer(&mut ours, &theirs);
            assert!(!ours.has_removed(job, ours.result_of(job).expect("it is deleted again")));
            commit(&mut theirs, 2, 1, Command::Mark);
        }
    }
}

pub(super) fn await_result(
    ledger: &mut Ledger,
    era: Era,
    job: JobId,
    Blob { hash, len, .. }: Blob,
) -> Blob {
    commit(ledger, era, 1, Command::Await(job, Upload { hash, len }));
    ledger.awaited(job).unwrap()
}

#[test]
fn a_restored_result_outlasts_a_merger_with_a_ledger_that_had_removed_it() {
    let (Lab { ledger: mut ours, .. }, job) = with_a_result();
    let receipt = ours.receipts(Page::new()).remove(&job).unwrap();
    idle_for_two_hours(&mut ours);
    remove_older_than_an_hour(&mut ours);
    assert!(ours.saved.is_empty());
    let mut theirs = ours.clone();
    save(&mut theirs, Some(2), 2);
    let place = await_result(&mut ours, 1, job, receipt.result);
    let receipt = receipt.with_result(place).into();
    commit(&mut ours, 1, 1, Command::Restore { job, receipt, searched: None, request: 1 });
    take_in(&mut ours, &theirs);
    idle_for_two_hours(&mut ours);
    assert_eq!(ours.result_of(job), Some(place));
    assert!(!ours.has_removed(job, place));
}

#[test]
fn the_bytes_of_an_abandoned_restore_are_deleted_after_a_week() {
    let (Lab { ledger: old, .. }, job) = with_a_result();
    let mut new = Ledger::default();
    let place = await_result(&mut new, 1, job, old.saved[&job].result);
    let fates = [6, 2].map(|days| {
        commit(&mut new, 1, days * 24 * HOUR_S, Command::Expire(EXPIRY_INTERVAL));
        new.fates(&[place.group])[0].1
    });
    assert_eq!(fates, [ebbtide_store::Fate::Open, ebbtide_store::Fate::Dead]);
}

fn change(ledger: &mut Ledger, era: Era, user: &str, change: Change) {
    commit(ledger, era, 1, Command::Change(user.into(), change, None));
}

fn is_kept(ledger: &Ledger, result: Blob) -> bool {
    ledger.fates(&[result.group])[0].1 != ebbtide_store::Fate::Dead
}

#[test]
fn what_only_the_other_life_has_removed_is_withheld_until_somebody_chooses() {
    let keep = Allowance { keep_s: Some(HOUR_S), ..Allowance::default() };
    for (way, has_news, is_wanted) in (0..12).map(|case| (case / 4, case & 1 > 0, case & 2 > 0)) {
        let (Lab { ledger: mut ours, .. }, job) = with_a_result();
        commit(&mut ours, 1, 0, Command::Mark);
        let (mut theirs, result) = (ours.clone(), ours.saved[&job].result);
        let removals = [
            Change::Remove { job, saved_by: None },
            Change::RemoveOlder { user: Some("ada".into()), age_s: 0 },
            Change::Allow { user: None, allowance: keep, reset: false },
        ];
        change(&mut theirs, 1, "admin", removals[way].clone());
        idle_for_two_hours(&mut theirs);
        assert!(!is_kept(&theirs, result));
        if has_news {
            save(&mut ours, Some(2), 1);
        }
        // The second time, the other life has gone on.
        for _ in 0..2 {
            take_in(&mut ours, &theirs);
            idle_for_two_hours(&mut ours);
            assert!(is_kept(&ours, result) && ours.has_removed(job, result));
            assert!(ours.result_of(job).is_none() && ours.withheld_from("bob", job).is_none());
            change(&mut theirs, 3, "admin", Change::List(100));
        }
        let choice = if is_wanted { Change::Reinstate { job } } else { removals[0].clone() };
        change(&mut ours, 1, "ada", choice);
        idle_for_two_hours(&mut ours);
        assert_eq!([is_kept(&ours, result), ours.result_of(job).is_some()], [is_wanted; 2]);
        assert_eq!(ours.has_removed(job, result), !is_wanted);
    }
}

#[test]
fn a_removal_holds_though_its_ledger_had_forgotten_the_result() {
    for (remover, goes) in [("ada", true), ("admin", true), ("bob", false)] {
        for is_witness_ours in [false, true] {
            let ([mut witness, mut old], [_, job]) = two_lives();
            change(&mut old, 2, remover, Change::Remove { job, saved_by: None });
            let (ours, theirs) =
                if is_witness_ours { (&mut witness, &old) } else { (&mut old, &witness) };
            let result = ours.result_of(job).or(theirs.result_of(job)).unwrap();
            take_in(ours, theirs);
            assert!(is_kept(ours, result), "it may have been saved after that removal");
            assert_eq!(ours.result_of(job).is_none(), goes);
        }
    }
}

#[test]
fn a_removal_that_found_nothing_spares_a_result_that_is_saved_later() {
    let ([_, mut ours], [_, job]) = two_lives();
    change(&mut ours, 2, "admin", Change::Remove { job, saved_by: None });
    let mut theirs = ours.clone();
    assert_eq!(save(&mut theirs, Some(3), 1), job);
    save(&mut ours, Some(2), 2);
    take_in(&mut ours, &theirs);
    assert!(ours.result_of(job).is_some_and(|result| !ours.has_removed(job, result)));
}

#[test]
fn a_result_stays_though_each_ledger_has_kept_its_own_of_two() {
    let ([mut first, mut second], _) = two_lives();
    let job = save(&mut first, Some(1), 5);
    assert_eq!(save(&mut second, Some(2), 5), job);
    let (mut ours, mut theirs) = (first.clone(), second.clone());
    take_in_as(&mut ours, 3, &second);
    take_in_as(&mut theirs, 4, &first);
    take_in_as(&mut ours, 3, &theirs);
    assert_eq!(ours.result_of(job), first.result_of(job));
    assert!(is_kept(&ours, first.saved[&job].result));
}

#[test]
fn a_merger_keeps_the_checkpoints_that_are_further() {
    let mut lab = Lab::new(1, 8);
    let id = lab.submit("ada", job(1, 1), 1e6);
    lab.pass(2);
    let epoch = lab.ledger.jobs[&id].epoch().unwrap().id;
    let reaching = |era, step| {
        let (mut ledger, fixed) = (lab.ledger.clone(), Group { lease: epoch, serial: step });
        let manifest = Blob { group: fixed, hash: Hash([0; 32]), len: 0, home: None };
        let boundary = ebbtide_contract::Boundary(step);
        let reached = Reached { boundary, stage: 0, progress: Default::default() };
        let checkpoint = Checkpoint { manifest, fixed, reached, anchors: None };
        let report = Report::Checkpoint(checkpoint, Spent::default());
        commit(&mut ledger, era, 1, Command::Report(id, epoch, report));
        ledger
    };
    for [own, other] in [[10, 500], [500, 10]] {
        let mut ours = reaching(1, own);
        take_in(&mut ours, &reaching(2, other));
        assert_eq!(ours.jobs[&id].checkpoints.last().unwrap().reached.boundary.0, 500);
    }
}

#[test]
fn a_machine_that_returns_after_weeks_hears_of_a_removal() {
    let (Lab { ledger: mut ours, .. }, job) = with_a_result();
    let (result, heard) = (ours.saved[&job].result, ours.stamp);
    change(&mut ours, 1, "ada", Change::Remove { job, saved_by: None });
    (0..12 * 20).for_each(|_| idle_for_two_hours(&mut ours));
    assert!(!is_kept(&ours, result));
    assert!(ours.buried_since(heard).eq([result.group]));
}

#[test]
fn old_burials_make_way_for_new_ones() {
    const MANY: u64 = 100_000;
    let mut ours = Ledger::default();
    ours.results.buried.extend((0..MANY).map(|it| (it, (0, Duration::ZERO))));
    idle_for_two_hours(&mut ours);
    assert_eq!(ours.results.buried.len() as u64, MANY);
    ours.results.buried.insert(0, (0, Duration::from_secs(1)));
    (0..24).for_each(|_| idle_for_two_hours(&mut ours));
    assert!(ours.results.buried.len() == 1 << 16 && ours.results.buried.contains_key(&0));
}

#[test]
fn a_witness_that_is_no_longer_a_member_stays_unheard_and_can_be_drained() {
    let (Lab { ledger: mut ours, .. }, _) = with_a_result();
    let Member { boot, address, .. } = ours.members[&1].clone();
    commit(&mut ours, 1, 0, Command::Down(boot));
    commit(&mut ours, 1, 0, Command::Unheard([address.clone()].into()));
    (0..13).for_each(|_| idle_for_two_hours(&mut ours));
    assert!(ours.members.is_empty() && ours.unheard.contains(&address));
    change(&mut ours, 1, "admin", Change::Drain { address, undo: false });
}

#[test]
fn a_page_that_a_witness_may_list_stays_until_that_is_heard() {
    let (mut ours, page) = (Ledger::default(), Upload::of(b"a page that has been replaced"));
    for command in [Command::PinPage(page), Command::Doubt, Command::Unheard(["1".into()].into())] {
        commit(&mut ours, 1, 1, command);
    }
    idle_for_two_hours(&mut ours);
    assert!(ours.pinned(page).is_some());
    commit(&mut ours, 1, 1, Command::Unheard([].into()));
    idle_for_two_hours(&mut ours);
    assert!(ours.pinned(page).is_none());
}

#[test]
fn crossed_mergers_bury_neither_of_two_results() {
    let ([mut first, mut second], _) = two_lives();
    let job = save(&mut first, Some(1), 5);
    save(&mut second, Some(2), 5);
    let results = [&first, &second].map(|it| it.saved[&job].result);
    let (mut ours, mut theirs) = (first.clone(), second.clone());
    take_in_as(&mut ours, 3, &second);
    take_in_as(&mut theirs, 4, &first);
    assert!(results.iter().all(|&it| is_kept(&ours, it) && is_kept(&theirs, it)));

    // Each finds only the other's on its machines.
    for (ledger, era) in [(&mut ours, 3), (&mut theirs, 4)] {
        let twin = *ledger.results.twins.values().next().unwrap();
        commit(ledger, era, 1, Command::Choose { twin, kept: Some(twin.result) });
        assert_eq!(ledger.result_of(job), Some(twin.result));
    }
    take_in_as(&mut ours, 3, &theirs);
    assert!(results.iter().all(|&it| is_kept(&ours, it)));
}

#[test]
fn what_lapses_while_a_machine_is_unheard_stays_until_that_has_had_its_say() {
    let retain = |keep_s| {
        let allowance = Allowance { keep_s, ..Allowance::default() };
        Change::Allow { user: None, allowance, reset: true }
    };
    for is_lifted in [false, true] {
        let Lab { ledger: mut ours, .. } = Lab::new(1, 8);
        change(&mut ours, 1, "admin", retain(Some(HOUR_S)));
        let mut theirs = ours.clone();
        change(&mut theirs, 2, "admin", retain(Some(HOUR_S).filter(|_| !is_lifted)));
        commit(&mut ours, 1, 1, Command::Doubt);
        commit(&mut ours, 1, 0, Command::Unheard(["witness".into()].into()));
        let job = save(&mut ours, Some(1), 1);
        let result = ours.saved[&job].result;
        idle_for_two_hours(&mut ours);
        assert!(ours.saved.is_empty() && is_kept(&ours, result));

        take_in(&mut ours, &theirs);
        commit(&mut ours, 1, 0, Command::Unheard([].into()));
        idle_for_two_hours(&mut ours);
        assert_eq!(is_kept(&ours, result), is_lifted);
        if is_lifted {
            change(&mut ours, 1, "ada", Change::Reinstate { job });
            idle_for_two_hours(&mut ours);
            assert_eq!(ours.result_of(job), Some(result));
        }
    }
}

#[test]
fn a_twin_that_an_older_version_could_not_note_is_chosen_all_the_same() {
    let ([mut ours, mut theirs], _) = two_lives();
    let job = save(&mut ours, Some(1), 5);
    save(&mut theirs, Some(2), 5);
    take_in_as(&mut ours, 3, &theirs);
    let (first, (_, twin)) = (ours.saved[&job].result, ours.results.twins.pop_first().unwrap());
    // The second time changes nothing.
    for _ in 0..2 {
        commit(&mut ours, 3, 1, Command::Choose { twin, kept: Some(twin.result) });
        assert_eq!(ours.result_of(job), Some(twin.result));
        assert!(is_kept(&ours, twin.result) && !is_kept(&ours, first));
    }
}

/// Until an upgrade from 0.5.0 has ended, the ledger cannot note who is unheard.
#[test]
#[should_panic = "its files are deleted"]
fn what_lapses_beside_an_unheard_machine_stays_during_an_upgrade_too() {
    let Lab { ledger: mut ours, .. } = Lab::new(2, 8);
    let allowance = Allowance { keep_s: Some(HOUR_S), ..Allowance::default() };
    change(&mut ours, 1, "admin", Change::Allow { user: None, allowance, reset: true });
    let witness = ours.members[&2].boot;
    commit(&mut ours, 1, 0, Command::Down(witness));
    commit(&mut ours, 1, 0, Command::Doubt);
    let job = save(&mut ours, Some(1), 1);
    let result = ours.saved[&job].result;
    idle_for_two_hours(&mut ours);
    assert!(is_kept(&ours, result), "its files are deleted");
}
