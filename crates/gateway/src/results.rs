//! Saved results, in the forms that other programs can read.

use super::{By, Converter, Served, Transfers};
use crate::map::Map;
use crate::reader::Reader;
use axum::extract::{Path, Query};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ebbtide_controller::Slots;
use ebbtide_node::Node;
use ebbtide_protocol::http::{
    CHECKSUM_HEADER, LEADERLESS_HEADER, LENGTH_HEADER, RESULT_PART_BYTES,
};
use ebbtide_protocol::{At, Error, JobId, Result};
use ebbtide_store::blocking;
use futures::{FutureExt, StreamExt};
use serde::Deserialize;
use serde_json::json;
use std::sync::{Arc, LazyLock};
use tokio_util::io::ReaderStream;

/// Drawing takes twice a result's part, out of the memory that the node has not given to jobs.
static DRAWING: LazyLock<Slots> = LazyLock::new(|| Slots::new(2, 0));
/// The rest are only named.
const MAPS_AT_ONCE: usize = 6;

#[derive(Deserialize)]
struct Choice {
    name: Option<String>,
    #[serde(default)]
    layer: usize,
}

#[derive(Deserialize)]
struct Part {
    part: Option<u64>,
}

#[derive(Deserialize)]
struct Layout {
    #[serde(default)]
    model_layout: bool,
}

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/jobs/{job}/result", get(stored))
        .route("/v1/jobs/{job}/result.npz", get(archive))
        .route("/v1/jobs/{job}/maps", get(maps))
}

async fn stored(
    node: Served,
    Extension(user): By,
    Extension(transfers): Extension<Arc<Transfers>>,
    Path(job): Path<JobId>,
    Query(Part { part }): Query<Part>,
) -> Result<Response> {
    let (permit, blob) = (node.permit(job), node.result_blob(&user.0, job).await?);
    let bytes = |all: u64| {
        part.map_or(all, |n| {
            all.saturating_sub(n.saturating_mul(RESULT_PART_BYTES)).min(RESULT_PART_BYTES)
        })
    };
    let (blob, turn) = match transfers.turn(&user.0, bytes(blob.len)).now_or_never() {
        Some(turn) => (blob, turn),
        None => {
            let turn = transfers.turn(&user.0, bytes(blob.len)).await;
            // The user may have lost the right to it meanwhile.
            (node.result_blob(&user.0, job).await?, turn)
        }
    };
    let chunks = match part.filter(|_| bytes(blob.len) < blob.len) {
        Some(part) => node.part_of_result(&user.0, job, blob, part).await?,
        None => node.result_in_chunks(&user.0, job, blob, turn.is_in_memory).await?,
    };
    let checksum =
        [(CHECKSUM_HEADER, blob.hash.to_string()), (LENGTH_HEADER, blob.len.to_string())];
    let kind = [(CONTENT_TYPE, "application/octet-stream")];
    let doubt = (!node.is_answered()).then_some([(LEADERLESS_HEADER, "true")]);
    Ok((checksum, doubt, kind, [(CONTENT_LENGTH, bytes(blob.len))], turn.send(chunks, permit))
        .into_response())
}

async fn archive(
    node: Served,
    Extension(user): By,
    Extension(converter): Extension<Arc<Converter>>,
    Extension(transfers): Extension<Arc<Transfers>>,
    Path(job): Path<JobId>,
    Query(Layout { model_layout }): Query<Layout>,
) -> Result<Response> {
    // A job that has no result waits for no turn.
    let (permit, blob) = (node.permit(job), node.result_blob(&user.0, job).await?);
    let (file, turn) = transfers.file(&user.0, blob.len).await?;
    converter
        .npz(&user.0, async { Ok(node.result(&user.0, job).await?.1) }, &file, model_layout)
        .await?;
    let length = file.0.metadata().at("a result's file")?.len();
    let bytes = ReaderStream::with_capacity(tokio::fs::File::from(file.0), 1 << 20);
    let kind = [(CONTENT_TYPE, "application/zip")];
    let body = turn.send(bytes.map(|read| read.at("a result's file")), permit);
    Ok((kind, [(CONTENT_LENGTH, length)], body).into_response())
}

async fn maps(
    node: Served,
    Extension(user): By,
    Path(job): Path<JobId>,
    Query(Choice { name, layer }): Query<Choice>,
) -> Result<Response> {
    let _turn = DRAWING.take(&user.0).await;
    let (mut permit, mut reader) = (node.permit(job), Reader::open(&node, &user.0, job).await?);
    let maps = blocking(|| {
        let saved = reader.skim()?;
        let (gradients, rearranged) = (saved.outcome.gradients, saved.origin.is_rearranged());
        if let Some(name) = name.as_deref().filter(|name| !gradients.contains_key(*name)) {
            return Err(Error::Rejected(format!("job {job} has no gradient for `{name}`")));
        }
        let mut chosen =
            gradients.iter().filter(|(key, _)| name.as_deref().is_none_or(|name| name == &***key));
        let maps = chosen.by_ref().take(MAPS_AT_ONCE).map(|(name, x)| {
            Map::new(name, &x.shape, layer, |start, row| reader.elements(x, start, row))
        });
        let maps = maps.collect::<Result<Vec<_>>>()?;
        let others = Vec::from_iter(chosen.map(|(name, _)| name));
        Ok(Json(json!({ "maps": maps, "others": others, "rearranged": rearranged }))
            .into_response())
    });
    permit.check().await.and(maps)
}
