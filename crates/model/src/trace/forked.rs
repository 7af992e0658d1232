//! Proves a job for blocks in copies of this process, each of which traces some of its ranks.
//!
//! Blocks run the trace of one rank, so all that is wanted of the others is what they add, record and
//! check. Every rank is traced. If anything is amiss, the job is traced as usual, which says what.

use super::proof::{Digest, Wanted};
use super::{Aim, Recorder, Round, SharedState, Trace, lift, lock, own, standing};
use crate::adjoint_fields::check_names;
use crate::{Error, Grid};
use ebbtide_ir::{Blocks, Program, Standing};
use std::ops::Range;
use std::sync::Arc;

/// With fewer, copies would take longer to make than they save.
const LEAST_RANKS: usize = 64;
/// These are traced here, and kept in case the copies prove nothing.
const FIRST_RANKS: usize = 2;

/// For bindings to a language that runs on one thread at a time. A copy has no other threads.
pub trait Forks {
    /// Returns in each copy with some of the ranks, and here with `None`.
    fn fork(&self, ranks: Range<usize>) -> Result<Option<Range<usize>>, Error>;
    /// Ends a copy.
    fn report(&self, digests: Option<Vec<Digest>>) -> !;
    /// What the copies have reported, in the order of their ranks, up to the first that has not.
    fn collect(&self) -> Result<Vec<Digest>, Error>;
}

/// The program for blocks, or else the traces of the ranks that need none again.
pub(super) fn trace(
    job: &Arc<SharedState>,
    ranks: usize,
    aim: Aim,
    round: &mut Round,
    forks: Option<&dyn Forks>,
) -> Result<Result<Program, Vec<Recorder>>, Error> {
    let (Aim::Blocks(review), Some(forks), LEAST_RANKS..) = (aim, forks, ranks) else {
        return Ok(Err(Vec::new()));
    };
    let first = round(job, &Vec::from_iter(0..FIRST_RANKS), ranks)?;
    if first.iter().any(|rank| rank.stalled || Grid::first_of(rank).is_none()) {
        return Ok(Err(first));
    }
    let (first, retraced) = (Trace::of(Program::default(), first)?, lock(&job.retraced).clone());
    if let Some(program) = prove(job, &first, review, round, forks)? {
        return Ok(Ok(program));
    }
    // The program must be the one that would have been traced without this attempt.
    *lock(&job.retraced) = retraced;
    Ok(Err(first.reopen()))
}

fn prove(
    job: &Arc<SharedState>,
    first: &Trace,
    review: fn(&Program) -> Option<String>,
    round: &mut Round,
    forks: &dyn Forks,
) -> Result<Option<Program>, Error> {
    let (ranks, leader) = (first.recorders[0].ranks, &first.recorders[0]);
    // A model that draws other numbers at each call must be called in the usual order.
    if !lock(&job.notices).is_empty() || !Wanted::may_be_met_by(first) {
        return Ok(None);
    }
    let serial = super::retrace(job, 1, round)?;
    lock(&job.notices).clear();
    let Ok(mut serial) = serial else { return Ok(None) };
    let [_, terms, _] = own::lines_of_terms(&serial);
    if terms.is_empty() || lift::has_solver(&serial) || standing::settle(&mut serial).is_err() {
        return Ok(None);
    }
    let Some(wanted) = Wanted::of(&serial, leader) else { return Ok(None) };
    let digest = |trace: &Trace| {
        let of_rank = |(nth, rank): (usize, &Recorder)| {
            let is_usual = !rank.stalled
                && rank.calls == leader.calls
                && lift::first_stray(trace, nth).is_none()
                && check_names(&trace.program.ranks[nth]).is_ok();
            wanted.digest(trace, nth).filter(|_| is_usual)
        };
        trace.recorders.iter().enumerate().map(of_rank).collect::<Option<Vec<_>>>()
    };
    let Some(mut digests) = digest(first) else { return Ok(None) };

    if let Some(own) = forks.fork(FIRST_RANKS..ranks)? {
        let shared = || (job.usage().extent(), lock(&job.memos).len(), lock(&job.notices).len());
        let before = shared();
        let of_rank = |rank| {
            digest(&Trace::of(Program::default(), round(job, &[rank], ranks).ok()?).ok()?)?.pop()
        };
        forks.report(own.map(of_rank).collect::<Option<_>>().filter(|_| shared() == before));
    }
    let mut program =
        Program { blocks: lift::lift(&serial, Ok(&serial)), ..job.usage().describe() };
    if !matches!(program.blocks, Blocks::Whole(_)) || review(&program).is_some() {
        return Ok(None);
    }
    digests.extend(forks.collect()?);
    Standing::Shown.saying(standing::PROVED).note_in(&mut program.notes);
    Ok((digests.len() == ranks && wanted.accepts(digests)).then_some(program))
}
