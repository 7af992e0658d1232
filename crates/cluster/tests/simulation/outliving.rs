//! Stories in which the ledger is lost, goes back, or cannot be asked, and users keep what they had.

mod deletions;
mod leases;
mod old_disks;
mod parting;
mod replacement;
mod second_losses;
mod witnesses;

use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, Storm};
use crate::keeping::{ask, is_result, on_the_page_of, operate, save, started, status};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::{address, machine_at};
use ebbtide_node::Node;
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::*;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 74] = [
    ("lone loss", a_lone_controller_gets_back_all_that_it_has_lost),
    ("late witness", an_old_disk_is_made_good_when_the_witness_returns),
    ("two lives", what_was_done_before_and_after_a_loss_both_stand),
    ("claimed anew", a_removal_in_one_life_spares_a_claim_in_the_other),
    ("second life", a_long_second_life_deletes_nothing_of_the_first),
    ("parted logs", every_controller_comes_to_the_same_ledger),
    ("timely witness", parting::nothing_is_forgotten_if_the_witness_returns_in_time),
    ("set back", parting::the_ledgers_become_one_whoever_restarts_as_the_witness_returns),
    ("one of each", parting::one_controller_of_each_life_makes_a_majority),
    ("retired witness", parting::a_witness_that_has_been_replaced_never_leads_with_its_old_log),
    ("all restored", parting::controllers_that_are_all_restored_elect_a_leader),
    ("idle ages", a_recovered_ledger_ages_nothing),
    ("restored ages", a_merger_neither_ages_nor_redates_a_new_result),
    ("restored job", a_revocation_that_comes_back_spares_earlier_jobs),
    ("guests", guests_of_both_lives_stay),
    ("turned out", a_guest_who_was_turned_out_in_either_life_stays_out),
    ("one taker", a_new_leader_serves_results_though_it_cannot_write),
    ("survivor", the_last_node_serves_owners_and_no_others),
    ("no stand-in", a_node_that_is_cut_off_does_not_stand_in_at_once),
    ("brief cut", a_cut_just_before_the_end_hides_no_removal),
    ("long apart", a_node_that_is_long_cut_off_serves_nothing_that_is_gone),
    ("one by one", a_survivor_serves_owners_if_one_controller_is_off_and_one_closed),
    ("stale list", closed_ports_of_former_controllers_prove_nothing),
    ("firewall", ports_that_a_firewall_closes_prove_nothing),
    ("one death", leases::one_death_vouches_for_no_other_closed_port),
    ("one way", leases::a_leader_ends_the_lease_of_a_node_that_cannot_call_it),
    ("salvaged sleeper", leases::a_salvaged_node_that_wakes_asks_before_it_serves),
    ("no transcript", leases::the_controllers_that_are_left_stand_in_for_a_lost_transcript),
    ("prompt salvage", leases::salvage_works_at_once_after_the_loss),
    ("two groups", parting::a_former_group_of_controllers_does_not_last_beside_the_present),
    ("lifted", a_merger_brings_back_no_retention),
    ("up and known", what_a_witness_knows_is_known_once_it_is_up),
    ("orphan", the_result_of_an_epoch_that_died_goes_too),
    ("stale transcript", a_stale_transcript_goes_though_the_ledger_is_idle),
    ("operator apart", a_removal_holds_for_the_operator_on_a_node_that_is_cut_off),
    ("walled restart", leases::a_removal_holds_after_a_restart_behind_a_firewall),
    ("two votes", second_losses::no_machine_has_two_votes),
    ("wiped in turn", second_losses::a_wiped_leader_is_listed_as_a_controller_only_with_a_vote),
    ("merged and lost", second_losses::a_merger_is_on_another_disk_when_the_old_transcripts_go),
    ("merged on one disk", second_losses::they_stay_while_no_other_disk_takes_it),
    ("unheard", witnesses::nothing_is_denied_or_deleted_while_a_witness_is_minutes_late),
    ("dead witness", witnesses::a_dead_machine_is_waited_for_only_so_long),
    ("former member", witnesses::a_new_ledger_honours_no_old_token_until_all_are_heard),
    ("forgotten claim", witnesses::a_removal_holds_against_a_claim_that_was_forgotten),
    ("one disk", witnesses::a_change_that_one_disk_has_is_not_acknowledged),
    ("one of two disks", witnesses::nor_is_it_in_a_cluster_of_two),
    ("lone receipt", witnesses::a_result_that_one_disk_lists_is_not_called_saved),
    ("lone claim", witnesses::nor_is_a_second_owner_told_so),
    ("lone renewal", witnesses::nor_is_a_retention_renewed),
    ("late revocation", witnesses::a_revocation_that_comes_back_spares_a_new_ledgers_grant),
    ("forgotten save", witnesses::a_result_that_was_forgotten_is_not_taken_for_half_saved),
    ("forgotten owner", witnesses::no_result_is_deleted_while_a_witness_may_know_an_owner),
    ("old retention", witnesses::nor_does_one_age),
    ("saved anew", witnesses::an_old_removal_denies_no_result_that_was_saved_again),
    (
        "forgotten disclaimer",
        witnesses::a_claim_that_a_merger_takes_is_withheld_beside_other_owners,
    ),
    ("computed again", witnesses::a_removal_holds_though_an_old_disk_runs_the_job_again),
    ("removed in a rerun", witnesses::so_does_one_that_comes_during_the_second_run),
    ("removed before a rerun", witnesses::and_one_that_comes_before_a_merger_brings_the_job),
    ("early grant", witnesses::no_token_is_granted_that_a_silent_machine_would_void),
    ("passed votes", witnesses::an_empty_node_does_not_show_that_its_vote_is_lost),
    ("second salvage", witnesses::a_second_salvage_may_come_at_once),
    ("rewound removal", || witnesses::voters_that_go_back_undo_no_removal(true)),
    ("restarted receipt", witnesses::nor_is_it_after_a_restart),
    ("restarted alone", witnesses::what_was_called_saved_stays_so_after_a_restart_alone),
    ("lone backup", witnesses::a_backup_names_no_moment_that_one_disk_has),
    ("long absence", deletions::no_absence_is_long_enough_for_a_deletion),
    (
        "held files",
        deletions::a_dead_machine_holds_only_earlier_results_and_only_until_it_is_heard_or_drained,
    ),
    ("twins", deletions::of_two_results_of_one_job_a_whole_one_is_kept),
    ("reverted log", old_disks::a_log_that_goes_back_under_a_standing_leader_is_mended),
    ("one bystander", old_disks::former_controllers_that_reach_any_other_node_do_not_lead),
    ("unheard removal", old_disks::a_removal_holds_once_its_only_witness_is_back),
    ("two leaders", old_disks::former_controllers_serve_it_only_while_they_are_cut_off),
    ("replaced", replacement::a_machine_of_the_lost_cluster_undoes_no_removal_and_no_share),
    ("not replaced", replacement::a_restore_shuts_out_no_member_that_is_only_late),
];

