//! Checkpoint schedules, and the choice of one that fits in memory.
//!
//! A [`Schedule`] says how one time loop is reversed, and a [`Cursor`] walks it lazily. [`plan`]
//! gives every phase of a job its schedule, or a [`Refusal`]. This crate knows only counts of
//! steps and bytes.

mod binomial;
mod cursor;
mod disk;
mod early;
mod planner;
mod sharing;
mod stops;

pub use binomial::{MOST_STEPS, Schedule};
pub use cursor::{Action, Cursor};
pub use disk::{Behind, DiskLevel, DiskLimits, Holding};
pub use early::{Early, Rhythm};
pub use ebbtide_contract::{Refusal, Size};
pub use planner::{Limits, Need, Phase, Pool, peak_bytes, peaks, plan};
