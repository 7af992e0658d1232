//! Dealing ranks out to machines or threads, by cutting the graph in two again and again.
//!
//! The graph has no coordinates, but a rank's distance from one corner less its distance from
//! another serves as one. Each cut tries several of those, and the ranks' own order.

use super::Graph;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const CORNERS: usize = 4;
/// Edges that are lighter than the heaviest by more than this factor all count as equally long.
const LONGEST_EDGE: f64 = 1e6;

impl Graph {
    /// Gives each rank's part. Parts get work in proportion to `weights`, with few bytes between
    /// them, and each gets a rank if there are enough.
    pub fn partition(&self, weights: &[f64]) -> Vec<usize> {
        let mut parts = vec![0; self.ranks.len()];
        let mut pending =
            vec![((0..self.ranks.len()).collect::<Vec<_>>(), 0..weights.len().min(parts.len()))];
        while let Some((ranks, range)) = pending.pop() {
            if range.len() <= 1 {
                ranks.into_iter().for_each(|rank| parts[rank] = range.start);
                continue;
            }
            let middle = range.start.midpoint(range.end);
            let (left, right) = (range.start..middle, middle..range.end);
            let share =
                weights[left.clone()].iter().sum::<f64>() / weights[range].iter().sum::<f64>();
            let sides = Subgraph::new(self, &ranks).bisect(share, [left.len(), right.len()]);
            let [first, second] = sides.map(|side| side.into_iter().map(|i| ranks[i]).collect());
            pending.extend([(first, left), (second, right)]);
        }
        parts
    }
}

struct Subgraph {
    work: Vec<f64>,
    edges: Vec<Vec<(usize, f64)>>,
}

impl Subgraph {
    fn new(graph: &Graph, ranks: &[usize]) -> Self {
        let index: FxHashMap<usize, usize> = ranks.iter().copied().zip(0..).collect();
        let inner = |&(peer, bytes): &(u32, f64)| Some((*index.get(&(peer as usize))?, bytes));
        let loads = || ranks.iter().map(|&rank| &graph.ranks[rank]);
        Self {
            work: loads().map(|load| load.work).collect(),
            edges: loads().map(|load| load.edges.iter().filter_map(inner).collect()).collect(),
        }
    }

    /// Two sides in order, the first with this `share` of the work, and neither below its `least`.
    fn bisect(&self, share: f64, least: [usize; 2]) -> [Vec<usize>; 2] {
        let all: Vec<usize> = (0..self.work.len()).collect();
        let degrees: Vec<f64> =
            self.edges.iter().map(|edges| edges.iter().map(|edge| edge.1).sum()).collect();
        let mut corners = all.clone();
        corners.sort_by(|&a, &b| degrees[a].total_cmp(&degrees[b]));
        let mut distances: Vec<_> =
            corners.iter().take(CORNERS).map(|&c| self.distances(c)).collect();
        let farthest = all.iter().copied().max_by_key(|&i| distances[0][i]);
        distances.extend(farthest.map(|farthest| self.distances(farthest)));

        let pairs = (1..distances.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        let orders = pairs.map(|(a, b)| {
            let mut order = all.clone();
            order.sort_by_key(|&i| (distances[a][i] - distances[b][i], distances[a][i]));
            order
        });
        let cuts = [all.clone()].into_iter().chain(orders).map(|mut order| {
            let mut second =
                order.split_off(self.prefix(&order, share).clamp(least[0], all.len() - least[1]));
            order.sort_unstable();
            second.sort_unstable();
            let edges = order.iter().flat_map(|&i| &self.edges[i]);
            let cut: f64 = edges
                .filter(|(peer, _)| second.binary_search(peer).is_ok())
                .map(|edge| edge.1)
                .sum();
            (cut, [order, second])
        });
        cuts.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is the ranks' own order").1
    }

    /// How many of `order` come nearest to this share of the work.
    fn prefix(&self, order: &[usize], share: f64) -> usize {
        let mut left = share * self.work.iter().sum::<f64>();
        let fits = |&&i: &&usize| {
            left -= self.work[i];
            left + self.work[i] / 2.0 >= 0.0
        };
        order.iter().take_while(fits).count()
    }

    /// Heavy edges are short. Lengths are rounded, so that tiles of nearly one size make a grid.
    fn distances(&self, from: usize) -> Vec<i64> {
        let heaviest = self.edges.iter().flatten().map(|edge| edge.1).fold(0.0, f64::max);
        let mut distances = vec![i64::MAX / 2; self.work.len()];
        let mut frontier = BinaryHeap::from([(Reverse(0), from)]);
        while let Some((Reverse(distance), node)) = frontier.pop() {
            if distance < distances[node] {
                distances[node] = distance;
                let length = |bytes: f64| (heaviest / bytes).min(LONGEST_EDGE).round() as i64;
                let onward =
                    self.edges[node].iter().filter(|(peer, _)| distances[*peer] > distance);
                frontier
                    .extend(onward.map(|&(peer, bytes)| (Reverse(distance + length(bytes)), peer)));
            }
        }
        distances
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use crate::{Graph, Load};

    /// Tiles with eight neighbours, under a numbering that tells nothing.
    pub fn tiles(ny: i32, nx: i32) -> Graph {
        let number = |y: i32, x: i32| ((y * nx + x) * 37 % (ny * nx)) as u32;
        let mut ranks = vec![Load::default(); (ny * nx) as usize];
        for (y, x) in (0..ny).flat_map(|y| (0..nx).map(move |x| (y, x))) {
            let around = (0..9).map(|i| (y + i / 3 - 1, x + i % 3 - 1));
            let inside = around
                .filter(|&(v, u)| (v, u) != (y, x) && (0..ny).contains(&v) && (0..nx).contains(&u));
            let edges =
                inside.map(|(v, u)| (number(v, u), if v == y || u == x { 1000.0 } else { 1.0 }));
            ranks[number(y, x) as usize] = Load { work: 1.0, bytes: 0, edges: edges.collect() };
        }
        Graph { ranks }
    }

    fn sizes(parts: &[usize], count: usize) -> Vec<usize> {
        (0..count).map(|part| parts.iter().filter(|&&p| p == part).count()).collect()
    }

    #[test]
    fn a_grid_falls_into_square_blocks() {
        let graph = tiles(32, 16);
        let parts = graph.partition(&[1.0; 32]);
        assert_eq!(sizes(&parts, 32), [16; 32]);
        let edges = graph
            .ranks
            .iter()
            .zip(&parts)
            .flat_map(|(load, part)| load.edges.iter().map(move |e| (part, e)));
        let cut =
            edges.filter(|&(&part, &(peer, bytes))| bytes > 1.0 && parts[peer as usize] != part);
        assert_eq!(cut.count() / 2, 7 * 16 + 3 * 32);
    }

    #[test]
    fn parts_follow_their_weights_and_the_work_and_none_is_empty() {
        let mut graph = tiles(6, 10);
        assert_eq!(sizes(&graph.partition(&[1.0, 2.0, 3.0]), 3), [10, 20, 30]);
        graph.ranks[7].work = 1000.0;
        assert!(!sizes(&graph.partition(&[1.0; 9]), 9).contains(&0));
        assert_eq!(sizes(&graph.partition(&[1.0; 60]), 60), [1; 60]);
        graph.ranks = (0..8)
            .map(|i| Load { work: if i < 2 { 3.0 } else { 1.0 }, ..Load::default() })
            .collect();
        assert_eq!(graph.partition(&[1.0; 2]), [0, 0, 1, 1, 1, 1, 1, 1]);
    }
}
