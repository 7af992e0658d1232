//! Jobs on several blocks.

use crate::blocks::{block, sea};
use crate::checkpoints::Shelf;
use crate::payloads::{on, volumes};
use crate::*;
use ebbtide_comm::Volume;
use ebbtide_comm::testing::Dice;
use ebbtide_runtime::Error;
use std::sync::atomic::Ordering::Relaxed;

pub fn machines(speeds: &[f64]) -> Machines {
    let share = |&speed| MachineShare { cores: 2, bytes: u64::MAX, speed };
    Machines { shares: speeds.iter().map(share).collect(), ..Machines::alike(0, 0) }
}

impl Case {
    fn divided(&self, machines: &Machines, rank_bytes: Option<u64>) -> Result<PlannedJob, Error> {
        prepare_on(&self.program, &Options { rank_bytes, ..self.options.clone() }, machines)
    }

    /// With so little memory that steps are repeated.
    pub(crate) fn lean(&self, machines: &Machines) -> PlannedJob {
        let mut job = self.divided(machines, None).unwrap();
        while job.plan.snapshots > 5 {
            job = self.divided(machines, Some(job.plan.rank_bytes * 99 / 100)).unwrap();
        }
        assert!(job.plan.recomputed_steps > 0);
        job
    }

    /// Moves the blocks in a seeded order, with checkpoints one after another.
    pub(crate) fn in_turns(
        &self,
        job: &PlannedJob,
        from: Option<(&Arc<Shelf>, Boundary)>,
    ) -> (Outcome, Arc<Shelf>) {
        let local = Local { cache: Some(env!("CARGO_TARGET_TMPDIR").into()), ..Local::default() };
        let (mut workers, shelf) =
            (local.workers(job, &self.inputs).unwrap(), Shelf::for_blocks(job));
        for (block, worker) in workers.iter().enumerate() {
            from.inspect(|(earlier, at)| worker.resume(earlier.resume_block(*at, job, block)));
        }
        let (handles, mut dice) =
            (Vec::from_iter(workers.iter().map(Worker::checkpoints)), Dice::new(1, 0));
        let mut shares = Vec::new();
        while !workers.is_empty() {
            shelf.tend(&handles);
            workers[dice.below(workers.len() as u64) as usize].step(0);
            let finished = workers.extract_if(.., |worker| worker.is_finished());
            shares.extend(finished.map(|worker| worker.finish().unwrap()));
        }
        (merge(&job.plan, shares).unwrap(), shelf)
    }
}

/// The tolerances are for the misfit and the gradients. Blocks must have the interpreter's bits, also
/// when they resume.
pub fn assert_like_plain_ranks_in_any_division(on: impl Fn(usize) -> Case, tolerances: [f64; 2]) {
    let (expected, mut plain) = (on(1).outcome().unwrap(), on(4));
    assert!(matches!(std::mem::take(&mut plain.program.blocks), ebbtide_ir::Blocks::Whole(_)));
    let plain = plain.outcome().unwrap();
    assert_close(expected.misfit, plain.misfit, tolerances[0]);
    for (name, gradient) in &plain.gradients {
        let most = gradient.elements.iter().fold(0.0, |most, x| x.abs().max(most));
        let mut each = gradient.elements.iter().zip(&expected.gradients[name].elements[..]);
        assert!(most > 0.0 && each.all(|(a, b)| (a - b).abs() <= tolerances[1] * most), "{name}");
    }
    let case = on(6).compiled();
    for speeds in [&[1.0][..], &[1.0, 2.0, 0.5]] {
        let job = case.lean(&machines(speeds));
        assert_eq!(job.pieces.len(), speeds.len());
        let outcome = case.run(&job, &Local::default()).unwrap();
        assert_eq!(bits(&outcome), bits(&expected));
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);

        let (_, shelf) = case.in_turns(&job, None);
        let boundaries = shelf.complete();
        let resumed = case.in_turns(&job, Some((&shelf, boundaries[boundaries.len() / 2]))).0;
        assert_eq!(bits(&resumed), bits(&expected));
    }
}

