//! Messages between ranks, matched the same way on every run.
//!
//! A worker process has one [`Exchange`], and each of its ranks an [`Endpoint`]. All ranks follow
//! one schedule, and a position in it is a *turn*: one step, run for the first time, repeated or
//! reversed. Nothing here blocks, reads a clock or knows what an array means. Bytes leave through
//! a [`Transport`], long records and late messages through a [`Disk`], and kept payloads through a
//! [`Volume`].

mod compression;
mod direct;
mod endpoint;
mod error;
mod exchange;
mod frame;
mod index;
pub mod items;
mod kept;
mod message;
mod queue;
mod record;
mod recycled;
pub mod tcp;
#[doc(hidden)]
pub mod testing;
mod volume;

pub use compression::packed;
pub use direct::Direct;
pub use ebbtide_contract::MOST_STEPS;
pub use ebbtide_ir::MOST_TOTALS;
pub use endpoint::{
    Crowding, Endpoint, Expected, Found, Gather, MOST_A_STEP, Open, Outgoing, Overflow, Received,
    Reserve, Step,
};
pub use error::*;
pub use exchange::{Config, Exchange, Host, Receiver, Transport, Worker};
pub use index::{Extent, Index};
pub use kept::{Keeper, Keeping, Repeats};
pub use message::{MOST_ELEMENTS, Pass, Ticket};
pub use record::{Disk, EVENT_BYTES, FileDisk, RecordLimits, SavedRecord};
pub use recycled::Recycled;
pub use volume::{Allotment, Volume};

/// Locks a mutex. One that is poisoned means that the worker is already going down.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("another thread of this worker panicked")
}
