//! Fitting a planned job to its machines: the kernels for their processors, the ranks of each, and
//! the parts of the inputs that those read.

use crate::{Error, PlannedJob, Size, blocks_read};
use ebbtide_ir::Program;
use ebbtide_kernels::{Binary, Isa};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

impl PlannedJob {
    /// Compiles the kernels once for each of these instruction sets.
    pub fn build(
        &self,
        isas: impl IntoIterator<Item = Isa>,
        cache: &Path,
    ) -> Result<BTreeMap<Isa, Binary>, ebbtide_kernels::Error> {
        let build = |isa| Ok((isa, self.source.build(isa, cache)?));
        BTreeSet::from_iter(isas).into_par_iter().map(build).collect()
    }

    /// Each machine's ranks, in order, given its cores and bytes of memory. Those that overfill a
    /// machine go where there is most room.
    pub fn deal(&self, machines: &[(usize, u64)]) -> Result<Vec<Vec<u32>>, Error> {
        let (weights, mut room): (Vec<_>, Vec<_>) =
            machines.iter().map(|&(cores, bytes)| (cores as f64, bytes)).unzip();
        let (parts, mut dealt) = (self.graph.place(&weights), vec![Vec::new(); machines.len()]);
        let mut largest_first =
            Vec::from_iter(self.graph.ranks.iter().map(|load| load.bytes).enumerate());
        largest_first.sort_by_key(|&(_, bytes)| Reverse(bytes));
        for (rank, bytes) in largest_first {
            let roomiest = || (0..machines.len()).max_by_key(|&other| room[other]).unwrap_or(0);
            let machine = if room[parts[rank]] >= bytes { parts[rank] } else { roomiest() };
            room[machine] = room[machine].checked_sub(bytes).ok_or_else(|| {
                Error::TooLarge(format!("no machine has room for rank {rank}'s {}", Size(bytes)))
            })?;
            dealt[machine].push(rank as u32);
        }
        dealt.iter_mut().for_each(|ranks| ranks.sort());
        Ok(dealt)
    }
}

/// For each input of at most `most` elements, the blocks of `len` that these ranks may read.
pub fn blocks_to_deliver(
    program: &Program,
    ranks: &[u32],
    len: usize,
    most: usize,
) -> BTreeMap<Arc<str>, BTreeSet<u64>> {
    let inputs = program.inputs.par_iter().filter(|(_, ty)| ty.elements() <= most);
    let of_input = inputs.map(|(name, ty)| {
        let of_rank =
            |&rank: &u32| blocks_read(&program.ranks[rank as usize], name, &ty.shape, len);
        (name.clone(), ranks.par_iter().flat_map_iter(of_rank).collect())
    });
    of_input.collect()
}
