//! Fields that any thread can read, while their block goes on.

use crate::memory::Buffer;
use crate::sources::Source;
use crate::{Area, Block, Cells, Fault, Field, Layout};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

/// A field whose sweep has ended. Nothing writes its own cells for as long as this lives.
pub struct Stored {
    layers: usize,
    buffer: Arc<Buffer>,
    layout: Arc<Layout>,
}

impl Block {
    /// Ends the sweep, and waits for all of this block's work.
    pub fn drain(&mut self) -> Result<(), Fault> {
        self.flush();
        self.advance(self.submitted, 0)
    }

    /// Brings it to the present division, and waits for all of this block's work.
    pub fn store(&mut self, field: &Field) -> Result<Stored, Fault> {
        self.bring(slice::from_ref(field));
        self.drain()?;
        Ok(Stored::new(field))
    }

    /// From `[layers, rows, columns]` of the block's own area. Its halo is fetched when it is needed.
    pub fn restore(&mut self, own: Array, layers: usize) -> Result<Field, Fault> {
        assert_eq!(own.len(), layers * self.layout.own.cells());
        // In a sweep of its own, nothing asks for its other cells.
        self.flush();
        let source = Source::Dense(own, self.layout.own_area());
        if self.is_early {
            return self.make_here(&source, layers);
        }
        let field = self.source(source, layers);
        self.drain().map(|()| field)
    }

    /// On this thread, while the queue goes on. That would hold the source until it had come to it.
    fn make_here(&mut self, source: &Source, layers: usize) -> Result<Field, Fault> {
        let (buffer, layout) = (self.buffer_for(None, layers), self.layout.clone());
        self.fit_pool();
        let end = buffer.uses().end;
        self.advance(end, 0)?;
        for y in layout.own.rows.clone() {
            let x = layout.trimmed(y, layout.own.tile().x);
            if !x.is_empty() {
                let first = (layout.start(y) + x.start as isize) as usize * layers;
                // SAFETY: these groups lie in the buffer, whose last users have ended.
                let lines = unsafe {
                    slice::from_raw_parts_mut(buffer.first().add(first), x.len() * layers)
                };
                source.make(&layout, y, x, lines);
            }
        }
        Ok(Field::stored(layers, buffer.into(), layout))
    }
}

impl Stored {
    pub(crate) fn new(field: &Field) -> Self {
        Self { layers: field.layers(), buffer: field.buffer(), layout: field.layout() }
    }

    pub fn layers(&self) -> usize {
        self.layers
    }

    /// The block's own cells of the frame.
    pub fn area(&self) -> Area {
        self.layout.own_area()
    }

    /// As [`Layout::own_columns`].
    pub fn columns(&self) -> Arc<[Range<i32>]> {
        self.layout.own_columns()
    }

    /// As `[layers, rows, columns]` of that area.
    pub fn dense(&self, cells: Cells) -> Array {
        let plane = self.area().cells();
        let mut dense = Array::scratch(self.layers() * plane);
        for (layer, place) in dense.make_mut().chunks_mut(plane.max(1)).enumerate() {
            place.copy_from_slice(&self.layer(layer, cells));
        }
        dense
    }

    /// As `[rows, columns]` of that area.
    pub fn layer(&self, layer: usize, cells: Cells) -> Array {
        self.rows(self.area().rows, layer, cells)
    }

    /// The same for some of its rows.
    pub fn rows(&self, rows: Range<i32>, layer: usize, cells: Cells) -> Array {
        let (layout, layers) = (&*self.layout, self.layers());
        let own = Area { rows, ..self.area() }.within(&layout.held).meet(&layout.own);
        assert!(layer < layers);
        let (home, mut dense, x) =
            (self.buffer.first(), Array::filled(own.cells(), 0.0), own.tile().x);
        for (y, row) in own.rows.clone().zip(dense.make_mut().chunks_mut(own.columns.len().max(1)))
        {
            let lanes = layout.lanes(cells, y, x.clone());
            let groups =
                (layout.start(y) + x.start as isize..).zip(lanes).zip(row.chunks_mut(GROUP));
            for ((group, &lanes), cells) in groups.filter(|((_, lanes), _)| **lanes != 0) {
                // SAFETY: a group with a computed cell lies in the buffer, which this keeps.
                let group =
                    unsafe { slice::from_raw_parts(home.add(group as usize * layers), layers) };
                let line = layout.vector.layer(group, layer);
                let wanted =
                    cells.iter_mut().enumerate().filter(|(lane, _)| lanes >> lane & 1 == 1);
                wanted.for_each(|(lane, cell)| *cell = line[lane]);
            }
        }
        dense
    }
}
