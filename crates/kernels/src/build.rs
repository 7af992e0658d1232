//! Builds a [`Source`] with `rustc`, through a cache named by content.

use crate::rows::Lanes;
use crate::source::{Exports, Source};
use crate::{Compiler, Error};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

/// The vector instructions that kernels use. All give the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Isa {
    Sse2,
    Avx2,
    Avx512,
}

impl Isa {
    /// The widest that this processor has. It also runs all the narrower ones.
    pub fn best() -> Self {
        use std::arch::is_x86_feature_detected as has;
        match has!("avx2") && has!("fma") && has!("bmi2") {
            true if has!("avx512f") && has!("avx512dq") && has!("avx512vl") => Self::Avx512,
            true => Self::Avx2,
            false => Self::Sse2,
        }
    }

    pub(crate) fn lanes(self) -> Lanes {
        Lanes(match self {
            Self::Sse2 => 2,
            Self::Avx2 => 4,
            Self::Avx512 => 8,
        })
    }

    fn features(self) -> &'static str {
        match self {
            Self::Sse2 => "+sse2",
            Self::Avx2 => "+avx2,+fma,+bmi2",
            Self::Avx512 => "+avx2,+fma,+bmi2,+avx512f,+avx512dq,+avx512vl",
        }
    }

    fn prelude(self) -> &'static str {
        match self {
            Self::Sse2 => include_str!("target/sse2.rs"),
            Self::Avx2 => include_str!("target/avx2.rs"),
            Self::Avx512 => include_str!("target/avx512.rs"),
        }
    }
}

/// A compiled library, ready to be sent to other machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binary {
    pub(crate) isa: Isa,
    pub(crate) kernels: Vec<Exports>,
    pub(crate) object: Arc<[u8]>,
    /// Its place among the sources that were built together.
    pub(crate) job: usize,
}

/// Every compiler gives the same bits, so the cache does not ask which built an entry.
const FLAGS: &str = "--edition=2021 --crate-type=cdylib --crate-name=kernels -Copt-level=3 \
    -Cpanic=abort -Clto=off -Cstrip=debuginfo";

/// Starts the name of a build's folder in the cache.
const WORK: &str = ".tmp";

/// A build that fails with less than this free is put down to the disk.
const COMPILER_ROOM_BYTES: usize = 64 << 20;

impl Source {
    pub fn kernels(&self) -> usize {
        self.kernels.len()
    }

    pub fn row_kernels(&self) -> impl Iterator<Item = &crate::rows::RowKernel> {
        (0..self.kernels.len() as u32).filter_map(|kernel| self.row_kernel(kernel))
    }

    pub fn row_kernel(&self, kernel: u32) -> Option<&crate::rows::RowKernel> {
        match &self.kernels[kernel as usize] {
            Exports::Rows(kernel) => Some(kernel),
            Exports::Whole(..) | Exports::Product => None,
        }
    }

    pub fn build(&self, isa: Isa, cache: &Path) -> Result<Binary, Error> {
        Ok(Self::build_together(&[self], isa, cache)?.remove(0))
    }

    /// One call of `rustc` for several jobs, which is cheaper than a call for each.
    pub fn build_together(jobs: &[&Self], isa: Isa, cache: &Path) -> Result<Vec<Binary>, Error> {
        let is_empty = jobs.iter().all(|source| source.kernels.is_empty());
        let object: Arc<[u8]> =
            if is_empty { [].into() } else { compile(crate_text(jobs, isa), isa, cache)?.into() };
        let binary = |(job, source): (usize, &&Self)| Binary {
            isa,
            kernels: source.kernels.clone(),
            object: object.clone(),
            job,
        };
        Ok(jobs.iter().enumerate().map(binary).collect())
    }
}

