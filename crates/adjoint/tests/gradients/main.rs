//! Models are traced, differentiated and run on the real runtime.

mod case;
mod control;
mod edges;
mod fixed_points;
mod messages;
mod random;
mod rules;
mod structure;
mod traps;
