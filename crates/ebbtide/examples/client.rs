//! A gradient of a saved program, from Rust. `bench/waits.py` times it.

use ebbtide::{Client, Options, Problem, load_program, watching};
use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [command, program, inputs, out, dir] = &paths[..] else {
        return Err("give the ebbtide command, a program, INPUTS.npz, OUT.npz and a folder".into());
    };
    let client = Client::embedded(command, Some(dir))?;
    let problem = Problem::from_npz(load_program(program)?, inputs)?;
    let options = Options { fresh: true, ..Options::default() };
    let outcome = watching(|watch| client.gradient(&problem, &options, watch))?;
    outcome.save_npz(out, Some(inputs))?;
    println!("{}", outcome.to_json());
    Ok(())
}
