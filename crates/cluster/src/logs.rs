//! A node's log: one JSON object for each event, as `docs/monitoring.md` lists them.

use ebbtide_gateway::REQUESTS;
use file_rotate::{ContentLimit, FileRotate, compression::Compression, suffix::AppendCount};
use std::io;
use std::path::Path;
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{Layer, Registry, filter::Targets, fmt, prelude::*};

const FILE_BYTES: usize = 16 << 20;
const OLDER_FILES: usize = 3;
/// Past this many, lines are dropped: a slow disk or a stuck pipe must not hold up a heartbeat.
const LINES_WAITING: usize = 4096;

/// Dropping it writes the lines that still wait.
pub struct Log(#[expect(dead_code, reason = "held for its drop")] Vec<WorkerGuard>);

/// Standard error gets no requests unless it is the only place, since nothing bounds it.
pub fn start(file: Option<&Path>, to_stderr: bool) -> Log {
    let mut sinks = Vec::new();
    if let Some(file) = file {
        let (names, limit) =
            (AppendCount::new(OLDER_FILES), ContentLimit::BytesSurpassed(FILE_BYTES));
        sinks.push(sink(FileRotate::new(file, names, limit, Compression::None, None), true));
    }
    if to_stderr {
        sinks.push(sink(io::stderr(), file.is_none()));
    }
    let (layers, guards): (Vec<_>, _) = sinks.into_iter().unzip();
    _ = tracing_subscriber::registry().with(layers).try_init();
    Log(guards)
}

fn sink(
    to: impl io::Write + Send + 'static,
    with_requests: bool,
) -> (Box<dyn Layer<Registry> + Send + Sync>, WorkerGuard) {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(LINES_WAITING).finish(to);
    let ours = Targets::new().with_target("ebbtide", Level::INFO);
    let ours = ours.with_target(REQUESTS, if with_requests { Level::INFO } else { Level::ERROR });
    let lines = fmt::layer().json().flatten_event(true).with_target(false).with_writer(writer);
    (lines.log_internal_errors(false).with_filter(ours).boxed(), guard)
}
