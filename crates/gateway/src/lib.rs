//! The HTTP interface, which `docs/http.md` describes.

mod backups;
mod converter;
mod forms;
mod map;
mod monitoring;
mod page;
mod reader;
mod results;
mod transfers;
mod uploads;

pub use monitoring::REQUESTS;

use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, FromRequest, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use converter::Converter;
use ebbtide_controller::Turnstile;
use ebbtide_node::Node;
use ebbtide_protocol::credentials::{Credentials, check_grantee};
use ebbtide_protocol::http::{FOLDER_HEADER, HEADERS};
use ebbtide_protocol::local::Mark;
use ebbtide_protocol::{Change, Error, JobId, Result, Spec, Status, Upload, limits};
use futures::TryStreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use transfers::Transfers;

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

#[derive(Deserialize)]
struct Survivors {
    /// Addresses with commas between them.
    #[serde(default)]
    nodes: String,
    #[serde(default)]
    for_good: bool,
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
    let keys = Arc::new(credentials);
    Router::new()
        .route("/v1/submit", post(forms::submit).layer(large))
        .route("/v1/uploads", post(reserve))
        .route("/v1/uploads/{hash}", put(uploads::put))
        .route("/v1/uploads/{hash}/parts", post(uploads::missing_parts))
        .route("/v1/uploads/{hash}/parts/{part}", put(uploads::put_part))
        .route("/v1/storing", get(uploads::is_storing))
        .route("/v1/jobs", get(jobs).post(submit))
        .route("/v1/jobs/{job}", get(status).delete(cancel))
        .route("/v1/jobs/{job}/copies", get(copies))
        .route("/v1/machines", get(machines))
        .route("/v1/formats", get(formats))
        .route("/v1/users", get(users))
        .route("/v1/revoked/{user}", get(revoked))
        .route("/v1/tokens/{user}", post(grant).layer(Extension(keys.clone())))
        .route("/v1/changes", post(change))
        .route("/v1/salvage", post(salvage))
        .merge(results::routes())
        .merge(backups::routes())
        .merge(page::routes())
        .merge(monitoring::routes())
        .layer(Extension(Arc::new(Converter::default())))
        .layer(Extension(Arc::new(Transfers::new(scratch.clone()))))
        .layer(middleware::from_fn_with_state(Arc::new(scratch), check_folder))
        .layer(middleware::from_fn_with_state((keys, node.clone(), Arc::default()), admit))
        .layer(middleware::map_response(finish))
        .layer(middleware::from_fn(monitoring::observe))
        .with_state(node)
}

async fn admit(
    State((keys, node, turnstile)): State<(Arc<Credentials>, Arc<Node>, Arc<Turnstile>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(bearer) = keys.admit(token(request.headers())) else {
        let error = Error::Rejected("the token is missing, or not of this cluster".into());
        return (StatusCode::UNAUTHORIZED, error).into_response();
    };
    turnstile.pass(&bearer.user).await;
    let user = User(bearer.account().into());
    request.extensions_mut().insert(user.clone());
    let issuer = bearer.granted.map(|_| bearer.grant.ledger);
    let served = async {
        if let Some(issuer) = issuer {
            node.check_issuer(issuer).await?;
        }
        Ok::<_, Error>(next.run(request).await)
    };
    let response = node.serve_as(bearer, served).await.into_response();
    let refusals = [Error::revoked(), Error::unknown_issuer()];
    let is_void = response.extensions().get::<Error>().is_some_and(|e| refusals.contains(e));
    let status = if is_void { StatusCode::UNAUTHORIZED } else { response.status() };
    (status, Extension(user), response).into_response()
}

/// Refuses a client that has taken this node's address from a copy of its folder.
async fn check_folder(
    State(scratch): State<Arc<PathBuf>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if let Some(mark) = request.headers().get(FOLDER_HEADER) {
        ebbtide_store::blocking(|| Mark::check(&scratch, mark.to_str().unwrap_or_default()))?;
    }
    Ok(next.run(request).await)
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

/// A request's body, whatever its stated type.
struct Parsed<T>(T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Parsed<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        let check = |bytes| limits::check("bytes in a request", bytes, limits::REQUEST_BYTES);
        let (head, body) = request.into_parts();
        let size = body.size_hint();
        check(size.lower())?;
        let user = head.extensions.get::<User>().expect("it has been admitted");
        let transfers = head.extensions.get::<Arc<Transfers>>().expect("every route has them");
        let _turn = transfers.turn(&user.0, size.upper().unwrap_or(limits::REQUEST_BYTES)).await;
        let (mut pieces, mut text) = (transfers::receive(body), Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            check((text.len() + piece.len()) as u64)?;
            text.extend(piece);
        }
        let parsed = serde_json::from_slice(&text).map(Self);
        parsed.map_err(|error| Error::Rejected(format!("cannot parse the request: {error}")))
    }
}

async fn reserve(
    node: Served,
    Extension(user): By,
    Parsed(uploads): Parsed<Vec<Upload>>,
) -> Result<Json<Vec<Upload>>> {
    node.reserve(&user.0, uploads).await.map(Json)
}

async fn submit(
    node: Served,
    Extension(user): By,
    Query(Following { follow }): Query<Following>,
    Parsed(spec): Parsed<Spec>,
) -> Result<Json<Status>> {
    node.submit(&user.0, spec, follow).await.map(Json)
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
    Parsed(change): Parsed<Change>,
) -> Result<Json<()>> {
    node.change(&user.0, change.as_asked(), Some(request)).await.map(Json)
}

async fn revoked(node: Served, Extension(by): By, Path(user): Path<String>) -> Result<Json<u64>> {
    node.revoked_until(&by.0, &user).await.map(Json)
}

async fn grant(
    node: Served,
    Extension(by): By,
    Extension(keys): Extension<Arc<Credentials>>,
    Path(user): Path<String>,
) -> Result<Json<String>> {
    check_grantee(&user)?;
    keys.token(&node.grant(&by.0, &user).await?).map(Json)
}

async fn salvage(
    node: Served,
    Extension(user): By,
    Query(Survivors { nodes, for_good }): Query<Survivors>,
) -> Result<Json<Vec<String>>> {
    node.salvage(&user.0, nodes.split_terminator(',').map(String::from).collect(), for_good)
        .await
        .map(Json)
}

async fn formats(node: Served) -> Result<Json<ebbtide_protocol::http::Formats>> {
    node.formats().await.map(Json)
}

async fn machines(node: Served) -> Result<Json<Vec<ebbtide_protocol::Machine>>> {
    node.machines().await.map(Json)
}