/// The prelude is a module of its own, or each kernel would import every one of the intrinsics.
fn crate_text(jobs: &[&Source], isa: Isa) -> String {
    let (common, math) = (include_str!("target/common.rs"), ebbtide_ir::MATH_SOURCE);
    let (verdict, vectors) = (include_str!("verdict.rs"), isa.prelude());
    let rows = concat!(include_str!("target/rows.rs"), include_str!("rows/backlog.rs"));
    let mut text = format!(
        "#![no_std]\n#![allow(warnings)]\nuse prelude::*;\n\
         mod prelude {{\n{common}\n{verdict}\n{vectors}\npub mod math {{\n{math}}}\n}}\n\
         mod rows {{\n{rows}}}\n"
    );
    for (job, source) in jobs.iter().enumerate() {
        text += &format!("mod job{job} {{\n{}}}\n", source.text);
    }
    text
}

fn compile(text: String, isa: Isa, cache: &Path) -> Result<Vec<u8>, Error> {
    let key = blake3::hash(format!("{FLAGS} {}\n{text}", isa.features()).as_bytes());
    let entry = cache.join(format!("{key}.kernels"));
    let failed = |source| Error::Io { path: cache.into(), source };

    // An entry is its checksum, then its code. One that a crash has damaged is built again.
    let stored = std::fs::read(&entry).unwrap_or_default();
    if let Some((checksum, object)) = stored.split_first_chunk()
        && blake3::hash(object) == *checksum
    {
        return Ok(object.into());
    }
    std::fs::create_dir_all(cache).map_err(failed)?;
    tidy_cache(cache);
    // Where it cannot be had, nobody gets it to tidy either.
    let _building = builders(cache).and_then(|lock| lock.lock_shared().map(|()| lock));
    let work = tempfile::Builder::new().prefix(WORK).tempdir_in(cache).map_err(failed)?;
    std::fs::write(work.path().join("kernels.rs"), text).map_err(failed)?;
    // A passing fault can look like any other failure, so only a repeated one is believed.
    run_compiler(work.path(), isa, cache).or_else(|_| run_compiler(work.path(), isa, cache))?;
    let object = std::fs::read(work.path().join("kernels.so")).map_err(failed)?;
    let staged = work.path().join("entry");
    let contents = [blake3::hash(&object).as_bytes(), &object[..]].concat();
    std::fs::write(&staged, contents)
        .and_then(|()| std::fs::rename(staged, entry))
        .map_err(failed)?;
    Ok(object)
}

fn run_compiler(work: &Path, isa: Isa, cache: &Path) -> Result<(), Error> {
    /// In the words of rustc, and of the `collect2` and `cc` that may stand between them.
    const KILLED_LINKER: [&str; 3] =
        ["failed: signal: 9 ", "terminated with signal 9 ", "Killed signal terminated program"];
    let failed = |source| Error::Io { path: cache.into(), source };
    // Each unit costs as much as a small kernel, so there are only enough to keep the cores busy.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let output = Compiler::find(work)?
        .command(work)
        .args(FLAGS.split_whitespace())
        .arg(format!("-Ctarget-feature={}", isa.features()))
        .arg(format!("-Ccodegen-units={}", 2 * cores.min(32) - 1))
        .args(["kernels.rs", "-o", "kernels.so"])
        .output()
        .map_err(failed)?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    match output.status.code() {
        Some(0) => Ok(()),
        None if crate::compiler::was_killed(output.status) => Err(Error::Killed),
        None => Err(failed(io::Error::other(format!("rustc ended with {}", output.status)))),
        Some(_) if KILLED_LINKER.iter().any(|words| complaint.contains(words)) => {
            Err(Error::Killed)
        }
        Some(_) => {
            // A full disk is the machine's fault, which rustc and its linker report in many ways.
            let mut room = tempfile::tempfile_in(work).map_err(failed)?;
            room.write_all(&vec![0; COMPILER_ROOM_BYTES]).map_err(failed)?;
            Err(Error::Compile(complaint.chars().take(4000).collect()))
        }
    }
}

/// Every build holds this lock, shared, for as long as it has a folder.
fn builders(cache: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).open(cache.join("builds.lock"))
}

/// Deletes the folders of builds that were killed, unless some build is running.
pub fn tidy_cache(cache: &Path) {
    let Ok(lock) = builders(cache) else { return };
    let (Ok(()), Ok(entries)) = (lock.try_lock(), std::fs::read_dir(cache)) else { return };
    for entry in entries.flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(WORK.as_bytes()) {
            _ = std::fs::remove_dir_all(entry.path());
        }
    }
}
