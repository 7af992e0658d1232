//! Communication that has been started, and the ways to complete it.

use super::{Comm, is_nobody};
use crate::error::ensure;
use crate::trace::{emit, emit_all, emit_as};
use crate::{Traced, constant, insist, select, stack, zeros};
use ebbtide_ir::{Channel, Context, DType, MAX_INT, NOBODY, Op, Type};
use std::fmt;
use std::sync::Arc;

/// What a request gave. For anything but a single message, only `data` has a meaning.
#[derive(Clone, Copy, Debug)]
pub struct Received {
    pub data: Traced,
    pub source: Traced,
    pub tag: Traced,
    /// How many elements came. Zeros pad the rest of `data`.
    pub count: Traced,
}

impl Received {
    fn only(data: Traced) -> Self {
        Self { data, source: NOBODY.into(), tag: NOBODY.into(), count: 0.into() }
    }

    #[track_caller]
    fn select(condition: Traced, a: Self, b: Self) -> Self {
        Self {
            data: select(condition, a.data, b.data),
            source: select(condition, a.source, b.source),
            tag: select(condition, a.tag, b.tag),
            count: select(condition, a.count, b.count),
        }
    }
}

/// One thing to wait for, as far as it is known while tracing.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Pending {
    Sent,
    Message { comm: Comm, channel: Channel, room: Type },
    Sum { context: Context, totals: Type },
}

impl Pending {
    #[track_caller]
    fn nothing(&self) -> Received {
        Received::only(match self {
            Self::Sent => zeros(&[0]),
            Self::Message { room: ty, .. } | Self::Sum { totals: ty, .. } => {
                constant(ty.dtype, &ty.shape, &[0.0])
            }
        })
    }

    #[track_caller]
    fn complete(&self, handle: Traced) -> Received {
        match self {
            Self::Sent => self.nothing(),
            Self::Message { .. } if is_nobody(handle) => self.nothing(),
            Self::Message { comm, channel, room } => {
                let o = emit_all(Op::Wait(*channel), &[handle], Some(room));
                Received { data: o[0], source: comm.own_rank(o[1]), tag: o[2], count: o[3] }
            }
            &Self::Sum { context, ref totals } => {
                let sums = emit_as(Op::FinishSum { context }, &[handle], totals);
                if totals.dtype == DType::Int {
                    // The engine rounds the exact sum to a float, whatever its type.
                    let fits = sums.le(MAX_INT as i64) & sums.ge(-MAX_INT as i64);
                    insist(fits, "a sum of integers over the ranks is not below 2^53");
                }
                Received::only(sums)
            }
        }
    }
}

type Combine = Arc<dyn Fn(&[Traced]) -> Traced + Send + Sync>;

/// A send, receive or collective that has been started. A loop's state may carry it.
#[derive(Clone)]
pub struct Request {
    /// A handle is `NOBODY` if its part is complete, or is a receive from nobody.
    parts: Vec<(Traced, Pending)>,
    /// Makes a collective's result from the data of its parts.
    combine: Option<Combine>,
    /// Only a request that may be complete has one, so that no other makes a loop's state larger.
    buffer: Option<Buffer>,
}

/// Keeps what came for a later `wait`, as the buffer of a request does in MPI.
#[derive(Clone)]
struct Buffer {
    is_complete: Traced,
    parts: Vec<Received>,
}

impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.kind())
    }
}

impl Request {
    pub(super) fn new(handle: Traced, pending: Pending) -> Self {
        Self { parts: vec![(handle, pending)], combine: None, buffer: None }
    }

    /// A request that is already complete, as that of any send is.
    pub fn sent() -> Self {
        Self::new(0.into(), Pending::Sent)
    }

