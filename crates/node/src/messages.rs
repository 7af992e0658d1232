//! What nodes send whole, besides the controllers' messages. `docs/formats.md` says how they may change.

use crate::epoch_error::EpochError;
use crate::identity::{Envelope, Reply};
use bytes::Bytes;
use ebbtide_protocol::Result;
use ebbtide_protocol::orders::Compiled;

/// A seat's, to a task.
type Answer<T> = Result<T, EpochError>;

ebbtide_protocol::messages! {
    "request": Envelope,
    "reply": Result<Reply>,
    "farewell": crate::farewells::Farewell,
    "contact": crate::last_resort::Contact,
    "whereabouts": crate::moving::Whereabouts,
    "truths": Vec<bool>,
    "shelf's reply": ebbtide_store::Result<ebbtide_store::Reply>,
    "compiled job": Compiled,
    "compiled job, if any": Option<Compiled>,
    "kernels": Bytes,
    "built kernels": Answer<Bytes>,
    "done": Answer<()>,
    "branch's answers": Answer<Result<Vec<Bytes>, crate::tree::SeatError>>,
    "seat's status": Answer<crate::worker_group::SeatStatus>,
    "estate": Answer<Option<crate::lead::Estate>>,
    "deal": Answer<Option<ebbtide_protocol::orders::Deal>>,
    "speed": Answer<f64>,
    "links' times": Answer<Vec<f64>>,
    "size": Answer<u64>,
    "ports": Answer<Vec<u16>>,
    "boundary": Answer<Option<ebbtide_contract::Boundary>>,
    "capture": crate::checkpoints::Capturing,
    "parcels": Answer<Vec<Bytes>>,
}