/// It ends in a wrong answer, since a node cannot tell it from a story in which that answer is due.
pub const UNDECIDABLE: [(&str, fn()); 1] =
    [("unheard revocation", witnesses::a_grant_outlives_a_revocation_that_is_long_overdue)];

pub const UNSALVAGED: (&str, fn()) =
    ("rewound, no salvage", || witnesses::voters_that_go_back_undo_no_removal(false));

/// A day takes long to simulate.
pub const FORGOTTEN_WITNESS: (&str, fn()) =
    ("forgotten witness", deletions::nor_is_one_of_over_a_day);

const SETTLING: Duration = Duration::from_secs(30);

fn a_lone_controller_gets_back_all_that_it_has_lost() {
    let machines = [1, 3, 6][chance::below(3)];
    let mut lab = Lab::new(machines, 1);
    let early = lab.save();
    let backup = lab.disk(0);
    if chance::one_in(2) {
        lab.operate(Change::List(0));
    }
    let (kept, removed) = (lab.save(), lab.save());
    lab.remove(removed.0);
    lab.remove(early.0);
    lab.limit("user", 7);
    lab.change(Change::Share { with: "guest".into(), access: Some(Access::Read) });
    let job = lab.storm.complete("a submission", lab.user.clone().submit_long_job());
    until(&mut lab.storm, &lab.user, job, |status| status.checkpoint.is_some());
    lab.storm.pass(Duration::from_secs(1));

    let mut contents = lab.disk(0);
    let loss = chance::below(if machines == 1 { 2 } else { 4 });
    match loss {
        0 => contents = Contents::default().with_files(contents.files),
        1 => contents = backup.with_files(contents.files),
        2 => contents = backup,
        _ => contents = Contents::default(),
    }
    lab.boot_with(0, contents);
    // With no pause, since no user may be told that there is no such job meanwhile.
    lab.assert_has("user", &kept);
    let resumed = until(&mut lab.storm, &lab.user, job, |status| status.stage == Stage::Running);
    assert!(resumed.resumed_from.is_some(), "P4: it goes on from a checkpoint");
    lab.assert_has("guest", &kept);
    lab.assert_lacks("stranger", kept.0);
    lab.assert_lacks("admin", removed.0);
    match loss {
        1 | 2 => lab.assert_withheld(early.0),
        _ => lab.assert_lacks("admin", early.0),
    }
    let usage = lab.usage("user");
    assert_eq!((usage.terms.jobs, usage.results), (7, 1));
}

