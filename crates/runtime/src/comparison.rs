//! Holds a job's answer against that of its reference, which is the same model on other ranks.

use crate::{ModelFailure, Outline};
use ebbtide_ir::{
    Aliases, ClassedProgram, ExactSum, OutputStanding, Rank, RankCheck, RankCount, RankTolerance,
    Run, Standing, TOO_LARGE,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What is left of numbers that cancel, relative to those numbers.
const ROUNDING: f64 = 1e-12;
/// What is left of the ranks' parts of a gradient where they cancel, relative to those parts.
const PART_ROUNDING: f64 = 1e-10;
const IF_RIGHT: &str = "A right model differs too if it makes the rounding of a sum grow, fits so well that \
    only such rounding is left, or takes a tied extreme in stages or by hand. Use `comm.sum`, `grid.max` or one \
    `allreduce(x.max(), MAX)` there, or state how far the two may be apart with `rank_tolerance`";

/// The part of a plan that is the reference's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compared {
    pub ranks: u32,
    /// The plan has more if the later runs have ranks of their own.
    pub job_ranks: u32,
    /// The runs that follow the job's own, each with its first phase.
    pub runs: Vec<(Run, usize)>,
    pub(crate) aliases: Aliases,
    pub(crate) excused_checks: BTreeSet<Arc<str>>,
    tolerance: RankTolerance,
    advice: Arc<str>,
    /// What a result says if the two agree, and if only the serial run's misfit does.
    agreed: RankCheck,
    only_serial_agreed: RankCheck,
}

impl Compared {
    pub(crate) fn of(program: &ClassedProgram) -> Option<Self> {
        let reference = program.reference.as_ref()?;
        let only_serial = format!(
            "not compared with one rank, {TOO_LARGE}. Only its misfit was, since the model has \
             another on {}, the count that fits",
            RankCount(reference.ranks.len())
        );
        Some(Self {
            ranks: reference.ranks.len() as u32,
            job_ranks: program.ranks.len() as u32,
            runs: program.later_runs(),
            aliases: Aliases::of(program),
            excused_checks: reference.excused_checks.clone(),
            tolerance: reference.tolerance,
            advice: reference.advice.clone(),
            agreed: program.rank_check(),
            only_serial_agreed: reference.but_for_own(Standing::Short.saying(only_serial)),
        })
    }
}

/// What a rank has for the comparison, beside its gradients and outputs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By later run.
    pub misfits: [ExactSum; Run::COUNT],
    /// Of all the later runs.
    pub steps: u64,
    /// The sum of the magnitudes of the misfits' terms, which may cancel.
    pub terms: f64,
    /// The greatest magnitude in each input that has a gradient.
    input_sizes: BTreeMap<Arc<str>, f64>,
    /// The first. It ends nothing, since a right model may lack the room to run on fewer ranks.
    pub failed_check: Option<ModelFailure>,
    /// Whether one failed in the serial run, which then shows nothing.
    pub is_serial_void: bool,
}

impl Tally {
    /// Takes some cells of an input that has a gradient.
    pub fn note_input(&mut self, input: &str, cells: &[f64]) {
        let most = cells.iter().filter(|x| x.is_finite()).fold(0.0, |most, x| x.abs().max(most));
        self.note_size(input, most);
    }

    fn note_size(&mut self, input: &str, most: f64) {
        let size = self.input_sizes.entry(input.into()).or_default();
        *size = size.max(most);
    }

    pub fn merge(&mut self, other: &Self) {
        self.misfits.iter_mut().zip(&other.misfits).for_each(|(sum, more)| sum.merge(more));
        self.steps = self.steps.max(other.steps);
        self.terms += other.terms;
        other.input_sizes.iter().for_each(|(name, &most)| self.note_size(name, most));
        self.is_serial_void |= other.is_serial_void;
        self.failed_check = self.failed_check.take().or_else(|| other.failed_check.clone());
    }
}

/// The later runs' answers, as they are merged.
pub(crate) struct Comparison {
    pub plan: Compared,
    pub tally: Tally,
    /// By input, the norms of the two gradients' difference, of the job's, and of theirs.
    gradients: BTreeMap<Arc<str>, [f64; 3]>,
    /// By output, the first two of those.
    outputs: BTreeMap<Arc<str>, [f64; 2]>,
    /// By input, the sum of the norms of the ranks' parts of the job's gradient, which may cancel.
    pub parts: BTreeMap<Arc<str>, f64>,
}

/// How near two answers are that agree.
#[derive(Clone, Copy, PartialEq)]
enum Agreement {
    WithinTolerance,
    /// Nothing else is left of them, since their terms cancel.
    WithinRounding,
}

impl Comparison {
    pub fn new(plan: Compared, tally: Tally) -> Self {
        let (gradients, outputs, parts) = Default::default();
        Self { plan, tally, gradients, outputs, parts }
    }

    /// Takes the same cells of the job's gradient, of the reference's, and of any for own terms.
    pub fn note_gradient(
        &mut self,
        name: &Arc<str>,
        found: &[f64],
        reference: &[f64],
        own: &[f64],
    ) {
        let wanted = reference.iter().enumerate().map(|(i, x)| x + own.get(i).unwrap_or(&0.0));
        let gap = norm(found.iter().zip(wanted.clone()).map(|(a, b)| a - b));
        let more = [gap, norm(found.iter().copied()), norm(wanted)];
        extend(self.gradients.entry(name.clone()).or_default(), more);
    }

    pub fn note_output(&mut self, name: &Arc<str>, found: &[f64], reference: &[f64]) {
        let pairs = found.iter().zip(reference);
        let gaps = pairs.filter(|(a, b)| a != b && !(a.is_nan() && b.is_nan())).map(|(a, b)| a - b);
        let size = norm(found.iter().copied().filter(|x| x.is_finite()));
        extend(self.outputs.entry(name.clone()).or_default(), [norm(gaps), size]);
    }

