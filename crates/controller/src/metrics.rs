//! What a node tells Prometheus, as `docs/monitoring.md` lists it.
//!
//! No label takes its value from a user, a job or a request, so the series are few and fixed.

use prometheus::core::Collector;
use prometheus::{
    GaugeVec, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, Registry,
    TextEncoder,
};
use std::sync::LazyLock;

/// From a tenth of a millisecond to seconds.
const BRIEF: &[f64] = &[1e-4, 3e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0];
/// From a warm job's tenth of a second to six hours.
const LONG: &[f64] = &[0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1e3, 3e3, 1e4, 21_600.0];

pub static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::new);

/// What this process has counted since it started. Jobs are counted by whichever node leads.
pub struct Metrics {
    pub submissions: IntCounter,
    pub endings: IntCounterVec,
    pub queue_wait: Histogram,
    pub job_time: Histogram,
    pub recoveries: IntCounterVec,
    pub checkpoints: IntCounter,
    pub machines_lost: IntCounter,
    pub asks: IntCounterVec,
    pub confirming: Histogram,
    pub committing: HistogramVec,
    pub deciding: Histogram,
    pub bytes_served: IntCounterVec,
    pub requests: IntCounterVec,
    pub answering: HistogramVec,
}

impl Metrics {
    fn new() -> Self {
        let this = Self {
            submissions: counter("submissions_total", "Submissions that were accepted"),
            endings: counters("jobs_ended_total", "Jobs that have ended", &["outcome"]),
            queue_wait: histogram("queue_wait_seconds", "From submission to a first start", LONG),
            job_time: histogram("job_seconds", "From submission to a saved result", LONG),
            recoveries: counters("recoveries_total", "Starts after a job's first", &["cause"]),
            checkpoints: counter("checkpoints_total", "Checkpoints that were committed"),
            machines_lost: counter("machines_lost_total", "Nodes that were given up on"),
            asks: counters("controller_requests_total", "What nodes asked the leader", &["kind"]),
            confirming: histogram(
                "controller_confirm_seconds",
                "The wait for a majority to confirm the leader, which precedes an answer",
                BRIEF,
            ),
            committing: histograms(
                "controller_commit_seconds",
                "The time to commit a change of the ledger",
                "command",
            ),
            deciding: histogram("controller_decide_seconds", "One turn of the scheduler", BRIEF),
            bytes_served: counters(
                "peer_bytes_total",
                "Other nodes' requests to this one, and its replies",
                &["direction"],
            ),
            requests: counters("http_requests_total", "Users' requests", &["route", "status"]),
            answering: histograms("http_request_seconds", "The time to answer a user", "route"),
        };
        // Prometheus sees no increase in a series that is born at 1.
        for outcome in ["saved", "failed", "cancelled"] {
            this.endings.with_label_values(&[outcome]);
        }
        for cause in <crate::ledger::Cause as strum::VariantNames>::VARIANTS {
            this.recoveries.with_label_values(&[cause]);
        }
        this.recoveries.with_label_values(&[RESUMED]);
        this
    }
}

/// The cause of a new start that no fault led to.
pub const RESUMED: &str = "resumed";

/// How things stand at one scrape. A node that stops leading just stops giving the leader's.
#[derive(Default)]
pub struct Readings(Registry);

impl Readings {
    pub fn level(&self, name: &str, help: &str, value: f64) {
        self.gauges(name, help, &[]).with_label_values::<&str>(&[]).set(value);
    }

    /// One level for each state.
    pub fn levels(&self, name: &str, help: &str, states: &[(&str, f64)]) {
        let gauges = self.gauges(name, help, &["state"]);
        states.iter().for_each(|(state, value)| gauges.with_label_values(&[state]).set(*value));
    }

    /// A count that something else keeps.
    pub fn total(&self, name: &str, help: &str, value: u64) {
        enrol(&self.0, IntCounter::with_opts(named(name, help))).inc_by(value);
    }

    fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        enrol(&self.0, GaugeVec::new(named(name, help), labels))
    }

    /// With the process's own counts, in Prometheus's text format.
    pub fn into_text(self) -> String {
        LazyLock::force(&METRICS);
        let families = [self.0.gather(), prometheus::gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect("no family is empty")
    }
}

fn named(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("ebbtide")
}

fn enrol<C: Collector + Clone + 'static>(registry: &Registry, made: prometheus::Result<C>) -> C {
    let metric = made.expect("the name is valid");
    registry.register(Box::new(metric.clone())).expect("the name is used once");
    metric
}

fn counter(name: &str, help: &str) -> IntCounter {
    enrol(prometheus::default_registry(), IntCounter::with_opts(named(name, help)))
}

fn counters(name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
    enrol(prometheus::default_registry(), IntCounterVec::new(named(name, help), labels))
}

fn histogram(name: &str, help: &str, buckets: &[f64]) -> Histogram {
    let options = HistogramOpts::from(named(name, help)).buckets(buckets.into());
    enrol(prometheus::default_registry(), Histogram::with_opts(options))
}

fn histograms(name: &str, help: &str, label: &str) -> HistogramVec {
    let options = HistogramOpts::from(named(name, help)).buckets(BRIEF.into());
    enrol(prometheus::default_registry(), HistogramVec::new(options, &[label]))
}
