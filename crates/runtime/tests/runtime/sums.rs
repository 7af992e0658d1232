//! Blocks go on while one's sums are withheld, and come to the same result or the same failure.

use crate::checkpoints::Shelf;
use crate::divisions::machines;
use crate::failures::Flaky;
use crate::models::wave;
use crate::*;
use ebbtide_comm::testing::{Dice, MemoryVolume};
use ebbtide_comm::{self as comm, FileDisk, Transport, Volume};
use ebbtide_kernels::Isa;
use ebbtide_model::*;
use ebbtide_runtime::Error;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A sea with gauges, a kink in every step, a checked and recorded total, and a number to differentiate for.
#[derive(Clone)]
pub struct Model {
    pub shape: [usize; 2],
    pub steps: u64,
    pub offsets: [[isize; 2]; 2],
    pub gauges: Vec<[usize; 2]>,
    pub period: u64,
    /// Whether a total is added up in the state, and whether it feeds the field.
    pub adds_up: bool,
    pub feeds: bool,
    /// The steps from which each of two checks fails.
    pub failing: [u64; 2],
}

impl Model {
    pub fn plain(shape: [usize; 2], steps: u64) -> Self {
        Self {
            shape,
            steps,
            offsets: [[0, 1], [-1, 0]],
            gauges: vec![[1, 1], shape.map(|len| len - 2)],
            period: 20,
            adds_up: false,
            feeds: false,
            failing: [steps; 2],
        }
    }

    pub fn random(dice: &mut Dice) -> Self {
        let shape = [(); 2].map(|()| 24 + dice.below(30) as usize);
        let cell = |_| shape.map(|len| dice.below(len as u64) as usize);
        Self {
            gauges: (0..9).map(cell).collect(),
            offsets: [(); 2].map(|()| [(); 2].map(|()| dice.below(3) as isize - 1)),
            period: 1 + dice.below(9),
            adds_up: dice.below(2) == 0,
            feeds: dice.below(3) == 0,
            ..Self::plain(shape, 150 + dice.below(200))
        }
    }

    pub fn case(&self) -> Case {
        let (mut start, steps) = (wave(self.shape.iter().product(), 0.3), self.steps as usize);
        start[100] = 0.0;
        let arrays: [(&str, &[usize], &[f64]); 3] = [
            ("start", &self.shape, &start),
            ("gain", &[], &[0.01]),
            ("tide", &[steps], &vec![1.0; steps]),
        ];
        let mut case = Case::traced(trace_for_blocks, 5, &arrays, |comm| {
            let grid = Grid::new(comm, self.shape, GridOptions::default());
            let (gauges, gain) = (grid.gauges(&self.gauges), input("gain").read());
            let start = (grid.read(&input("start")), Traced::from(0.0));
            let (end, sum) = time_loop(self.steps, start, |(t, sum), n| {
                let padded = grid.exchange(&[t])[0];
                let [a, b] = self.offsets.map(|[y, x]| grid.at(padded, y, x));
                let t = t + 0.1 * t * (a + b - 2.0 * t) + gain * (1.0 - t);
                let t = t + 1e-3 * (start.0 * start.0 * input("tide").read_record(n, &[])).sqrt();
                only_when((n % self.period).eq(0), || {
                    gauges.collect(t).into_iter().for_each(|seen| add_misfit(seen * seen));
                });
                let heat = comm.sum(t);
                for (from, message) in self.failing.into_iter().zip(["one", "two"]) {
                    check(heat.lt(select(n.lt(from), 1e9, 0.0)), message);
                }
                record("heat", heat);
                let t = if self.feeds { t - 1e-7 * heat } else { t };
                (t, if self.adds_up { sum + 1e-6 * heat } else { sum })
            });
            add_misfit(end * end * (1.0 + sum));
        });
        case.options.goal = Goal::Gradient { wrt: vec!["start".into(), "gain".into()] };
        case
    }
}