fn an_old_disk_is_made_good_when_the_witness_returns() {
    let mut lab = Lab::new(3, 3);
    let first = chance::below(3);
    let [witness, restored, behind] = [0, 1, 2].map(|n| (first + n) % 3);
    let removed = lab.save();
    lab.storm.pass(Duration::from_secs(2));
    let backup = lab.disk(restored);
    lab.storm.hold(Fault::Crash(behind));
    lab.user.machines = vec![witness, restored];
    let kept = lab.save();
    lab.remove(removed.0);
    let job = lab.storm.complete("a submission", lab.user.clone().submit_long_job());

    lab.storm.relent();
    match chance::one_in(2) {
        true => lab.storm.hold(Fault::Crash(witness)),
        false => lab.storm.hold(Fault::Isolate(witness)),
    }
    lab.boot_with(restored, backup);
    lab.user.machines = vec![restored, behind];
    lab.storm.pass(Duration::from_secs(10));
    let meanwhile = chance::one_in(2).then(|| lab.save());
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    // The witness's own ledger must have come to be the same, or it would show when it leads.
    for down in [None, Some(restored), Some(behind)] {
        down.into_iter().for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
        lab.user.machines = vec![witness];
        [&kept].into_iter().chain(&meanwhile).for_each(|result| lab.assert_has("user", result));
        lab.assert_withheld(removed.0);
        assert!(!status(&mut lab.storm, &lab.user, job).unwrap().stage.is_final());
        lab.storm.relent();
        lab.storm.pass(Duration::from_secs(10));
    }
}

/// The only node that knows of the first life is away throughout the second.
fn what_was_done_before_and_after_a_loss_both_stand() {
    let mut lab = Lab::new(3, 1);
    if chance::one_in(2) {
        lab.operate(Change::List(0));
    }
    let old = lab.save();
    let same_page = chance::one_in(2);
    let save = |lab: &mut Lab| {
        let work = if same_page { on_the_page_of(old.0) } else { work(Plan::Wait, STEPS).into() };
        let saved = (save(&mut lab.storm, &lab.user, &work).job, work);
        lab.storm.pass(Duration::from_secs(5));
        saved
    };
    let [goes_first, goes_second] = [(); 2].map(|()| save(&mut lab));
    lab.limit("user", 5);
    let backups = [lab.disk(0), lab.disk(1)];

    let of_first = save(&mut lab);
    lab.remove(goes_first.0);
    lab.limit("user", 7);
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Crash(2));
    backups.into_iter().enumerate().for_each(|(machine, disk)| lab.boot_with(machine, disk));
    lab.user.machines = vec![0, 1];

    let of_second = save(&mut lab);
    lab.remove(goes_second.0);
    lab.limit("other", 9);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    // The old disks had it, so it is only withheld until its removal is repeated.
    lab.assert_withheld(goes_first.0);
    assert_eq!(lab.results_on_disks(), 4);
    lab.remove(goes_first.0);
    lab.storm.pass(SETTLING);
    for _ in 0..2 {
        [&old, &of_first, &of_second].into_iter().for_each(|kept| lab.assert_has("user", kept));
        [goes_first.0, goes_second.0].into_iter().for_each(|job| lab.assert_lacks("admin", job));
        let (own, other) = (lab.usage("user"), lab.usage("other"));
        assert_eq!((own.results, own.terms.jobs, other.terms.jobs), (3, 7, 9));
        assert_eq!(lab.results_on_disks(), 3);
        lab.boot_with(0, Contents::default());
    }
}

