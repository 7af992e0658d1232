//! Holds a job's answer against that of its reference, which is the same model on other ranks.

use crate::{ModelFailure, Outcome, Tensor};
use ebbtide_ir::{ExactSum, Rank, RankCount, Reference, Run, outputs_text};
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
/// Two divisions may be so many times as far apart as the nudged run is from the reference. That is
/// one draw from the same errors, and may be a small one by chance.
const MARGIN: f64 = 256.0;
/// An element of a gradient that moves by less than this part of itself has no share in a tie.
const UNMOVED: f64 = 1e-14;

/// The part of a plan that is the reference's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compared {
    pub ranks: u32,
    /// The plan has more if the later runs have ranks of their own.
    pub job_ranks: u32,
    /// The runs that follow the job's own, each with its first phase.
    pub runs: Vec<(Run, usize)>,
    /// Whether an element of a gradient that the nudged run leaves alone must agree.
    pub(crate) marks_ties: bool,
    pub(crate) advice: Arc<str>,
    /// What a result says if the two agree.
    pub(crate) note: Arc<str>,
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
    /// The norm of each input times its gradient, cell by cell: how far it can move the misfit.
    leverage: f64,
    /// The greatest magnitude in each input that has a gradient.
    input_sizes: BTreeMap<Arc<str>, f64>,
    /// The first. It ends nothing, since a right model may lack the room to run on fewer ranks.
    pub failed_check: Option<ModelFailure>,
    /// Whether one failed in the serial run, which then shows nothing.
    pub is_serial_void: bool,
}

impl Tally {
    /// Takes some cells of an input, and a part of the gradient there.
    pub fn note_gradient(&mut self, input: &str, cells: &[f64], gradient: &[f64]) {
        let moves = cells.iter().zip(gradient).map(|(x, slope)| x * slope);
        self.leverage = self.leverage.hypot(norm(moves.filter(|x| x.is_finite())));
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
        self.leverage = self.leverage.hypot(other.leverage);
        other.input_sizes.iter().for_each(|(name, &most)| self.note_size(name, most));
        self.is_serial_void |= other.is_serial_void;
        self.failed_check = self.failed_check.take().or_else(|| other.failed_check.clone());
    }
}

/// The later runs' answers, as they are merged.
pub(crate) struct Comparison {
    pub plan: Compared,
    pub tally: Tally,
    /// By each run's alias.
    pub gradients: BTreeMap<Arc<str>, Tensor>,
    /// By input, the sum of the norms of the ranks' parts of the job's gradient, which may cancel.
    pub parts: BTreeMap<Arc<str>, f64>,
}

impl Comparison {
    /// Fails if the misfits or the gradients differ. It takes the reference's outputs out of the
    /// job's, and only names those that differ, since an output may be about the ranks themselves.
    pub fn conclude(&self, job: &mut Outcome) -> Result<(), ModelFailure> {
        let outputs = std::mem::take(&mut job.outputs).into_iter();
        let theirs: BTreeMap<_, _>;
        (job.outputs, theirs) = outputs.partition(|(name, _)| Reference::original(name) == &**name);
        let differs = |name: &&Arc<str>| {
            !theirs.get(&Run::Reference.alias(name)).is_some_and(|x| agree(&job.outputs[*name], x))
        };
        let others = Vec::from_iter(job.outputs.keys().filter(differs).cloned());
        let verdict = self.judge(job);
        if let (Err(_), Some(failure)) = (&verdict, &self.tally.failed_check) {
            job.rank_check = Some(format!("not compared, since a check failed: {failure}"));
            return Ok(());
        }
        if verdict.is_err() && self.is_reference_wrong(job.misfit) {
            let (note, ranks) = (&self.plan.note, RankCount(self.plan.ranks as usize));
            let note = note.split(", but with").next().unwrap_or_default();
            job.rank_check = Some(format!(
                "{note}. Only its misfit was, since the model has another on {ranks}, the count that fits"
            ));
            return Ok(());
        }
        let mut note = self.plan.note.to_string();
        if !others.is_empty() {
            note += &format!(", which has other numbers for {}", outputs_text(&others));
        }
        if self.has_serial() {
            note += ". Only its misfit was compared with one rank";
        }
        let undecided = verdict?.map(|why| format!("undecided: {why}"));
        job.rank_check = undecided.or((note != *self.plan.note).then_some(note));
        Ok(())
    }

    /// Whether one rank has the job's misfit and not the reference's, as with a model that needs
    /// equal shares.
    fn is_reference_wrong(&self, misfit: f64) -> bool {
        let [reference, own, _, serial] = self.tally.misfits.each_ref().map(ExactSum::round);
        let is_serial = |x: f64| (x - (serial + own)).abs() <= RANK_TOLERANCE * x.abs();
        self.has_serial() && is_serial(misfit) && !is_serial(reference + own)
    }

