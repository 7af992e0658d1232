//! Jobs whose ranks run as one block.

use crate::checkpoints::Shelf;
use crate::failures::Flaky;
use crate::models::wave;
use crate::*;
use ebbtide_ir::Op;
use ebbtide_model::*;
use ebbtide_runtime::Error;
use std::sync::atomic::Ordering::SeqCst;

const SHAPE: [usize; 2] = [45, 70];

/// Two layers of nonlinear diffusion, with streamed forcing, a number and a map to differentiate
/// for, a kink, a total and gauges that can lag, and a field that is recorded.
pub fn sea(ranks: usize, steps: u64, most_heat: f64) -> Case {
    let (cells, records) = (SHAPE[0] * SHAPE[1], steps as usize / 3 + 1);
    let mut start = wave(2 * cells, 0.3);
    start[100] = 0.0;
    let arrays: [(&str, &[usize], &[f64]); 4] = [
        ("kappa", &SHAPE, &wave(cells, 0.7)),
        ("gain", &[], &[0.01]),
        ("start", &[2, SHAPE[0], SHAPE[1]], &start),
        ("forcing", &[records, SHAPE[0], SHAPE[1]], &wave(records * cells, 1.1)),
    ];
    Case::traced(trace_for_blocks, ranks, &arrays, |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let gauges = grid.gauges(&[[0, 0], [44, 69], [20, 1], [20, 1]]);
        let (kappa, gain) = (grid.read(&input("kappa")), input("gain").read());
        let start = grid.read(&input("start"));
        let end = time_loop(steps, (start * start).sqrt(), |t, n| {
            let padded = grid.exchange(&[t])[0];
            let at = |y, x| grid.at(padded, y, x);
            let t = t + 0.2 * kappa * t * (at(0, 1) + at(0, -1) + at(1, 0) + at(-1, 0) - 4.0 * t);
            let forcing = grid.read_record(&input("forcing"), (n / 3).floor().cast(DType::Int));
            let t = t + gain * t * forcing;
            only_when((n % 4).eq(3), || {
                gauges.collect(t).into_iter().for_each(|seen| add_misfit(seen * seen));
            });
            only_when((n % 9).eq(8), || grid.record("field", t));
            let heat = comm.sum(t);
            check(heat.lt(most_heat), "too much heat");
            record("heat", heat);
            t
        });
        add_misfit(end * end);
    })
}

pub fn block(ranks: usize, steps: u64) -> Case {
    sea(ranks, steps, f64::MAX).compiled()
}

fn on(threads: usize) -> Local {
    Local { threads: Some(threads), ..Local::default() }
}

impl Case {
    fn on_plain_ranks(mut self) -> Self {
        self.program.blocks = Default::default();
        self
    }
}

#[test]
fn a_block_has_the_interpreters_bits_on_any_ranks_threads_and_budget() {
    let expected = sea(1, 30, f64::MAX).outcome().unwrap();
    let plain = sea(3, 30, f64::MAX).on_plain_ranks().outcome().unwrap();
    assert_close(expected.misfit, plain.misfit, 1e-13);
    for (name, gradient) in &plain.gradients {
        let most = gradient.elements.iter().fold(0.0, |most, x| x.abs().max(most));
        let mut each = gradient.elements.iter().zip(&expected.gradients[name].elements[..]);
        assert!(most > 0.0 && each.all(|(a, b)| (a - b).abs() <= 1e-12 * most), "{name}");
    }
    assert_eq!((expected.kinks, plain.kinks), (1, 1));
    for (ranks, threads, snapshots) in [(1, 1, 30), (7, 3, 2), (7, 7, 5)] {
        let case = block(ranks, 30);
        let job = case.with_snapshots(snapshots);
        assert_eq!((job.plan.ranks, job.pieces.len()), (ranks as u32, 1));
        let outcome = case.run(&job, &on(threads)).unwrap();
        assert_eq!(bits(&outcome), bits(&expected));
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
    }
}

