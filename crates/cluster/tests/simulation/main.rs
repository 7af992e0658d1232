//! A seeded simulation of whole clusters under faults.
//!
//! The controllers, the store, the nodes and the runtime are the real ones. Simulated are the clock,
//! the network, the disks and the processes. TLS and HTTP take no part, and only blocks have compiled kernels.
//!
//! `EBBTIDE_SEEDS=0..10000 cargo test --release -p ebbtide-cluster --test simulation` runs more, and
//! `EBBTIDE_SEED=7 cargo test ... -- --ignored --nocapture` tells the story of one, or with
//! `EBBTIDE_SCENE=pause` that of a scene.

mod absences;
mod anchors;
mod blocks;
mod chance;
mod crowds;
mod disk;
mod elections;
mod excuses;
mod faults;
mod keeping;
mod operators;
mod outliving;
mod passing;
mod reckless;
mod restarts;
mod room;
mod safety;
mod scenes;
mod setbacks;
mod sizes;
mod speeds;
mod stopping;
mod storage;
mod tenants;
mod upgrade;
mod users;
mod worker;
mod world;
mod zones;

use rayon::prelude::*;
use std::ops::Range;
use std::process::{Command, Output};

const SEED: &str = "EBBTIDE_SEED";
const SCENE: &str = "EBBTIDE_SCENE";
const STORM: &str = "storm";
const RECKLESS: &str = "reckless";
const LATE: &str = "late storm";
const TENANTS: &str = "tenants";
/// From this seed on, jobs have so little memory that they keep payloads or snapshots on disk.
const CRAMPED: u64 = 1_000_000;
/// From this seed up to that one, each node passes an epoch's tasks on to the next.
const RELAYED: u64 = 500_000;

/// Each seed gets a process, because libraries keep global counters that feed their own dice.
fn run(scene: &str, seed: u64) -> Output {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "one_seed", "--ignored", "--nocapture", "--quiet"]);
    command.env(SCENE, scene);
    command.env(SEED, seed.to_string()).env("RAYON_NUM_THREADS", "1").output().unwrap()
}

#[test]
#[ignore = "the other tests run it, once for each seed"]
fn one_seed() {
    let seed = std::env::var(SEED).map_or(0, |seed| seed.parse().unwrap());
    // A panic in a task would otherwise pass for a crash.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));
    std::thread::spawn(move || {
        chance::seed(seed);
        users::IS_CRAMPED.set(seed >= CRAMPED);
        if (RELAYED..CRAMPED).contains(&seed) {
            world::FAN_OUT.set(1);
        }
        world::tell_of_nodes();
        let scene = std::env::var(SCENE).unwrap_or(STORM.into());
        let named = scenes::SCENES
            .into_iter()
            .chain(absences::SCENES)
            .chain(anchors::SCENES)
            .chain(anchors::DEAR)
            .chain(blocks::SCENES)
            .chain(crowds::SCENES)
            .chain(elections::SCENES)
            .chain(storage::SCENES)
            .chain(upgrade::SCENES)
            .chain(upgrade::rolling::SCENES)
            .chain(keeping::SCENES)
            .chain(operators::SCENES)
            .chain([operators::SCATTERED])
            .chain(outliving::SCENES)
            .chain(outliving::UNDECIDABLE)
            .chain([outliving::UNSALVAGED, outliving::FORGOTTEN_WITNESS])
            .chain([(RECKLESS, reckless::simulate as fn()), (LATE, reckless::with_late_witnesses)])
            .chain(passing::SCENES)
            .chain(restarts::SCENES)
            .chain(room::SCENES)
            .chain(safety::SCENES)
            .chain(safety::FORGONE)
            .chain(sizes::SCENES)
            .chain(speeds::SCENES)
            .chain(setbacks::SCENES)
            .chain(stopping::SCENES)
            .chain(zones::SCENES)
            .chain([(TENANTS, tenants::simulate as fn()), (STORM, faults::simulate)])
            .filter(|(name, _)| *name == scene);
        let [(_, play)] = Vec::from_iter(named)[..] else { panic!("no one scene is `{scene}`") };
        play();
    })
    .join()
    .unwrap();
}

