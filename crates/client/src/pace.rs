//! Giving up on a transfer only when it has stopped, however slow its link is.

use axum::BoxError;
use bytes::Bytes;
use ebbtide_protocol::limits;
use ebbtide_protocol::timeouts::ANSWER_PATIENCE;
use futures::stream::{self, StreamExt};
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Incoming};
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// How fast a node must move a body to or from its store.
const STORED_BYTES_PER_S: u64 = 2 << 20;
const PIECE_BYTES: usize = 64 << 10;
const MOST_DOUBLINGS: u32 = 5;

/// Lasts for all the attempts at one request.
#[derive(Default)]
pub struct Pace {
    /// A body's last megabytes wait unseen in the system's buffers, so each stall doubles the patience.
    doublings: u32,
}

fn patience(bytes: u64) -> Duration {
    ANSWER_PATIENCE + Duration::from_secs(bytes / STORED_BYTES_PER_S)
}

impl Pace {
    /// Gives the body, and a future that ends once none of it has been taken for too long.
    pub fn sending(&mut self, body: Bytes) -> (axum::body::Body, impl Future<Output = ()>) {
        let (len, (taken, mut progress)) = (body.len(), watch::channel(()));
        let pieces = stream::iter((0..len).step_by(PIECE_BYTES)).map(move |start| {
            taken.send_replace(());
            Ok::<_, Infallible>(body.slice(start..len.min(start + PIECE_BYTES)))
        });
        let stalled = async move {
            let patience = patience(len as u64) * (1 << self.doublings);
            loop {
                tokio::select! {
                    Ok(()) = progress.changed() => {}
                    () = sleep(patience) => break,
                }
            }
            self.doublings += u32::from(len > PIECE_BYTES && self.doublings < MOST_DOUBLINGS);
        };
        (axum::body::Body::from_stream(pieces), stalled)
    }
}

pub async fn receive(body: Incoming) -> Result<Bytes, BoxError> {
    // Only a result may be longer than a frame, and it says how long it is.
    let len = body.size_hint().lower();
    let (mut body, mut all) =
        (Limited::new(body, limits::FRAME_BYTES.max(len) as usize), Vec::new());
    all.try_reserve_exact(len as usize)?;
    while let Some(frame) = timeout(patience(len), body.frame()).await? {
        all.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(all.into())
}
