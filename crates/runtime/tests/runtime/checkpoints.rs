//! A job that resumes from any boundary, in any way, gives the bits of an unbroken run.

use crate::models::{heat, relay};
use crate::payloads::{on, volumes};
use crate::*;
use ebbtide_comm::testing::Dice;
use ebbtide_ir::Rank;
use ebbtide_model::*;
use ebbtide_runtime::Error;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Keeps only the first fixed part of each stage, as a store would.
pub struct Shelf {
    plan: Plan,
    /// By block, all the cells that it has written.
    areas: Mutex<Vec<Area>>,
    fixed: Mutex<HashMap<(usize, Rank), Vec<u8>>>,
    moving: Mutex<BTreeMap<Boundary, BTreeMap<Rank, Vec<u8>>>>,
}

impl Shelf {
    pub fn new(plan: &Plan) -> Arc<Self> {
        Self::with_areas(plan, Vec::new())
    }

    pub fn for_blocks(job: &PlannedJob) -> Arc<Self> {
        Self::with_areas(&job.plan, vec![Area::default(); job.pieces.len()])
    }

    fn with_areas(plan: &Plan, areas: Vec<Area>) -> Arc<Self> {
        let (fixed, moving) = Default::default();
        Arc::new(Self { plan: plan.clone(), areas: areas.into(), fixed, moving })
    }

    /// Stores what is ready, and asks for the next checkpoint if the last is done.
    pub fn tend(&self, workers: &[Arc<Checkpoints>]) {
        for checkpoint in workers.iter().flat_map(|w| std::iter::from_fn(|| w.take(Duration::ZERO)))
        {
            let [fixed, moving] = [Part::Fixed, Part::Moving].map(|part| {
                let mut bytes = Vec::new();
                checkpoint.write(part, &mut bytes).unwrap();
                bytes
            });
            let Checkpoint { rank, boundary, .. } = checkpoint;
            if let Some(area) = self.areas.lock().unwrap().get_mut(rank.0 as usize) {
                *area = area.join(&checkpoint.area());
            }
            self.fixed.lock().unwrap().entry((self.plan.stage(boundary), rank)).or_insert(fixed);
            self.moving.lock().unwrap().entry(boundary).or_default().insert(rank, moving);
        }
        let proposals: Vec<_> = workers.iter().map(|worker| worker.propose()).collect();
        let latest = proposals.into_iter().try_fold(Boundary(0), |a, b| Some(a.max(b?)));
        workers.iter().for_each(|worker| worker.decide(latest));
    }

    /// Those that an epoch can begin with.
    pub fn complete(&self) -> Vec<Boundary> {
        self.all().into_iter().filter(|boundary| !boundary.is_repeat()).collect()
    }

    /// Loses the other checkpoints.
    pub fn retain(&self, kept: &[Boundary]) {
        self.moving.lock().unwrap().retain(|boundary, _| kept.contains(boundary));
        let is_kept = |stage: usize| kept.iter().any(|&at| self.plan.stage(at) == stage);
        self.fixed.lock().unwrap().retain(|&(stage, _), _| is_kept(stage));
    }

    fn all(&self) -> Vec<Boundary> {
        let moving = self.moving.lock().unwrap();
        moving
            .iter()
            .filter(|(_, ranks)| ranks.len() == self.plan.pieces() as usize)
            .map(|(b, _)| *b)
            .collect()
    }

    pub fn resume(self: &Arc<Self>, from: Boundary) -> Resume {
        let earlier =
            self.complete().into_iter().filter(|b| *b < from && !b.is_reverse()).collect();
        Resume { from, earlier, writers: BTreeMap::new(), source: self.clone() }
    }

    pub fn resume_block(
        self: &Arc<Self>,
        from: Boundary,
        job: &PlannedJob,
        block: usize,
    ) -> Resume {
        let writers =
            writers_for(&self.areas.lock().unwrap(), Rank(block as u32), &job.area(block).unwrap());
        let writers = self.all().into_iter().map(|at| (at, writers.clone())).collect();
        Resume { writers, ..self.resume(from) }
    }
}

