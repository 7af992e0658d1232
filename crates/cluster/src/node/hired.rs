//! A node's hold on one worker.

use crate::controller::ledger::{Cause, Setback};
use crate::worker::{Event, Order};
use crate::{Error, Host, WorkerLink};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::time::Duration;
use tokio::time::timeout;

/// A worker that sends nothing for this many seconds of the node's own life has hung.
const SILENCE_S: u32 = 6;

/// Why an epoch cannot go on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Trouble {
    /// Another epoch would fail in the same way.
    Fatal(Error),
    Setback(Setback),
    /// A link to this worker failed.
    Link {
        peer: u32,
        reason: String,
    },
}

impl Trouble {
    pub fn setback(cause: Cause, reason: impl Display) -> Self {
        Self::Setback(Setback { reason: reason.to_string(), cause })
    }

    pub fn out_of_turn() -> Self {
        Self::setback(Cause::Crash, "a worker answered out of turn")
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::setback(Cause::Crash, reason),
            lasting => Self::Fatal(lasting),
        }
    }
}

/// Dropping it ends the worker.
pub struct Hired(pub WorkerLink);

impl Hired {
    pub fn start(host: &dyn Host, first: Order) -> Result<Self, Trouble> {
        let link = host.start_worker().map_err(|error| {
            Trouble::setback(Cause::Crash, format_args!("cannot start a worker: {error}"))
        })?;
        // A worker that is gone is noticed when its answer is awaited.
        _ = link.orders.send(first);
        Ok(Self(link))
    }

    pub async fn event(&mut self) -> Result<Event, Trouble> {
        for _ in 0..SILENCE_S {
            match timeout(Duration::from_secs(1), self.0.events.recv()).await {
                Ok(Some(Event::Failed(error))) => return Err(error.into()),
                Ok(Some(Event::LinkFailed(peer, reason))) => {
                    return Err(Trouble::Link { peer, reason });
                }
                Ok(Some(Event::BadCheckpoint(at, reason))) => {
                    return Err(Trouble::setback(Cause::LostCheckpoint(at), reason));
                }
                Ok(Some(event)) => return Ok(event),
                Ok(None) => return Err(Trouble::setback(Cause::Crash, "a worker died")),
                Err(_) => {}
            }
        }
        Err(Trouble::setback(Cause::Crash, "a worker stopped answering"))
    }

    /// The next event that is more than a sign of life.
    pub async fn answer(&mut self) -> Result<Event, Trouble> {
        loop {
            match self.event().await? {
                Event::Pulse(_) => {}
                answer => return Ok(answer),
            }
        }
    }
}