    /// A request that completes when all of `requests` have. They must be new.
    pub(super) fn joined(
        requests: impl IntoIterator<Item = Request>,
        combine: impl Fn(&[Traced]) -> Traced + Send + Sync + 'static,
    ) -> Self {
        let parts = requests.into_iter().flat_map(|request| request.parts).collect();
        Self { parts, combine: Some(Arc::new(combine)), buffer: None }
    }

    /// The same request, with `finish` applied to its data.
    pub(super) fn map(self, finish: impl Fn(Traced) -> Traced + Send + Sync + 'static) -> Self {
        let combine = self.combine.clone();
        Self::joined([self], move |data| {
            finish(combine.as_ref().map_or_else(|| data[0], |f| f(data)))
        })
    }

    /// What a state carries of it.
    pub(crate) fn arrays(&mut self) -> Vec<&mut Traced> {
        let mut arrays = Vec::from_iter(self.parts.iter_mut().map(|(handle, _)| handle));
        if let Some(Buffer { is_complete, parts }) = &mut self.buffer {
            arrays.push(is_complete);
            for Received { data, source, tag, count } in parts {
                arrays.extend([data, source, tag, count]);
            }
        }
        arrays
    }

    pub(crate) fn has_buffer(&self) -> bool {
        self.buffer.is_some()
    }

    /// Adds an empty buffer or drops the one that it has, as needed.
    pub(crate) fn set_buffered(&mut self, is_buffered: bool) {
        self.buffer = self.buffer.take().filter(|_| is_buffered);
        if is_buffered && self.buffer.is_none() {
            let parts = self.parts.iter().map(|(_, pending)| pending.nothing()).collect();
            self.buffer = Some(Buffer { is_complete: false.into(), parts });
        }
    }

    fn is_open(&self) -> Traced {
        self.buffer.as_ref().map_or(true.into(), |buffer| !buffer.is_complete)
    }

    /// Whether it is an open send or receive that needs no other rank to complete.
    #[track_caller]
    fn is_immediate(&self) -> Traced {
        match self.parts[0] {
            (_, Pending::Sent) => self.is_open(),
            (handle, _) => self.is_open() & handle.eq(NOBODY),
        }
    }

    /// Describes all that must stay the same when one request takes another's place.
    pub(crate) fn kind(&self) -> String {
        let describe = |(_, pending): &(Traced, Pending)| match pending {
            Pending::Sent => "a send".into(),
            Pending::Message { channel: Channel { context, tag }, room, .. } => {
                let tag = tag.map_or("any tag".into(), |tag| format!("tag {tag}"));
                format!("a receive of {room} with {tag} in context {:x}", context.0)
            }
            Pending::Sum { context, totals } => {
                format!("a sum into {totals} in context {:x}", context.0)
            }
        };
        self.parts.iter().map(describe).collect::<Vec<String>>().join(" and ")
    }

    /// What the request gave, even if [`test`](Self::test), [`waitany`] or [`waitsome`] has
    /// completed it already.
    #[track_caller]
    pub fn wait(&self) -> Received {
        self.clone().complete()
    }

    /// As [`wait`](Self::wait), and the request remembers it: [`waitany`] and [`waitsome`] then pass
    /// over it, and another `wait` gives the same.
    #[track_caller]
    pub fn complete(&mut self) -> Received {
        let mut results = Vec::new();
        for (handle, pending) in &mut self.parts {
            results.push(pending.complete(std::mem::replace(handle, NOBODY.into())));
        }
        let parts = self.or_buffered(results);
        let result = self.combined(&parts);
        self.buffer = Some(Buffer { is_complete: true.into(), parts });
        result
    }

    #[track_caller]
    fn or_buffered(&self, mut results: Vec<Received>) -> Vec<Received> {
        if let Some(Buffer { is_complete, parts }) = &self.buffer {
            for (result, &earlier) in results.iter_mut().zip(parts) {
                *result = Received::select(*is_complete, earlier, *result);
            }
        }
        results
    }

