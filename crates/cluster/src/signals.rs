//! SIGTERM and SIGINT, which count for the whole process, whichever life of its node they meet.

use ebbtide_protocol::timeouts::HANDOVER_LIMIT;
use ebbtide_protocol::{At, Result};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Slurm sends SIGKILL after 30 s.
const STOP_LIMIT: Duration = HANDOVER_LIMIT.saturating_add(Duration::from_secs(3));

/// For a last line of the log, whose disk may hang too.
const LAST_WORDS: Duration = Duration::from_millis(200);

/// Whether the node has a disk of its own, and has yet to hand that over or say that it could not.
static OWES_HANDOVER: AtomicBool = AtomicBool::new(false);

pub fn set_owes_handover(owes: bool) {
    OWES_HANDOVER.store(owes, SeqCst);
}

/// The operator takes silence to mean that the disk may go.
pub fn tell_of_owed_handover() {
    if OWES_HANDOVER.swap(false, SeqCst) {
        tracing::warn!(event = "handover_cut_short");
    }
}

/// Gives a token that either signal cancels. A process that then takes too long, as on a disk that
/// hangs, is ended. That is as safe as a power cut.
pub fn stop_token() -> Result<CancellationToken> {
    let token = CancellationToken::new();
    let stop = token.clone();
    let listen = || -> io::Result<_> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let _inside = runtime.enter();
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        std::thread::Builder::new().spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = terminate.recv() => {}
                    _ = interrupt.recv() => {}
                }
            });
            stop.cancel();
            std::thread::sleep(STOP_LIMIT - LAST_WORDS);
            _ = std::thread::Builder::new().spawn(tell_of_owed_handover);
            std::thread::sleep(LAST_WORDS);
            std::process::exit(1);
        })
    };
    listen().at("cannot listen for signals")?;
    Ok(token)
}
