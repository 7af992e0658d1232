//! A local search for the set of values to store.
//!
//! A kernel of several steps is the same few hundred operations over and over. Nodes with the same
//! surroundings are therefore stored or not together, which keeps the search short, and gives the
//! steps the same stages.

use super::Storage;
use super::cost::cost;
use super::regions::Regions;
use super::stages::{Choice, Layout, levels};
use crate::graph::{Graph, Kind};
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::collections::BTreeSet;
use std::hash::BuildHasher;

/// The nodes that the search may lay out in all, which bounds its time for any kernel.
const EFFORT: usize = 6_000_000;
/// How many moves are tried side by side. It is fixed, so that the result is too.
const BATCH: usize = 16;
/// If a layout repeats this many nodes, and a quarter of all, the search starts again from another.
const MANY_REPEATS: usize = 8;
/// How far from a node its surroundings go.
const RADIUS: usize = 2;

/// Nodes to store if they are not, and to stop storing if they are.
type Move = Vec<usize>;

struct Search<'a> {
    graph: &'a Graph,
    regions: &'a Regions,
    storage: Storage,
    storable: Vec<bool>,
    neighbours: Vec<Vec<usize>>,
    choice: Choice,
    best: Layout,
    least: usize,
    tries: usize,
}

/// The cheapest layout that the search finds.
pub fn schedule(graph: &Graph, regions: &Regions, storage: Storage) -> Layout {
    let count = graph.nodes.len();
    let mut neighbours = vec![Vec::new(); count];
    let (mut storable, mut stored) = (vec![false; count], vec![false; count]);
    // A view of an input or a number is already as good as stored.
    let mut is_view = vec![true; count];
    for (id, node) in graph.nodes.iter().enumerate() {
        is_view[id] = match node.kind {
            Kind::Copy | Kind::Window { .. } => is_view[node.args[0]],
            _ => node.args.is_empty(),
        };
        storable[id] = !is_view[id] && regions.computed[id].is_some();
        for &arg in node.args.iter().filter(|&&arg| !is_view[arg]) {
            neighbours[arg].push(id);
            neighbours[id].push(arg);
            stored[arg] |= storable[arg] && node.offset() != [0, 0];
        }
        let is_sum = node.layers == 1 && node.args.iter().any(|&arg| graph.nodes[arg].layers > 1);
        stored[id] |= storable[id] && is_sum;
    }
    let choice = Choice { stored, ..Choice::none(count) };
    let best = Layout::new(graph, regions, storage, &choice, usize::MAX).expect("no limit was set");
    let (least, tries) = (cost(&best, storage), EFFORT / count);
    let mut search =
        Search { graph, regions, storage, storable, neighbours, choice, best, least, tries };
    search.descend(&classes(graph, &search.neighbours));
    let singles = Vec::from_iter((0..count).map(|id| vec![id]));
    search.descend(&singles);
    let repeated = (0..count).filter(|&id| search.storable[id] && search.best.copies[id] > 1);
    if repeated.count() >= MANY_REPEATS.max(count / 4)
        && let Some((least, choice, best)) = search.trial(&search.crossings())
    {
        let (settled, settled_cost) = (search.best, search.least);
        (search.least, search.choice, search.best) = (least, choice, best);
        search.descend(&singles);
        if settled_cost <= search.least {
            return settled;
        }
    }
    search.best
}

/// The nodes, in groups that have the same surroundings.
fn classes(graph: &Graph, neighbours: &[Vec<usize>]) -> Vec<Vec<usize>> {
    let own = graph.nodes.iter().map(|node| FxBuildHasher.hash_one((node.kind, node.layers)));
    let mut marks = Vec::from_iter(own);
    for _ in 0..RADIUS {
        let wider = |(id, near): (usize, &Vec<usize>)| {
            let near = near.iter().map(|&other| FxBuildHasher.hash_one((other < id, marks[other])));
            FxBuildHasher.hash_one((marks[id], near.fold(0, u64::wrapping_add)))
        };
        marks = neighbours.iter().enumerate().map(wider).collect();
    }
    let (mut classes, mut known) = (Vec::<Vec<usize>>::new(), FxHashMap::default());
    for (id, mark) in marks.into_iter().enumerate() {
        let class = *known.entry(mark).or_insert(classes.len());
        classes.resize_with(known.len(), Vec::new);
        classes[class].push(id);
    }
    classes
}

impl Search<'_> {
    /// Goes round the groups, last first, until none has a move that pays.
    fn descend(&mut self, groups: &[Vec<usize>]) {
        let (mut next, mut unchanged) = (groups.iter().rev().cycle(), 0);
        while unchanged < groups.len() && self.tries > 0 {
            let mut moves = Vec::new();
            for group in next.by_ref().take(groups.len() - unchanged) {
                moves.extend(self.moves(group));
                unchanged += 1;
                if moves.len() >= BATCH {
                    break;
                }
            }
            self.tries = self.tries.saturating_sub(moves.len());
            let costs: Vec<_> = moves.par_iter().map(|flips| Some(self.trial(flips)?.0)).collect();
            let gains =
                costs.into_iter().zip(moves).filter_map(|(cost, flips)| Some((cost?, flips)));
            for (_, flips) in BTreeSet::from_iter(gains.filter(|&(cost, _)| cost < self.least)) {
                // Each was priced alone, and may not pay beside a better one.
                if let Some(better) = self.trial(&flips).filter(|trial| trial.0 < self.least) {
                    ((self.least, self.choice, self.best), unchanged) = (better, 0);
                }
            }
        }
    }

    /// Stores values that are computed twice; or stops storing some, perhaps for their neighbours.
    fn moves(&self, group: &[usize]) -> Vec<Move> {
        let those = |test: &dyn Fn(usize) -> bool| {
            Vec::from_iter(group.iter().copied().filter(|&id| test(id)))
        };
        let held = those(&|id| self.choice.stored[id]);
        let repeated =
            those(&|id| self.storable[id] && !self.choice.stored[id] && self.best.copies[id] > 1);
        let most = held.iter().map(|&id| self.neighbours[id].len()).max().unwrap_or(0);
        let swaps = (0..most).filter_map(|nth| {
            let others = held.iter().filter_map(|&id| self.neighbours[id].get(nth).copied());
            let others = BTreeSet::from_iter(others.filter(|&other| self.storable[other]));
            (!others.is_empty()).then(|| Vec::from_iter(held.iter().copied().chain(others)))
        });
        let mut moves = Vec::from_iter(swaps);
        moves.extend([held, repeated].into_iter().filter(|flips| !flips.is_empty()));
        moves
    }

    /// Stores all that a later stage takes from an earlier one. If those values share their work,
    /// as a limiter's cotangents do, then storing only some of them saves little of it.
    fn crossings(&self) -> Move {
        let levels = levels(self.graph, &self.choice);
        let crosses = |id: usize| {
            self.neighbours[id].iter().any(|&user| user > id && levels[user] > levels[id])
        };
        let unstored = (0..levels.len()).filter(|&id| self.storable[id] && !self.choice.stored[id]);
        unstored.filter(|&id| crosses(id)).collect()
    }

    fn trial(&self, flips: &Move) -> Option<(usize, Choice, Layout)> {
        let mut choice = self.choice.clone();
        flips.iter().for_each(|&flip| choice.stored[flip] ^= true);
        let layout =
            Layout::new(self.graph, self.regions, self.storage, &choice, 8 * self.storable.len())?;
        Some((cost(&layout, self.storage), choice, layout))
    }
}