fn a_removal_in_one_life_spares_a_claim_in_the_other() {
    let mut lab = Lab::new(3, 1);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut lab.storm, &lab.user, &work).job;
    let claim = |lab: &mut Lab| {
        save(&mut lab.storm, &User { name: "bob", ..lab.user.clone() }, &work);
    };
    lab.live_twice(|lab| lab.remove(job), claim);
    lab.assert_has("bob", &(job, work));
    lab.assert_withheld(job);
}

fn a_long_second_life_deletes_nothing_of_the_first() {
    let mut lab = Lab::new(3, 1);
    let backup = lab.disk(0);
    lab.boot_with(0, backup.clone());
    lab.operate(Change::List(0));
    let filed = lab.save();
    lab.storm.pass(Duration::from_secs(10));
    (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.boot_with(0, backup);
    lab.user.machines = vec![0];
    lab.usage("other");
    for jobs in 1..=80 {
        let allowance = Allowance { jobs: Some(jobs), ..Allowance::default() };
        let change = Change::Allow { user: Some("other".into()), allowance, reset: false };
        // It is made, but no second disk has it.
        assert!(lab.once(async |node| node.change("admin", change, None).await).is_err());
    }
    assert_eq!(lab.usage("other").terms.jobs, 80);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    lab.assert_has("user", &filed);
}

fn every_controller_comes_to_the_same_ledger() {
    let mut lab = Lab::new(3, 3);
    let first = chance::below(3);
    let [witness, restored, behind] = [0, 1, 2].map(|n| (first + n) % 3);
    let backup = lab.disk(restored);
    let (mut kept, entries) = (Vec::new(), [0, 30, 250]);
    for (away, other) in [(behind, witness), (witness, behind)] {
        lab.storm.relent();
        lab.storm.hold(Fault::Crash(away));
        lab.storm.world.cut_power(other);
        lab.boot_with(restored, backup.clone());
        lab.user.machines = vec![restored, other];
        kept.push(lab.save());
        (0..entries[chance::below(3)]).for_each(|jobs| lab.limit("other", 1 + jobs));
    }
    for down in [witness, restored, behind, witness] {
        lab.storm.relent();
        lab.storm.pass(SETTLING);
        kept.push(lab.save());
        lab.storm.hold(Fault::Crash(down));
        kept.iter().for_each(|result| lab.assert_has("user", result));
    }
}

fn a_new_leader_serves_results_though_it_cannot_write() {
    let mut lab = Lab::new(3, 3);
    let machines = ask(&mut lab.storm, &lab.user, async |node: Arc<Node>| node.machines().await);
    let leader = machine_at(&machines.unwrap().iter().find(|m| m.leader).unwrap().address);
    lab.operate(Change::Drain { address: address((leader + 1) % 3), undo: false });
    let kept = lab.save();
    lab.storm.hold(Fault::Crash(leader));
    lab.storm.pass(Duration::from_secs(15));
    assert!(lab.is_served((leader + 2) % 3, "user", kept.0));
}

fn guests_of_both_lives_stay() {
    let mut lab = Lab::new(3, 1);
    let share = |with: &str| Change::Share { with: with.into(), access: Some(Access::Read) };
    lab.live_twice(|lab| lab.change(share("cy")), |lab| lab.change(share("di")));
    assert_eq!(lab.usage("user").shared_with.len(), 2, "a guest has gone");
}

fn a_guest_who_was_turned_out_in_either_life_stays_out() {
    let mut lab = Lab::new(3, 1);
    let share = |lab: &mut Lab, with: &str, access| {
        lab.change(Change::Share { with: with.into(), access });
    };
    ["al", "bo", "cy"].into_iter().for_each(|guest| share(&mut lab, guest, Some(Access::Read)));
    let first = |lab: &mut Lab| {
        share(lab, "al", None);
        share(lab, "di", Some(Access::Read));
    };
    lab.live_twice(first, |lab| ["bo", "di"].into_iter().for_each(|guest| share(lab, guest, None)));
    assert_eq!(Vec::from_iter(lab.usage("user").shared_with.into_keys()), ["cy"]);
}

/// The date moves on while a cluster is stopped, and a new ledger starts from the date.
fn a_recovered_ledger_ages_nothing() {
    let mut lab = Lab::new([1, 3][chance::below(2)], 1);
    let old = lab.save();
    lab.storm.pass(Duration::from_secs(100));
    let new = lab.save();
    let job = lab.storm.complete("a submission", lab.user.clone().submit_long_job());
    let cancel = async move |node: Arc<Node>| node.cancel("user", job, None).await;
    ask(&mut lab.storm, &lab.user, cancel).unwrap();
    lab.storm.world.network.shared().clock_errors_s.fill(30 * 86_400);
    lab.boot_with(0, Contents::default().with_files(lab.disk(0).files));
    lab.change(Change::RemoveOlder { user: None, age_s: 60 });
    lab.storm.pass(Duration::from_secs(10));
    lab.assert_has("user", &new);
    lab.assert_lacks("user", old.0);
    assert!(status(&mut lab.storm, &lab.user, job).is_ok(), "a stopped job is kept for a week");
}

fn what_a_witness_knows_is_known_once_it_is_up() {
    let mut lab = Lab::new(3, 1);
    let (job, _) = lab.save();
    lab.storm.pass(Duration::from_secs(5));
    (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.boot_with(0, Contents::default());
    lab.user.machines = vec![0];
    lab.storm.pass(SETTLING);
    lab.storm.relent();
    let once_up = async move |node: Arc<Node>| {
        while node.machines().await?.iter().filter(|machine| machine.up).count() < 2 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        node.status("user", job, Duration::ZERO).await
    };
    assert_eq!(ask(&mut lab.storm, &lab.user, once_up).map(|status| status.job), Ok(job));
}

fn a_merger_brings_back_no_retention() {
    let mut lab = Lab::new(3, 1);
    let whose = chance::one_in(2).then(|| "user".to_owned());
    let allow = |lab: &mut Lab, keep_s, jobs| {
        let allowance = Allowance { keep_s, jobs, ..Allowance::default() };
        lab.operate(Change::Allow { user: whose.clone(), allowance, reset: jobs.is_none() });
    };
    allow(&mut lab, Some(3600), None);
    lab.live_twice(|lab| allow(lab, None, None), |lab| allow(lab, None, Some(7)));
    let terms = lab.usage("user").terms;
    assert_eq!((terms.keep_s, terms.jobs), (None, 7));
}

fn a_merger_neither_ages_nor_redates_a_new_result() {
    let mut lab = Lab::new(3, 1);
    let mut new = None;
    let first = |lab: &mut Lab| {
        lab.storm.pass(Duration::from_secs(200));
        lab.save();
    };
    lab.live_twice(first, |lab| {
        let kept = lab.save();
        new = Some((status(&mut lab.storm, &lab.user, kept.0).unwrap().times, kept));
    });
    let (times, kept) = new.unwrap();
    lab.change(Change::RemoveOlder { user: None, age_s: 100 });
    lab.assert_has("user", &kept);
    assert_eq!(status(&mut lab.storm, &lab.user, kept.0).unwrap().times, times);
}

fn a_revocation_that_comes_back_spares_earlier_jobs() {
    let mut lab = Lab::new(3, 1);
    let (user, work) = (lab.user.clone(), work(Plan::Wait, 100 * STEPS));
    let spec = work.spec.clone();
    let job = lab.storm.complete("a submission", async move { user.submit(&work).await });
    let bearer = Bearer::new("user", Some(10));
    let again = move |node: Arc<Node>| {
        let (bearer, spec) = (bearer.clone(), spec.clone());
        async move { node.serve_as(bearer, node.submit("user", spec, false)).await? }
    };
    assert_eq!(ask(&mut lab.storm, &lab.user, again).unwrap().job, job);
    let backups = [0, 1, 2].map(|machine| lab.disk(machine));
    lab.operate(Change::Void { user: "user".into() });
    lab.storm.world.leave_keepsake(0);
    backups.into_iter().enumerate().for_each(|(machine, disk)| lab.boot_with(machine, disk));
    lab.storm.pass(SETTLING);
    assert!(!status(&mut lab.storm, &lab.user, job).unwrap().stage.is_final());
}

fn the_last_node_serves_owners_and_no_others() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    if chance::one_in(2) {
        lab.operate(Change::List(0));
    }
    lab.change(Change::Share { with: "eve".into(), access: Some(Access::Read) });
    let (kept, removed) = (lab.save(), lab.save());
    lab.storm.pass(Duration::from_secs(10));
    let is_seen = chance::one_in(2);
    lab.storm.world.network.shared().only_processes_die = is_seen;
    lab.remove(removed.0);
    lab.operate(Change::Revoke { user: "eve".into(), until: 10 });
    (0..2).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    if !is_seen {
        lab.storm.world.cut_power(2);
        lab.storm.pass(timeouts::RESULT_AWAITED);
    }
    for user in ["user", "admin"] {
        assert!(!lab.is_served(2, user, kept.0), "it may have missed anything");
    }
    assert!(lab.salvage(2, "user").is_err());
    assert_eq!(lab.salvage(2, "admin"), Ok(vec![address(2)]));
    lab.storm.pass(Duration::from_secs(5));
    assert!(lab.is_served(2, "user", kept.0));
    for (user, job) in [("user", removed.0), ("admin", removed.0), ("eve", kept.0), ("bob", kept.0)]
    {
        assert!(!lab.is_served(2, user, job), "{user} got {job}");
    }
}

fn a_node_that_is_cut_off_does_not_stand_in_at_once() {
    let mut lab = Lab::new(3, 3);
    let (kept, removed) = (lab.save(), lab.save());
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Isolate(2));
    lab.user.machines = vec![0, 1];
    lab.storm.pass(Duration::from_secs(5));
    lab.remove(removed.0);
    assert!(!lab.is_served(2, "user", removed.0));
    lab.operate(Change::Revoke { user: "user".into(), until: 10 });
    // Closed ports prove nothing to a node that has been away.
    lab.storm.world.network.shared().only_processes_die = true;
    lab.storm.relent();
    (0..2).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.pass(Duration::from_secs(10));
    assert!(!lab.is_served(2, "user", kept.0));
}

