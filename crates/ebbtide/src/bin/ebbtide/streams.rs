//! The large inputs of a NetCDF or Zarr file. Only Python reads those, so it is started to hand them
//! over, if it turns out that they must be read.

use crate::python;
use ebbtide::{Precision, Source, Stream, Streams, Version};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};

/// What Python found when it traced the model.
#[derive(Deserialize)]
pub struct Listing {
    /// Of the file's header, which must be the same when the values are read.
    header: String,
    streams: BTreeMap<Arc<str>, Described>,
}

#[derive(Deserialize)]
struct Described {
    shape: Vec<usize>,
    precision: Precision,
    version: Option<Version>,
}

struct Reader {
    file: PathBuf,
    header: String,
    /// It ends when its input does.
    python: Mutex<Option<Child>>,
}

struct Array(Arc<str>, Arc<Reader>);

impl Listing {
    pub fn open(self, file: &Path) -> Streams {
        let Self { header, streams } = self;
        let reader = Arc::new(Reader { file: file.into(), header, python: Mutex::default() });
        let open = |(name, Described { shape, precision, version }): (Arc<str>, _)| {
            let source = Arc::new(Array(name.clone(), reader.clone()));
            (name, Stream { shape, precision, source, version })
        };
        streams.into_iter().map(open).collect()
    }
}

impl Source for Array {
    /// The answer is the bytes of one element, and the elements. After a 0 comes the reason instead.
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        let (Self(name, reader), mut python) = (self, self.1.python.lock().unwrap());
        if python.is_none() {
            let arguments = [reader.file.as_ref(), reader.header.as_ref()];
            let mut command = python::command("read", &arguments).map_err(io::Error::other)?;
            *python = Some(command.stdin(Stdio::piped()).spawn()?);
        }
        let Some(Child { stdin: Some(asking), stdout: Some(answer), .. }) = &mut *python else {
            unreachable!("it has been started with both pipes")
        };
        asking
            .write_all(format!("{}\n", serde_json::json!([name, start, into.len()])).as_bytes())?;
        let mut bytes = vec![0; 1 << 16];
        answer.read_exact(&mut bytes[..1])?;
        let precision = match bytes[0] {
            4 => Precision::Single,
            8 => Precision::Double,
            _ => return Err(io::Error::other(io::read_to_string(answer)?)),
        };
        for some in into.chunks_mut(bytes.len() / precision.bytes()) {
            answer.read_exact(&mut bytes[..some.len() * precision.bytes()])?;
            precision.widen(&bytes, some);
        }
        Ok(())
    }
}
