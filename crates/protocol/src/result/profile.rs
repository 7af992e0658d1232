//! What a profiled job notes outside its sweeps.

use ebbtide_contract::{Lines, wall_clock};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Stages that follow one another on one machine, each with its end on that machine's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Laps(pub Vec<(String, f64)>);

impl Laps {
    pub fn end(&mut self, stage: &str) {
        self.0.push((stage.into(), wall_clock()));
    }
}

/// The workers' own profiles are in the result's statistics.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    /// When the last epoch began, and when its result was whole, on its lead's clock.
    pub began: f64,
    pub merged: f64,
    pub preparation: Laps,
    pub kernels: BTreeMap<u32, Lines>,
    /// Each worker's place in `nodes`.
    pub seats: Vec<usize>,
    pub nodes: Vec<String>,
    /// The client's stages until the job was accepted, and from when it was seen to be saved.
    #[serde(skip)]
    pub client: [Laps; 2],
}
