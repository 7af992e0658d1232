//! A slow network on one machine: what reaches HOST:PORT goes on to 127.0.0.1:PORT, late.
//!
//! relay HOST FIRST_PORT PORTS DELAY_US JITTER_US MB_PER_S
//! The delay is one way, the jitter is the mean of an exponential, and the rate is for each connection.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
struct Link {
    delay_us: f64,
    jitter_us: f64,
    bytes_per_us: f64,
}

fn carry(mut from: TcpStream, mut to: TcpStream, link: Link, mut seed: u64) {
    to.set_nodelay(true).ok();
    let (queue, queued) = mpsc::sync_channel::<(Instant, Vec<u8>)>(256);
    spawn(move || {
        for (due, bytes) in queued {
            sleep(due.saturating_duration_since(Instant::now()));
            if to.write_all(&bytes).is_err() {
                break;
            }
        }
        to.shutdown(Shutdown::Both).ok();
    });
    spawn(move || {
        let micros = |us: f64| Duration::from_secs_f64(us * 1e-6);
        let (mut buffer, mut sent) = (vec![0; 1 << 16], Instant::now());
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let uniform = ((seed >> 11) + 1) as f64 / (1u64 << 53) as f64;
            sent = sent.max(Instant::now()) + micros(length as f64 / link.bytes_per_us);
            let due = sent + micros(link.delay_us - link.jitter_us * uniform.ln());
            if queue.send((due, buffer[..length].to_vec())).is_err() {
                break;
            }
        }
    });
}

fn main() {
    let host = std::env::args().nth(1).expect("a host is needed");
    let numbers: Vec<f64> = std::env::args().skip(2).map(|word| word.parse().unwrap()).collect();
    let [first, ports, delay_us, jitter_us, bytes_per_us] = numbers[..] else {
        panic!("five numbers are needed")
    };
    let link = Link { delay_us, jitter_us, bytes_per_us };
    let serve = |port: u16| {
        let listener = TcpListener::bind((&*host, port)).unwrap();
        spawn(move || {
            for (seed, near) in (u64::from(port) << 32..).zip(listener.incoming().flatten()) {
                let Ok(far) = TcpStream::connect(("127.0.0.1", port)) else { continue };
                carry(near.try_clone().unwrap(), far.try_clone().unwrap(), link, seed);
                carry(far, near, link, !seed);
            }
        })
    };
    let servers: Vec<_> = (first as u16..(first + ports) as u16).map(serve).collect();
    servers.into_iter().for_each(|server| server.join().unwrap());
}
