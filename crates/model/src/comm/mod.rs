//! Communicators, in the style of mpi4py. Peers, tags, roots and counts may all be traced.

mod collective;
mod marks;
mod nonblocking;
mod request;
mod teams;
mod ties;

pub use collective::Located;
pub use request::{Received, Request, waitall, waitany, waitsome};

use crate::error::ensure;
use crate::trace::{self, Calls, emit, emit_all};
use crate::{Traced, constant, insist};
use ebbtide_ir::{ANY, Channel, Context, DType, Group, NOBODY, Op, Rank, Type};
use request::Pending;
use std::sync::Arc;
pub(crate) use teams::teams_of;

/// A group of ranks with a private space of messages.
#[derive(Clone, Debug, PartialEq)]
pub struct Comm {
    /// Names the communicator, or the one collective call that it was made for.
    id: Context,
    /// Where its messages travel.
    context: Context,
    /// A context that all of a communicator's calls with the same arguments share.
    recurring: Context,
    group: Group,
    rank: usize,
    size: usize,
    /// As given to [`bounded`](Self::bounded).
    bound: Option<usize>,
}

/// The envelope of a message that has not been received yet.
#[derive(Clone, Copy, Debug)]
pub struct Probed {
    pub found: Traced,
    pub source: Traced,
    pub tag: Traced,
    pub count: Traced,
}

/// A persistent send: an envelope that is used many times.
#[derive(Clone, Debug)]
pub struct Sender {
    comm: Comm,
    destination: Traced,
    tag: Traced,
}

/// A persistent receive.
#[derive(Clone, Debug)]
pub struct Receiver {
    comm: Comm,
    room: Type,
    source: Traced,
    tag: Traced,
}

impl Sender {
    #[track_caller]
    pub fn start(&self, x: impl Into<Traced>) -> Request {
        self.comm.isend(x, self.destination, self.tag)
    }
}

impl Receiver {
    #[track_caller]
    pub fn start(&self) -> Request {
        self.comm.irecv(&self.room, self.source, self.tag)
    }
}

impl Comm {
    pub(crate) fn world(rank: usize, size: usize) -> Self {
        Self::of_all(rank, size).registered()
    }

    fn of_all(rank: usize, size: usize) -> Self {
        let id = Context(0);
        Self { id, context: id, recurring: id, group: Group::All, rank, size, bound: None }
    }

