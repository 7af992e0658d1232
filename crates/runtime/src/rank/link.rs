//! A rank's messages. A payload changes owner, so that each rank's meter stays true.

use super::machine::Slots;
use crate::code::{Message, Operand};
use ebbtide_comm::items::{put, take};
use ebbtide_comm::{Endpoint, Open, Outgoing, Overflow, Received, Ticket};
use ebbtide_ir::{Array, Meter, NOBODY, Site};
use std::io::{self, Read, Write};
use std::task::{Poll, ready};

/// The endpoint, and the request of a [`Message::Receive`] that is pending.
pub struct Link(pub Endpoint, pub Option<i64>);

/// The messages and requests that cross a state, if steps may be repeated from it.
#[derive(Clone)]
pub struct Crossing(pub Option<Open>);

impl Crossing {
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        put(&self.0.is_some(), out)?;
        self.0.iter().try_for_each(|open| open.write(out))
    }

    /// Leaves out the messages that are on this worker's disk already, and gives them.
    pub fn write_resident(&self, out: &mut dyn Write) -> io::Result<Option<Overflow>> {
        put(&self.0.is_some(), out)?;
        self.0.as_ref().map_or(Ok(None), |open| open.write_resident(out))
    }
}

impl Drop for Crossing {
    fn drop(&mut self) {
        unmetered(|| self.0 = None);
    }
}

impl Link {
    pub fn snapshot(&mut self, may_repeat: bool) -> Crossing {
        Crossing(may_repeat.then(|| self.with(Endpoint::snapshot)))
    }

    pub fn read_crossing(&self, from: &mut dyn Read) -> io::Result<Crossing> {
        let open = take::<bool>(from)?.then(|| unmetered(|| self.0.read_open(from)));
        open.transpose().map(Crossing)
    }

    /// Whether all that crossed has arrived, so that it can be written.
    pub fn is_complete(&mut self, crossing: &Crossing) -> bool {
        crossing.0.iter().all(|open| self.with(|endpoint| endpoint.is_complete(open)))
    }

    pub fn restore(&mut self, crossing: &Crossing) {
        let open = crossing.0.as_ref().expect("steps are repeated only from where they may be");
        self.with(|endpoint| endpoint.restore(open));
    }

    /// The most that the rank and its messages have held. Messages are then measured afresh.
    pub fn take_peak_bytes(&mut self) -> usize {
        let meter = Meter::default().install();
        meter.install();
        meter.peak as usize + self.0.take_peak_bytes()
    }

    /// What the endpoint makes or frees belongs to messages in flight, and not to this rank.
    #[inline]
    pub fn with<T>(&mut self, call: impl FnOnce(&mut Endpoint) -> T) -> T {
        unmetered(|| call(&mut self.0))
    }

