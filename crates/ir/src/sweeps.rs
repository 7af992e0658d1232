//! The form in which a rank's program runs: a timeline of phases, each with a block for every
//! way that one of its steps can be run.
//!
//! Each time loop is a phase, and so is each stretch before, between and after them, with one
//! step. All ranks have the same phases, with the same step counts, and reverse the same ones.
//! A stretch takes in no state in either direction: it reads fixed values, and makes more.
//!
//! A value that [`Phase::finals`] or [`Reverse::finals`] defines is *fixed*: it does not change
//! with time, any later block may use it, and no snapshot holds it. Blocks share nothing else.

use crate::{Block, Tables, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sweeps {
    pub tables: Tables,
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// The greatest number of steps of a time loop, or `None` for a stretch that runs once.
    pub steps: Option<u64>,
    /// The fixed values that are the first step's state. A stretch that runs once has none.
    pub initial: Vec<Value>,
    /// The fixed values that the last step's next state becomes.
    pub finals: Vec<Value>,
    /// A step of the first pass: `(state...) -> (go_on, next state..., kept..., deferred...)`.
    pub first: Block,
    /// `(deferred...) -> ()`: the checks, records and misfits that wait for sums. It may run some
    /// steps late, in order, with its own step's `Step`.
    pub lagging: Block,
    /// `None` if no derivative flows through this phase, which then runs only once.
    pub reverse: Option<Reverse>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reverse {
    /// How many values a step keeps for its adjoint, beyond the states on either side of it:
    /// tickets, what came in messages, and single numbers that are costly to find. They are stored
    /// with the state that the step made.
    pub kept: usize,
    /// A repeated step: `(state...) -> (next state..., kept...)`. It sends and receives the same
    /// messages as `first`, but leaves out checks, records, misfits and the sums only they need.
    pub again: Block,
    /// `() -> (adjoint state...)`, before the last step is reversed.
    pub start: Block,
    /// `(state..., next state..., kept..., adjoint state...) -> (adjoint state...)`. The adjoint
    /// state includes the running cotangents of the fixed values that the phase reads.
    pub step: Block,
    /// The fixed values that the adjoint state becomes once the first step is reversed.
    pub finals: Vec<Value>,
}

impl Sweeps {
    pub fn blocks_mut(phases: &mut [Phase]) -> impl Iterator<Item = &mut Block> {
        phases.iter_mut().flat_map(|phase| {
            let reverse =
                phase.reverse.iter_mut().flat_map(|r| [&mut r.again, &mut r.start, &mut r.step]);
            [&mut phase.first, &mut phase.lagging].into_iter().chain(reverse)
        })
    }
}
