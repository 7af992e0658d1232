//! Takes one tile through one sweep. It reads its margins where they lie, and computes them again.

mod outflow;

use crate::area::meet;
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::{Action, Call, Pipeline, Value};
use crate::queue::Work;
use crate::rings::Rings;
use crate::sinks::{Partial, verify};
use crate::sweep::Sweep;
use crate::tiling::Tile;
use crate::{Cells, Layout};
use ebbtide_kernels::rows::GROUP;
use outflow::{Outflow, stream};
use std::arch::x86_64::*;
use std::ops::Range;

pub struct Task<'a> {
    sweep: &'a Sweep,
    layout: &'a Layout,
    pipeline: &'a Pipeline,
    /// Its part of the wanted cells. If it has none, this lies flat on their edge.
    tile: Tile,
    /// What no other task may store to.
    bounds: &'a Tile,
    streams: bool,
    outflow: Outflow,
    rings: &'a mut Rings,
    scratch: *mut Line,
    /// The lines of working memory that have been handed out.
    used: usize,
    /// Pointers to where rows' groups 0 would be.
    table: Vec<*mut Line>,
    /// By class. The row that was freed last is used first, since it is still in the cache.
    spare: Vec<Vec<*mut Line>>,
    /// By node.
    partials: Vec<Partial>,
}

impl<'a> Task<'a> {
    pub fn new(
        sweep: &'a Sweep,
        pipeline: &'a Pipeline,
        bounds: &'a Tile,
        streams: bool,
        rings: &'a mut Rings,
    ) -> Self {
        let clamp = |own: &Range<i32>, to: Range<i32>| {
            own.start.clamp(to.start, to.end)..own.end.clamp(to.start, to.end)
        };
        let Tile { y, x } = sweep.wanted.tile();
        let tile = Tile { y: clamp(&bounds.y, y), x: clamp(&bounds.x, x) };
        let row = |layers: usize| (tile.x.len() + 2 * pipeline.overhang as usize) * layers + 1;
        let ring = |&value: &usize| {
            let Value { layers, rows, .. } = pipeline.values[value];
            rows.map_or(0, |[oldest, newest]| (newest - oldest + 1) as usize * row(layers))
        };
        let used = pipeline.scratch.div_ceil(GROUP);
        let blank: usize = pipeline.classes.iter().map(|&layers| row(layers)).sum();
        let leaving = pipeline
            .results()
            .filter(|&layers| streams && Outflow::suits(layers, sweep.is_reverse));
        let outflow = Outflow::new(leaving.clone().count(), leaving.clone().sum(), pipeline.work());
        let rows = pipeline.ringed.iter().map(ring).chain(leaving.map(row));
        let most = used + blank + rows.sum::<usize>();
        let scratch = rings.reserve(most);
        let mut task = Self {
            sweep,
            layout: &sweep.layout,
            pipeline,
            tile,
            bounds,
            streams,
            outflow,
            rings,
            scratch,
            used,
            table: vec![scratch; pipeline.slots + 1],
            spare: vec![Vec::new(); pipeline.classes.len()],
            partials: sweep.works.iter().map(|_| Partial::default()).collect(),
        };
        for (slot, &[node, at]) in pipeline.wholes.iter().enumerate() {
            let Work::Kernel(_, wholes) = &sweep.works[node] else { unreachable!("it has stages") };
            task.table[slot] =
                wholes[at].as_ref().expect("it is no field").as_ptr().cast_mut().cast();
        }
        for class in 0..pipeline.classes.len() {
            task.table[pipeline.wholes.len() + class] = task.new_row(class);
        }
        task
    }

    fn new_row(&mut self, class: usize) -> *mut Line {
        let free = self.spare[class].iter().rposition(|&row| !self.outflow.needs(row));
        free.map(|at| self.spare[class].remove(at)).unwrap_or_else(|| {
            let (layers, overhang) = (self.pipeline.classes[class], self.pipeline.overhang);
            let first = self.scratch.wrapping_add(self.used);
            // An odd length spreads the rows over the sets of the caches.
            self.used += ((self.tile.x.len() + 2 * overhang as usize) * layers) | 1;
            assert!(self.used <= self.rings.capacity);
            first.wrapping_offset((overhang - self.tile.x.start) as isize * layers as isize)
        })
    }

