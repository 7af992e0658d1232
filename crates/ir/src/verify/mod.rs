//! Checks that a program is well formed, whoever sent it.
//!
//! - Every value is defined before it is used, and used only inside the block that defines it.
//! - Every instruction is well typed, with its axes, regions and selections in bounds.
//! - Sizes and nesting are within the limits.
//! - A traced program defines each value once, holds nothing that only passes make, and has its
//!   time loops at the top level. Its ranks agree on those loops and on their outputs' shapes.
//! - A classed program is held to the same rules, rank by rank.
//! - So is a whole-grid program, which has no messages, and whose frame has its margin. Only it
//!   has fields, and no instruction moves, splits or mistakes their last two axes.
//! - The blocks of each phase of [`Sweeps`] fit together.
//!
//! What depends on data is left to the run: indices, peers, counts and requests. So is whether
//! messages and sums match up.

mod classes;
mod names;
mod scope;
mod sweeps;
mod traced;

pub use names::check_output_name;

use crate::{Problem, Rank};
use std::fmt;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct VerifyError {
    pub rank: Option<Rank>,
    /// The source position of the instruction at fault, if one is.
    pub site: Option<Arc<str>>,
    pub problem: Problem,
}

impl From<Problem> for VerifyError {
    fn from(problem: Problem) -> Self {
        Self { rank: None, site: None, problem }
    }
}

impl fmt::Display for VerifyError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(site) = &self.site {
            write!(f, "{site}: ")?;
        }
        if let Some(Rank(rank)) = self.rank {
            write!(f, "on rank {rank}, ")?;
        }
        write!(f, "{}", self.problem)
    }
}
