//! Fields that any thread can read, while their block goes on.

use crate::memory::Line;
use crate::sources::Source;
use crate::{Area, Block, Cells, Fault, Field, Layout};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use std::sync::Arc;

/// A field whose sweep has ended. Nothing writes its memory for as long as this lives.
pub struct Stored {
    field: Field,
    layout: Arc<Layout>,
}

impl Block {
    /// Waits for all of this block's work.
    pub fn store(&mut self, field: &Field) -> Result<Stored, Fault> {
        self.flush();
        self.advance(self.submitted, 0)?;
        Ok(Stored { field: field.clone(), layout: self.layout.clone() })
    }

    /// From `[layers, rows, columns]` of the block's own area. Its halo is fetched when it is needed.
    pub fn restore(&mut self, own: Array, layers: usize) -> Result<Field, Fault> {
        assert_eq!(own.len(), layers * self.layout.own.cells());
        // In a sweep of its own, nothing asks for its other cells.
        self.flush();
        let field = self.source(Source::Dense(own, own_area(&self.layout)), layers);
        self.store(&field).map(|stored| stored.field)
    }
}

fn own_area(layout: &Layout) -> Area {
    layout.own.within(&Area::default().within(&layout.held))
}

impl Stored {
    pub fn layers(&self) -> usize {
        self.field.layers()
    }

    /// The block's own cells of the frame.
    pub fn area(&self) -> Area {
        own_area(&self.layout)
    }

    /// As `[rows, columns]` of that area.
    pub fn layer(&self, layer: usize, cells: Cells) -> Array {
        let (layout, layers, own) = (&*self.layout, self.layers(), &self.layout.own);
        assert!(layer < layers);
        let (home, mut dense, x) =
            (self.field.home(), Array::filled(own.cells(), 0.0), own.tile().x);
        for (y, row) in own.rows.clone().zip(dense.make_mut().chunks_mut(own.columns.len().max(1)))
        {
            let lanes = layout.lanes(cells, y, x.clone());
            let groups =
                (layout.start(y) + x.start as isize..).zip(lanes).zip(row.chunks_mut(GROUP));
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
