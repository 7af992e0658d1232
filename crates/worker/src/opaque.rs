//! The engine's own values, such as plans. Nodes pass them on as bytes, and only a worker of the build
//! that made them opens them. So their types may change freely.

use bytes::Bytes;
use ebbtide_protocol::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;

fn header() -> [u8; 8] {
    ebbtide_runtime::build().to_le_bytes()
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, header().to_vec()).expect("every type here can be encoded").into()
}

/// The same, for a value that is too large to be held twice.
pub fn encode_to(mut to: impl io::Write, value: &impl Serialize) -> io::Result<()> {
    to.write_all(&header())?;
    postcard::to_io(value, to).map_err(io::Error::other)?.flush()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let unreadable = |why| Error::Rejected(format!("unreadable data: {why}"));
    // Another machine may have the right build, so this fails no job.
    let foreign = || Error::unavailable("a worker was given the work of another build");
    postcard::from_bytes(bytes.strip_prefix(&header()).ok_or_else(foreign)?).map_err(unreadable)
}

/// Encodes a value that many machines will be sent.
pub fn deflate(value: &impl Serialize) -> Bytes {
    let (plain, mut packed) = (encode(value), Vec::new());
    let mut reader = flate2::bufread::DeflateEncoder::new(&plain[..], flate2::Compression::new(4));
    io::copy(&mut reader, &mut packed).expect("memory can be written");
    packed.into()
}

/// Bytes that it is given to own are let go before the value is decoded.
pub fn inflate<T: DeserializeOwned>(packed: impl AsRef<[u8]>) -> Result<T> {
    // A reader would have all the spare room of the buffer cleared, which can double its memory.
    let mut writer = flate2::write::DeflateDecoder::new(Vec::new());
    let plain = io::Write::write_all(&mut writer, packed.as_ref()).and_then(|()| writer.finish());
    let plain = plain.map_err(|why| Error::Rejected(format!("unreadable data: {why}")))?;
    drop(packed);
    decode(&plain)
}
