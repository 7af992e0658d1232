//! A job's result.

use crate::{Excess, Tensor, WorkerProfile};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome<A = Tensor> {
    pub misfit: f64,
    pub gradients: BTreeMap<Arc<str>, A>,
    /// The recorded outputs.
    pub outputs: BTreeMap<Arc<str>, A>,
    /// The points at which a derivative was a convention.
    pub kinks: u64,
    /// By source line, the reversed loops that test their state. A saved result has notes instead.
    #[serde(skip)]
    pub loops: BTreeMap<Arc<str>, Idleness>,
    /// The limits that the run passed. A saved result has notes for these too.
    #[serde(skip)]
    pub excesses: BTreeSet<Excess>,
    pub statistics: Statistics,
    /// What the comparison with the job's reference showed, if that is less than its program's
    /// note promises. A saved result has it in place of that note.
    #[serde(skip)]
    pub rank_check: Option<ebbtide_ir::RankCheck>,
}

/// Whether a loop has ever been passed over, and whether it has ever run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Idleness {
    was_idle: bool,
    has_turned: bool,
}

impl Idleness {
    /// The name of a note begins with this, and ends with the loop's line.
    pub const NOTE: &str = "idle loop at ";
    pub const ALWAYS: &str = "never took a turn";

    pub fn note(&mut self, turns: f64) {
        self.merge(Self { was_idle: turns == 0.0, has_turned: turns > 0.0 });
    }

    pub fn merge(&mut self, other: Self) {
        self.was_idle |= other.was_idle;
        self.has_turned |= other.has_turned;
    }

    /// What a result's note says of it, if it made a kink.
    pub fn text(self) -> Option<&'static str> {
        self.was_idle.then_some(if self.has_turned {
            "took no turn at times"
        } else {
            Self::ALWAYS
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub forward_s: f64,
    pub reverse_s: f64,
    /// The time that all the ranks have run for, together.
    pub busy_s: f64,
    /// The time that all the threads have had, together.
    #[serde(default)]
    pub thread_s: f64,
    /// By all the workers to one another.
    #[serde(default)]
    pub sent_bytes: u64,
    /// The steps of time loops in the first pass.
    pub steps: u64,
    pub recomputed_steps: u64,
    /// Those of them that the last epoch repeated from kept payloads, with no network.
    pub offline_steps: u64,
    /// The most that any rank held, as measured.
    pub peak_rank_bytes: u64,
    /// Of those that were asked for a profile.
    pub workers: Vec<WorkerProfile>,
}

impl Statistics {
    /// Adds another worker's.
    pub fn include(&mut self, other: &Self) {
        self.forward_s = self.forward_s.max(other.forward_s);
        self.reverse_s = self.reverse_s.max(other.reverse_s);
        self.busy_s += other.busy_s;
        self.thread_s += other.thread_s;
        self.sent_bytes += other.sent_bytes;
        self.steps = self.steps.max(other.steps);
        self.recomputed_steps = self.recomputed_steps.max(other.recomputed_steps);
        self.offline_steps = self.offline_steps.max(other.offline_steps);
        self.peak_rank_bytes = self.peak_rank_bytes.max(other.peak_rank_bytes);
        self.workers.extend_from_slice(&other.workers);
    }
}

impl<A> Outcome<A> {
    /// In the order in which they are stored.
    pub fn arrays(&self) -> impl Iterator<Item = &A> {
        self.gradients.values().chain(self.outputs.values())
    }

    /// Changes them in that order.
    pub fn map<B>(self, mut change: impl FnMut(A) -> B) -> Outcome<B> {
        let Self { misfit, gradients, outputs, kinks, loops, excesses, statistics, rank_check } =
            self;
        let [gradients, outputs] = [gradients, outputs]
            .map(|all| all.into_iter().map(|(name, array)| (name, change(array))).collect());
        Outcome { misfit, gradients, outputs, kinks, loops, excesses, statistics, rank_check }
    }

    /// All of [`Outcome::checksum`] but the gradients.
    pub fn begin_checksum(&self) -> blake3::Hasher {
        blake3::Hasher::new().update(&self.misfit.to_le_bytes()).clone()
    }
}

impl Outcome {
    /// BLAKE3 of the misfit and the gradients' values, in name order, in hexadecimal.
    pub fn checksum(&self) -> String {
        let mut hasher = self.begin_checksum();
        for gradient in self.gradients.values() {
            hasher.update(bytemuck::cast_slice(&gradient.elements));
        }
        hasher.finalize().to_hex().to_string()
    }
}
