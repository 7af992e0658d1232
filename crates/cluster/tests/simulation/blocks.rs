//! Other scenes again, with a grid model that runs on several blocks.

use crate::users::{IS_CRAMPED, Plan, Work, work_of};
use crate::{chance, faults, speeds};
use ebbtide_ir::Program;
use ebbtide_model::*;
use ebbtide_runtime::{Goal, Machines, Options, prepare_on};
use std::cell::Cell;
use std::sync::Arc;

const SHAPE: [usize; 2] = [64, 12];

thread_local!(pub static ARE_USED: Cell<bool> = const { Cell::new(false) });

pub const SCENES: [(&str, fn()); 6] = [
    ("blocks", || on_blocks(faults::simulate)),
    ("uneven blocks", || on_blocks(speeds::a_slow_machine_costs_one_move_and_the_next_job_none)),
    ("blocks in a squall", || on_blocks(speeds::moves_and_faults_change_no_bit)),
    ("a straggling block", || on_blocks(speeds::a_straggler_is_left_soon_and_once)),
    ("a block that has crawled", || on_blocks(speeds::a_machine_that_has_crawled_gets_cells_again)),
    ("wandering slowness", || on_blocks(speeds::slowness_that_wanders_starts_no_epoch)),
];

fn on_blocks(scene: fn()) {
    ARE_USED.set(true);
    scene();
}

/// The interpreter gives the expected bits, on the whole grid.
pub fn work(plan: Plan, ranks: usize, steps: u64) -> Work {
    let (mut work, program) = work_and_program(plan, ranks, steps);
    if IS_CRAMPED.get() {
        cramp(&mut work, &program, (steps / 2).max(20));
    }
    work
}

/// Leaves it room for so many snapshots. It then repeats steps, and reads the halos that it has kept.
pub fn cramp(work: &mut Work, program: &Program, snapshots: u64) {
    let options = &mut work.spec.options;
    while let plan = prepare_on(program, options, &Machines::alike(3, 2)).unwrap().plan
        && plan.snapshots > snapshots
    {
        let less = plan.rank_bytes * (plan.snapshots - snapshots) / plan.snapshots / 20;
        options.rank_bytes = Some(plan.rank_bytes - less.max(1));
    }
}

pub fn work_and_program(plan: Plan, ranks: usize, steps: u64) -> (Work, Program) {
    let mut x = Vec::from_iter((0..SHAPE[0] * SHAPE[1]).map(|_| chance::below(1000) as f64 / 1e3));
    x[0] = if plan == Plan::Fail { 0.5 } else { 1.0 };
    let inputs = Arc::new(Arrays::default().with("x", &SHAPE, &x[..]));
    let program = trace_for_blocks(ranks, inputs, |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let (x, gauges) = (grid.read(&input("x")), grid.gauges(&[[1, 1], [40, 7]]));
        let last_good_step = steps as f64 * input("x").read_part(&[Index::At(0), Index::At(0)]);
        let end = time_loop(steps, x, |u, n| {
            check(last_good_step.gt(n), "the model has had enough");
            let padded = grid.exchange(&[u])[0];
            let at = |y, x| grid.at(padded, y, x);
            let u = u + 0.2 * x * u * (at(0, 1) + at(1, 0) + at(-1, 0) - 3.0 * u);
            check(comm.sum(u).abs().gt(-1.0), "the state is not a number");
            gauges.collect(u).into_iter().for_each(|seen| add_misfit(seen * seen));
            if plan == Plan::Record {
                only_when((n % 2).eq(0), || grid.record("u", u));
            }
            u
        });
        add_misfit(end * end);
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        machine_bytes: Some(1 << 30),
        free_disk_bytes: Some(1 << 40),
        compiled: false,
        ..Options::default()
    };
    let program = program.unwrap();
    let mut work = work_of(&program, x, options);
    work.spec.options.compiled = true;
    (work, program)
}
