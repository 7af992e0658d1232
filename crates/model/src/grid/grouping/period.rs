//! Chooses how many steps share an exchange, from the program and the tiles alone.

use super::reach::Reach;
use super::stencil::{Arg, Kind, Loop, Node};
use crate::{Grid, GridOptions};
use ebbtide_ir::Threshold;
use std::collections::BTreeMap;

/// The most steps that share an exchange unasked. Each one more saves less than the last did, and
/// costs as much in repeated work.
const LONGEST_PERIOD: u8 = 4;
/// Kernels take a shift of more cells than this for a copy.
const WIDEST_HALO: usize = 8;
/// With no messages to save, a group gains only while its rows stay in the cache. Those of a wider
/// stencil than this do not.
const WIDEST_ALONE: usize = 3;
/// A longer group is slow to compile, and its adjoint's values no longer stay in the cache.
const MOST_OPERATIONS: usize = 1200;
/// How much larger the frames may be than tiles with the halo of one step. Snapshots grow with them.
const MOST_GROWTH: f64 = 1.65;
/// With fewer columns than this for each rank, a wider halo would take much of a tight budget.
const LARGE_TILE: Threshold = Threshold(1024);
/// More ranks than this are taken to span machines. The placement itself must change no bit.
const RANKS_A_MACHINE: usize = 64;

// What a gradient's sweeps cost together, in operations on one element.
/// An element that a turn hands on, and so writes, reads and stores.
const HANDED_ON: f64 = 14.0;
/// A rank's round of messages, on one machine and between several.
const LOCAL_ROUND: f64 = 3e4;
const NETWORK_ROUND: f64 = 1e7;
/// A lone rank's state of fewer elements than this stays in the cache.
const CACHED_ELEMENTS: f64 = 131_072.0;
/// Each further step in a group must save this much, since it takes memory and compiling.
const LEAST_GAIN: f64 = 1.04;

/// How to group the steps of one loop, on all ranks.
pub(super) struct Plan {
    /// The loops that stand in for the model's. The steps that are left over go first.
    pub loops: Vec<Turns>,
    /// The halo of the frame that holds all fields.
    pub halo: usize,
    /// For each slot of the state, the cells that a turn reads.
    pub state: BTreeMap<usize, Reach>,
    /// By node, the cells that the rest of the step reads on any rank.
    pub read: Vec<Option<Reach>>,
    /// The slots whose halos some rank reads as they come.
    halos_read: BTreeMap<usize, Reach>,
}

pub(super) struct Turns {
    pub count: u64,
    /// For each step of a turn and each node, the cells that must be right.
    pub steps: Vec<Vec<Option<Reach>>>,
}

impl Plan {
    /// Takes the cheapest period that keeps within the limits above. A grid may name its own.
    pub fn choose(ranks: &[&Loop], grid: &Grid) -> Option<Self> {
        let first = ranks[0];
        let is_alike = |rank: &&Loop| {
            (rank.steps, &rank.nodes, &rank.slots) == (first.steps, &first.nodes, &first.slots)
        };
        let exchanges = first.nodes.iter().filter(|node| node.kind == Kind::Exchange).count();
        if exchanges == 0 || first.steps == 0 || !ranks.iter().all(is_alike) {
            return None;
        }
        let with = |period: u8| Self::new(ranks, grid, first.steps.min(period.into()) as u8);
        if let Some(period) = grid.exchange_every {
            return (period > 1).then(|| with(period))?;
        }
        // A collective parts the kernels, and all ranks wait for it in any case.
        if ranks.iter().any(|rank| rank.waits) || !may_group(grid.shape, ranks.len()) {
            return None;
        }
        let operations = first.nodes.iter().filter(|node| is_work(node)).count();
        let frames =
            |halo: usize| grid.tiles().iter().map(|tile| frame(tile.shape(), halo)).sum::<f64>();
        let widest = if grid.is_alone() { WIDEST_ALONE } else { WIDEST_HALO };
        let fits = |plan: &Self| {
            plan.halo <= widest && frames(plan.halo) <= MOST_GROWTH * frames(grid.width)
        };
        let periods = (2..=first.steps.min(LONGEST_PERIOD.into()) as u8)
            .filter(|&period| usize::from(period) * operations <= MOST_OPERATIONS);
        let grouped = periods.filter_map(with).filter(fits);
        let cheapest = grouped.map(|plan| (plan.cost(first, grid), plan));
        let (cost, plan) = cheapest.min_by(|a, b| a.0.total_cmp(&b.0))?;
        with(1).is_none_or(|as_written| cost < as_written.cost(first, grid)).then_some(plan)
    }

    /// Of one step on all ranks. With a period of 1, it is that of the loop as it was written.
    fn cost(&self, found: &Loop, grid: &Grid) -> f64 {
        let steps = &self.loops.last().expect("the loop has steps").steps;
        let (period, ranks) = (steps.len() as f64, grid.tiles().len());
        let elements = |node: &Node, cells: Reach| {
            let columns = grid.tiles().iter().map(|tile| cells.count(tile.shape()));
            node.layers.iter().product::<usize>() as f64 * columns.sum::<f64>()
        };
        let wanted = steps.iter().flat_map(|step| found.nodes.iter().zip(step));
        let wanted = wanted.filter_map(|(node, cells)| Some((node, (*cells)?)));
        let work: f64 = wanted.filter(|(node, _)| is_work(node)).map(|(n, c)| elements(n, c)).sum();

        let slot = |(slot, &cells)| elements(&found.nodes[found.slots[slot].param], cells);
        let state: f64 = self.state.iter().map(slot).sum();
        // The rest of a step mostly reads one layer of a field, which a group has to hand on.
        let is_read = |(node, read): &(&Node, &Option<Reach>)| node.varies && read.is_some();
        let read = found.nodes.iter().zip(&self.read).filter(is_read).count();
        let columns: f64 = grid.tiles().iter().map(|tile| frame(tile.shape(), 0)).sum();
        let rounds = if period > 1.0 { 1.0 } else { f64::from(found.rounds()) };
        // As written, each further round parts the step's kernel, and about half a state crosses.
        let handed_on = state * (1.0 + rounds) / 2.0 + (period - 1.0) * read as f64 * columns;
        let (element, round) = match ranks {
            1 if state < CACHED_ELEMENTS => (0.0, 0.0),
            1 => (HANDED_ON, 0.0),
            2..=RANKS_A_MACHINE => (HANDED_ON, LOCAL_ROUND),
            _ => (HANDED_ON, NETWORK_ROUND),
        };
        let turn = work + element * handed_on + round * rounds * ranks as f64;
        turn / period * LEAST_GAIN.powf(period)
    }

