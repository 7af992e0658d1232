//! A capture as a stream, of which only one message at a time need be in memory.

use super::open::Queues;
use super::{Endpoint, Open};
use crate::items::{put, take};
use crate::queue::Queue;
use crate::{Receiver, lock};
use std::io::{self, Read, Write};

/// The messages of a capture that wait on the worker's disk. They stay there while this lasts.
pub struct Overflow(Queues);

impl Open {
    /// Writes all of it, for any worker to [read](Endpoint::read_open).
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        let queues = lock(&self.0.queues).clone();
        self.write_with(&queues, out)
    }

    /// Writes only what is in memory. The rest, if any, must be [given back](Self::rejoin).
    pub fn write_resident(&self, out: &mut dyn Write) -> io::Result<Option<Overflow>> {
        let parts = lock(&self.0.queues).each_ref().map(Queue::split);
        self.write_with(&parts.each_ref().map(|[_, resident]| resident.clone()), out)?;
        let on_disk = parts.map(|[on_disk, _]| on_disk);
        Ok(on_disk.iter().any(|queue| !queue.is_empty()).then_some(Overflow(on_disk)))
    }

    pub fn rejoin(&self, overflow: &Overflow) {
        let mut queues = lock(&self.0.queues);
        queues.iter_mut().zip(&overflow.0).for_each(|(queue, on_disk)| queue.put_behind(on_disk));
    }

    fn write_with(&self, queues: &Queues, out: &mut dyn Write) -> io::Result<()> {
        put(&(&self.0.requests, queues.each_ref().map(Queue::len)), out)?;
        queues.iter().flat_map(Queue::messages).try_for_each(|message| put(&message?, out))
    }
}

impl Endpoint {
    /// Reads what [`Open::write`] wrote. What this rank has no room for goes to its disk.
    pub fn read_open(&self, from: &mut dyn Read) -> io::Result<Open> {
        let (requests, lens): (_, [usize; 3]) = take(from)?;
        let open = self.hold(0, requests, Queues::default());
        for (queue, len) in lens.into_iter().enumerate() {
            for _ in 0..len {
                open.0.add(queue, take(from)?, self.reserve, &self.exchange.annex);
                if let Some(fault) = self.exchange.annex.failure() {
                    self.exchange.fault(fault.clone());
                    return Err(io::Error::other(fault.clone()));
                }
            }
        }
        Ok(open)
    }
}
