//! What a job has of some machines.

use super::Room;
use crate::{Capacity, Error, Layout, Memory, Result};
use ebbtide_contract::{DiskSpace, Options, Size};

/// Compiling comes before any plan, so this goes by the size of the stored program alone.
pub fn check_room_to_compile(program_bytes: u64, machine_bytes: u64) -> Result<()> {
    /// A node and its worker hold at least so many together.
    const COPIES: u64 = 5;
    /// What any worker may take outside the budget.
    const BUFFER_BYTES: u64 = 24 << 20;
    let needed = COPIES * program_bytes;
    if needed.saturating_sub(BUFFER_BYTES) <= machine_bytes {
        return Ok(());
    }
    let [program, needed, most] = [program_bytes, needed, machine_bytes].map(Size);
    Err(Error::Refused(format!(
        "compiling a program of {program} takes {needed} of memory or more, and no machine has \
         more than {most}. Give its large constants as inputs"
    )))
}

impl Room {
    /// What a job has of these parts of machines.
    pub fn new(options: &Options, layout: &Layout, ranks: u32, shares: &[Capacity]) -> Self {
        let rank_bytes = Memory::of(shares, ranks).usable_bytes / u64::from(ranks.max(1));
        let own_bytes = rank_bytes.saturating_sub(layout.overhead_bytes());
        let for_ranks = |&share: &Capacity| Capacity {
            memory_bytes: share.memory_bytes
                - share.memory_bytes / rank_bytes.max(1) * (rank_bytes - own_bytes),
            ..share
        };
        let all = options.machine_bytes.unwrap_or(u64::MAX).min(own_bytes * u64::from(ranks));
        let options =
            Options { machine_bytes: Some(all), networked: shares.len() > 1, ..options.clone() };
        let seats = shares.iter().map(for_ranks).collect();
        Self { options, layout: layout.clone(), seats, disks: Vec::new(), is_under_way: false }
    }

    pub fn with_free_disk(mut self, bytes: u64) -> Self {
        self.options.free_disk_bytes = Some(bytes);
        self
    }

    /// Unless the disks are known, each is taken to have so much free.
    pub fn with_disks_like(mut self, free_bytes: u64) -> Self {
        self.disks.resize(self.seats.len(), DiskSpace { free_bytes, is_in_memory: false });
        self
    }

    /// The first machine's disk has just been measured, with what the job holds there counted as free.
    /// The others were `heard` of seconds ago, when they held as much, and perhaps another job's files.
    pub fn with_disks(mut self, first: DiskSpace, heard: &[DiskSpace]) -> Self {
        let freed = heard.first().map_or(0, |it| first.free_bytes.saturating_sub(it.free_bytes));
        let disk = |seat: usize| match heard.get(seat).filter(|it| seat > 0 && it.free_bytes > 0) {
            Some(&disk @ DiskSpace { free_bytes, .. }) => {
                let hoped = free_bytes.saturating_add(freed).min(first.free_bytes);
                DiskSpace { free_bytes: free_bytes.max(hoped), ..disk }
            }
            None => first,
        };
        self.disks = (0..self.seats.len()).map(disk).collect();
        self
    }
}
