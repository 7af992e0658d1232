//! A second division of a job among fewer ranks, whose answer the job's must agree with.
//!
//! They run as one program, which `join` makes. So schedules, checkpoints and recoveries cover both,
//! and know of neither.

mod aliases;
mod gap;
mod join;
mod magnitudes;
mod rank_check;
mod released;
mod team;

pub use aliases::Aliases;
pub use gap::{Agreement, Gap};
pub use rank_check::{OutputStanding, RankCheck, Standing};

use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    #[serde(deserialize_with = "crate::classes::one_for_a_rank")]
    pub ranks: Vec<RankProgram>,
    /// Where to look if the answers differ.
    pub advice: Arc<str>,
    /// The lines whose terms are not compared. The reference takes them from the job's ranks.
    #[serde(default)]
    pub own_lines: Vec<Arc<str>>,
    /// The messages of the model's own checks. They may fail in a later run and not end the job, since
    /// a right model may lack the room to run on fewer ranks.
    #[serde(default)]
    pub excused_checks: BTreeSet<Arc<str>>,
    #[serde(default)]
    pub tolerance: RankTolerance,
    /// Whether the user has accepted a comparison of the misfit and the outputs alone.
    #[serde(default)]
    pub is_forward: bool,
}

/// How far two divisions may be apart, relative to the L2 norm.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankTolerance {
    /// For the outputs too.
    pub misfit: f64,
    pub gradient: f64,
}

impl Default for RankTolerance {
    /// Sums in another order differ by far less, unless the model makes their rounding grow.
    fn default() -> Self {
        Self { misfit: 1e-8, gradient: 1e-8 }
    }
}

impl RankTolerance {
    /// The note that has the greatest tolerance of a model's solvers.
    pub const LOOSEST_SOLVE: &str = "loosest solve";

    /// The library's solvers take the same turns on any ranks, so they loosen nothing in the misfit.
    /// But the division rounds the cotangents that they are given.
    pub fn with_solvers(loosest: f64) -> Self {
        let usual = Self::default();
        Self { gradient: usual.gradient.max(loosest), ..usual }
    }
}

/// What may follow the job's own run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Run {
    /// The model on fewer ranks, without the terms that are not compared.
    Reference,
    /// The job again, with only those terms.
    OwnTerms,
}

impl Run {
    pub const COUNT: usize = 2;
}

impl Reference {
    /// In their order.
    pub fn runs(&self) -> impl Iterator<Item = Run> + use<> {
        let own = (!self.own_lines.is_empty()).then_some(Run::OwnTerms);
        [Run::Reference].into_iter().chain(own)
    }

    /// What a result says if the two agree. The `shortfall` is why this is no run on one rank, or
    /// on the fewest. It then finds most mistakes, but not one that both counts share.
    pub fn rank_check(&self, shortfall: Option<&str>) -> RankCheck {
        let RankTolerance { misfit, gradient } = self.tolerance;
        let mut run = format!("a run on {}", RankCount(self.ranks.len()));
        let usual = RankTolerance::default();
        if self.tolerance != usual {
            run += &match misfit {
                _ if misfit == gradient => format!(", to {gradient:e}"),
                _ if misfit == usual.misfit => format!(", to {gradient:e} in the gradient"),
                _ => format!(", to {misfit:e} in the misfit and {gradient:e} in the gradient"),
            };
        }
        let check = match shortfall {
            None => Standing::Shown.saying(format!("compared with {run}")),
            Some(why) => {
                Standing::Short.saying(format!("not compared with one rank, {why}, but with {run}"))
            }
        };
        self.but_for_own(check)
    }

    /// What a result says, given what holds for the terms that are not each rank's own.
    pub fn but_for_own(&self, check: RankCheck) -> RankCheck {
        let own = "not compared in the terms that are each rank's own";
        match self.own_lines.is_empty() {
            true => check,
            false => RankCheck { text: format!("{own}. The rest is {check}").into(), ..check },
        }
    }
}

/// Prints as ``the output `a` `` or ``the outputs `a`, `b` ``.
pub fn outputs_text(names: &[Arc<str>]) -> String {
    format!("the output{} `{}`", if names.len() == 1 { "" } else { "s" }, names.join("`, `"))
}

/// Prints as `1 rank` or `4 ranks`.
pub struct RankCount(pub usize);

impl std::fmt::Display for RankCount {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} rank{}", self.0, if self.0 == 1 { "" } else { "s" })
    }
}

impl ClassedProgram {
    pub fn rank_check(&self) -> RankCheck {
        RankCheck::of(&self.notes, self.ranks.len())
    }

    /// The program without its reference, whose results then say that they were not compared.
    pub fn uncompared(&self) -> Self {
        let mut program = self.clone();
        if program.reference.take().is_some() {
            let text = "not compared, since the comparison was turned off";
            Standing::Waived.saying(text).note_in(&mut program.notes);
        } else if self.check_reference().is_err() {
            RankCheck { standing: Standing::Waived, ..self.rank_check() }
                .note_in(&mut program.notes);
        }
        program
    }

    /// Refuses a job whose answer nothing would check, until the user has said that this is meant.
    pub fn check_reference(&self) -> Result<(), String> {
        match self.rank_check() {
            check if check.standing == Standing::NoReference => Err(format!(
                "this model is {check}. So nothing would show a mistake in its division among the \
                 ranks. Let it run on fewer, or do without: give `--no-compare`, or use \
                 `eb.trace(..., compare=False)` (Rust: `Program::uncompared`)"
            )),
            _ => Ok(()),
        }
    }

    /// The program with only a forward run of its reference, which holds no snapshots.
    pub fn compared_forward(&self) -> Self {
        let mut program = self.clone();
        if let Some(reference) = program.reference.as_mut().filter(|it| !it.is_forward) {
            reference.is_forward = true;
            let mut check = self.rank_check();
            check.text = format!("not compared in its gradient. Its forward run is {check}").into();
            if check.standing == Standing::Shown {
                check.standing = Standing::Waived;
            }
            check.note_in(&mut program.notes);
        }
        program
    }

    /// The same program, with these tolerances for its comparison where its own are less.
    pub fn compared_within(&self, misfit: f64, gradient: f64) -> Self {
        let mut program = self.clone();
        if let Some(Reference { tolerance, .. }) = &mut program.reference {
            tolerance.misfit = tolerance.misfit.max(misfit);
            tolerance.gradient = tolerance.gradient.max(gradient);
        }
        program
    }
}
