//! Small calls between two nodes, which share one connection by HTTP/2.
//!
//! A call that is given up costs neither the connection nor a handshake that is under way. So a
//! node that is slow to answer is not made slower by its callers' retries.

use bytes::Bytes;
use ebbtide_protocol::limits::FRAME_BYTES;
use ebbtide_protocol::timeouts::{HANDSHAKE_PATIENCE, IDLE_LIMIT, UNACKNOWLEDGED};
use ebbtide_protocol::tls::{limit_unacknowledged, secure};
use futures::future::{BoxFuture, FutureExt, Shared};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const MOST_ATTEMPTS: u32 = 4;

#[derive(Clone)]
struct Channel {
    sender: SendRequest<Full<Bytes>>,
    is_remote: bool,
}

type Dial = Shared<BoxFuture<'static, Result<Channel, Arc<io::Error>>>>;

/// One for each node that has been called.
pub struct Channels {
    tls: TlsConnector,
    dials: Mutex<HashMap<String, Dial>>,
}

impl Channels {
    pub fn new(tls: TlsConnector) -> Self {
        Self { tls, dials: Mutex::default() }
    }

    /// Gives the time that the answer took too, if it came from another machine.
    pub async fn call(
        &self,
        address: &str,
        request: Bytes,
    ) -> io::Result<(Bytes, Option<Duration>)> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            let error = match self.dial(address).await {
                Ok(channel) => match channel.exchange(request.clone()).await {
                    Ok(answer) => return Ok(answer),
                    // The other end may have restarted.
                    Err(error) => error,
                },
                Err(error) if error.kind() == ErrorKind::TimedOut => ErrorKind::TimedOut.into(),
                Err(error) => return Err(io::Error::new(error.kind(), error)),
            };
            if attempts == MOST_ATTEMPTS {
                return Err(error);
            }
            // So that the connection's task has seen its end.
            tokio::task::yield_now().await;
        }
    }

    fn dial(&self, address: &str) -> Dial {
        let mut dials = self.dials.lock().unwrap();
        let may_work = |dial: &&Dial| match dial.peek() {
            Some(channel) => channel.as_ref().is_ok_and(|channel| !channel.sender.is_closed()),
            None => true,
        };
        if let Some(dial) = dials.get(address).filter(may_work) {
            return dial.clone();
        }
        let open = timeout(HANDSHAKE_PATIENCE, Channel::open(self.tls.clone(), address.into()));
        let dial = async { open.await.map_err(io::Error::from).flatten().map_err(Arc::new) };
        let dial = dial.boxed().shared();
        tokio::spawn(dial.clone());
        dials.insert(address.into(), dial.clone());
        dial
    }
}

impl Channel {
    async fn open(tls: TlsConnector, address: String) -> io::Result<Self> {
        let places = Vec::from_iter(lookup_host(address).await?);
        // Begun anew, since TCP's own pauses would go on growing after a cut has healed.
        let stream = loop {
            if let Ok(connected) = timeout(UNACKNOWLEDGED, TcpStream::connect(&places[..])).await {
                break connected?;
            }
        };
        limit_unacknowledged(&stream, UNACKNOWLEDGED)?;
        let is_remote = !stream.peer_addr()?.ip().is_loopback();
        let (sender, connection) = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(HANDSHAKE_PATIENCE)
            .keep_alive_timeout(HANDSHAKE_PATIENCE)
            .initial_max_send_streams(usize::MAX)
            .max_local_error_reset_streams(None)
            .handshake(TokioIo::new(secure(&tls, stream).await?))
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(Self { sender, is_remote })
    }

    async fn exchange(mut self, request: Bytes) -> io::Result<(Bytes, Option<Duration>)> {
        let (asked, request) =
            (Instant::now(), Request::post("https://node/").body(request.into()));
        let response = self.sender.send_request(request.expect("its head is valid")).await;
        let answer = whole(response.map_err(io::Error::other)?.into_body()).await?;
        Ok((answer, self.is_remote.then(|| asked.elapsed())))
    }
}

/// For a connection whose other end has proved to be a node. A call that has begun is carried out,
/// whether or not its caller waits.
pub async fn serve<F: Future<Output = Bytes> + Send + 'static>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    answer: impl Fn(Bytes) -> F + Clone + Send + 'static,
) -> io::Result<()> {
    let called = Notify::new();
    let service = hyper::service::service_fn(|request: Request<Incoming>| {
        called.notify_one();
        let answer = answer.clone();
        async move {
            let request = whole(request.into_body()).await?;
            Ok::<_, io::Error>(Response::new(Full::new(tokio::spawn(answer(request)).await?)))
        }
    });
    let mut server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    // Calls are held, so none may wait for another. A node that wakes finds many that are given up.
    server.max_concurrent_streams(None).max_pending_accept_reset_streams(usize::MAX);
    server.max_local_error_reset_streams(None).auto_date_header(false);
    let idle = async { while timeout(IDLE_LIMIT, called.notified()).await.is_ok() {} };
    tokio::select! {
        served = server.serve_connection(TokioIo::new(stream), service) => {
            served.map_err(io::Error::other)
        }
        () = idle => Ok(()),
    }
}

async fn whole(body: Incoming) -> io::Result<Bytes> {
    let body = Limited::new(body, FRAME_BYTES as usize).collect().await;
    Ok(body.map_err(io::Error::other)?.to_bytes())
}

#[cfg(test)]
mod tests;
