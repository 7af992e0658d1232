//! Starting Python, to trace a model or to read and write users' files.

use crate::clusters::executable;
use ebbtide::{Error, Result};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde_json::Value;
use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

/// The installer writes this script, so it starts the very Python that has the package.
const LAUNCHER: &str = "ebbtide-python";

static ENVIRONMENT: OnceLock<[(&str, String); 2]> = OnceLock::new();

/// `outputs` are what the command will write. Only Python can see whether a model opens one itself.
pub fn tell_every_task(outputs: &[PathBuf], valid_range: Vec<String>) {
    let outputs = Value::from_iter(outputs.iter().map(|out| out.to_string_lossy()));
    let lists = [("EBBTIDE_OUTPUTS", outputs), ("EBBTIDE_VALID_RANGE", valid_range.into())];
    let texts = lists.map(|(name, list)| (name, list.to_string()));
    ENVIRONMENT.set(texts).expect("a process runs one command");
}

/// A task of the Python package, which answers through a pipe.
pub fn command(task: &str, arguments: &[&OsStr]) -> Result<Command> {
    let beside = executable()?.with_file_name(LAUNCHER);
    let mut command = Command::new(if beside.exists() { beside } else { LAUNCHER.into() });
    command.arg(task).args(arguments).stdout(Stdio::piped());
    command.envs(ENVIRONMENT.get().into_iter().flatten().cloned());
    Ok(command)
}

/// Runs a task of the Python package with `input` on its standard input, and gives its output.
/// A task that fails writes the reason there instead.
pub fn run(task: &str, arguments: &[&OsStr], input: &[u8]) -> Result<Vec<u8>> {
    let mut command = command(task, arguments)?;
    let python = PathBuf::from(command.get_program());
    // A model keeps the terminal, for a debugger.
    command.stdin(if input.is_empty() { Stdio::inherit() } else { Stdio::piped() });
    // SAFETY: the closure makes one system call, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    let mut child = command.spawn().map_err(|error| {
        Error::Input(format!(
            "cannot start {}: {error}. This needs Ebbtide's Python package. Without it, the \
             command takes only saved programs and .npz files",
            python.display()
        ))
    })?;
    if let Some(mut pipe) = child.stdin.take() {
        // If Python stops reading, it has failed, and says why itself.
        let _ = pipe.write_all(input);
    }
    let output = child.wait_with_output().map_err(Error::io("wait for", &python))?;
    let reason = || String::from_utf8_lossy(&output.stdout).trim_end().to_owned();
    match output.status.code() {
        Some(0) => Ok(output.stdout),
        Some(1) if !output.stdout.is_empty() => Err(Error::Input(reason())),
        Some(2) if !output.stdout.is_empty() => Err(Error::Refused(reason())),
        _ => {
            Err(Error::Input(format!("{} could not {task} ({})", python.display(), output.status)))
        }
    }
}
