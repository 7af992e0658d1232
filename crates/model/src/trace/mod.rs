//! Tracing a model once for each rank, into a program.

mod agreement;
mod coverage;
mod custom;
mod floats;
mod forked;
mod gist;
mod land;
mod lift;
mod own;
mod proof;
mod recorder;
mod retrace;
mod sources;
mod standing;
mod terms;

pub(crate) use agreement::Calls;
pub use forked::Forks;
pub use gist::gist;
pub(crate) use own::UNCOMPARED;
pub use proof::Digest;
pub(crate) use proof::{Claim, How, Share, Subject};
pub(crate) use recorder::{
    Recorder, at_site_with, block, continue_block, emit, emit_all, emit_as, emit_effect,
    keeping_site, mark, with,
};
pub use recorder::{attempt, set_site};
pub use retrace::{Moment, same_each_time, tentatively};
pub(crate) use sources::{Source, Sources};
pub(crate) use terms::{Axis, Field, Hashes, Label, Made, Mark, Position, Role, hash};

use crate::error::{Error, fail};
use crate::input::Usage;
use crate::{Comm, Dataset};
use ebbtide_ir::{Blocks, Builder, Context, MAX_RANKS, Program};
use rayon::prelude::*;
use std::any::Any;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use terms::Marks;

type Shared = Arc<dyn Any + Send + Sync>;

/// What the traces of all ranks have in common.
pub(crate) struct SharedState {
    pub dataset: Arc<dyn Dataset>,
    usage: Mutex<Usage>,
    /// Costly results that every rank needs, such as a mesh's partition.
    memos: Mutex<HashMap<blake3::Hash, Arc<OnceLock<Shared>>>>,
    /// What ranks have told each other, by collective call and by rank within it.
    notices: Mutex<HashMap<(Context, usize), Shared>>,
    /// The lines of each loop's body that some rank has traced twice.
    retraced: Mutex<HashSet<BTreeSet<Arc<str>>>>,
}

impl SharedState {
    pub fn usage(&self) -> MutexGuard<'_, Usage> {
        lock(&self.usage)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A model's traces on one rank count.
struct Trace {
    program: Program,
    marks: Vec<Marks>,
    recorders: Vec<Recorder>,
}

impl Trace {
    /// Gives a `program` that has no ranks those of these recorders.
    fn of(mut program: Program, mut recorders: Vec<Recorder>) -> Result<Self, Error> {
        let mut marks = Vec::new();
        for recorder in &mut recorders {
            let rank = std::mem::take(&mut recorder.builder).finish();
            let rank = rank.map_err(|error| Error::Job(error.to_string()))?;
            recorder.zero_on_land = land::zero_on_land(&rank, recorder);
            program.ranks.push(rank);
            marks.push(std::mem::take(&mut recorder.marks));
        }
        Ok(Self { program, marks, recorders })
    }

