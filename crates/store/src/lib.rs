//! Immutable, checksummed blobs, in chunks that are copied across machines.
//!
//! A [`Shelf`] holds one node's chunks on its [`Disk`]. A [`Store`] spreads blobs over the shelves
//! of its [`Peers`], and [`Upkeep`] cleans, scrubs, repairs and trims. No table says where a chunk is:
//! its name ranks the nodes, and readers ask in that order. This crate knows nothing of jobs.

mod blob;
mod census;
mod disk;
mod logs;
mod parting;
mod ranking;
mod repair;
mod replicas;
mod safety;
mod sections;
mod shelf;
mod silence;
mod trimming;
mod upkeep;
mod zones;

pub use blob::{Blob, CHUNK_BYTES, ChunkId, Group, Hash, Home, Sealed};
pub use census::Room;
pub use disk::{Disk, FileDisk, blocking};
pub use logs::Logs;
pub use parting::Parting;
pub use ranking::extra_copies;
pub use repair::Backlog;
pub use replicas::{Copies, Peers, Store};
pub use safety::Shortfall;
pub use sections::{SECTION_BYTES, Sections};
pub use shelf::{RESERVE_BYTES, Reply, Request, Shelf};
pub use silence::Watched;
pub use upkeep::{Fate, Upkeep};
pub use zones::Zones;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the disk is full ({0})")]
    Full(String),
    /// Every node that is up has answered, and none has a whole copy.
    #[error("no undamaged copy is left of {0}")]
    Lost(String),
    /// A node has itself said that its disk gives errors, or hangs.
    #[error("{0}")]
    Failing(String),
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    fn arrived_damaged() -> Self {
        Self::Unavailable("a chunk arrived damaged".into())
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;
