//! What a cluster knows of the insides of checkpoints.

use ebbtide_ir::Rank;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A rank's checkpoint is stored in two parts, so that the first need not be written every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// The values that do not change with time. It serves every boundary of one
    /// stage of the plan.
    Fixed,
    Moving,
}

/// A resumed reverse pass stores all the states from one anchor to the next, if it has snapshots
/// enough. It then repeats each step only once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Anchors {
    /// Those of the loops that are reversed.
    pub steps: u64,
    /// Closer ones would spare no steps.
    pub apart: u64,
    /// At multiples of this, a checkpoint cuts none of the blocks' sweeps in two.
    pub stride: u64,
    /// The first pass's part of the job's time.
    pub first_pass: f64,
}

/// The cells of a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Area {
    pub rows: Range<i32>,
    pub columns: Range<i32>,
}

impl Area {
    pub fn cells(&self) -> usize {
        self.rows.len() * self.columns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.cells() == 0
    }

    pub fn meets(&self, other: &Self) -> bool {
        let meet = |a: &Range<i32>, b: &Range<i32>| a.start.max(b.start) < a.end.min(b.end);
        meet(&self.rows, &other.rows) && meet(&self.columns, &other.columns)
    }

    /// The least that covers both.
    pub fn join(&self, other: &Self) -> Self {
        let join = |a: &Range<i32>, b: &Range<i32>| a.start.min(b.start)..a.end.max(b.end);
        match (self.is_empty(), other.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => other.clone(),
            _ => Self {
                rows: join(&self.rows, &other.rows),
                columns: join(&self.columns, &other.columns),
            },
        }
    }
}

/// Which of the blocks that wrote a checkpoint, with these `areas`, a block must read. Only the
/// first of each division has the results so far.
pub fn writers_for(areas: &[Area], block: Rank, own: &Area) -> Vec<Rank> {
    let meets = |area: &Area| area.meets(own);
    let needs_first = block == Rank(0) || !areas.iter().any(meets);
    let is_needed = |&(n, area): &(u32, &Area)| meets(area) || n == 0 && needs_first;
    (0..).zip(areas).filter(is_needed).map(|(n, _)| Rank(n)).collect()
}
