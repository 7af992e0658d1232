//! Takes one tile through one sweep. It can pause between turns. It reads its margins where they lie, and computes them again.

mod outflow;

use crate::area::groups;
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::{Action, Call, Pipeline, Value};
use crate::queue::Work;
use crate::rings::Rings;
use crate::sinks::{Partial, verify};
use crate::sweep::Sweep;
use crate::tiling::Tile;
use crate::{Area, Cells};
use ebbtide_kernels::rows::GROUP;
use outflow::{Outflow, stream};
use std::arch::x86_64::*;
use std::ops::Range;
use std::sync::Arc;

/// What a task has done that a later one on its tile must not do again.
#[derive(Default)]
pub struct Mark {
    /// By node, the row after the last that a sink has taken.
    taken: Vec<i32>,
}

pub struct Task {
    sweep: Arc<Sweep>,
    pipeline: Arc<Pipeline>,
    tile: Tile,
    /// The next.
    turn: i32,
    mark: Mark,
    /// The cells of each call, and those that are read of each value.
    areas: Vec<Area>,
    needed: Vec<Area>,
    outflow: Outflow,
    /// The lines of working memory that it may use, and where they begin.
    capacity: usize,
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

// SAFETY: its pointers are to its own rings, and to what its sweep keeps.
unsafe impl Send for Task {}

impl Task {
    /// # Safety
    /// Nothing else uses the `rings`, or drops them, while this lives.
    pub unsafe fn new(
        sweep: Arc<Sweep>,
        pipeline: Arc<Pipeline>,
        tile: Tile,
        mut mark: Mark,
        rings: &mut Rings,
    ) -> Self {
        let (plan, streams) = (&*pipeline, sweep.plan.streams);
        let area = |margin: Margin, extent: Margin| {
            Area::from(&tile).grown(margin).meet(&sweep.wanted.grown(extent))
        };
        let areas = plan.calls.iter().map(|call| area(call.margin, call.extent)).collect();
        let needed = |value: &Value| area(value.margin.unwrap_or_default(), value.extent);
        let early = plan.calls.iter().map(|call| call.lead + call.margin.0[0][0]).fold(0, i32::max);
        mark.taken.resize(sweep.works.len(), i32::MIN);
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
            sweep: sweep.clone(),
            pipeline: pipeline.clone(),
            // One more turn fetches the first rows.
            turn: tile.y.start - early - 1,
            needed: plan.values.iter().map(needed).collect(),
            tile,
            mark,
            areas,
            outflow,
            capacity: most,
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
        let first = task.turn;
        for &value in &plan.ringed {
            let (Value { slots, class, .. }, [oldest, newest]) =
                (&plan.values[value], task.rows(value));
            for y in first + oldest..first + newest {
                task.table[slots.at(y)] = task.new_row(*class);
            }
        }
        for &value in &plan.stored {
            let [oldest, newest] = task.rows(value);
            (first + oldest..=first + newest).for_each(|y| task.find(value, y));
        }
        task
    }

    fn new_row(&mut self, class: usize) -> *mut Line {
        let is_free = |&row: &*mut Line| !self.outflow.needs(self.first_line(row, class));
        let free = self.spare[class].iter().rposition(is_free);
        free.map(|at| self.spare[class].remove(at)).unwrap_or_else(|| {
            let (layers, overhang) = (self.pipeline.classes[class], self.pipeline.overhang);
            let first = self.scratch.wrapping_add(self.used);
            // An odd length spreads the rows over the sets of the caches.
            self.used += ((self.tile.x.len() + 2 * overhang as usize) * layers) | 1;
            assert!(self.used <= self.capacity);
            first.wrapping_offset((overhang - self.tile.x.start) as isize * layers as isize)
        })
    }

    /// Where a ring's row begins. Rows of unlike heights may have their groups 0 in one place.
    fn first_line(&self, row: *mut Line, class: usize) -> *mut Line {
        let groups = self.tile.x.start - self.pipeline.overhang;
        row.wrapping_offset(groups as isize * self.pipeline.classes[class] as isize)
    }

    /// The groups of an area that are computed in a row.
    #[inline]
    fn groups(&self, area: &Area, y: i32) -> Range<i32> {
        self.groups_ahead(area, y, 0)
    }

    /// The same for a call on this row that also makes so many after it.
    #[inline]
    fn groups_ahead(&self, area: &Area, y: i32, ahead: i32) -> Range<i32> {
        if !area.rows.contains(&y) {
            return 0..0;
        }
        let each = (y..=y + ahead).map(|y| self.sweep.layout.trimmed(y, groups(&area.columns)));
        let hull = |a: Range<i32>, b: Range<i32>| a.start.min(b.start)..a.end.max(b.end);
        each.filter(|x| !x.is_empty()).reduce(hull).unwrap_or(0..0)
    }

    /// The columns of those groups that lie in the area.
    #[inline]
    fn columns(area: &Area, x: &Range<i32>) -> Range<isize> {
        let [from, to] = [x.start, x.end].map(|x| x * GROUP as i32);
        from.max(area.columns.start) as isize..to.min(area.columns.end) as isize
    }

