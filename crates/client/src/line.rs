//! A connection to whichever node answers first.

use ebbtide_protocol::timeouts::{DIAL_STAGGER, LIFE_CHECK};
use ebbtide_protocol::tls::{Connection, dial};
use ebbtide_protocol::{At, Error, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use std::time::Duration;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

pub struct Line {
    address: String,
    sender: SendRequest<axum::body::Body>,
    _connection: AbortOnDropHandle<hyper::Result<()>>,
}

impl Line {
    pub fn is_open_to(&self, address: &str) -> bool {
        self.address == address && !self.sender.is_closed()
    }

    pub async fn send(
        &mut self,
        request: Request<axum::body::Body>,
    ) -> hyper::Result<Response<Incoming>> {
        self.sender.ready().await?;
        self.sender.send_request(request).await
    }
}

pub struct Nodes {
    pub tls: TlsConnector,
    /// In the order in which to try them.
    pub addresses: Vec<String>,
}

impl Nodes {
    /// Gives the index of the node too.
    pub async fn connect(&self) -> Result<(usize, Line)> {
        let (index, connection) = self.first_to_answer(DIAL_STAGGER).await?;
        let address = self.addresses[index].clone();
        let shaken = handshake(TokioIo::new(connection)).await;
        let (sender, connection) =
            shaken.map_err(|error| Error::Unavailable(format!("node {address}: {error}")))?;
        let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
        Ok((index, Line { address, sender, _connection }))
    }

    /// Returns once the first is silent, and another is not. An answer may take long for good
    /// reasons, but a node that lives shakes hands within its `head_start`.
    pub async fn until_silent(&self, head_start: Duration) {
        while self.addresses.len() > 1 {
            sleep(LIFE_CHECK).await;
            if let Ok((1.., _)) = self.first_to_answer(head_start).await {
                return;
            }
        }
        std::future::pending().await
    }

    /// Each is dialled when the one before has failed, or has had its `head_start`.
    async fn first_to_answer(&self, head_start: Duration) -> Result<(usize, Connection)> {
        let (mut untried, mut dials) = (0..self.addresses.len(), FuturesUnordered::new());
        loop {
            dials.extend(untried.next().map(|index| async move {
                let address = &self.addresses[index];
                Ok((index, dial(&self.tls, address).await.at(format_args!("node {address}"))?))
            }));
            tokio::select! {
                biased;
                Some(dialled) = dials.next() => {
                    if dialled.is_ok() || (dials.is_empty() && untried.is_empty()) {
                        return dialled;
                    }
                }
                () = sleep(head_start), if !untried.is_empty() => {}
            }
        }
    }
}
