//! Judges a claimed slope against differences of the misfit, over a sweep of step sizes.
//!
//! No one step size suits every model, so each difference gets an error bar from rounding and from
//! its neighbour, and the claim is held against the sharpest one that the smaller steps bear out.

use super::Verdict;
use crate::Result;
use ebbtide_ir::{Agreement, Gap};
use serde::Serialize;
use std::fmt;

/// Steps are powers of ten. The sweep always covers these, and climbs while rounding hides the slope.
const USUAL_POWERS: std::ops::RangeInclusive<i32> = -10..=-1;
const HIGHEST_POWER: i32 = 8;
/// A difference says something once its error bar is this small a part of the slope.
const RESOLVED: f64 = 1e-3;
/// A smaller part of the slope than this is never held against a gradient.
const NEGLIGIBLE: f64 = 1e-6;
/// Steps that change signs may see nothing of a term that is bounded. So they pass a gradient only if
/// the usual ones measure the slope to this part.
const GLIMPSED: f64 = 1e-2;
/// A solver's slopes are those of its equation. Those of an iteration that closes in slowly differ from
/// them by up to so many times its tolerance.
const SOLVER_ERROR: f64 = 1e3;
/// How many error bars apart two slopes must be to differ.
const BARS: f64 = 5.0;

/// What the gradient says about one direction.
#[derive(Clone, Copy)]
pub struct Claim {
    pub misfit: f64,
    pub slope: f64,
    /// The slope's size if its terms had not cancelled by chance.
    pub size: f64,
    /// The misfit's noise, as far as another sweep has shown it.
    pub noise: f64,
    /// The greatest tolerance of the model's solvers.
    pub loosest_solve: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Sweep {
    pub verdict: Verdict,
    /// The gradient's slope along the direction.
    pub slope: f64,
    /// The sharpest central difference, if any says something.
    pub difference: Option<f64>,
    /// How far apart those two are, as a part of the slope.
    pub relative_error: Option<f64>,
    /// From the largest step down. A step at which the model fails is left out.
    pub steps: Vec<Step>,
    /// The sweeps that test what this one cannot see, each with what it is. `verdict` covers them.
    pub further: Vec<(String, Sweep)>,
}

impl Sweep {
    /// Whether it measured a slope, and found the gradient right.
    pub(super) fn confirms(&self) -> bool {
        self.verdict == Verdict::Right && self.difference.is_some_and(|slope| slope != 0.0)
    }

    pub(super) fn curvature(&self) -> f64 {
        curvature(&self.steps)
    }

    /// Whether none of the usual steps moves the misfit.
    pub(super) fn is_flat(&self) -> bool {
        is_flat(&self.steps)
    }

