//! SIGTERM and SIGINT, which count for the whole process, whichever life of its node they meet.

use ebbtide_protocol::timeouts::HANDOVER_LIMIT;
use ebbtide_protocol::{At, Result};
use std::io;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Slurm sends SIGKILL after 30 s.
const STOP_LIMIT: Duration = HANDOVER_LIMIT.saturating_add(Duration::from_secs(3));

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
            std::thread::sleep(STOP_LIMIT);
            std::process::exit(1);
        })
    };
    listen().at("cannot listen for signals")?;
    Ok(token)
}
