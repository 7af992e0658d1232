//! Holds a job's answer against that of its reference, which is the same model on fewer ranks.

use crate::{ModelFailure, Outline};
use ebbtide_ir::{
    Agreement, Aliases, ClassedProgram, ExactSum, Gap, Rank, RankCheck, RankCount, RankTolerance,
    Run, ShapeText, Standing,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A rank's part of a gradient is itself a sum, whose terms no run shows. They are taken to be so many
/// times as large as it.
const TERMS_OF_A_PART: f64 = 100.0;
const IF_OWN: &str = "If the output is meant to change, as one rank's own diagnostic does, give `record` \
    the word `own=True`, or in Rust call `own_output`";
const IF_RIGHT: &str = "A right model differs too if it makes the rounding of a sum grow, fits so well that \
    only such rounding is left, or takes a tied extreme in stages or by hand. Use `comm.sum`, `grid.max` or one \
    `allreduce(x.max(), MAX)` there, or state how far the two may be apart with `rank_tolerance`";

/// The part of a plan that is the reference's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compared {
    pub ranks: u32,
    job_ranks: u32,
    /// The runs that follow the job's own, each with its first phase.
    pub runs: Vec<(Run, usize)>,
    pub(crate) aliases: Aliases,
    pub(crate) excused_checks: BTreeSet<Arc<str>>,
    tolerance: RankTolerance,
    advice: Arc<str>,
    is_forward: bool,
    /// What a result says if the two agree.
    agreed: RankCheck,
}

impl Compared {
    pub(crate) fn of(program: &ClassedProgram) -> Option<Self> {
        let reference = program.reference.as_ref()?;
        Some(Self {
            ranks: reference.ranks.len() as u32,
            job_ranks: program.ranks.len() as u32,
            runs: program.later_runs(),
            aliases: Aliases::of(program),
            excused_checks: reference.excused_checks.clone(),
            tolerance: reference.tolerance,
            advice: reference.advice.clone(),
            agreed: program.rank_check(),
            is_forward: reference.is_forward,
        })
    }

    /// The later runs' arrays against which one of the job's is held.
    pub(crate) fn counterparts(&self, name: &str, is_gradient: bool) -> Vec<Arc<str>> {
        match is_gradient {
            true if self.is_forward => Vec::new(),
            true => self.runs.iter().map(|(run, _)| run.alias(name)).collect(),
            false if self.agreed.is_own(name) => Vec::new(),
            false => [name, &Aliases::of_magnitudes(name)].map(|x| Run::Reference.alias(x)).into(),
        }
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
    /// The first. It ends nothing, since a right model may lack the room to run on fewer ranks.
    pub failed_check: Option<ModelFailure>,
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        self.misfits.iter_mut().zip(&other.misfits).for_each(|(sum, more)| sum.merge(more));
        self.steps = self.steps.max(other.steps);
        self.terms += other.terms;
        self.failed_check = self.failed_check.take().or_else(|| other.failed_check.clone());
    }
}

/// The later runs' answers, as they are merged.
pub(crate) struct Comparison {
    pub plan: Compared,
    pub tally: Tally,
    /// By input, the norms of the two gradients' difference, of the job's, and of theirs.
    gradients: BTreeMap<Arc<str>, [f64; 3]>,
    /// The same by output, without the differences that are only rounding.
    outputs: BTreeMap<Arc<str>, [f64; 3]>,
    /// By input, the sum of the norms of the ranks' parts of the job's gradient, which may cancel.
    pub parts: BTreeMap<Arc<str>, f64>,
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

    /// Takes the same cells of the job's output, of the reference's, and of its terms' magnitudes.
    pub fn note_output(&mut self, name: &Arc<str>, found: &[f64], wanted: &[f64], terms: &[f64]) {
        let width = |((&a, &b), &terms): ((&f64, &f64), &f64)| {
            let gap = Gap { width: (a - b).abs(), size: 0.0, terms };
            let is_same = a == b || a.is_nan() && b.is_nan() || gap.judge(0.0) != Agreement::None;
            if is_same { 0.0 } else { gap.width }
        };
        let size = |all: &[f64]| norm(all.iter().copied().filter(|x| x.is_finite()));
        assert_eq!([wanted.len(), terms.len()], [found.len(); 2]);
        let width = norm(found.iter().zip(wanted).zip(terms).map(width));
        extend(self.outputs.entry(name.clone()).or_default(), [width, size(found), size(wanted)]);
    }

