//! Saved results, in the forms that other programs can read.

use super::{By, Converter, Served};
use crate::map::Map;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ebbtide_node::Node;
use ebbtide_protocol::http::CHECKSUM_HEADER;
use ebbtide_protocol::{At, Error, JobId, Result, Saved, stored};
use ebbtide_store::blocking;
use serde::Deserialize;
use serde_json::json;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio_util::io::ReaderStream;

/// Drawing takes twice a result's size, out of the memory that the node has not given to jobs.
static DRAWING: Semaphore = Semaphore::const_new(2);
/// The rest are only named.
const MAPS_AT_ONCE: usize = 6;

#[derive(Deserialize)]
struct Choice {
    name: Option<String>,
    #[serde(default)]
    layer: usize,
}

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/jobs/{job}/result", get(stored))
        .route("/v1/jobs/{job}/result.npz", get(archive))
        .route("/v1/jobs/{job}/maps", get(maps))
}

async fn stored(node: Served, Extension(user): By, Path(job): Path<JobId>) -> Result<Response> {
    let (blob, chunks) = node.result_in_chunks(&user.0, job).await?;
    let checksum = [(CHECKSUM_HEADER, blob.hash.to_string())];
    let kind = [(CONTENT_TYPE, "application/octet-stream")];
    Ok((checksum, kind, [(CONTENT_LENGTH, blob.len)], Body::from_stream(chunks)).into_response())
}

async fn archive(
    node: Served,
    Extension(user): By,
    Extension(converter): Extension<Arc<Converter>>,
    Path(job): Path<JobId>,
) -> Result<Response> {
    // A job that has no result waits for no turn.
    node.result_blob(&user.0, job).await?;
    let file = converter.npz(async { Ok(node.result(&user.0, job).await?.1) }).await?;
    let length = file.0.metadata().at("a result's file")?.len();
    let bytes = ReaderStream::with_capacity(tokio::fs::File::from(file.0), 1 << 20);
    let kind = [(CONTENT_TYPE, "application/zip")];
    Ok((kind, [(CONTENT_LENGTH, length)], Body::from_stream(bytes)).into_response())
}

async fn maps(
    node: Served,
    Extension(user): By,
    Path(job): Path<JobId>,
    Query(Choice { name, layer }): Query<Choice>,
) -> Result<Response> {
    let _turn = DRAWING.acquire().await;
    let (_, bytes) = node.result(&user.0, job).await?;
    blocking(|| {
        let gradients = stored::decode::<Saved, _>(&bytes)?.outcome.gradients;
        if let Some(name) = name.as_deref().filter(|name| !gradients.contains_key(*name)) {
            return Err(Error::Rejected(format!("job {job} has no gradient for `{name}`")));
        }
        let mut chosen =
            gradients.iter().filter(|(key, _)| name.as_deref().is_none_or(|name| name == &***key));
        let maps = chosen.by_ref().take(MAPS_AT_ONCE).map(|(name, x)| Map::new(name, x, layer));
        let maps = maps.collect::<Result<Vec<_>>>()?;
        let others = Vec::from_iter(chosen.map(|(name, _)| name));
        Ok(Json(json!({ "maps": maps, "others": others })).into_response())
    })
}
