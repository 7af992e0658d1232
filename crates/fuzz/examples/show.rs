//! Prints the random program of a seed, and each rank's sweeps. A trap's name may follow the seed.

use ebbtide_fuzz::{Trap, generate};

fn main() {
    let seed = std::env::args().nth(1).and_then(|seed| seed.parse().ok()).expect("a seed");
    let name = std::env::args().nth(2);
    let trap = [Trap::Closure, Trap::Pole].into_iter().find(|t| name == Some(format!("{t:?}")));
    let program = generate(seed, trap).program;
    println!("{program:#}");
    let ranks = ebbtide_compiler::compile(&program, &program.default_wrt, false).unwrap().ranks;
    ranks.iter().zip(0..).for_each(|(sweeps, rank)| println!("sweeps of rank {rank}\n{sweeps:#}"));
}
