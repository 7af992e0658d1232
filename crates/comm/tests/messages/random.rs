//! Random programs, under random placements, windows, timings and schedules.

use crate::oracle;
use crate::rank::Rank;
use crate::script::{Digest, Outcome, Script};
use crate::simulation::{Simulation, first_pass};
use ebbtide_comm::{Error, Halt};

/// `EBBTIDE_SEEDS` asks for a longer search.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("EBBTIDE_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

pub fn digests(outcomes: &[Outcome]) -> Vec<Digest> {
    outcomes.iter().map(|outcome| outcome.digest).collect()
}

fn run(script: &Script, mut simulation: Simulation, schedule: u64) -> Result<Vec<Outcome>, Halt> {
    simulation.run(async |rank| script.run(rank, schedule, None).await)
}

#[test]
fn every_run_matches_as_the_rules_say_and_reverses() {
    check_against_the_rules(Simulation::new);
}

#[test]
fn so_does_one_whose_messages_wait_on_disk() {
    check_against_the_rules(Simulation::cramped);
    check_new_epochs(Simulation::cramped);
}

fn check_against_the_rules(simulation: fn(usize, u64) -> Simulation) {
    let (mut finished, mut deadlocked) = (0, 0);
    for seed in seeds(400) {
        // Now and then there are enough workers for a tree of three levels.
        let ranks = if seed % 40 == 39 { 12 } else { 1 + seed as usize % 7 };
        let script = Script::random(ranks, seed);
        let runs = (4 * seed..4 * seed + 4).map(|run_seed| {
            run(&script, simulation(ranks, run_seed), run_seed).map(|all| digests(&all))
        });
        let runs: Vec<_> = runs.collect();
        assert!(runs.iter().all(|run| *run == runs[0]), "seed {seed}: {runs:#?}");
        assert_eq!(runs[0].clone().ok(), oracle::digests(&script), "seed {seed}");
        match &runs[0] {
            Ok(_) => finished += 1,
            Err(Halt::Model(error)) if matches!(**error, Error::Deadlock { .. }) => deadlocked += 1,
            Err(other) => panic!("seed {seed}: {other:?}"),
        }
    }
    assert!(finished > 4 * deadlocked && deadlocked > 0, "{finished} and {deadlocked}");
}

#[test]
fn the_least_is_the_same_on_any_placement() {
    for seed in seeds(60) {
        let ranks = 1 + seed as i64 % 20;
        let keys = |rank: i64, step: i64| [((rank * 7 + step) % 3) as f64, -rank as f64];
        let steps = async |rank: &mut Rank| {
            for step in 1..5 {
                let request = rank.start_least(&keys(rank.me, step)).await;
                assert_eq!(rank.sum(1, &[1.0]).await, [ranks as f64]);
                let all = (0..ranks).map(|rank| keys(rank, step));
                let least = all.reduce(|a, b| if b < a { b } else { a }).unwrap();
                assert_eq!(rank.finish_sum(request, 2).await, least, "seed {seed}");
                rank.next_step(step as u64).await;
            }
        };
        let mut simulation = Simulation::new(ranks as usize, seed);
        simulation.run(async |rank| first_pass(rank, steps).await).unwrap();
    }
}

#[test]
fn a_new_epoch_goes_on_from_any_boundary_of_either_pass() {
    check_new_epochs(Simulation::new);
}

fn check_new_epochs(simulation: fn(usize, u64) -> Simulation) {
    for seed in seeds(60) {
        let ranks = 2 + seed as usize % 5;
        let script = Script::random(ranks, seed);
        let Ok(whole) = run(&script, simulation(ranks, seed), seed) else { continue };
        for index in 0..whole[0].checkpoints.len() {
            let other = seed << 8 | index as u64;
            let resumed = simulation(ranks, other).run(async |rank| {
                let checkpoint = &whole[rank.me as usize].checkpoints[index];
                script.run(rank, other, Some(checkpoint)).await
            });
            assert_eq!(digests(&resumed.unwrap()), digests(&whole), "seed {seed}, {index}");
        }
    }
}

/// This also shows that the simulation's timings differ enough to matter.
#[test]
fn in_arrival_order_runs_differ_but_each_repeats_its_own_record() {
    let differs = |seed: &u64| {
        let script = Script::random(5, *seed);
        let [one, other] = [2 * seed, 2 * seed + 1].map(|seed| {
            let simulation = Simulation { arrival_order: true, ..Simulation::new(5, seed) };
            run(&script, simulation, seed).map(|all| digests(&all))
        });
        one.is_ok() && other.is_ok() && one != other
    };
    assert!((0..100).filter(differs).count() > 50);
}

/// TLS keeps damaged bytes from the decoder, but no bytes at all may make it panic.
#[test]
fn damaged_frames_cause_no_panic() {
    let mut faults = 0;
    for seed in seeds(2000) {
        let script = Script::random(4, seed);
        let mut simulation = Simulation::new(4, seed);
        simulation.patience = 10_000;
        simulation.damage = |dice, bytes| {
            if dice.below(16) == 0 {
                let any = dice.below(256) as u8;
                bytes[dice.below(bytes.len() as u64) as usize] ^= any >> dice.below(8);
            }
        };
        let outcome = simulation.try_run(async |rank| script.first_pass(rank).await);
        faults += usize::from(matches!(outcome, Some(Err(Halt::Fault(_)))));
    }
    assert!(faults > 200, "{faults}");
}
