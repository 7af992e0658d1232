//! Holds a job's answer against that of its reference, which is the same model on fewer ranks.

use crate::{ModelFailure, Outcome, Tensor};
use ebbtide_ir::{ExactSum, Rank, RankCount, Reference, outputs_text};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Sums in another order, and iterative solvers, differ by less than this between rank counts,
/// relative to the L2 norm.
pub const RANK_TOLERANCE: f64 = 1e-8;
/// What is left of numbers that cancel, relative to those numbers.
const ROUNDING: f64 = 1e-12;
/// What is left of a misfit whose terms cancel, if they are of ordinary size.
const RESIDUE: f64 = 1e-14;
/// A run's rounding may act as a change of its inputs by this part of them.
const INPUT_ROUNDING: f64 = 1e-10;
/// A misfit that a change of its inputs by this part could undo is a close fit, in any units.
const CLOSE_FIT: f64 = 1e-4;

/// The part of a plan that is the reference's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compared {
    pub ranks: u32,
    /// The phases that are the job's own. All later ones are the reference's.
    pub own_phases: usize,
    pub(crate) advice: Arc<str>,
    /// What a result says if the two agree.
    pub(crate) note: Arc<str>,
}

/// What a rank has of the reference's run, beside its gradients and outputs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub misfit: ExactSum,
    pub steps: u64,
    /// A typical magnitude in each input that has a gradient, and the greatest.
    pub input_sizes: BTreeMap<Arc<str>, [f64; 2]>,
    /// The first. It ends nothing, since a right model may lack the room to run on fewer ranks.
    pub failed_check: Option<ModelFailure>,
}

impl Tally {
    /// Typical is the lower quartile of a sample, so that huge cells, as for "never", excuse little.
    pub fn note_input(&mut self, name: &Arc<str>, elements: &[f64]) {
        let sample = elements.iter().step_by((elements.len() / 512) | 1).map(|x| x.abs());
        let mut sample = Vec::from_iter(sample.filter(|x| x.is_normal()));
        sample.sort_unstable_by(f64::total_cmp);
        let most = elements.iter().filter(|x| x.is_finite()).fold(0.0, |most, x| x.abs().max(most));
        self.note_sizes(name, [sample.get(sample.len() / 4).copied().unwrap_or(0.0), most]);
    }

    fn note_sizes(&mut self, name: &Arc<str>, [typical, most]: [f64; 2]) {
        let sizes = self.input_sizes.entry(name.clone()).or_default();
        *sizes = [sizes[0].max(typical), sizes[1].max(most)];
    }

    pub fn merge(&mut self, other: &Self) {
        self.misfit.merge(&other.misfit);
        self.steps = self.steps.max(other.steps);
        other.input_sizes.iter().for_each(|(name, &sizes)| self.note_sizes(name, sizes));
        self.failed_check = self.failed_check.take().or_else(|| other.failed_check.clone());
    }
}

/// The reference's answer, as it is merged.
pub(crate) struct Comparison {
    pub plan: Compared,
    pub tally: Tally,
    pub gradients: BTreeMap<Arc<str>, Tensor>,
    /// By input, the sum of the norms of the ranks' parts of the job's gradient, which may cancel.
    pub parts: BTreeMap<Arc<str>, f64>,
}

impl Comparison {
    /// Fails if the misfits or the gradients differ. It takes the reference's outputs out of the
    /// job's, and only names those that differ, since an output may be about the ranks themselves.
    pub fn conclude(&self, job: &mut Outcome, ranks: usize) -> Result<(), ModelFailure> {
        let outputs = std::mem::take(&mut job.outputs).into_iter();
        let theirs: BTreeMap<_, _>;
        (job.outputs, theirs) = outputs.partition(|(name, _)| Reference::original(name) == &**name);
        let differs = |name: &&Arc<str>| {
            !theirs.get(&Reference::alias(name)).is_some_and(|x| agree(&job.outputs[*name], x))
        };
        let others = Vec::from_iter(job.outputs.keys().filter(differs).cloned());
        let verdict = self.judge(job, ranks);
        if let (Err(_), Some(failure)) = (&verdict, &self.tally.failed_check) {
            job.rank_check = Some(format!("not compared, since a check failed: {failure}"));
            return Ok(());
        }
        job.rank_check = match verdict? {
            Some(why) => Some(format!("undecided: {why}")),
            None if others.is_empty() => None,
            None => Some(format!(
                "{}, which has other numbers for {}",
                self.plan.note,
                outputs_text(&others)
            )),
        };
        Ok(())
    }