impl CheckpointSource for Shelf {
    fn read(&self, boundary: Boundary, rank: Rank, part: Part, piece: u32) -> io::Result<Vec<u8>> {
        let of = |whole: &[u8]| whole.chunks(333).nth(piece as usize).unwrap_or_default().to_vec();
        Ok(match part {
            Part::Fixed => of(&self.fixed.lock().unwrap()[&(self.plan.stage(boundary), rank)]),
            Part::Moving => of(&self.moving.lock().unwrap()[&boundary][&rank]),
        })
    }
}

impl Case {
    /// Runs on real threads, with checkpoints one after another.
    fn run_saving(
        &self,
        job: &PlannedJob,
        local: &Local,
        resume: Option<Resume>,
        shelf: &Shelf,
    ) -> Result<Outcome, Error> {
        let workers = Local { threads: Some(2), ..local.clone() }.workers(job, &self.inputs)?;
        let handles: Vec<_> = workers.iter().map(Worker::checkpoints).collect();
        resume.iter().for_each(|resume| workers.iter().for_each(|w| w.resume(resume.clone())));
        std::thread::scope(|scope| {
            let run = |worker: Worker| scope.spawn(|| worker.run(|_| ControlFlow::Continue(())));
            let threads: Vec<_> = workers.into_iter().map(run).collect();
            while !threads.iter().all(|thread| thread.is_finished()) {
                shelf.tend(&handles);
                std::thread::sleep(Duration::from_micros(100));
            }
            merge(
                &job.plan,
                threads.into_iter().map(|t| t.join().unwrap()).collect::<Result<_, _>>()?,
            )
        })
    }

    /// Runs in a seeded order, and starts checkpoints after this many moves.
    pub fn simulate(
        &self,
        job: &PlannedJob,
        wait: u64,
        resume: Option<Resume>,
        shelf: &Shelf,
    ) -> Result<Outcome, Error> {
        let cache = Some(env!("CARGO_TARGET_TMPDIR").into());
        let worker = Local { cache, ..Local::default() }.workers(job, &self.inputs)?.remove(0);
        resume.into_iter().for_each(|resume| worker.resume(resume));
        let mut dice = Dice::new(wait, 0);
        for moves in 0.. {
            if moves >= wait {
                shelf.tend(&[worker.checkpoints()]);
            }
            if !worker.step(dice.below(100)) {
                break;
            }
        }
        merge(&job.plan, vec![worker.finish()?])
    }
}

#[test]
fn initialisation_is_reversed_from_every_boundary() {
    let case = Case::new(1, &[("p", &[], &[2.0])], |_| {
        let p = input("p").read();
        add_misfit(time_loop(9, p * p, |u, _| u / (1.0 + u)));
    });
    let (job, expected) = (case.with_snapshots(3), case.outcome().unwrap());
    assert_close(expected.gradients["p"].elements[0], 4.0 / 1369.0, 1e-14);
    let shelf = Shelf::new(&job.plan);
    (0..60).for_each(|wait| _ = case.simulate(&job, wait, None, &shelf).unwrap());
    let boundaries = shelf.complete();
    let reversed = boundaries
        .iter()
        .filter(|b| b.is_reverse())
        .map(|&b| job.plan.progress_at(b).reversed_steps);
    assert!(reversed.eq([0].into_iter().chain(0..=9)));
    for from in boundaries {
        let resumed = case.simulate(&job, u64::MAX, Some(shelf.resume(from)), &shelf).unwrap();
        assert_eq!(bits(&resumed), bits(&expected));
    }
}

/// Or ranks that are behind would save a boundary which the others have passed.
#[test]
fn no_proposal_is_earlier_than_the_one_before() {
    let case = heat(1, [8, 8], 25);
    let job = case.with_snapshots(5);
    let shelf = Shelf::new(&job.plan);
    case.simulate(&job, 0, None, &shelf).unwrap();
    for from in shelf.complete() {
        let worker = Local::default().workers(&job, &case.inputs).unwrap().remove(0);
        let resume = shelf.resume(from);
        let earlier = resume.earlier.iter().copied().step_by(3).collect();
        worker.resume(Resume { earlier, ..resume });
        let mut last = None;
        while worker.step(0) {
            let proposal = worker.checkpoints().propose();
            worker.checkpoints().decide(None);
            assert!(std::mem::replace(&mut last, proposal) <= proposal, "from {from:?}");
        }
    }
}

