//! The kernel compiler: fused, vectorised code with the plain interpreter's bits.
//!
//! [`fuse`] cuts every rank's blocks into kernels (`cut`), drops the extents so that ranks share
//! them (`graph`), chooses each one's loops (`schedule`) and writes it as Rust (`emit`).
//! [`Source::build`] compiles that, and [`Binary::load`] gives the [`Library`] that runs it.
//! This crate knows nothing of messages.

mod build;
mod cut;
mod emit;
mod frame;
mod graph;
mod library;
mod schedule;
mod source;
mod verdict;

pub use build::{Binary, Isa};
pub use library::Library;
pub use source::{Source, fuse};
pub use verdict::Verdict;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "cannot start rustc, which compiles a model's kernels: {0}. Install Rust, and put rustc on the PATH"
    )]
    NoCompiler(std::io::Error),
    #[error("rustc could not build the kernels:\n{0}")]
    Compile(String),
    #[error("cannot write kernels to {}: {source}", path.display())]
    Io { path: std::path::PathBuf, source: std::io::Error },
    #[error("cannot load the kernels: {0}")]
    Load(#[from] libloading::Error),
    #[error("this processor cannot run {0:?} kernels")]
    Processor(Isa),
}
