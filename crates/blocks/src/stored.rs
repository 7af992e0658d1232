//! Fields that any thread can read, while their block goes on.

use crate::memory::Line;
use crate::{Block, Cells, Field, Layout};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use std::sync::Arc;

/// A field whose sweep has ended. Nothing writes its memory for as long as this lives.
pub struct Stored {
    field: Field,
    layout: Arc<Layout>,
}

impl Block {
    /// Waits for all work.
    pub fn store(&mut self, field: &Field) -> Stored {
        self.flush();
        self.threads.await_sweeps(self.submitted);
        Stored { field: field.clone(), layout: self.layout.clone() }
    }
}

impl Stored {
    pub fn layers(&self) -> usize {
        self.field.layers()
    }

    /// As `[rows, columns]`, with zeros beyond the computed cells.
    pub fn layer(&self, layer: usize) -> Array {
        let (layout, layers, [rows, columns]) = (&*self.layout, self.layers(), self.layout.shape);
        assert!(layer < layers);
        let (home, mut dense) = (self.field.home(), Array::filled(rows * columns, 0.0));
        for (y, row) in (0..).zip(dense.make_mut().chunks_mut(columns)) {
            let lanes = layout.lanes(Cells::Computed, y, 0..layout.groups as i32);
            let groups = (layout.start(y)..).zip(lanes).zip(row.chunks_mut(GROUP));
            for ((group, &lanes), cells) in groups.filter(|((_, lanes), _)| **lanes != 0) {
                // SAFETY: a group with a computed cell lies in the buffer, which `field` keeps.
                let line: &Line = unsafe { &*home.add(group as usize * layers + layer) };
                let wanted =
                    cells.iter_mut().enumerate().filter(|(lane, _)| lanes >> lane & 1 == 1);
                wanted.for_each(|(lane, cell)| *cell = line[lane]);
            }
        }
        dense
    }
}