    /// The groups of a row that lie within a margin of the tile.
    #[inline]
    fn groups(&self, margin: Margin, y: i32) -> Range<i32> {
        let (Tile { y: rows, x }, [west, east]) = (&self.tile, margin.groups());
        let is_within = rows.start - margin.0[0][0] <= y && y < rows.end + margin.0[0][1];
        if is_within { self.layout.trimmed(y, x.start - west..x.end + east) } else { 0..0 }
    }

    /// The columns of those groups that lie within the margin.
    #[inline]
    fn columns(&self, margin: Margin, x: &Range<i32>) -> Range<isize> {
        let ([west, east], cells) = (margin.0[1], |x: i32| x as isize * GROUP as isize);
        cells(x.start).max(cells(self.tile.x.start) - west as isize)
            ..cells(x.end).min(cells(self.tile.x.end) + east as isize)
    }

    /// The lines of a row that hold the vectors with these columns.
    #[inline]
    fn lines(&self, layers: usize, columns: Range<isize>) -> Range<usize> {
        if columns.is_empty() || layers == 0 {
            return 0..0;
        }
        let line = |layer, x: isize| self.layout.vector.place(layers, layer, x as usize) / GROUP;
        line(0, columns.start)..line(layers - 1, columns.end - 1) + 1
    }

    /// Gives up if a quick form's result is not finite.
    pub fn run(mut self) -> bool {
        let Pipeline { values, calls, stored, ringed, .. } = self.pipeline;
        self.table[self.pipeline.slots] = self.outflow.backlog().cast();
        let early = calls.iter().map(|call| call.lead + call.margin.0[0][0]).max().unwrap_or(0);
        // One more turn fetches the first rows.
        let first = self.tile.y.start - early - 1;
        for &value in ringed {
            let (Value { slots, class, .. }, [oldest, newest]) = (&values[value], self.rows(value));
            for y in first + oldest..first + newest {
                self.table[slots.at(y)] = self.new_row(*class);
            }
        }
        for &value in stored {
            let [oldest, newest] = self.rows(value);
            (first + oldest..=first + newest).for_each(|y| self.find(value, y));
        }
        let mut pointers = Vec::new();
        let is_whole = (first..self.tile.y.end).all(|turn| {
            stored.iter().for_each(|&value| self.find(value, turn + self.rows(value)[1] + 1));
            calls.iter().all(|call| self.call(call, turn, &mut pointers))
        });
        for (work, partial) in self.sweep.works.iter().zip(self.partials).filter(|_| is_whole) {
            if let Work::Sink(sink) = work {
                sink.commit(partial);
            }
        }
        is_whole
    }

    #[inline]
    fn rows(&self, value: usize) -> [i32; 2] {
        self.pipeline.values[value].rows.unwrap_or_default()
    }

    #[inline]
    fn home(&self, value: usize, y: i32) -> *mut Line {
        let layers = self.pipeline.values[value].layers as isize;
        self.sweep.homes[value].wrapping_offset(self.layout.start(y) * layers)
    }

    #[inline]
    fn find(&mut self, value: usize, y: i32) {
        self.table[self.pipeline.values[value].slots.at(y)] = self.home(value, y);
    }

    /// Some groups of a row, from the pointer to its group 0.
    #[inline]
    fn part(&self, value: usize, row: *mut Line, x: &Range<i32>) -> *mut [Line] {
        let layers = self.pipeline.values[value].layers;
        let first = row.wrapping_offset(x.start as isize * layers as isize);
        std::ptr::slice_from_raw_parts_mut(first, x.len() * layers)
    }

