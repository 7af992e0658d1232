//! What shows that an answer is that of the serial run, if anything does.

use super::released;
use crate::Notes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The notes in which it goes from a program to its results.
const TEXT: &str = "rank_check";
const STANDING: &str = "standing";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankCheck {
    pub standing: Standing,
    /// For the user. It follows "this result is".
    pub text: Arc<str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[derive(strum::EnumString, strum::IntoStaticStr)]
pub enum Standing {
    /// It is proved to be the serial run, or is compared with the fewest ranks.
    Shown,
    /// There is nothing to compare, or the user has done without.
    Waived,
    /// No fewer ranks do the whole model.
    NoReference,
    /// The comparison shows less than one with the serial run would.
    Short,
}

impl Standing {
    pub fn saying(self, text: impl Into<Arc<str>>) -> RankCheck {
        RankCheck { standing: self, text: text.into() }
    }
}

impl RankCheck {
    pub const NO_MISFIT: &str = "nothing to compare, since the model has no misfit";
    pub const ONLY_OWN: &str =
        "not compared, since the model says that its terms are each rank's own";
    /// The note that names the first line which keeps a compared model from being proved.
    pub const LOST_AT: &str = "unproved_at";
    /// These come before a list of outputs.
    pub const UNPROVED: &str = ", but for ";
    pub const DIFFERING: &str = ", which has other numbers for ";

    /// Whether an output is left unchecked only because the misfit needs no comparison.
    pub fn passes_over(&self, output: &str) -> bool {
        [Self::NO_MISFIT, Self::ONLY_OWN].contains(&&*self.text)
            || self.lists(Self::UNPROVED, output)
    }

    /// Whether the reference wrote an output differently.
    pub fn differs_in(&self, output: &str) -> bool {
        self.lists(Self::DIFFERING, output)
    }

    fn lists(&self, heading: &str, output: &str) -> bool {
        self.text.split_once(heading).is_some_and(|(_, list)| list.contains(&format!("`{output}`")))
    }

    /// That of a program on so many ranks, or of its result.
    pub fn of(notes: &Notes, ranks: usize) -> Self {
        let text = Self::text_of(notes, ranks);
        let standing = notes.get(STANDING).and_then(|name| name.parse().ok());
        standing.unwrap_or_else(|| released::standing(text)).saying(text)
    }

    pub fn text_of(notes: &Notes, ranks: usize) -> &str {
        match notes.get(TEXT) {
            Some(text) => text,
            None if ranks == 1 => "this is the run on one rank",
            None => "not compared, since an earlier version traced the program",
        }
    }

    pub fn note_in(self, notes: &mut Notes) {
        notes.insert(STANDING.into(), <&str>::from(self.standing).into());
        notes.insert(TEXT.into(), self.text);
    }
}

impl std::fmt::Display for RankCheck {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.text)
    }
}
