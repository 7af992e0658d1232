//! Builds a [`Source`] with `rustc`, through a cache named by content.

use crate::emit::strips::MOST_ARGUMENTS;
use crate::source::{Source, Variants};
use crate::{Compiler, Error};
use serde::{Deserialize, Serialize};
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
    pub(crate) kernels: Vec<Variants>,
    pub(crate) object: Arc<[u8]>,
    /// Its place among the sources that were built together.
    pub(crate) job: usize,
}

/// Every compiler gives the same bits, so the cache does not ask which built an entry.
const FLAGS: &str = "--edition=2021 --crate-type=cdylib --crate-name=kernels -Copt-level=3 \
    -Cpanic=abort -Ccodegen-units=64 -Clto=off -Cstrip=debuginfo";

/// A build that fails with less than this free is put down to the disk.
const COMPILER_ROOM_BYTES: usize = 64 << 20;

impl Source {
    pub fn kernels(&self) -> usize {
        self.kernels.len()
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
    let strips = include_str!("target/strips.rs");
    let mut text = format!(
        "#![no_std]\n#![allow(warnings)]\nuse prelude::*;\n\
         const MOST_ARGUMENTS: usize = {MOST_ARGUMENTS};\n\
         mod prelude {{\n{common}\n{verdict}\n{vectors}\npub mod math {{\n{math}}}\n}}\n\
         mod strips {{\n{strips}}}\n"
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
    let work = tempfile::tempdir_in(cache).map_err(failed)?;
    std::fs::write(work.path().join("kernels.rs"), text).map_err(failed)?;
    let output = Compiler::find(work.path())?
        .command(work.path())
        .args(FLAGS.split_whitespace())
        .arg(format!("-Ctarget-feature={}", isa.features()))
        .args(["kernels.rs", "-o", "kernels.so"])
        .output()
        .map_err(failed)?;
    if !output.status.success() {
        // A full disk is the machine's fault, which rustc and its linker report in many ways.
        std::fs::write(work.path().join("room"), vec![0; COMPILER_ROOM_BYTES]).map_err(failed)?;
        return Err(Error::Compile(
            String::from_utf8_lossy(&output.stderr).chars().take(4000).collect(),
        ));
    }
    let object = std::fs::read(work.path().join("kernels.so")).map_err(failed)?;
    let staged = work.path().join("entry");
    let contents = [blake3::hash(&object).as_bytes(), &object[..]].concat();
    std::fs::write(&staged, contents)
        .and_then(|()| std::fs::rename(staged, entry))
        .map_err(failed)?;
    Ok(object)
}
