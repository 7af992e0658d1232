//! Models run through the whole engine in this process, against plain serial code.

mod arrays;
mod blocks;
mod collectives;
mod control;
mod grid;
mod grouping;
mod grouping_at_random;
mod harness;
mod mesh;
mod messages;
mod mistakes;
mod mixed_steps;
mod mixed_terms;
mod overlaps;
mod replicated;
mod traps;