#[test]
fn any_placement_and_budget_can_resume_and_save_again() {
    for case in [heat(4, [40, 30], 25), relay(4, 30)] {
        let jobs = [1, 2, 4, 9].map(|snapshots| case.with_snapshots(snapshots));
        let (shelf, expected) = (Shelf::new(&jobs[0].plan), bits(&case.outcome().unwrap()));
        assert_eq!(bits(&case.simulate(&jobs[2], 0, None, &shelf).unwrap()), expected);
        let mut dice = Dice::new(1, 0);
        for (turn, from) in shelf.complete().into_iter().enumerate() {
            let job = &jobs[dice.below(4) as usize];
            let local = Local { workers: 1 + turn % 3, ..Local::default() };
            let outcome = case.run_saving(job, &local, Some(shelf.resume(from)), &shelf).unwrap();
            assert_eq!(bits(&outcome), expected, "from {from:?}");
            assert!(outcome.statistics.peak_rank_bytes <= job.plan.rank_bytes);
        }
        // These were written by resumed runs, or are resumed with no older ones to help.
        let boundaries = shelf.complete();
        assert!(boundaries.iter().filter(|boundary| boundary.is_reverse()).count() >= 10);
        for &from in boundaries.iter().step_by(3) {
            let resume = Resume { earlier: Vec::new(), ..shelf.resume(from) };
            assert_eq!(
                bits(&case.simulate(&jobs[3], u64::MAX, Some(resume), &shelf).unwrap()),
                expected
            );
        }
    }
}

#[test]
fn kept_payloads_serve_later_epochs_and_a_spare_is_sent_what_it_lacks() {
    for case in [heat(6, [9, 8], 40), relay(5, 60)] {
        let (job, expected) = (case.keeping(4), bits(&case.outcome().unwrap()));
        let (shelf, kept) = (Shelf::new(&job.plan), volumes());
        let tend = |workers: &[Worker]| {
            if workers.len() == kept.len() {
                shelf.tend(&workers.iter().map(Worker::checkpoints).collect::<Vec<_>>());
            }
        };
        assert_eq!(bits(&case.run_in_turns(&job, &on(&kept), None, tend).unwrap()), expected);
        let mut offline = [0; 2];
        for (turn, from) in shelf.complete().into_iter().enumerate() {
            for has_spare in [false, true] {
                let copies = volumes();
                copies.iter().zip(&kept).for_each(|(copy, of)| *copy.bytes() = of.bytes().clone());
                if has_spare {
                    copies[turn % copies.len()].bytes().clear();
                }
                let resume = Resume { earlier: Vec::new(), ..shelf.resume(from) };
                let outcome = case.run_in_turns(&job, &on(&copies), Some(resume), |_| ()).unwrap();
                assert_eq!(bits(&outcome), expected, "from {from:?}");
                if from.is_reverse() {
                    offline[usize::from(has_spare)] += outcome.statistics.offline_steps;
                }
            }
        }
        assert!(offline[0] > 0 && offline[1] == 0, "{offline:?}");
    }
}

#[test]
fn a_resumed_job_writes_its_disk_level_again() {
    for case in [heat(6, [9, 8], 120), relay(5, 300)] {
        let (job, expected) = (case.shelving(3, 100), bits(&case.outcome().unwrap()));
        let (shelf, kept) = (Shelf::new(&job.plan), volumes());
        assert_eq!(bits(&case.simulate(&job, 0, None, &shelf).unwrap()), expected);
        assert_eq!(bits(&case.run_in_turns(&job, &on(&kept), None, |_| ()).unwrap()), expected);
        let boundaries = shelf.complete();
        for &from in boundaries.iter().step_by(boundaries.len() / 8) {
            let resume = Resume { earlier: Vec::new(), ..shelf.resume(from) };
            let outcome = case.run_in_turns(&job, &on(&kept), Some(resume), |_| ()).unwrap();
            assert_eq!(bits(&outcome), expected, "from {from:?}");
            let most = job.plan.recomputed_steps + 2 * job.plan.steps;
            assert!(outcome.statistics.recomputed_steps <= most);
        }
    }
}

