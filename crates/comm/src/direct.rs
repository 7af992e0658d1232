//! Plain messages between workers, for a job whose pieces take no turns and match nothing.
//!
//! A frame is its channel plus one (four bytes), its length (eight), and its bytes. So a ping, which
//! is four zeros, is on no channel.

use crate::frame::PING;
use crate::{Fault, Halt, Host, Receiver, Transport, Worker};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Takes a message's sender, channel and bytes, on the network's thread.
type Deliver = dyn Fn(Worker, u8, &[u8]) + Send + Sync;

pub struct Direct {
    transport: Arc<dyn Transport>,
    host: Arc<dyn Host>,
    deliver: Box<Deliver>,
    halted: AtomicBool,
}

impl Direct {
    pub fn new(
        transport: Arc<dyn Transport>,
        host: Arc<dyn Host>,
        deliver: impl Fn(Worker, u8, &[u8]) + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { transport, host, deliver: Box::new(deliver), halted: false.into() })
    }

    /// Messages to one worker arrive in order. This waits only while the links have too much unsent.
    pub fn send(&self, to: Worker, channel: u8, message: &[u8]) {
        self.transport.queue(to, &mut |stream| {
            stream.extend((u32::from(channel) + 1).to_le_bytes());
            stream.extend((message.len() as u64).to_le_bytes());
            stream.extend_from_slice(message);
        });
        self.transport.flush();
        self.transport.await_room();
    }

    pub fn is_near(&self, to: Worker) -> bool {
        self.transport.is_near(to)
    }

    /// Gives what follows the first frame, if that is whole.
    fn take<'a>(&self, from: Worker, stream: &'a [u8]) -> Option<&'a [u8]> {
        let (channel, rest) = stream.split_first_chunk()?;
        if *channel == PING {
            return Some(rest);
        }
        let (length, rest) = rest.split_first_chunk()?;
        let (message, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        (self.deliver)(from, (u32::from_le_bytes(*channel) - 1) as u8, message);
        Some(rest)
    }
}

impl Receiver for Direct {
    fn receive(&self, from: Worker, bytes: &[u8]) -> usize {
        let rest = std::iter::successors(Some(bytes), |stream| self.take(from, stream)).last();
        bytes.len() - rest.map_or(0, <[u8]>::len)
    }

    fn fault(&self, fault: Fault) {
        if !self.halted.swap(true, SeqCst) {
            self.host.halt(Halt::Fault(fault));
        }
    }

    fn has_halted(&self) -> bool {
        self.halted.load(SeqCst)
    }
}
