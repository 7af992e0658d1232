//! Names this build of the engine by its sources, so that the name is the same on every machine.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::{fs, io};
use twox_hash::XxHash3_64;

/// These have no part in a rank's bits, or in the layout of its checkpoints.
const AROUND_THE_ENGINE: [&str; 14] = [
    "backup",
    "client",
    "cluster",
    "controller",
    "ebbtide",
    "fortran",
    "fuzz",
    "gateway",
    "model",
    "node",
    "persist",
    "protocol",
    "python",
    "store",
];

const SCHEMA: &str = "../protocol/formats/cluster.jsonl";

fn main() -> io::Result<()> {
    let mut hasher = XxHash3_64::new();
    for member in sorted(Path::new(".."))? {
        let sources = member.join("src");
        if sources.is_dir() && !AROUND_THE_ENGINE.iter().any(|name| member.ends_with(name)) {
            println!("cargo::rerun-if-changed={}", sources.display());
            add(&sources, &mut hasher)?;
        }
    }
    // A worker's orders and results have this format, so a build has only one version of it.
    println!("cargo::rerun-if-changed={SCHEMA}");
    hasher.write(&fs::read(SCHEMA)?);
    println!("cargo::rustc-env=EBBTIDE_BUILD=build {:020}", hasher.finish());
    Ok(())
}

fn sorted(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn add(folder: &Path, hasher: &mut XxHash3_64) -> io::Result<()> {
    for path in sorted(folder)? {
        if path.is_dir() {
            add(&path, hasher)?;
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            hasher.write(&fs::read(path)?);
        }
    }
    Ok(())
}