#[test]
fn a_reversal_that_resumes_at_a_state_of_the_disk_level_does_not_look_for_it() {
    let case = relay(2, 200);
    let (job, expected) = (case.shelving(3, 100), bits(&case.outcome().unwrap()));
    let shelf = Shelf::new(&job.plan);
    case.simulate(&job, 0, None, &shelf).unwrap();
    let boundaries = Vec::from_iter(shelf.complete().into_iter().filter(|from| from.is_reverse()));
    assert!(boundaries.len() > 10);
    for from in boundaries {
        let resume = Resume { earlier: Vec::new(), ..shelf.resume(from) };
        let outcome = case.run_in_turns(&job, &on(&volumes()), Some(resume), |_| ()).unwrap();
        assert_eq!(bits(&outcome), expected, "from {from:?}");
    }
}

/// With kept payloads too, which let repeats do without the network. In an earlier loop than the
/// one that resumes, it is chance which boundaries the checkpoints fall on.
#[test]
fn a_resumed_reversal_saves_the_states_that_it_makes_again() {
    // A quarter of the way back `heat` is in its short loop, and halfway in its long one.
    let heat = || heat(6, [9, 8], 120);
    for (case, part, is_far) in [(heat(), 4, false), (heat(), 2, true), (relay(5, 200), 4, true)] {
        let expected = bits(&case.outcome().unwrap());
        for job in [case.with_snapshots(5), case.keeping(4), case.shelving(3, 100)] {
            let (shelf, kept) = (Shelf::new(&job.plan), volumes());
            let tend = |workers: &[Worker]| {
                if workers.len() == kept.len() {
                    shelf.tend(&workers.iter().map(Worker::checkpoints).collect::<Vec<_>>());
                }
            };
            case.run_in_turns(&job, &on(&kept), None, tend).unwrap();
            assert_eq!(shelf.all(), shelf.complete(), "an unbroken run has no need of them");
            let reversed = Vec::from_iter(shelf.all().into_iter().filter(|at| at.is_reverse()));
            let from = reversed[reversed.len() / part];
            let bare = Resume { earlier: Vec::new(), ..shelf.resume(from) };
            let bare = case.run_in_turns(&job, &on(&kept), Some(bare), tend).unwrap();
            let earlier = Vec::from_iter(shelf.all().into_iter().filter(|at| at.is_repeat()));
            let mut states = Vec::from_iter(earlier.iter().filter_map(|at| at.state()));
            let offsets = job.plan.phases.iter().map(|phase| phase.offset);
            let start = offsets.filter(|&offset| offset <= from.step()).max().unwrap();
            states.retain(|&state| state > start);
            states.extend([start, from.step()]);
            states.sort();
            let are_dense =
                states.windows(2).all(|two| two[1] - two[0] < (from.step() - start) / 2);
            assert!(!earlier.is_empty() && (are_dense || !is_far), "{states:?}");

            for volumes in [kept.clone(), volumes()] {
                let helped = Resume { earlier: earlier.clone(), ..shelf.resume(from) };
                let helped = case.run_in_turns(&job, &on(&volumes), Some(helped), |_| ()).unwrap();
                assert_eq!([bits(&bare), bits(&helped)], [expected.clone(), expected.clone()]);
                let [helped, bare] = [&helped, &bare].map(|run| run.statistics.recomputed_steps);
                assert!(helped + u64::from(is_far) <= bare, "{helped} and {bare}");
            }
        }
    }
}

#[test]
fn older_checkpoints_save_the_reverse_pass_its_recomputation() {
    let case = relay(2, 200);
    let job = case.with_snapshots(30);
    let shelf = Shelf::new(&job.plan);
    case.simulate(&job, 0, None, &shelf).unwrap();
    let from = shelf.complete().into_iter().find(|boundary| boundary.is_reverse()).unwrap();
    let repeats = |resume| {
        case.simulate(&job, u64::MAX, Some(resume), &shelf).unwrap().statistics.recomputed_steps
    };
    let (helped, bare) =
        (repeats(shelf.resume(from)), repeats(Resume { earlier: vec![], ..shelf.resume(from) }));
    assert!(helped < 200 && bare > 300, "{helped} and {bare}");
}