fn a_cut_just_before_the_end_hides_no_removal() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let (kept, removed) = (lab.save(), lab.save());
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.world.network.shared().only_processes_die = true;
    lab.storm.hold(Fault::Isolate(2));
    lab.user.machines = vec![0, 1];
    let gone = if chance::one_in(2) { removed.0 } else { kept.0 };
    match gone == removed.0 {
        true => lab.remove(gone),
        false => lab.operate(Change::Revoke { user: "user".into(), until: 10 }),
    }
    lab.storm.relent();
    (0..2).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.pass(Duration::from_secs(10));
    assert!(!lab.is_served(2, "user", gone), "what was taken away is served");
}

fn a_node_that_is_long_cut_off_serves_nothing_that_is_gone() {
    let mut lab = Lab::new(3, 3);
    let removed = lab.save();
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Isolate(2));
    lab.user.machines = vec![0, 1];
    lab.storm.pass(Duration::from_secs(5));
    lab.remove(removed.0);
    lab.storm.pass(ebbtide_protocol::timeouts::RESULT_AWAITED + SETTLING);
    assert!(!lab.is_served(2, "user", removed.0), "a removed result is served");
    assert!(lab.salvage(0, "admin").is_err(), "that node has a leader");
}

fn a_survivor_serves_owners_if_one_controller_is_off_and_one_closed() {
    let mut lab = Lab::new(3, 3);
    let (kept, removed, off) = (lab.save(), lab.save(), chance::below(3));
    lab.storm.world.network.shared().only_processes_die = true;
    lab.storm.hold(Fault::Isolate(off));
    let (closed, left) = ((off + 1) % 3, (off + 2) % 3);
    lab.user.machines = vec![left];
    lab.storm.pass(Duration::from_secs(10));
    lab.remove(removed.0);
    lab.storm.pass(chance::millis(0..1000));
    lab.storm.hold(Fault::Crash(closed));
    lab.storm.pass(SETTLING);
    lab.salvage(left, "admin").unwrap();
    assert!(lab.is_served(left, "user", kept.0));
    assert!(!lab.is_served(left, "user", removed.0));
}

