//! Finds the fewest ranks that do the whole model.

use super::{FEW, Retrace};
use crate::Error;
use crate::trace::coverage::Coverage;
use crate::trace::{Trace, own, partitions};

#[derive(Default)]
pub(super) struct Search {
    pub fewest: Option<Trace>,
    /// The first trace that has terms, but is only a part of the model.
    pub part: Option<Trace>,
    /// How the model first failed.
    pub obstacle: Option<String>,
}

pub(super) fn search(job: &Trace, retrace: &mut Retrace) -> Result<Search, Error> {
    let coverage = std::cell::LazyCell::new(|| Coverage::of(job));
    let mut found = Search::default();
    for count in 1..job.program.ranks.len().min(FEW + 1) {
        let trace = match retrace(count)? {
            Ok(trace) if own::lines_of_terms(&trace).iter().all(Vec::is_empty) => continue,
            Ok(trace) => trace,
            Err(why) => {
                found.obstacle.get_or_insert(why);
                continue;
            }
        };
        if !partitions::lacks_a_share(&trace.program, &job.program) && coverage.is_met_by(&trace) {
            found.fewest = Some(trace);
            break;
        }
        found.part.get_or_insert(trace);
    }
    Ok(found)
}