    pub(super) fn noise(&self) -> f64 {
        let felt = Vec::from_iter(self.steps.iter().copied().filter(|step| step.change() > 0.0));
        noise(&felt[felt.len().saturating_sub(2)..])
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Step {
    pub size: f64,
    /// The one-sided differences.
    pub ahead: f64,
    pub behind: f64,
    /// What the gradient leaves unexplained of the change ahead. It falls as the step's square.
    pub taylor_remainder: f64,
}

impl Step {
    fn is_usual(&self) -> bool {
        self.size < 1.0
    }

    fn central(&self) -> f64 {
        0.5 * (self.ahead + self.behind)
    }

    fn gap(&self) -> f64 {
        self.ahead - self.behind
    }

    /// How far the misfit moved, on the side where it moved more.
    fn change(&self) -> f64 {
        self.size * self.ahead.abs().max(self.behind.abs())
    }
}

/// `misfit_at` gives the misfit some way along the direction, or `None` where the model fails.
/// Steps of 1 and more change signs, and are taken only if it `may_climb`.
pub fn sweep(
    claim: Claim,
    may_climb: bool,
    mut misfit_at: impl FnMut(f64) -> Result<Option<f64>>,
) -> Result<Sweep> {
    let mut take = |power| -> Result<Option<Step>> {
        let size = 10f64.powi(power);
        let Some(ahead) = misfit_at(size)? else { return Ok(None) };
        Ok(misfit_at(-size)?.map(|behind| Step {
            size,
            ahead: (ahead - claim.misfit) / size,
            behind: (claim.misfit - behind) / size,
            taylor_remainder: (ahead - claim.misfit - size * claim.slope).abs(),
        }))
    };
    let mut steps = Vec::new();
    for power in USUAL_POWERS.rev() {
        steps.extend(take(power)?);
    }
    for power in USUAL_POWERS.end() + 1..=HIGHEST_POWER {
        let hidden = |top: &Step| {
            claim.rounding() / top.size > 1e-3 * NEGLIGIBLE * claim.scale(top.central())
        };
        if !may_climb || !steps.first().is_some_and(hidden) {
            break;
        }
        let Some(step) = take(power)? else { break };
        steps.insert(0, step);
    }
    let (verdict, difference) = claim.judge(&steps);
    let relative_error = difference.map(|found| match claim.scale(found) {
        0.0 => 0.0,
        scale => (found - claim.slope).abs() / scale,
    });
    Ok(Sweep {
        verdict,
        slope: claim.slope,
        difference,
        relative_error,
        steps,
        further: Vec::new(),
    })
}

/// A central difference with its error bar.
#[derive(Clone, Copy)]
struct Estimate {
    slope: f64,
    bar: f64,
    /// What the bar is measured against.
    scale: f64,
}

impl Estimate {
    fn admits(&self, slope: f64, margin: f64) -> bool {
        (self.slope - slope).abs() <= BARS * self.bar + margin
    }
}

impl Claim {
    /// The least error in a misfit: its own rounding, and that of the moved input.
    fn rounding(&self) -> f64 {
        (4.0 * f64::EPSILON * (self.misfit.abs() + self.size)).max(self.noise)
    }

    fn scale(&self, slope: f64) -> f64 {
        self.size.max(slope.abs())
    }

    /// Leaves out the steps that the model rounds away. Those of a wide, flat stretch do count.
    fn felt<'a>(&self, steps: &'a [Step]) -> &'a [Step] {
        match steps.iter().rposition(|step| step.change() > 0.0) {
            Some(last) if self.size > 0.0 || steps[last].size < RESOLVED => &steps[..=last],
            _ => steps,
        }
    }

    fn judge(&self, steps: &[Step]) -> (Verdict, Option<f64>) {
        let steps = self.felt(steps);
        let Some(smallest) = steps.last_chunk::<3>() else { return (Verdict::Inconclusive, None) };
        let real_change = smallest[2].change() > NEGLIGIBLE * (self.misfit.abs() + self.size);
        if real_change && is_level(smallest, Step::change) {
            return (Verdict::Jump, None);
        }
        // In a chaotic model the smallest steps move the misfit as far as the largest.
        if greatest(&smallest[1..], Step::change) > 0.1 * greatest(steps, Step::change) {
            return (Verdict::Inconclusive, None);
        }
        let noise = noise(&smallest[1..]).max(self.rounding());

        let matters = |step: &&Step| step.gap().abs() > NEGLIGIBLE * self.scale(step.central());
        if let Some(step) = lasting_gap(steps, noise).filter(matters) {
            // Any slope between the two sides is a fair convention; kinks of both signs need room.
            let sides = Estimate { slope: step.central(), bar: step.gap().abs(), scale: 0.0 };
            let verdict =
                if sides.admits(self.slope, 0.0) { Verdict::Kink } else { Verdict::Wrong };
            return (verdict, Some(sides.slope));
        }

        let estimate = |index: usize| {
            let (slope, next) = (steps[index].central(), steps[index + 1].central());
            // Where the slope vanishes, as at a fit, those just beside it do not.
            let beside = steps[index.saturating_sub(2)..=index].iter().filter(|x| x.is_usual());
            let scale = beside.map(|x| x.change() / x.size).fold(self.scale(slope), f64::max);
            Estimate { slope, bar: (slope - next).abs().max(noise / steps[index].size), scale }
        };
        let estimates: Vec<_> = (0..steps.len() - 1).map(estimate).collect();
        let Some(found) = self.sharpest(&estimates) else {
            return match self.size == 0.0 && is_flat(steps) {
                true => (Verdict::Right, Some(0.0)),
                false => (Verdict::Inconclusive, None),
            };
        };
        let width = (found.slope - self.slope).abs() - BARS * found.bar;
        let gap = Gap { width, size: self.scale(found.slope), terms: curvature(steps) };
        let is_within = |tolerance| gap.judge(tolerance) != Agreement::None;
        let mut usual = estimates.iter().zip(steps).filter(|(_, step)| step.is_usual());
        let is_glimpsed = usual.any(|(found, _)| found.bar < GLIMPSED * found.scale);
        let verdict = match () {
            _ if is_within(NEGLIGIBLE) && is_glimpsed => Verdict::Right,
            _ if is_within(NEGLIGIBLE.max(SOLVER_ERROR * self.loosest_solve)) => {
                Verdict::Inconclusive
            }
            _ => Verdict::Wrong,
        };
        (verdict, Some(found.slope))
    }

