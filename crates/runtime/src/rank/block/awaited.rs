//! Work that needs results which may not have come back yet, and that nothing else is waiting for.

use ebbtide_blocks::Block;
use std::collections::VecDeque;

/// An inner loop could put off more without end.
const MOST_ITEMS: usize = 1024;

/// An item is due once all the work that was queued before it has its results. Taking it then waits
/// for nothing and ends no batch, so blocks may do that at different times. It is also due once those
/// behind it fill the room, which is at the same place in the program on every block.
pub struct Awaited<T> {
    /// Each after the batches that it needs, and its weight.
    items: VecDeque<(u64, usize, T)>,
    weight: usize,
    room: usize,
}

/// For items that each weigh one.
impl<T> Default for Awaited<T> {
    fn default() -> Self {
        Self::with_room(MOST_ITEMS)
    }
}

impl<T> Awaited<T> {
    pub fn with_room(room: usize) -> Self {
        Self { items: VecDeque::new(), weight: 0, room }
    }

    pub fn push(&mut self, engine: &Block, weight: usize, item: T) {
        self.weight += weight;
        self.items.push_back((engine.batches(), weight, item));
    }

    pub fn next_due(&mut self, engine: &Block) -> Option<T> {
        let &(batches, ..) = self.items.front()?;
        (batches <= engine.merged() || self.weight > self.room).then(|| self.next_of_all())?
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(.., item)| item)
    }

    /// The oldest, whether it is due or not.
    pub fn next_of_all(&mut self) -> Option<T> {
        let (_, weight, item) = self.items.pop_front()?;
        self.weight -= weight;
        Some(item)
    }
}