#[test]
fn any_division_has_the_interpreters_bits_and_keeps_to_its_plan() {
    let (case, expected) = (block(20, 30), sea(1, 30, f64::MAX).outcome().unwrap());
    let one_each = Machines { ranks_per_block: Some(1), ..machines(&[1.0, 2.0]) };
    for (machines, blocks, sockets) in [
        (machines(&[1.0, 1.0]), 2, true),
        (machines(&[1.0, 1e-6, 3.0, 0.5]), 4, false),
        (one_each, 20, true),
    ] {
        let job = case.lean(&machines);
        assert_eq!(job.pieces.len(), blocks);
        let local = Local { sockets, delays: Some(1).filter(|_| blocks < 20), ..Local::default() };
        let outcome = case.run(&job, &local).unwrap();
        assert_eq!(bits(&outcome), bits(&expected));
        assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
        assert!(job.plan.rank_bytes <= job.plan.budget_bytes);
    }
}

#[test]
fn all_blocks_fail_as_one_does() {
    let heat = sea(1, 30, f64::MAX).outcome().unwrap().outputs["heat"].elements[16];
    let case = sea(3, 30, heat).compiled();
    let failed = case.run(&case.divided(&machines(&[1.0; 3]), None).unwrap(), &Local::default());
    assert!(matches!(failed, Err(Error::Model(it)) if it == case.failure(&Local::default())));
}

#[test]
fn a_failure_that_only_one_block_meets_ends_the_job() {
    use ebbtide_model::*;
    const SHAPE: [usize; 2] = [90, 20];
    let (cells, ones) = (SHAPE[0] * SHAPE[1], vec![1.0; 40 * SHAPE[0] * SHAPE[1]]);
    let arrays: [(&str, &[usize], &[f64]); 3] = [
        ("a", &SHAPE, &ones[..cells]),
        ("b", &SHAPE, &ones[..cells]),
        ("forcing", &[40, 90, 20], &ones),
    ];
    let mut case = Case::traced(trace_for_blocks, 3, &arrays, |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let start = grid.read(&input("a")).log() * grid.read(&input("b"));
        let end = time_loop(40, start, |t, n| {
            check(comm.sum(t).lt(1e9), "too much heat");
            grid.at(grid.exchange(&[t])[0], 0, 0) + grid.read_record(&input("forcing"), n).log()
        });
        add_misfit(end * end);
    })
    .compiled();
    let sound = case.inputs.clone();
    for (name, cell, x) in [
        ("a", cells - 1, 1e-308),
        ("forcing", 30 * cells - 1, 1e-308),
        ("forcing", 30 * cells - 1, 0.5),
    ] {
        let shape = sound[name].shape.clone();
        let mut elements = ones[..shape.iter().product()].to_vec();
        elements[cell] = x;
        case.inputs = sound.clone();
        case.inputs.insert(name.into(), Tensor { shape, elements }.into());
        let [one, three] = [1, 3].map(|count| {
            let mut job = case.divided(&machines(&vec![1.0; count]), None).unwrap();
            if x == 0.5 {
                job.plan.inputs.get_mut(name).unwrap().dtype = DType::Int;
            }
            match case.run(&job, &Local::default()) {
                Err(ebbtide_runtime::Error::Model(failure)) => failure,
                other => panic!("{name} on {count}: {:?}", other.map(|it| it.misfit)),
            }
        });
        assert_eq!(one, three);
    }
}

#[test]
fn any_division_resumes_from_any_others_checkpoints() {
    resume_everywhere(&block(7, 14));
}

#[test]
fn so_it_does_on_a_coast_whose_land_is_in_no_checkpoint() {
    use ebbtide_model::*;
    const SHAPE: [usize; 2] = [50, 90];
    let is_wet = |cell: usize| f64::from((cell % 90).abs_diff(cell / 90 * 2) < 14 && cell < 3600);
    let (start, wet) = (crate::models::wave(4500, 0.3), Vec::from_iter((0..4500).map(is_wet)));
    let arrays: [(&str, &[usize], &[f64]); 2] = [("start", &SHAPE, &start), ("wet", &SHAPE, &wet)];
    let mut case = Case::traced(trace_for_blocks, 7, &arrays, |comm| {
        let wet = input("wet");
        let options = GridOptions { wet: Some(Mask::Input(&wet)), ..Default::default() };
        let grid = Grid::new(comm, SHAPE, options);
        let end = time_loop(14, grid.read(&input("start")), |t, _| {
            let padded = grid.exchange(&[t])[0];
            t + 0.2 * t * (grid.at(padded, 0, 1) + grid.at(padded, -1, 0) - 2.0 * t)
        });
        add_misfit(grid.sum(end * end));
    });
    case.options.goal = Goal::Gradient { wrt: vec!["start".into()] };
    resume_everywhere(&case.compiled());
}