    fn has(&self, run: Run) -> bool {
        self.plan.runs.iter().any(|&(other, _)| other == run)
    }

    fn has_serial(&self) -> bool {
        self.has(Run::Serial) && !self.tally.is_serial_void
    }

    /// Fails if the answers differ. If rounding or ties may explain that, as near a perfect fit or
    /// in a chaotic model, it gives the reason why it could not decide.
    fn judge(&self, job: &Outcome) -> Result<Option<String>, ModelFailure> {
        let [ours, theirs] = [self.plan.job_ranks, self.plan.ranks].map(|x| RankCount(x as usize));
        let mut undecided = None;
        let mut weigh = |what: &str, how: String, [gap, size, rounding, nudge]: [f64; 4]| {
            let why = match () {
                _ if !gap.is_finite() => None,
                _ if gap <= RANK_TOLERANCE * size => return Ok(()),
                _ if gap <= MARGIN * nudge && nudge.is_finite() => Some(
                    "moves so much with the order of sums or of ties that they may explain why",
                ),
                _ if gap <= rounding => Some("is so near zero that rounding may explain why"),
                _ => None,
            };
            undecided = why.map(|why| format!("{what} {why} {how}"));
            undecided.is_some().then_some(()).ok_or_else(|| {
                let message =
                    format!("{what} changes with the rank count: {how}. {}", self.plan.advice);
                ModelFailure { message, rank: Rank(0), step: None, site: None }
            })
        };

        let Tally { leverage, terms, .. } = self.tally;
        let [reference, own, nudged, serial] = self.tally.misfits.each_ref().map(ExactSum::round);
        let (found, wanted) = (job.misfit, reference + own);
        let misfit = found.abs().max(wanted.abs());
        // A misfit of squares is rounded as its residuals are, which are about its root. That takes
        // fields to be of ordinary size, so it excuses nothing that the gradient shows to be a poor fit.
        let may_fit = f64::from(leverage == 0.0 || misfit <= CLOSE_FIT * leverage);
        let rounding = ROUNDING * terms
            + INPUT_ROUNDING * leverage
            + may_fit * (RESIDUE + ROUNDING * misfit.sqrt());
        let how = format!("it is {found:?} on {ours} and {wanted:?} on {theirs}");
        let nudge = if self.has(Run::Nudged) { (nudged - reference).abs() } else { 0.0 };
        weigh("the misfit", how, [(found - wanted).abs(), misfit, rounding, nudge])?;
        if self.has_serial() {
            let how = format!("it is {found:?} on {ours} and {:?} on 1 rank", serial + own);
            weigh("the misfit", how, [(found - (serial + own)).abs(), misfit, rounding, nudge])?;
        }
        let noise = if found == wanted {
            0.0
        } else {
            INPUT_ROUNDING * leverage / misfit + may_fit * 10.0 * ROUNDING / misfit.sqrt()
        };

        for (name, Tensor { elements: found, .. }) in &job.gradients {
            let [reference, own, nudged] = [Run::Reference, Run::OwnTerms, Run::Nudged]
                .map(|run| self.gradients.get(&run.alias(name)).map_or(&[][..], |x| &x.elements));
            let wanted = reference.iter().enumerate().map(|(i, x)| x + own.get(i).unwrap_or(&0.0));
            let gaps = found.iter().zip(wanted.clone()).map(|(a, b)| a - b);
            let size = norm(found.iter().copied()).max(norm(wanted));
            let nudge = norm(nudged.iter().zip(reference).map(|(a, b)| a - b));
            let [parts, most] = [&self.parts, &self.tally.input_sizes]
                .map(|by_input| by_input.get(name).copied().unwrap_or(0.0));
            let rounding = ROUNDING * (parts + misfit / most.max(1.0)) + noise * size;
            let mut weigh = |gap: f64, nudge: f64, place: &str| {
                let how = format!(
                    "it differs by {:.1e} of its norm between {ours} and {theirs}{place}",
                    gap / size
                );
                weigh(&format!("the gradient for `{name}`"), how, [gap, size, rounding, nudge])
            };
            if self.plan.marks_ties && nudge > 0.0 {
                let is_unmoved = |(a, b): (&f64, &f64)| (a - b).abs() <= UNMOVED * b.abs();
                let unmoved = gaps.clone().zip(nudged.iter().zip(reference).map(is_unmoved));
                let gap = norm(unmoved.filter_map(|(gap, is_unmoved)| is_unmoved.then_some(gap)));
                weigh(gap, 0.0, ", in elements that no tie reaches")?;
            }
            weigh(norm(gaps), nudge, "")?;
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
