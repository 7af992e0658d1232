//! Planning again, after data has made a job's messages later than its program showed.

use crate::{Error, ModelFailure, Refusal};
use serde::{Deserialize, Serialize};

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
/// schedule. Any rank may be next, so all get the same if they can.
pub(super) fn allowances(
    found: &[Outgrowth],
    ranks: usize,
    fits: impl Fn(&[Allowance]) -> bool,
) -> Vec<Allowance> {
    let alike = |bytes| vec![[bytes; 2]; ranks];
    let Some(highest) = found.iter().map(|found| found.bytes).max() else { return alike(0) };
    if fits(&alike(highest)) {
        let most = greatest(highest, |bytes| fits(&alike(bytes)));
        return alike(most.min((2 * highest).max(most / FIRST_SHARE)));
    }
    let own = |bytes: u64| {
        let mut own = alike(0);
        for found in found {
            let scaled = u128::from(found.bytes) * u128::from(bytes) / u128::from(highest);
            let own = &mut own[found.rank as usize][usize::from(found.is_reverse)];
            *own = (scaled as u64).max(*own);
        }
        own
    };
    own(greatest(highest, |bytes| bytes <= 2 * highest && fits(&own(bytes))))
}

/// To within a thousandth, and no less than `low`.
fn greatest(mut low: u64, holds: impl Fn(u64) -> bool) -> u64 {
    let mut high = 2 * low;
    while high < 1 << 56 && holds(high) {
        (low, high) = (high, 2 * high);
    }
    while high - low > (low / 1024).max(1) {
        let middle = low.midpoint(high);
        *if holds(middle) { &mut low } else { &mut high } = middle;
    }
    low
}
