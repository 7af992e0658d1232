//! The one pool that runs all the jobs of a call.

use crate::{Error, Progress, Result, Watch};
use ebbtide_protocol::timeouts::WATCH_INTERVAL;
use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// Each is a thread that asks after its job. The client bounds their transfers by itself.
const MOST_JOBS: usize = 128;
/// How often one more job is offered to a queue that has been full.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

enum Event<R> {
    Report(Box<Progress>),
    End(std::thread::Result<Result<R>>),
}

/// Runs the jobs with the numbers up to `count`. If there are several, those that find the queue full
/// wait for a place.
///
/// `watch` is told of the first job that has not ended, and stops all. A failure stops the later ones,
/// so the one that is given is the first in their order, whichever came first in time.
pub fn side_by_side<R: Send>(
    count: usize,
    watch: Watch,
    run: impl Fn(usize, Watch) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    if count == 1 {
        return Ok(vec![run(0, watch)?]);
    }
    let (wanted, run, (tell, events)) = (&AtomicUsize::new(count), &run, channel());
    let (mut waiting, mut running) = (BTreeSet::from_iter(0..count), BTreeSet::new());
    let (mut results, mut failure) = (Vec::from_iter((0..count).map(|_| None)), None);
    let (mut places, mut retried, mut no_place) = (MOST_JOBS, Instant::now(), None);
    std::thread::scope(|scope| {
        loop {
            waiting.split_off(&wanted.load(Relaxed));
            if retried.elapsed() >= RETRY_INTERVAL {
                (places, retried) = (MOST_JOBS.min(places + 1), Instant::now());
            }
            while running.len() < places
                && let Some(number) = waiting.pop_first()
            {
                running.insert(number);
                let tell = tell.clone();
                scope.spawn(move || {
                    let mut report = |progress: &Progress| {
                        _ = tell.send((number, Event::Report(progress.clone().into())));
                        if number < wanted.load(Relaxed) { Continue(()) } else { Break(()) }
                    };
                    let end = catch_unwind(AssertUnwindSafe(|| run(number, &mut report)));
                    _ = tell.send((number, Event::End(end)));
                });
            }
            if running.is_empty() && waiting.is_empty() {
                return;
            }
            let shown = match events.recv_timeout(WATCH_INTERVAL) {
                Ok((number, Event::Report(progress))) => {
                    (running.first() == Some(&number)).then_some(*progress)
                }
                Ok((number, Event::End(end))) => {
                    running.remove(&number);
                    let end = end.unwrap_or_else(|panic| {
                        wanted.store(0, Relaxed);
                        resume_unwind(panic)
                    });
                    match end {
                        _ if number >= wanted.load(Relaxed) => {}
                        Ok(result) => results[number] = Some(result),
                        Err(Error::Refused(why)) if is_for_want_of_a_place(&why) => {
                            waiting.insert(number);
                            (places, retried) = (running.len(), Instant::now());
                            no_place = Some(why);
                        }
                        Err(error) => {
                            wanted.store(number, Relaxed);
                            failure = Some(error);
                        }
                    }
                    None
                }
                Err(_) => no_place.clone().filter(|_| running.is_empty()).map(Progress::unqueued),
            };
            if wanted.load(Relaxed) > 0 && shown.is_some_and(|shown| watch(&shown).is_break()) {
                wanted.store(0, Relaxed);
                failure = Some(Error::Cancelled);
            }
        }
    });
    failure.map_or_else(|| Ok(results.into_iter().flatten().collect()), Err)
}

/// A cluster of any release says so in these words. A user who may have no jobs would wait for ever.
fn is_for_want_of_a_place(refusal: &str) -> bool {
    refusal.contains(" unfinished jobs, ") && !refusal.contains("may have 0:")
}

/// For `map_err`: says which of several members has failed.
pub fn in_member(number: usize, count: usize) -> impl Fn(Error) -> Error {
    move |mut error| {
        if let Error::Refused(why) | Error::Input(why) | Error::Model(why) | Error::Cluster(why) =
            &mut error
            && count > 1
        {
            *why += &format!("\nThis is in event {} of {count}.", number + 1);
        }
        error
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Barrier;

    #[test]
    fn jobs_wait_for_a_place_in_the_queue() {
        let (tries, all_have_tried) = (AtomicUsize::new(0), Barrier::new(MOST_JOBS));
        let done = side_by_side(3 * MOST_JOBS, &mut |_| Continue(()), |number, _| {
            if tries.fetch_add(1, Relaxed) < MOST_JOBS {
                assert!(number < MOST_JOBS);
                all_have_tried.wait();
                if number >= 4 {
                    return Err(Error::Refused(
                        "ada has 4 unfinished jobs, and may have 4:".into(),
                    ));
                }
            }
            Ok(number)
        });
        assert_eq!(done.unwrap(), Vec::from_iter(0..3 * MOST_JOBS));
    }

    #[test]
    fn the_first_failure_is_given_though_a_later_one_came_sooner() {
        let last_has_stopped = Barrier::new(2);
        let done = side_by_side::<()>(3, &mut |_| Continue(()), |number, watch| {
            while number == 2 && watch(&Progress::unqueued(String::new())).is_continue() {
                std::thread::yield_now();
            }
            if number != 1 {
                last_has_stopped.wait();
            }
            Err(in_member(number, 3)(Error::Model("a NaN".into())))
        });
        assert_eq!(done.unwrap_err().to_string(), "a NaN\nThis is in event 1 of 3.");
    }
}
