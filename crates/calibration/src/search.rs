//! The stages of a search: quasi-Newton steps, probes where those stall or claim to have arrived,
//! and the comparison of the end.

use crate::confirmation::confirm;
use crate::curvature::Curvature;
use crate::increment::Increment;
use crate::levels::{self, Finding};
use crate::probes::Probes;
use crate::terrain::{Answer, Asking, Question, Sounding, Terrain};
use crate::vector::{Vector, each, most, normalised, times};
use crate::{Comparison, Controls, Failure, Point, line};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

/// Once the gradient has fallen to this part of what it was, the steps before tell nothing of it.
const STALE: f64 = 1e-12;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Limits {
    pub iterations: usize,
    /// To converge, the gradient must fall to this part of its first size.
    pub tolerance: f64,
    /// Whether the model is one that is compared with other ranks, so that each iterate must be.
    pub is_compared: bool,
}

/// What a search wants of its caller, or has to say.
pub enum Step {
    /// It must be told of the misfit and its gradient at these values.
    Ask {
        values: Vector,
        comparison: Comparison,
    },
    /// It must be told of the Gauss-Newton matrix at these values, times a change of them.
    Multiply {
        values: Vector,
        direction: Vector,
    },
    /// The start, or the next iterate.
    Reached {
        point: Point,
        values: Vector,
    },
    Ended {
        point: Point,
        values: Vector,
        end: End,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum End {
    GradientFell,
    CostSettled,
    Iterations,
    Stopped,
    TooSteep,
    Untried,
    FailsNearby(Failure),
    Kink,
}

impl End {
    pub fn is_converged(&self) -> bool {
        matches!(self, Self::GradientFell | Self::CostSettled)
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const STUCK: &str = "no lower cost was found";
        match self {
            Self::GradientFell => write!(f, "the gradient has fallen to the tolerance"),
            Self::CostSettled => write!(f, "the cost has stopped falling"),
            Self::Iterations => write!(f, "it has run all its iterations"),
            Self::Stopped => write!(f, "the callback stopped it"),
            Self::TooSteep => write!(f, "the gradient is too large to follow"),
            Self::Untried => write!(
                f,
                "{STUCK}, but the model fails on one side of cells with no gradient: give them \
                 `bounds`, or leave them out by `mask`"
            ),
            Self::FailsNearby(why) => write!(f, "{STUCK}, and the model fails nearby: {why}"),
            Self::Kink => {
                write!(f, "{STUCK}: there may be a kink here, or the `scale` may be far out")
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Search {
    controls: Arc<Controls>,
    limits: Limits,
    /// Once the start is known.
    descent: Option<Descent>,
    /// To the questions of the present stage.
    answers: Vec<Answer>,
    told: usize,
    /// The latest question, with its values and where they follow the variables.
    asked: Option<(Question, Vector, Vec<bool>)>,
    is_waiting: bool,
    is_gauss_newton: bool,
    /// The step that such a search is working out.
    increment: Option<Increment>,
}

impl Search {
    pub fn new(controls: Arc<Controls>, limits: Limits) -> Self {
        let (descent, answers, told, asked, is_waiting, is_gauss_newton, increment) =
            Default::default();
        Self {
            controls,
            limits,
            descent,
            answers,
            told,
            asked,
            is_waiting,
            is_gauss_newton,
            increment,
        }
    }

    /// About the most that a search of so many variables holds, with its caller's copies of a point.
    pub fn bytes(variables: usize) -> usize {
        const OTHER_VECTORS: usize = 64;
        size_of::<f64>() * variables * (Curvature::most_rows(variables) + OTHER_VECTORS)
    }

    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// Has it find its steps from products with the Gauss-Newton matrix.
    // Gains far fewer iterations. Off, since they take more jobs in all, and need residuals. Turn it on
    // to compare with incremental 4D-Var, or for a few inputs of very unequal weight. See
    // journal/products.md.
    pub fn by_gauss_newton(self) -> Self {
        Self { is_gauss_newton: true, ..self }
    }

    /// Goes on until it has something to ask or to say. It repeats a question until it is told the
    /// answer. It fails if the model does at the start, or if an iterate fails its comparison.
    pub fn advance(&mut self) -> Result<Step, Failure> {
        self.run().unwrap_or_else(|question| {
            let ((values, follows), comparison) =
                (self.controls.values(&question.z), question.comparison);
            (self.asked, self.is_waiting) = (Some((question, values.clone(), follows)), true);
            Ok(Step::Ask { values, comparison })
        })
    }

    /// Answers [`Step::Ask`] with the misfit and its gradient for the values.
    pub fn tell(&mut self, answer: Result<(f64, &[f64]), Failure>) {
        let asked = self.asked.as_ref().filter(|_| self.is_waiting);
        let (Question { z, .. }, _, follows) = asked.expect("a question is open");
        let sounding = |found| Sounding::new(&self.controls, (z, follows), found, self.told).into();
        self.answers.push(answer.map(sounding));
        (self.told, self.is_waiting) = (self.told + 1, false);
    }

    /// Answers [`Step::Multiply`]. If the model failed, the search makes do with what it has.
    pub fn tell_product(&mut self, product: Option<&[f64]>) {
        self.increment.as_mut().expect("a product is wanted").tell(&self.controls, product);
    }

    /// Has it end at its latest iterate, which may still have to be compared. Before the start is
    /// known, it does nothing.
    pub fn stop(&mut self) {
        if let Some(descent) = &mut self.descent {
            let stage = match &mut descent.stage {
                Stage::Confirming(next) => &mut **next,
                stage => stage,
            };
            (*stage, self.is_waiting) = (Stage::Ended(Ok(End::Stopped)), false);
            self.answers.clear();
        }
    }

    fn run(&mut self) -> Asking<Result<Step, Failure>> {
        loop {
            let terrain = Terrain::new(&self.controls, &self.answers);
            if let Some(Descent { stage: stage @ Stage::Aiming, best, first, .. }) =
                &mut self.descent
                && self.is_gauss_newton
            {
                let new = || Increment::new(&self.controls, best, terrain.free(best), *first);
                let increment = self.increment.get_or_insert_with(new);
                if let Some(direction) = increment.question(&self.controls) {
                    return Ok(Ok(Step::Multiply { values: increment.values.clone(), direction }));
                }
                let step = self.increment.take().and_then(|increment| increment.step(best));
                *stage = step.map_or(Stage::Aiming, Stage::Stepping);
            }
            let descent = match &mut self.descent {
                Some(descent) => {
                    descent.stage = descent.run_stage(&terrain, self.limits, &self.answers)?;
                    descent
                }
                None => {
                    let z = vec![0.0; self.controls.lower.len()];
                    let start = match self.limits.is_compared {
                        true => confirm(&terrain, &z)?,
                        false => terrain.visit(z, Comparison::USUAL)?,
                    };
                    match start {
                        Ok(start) => self.descent.insert(Descent::new(start, self.limits)),
                        Err(failure) => return Ok(Err(failure)),
                    }
                }
            };
            self.answers.clear();
            let point = descent.best.clone();
            let values = || match &self.asked {
                Some((question, values, _)) if question.z == *point.z => values.clone(),
                _ => self.controls.values(&point.z).0,
            };
            return Ok(match &descent.stage {
                Stage::Judging { .. } => Ok(Step::Reached { values: values(), point }),
                Stage::Ended(end) => end.clone().map(|end| Step::Ended {
                    values: values(),
                    point: point.clone(),
                    end,
                }),
                _ => continue,
            });
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    /// Whether a new iterate is the end.
    Judging {
        has_stalled: bool,
    },
    Aiming,
    Stepping(Vector),
    /// The steps have stopped helping, so it tries other lengths straight downhill.
    Stalled,
    /// Those do not help either.
    Stuck,
    /// Whether a new iterate has the answer of one rank, and what comes if it has.
    Confirming(Box<Self>),
    Ended(Result<End, Failure>),
}

#[derive(Serialize, Deserialize)]
struct Descent {
    stage: Stage,
    best: Point,
    iterations: usize,
    curvature: Curvature,
    /// The steepness at the start, and where the curvature was last forgotten.
    first: f64,
    at_restart: f64,
    /// The steepness at which it next asks whether it has converged.
    enough: f64,
    /// Why the model failed, if it has on the way to the latest iterate or since.
    failure: Option<Failure>,
    /// How far any variable may move in one step. A failure of the model cuts it, and it then doubles.
    reach: f64,
    /// How far any moved to the latest iterate.
    last_move: f64,
}

impl Descent {
    fn new(best: Point, limits: Limits) -> Self {
        Self {
            stage: Stage::Judging { has_stalled: false },
            iterations: 0,
            curvature: Curvature::default(),
            first: best.steepness,
            at_restart: best.steepness,
            enough: limits.tolerance * best.steepness,
            failure: None,
            reach: f64::INFINITY,
            last_move: 0.0,
            best,
        }
    }

    /// Gives the next stage. A stage changes nothing before its last visit, since it runs again
    /// after each.
    fn run_stage(
        &mut self,
        terrain: &Terrain,
        limits: Limits,
        answers: &[Answer],
    ) -> Asking<Stage> {
        let best = self.best.clone();
        let probes = Probes::new(terrain, &best, limits.tolerance);
        Ok(match &self.stage {
            &Stage::Judging { has_stalled } => {
                let onward = if has_stalled { Stage::Stalled } else { Stage::Aiming };
                self.judge(&probes, limits)?.unwrap_or(onward)
            }
            Stage::Aiming => {
                let step = self.curvature.newton_step(&best.gradient, terrain.free(&best));
                Stage::Stepping(step.unwrap_or_else(|| {
                    self.forget(&best);
                    match self.iterations {
                        0 => terrain.stride(&best),
                        _ => times(self.last_move, &normalised(&terrain.downhill(&best))),
                    }
                }))
            }
            Stage::Stepping(way) => {
                let found = line::search(terrain, &best, way, self.reach)?;
                let failure = answers.iter().rev().find_map(|answer| answer.clone().err());
                let Some(lower) = found else {
                    self.failure = failure.or(self.failure.take());
                    return Ok(Stage::Stalled);
                };
                let next = self.step_to(lower);
                self.reach = if failure.is_some() { self.last_move } else { 2.0 * self.reach };
                self.failure = failure;
                next
            }
            Stage::Stalled => probes.step_down()?.map_or(Stage::Stuck, |lower| {
                self.forget(&best);
                self.step_to(lower)
            }),
            Stage::Stuck => match levels::explore(&probes)? {
                Finding::Lower(lower) => self.leave_a_level(lower, limits),
                _ if !probes.is_least()? => {
                    Stage::Ended(Ok(self.failure.clone().map_or(End::Kink, End::FailsNearby)))
                }
                Finding::Untried => Stage::Ended(Ok(End::Untried)),
                Finding::Nothing => Stage::Ended(Ok(End::CostSettled)),
            },
            Stage::Confirming(next) if limits.is_compared => match confirm(terrain, &best.z)? {
                Ok(same) => {
                    self.best = same;
                    (**next).clone()
                }
                Err(difference) => Stage::Ended(Err(difference)),
            },
            Stage::Confirming(next) => (**next).clone(),
            ended @ Stage::Ended(_) => ended.clone(),
        })
    }

    /// Gives no stage if the descent is to go on.
    fn judge(&mut self, probes: &Probes, limits: Limits) -> Asking<Option<Stage>> {
        let (steepness, is_last) = (self.best.steepness, self.iterations == limits.iterations);
        if !steepness.is_finite() {
            return Ok(Some(Stage::Ended(Ok(End::TooSteep))));
        }
        if steepness <= self.enough {
            // A small part of a very steep first gradient is steep too.
            if probes.is_least()? {
                return Ok(Some(match levels::explore(probes)? {
                    Finding::Nothing => Stage::Ended(Ok(End::GradientFell)),
                    Finding::Untried => Stage::Ended(Ok(End::Untried)),
                    Finding::Lower(_) if is_last => Stage::Ended(Ok(End::Iterations)),
                    Finding::Lower(lower) => self.leave_a_level(lower, limits),
                }));
            }
            self.enough = steepness / 10.0;
        }
        Ok(is_last.then_some(Stage::Ended(Ok(End::Iterations))))
    }

    fn step_to(&mut self, lower: Point) -> Stage {
        let has_stalled = !lower.is_below(&self.best) || lower.steepness < STALE * self.at_restart;
        self.curvature.remember(&self.best, &lower);
        self.arrive(lower, has_stalled)
    }

    /// The start may have had no gradient to measure the tolerance by.
    fn leave_a_level(&mut self, lower: Point, limits: Limits) -> Stage {
        self.forget(&lower);
        self.enough = limits.tolerance * self.first.max(lower.steepness);
        self.arrive(lower, false)
    }

    fn arrive(&mut self, at: Point, has_stalled: bool) -> Stage {
        self.last_move = most(&each(at.z.len(), |i| at.z[i] - self.best.z[i]));
        (self.best, self.iterations) = (at, self.iterations + 1);
        Stage::Confirming(Stage::Judging { has_stalled }.into())
    }

    fn forget(&mut self, at: &Point) {
        (self.curvature, self.at_restart) = (Curvature::default(), at.steepness);
    }
}
