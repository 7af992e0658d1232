use super::*;
use crate::{Division, Layout};
use ebbtide_ir::Frame;
use fastrand::Rng;

const BLOCKS: usize = 32;
const ROUNDS: u64 = 300;

/// A sea with a wedge of land, in which 32 steps take a block about 50 ms.
fn coast() -> Frame {
    let near = (3..1027).flat_map(|y| [3 + y / 3, 1027].map(|x| y * 1030 + x)).collect();
    Frame { shape: [1030, 1030], halo: 1, near }
}

/// Gives the moves, and the last division with its time over what the speeds together allow.
fn run(loops_read: bool, slowness: impl FnMut(usize, u64) -> f64) -> (u32, Division, f64) {
    run_robbed(loops_read, slowness, |_, _| 0.0)
}

fn run_robbed(
    loops_read: bool,
    mut slowness: impl FnMut(usize, u64) -> f64,
    theft: impl Fn(usize, u64) -> f64,
) -> (u32, Division, f64) {
    let (frame, weights) = (coast(), [1.0; BLOCKS]);
    let home = Division::new(&frame, &weights, 8).with_period(2).evened(&frame, &weights);
    let home = home.with_leeway(&frame, 1.3, loops_read);
    let slider = Slider::new(&frame, home.clone());
    let mut balancer = Balancer::new(Slider::new(&frame, home.clone()), BLOCKS);
    let (mut itinerary, mut excess) = (Itinerary::new(home.clone()), 0.0);
    for round in 0..ROUNDS {
        let areas = itinerary.division(itinerary.newest()).areas();
        let paces = Vec::from_iter((0..BLOCKS).map(|block| 5e-8 * slowness(block, round)));
        let effort = |block: usize| {
            let cells = 32.0 * slider.cost(&areas[block]);
            Effort {
                block,
                busy_s: cells * paces[block],
                cells,
                steps: 32.0,
                batches: 4.0,
                theft: theft(block, round),
            }
        };
        let all: f64 = home.areas().iter().map(|area| slider.cost(area)).sum();
        excess = slider.time(areas, &paces) / all * paces.iter().map(|x| x.recip()).sum::<f64>();
        let efforts = Vec::from_iter((0..BLOCKS).map(effort));
        if let Some(decision) = balancer.judge(&efforts, &itinerary, Prospect::FirstPass(false)) {
            itinerary.follow(decision, 8);
            let new = itinerary.division(itinerary.newest());
            assert_eq!(new.areas().iter().map(Area::cells).sum::<usize>(), frame.cells());
            for block in (0..BLOCKS).filter(|&block| !new.own(block).is_empty()) {
                // It asserts that the block fits its memory.
                assert_eq!(
                    Layout::of(&frame, new, block).cost() as f64,
                    slider.cost(&new.own(block))
                );
                let held = new.held(block);
                assert!(!loops_read || held.meet(&home.range(block)) == held);
            }
        }
    }
    (itinerary.newest().0, itinerary.division(itinerary.newest()).clone(), excess)
}

#[test]
fn speeds_that_only_waver_move_nothing() {
    let mut rng = Rng::with_seed(0);
    let stalls = |_, _| (0.8 + 0.4 * rng.f64()) * if rng.u8(..100) == 0 { 2.0 } else { 1.0 };
    assert_eq!(run(false, stalls).0, 0);
}

#[test]
fn lasting_speeds_are_followed_in_a_few_moves() {
    for (seed, loops_read) in [(0, false), (1, false), (2, true)] {
        let mut rng = Rng::with_seed(seed);
        let lasting = Vec::from_iter((0..BLOCKS).map(|_| 0.8 + 0.8 * rng.f64().powi(2)));
        let wavering = |block: usize, round| {
            lasting[block] * if round + 1 < ROUNDS { 0.85 + 0.3 * rng.f64() } else { 1.0 }
        };
        let (moves, _, excess) = run(loops_read, wavering);
        assert!((1..=4).contains(&moves) && excess < 1.1, "{seed}: {moves}, {excess}");
    }
}

