//! One thread's record of what it does. A thread that has no recorder never reads the clock here.
//!
//! The run so far is cut into [`BURSTS`] periods. Every moment is added to an interval of its
//! period, and the first slices of each period are kept as they are. When the run outgrows the
//! periods they double: intervals merge in pairs, and every other burst goes.

use super::{Activity, Breakdown, KernelTime, Place, Slice, WorkerProfile};
use ebbtide_blocks::{Block, Span};
use ebbtide_comm::{Pass, Step};
use std::cell::RefCell;
use std::time::Instant;

const BURSTS: usize = 8;
const FIRST_INTERVAL_NS: u64 = 50_000;
/// The most for one period: in the whole job, and on one thread.
const INTERVALS: [usize; 2] = [2048, 32];
const SLICES: [usize; 2] = [8192, 512];

thread_local! {
    static RECORDER: RefCell<Option<Box<Recorder>>> = const { RefCell::new(None) };
}

#[derive(Clone)]
pub struct Recorder {
    started: Instant,
    /// What the thread is doing. It has no end yet.
    open: Slice,
    interval_ns: u64,
    intervals: Vec<Breakdown>,
    bursts: [Vec<Slice>; BURSTS],
    burst_len: usize,
    kernels: Vec<KernelTime>,
    /// If the thread runs a block, the records of that block's threads, which replace its own.
    team: Vec<Self>,
}

#[inline]
fn record(change: impl FnOnce(&mut Recorder)) {
    RECORDER.with_borrow_mut(|recorder| recorder.as_deref_mut().map(change));
}

/// Gives a rank a turn on this thread. `place` is where its last turn left it.
#[inline]
pub fn turn<T>(place: &mut Place, run: impl FnOnce() -> T) -> T {
    record(|recorder| {
        recorder.switch(Activity::Other);
        recorder.open.place = *place;
    });
    let ended = run();
    record(|recorder| {
        recorder.switch(Activity::Waiting);
        *place = recorder.open.place;
    });
    ended
}

#[inline]
pub fn kernel<T>(kernel: u32, run: impl FnOnce() -> T) -> T {
    record(|recorder| recorder.switch(Activity::Kernel(kernel)));
    let verdict = run();
    record(|recorder| recorder.switch(Activity::Other));
    verdict
}

/// What this thread is doing, for those that [`help`] it.
pub fn doing() -> Option<Slice> {
    RECORDER.with_borrow(|recorder| recorder.as_ref().map(|recorder| recorder.open))
}

pub fn help(with: Option<Slice>, run: impl FnOnce()) {
    let Some(Slice { activity, place, .. }) = with else { return run() };
    record(|recorder| {
        recorder.switch(activity);
        recorder.open.place = place;
    });
    run();
    record(|recorder| recorder.switch(Activity::Waiting));
}

#[inline]
pub fn begin_step(step: Step) {
    record(|recorder| {
        if recorder.open.place.pass != step.pass as u8 {
            recorder.switch(Activity::Other);
        }
        (recorder.open.place.pass, recorder.open.place.step) = (step.pass as u8, step.in_loop);
    });
}

/// Takes in what the threads of this thread's block have done.
#[inline]
pub fn follow(block: &mut Block) {
    record(|recorder| {
        if recorder.team.is_empty() {
            recorder.team = vec![recorder.clone(); block.all_threads()];
            recorder.team.iter_mut().for_each(|thread| thread.open.activity = Activity::Waiting);
        }
        for span in block.take_spans() {
            recorder.team[span.thread].add(&span, recorder.open.place);
        }
    });
}

impl Recorder {
    /// For each of the `threads` of a worker that has this `share` of its job's ranks.
    pub fn new(started: Instant, share: f64, threads: usize) -> Self {
        let part = |[job, most]: [usize; 2], among: usize| {
            ((job as f64 * share) as usize / among).clamp(1, most)
        };
        let (activity, place) = (Activity::Waiting, Place::default());
        Self {
            started,
            open: Slice { start_ns: 0, end_ns: 0, activity, place },
            interval_ns: FIRST_INTERVAL_NS,
            intervals: vec![Breakdown::default(); BURSTS * part(INTERVALS, 1)],
            bursts: Default::default(),
            burst_len: part(SLICES, threads),
            kernels: Vec::new(),
            team: Vec::new(),
        }
    }

    /// Records what this thread does in `work`.
    pub fn during(self, work: impl FnOnce()) -> Self {
        RECORDER.set(Some(Box::new(self)));
        work();
        *RECORDER.take().expect("only this function takes it")
    }

