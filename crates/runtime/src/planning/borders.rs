//! Shortening the longest borders of a partition, since the busiest link sets every machine's pace.
//!
//! Halving leaves ragged parts wherever ranks differ in size. Here ranks are moved and swapped across
//! borders by annealing. The draws are fixed, so a placement still depends only on its arguments.

use super::Graph;

const TRIALS_A_RANK: usize = 4000;
const MOST_TRIALS: usize = 2 << 20;
/// How much worse the first trials may make things, where a part with the mean border costs 1.
const FIRST_TOLERANCE: f64 = 3.0;
/// A part costs this power of its border, so that the longest count for most.
const POWER: i32 = 8;

struct Parts<'a> {
    graph: &'a Graph,
    of_rank: Vec<usize>,
    sizes: Vec<usize>,
    /// The work that each may still take.
    room: Vec<f64>,
    /// The bytes between each and the others.
    borders: Vec<f64>,
}

impl Graph {
    /// As [`partition`](Self::partition), for machines. None gets more work, for its weight, than
    /// the busiest has there.
    pub fn place(&self, weights: &[f64]) -> Vec<usize> {
        let halved = self.partition(weights);
        let mut parts = Parts::new(self, halved.clone(), weights);
        let (longest, mean) =
            (parts.longest(), parts.borders.iter().sum::<f64>() / weights.len() as f64);
        if mean > 0.0 && weights.len() > 2 {
            parts.anneal(mean);
        }
        if parts.longest() < longest { parts.of_rank } else { halved }
    }
}

impl<'a> Parts<'a> {
    fn new(graph: &'a Graph, of_rank: Vec<usize>, weights: &[f64]) -> Self {
        let mut sizes = vec![0; weights.len()];
        let [mut work, mut borders] = [(); 2].map(|()| vec![0.0; weights.len()]);
        for (load, &part) in graph.ranks.iter().zip(&of_rank) {
            let cut = load.edges.iter().filter(|(peer, _)| of_rank[*peer as usize] != part);
            borders[part] += cut.map(|(_, bytes)| bytes).sum::<f64>();
            (sizes[part], work[part]) = (sizes[part] + 1, work[part] + load.work);
        }
        let shares = || work.iter().zip(weights);
        let busiest = shares().map(|(work, weight)| work / weight).fold(0.0, f64::max);
        // Rounding must not keep equal ranks from changing places.
        let room = shares().map(|(work, weight)| (1.0 + 1e-9) * busiest * weight - work).collect();
        Self { graph, of_rank, sizes, room, borders }
    }

    fn longest(&self) -> f64 {
        self.borders.iter().copied().fold(0.0, f64::max)
    }

    fn anneal(&mut self, mean_border: f64) {
        let (ranks, mut dice) = (&self.graph.ranks, fastrand::Rng::with_seed(0));
        let trials = MOST_TRIALS.min(TRIALS_A_RANK * ranks.len());
        for trial in 0..trials {
            let rank = dice.usize(..ranks.len());
            let mut peer_of =
                |rank: usize| dice.choice(&ranks[rank].edges).map_or(rank, |e| e.0 as usize);
            let peer = peer_of(rank);
            let (from, to) = (self.of_rank[rank], self.of_rank[peer]);
            if from == to {
                continue;
            }
            let partner = (ranks[rank].work > self.room[to]).then(|| {
                let nearby = peer_of(peer);
                peer_of(nearby)
            });
            let returned = partner.map_or(0.0, |partner| ranks[partner].work) - ranks[rank].work;
            let is_allowed =
                partner.map_or(self.sizes[from] > 1, |partner| self.of_rank[partner] == to);
            if !is_allowed || returned > self.room[from] || -returned > self.room[to] {
                continue;
            }
            let cost = |parts: &Self| {
                [from, to]
                    .iter()
                    .map(|&part| (parts.borders[part] / mean_border).powi(POWER))
                    .sum::<f64>()
            };
            let tolerance = FIRST_TOLERANCE * (1.0 - trial as f64 / trials as f64);
            let limit = cost(self) - tolerance * dice.f64().ln();
            self.trade(rank, partner, to);
            if cost(self) > limit {
                self.trade(rank, partner, from);
            }
        }
    }

    fn trade(&mut self, rank: usize, partner: Option<usize>, to: usize) {
        let from = self.of_rank[rank];
        self.shift(rank, to);
        partner.into_iter().for_each(|partner| self.shift(partner, from));
    }

    fn shift(&mut self, rank: usize, to: usize) {
        let (load, from) =
            (&self.graph.ranks[rank], std::mem::replace(&mut self.of_rank[rank], to));
        for &(peer, bytes) in &load.edges {
            let part = self.of_rank[peer as usize];
            self.borders[from] += if part == from { bytes } else { -bytes };
            self.borders[to] += if part == to { -bytes } else { bytes };
        }
        (self.sizes[from], self.sizes[to]) = (self.sizes[from] - 1, self.sizes[to] + 1);
        (self.room[from], self.room[to]) = (self.room[from] + load.work, self.room[to] - load.work);
    }
}

#[cfg(test)]
mod tests {
    use super::super::partition::tests::tiles;
    use super::*;

    #[test]
    fn ragged_borders_shrink_and_no_part_gets_busier_or_empty() {
        let (mut graph, weights) = (tiles(25, 21), [&[1.0; 29][..], &[0.5; 2]].concat());
        graph.ranks.iter_mut().step_by(5).for_each(|load| load.work = 0.5);
        let measure = |of_rank: Vec<usize>| {
            let own = |part| graph.ranks.iter().zip(&of_rank).filter(move |(_, of)| **of == part);
            let work = |part| own(part).map(|(load, _)| load.work).sum::<f64>() / weights[part];
            assert!((0..weights.len()).all(|part| work(part) > 0.0));
            let busiest = (0..weights.len()).map(work).fold(0.0, f64::max);
            (busiest, Parts::new(&graph, of_rank, &weights).longest())
        };
        let (halved, placed) = (measure(graph.partition(&weights)), measure(graph.place(&weights)));
        assert!(placed.0 <= halved.0 && placed.1 < 0.95 * halved.1, "{halved:?} {placed:?}");
        assert_eq!(graph.place(&weights), graph.place(&weights));
    }
}
