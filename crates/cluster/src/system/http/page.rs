//! The web page: its files, which are built in, and what it asks for.

use super::{By, Served};
use crate::controller::{Filter, Look};
use crate::{JobId, Node, Result};
use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use std::sync::Arc;

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($kind:expr => $($name:literal)+),+) => {
        [$($(($name, $kind, include_str!(concat!("../../../page/", $name)))),+),+]
    };
}

pub fn routes() -> Router<Arc<Node>> {
    let files = files![
        HTML => "index.html",
        "text/css; charset=utf-8" => "style.css",
        "image/svg+xml" => "icon.svg",
        SCRIPT => "api.js" "calibrations.js" "chart.js" "dom.js" "format.js" "job.js" "jobs.js"
            "machines.js" "main.js" "maps.js" "parts.js"
    ];
    let router = files.into_iter().fold(Router::new(), |router, (name, kind, text)| {
        let path = if kind == HTML { "/".into() } else { format!("/page/{name}") };
        router.route(&path, get(([(CONTENT_TYPE, kind)], text)))
    });
    let list = |look_for: fn(Filter) -> Look| {
        get(move |node, user, Query(filter): Query<Filter>| look(node, user, look_for(filter)))
    };
    router
        .route("/v1/cluster", get(|node, user| look(node, user, Look::Cluster)))
        .route("/v1/listing", list(Look::Jobs))
        .route("/v1/series", list(Look::Series))
        .route("/v1/series/jobs", get(|node, user, Query(s)| look(node, user, Look::Curve(s))))
        .route(
            "/v1/jobs/{job}/history",
            get(|node, user, Path(job): Path<JobId>| look(node, user, Look::History(job))),
        )
}

async fn look(node: Served, Extension(user): By, look: Look) -> Result<Response> {
    let json = node.look(&user.0, look).await?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}
