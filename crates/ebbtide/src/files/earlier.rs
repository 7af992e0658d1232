//! An output replaces only an empty file, or an earlier one of its own kind with nothing added.

use super::npz;
use crate::{Error, Result};
use std::fs::File;
use std::io::Read;
use std::path::Path;

#[derive(Clone, Copy)]
pub enum Output {
    /// In an `.npz`. The Python package judges the other formats.
    Result,
    Program,
    Timeline,
}

impl Output {
    pub fn check_place(self, path: &Path) -> Result<()> {
        self.check_place_of(path, None)
    }

    /// An earlier result that does not list its arrays is held against the `arrays` of the new one.
    pub(crate) fn check_place_of(self, path: &Path, arrays: Option<&[String]>) -> Result<()> {
        let (name, is_earlier) = match self {
            _ if is_vacant(path) => return Ok(()),
            Self::Result => ("a result", is_result(path, arrays)?),
            Self::Program => ("a program", begins(path, b"ebbtide program ")),
            Self::Timeline => ("a trace", begins(path, br#"{"traceEvents":"#)),
        };
        if is_earlier { Ok(()) } else { Err(refusal(path, &format!("a file that is not {name}"))) }
    }
}

/// Refuses an earlier result that a model read while it was traced, as its program's notes say.
pub(crate) fn check_unread(path: &Path, notes: &ebbtide_ir::Notes) -> Result<()> {
    let provenance = npz::Archive::open(path).ok().and_then(|it| it.provenance());
    let made_by = provenance.unwrap_or_default();
    let name = made_by["job"].as_str().or(made_by["checksum"].as_str());
    match name.filter(|name| notes.contains_key(&*format!("read the result {name}"))) {
        Some(_) => Err(refusal(path, "a file which the job reads")),
        None => Ok(()),
    }
}

fn refusal(path: &Path, what: &str) -> Error {
    Error::Input(format!(
        "cannot write {}: it would overwrite {what}. Choose another name, or remove the file first",
        path.display()
    ))
}

pub fn is_vacant(path: &Path) -> bool {
    path.metadata().map_or(true, |found| found.is_file() && found.len() == 0)
}

/// Refuses one that has been added to.
fn is_result(path: &Path, arrays: Option<&[String]>) -> Result<bool> {
    let Ok(archive) = npz::Archive::open(path) else { return Ok(false) };
    let held = archive.names().unwrap_or_default();
    let provenance = archive.provenance().unwrap_or_default();
    let has = |mark: &str| held.iter().any(|name| name == mark);
    if !(has("provenance") && (has("misfit") || provenance["product"].is_string())) {
        return Ok(false);
    }
    let is_own = |name: &String| match provenance["axes"].as_object() {
        Some(listed) => listed.contains_key(name),
        None => arrays.is_none_or(|arrays| arrays.contains(name)),
    };
    match held.iter().find(|name| *name != "provenance" && !is_own(name)) {
        Some(name) => Err(refusal(path, &format!("`{name}`, which may have been added to it"))),
        None => Ok(true),
    }
}

fn begins(path: &Path, start: &[u8]) -> bool {
    let mut found = vec![0; start.len()];
    path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut found)).is_ok()
        && found == start
}
