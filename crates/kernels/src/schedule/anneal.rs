//! Anneals a row kernel's layout: which values to store, and which to put off to a later stage.
//!
//! A block's time goes in a few kernels of one step each, so they are worth a wider search than
//! `search` makes. Its random numbers are seeded, and no thread's timing changes the result.

use super::Storage;
use super::cycles::cycles;
use super::prices::Prices;
use super::regions::Regions;
use super::skew::Skew;
use super::stages::{Choice, Layout};
use crate::graph::{Graph, Kind};
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// The moves of a thorough search, for each node that does work.
const MOVES: usize = 9;
/// The nodes that one chain of moves may lay out in all, which bounds its time for any kernel.
const EFFORT: usize = 6_000_000;
/// How many chains run side by side. It is fixed, so that the result is too.
const CHAINS: u64 = 3;
/// At first, a move that loses about this many cycles in each layer is accepted.
const HEAT: f64 = 1.5;

struct Annealing<'a> {
    graph: &'a Graph,
    regions: &'a Regions,
    /// The nodes that do work, which alone are worth storing.
    workers: Vec<usize>,
    /// For each node, the worker that it is or that it is a view of.
    behind: Vec<Option<usize>>,
    /// For each worker, the ones that it reads or that read it, through any views.
    neighbours: Vec<Vec<usize>>,
}

/// A hurried search suits a form that seldom runs.
pub fn anneal(graph: &Graph, regions: &Regions, is_hurried: bool) -> Layout {
    let (count, this) = (graph.nodes.len(), Annealing::new(graph, regions));
    let start = this.start();
    let (chains, moves) = if is_hurried { (1, MOVES / 4) } else { (CHAINS, MOVES) };
    let moves = (moves * this.workers.len()).min(EFFORT / count);
    let found: Vec<_> =
        (0..chains).into_par_iter().map(|chain| this.run(&start, chain, moves)).collect();
    let (least, best) =
        found.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are chains");
    let layout = this.layout(&best);
    assert_eq!(cycles(&layout), least, "the search has priced another layout");
    layout
}

pub struct Random(pub u64);

impl Random {
    pub fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn pick(&mut self, from: &[usize]) -> Option<usize> {
        from.get((self.unit() * from.len() as f64) as usize).copied()
    }
}

impl<'a> Annealing<'a> {
    fn new(graph: &'a Graph, regions: &'a Regions) -> Self {
        let (mut workers, mut behind) = (Vec::new(), Vec::<Option<usize>>::new());
        let mut neighbours = vec![Vec::new(); graph.nodes.len()];
        for (id, node) in graph.nodes.iter().enumerate() {
            let is_view = matches!(node.kind, Kind::Copy | Kind::Window { down: 0, .. })
                && node.layers >= graph.nodes[node.args[0]].layers
                && !graph.outputs.contains(&id);
            if is_view || node.args.is_empty() || regions.computed[id].is_none() {
                behind.push(is_view.then(|| behind[node.args[0]]).flatten());
                continue;
            }
            behind.push(Some(id));
            workers.push(id);
            for arg in node.args.iter().filter_map(|&arg| behind[arg]) {
                neighbours[arg].push(id);
                neighbours[id].push(arg);
            }
        }
        Self { graph, regions, workers, behind, neighbours }
    }

    /// The cheaper of two choices. Both store the outputs, the sums, and the cotangents that wait for
    /// a later row. One also stores all that is read at an offset, and the other only what is flat
    /// or takes a pass to make.
    fn start(&self) -> (f64, Choice) {
        let (graph @ Graph { nodes, outputs, .. }, behind) = (self.graph, &self.behind);
        let mut lean = Choice { skew: Skew::of(graph), ..Choice::none(nodes.len()) };
        let (is_cotangent, mut is_shifted) = (graph.scaled(), vec![false; nodes.len()]);
        for (id, node) in nodes.iter().enumerate() {
            let is_sum = node.layers == 1 && node.args.iter().any(|&arg| nodes[arg].layers > 1);
            lean.stored[id] = behind[id] == Some(id) && (is_sum || outputs.contains(&id));
            for (arg, source) in node.args.iter().filter_map(|&arg| Some((arg, behind[arg]?))) {
                is_shifted[source] |= node.offset() != [0, 0];
                lean.stored[source] |= is_cotangent[arg] && lean.waits(graph, id, arg);
            }
        }
        let (mut full, mut brings_pass) = (lean.clone(), vec![false; nodes.len()]);
        for (id, node) in nodes.iter().enumerate() {
            let needs_pass = node.is_column_wide() || node.args.iter().any(|&arg| brings_pass[arg]);
            full.stored[id] |= is_shifted[id];
            lean.stored[id] |= is_shifted[id] && (needs_pass || node.layers == 1);
            brings_pass[id] = needs_pass && !lean.stored[id];
        }
        let full = (cycles(&self.layout(&full)), full);
        let cheaper = self.prices().cycles(&lean).filter(|&cycles| cycles < full.0);
        cheaper.map_or(full, |cycles| (cycles, lean))
    }

    fn prices(&self) -> Prices<'a> {
        Prices::new(self.graph, self.regions, 8 * self.graph.nodes.len())
    }

    fn layout(&self, choice: &Choice) -> Layout {
        Layout::new(self.graph, self.regions, Storage::Rows, choice, usize::MAX)
            .expect("no limit was set")
    }

    fn run(&self, start: &(f64, Choice), seed: u64, moves: usize) -> (f64, Choice) {
        let (mut random, mut choice) = (Random(FxBuildHasher.hash_one(seed)), start.1.clone());
        let (mut best, mut now, mut prices) = (start.clone(), start.0, self.prices());
        for done in 0..moves {
            let Some((trial, id)) = self.changed(&choice, &mut random) else { continue };
            let Some(cycles) = prices.cycles(&trial) else {
                continue;
            };
            // Values that are stored to no effect would take up most of the later moves.
            if cycles == now && trial.stored[id] && !choice.stored[id] {
                continue;
            }
            let cooling = (1.0 - 1.2 * done as f64 / moves as f64).max(0.0).powi(2);
            let scale = (self.graph.nodes[id].layers as f64).max(3.0);
            if cycles <= now - HEAT * scale * cooling * (1.0 - random.unit()).ln() {
                (now, choice) = (cycles, trial);
                if cycles < best.0 {
                    best = (cycles, choice.clone());
                }
            }
        }
        best
    }

    /// A choice that differs a little, and the node where it does. It stores one more value, puts
    /// one off or back, or stops storing one, perhaps for another a step or two away.
    fn changed(&self, choice: &Choice, random: &mut Random) -> Option<(Choice, usize)> {
        let (draw, mut trial) = (random.unit(), choice.clone());
        let suits = |&id: &usize| match draw {
            ..0.25 => !choice.stored[id],
            ..0.4 => choice.stored[id],
            _ => choice.stored[id] && !self.graph.outputs.contains(&id),
        };
        let id = random.pick(&Vec::from_iter(self.workers.iter().copied().filter(suits)))?;
        match draw {
            ..0.25 => trial.stored[id] = true,
            ..0.4 => trial.is_late[id] ^= true,
            _ => {
                (trial.stored[id], trial.is_late[id]) = (false, false);
                let mut other = id;
                for _ in 0..usize::from(draw > 0.55) + usize::from(draw > 0.8) {
                    other = random.pick(&self.neighbours[other])?;
                }
                trial.stored[other] |= other != id;
            }
        }
        Some((trial, id))
    }
}
