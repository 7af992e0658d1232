//! The web page: its files, which are built in, and what it asks for.

use super::{By, Served};
use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use ebbtide_controller::{DashboardQuery, Filter};
use ebbtide_node::Node;
use ebbtide_protocol::{JobId, Result};
use std::sync::Arc;

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($kind:expr => $($name:literal)+),+) => {
        [$($(($name, $kind, include_str!(concat!("../page/", $name)))),+),+]
    };
}

pub fn routes() -> Router<Arc<Node>> {
    let files = files![
        HTML => "index.html",
        "text/css; charset=utf-8" => "style.css",
        "image/svg+xml" => "icon.svg",
        SCRIPT => "api.js" "calibrations.js" "chart.js" "dom.js" "format.js" "job.js" "jobs.js"
            "machines.js" "main.js" "maps.js" "parts.js" "users.js"
    ];
    let router = files.into_iter().fold(Router::new(), |router, (name, kind, text)| {
        let path = if kind == HTML { "/".into() } else { format!("/page/{name}") };
        router.route(&path, get(([(CONTENT_TYPE, kind)], text)))
    });
    let list = |query_for: fn(Filter) -> DashboardQuery| {
        get(move |node, user, Query(filter): Query<Filter>| query(node, user, query_for(filter)))
    };
    router
        .route("/v1/cluster", get(|node, user| query(node, user, DashboardQuery::Cluster)))
        .route("/v1/seats", get(|node, user| query(node, user, DashboardQuery::Seats)))
        .route("/v1/listing", list(DashboardQuery::Jobs))
        .route("/v1/series", list(DashboardQuery::Series))
        .route(
            "/v1/series/jobs",
            get(|node, user, Query(s)| query(node, user, DashboardQuery::Curve(s))),
        )
        .route(
            "/v1/series/iterates",
            get(|node, user, Query(s)| query(node, user, DashboardQuery::Iterates(s))),
        )
        .route(
            "/v1/jobs/{job}/history",
            get(|node, user, Path(job): Path<JobId>| {
                query(node, user, DashboardQuery::History(job))
            }),
        )
}

async fn query(node: Served, Extension(user): By, query: DashboardQuery) -> Result<Response> {
    let json = node.query(&user.0, query).await?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}
