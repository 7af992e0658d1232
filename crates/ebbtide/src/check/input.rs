//! Chooses the points and directions along which one input's gradient is tested.
//!
//! One sweep can miss a wrong gradient in two ways. A kink leaves room for any slope near its two
//! sides, so the gradient is also tested just beside it. And small elements hardly move, so they get
//! sweeps of their own.

use super::sweep::{Claim, Sweep, sweep};
use super::{Verdict, norm};
use crate::Result;

/// How far from a kink the gradient is tested, as a part of each element. No step has this size.
const BESIDE: f64 = 3e-3;
/// One sweep vouches for elements down to this part of its typical one.
const BAND: f64 = 1e-3;
const MOST_BANDS: i32 = 3;

/// What a run gave.
pub struct Found {
    pub misfit: f64,
    pub gradient: Vec<f64>,
    /// The greatest tolerance of the solvers that gave them.
    pub loosest_solve: f64,
}

/// Runs the model with these elements, for its gradient too if asked. Gives `None` if it fails.
pub type Run<'a> = dyn FnMut(Vec<f64>, bool) -> Result<Option<Found>> + 'a;

pub fn check(start: &[f64], found: &Found, run: &mut Run) -> Result<Sweep> {
    let mut whole = judge(start, found, run)?;
    if whole.verdict > Verdict::Kink {
        return Ok(whole);
    }
    let (way, typical, mut is_measured) = (direction(start, 0), typical(start), true);
    for band in 1..=MOST_BANDS + 1 {
        let (least, most) = (typical * BAND.powi(band + 1), typical * BAND.powi(band));
        let is_last = band > MOST_BANDS;
        let is_in = |x: f64| x != 0.0 && x.abs() < most && (is_last || x.abs() >= least);
        if !start.iter().any(|&x| is_in(x)) {
            continue;
        }
        // The last band has no lower end, so only its largest elements would be seen.
        is_measured &= !is_last;
        let part = start.iter().zip(&way).map(|(&x, &d)| if is_in(x) { d } else { 0.0 });
        let small = along(start, found, &Vec::from_iter(part), Some(whole.noise()), run)?;
        is_measured &= small.confirms();
        // The model may round such changes away, and a misfit that never moves proves nothing.
        let is_wrong = small.verdict == Verdict::Wrong && small.difference != Some(0.0);
        if is_wrong || small.confirms() {
            whole.add(format!("its elements below {most:.1e} alone"), small.verdict, small);
        }
    }
    if !is_measured && whole.verdict <= Verdict::Kink {
        let least = typical * BAND;
        let raise = |&x: &f64| if x != 0.0 && x.abs() < least { least.copysign(x) } else { x };
        let raised = Vec::from_iter(start.iter().map(raise));
        match run(raised.clone(), true)? {
            Some(found) => {
                let there = judge(&raised, &found, run)?;
                let verdict =
                    if there.verdict > Verdict::Kink { there.verdict } else { Verdict::Right };
                whole.add(format!("with its small elements raised to {least:.1e}"), verdict, there);
            }
            None => whole.verdict = Verdict::Inconclusive,
        }
    }
    Ok(whole)
}

/// The magnitudes of the terms that cancel at a fit, in the misfit and in the gradient. Those are what
/// the residuals would be if the input moved by its own size, which the curvature tells.
pub fn terms(start: &[f64], misfit: f64, sweep: &Sweep) -> [f64; 2] {
    let (size, way) =
        (norm(start.iter().copied().filter(|x| x.is_finite())), norm(direction(start, 0)));
    let of_gradient = sweep.curvature() / way * (size / way);
    [(of_gradient * size).sqrt() * misfit.abs().sqrt(), of_gradient]
}

/// Sweeps all the elements. A kink passes only if the gradient is right on either side of it.
fn judge(start: &[f64], found: &Found, run: &mut Run) -> Result<Sweep> {
    let way = direction(start, 0);
    let mut whole = along(start, found, &way, None, run)?;
    for (side, step) in [("ahead of", BESIDE), ("behind", -BESIDE)] {
        if whole.verdict != Verdict::Kink {
            break;
        }
        let point = moved(start, &direction(start, 1), step);
        let Some(found) = run(point.clone(), true)? else {
            whole.verdict = Verdict::Inconclusive;
            break;
        };
        let beside = along(&point, &found, &way, None, run)?;
        let verdict = match beside.verdict {
            Verdict::Right | Verdict::Wrong => beside.verdict,
            _ => Verdict::Inconclusive,
        };
        whole.add(format!("just {side} the kink"), verdict, beside);
    }
    Ok(whole)
}

impl Sweep {
    fn add(&mut self, what: String, verdict: Verdict, further: Sweep) {
        self.verdict = self.verdict.max(verdict);
        self.further.push((what, further));
    }
}

