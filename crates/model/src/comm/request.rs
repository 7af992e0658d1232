//! Communication that has been started, and the ways to complete it.

use super::{Comm, is_nobody};
use crate::error::ensure;
use crate::trace::{emit, emit_all, emit_as};
use crate::{Traced, constant, select, stack, zeros};
use ebbtide_ir::{Channel, Context, NOBODY, Op, Type};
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
    fn complete(&self, handle: Traced) -> Received {
        match self {
            Self::Sent => Received::only(zeros(&[0])),
            Self::Message { room, .. } if is_nobody(handle) => {
                Received::only(constant(room.dtype, &room.shape, &[0.0]))
            }
            Self::Message { comm, channel, room } => {
                let o = emit_all(Op::Wait(*channel), &[handle], Some(room));
                Received { data: o[0], source: comm.own_rank(o[1]), tag: o[2], count: o[3] }
            }
            &Self::Sum { context, ref totals } => {
                Received::only(emit_as(Op::FinishSum { context }, &[handle], totals))
            }
        }
    }
}

type Combine = Arc<dyn Fn(&[Traced]) -> Traced + Send + Sync>;

/// A send, receive or collective that has been started. A loop's state may carry it.
#[derive(Clone)]
pub struct Request {
    /// Each handle is `NOBODY` once its part is complete.
    parts: Vec<(Traced, Pending)>,
    /// Makes a collective's result from the data of its parts.
    combine: Option<Combine>,
}

impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.kind())
    }
}

impl Request {
    pub(super) fn new(handle: Traced, pending: Pending) -> Self {
        Self { parts: vec![(handle, pending)], combine: None }
    }

    /// A request that is already complete, as that of any send is.
    pub fn sent() -> Self {
        Self::new(0.into(), Pending::Sent)
    }

    /// A request that completes when all of `requests` have.
    pub(super) fn joined(
        requests: impl IntoIterator<Item = Request>,
        combine: impl Fn(&[Traced]) -> Traced + Send + Sync + 'static,
    ) -> Self {
        let parts = requests.into_iter().flat_map(|request| request.parts).collect();
        Self { parts, combine: Some(Arc::new(combine)) }
    }

    /// The same request, with `finish` applied to its data.
    pub(super) fn map(self, finish: impl Fn(Traced) -> Traced + Send + Sync + 'static) -> Self {
        let combine = self.combine.clone();
        Self::joined([self], move |data| {
            finish(combine.as_ref().map_or_else(|| data[0], |f| f(data)))
        })
    }

    pub(crate) fn handles(&mut self) -> impl Iterator<Item = &mut Traced> {
        self.parts.iter_mut().map(|(handle, _)| handle)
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

    #[track_caller]
    pub fn wait(&self) -> Received {
        let mut results = Vec::new();
        for (handle, pending) in &self.parts {
            results.push(pending.complete(*handle));
        }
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
        let mut now = self.clone();
        for (now, later) in now.handles().zip(self.handles()) {
            (*now, *later) = (select(due, *now, NOBODY), select(due, NOBODY, *now));
        }
        now.wait()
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
    let (mut send, mut handles) = (Traced::from(-1), Vec::new());
    for (position, request) in requests.iter().enumerate() {
        let single = request.parts.len() == 1;
        ensure!(single, Malformed, "complete a non-blocking collective with wait, waitall or test");
        let (handle, ref pending) = request.parts[0];
        if *pending == Pending::Sent {
            send = select(send.lt(0) & handle.ne(NOBODY), position, send);
        }
        handles.push(if *pending == Pending::Sent { NOBODY.into() } else { handle });
    }
    let handles: Vec<_> =
        handles.iter().map(|&handle| select(send.lt(0), handle, NOBODY)).collect();
    select(send.lt(0), choose(&handles, true), send)
}

/// Completes one request, and returns its position, or -1 if none was open, and what it gave.
/// Sends go first. The receives must all have room of one shape.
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
        result = Some(Received {
            data: select(due, new.data, old.data),
            source: select(due, new.source, old.source),
            tag: select(due, new.tag, old.tag),
            count: select(due, new.count, old.count),
        });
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
            Pending::Sent => handle.ne(NOBODY),
            _ => chosen.eq(position) | choose(&[handle], false).eq(0),
        };
        (due, request.wait_if(due))
    };
    let (completed, results): (Vec<_>, _) = requests.iter_mut().enumerate().map(complete).unzip();
    (stack(&completed, 0), results)
}