fn a_removal_holds_for_the_operator_on_a_node_that_is_cut_off() {
    let mut lab = Lab::new(3, 3);
    let removed = lab.save();
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.hold(Fault::Isolate(2));
    lab.user.machines = vec![0, 1];
    lab.remove(removed.0);
    assert!(!lab.is_served(2, "admin", removed.0), "a removed result is served");
}

fn ports_that_a_firewall_closes_prove_nothing() {
    let mut lab = Lab::new(3, [1, 3][chance::below(2)]);
    let removed = lab.save();
    lab.storm.pass(Duration::from_secs(5));
    lab.storm.world.network.shared().cuts_refuse = true;
    lab.storm.hold(Fault::Isolate(2));
    lab.user.machines = vec![0, 1];
    lab.remove(removed.0);
    assert!(!lab.is_served(2, "user", removed.0));
}

/// The fifth machine hears last of the controllers just before one of them is replaced.
fn closed_ports_of_former_controllers_prove_nothing() {
    let mut lab = Lab::new(5, 3);
    let removed = lab.save();
    let machines = ask(&mut lab.storm, &lab.user, async |node: Arc<Node>| node.machines().await);
    let leader = machine_at(&machines.unwrap().iter().find(|m| m.leader).unwrap().address);
    let (drained, other) = ((leader + 1) % 3, (leader + 2) % 3);
    lab.storm.world.network.shared().only_processes_die = true;
    lab.operate(Change::Drain { address: address(4), undo: false });
    lab.user.machines = vec![leader];
    lab.storm.hold(Fault::Cut(4, leader));
    lab.operate(Change::Drain { address: address(drained), undo: false });
    let is_replaced = |m: &Machine| m.address == address(drained) && !m.controller;
    let machines = async |node: Arc<Node>| node.machines().await;
    while !ask(&mut lab.storm, &lab.user, machines).unwrap().iter().any(is_replaced) {}
    [drained, other].into_iter().for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
    lab.storm.hold(Fault::Cut(4, 3));
    lab.remove(removed.0);
    assert!(!lab.is_served(4, "user", removed.0));
}

