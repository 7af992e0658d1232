//! The budget holds in the operating system's eyes. The only test here, so that it is alone in its
//! process.

use ebbtide_ir::{DEPOT_BYTES, THREAD_CACHE_BYTES};
use ebbtide_model::*;
use ebbtide_runtime::{Goal, Local, Options, Tensor, prepare};
use std::sync::Arc;

fn peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1024
}

#[test]
fn resident_memory_stays_within_the_budgets_and_levels_off() {
    // Snapshots must take most of the budget, since a group of steps sets much aside that stays unused.
    let (ranks, threads, budget, shape) = (12, 3, 48 << 20, [601, 500]);
    let dataset = Arc::new(Arrays::default().with("p", &[], [0.2]));
    // Tiles differ in size, and so do the two loops' states, so buffers must change their size.
    let program = trace(ranks, dataset, |comm| {
        let (grid, p) = (Grid::new(comm, shape, GridOptions::default()), input("p").read());
        let step = |t: Traced, _| t + p * (grid.at(grid.exchange(&[t])[0], 1, 1) - t);
        let flat = time_loop(600, full(&grid.tile_shape(), p), step);
        add_misfit(time_loop(200, stack(&[flat, p * flat, flat * flat], 0), step));
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["p".into()] },
        rank_bytes: Some(budget),
        machine_bytes: Some(u64::MAX),
        compiled: false,
        networked: true,
        ..Options::default()
    };
    let job = prepare(&program.unwrap(), &options).unwrap();
    let inputs = [("p".into(), Tensor { shape: vec![], elements: vec![0.2] }.into())].into();

    let before = peak_resident_bytes();
    for _ in 0..3 {
        let local = Local { threads: Some(threads), ..Local::default() };
        let statistics = local.run(&job, &inputs).unwrap().statistics;
        let grown = peak_resident_bytes() - before;
        assert!(statistics.peak_rank_bytes <= job.plan.rank_bytes && job.plan.rank_bytes <= budget);
        assert!(grown > ranks as u64 * budget / 2, "the test should fill the budget: {grown}");
        assert!(
            grown <= job.plan.total_bytes + (threads * THREAD_CACHE_BYTES + DEPOT_BYTES) as u64,
            "{grown}"
        );
    }
}
