//! What passes between blocks. They share nothing else.

use crate::threads::Shared;
use crate::{Division, Keep};
use bytemuck::{Pod, Zeroable};
use std::sync::Arc;

/// Takes each message to the other block's [`Inbox`], in any order.
pub trait Post: Send + Sync {
    /// Any of a block's threads may call this, and the message should leave at once.
    fn send(&self, to: usize, message: &[u8]);

    /// Whether bytes reach that block so cheaply that packing them would only cost time.
    fn is_near(&self, _to: usize) -> bool {
        false
    }

    /// The part of its cores' time that this machine's host has taken lately.
    fn theft(&self) -> f64 {
        0.0
    }

    /// A simulation's threads take no time, so it says how long one of them takes for a cell's step.
    fn cell_s(&self) -> Option<f64> {
        None
    }

    /// A block with no threads calls this where it would sleep, so that a simulation can run others.
    fn idle(&self) {}
}

/// It holds what comes before its block exists, or before that has reached the sweep.
#[derive(Clone, Default)]
pub struct Inbox(pub(crate) Arc<Shared>);

impl Inbox {
    pub fn deliver(&self, from: usize, message: Vec<u8>) {
        match message.get(..size_of::<Header>()).map(bytemuck::pod_read_unaligned::<Header>) {
            Some(Header { sweep, part, .. }) => {
                self.0.deliver(Label { from, sweep, part }, message)
            }
            None => self.0.fail(Fault::Diverged),
        }
    }

    /// Ends every wait of its block, now and later.
    pub fn halt(&self) {
        self.0.fail(Fault::Halted);
    }
}

/// A block's place among others, which must all be asked for the same work in the same order.
#[derive(Clone)]
pub struct Peers {
    /// As it was planned.
    pub division: Division,
    pub block: usize,
    pub post: Arc<dyn Post>,
    pub inbox: Inbox,
    /// Whether steps will be reversed.
    pub reverses: bool,
    /// All blocks have one, or none has.
    pub keep: Option<Arc<dyn Keep>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the block was halted")]
    Halted,
    #[error("two blocks were not asked for the same work")]
    Diverged,
    #[error("a halo that was kept on disk is damaged or gone")]
    Damaged,
    #[error("a snapshot on disk is damaged or gone")]
    Lost,
}

/// The parts of a sweep's messages that are for the caller's thread. All others are patches.
pub const ROUND: u64 = u64::MAX;
pub const COLLECTED: u64 = u64::MAX - 1;
/// From this part on, the patches are the parcels of a snapshot.
pub const FIRST_PARCEL: u64 = 1 << 62;

/// Tells a message from all others that a block gets.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Label {
    pub from: usize,
    pub sweep: u64,
    pub part: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Header {
    pub sweep: u64,
    pub part: u64,
    /// Of all the sender's sweeps up to this one.
    pub digest: u64,
}

impl Header {
    pub fn bytes(&self) -> &[u8] {
        bytemuck::bytes_of(self)
    }

    /// What follows it in a message that should begin with it.
    pub fn body<'a>(&self, message: &'a [u8]) -> Result<&'a [u8], Fault> {
        message.strip_prefix(self.bytes()).ok_or(Fault::Diverged)
    }
}
