//! A node's port, which speaks TLS to other nodes and to users alike.

use crate::multiplex::{self, Channels};
use bytes::Bytes;
use ebbtide_controller::Turnstile;
use ebbtide_node::{Lane, Node};
use ebbtide_protocol::credentials::{CONTROL_PROTOCOL, Credentials, NODE_PROTOCOL, RAFT_PROTOCOL};
use ebbtide_protocol::timeouts::{
    ACCEPT_RETRY, HANDSHAKE_PATIENCE, IDLE_LIMIT, LINK_STALL, REPLY_TURN, SHELF_PATIENCE,
    TRANSFER_PATIENCE, TRICKLE_TOLD, UNACKNOWLEDGED,
};
use ebbtide_protocol::tls::{Connection, dial, limit_unacknowledged, tuned};
use ebbtide_protocol::wire::{frame_len, read_frame, write_frame};
use ebbtide_protocol::{At, Result, http};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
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
    /// When each node last said that more of a request had come.
    trickles: Mutex<BTreeMap<String, Instant>>,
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
            trickles: Mutex::default(),
        })
    }

    pub fn round_trip(&self) -> Option<Duration> {
        *self.round_trip.lock().unwrap()
    }

    pub fn trickles(&self) -> BTreeMap<String, Duration> {
        let mut trickles = self.trickles.lock().unwrap();
        trickles.retain(|_, at| at.elapsed() < SHELF_PATIENCE);
        trickles.iter().map(|(node, at)| (node.clone(), at.elapsed())).collect()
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
        let note = || _ = self.trickles.lock().unwrap().insert(address.into(), Instant::now());
        let reply = ask(&mut connection, request, note).await?;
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
        let request = read_request(&mut stream).await?;
        send_reply(&mut stream, &node.serve(request).await, &link).await?;
    }
}

/// Gives the reply. Each empty frame before that says that more of the request has come.
async fn ask(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    request: &[u8],
    note_progress: impl Fn(),
) -> io::Result<Bytes> {
    let (mut from, mut to) = tokio::io::split(stream);
    let reply = async {
        loop {
            match read_frame(&mut from).await? {
                frame if frame.is_empty() => note_progress(),
                reply => return Ok(reply),
            }
        }
    };
    Ok(tokio::try_join!(write_frame(&mut to, request), reply)?.1)
}

/// Only the reader can tell how a request is getting on, since the system's buffers hide that from its sender.
async fn read_request(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Bytes> {
    let mut header = [0; 8];
    timeout(IDLE_LIMIT, stream.read_exact(&mut header)).await??;
    let (mut request, mut told) = (vec![0; frame_len(header)?], tokio::time::Instant::now());
    let mut rest = &mut request[..];
    while !rest.is_empty() {
        if timeout(IDLE_LIMIT, stream.read_buf(&mut rest)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if told.elapsed() >= TRICKLE_TOLD {
            write_frame(stream, &[]).await?;
            told = tokio::time::Instant::now();
        }
    }
    Ok(request.into())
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

#[tokio::test(start_paused = true)]
async fn a_caller_hears_of_its_requests_progress_only_while_that_is_slow() {
    for (pause, least, most) in [(Duration::ZERO, 0, 0), (TRICKLE_TOLD / 2, 30, 34)] {
        let ((mut caller, near), (mut far, mut node)) =
            (tokio::io::duplex(64), tokio::io::duplex(64));
        let (request, notes) = (vec![7; 64 * 64], std::cell::Cell::new(0));
        let link = async {
            let ((mut from, mut back), mut piece) = (tokio::io::split(near), [0; 64]);
            let (mut replies, mut to) = tokio::io::split(&mut far);
            let forth = async {
                while let Ok(len @ 1..) = from.read(&mut piece).await {
                    sleep(pause).await;
                    tokio::io::AsyncWriteExt::write_all(&mut to, &piece[..len]).await.unwrap();
                }
            };
            tokio::join!(forth, tokio::io::copy(&mut replies, &mut back))
        };
        let echo = async {
            let request = read_request(&mut node).await?;
            write_frame(&mut node, &request).await
        };
        let call =
            async { tokio::join!(ask(&mut caller, &request, || notes.set(notes.get() + 1)), echo) };
        tokio::select! {
            (reply, _) = call => assert_eq!(reply.unwrap(), request),
            _ = link => unreachable!(),
        }
        assert!((least..=most).contains(&notes.get()), "{} notes", notes.get());
    }
}
