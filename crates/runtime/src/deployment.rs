//! Fitting a planned job to its machines: the ranks of each, and the parts of the inputs that
//! those read.

use crate::{Error, Graph, MachineShare, Size, Stretch, stretches_read};
use ebbtide_ir::{ClassedProgram, Op, RankProgram};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A machine with less than this part of the median speed delays every message to it, however few
/// its ranks. Such machines are done without, up to `DISPENSABLE` of all the power.
const LAGGING: f64 = 0.65;
const DISPENSABLE: f64 = 0.1;

impl Graph {
    /// Each machine's ranks, in order, so that all end at about the same time. A machine gets none
    /// if even one would hold the others up. Those that overfill one go where there is most room.
    pub fn deal(&self, machines: &[MachineShare]) -> Result<Vec<Vec<u32>>, Error> {
        let mut room = Vec::from_iter(machines.iter().map(|machine| machine.bytes));
        let parts = among_weighted(&self.weights(&without_laggards(machines)), |weights| {
            self.place(weights)
        });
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
            let mut held = vec![(0.0, 0.0, 0); machines.len()];
            for (load, part) in
                self.ranks.iter().zip(among_weighted(weights, |weights| self.partition(weights)))
            {
                let (work, longest, bytes) = held[part];
                held[part] = (work + load.work, load.work.max(longest), bytes + load.bytes);
            }
            let each = || held.iter().zip(machines);
            let times = each().map(|(&(work, longest, _), machine)| machine.time(work, longest));
            (each().any(|((.., bytes), machine)| *bytes > machine.bytes), times.fold(0.0, f64::max))
        };
        let quotas = self.quotas(machines);
        if badness(&powers) < badness(&quotas) { powers } else { quotas }
    }

    /// How many ranks of the mean size each machine gets, if each goes where it ends soonest.
    fn quotas(&self, machines: &[MachineShare]) -> Vec<f64> {
        let bytes = self.ranks.iter().map(|load| load.bytes as f64).sum::<f64>();
        let (mean_bytes, mut quotas) = (bytes / self.ranks.len() as f64, vec![0.0; machines.len()]);
        for _ in &self.ranks {
            let with_one_more = |machine: usize| {
                let (count, share) = (quotas[machine] + 1.0, &machines[machine]);
                (
                    count * mean_bytes > share.bytes as f64,
                    share.time(count, 1.0),
                    count / share.power(),
                )
            };
            let sooner = |a, b| if with_one_more(b) < with_one_more(a) { b } else { a };
            let soonest = (0..machines.len()).fold(0, sooner);
            quotas[soonest] += 1.0;
        }
        quotas
    }
}

/// They are left with so little speed that only a lack of memory elsewhere gives them ranks.
fn without_laggards(machines: &[MachineShare]) -> Vec<MachineShare> {
    let mut machines = machines.to_vec();
    let mut spare = DISPENSABLE * machines.iter().map(MachineShare::power).sum::<f64>();
    let mut slowest_first = Vec::from_iter(&mut machines);
    slowest_first.sort_by(|a, b| a.speed.total_cmp(&b.speed));
    let least = LAGGING * slowest_first[slowest_first.len() / 2].speed;
    for machine in slowest_first.into_iter().filter(|machine| machine.speed < least) {
        spare -= machine.power();
        if spare >= 0.0 {
            machine.speed *= 1e-6;
        }
    }
    machines
}

/// Each rank's part, where those with no weight get no ranks.
fn among_weighted(weights: &[f64], split: impl Fn(&[f64]) -> Vec<usize>) -> Vec<usize> {
    let (parts, weights): (Vec<usize>, Vec<f64>) =
        (0..).zip(weights).filter(|(_, weight)| **weight > 0.0).unzip();
    split(&weights).into_iter().map(|part| parts[part]).collect()
}

/// By rank, and for each input of at most `most` elements, the blocks of `len` that it may read.
pub fn stretches_to_deliver(
    program: &ClassedProgram,
    most: usize,
) -> Vec<BTreeMap<Arc<str>, BTreeSet<Stretch>>> {
    let program = &*ebbtide_compiler::as_compiled(program);
    let only_reads = |class: &RankProgram| {
        let mut reads = RankProgram::default();
        class.main.visit(&mut |inst| {
            reads.main.insts.extend(matches!(inst.op, Op::Read { .. }).then(|| inst.clone()));
        });
        reads
    };
    let classes: Vec<_> = program.classes.par_iter().map(only_reads).collect();
    let of_job = |rank: usize| {
        let member = &program.ranks[rank];
        let mut reads = classes[member.class as usize].main.clone();
        member.bind(&mut reads);
        reads.insts
    };
    let teams = program.teams();
    let of_rank = |rank: usize| {
        let mut reads = RankProgram::default();
        reads.main.insts.extend(of_job(rank));
        for &(run, _) in teams.iter().filter(|&&(_, members)| rank < members) {
            reads.main.insts.extend(only_reads(&program.rank_of(run, rank)).main.insts);
        }
        let inputs = program.given_inputs().filter(|(_, ty)| ty.elements() <= most);
        inputs.map(|(name, ty)| (name.clone(), stretches_read(&reads, name, &ty.shape))).collect()
    };
    (0..program.ranks.len()).into_par_iter().map(of_rank).collect()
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
        assert_eq!(sizes(&graph, &[(1.0, 60), (1e-3, 60)]), [60, 0]);
        let with_laggard = [&[(0.5, 60)][..], &[(1.0, 60); 5]].concat();
        assert_eq!(sizes(&graph, &with_laggard), [0, 12, 12, 12, 12, 12]);
        assert_eq!(sizes(&graph, &[(1.0, 50), (1e-3, 60)]), [50, 10]);
    }

    #[test]
    fn no_deal_of_like_ranks_would_end_sooner() {
        let (graph, mut dice) = (tiles(8, 8), fastrand::Rng::with_seed(1));
        for count in [2, 5, 13, 31, 60] {
            let machines = Vec::from_iter((0..count).map(|_| (1.0 + 0.5 * dice.f64(), 0)));
            let sizes = sizes(&graph, &machines);
            let time = |count: usize, speed| {
                MachineShare { cores: 2, bytes: 0, speed }.time(count as f64, 1.0)
            };
            let each = || sizes.iter().zip(&machines).map(|(&count, &(speed, _))| (count, speed));
            let times =
                each().filter(|&(count, _)| count > 0).map(|(count, speed)| time(count, speed));
            let last = times.fold(0.0, f64::max);
            assert!(each().all(|(count, speed)| time(count + 1, speed) >= last), "{sizes:?}");
        }
    }
}
