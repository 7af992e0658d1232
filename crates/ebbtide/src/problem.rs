//! A traced program with the values of its inputs.

use crate::files::{npz, sealed::Format, write_whole};
use crate::{Error, Program, Result, Tensor};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

const PROGRAM: Format = Format { kind: "program", version: 1 };
const PROBLEM: Format = Format { kind: "problem", version: 1 };

/// Whole arrays, by name.
pub type Tensors = BTreeMap<Arc<str>, Tensor>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub program: Arc<Program>,
    /// The inputs that the program reads, and those that shaped it.
    pub inputs: Tensors,
}

impl Problem {
    /// Takes the arrays that the program needs from an `.npz` archive.
    pub fn from_npz(program: Program, path: &Path) -> Result<Self> {
        let names = program.inputs.keys().chain(program.shaped_by.keys());
        let inputs = npz::read(path, names.map(|name| &**name))?;
        Ok(Self { program: Arc::new(program), inputs })
    }

    pub fn write(&self, to: impl Write) -> io::Result<()> {
        PROBLEM.write(self, to)
    }

    pub fn read(from: impl Read) -> io::Result<Self> {
        PROBLEM.read(from)
    }
}

pub fn save_program(program: &Program, path: &Path) -> Result<()> {
    write_whole(path, |file| PROGRAM.write(program, file))
}

pub fn load_program(path: &Path) -> Result<Program> {
    File::open(path).and_then(|file| PROGRAM.read(file)).map_err(Error::io("read", path))
}