#[test]
fn a_crawling_machine_gets_no_cells_while_that_lasts() {
    let robbed_until = |end| move |block, round| if block == 9 && round < end { 5.0 } else { 1.0 };
    let (moves, division, excess) = run(false, robbed_until(ROUNDS));
    assert!(division.own(9).is_empty() && excess < 1.1 && moves <= 7, "{moves}, {excess}");
    let (_, division, excess) = run(false, robbed_until(20));
    assert!(!division.own(9).is_empty() && excess < 1.1, "{excess}");
}

#[test]
fn machines_that_are_robbed_get_no_cells_though_they_seem_quick() {
    let empty = |theft: &dyn Fn(usize, u64) -> f64| {
        let (moves, division, _) = run_robbed(false, |_, _| 1.0, theft);
        (moves, Vec::from_iter((0..BLOCKS).filter(|&block| division.own(block).is_empty())))
    };
    assert_eq!(empty(&|block, _| 0.03 * (block % 3) as f64), (0, vec![]));
    assert_eq!(
        empty(&|block, _| if block.is_multiple_of(11) { 0.3 } else { 0.02 }),
        (1, vec![0, 11, 22])
    );
    let passing = |block, round| if block % 11 == 0 && round < 20 { 0.3 } else { 0.0 };
    assert_eq!(empty(&passing), (2, vec![]));
    // One machine of 32 is worth no more than the tolerance, so it waits for the next move.
    let lone = |block, round| if block == 9 && round < 20 { 0.3 } else { 0.0 };
    assert_eq!(empty(&lone), (1, vec![9]));
}

#[test]
fn only_common_leads_are_taken_to_pass() {
    let foreseen = |paces: &[f64]| {
        let all = Weather { paces: paces.to_vec(), thefts: Vec::new() }.foreseen().paces;
        Vec::from_iter(all.iter().map(|pace| (100.0 * pace).round() as u32))
    };
    assert_eq!(foreseen(&[1.0, 1.0, 2.0, 1.0]), [100, 100, 200, 100]);
    assert_eq!(foreseen(&[0.8, 0.9, 1.0, 1.1, 3.0]), [91, 96, 100, 110, 300]);
}

#[test]
fn the_log_is_left_only_for_a_heavy_robbery() {
    let leaves = |theft: f64| {
        let (frame, weights) = (coast(), [1.0; BLOCKS]);
        let home = Division::new(&frame, &weights, 8).with_period(3).evened(&frame, &weights);
        let home = home.with_leeway(&frame, 1.3, false);
        let slider = Slider::new(&frame, home.clone());
        let effort = |block: usize| {
            let cells = 192.0 * slider.cost(&home.own(block));
            let theft = if block.is_multiple_of(11) { theft } else { 0.0 };
            Effort { block, busy_s: 3e-8 * cells, cells, steps: 192.0, batches: 22.0, theft }
        };
        let efforts = Vec::from_iter((0..BLOCKS).map(effort));
        let mut balancer = Balancer::new(Slider::new(&frame, home.clone()), BLOCKS);
        let itinerary = Itinerary::new(home.clone());
        (0..40).any(|_| {
            balancer.judge(&efforts, &itinerary, Prospect::Repeats(0..400, true)).is_some()
        })
    };
    assert_eq!([0.3, 0.6].map(leaves), [false, true]);
}

#[test]
fn a_slow_machine_that_was_spared_comes_back_with_a_small_share() {
    let slow = |block, _| if block % 11 == 0 { 1.4 } else { 1.0 };
    let passing =
        |block, round| if block % 11 == 0 && (10..30).contains(&round) { 0.4 } else { 0.0 };
    let (moves, division, excess) = run_robbed(false, slow, passing);
    assert!(!division.own(11).is_empty() && moves <= 3 && excess < 1.1, "{moves}, {excess}");
}
