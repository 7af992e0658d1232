//! Saved results are found again by the version of the numerics, which must follow the engine.

use ebbtide::{Problem, load_program};
use ebbtide_runtime::{Local, Options, build, numerics_version, run};
use std::process::Command;

const RELEASE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released/0.1.0");

/// Saved programs, so that no change to tracing or to a model has a part in this.
const CASES: [(&str, &str); 2] = [("ring.ebb", "short.npz"), ("coastal.ebb", "coastal.npz")];

/// The first is what every release gave. The second changed in 0.5.0, with the rounding of solves.
const PINNED: [&str; 2] = [
    "5ab1c2b50769dcbc30d64f2b5e34eb5358eb3f8adc8fe7b07738953fb6b506b2",
    "ba120976502cb8397885e333804c8718072bbd993b8261f7a2cdd0aa8fe7c2d2",
];

#[test]
fn no_result_of_an_earlier_release_is_reused() {
    assert!(![3, 4].contains(&numerics_version()));
    assert_eq!(numerics_version(), build() as u32);
}

#[test]
fn the_bits_do_not_change_unnoticed() {
    let folder = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    tar.args(["-xzf", &format!("{RELEASE}/stored.tar.gz"), "-C"]).arg(folder.path());
    assert!(tar.status().unwrap().success());
    let checksums = CASES.map(|(program, inputs)| {
        let program = load_program(&folder.path().join(program)).unwrap();
        let problem = Problem::from_npz(program, &folder.path().join(inputs)).unwrap();
        let is_read =
            |(name, _): &(_, _)| problem.program.inputs.contains_key::<std::sync::Arc<str>>(name);
        let inputs = problem.inputs.clone().into_iter().filter(is_read);
        let inputs = inputs.map(|(name, tensor)| (name, tensor.into())).collect();
        // Other tests hold the kernels to the interpreter.
        let options = Options { compiled: false, ..Options::default() };
        run(&problem.program, &inputs, &options, &Local::default()).unwrap().checksum()
    });
    assert_eq!(checksums, PINNED, "if the bits are meant to change, say so in the changelog");
}
