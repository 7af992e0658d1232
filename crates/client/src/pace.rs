//! Giving up on a transfer only when it has stopped, however slow its link is.

use super::line::Nodes;
use axum::BoxError;
use bytes::Bytes;
use ebbtide_protocol::limits;
use ebbtide_protocol::timeouts::{ANSWER_PATIENCE, HANDSHAKE_PATIENCE, NODE_SILENCE};
use futures::stream::{self, StreamExt};
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Incoming};
use hyper::{Request, header};
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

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

impl Pace {
    /// Gives the body, and a future that ends once none of it has been taken or stored for too long.
    pub fn sending(
        &mut self,
        body: Bytes,
        to: &Nodes,
        token: &str,
    ) -> (axum::body::Body, impl Future<Output = ()>) {
        let (len, (taken, mut progress)) = (body.len(), watch::channel(()));
        let pieces = stream::iter((0..len).step_by(PIECE_BYTES)).map(move |start| {
            taken.send_replace(());
            Ok::<_, Infallible>(body.slice(start..len.min(start + PIECE_BYTES)))
        });
        let stalled = async move {
            loop {
                tokio::select! {
                    Ok(()) = progress.changed() => {}
                    () = self.until_stalled(len as u64, to, Some(token)) => break,
                }
            }
        };
        (axum::body::Body::from_stream(pieces), stalled)
    }

    pub async fn receive(&mut self, body: Incoming, from: &Nodes) -> Result<Bytes, BoxError> {
        // Only a result may be longer than a frame, and it says how long it is.
        let len = body.size_hint().lower();
        let (mut body, mut all) =
            (Limited::new(body, limits::FRAME_BYTES.max(len) as usize), Vec::new());
        all.try_reserve_exact(len as usize)?;
        loop {
            let frame = tokio::select! {
                biased;
                frame = body.frame() => frame,
                () = self.until_stalled(len, from, None) => return Err("its answer has stopped".into()),
            };
            let Some(frame) = frame else { return Ok(all.into()) };
            all.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
    }

    /// Ends when a body of this length has stood still for too long, or its node is silent. With a
    /// `token`, the node is first asked whether it is still storing.
    async fn until_stalled(&mut self, len: u64, nodes: &Nodes, token: Option<&str>) {
        let patience = ANSWER_PATIENCE + Duration::from_secs(len / STORED_BYTES_PER_S);
        let (times, is_large) = (1 << self.doublings, len > PIECE_BYTES as u64);
        while timeout(patience * times, nodes.until_silent(NODE_SILENCE * times)).await.is_err()
            && let Some(token) = token.filter(|_| is_large)
            && timeout(HANDSHAKE_PATIENCE, is_storing(nodes, token)).await == Ok(Some(true))
        {
        }
        self.doublings += u32::from(is_large && self.doublings < MOST_DOUBLINGS);
    }
}

/// Whether the first of the nodes is passing data on over a slow link.
async fn is_storing(Nodes { tls, addresses }: &Nodes, token: &str) -> Option<bool> {
    let only = Nodes { tls: tls.clone(), addresses: addresses[..1].into() };
    let request = Request::get("/v1/storing").header(header::HOST, &addresses[0]);
    let request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
    let (_, mut line) = only.connect().await.ok()?;
    let answer = line.send(request.body(Default::default()).ok()?).await.ok()?;
    let answer = Limited::new(answer.into_body(), PIECE_BYTES).collect().await.ok()?;
    serde_json::from_slice(&answer.to_bytes()).ok()
}
