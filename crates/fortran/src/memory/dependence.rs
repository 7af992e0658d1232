//! Whether running all of a loop's turns at once gave each read the value that it has in order.
//!
//! Subscripts are known numbers, so this needs no analysis of the source, and holds through calls and
//! aliases. It goes by the log of what the body touched.

use super::content::{Content, Frame};
use super::key::{Key, Part, axes_of, known_axes, whole};
use super::{Access, Lane, Store, Touch};
use crate::graph::{Axis, Graph, Mask, Node, Pick, joint, size_of};
use ebbtide_model::Reduction;
use rustc_hash::{FxHashMap, FxHashSet};

const MOST_CELLS: usize = 1 << 24;

/// One store's accesses within one lane.
pub(super) struct Record<'a> {
    pub graph: &'a Graph,
    pub lane: &'a Lane,
    /// The lanes round it.
    pub outer: &'a [Axis],
    pub store: &'a Store,
    pub accesses: &'a [&'a Access],
}

impl Record<'_> {
    /// If the order was kept, this also leaves in the store what the last turn would have.
    pub fn settle(&self, needs_order: bool) -> bool {
        let axis = self.lane.axis;
        let reduction = |access: &Access| match &access.touch {
            Touch::Reduce(kind, lanes) if lanes.contains(&axis) => Some(*kind),
            _ => None,
        };
        let adds = |access: &&Access| matches!(&access.touch, Touch::Reduce(Reduction::Sum, lanes) if lanes.contains(&axis) || lanes.is_empty());
        if self.accesses.iter().all(adds) {
            return true;
        } else if let Some(kind) = self.accesses.iter().find_map(|access| reduction(access)) {
            return self.accesses.iter().all(|access| reduction(access) == Some(kind));
        }
        let follows = |access: &&Access| known_axes(&access.key).contains(&axis);
        match (
            self.writes().any(|write| follows(&write)),
            self.writes().all(|write| follows(&write)),
        ) {
            (false, true) => true,
            (true, true) => {
                !needs_order
                    || self.fills_with_one_number()
                    || self.turns_keep_order() == Some(true)
            }
            (true, false) => false,
            (false, false) => {
                let is_scratch = self.turns_write_before_they_read() == Some(true);
                if is_scratch {
                    self.keep_last();
                }
                is_scratch
            }
        }
    }

    fn writes(&self) -> impl Iterator<Item = &Access> {
        self.accesses.iter().copied().filter(|access| access.touch != Touch::Read)
    }

    fn fills_with_one_number(&self) -> bool {
        matches!(self.accesses[0].touch, Touch::Write(Some(_)))
            && self.accesses.iter().all(|access| access.touch == self.accesses[0].touch)
    }

    fn is_alike_in(&self, dimension: usize) -> bool {
        self.accesses.iter().all(|access| access.key[dimension] == self.accesses[0].key[dimension])
    }

    fn is_inner(&self, axis: &Axis) -> bool {
        *axis != self.lane.axis && !self.outer.contains(axis)
    }

    /// Each element that a key may touch, by these dimensions alone, with the first and the last turn
    /// that may touch it, wherever the mask may hold.
    fn cells(
        &self,
        key: &Key,
        dimensions: &[usize],
        mask: Mask,
    ) -> Option<Vec<(usize, [usize; 2])>> {
        let (graph, shape, lane) = (self.graph, &self.store.shape, self.lane.axis);
        let part = |&at: &usize| {
            if key[at].is_traced() { Part::all(Axis::cell(at, shape[at])) } else { key[at].clone() }
        };
        let parts = Vec::from_iter(dimensions.iter().map(part));
        let axes = Some(axes_of(&parts)).filter(|axes| size_of(axes) <= MOST_CELLS)?;
        let possible = graph.possible(mask);
        let others =
            Vec::from_iter(possible.axes().iter().filter(|axis| !axes.contains(axis)).copied());
        let possible = graph.reduce(Reduction::Max, &possible, &others);
        let mut cells = Vec::from_iter(
            graph.spread(&possible, &axes).iter().map(|&is_on| (is_on != 0.0).then_some(0)),
        );
        graph.spend(cells.len() / 16);
        for (part, &at) in parts.iter().zip(dimensions) {
            for (cell, &index) in cells.iter_mut().zip(&*graph.spread(&part.node(graph), &axes)) {
                *cell = cell
                    .filter(|_| (0.0..shape[at] as f64).contains(&index))
                    .map(|outer| outer * shape[at] + index as usize);
            }
        }
        let count = graph.count(lane, 0, 1);
        let turns = axes.contains(&lane).then(|| graph.spread(&count, &axes));
        let turns =
            |at: usize| turns.as_ref().map_or([0, lane.len - 1], |turns| [turns[at] as usize; 2]);
        Some(
            cells
                .into_iter()
                .enumerate()
                .filter_map(|(at, cell)| Some((cell?, turns(at))))
                .collect(),
        )
    }

    /// For an array of which each turn writes other elements.
    fn turns_keep_order(&self) -> Option<bool> {
        let (first, lane) = (&self.accesses[0].key, self.lane.axis);
        let moves = |at: usize| first[at].axes().contains(&lane);
        if (0..first.len())
            .any(|at| matches!(first[at], Part::Run { .. }) && moves(at) && self.is_alike_in(at))
        {
            return Some(true);
        }
        let dimensions =
            Vec::from_iter((0..first.len()).filter(|&at| moves(at) || !self.is_alike_in(at)));
        // For each element, the latest turns that have read and written it.
        let mut latest = FxHashMap::<usize, (usize, usize)>::default();
        for access in self.accesses {
            let (cells, is_write) =
                (self.cells(&access.key, &dimensions, access.mask)?, access.touch != Touch::Read);
            for &(cell, [first, last]) in &cells {
                let (read, written) = latest.entry(cell).or_default();
                if *written > first || is_write && *read > first {
                    return Some(false);
                }
                *read = last.max(*read);
                *written = if is_write { last } else { *written };
            }
            if is_write && cells.iter().any(|(cell, [first, _])| latest[cell].1 != *first) {
                return Some(false);
            }
        }
        Some(true)
    }

    /// For an array of which each turn has had its own copy.
    fn turns_write_before_they_read(&self) -> Option<bool> {
        let graph = self.graph;
        let follows_outer = |at: usize| {
            self.accesses.iter().any(|access| {
                !access.key[at].is_traced()
                    && access.key[at].axes().iter().any(|axis| self.outer.contains(axis))
            })
        };
        let (apart, dimensions): (Vec<_>, Vec<_>) =
            (0..self.store.shape.len()).partition(|&at| follows_outer(at));
        let is_plain = |&at: &usize| {
            self.is_alike_in(at)
                && self.accesses[0].key[at].axes().iter().all(|axis| self.outer.contains(axis))
        };
        if !apart.iter().all(is_plain) {
            return None;
        }
        // Where this turn has written each key, and each element.
        let (mut by_key, mut by_cell) =
            (Vec::<(&Key, Mask)>::new(), FxHashMap::<usize, Mask>::default());
        let mut exposed = FxHashSet::default();
        for access in self.accesses {
            let (key, is_traced) = (&access.key, access.key.iter().any(Part::is_traced));
            graph.spend(by_key.len() / 8);
            let earlier = by_key.iter().position(|(each, _)| *each == key);
            let defined = earlier.map_or(Mask::NEVER, |at| by_key[at].1);
            if (!matches!(access.touch, Touch::Write(_)) || is_traced)
                && !graph.covers(defined, access.mask)
            {
                let is_exposed = |cell: &usize| {
                    !graph.covers(by_cell.get(cell).copied().unwrap_or(Mask::NEVER), access.mask)
                };
                exposed.extend(
                    self.cells(key, &dimensions, Mask::ALWAYS)?
                        .into_iter()
                        .map(|(cell, _)| cell)
                        .filter(is_exposed),
                );
            }
            if access.touch == Touch::Read || graph.implies(access.mask, defined) {
                continue;
            }
            let defined = if is_traced { Mask::NEVER } else { graph.or(defined, access.mask) };
            match earlier {
                Some(at) => by_key[at].1 = defined,
                None => by_key.push((key, defined)),
            }
            let sure = graph.for_all(defined, &|axis| self.is_inner(axis));
            for (cell, _) in self.cells(key, &dimensions, Mask::ALWAYS)? {
                let mask = by_cell.entry(cell).or_insert(Mask::NEVER);
                *mask = graph.or(*mask, sure);
            }
        }
        Some(exposed.iter().all(|cell| !by_cell.contains_key(cell)))
    }

    /// Each element keeps the value of the last turn that wrote it.
    fn keep_last(&self) {
        let (graph, lane, mut content) =
            (self.graph, self.lane.axis, self.store.content.borrow_mut());
        // A write to a traced place follows a write to all that it might hit.
        let writes = || self.writes().filter(|write| !write.key.iter().any(Part::is_traced));
        let mut by_key = FxHashMap::<_, Vec<(&Key, Mask)>>::default();
        for write in writes() {
            let like = by_key
                .entry(Vec::from_iter(
                    write.key.iter().map(|part| if let Part::At(at) = part { *at } else { -1 }),
                ))
                .or_default();
            match like.iter_mut().find(|(key, _)| **key == write.key) {
                Some((_, mask)) => *mask = graph.or(*mask, write.mask),
                None => like.push((&write.key, write.mask)),
            }
        }
        if by_key.values().flatten().all(|&(_, mask)| !graph.mentions(mask, lane)) {
            return content.map(|node| graph.take(node, &[(lane, Pick::At(lane.len - 1))]));
        }
        let (frame, mut written): (Frame, _) =
            (self.store.frame(graph), Content::new(false.into()));
        for Access { key, mask, .. } in writes() {
            let (test, own) = (graph.test(*mask), axes_of(key));
            let mut over = joint([test.axes()]);
            over.retain(|axis| self.is_inner(axis) && !own.contains(axis));
            let in_any_turn = graph.mask(&graph.reduce(Reduction::Max, &test, &over));
            written.write(frame, key, &true.into(), in_any_turn, Mask::ALWAYS);
        }
        let all = whole(frame.shape);
        let turns =
            graph.select(&written.read(frame, &all), &graph.count(lane, 0, 1), &Node::from(0));
        let last = graph.reduce(Reduction::Max, &turns, &[lane]);
        *content = Content::new(graph.gather(&content.read(frame, &all), &[(lane, last)]));
    }
}
