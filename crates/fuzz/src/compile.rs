//! Compiles several programs' kernels in one call of `rustc`, with the source and flags of a job.

use crate::check::plain_options;
use crate::generate;
use ebbtide_kernels::{Isa, Library, Source};
use ebbtide_runtime::{Options, PlannedJob, prepare};
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;

pub struct Compiled {
    pub job: PlannedJob,
    pub library: Arc<Library>,
    pub isa: Isa,
}

/// Seeds take the vector widths in rotation, as far as this processor has them.
fn isa(seed: u64) -> Isa {
    [Isa::Sse2, Isa::Avx2, Isa::Avx512][(seed % 3) as usize].min(Isa::best())
}

/// Groups of at most `most` seeds that share a vector width.
pub fn batches(seeds: Range<u64>, most: usize) -> Vec<Vec<u64>> {
    let seeds: Vec<u64> = seeds.collect();
    let thirds = |run: &[u64]| [0, 1, 2].map(|n| run.iter().skip(n).step_by(3).copied().collect());
    seeds.chunks(3 * most).flat_map(thirds).filter(|batch: &Vec<_>| !batch.is_empty()).collect()
}

/// Takes one of the [`batches`].
pub fn compile(seeds: &[u64]) -> Result<Vec<Compiled>, Box<dyn Error>> {
    let options = Options { compiled: true, ..plain_options() };
    let jobs = seeds.iter().map(|&seed| prepare(&generate(seed).program, &options));
    let jobs: Vec<PlannedJob> = jobs.collect::<Result<_, _>>()?;
    let sources: Vec<&Source> = jobs.iter().map(|job| &job.source).collect();
    let (isa, folder) = (isa(seeds[0]), tempfile::tempdir()?);
    let binaries = Source::build_together(&sources, isa, folder.path())?;
    let load = |(job, binary): (PlannedJob, ebbtide_kernels::Binary)| {
        Ok(Compiled { job, library: binary.load(folder.path())?.into(), isa })
    };
    jobs.into_iter().zip(binaries).map(load).collect()
}
