//! A job's result, as it is stored and sent.

mod origin;
mod profile;

pub use origin::Origin;
pub use profile::{Laps, Profile};

use crate::JobId;
use ebbtide_runtime::Outcome;
use serde::{Deserialize, Serialize};

/// A result, in the form in which it is stored: it describes itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub job: JobId,
    pub origin: Origin,
    pub outcome: Outcome,
    pub machines: usize,
    pub recoveries: u32,
    pub profile: Option<Profile>,
    /// Whether it was there before it was asked for, so that nothing ran.
    #[serde(skip)]
    pub reused: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verified {
    pub checksum: String,
    /// The whole copies of the result's rarest part.
    pub copies: usize,
}
