//! How values are encoded between processes of one build. Nothing that must last is: see `stored`.

use crate::{Error, Result, limits};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Starts every encoded value. Raise it in a release that changes a type that is sent.
const FORMAT: u8 = 35;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("every type here can be encoded").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let unreadable = |why: String| Error::Rejected(format!("unreadable data: {why}"));
    match bytes.strip_prefix(&[FORMAT]) {
        Some(body) => postcard::from_bytes(body).map_err(|e| unreadable(e.to_string())),
        // Its sender may be about to be upgraded, so this fails no job.
        None => {
            Err(Error::unavailable("another version of Ebbtide spoke: all nodes need the same"))
        }
    }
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