    /// `None` if no halo is wide enough.
    fn new(ranks: &[&Loop], grid: &Grid, period: u8) -> Option<Self> {
        let (found, long) = (ranks[0], u64::from(period));
        let loops = [(1, found.steps % long), (period, found.steps / long)];
        let mut plan = Self {
            loops: Vec::new(),
            halo: 1,
            state: found.slots.keys().map(|&slot| (slot, Reach::TILE)).collect(),
            read: vec![None; found.nodes.len()],
            halos_read: BTreeMap::new(),
        };
        for rank in ranks {
            for (read, all) in rank.read.iter().zip(&mut plan.read) {
                read.map(|read| read.add_to(all));
            }
            for (&slot, &after) in &rank.halos_read {
                plan.halos_read.insert(slot, after);
                plan.state.entry(slot).and_modify(|cells| *cells = cells.hull(after));
            }
        }
        // If the cells still grow once each slot has had its say, they always will.
        for _ in 0..found.slots.len() + 2 {
            let before = plan.state.clone();
            let follow = |(steps, count)| Turns { count, steps: plan.follow(found, steps, grid) };
            plan.loops = loops.into_iter().filter(|&(_, count)| count > 0).map(follow).collect();
            if plan.state == before {
                return Some(plan);
            }
        }
        None
    }

    /// Whether a turn of so many steps ends by exchanging this slot. If not, it computes the halo.
    pub fn renews(&self, found: &Loop, slot: usize, steps: u8) -> bool {
        fn is_exchanged(found: &Loop, slot: usize, steps: u8) -> bool {
            match found.nodes[found.slots[&slot].next].kind {
                Kind::Exchange => true,
                Kind::State(earlier) => steps > 1 && is_exchanged(found, earlier, steps - 1),
                _ => false,
            }
        }
        !self.halos_read.contains_key(&slot) || is_exchanged(found, slot, steps)
    }

    /// Widens the state and the frame to what a turn of so many steps reads.
    fn follow(&mut self, found: &Loop, steps: u8, grid: &Grid) -> Vec<Vec<Option<Reach>>> {
        let made = |(&slot, &cells): (&usize, &Reach)| {
            Some(if self.renews(found, slot, steps) { Reach::TILE } else { cells })
        };
        let mut handed = Vec::from_iter(self.state.iter().map(made));
        let mut all = Vec::new();
        for step in (0..steps).rev() {
            let mut wanted = self.read.clone();
            for ((number, slot), cells) in found.slots.iter().zip(&handed) {
                cells.map(|cells| cells.add_to(&mut wanted[slot.next]));
                if step == 0 {
                    self.state[number].add_to(&mut wanted[slot.param]);
                }
            }
            for (index, node) in found.nodes.iter().enumerate().rev() {
                let Some(mut cells) = wanted[index] else { continue };
                self.halo = self.halo.max(cells.halo());
                if node.kind == Kind::Exchange && grid.is_alone() {
                    cells = Reach::TILE;
                }
                for &arg in &node.args {
                    if let Arg::Field(arg, shift) = arg {
                        cells.shifted(shift).add_to(&mut wanted[arg]);
                    }
                }
            }
            handed = found.slots.values().map(|slot| wanted[slot.param]).collect();
            all.insert(0, wanted);
        }
        self.state.values_mut().zip(handed.into_iter().flatten()).for_each(|(old, new)| *old = new);
        all
    }
}

fn frame([rows, columns]: [usize; 2], halo: usize) -> f64 {
    ((rows + 2 * halo) * (columns + 2 * halo)) as f64
}

fn is_work(node: &Node) -> bool {
    node.varies && matches!(&node.kind, Kind::Work(op) if op.cost() > 0)
}

fn may_group([rows, columns]: [usize; 2], ranks: usize) -> bool {
    rows * columns >= LARGE_TILE.get() * ranks
}

/// The halo to cut a grid's `cells` for, before the step is known. Most steps read as far as the
/// grid's halo, and a staggered grid reads one cell more.
pub(in crate::grid) fn likely_halo(
    shape: [usize; 2],
    cells: usize,
    ranks: usize,
    options: &GridOptions,
) -> usize {
    let width = options.halo;
    if let Some(period) = options.exchange_every {
        return if period > 1 { width.max(usize::from(period) + 1) } else { width };
    }
    let tile = [(cells / ranks).isqrt(); 2];
    let fits = |&halo: &usize| {
        width > 0 && halo <= WIDEST_HALO && frame(tile, halo) <= MOST_GROWTH * frame(tile, width)
    };
    let longest = match ranks {
        _ if !may_group(shape, ranks) => 1,
        ..=RANKS_A_MACHINE => 2,
        _ => usize::from(LONGEST_PERIOD),
    };
    (2..=longest).map(|period| period * width + 1).filter(fits).fold(width, usize::max)
}
