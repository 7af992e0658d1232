//! A job that does not fit in its memory.

use crate::Size;
use serde::{Deserialize, Serialize};
use std::fmt;

/// Why no schedule fits, and what would.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub struct Refusal {
    /// Whether the machines' memory is what is short. The sizes are then for all ranks together.
    pub of_machines: bool,
    pub given_bytes: u64,
    /// The least that stays within `max_recompute`.
    pub least_bytes: u64,
    /// The least that any schedule fits.
    pub least_at_all_bytes: u64,
    pub max_recompute: f64,
    /// The repeats for each step that the given memory would take, if any schedule fits it.
    pub recompute: Option<f64>,
    /// Whether a loop's steps are grouped, which takes more memory than running them as written.
    #[serde(default)]
    pub is_grouped: bool,
    /// Whether the sizes include a run on fewer ranks, with which the job is compared.
    #[serde(default)]
    pub is_compared: bool,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let given = Size(self.given_bytes);
        match self.of_machines {
            true => {
                write!(f, "the machines have {given} of memory for this job, which is too little")?
            }
            false => write!(f, "a memory budget of {given} a rank is too small")?,
        }
        write!(f, ": the job needs {}", Size(self.least_bytes))?;
        // No limit travels as the greatest finite number, since JSON has no infinity.
        if self.max_recompute < u64::MAX as f64 {
            write!(f, " to repeat its steps at most {} times", self.max_recompute)?;
        }
        write!(f, ", and no schedule fits in less than {}", Size(self.least_at_all_bytes))?;
        self.recompute.map_or(Ok(()), |times| {
            write!(
                f,
                ". To run in {given}, raise max_recompute to {}",
                (times * 100.0).ceil() / 100.0
            )
        })?;
        if self.is_grouped {
            write!(
                f,
                ". Steps that share an exchange need more: try `exchange_every=1` on the grid"
            )?;
        }
        if self.is_compared {
            write!(
                f,
                ". That includes the run on fewer ranks with which the job is compared. To compare only \
                 the misfit and the outputs, in less memory, trace the model with `compare=\"forward\"` \
                 or give `--compare-forward`. `compare=False` or `--no-compare` compares nothing"
            )?;
        }
        Ok(())
    }
}
