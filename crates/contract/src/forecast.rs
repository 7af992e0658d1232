//! How long a job would take on so many machines. It is rough: it is to tell one from eight, or from sixty.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A network's bandwidth is taken to go with its latency: 1 ms with 400 MB/s, or 40 us with 10 GB/s.
/// Packing, and the work that goes on while they travel, hide three quarters of the bytes.
const BYTES_A_ROUND_TRIP: f64 = 4.0 * 400e3;
/// The start and the end of a job on several machines.
const ROUND_TRIPS_OUTSIDE: f64 = 100.0;
/// A machine that stalls holds all the others up, so each beyond two adds this part to every crossing.
const STRAGGLING: f64 = 0.25;
/// A machine is mostly slow because it stalls. At half the speed, it stalls as sixteen others do.
const STALLS_BY_SLOWNESS: i32 = 4;

/// What a whole job asks of its machines and their network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// Seconds of one core: of all the ranks, and of the busiest.
    pub work_s: f64,
    pub longest_s: f64,
    /// How often, one after another, a rank waits for what another has just sent.
    pub crossings: f64,
    /// The most that a machine sends, among 2, 4, 8 and so on.
    pub sent_bytes: Vec<f64>,
    /// Memory with which all the ranks are sure to fit.
    pub ample_bytes: u64,
}

/// How many times as long as its forecast each part of a job takes on some cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Corrections {
    pub work: f64,
    pub network: f64,
}

impl Default for Corrections {
    /// The forecast is for a core on its own, and a machine's cores share its memory.
    fn default() -> Self {
        Self { work: 2.0, network: 1.0 }
    }
}

/// The machines that a job might have. See `journal/how-many-machines.md`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Crew {
    pub machines: usize,
    /// Each is counted by its speed.
    pub cores: f64,
    /// How many usual machines stall as much.
    stallers: f64,
}

impl Crew {
    pub fn alike(machines: usize, cores: usize) -> Self {
        (0..machines).fold(Self::default(), |crew, _| crew.with(cores, 1.0))
    }

    /// With one more machine. A usual one has a `speed` of 1.
    pub fn with(self, cores: usize, speed: f64) -> Self {
        Self {
            machines: self.machines + 1,
            cores: self.cores + cores as f64 * speed,
            stallers: self.stallers + speed.clamp(1.0 / 3.0, 1.0).powi(-STALLS_BY_SLOWNESS),
        }
    }
}

impl Forecast {
    pub fn seconds(&self, crew: Crew, round_trip: Duration, by: Corrections) -> f64 {
        by.work * self.computing_s(crew.cores) + by.network * self.network_s(crew, round_trip)
    }

    pub fn computing_s(&self, cores: f64) -> f64 {
        self.longest_s.max(self.work_s / cores)
    }

    pub fn network_s(&self, Crew { machines, stallers, .. }: Crew, round_trip: Duration) -> f64 {
        let Some(halvings) = (machines - 1).checked_ilog2() else { return 0.0 };
        let at = |nth: u32| {
            *self.sent_bytes.get(nth as usize).or(self.sent_bytes.last()).unwrap_or(&0.0)
        };
        // Between two powers of two, or the fewest would seem to have the short borders of the most.
        let part = (machines as f64).log2() - f64::from(halvings);
        let bytes = part * at(halvings) + (1.0 - part) * at(halvings.saturating_sub(1));
        let straggling = 1.0 + STRAGGLING * (stallers - 2.0);
        let trips = straggling * self.crossings / 2.0 + bytes / BYTES_A_ROUND_TRIP;
        (ROUND_TRIPS_OUTSIDE + trips) * round_trip.as_secs_f64()
    }
}
