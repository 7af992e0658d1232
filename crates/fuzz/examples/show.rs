//! Prints the random program of a seed, and each rank's sweeps.

fn main() {
    let seed = std::env::args().nth(1).and_then(|seed| seed.parse().ok()).expect("a seed");
    let program = ebbtide_fuzz::generate(seed).program;
    println!("{program:#}");
    let ranks = ebbtide_compiler::compile(&program, &program.default_wrt, false).unwrap().ranks;
    ranks.iter().zip(0..).for_each(|(sweeps, rank)| println!("sweeps of rank {rank}\n{sweeps:#}"));
}
