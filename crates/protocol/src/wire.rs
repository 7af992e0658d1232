//! How the cluster's messages are encoded. They have the schema and the version of what is [`stored`],
//! so a node can speak with those of the last release.

use crate::stored::{self, SCHEMA};
use crate::{Error, Result, limits, orders};
use bytes::Bytes;
use ebbtide_persist::NewFields;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Starts every message, before its version and its name. Releases with no schema for them had lower ones.
const MARK: u8 = 36;

/// A value that is sent whole. `Owner` is the `Messages` of the lowest crate that sends it.
#[diagnostic::on_unimplemented(note = "add `{Self}` to this crate's `messages!`")]
pub trait Message<Owner>: Serialize + DeserializeOwned {
    const NAME: &str;
}

/// Lists what a crate sends. Nothing can be sent that its `Messages::audit` does not see.
#[macro_export]
macro_rules! messages {
    ($($name:literal: $type:ty,)*) => {
        /// The values that this crate sends whole.
        pub struct Messages;

        $(impl $crate::wire::Message<Messages> for $type {
            const NAME: &str = concat!("sent ", $name);
        })*

        impl Messages {
            /// For the test that holds them to the schema. Inlined, so that only that compiles it.
            #[inline]
            pub fn audit(audit: ebbtide_persist::audit::Audit) -> ebbtide_persist::audit::Audit {
                audit$(.shared::<$type>(concat!("sent ", $name)))*
            }
        }
    };
}

messages! {
    "nothing": (),
    "truth": bool,
    "text": String,
    "settings": orders::Settings,
    "order": orders::Order,
    "event": orders::Event,
}

/// In the cluster's version.
pub fn encode<T: Message<O>, O>(value: &T) -> Bytes {
    encode_in(stored::version(), value)
}

/// A message that an older version cannot hold is sent with no name, and its reader refuses it.
pub fn encode_in<T: Message<O>, O>(version: u32, value: &T) -> Bytes {
    let head = header(version, T::NAME);
    let start = head.len();
    let newest = postcard::to_extend(value, head).expect("every type here can be encoded");
    if version == SCHEMA.version() { newest } else { older(version, T::NAME, newest, start) }.into()
}

fn header(version: u32, name: &str) -> Vec<u8> {
    postcard::to_stdvec(&(MARK, version, name)).expect("memory can be written")
}

fn older(version: u32, name: &str, newest: Vec<u8>, start: usize) -> Vec<u8> {
    match SCHEMA.write_older(version, name, &newest[start..], NewFields::Dropped) {
        Ok(body) => [&newest[..start], &body].concat(),
        Err(why) => [header(version, ""), why.to_string().into()].concat(),
    }
}

pub fn version_of(message: &[u8]) -> Option<u32> {
    stored::version_of(message.strip_prefix(&[MARK])?)
}

pub fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    let (version, name, body) = open(message)?;
    SCHEMA.decode(version, name, body).map_err(|why| unreadable(&why))
}

/// Its sender or its reader may be about to be upgraded, so another version fails no job.
fn open(message: &[u8]) -> Result<(u32, &str, &[u8])> {
    if !version_of(message).is_some_and(stored::is_spoken) {
        let age =
            if version_of(message) > Some(SCHEMA.version()) { "a newer" } else { "too old a" };
        return Err(Error::Unavailable(format!("{age} version of Ebbtide spoke")));
    }
    match postcard::take_from_bytes(&message[1..]).map_err(|why| unreadable(&why))? {
        ((_, ""), why) => Err(Error::Unavailable(format!(
            "waiting for all nodes to be upgraded, since {}",
            String::from_utf8_lossy(why)
        ))),
        ((version, name), body) => Ok((version, name, body)),
    }
}

fn unreadable(why: &dyn std::fmt::Display) -> Error {
    Error::Rejected(format!("unreadable data: {why}"))
}

/// The length of the frame that `header` starts.
pub fn frame_len(header: [u8; 8]) -> io::Result<usize> {
    let len = u64::from_le_bytes(header);
    limits::check("bytes in a frame", len, limits::FRAME_BYTES).map_err(io::Error::other)?;
    Ok(len as usize)
}

pub fn frame_header(frame: &[u8]) -> [u8; 8] {
    (frame.len() as u64).to_le_bytes()
}

pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let mut header = [0; 8];
    from.read_exact(&mut header).await?;
    let mut frame = vec![0; frame_len(header)?];
    from.read_exact(&mut frame).await?;
    Ok(frame.into())
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    to.write_all_buf(&mut bytes::Buf::chain(&frame_header(frame)[..], frame)).await?;
    to.flush().await
}
