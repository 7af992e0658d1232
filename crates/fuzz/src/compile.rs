//! Compiles several programs' kernels in one call of `rustc`, with the source and flags of a job.

use crate::care::settled;
use crate::check::{plain_options, plan};
use ebbtide_kernels::{Isa, Library, Source};
use ebbtide_runtime::{Options, PlannedJob};
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;

pub struct Compiled {
    pub job: PlannedJob,
    pub library: Arc<Library>,
    pub isa: Isa,
}

/// Seeds take the vector widths in rotation, as far as this processor has them. They do so in threes,
/// since every third program has meetings.
fn isa(seed: u64) -> Isa {
    [Isa::Sse2, Isa::Avx2, Isa::Avx512][(seed / 3 % 3) as usize].min(Isa::best())
}

/// Groups of at most `most` seeds that share a vector width.
pub fn batches(seeds: Range<u64>, most: usize) -> Vec<Vec<u64>> {
    let mut seeds: Vec<u64> = seeds.collect();
    let mut batches = Vec::new();
    for run in seeds.chunks_mut(9 * most) {
        run.sort_by_key(|&seed| isa(seed));
        let alike = run.chunk_by(|&a, &b| isa(a) == isa(b));
        batches.extend(alike.flat_map(|seeds| seeds.chunks(most)).map(Vec::from));
    }
    batches
}

/// Takes one of the [`batches`].
pub fn compile(seeds: &[u64]) -> Result<Vec<Compiled>, Box<dyn Error>> {
    let options = Options { compiled: true, ..plain_options() };
    let jobs = seeds.iter().map(|&seed| plan(&settled(seed, None)?.0, &options));
    let jobs: Vec<PlannedJob> = jobs.collect::<Result<_, _>>()?;
    let sources: Vec<&Source> = jobs.iter().map(|job| &job.source).collect();
    let (isa, folder) = (isa(seeds[0]), tempfile::tempdir()?);
    let binaries = Source::build_together(&sources, isa, folder.path())?;
    let load = |(job, binary): (PlannedJob, ebbtide_kernels::Binary)| {
        Ok(Compiled { job, library: binary.load(folder.path())?.into(), isa })
    };
    jobs.into_iter().zip(binaries).map(load).collect()
}
