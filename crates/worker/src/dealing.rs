//! Dealing a planned job's ranks out to workers, as often as its machines' speeds call for.

use super::{Dealing, Portion, Reads};
use crate::opaque;
use bytes::Bytes;
use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::{Capacity, Layout, Result, limits};
use ebbtide_runtime::{BlockSeat, Graph, PlannedJob, Summary, stretches_to_deliver};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The ranks that read each set of stretches. Neighbours often read the same.
pub(super) type Readers = BTreeMap<Reads, BTreeSet<u32>>;

pub(super) fn readers(program: &ClassedProgram) -> Readers {
    // No larger input can have been uploaded, so its job is about to be refused.
    let most = limits::INPUT_BYTES as usize / size_of::<i16>();
    let by_rank = stretches_to_deliver(program, most);
    let mut readers = Readers::new();
    (0..).zip(by_rank).for_each(|(rank, read)| _ = readers.entry(read).or_default().insert(rank));
    readers
}

/// All that a deal needs to know of a job.
#[derive(Serialize, Deserialize)]
pub(super) struct Dealer {
    graph: Graph,
    spare_bytes: Vec<u64>,
    /// By rank.
    classes: Vec<u32>,
    readers: Readers,
    /// By seat.
    threads: Vec<usize>,
    ranks_per_process: Option<usize>,
    is_profiled: bool,
}

impl Dealer {
    pub fn new(readers: Readers, job: &PlannedJob, layout: &Layout, seats: &[Capacity]) -> Self {
        Self {
            graph: job.graph.clone(),
            spare_bytes: job.spare_bytes.clone(),
            classes: job.pieces.iter().map(|piece| piece.member.class).collect(),
            readers,
            threads: seats.iter().map(|seat| layout.threads.unwrap_or(seat.cores)).collect(),
            ranks_per_process: layout.ranks_per_process,
            is_profiled: layout.profile,
        }
    }

    /// Given each seat's ranks. The pieces and classes are left empty.
    pub fn portions(&self, dealt: &[Vec<u32>]) -> Vec<Portion> {
        let mut portions = Vec::new();
        for (seat, ranks) in dealt.iter().enumerate() {
            let groups = ranks.chunks(self.ranks_per_process.unwrap_or(usize::MAX));
            let threads = self.threads[seat].div_ceil(groups.len().max(1));
            portions.extend(groups.map(|ranks| self.portion(seat, threads, ranks)));
        }
        portions
    }

    /// One for each block. They all run the program of the first.
    pub fn block_portions(&self, summary: &Summary, job: &PlannedJob) -> Vec<Portion> {
        let portion = |(block, seat): (usize, &BlockSeat)| Portion {
            threads: seat.threads,
            work: self.graph.ranks[block].work,
            longest: 0.0,
            bytes: self.graph.ranks[block].bytes,
            pieces: [(block as u32, Bytes::new())].into(),
            area: job.area(block),
            ..self.portion(seat.machine, 1, &[0])
        };
        let mut portions = Vec::from_iter(job.block_seats.iter().enumerate().map(portion));
        for name in Vec::from_iter(portions[0].reads.keys().cloned()) {
            let own = summary.stretches_by_block(job, &name).into_iter().flatten();
            for (portion, stretches) in portions.iter_mut().zip(own) {
                portion.reads.insert(name.clone(), stretches);
            }
        }
        portions
    }

    fn portion(&self, seat: usize, threads: usize, ranks: &[u32]) -> Portion {
        let loads = || ranks.iter().map(|&rank| &self.graph.ranks[rank as usize]);
        let mut reads = Reads::new();
        for (read, readers) in &self.readers {
            if ranks.iter().any(|rank| readers.contains(rank)) {
                read.iter()
                    .for_each(|(name, some)| reads.entry(name.clone()).or_default().extend(some));
            }
        }
        Portion {
            seat,
            // Threads beyond its ranks share their large operations.
            threads: if ranks.len() == self.classes.len() {
                threads
            } else {
                threads.min(ranks.len())
            },
            work: loads().map(|load| load.work).sum(),
            longest: loads().map(|load| load.work).fold(0.0, f64::max),
            bytes: loads().map(|load| load.bytes).sum(),
            pieces: ranks.iter().map(|&rank| (rank, Bytes::new())).collect(),
            classes: ranks.iter().map(|&r| (self.classes[r as usize], Bytes::new())).collect(),
            area: None,
            reads,
            is_profiled: self.is_profiled,
        }
    }
}

/// Gives portions for [`Planned::redealt`](super::Planned::redealt), or `None` if it finds no deal that fits.
pub fn deal(Dealing { dealer, machines }: Dealing) -> Result<Option<Vec<Portion>>> {
    let dealer: Dealer = opaque::decode(&dealer)?;
    // A machine that takes more than its share of the ranks must have room for their backlogs too.
    let mut graph = dealer.graph.clone();
    graph.ranks.iter_mut().zip(&dealer.spare_bytes).for_each(|(load, spare)| load.bytes += spare);
    Ok(graph.deal(&machines).ok().map(|dealt| dealer.portions(&dealt)))
}
