//! Fortran is traced and run, and compared with what gfortran makes of it.

mod arrays;
mod features;
mod harness;
mod mangled;
mod nests;
mod programs;
mod reads;
mod refusals;
