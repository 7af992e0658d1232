//! A job's result, as it is stored and sent.

mod arrays;
mod origin;
mod profile;
mod skimming;

pub use arrays::{Frame, OnDisk, Unloaded};
pub use origin::Origin;
pub use profile::{Laps, Profile};
pub use skimming::Placed;

use crate::JobId;
use ebbtide_contract::{Outcome, Tensor};
use serde::{Deserialize, Serialize};

/// A result, in the form in which it is stored: it describes itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved<A = Tensor> {
    pub job: JobId,
    pub origin: Origin,
    pub outcome: Outcome<A>,
    pub machines: usize,
    pub recoveries: u32,
    pub profile: Option<Profile>,
    /// Whether it was there before it was asked for, so that nothing ran.
    #[serde(skip)]
    pub reused: bool,
    /// What its client has left out of `outcome`, and the checksum of the whole.
    #[serde(skip)]
    pub unloaded: Option<(Unloaded, String)>,
}

impl Saved {
    pub fn checksum(&self) -> String {
        self.unloaded.as_ref().map_or_else(|| self.outcome.checksum(), |(_, it)| it.clone())
    }
}

impl<A> Saved<A> {
    fn map<B>(self, change: impl FnMut(A) -> B) -> Saved<B> {
        let Self { job, origin, outcome, machines, recoveries, profile, reused, unloaded } = self;
        Saved {
            job,
            origin,
            outcome: outcome.map(change),
            machines,
            recoveries,
            profile,
            reused,
            unloaded,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verified {
    pub checksum: String,
    /// The whole copies of the result's rarest part.
    pub copies: usize,
}
