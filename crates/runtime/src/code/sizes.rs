//! Block sizes that a job's ranks share.
//!
//! Tiles differ a little in size. If their arrays' blocks did too, a kernel could not write into
//! the block that the last rank freed, which is still in the cache. So arrays that are nearly as
//! long as a state array get blocks of its size. The fullest rank, which sets the plan, pays little.

use super::edges::Edges;
use ebbtide_blocks::Layout;
use ebbtide_ir::{Array, Frame, Sweeps, Tables, Threshold, Type, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Shorter arrays already share the pool's own sizes.
const LEAST_LEN: Threshold = Threshold(4096);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizes {
    /// The lengths that blocks are made for, in order.
    rooms: Arc<[usize]>,
    /// If a block's engine holds the fields.
    pub frame: Option<Frame>,
    /// What one then takes, by its layers.
    field_bytes: BTreeMap<usize, u64>,
    /// For a block that is not the first.
    pub(super) lacks_results: bool,
    pub(super) edges: Arc<Edges>,
}

impl Sizes {
    pub fn new(ranks: &[Sweeps]) -> Self {
        let states = ranks.iter().flat_map(|rank| {
            let initial = rank.phases.iter().flat_map(|phase| &phase.initial);
            initial.map(|&value| rank.tables[value].elements())
        });
        let mut lens: Vec<usize> = states.filter(|&len| len >= LEAST_LEN.get()).collect();
        lens.sort_unstable_by(|a, b| b.cmp(a));
        lens.dedup_by(|len, room| suits(*len, *room));
        Self { rooms: lens.into_iter().rev().collect(), ..Self::default() }
    }

    pub fn on_block(sweeps: &Sweeps, frame: &Frame) -> Self {
        let layout = Layout::new(frame);
        let layers = sweeps.tables.types.iter().filter_map(Type::layers);
        let mut field_bytes = BTreeMap::from_iter(layers.map(|layers| (layers, 0)));
        field_bytes.iter_mut().for_each(|(&n, bytes)| *bytes = layout.field_bytes(n) as u64);
        let edges = Edges::new(sweeps).into();
        Self { frame: Some(frame.clone()), field_bytes, edges, ..Self::default() }
    }

    /// The same, if a block's fields took no memory.
    pub fn without_fields(&self, is_first: bool) -> Self {
        Self {
            field_bytes: self.field_bytes.keys().map(|&n| (n, 0)).collect(),
            lacks_results: !is_first,
            ..self.clone()
        }
    }

    /// The greatest part of these bytes that any field takes in one of several blocks.
    pub fn share_of(&self, block: &Layout) -> f64 {
        let each = self.field_bytes.iter();
        each.map(|(&n, &whole)| block.field_bytes(n) as f64 / whole as f64).fold(0.0, f64::max)
    }

    /// The layers of a value that a block's engine holds.
    pub fn layers(&self, tables: &Tables, value: Value) -> Option<usize> {
        let shape = &tables[value].shape;
        match self.edges.placed.contains_key(&value) {
            true => Some(shape.iter().rev().skip(2).product()),
            false => self.frame.as_ref().and(tables[value].layers()),
        }
    }

    /// As in [`Edges::placed`].
    pub fn corner_of(&self, read: Value) -> Option<[isize; 2]> {
        self.edges.placed.get(&read).copied()
    }

    /// The elements that an array's block should have room for.
    pub fn room(&self, len: usize) -> usize {
        let next = self.rooms.get(self.rooms.partition_point(|&room| room < len));
        next.copied().filter(|&room| suits(len, room)).unwrap_or(len)
    }

    /// What a field takes as a dense array, which blocks share among them as they do the field.
    pub fn part_bytes(&self, elements: usize) -> usize {
        if self.field_bytes.values().all(|&bytes| bytes == 0) {
            0
        } else {
            Array::footprint(elements)
        }
    }

    /// The most that a value takes.
    pub fn bytes(&self, tables: &Tables, value: Value) -> u64 {
        match self.layers(tables, value) {
            Some(layers) => self.field_bytes[&layers],
            None if self.lacks_results && self.edges.results.contains(&value) => 0,
            None => Array::footprint(self.room(tables[value].elements())) as u64,
        }
    }
}

/// Those of a frame, without its margins.
pub fn grid_cells(Frame { shape, halo, .. }: &Frame) -> usize {
    shape.iter().map(|n| n.saturating_sub(2 * Frame::COMPUTED_HALOS * halo)).product()
}

fn suits(len: usize, room: usize) -> bool {
    len >= room - room / 6
}