    /// If it is pending, it is tried again before any other, unless the rank has failed for good.
    pub fn perform(
        &mut self,
        message: &Message,
        args: &[Operand],
        outs: &[Operand],
        slots: &mut Slots,
        site: Site,
    ) -> Poll<()> {
        let int = |slots: &Slots, arg: usize| slots[args[arg]][0] as i64;
        let give = |slots: &mut Slots, outs: &[Operand], numbers: &[i64]| {
            outs.iter().zip(numbers).for_each(|(&out, &n)| slots.put_numbers(out, &[n as f64]));
        };
        let deliver = |slots: &mut Slots, got: Received| {
            slots.put(outs[0], adopt(got.payload));
            give(slots, &outs[1..], &[got.ticket.peer, got.tag, got.ticket.count]);
            slots.put_numbers(outs[4], &got.ticket.to_array());
        };
        match *message {
            Message::Send { context, dtype, known } => {
                let [destination, tag, count] = known
                    .map_or_else(|| [1, 2, 3].map(|arg| int(slots, arg)), |n| n.map(i64::from));
                let payload = disown(slots.fetch(args[0]));
                let outgoing = Outgoing { context, payload, dtype, destination, tag, count };
                let ticket = ready!(self.with(|e| e.send(outgoing, site)));
                slots.put_numbers(outs[0], &ticket.to_array());
            }
            Message::Post { context, known } => {
                let [source, tag] =
                    known.map_or_else(|| [0, 1].map(|arg| int(slots, arg)), |n| n.map(i64::from));
                let request = self.with(|e| e.post(context, source, tag, site));
                give(slots, outs, &[ready!(request)]);
            }
            Message::Wait(expected) => {
                deliver(slots, ready!(self.with(|e| e.wait(int(slots, 0), expected, site))));
            }
            Message::Receive { expected, known: [source, tag] } => {
                let post = |e: &mut Endpoint| {
                    e.post(expected.channel.context, source.into(), tag.into(), site)
                };
                let request = match self.1 {
                    Some(request) => request,
                    None => ready!(self.with(post)),
                };
                self.1 = Some(request);
                deliver(slots, ready!(self.with(|e| e.wait(request, expected, site))));
                self.1 = None;
            }
            Message::Choose { blocking } => {
                let requests: Vec<i64> = (0..args.len()).map(|arg| int(slots, arg)).collect();
                give(slots, outs, &[ready!(self.with(|e| e.choose(&requests, blocking, site)))]);
            }
            Message::Probe { context, blocking } => {
                let (source, tag) = (int(slots, 0), int(slots, 1));
                let found = ready!(self.with(|e| e.probe(context, source, tag, blocking, site)));
                give(
                    slots,
                    outs,
                    &found.map_or([0, NOBODY, 0, 0], |f| [1, f.source, f.tag, f.count]),
                );
            }
            Message::StartSum { context, ref group, totals, keys } => {
                let terms = &slots[args[0]];
                let request = self.with(|e| e.start_sum(context, group, totals, keys, terms, site));
                give(slots, outs, &[ready!(request)]);
            }
            Message::FinishSum { context, totals } => {
                let totals = self.with(|e| e.finish_sum(context, int(slots, 0), totals, site));
                slots.put(outs[0], adopt(ready!(totals)));
            }
            Message::ReverseSums { context, ref group, totals } => {
                ready!(self.with(|e| e.reverse_sums(context, group, totals, site)));
            }
            Message::SendSumAdjoint => {
                let (request, cotangent) = (int(slots, 1), disown(slots.fetch(args[0])));
                ready!(self.with(|e| e.send_sum_adjoint(cotangent, request, site)));
            }
            Message::ReceiveSumAdjoint => {
                let totals = self.with(|e| e.receive_sum_adjoint(int(slots, 0), site));
                slots.put(outs[0], adopt(ready!(totals)));
            }
            Message::SendAdjoint => {
                let ticket = Ticket::from_slice(&slots[args[1]]);
                let cotangent = disown(slots.fetch(args[0]));
                ready!(self.with(|e| e.send_adjoint(cotangent, ticket, site)));
            }
            Message::ReceiveAdjoint { len } => {
                let ticket = Ticket::from_slice(&slots[args[0]]);
                let cotangent = ready!(self.with(|e| e.receive_adjoint(ticket, len, site)));
                slots.put(outs[0], adopt(cotangent));
            }
        }
        Poll::Ready(())
    }
}

#[inline]
pub fn unmetered<T>(work: impl FnOnce() -> T) -> T {
    let meter = Meter::default().install();
    let result = work();
    meter.install();
    result
}

#[inline]
fn charge(bytes: isize) {
    Meter::default().install().plus(bytes).install();
}

/// Takes an array off this rank's meter. If the rank still needs it, a copy goes instead.
fn disown(array: Array) -> Array {
    if array.is_shared() {
        return unmetered(|| Array::from(&*array));
    }
    charge(-(array.block_bytes() as isize));
    array
}

fn adopt(mut array: Array) -> Array {
    unmetered(|| _ = array.make_mut());
    charge(array.block_bytes() as isize);
    array
}
