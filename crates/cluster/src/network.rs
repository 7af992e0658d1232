//! A node's port, which speaks TLS to other nodes and to users alike.

use crate::multiplex::{self, Channels};
use bytes::Bytes;
use ebbtide_controller::Turnstile;
use ebbtide_node::{Lane, Node};
use ebbtide_protocol::credentials::{CONTROL_PROTOCOL, Credentials, NODE_PROTOCOL, RAFT_PROTOCOL};
use ebbtide_protocol::timeouts::{
    ACCEPT_RETRY, HANDSHAKE_PATIENCE, IDLE_LIMIT, LINK_STALL, REPLY_TURN, TRANSFER_PATIENCE,
    UNACKNOWLEDGED,
};
use ebbtide_protocol::tls::{Connection, dial, limit_unacknowledged, tuned};
use ebbtide_protocol::wire::{read_frame, write_frame};
use ebbtide_protocol::{At, Result, http};
use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

const MOST_DIALS: u32 = 4;
const IDLE_FOR_EACH_PEER: usize = 16;
/// A reply of this size waits for its turn on the link, and its caller says when it has arrived.
const LARGE_REPLY_BYTES: usize = 256 << 10;
/// Hundreds of machines ask an input's holders at once. If all were answered at once, a heartbeat
/// would queue for seconds behind their packets.
const LARGE_REPLIES_AT_ONCE: usize = 6;

/// A bulk request has a connection to itself, so that a report never waits behind a chunk.
pub struct Pool {
    raft: Channels,
    control: Channels,
    tls: TlsConnector,
    idle: Mutex<HashMap<String, Vec<Connection>>>,
    round_trip: Mutex<Option<Duration>>,
}

impl Pool {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let tls = |protocol| credentials.node_tls(&[protocol]).map(TlsConnector::from);
        Ok(Self {
            raft: Channels::new(tls(RAFT_PROTOCOL)?),
            control: Channels::new(tls(CONTROL_PROTOCOL)?),
            tls: tls(NODE_PROTOCOL)?,
            idle: Mutex::default(),
            round_trip: Mutex::default(),
        })
    }

    pub fn round_trip(&self) -> Option<Duration> {
        *self.round_trip.lock().unwrap()
    }

    fn note_round_trip(&self, took: Duration) {
        let mut least = self.round_trip.lock().unwrap();
        *least = Some(took.min(least.unwrap_or(Duration::MAX)));
    }

    pub async fn call(&self, address: &str, lane: Lane, request: Bytes) -> io::Result<Bytes> {
        let (reply, took) = match lane {
            Lane::Raft => self.raft.call(address, request).await?,
            Lane::Control => self.control.call(address, request).await?,
            Lane::Bulk => return self.call_alone(address, &request).await,
        };
        took.inspect(|&took| self.note_round_trip(took));
        Ok(reply)
    }

    async fn call_alone(&self, address: &str, request: &[u8]) -> io::Result<Bytes> {
        let idle = self.idle.lock().unwrap().get_mut(address).and_then(Vec::pop);
        if let Some(connection) = idle {
            match self.exchange(address, connection, request).await {
                Ok(reply) => return Ok(reply),
                // The other end may have restarted, and then the rest are dead too.
                Err(_) => _ = self.idle.lock().unwrap().remove(address),
            }
        }
        let mut dials = 1;
        loop {
            let began = Instant::now();
            let call = async {
                let connection = dial(&self.tls, address).await?;
                // A link may lose large packets only, and so pass every heartbeat and report.
                limit_unacknowledged(connection.get_ref().0.get_ref(), LINK_STALL)?;
                self.exchange(address, connection, request).await
            };
            match call.await {
                // One that calls a thousand at once may be too slow for some of the handshakes.
                Err(_) if began.elapsed() >= HANDSHAKE_PATIENCE && dials < MOST_DIALS => dials += 1,
                reply => return reply,
            }
        }
    }

    async fn exchange(
        &self,
        address: &str,
        mut connection: Connection,
        request: &[u8],
    ) -> io::Result<Bytes> {
        let asked = Instant::now();
        write_frame(&mut connection, request).await?;
        let reply = read_frame(&mut connection).await?;
        if reply.len() >= LARGE_REPLY_BYTES {
            write_frame(&mut connection, &[]).await?;
        }
        let socket = connection.get_ref().0.get_ref();
        if socket.peer_addr().is_ok_and(|peer| !peer.ip().is_loopback()) {
            self.note_round_trip(asked.elapsed());
        }
        let mut idle = self.idle.lock().unwrap();
        let idle = idle.entry(address.to_owned()).or_default();
        if idle.len() < IDLE_FOR_EACH_PEER {
            idle.push(connection);
        }
        Ok(reply)
    }
}

