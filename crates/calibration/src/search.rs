//! A search as its caller sees it: the questions that it asks, and the answers that it is told.

use crate::confirmation::confirm;
use crate::curvature::Curvature;
use crate::descent::{Descent, Stage};
use crate::increment::Increment;
use crate::terrain::{Answer, Asking, Question, Sounding, Terrain};
use crate::vector::{Vector, is_zero};
use crate::{Comparison, Controls, Failure, Point};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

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
    RanAway,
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
            Self::RanAway => write!(
                f,
                "values have grown over a thousandfold, and may lie on a plateau or only fit noise: \
                 give them a `prior_sigma` or `bounds`, or a `scale` if they are that large"
            ),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Search {
    controls: Arc<Controls>,
    limits: Limits,
    /// Whether it is still at a start that no variables stand for.
    is_opening: bool,
    /// Once the start is known.
    descent: Option<Descent>,
    /// To the questions of the present stage.
    answers: Vec<Answer>,
    told: usize,
    /// The latest question, with its values.
    asked: Option<(Question, Vector)>,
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
            is_opening: controls.has_opening(),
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
        const OTHER_VECTORS: usize = 96;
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
            let (values, comparison) = (self.values(&question.z), question.comparison);
            (self.asked, self.is_waiting) = (Some((question, values.clone())), true);
            Ok(Step::Ask { values, comparison })
        })
    }

    /// Answers [`Step::Ask`] with the misfit and its gradient for the values.
    pub fn tell(&mut self, answer: Result<(f64, &[f64]), Failure>) {
        let asked = self.asked.as_ref().filter(|_| self.is_waiting);
        let (Question { z, .. }, _) = asked.expect("a question is open");
        let from = self.descent.as_ref().map(|descent| &descent.best);
        let sounding = |found| Sounding::new(&self.controls, (z, from), found, self.told).into();
        self.answers.push(answer.map(sounding));
        (self.told, self.is_waiting) = (self.told + 1, false);
    }

    /// Answers [`Step::Multiply`]. If the model failed, the search makes do with what it has.
    pub fn tell_product(&mut self, product: Option<&[f64]>) {
        let both = self.increment.as_mut().zip(self.descent.as_mut());
        let (increment, descent) = both.expect("a product is wanted");
        let learnt = increment.tell(&Terrain::new(&self.controls, &[]), &descent.best, product);
        // Where smoothed values meet their bounds, the step is found from what the products told.
        if let Some([step, change]) = learnt.filter(|_| descent.best.contact.is_some()) {
            descent.remember(&step, &change, 0.0);
        }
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

    fn values(&self, z: &[f64]) -> Vector {
        if self.is_opening { self.controls.opening(z) } else { self.controls.values(z) }
    }

    fn run(&mut self) -> Asking<Result<Step, Failure>> {
        if let Some(Descent { stage: stage @ Stage::Judging { .. }, .. }) = &mut self.descent
            && self.is_opening
        {
            self.is_opening = self.limits.iterations == 0;
            *stage =
                if self.is_opening { Stage::Ended(Ok(End::Iterations)) } else { Stage::Entering };
        }
        loop {
            let terrain = Terrain::new(&self.controls, &self.answers);
            if let Some(descent @ Descent { stage: Stage::Aiming, .. }) = &mut self.descent
                && self.is_gauss_newton
            {
                let (best, units) = (&descent.best, descent.free_units(&terrain, &descent.best));
                let new = || Increment::new(&self.controls, best, units, descent.first);
                let increment = self.increment.get_or_insert_with(new);
                if let Some(direction) = increment.question(&self.controls) {
                    return Ok(Ok(Step::Multiply { values: increment.values.clone(), direction }));
                }
                let step = self.increment.take().and_then(|increment| increment.step(best));
                let is_loose = best.contact.as_ref().is_none_or(|x| is_zero(&x.forces));
                let step = step.filter(|step| is_loose && terrain.clearance(best, step) >= 1.0);
                descent.stage = step.map_or(Stage::Aiming, Stage::Stepping);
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
            let (point, stage) = (descent.best.clone(), descent.stage.clone());
            let values = || match &self.asked {
                Some((question, values)) if question.z == *point.z => values.clone(),
                _ => self.values(&point.z),
            };
            return Ok(match stage {
                Stage::Judging { .. } => Ok(Step::Reached { values: values(), point }),
                Stage::Ended(end) => {
                    end.map(|end| Step::Ended { values: values(), point: point.clone(), end })
                }
                _ => continue,
            });
        }
    }
}
