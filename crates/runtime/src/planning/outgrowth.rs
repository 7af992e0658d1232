//! Planning again, after data has made a job's messages later than its program showed.

use crate::{Error, ModelFailure, Refusal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The first stop gives a backlog this share of the most that it could have, so that few follow.
const FIRST_SHARE: u64 = 8;

/// A rank has held more messages from one step to the next than its plan had room for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{failure}")]
pub struct Outgrowth {
    pub rank: u32,
    /// Whether they were cotangents.
    pub is_reverse: bool,
    pub bytes: u64,
    /// What to tell, if no plan has more room.
    pub failure: ModelFailure,
}

impl Outgrowth {
    /// A message that is never received outgrows every plan, so the error names its line.
    pub fn explain(&self, refusal: &Refusal) -> Error {
        let message = format!("{}. For these messages alone, {refusal}", self.failure.message);
        ModelFailure { message, ..self.failure.clone() }.into()
    }
}

/// A backlog's bytes going forward, and in reverse.
pub(super) type Allowance = [u64; 2];

/// By rank, the backlog to plan for. It is at least what the rank has held, even if that `fits` no
/// schedule. Any rank may be next, so each gets what all have held, or else what its class has.
pub(super) fn allowances(
    found: &[Outgrowth],
    classes: &[usize],
    fits: impl Fn(&[Allowance]) -> bool,
) -> Vec<Allowance> {
    let shared = |group: &dyn Fn(usize) -> usize| {
        let mut held = BTreeMap::<_, Allowance>::new();
        for &Outgrowth { rank, is_reverse, bytes, .. } in found {
            let held = &mut held.entry(group(rank as usize)).or_default()[usize::from(is_reverse)];
            *held = bytes.max(*held);
        }
        let of_rank = |rank| held.get(&group(rank)).copied().unwrap_or_default();
        Vec::from_iter((0..classes.len()).map(of_rank))
    };
    let (by_all, by_class) = (shared(&|_| 0), shared(&|rank| classes[rank]));
    let Some(highest) = found.iter().map(|found| found.bytes).max() else { return by_all };
    let held = if fits(&by_all) { by_all } else { by_class };

    // All get more, and then those that have held any, which a full rank must not hold back.
    let with = |all: u64, late: u64| {
        let more = |bytes: u64| bytes + all + if bytes > 0 { late } else { 0 };
        Vec::from_iter(held.iter().map(|held| held.map(more)))
    };
    let most = greatest(highest, |all| fits(&with(all, 0)));
    let all = most.min(highest.max(most / FIRST_SHARE));
    with(all, greatest(highest, |late| all + late <= highest && fits(&with(all, late))))
}

/// To within a thousandth of itself or of `scale`. It is 0 if nothing holds.
fn greatest(scale: u64, holds: impl Fn(u64) -> bool) -> u64 {
    let (mut low, mut high) = (0, scale);
    while high < 1 << 56 && holds(high) {
        (low, high) = (high, 2 * high);
    }
    while high - low > (low.max(scale) / 1024).max(1) {
        let middle = low.midpoint(high);
        *if holds(middle) { &mut low } else { &mut high } = middle;
    }
    low
}
