//! What Prometheus asks for, and the record of every request.

use super::{Served, User};
use axum::extract::{MatchedPath, Request};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use ebbtide_controller::metrics::METRICS;
use ebbtide_node::Node;
use ebbtide_protocol::{Error, Result};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;

/// The target of the events that users' requests cause.
pub const REQUESTS: &str = "ebbtide::requests";
/// A request is a stranger's text, so a line of the log takes only this much of it.
const CHARACTERS_LOGGED: usize = 300;

pub fn routes() -> Router<Arc<Node>> {
    Router::new().route("/metrics", get(metrics)).route("/metrics/targets", get(targets))
}

async fn metrics(node: Served) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], node.metrics().await)
}

/// In the form of Prometheus's HTTP service discovery.
async fn targets(node: Served) -> Result<Json<Value>> {
    let addresses = node.machines().await?.into_iter().map(|machine| machine.address);
    Ok(Json(json!([{ "targets": Vec::from_iter(addresses) }])))
}

/// Counts every request. It logs all but those that succeed in only looking, which come many
/// times a second. Headers, queries and unknown paths may hold a token, and are never logged.
pub async fn observe(request: Request, next: Next) -> Response {
    let (asked, method, uri) = (Instant::now(), request.method().clone(), request.uri().clone());
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let response = next.run(request).await;
    let route = matched.as_ref().map_or("other", MatchedPath::as_str);
    let (status, seconds) = (response.status(), asked.elapsed().as_secs_f64());
    METRICS.requests.with_label_values(&[route, status.as_str()]).inc();
    METRICS.answering.with_label_values(&[route]).observe(seconds);
    if method != Method::GET || !status.is_success() || route.contains("/result") {
        let clip = |text: &str| String::from_iter(text.chars().take(CHARACTERS_LOGGED));
        tracing::info!(
            target: REQUESTS,
            event = "request",
            user = response.extensions().get::<User>().map(|user| &user.0),
            method = clip(method.as_str()),
            path = matched.as_ref().map(|_| clip(uri.path())),
            status = status.as_u16(),
            seconds,
            reason = response.extensions().get::<Error>().map(|error| clip(&error.to_string())),
        );
    }
    response
}