    pub fn rank(&self) -> usize {
        self.rank
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Never blocks. To `NOBODY` it sends nothing.
    #[track_caller]
    pub fn send(
        &self,
        x: impl Into<Traced>,
        destination: impl Into<Traced>,
        tag: impl Into<Traced>,
    ) {
        let x = x.into();
        self.send_first(x, x.size(), destination, tag);
    }

    /// Sends only the first `count` elements, in row-major order.
    #[track_caller]
    pub fn send_first(
        &self,
        x: impl Into<Traced>,
        count: impl Into<Traced>,
        destination: impl Into<Traced>,
        tag: impl Into<Traced>,
    ) {
        let (destination, tag) = (self.world_rank(destination.into(), false), tag.into());
        if !is_nobody(destination) {
            emit(Op::Send(self.channel(tag, false)), &[x.into(), destination, tag, count.into()]);
        }
    }

    /// The same as [`send`](Self::send), with a request that is already complete.
    #[track_caller]
    pub fn isend(
        &self,
        x: impl Into<Traced>,
        destination: impl Into<Traced>,
        tag: impl Into<Traced>,
    ) -> Request {
        self.send(x, destination, tag);
        Request::sent()
    }

    /// Receives a message into `room`, and pads it with zeros. The source and tag may be `ANY`.
    #[track_caller]
    pub fn recv(&self, room: &Type, source: impl Into<Traced>, tag: impl Into<Traced>) -> Received {
        self.irecv(room, source, tag).wait()
    }

    /// From `NOBODY` it gives a request that completes at once, with zeros.
    #[track_caller]
    pub fn irecv(&self, room: &Type, source: impl Into<Traced>, tag: impl Into<Traced>) -> Request {
        let (source, tag) = (self.world_rank(source.into(), true), tag.into());
        let (channel, payload) = (self.channel(tag, true), room.clone());
        let handle = match is_nobody(source) {
            true => source,
            false => emit(Op::Post { channel, payload }, &[source, tag]),
        };
        Request::new(handle, Pending::Message { comm: self.clone(), channel, room: room.clone() })
    }

    /// Sends `x`, and receives an array of its type.
    #[track_caller]
    pub fn sendrecv(
        &self,
        x: impl Into<Traced>,
        destination: impl Into<Traced>,
        source: impl Into<Traced>,
        tag: impl Into<Traced>,
    ) -> Received {
        let (x, tag) = (x.into(), tag.into());
        self.send(x, destination, tag);
        self.recv(&x.ty(), source, tag)
    }

    pub fn send_init(&self, destination: impl Into<Traced>, tag: impl Into<Traced>) -> Sender {
        Sender { comm: self.clone(), destination: destination.into(), tag: tag.into() }
    }

    pub fn recv_init(
        &self,
        room: &Type,
        source: impl Into<Traced>,
        tag: impl Into<Traced>,
    ) -> Receiver {
        Receiver { comm: self.clone(), room: room.clone(), source: source.into(), tag: tag.into() }
    }

    /// Waits for a matching message, and leaves it to be received.
    #[track_caller]
    pub fn probe(&self, source: impl Into<Traced>, tag: impl Into<Traced>) -> Probed {
        self.look(source.into(), tag.into(), true)
    }

    /// Finds nothing only if no rank can move until it has answered.
    #[track_caller]
    pub fn iprobe(&self, source: impl Into<Traced>, tag: impl Into<Traced>) -> Probed {
        self.look(source.into(), tag.into(), false)
    }

    #[track_caller]
    fn look(&self, source: Traced, tag: Traced, blocking: bool) -> Probed {
        let op = Op::Probe { channel: self.channel(tag, true), blocking };
        let outs = emit_all(op, &[self.world_rank(source, true), tag], None);
        Probed { found: outs[0], source: self.own_rank(outs[1]), tag: outs[2], count: outs[3] }
    }

    /// A communicator of the same ranks whose messages never meet this one's.
    #[track_caller]
    pub fn dup(&self) -> Comm {
        Comm { bound: self.bound, ..self.collective("dup".into()) }.registered()
    }

    /// Like [`dup`](Self::dup), with a promise: in one step this rank sends at most so many elements
    /// on it, in all its messages together, and receives at most so many. Memory is planned for that,
    /// and not for every message at its full size. A step that breaks the promise fails the job.
    ///
    /// Each call of [`alltoall_first`](Self::alltoall_first) on it has such an allowance of its own,
    /// and other collectives need none. Ranks may give different bounds.
    #[track_caller]
    pub fn bounded(&self, elements: usize) -> Comm {
        Comm { bound: Some(elements), ..self.collective("bounded".into()) }.registered()
    }

    /// Gives the ranks of each colour a communicator, in the order of their keys and then of their
    /// ranks. Ranks learn each other's colours while tracing, so the model may be called again.
    #[track_caller]
    pub fn split(&self, color: Option<i64>, key: i64) -> Option<Comm> {
        let call = self.collective("split".into()).id;
        trace::announce(call, self.rank, (color, key));
        let color = color?;
        let wishes = trace::notices::<(Option<i64>, i64)>(call, 0..self.size);
        let mut ranks: Vec<_> = (0..self.size).filter(|&r| wishes[r].0 == Some(color)).collect();
        ranks.sort_by_key(|&rank| wishes[rank].1);
        let id = derive(call, color.to_le_bytes());
        trace::with(|recorder| recorder.teams.push((id, ranks.len())));
        let comm = Comm {
            id,
            context: id,
            recurring: id,
            group: Group::Only(ranks.iter().map(|&rank| self.member(rank)).collect()),
            rank: ranks.iter().position(|&rank| rank == self.rank).expect("has its own colour"),
            size: ranks.len(),
            bound: self.bound,
        };
        Some(comm.registered())
    }

    /// Gives all ranks what `tellers` know while tracing, such as a size that one has read from a
    /// file. It sends no message. As with [`split`](Self::split), the model may be called again.
    #[track_caller]
    pub fn tell(
        &self,
        tellers: std::ops::Range<usize>,
        known: Option<Arc<[f64]>>,
    ) -> Vec<Option<Arc<[f64]>>> {
        let call = self.collective(format!("what ranks {tellers:?} know")).id;
        trace::announce(call, self.rank, known);
        trace::notices(call, tellers)
    }

    /// Enters this rank as a member, so that a collective that it leaves out is noticed.
    fn registered(self) -> Self {
        trace::with(|recorder| recorder.calls.insert(self.id, Calls::new()));
        self
    }

    /// Notes a call that all ranks must make alike, and gives it a space of messages of its own.
    #[track_caller]
    pub(crate) fn collective(&self, call: String) -> Comm {
        let (id, recurring) = (self.next_call(), derive(self.context, &call));
        agree(self.id, call);
        teams::note_use(self);
        // Its messages fill their rooms, so a bound would save no memory.
        Comm { id, context: id, recurring, bound: None, ..self.clone() }
    }

    /// Moves a non-blocking call to its shared context, so that its request can take the place of
    /// a like one in a loop's state. Ranks start such calls in one order, so they still match.
    fn carriable(self) -> Comm {
        Comm { context: self.recurring, ..self }
    }

    fn next_call(&self) -> Context {
        let made = trace::with(|recorder| recorder.calls.get(&self.id).map_or(0, Vec::len));
        derive(self.id, made.to_le_bytes())
    }

    #[track_caller]
    fn channel(&self, tag: Traced, may_be_any: bool) -> Channel {
        let tag = tag.known().filter(|&tag| !may_be_any || tag != ANY as f64).map(|tag| {
            let most = u32::MAX;
            ensure!((0.0..=most.into()).contains(&tag), Bounds, "tag {tag} is not in 0 to {most}");
            tag as u32
        });
        if let Some(elements) = self.bound {
            trace::with(|recorder| recorder.builder.bound(self.context, elements as u64));
        }
        teams::note_use(self);
        Channel { context: self.context, tag }
    }

    fn member(&self, rank: usize) -> Rank {
        match &self.group {
            Group::All => Rank(rank as u32),
            Group::Only(members) => members[rank],
        }
    }

    /// The job's number for a rank of this communicator.
    #[track_caller]
    fn world_rank(&self, peer: Traced, may_be_any: bool) -> Traced {
        let (ty, size) = (peer.ty(), self.size);
        ensure!(ty == Type::scalar(DType::Int), DType, "a rank must be one integer, not {ty}");
        match (peer.known().map(|peer| peer as i64), &self.group) {
            (Some(NOBODY), _) | (None, Group::All) => peer,
            (Some(ANY), _) if may_be_any => peer,
            (Some(rank), _) => {
                let exists = (0..size as i64).contains(&rank);
                ensure!(exists, Bounds, "there is no rank {rank} in a communicator of {size}");
                i64::from(self.member(rank as usize).0).into()
            }
            (None, Group::Only(members)) => {
                let message = format!("there is no such rank in a communicator of {size}");
                insist(peer.ge(NOBODY) & peer.lt(size), &message);
                translate(members.iter().map(|member| member.0.into()), peer)
            }
        }
    }

    /// This communicator's number for a rank of the job.
    fn own_rank(&self, peer: Traced) -> Traced {
        let Group::Only(members) = &self.group else { return peer };
        let mut ranks =
            vec![0.0; members.iter().map(|rank| rank.0 as usize + 1).max().unwrap_or(0)];
        members
            .iter()
            .zip(0..)
            .for_each(|(member, rank)| ranks[member.0 as usize] = f64::from(rank));
        translate(ranks.into_iter(), peer)
    }
}

/// Looks a rank up in a table, and passes `NOBODY` and `ANY` through.
fn translate(table: impl Iterator<Item = f64>, peer: Traced) -> Traced {
    let table: Arc<[f64]> = [NOBODY as f64, ANY as f64].into_iter().chain(table).collect();
    constant(DType::Int, &[table.len()], &table).gather(peer - NOBODY, 0)
}

fn is_nobody(peer: Traced) -> bool {
    peer.known() == Some(NOBODY as f64)
}

/// Notes the next thing that all the ranks with this `id` must do alike.
#[track_caller]
fn agree(id: Context, call: String) {
    trace::with(|recorder| {
        let site = recorder.site();
        recorder.calls.entry(id).or_default().push((call, site));
    });
}

fn derive(parent: Context, child: impl AsRef<[u8]>) -> Context {
    let hash =
        blake3::Hasher::new().update(&parent.0.to_le_bytes()).update(child.as_ref()).finalize();
    Context(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
}
