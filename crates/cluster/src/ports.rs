//! The ports on which nodes listen.

use ebbtide_protocol::random;
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, TcpListener, ToSocketAddrs};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Below the ports that the system hands out, so that a node finds its own free when it returns.
const PORTS: Range<u64> = 10_000..32_000;
/// A killed node lets go of its locks first, and of its port only once the disk has closed its files.
/// A worker that it was starting has the port too, until that runs its own program. Linux can keep no
/// descriptor from a child for that time.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn listen_again(address: &impl ToSocketAddrs) -> io::Result<TcpListener> {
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
            Err(it) if it.kind() == io::ErrorKind::AddrInUse && start.elapsed() < PATIENCE => {
                std::thread::sleep(Duration::from_millis(10));
            }
            last => return last,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::collections::HashSet;
    use std::io::{Read, Write};
    use std::net::SocketAddr;
    use std::os::unix::net::UnixStream;
    use std::os::unix::process::CommandExt;

    /// Lets a child go on once it has been tried in vain.
    struct Address<'a>(SocketAddr, Cell<u32>, &'a UnixStream);

    impl ToSocketAddrs for Address<'_> {
        type Iter = std::option::IntoIter<SocketAddr>;

        fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
            let Self(address, tries, child) = self;
            if tries.replace(tries.get() + 1) == 1 {
                { *child }.write_all(&[0])?;
            }
            address.to_socket_addrs()
        }
    }

    #[test]
    fn a_port_is_awaited_while_a_child_that_is_starting_has_it() {
        let (listener, (ours, theirs)) = (listen_anew().unwrap(), UnixStream::pair().unwrap());
        let mut command = std::process::Command::new("true");
        theirs.set_read_timeout(Some(6 * PATIENCE)).unwrap();
        let pause = move || (&theirs).write_all(&[0]).and_then(|()| (&theirs).read_exact(&mut [0]));
        // SAFETY: it only writes and reads.
        unsafe { command.pre_exec(pause) };
        let child = std::thread::spawn(move || command.status());
        (&ours).read_exact(&mut [0]).unwrap();
        let address = Address(listener.local_addr().unwrap(), Cell::new(0), &ours);
        drop(listener);
        listen_again(&address).unwrap();
        assert!(address.1.get() > 1, "the port was free at once");
        assert!(child.join().unwrap().unwrap().success());
    }

    /// Of a thousand random ones, about twenty would be.
    #[test]
    fn no_port_is_given_twice() {
        assert_eq!(HashSet::<_>::from_iter((0..1000).map(|_| next_port())).len(), 1000);
    }
}
