//! Connections to a node's port.

use crate::credentials::server_name;
use crate::timeouts::HANDSHAKE_PATIENCE;
use std::io;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, client};

pub type Connection = client::TlsStream<BufReader<TcpStream>>;

pub async fn dial(tls: &TlsConnector, address: &str) -> io::Result<Connection> {
    let connect =
        async { tls.connect(server_name(), tuned(TcpStream::connect(address).await?)?).await };
    timeout(HANDSHAKE_PATIENCE, connect).await?
}

pub fn tuned(stream: TcpStream) -> io::Result<BufReader<TcpStream>> {
    stream.set_nodelay(true)?;
    // rustls reads 4 KiB at a time.
    Ok(BufReader::with_capacity(64 << 10, stream))
}
