//! The sizes past which a request is refused.

use crate::{Error, Result};

pub const RANKS: u64 = 65_536;
pub const INPUTS: u64 = 1024;
/// As it is uploaded.
pub const INPUT_BYTES: u64 = 1 << 40;
/// A program, an upload in one request, or a result that a node holds whole to serve it.
pub const BLOB_BYTES: u64 = 2 << 30;
/// Any other body of an HTTP request.
pub const REQUEST_BYTES: u64 = 1 << 20;
/// A message between nodes, or between a node and its worker.
pub const FRAME_BYTES: u64 = 3 << 30;
pub const UNFINISHED_JOBS: u64 = 10_000;
/// Unless the operator says otherwise.
pub const UNFINISHED_JOBS_OF_A_USER: u64 = 1000;
/// What one user has reserved and not yet used in a job.
pub const LOOSE_UPLOADS: u64 = 10_000;
/// Those with whom one user shares jobs.
pub const GUESTS: u64 = 1000;
pub const WEIGHT: u64 = 1000;
pub const LISTED_RESULTS: u64 = 50_000;
/// The name of a series.
pub const NAME_BYTES: u64 = 128;
/// A host's name and a port.
pub const ADDRESS_BYTES: u64 = 300;
/// The names and shapes of a job's inputs, and the other lists of its specification.
pub const SPEC_BYTES: u64 = 160 << 10;
/// The same for all of one user's unfinished jobs, which every controller holds in memory.
pub const SPEC_BYTES_OF_A_USER: u64 = 32 << 20;
/// The controllers cut the words of a failure to this, and those of an interruption to an eighth.
pub const MESSAGE_BYTES: usize = 16 << 10;
/// Of the refusal that stopped a calibration.
pub const REFUSAL_BYTES: usize = 400;
/// Those that a calibration tells of at once.
pub const ITERATES: u64 = 1000;
pub const THREADS: u64 = 4096;

/// The other end would hang up on a larger one, which looks like a crash and would be tried again.
pub fn check_frame(frame: &[u8]) -> Result<()> {
    check("bytes of a job that a worker sends or is sent at once", frame.len() as u64, FRAME_BYTES)
}

pub fn check(what: &str, amount: u64, limit: u64) -> Result<()> {
    if amount > limit {
        return Err(Error::Refused(format!("{what}: {amount} is past the limit of {limit}")));
    }
    Ok(())
}
