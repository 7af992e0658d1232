//! Where the time goes until an epoch that resumes is under way.

use std::sync::Mutex;
use tokio::time::Instant;

pub struct Stopwatch {
    began: Instant,
    laps: Mutex<Vec<(&'static str, f64)>>,
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self { began: Instant::now(), laps: Mutex::default() }
    }
}

impl Stopwatch {
    /// Tells whether that is the first time.
    pub fn note(&self, phase: &'static str) -> bool {
        let mut laps = self.laps.lock().unwrap();
        let is_new = laps.iter().all(|lap| lap.0 != phase);
        laps.extend(is_new.then(|| (phase, self.began.elapsed().as_secs_f64())));
        is_new
    }

    /// For a phase that ends with the last of several things.
    pub fn note_again(&self, phase: &'static str) {
        self.laps.lock().unwrap().retain(|lap| lap.0 != phase);
        self.note(phase);
    }

    /// Each phase, and the seconds by which it had ended.
    pub fn phases(&self) -> String {
        let laps = self.laps.lock().unwrap();
        Vec::from_iter(laps.iter().map(|(phase, end_s)| format!("{phase} {end_s:.2}"))).join(", ")
    }
}
