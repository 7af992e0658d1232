//! Finds a `rustc` that can build kernels.

use crate::Error;
use semver::Version;
use std::env;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

/// The first with stable AVX-512 intrinsics.
pub(crate) const OLDEST: Version = Version::new(1, 89, 0);

pub struct Compiler {
    program: PathBuf,
    /// With it no C compiler is needed. Distributions leave it out, and depend on `cc` instead.
    has_linker: bool,
}

enum Fault {
    Unfit(String),
    /// That tells nothing of the program.
    Killed,
}

pub(crate) fn was_killed(status: ExitStatus) -> bool {
    const SIGKILL: i32 = 9;
    status.signal() == Some(SIGKILL)
}

impl Compiler {
    /// The first that is new enough. rustup chooses a toolchain by folder, so each is asked in
    /// the `dir` where it will run.
    pub fn find(dir: &Path) -> Result<Self, Error> {
        let mut faults = String::new();
        for program in candidates() {
            match Self::examine(&program, dir) {
                Ok(compiler) => return Ok(compiler),
                Err(Fault::Killed) => return Err(Error::Killed),
                Err(Fault::Unfit(fault)) => {
                    faults += &format!("  {}: {fault}\n", program.display())
                }
            }
        }
        Err(Error::NoCompiler(faults))
    }

    pub(crate) fn command(&self, dir: &Path) -> Command {
        let mut command = Command::new(&self.program);
        if self.has_linker {
            command.args(["-Clinker=rust-lld", "-Clinker-flavor=ld.lld"]);
        }
        command.current_dir(dir);
        command
    }

    fn examine(program: &Path, dir: &Path) -> Result<Self, Fault> {
        let ask = |question: &str| {
            let output = Command::new(program).arg(question).current_dir(dir).output();
            let output = output.map_err(|error| Fault::Unfit(error.to_string()))?;
            let first_line = |text| String::from_utf8_lossy(text).lines().take(1).collect();
            match output.status.success() {
                true => Ok::<String, Fault>(first_line(&output.stdout)),
                false if was_killed(output.status) => Err(Fault::Killed),
                false => {
                    Err(Fault::Unfit(format!("{} ({})", first_line(&output.stderr), output.status)))
                }
            }
        };
        let banner = ask("--version")?;
        match banner.split(' ').nth(1).map(Version::parse) {
            Some(Ok(version)) if version >= OLDEST => {}
            Some(Ok(version)) => return Err(Fault::Unfit(format!("version {version} is too old"))),
            _ => return Err(Fault::Unfit(format!("it calls itself `{banner}`"))),
        }
        let linker = Path::new(&ask("--print=target-libdir")?).with_file_name("bin/rust-lld");
        Ok(Self { program: program.into(), has_linker: linker.exists() })
    }
}

/// A conda environment that is not activated, and a service's home folder, are not on the `PATH`.
fn candidates() -> Vec<PathBuf> {
    if let Some(chosen) = env::var_os("RUSTC").filter(|chosen| !chosen.is_empty()) {
        return vec![chosen.into()];
    }
    let beside = env::current_exe().ok().map(|command| command.with_file_name("rustc"));
    let rustup = env::home_dir().map(|home| home.join(".cargo/bin/rustc"));
    let [beside, rustup] = [beside, rustup].map(|path| path.filter(|path| path.exists()));
    [beside, Some("rustc".into()), rustup].into_iter().flatten().collect()
}
