//! A node's hold on one worker.

use super::epoch_error::EpochError;
use crate::{Host, WorkerLink};
use ebbtide_controller::ledger::Cause;
use ebbtide_protocol::orders::{Event, Order};
use ebbtide_protocol::timeouts::WORKER_SILENCE;
use std::time::Duration;
use tokio::time::timeout;

/// Dropping it ends the worker.
pub struct WorkerProcess(pub WorkerLink);

impl WorkerProcess {
    pub fn start(host: &dyn Host, build: u32, first: Order) -> Result<Self, EpochError> {
        let link = host.start_worker(build).map_err(|error| {
            EpochError::setback(Cause::Crash, format_args!("cannot start a worker: {error}"))
        })?;
        // A worker that is gone is noticed when its answer is awaited.
        _ = link.orders.send(first);
        Ok(Self(link))
    }

    pub async fn event(&mut self) -> Result<Event, EpochError> {
        for _ in 0..WORKER_SILENCE.as_secs() {
            match timeout(Duration::from_secs(1), self.0.events.recv()).await {
                Ok(Some(Event::Failed(error))) => return Err(error.into()),
                Ok(Some(Event::LinkFailed(peer, reason))) => {
                    return Err(EpochError::Link { peer, reason });
                }
                Ok(Some(Event::BadCheckpoint(at, reason))) => {
                    return Err(EpochError::setback(Cause::LostCheckpoint(at), reason));
                }
                Ok(Some(Event::Panicked(reason))) => {
                    return Err(EpochError::setback(Cause::Unexplained(None), reason));
                }
                Ok(Some(Event::OutOfMemory)) => {
                    let reason = "the system killed a worker for lack of memory";
                    return Err(EpochError::setback(Cause::OutOfMemory(None), reason));
                }
                Ok(Some(Event::Killed)) => {
                    return Err(EpochError::setback(
                        Cause::Struck(None),
                        "a worker died of SIGKILL",
                    ));
                }
                Ok(Some(Event::Backlog(reason))) => {
                    return Err(EpochError::setback(Cause::Shortage { least_bytes: 0 }, reason));
                }
                Ok(Some(event)) => return Ok(event),
                Ok(None) => return Err(EpochError::setback(Cause::Crash, "a worker died")),
                Err(_) => {}
            }
        }
        Err(EpochError::setback(Cause::Struck(None), "a worker stopped answering"))
    }

    /// The next event that is more than a sign of life.
    pub async fn answer(&mut self) -> Result<Event, EpochError> {
        loop {
            match self.event().await? {
                Event::Pulse(_) => {}
                answer => return Ok(answer),
            }
        }
    }
}
