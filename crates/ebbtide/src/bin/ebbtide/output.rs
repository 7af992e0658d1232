//! What a command leaves behind: its file, and its answer on standard output.

use crate::python;
use ebbtide::files::{Output, Reservation, is_url, is_vacant, is_zarr_store};
use ebbtide::{Error, OnDisk, Outcome, Result, Unloaded, printable};
use serde_json::{Value, json};
use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::SystemTime;

/// Prints an answer for a person, or as one JSON object.
pub fn print(json: bool, text: impl Display, object: Value) -> Result<()> {
    let answer: &dyn Display = if json { &object } else { &text };
    match writeln!(std::io::stdout(), "{}", printable(&answer.to_string())) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written.map_err(Error::io("write", Path::new("standard output"))),
    }
}

pub fn print_outcome(json: bool, outcome: &Outcome) -> Result<()> {
    outcome.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
    if outcome.falls_short() {
        eprintln!("warning: this result is {}", outcome.rank_check());
    }
    print(json, outcome, outcome.to_json())
}

pub fn has_suffix(path: &Path, suffix: &str) -> bool {
    path.extension().is_some_and(|found| found == suffix)
}

/// Whether some inputs can be read without Python.
pub fn is_local_npz(inputs: &Path) -> bool {
    has_suffix(inputs, "npz") && !is_url(inputs)
}

/// Of a file, or of any part of a store.
fn last_written(path: &Path) -> Option<SystemTime> {
    let parts = path.read_dir().into_iter().flatten().flatten();
    let own = path.metadata().and_then(|found| found.modified()).ok();
    parts.map(|part| last_written(&part.path())).fold(own, Option::max)
}

/// A result's file, known to be writable before the job runs.
pub struct Destination<'a> {
    path: &'a Path,
    /// The file that gives the result its coordinates.
    inputs: Option<&'a Path>,
    inputs_written: Option<SystemTime>,
    reservation: Reservation,
}

impl<'a> Destination<'a> {
    pub fn new(path: &'a Path, inputs: Option<&'a Path>) -> Result<Self> {
        let refuse = |why| Err(Error::Input(format!("cannot write {}: {why}", path.display())));
        if !["npz", "nc", "zarr"].iter().any(|suffix| has_suffix(path, suffix)) {
            return refuse("its name must end in .npz, .nc or .zarr");
        }
        if is_url(path) {
            return refuse("only inputs may be a URL");
        }
        if path.is_dir() && !(has_suffix(path, "zarr") && is_zarr_store(path)) {
            return refuse("a folder is in the way");
        }
        if inputs.is_none() && !has_suffix(path, "npz") {
            return refuse("--inputs is needed for its coordinates");
        }
        if has_suffix(path, "npz") {
            Output::Result.check_place(path)?;
        } else if !is_vacant(path) {
            python::run("check-place", &[path.as_ref()], &[])?;
        }
        let inputs_written = inputs.and_then(last_written);
        Ok(Self { path, inputs, inputs_written, reservation: Reservation::new(path)? })
    }

    pub fn reserve(&self, elements: usize) -> Result<()> {
        const HEADERS: u64 = 4096;
        self.reservation.grow(HEADERS + (elements * size_of::<f64>()) as u64)
    }

    pub fn save(self, outcome: &Outcome) -> Result<()> {
        // An `.npz` of inputs has no coordinates to pass on, so no Python is needed.
        let is_plain = |inputs| is_local_npz(inputs) && has_suffix(self.path, "npz");
        if self.inputs.is_none_or(is_plain) {
            drop(self.reservation);
            return outcome.save_npz(self.path, self.inputs);
        }
        self.save_by_python(outcome).map(drop)
    }

    /// Gives what Python has to say of it.
    pub fn save_by_python(self, outcome: &Outcome) -> Result<Vec<u8>> {
        drop(self.reservation);
        // Another case may have the same values, and differ only in its coordinates.
        if let Some(inputs) = self.inputs.filter(|it| last_written(it) != self.inputs_written) {
            return Err(Error::Input(format!(
                "{} was written during the run, so it cannot give the result its coordinates. \
                 The result is saved: `ebbtide result {}` fetches it, with the job's own --inputs",
                inputs.display(),
                outcome.job
            )));
        }
        // A line says where the large arrays are, and then come the others.
        let Unloaded { gradient, outputs } = &outcome.unloaded;
        let mut result =
            format!("{}\n", json!([gradient, outputs].map(OnDisk::places))).into_bytes();
        let held = Outcome { unloaded: Unloaded::default(), ..outcome.clone() };
        held.write(&mut result).map_err(Error::io("write", self.path))?;
        let files = [Path::new("/dev/stdin"), self.path].into_iter().chain(self.inputs);
        python::run("save", &Vec::from_iter(files.map(Path::as_os_str)), &result)
    }
}
