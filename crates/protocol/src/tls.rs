//! Connections to a node's port.

use crate::credentials::server_name;
use crate::timeouts::HANDSHAKE_PATIENCE;
use std::io;
use std::time::Duration;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, client};

pub type Connection = client::TlsStream<BufReader<TcpStream>>;

pub async fn dial(tls: &TlsConnector, address: &str) -> io::Result<Connection> {
    timeout(HANDSHAKE_PATIENCE, async { secure(tls, TcpStream::connect(address).await?).await })
        .await?
}

pub async fn secure(tls: &TlsConnector, stream: TcpStream) -> io::Result<Connection> {
    tls.connect(server_name(), tuned(stream)?).await
}

/// Has the system end the connection once the other machine has taken nothing for this long.
pub fn limit_unacknowledged(stream: &TcpStream, limit: Duration) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_tcp_user_timeout(stream, limit.as_millis() as u32)?)
}

pub fn tuned(stream: TcpStream) -> io::Result<BufReader<TcpStream>> {
    stream.set_nodelay(true)?;
    // rustls reads 4 KiB at a time.
    Ok(BufReader::with_capacity(64 << 10, stream))
}
