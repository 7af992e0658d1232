//! An output replaces only an empty file, or an earlier output of its own kind.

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
        let (name, is_earlier) = match self {
            _ if is_vacant(path) => return Ok(()),
            Self::Result => ("a result", holds(path, &["misfit", "provenance"])),
            Self::Program => ("a program", begins(path, b"ebbtide program ")),
            Self::Timeline => ("a trace", begins(path, br#"{"traceEvents":"#)),
        };
        if is_earlier {
            return Ok(());
        }
        Err(Error::Input(format!(
            "cannot write {}: it would overwrite a file that is not {name}. Choose another name, \
             or remove the file first",
            path.display()
        )))
    }
}

pub fn is_vacant(path: &Path) -> bool {
    path.metadata().map_or(true, |found| found.is_file() && found.len() == 0)
}

fn holds(path: &Path, arrays: &[&str]) -> bool {
    npz::names(path).is_ok_and(|held| arrays.iter().all(|name| held.iter().any(|x| x == name)))
}

fn begins(path: &Path, start: &[u8]) -> bool {
    let mut found = vec![0; start.len()];
    path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut found)).is_ok()
        && found == start
}
