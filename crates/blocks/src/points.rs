//! Scattered cells, in the order in which rows come to them.

use crate::Layout;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;
use std::sync::Arc;

pub struct Points {
    /// As given, which keeps their address from naming other cells.
    cells: Arc<[usize]>,
    /// Their numbers, by cell and then in their own order.
    order: Vec<usize>,
}

impl Points {
    pub fn new(cells: Arc<[usize]>) -> Self {
        let mut order = Vec::from_iter(0..cells.len());
        order.sort_by_key(|&point| cells[point]);
        Self { cells, order }
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// The number of each point in some groups of a row, with its group among those and its lane.
    pub fn within(
        &self,
        layout: &Layout,
        y: i32,
        x: Range<i32>,
    ) -> impl Iterator<Item = [usize; 3]> {
        let columns = layout.frame[1];
        let [from, to] = [x.start, x.end].map(|x| layout.place(y, x));
        let [from, to] = [from, to].map(|[y, x]| y * columns + x.min(columns));
        let first = self.order.partition_point(|&point| self.cells[point] < from);
        let cells = self.order[first..].iter().map(|&point| (point, self.cells[point]));
        cells
            .take_while(move |&(_, cell)| cell < to)
            .map(move |(point, cell)| [point, (cell - from) / GROUP, (cell - from) % GROUP])
    }
}
