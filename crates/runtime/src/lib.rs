//! Plans jobs, and runs their ranks as resumable tasks.
//!
//! [`prepare`] turns a program into a [`PlannedJob`], once. Each [`Worker`] runs some of its
//! ranks and gives a [`Share`], and [`merge`] makes the [`Outcome`]. [`run`] does all three in one
//! process. This crate knows nothing of consensus, and opens no sockets.

mod checkpoint;
mod code;
mod comparison;
mod coroutine;
mod deployment;
mod hold;
mod inputs;
mod local;
mod merging;
mod origin;
mod planning;
mod profile;
mod rank;
mod scheduler;
mod shares;
mod worker;

pub use checkpoint::*;
pub use comparison::Compared;
pub use deployment::*;
pub use ebbtide_blocks::THREAD_NAME as LANE_THREADS;
pub use ebbtide_compiler::{Care, insist_on};
pub use ebbtide_contract::{
    Area, Error, Excess, Idleness, MachineShare, ModelFailure, Outcome, Progress, Statistics,
};
pub use ebbtide_ir::Rank;
pub use ebbtide_schedule::{Refusal, Size};
pub use inputs::*;
pub use local::*;
pub use merging::{Merger, Outline, merge};
pub use planning::*;
pub use profile::*;
pub use shares::{Ask, Parcel, Share, ShareIndex, ShareRows};
pub use worker::*;

/// Names the arithmetic in jobs' ids and logbooks' keys. It follows the sources, so that no fix can
/// be hidden by a result that was saved before it.
pub fn numerics_version() -> u32 {
    build() as u32
}

/// Differs between any two builds of the engine whose sources differ. No build uses another's
/// checkpoints.
// Every edit changes it, so each function that it was inlined into would be compiled again.
#[inline(never)]
pub fn build() -> u64 {
    // It stays one text in the executable, where a test changes it to have a second build.
    let (_, number) = std::hint::black_box(env!("EBBTIDE_BUILD")).split_at("build ".len());
    number.parse().expect("the build script gives a number")
}