/// Each bound comes from the times that the test itself has taken, so load cannot fail it.
#[test]
fn the_rest_after_a_checkpoint_counts_the_saving_but_not_the_way_there() {
    const SLOW: Duration = Duration::from_millis(500);
    let case = relay(2, 20);
    let job = case.prepare(None).unwrap();
    let save = |way_there: Duration, saving: Duration| {
        let worker = Local::default().workers(&job, &case.inputs).unwrap().remove(0);
        let (checkpoints, asked) = (worker.checkpoints(), Instant::now());
        checkpoints.decide(checkpoints.propose());
        let held = asked.elapsed();
        std::thread::sleep(way_there);
        let started = Instant::now();
        while worker.step(0) {}
        let shares = [(); 2].map(|()| checkpoints.take(Duration::ZERO).unwrap());
        std::thread::sleep(saving);
        let ended = Instant::now();
        drop(shares);
        (checkpoints, ended, (50 * held).max(10 * started.elapsed()))
    };
    let (slow_to_save, ended, _) = save(Duration::ZERO, 4 * SLOW);
    let (slow_to_arrive, _, rest) = save(SLOW, Duration::ZERO);
    std::thread::sleep(rest.max(Duration::from_secs(2)));
    assert!(slow_to_arrive.is_due());
    assert!(!slow_to_save.is_due() || ended.elapsed() >= 40 * SLOW);
}

#[test]
fn no_checkpoint_is_complete_past_a_check_that_fails() {
    let case = Case::new(3, &[("x", &[], &[1.0])], |comm| {
        add_own_misfit(time_loop(100, input("x").read(), |x, _| {
            let total = comm.sum(x);
            if comm.rank() == 2 {
                check(total.lt(3.0 * 1000.0), "too much");
            }
            2.0 * x
        }));
    });
    let job = case.prepare(None).unwrap();
    let shelf = Shelf::new(&job.plan);
    for wait in 0..120 {
        let failed = case.simulate(&job, wait, None, &shelf);
        assert!(matches!(failed, Err(Error::Model(ModelFailure { step: Some(10), .. }))));
    }
    let last = job.plan.progress_at(shelf.complete().pop().unwrap()).forward_steps;
    assert!((8..=10).contains(&last), "{last}");
}

#[test]
fn a_checkpoint_of_another_program_or_cut_short_is_named() {
    let (case, other) = (relay(2, 20), relay(2, 21));
    let job = case.prepare(None).unwrap();
    let shelf = Shelf::new(&job.plan);
    case.simulate(&job, 9, None, &shelf).unwrap();
    let from = shelf.complete()[0];
    let is_named =
        |result| matches!(result, Err(Error::Checkpoint { boundary, .. }) if boundary == from);
    assert!(is_named(other.simulate(
        &other.prepare(None).unwrap(),
        u64::MAX,
        Some(shelf.resume(from)),
        &shelf
    )));
    shelf.moving.lock().unwrap().get_mut(&from).unwrap().get_mut(&Rank(1)).unwrap().pop();
    assert!(is_named(case.simulate(&job, u64::MAX, Some(shelf.resume(from)), &shelf)));
}

#[test]
fn a_reversal_saves_no_state_that_it_can_recompute() {
    let mut dice = Dice::new(1, 0);
    let noise = Vec::from_iter((0..4000).map(|_| dice.below(1 << 52) as f64 / 7e15));
    let case = Case::new(1, &[("p", &[4000], &noise)], |_| {
        add_misfit(time_loop(6, input("p").read(), |u, _| u / (1.0 + u)));
    });
    let job = case.with_snapshots(3);
    let shelf = Shelf::new(&job.plan);
    (0..40).for_each(|wait| _ = case.simulate(&job, wait, None, &shelf).unwrap());
    let moving = shelf.moving.lock().unwrap();
    let arrays_after = |reversed| {
        let is_it = |at: Boundary| job.plan.progress_at(at).reversed_steps == reversed;
        let (_, ranks) = moving.iter().find(|(at, _)| is_it(**at)).unwrap();
        ranks[&Rank(0)].len().div_ceil(8 * noise.len() + 2000)
    };
    assert_eq!([1, 2, 3, 4, 5].map(arrays_after), [1; 5]);
}
