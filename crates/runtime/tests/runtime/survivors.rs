//! Blocks that resume go on with what they have on disk, and a lost block's partner has its snapshots.

use crate::checkpoints::Shelf;
use crate::divisions::machines;
use crate::sums::{Letter, Model, wired};
use crate::*;
use ebbtide_comm::testing::{Dice, MemoryVolume};
use ebbtide_runtime::Error;
use ebbtide_schedule::DiskLevel;

/// A job's blocks and their disks, from epoch to epoch.
struct Site<'a> {
    case: &'a Case,
    job: PlannedJob,
    store: Arc<Shelf>,
    /// By block, its log and its snapshots.
    disks: Vec<[Arc<MemoryVolume>; 2]>,
    dice: Dice,
    /// Whether the blocks' speeds swing, so that their cuts slide.
    swings: bool,
    /// Checkpoints are tended once in so many turns.
    rarity: u64,
    /// By block, the repeats of the last epoch that needed no network.
    offline_steps: Vec<u64>,
}

impl<'a> Site<'a> {
    fn new(case: &'a Case, blocks: usize, [snapshots, period]: [u64; 2], seed: u64) -> Self {
        let machines = Machines { may_drift: true, ..machines(&vec![1.0; blocks]) };
        let mut job = prepare_on(&case.program, &case.options, &machines).unwrap();
        assert_eq!(job.pieces.len(), blocks);
        let schedule = &mut job.plan.phases[1].schedule;
        (schedule.snapshots, schedule.stored) = (snapshots, snapshots);
        schedule.disk = DiskLevel { states: (schedule.steps - 1) / period - 1, period };
        schedule.halves = period > snapshots;
        (job.plan.disk_snapshots, job.plan.recomputed_steps) =
            (schedule.disk.states, schedule.repeats());
        job.plan.keeps_payloads = true;
        let (store, disks) = (Shelf::for_blocks(&job), (0..blocks).map(|_| Default::default()));
        let (dice, offline_steps) = (Dice::new(seed, 3), Vec::new());
        Self {
            case,
            job,
            store,
            disks: disks.collect(),
            dice,
            swings: false,
            rarity: 40,
            offline_steps,
        }
    }

    fn lose(&mut self, block: usize) {
        self.disks[block] = Default::default();
    }

    /// Resumes from the last checkpoint, with no anchors. It is cut off once a checkpoint has come so
    /// many steps into both passes, and the blocks have gone on for so many turns.
    fn epoch(&mut self, (steps, mut turns): (u64, u64)) -> Result<Option<Outcome>, Error> {
        let Self { case, job, store, disks, dice, swings, rarity, .. } = self;
        let volumes = [0, 1].map(|nth| Vec::from_iter(disks.iter().map(|it| it[nth].clone())));
        let from = store.complete().pop();
        store.retain(from.as_slice());
        let (mut workers, post) = wired(case, job, &volumes.concat(), from.map(|at| (&*store, at)));
        let receivers = Vec::from_iter(workers.iter().map(Worker::receiver));
        let handles = Vec::from_iter(workers.iter().map(Worker::checkpoints));
        let (mut shares, count) = (Vec::new(), workers.len());
        let done = |at: Progress| at.forward_steps + at.reversed_steps;
        while !workers.is_empty() {
            if store.complete().last().is_some_and(|&at| done(job.plan.progress_at(at)) >= steps) {
                let Some(left) = turns.checked_sub(1) else { return Ok(None) };
                turns = left;
            } else if dice.below(*rarity) == 0 {
                store.tend(&handles);
            }
            for (block, worker) in workers.iter().enumerate().filter(|_| *swings) {
                let is_slow = done(worker.progress()) as usize / 70 % count == block;
                worker.set_cell_time(if is_slow { 9e-4 } else { 1e-4 });
            }
            workers.iter().for_each(|worker| _ = worker.step(0));
            let mut letters = post.lock().unwrap();
            let count = dice.below(letters.len() as u64 + 1) as usize;
            for Letter { from, to, frame } in letters.drain(..count) {
                receivers[to.0 as usize].receive(from, &frame);
            }
            for worker in workers.extract_if(.., |worker| worker.is_finished()) {
                shares.push(worker.finish()?);
            }
        }
        self.offline_steps = shares.iter().map(|share| share.statistics.offline_steps).collect();
        merge(&job.plan, shares).map(Some)
    }

    fn finish(&mut self) -> Outcome {
        self.epoch((u64::MAX, 0)).unwrap().expect("nothing cuts it off")
    }
}