fn the_result_of_an_epoch_that_died_goes_too() {
    let mut lab = Lab::new(1, 1);
    let (user, work) = (lab.user.clone(), work(Plan::Wait, STEPS));
    let job = lab.storm.complete("a submission", async move { user.submit(&work).await });
    let mut before = lab.disk(0);
    while lab.results_on_disks() == 0 {
        before = lab.disk(0);
        lab.storm.pass(crate::world::TICK);
    }
    before.files.extend(lab.disk(0).files.into_iter().filter(|(path, _)| is_result(path)));
    lab.boot_with(0, before);
    let saved = until(&mut lab.storm, &lab.user, job, |status| status.stage == Stage::Saved);
    assert_eq!(saved.recoveries, 1);
    lab.remove(job);
    lab.assert_lacks("admin", job);
    lab.storm.pass(Duration::from_secs(5));
    assert_eq!(lab.results_on_disks(), 0);
}

impl Contents {
    fn with_files(mut self, files: std::collections::BTreeMap<String, bytes::Bytes>) -> Self {
        self.files = files;
        self
    }
}

/// The controller's last term begins while the node with the old transcript is away.
fn a_stale_transcript_goes_though_the_ledger_is_idle() {
    let mut lab = Lab::new(3, 1);
    let first = lab.save();
    lab.storm.pass(SETTLING);
    lab.storm.hold(Fault::Crash(1 + chance::below(2)));
    lab.user.machines = vec![0];
    lab.storm.world.cut_power(0);
    let second = lab.save();
    lab.storm.pass(SETTLING);
    lab.storm.world.cut_power(0);
    lab.storm.pass(SETTLING);
    assert_eq!(lab.transcripts_on_disks(), 2);

    lab.storm.relent();
    lab.storm.pass(SETTLING);
    assert_eq!(lab.transcripts_on_disks(), 1, "a stale transcript stays");
    lab.boot_with(0, Contents::default());
    [first, second].iter().for_each(|kept| lab.assert_has("user", kept));
}

struct Lab {
    storm: Storm,
    user: User,
}

type Kept = (JobId, Arc<Work>);

impl Lab {
    fn new(machines: usize, controllers: usize) -> Self {
        let (storm, user) = started(machines, controllers);
        Self { storm, user }
    }

    fn disk(&self, machine: usize) -> Contents {
        self.user.disks[machine].state().contents.clone()
    }

