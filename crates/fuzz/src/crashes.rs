//! Runs a job through several epochs, each but the last of which ends in a crash.

use ebbtide_ir::Rank;
use ebbtide_runtime::*;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// One worker is often idle while another can move. On a busy machine a yield costs milliseconds, so
/// the thread yields only when all of them have had their chance.
const IDLE_TURNS: u32 = 32;

/// What survives a crash: the two parts of each rank's share of each checkpoint.
#[derive(Clone, Default)]
struct Durable(BTreeMap<Boundary, BTreeMap<Rank, [Vec<u8>; 2]>>);

impl CheckpointSource for Durable {
    fn read(
        &self,
        boundary: Boundary,
        rank: Rank,
        part: Part,
        piece: u32,
    ) -> std::io::Result<Vec<u8>> {
        let whole = &self.0[&boundary][&rank][usize::from(part == Part::Moving)];
        Ok(whole.chunks(999).nth(piece as usize).unwrap_or_default().to_vec())
    }
}

impl Durable {
    fn store(&mut self, checkpoint: &Checkpoint) {
        let mut parts = [Vec::new(), Vec::new()];
        for (part, bytes) in [Part::Fixed, Part::Moving].into_iter().zip(&mut parts) {
            checkpoint.write(part, bytes).expect("a vector has room");
        }
        self.0.entry(checkpoint.boundary).or_default().insert(checkpoint.rank, parts);
    }

    /// Forgets checkpoints that some rank did not finish, and some others as if they were damaged.
    fn recover(&mut self, ranks: usize, rng: &mut Rng) -> Option<Resume> {
        self.0.retain(|_, shares| shares.len() == ranks && rng.u8(..4) > 0);
        let from = self.0.keys().copied().rfind(|boundary| !boundary.is_repeat())?;
        let earlier = self.0.keys().copied().filter(|&boundary| boundary != from).collect();
        Some(Resume { writers: Default::default(), from, earlier, source: Arc::new(self.clone()) })
    }
}

/// `jobs` are plans for one program. Each epoch takes one of them and a placement at random.
/// Returns the outcome, and whether some epoch resumed in the reverse pass.
pub fn run(jobs: &[PlannedJob], inputs: &Inputs, seed: u64) -> Result<(Outcome, bool), Error> {
    let (mut rng, mut durable) = (Rng::with_seed(seed), Durable::default());
    let mut resumed_in_reverse = false;
    loop {
        let job = &jobs[rng.usize(..jobs.len())];
        let (workers, delays) = (rng.usize(1..=3), Some(rng.u64(..)));
        let local = Local { threads: Some(1), workers, delays, ..Local::default() };
        let workers = local.workers(job, inputs)?;
        if let Some(resume) = durable.recover(job.pieces.len(), &mut rng) {
            resumed_in_reverse |= resume.from.is_reverse();
            workers.iter().for_each(|worker| worker.resume(resume.clone()));
        }
        let sides: Vec<_> = workers.iter().map(Worker::checkpoints).collect();
        let crashes_at = (rng.u8(..4) > 0).then(|| rng.f64());

        let mut idle = 0;
        while !workers.iter().all(Worker::is_finished) {
            let worker = &workers[rng.usize(..workers.len())];
            idle = if worker.step(rng.u64(..)) { 0 } else { idle + 1 };
            if idle > IDLE_TURNS {
                std::thread::yield_now();
            }
            if crashes_at.is_some_and(|fraction| worker.progress().fraction > fraction) {
                break;
            }
            sides.iter().flat_map(|side| side.take(Duration::ZERO)).for_each(|c| durable.store(&c));
            if rng.u8(..4) == 0 {
                let proposals: Vec<_> = sides.iter().map(|side| side.propose()).collect();
                let latest = proposals.iter().max().filter(|_| !proposals.contains(&None));
                sides.iter().for_each(|side| side.decide(latest.copied().flatten()));
            }
        }
        if workers.iter().all(Worker::is_finished) {
            let shares = workers.into_iter().map(Worker::finish).collect::<Result<_, _>>()?;
            return Ok((merge(&job.plan, shares)?, resumed_in_reverse));
        }
    }
}
