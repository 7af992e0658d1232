//! Tests a gradient against plain runs of its model, and against the same model on one rank.

mod input;
mod sweep;

pub use sweep::{Step, Sweep};

use crate::{Client, Error, Options, Outcome, Problem, Result, Tensor, Watch};
use input::Found;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

/// From the best news to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Right,
    Kink,
    Jump,
    Inconclusive,
    DependsOnRanks,
    Wrong,
}

#[derive(Clone, Debug, Serialize)]
pub struct Check {
    pub verdict: Verdict,
    /// Whether the gradient is as good as the model allows: right, or a convention at a kink.
    pub passed: bool,
    pub misfit: f64,
    /// For each input, a sweep along one random direction.
    pub inputs: BTreeMap<Arc<str>, Sweep>,
    pub one_rank: OneRank,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OneRank {
    /// The worst relative L2 difference, over the misfit and the gradients.
    Difference(f64),
    /// Why there was no comparison.
    Skipped(String),
}

impl Client {
    /// Runs the gradient, and twenty or more plain runs for each input. `one_rank` traces the
    /// same model for a single rank; if it fails, or that run does, the check says so and goes on.
    pub fn check(
        &self,
        problem: &Problem,
        one_rank: impl FnOnce() -> Result<Problem>,
        options: &Options,
        watch: Watch,
    ) -> Result<Check> {
        // A comparison would fail each run that depends on the rank count, and leave no verdict.
        let (compared, program) = (problem, Arc::new(problem.program.uncompared()));
        let problem = &Problem { program, ..problem.clone() };
        let outcome = self.gradient(problem, options, watch)?.with_gradient_loaded()?;
        let mut inputs = BTreeMap::new();
        for (name, gradient) in &outcome.gradient {
            let streamed = || Error::Input(format!("a check cannot move the stream `{name}`"));
            let (start, mut moved) =
                (problem.inputs.get(name).ok_or_else(streamed)?, problem.clone());
            let mut run = |elements: Vec<f64>, wants_gradient: bool| {
                let shape = start.shape.clone();
                moved.inputs.insert(name.clone(), Tensor { shape, elements });
                let outcome = match wants_gradient {
                    true => self.gradient(&moved, options, watch),
                    false => self.forward(&moved, options, watch),
                };
                match outcome.and_then(Outcome::with_gradient_loaded) {
                    Ok(Outcome { misfit, mut gradient, .. }) if misfit.is_finite() => {
                        let gradient = gradient.remove(name).map(|x| x.elements.to_vec());
                        Ok(Some(Found { misfit, gradient: gradient.unwrap_or_default() }))
                    }
                    Ok(_) | Err(Error::Model(_)) => Ok(None),
                    Err(error) => Err(error),
                }
            };
            let found = Found { misfit: outcome.misfit, gradient: gradient.elements.to_vec() };
            inputs.insert(name.clone(), input::check(&start.elements, &found, &mut run)?);
        }

        let alone = Options { memory: None, machines: None, ..options.clone() };
        let one_rank = match problem.program.ranks.len() {
            1 => OneRank::Skipped("the model already runs on one rank".into()),
            _ => match one_rank()
                .and_then(|problem| self.gradient(&problem, &alone, watch)?.with_gradient_loaded())
            {
                Ok(serial) => OneRank::Difference(difference(&outcome, &serial)),
                Err(Error::Input(why) | Error::Model(why) | Error::Refused(why)) => {
                    OneRank::Skipped(why)
                }
                Err(error) => return Err(error),
            },
        };
        if matches!(one_rank, OneRank::Skipped(_)) && compared.program.reference.is_some() {
            self.gradient(compared, options, watch)?;
        }
        let tolerance =
            compared.program.reference.as_ref().map(|x| x.tolerance).unwrap_or_default();
        let ranks = match one_rank {
            OneRank::Difference(difference) if difference > tolerance.gradient => {
                Verdict::DependsOnRanks
            }
            _ => Verdict::Right,
        };
        let verdict = inputs.values().map(|sweep| sweep.verdict).fold(ranks, Verdict::max);
        Ok(Check {
            verdict,
            passed: verdict <= Verdict::Kink,
            misfit: outcome.misfit,
            inputs,
            one_rank,
        })
    }
}

pub(crate) fn norm(elements: impl IntoIterator<Item = f64>) -> f64 {
    elements.into_iter().fold(0.0, f64::hypot)
}

fn difference(parallel: &Outcome, serial: &Outcome) -> f64 {
    let relative = |a: &[f64], b: &[f64]| {
        let size = norm(a.iter().copied()).max(norm(b.iter().copied()));
        norm(a.iter().zip(b).map(|(a, b)| a - b)) / size.max(f64::MIN_POSITIVE)
    };
    let gradients = parallel.gradient.values().zip(serial.gradient.values());
    let misfits = relative(&[parallel.misfit], &[serial.misfit]);
    gradients.map(|(a, b)| relative(&a.elements, &b.elements)).fold(misfits, f64::max)
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Right => "right. Differences of the misfit agree with the gradient.",
            Self::Kink => {
                "a kink, not a bug. The misfit has a different slope on either side of this point, \
                 so the gradient here is a convention."
            }
            Self::Jump => {
                "a jump. The misfit is not continuous at this point, so it has no gradient."
            }
            Self::Inconclusive => {
                "inconclusive. No step size gives a steady slope: the model fails or is too rough \
                 nearby, or the misfit hardly changes. Try a shorter run, or another point."
            }
            Self::DependsOnRanks => {
                "the answer depends on the rank count. Look at the model's halos, and at what each \
                 rank adds to the misfit."
            }
            Self::Wrong => {
                "wrong. Differences of the misfit settle on another slope. Unless the model means \
                 to, with stop_gradient or a custom rule, this is a bug."
            }
        })
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "misfit {:?}\n", self.misfit)?;
        for (name, sweep) in &self.inputs {
            writeln!(f, "{name}, along a random direction:\n{sweep}\n{name}: {}\n", sweep.verdict)?;
        }
        match &self.one_rank {
            OneRank::Difference(difference) => writeln!(f, "one rank differs by {difference:.1e}")?,
            OneRank::Skipped(why) => writeln!(f, "not compared with one rank: {why}")?,
        }
        write!(f, "verdict: {}", self.verdict)
    }
}