#[test]
fn the_promises_hold() {
    assert_all_pass(STORM, seeds("0..200"));
}

#[test]
fn the_promises_hold_though_witnesses_are_minutes_late() {
    assert_all_pass(LATE, seeds("0..20"));
}

#[test]
fn the_promises_hold_on_blocks() {
    for ((scene, _), all) in
        blocks::SCENES.into_iter().zip(["0..100", "0..4", "0..4", "0..24", "0..2", "0..4"])
    {
        assert_all_pass(scene, seeds(all));
    }
}

#[test]
fn no_job_waits_for_a_checkpoint_or_gives_one_up() {
    for (scene, _) in absences::SCENES {
        assert_all_pass(scene, seeds("0..6"));
    }
}

#[test]
fn anchors_stand_in_for_lost_snapshots() {
    for (scene, _) in anchors::SCENES {
        assert_all_pass(scene, seeds("0..3"));
    }
}

#[test]
fn a_job_goes_on_soon_where_it_was() {
    for (scene, _) in restarts::SCENES {
        assert_all_pass(scene, seeds("0..4"));
    }
}

#[test]
fn so_they_do_in_a_job_that_can_afford_few() {
    assert_all_pass(anchors::DEAR[0].0, 0..3);
}

#[test]
fn and_after_a_second_loss_in_such_a_job() {
    assert_all_pass(anchors::DEAR[1].0, 0..1);
}

#[test]
fn results_go_only_as_their_owners_and_the_retention_say() {
    assert_all_pass(TENANTS, seeds("0..50"));
}

#[test]
fn what_was_saved_is_kept_or_its_loss_is_told() {
    for (scene, _) in keeping::SCENES {
        assert_all_pass(scene, seeds(if scene == "churn" { "0..2" } else { "0..12" }));
    }
}

#[test]
fn a_cluster_keeps_its_identity_whatever_operators_do_to_its_machines() {
    for (scene, _) in operators::SCENES {
        assert_all_pass(scene, seeds("0..6"));
    }
}

#[test]
fn users_keep_what_they_had_when_the_ledger_is_lost() {
    for (scene, _) in outliving::SCENES {
        assert_all_pass(scene, seeds("0..16"));
    }
}

/// Only in a few seeds does the refused machine call a wiped controller first.
#[test]
fn a_lost_clusters_machine_stays_out_whoever_calls_first() {
    assert_all_pass("replaced", seeds("16..48"));
}

#[test]
fn no_loss_lasts_when_a_controllers_disk_goes_in_a_storm() {
    assert_all_pass(RECKLESS, seeds("0..60"));
}

#[test]
#[should_panic = "its owner is shut out"]
fn voters_that_went_back_serve_users_once_every_member_has_answered() {
    assert_all_pass(outliving::UNSALVAGED.0, 0..1);
}

#[test]
#[should_panic = "a later grant is void"]
fn a_grant_outlives_a_revocation_that_is_long_overdue() {
    assert_all_pass("unheard revocation", 0..1);
}

#[test]
#[should_panic = "stop them"]
fn an_input_is_taken_though_the_drained_disks_are_full() {
    assert_all_pass("only full spares", 0..1);
}

#[test]
#[should_panic = "the last two have no leader"]
fn two_of_five_go_on_if_two_stop_beside_one_that_has_crashed() {
    assert_all_pass("two beside a crash", 0..1);
}