#[test]
fn no_step_waits_for_a_total_or_a_gauge_that_it_does_not_need() {
    let job = block(2, 30).prepare(None).unwrap();
    let phase = &job.pieces[0].sweeps.phases[1];
    let count = |block: &ebbtide_ir::Block| {
        let mut count = 0;
        block.visit(&mut |it| {
            count += usize::from(matches!(it.op, Op::AddMisfit | Op::Check { .. }))
        });
        count
    };
    assert_eq!([count(&phase.first), count(&phase.lagging)], [0, 2]);
    let reverse = phase.reverse.as_ref().unwrap();
    reverse.step.visit(&mut |inst| assert!(!matches!(inst.op, Op::Sample { .. })));
}

#[test]
fn a_check_that_lags_fails_with_its_own_step_and_line() {
    let heat = sea(1, 30, f64::MAX).outcome().unwrap().outputs["heat"].elements[16];
    let expected = sea(2, 30, heat).on_plain_ranks().failure(&on(2));
    assert_eq!(sea(2, 30, heat).compiled().failure(&on(2)), expected);
}

#[test]
fn a_refusal_names_the_least_budget_of_one_rank() {
    let case = block(5, 30);
    let Err(Error::Refused(refusal)) = case.prepare(Some(1000)) else { panic!("it is too little") };
    assert_eq!(refusal.given_bytes, 1000);
    assert!(case.prepare(Some(refusal.least_bytes - 1)).is_err());
    let job = case.prepare(Some(refusal.least_bytes)).unwrap();
    assert!(job.plan.total_bytes <= 5 * refusal.least_bytes);
    assert!(case.run(&job, &on(5)).unwrap().statistics.peak_rank_bytes <= refusal.least_bytes);
}

#[test]
fn a_tight_budget_gets_no_queue_and_snapshots_on_disk() {
    let mut case = block(3, 400);
    (case.options.max_recompute, case.options.free_disk_bytes) = (2.0, Some(1 << 40));
    let expected = sea(1, 400, f64::MAX).outcome().unwrap();
    for each in [3, 1] {
        let machines = Machines { ranks_per_block: Some(each), ..Machines::alike(1, 3) };
        let within = |bytes| {
            prepare_on(
                &case.program,
                &Options { rank_bytes: Some(bytes), ..case.options.clone() },
                &machines,
            )
        };
        let Err(Error::Refused(refusal)) = within(1000) else { panic!("it is too little") };
        let job = within(refusal.least_bytes * 21 / 20).unwrap();
        assert!(job.plan.block.unwrap().is_eager() && job.plan.disk_snapshots > 0, "{}", job.plan);
        let outcome = case.run(&job, &on(3)).unwrap();
        assert_eq!(bits(&outcome), bits(&expected));
        assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
    }
}

#[test]
fn a_block_resumes_from_every_boundary_under_any_budget() {
    let case = block(3, 14);
    let (jobs, expected) = ([2, 5].map(|n| case.with_snapshots(n)), case.outcome().unwrap());
    let shelf = Shelf::new(&jobs[0].plan);
    for wait in 0..60 {
        assert_eq!(bits(&case.simulate(&jobs[1], wait, None, &shelf).unwrap()), bits(&expected));
    }
    let boundaries = shelf.complete();
    assert!(boundaries.iter().filter(|boundary| boundary.is_reverse()).count() >= 14);
    for (turn, from) in boundaries.into_iter().enumerate() {
        let job = &jobs[turn % 2];
        let outcome = case.simulate(job, 0, Some(shelf.resume(from)), &shelf).unwrap();
        assert_eq!(bits(&outcome), bits(&expected), "from {from:?}");
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes, "from {from:?}");
    }
}

