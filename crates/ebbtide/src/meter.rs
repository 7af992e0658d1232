//! Progress on standard error: one live line on a terminal, and a line now and then in a log.

use crate::{Progress, Watch};
use std::io::{IsTerminal, Write, stderr};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

const CLEAR_LINE: &str = "\r\x1b[K";
const FIRST_LOG_LINE: Duration = Duration::from_secs(1);
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

/// Shows the progress that `wait` reports. A job is worth more than its progress, so a standard
/// error that cannot be written is passed over.
pub fn watching<T>(wait: impl FnOnce(Watch) -> T) -> T {
    let (terminal, started) = (stderr().is_terminal(), Instant::now());
    let mut due = FIRST_LOG_LINE;
    let result = wait(&mut |progress: &Progress| {
        let elapsed = started.elapsed();
        if terminal {
            // With wrapping off, a long note cannot spill onto a line that would not be cleared.
            let _ = write!(stderr(), "{CLEAR_LINE}\x1b[?7l{progress}\x1b[?7h");
        } else if elapsed >= due {
            let _ = writeln!(stderr(), "[{:.0} s] {progress}", elapsed.as_secs_f64());
            due = elapsed + (elapsed / 2).clamp(FIRST_LOG_LINE, LONGEST_SILENCE);
        }
        ControlFlow::Continue(())
    });
    if terminal {
        let _ = write!(stderr(), "{CLEAR_LINE}");
    }
    result
}
