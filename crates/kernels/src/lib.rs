//! The kernel compiler: fused, vectorised code with the plain interpreter's bits.
//!
//! [`fuse`] cuts every rank's blocks into kernels (`cut`), drops the extents so that ranks share
//! them (`graph`), chooses each one's loops (`schedule`) and writes it as Rust (`emit`).
//! [`Source::build`] compiles that, and [`Binary::load`] gives the [`Library`] that runs it.
//! On a block, [`fuse`] makes the kernels on its fields into [`rows`].
//! This crate knows nothing of messages.

mod build;
mod compiler;
mod cut;
mod emit;
mod frame;
mod graph;
mod library;
mod network;
mod product;
mod quick;
pub mod rows;
mod schedule;
mod source;
mod verdict;

pub use build::{Binary, Isa, tidy_cache};
pub use compiler::Compiler;
pub use cut::{REACH, is_sub_stepping, why_unfused};
pub use frame::extents;
pub use library::{Form, Library, OWN_SCRATCH};
pub use source::{Source, Tuning, fuse, fuse_with, outline};
pub use verdict::Verdict;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "compiling a model needs rustc {oldest} or newer, and none was found:\n{0}\
         Get it from https://rustup.rs or with `conda install -c conda-forge rust` (neither needs \
         root), or name one in RUSTC.\n--interpret needs none, and gives the same bits more slowly.",
        oldest = compiler::OLDEST
    )]
    NoCompiler(String),
    #[error("rustc could not build the kernels:\n{0}")]
    Compile(String),
    #[error("the compiler or its linker died of SIGKILL")]
    Killed,
    #[error("cannot write kernels to {}: {source}", path.display())]
    Io { path: std::path::PathBuf, source: std::io::Error },
    #[error("cannot load the kernels: {0}")]
    Load(#[from] libloading::Error),
    #[error("this processor cannot run {0:?} kernels")]
    Processor(Isa),
}
