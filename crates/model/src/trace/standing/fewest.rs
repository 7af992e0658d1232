//! Finds the fewest ranks on which the model can be traced.
//!
//! Those are the reference, whatever they read or add, since a mistake may change just that. Only a
//! model with terms of each rank's own has said that it may be an ensemble, and only a partition file
//! that it is for more ranks.

use super::Retrace;
use crate::Error;
use crate::trace::coverage::{Coverage, partition_beyond};
use crate::trace::{Trace, own};
use ebbtide_ir::Op;
use std::cell::LazyCell;

/// The most ranks that are tried for a model that can be traced on fewer, but is not whole there.
const FEW: usize = 4;
/// Above this, only the divisors of the job's count are tried, since a model may fail on its last rank.
const SEVERAL: usize = 32;

#[derive(Default)]
pub(super) struct Search {
    pub fewest: Option<Trace>,
    /// Whether those, or else all that were tried, lack some members of an ensemble.
    pub lacks_members: bool,
    /// How the model first failed.
    pub obstacle: Option<String>,
    /// Whether it could be traced on any, though it may not have been whole there.
    pub was_traced: bool,
}

pub(super) fn search(job: &Trace, retrace: &mut Retrace) -> Result<Search, Error> {
    let (ranks, has_own) = (job.program.ranks.len(), own::has_own_terms(job));
    let [of_own, of_others] =
        [true, false].map(|are_own| LazyCell::new(move || Coverage::of_terms(job, are_own)));
    let of_all = LazyCell::new(|| Coverage::of_all(job));
    let mut found = Search::default();
    for count in (1..ranks).filter(|&count| count <= SEVERAL || ranks.is_multiple_of(count)) {
        if found.was_traced && count > FEW {
            break;
        }
        let traced = retrace(count)?;
        found.was_traced |= traced.is_ok();
        match traced {
            Ok(trace)
                if let Some(table) = partition_beyond(job, count)
                    && !of_all.is_outgrown_by(&Coverage::of_all(&trace))
                    && !of_all.is_met_by(&trace) =>
            {
                found.obstacle.get_or_insert(format!("`{table}` deals cells out to more ranks"));
            }
            Ok(trace) => {
                // A member's team may shrink. Other ranks that grow are no members, but shares.
                let are_shares = || {
                    job.recorders.iter().flat_map(|rank| &rank.teams).all(|team| team.1 == ranks)
                        && of_own.is_outgrown_by(&Coverage::of_terms(&trace, true))
                };
                found.lacks_members = match found.lacks_members {
                    true => !of_all.is_met_by(&trace),
                    false => has_own && !of_own.is_met_by(&trace) && !are_shares(),
                };
                if !found.lacks_members || has_other_terms(job) && of_others.is_met_by(&trace) {
                    found.fewest = Some(trace);
                    break;
                }
            }
            Err(why) => _ = found.obstacle.get_or_insert(why),
        }
    }
    Ok(found)
}

fn has_other_terms(trace: &Trace) -> bool {
    let mut has = false;
    for (rank, marks) in trace.program.ranks.iter().zip(&trace.marks) {
        rank.main.visit(&mut |inst| has |= inst.op == Op::AddMisfit && !own::is_own(inst, marks));
    }
    has
}
