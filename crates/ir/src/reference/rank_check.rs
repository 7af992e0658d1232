//! What shows that an answer is that of the serial run, if anything does.

use super::{outputs_text, released};
use crate::Notes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The notes in which it goes from a program to its results.
const TEXT: &str = "rank_check";
const STANDING: &str = "standing";
/// An output's name follows.
const STANDING_OF: &str = "standing of ";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankCheck {
    pub standing: Standing,
    /// For the user. It follows "this result is", and no code reads it.
    pub text: Arc<str>,
    /// By the output's name.
    pub(super) exceptions: BTreeMap<Arc<str>, OutputStanding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[derive(strum::EnumString, strum::IntoStaticStr)]
pub enum Standing {
    /// It is proved to be the serial run, or is compared with the fewest ranks.
    Shown,
    /// There is nothing to compare, or the user has done without.
    Waived,
    /// The model cannot be traced on fewer ranks. Its jobs are refused until the comparison is waived.
    NoReference,
    /// The comparison shows less than one with the serial run would.
    Short,
    /// Release 0.3.0 and earlier found no term to compare, and so looked at no output.
    NoSharedMisfit,
}

/// Why an output does not share the misfit's standing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[derive(strum::EnumString, strum::IntoStaticStr)]
pub enum OutputStanding {
    /// The model says that it changes with the rank count.
    Own,
    /// Release 0.3.0 and earlier did not compare it if the misfit was proved.
    Unproved,
    /// Those releases saved it though the reference wrote other numbers.
    Differing,
}

impl Standing {
    pub fn saying(self, text: impl Into<Arc<str>>) -> RankCheck {
        RankCheck { standing: self, text: text.into(), exceptions: BTreeMap::new() }
    }
}

impl RankCheck {
    /// The note that names the first line which keeps a compared model from being proved.
    pub const LOST_AT: &str = "unproved_at";

    /// Sets apart the outputs that are the ranks' own, and says so.
    pub fn except(mut self, outputs: &[Arc<str>]) -> Self {
        if !outputs.is_empty() {
            self.text = format!("{self}, but for {}", outputs_text(outputs)).into();
            self.exceptions.extend(outputs.iter().map(|name| (name.clone(), OutputStanding::Own)));
        }
        self
    }

    /// Adds a sentence for the user.
    pub fn remark(&mut self, sentence: &str) {
        self.text = format!("{self}. {sentence}").into();
    }

    /// Whether an output was left unchecked by an earlier release.
    pub fn passes_over(&self, output: &str) -> bool {
        self.standing == Standing::NoSharedMisfit
            || self.exceptions.get(output) == Some(&OutputStanding::Unproved)
    }

    pub fn is_own(&self, output: &str) -> bool {
        self.exceptions.get(output) == Some(&OutputStanding::Own)
    }

    /// That of a program on so many ranks, or of its result.
    pub fn of(notes: &Notes, ranks: usize) -> Self {
        let text = Self::text_of(notes, ranks);
        let Some(standing) = notes.get(STANDING).and_then(|name| name.parse().ok()) else {
            return released::rank_check(text);
        };
        let exceptions = notes.iter().filter_map(|(note, name)| {
            Some((note.strip_prefix(STANDING_OF)?.into(), name.parse().ok()?))
        });
        Self { standing, text: text.into(), exceptions: exceptions.collect() }
    }

    pub fn text_of(notes: &Notes, ranks: usize) -> &str {
        match notes.get(TEXT) {
            Some(text) => text,
            None if ranks == 1 => "this is the run on one rank",
            None => "not compared, since an earlier version traced the program. Trace it again",
        }
    }

    pub fn note_in(self, notes: &mut Notes) {
        notes.insert(STANDING.into(), <&str>::from(self.standing).into());
        notes.insert(TEXT.into(), self.text);
        for (output, standing) in self.exceptions {
            notes.insert(format!("{STANDING_OF}{output}").into(), <&str>::from(standing).into());
        }
    }
}

impl std::fmt::Display for RankCheck {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.text)
    }
}
