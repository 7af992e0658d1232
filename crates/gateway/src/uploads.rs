//! A program's or an input's bytes. Nothing is stored before all have come, or all of one part, and
//! have the right hash.

use super::transfers::{Transfers, receive};
use super::{By, Served};
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query};
use axum::{Extension, Json};
use bytes::Bytes;
use ebbtide_node::{Node, ScratchFile, Unnamed, check_room};
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_protocol::{At, Error, Result, Upload, limits};
use ebbtide_store::{Hash, blocking};
use futures::stream::{Stream, TryStreamExt};
use serde::Deserialize;
use std::collections::BTreeSet;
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

pub async fn is_storing(node: Served) -> Json<bool> {
    Json(node.is_storing_slowly())
}

pub async fn missing_parts(
    node: Served,
    Extension(user): By,
    Path(hash): Path<Hash>,
) -> Result<Json<BTreeSet<u64>>> {
    node.missing_parts(&user.0, hash).await.map(Json)
}

#[derive(Deserialize)]
pub struct Proved {
    /// Hashes with commas between them.
    #[serde(default)]
    proof: String,
    /// No part takes long, so it is the client that knows when its reservations are getting old.
    #[serde(default)]
    renew: bool,
}

pub async fn put_part(
    node: Served,
    Extension(user): By,
    Extension(transfers): Extension<Arc<Transfers>>,
    Path((hash, part)): Path<(Hash, u64)>,
    Query(Proved { proof, renew }): Query<Proved>,
    body: Body,
) -> Result<Json<()>> {
    let storing = async {
        let (mut pieces, _turn) = (receive(body), transfers.turn(&user.0, PART_BYTES).await);
        let mut bytes = Vec::with_capacity(PART_BYTES as usize);
        while let Some(piece) = pieces.try_next().await? {
            limits::check("bytes in a part", (bytes.len() + piece.len()) as u64, PART_BYTES)?;
            bytes.extend_from_slice(&piece);
        }
        let proof: Result<Vec<Hash>, _> = proof.split_terminator(',').map(str::parse).collect();
        let proof =
            proof.map_err(|why| Error::Rejected(format!("cannot read the proof: {why}")))?;
        node.upload_part(&user.0, hash, part, &proof, bytes.into()).await
    };
    node.while_sending(&user.0, hash, storing).await?;
    if renew {
        node.renew(&user.0, hash).await;
    }
    Ok(Json(()))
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