fn resume_everywhere(case: &Case) {
    let speeds = [&[1.0][..], &[1.0, 2.0, 1.0], &[1e-6, 1.0, 1.0, 3.0, 1.0], &[1.0, 1e-6, 1.0]];
    let (jobs, expected) = (speeds.map(|it| case.lean(&machines(it))), case.outcome().unwrap());
    for writer in &jobs {
        let shelf = case.in_turns(writer, None).1;
        let boundaries = shelf.complete();
        assert!(
            [false, true].iter().all(|&way| boundaries.iter().any(|at| at.is_reverse() == way))
        );
        for (from, reader) in boundaries.into_iter().zip(jobs.iter().cycle()) {
            let outcome = case.in_turns(reader, Some((&shelf, from))).0;
            assert_eq!(bits(&outcome), bits(&expected), "from {from:?}");
            assert!(outcome.statistics.peak_rank_bytes <= reader.plan.rank_bytes, "from {from:?}");
        }
    }
}

fn cells(job: &PlannedJob) -> [usize; 2] {
    [0, 1].map(|block| job.area(block).unwrap().cells())
}

#[test]
fn blocks_follow_speed_as_far_as_memory_and_the_budget_allow() {
    let (case, machines) = (block(8, 30), machines(&[1.0, 3.0]));
    let job = case.divided(&machines, None).unwrap();
    assert!(cells(&job)[1] > 2 * cells(&job)[0]);

    let Err(Error::Refused(least)) = case.divided(&machines, Some(1000)) else {
        panic!("too little")
    };
    assert_eq!(case.divided(&machines, Some(least.least_bytes)).unwrap().pieces.len(), 1);
}

/// Whole rows and pages keep so small a grid from falling into equal halves.
#[test]
fn two_machines_may_each_have_half_of_what_a_refusal_names() {
    let (case, mut machines) = (block(8, 30), machines(&[1.0, 3.0]));
    machines.shares.iter_mut().for_each(|machine| machine.bytes = 1000);
    let Err(Error::Refused(least)) = case.divided(&machines, None) else { panic!("too little") };
    let each = least.least_bytes.div_ceil(2);
    machines.shares.iter_mut().for_each(|machine| machine.bytes = each);
    let job = case.divided(&machines, None).unwrap();
    assert!(least.of_machines && 2 * cells(&job)[1] < 3 * cells(&job)[0]);
    assert!(job.graph.ranks.iter().all(|load| load.bytes <= each));
}

#[test]
fn blocks_repeat_steps_from_kept_halos_whatever_becomes_of_their_disks() {
    let (case, expected) = (block(20, 600), sea(1, 600, f64::MAX).outcome().unwrap());
    let mut job = case.divided(&machines(&[1.0; 3]), None).unwrap();
    for phase in job.plan.phases.iter_mut().filter(|phase| phase.is_loop) {
        (phase.schedule.snapshots, phase.schedule.stored) = (30, 30);
    }
    job.plan.keeps_payloads = true;
    let offline = |job: &PlannedJob, fails_beyond: u64| {
        let volumes = volumes();
        volumes[1].fails_beyond.store(fails_beyond, Relaxed);
        let outcome = case.run_in_turns(job, &on(&volumes), None, |_| {}).unwrap();
        assert_eq!(outcome.checksum(), expected.checksum());
        outcome.statistics.offline_steps
    };
    let [all, some, none] = [u64::MAX, 400_000, 0].map(|room| offline(&job, room));
    assert!(all > 300 && all > some && some > 0 && none == 0, "{all}, {some}, {none}");
    let slow = volumes();
    slow[1].slow_beyond.store(400_000, Relaxed);
    let outcome = case.run_in_turns(&job, &on(&slow), None, |_| {}).unwrap();
    assert_eq!(outcome.checksum(), expected.checksum());
    assert!((1..all).contains(&outcome.statistics.offline_steps), "a slow disk gets no more");
    let shortest = job.plan.division.clone().unwrap();
    for period in [3, 2] {
        job.plan.division = Some(shortest.clone().with_period(period));
        assert!(offline(&job, u64::MAX) > 100, "{period}");
    }

    // Only the first pass ends a sweep at each record, so about half of its halos are never read.
    let is_found = |offset: u64| {
        let volumes = volumes();
        let damage = |_: &[Worker]| volumes[2].write(offset, &[1; 8]).unwrap();
        match case.run_in_turns(&job, &on(&volumes), None, damage) {
            Err(Error::Machine(why)) if why.contains("damaged") => return true,
            outcome => assert_eq!(outcome.unwrap().checksum(), expected.checksum()),
        }
        false
    };
    assert!([100_000, 107_000].map(is_found).contains(&true));
}