#[test]
fn a_block_that_waits_for_its_checkpoints_keeps_the_least_budget_and_resumes() {
    let mut case = block(1, 14);
    (case.options.max_recompute, case.options.free_disk_bytes) = (0.0, Some(1 << 40));
    let Err(Error::Refused(refusal)) = case.prepare(Some(1000)) else { panic!("it is too little") };
    let (job, expected) =
        (case.prepare(Some(refusal.least_bytes)).unwrap(), case.outcome().unwrap());
    assert!(
        job.plan.block.unwrap().waits_for_writes() && job.plan.disk_snapshots > 10,
        "{}",
        job.plan
    );
    let shelf = Shelf::new(&job.plan);
    let checked = |outcome: Result<ebbtide_runtime::Outcome, Error>| {
        let outcome = outcome.unwrap();
        assert_eq!(bits(&outcome), bits(&expected));
        assert!(outcome.statistics.peak_rank_bytes <= refusal.least_bytes);
        outcome.statistics.recomputed_steps
    };
    for wait in 0..60 {
        assert_eq!(checked(case.simulate(&job, wait, None, &shelf)), 0);
    }
    let boundaries = shelf.complete();
    assert!(boundaries.iter().filter(|boundary| boundary.is_reverse()).count() >= 14);
    for from in boundaries {
        checked(case.simulate(&job, 0, Some(shelf.resume(from)), &shelf));
    }
}

#[test]
fn a_drifting_recomputation_is_found_before_any_checkpoint_or_result() {
    let mut case = block(2, 8);
    let job = case.with_snapshots(3);
    let counted = Arc::new(Flaky(u64::MAX.into(), |_| Ok(())));
    case.inputs.get_mut("forcing").unwrap().source = counted.clone();
    let forward = Options { goal: Goal::Forward, ..case.options.clone() };
    case.run(&prepare(&case.program, &forward).unwrap(), &on(2)).unwrap();
    for wait in [0, u64::MAX] {
        let drifting = Flaky((u64::MAX - counted.0.load(SeqCst)).into(), |x| {
            x[0] = 1.000_001;
            Ok(())
        });
        case.inputs.get_mut("forcing").unwrap().source = Arc::new(drifting);
        let shelf = Shelf::new(&job.plan);
        let result = case.simulate(&job, wait, None, &shelf);
        let is_found = |why: &str| why.contains("not what the first pass made");
        assert!(matches!(&result, Err(Error::Machine(why)) if is_found(why)), "{result:?}");
        let reversed =
            shelf.complete().into_iter().map(|at| job.plan.progress_at(at).reversed_steps);
        assert!(reversed.max() <= Some(4));
    }
}

/// Totals feed the state and end the loop, and an inner loop leaves fields for its reverse.
#[test]
fn what_the_engine_cannot_queue_has_the_interpreters_bits_too() {
    let arrays: [(&str, &[usize], &[f64]); 2] =
        [("start", &SHAPE, &wave(SHAPE[0] * SHAPE[1], 0.3)), ("gain", &[], &[1e-4])];
    let case = Case::traced(trace_for_blocks, 3, &arrays, |comm| {
        let (grid, gain) = (Grid::new(comm, SHAPE, GridOptions::default()), input("gain").read());
        let smooth = |t: Traced, _| {
            let padded = grid.exchange(&[t])[0];
            t + 0.2 * t * (grid.at(padded, 0, 1) + grid.at(padded, -1, 0) - 2.0 * t)
        };
        let step = |(t, sum): (Traced, Traced), _| {
            let t = for_loop(20, t, smooth);
            let next = sum + gain * comm.sum(t * t);
            ((t + gain * sum, next), next.gt(1.0))
        };
        let start = (grid.read(&input("start")), Traced::from(0.0));
        let (end, sum) = time_loop_until(40, start, step);
        add_misfit(end * end * sum);
    });
    let expected = case.outcome().unwrap();
    assert!((5..30).contains(&expected.statistics.steps), "{}", expected.statistics.steps);
    let case = case.compiled();
    let job = case.with_snapshots(3);
    assert!(job.plan.block.is_some(), "{}", job.plan);
    let outcome = case.run(&job, &on(3)).unwrap();
    assert_eq!(bits(&outcome), bits(&expected));
    assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
}
