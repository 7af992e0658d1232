//! A program's or an input's bytes. Nothing is stored before all have come, and have the right hash.

use super::transfers::{Transfers, receive};
use super::{By, Served};
use axum::body::{Body, HttpBody};
use axum::extract::Path;
use axum::{Extension, Json};
use bytes::Bytes;
use ebbtide_node::{Node, ScratchFile, Unnamed, check_room};
use ebbtide_protocol::{At, Error, Result, Upload, limits};
use ebbtide_store::{Hash, blocking};
use futures::stream::{Stream, TryStreamExt};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

const SPOOL: &str = "the node's scratch space";

pub async fn put(
    node: Served,
    Extension(user): By,
    Extension(transfers): Extension<Arc<Transfers>>,
    Path(hash): Path<Hash>,
    body: Body,
) -> Result<Json<()>> {
    limits::check("bytes in a request", body.size_hint().lower(), limits::BLOB_BYTES)?;
    let mut pieces = receive(body);
    let storing = store(&node, &user.0, &transfers, hash, &mut pieces);
    let stored = node.while_sending(&user.0, hash, storing).await;
    if stored.is_err() {
        // Closing on a client that is still sending would reset the connection, and lose the answer.
        let mut left = limits::BLOB_BYTES;
        while let Ok(Some(piece)) = pieces.try_next().await
            && left > piece.len() as u64
        {
            left -= piece.len() as u64;
        }
    }
    stored.map(Json)
}

async fn store(
    node: &Node,
    user: &str,
    transfers: &Transfers,
    named: Hash,
    pieces: &mut (impl Stream<Item = Result<Bytes>> + Unpin),
) -> Result<()> {
    let reserved = node.room_for(user, named).await?;
    let (file, _turn) = transfers.file(user, reserved).await?;
    let (mut hasher, mut len) = (blake3::Hasher::new(), 0);
    while let Some(piece) = pieces.try_next().await? {
        check_room(len + piece.len() as u64, reserved)?;
        let written = blocking(|| {
            hasher.update(&piece);
            file.write_at(len, &piece)
        });
        // Only the store can say that there is no room for an upload.
        written.at(SPOOL).map_err(Error::unavailable)?;
        len += piece.len() as u64;
    }
    let upload = Upload { hash: Hash(hasher.finalize().into()), len };
    node.upload_from(user, named, upload, |part| read(&file, part)).await
}

fn read(file: &Unnamed, part: Range<usize>) -> Result<Bytes> {
    let mut bytes = vec![0; part.len()];
    blocking(|| file.0.read_exact_at(&mut bytes, part.start as u64)).at(SPOOL)?;
    Ok(bytes.into())
}
