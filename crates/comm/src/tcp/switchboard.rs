//! The network's own thread.
//!
//! The caller of a connection sends a greeting, the callee answers with its own, and only then do
//! frames flow. If two workers call each other at once, the lower leaves the higher's call
//! unanswered, and the higher hangs up when it answers the lower's.

use super::wire::{BATCH_BYTES, Wire, empty};
use super::{Config, Shared};
use crate::frame::{PING, PROTOCOL_VERSION};
use crate::{Fault, Receiver, Worker, lock};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustls::{ClientConnection, ServerConnection};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

pub(super) const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);

/// Silence is counted in this thread's own ticks, so a worker that was starved or paused does not
/// blame its peers.
const TICK: Duration = Duration::from_millis(100);
const PINGS_A_STALL: u32 = 5;
/// A worker may not have begun yet when it is called, and all workers shake hands at once.
const STALLS_TO_GREET: u32 = 4;

/// A version, a job, an epoch, the greeter and the greeted.
const GREETING_BYTES: usize = 4 + 32 + 8 + 4 + 4;

pub(super) struct Switchboard {
    config: Config,
    shared: Arc<Shared>,
    poll: Poll,
    listener: TcpListener,
    calls: BTreeMap<Token, Call>,
    next_token: usize,
    buffer: Box<[u8]>,
    /// The first fault, if the receiver has yet to hear of it.
    fault: Option<Fault>,
    ticks: u32,
}

struct Call {
    wire: Arc<Wire>,
    stage: Stage,
    /// This end's greeting, until it is written.
    greeting: Mutex<Vec<u8>>,
    received: Vec<u8>,
    silent_ticks: u32,
    /// Whether the kernel watches it, while its greeting is late.
    is_probed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Dialled(Worker),
    Incoming,
    /// It crossed a call of ours, and its caller will hang up.
    Unanswered,
    Open(Worker),
}

impl Switchboard {
    pub fn new(config: Config, poll: Poll, shared: Arc<Shared>) -> io::Result<Self> {
        config.listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(config.listener.try_clone()?);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let (calls, buffer) = (BTreeMap::new(), vec![0; BATCH_BYTES].into());
        Ok(Self {
            config,
            shared,
            poll,
            listener,
            calls,
            next_token: 2,
            buffer,
            fault: None,
            ticks: 0,
        })
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(256);
        let mut next_tick = Instant::now() + TICK;
        while !self.shared.is_dropped.load(SeqCst) {
            match self.poll.poll(&mut events, Some(next_tick.duration_since(Instant::now()))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("polling open sockets cannot fail"),
            }
            for event in &events {
                match event.token() {
                    WAKER => self.attend(),
                    LISTENER => self.accept(),
                    token => self.serve(token, event.is_read_closed()),
                }
            }
            if Instant::now() >= next_tick {
                self.tick();
                next_tick = Instant::now() + TICK;
            }
            if self.fault.is_some()
                && let Some(receiver) = self.receiver()
                && let Some(fault) = self.fault.take()
            {
                receiver.fault(fault);
            }
        }
    }

    fn receiver(&self) -> Option<Arc<dyn Receiver>> {
        self.shared.receiver.get().and_then(Weak::upgrade)
    }

