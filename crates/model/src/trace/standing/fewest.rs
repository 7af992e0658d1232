//! Finds the fewest ranks that do the whole model.

use super::{FEW, Retrace};
use crate::Error;
use crate::trace::coverage::Coverage;
use crate::trace::{Trace, own, roles};

/// The most ranks on which a role's first rank is looked for.
const LATEST_ROLE: usize = 16;

#[derive(Default)]
pub(super) struct Search {
    pub fewest: Option<Trace>,
    /// The first trace that has terms, but seems to be only a part of the model.
    pub part: Option<Trace>,
    /// How the model first failed.
    pub obstacle: Option<String>,
}

pub(super) fn search(job: &Trace, retrace: &mut Retrace) -> Result<Search, Error> {
    let coverage = std::cell::LazyCell::new(|| Coverage::of(job));
    let (mut found, mut least) = (Search::default(), 1);
    for count in 1..job.program.ranks.len().min(FEW + 1) {
        if count < least {
            continue;
        }
        let trace = match retrace(count)? {
            Ok(trace) if own::lines_of_terms(&trace).iter().all(Vec::is_empty) => continue,
            Ok(trace) => trace,
            Err(why) => {
                found.obstacle.get_or_insert(why);
                continue;
            }
        };
        if !roles::lacks_a_share(&trace.program, &job.program)
            && (coverage.is_met_by(&trace) || needs_less_alone(&trace, job, &coverage, retrace)?)
        {
            let Some(needed) = ranks_for_another_role(&trace, job, retrace)? else {
                found.fewest = Some(trace);
                break;
            };
            least = needed;
        }
        found.part.get_or_insert(trace);
    }
    Ok(found)
}

/// Whether one rank leaves out only inputs that serve to divide the work, such as an ordering of
/// the cells. Once it has a partner, both read them, and share what it did alone.
fn needs_less_alone(
    fewer: &Trace,
    job: &Trace,
    coverage: &Coverage,
    retrace: &mut Retrace,
) -> Result<bool, Error> {
    if fewer.program.ranks.len() > 1 || roles::may_lack_a_role(fewer, job) {
        return Ok(false);
    }
    let is_shared = |two: &Trace| {
        let [ours, theirs] = [fewer, job].map(|x| own::lines_of_terms(x).concat());
        theirs.iter().all(|line| ours.contains(line))
            && coverage.is_met_but_for(fewer, &two.program.ranks)
            && coverage.is_met_by(two)
            && roles::does_more(&fewer.program.ranks[0], &two.program.ranks)
    };
    Ok(match job.program.ranks.len() {
        2 => is_shared(job),
        _ => retrace(2)?.is_ok_and(|two| is_shared(&two)),
    })
}

/// The count at which a role joins those of the `fewer` ranks, and takes no work off the others.
fn ranks_for_another_role(
    fewer: &Trace,
    job: &Trace,
    retrace: &mut Retrace,
) -> Result<Option<usize>, Error> {
    if !roles::may_lack_a_role(fewer, job) {
        return Ok(None);
    }
    let mut last = None;
    let judge = |last: &Option<Trace>, next: &Trace| {
        roles::lacks_a_role(last.as_ref().unwrap_or(fewer), next)
            .then_some(next.program.ranks.len())
    };
    for count in fewer.program.ranks.len() + 1..job.program.ranks.len().min(LATEST_ROLE + 1) {
        match retrace(count)? {
            Ok(next) if roles::may_lack_a_role(fewer, &next) => return Ok(judge(&last, &next)),
            Ok(next) => last = Some(next),
            Err(_) => {}
        }
    }
    Ok(judge(&last, job))
}