/// A sweep of a part of the elements is given the `noise` that the whole showed.
fn along(
    start: &[f64],
    found: &Found,
    way: &[f64],
    noise: Option<f64>,
    run: &mut Run,
) -> Result<Sweep> {
    let terms = || way.iter().zip(&found.gradient).map(|(d, g)| d * g);
    let (slope, size) = (terms().sum(), norm(terms()));
    let Found { misfit, loosest_solve, .. } = *found;
    let claim = Claim { misfit, slope, size, noise: noise.unwrap_or(0.0), loosest_solve };
    sweep(claim, noise.is_none(), |step| {
        Ok(run(moved(start, way, step), false)?.map(|plain| plain.misfit))
    })
}

fn moved(start: &[f64], way: &[f64], step: f64) -> Vec<f64> {
    start.iter().zip(way).map(|(x, d)| x + step * d).collect()
}

fn typical(start: &[f64]) -> f64 {
    match norm(start.iter().copied().filter(|x| x.is_finite())) {
        0.0 => 1.0,
        norm => norm / (start.len() as f64).sqrt(),
    }
}

/// Moves each element by about its own size, so that steps mean the same in any units and a small
/// step changes no sign. It is random, since the gradient's own direction hides what it leaves out.
fn direction(start: &[f64], seed: u64) -> Vec<f64> {
    let (typical, mut random) = (typical(start), fastrand::Rng::with_seed(seed));
    let mut towards = |&x: &f64| {
        let size = if x == 0.0 {
            typical
        } else if x.is_finite() {
            x.abs()
        } else {
            0.0
        };
        size * (0.5 + 0.5 * random.f64()) * if random.bool() { 1.0 } else { -1.0 }
    };
    start.iter().map(&mut towards).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a misfit that adds one term for each element, and the slope that is claimed for it.
    fn verdict(
        start: &[f64],
        term: impl Fn(f64) -> f64,
        slope: impl Fn(usize, f64) -> f64,
    ) -> Verdict {
        let at = |x: &[f64]| Found {
            misfit: x.iter().map(|&x| term(x)).sum(),
            gradient: x.iter().enumerate().map(|(i, &x)| slope(i, x)).collect(),
            loosest_solve: 0.0,
        };
        let mut run = |x: Vec<f64>, _| Ok(Some(at(&x)).filter(|found| found.misfit.is_finite()));
        check(start, &at(start), &mut run).unwrap().verdict
    }

    #[test]
    fn a_kink_does_not_excuse_the_smooth_part() {
        let sign = |x: f64| f64::from(x > 1.0) - f64::from(x < 1.0);
        for (factor, expected) in [
            (1.0, Verdict::Kink),
            (1.01, Verdict::Wrong),
            (0.0, Verdict::Wrong),
            (-1.0, Verdict::Wrong),
        ] {
            for len in [1, 200] {
                let slope = |_, x: f64| factor * x.cos() + sign(x);
                let found = verdict(&vec![1.0; len], |x| x.sin() + (x - 1.0).abs(), slope);
                assert_eq!(found, expected, "{factor} on {len}");
            }
        }
    }

    #[test]
    fn small_elements_are_tested_too() {
        for small in [1e-4, 1e-7, 1e-9, 1e-12, 1e-15, 1e-20, 1e-200] {
            let start = Vec::from_iter((0..40).map(|i| if i % 2 == 0 { small } else { 0.7 }));
            for (factor, expected) in
                [(1.0, Verdict::Right), (0.0, Verdict::Wrong), (-1.0, Verdict::Wrong)]
            {
                let slope = |i, x: f64| x.exp() * if i % 2 == 0 { factor } else { 1.0 };
                assert_eq!(verdict(&start, f64::exp, slope), expected, "{factor} at {small}");
            }
        }
    }

    #[test]
    fn a_slope_that_is_wrong_only_while_its_element_is_small_fails() {
        let start = Vec::from_iter((0..40).map(|i| if i % 2 == 0 { 1e-8 } else { 0.7 }));
        let slope = |_, x: f64| if x < 1e-6 { 0.0 } else { x.exp() };
        assert_eq!(verdict(&start, f64::exp, slope), Verdict::Wrong);
    }

    #[test]
    fn the_tail_of_a_bump_passes() {
        let start = Vec::from_iter((0..200).map(|i| (-f64::from(i * i) / 100.0).exp()));
        type Case = (fn(f64) -> f64, fn(usize, f64) -> f64);
        let cases: [Case; 4] = [
            (|x| x.max(0.0), |_, _| 1.0),
            (f64::sqrt, |_, x| 0.5 / x.sqrt()),
            (f64::ln, |_, x| 1.0 / x),
            (|x| ((1e3 + x) - 1e3 - 1e-5).powi(2), |_, x| 2.0 * (x - 1e-5)),
        ];
        for (index, (term, slope)) in cases.into_iter().enumerate() {
            assert_eq!(verdict(&start, term, slope), Verdict::Right, "case {index}");
        }
    }
}
