//! What some machines' memory is worth to a job. Plans, submissions, the queue and a job's lead all go by this.

use crate::{Capacity, Layout};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// What a worker process holds besides its ranks.
pub const PROCESS_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// Of the machine that gathers the result.
    pub first_bytes: u64,
    /// Of all, as far as ranks are sure to fit in it.
    pub usable_bytes: u64,
}

impl Memory {
    pub fn of(machines: &[Capacity], ranks: u32) -> Self {
        let first_bytes = machines.first().map_or(0, |first| first.memory_bytes);
        Self { first_bytes, usable_bytes: usable_bytes(machines, ranks).last().unwrap_or(0) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.first_bytes >= other.first_bytes && self.usable_bytes >= other.usable_bytes
    }
}

/// Of the first machine, the first two, and so on. A machine takes whole ranks, so each but one may be
/// left with room for almost another.
fn usable_bytes(machines: &[Capacity], ranks: u32) -> impl Iterator<Item = u64> {
    let ranks = u64::from(ranks.max(1));
    (ranks..).zip(machines).scan(0u64, move |all, (places, machine)| {
        *all = all.saturating_add(machine.memory_bytes);
        Some(*all / places * ranks)
    })
}

impl Layout {
    /// What one rank costs a machine besides its own budget.
    pub fn overhead_bytes(&self) -> u64 {
        self.ranks_per_process.map_or(0, |ranks| PROCESS_BYTES / ranks.max(1) as u64)
    }

    pub fn usable(&self, capacity: Capacity) -> Capacity {
        Capacity {
            cores: capacity.cores.min(self.threads.unwrap_or(usize::MAX)),
            vectors: capacity.vectors.min(self.vectors.unwrap_or(capacity.vectors)),
            ..capacity
        }
    }

    /// Those of the machines that give a job the most memory, the largest first.
    pub fn roomiest(
        &self,
        machines: impl IntoIterator<Item = Capacity>,
        ranks: u32,
    ) -> Vec<Capacity> {
        let mut machines = Vec::from_iter(machines.into_iter().map(|whole| self.usable(whole)));
        machines.retain(|machine| machine.cores > 0);
        machines.sort_by_key(|machine| Reverse((machine.memory_bytes, machine.cores)));
        machines.truncate(self.machines.unwrap_or(usize::MAX).min(ranks as usize));
        let best =
            (1..).zip(usable_bytes(&machines, ranks)).min_by_key(|&(_, bytes)| Reverse(bytes));
        if let (None, Some((count, _))) = (self.machines, best) {
            machines.truncate(count);
        }
        machines
    }
}
