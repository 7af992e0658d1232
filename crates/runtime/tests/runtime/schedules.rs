//! No schedule, placement or timing changes a bit.

use crate::models::{heat, relay};
use crate::*;
use ebbtide_kernels::Isa;
use ebbtide_model::*;
use ebbtide_schedule::Schedule;

#[test]
fn every_small_count_of_steps_and_snapshots_works() {
    for steps in 0..=20 {
        let case = Case::new(1, &[("u", &[], &[1.0])], |_| {
            add_misfit(time_loop(steps, input("u").read(), |u, _| u / (1.0 + u)));
        });
        let mut job = case.prepare(None).unwrap();
        let expected = case.run(&job, &Local::default()).unwrap();
        assert_close(expected.misfit, 1.0 / (steps + 1) as f64, 1e-14);
        assert_close(expected.gradients["u"].elements[0], expected.misfit.powi(2), 1e-14);
        for snapshots in 1..=25 {
            let schedule = Schedule::alone(steps, snapshots);
            job.plan.phases[1].schedule = schedule;
            let outcome = case.run(&job, &Local::default()).unwrap();
            assert_eq!(bits(&outcome), bits(&expected));
            assert_eq!(outcome.statistics.recomputed_steps, schedule.repeats());
        }
    }
}

#[test]
fn budgets_workers_threads_and_delays_change_nothing() {
    for case in [heat(6, [9, 8], 22), relay(5, 30)] {
        let expected = bits(&case.outcome().unwrap());
        for (seed, snapshots) in [1, 2, 3, 7, 12].into_iter().enumerate() {
            let job = case.with_snapshots(snapshots);
            let (threads, delays) = (Some(1 + seed), Some(seed as u64));
            let local = Local { threads, workers: 1 + seed % 4, delays, ..Local::default() };
            let outcome = case.run(&job, &local).unwrap();
            assert_eq!(bits(&outcome), expected);
            assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
            assert!(job.plan.recomputed_steps > 0);
        }
    }
}

#[test]
fn kernels_of_every_width_equal_the_interpreter() {
    let case = heat(4, [21, 37], 14);
    let expected = bits(&case.outcome().unwrap());
    let case = case.compiled();
    let job = case.with_snapshots(3);
    for isa in [Isa::Sse2, Isa::Avx2, Isa::Avx512].into_iter().filter(|&isa| isa <= Isa::best()) {
        let outcome = case.run(&job, &Local { vectors: Some(isa), ..Local::default() }).unwrap();
        assert_eq!(bits(&outcome), expected);
    }
}

#[test]
fn a_loop_that_stops_early_is_reversed_from_there() {
    let case = Case::new(3, &[("u", &[], &[1.0])], |comm| {
        let end = time_loop_until(100, input("u").read(), |u, _| {
            let u = u / (1.0 + u);
            (u, comm.sum(u).lt(3.0 / 17.5))
        });
        if comm.rank() == 1 {
            add_uncompared_misfit(end);
        }
    });
    for snapshots in [1, 2, 5, 100] {
        let outcome = case.run(&case.with_snapshots(snapshots), &Local::default()).unwrap();
        assert_eq!(outcome.statistics.steps, 17);
        assert_close(outcome.gradients["u"].elements[0], 1.0 / 324.0, 1e-14);
    }
}

#[test]
fn a_single_thread_can_drive_ranks_in_any_order() {
    let case = heat(5, [9, 8], 10);
    let (job, expected) = (case.with_snapshots(3), bits(&case.outcome().unwrap()));
    for seed in 0..10 {
        let worker = Local::default().workers(&job, &case.inputs).unwrap().remove(0);
        let mut dice = ebbtide_comm::testing::Dice::new(seed, 0);
        while worker.step(dice.below(100)) {}
        assert_eq!(bits(&merge(&job.plan, vec![worker.finish().unwrap()]).unwrap()), expected);
    }
}

#[test]
fn a_short_run_keeps_to_its_limit_on_repeats() {
    let mut case = Case::new(1, &[("x", &[], &[1.0])], |_| {
        let start = ebbtide_model::full(&[10_000], ebbtide_model::input("x").read());
        ebbtide_model::add_misfit(ebbtide_model::time_loop(10, start, |x, _| x.sin()));
    });
    case.options.max_recompute = 1.2;
    assert!(case.with_snapshots(1).plan.recomputed_steps <= 12);
}

#[test]
fn steps_that_a_loop_does_not_take_pay_for_no_repeats() {
    let least = |bound: u64, stop: Option<u64>| {
        let mut case = Case::new(1, &[("u", &[], &[1.0])], |_| {
            let step = |u: Traced, n: Traced| (u.sin(), stop.map_or(false.into(), |at| n.ge(at)));
            let u = time_loop_until(bound, input("u").read(), step);
            add_misfit(time_loop(400, full(&[4000], u), |u, _| u.sin()).mean());
        });
        case.options.max_recompute = 2.0;
        let Err(ebbtide_runtime::Error::Refused(refusal)) = case.prepare(Some(1)) else {
            panic!("it fits")
        };
        let job = case.prepare(Some(refusal.least_bytes)).unwrap();
        let counts = case.run(&job, &Local::default()).unwrap().statistics;
        assert!(counts.recomputed_steps <= 2 * counts.steps, "{counts:?}");
        refusal.least_bytes
    };
    // Those that it is sure to take do.
    assert!(least(5000, None) < least(5000, Some(20)));
}
