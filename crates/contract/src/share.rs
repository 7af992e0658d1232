//! A job's part of a machine.

use serde::{Deserialize, Serialize};

/// A rank with a core to itself has nothing to do while its messages travel. This is how much longer
/// that makes it,
const ALONE: f64 = 1.2;
/// and this is the least for a machine on which any two ranks must take turns.
const IN_TURNS: f64 = 1.7;

/// What a job's ranks may use of one machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineShare {
    pub cores: usize,
    pub bytes: u64,
    /// Of one core, in any unit that all the machines share.
    pub speed: f64,
}

impl MachineShare {
    pub fn power(&self) -> f64 {
        self.cores as f64 * self.speed
    }

    /// How long it takes over so much `work`, of which the busiest rank has `longest`.
    pub fn time(&self, work: f64, longest: f64) -> f64 {
        let of_core = work / self.cores as f64;
        (if of_core <= longest { ALONE * longest } else { of_core.max(IN_TURNS * longest) })
            / self.speed
    }
}
