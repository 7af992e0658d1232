//! The ports of nodes that run in the background of this machine.

use ebbtide_protocol::random;
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Below the ports that the system hands out, so that a node finds its own free when it returns.
const PORTS: Range<u64> = 10_000..32_000;
/// A killed node lets go of its locks first, and of its port only once the disk has closed its files.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn listen_again(address: &str) -> io::Result<TcpListener> {
    persistently(|| TcpListener::bind(address))
}

pub fn listen_anew() -> io::Result<TcpListener> {
    persistently(|| TcpListener::bind((Ipv4Addr::LOCALHOST, next_port())))
}

/// A user's clusters take ports in turn, so that none takes that of another's node which is down.
fn next_port() -> u16 {
    (PORTS.start + next_turn().unwrap_or_else(|_| random()) % (PORTS.end - PORTS.start)) as u16
}

fn next_turn() -> io::Result<u64> {
    let name = format!("ebbtide-ports-{}", rustix::process::getuid().as_raw());
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let opened = rustix::fs::open(std::env::temp_dir().join(name), flags, Mode::RUSR | Mode::WUSR);
    let (file, mut turn) = (File::from(opened?), random().to_le_bytes());
    file.lock()?;
    file.read_at(&mut turn, 0)?;
    let turn = u64::from_le_bytes(turn);
    file.write_all_at(&turn.wrapping_add(1).to_le_bytes(), 0).map(|()| turn)
}

fn persistently<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(10)),
            last => return last,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    /// Of a thousand random ones, about twenty would be.
    #[test]
    fn no_port_is_given_twice() {
        assert_eq!(HashSet::<_>::from_iter((0..1000).map(|_| super::next_port())).len(), 1000);
    }
}
