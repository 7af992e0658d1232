//! Pausing between attempts, so that retries do not feed the overload that has made them fail.

use crate::timeouts::RETRY_PAUSES;
use tokio::time::{Instant, sleep};

/// Each pause is up to as long as the failures have lasted, so its copies keep the same pace.
#[derive(Clone, Copy, Default)]
pub struct Backoff {
    failing_since: Option<Instant>,
}

impl Backoff {
    pub fn from_now() -> Self {
        Self { failing_since: Some(Instant::now()) }
    }

    /// The longest pause grows with the [slack](crate::scaling::slack). A random `draw` takes off up
    /// to half, so that those who have failed together do not come back together.
    pub async fn wait(&mut self, slack: u32, draw: u64) {
        let failing = self.failing_since.get_or_insert_with(Instant::now).elapsed();
        let longest = failing.clamp(RETRY_PAUSES.0, RETRY_PAUSES.1 * slack);
        sleep(longest - longest * (draw % 512) as u32 / 1024).await;
    }
}