    /// Fails if the answers differ. Near a perfect fit or a minimum they may be little but rounding,
    /// and then it gives the reason why it could not decide.
    fn judge(&self, job: &Outcome, ranks: usize) -> Result<Option<String>, ModelFailure> {
        let (ours, theirs) = (RankCount(ranks), RankCount(self.plan.ranks as usize));
        let mut undecided = None;
        let mut weigh = |what: &str, how: String, [gap, size, rounding]: [f64; 3]| {
            if gap <= RANK_TOLERANCE * size && gap.is_finite() {
                return Ok(());
            } else if gap <= rounding && gap.is_finite() {
                undecided =
                    Some(format!("{what} is so near zero that rounding may explain why {how}"));
                return Ok(());
            }
            let message =
                format!("{what} changes with the rank count: {how}. {}", self.plan.advice);
            Err(ModelFailure { message, rank: Rank(0), step: None, site: None })
        };

        let (found, wanted) = (job.misfit, self.tally.misfit.round());
        let misfit = found.abs().max(wanted.abs());
        let sizes = |name: &Arc<str>| self.tally.input_sizes.get(name).copied().unwrap_or_default();
        let [leverage, most_leverage] = [0, 1].map(|kind| {
            let both = job.gradients.iter().chain(&self.gradients);
            let each = both.map(|(name, x)| sizes(name)[kind] * norm(x.elements.iter().copied()));
            each.filter(|x| x.is_finite()).fold(0.0, f64::max)
        });
        // A misfit of squares is rounded as its residuals are, which are about its root. That takes
        // fields to be of ordinary size, so it excuses nothing that the gradient shows to be a poor fit.
        let may_fit = f64::from(most_leverage == 0.0 || misfit <= CLOSE_FIT * most_leverage);
        let rounding = INPUT_ROUNDING * leverage + may_fit * (RESIDUE + ROUNDING * misfit.sqrt());
        let how = format!("it is {found:?} on {ours} and {wanted:?} on {theirs}");
        weigh("the misfit", how, [(found - wanted).abs(), misfit, rounding])?;
        let noise = if found == wanted {
            0.0
        } else {
            INPUT_ROUNDING * leverage / misfit + may_fit * 10.0 * ROUNDING / misfit.sqrt()
        };

        for (name, wanted) in &self.gradients {
            let (found, wanted) = (&job.gradients[name].elements, &wanted.elements);
            let gap = norm(found.iter().zip(wanted).map(|(a, b)| a - b));
            let size = norm(found.iter().copied()).max(norm(wanted.iter().copied()));
            let parts = self.parts.get(name).copied().unwrap_or(0.0);
            let rounding = ROUNDING * (parts + misfit / sizes(name)[1].max(1.0)) + noise * size;
            let how =
                format!("it differs by {:.1e} of its norm between {ours} and {theirs}", gap / size);
            weigh(&format!("the gradient for `{name}`"), how, [gap, size, rounding])?;
        }
        Ok(undecided)
    }
}

fn agree(a: &Tensor, b: &Tensor) -> bool {
    let pairs = a.elements.iter().zip(&b.elements);
    let gaps = pairs.filter(|(a, b)| a != b && !(a.is_nan() && b.is_nan())).map(|(a, b)| a - b);
    let size = norm(a.elements.iter().copied().filter(|x| x.is_finite()));
    a.shape == b.shape && norm(gaps) <= RANK_TOLERANCE * size
}

/// The L2 norm, scaled so that no square overflows or vanishes.
pub(crate) fn norm(numbers: impl Iterator<Item = f64> + Clone) -> f64 {
    let most = numbers.clone().fold(f64::MIN_POSITIVE, |most, x| x.abs().max(most));
    most * numbers.map(|x| (x / most).powi(2)).sum::<f64>().sqrt()
}