fn seeds(default: &str) -> Range<u64> {
    let seeds = std::env::var("EBBTIDE_SEEDS").unwrap_or(default.into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn faults_cost_no_more_than_they_must() {
    for (scene, _) in scenes::SCENES {
        assert_all_pass(scene, 0..if scene == scenes::CROWD { 2 } else { 12 });
    }
}

#[test]
fn no_fault_of_a_machine_holds_a_job_or_fails_it() {
    for (scene, _) in setbacks::SCENES {
        assert_all_pass(scene, seeds(if scene == setbacks::SHEDDING { "0..1" } else { "0..4" }));
    }
}

#[test]
fn machines_that_are_taken_away_lose_nothing_and_hold_up_no_job() {
    for (scene, _) in stopping::SCENES {
        assert_all_pass(scene, seeds("0..8"));
    }
}

#[test]
fn machines_that_come_and_go_take_no_vote_and_leave_no_trace() {
    for (scene, _) in passing::SCENES {
        assert_all_pass(scene, seeds("0..4"));
    }
}

#[test]
fn copies_are_spread_over_zones_and_surplus_ones_go() {
    for (scene, _) in zones::SCENES {
        assert_all_pass(scene, seeds("0..8"));
    }
}

#[test]
fn ranks_follow_the_machines_speeds() {
    for (scene, _) in speeds::SCENES {
        assert_all_pass(scene, seeds("0..4"));
    }
}

#[test]
fn the_promises_hold_with_payloads_and_snapshots_on_disk() {
    assert_all_pass(STORM, CRAMPED..CRAMPED + 50);
    assert_all_pass(blocks::SCENES[0].0, CRAMPED..CRAMPED + 20);
}

#[test]
fn the_promises_hold_when_tasks_are_passed_on() {
    assert_all_pass(STORM, RELAYED..RELAYED + 50);
}

#[test]
fn a_large_cluster_notices_losses_soon_and_blames_no_others() {
    for (scene, _) in crowds::SCENES {
        assert_all_pass(scene, seeds("0..1"));
    }
}

#[test]
fn an_election_costs_the_same_whoever_waits_or_has_gone() {
    for (scene, _) in elections::SCENES {
        assert_all_pass(scene, seeds("0..2"));
    }
}

#[test]
fn an_upgrade_of_one_node_at_a_time_costs_no_job() {
    for (scene, _) in upgrade::rolling::SCENES {
        assert_all_pass(scene, seeds("0..4"));
    }
}

#[test]
fn errors_of_disks_and_upgrades_lose_nothing() {
    for (scene, _) in storage::SCENES.into_iter().chain(upgrade::SCENES) {
        assert_all_pass(scene, seeds("0..8"));
    }
}

fn assert_all_pass(scene: &str, seeds: Range<u64>) {
    let failure = |seed| {
        let output = run(scene, seed);
        let why = String::from_utf8_lossy(&output.stderr).replace('\n', " ");
        (!output.status.success()).then(|| format!("{SCENE}={scene} {SEED}={seed}: {why}"))
    };
    let failures: Vec<_> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn survivors_at_new_addresses_find_one_anothers_chunks() {
    assert_all_pass(operators::SCATTERED.0, 0..2);
}

#[test]
fn a_job_that_can_fit_waits_and_any_other_ends() {
    for (scene, _) in sizes::SCENES {
        assert_all_pass(scene, seeds(if scene == sizes::UNEQUAL { "0..24" } else { "0..4" }));
    }
}

#[test]
fn a_job_leaves_nothing_in_its_own_way() {
    for (scene, _) in room::SCENES {
        assert_all_pass(scene, seeds("0..6"));
    }
}

#[test]
fn only_copies_and_votes_that_are_there_are_counted_on() {
    for (scene, _) in safety::SCENES {
        assert_all_pass(scene, seeds(if scene.starts_with("crowd ") { "0..1" } else { "0..8" }));
    }
}

#[test]
fn a_seed_tells_the_same_story_every_time() {
    let story = |scene, seed| {
        let output = String::from_utf8(run(scene, seed).stdout).unwrap();
        output.lines().filter(|line| line.starts_with('[')).map(String::from).collect::<Vec<_>>()
    };
    for (scene, seed) in (0..4).flat_map(|seed| [(STORM, seed), (blocks::SCENES[0].0, seed)]) {
        let first = story(scene, seed);
        assert!(first.len() > 10);
        assert_eq!(first, story(scene, seed));
    }
}
