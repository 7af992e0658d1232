//! What rounds and settlements cost, counted in frames and in crossings of the network.

use crate::rank::Rank;
use crate::simulation::{Simulation, first_pass};
use ebbtide_comm::Worker;
use ebbtide_ir::{ANY, Group};
use std::collections::VecDeque;

const STEPS: u64 = 100;
const WINDOW: u32 = 16;
const GATHER_EVERY: u64 = 20;

#[derive(Clone, Copy, PartialEq)]
enum Gather {
    ByName,
    FromAny,
}

/// The frames and the crossings of a run with one rank a worker. Each step has two dependent
/// exchanges on a square grid and a sum that lags, and now and then rank 0 hears from all.
fn cost(side: i64, gather: Gather) -> (usize, usize) {
    let simulation = simulate(side, gather, false);
    (simulation.frames, simulation.hops.unwrap())
}

fn simulate(side: i64, gather: Gather, sums_lag: bool) -> Simulation {
    let ranks = side * side;
    let steps = async |rank: &mut Rank| {
        let neighbours = [1, side, ranks - 1, ranks - side].map(|by| (rank.me + by) % ranks);
        let mut sums = VecDeque::new();
        for number in 1..=STEPS {
            for _ in 0..2 {
                for neighbour in neighbours {
                    rank.send(neighbour, 0, &[]).await;
                }
                for neighbour in neighbours {
                    rank.receive(neighbour, 0).await;
                }
            }
            if number % GATHER_EVERY == GATHER_EVERY / 2 {
                rank.send(0, 1, &[]).await;
                for source in 0..if rank.me == 0 { ranks } else { 0 } {
                    rank.receive(if gather == Gather::ByName { source } else { ANY }, 1).await;
                }
            }
            sums.push_back(rank.start_sum(&Group::All, 1, &[1.0]).await);
            rank.next_step(number).await;
            if sums.len() == WINDOW as usize {
                rank.finish_sum(sums.pop_front().unwrap(), 1).await;
            }
        }
    };
    let mut simulation = Simulation { hops: Some(0), ..Simulation::new(ranks as usize, 0) };
    simulation.config.placement = (0..ranks as u32).map(Worker).collect();
    (simulation.config.window, simulation.config.sums_lag) = (WINDOW, sums_lag);
    simulation.run(async |rank| first_pass(rank, steps).await).unwrap();
    simulation
}

#[test]
fn sums_that_lag_share_packets_and_hold_up_no_step() {
    for side in [3, 4, 16] {
        let [eager, held] = [false, true].map(|sums_lag| simulate(side, Gather::ByName, sums_lag));
        assert!(held.hops <= eager.hops.map(|hops| hops + 5), "{:?} {:?}", held.hops, eager.hops);
        // Over half of a packet for each worker and step.
        let saved = (side * side) as usize * STEPS as usize / 2;
        assert!(held.packets + saved < eager.packets, "{} {}", held.packets, eager.packets);
        assert_eq!(held.stalls, 0);
    }
}

#[test]
fn a_held_sum_comes_unnudged_when_only_one_rank_waits_for_it() {
    for seed in 0..100 {
        let mut simulation = Simulation { is_impatient: false, ..Simulation::new(12, seed) };
        (simulation.config.window, simulation.config.sums_lag) = (WINDOW, true);
        let steps = async |rank: &mut Rank| {
            for number in 1..=20 {
                let sum = rank.start_sum(&Group::All, 1, &[1.0]).await;
                if number % 3 == 0 && rank.me == number as i64 % 12 {
                    assert_eq!(rank.finish_sum(sum, 1).await, [12.0]);
                }
                rank.send((rank.me + 1) % 12, 0, &[]).await;
                rank.receive((rank.me + 11) % 12, 0).await;
                rank.next_step(number).await;
            }
        };
        simulation.run(async |rank| first_pass(rank, steps).await).unwrap();
        assert_eq!(simulation.stalls, 0, "seed {seed}");
    }
}

#[test]
fn steps_without_open_choices_wait_for_nothing_but_their_messages() {
    for side in [4, 16] {
        let (frames, hops) = cost(side, Gather::ByName);
        // Eight messages, a sum's two frames, and less than one more.
        assert!(frames < (side * side) as usize * STEPS as usize * 11, "{frames}");
        // Two a step, one a gathering, and the settling of the last step.
        assert!(hops <= 2 * STEPS as usize + 25, "{hops}");
    }
}

#[test]
fn one_closure_serves_a_whole_gathering() {
    for (side, tree_depth) in [(4, 2), (8, 2), (16, 3)] {
        let extra = cost(side, Gather::FromAny).1 - cost(side, Gather::ByName).1;
        assert!(extra <= 2 * tree_depth * (STEPS / GATHER_EVERY) as usize, "{extra}");
    }
}

#[test]
fn a_sum_crosses_once_among_few_workers_and_goes_up_and_down_a_tree_among_more() {
    let hops = |ranks: u32, sums: usize| {
        let mut simulation = Simulation { hops: Some(0), ..Simulation::new(ranks as usize, 0) };
        simulation.config.placement = (0..ranks).map(Worker).collect();
        let step = async |rank: &mut Rank| {
            for _ in 0..sums {
                assert_eq!(rank.sum(1, &[1.0]).await, [f64::from(ranks)]);
            }
        };
        simulation.run(async |rank| first_pass(rank, step).await).unwrap();
        simulation.hops.unwrap()
    };
    for (ranks, crossings) in [(2, 1), (9, 1), (10, 4), (64, 4), (512, 6)] {
        assert_eq!(hops(ranks, 11) - hops(ranks, 1), 10 * crossings, "{ranks}");
    }
}
