//! Finding that this machine's disk has died or hangs, while its node still answers.

use super::Node;
use ebbtide_controller::Scratch;
use ebbtide_protocol::Error;
use ebbtide_protocol::timeouts::{DISK_PATIENCE, DISK_PROBE_INTERVAL};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

impl Node {
    /// The leader gives no work to a machine that fails this, and takes away what it has.
    pub(super) async fn watch_disk(self: Arc<Self>) {
        let mut has_failed = false;
        loop {
            let (mut probe, mut seconds) = (pin!(self.probe_disk()), 0);
            // Counted one by one, so that a pause of the whole node is not put down to its disk.
            let found = loop {
                match timeout(Duration::from_secs(1), &mut probe).await {
                    Ok(found) => break found,
                    Err(_) => seconds += 1,
                }
                if seconds == DISK_PATIENCE.as_secs() {
                    self.tell_of_disk(Err(&Error::unavailable("a write does not return")));
                }
            };
            match &found {
                Ok(free) => self.tell_of_disk(Ok(*free)),
                Err(Error::Full(_)) => self.tell_of_disk(Ok(0)),
                Err(error) if has_failed => self.tell_of_disk(Err(error)),
                Err(_) => {}
            }
            has_failed = found.is_err();
            sleep(DISK_PROBE_INTERVAL * self.slack()).await;
        }
    }

    /// In a task of its own, so that its caller can stop waiting.
    pub(super) async fn probe_disk(&self) -> Result<u64, Error> {
        let host = self.host.clone();
        tokio::spawn(async move { host.probe_scratch().await }).await.map_err(Error::unavailable)?
    }

    fn tell_of_disk(&self, found: Result<u64, &Error>) {
        let (is_failing, free_bytes) = (found.is_err(), found.unwrap_or(0));
        // A disk that hangs is not asked.
        let is_in_memory = !is_failing && self.host.is_scratch_in_memory();
        let now = Scratch { is_failing, free_bytes, is_in_memory };
        let before = std::mem::replace(&mut self.store_status.lock().unwrap().scratch, now);
        if let (Err(reason), false) = (found, before.is_failing) {
            tracing::error!(event = "disk_failing", %reason);
        }
    }
}
