//! Dealing a prepared job's ranks out to workers, as often as its machines' speeds call for.

use super::{Chunks, Dealing, Portion, Prepared};
use bytes::Bytes;
use ebbtide_ir::Program;
use ebbtide_protocol::{Capacity, Layout, Result, limits, wire};
use ebbtide_runtime::{Graph, PlannedJob, blocks_to_deliver};
use ebbtide_store::CHUNK_BYTES;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

/// All that a deal needs to know of a job.
#[derive(Serialize, Deserialize)]
pub(super) struct Dealer {
    graph: Graph,
    spare_bytes: Vec<u64>,
    /// The ranks that read each set of chunks. Neighbours often read the same.
    readers: BTreeMap<Chunks, BTreeSet<u32>>,
    /// By seat.
    threads: Vec<usize>,
    ranks_per_process: Option<usize>,
    is_profiled: bool,
}

impl Dealer {
    pub fn new(program: &Program, job: &PlannedJob, layout: &Layout, seats: &[Capacity]) -> Self {
        // No larger input can have been uploaded, so its job is about to be refused.
        let most = limits::BLOB_BYTES as usize / size_of::<f64>();
        let readers = Mutex::new(BTreeMap::<_, BTreeSet<_>>::new());
        (0..program.ranks.len()).into_par_iter().for_each(|rank| {
            let chunks = blocks_to_deliver(program, rank, CHUNK_BYTES / size_of::<f64>(), most);
            readers.lock().unwrap().entry(chunks).or_default().insert(rank as u32);
        });
        Self {
            graph: job.graph.clone(),
            spare_bytes: job.spare_bytes.clone(),
            readers: readers.into_inner().unwrap(),
            threads: seats.iter().map(|seat| layout.threads.unwrap_or(seat.cores)).collect(),
            ranks_per_process: layout.ranks_per_process,
            is_profiled: layout.profile,
        }
    }

    /// Given each seat's ranks. The pieces are left empty.
    pub fn portions(&self, dealt: &[Vec<u32>]) -> Vec<Portion> {
        let mut portions = Vec::new();
        for (seat, ranks) in dealt.iter().enumerate() {
            let groups = ranks.chunks(self.ranks_per_process.unwrap_or(usize::MAX));
            let threads = self.threads[seat].div_ceil(groups.len().max(1));
            portions.extend(groups.map(|ranks| self.portion(seat, threads, ranks)));
        }
        portions
    }

    fn portion(&self, seat: usize, threads: usize, ranks: &[u32]) -> Portion {
        let loads = || ranks.iter().map(|&rank| &self.graph.ranks[rank as usize]);
        let mut chunks = Chunks::new();
        for (read, readers) in &self.readers {
            if ranks.iter().any(|rank| readers.contains(rank)) {
                read.iter()
                    .for_each(|(name, some)| chunks.entry(name.clone()).or_default().extend(some));
            }
        }
        Portion {
            seat,
            threads: threads.min(ranks.len()),
            work: loads().map(|load| load.work).sum(),
            longest: loads().map(|load| load.work).fold(0.0, f64::max),
            bytes: loads().map(|load| load.bytes).sum(),
            pieces: ranks.iter().map(|&rank| (rank, Bytes::new())).collect(),
            chunks,
            is_profiled: self.is_profiled,
        }
    }
}

/// Gives portions for [`Prepared::redealt`], or `None` if it finds no deal that fits.
pub fn deal(Dealing { dealer, machines }: Dealing) -> Result<Option<Vec<Portion>>> {
    let dealer: Dealer = wire::decode(&dealer)?;
    // A machine that takes more than its share of the ranks must have room for their backlogs too.
    let mut graph = dealer.graph.clone();
    graph.ranks.iter_mut().zip(&dealer.spare_bytes).for_each(|(load, spare)| load.bytes += spare);
    Ok(graph.deal(&machines).ok().map(|dealt| dealer.portions(&dealt)))
}

pub(super) fn give_pieces(portions: &mut [Portion], piece_of: impl Fn(u32) -> Bytes) {
    let pieces = portions.iter_mut().flat_map(|portion| &mut portion.pieces);
    pieces.for_each(|(&rank, piece)| *piece = piece_of(rank));
}

impl Prepared {
    /// The same plan and kernels, with the ranks in other places.
    pub fn redealt(&self, mut workers: Vec<Portion>) -> Self {
        let pieces = BTreeMap::from_iter(self.workers.iter().flat_map(|portion| &portion.pieces));
        give_pieces(&mut workers, |rank| pieces[&rank].clone());
        workers.iter_mut().for_each(|portion| portion.is_profiled = self.profile.is_some());
        Self { workers, ..self.clone() }
    }
}
