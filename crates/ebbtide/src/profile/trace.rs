//! A profile as Chrome's JSON trace events, which Perfetto opens.

use super::{PASSES, Part, Profile, Worker};
use crate::Result;
use crate::files::{Output, write_whole};
use ebbtide_runtime::{Activity, Place, Slice};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;

/// The most checkpoints to draw, for all the workers together.
const CHECKPOINTS: usize = 4096;

/// One row of the timeline. Its times count from `origin_s`.
#[derive(Clone, Copy)]
struct Track {
    pid: usize,
    tid: usize,
    origin_s: f64,
}

impl Profile {
    /// Writes a timeline of the stages, and of each worker's threads and checkpoints.
    pub fn save_trace(&self, path: &Path) -> Result<()> {
        Output::Timeline.check_place(path)?;
        let job = Track { pid: 1, tid: 1, origin_s: 0.0 };
        let mut events = vec![
            job.named("process_name", &format!("job {}", self.outcome.job)),
            job.named("thread_name", "stages"),
        ];
        let mut now = 0.0;
        for stage in &self.stages {
            events.push(job.span(&stage.name, now, now + stage.seconds, json!({})));
            now += stage.seconds;
        }
        let label = |kernel: &super::Kernel| {
            let line = super::text::main_lines(&kernel.lines);
            let line = line.split([',', ' ']).next().unwrap_or_default();
            (kernel.number, format!("kernel {} {line}", kernel.number))
        };
        let kernels: BTreeMap<u32, String> = self.kernels.iter().map(label).collect();
        // As on Linux, no two threads have one id, and a process has that of its first.
        let mut pid = 2;
        for worker in &self.workers {
            let origin_s = self.seconds(Part::Before) + worker.late_s;
            self.draw(worker, Track { pid, tid: pid, origin_s }, &kernels, &mut events);
            pid += 2 + worker.profile.threads.len();
        }
        write_whole(path, |file| Ok(serde_json::to_writer(file, &Trace { events })?))
    }

    fn draw(
        &self,
        Worker { machine, profile, .. }: &Worker,
        main: Track,
        kernels: &BTreeMap<u32, String>,
        events: &mut Vec<Value>,
    ) {
        let name = format!("worker {} on {}", profile.worker, self.nodes[*machine].address);
        events.extend([main.named("process_name", &name), main.named("thread_name", "sweeps")]);
        events.push(main.span("first pass", 0.0, profile.turned_s, json!({})));
        if !self.outcome.gradient.is_empty() {
            events.push(main.span("reverse pass", profile.turned_s, profile.ended_s, json!({})));
        }

        // The empty interval after the last brings the curves back to zero.
        for (at, time) in profile.intervals.iter().chain([&Default::default()]).enumerate() {
            let each = time.total_s().max(f64::MIN_POSITIVE) / profile.threads.len() as f64;
            let threads = |seconds: f64| (100.0 * seconds / each).round() / 100.0;
            let args = json!({
                "in kernels": threads(time.kernels_s.iter().sum()),
                "in other work": threads(time.other_s.iter().sum()),
                "waiting": threads(time.waiting_s.iter().sum()),
                "recomputing": threads(time.kernels_s[1] + time.other_s[1]),
            });
            let ts = micros(main.nanos((at as f64 * profile.interval_s).min(profile.ended_s)));
            events.push(
                json!({"ph": "C", "name": "threads", "pid": main.pid, "ts": ts, "args": args}),
            );
        }

        let saver = Track { tid: main.tid + 1, ..main };
        events.push(saver.named("thread_name", "checkpoints"));
        for span in profile.checkpoints.spans.iter().take(CHECKPOINTS.div_ceil(self.workers.len()))
        {
            let [from, to] = span.map(|moment| moment - profile.started);
            events.push(saver.span("checkpoint", from, to, json!({})));
        }

        for (thread, slices) in profile.threads.iter().enumerate() {
            let track = Track { tid: main.tid + 2 + thread, ..main };
            events.push(track.named("thread_name", &format!("thread {thread}")));
            for &Slice { start_ns, end_ns, activity, place: Place { rank, pass, step } } in slices {
                let place = json!({"rank": rank, "pass": PASSES[usize::from(pass)], "step": step});
                let (name, args) = match activity {
                    Activity::Kernel(number) => (&*kernels[&number], place),
                    Activity::Other => ("other work", place),
                    Activity::Waiting => ("waiting", json!({})),
                };
                events.push(track.span(name, start_ns as f64 * 1e-9, end_ns as f64 * 1e-9, args));
            }
        }
    }
}

#[derive(serde::Serialize)]
struct Trace {
    #[serde(rename = "traceEvents")]
    events: Vec<Value>,
}

impl Track {
    fn named(self, what: &str, name: &str) -> Value {
        json!({"ph": "M", "name": what, "pid": self.pid, "tid": self.tid, "args": {"name": name}})
    }

    fn span(self, name: &str, from_s: f64, to_s: f64, args: Value) -> Value {
        let Self { pid, tid, .. } = self;
        let (from, to) = (self.nanos(from_s), self.nanos(to_s));
        let (ts, dur) = (micros(from), micros((to - from).max(0.0)));
        json!({"ph": "X", "name": name, "pid": pid, "tid": tid, "ts": ts, "dur": dur, "args": args})
    }

    /// In eighths of a microsecond, which floats hold exactly: a viewer drops a slice that
    /// overlaps the last one by even a rounding error.
    fn nanos(self, seconds: f64) -> f64 {
        ((self.origin_s + seconds).max(0.0) * 8e6).round() * 125.0
    }
}

fn micros(nanos: f64) -> f64 {
    nanos / 1000.0
}