    fn combined(&self, results: &[Received]) -> Received {
        match &self.combine {
            Some(combine) => {
                Received::only(combine(&Vec::from_iter(results.iter().map(|r| r.data))))
            }
            None => results[0],
        }
    }

    /// Completes the request if it can be, and says whether it is complete. Otherwise the data are
    /// zeros. It answers no only if no rank can move until it has answered.
    #[track_caller]
    pub fn test(&mut self) -> (Traced, Received) {
        let mut done = Traced::from(true);
        for (handle, pending) in &self.parts {
            if *pending != Pending::Sent {
                done &= handle.eq(NOBODY) | choose(&[*handle], false).eq(0);
            }
        }
        (done, self.wait_if(done))
    }

    #[track_caller]
    fn wait_if(&mut self, due: Traced) -> Received {
        let mut results = Vec::new();
        for (handle, pending) in &mut self.parts {
            results.push(pending.complete(select(due, *handle, NOBODY)));
            *handle = select(due, NOBODY, *handle);
        }
        let parts = self.or_buffered(results.clone());
        self.buffer = Some(Buffer { is_complete: due | !self.is_open(), parts });
        self.combined(&results)
    }
}

#[track_caller]
fn choose(handles: &[Traced], blocking: bool) -> Traced {
    emit(Op::Choose { blocking }, handles)
}

#[track_caller]
pub fn waitall(requests: &[Request]) -> Vec<Received> {
    let mut results = Vec::new();
    for request in requests {
        results.push(request.wait());
    }
    results
}

/// The position of a request that can be completed, or -1 if all have been.
#[track_caller]
fn first_ready(requests: &[Request]) -> Traced {
    let (mut first, mut handles) = (Traced::from(-1), Vec::new());
    for (position, request) in requests.iter().enumerate() {
        let single = request.parts.len() == 1;
        ensure!(single, Malformed, "complete a non-blocking collective with wait, waitall or test");
        first = select(first.lt(0) & request.is_immediate(), position, first);
        let (handle, ref pending) = request.parts[0];
        handles.push(if *pending == Pending::Sent { NOBODY.into() } else { handle });
    }
    let handles: Vec<_> =
        handles.iter().map(|&handle| select(first.lt(0), handle, NOBODY)).collect();
    select(first.lt(0), choose(&handles, true), first)
}

/// Completes one request, and returns its position, or -1 if none was open, and what it gave.
/// Sends and receives from `NOBODY` go first. The receives must all have room of one shape.
#[track_caller]
pub fn waitany(requests: &mut [Request]) -> (Traced, Received) {
    let chosen = first_ready(requests);
    let mut result: Option<Received> = None;
    for (position, request) in requests.iter_mut().enumerate() {
        let due = chosen.eq(position);
        let new = request.wait_if(due);
        if request.parts[0].1 == Pending::Sent {
            continue;
        }
        let old = result.unwrap_or(new);
        let (a, b) = (old.data.ty(), new.data.ty());
        ensure!(a.shape == b.shape, Shape, "waitany cannot give both {a} and {b}; use waitsome");
        result = Some(Received::select(due, new, old));
    }
    (chosen, result.unwrap_or_else(|| Received::only(zeros(&[0]))))
}

/// Completes every request that can be, and at least one if any is open. Returns a boolean array
/// that marks them, and what each gave, which is zeros for the others.
#[track_caller]
pub fn waitsome(requests: &mut [Request]) -> (Traced, Vec<Received>) {
    let chosen = first_ready(requests);
    let complete = |(position, request): (usize, &mut Request)| {
        let (handle, ref pending) = request.parts[0];
        let due = match pending {
            Pending::Sent => request.is_immediate(),
            _ => request.is_immediate() | chosen.eq(position) | choose(&[handle], false).eq(0),
        };
        (due, request.wait_if(due))
    };
    let (completed, results): (Vec<_>, _) = requests.iter_mut().enumerate().map(complete).unzip();
    (stack(&completed, 0), results)
}