    fn call(&mut self, call: &Call, turn: i32, pointers: &mut Vec<*mut Line>) -> bool {
        let (values, y) = (&self.pipeline.values, turn + call.lead);
        for &made in &call.made {
            self.table[values[made].slots.at(y)] = self.new_row(values[made].class);
        }
        let x = match call.action {
            Action::Sink { .. } => self.layout.owned(y, &self.groups(call.margin, y)),
            Action::Store { .. } | Action::Verify { .. } if !self.bounds.y.contains(&y) => 0..0,
            Action::Store { value } | Action::Verify { value } => {
                meet(&self.groups(self.sweep.further(value), y), &self.bounds.x)
            }
            Action::Stage { .. } | Action::Source { .. } => self.groups(call.margin, y),
        };
        if !x.is_empty() && !self.act(call, y, x.clone(), pointers) {
            return false;
        }
        for &(value, is_asked) in &call.fetches {
            let y = turn + self.rows(value)[1] + 1;
            let Value { layers, margin, slots, .. } = values[value];
            let lines = |margin, x: &Range<i32>| self.lines(layers, self.columns(margin, x));
            let margin = margin.unwrap_or_default();
            let wanted = lines(margin, &self.groups(margin, y));
            let asked = if is_asked { lines(call.margin, &x) } else { 0..0 };
            let before = wanted.start..asked.start.min(wanted.end);
            let row = self.table[slots.at(y)];
            for lines in [before, asked.end.max(wanted.start)..wanted.end] {
                for line in lines.map(|at| row.wrapping_add(at)) {
                    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
                    unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
                }
            }
        }
        for &freed in &call.freed {
            let row = self.table[values[freed].slots.at(turn + self.rows(freed)[0])];
            self.spare[values[freed].class].push(row);
        }
        true
    }

    fn act(&mut self, call: &Call, y: i32, x: Range<i32>, pointers: &mut Vec<*mut Line>) -> bool {
        let (works, layout) = (&self.sweep.works, self.layout);
        let row = |value| self.part(value, self.table[self.pipeline.values[value].slots.at(y)], &x);
        match call.action {
            Action::Stage { node, entry } => {
                let Work::Kernel(kernel, _) = &works[node] else { unreachable!("it has stages") };
                let entry = entry.expect("it was made to run");
                pointers.clear();
                pointers.extend(call.pointers.iter().map(|(at, dy)| self.table[at.at(y + dy)]));
                let Range { start: from, end: to } = self.columns(call.margin, &x);
                let (rows, numbers) = (pointers.as_ptr().cast(), kernel.numbers.as_ptr());
                // SAFETY: rings have room for the overhang, and stored fields for a row's length,
                // beyond the groups that are made. The scratch memory is as long as any stage asks.
                unsafe { entry(rows, from, to, numbers, self.scratch.cast()) }
            }
            Action::Source { node, value } => {
                let Work::Source(source) = &works[node] else { unreachable!("it is a source") };
                // SAFETY: these groups lie in a ring's row, which only this value has.
                source.make(layout, y, x.clone(), unsafe { &mut *row(value) });
            }
            Action::Sink { node, value } => {
                let Work::Sink(sink) = &works[node] else { unreachable!("it is a sink") };
                // SAFETY: these groups are the tile's own, and have been made.
                let row = unsafe { &*row(value) };
                sink.take(&mut self.partials[node], layout, y, x, row);
            }
            Action::Verify { value } => {
                // SAFETY: as for a sink. A stage has made the value, so it lies in this task's ring.
                let row = unsafe { &mut *row(value) };
                let (wanted, first) = (
                    self.sweep.wanted.grown(self.sweep.further(value)).columns,
                    x.start * GROUP as i32,
                );
                let columns = wanted.start - first..wanted.end - first;
                return verify(layout.vector, layout.lanes(Cells::Exact, y, x), columns, row);
            }
            Action::Store { value } => {
                let Value { layers, slots, .. } = self.pipeline.values[value];
                let (from, to) =
                    (row(value), self.part(value, self.home(value, y), &x).cast::<Line>());
                // SAFETY: as for a sink. No other task has these groups of the buffer, and `new_row`
                // passes over the rows that have yet to leave.
                unsafe {
                    match (self.streams, Outflow::suits(layers, self.sweep.is_reverse)) {
                        (true, true) => self.outflow.push(self.table[slots.at(y)], from, to),
                        (true, false) => stream(from.cast(), to, from.len()),
                        (false, _) => to.copy_from_nonoverlapping(from.cast(), from.len()),
                    }
                }
            }
        }
        true
    }
}
