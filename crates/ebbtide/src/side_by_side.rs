//! Waiting for several jobs at once.

use crate::{Error, Result, Watch};
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;

/// `watch` is told of the first job that has not ended, and stops all. So does a failure, and the one
/// that is given is the first in the list's order, whichever came first in time.
pub fn side_by_side<T: Send, R: Send>(
    jobs: impl IntoIterator<Item = T>,
    watch: Watch,
    run: impl Fn(T, Watch) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (mut jobs, is_over, run) = (jobs.into_iter(), &AtomicBool::new(false), &run);
    let Some(first) = jobs.next() else { return Ok(Vec::new()) };
    std::thread::scope(|scope| {
        let start = |job| {
            let (tell, reports) = sync_channel(0);
            let thread = scope.spawn(move || {
                run(job, &mut |report| {
                    _ = tell.try_send(report.clone());
                    if is_over.load(Relaxed) { Break(()) } else { Continue(()) }
                })
            });
            (thread, reports)
        };
        let others = Vec::from_iter(jobs.map(start));
        let first = run(first, watch);
        let others = others.into_iter().map(|(thread, reports)| {
            if reports.iter().any(|report| watch(&report).is_break()) {
                is_over.store(true, Relaxed);
            }
            thread.join().expect("no job panics")
        });
        let results = [first].into_iter().chain(others).collect::<std::result::Result<_, Error>>();
        is_over.store(true, Relaxed);
        results
    })
}