    /// Undoes [`of`](Self::of).
    fn reopen(self) -> Vec<Recorder> {
        let Self { program, marks, mut recorders } = self;
        for ((recorder, rank), marks) in recorders.iter_mut().zip(program.ranks).zip(marks) {
            (recorder.builder, recorder.marks) = (Builder::resume(rank.tables), marks);
            rank.main.insts.into_iter().for_each(|inst| recorder.builder.append(inst));
        }
        recorders
    }
}

/// Traces `model` for every rank, on all cores. It is also traced on fewer ranks, whose answer the
/// job's is then proved to be, or is compared with as it runs.
pub fn trace(
    ranks: usize,
    dataset: Arc<dyn Dataset>,
    model: impl Fn(&Comm) + Sync,
) -> Result<Program, Error> {
    trace_for(Aim::PlainRanks, ranks, dataset, &model)
}

/// What a job is to run on.
#[derive(Clone, Copy)]
pub enum Aim {
    PlainRanks,
    /// Blocks, unless the model or this function names an obstacle.
    Blocks(fn(&Program) -> Option<String>),
    /// Blocks, however slow. The ranks keep their own programs, so that tests can run both.
    Both,
}

#[doc(hidden)]
pub fn trace_for_blocks(
    ranks: usize,
    dataset: Arc<dyn Dataset>,
    model: impl Fn(&Comm) + Sync,
) -> Result<Program, Error> {
    trace_for(Aim::Both, ranks, dataset, &model)
}

/// As [`trace`], which aims for plain ranks.
// Not generic, or it would be compiled again for every model, with all of `rayon` that it uses.
pub fn trace_for(
    aim: Aim,
    ranks: usize,
    dataset: Arc<dyn Dataset>,
    model: &(dyn Fn(&Comm) + Sync),
) -> Result<Program, Error> {
    trace_job(ranks, aim, dataset, None, &mut |job, pending, ranks| {
        let traces: Vec<_> =
            pending.par_iter().map(|&rank| trace_rank(job, rank, ranks, model)).collect();
        traces.into_iter().collect()
    })
}

/// Traces `model` for every rank in turn, on this thread or in its `forks`.
pub fn trace_serially(
    ranks: usize,
    aim: Aim,
    dataset: Arc<dyn Dataset>,
    forks: Option<&dyn Forks>,
    mut model: impl FnMut(&Comm),
) -> Result<Program, Error> {
    trace_job(ranks, aim, dataset, forks, &mut |job, pending, ranks| {
        pending.iter().map(|&rank| trace_rank(job, rank, ranks, &mut model)).collect()
    })
}

fn trace_rank(
    job: &Arc<SharedState>,
    rank: usize,
    ranks: usize,
    model: impl FnOnce(&Comm),
) -> Result<Recorder, Error> {
    match Recorder::record(job.clone(), [rank, ranks], || model(&Comm::world(rank, ranks))) {
        (_, Err(error @ Error::Interrupted(_))) => Err(error),
        (recorder, Err(error)) if !recorder.stalled => Err(error),
        (recorder, _) => Ok(recorder),
    }
}

/// Traces the given ranks of a job with so many.
type Round<'a> = dyn FnMut(&Arc<SharedState>, &[usize], usize) -> Result<Vec<Recorder>, Error> + 'a;

fn trace_job(
    ranks: usize,
    aim: Aim,
    dataset: Arc<dyn Dataset>,
    forks: Option<&dyn Forks>,
    round: &mut Round,
) -> Result<Program, Error> {
    if !(1..=MAX_RANKS).contains(&ranks) {
        return Err(Error::Job(format!("a job has 1 to {MAX_RANKS} ranks, not {ranks}")));
    }
    let (usage, memos, notices, retraced) = Default::default();
    let job = Arc::new(SharedState { dataset, usage, memos, notices, retraced });
    trace_with_reference(&job, ranks, aim, forks, round).map_err(|error| match error {
        Error::Interrupted(cause) => Error::Foreign(cause),
        error => error,
    })
}

/// Blocks run none of the ranks' own instructions.
fn only_whole(program: Program, ranks: usize) -> Program {
    Program { ranks: vec![Default::default(); ranks], ..program }
}

fn trace_with_reference(
    job: &Arc<SharedState>,
    ranks: usize,
    aim: Aim,
    forks: Option<&dyn Forks>,
    round: &mut Round,
) -> Result<Program, Error> {
    let mut trace = match forked::trace(job, ranks, aim, round, forks)? {
        Ok(program) => return Ok(only_whole(program, ranks)),
        Err(first) => trace_in_rounds(job, ranks, first, round)?,
    };
    let hashes = standing::establish(&mut trace, aim, &mut |ranks| retrace(job, ranks, round))?;
    let Trace { mut program, recorders, .. } = trace;
    if let (Aim::Blocks(_), Blocks::Whole(_)) = (aim, &program.blocks) {
        return Ok(only_whole(program, ranks));
    }
    crate::grid::group_steps(&mut program.ranks, recorders, &hashes)?;
    Ok(program)
}

/// As [`standing::Retrace`].
fn retrace(
    job: &Arc<SharedState>,
    ranks: usize,
    round: &mut Round,
) -> Result<Result<Trace, String>, Error> {
    lock(&job.notices).clear();
    match catch_unwind(AssertUnwindSafe(|| trace_in_rounds(job, ranks, Vec::new(), round))) {
        Ok(Err(error @ Error::Interrupted(_))) => Err(error),
        Ok(outcome) => Ok(outcome.map_err(|error| error.to_string())),
        Err(_) => Ok(Err("it panicked".into())),
    }
}

/// A rank that asks for a notice that has not been given yet is traced again in the next round. The
/// `first` ranks have had their first round.
fn trace_in_rounds(
    job: &Arc<SharedState>,
    ranks: usize,
    mut first: Vec<Recorder>,
    round: &mut Round,
) -> Result<Trace, Error> {
    let (mut traces, mut stalled) = (Vec::new(), Vec::<Recorder>::new());
    let (mut pending, mut notices) = (Vec::from_iter(first.len()..ranks), 0);
    while !pending.is_empty() {
        let finished: Vec<_>;
        (stalled, finished) =
            first.drain(..).chain(round(job, &pending, ranks)?).partition(|trace| trace.stalled);
        traces.extend(finished);
        pending = stalled.iter().map(|trace| trace.rank).collect();
        if std::mem::replace(&mut notices, lock(&job.notices).len()) == notices {
            break;
        }
    }
    let stuck = stalled.first().map(|trace| (trace.rank, trace.site()));
    traces.extend(stalled);
    traces.sort_by_key(|trace| trace.rank);
    agreement::check(&traces)?;
    if let Some((rank, site)) = stuck {
        return Err(Error::Job(format!("{site}: rank {rank} waits for a call that no rank makes")));
    }
    let trace = Trace::of(job.usage().describe(), traces)?;
    trace.program.ranks.par_iter().try_for_each(crate::adjoint_fields::check_names)?;
    Ok(trace)
}

/// Computes a value once for the whole job. `key` must cover all that it depends on.
#[track_caller]
pub(crate) fn memo<T: Any + Send + Sync>(key: blake3::Hash, make: impl FnOnce() -> T) -> Arc<T> {
    let cell = with(|recorder| lock(&recorder.job.memos).entry(key).or_default().clone());
    cell.get_or_init(|| Arc::new(make())).clone().downcast().expect("a key names one type")
}

/// Tells the other ranks of a collective call something that they need in order to be traced.
pub(crate) fn announce(call: Context, rank: usize, notice: impl Any + Send + Sync) {
    with(|recorder| lock(&recorder.job.notices).insert((call, rank), Arc::new(notice)));
}

/// What `ranks` have announced. If one has not yet, this trace ends, to be started again later.
pub(crate) fn notices<T: Any + Clone>(call: Context, ranks: std::ops::Range<usize>) -> Vec<T> {
    let found: Option<_> = with(|recorder| {
        let notices = lock(&recorder.job.notices);
        ranks.map(|rank| notices.get(&(call, rank))?.downcast_ref().cloned()).collect()
    });
    found.unwrap_or_else(|| {
        with(|recorder| recorder.stalled = true);
        fail!(Malformed, "this rank will be traced again once the others have reached this call")
    })
}