    /// Adds the threads' records to their worker's profile, as far as its end.
    pub fn gather(threads: Vec<Self>, profile: &mut WorkerProfile) {
        let all = |thread: Self| if thread.team.is_empty() { vec![thread] } else { thread.team };
        let mut threads = Vec::from_iter(threads.into_iter().flat_map(all));
        let end_ns = (profile.ended_s * 1e9) as u64;
        threads.iter_mut().for_each(|thread| thread.close(end_ns));
        let Some(&Self { interval_ns, .. }) = threads.first() else { return };
        let interval = |at: usize| threads.iter().map(|thread| &thread.intervals[at]).sum();
        profile.intervals = (0..end_ns.div_ceil(interval_ns) as usize).map(interval).collect();
        profile.interval_s = interval_ns as f64 * 1e-9;
        for thread in threads {
            for (kernel, time) in (0..).zip(&thread.kernels).filter(|(_, time)| time.calls > 0) {
                profile.kernels.entry(kernel).or_default().include(time);
            }
            profile.threads.push(thread.bursts.concat());
        }
    }

    /// `place` is that of the thread which queues, and is a few sweeps ahead.
    fn add(&mut self, Span { time, is_reverse, kernels, .. }: &Span, place: Place) {
        let [start, end] = [time.start, time.end].map(|at| (at - self.started).as_nanos() as u64);
        self.close(start);
        let pass = match is_reverse {
            None => place.pass,
            Some(true) => Pass::Reverse as u8,
            Some(false) => place.pass.min(Pass::Repeat as u8),
        };
        self.open.place = Place { pass, ..place };
        let kernels = kernels.iter().map(|&(kernel, share)| (Activity::Kernel(kernel), share));
        let other = (kernels.len() == 0).then_some((Activity::Other, 1.0));
        for (activity, share) in kernels.chain(other) {
            self.open.activity = activity;
            self.close(end.min(self.open.start_ns + ((end - start) as f64 * share) as u64));
        }
        self.open.activity = Activity::Waiting;
    }

    #[inline(never)]
    fn switch(&mut self, activity: Activity) {
        self.close(self.started.elapsed().as_nanos() as u64);
        self.open.activity = activity;
    }

    fn close(&mut self, end_ns: u64) {
        let slice = Slice { end_ns, ..self.open };
        self.open.start_ns = end_ns;
        while end_ns >= self.interval_ns * self.intervals.len() as u64 {
            self.double();
        }
        let (width, pass) = (self.interval_ns, usize::from(slice.place.pass));
        let seconds = |from: u64, to: u64| to.saturating_sub(from) as f64 * 1e-9;
        for at in slice.start_ns / width..=end_ns / width {
            let interval = &mut self.intervals[at as usize];
            let row = match slice.activity {
                Activity::Kernel(_) => &mut interval.kernels_s,
                Activity::Other => &mut interval.other_s,
                Activity::Waiting => &mut interval.waiting_s,
            };
            row[pass] += seconds(slice.start_ns.max(at * width), end_ns.min((at + 1) * width));
        }
        if let Activity::Kernel(kernel) = slice.activity {
            self.kernels.resize(self.kernels.len().max(kernel as usize + 1), KernelTime::default());
            let time = &mut self.kernels[kernel as usize];
            time.calls += 1;
            time.seconds[pass] += seconds(slice.start_ns, end_ns);
        }
        let burst = &mut self.bursts[(end_ns / width) as usize * BURSTS / self.intervals.len()];
        if burst.len() < self.burst_len {
            burst.push(slice);
        }
    }

    fn double(&mut self) {
        self.interval_ns *= 2;
        let mut merged: Vec<_> = self.intervals.chunks(2).map(|pair| pair.iter().sum()).collect();
        merged.resize(self.intervals.len(), Breakdown::default());
        self.intervals = merged;
        let old = std::mem::take(&mut self.bursts);
        for (burst, pair) in self.bursts.iter_mut().zip(old.chunks(2)) {
            // Only a burst with room left runs on into the next without a gap.
            burst.extend(pair.iter().flatten().take(self.burst_len));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_keeps_every_moment_in_a_bounded_record() {
        const CALLS: u64 = 200_000;
        let mut recorder = Recorder::new(Instant::now(), 1.0, 16);
        for call in 0..CALLS {
            recorder.open.activity = Activity::Kernel(2);
            recorder.close(call * 100_000_000 + 75_000_000);
            recorder.open.activity = Activity::Waiting;
            recorder.close((call + 1) * 100_000_000);
        }
        let mut profile = WorkerProfile { ended_s: 20_000.0, ..WorkerProfile::default() };
        Recorder::gather(vec![recorder], &mut profile);
        let all: Breakdown = profile.intervals.iter().sum();
        assert!((all.kernels_s[0] - 15e3).abs() < 1e-3 && (all.waiting_s[0] - 5e3).abs() < 1e-3);
        assert_eq!(profile.kernels[&2].calls, CALLS);
        assert!((128..=256).contains(&profile.intervals.len()));
        let slices = &profile.threads[0];
        let bursts = slices.chunk_by(|a, b| a.end_ns == b.start_ns).count();
        assert!((BURSTS / 2..=BURSTS).contains(&bursts) && slices.len() == bursts * SLICES[1]);
    }
}
