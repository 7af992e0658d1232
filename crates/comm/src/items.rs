//! Values in a stream, each after its length, so that only one at a time need be in memory.

use ebbtide_persist::damaged;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, Read, Write};

/// Makes many small writes, so `out` should buffer.
pub fn put(value: &impl Serialize, out: &mut dyn Write) -> io::Result<()> {
    /// Keeps the writer's own error, which postcard would replace by a vague one.
    struct Keeping<'a>(&'a mut dyn Write, Option<io::Error>);

    impl Write for Keeping<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.1 = self.0.write_all(bytes).err();
            if self.1.is_some() { Err(io::ErrorKind::Other.into()) } else { Ok(bytes.len()) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let len = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    out.write_all(&(len.map_err(io::Error::other)? as u64).to_le_bytes())?;
    let mut out = Keeping(out, None);
    let written = postcard::to_io(value, &mut out).map(drop);
    written.map_err(|error| out.1.unwrap_or_else(|| io::Error::other(error)))
}

pub fn take<T: DeserializeOwned>(from: &mut dyn Read) -> io::Result<T> {
    postcard::from_bytes(&take_bytes(from)?).map_err(damaged)
}

pub(crate) fn take_bytes(from: &mut dyn Read) -> io::Result<Vec<u8>> {
    let (mut len, mut bytes) = ([0; 8], Vec::new());
    from.read_exact(&mut len)?;
    let len = u64::from_le_bytes(len);
    let is_whole = from.take(len).read_to_end(&mut bytes)? as u64 == len;
    if is_whole { Ok(bytes) } else { Err(damaged("it ends too soon")) }
}