    fn boot_with(&mut self, machine: usize, mut contents: Contents) {
        self.storm.world.cut_power(machine);
        contents.lose_power();
        self.user.disks[machine].state().contents = contents;
    }

    /// Two of three disks go back to before the first, and the third is away during the second.
    fn live_twice(&mut self, first: impl FnOnce(&mut Self), second: impl FnOnce(&mut Self)) {
        self.storm.pass(Duration::from_secs(5));
        let backups = [self.disk(0), self.disk(1)];
        first(self);
        self.storm.pass(Duration::from_secs(5));
        self.storm.hold(Fault::Crash(2));
        backups.into_iter().enumerate().for_each(|(machine, disk)| self.boot_with(machine, disk));
        self.user.machines = vec![0, 1];
        second(self);
        self.storm.relent();
        self.storm.pass(SETTLING);
    }

    fn results_on_disks(&self) -> usize {
        self.folders_with(is_result)
    }

    fn transcripts_on_disks(&self) -> usize {
        self.folders_with(|path| path.starts_with("log."))
    }

    fn folders_with(&self, is_wanted: fn(&str) -> bool) -> usize {
        let files = (0..self.user.disks.len()).flat_map(|machine| self.disk(machine).files);
        let wanted = files.filter(|(path, _)| is_wanted(path));
        let folders = wanted.map(|(path, _)| path.split('/').next().map(String::from));
        std::collections::BTreeSet::from_iter(folders).len()
    }

    fn save(&mut self) -> Kept {
        let work = Arc::new(work(Plan::Wait, STEPS));
        (save(&mut self.storm, &self.user, &work).job, work)
    }

    fn change(&mut self, change: Change) {
        self.storm.complete("a change", self.user.clone().change(change));
    }

    fn operate(&mut self, change: Change) {
        operate(&mut self.storm, &self.user, change);
    }

    fn remove(&mut self, job: JobId) {
        self.change(Change::Remove { job, saved_by: None });
    }

    fn limit(&mut self, user: &str, jobs: u64) {
        let allowance = Allowance { jobs: Some(jobs), ..Allowance::default() };
        self.operate(Change::Allow { user: Some(user.into()), allowance, reset: false });
    }

    fn usage(&mut self, user: &'static str) -> Usage {
        let users = async move |node: Arc<Node>| node.users(user).await;
        ask(&mut self.storm, &self.user, users).unwrap().users[user].clone()
    }

    fn assert_has(&mut self, name: &'static str, (job, work): &Kept) {
        let (user, job, checksum) = (self.user.clone(), *job, work.expected.clone().unwrap());
        self.storm.complete("a result", async move { user.result(name, job, &checksum).await });
    }

    fn fetch(&mut self, name: &'static str, job: JobId) -> Result<()> {
        let result = async move |node: Arc<Node>| node.result(name, job).await.map(drop);
        ask(&mut self.storm, &self.user, result)
    }

    #[track_caller]
    fn assert_lacks(&mut self, name: &'static str, job: JobId) {
        assert_eq!(self.fetch(name, job), Err(Error::no_job(job)));
    }

    /// For a removal that an old disk had missed. No stranger is told of it.
    #[track_caller]
    fn assert_withheld(&mut self, job: JobId) {
        assert_eq!(self.fetch("user", job), Err(Error::withheld(job)));
        self.assert_lacks("stranger", job);
    }

    fn salvage(&mut self, machine: usize, name: &'static str) -> Result<Vec<String>> {
        let network = self.user.network.clone();
        let salvage = async move |node: Arc<Node>| node.salvage(name, Vec::new(), false).await;
        let visit = async move { network.visit(None, machine, salvage).await };
        self.storm.complete("an answer", visit).unwrap()
    }

    /// Asks one machine once, with a token.
    fn is_served(&mut self, machine: usize, name: &'static str, job: JobId) -> bool {
        let bearer = Bearer::new(name, (name != "admin").then_some(10));
        let fetch =
            async move |node: Arc<Node>| node.serve_as(bearer, node.result(name, job)).await;
        let network = self.user.network.clone();
        let visit = async move { network.visit(None, machine, fetch).await };
        matches!(self.storm.complete("an answer", visit).unwrap(), Ok(Ok(_)))
    }
}