    /// A slope is a limit, so an estimate counts only if every smaller step bears it out.
    fn sharpest(&self, estimates: &[Estimate]) -> Option<Estimate> {
        let counts = |(index, found): &(usize, Estimate)| {
            let agrees = |smaller: &Estimate| smaller.admits(found.slope, BARS * found.bar);
            found.bar < RESOLVED * found.scale && estimates[*index..].iter().all(agrees)
        };
        let counted = estimates.iter().copied().enumerate().filter(counts);
        counted.map(|(_, found)| found).min_by(|a, b| a.bar.total_cmp(&b.bar))
    }
}

/// At the smallest steps curvature has died away, and what is left is the model's noise.
fn noise(smallest: &[Step]) -> f64 {
    greatest(smallest, |step| step.size * step.gap().abs())
}

/// The second derivative, by the usual step that makes it least. Noise swells it at the small ones.
fn curvature(steps: &[Step]) -> f64 {
    let usual = steps.iter().filter(|step| step.is_usual() && step.gap() != 0.0);
    usual.map(|step| step.gap().abs() / step.size).reduce(f64::min).unwrap_or(0.0)
}

fn is_flat(steps: &[Step]) -> bool {
    steps.iter().filter(|step| step.is_usual()).all(|step| step.change() == 0.0)
}

fn greatest(steps: &[Step], of: impl Fn(&Step) -> f64) -> f64 {
    steps.iter().map(of).fold(0.0, f64::max)
}

/// Whether a quantity stays the same while the step shrinks a hundredfold.
fn is_level(steps: &[Step], of: impl Fn(&Step) -> f64) -> bool {
    steps.windows(2).all(|pair| (0.8..1.25).contains(&(of(&pair[0]) / of(&pair[1]))))
}

/// A step at which the two one-sided slopes have stopped closing in, if no smaller step closes them.
fn lasting_gap(steps: &[Step], noise: f64) -> Option<&Step> {
    let clear = |step: &Step| step.gap().abs() > BARS * noise / step.size;
    let start =
        steps.windows(3).rposition(|run| is_level(run, Step::gap) && run.iter().all(clear))?;
    let (level, smaller) = steps[start + 2..].split_first()?;
    let closes = |step: &Step| step.gap().abs() + noise / step.size < 0.5 * level.gap().abs();
    (!smaller.iter().any(closes)).then_some(level)
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "     step  central difference  ahead - behind  Taylor remainder  order")?;
        let mut last: Option<&Step> = None;
        for step in &self.steps {
            let Step { size, taylor_remainder: remainder, .. } = *step;
            write!(
                f,
                "  {size:7.0e}  {:18.10e}  {:14.3e}  {remainder:16.3e}",
                step.central(),
                step.gap()
            )?;
            let order = last.map(|last| (last.taylor_remainder / remainder).log(last.size / size));
            match order.filter(|order| order.is_finite()) {
                Some(order) => writeln!(f, "  {order:5.2}")?,
                None => writeln!(f)?,
            }
            last = Some(step);
        }
        write!(f, " gradient  {:18.10e}", self.slope)?;
        self.relative_error.iter().try_for_each(|error| write!(f, "  differs by {error:.1e}"))?;
        self.further.iter().try_for_each(|(what, sweep)| write!(f, "\n\n{what}:\n{sweep}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(misfit: impl Fn(f64) -> f64, at: f64, slope: f64) -> Verdict {
        let claim =
            Claim { misfit: misfit(at), slope, size: slope.abs(), noise: 0.0, loosest_solve: 0.0 };
        sweep(claim, true, |step| Ok(Some(misfit(at + step)).filter(|x| x.is_finite())))
            .unwrap()
            .verdict
    }

    /// Noise of about a thousand roundings, as an iterative solver leaves.
    fn rough(p: f64) -> f64 {
        p.exp() + 2e-13 * fastrand::Rng::with_seed(p.to_bits()).f64()
    }

    #[test]
    fn passes_right_slopes_and_fails_those_one_percent_off() {
        type Case = (fn(f64) -> f64, f64, f64);
        let cases: [Case; 9] = [
            (|p| 1.0 + 1e-11 * p, 1.0, 1e-11),
            (|p| (1000.0 * p).exp(), 0.0, 1000.0),
            (|p| 1e30 * p * p, 3.0, 6e30),
            (|p| (1000.0 * p).tanh(), 0.0, 1000.0),
            (|p| p + 1e-4 * (1e4 * p).sin(), 0.0, 2.0),
            (|p| (1e8 + p) - 1e8, 1.0, 1.0),
            (f64::sqrt, 1e-2, 5.0),
            (f64::abs, 1e-4, 1.0),
            (rough, 0.0, 1.0),
        ];
        for (index, (misfit, at, slope)) in cases.into_iter().enumerate() {
            assert_eq!(verdict(misfit, at, slope), Verdict::Right, "case {index}");
            for wrong in [1.01 * slope, -slope, 0.0] {
                assert_eq!(verdict(misfit, at, wrong), Verdict::Wrong, "case {index}, {wrong}");
            }
        }
    }

    #[test]
    fn noise_is_never_taken_for_a_bug_or_a_kink() {
        for at in (0..2000).map(|i| f64::from(i) * 1e-3) {
            assert_eq!(verdict(rough, at, at.exp()), Verdict::Right, "at {at}");
        }
    }

    #[test]
    fn a_slope_of_zero_can_be_right() {
        for misfit in [|_| 3.0, |p| p * p, |p| p * p * p, |p: f64| (p - 1.0).max(0.0)] {
            assert_eq!(verdict(misfit, 0.0, 0.0), Verdict::Right);
        }
        assert_eq!(verdict(|_| 3.0, 0.0, 1.0), Verdict::Wrong);
    }

    #[test]
    fn no_constant_passes_a_wrong_slope() {
        for constant in (0..=14).map(|power| 10f64.powi(power)) {
            assert_ne!(verdict(|p| constant + p.sin(), 0.5, 0.0), Verdict::Right, "{constant}");
            assert_ne!(verdict(|p| constant + p + p.sin(), 0.5, 1.0), Verdict::Right, "{constant}");
        }
    }

    #[test]
    fn a_slope_that_has_vanished_is_held_against_those_beside_it() {
        for least in [0.0, 1.0, 1e3] {
            for off in (3..=16).map(|power| 10f64.powi(-power)) {
                let misfit = |p: f64| least + (p.exp() - 1f64.exp()).powi(2);
                let at = 1.0 + off;
                let slope = 2.0 * (at.exp() - 1f64.exp()) * at.exp();
                assert_eq!(verdict(misfit, at, slope), Verdict::Right, "{least}, {off}");
                assert_eq!(verdict(misfit, at, slope + 1e-4), Verdict::Wrong, "{least}, {off}");
            }
        }
    }

    #[test]
    fn tells_a_kink_from_a_bug() {
        for convention in [0.0, 0.5, 1.0] {
            assert_eq!(verdict(|p| p.max(0.0), 0.0, convention), Verdict::Kink);
        }
        assert_eq!(verdict(|p| p.exp() + 1e-4 * p.abs(), 0.0, 1.0), Verdict::Kink);
        assert_eq!(verdict(|p| p.exp() + 1e-4 * p.abs(), 0.0, 1.01), Verdict::Wrong);
        assert_eq!(verdict(f64::floor, 1.0, 0.0), Verdict::Jump);
    }

    #[test]
    fn admits_when_differences_cannot_tell() {
        assert_eq!(verdict(|p| (1e14 * p).sin(), 0.0, 1e14), Verdict::Inconclusive);
        assert_eq!(verdict(f64::sqrt, 0.0, 0.0), Verdict::Inconclusive);
    }
}