/// With a log, and so few snapshots that most steps are repeated.
pub fn logged(case: &Case, speeds: &[f64], snapshots: u64) -> PlannedJob {
    let mut job = prepare_on(&case.program, &case.options, &machines(speeds)).unwrap();
    assert_eq!(job.pieces.len(), speeds.len(), "{}", job.plan);
    for phase in job.plan.phases.iter_mut().filter(|phase| phase.is_loop) {
        (phase.schedule.snapshots, phase.schedule.stored) = (snapshots, snapshots);
    }
    job.plan.keeps_payloads = true;
    job
}

pub struct Letter {
    pub from: comm::Worker,
    pub to: comm::Worker,
    pub frame: Vec<u8>,
}

impl Letter {
    /// After a frame's channel and length, and a header's batch, comes its part.
    fn is_round(&self) -> bool {
        self.is_the_engines() && self.frame.get(20..28) == Some(&[0xff; 8])
    }

    /// All others rely on their order.
    fn is_the_engines(&self) -> bool {
        self.frame[0] == 1
    }
}

struct Port(comm::Worker, Arc<Mutex<Vec<Letter>>>);

impl Transport for Port {
    fn queue(&self, to: comm::Worker, write: &mut dyn FnMut(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        write(&mut frame);
        self.1.lock().unwrap().push(Letter { from: self.0, to, frame });
    }

    fn flush(&self) {}
}

/// A job's blocks, whose messages pile up until the caller delivers them.
pub fn wired(
    case: &Case,
    job: &PlannedJob,
    volumes: &[Arc<MemoryVolume>],
    from: Option<(&Arc<Shelf>, Boundary)>,
) -> (Vec<Worker>, Arc<Mutex<Vec<Letter>>>) {
    let cache = std::path::Path::new(env!("CARGO_TARGET_TMPDIR"));
    let library = Arc::new(job.source.build(Isa::best(), cache).unwrap().load(cache).unwrap());
    let placement: Arc<[_]> = (0..job.pieces.len() as u32).map(comm::Worker).collect();
    let post = Arc::<Mutex<Vec<Letter>>>::default();
    let start = |(piece, &worker): (&Piece, &comm::Worker)| {
        let setup = Setup {
            placement: placement.clone(),
            worker,
            transport: Some(Arc::new(Port(worker, post.clone()))),
            library: library.clone(),
            disk: Arc::new(FileDisk::new(std::env::temp_dir())),
            payloads: Some(volumes[worker.0 as usize].clone() as Arc<dyn Volume>),
            snapshots: volumes.get(placement.len() + worker.0 as usize).map(|it| it.clone() as _),
            parts_bytes: Arc::new(AtomicU64::new(0)),
            threads: 1,
        };
        let block = worker.0 as usize;
        let worker = Worker::new(&job.plan, vec![piece.clone()], &case.inputs, setup).unwrap();
        from.inspect(|(earlier, at)| worker.resume(earlier.resume_block(*at, job, block)));
        worker
    };
    (job.pieces.iter().zip(&*placement).map(start).collect(), post)
}

/// Runs blocks and delivers messages in a seeded order, but holds back the `late` block's rounds until
/// nothing else can move. Also gives how far the first block had come each time. A `shelf` gets
/// checkpoints one after another. The `volumes` are for the logs, and any more for snapshots.
pub fn withholding(
    case: &Case,
    job: &PlannedJob,
    (late, seed): (u64, u64),
    volumes: &[Arc<MemoryVolume>],
    shelf: Option<&Shelf>,
) -> (Result<Outcome, Error>, Vec<Progress>) {
    withholding_from(case, job, (late, seed), volumes, shelf, None)
}

pub fn withholding_from(
    case: &Case,
    job: &PlannedJob,
    (late, seed): (u64, u64),
    volumes: &[Arc<MemoryVolume>],
    shelf: Option<&Shelf>,
    from: Option<(&Arc<Shelf>, Boundary)>,
) -> (Result<Outcome, Error>, Vec<Progress>) {
    let (mut workers, post) = wired(case, job, volumes, from);
    let receivers = Vec::from_iter(workers.iter().map(Worker::receiver));
    let (mut dice, mut shares, mut stalls) = (Dice::new(seed, 1), Vec::new(), Vec::new());
    let (mut travelling, mut withheld) = (Vec::<Letter>::new(), Vec::new());
    let handles = Vec::from_iter(workers.iter().map(Worker::checkpoints));
    while !workers.is_empty() {
        shelf.inspect(|shelf| shelf.tend(&handles));
        let mut moved = workers.iter().filter(|worker| worker.step(0)).count();
        for worker in workers.extract_if(.., |worker| worker.is_finished()) {
            match worker.finish() {
                Ok(share) => shares.push(share),
                Err(error) => return (Err(error), stalls),
            }
        }
        for letter in post.lock().unwrap().drain(..) {
            if !letter.is_the_engines() {
                moved += receivers[letter.to.0 as usize].receive(letter.from, &letter.frame);
                continue;
            }
            let is_late = letter.is_round() && u64::from(letter.from.0) == late;
            if is_late { &mut withheld } else { &mut travelling }.push(letter);
        }
        if moved == 0 && travelling.is_empty() {
            assert!(!withheld.is_empty(), "the blocks wait for each other");
            stalls.push(workers[0].progress());
            travelling.append(&mut withheld);
        }
        for _ in 0..travelling.len().div_ceil(2) {
            let letter = travelling.swap_remove(dice.below(travelling.len() as u64) as usize);
            receivers[letter.to.0 as usize].receive(letter.from, &letter.frame);
        }
    }
    (merge(&job.plan, shares), stalls)
}

fn volumes(job: &PlannedJob) -> Vec<Arc<MemoryVolume>> {
    job.pieces.iter().map(|_| Arc::default()).collect()
}

#[test]
fn late_sums_and_full_disks_change_no_bit() {
    for seed in 0..6 {
        let dice = &mut Dice::new(seed, 0);
        let case = Model::random(dice).case();
        let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
        for _ in 0..3 {
            let speeds = Vec::from_iter((0..2 + dice.below(3)).map(|_| 1.0 + dice.below(4) as f64));
            let mut job = logged(&case, &speeds, 4 + dice.below(30));
            job.plan.windows.lag <<= dice.below(3);
            let volumes = volumes(&job);
            for volume in &volumes {
                let room = [0, dice.below(100_000), u64::MAX, u64::MAX][dice.below(4) as usize];
                volume.fails_beyond.store(room, Relaxed);
            }
            let late = dice.below(speeds.len() as u64);
            let outcome = withholding(&case, &job, (late, seed), &volumes, None).0.unwrap();
            assert_eq!(bits(&outcome), expected, "seed {seed}");
        }
    }
}

#[test]
fn blocks_stop_for_late_sums_only_at_the_end_of_their_lead() {
    let case = Model::plain([60, 90], 1200).case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let mut job = logged(&case, &[1.0; 3], 50);
    job.plan.windows.lag = 512;
    let (outcome, stalls) = withholding(&case, &job, (2, 0), &volumes(&job), None);
    assert_eq!(bits(&outcome.unwrap()), expected);
    let within = |steps: fn(&Progress) -> u64| {
        Vec::from_iter(stalls.iter().map(steps).filter(|step| (1..1200).contains(step)))
    };
    let stalls = [within(|it| it.forward_steps), within(|it| it.reversed_steps)];
    for (steps, least) in stalls.iter().zip([480, 240]) {
        let gaps = steps.iter().zip([&0].into_iter().chain(steps)).map(|(to, from)| to - from);
        assert!(gaps.min() >= Some(least), "{stalls:?}");
    }
}

#[test]
fn the_first_failed_check_is_reported_however_late_its_sum() {
    for (seed, failing) in (0..).zip([[7, 8], [140, 139], [299, 300]]) {
        let case = Model { failing, ..Model::plain([40, 50], 300) }.case();
        let (expected, case) = (case.failure(&Local::default()), case.compiled());
        assert_eq!(expected.step, failing.into_iter().min());
        for (late, lag) in [(0, 64), (1, 200), (2, 1024)] {
            let mut job = logged(&case, &[1.0, 2.0, 1.0], 20);
            job.plan.windows.lag = lag;
            let shelf = Some(Shelf::for_blocks(&job)).filter(|_| late == 1);
            let failed = withholding(&case, &job, (late, seed), &volumes(&job), shelf.as_deref()).0;
            if let Some(shelf) = shelf {
                let saved = shelf.complete().into_iter().map(|at| job.plan.progress_at(at));
                assert!(saved.map(|it| it.forward_steps).max().unwrap() <= expected.step.unwrap());
            }
            assert!(matches!(&failed, Err(Error::Model(it)) if *it == expected), "{failed:?}");
        }
    }
}

#[test]
fn so_it_is_if_one_block_later_meets_a_bad_record() {
    const SHAPE: [usize; 2] = [60, 20];
    let mut forcing = vec![1.0; 300 * 1200];
    forcing[200 * 1200 - 1] = 0.5;
    let arrays: [(&str, &[usize], &[f64]); 2] =
        [("start", &SHAPE, &forcing[..1200]), ("forcing", &[300, 60, 20], &forcing)];
    for (failing, expected) in [(100, 100), (140, 140), (170, 170), (201, 199)] {
        let mut case = Case::traced(trace_for_blocks, 3, &arrays, |comm| {
            let grid = Grid::new(comm, SHAPE, GridOptions::default());
            let end = time_loop(300, grid.read(&input("start")), |t, n| {
                check(comm.sum(t).lt(select(n.lt(failing), 1e9, 0.0)), "too much heat");
                grid.at(grid.exchange(&[t])[0], 1, 0) + grid.read_record(&input("forcing"), n)
            });
            add_misfit(end * end);
        })
        .compiled();
        case.options.goal = Goal::Forward;
        for (late, lag) in [(0, 64), (1, 64), (2, 512)] {
            let mut job = prepare_on(&case.program, &case.options, &machines(&[1.0; 3])).unwrap();
            job.plan.inputs.get_mut("forcing").unwrap().dtype = DType::Int;
            job.plan.windows.lag = lag;
            let failed = withholding(&case, &job, (late, 0), &volumes(&job), None).0;
            assert!(
                matches!(&failed, Err(Error::Model(it)) if it.step == Some(expected)),
                "{failing}: {failed:?}"
            );
        }
    }
}

/// The checkpoints of the reverse pass.
fn reversed(shelf: &Shelf) -> Vec<Boundary> {
    shelf.complete().into_iter().filter(|at| at.is_reverse()).collect()
}

#[test]
fn reversed_steps_go_on_while_a_checkpoint_waits_for_its_sums() {
    let case = Model { adds_up: true, ..Model::plain([30, 40], 400) }.case();
    let (expected, case) = (case.outcome().unwrap(), case.compiled());
    assert!(expected.kinks > 300, "{}", expected.kinks);
    let job = logged(&case, &[1.0; 3], 40);
    let shelf = Shelf::for_blocks(&job);
    let (outcome, stalls) = withholding(&case, &job, (1, 0), &volumes(&job), Some(&shelf));
    assert_eq!(bits(&outcome.unwrap()), bits(&expected));
    let stalls = Vec::from_iter(stalls.iter().map(|it| it.reversed_steps).filter(|&n| n > 0));
    assert!(stalls.len() < 20 && reversed(&shelf).len() > 2, "{stalls:?}");
    for from in reversed(&shelf) {
        assert_eq!(bits(&case.in_turns(&job, Some((&shelf, from))).0), bits(&expected), "{from:?}");
    }
}

#[test]
fn so_does_the_first_pass_and_its_checkpoints_have_every_earlier_record() {
    let case = Model { period: 3, ..Model::plain([30, 40], 1000) }.case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let mut job = logged(&case, &[1.0; 3], 40);
    job.plan.windows.lag = 256;
    let shelf = Shelf::for_blocks(&job);
    let (outcome, stalls) = withholding(&case, &job, (1, 0), &volumes(&job), Some(&shelf));
    assert_eq!(bits(&outcome.unwrap()), expected);
    let stalls = Vec::from_iter(stalls.iter().map(|it| it.forward_steps));
    assert!(stalls.iter().filter(|step| (1..990).contains(*step)).count() <= 5, "{stalls:?}");
    let saved = Vec::from_iter(shelf.complete().into_iter().filter(|at| !at.is_reverse()));
    assert!(saved.iter().filter(|at| at.step() > 200).count() > 1, "{saved:?}");
    for from in saved {
        assert_eq!(bits(&case.in_turns(&job, Some((&shelf, from))).0), expected, "{from:?}");
    }
}

#[test]
fn slow_steps_are_queued_only_a_few_batches_ahead() {
    let case = Model::plain([30, 40], 600).case().compiled();
    let job = logged(&case, &[1.0; 2], 100);
    let deepest = |ticks: usize| {
        let mut deepest = 0;
        let watch = |workers: &[Worker]| {
            (0..ticks).for_each(|_| workers.iter().for_each(Worker::tick));
            let queued = job.plan.progress_at(workers[0].checkpoints().last_boundary());
            let done = workers[0].progress().reversed_steps;
            deepest = deepest.max(queued.reversed_steps.saturating_sub(done));
        };
        case.run_in_turns(&job, &crate::payloads::on(&volumes(&job)), None, watch).unwrap();
        deepest
    };
    let [quick, slow] = [0, 10].map(deepest);
    assert!(quick > 40 && slow < 20, "{quick} and {slow}");
}

#[test]
fn a_block_proposes_a_boundary_ahead_and_never_one_that_it_has_passed() {
    let case = Model::plain([30, 40], 100).case().compiled();
    let (job, mut leads) = (logged(&case, &[1.0; 2], 20), Vec::new());
    let mut ticks = [1, 1, 1, 3].into_iter().cycle();
    let propose = |workers: &[Worker]| {
        (0..ticks.next().unwrap()).for_each(|_| workers[0].tick());
        let checkpoints = workers[0].checkpoints();
        let (next, proposed) = (checkpoints.next_boundary(), checkpoints.propose().unwrap());
        checkpoints.decide(None);
        assert!(proposed >= next, "{proposed:?} is before {next:?}");
        leads.push(proposed > next);
    };
    case.run_in_turns(&job, &crate::payloads::on(&volumes(&job)), None, propose).unwrap();
    assert!(leads.contains(&true));
}

#[test]
fn no_checkpoint_passes_a_drifting_repeat_however_late_its_witness() {
    let sound = Model::plain([30, 40], 400).case().compiled();
    let (job, expected) = (logged(&sound, &[1.0; 3], 40), bits(&sound.outcome().unwrap()));
    for repeats in [150, 200, 250] {
        let (mut case, shelf) = (Model::plain([30, 40], 400).case(), Shelf::for_blocks(&job));
        let drifting = Flaky((3 * (400 + repeats)).into(), |x| {
            x[0] = 1.000_001;
            Ok(())
        });
        case.inputs.get_mut("tide").unwrap().source = Arc::new(drifting);
        let result = withholding(&case, &job, (2, repeats), &volumes(&job), Some(&shelf)).0;
        let is_found = |why: &str| why.contains("not what the first pass made");
        assert!(matches!(&result, Err(Error::Machine(why)) if is_found(why)), "{result:?}");
        let last = reversed(&shelf).pop().unwrap();
        assert_eq!(bits(&sound.in_turns(&job, Some((&shelf, last))).0), expected, "{last:?}");
    }
}

#[test]
fn a_large_state_buys_a_long_lead() {
    let lag = |shape, blocks: usize| {
        let case = Model::plain(shape, 100).case().compiled();
        let job = prepare_on(&case.program, &case.options, &machines(&vec![1.0; blocks]));
        job.unwrap().plan.windows.lag
    };
    assert!(lag([1024, 1024], 2) >= 3 * lag([100, 100], 2));
}
