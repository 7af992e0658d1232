//! Who talks to whom, and how to deal ranks out so that few messages cross.

use serde::{Deserialize, Serialize};

/// The traced communication graph, with each rank's work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Graph {
    /// Each rank's estimated nanoseconds for the whole job.
    pub work: Vec<f64>,
    /// For each rank, its peers and the bytes that pass between them in the whole job.
    pub edges: Vec<Vec<(u32, f64)>>,
}

impl Graph {
    /// Gives each rank's part. Parts get work in proportion to `weights`, with few cut edges.
    pub fn partition(&self, _weights: &[f64]) -> Vec<usize> {
        todo!()
    }
}
