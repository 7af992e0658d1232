//! What the two ends of the HTTP interface agree on.

use crate::Error;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use std::io;
use tokio::io::{AsyncRead, AsyncWrite};

/// Carries the BLAKE3 hash of a whole result.
pub const CHECKSUM_HEADER: &str = "ebbtide-checksum";

/// Carries the length of a whole result, of which the body may be one part.
pub const LENGTH_HEADER: &str = "ebbtide-length";
pub const RESULT_PART_BYTES: u64 = 32 << 20;

/// Comes with a result from a node that has no leader, and so may have missed its removal.
pub const LEADERLESS_HEADER: &str = "ebbtide-leaderless";
/// Of a request: the [`Mark`](crate::local::Mark) that the node must find in its folder.
pub const FOLDER_HEADER: &str = "ebbtide-folder";

/// On every answer. The page may load nothing from elsewhere, turn no text into markup, and pass
/// its link to no one.
pub const HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// What a client of another release must know of a cluster.
#[derive(Serialize, Deserialize)]
pub struct Formats {
    /// The newest versions that a new job's workers read.
    pub program: u32,
    pub calibration: u32,
    /// The schema of results, by which an older client reads them.
    pub schema: String,
}

/// The body of every response that is not a success.
#[derive(Serialize, Deserialize)]
pub struct ErrorBody {
    pub message: String,
    pub error: Error,
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let code = match self {
            Self::Job(_) | Self::Refused(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Full(_) => StatusCode::INSUFFICIENT_STORAGE,
            Self::Rejected(_) => StatusCode::BAD_REQUEST,
            Self::Lost(_) => StatusCode::GONE,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        let failure = ErrorBody { message: self.to_string(), error: self.clone() };
        (code, Extension(self), Json(failure)).into_response()
    }
}

pub async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
) -> io::Result<()> {
    let mut server = hyper::server::conn::http1::Builder::new();
    let service = TowerToHyperService::new(routes);
    let served = server.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service);
    served.await.map_err(io::Error::other)
}
