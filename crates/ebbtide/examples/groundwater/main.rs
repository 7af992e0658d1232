//! Wells draw down an island's groundwater. What conductivity explains the heads at the boreholes?
//!
//! After `make install`, from the top of the repository:
//!
//! ```text
//! cargo run --release --example groundwater
//! ```

mod island;
mod model;
mod picture;
mod serial;

use ebbtide::{Client, Options, Problem, watching};
use island::Island;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let island = Island::new(14, 20);
    let problem = Problem::trace(4, island.inputs(), |comm| model::groundwater(comm, &island))?;
    let client = Client::embedded(".venv/bin/ebbtide".as_ref(), None)?;
    let outcome = watching(|watch| client.gradient(&problem, &Options::default(), watch))?;
    println!("{outcome}");

    let difference = serial::difference(&island, &outcome);
    println!(
        "It differs from a serial direct solver with a hand-derived adjoint by {difference:.1e}."
    );
    std::fs::create_dir_all("out")?;
    let gradient = &outcome.gradient["log_conductivity"].elements;
    std::fs::write("out/groundwater.svg", picture::map(&island, gradient))?;
    println!("The gradient for the log of conductivity is drawn in out/groundwater.svg.");
    if difference < 1e-8 { Ok(()) } else { Err("the check failed".into()) }
}