    /// The lines of a row that hold the vectors with these columns.
    #[inline]
    fn lines(&self, layers: usize, columns: Range<isize>) -> Range<usize> {
        if columns.is_empty() || layers == 0 {
            return 0..0;
        }
        let line =
            |layer, x: isize| self.sweep.layout.vector.place(layers, layer, x as usize) / GROUP;
        line(0, columns.start)..line(layers - 1, columns.end - 1) + 1
    }

    /// Takes the turns before `until`, and gives the row before which other threads can read its
    /// results. It gives up if a quick form's result is not finite.
    pub fn advance(&mut self, until: i32) -> Option<i32> {
        let (pipeline, mut pointers) = (self.pipeline.clone(), Vec::new());
        self.table[pipeline.slots] = self.outflow.backlog().cast();
        for turn in self.turn..until {
            self.turn = turn;
            for &value in &pipeline.stored {
                self.find(value, turn + self.rows(value)[1] + 1);
            }
            (0..pipeline.calls.len())
                .all(|nth| self.call(&pipeline, nth, &mut pointers))
                .then_some(())?;
        }
        self.turn = until;
        Some(self.outflow.settle(until).max(self.tile.y.start))
    }

    /// Gives the row from which another task must go on. All before it are stored.
    pub fn stop(self) -> (i32, Mark) {
        for (work, partial) in self.sweep.works.iter().zip(self.partials) {
            if let Work::Sink(sink) = work {
                sink.commit(partial);
            }
        }
        (self.turn.max(self.tile.y.start), self.mark)
    }

    #[inline]
    fn rows(&self, value: usize) -> [i32; 2] {
        self.pipeline.values[value].rows.unwrap_or_default()
    }

    #[inline]
    fn home(&self, value: usize, y: i32) -> *mut Line {
        let layers = self.pipeline.values[value].layers as isize;
        self.sweep.homes[value].wrapping_offset(self.sweep.layout.start(y) * layers)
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

    fn call(&mut self, pipeline: &Pipeline, nth: usize, pointers: &mut Vec<*mut Line>) -> bool {
        let (Pipeline { values, calls, .. }, turn) = (pipeline, self.turn);
        let (call, y, area) = (&calls[nth], turn + calls[nth].lead, self.areas[nth].clone());
        for &(made, dy) in &call.made {
            self.table[values[made].slots.at(y + dy)] = self.new_row(values[made].class);
        }
        let x = match call.action {
            Action::Sink { node, .. } if y < self.mark.taken[node] => 0..0,
            Action::Sink { .. } => self.sweep.layout.owned(y, &self.groups(&area, y)),
            _ => self.groups_ahead(&area, y, call.ahead),
        };
        if !x.is_empty() && !self.act(call, &area, y, x.clone(), pointers) {
            return false;
        }
        for &(value, is_asked) in &call.fetches {
            let y = turn + self.rows(value)[1] + 1;
            let (Value { layers, slots, .. }, needed) = (&values[value], &self.needed[value]);
            let lines = |area, x: &Range<i32>| self.lines(*layers, Self::columns(area, x));
            let wanted = lines(needed, &self.groups(needed, y));
            let asked = if is_asked { lines(&area, &x) } else { 0..0 };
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

    fn act(
        &mut self,
        call: &Call,
        area: &Area,
        y: i32,
        x: Range<i32>,
        pointers: &mut Vec<*mut Line>,
    ) -> bool {
        let (works, layout) = (&self.sweep.works, &*self.sweep.layout);
        let row = |value| self.part(value, self.table[self.pipeline.values[value].slots.at(y)], &x);
        match call.action {
            Action::Stage { node, entry } => {
                let Work::Kernel(kernel, _) = &works[node] else { unreachable!("it has stages") };
                let entry = entry.expect("it was made to run");
                pointers.clear();
                pointers.extend(call.pointers.iter().map(|(at, dy)| self.table[at.at(y + dy)]));
                let Range { start: from, end: to } = Self::columns(area, &x);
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
                self.mark.taken[node] = y + 1;
            }
            Action::Verify { value } => {
                // SAFETY: as for a sink. A stage has made the value, so it lies in this task's ring.
                let row = unsafe { &mut *row(value) };
                let first = x.start * GROUP as i32;
                let columns = area.columns.start - first..area.columns.end - first;
                return verify(layout.vector, layout.lanes(Cells::Exact, y, x), columns, row);
            }
            Action::Store { value } => {
                let Value { layers, slots, class, .. } = self.pipeline.values[value];
                let ring = self.first_line(self.table[slots.at(y)], class);
                let (from, to) =
                    (row(value), self.part(value, self.home(value, y), &x).cast::<Line>());
                // SAFETY: as for a sink. No other task has these groups of the buffer, and `new_row`
                // passes over the rows that have yet to leave.
                unsafe {
                    match (self.sweep.plan.streams, Outflow::suits(layers, self.sweep.is_reverse)) {
                        (true, true) => self.outflow.push(ring, y, from, to),
                        (true, false) => stream(from.cast(), to, from.len()),
                        (false, _) => to.copy_from_nonoverlapping(from.cast(), from.len()),
                    }
                }
            }
        }
        true
    }
}
