//! Builds a [`Source`] with `rustc`, through a cache named by content.

use crate::Error;
use crate::source::{Source, Variants};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::process::Command;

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
    pub(crate) object: Vec<u8>,
}

/// The bundled linker and no standard library: a node needs `rustc` and nothing else.
const FLAGS: &str = "--edition=2021 --crate-type=cdylib --crate-name=kernels -Copt-level=3 \
    -Cpanic=abort -Ccodegen-units=64 -Clto=off -Cstrip=debuginfo -Clinker=rust-lld -Clinker-flavor=ld.lld";

impl Source {
    /// The whole crate that [`Source::build`] compiles.
    pub fn text(&self, isa: Isa) -> String {
        let (common, math) = (include_str!("target/common.rs"), ebbtide_ir::MATH_SOURCE);
        let verdict = include_str!("verdict.rs");
        format!("{common}\n{verdict}\n{}\nmod math {{\n{math}}}\n{}", isa.prelude(), self.text)
    }

    pub fn build(&self, isa: Isa, cache: &Path) -> Result<Binary, Error> {
        let mut binary = Binary { isa, kernels: self.kernels.clone(), object: Vec::new() };
        if self.kernels.is_empty() {
            return Ok(binary);
        }
        let text = self.text(isa);
        let key = blake3::hash(format!("{FLAGS} {}\n{text}", isa.features()).as_bytes());
        let entry = cache.join(format!("{key}.kernels"));
        let failed = |source| Error::Io { path: cache.into(), source };

        // An entry is its checksum, then its code. One that a crash has damaged is built again.
        let stored = std::fs::read(&entry).unwrap_or_default();
        if let Some((checksum, object)) = stored.split_first_chunk()
            && blake3::hash(object) == *checksum
        {
            binary.object = object.into();
            return Ok(binary);
        }
        std::fs::create_dir_all(cache).map_err(failed)?;
        let work = tempfile::tempdir_in(cache).map_err(failed)?;
        std::fs::write(work.path().join("kernels.rs"), text).map_err(failed)?;
        let output = Command::new("rustc")
            .args(FLAGS.split_whitespace())
            .arg(format!("-Ctarget-feature={}", isa.features()))
            .args(["kernels.rs", "-o", "kernels.so"])
            .current_dir(work.path())
            .output()
            .map_err(Error::NoCompiler)?;
        if !output.status.success() {
            return Err(Error::Compile(
                String::from_utf8_lossy(&output.stderr).chars().take(4000).collect(),
            ));
        }
        binary.object = std::fs::read(work.path().join("kernels.so")).map_err(failed)?;
        let staged = work.path().join("entry");
        let contents = [blake3::hash(&binary.object).as_bytes(), &binary.object[..]].concat();
        std::fs::write(&staged, contents)
            .and_then(|()| std::fs::rename(staged, entry))
            .map_err(failed)?;
        Ok(binary)
    }
}