pub fn accept(
    listener: std::net::TcpListener,
    credentials: &Credentials,
    node: Arc<Node>,
    routes: axum::Router,
    raft: Handle,
) -> Result<impl Future<Output = ()> + use<>> {
    let tls = (credentials.node_server_tls()?, Arc::new(Turnstile::default()));
    let link = Arc::new(Semaphore::new(LARGE_REPLIES_AT_ONCE));
    listener.set_nonblocking(true).at("the node's port")?;
    let listener = TcpListener::from_std(listener).at("the node's port")?;
    Ok(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    tokio::spawn(answer(
                        stream,
                        tls.clone(),
                        link.clone(),
                        node.clone(),
                        routes.clone(),
                        raft.clone(),
                    ));
                }
                Err(_) => sleep(ACCEPT_RETRY).await,
            }
        }
    })
}

fn is_a_nodes(protocol: &[u8]) -> bool {
    [NODE_PROTOCOL, CONTROL_PROTOCOL, RAFT_PROTOCOL].contains(&protocol)
}

async fn answer(
    stream: TcpStream,
    (tls, handshakes): (Arc<ServerConfig>, Arc<Turnstile>),
    link: Arc<Semaphore>,
    node: Arc<Node>,
    routes: axum::Router,
    raft: Handle,
) -> io::Result<()> {
    let handshake = async {
        let host = stream.peer_addr()?.ip().to_string();
        let start = LazyConfigAcceptor::new(Default::default(), tuned(stream)?).await?;
        let protocol = start.client_hello().alpn().and_then(|mut offered| offered.next());
        match protocol {
            Some(RAFT_PROTOCOL) => {}
            // The whole cluster calls a node that has just become a controller.
            Some(protocol) if is_a_nodes(protocol) => handshakes.pass("nodes").await,
            // No user has a name yet.
            _ => handshakes.pass(&host).await,
        }
        start.into_stream(tls).await
    };
    let mut stream = timeout(HANDSHAKE_PATIENCE, handshake).await??;
    let (socket, session) = stream.get_ref();
    let protocol = session.alpn_protocol().unwrap_or_default();
    if !is_a_nodes(protocol) {
        // A client that takes no more of an answer would keep its turn, and its memory, for ever.
        limit_unacknowledged(socket.get_ref(), TRANSFER_PATIENCE)?;
        return http::serve(stream, routes).await;
    }
    if session.peer_certificates().is_none() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    if protocol != NODE_PROTOCOL {
        limit_unacknowledged(socket.get_ref(), UNACKNOWLEDGED)?;
        let answer = move |request| {
            let node = node.clone();
            async move { node.serve(request).await }
        };
        if protocol == CONTROL_PROTOCOL {
            return multiplex::serve(stream, answer).await;
        }
        raft.spawn(async move {
            // A socket is watched by the runtime that it was made on.
            let socket = stream.get_mut().0.get_mut();
            *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
            multiplex::serve(stream, answer).await
        });
        return Ok(());
    }
    loop {
        let request = timeout(IDLE_LIMIT, read_frame(&mut stream)).await??;
        send_reply(&mut stream, &node.serve(request).await, &link).await?;
    }
}

async fn send_reply(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    reply: &[u8],
    link: &Semaphore,
) -> io::Result<()> {
    if reply.len() < LARGE_REPLY_BYTES {
        return write_frame(stream, reply).await;
    }
    let turn = link.acquire().await;
    let mut sending = pin!(async {
        write_frame(stream, reply).await?;
        read_frame(stream).await.map(drop)
    });
    if let Ok(sent) = timeout(REPLY_TURN, &mut sending).await {
        return sent;
    }
    drop(turn);
    timeout(IDLE_LIMIT, sending).await?
}

/// Whether two addresses differ only in their spelling. Two host names that both stand for a
/// loopback address prove nothing, since a cloned disk may list its former name so.
pub fn are_one_place(one: &str, other: &str) -> bool {
    use std::net::{SocketAddr, ToSocketAddrs};
    let places = |address: &str| Vec::from_iter(address.to_socket_addrs().into_iter().flatten());
    let is_literal = [one, other].iter().any(|address| address.parse::<SocketAddr>().is_ok());
    let is_shared =
        |at: &SocketAddr| (is_literal || !at.ip().is_loopback()) && places(other).contains(at);
    one == other || places(one).iter().any(is_shared)
}

#[tokio::test(start_paused = true)]
async fn large_replies_take_turns_and_silent_callers_keep_none_for_long() {
    let (link, start) = (Semaphore::new(2), tokio::time::Instant::now());
    let sizes = [LARGE_REPLY_BYTES, LARGE_REPLY_BYTES, LARGE_REPLY_BYTES, 1];
    let arrivals = sizes.map(async |size| {
        let (mut node, mut caller) = tokio::io::duplex(2 * LARGE_REPLY_BYTES);
        let reply = vec![0; size];
        let arrival = async { read_frame(&mut caller).await.map(|_| start.elapsed()).unwrap() };
        tokio::join!(send_reply(&mut node, &reply, &link), arrival).1
    });
    let at_once = Duration::ZERO;
    assert_eq!(futures::future::join_all(arrivals).await, [at_once, at_once, REPLY_TURN, at_once]);
}
