//! Decides how a kernel runs: what to store, what to compute again, and in which loops.
//! No choice here can change a bit of the result.

pub mod anneal;
pub mod column;
mod cost;
pub mod cycles;
mod ends;
pub mod expansion;
pub mod loops;
pub mod passes;
mod prices;
pub mod regions;
mod seams;
mod search;
mod skew;
pub mod stages;

pub use search::schedule;

/// Where a kernel's stages find its arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// Where they lie.
    Direct,
    /// In rows that the caller provides. They have no ends, and outputs can be read again.
    Rows,
}
