//! Merging workers' shares into a job's result.

use crate::{Error, Plan, Tensor};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What one worker's ranks produced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub misfit: f64,
    pub gradients: BTreeMap<Arc<str>, Tensor>,
    /// The recorded outputs.
    pub outputs: BTreeMap<Arc<str>, Tensor>,
    /// The points at which a derivative was a convention.
    pub kinks: u64,
    pub statistics: Statistics,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub forward_s: f64,
    pub reverse_s: f64,
    /// The steps of time loops in the first pass.
    pub steps: u64,
    pub recomputed_steps: u64,
    /// The most that any rank held, as measured.
    pub peak_rank_bytes: u64,
}

impl Outcome {
    /// BLAKE3 of the misfit and the gradients' values, in name order, in hexadecimal.
    pub fn checksum(&self) -> String {
        let gradients = self.gradients.values().flat_map(|gradient| &gradient.elements);
        let bytes: Vec<u8> =
            [&self.misfit].into_iter().chain(gradients).flat_map(|x| x.to_le_bytes()).collect();
        blake3::hash(&bytes).to_hex().to_string()
    }
}

/// Merges every worker's share, in any order, adding in rank order.
pub fn merge(_plan: &Plan, _shares: Vec<Share>) -> Result<Outcome, Error> {
    todo!()
}
