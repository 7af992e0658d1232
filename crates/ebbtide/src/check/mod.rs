//! Tests a gradient against plain runs of its model, and against the same model on one rank.

mod input;
mod sweep;

pub use sweep::{Step, Sweep};

use crate::{Client, Error, Options, Outcome, Problem, Result, Tensor, Watch};
use ebbtide_ir::{Agreement, Gap, RankTolerance};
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
    DiffersFromGfortran,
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
    /// Only for a model that runs a whole Fortran program.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gfortran: Option<Gfortran>,
    /// The model's Fortran, or what it reads of that, which the comparison leaves out in any case.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub not_compared_with_gfortran: Vec<String>,
}

/// The traced program's values beside those of its build.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Gfortran {
    /// The worst, over the largest value of its variable.
    Difference(f64),
    Skipped(String),
}

impl Gfortran {
    /// Constants of single precision may round differently in a compiler's functions.
    const TOLERANCE: f64 = 1e-6;

    const NOT_COMPARED: &str = "not compared with gfortran: ";

    pub fn applies_to(problem: &Problem) -> bool {
        problem.program.notes.contains_key("runs a Fortran program")
    }
}

impl Check {
    /// Takes the difference with the expressions that it leaves out, or why there is none, as JSON.
    pub fn with_gfortran(mut self, found: &str) -> Self {
        let gfortran = serde_json::from_str(found).map(Gfortran::Skipped).unwrap_or_else(|_| {
            let (difference, left_out): (f64, Vec<String>) =
                serde_json::from_str(found).unwrap_or((1.0, Vec::new()));
            self.not_compared_with_gfortran.extend(left_out.iter().map(|it| format!("`{it}`")));
            Gfortran::Difference(difference)
        });
        let verdict = match gfortran {
            Gfortran::Difference(x) if x > Gfortran::TOLERANCE => Verdict::DiffersFromGfortran,
            _ => Verdict::Right,
        };
        let verdict = verdict.max(self.verdict);
        Self { verdict, passed: verdict <= Verdict::Kink, gfortran: Some(gfortran), ..self }
    }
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
        let (mut inputs, mut terms) = (BTreeMap::new(), BTreeMap::new());
        for (name, gradient) in &outcome.gradient {
            let mut sweep = self.sweep(problem, name, outcome.misfit, gradient, options, watch)?;
            if sweep.verdict == Verdict::Right && sweep.is_flat() {
                // The terms are summed exactly, so one that cancels their sum shows what it rounded away.
                let program = ebbtide_products::with_term(&problem.program, -outcome.misfit).into();
                let rest = &Problem { program, ..problem.clone() };
                let misfit = self.forward(rest, options, watch)?.misfit;
                sweep = self.sweep(rest, name, misfit, gradient, options, watch)?;
            }
            terms
                .insert(name, input::terms(&problem.inputs[name].elements, outcome.misfit, &sweep));
            inputs.insert(name.clone(), sweep);
        }

        let usual = RankTolerance::with_solvers(loosest_solve(problem));
        let tolerance = compared.program.reference.as_ref().map_or(usual, |it| it.tolerance);
        let mut ranks = Verdict::Right;
        let mut weigh = |[ours, theirs]: [&[f64]; 2], terms, tolerance| {
            let width = norm(ours.iter().zip(theirs).map(|(a, b)| a - b));
            let size = norm(ours.iter().copied()).max(norm(theirs.iter().copied()));
            let gap = Gap { width, size, terms };
            if gap.judge(tolerance) == Agreement::None {
                ranks = Verdict::DependsOnRanks;
            }
            gap.relative()
        };
        let mut difference = |serial: Outcome| {
            let of_misfit = terms.values().map(|terms| terms[0]).fold(0.0, f64::max);
            let misfits = weigh([&[outcome.misfit], &[serial.misfit]], of_misfit, tolerance.misfit);
            let gradients = outcome.gradient.iter().zip(serial.gradient.values());
            let each = gradients.map(|((name, ours), theirs)| {
                weigh([&ours.elements, &theirs.elements], terms[name][1], tolerance.gradient)
            });
            each.fold(misfits, f64::max)
        };
        let alone = Options { memory: None, machines: None, ..options.clone() };
        let one_rank = match problem.program.ranks.len() {
            1 => OneRank::Skipped("the model already runs on one rank".into()),
            _ => match one_rank()
                .and_then(|problem| self.gradient(&problem, &alone, watch)?.with_gradient_loaded())
            {
                Ok(serial) => OneRank::Difference(difference(serial)),
                Err(Error::Input(why) | Error::Model(why) | Error::Refused(why)) => {
                    OneRank::Skipped(why)
                }
                Err(error) => return Err(error),
            },
        };
        if matches!(one_rank, OneRank::Skipped(_)) && compared.program.reference.is_some() {
            self.gradient(compared, options, watch)?;
        }
        let verdict = inputs.values().map(|sweep| sweep.verdict).fold(ranks, Verdict::max);
        Ok(Check {
            verdict,
            passed: verdict <= Verdict::Kink,
            misfit: outcome.misfit,
            inputs,
            one_rank,
            gfortran: Gfortran::applies_to(compared)
                .then(|| Gfortran::Skipped("a saved program has no source".into())),
            not_compared_with_gfortran: (compared.program.notes.keys())
                .filter_map(|note| Some(note.strip_prefix(Gfortran::NOT_COMPARED)?.into()))
                .collect(),
        })
    }

    /// Tests the gradient for one input.
    fn sweep(
        &self,
        problem: &Problem,
        name: &Arc<str>,
        misfit: f64,
        gradient: &Tensor,
        options: &Options,
        watch: Watch,
    ) -> Result<Sweep> {
        let streamed = || Error::Input(format!("a check cannot move the stream `{name}`"));
        let (start, mut moved) = (problem.inputs.get(name).ok_or_else(streamed)?, problem.clone());
        let loosest_solve = loosest_solve(problem);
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
                    Ok(Some(Found {
                        misfit,
                        gradient: gradient.unwrap_or_default(),
                        loosest_solve,
                    }))
                }
                Ok(_) | Err(Error::Model(_)) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let found = Found { misfit, gradient: gradient.elements.to_vec(), loosest_solve };
        input::check(&start.elements, &found, &mut run)
    }
}

fn loosest_solve(problem: &Problem) -> f64 {
    let note = problem.program.notes.get(RankTolerance::LOOSEST_SOLVE);
    note.and_then(|note| note.parse().ok()).unwrap_or(0.0)
}

pub(crate) fn norm(elements: impl IntoIterator<Item = f64>) -> f64 {
    elements.into_iter().fold(0.0, f64::hypot)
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
                 nearby, its solvers stop too soon, or the misfit hardly changes. Try a shorter run, \
                 a smaller tolerance, or another point."
            }
            Self::DependsOnRanks => {
                "the answer depends on the rank count. Look at the model's halos, and at what each \
                 rank adds to the misfit."
            }
            Self::DiffersFromGfortran => {
                "the traced program has other values than its build. Unless it is chaotic, or reads \
                 what it has not set or an omitted routine changes, this is a bug."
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
        match &self.gfortran {
            Some(Gfortran::Difference(x)) => writeln!(f, "gfortran's build differs by {x:.1e}")?,
            Some(Gfortran::Skipped(why)) => writeln!(f, "{}{why}", Gfortran::NOT_COMPARED)?,
            None => {}
        }
        for part in &self.not_compared_with_gfortran {
            writeln!(f, "{}{part}", Gfortran::NOT_COMPARED)?;
        }
        write!(f, "verdict: {}", self.verdict)
    }
}