    /// Fails if the answers differ. It takes the reference's outputs out of the job's.
    pub fn conclude(&self, job: &mut Outline) -> Result<(), ModelFailure> {
        let Compared { aliases, agreed, .. } = &self.plan;
        let verdict = self.judge(job);
        job.outputs.retain(|name, _| aliases.run(name).is_none());
        job.rank_check = match (verdict, &self.tally.failed_check) {
            (Ok(Agreement::WithinTolerance), _) => None,
            (Ok(_), _) => {
                let mut check = agreed.clone();
                check.remark("The answer is so near zero that the two agree only to rounding");
                Some(check)
            }
            (Err(_), Some(failure)) => Some(
                Standing::Short.saying(format!("not compared, since a check failed: {failure}")),
            ),
            (Err(difference), None) => {
                let message = format!("{difference}. {}. {IF_RIGHT}", self.plan.advice);
                return Err(ModelFailure { message, rank: Rank(0), step: None, site: None });
            }
        };
        Ok(())
    }

    /// How well the answers agree, or the first that does not.
    fn judge(&self, job: &Outline) -> Result<Agreement, String> {
        let Compared { tolerance, job_ranks, ranks, aliases, agreed, .. } = &self.plan;
        let [ours, theirs] = [job_ranks, ranks].map(|&x| RankCount(x as usize));
        let mut worst = Agreement::WithinTolerance;
        let mut weigh = |what: &str, how: String, gap: Gap, tolerance: f64| {
            worst = worst.max(gap.judge(tolerance));
            match worst {
                Agreement::None => Err(format!(
                    "{what} changes with the rank count: {how}, and the tolerance is {tolerance:e}"
                )),
                _ => Ok(()),
            }
        };
        let apart = |gap: Gap| {
            format!("it differs by {:.1e} of its norm between {ours} and {theirs}", gap.relative())
        };

        let [reference, own] = self.tally.misfits.each_ref().map(ExactSum::round);
        let (found, wanted, terms) = (job.misfit, reference + own, self.tally.terms);
        let gap = Gap { width: (found - wanted).abs(), size: found.abs().max(wanted.abs()), terms };
        let how = format!(
            "it is {found:?} on {ours} and {wanted:?} on {theirs}, a relative difference of {:.1e}",
            gap.relative()
        );
        weigh("the misfit", how, gap, tolerance.misfit)?;

        for (name, &[width, found, wanted]) in &self.gradients {
            let terms = TERMS_OF_A_PART * self.parts.get(name).unwrap_or(&0.0);
            let gap = Gap { width, size: found.max(wanted), terms };
            weigh(&format!("the gradient for `{name}`"), apart(gap), gap, tolerance.gradient)?;
        }

        // Each of the reference's outputs has its magnitudes beside it.
        let is_recorded = |name: &&str| {
            let magnitudes = Run::Reference.alias(&Aliases::of_magnitudes(name));
            [*name, &magnitudes].iter().any(|name| job.outputs.contains_key(*name))
        };
        let names = BTreeSet::from_iter(job.outputs.keys().map(|name| aliases.original(name)));
        for name in names.into_iter().filter(is_recorded).filter(|name| !agreed.is_own(name)) {
            let what = format!("the output `{name}`");
            let shapes = [name, &Run::Reference.alias(name)].map(|name| job.outputs.get(name));
            let verdict = if shapes[0] == shapes[1] {
                let [width, found, wanted] = self.outputs.get(name).copied().unwrap_or_default();
                let gap = Gap { width, size: found.max(wanted), terms: 0.0 };
                weigh(&what, apart(gap), gap, tolerance.misfit)
            } else {
                let [found, wanted] = shapes.map(|shape| match shape {
                    Some(shape) => format!("has shape {}", ShapeText(shape)),
                    None => "is missing".into(),
                });
                Err(format!(
                    "{what} changes with the rank count: it {found} on {ours} and {wanted} on {theirs}"
                ))
            };
            verdict.map_err(|difference| format!("{difference}. {IF_OWN}"))?;
        }
        Ok(worst)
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
