//! A second division of a job among other ranks, whose answer the job's must agree with.
//!
//! They run as one program, which `join` makes. So schedules, checkpoints and recoveries cover both,
//! and know of neither.

mod aliases;
mod fallback;
mod join;
mod rank_check;
mod released;
mod team;

pub use aliases::Aliases;
pub use fallback::Fallbacks;
pub use rank_check::{OutputStanding, RankCheck, Standing};

use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The shortfall of a job that has no room or no time for one rank.
pub const TOO_LARGE: &str = "for which it is too large";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    #[serde(deserialize_with = "crate::classes::one_for_a_rank")]
    pub ranks: Vec<RankProgram>,
    /// Where to look if the answers differ.
    pub advice: Arc<str>,
    /// Divisions among more and more ranks. A job takes the first that it has the memory for. The
    /// last may have more ranks than the job.
    #[serde(default)]
    pub fallbacks: Vec<Division>,
    /// The lines whose terms are each rank's own. The reference takes them from the job's ranks.
    #[serde(default)]
    pub own_lines: Vec<Arc<str>>,
    /// The messages of the model's own checks. They may fail in a later run and not end the job, since
    /// a right model may lack the room to run on fewer ranks.
    #[serde(default)]
    pub excused_checks: BTreeSet<Arc<str>>,
    #[serde(default)]
    pub tolerance: RankTolerance,
    /// The model on one rank, if a job that has fallen back still has room for its forward run.
    #[serde(skip)]
    pub serial: Option<Division>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Division {
    #[serde(deserialize_with = "crate::classes::one_for_a_rank")]
    pub ranks: Vec<RankProgram>,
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

/// What may follow the job's own run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Run {
    /// The model on fewer ranks, without the terms that are each rank's own.
    Reference,
    /// The job again, with only those terms.
    OwnTerms,
    /// The model on one rank, with no gradient, beside a reference that has more.
    Serial,
}

impl Run {
    pub const COUNT: usize = 3;
}

impl Reference {
    /// In their order.
    pub fn runs(&self) -> impl Iterator<Item = Run> + use<> {
        let own = (!self.own_lines.is_empty()).then_some(Run::OwnTerms);
        let serial = self.serial.is_some().then_some(Run::Serial);
        [serial, Some(Run::Reference), own].into_iter().flatten()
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

    /// Moves on to the next division, if there is one.
    pub fn fall_back(&mut self) {
        if !self.fallbacks.is_empty() {
            self.ranks = self.fallbacks.remove(0).ranks;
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
