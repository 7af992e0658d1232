//! Ebbtide's own files: a line that names the kind and version, a checksum, and the value.

use ebbtide_store::Hash;
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Read, Write};

/// A program is uploaded as it is saved.
pub const PROGRAM: Format = Format { kind: "program", version: 7 };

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
        to.write_all(&self.encode(value))?;
        to.flush()
    }

    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let header = self.header();
        let start = [header.as_bytes(), &[0; size_of::<Hash>()]].concat();
        let mut bytes = postcard::to_extend(value, start).expect("every type here can be encoded");
        let (checksum, body) = bytes[header.len()..].split_at_mut(size_of::<Hash>());
        checksum.copy_from_slice(&Hash::of(body).0);
        bytes
    }

    pub fn read<T: DeserializeOwned>(&self, mut from: impl Read) -> io::Result<T> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        self.decode(&bytes)
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        let invalid = |why: String| io::Error::new(io::ErrorKind::InvalidData, why);
        let sealed = bytes.strip_prefix(self.header().as_bytes()).ok_or_else(|| {
            invalid(format!("it is not a {} saved by this version of Ebbtide", self.kind))
        })?;
        match sealed.split_first_chunk() {
            Some((checksum, body)) if Hash::of(body).0 == *checksum => postcard::from_bytes(body)
                .map_err(|why| invalid(format!("the {} is malformed: {why}", self.kind))),
            _ => Err(invalid(format!("the {} is damaged: its checksum is wrong", self.kind))),
        }
    }
}