    /// Fails if the misfits or the gradients differ. It takes the reference's outputs out of the
    /// job's, and only names those that differ, since an output may be about the ranks themselves.
    pub fn conclude(&self, job: &mut Outline) -> Result<(), ModelFailure> {
        let Compared { aliases, tolerance, agreed, only_serial_agreed, .. } = &self.plan;
        let outputs = std::mem::take(&mut job.outputs).into_iter();
        let theirs: BTreeMap<_, _>;
        (job.outputs, theirs) = outputs.partition(|(name, _)| aliases.run(name).is_none());
        let differs = |name: &&Arc<str>| {
            let other = theirs.get(&Run::Reference.alias(name));
            let [gap, size] = self.outputs.get(*name).copied().unwrap_or_default();
            !(other == Some(&job.outputs[*name]) && gap <= tolerance.misfit * size)
        };
        let check = match (self.judge(job), &self.tally.failed_check) {
            (Ok(agreement), _) => {
                let others = Vec::from_iter(job.outputs.keys().filter(differs).cloned());
                let mut check = agreed.clone().except(&others, OutputStanding::Differing);
                if self.has_serial() {
                    check.remark("Only its misfit was compared with one rank");
                }
                if agreement == Agreement::WithinRounding {
                    check.remark("The answer is so near zero that the two agree only to rounding");
                }
                check
            }
            (Err(_), Some(failure)) => {
                Standing::Short.saying(format!("not compared, since a check failed: {failure}"))
            }
            (Err(_), None) if self.is_reference_wrong(job.misfit) => only_serial_agreed.clone(),
            (Err(difference), None) => return Err(difference),
        };
        job.rank_check = (check != *agreed).then_some(check);
        Ok(())
    }

    /// Whether one rank has the job's misfit and not the reference's, as with a model that needs
    /// equal shares.
    fn is_reference_wrong(&self, misfit: f64) -> bool {
        let [reference, own, serial] = self.tally.misfits.each_ref().map(ExactSum::round);
        let is_serial = |x: f64| (x - (serial + own)).abs() <= self.plan.tolerance.misfit * x.abs();
        self.has_serial() && is_serial(misfit) && !is_serial(reference + own)
    }

    fn has_serial(&self) -> bool {
        self.plan.runs.iter().any(|&(run, _)| run == Run::Serial) && !self.tally.is_serial_void
    }

    /// Fails if the answers differ by more than the tolerance, and by more than their rounding.
    fn judge(&self, job: &Outline) -> Result<Agreement, ModelFailure> {
        let Compared { tolerance, advice, job_ranks, ranks, .. } = &self.plan;
        let [ours, theirs] = [job_ranks, ranks].map(|&x| RankCount(x as usize));
        let mut agreement = Agreement::WithinTolerance;
        let mut weigh = |what: &str, how: String, [gap, size, tolerance, rounding]: [f64; 4]| {
            if !(gap.is_finite() && gap <= rounding.max(tolerance * size)) {
                let message = format!(
                    "{what} changes with the rank count: {how}, and the tolerance is \
                     {tolerance:e}. {advice}. {IF_RIGHT}"
                );
                return Err(ModelFailure { message, rank: Rank(0), step: None, site: None });
            }
            if gap > tolerance * size {
                agreement = Agreement::WithinRounding;
            }
            Ok(())
        };

        let [reference, own, serial] = self.tally.misfits.each_ref().map(ExactSum::round);
        let (found, wanted) = (job.misfit, reference + own);
        let misfit = found.abs().max(wanted.abs());
        // A close fit gets no allowance. A tiny change of the inputs undoes a chaotic misfit too, and
        // only their units could tell the two apart.
        let rounding = ROUNDING * self.tally.terms;
        let of_serial = self.has_serial().then_some((serial + own, &RankCount(1)));
        for (wanted, theirs) in [(wanted, &theirs)].into_iter().chain(of_serial) {
            let gap = (found - wanted).abs();
            let how = format!(
                "it is {found:?} on {ours} and {wanted:?} on {theirs}, a relative difference of {:.1e}",
                gap / misfit
            );
            weigh("the misfit", how, [gap, misfit, tolerance.misfit, rounding])?;
        }

        for (name, &[gap, found, wanted]) in &self.gradients {
            let size = found.max(wanted);
            let [parts, most] = [&self.parts, &self.tally.input_sizes]
                .map(|by_input| by_input.get(name).copied().unwrap_or(0.0));
            // At a fit the parts cancel, and each has the rounding of its residuals.
            let of_parts = PART_ROUNDING * parts;
            let rounding = of_parts + ROUNDING * misfit / most.max(1.0);
            let how =
                format!("it differs by {:.1e} of its norm between {ours} and {theirs}", gap / size);
            let what = format!("the gradient for `{name}`");
            weigh(&what, how, [gap, size, tolerance.gradient, rounding])?;
        }
        Ok(agreement)
    }
}

fn extend<const N: usize>(norms: &mut [f64; N], more: [f64; N]) {
    norms.iter_mut().zip(more).for_each(|(norm, more)| *norm = norm.hypot(more));
}

/// The L2 norm, scaled so that no square overflows or vanishes.
pub(crate) fn norm(numbers: impl Iterator<Item = f64> + Clone) -> f64 {
    let most = numbers.clone().fold(f64::MIN_POSITIVE, |most, x| x.abs().max(most));
    most * numbers.map(|x| (x / most).powi(2)).sum::<f64>().sqrt()
}
