//! A second division of a job among other ranks, whose answer the job's must agree with.
//!
//! They run as one program, which `join` makes. So schedules, checkpoints and recoveries cover both,
//! and know of neither.

mod fallback;
mod join;
mod nudge;
mod stages;
mod team;

pub use fallback::Fallbacks;
pub use nudge::{chain_at, ties_at};

use crate::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Among a program's notes, that which says whether its answer was proved or compared.
pub const RANK_CHECK: &str = "rank_check";
/// Begins a later run's names for inputs and outputs, so that it gets results of its own.
/// It also begins the message of a check that may fail in the reference and not end the job.
const ALIAS: char = '\0';

/// What shows that a program's answer is that of the serial run, if anything does.
pub fn rank_check(notes: &Notes, ranks: usize) -> &str {
    match notes.get(RANK_CHECK) {
        Some(note) => note,
        None if ranks == 1 => "this is the run on one rank",
        None => "not compared, since an earlier version traced the program",
    }
}

/// Whether a [`rank_check`] tells of a comparison that fell short of what the model allows.
pub fn falls_short(rank_check: &str) -> bool {
    let reasons = ["not compared with one rank", "not compared, since a check failed", "undecided"];
    let of_others = rank_check.strip_prefix(BUT_FOR_OWN).unwrap_or(rank_check);
    reasons.iter().any(|reason| of_others.starts_with(reason))
}

/// Begins the note of a model that has both terms of its ranks' own and others.
pub const BUT_FOR_OWN: &str = "not compared in the terms that are each rank's own. The rest is ";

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
    /// The lines at which the division decides how a sum is rounded, or how a tie is shared.
    #[serde(default)]
    pub delicate_lines: Vec<Arc<str>>,
    /// The model on one rank, if a job that has fallen back still has room for its forward run.
    #[serde(skip)]
    pub serial: Option<Division>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Division {
    #[serde(deserialize_with = "crate::classes::one_for_a_rank")]
    pub ranks: Vec<RankProgram>,
}

/// What may follow the job's own run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Run {
    /// The model on fewer ranks, without the terms that are each rank's own.
    Reference,
    /// The job again, with only those terms.
    OwnTerms,
    /// The reference again, with its delicate lines nudged. It shows how much they can matter.
    Nudged,
    /// The model on one rank, with no gradient, beside a reference that has more.
    Serial,
}

impl Run {
    pub const COUNT: usize = 4;

    /// Its name for an input or an output.
    pub fn alias(self, name: &str) -> Arc<str> {
        format!("{}{name}", String::from_iter(vec![ALIAS; self as usize + 1])).into()
    }
}

impl Reference {
    /// What the model calls an input or an output of a joined program.
    pub fn original(name: &str) -> &str {
        name.trim_start_matches(ALIAS)
    }

    /// In their order.
    pub fn runs(&self) -> impl Iterator<Item = Run> + use<> {
        let own = (!self.own_lines.is_empty()).then_some(Run::OwnTerms);
        let nudged = (!self.delicate_lines.is_empty()).then_some(Run::Nudged);
        let serial = self.serial.is_some().then_some(Run::Serial);
        [serial, Some(Run::Reference), own, nudged].into_iter().flatten()
    }

    /// Whether the nudged run moves each element of a gradient that the division can, and rounds nothing
    /// otherwise. On several ranks it would miss the ties between those.
    pub fn marks_ties(&self) -> bool {
        let is_of_ties = |line: &Arc<str>| line.starts_with(&*ties_at(""));
        let [rank] = &self.ranks[..] else { return false };
        !self.delicate_lines.is_empty()
            && self.delicate_lines.iter().all(is_of_ties)
            && !stages::Stages::of(rank, &self.delicate_lines).may_be_chosen_by_hand(rank)
    }

    /// What a result says of the terms that it has compared, given what is said of those alone.
    pub fn qualified(&self, note: &str) -> String {
        format!("{}{note}", if self.own_lines.is_empty() { "" } else { BUT_FOR_OWN })
    }

    /// What a result says if it agrees. Unless these are the fewest ranks that do the whole model,
    /// they find most mistakes, but not one that all counts above the fewest share.
    pub fn note(&self, is_fewest: bool) -> String {
        let how = match is_fewest {
            true => "compared with",
            false => "not compared with one rank, for which it is too large, but with",
        };
        self.qualified(&format!("{how} a run on {}", RankCount(self.ranks.len())))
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
    /// The program without its reference, whose results then say that they were not compared.
    pub fn uncompared(&self) -> Self {
        let mut program = self.clone();
        if program.reference.take().is_some() {
            let note = "not compared, since the comparison was turned off";
            program.notes.insert(RANK_CHECK.into(), note.into());
        }
        program
    }
}
