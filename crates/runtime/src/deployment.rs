//! Fitting a planned job to its machines: the kernels for their processors, the ranks of each, and
//! the parts of the inputs that those read.

use crate::{Error, Graph, PlannedJob, Size, blocks_read};
use ebbtide_ir::Program;
use ebbtide_kernels::{Binary, Isa};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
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
}

/// What a job's ranks may use of one machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineShare {
    pub cores: usize,
    pub bytes: u64,
    /// Of one core, in any unit that all the machines share.
    pub speed: f64,
}

impl MachineShare {
    fn power(&self) -> f64 {
        self.cores as f64 * self.speed
    }
}

impl Graph {
    /// Each machine's ranks, in order, so that all end at about the same time. Those that overfill
    /// a machine go where there is most room.
    pub fn deal(&self, machines: &[MachineShare]) -> Result<Vec<Vec<u32>>, Error> {
        let mut room = Vec::from_iter(machines.iter().map(|machine| machine.bytes));
        let parts = self.place(&self.weights(machines));
        let mut dealt = vec![Vec::new(); machines.len()];
        let mut largest_first =
            Vec::from_iter(self.ranks.iter().map(|load| load.bytes).enumerate());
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

    /// Whole numbers of ranks suit ranks that are alike, since a slow machine can ill afford one
    /// too many. Others do better with the machines' own proportions.
    fn weights(&self, machines: &[MachineShare]) -> Vec<f64> {
        let powers = Vec::from_iter(machines.iter().map(MachineShare::power));
        if machines.iter().all(|machine| machine.speed == machines[0].speed) {
            return powers;
        }
        let badness = |weights: &[f64]| {
            let mut held = vec![(0.0, 0); machines.len()];
            for (load, part) in self.ranks.iter().zip(self.partition(weights)) {
                held[part] = (held[part].0 + load.work, held[part].1 + load.bytes);
            }
            let each = || held.iter().zip(machines);
            let times = each().map(|((work, _), machine)| work / machine.power());
            (each().any(|((_, bytes), machine)| *bytes > machine.bytes), times.fold(0.0, f64::max))
        };
        let quotas = self.quotas(machines);
        if badness(&powers) < badness(&quotas) { powers } else { quotas }
    }

    /// How many ranks of the mean size each machine gets, if each goes where it ends soonest.
    fn quotas(&self, machines: &[MachineShare]) -> Vec<f64> {
        let bytes = self.ranks.iter().map(|load| load.bytes as f64).sum::<f64>();
        let (mean_bytes, mut quotas) = (bytes / self.ranks.len() as f64, vec![1.0; machines.len()]);
        for _ in machines.len()..self.ranks.len() {
            let with_one_more = |machine: usize| {
                let (count, share) = (quotas[machine] + 1.0, &machines[machine]);
                (count * mean_bytes > share.bytes as f64, count / share.power())
            };
            let sooner = |a, b| if with_one_more(b) < with_one_more(a) { b } else { a };
            let soonest = (0..machines.len()).fold(0, sooner);
            quotas[soonest] += 1.0;
        }
        quotas
    }
}

/// For each input of at most `most` elements, the blocks of `len` that a rank may read.
pub fn blocks_to_deliver(
    program: &Program,
    rank: usize,
    len: usize,
    most: usize,
) -> BTreeMap<Arc<str>, BTreeSet<u64>> {
    let inputs = program.inputs.par_iter().filter(|(_, ty)| ty.elements() <= most);
    let read = |name, shape| blocks_read(&program.ranks[rank], name, shape, len);
    inputs.map(|(name, ty)| (name.clone(), read(name, &ty.shape))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::planning::partition::tests::tiles;

    fn sizes(graph: &Graph, machines: &[(f64, u64)]) -> Vec<usize> {
        let share = |&(speed, bytes)| MachineShare { cores: 2, bytes, speed };
        graph
            .deal(&Vec::from_iter(machines.iter().map(share)))
            .unwrap()
            .iter()
            .map(Vec::len)
            .collect()
    }

    #[test]
    fn ranks_follow_speed_as_far_as_memory_allows() {
        let mut graph = tiles(6, 10);
        graph.ranks.iter_mut().for_each(|load| load.bytes = 1);
        assert_eq!(sizes(&graph, &[(1.0, 60), (0.5, 60), (1.5, 60)]), [20, 10, 30]);
        assert_eq!(sizes(&graph, &[(1.0, 60), (0.5, 60), (1.5, 24)]), [24, 12, 24]);
        assert_eq!(sizes(&graph, &[(1.0, 60), (1e-3, 60)]), [59, 1]);
    }

    #[test]
    fn no_deal_of_like_ranks_would_end_sooner() {
        let (graph, mut dice) = (tiles(8, 8), fastrand::Rng::with_seed(1));
        for count in [2, 5, 13, 31, 60] {
            let machines = Vec::from_iter((0..count).map(|_| (0.5 + dice.f64(), 0)));
            let sizes = sizes(&graph, &machines);
            let each = || sizes.iter().zip(&machines).map(|(&n, (speed, _))| (n as f64, speed));
            let last = each().filter(|(n, _)| *n > 1.0).map(|(n, s)| n / s).fold(0.0, f64::max);
            assert!(each().all(|(n, speed)| n > 0.0 && (n + 1.0) / speed >= last), "{sizes:?}");
        }
    }
}
