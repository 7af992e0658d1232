//! Ebbtide's own files: a line that names the kind and version, a checksum, and the value.

use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Read, Write};

/// The name of a kind of file. Its version changes with the layout of the value.
pub struct Format {
    pub kind: &'static str,
    pub version: u32,
}

impl Format {
    fn header(&self) -> String {
        format!("ebbtide {} {}\n", self.kind, self.version)
    }

    pub fn write(&self, value: &impl Serialize, mut to: impl Write) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        to.write_all(self.header().as_bytes())?;
        to.write_all(blake3::hash(&body).as_bytes())?;
        to.write_all(&body)?;
        to.flush()
    }

    pub fn read<T: DeserializeOwned>(&self, mut from: impl Read) -> io::Result<T> {
        let invalid = |why: String| io::Error::new(io::ErrorKind::InvalidData, why);
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        let sealed = bytes.strip_prefix(self.header().as_bytes()).ok_or_else(|| {
            invalid(format!("it is not a {} saved by this version of Ebbtide", self.kind))
        })?;
        match sealed.split_first_chunk() {
            Some((checksum, body)) if blake3::hash(body) == *checksum => postcard::from_bytes(body)
                .map_err(|why| invalid(format!("the {} is malformed: {why}", self.kind))),
            _ => Err(invalid(format!("the {} is damaged: its checksum is wrong", self.kind))),
        }
    }
}
