//! Whole jobs, run in this process.

mod backlog;
mod block_shelves;
mod blocks;
mod bounds;
mod channels;
mod checkpoints;
mod classes;
mod divisions;
mod failures;
mod forecast;
mod gathers;
mod inner_loops;
mod inputs;
mod messages;
mod models;
mod non_finite;
mod parcels;
mod payloads;
mod record;
mod result_sizes;
mod results;
mod resumed_blocks;
mod schedules;
mod shelves;
mod slides;
mod sub_steps;
mod sums;
mod survivors;
mod windows;

use ebbtide_ir::Program;
use ebbtide_model::{Arrays, Comm, Dataset, trace};
use ebbtide_runtime::*;
use std::sync::Arc;

pub struct Case {
    program: Program,
    inputs: Inputs,
    options: Options,
}

impl Case {
    /// An interpreted job that differentiates for every input, and may repeat any number of steps.
    fn new(
        ranks: usize,
        arrays: &[(&str, &[usize], &[f64])],
        model: impl Fn(&Comm) + Sync,
    ) -> Self {
        Self::traced(trace, ranks, arrays, model)
    }

    fn traced<M>(
        trace: fn(usize, Arc<dyn Dataset>, M) -> Result<Program, ebbtide_model::Error>,
        ranks: usize,
        arrays: &[(&str, &[usize], &[f64])],
        model: M,
    ) -> Self
    where
        M: Fn(&Comm),
    {
        let dataset = arrays.iter().fold(Arrays::default(), |all, &(n, s, x)| all.with(n, s, x));
        let tensor =
            |shape: &[usize], x: &[f64]| Tensor { shape: shape.into(), elements: x.into() };
        let program = trace(ranks, Arc::new(dataset), model).unwrap();
        let options = Options {
            goal: Goal::Gradient { wrt: program.inputs.keys().cloned().collect() },
            machine_bytes: Some(1 << 32),
            free_disk_bytes: Some(0),
            max_recompute: f64::INFINITY,
            compiled: false,
            networked: true,
            ..Options::default()
        };
        let inputs = arrays.iter().map(|&(n, s, x)| (n.into(), tensor(s, x).into())).collect();
        Self { program, inputs, options }
    }

    fn compiled(self) -> Self {
        Self { options: Options { compiled: true, ..self.options }, ..self }
    }

    fn prepare(&self, rank_bytes: Option<u64>) -> Result<PlannedJob, Error> {
        prepare(&self.program, &Options { rank_bytes, ..self.options.clone() })
    }

    /// The job with the least budget that gives it this many snapshots, or all that it can use.
    fn with_snapshots(&self, snapshots: u64) -> PlannedJob {
        let mut job = self.prepare(None).unwrap();
        let (wanted, mut low) = (snapshots.min(job.plan.snapshots), 0);
        while low + 64 < job.plan.rank_bytes {
            let middle = low.midpoint(job.plan.rank_bytes);
            match self.prepare(Some(middle)) {
                Ok(smaller) if smaller.plan.snapshots >= wanted => job = smaller,
                _ => low = middle,
            }
        }
        job
    }

    fn run(&self, job: &PlannedJob, local: &Local) -> Result<Outcome, Error> {
        let cache = Some(env!("CARGO_TARGET_TMPDIR").into());
        Local { cache, threads: local.threads.or(Some(2)), ..local.clone() }.run(job, &self.inputs)
    }

    fn outcome(&self) -> Result<Outcome, Error> {
        self.run(&self.prepare(None)?, &Local::default())
    }

    fn failure(&self, local: &Local) -> ModelFailure {
        match self.run(&self.prepare(None).unwrap(), local) {
            Err(Error::Model(failure)) => failure,
            other => panic!("the model should have failed: {other:?}"),
        }
    }
}

/// Everything in an outcome that must not depend on how the job was run.
fn bits(outcome: &Outcome) -> (String, String, u64) {
    (outcome.checksum(), format!("{:?}", outcome.outputs), outcome.kinks)
}

fn assert_close(found: f64, expected: f64, tolerance: f64) {
    assert!((found - expected).abs() <= tolerance * expected.abs(), "{found} is not {expected}");
}