    /// Dials the workers that have something queued, and hands over what came before the start.
    fn attend(&mut self) {
        let to_dial = std::mem::take(&mut *lock(&self.shared.to_dial));
        for peer in to_dial {
            let is_new = !self.shared.link(peer).write() && self.dialled(peer).is_none();
            if is_new && let Err(error) = self.dial(peer) {
                self.fail(peer, &error);
            }
        }
        let waiting = self.calls.iter().filter(|(_, call)| !call.received.is_empty());
        waiting
            .map(|(token, _)| *token)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|t| self.hand_over(t));
    }

    fn dialled(&self, peer: Worker) -> Option<Token> {
        self.calls.iter().find(|(_, call)| call.stage == Stage::Dialled(peer)).map(|(t, _)| *t)
    }

    fn dial(&mut self, peer: Worker) -> io::Result<()> {
        let Config { client, server_name, peers, worker, .. } = &self.config;
        let tls = ClientConnection::new(client.clone(), server_name.clone());
        let (socket, greeting) =
            (TcpStream::connect(peers[peer.0 as usize])?, self.greeting(*worker, peer));
        self.add(socket, tls.map_err(io::Error::other)?.into(), Stage::Dialled(peer), greeting)
    }

    /// A call that cannot be taken is its caller's to report.
    fn accept(&mut self) {
        while let Ok((socket, _)) = self.listener.accept() {
            if let Ok(tls) = ServerConnection::new(self.config.server.clone()) {
                let _ = self.add(socket, tls.into(), Stage::Incoming, Vec::new());
            }
        }
    }

    fn add(
        &mut self,
        mut socket: TcpStream,
        tls: rustls::Connection,
        stage: Stage,
        greeting: Vec<u8>,
    ) -> io::Result<()> {
        let token = Token(self.next_token);
        self.next_token += 1;
        self.poll.registry().register(
            &mut socket,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let (wire, greeting) = (Arc::new(Wire::new(socket, tls)?), Mutex::new(greeting));
        let (received, silent_ticks, is_probed) = Default::default();
        self.calls.insert(token, Call { wire, stage, greeting, received, silent_ticks, is_probed });
        Ok(())
    }

    fn serve(&mut self, token: Token, is_closing: bool) {
        if self.calls.contains_key(&token)
            && let Err(error) = self.read_and_write(token, is_closing)
        {
            self.hang_up(token, &error);
        }
    }

    fn read_and_write(&mut self, token: Token, is_closing: bool) -> io::Result<()> {
        loop {
            let call = self.calls.get_mut(&token).expect("the call is being served");
            let count = call.wire.read(&mut self.buffer, &mut call.received)?;
            if count > 0 && matches!(call.stage, Stage::Open(_)) {
                call.silent_ticks = 0;
            }
            if !matches!(call.stage, Stage::Open(_)) && call.received.len() >= GREETING_BYTES {
                self.greet(token)?;
            }
            self.hand_over(token);
            // A short read has emptied the socket, and new bytes bring a new event.
            if count == 0 || (count < self.buffer.len() && !is_closing) {
                break;
            }
        }
        let call = &self.calls[&token];
        match call.stage {
            // Whoever is to write a queue that is still ripening will do so.
            Stage::Open(peer) if self.shared.awaits_write(peer) => Ok(()),
            Stage::Open(peer) => call.wire.write(&self.shared.link(peer).queue),
            _ => call.wire.write(&call.greeting),
        }
    }

    fn greeting(&self, from: Worker, to: Worker) -> Vec<u8> {
        let Config { job, epoch, .. } = &self.config;
        let (from, to) = (from.0.to_le_bytes(), to.0.to_le_bytes());
        [&PROTOCOL_VERSION.to_le_bytes()[..], job, &epoch.to_le_bytes(), &to, &from].concat()
    }

    fn greet(&mut self, token: Token) -> io::Result<()> {
        let here = self.config.worker;
        let call = self.calls.get_mut(&token).expect("the call is being served");
        let (stage, wire) = (call.stage, call.wire.clone());
        let greeting: Vec<u8> = call.received.drain(..GREETING_BYTES).collect();
        let peer = Worker(u32::from_le_bytes(*greeting.last_chunk().expect("it names its sender")));
        let is_known = peer != here && (peer.0 as usize) < self.config.peers.len();
        if !is_known
            || !wire.is_authenticated()
            || greeting != self.greeting(peer, here)
            || ![Stage::Incoming, Stage::Dialled(peer)].contains(&stage)
        {
            return Err(io::Error::other("the other end is not of this job and epoch"));
        }

        let link = self.shared.link(peer);
        let ours = self.dialled(peer).filter(|ours| *ours != token);
        let stage = if link.wire.get().is_some() || (ours.is_some() && here < peer) {
            Stage::Unanswered
        } else {
            if stage == Stage::Incoming {
                lock(&link.queue).splice(..0, self.greeting(here, peer));
            }
            ours.map(|ours| self.calls.remove(&ours));
            link.wire.get_or_init(|| wire);
            Stage::Open(peer)
        };
        let call = self.calls.get_mut(&token).expect("the call is being served");
        (call.stage, call.silent_ticks) = (stage, 0);
        // An open link has pings, and may rightly be full while the other worker is held up.
        if std::mem::take(&mut call.is_probed) { call.wire.probe(None) } else { Ok(()) }
    }

    fn hand_over(&mut self, token: Token) {
        let call = self.calls.get_mut(&token).expect("the call is being served");
        if let (Stage::Open(peer), Some(receiver)) = (call.stage, self.shared.receiver.get())
            && !call.received.is_empty()
        {
            let all = call.received.len();
            let taken = receiver.upgrade().map_or(all, |alive| alive.receive(peer, &call.received));
            call.received.drain(..taken);
            if taken == all {
                empty(&mut call.received);
            }
        }
    }

    fn tick(&mut self) {
        self.ticks += 1;
        let stall = self.config.stall.div_duration_f32(TICK).ceil() as u32;
        let is_ping_due = self.ticks.is_multiple_of((stall / PINGS_A_STALL).max(1));
        let mut silent = Vec::new();
        for (token, call) in &mut self.calls {
            call.silent_ticks += 1;
            let mut limit = stall;
            if let Stage::Open(peer) = call.stage {
                if is_ping_due {
                    lock(&self.shared.link(peer).queue).extend(PING);
                    self.shared.link(peer).write();
                }
            } else if call.wire.is_connected() {
                limit *= STALLS_TO_GREET;
                if matches!(call.stage, Stage::Dialled(_)) && !call.is_probed {
                    call.is_probed = call.wire.probe(Some(self.config.stall)).is_ok();
                }
            }
            if call.silent_ticks > limit {
                silent.push((*token, TICK * limit));
            }
        }
        for (token, time) in silent {
            self.hang_up(token, &io::Error::other(format!("nothing came for {time:?}")));
        }
        // Calls that found no free descriptor bring no new event.
        self.accept();
        // The threads that promised to write may be held up, as by a slow disk.
        self.shared.write(|_| true);
        if let Some(receiver) = self.receiver() {
            receiver.nudge();
        }
    }

    fn hang_up(&mut self, token: Token, error: &io::Error) {
        let call = self.calls.remove(&token).expect("the call is being served");
        if let Stage::Dialled(peer) | Stage::Open(peer) = call.stage {
            self.fail(peer, error);
        }
    }

    fn fail(&mut self, peer: Worker, error: &io::Error) {
        self.fault.get_or_insert(Fault::Link { peer, cause: error.to_string() });
    }
}
