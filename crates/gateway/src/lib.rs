//! The HTTP interface, which `docs/http.md` describes.

mod converter;
mod forms;
mod map;
mod monitoring;
mod page;
mod results;

pub use monitoring::REQUESTS;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use converter::Converter;
use ebbtide_node::Node;
use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::http::HEADERS;
use ebbtide_protocol::{Change, Error, JobId, Result, Spec, Status, Upload, limits};
use ebbtide_store::Hash;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone)]
struct User(String);

#[derive(Deserialize)]
struct Wait {
    #[serde(default)]
    wait_ms: u64,
}

#[derive(Deserialize)]
struct Following {
    #[serde(default)]
    follow: bool,
}

/// Tells the copies of one request from a new one.
#[derive(Deserialize)]
struct Numbered {
    #[serde(default = "ebbtide_protocol::random")]
    request: u64,
}

type Served = State<Arc<Node>>;
type By = Extension<User>;

/// Users' files pass through `scratch`.
pub fn routes(node: Arc<Node>, credentials: Credentials, scratch: PathBuf) -> Router {
    let large = DefaultBodyLimit::max(limits::BLOB_BYTES as usize);
    Router::new()
        .route("/v1/submit", post(forms::submit).layer(large))
        .route("/v1/uploads", post(reserve))
        .route("/v1/uploads/{hash}", put(upload))
        .route("/v1/jobs", get(jobs).post(submit))
        .route("/v1/jobs/{job}", get(status).delete(cancel))
        .route("/v1/jobs/{job}/copies", get(copies))
        .route("/v1/machines", get(machines))
        .route("/v1/users", get(users))
        .route("/v1/revoked/{user}", get(revoked))
        .route("/v1/changes", post(change))
        .merge(results::routes())
        .merge(page::routes())
        .merge(monitoring::routes())
        .layer(Extension(Arc::new(Converter::new(scratch))))
        .layer(middleware::from_fn_with_state((Arc::new(credentials), node.clone()), admit))
        .layer(middleware::map_response(finish))
        .layer(middleware::from_fn(monitoring::observe))
        .with_state(node)
}

async fn admit(
    State((keys, node)): State<(Arc<Credentials>, Arc<Node>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(bearer) = keys.admit(token(request.headers())) else {
        let error = Error::Rejected("the token is missing, or not of this cluster".into());
        return (StatusCode::UNAUTHORIZED, error).into_response();
    };
    let user = User(bearer.account().into());
    request.extensions_mut().insert(user.clone());
    let response = node.serve_as(bearer, next.run(request)).await.into_response();
    let is_revoked = response.extensions().get::<Error>().is_some_and(|e| *e == Error::revoked());
    let status = if is_revoked { StatusCode::UNAUTHORIZED } else { response.status() };
    (status, Extension(user), response).into_response()
}

fn token(headers: &HeaderMap) -> &str {
    let header = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    header.and_then(|header| header.strip_prefix("Bearer ")).unwrap_or_default()
}

/// Gives the router's own refusals the form of all others.
async fn finish(response: Response) -> Response {
    let status = response.status();
    if status.is_success() || response.extensions().get::<Error>().is_some() {
        return (HEADERS, response).into_response();
    }
    let (head, body) = response.into_parts();
    let text = axum::body::to_bytes(body, 4096).await.unwrap_or_default();
    let why =
        if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into() };
    (status, head.extensions, HEADERS, Error::Rejected(why)).into_response()
}

async fn read(body: Body, limit: u64) -> Result<Bytes> {
    limits::check("bytes in a request", body.size_hint().lower(), limit)?;
    let bytes = axum::body::to_bytes(body, limit as usize).await;
    bytes.map_err(|error| Error::Rejected(format!("cannot read the request: {error}")))
}

async fn parse<T: DeserializeOwned>(body: Body) -> Result<T> {
    let parsed = serde_json::from_slice(&read(body, limits::REQUEST_BYTES).await?);
    parsed.map_err(|error| Error::Rejected(format!("cannot parse the request: {error}")))
}

async fn reserve(node: Served, Extension(user): By, body: Body) -> Result<Json<Vec<Upload>>> {
    node.reserve(&user.0, parse(body).await?).await.map(Json)
}

async fn upload(
    node: Served,
    Extension(user): By,
    Path(hash): Path<Hash>,
    body: Body,
) -> Result<Json<()>> {
    node.upload(&user.0, hash, read(body, limits::BLOB_BYTES).await?).await.map(Json)
}

async fn submit(
    node: Served,
    Extension(user): By,
    Query(Following { follow }): Query<Following>,
    body: Body,
) -> Result<Json<Status>> {
    node.submit(&user.0, parse::<Spec>(body).await?, follow).await.map(Json)
}

async fn jobs(node: Served, Extension(user): By) -> Result<Json<Vec<Status>>> {
    node.jobs(&user.0).await.map(Json)
}

async fn status(
    node: Served,
    Extension(user): By,
    Path(job): Path<JobId>,
    Query(Wait { wait_ms }): Query<Wait>,
) -> Result<Json<Status>> {
    node.status(&user.0, job, Duration::from_millis(wait_ms)).await.map(Json)
}

async fn cancel(
    node: Served,
    Extension(user): By,
    Path(job): Path<JobId>,
    Query(Numbered { request }): Query<Numbered>,
) -> Result<Json<Status>> {
    node.cancel(&user.0, job, Some(request)).await.map(Json)
}

async fn copies(node: Served, Extension(user): By, Path(job): Path<JobId>) -> Result<Json<usize>> {
    node.copies_of_result(&user.0, job).await.map(Json)
}

async fn users(node: Served, Extension(user): By) -> Result<Json<ebbtide_protocol::Users>> {
    node.users(&user.0).await.map(Json)
}

async fn change(
    node: Served,
    Extension(user): By,
    Query(Numbered { request }): Query<Numbered>,
    body: Body,
) -> Result<Json<()>> {
    node.change(&user.0, parse::<Change>(body).await?.as_asked(), Some(request)).await.map(Json)
}

async fn revoked(node: Served, Extension(by): By, Path(user): Path<String>) -> Result<Json<u64>> {
    node.revoked_until(&by.0, &user).await.map(Json)
}

async fn machines(node: Served) -> Result<Json<Vec<ebbtide_protocol::Machine>>> {
    node.machines().await.map(Json)
}
