//! One TLS connection over a socket that never blocks.

use crate::lock;
use mio::net::TcpStream;
use rustix::net::sockopt;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::time::Duration;

/// How much is encrypted ahead of the socket. An idle buffer may stay twice as large.
pub(super) const BATCH_BYTES: usize = 256 << 10;

pub(super) struct Wire {
    socket: TcpStream,
    state: Mutex<State>,
}

struct State {
    tls: rustls::Connection,
    /// What was taken from the link's queue, and how much of it has been encrypted.
    taken: Vec<u8>,
    encrypted: usize,
}

impl Wire {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        resend_sooner(&socket);
        // Halos come in bursts, which BBR would spread out. A kernel that refuses keeps its own choice.
        _ = sockopt::set_tcp_congestion(&socket, "cubic");
        tls.set_buffer_limit(Some(BATCH_BYTES));
        Ok(Self { socket, state: Mutex::new(State { tls, taken: Vec::new(), encrypted: 0 }) })
    }

    /// Whether the other machine has taken the call, which it does however busy its worker is.
    pub fn is_connected(&self) -> bool {
        self.socket.peer_addr().is_ok()
    }

    /// Has the kernel break the connection once the other machine has been silent for `patience`,
    /// or with `None` never. That machine answers its probes however busy its worker is.
    pub fn probe(&self, patience: Option<Duration>) -> io::Result<()> {
        const INTERVAL: Duration = Duration::from_secs(1);
        sockopt::set_tcp_keepidle(&self.socket, INTERVAL)?;
        sockopt::set_tcp_keepintvl(&self.socket, INTERVAL)?;
        sockopt::set_tcp_user_timeout(
            &self.socket,
            patience.map_or(0, |it| it.as_millis() as u32),
        )?;
        Ok(sockopt::set_socket_keepalive(&self.socket, patience.is_some())?)
    }

    /// Whether the other end has shown a certificate that this end accepts.
    pub fn is_authenticated(&self) -> bool {
        lock(&self.state).tls.peer_certificates().is_some()
    }

    /// What it holds of the queue's bytes, which go only when all are written.
    pub fn taken_bytes(&self) -> usize {
        lock(&self.state).taken.len()
    }

    /// Empties `queue` into the socket, until that would block.
    pub fn write(&self, queue: &Mutex<Vec<u8>>) -> io::Result<()> {
        let State { tls, taken, encrypted } = &mut *lock(&self.state);
        loop {
            while tls.wants_write() {
                match tls.write_tls(&mut &self.socket) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                    Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                    _ => {}
                }
            }
            if *encrypted == taken.len() {
                *encrypted = 0;
                empty(taken);
                std::mem::swap(taken, &mut lock(queue));
            }
            match tls.writer().write(&taken[*encrypted..])? {
                0 => return Ok(()),
                count => *encrypted += count,
            }
        }
    }

    /// Reads the socket once, through `buffer`, and appends the plain text to `plain`. Returns how
    /// many bytes the socket gave.
    pub fn read(&self, buffer: &mut [u8], plain: &mut Vec<u8>) -> io::Result<usize> {
        let count = match (&self.socket).read(buffer) {
            Ok(0) => return Err(io::Error::other("the other end closed it")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };
        let (tls, mut rest) = (&mut lock(&self.state).tls, &buffer[..count]);
        while !rest.is_empty() {
            if tls.read_tls(&mut rest)? == 0 {
                return Err(io::Error::other("the other end closed it"));
            }
            let ready = tls.process_new_packets().map_err(io::Error::other)?;
            let start = plain.len();
            plain.resize(start + ready.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut plain[start..])?;
        }
        Ok(count)
    }
}

/// A large buffer is freed whole. Shrinking it would leave a hole that is just too small for the next.
pub(super) fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > 2 * BATCH_BYTES {
        *buffer = Vec::new();
    }
}

/// One lost packet holds up a whole job, for 200 ms by default. Linux before 6.15 refuses these
/// options, and keeps to that.
fn resend_sooner(socket: &TcpStream) {
    const TCP_RTO_MIN_US: i32 = 45;
    const TCP_DELACK_MAX_US: i32 = 46;
    for (option, micros) in [(TCP_RTO_MIN_US, 20_000i32), (TCP_DELACK_MAX_US, 10_000)] {
        let (value, len) = ((&raw const micros).cast(), size_of_val(&micros) as u32);
        // SAFETY: the socket is open, and the value is as long as is said.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value, len) };
    }
}
