use crate::{Error, Result};
use std::sync::Arc;

/// How to run a job. Only `wrt` can change the answer.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The inputs to differentiate for. With none, the model's own default.
    pub wrt: Vec<String>,
    /// Each rank's budget in bytes. With `None`, an equal share of the machines' memory.
    pub memory: Option<u64>,
    /// The most steps to repeat, for each step of the run.
    pub max_recompute: Option<f64>,
    pub machines: Option<usize>,
    pub ranks_per_process: Option<usize>,
    /// A cap on each rank's snapshots and kept payloads on local disk, in bytes.
    pub disk: Option<u64>,
    /// Runs the plain interpreter in place of compiled kernels.
    pub interpret: bool,
    /// With `None`, the widest that each processor has.
    pub vectors: Option<Vectors>,
    /// Delays messages at random from this seed, to test that no bit changes.
    pub delays: Option<u64>,
    /// Computes again, even if a result is saved.
    pub fresh: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vectors {
    Sse2,
    Avx2,
    Avx512,
}

impl Options {
    pub(crate) fn gradient_goal(&self) -> ebbtide_runtime::Goal {
        let wrt = self.wrt.iter().map(|name| Arc::from(name.as_str())).collect();
        ebbtide_runtime::Goal::Gradient { wrt }
    }

    pub(crate) fn planning(&self, goal: ebbtide_runtime::Goal) -> ebbtide_runtime::Options {
        let default = ebbtide_runtime::Options::default();
        ebbtide_runtime::Options {
            goal,
            rank_bytes: self.memory,
            max_recompute: self.max_recompute.unwrap_or(default.max_recompute),
            compiled: !self.interpret,
            ..default
        }
    }
}

/// Reads a size such as `128MiB`, `1.5 GB` or `4096`, as bytes.
pub fn parse_size(text: &str) -> Result<u64> {
    let size = text.parse::<bytesize::ByteSize>();
    size.map(|size| size.as_u64())
        .map_err(|_| Error::Input(format!("'{text}' is not a size, such as 128MiB or 2GB")))
}
