//! Leaves out a job's comparison if its budget has no room for it.
//!
//! That makes another program, before the job has an id. So no saved result, checkpoint or logbook
//! of a job that was not compared can stand in for one that is to be.

use bytes::Bytes;
use ebbtide_ir::{ClassedProgram, RANK_CHECK};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_runtime::{CompiledJob, Error, Options};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::LazyLock;

/// The allocator keeps memory for each thread that has worked, and a client may live for long.
static FEW_THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(4).build().expect("threads can be started")
});

/// It names no size, so that all such budgets give one program, and so one job.
pub const NO_ROOM_TO_COMPARE: &str =
    "not compared, since `memory` is too small for a second run on fewer ranks";

/// The program to run in place of this one, if any. Machines have no say, so that a job has the same
/// id on any cluster. One that looks wrong keeps its comparison, and is refused with the size for it.
pub fn fitted(program: &ClassedProgram, options: &Options) -> Option<ClassedProgram> {
    if options.rank_bytes.is_none() || ebbtide_model::looks_wrong(program.reference.as_ref()?) {
        return None;
    }
    let job =
        FEW_THREADS.install(|| CompiledJob::new(program, &options.goal, options.compiled)).ok()?;
    let ample = Some(u64::MAX);
    let anywhere = Options { machine_bytes: ample, free_disk_bytes: ample, ..options.clone() };
    matches!(job.summary.plan(&anywhere), Err(Error::Refused(_))).then(|| {
        let mut program = program.uncompared();
        program.notes.insert(RANK_CHECK.into(), NO_ROOM_TO_COMPARE.into());
        program
    })
}

/// The same for a program as it is stored. What is wrong with one is told when it is compiled.
pub fn fit(program: &[u8], options: &Options) -> Option<Bytes> {
    let program: ClassedProgram = PROGRAM.decode(program).ok()?;
    Some(PROGRAM.encode(&fitted(&program, options)?).into())
}
