//! Chooses the divisions that a job is compared with if it lacks the time or the memory for the fewest
//! ranks.

use super::Retrace;
use crate::Error;
use crate::trace::Trace;
use crate::trace::coverage::Coverage;
use crate::trace::terms::{self, Findings, hash};
use ebbtide_ir::{MAX_RANKS, Op, RankProgram};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// With no larger array than this, more ranks would save the reference hardly any memory.
const TINY: usize = 256;

/// The model on more and more ranks. A count that shares no factor with the job's shares no cuts, but
/// the model may need one that does.
pub(super) fn other_cuts(
    job: &Trace,
    fewest: &Trace,
    looks_wrong: bool,
    retrace: &mut Retrace,
) -> Result<Vec<Trace>, Error> {
    let mut types = fewest.program.ranks.iter().flat_map(|rank| &rank.tables.types);
    if types.all(|ty| ty.elements() <= TINY) {
        return Ok(Vec::new());
    }
    let ranks = job.program.ranks.len();
    let is_factor = |&factor: &usize| ranks.is_multiple_of(factor);
    let is_coprime =
        |&count: &usize| !(2..=count).any(|x| is_factor(&x) && count.is_multiple_of(x));
    let fewer = [ranks / 16, ranks / 4, ranks - 1]
        .map(|about| (about, [(about..ranks).find(is_coprime), (2..=about).rfind(is_factor)]));
    // These fit wherever the job's own ranks do. A square makes tiles with little halo.
    let square = (2..).map(|x| x * x).filter(|&count| 8 * count > 9 * ranks).find(is_coprime);
    let more = [square, Some(2 * ranks)].map(|x| x.filter(|x| 2 * (x + ranks) <= MAX_RANKS));

    let (coverage, mut found) = (Coverage::of(fewest), Vec::<Trace>::new());
    let mut patterns = Patterns::of(fewest);
    patterns.keep_those_of(job);
    for (about, counts) in fewer.into_iter().chain([(ranks, more)]) {
        let last = found.last().unwrap_or(fewest).program.ranks.len();
        for count in counts.into_iter().flatten().filter(|&count| count > last && about > last) {
            if let Ok(mut other) = retrace(count)?
                && coverage.is_met_by(&other)
                && let Ok(Findings { edits, objection, .. }) =
                    terms::examine(&other, Some(fewest), None)
                && (looks_wrong || (objection.is_none() && patterns.are_met_by(&other)))
            {
                edits.apply(&mut other.program);
                found.push(other);
                break;
            }
        }
    }
    Ok(found)
}

/// By line and by place on it, a hash of the numbers that the ranks' plain arrays hold between them,
/// in any order. If the job has those of one rank and another count has not, as with colours that
/// need even shares, the model is wrong on that count.
struct Patterns(FxHashMap<(Arc<str>, usize), u64>);

impl Patterns {
    fn of(trace: &Trace) -> Self {
        let mut sums = FxHashMap::<_, u64>::default();
        for RankProgram { tables, main } in &trace.program.ranks {
            let mut places = FxHashMap::<_, usize>::default();
            main.visit(&mut |inst| match &inst.op {
                Op::Const(numbers)
                    if numbers.iter().any(|x| x.to_bits() != numbers[0].to_bits()) =>
                {
                    let place = places.entry(inst.site.line).or_default();
                    *place += 1;
                    let sum = sums.entry((tables.sites[inst.site.line as usize].clone(), *place));
                    let sum = sum.or_default();
                    *sum = numbers.iter().map(|x| hash(x.to_bits())).fold(*sum, u64::wrapping_add);
                }
                _ => {}
            });
        }
        Self(sums)
    }

    fn keep_those_of(&mut self, job: &Trace) {
        let Self(ours) = Self::of(job);
        self.0.retain(|key, sum| ours.get(key) == Some(sum));
    }

    fn are_met_by(&self, trace: &Trace) -> bool {
        let Self(theirs) = Self::of(trace);
        self.0.iter().all(|(key, sum)| theirs.get(key).is_none_or(|other| other == sum))
    }
}
