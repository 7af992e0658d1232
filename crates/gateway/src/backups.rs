//! The requests of `ebbtide backup` and `ebbtide restore`, which only the operator may make.

use super::{By, Numbered, Parsed, Served};
use axum::extract::{DefaultBodyLimit, Path, Query, Request};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use ebbtide_controller::ledger::Moment;
use ebbtide_node::Node;
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::sealed::verified;
use ebbtide_protocol::tokens::Revoked;
use ebbtide_protocol::{Error, JobId, Part, Result, Upload, limits, stored};
use ebbtide_store::{Blob, Hash, blocking};
use std::collections::BTreeSet;
use std::sync::Arc;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/backup/ledger", get(ledger))
        .route("/v1/backup/page", post(page))
        .route("/v1/backup/life", post(life))
        .route("/v1/backup/rights", post(rights))
        .route("/v1/backup/places/{job}", post(place))
        .route(Part::ROUTE, get(read).put(write))
        .route(&format!("{}/held", Part::ROUTE), get(is_held))
        .route("/v1/backup/receipts", post(receipts))
        .route("/v1/backup/restored/{hash}", post(restored))
        .route_layer(DefaultBodyLimit::max(limits::BLOB_BYTES as usize))
        .route_layer(middleware::from_fn(admit))
}

async fn admit(Extension(user): By, request: Request, next: Next) -> Result<Response> {
    if user.0 != ADMIN {
        return Err(Error::rejected("only the operator may do that"));
    }
    Ok(next.run(request).await)
}

async fn ledger(node: Served) -> Result<Vec<u8>> {
    let ledger = node.whole_ledger().await?;
    Ok(blocking(|| stored::seal(&ledger)))
}

async fn page(node: Served, Parsed(page): Parsed<Blob>) -> Result<Vec<u8>> {
    Ok(stored::seal(&node.archived(page).await?))
}

async fn read(node: Served, Path(part): Path<Part>) -> Result<Bytes> {
    node.read_part(part).await
}

async fn life(
    node: Served,
    Parsed((moment, revoked)): Parsed<(Moment, Revoked)>,
) -> Result<Json<()>> {
    node.replace_cluster_of(moment, &revoked).await.map(Json)
}

async fn rights(node: Served, body: Bytes) -> Result<Json<()>> {
    node.restore_rights(stored::unseal(&body).map_err(Error::rejected)?).await.map(Json)
}

async fn place(
    node: Served,
    Path(job): Path<JobId>,
    Parsed(result): Parsed<Upload>,
) -> Result<Json<Blob>> {
    node.place_result(job, result).await.map(Json)
}

async fn is_held(node: Served, Path(part): Path<Part>) -> Result<Json<bool>> {
    node.has_part(part).await.map(Json)
}

async fn write(node: Served, Path(part): Path<Part>, body: Bytes) -> Result<Json<()>> {
    let bytes = blocking(|| verified(&body)).map_err(Error::rejected)?;
    node.write_part(part, body.slice_ref(bytes)).await.map(Json)
}

async fn receipts(
    node: Served,
    Query(Numbered { request }): Query<Numbered>,
    body: Bytes,
) -> Result<Json<()>> {
    node.restore_receipts(stored::unseal(&body).map_err(Error::rejected)?, request).await.map(Json)
}

async fn restored(
    node: Served,
    Path(listing): Path<Hash>,
    Parsed(omitted): Parsed<BTreeSet<JobId>>,
) -> Result<Json<()>> {
    node.note_restored(listing, omitted).await.map(Json)
}
