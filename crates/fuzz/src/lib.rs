//! Seeded random programs, and what must hold for each of them. `docs/random-programs.md` says how
//! to run more of them, and how to look into a failure.

mod care;
mod check;
mod compile;
mod crashes;
mod generate;
mod products;
mod reference;

pub use check::{Tally, check, check_gradient};
pub use compile::{Compiled, batches, compile};
pub use generate::{Case, Trap, generate};
pub use products::check_products;