#[test]
fn a_loss_repeats_only_the_stretches_that_were_in_memory() {
    let case = Model::plain([60, 90], 960).case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    // Blocks 1 and 3 are each other's partners.
    for (at, lost) in [(600, &[1][..]), (1100, &[]), (1100, &[0]), (1100, &[2, 3])] {
        let mut site = Site::new(&case, 4, [15, 24], at);
        assert!(site.epoch((at, 200)).unwrap().is_none());
        lost.iter().for_each(|&block| site.lose(block));
        let outcome = site.finish();
        assert_eq!(bits(&outcome), expected);
        let more = outcome.statistics.recomputed_steps - site.job.plan.recomputed_steps;
        assert!(more <= 3 * 24, "{more} more repeats after {at} steps and the loss of {lost:?}");
        let offline = site.offline_steps.iter().filter(|&&steps| steps > 600).count();
        assert_eq!(offline, 4 - lost.len(), "{:?}", site.offline_steps);
    }
}

#[test]
fn halos_that_fill_their_room_leave_some_for_the_copies() {
    let case = Model::plain([60, 90], 960).case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let mut site = Site::new(&case, 2, [51, 96], 0);
    (site.job.plan.disk_bytes, site.rarity) = (Some(2 << 20), 400);
    site.epoch((1000, 0)).unwrap();
    let taken = |disks: &[Arc<MemoryVolume>; 2]| {
        disks.iter().map(|it| it.bytes().len() as u64).sum::<u64>()
    };
    assert!(site.disks.iter().map(taken).sum::<u64>() <= 2 << 20);
    site.lose(1);
    let outcome = site.finish();
    assert_eq!(bits(&outcome), expected);
    let more = outcome.statistics.recomputed_steps - site.job.plan.recomputed_steps;
    assert!(more <= 3 * 96, "{more} more repeats");
    assert!((1..700).contains(&outcome.statistics.offline_steps), "{:?}", outcome.statistics);
}

#[test]
fn any_losses_at_any_moments_give_the_interpreters_bits() {
    let seeds = std::env::var("SEEDS").map_or(6, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let dice = &mut Dice::new(seed, 4);
        let model = Model::random(dice);
        let case = model.case();
        let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
        let (blocks, snapshots) = (2 + dice.below(4) as usize, 8 + dice.below(12));
        let period = [1 + dice.below(snapshots), 2 * snapshots - 6][usize::from(!model.feeds)];
        let mut site = Site::new(&case, blocks, [snapshots, period], seed);
        site.swings = dice.below(3) > 0;
        let mut at = 0;
        let outcome = loop {
            // Some epochs end before they have a checkpoint of their own.
            at += dice.below(3) * dice.below(model.steps / 3);
            match site.epoch((at, dice.below(120))).unwrap() {
                Some(outcome) => break outcome,
                None => {
                    (0..dice.below(3)).for_each(|_| site.lose(dice.below(blocks as u64) as usize))
                }
            }
        };
        assert_eq!(bits(&outcome), expected, "seed {seed}");
    }
}

#[test]
fn old_swapped_and_damaged_disks_change_no_bit() {
    let case = Model::plain([40, 50], 240).case();
    let (expected, case) = (bits(&case.outcome().unwrap()), case.compiled());
    let copy = |volume: &Arc<MemoryVolume>| {
        let copy = MemoryVolume::default();
        copy.bytes().clone_from(&volume.bytes());
        Arc::new(copy)
    };
    for seed in 0..8 {
        let mut site = Site::new(&case, 3, [12, 12], seed);
        site.swings = true;
        site.epoch((100, 300)).unwrap();
        let old = site.disks[1].each_ref().map(copy);
        site.lose(2);
        site.epoch((260, 0)).unwrap();
        match seed % 4 {
            0 => site.disks[1] = old,
            1 => site.disks[1][1] = old[1].clone(),
            2 => site.disks.swap(0, 1),
            _ => {
                let mut bytes = site.disks[1][seed as usize / 4].bytes();
                bytes.iter_mut().skip(20_006).step_by(4000).for_each(|byte| *byte ^= 8);
            }
        }
        let outcome = site.epoch((u64::MAX, 0)).unwrap_or_else(|error| {
            assert!(seed % 2 == 1 && matches!(error, Error::Machine(_)), "seed {seed}: {error}");
            site.lose(1);
            Some(site.finish())
        });
        assert_eq!(bits(&outcome.unwrap()), expected, "seed {seed}");
    }
}
