//! Takes one tile through one sweep. It can pause between turns. It reads its margins where they lie, and computes them again.

mod outflow;

use crate::area::{groups, meet};
use crate::margin::Margin;
use crate::memory::Line;
use crate::pipeline::{Action, Pipeline, Value};
use crate::queue::Work;
use crate::rings::Rings;
use crate::rotation::{Entry, Rotation};
use crate::scans::verify;
use crate::sinks::Partial;
use crate::sweep::Sweep;
use crate::tiling::Tile;
use crate::{Area, Cells, Layout};
use ebbtide_kernels::rows::GROUP;
use outflow::{Outflow, stream};
use std::arch::x86_64::*;
use std::ops::Range;
use std::sync::Arc;

/// The small pages whose addresses share a line of the page table hold so many lines.
const LINES_MAPPED_TOGETHER: usize = 512;

/// A solver's flat fields are stacked in pairs to be summed.
const FLAT_LAYERS: usize = 2;

/// What a task has done that a later one on its tile must not do again.
#[derive(Default)]
pub struct Mark {
    /// By node, the row after the last that a sink has taken.
    taken: Vec<i32>,
}

/// All that a turn needs to know of a call. These lie together, since a stage leaves little in the caches.
struct Step {
    action: Action,
    /// A stage's.
    numbers: *const f64,
    area: Area,
    lead: i32,
    ahead: i32,
    /// Those of its first argument, unless it is a stage.
    layers: u32,
    /// How many it has of the rotation's arguments, and of the task's fetches.
    arguments: u32,
    fetches: u32,
}

/// A stored value, whose next row is found before each turn and prefetched during it.
struct Fetch {
    home: *mut Line,
    /// The cells that are read.
    area: Area,
    /// That row's place in the table, and how far it is from the turn's own.
    entry: u32,
    lead: i32,
    layers: u32,
    /// Whether a stage asks for its own columns.
    is_asked: bool,
    /// Those of that row which are read.
    lines: Range<usize>,
}

pub struct Task {
    sweep: Arc<Sweep>,
    rotation: Arc<Rotation>,
    tile: Tile,
    /// The next.
    turn: i32,
    mark: Mark,
    steps: Vec<Step>,
    fetches: Vec<Fetch>,
    /// Whether its rows are flat and all its own. They lie end to end, so the processor prefetches them.
    is_foreseen: bool,
    outflow: Outflow,
    /// The stages' working memory.
    scratch: *mut Line,
    /// For each entry of the rotation, a pointer to where its row's group 0 would be.
    table: Vec<*mut Line>,
    /// The room for what is looked up there. A lane advances too often to allocate it each time.
    pointers: Vec<*mut Line>,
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
        let Pipeline { values, calls, overhang, .. } = &*pipeline;
        let area = |margin: Margin, extent: Margin| {
            Area::from(&tile).grown(margin).meet(&sweep.wanted.grown(extent))
        };
        let kernel = |node: usize| match &sweep.works[node] {
            Work::Kernel(kernel, wholes) => (kernel, wholes),
            _ => unreachable!("it has stages"),
        };
        let linger = |layers| lingers(&sweep, layers);
        let leaving = pipeline.results().filter(|&layers| linger(layers));
        let rotation = pipeline.rotations[leaving.clone().count().min(1)]
            .get_or_init(|| Rotation::new(&pipeline, linger).into())
            .clone();
        let is_flat = !sweep.plan.streams && values.iter().all(|it| it.layers <= FLAT_LAYERS);
        let abreast = sweep.tiling.tiles.iter().filter(|it| !meet(&it.y, &tile.y).is_empty());
        let is_foreseen = is_flat && abreast.count() == 1;
        let steps = calls.iter().map(|call| {
            let (numbers, layers) = match call.action {
                Action::Stage { node, .. } => (kernel(node).0.numbers.as_ptr(), 0),
                Action::Source { value, .. }
                | Action::Sink { value, .. }
                | Action::Store { value }
                | Action::Verify { value } => (std::ptr::null(), values[value].layers as u32),
            };
            Step {
                action: call.action,
                numbers,
                area: area(call.margin, call.extent),
                lead: call.lead,
                ahead: call.ahead,
                layers,
                arguments: call.rows.len() as u32,
                fetches: call.fetches.len() as u32,
            }
        });
        let fetches = calls.iter().flat_map(|call| &call.fetches).map(|&(value, is_asked)| {
            let Value { layers, margin, extent, rows, .. } = values[value];
            Fetch {
                home: sweep.homes[value],
                area: area(margin.unwrap_or_default(), extent),
                entry: rotation.arrivals[&value] as u32,
                lead: rows.unwrap_or_default()[1] + 1,
                layers: layers as u32,
                is_asked,
                lines: 0..0,
            }
        });
        let (steps, fetches) = (steps.collect(), fetches.collect());
        let early = calls.iter().map(|call| call.lead + call.margin.0[0][0]).fold(0, i32::max);
        // One more turn fetches the first rows.
        let turn = tile.y.start - early - 1;
        mark.taken.resize(sweep.works.len(), i32::MIN);
        let outflow = Outflow::new(leaving.clone().count(), leaving.sum(), pipeline.work());

        let capacity = pipeline.ring_lines(tile.x.len());
        let (scratch, mut used) = (rings.reserve(capacity), pipeline.scratch.div_ceil(GROUP));
        let table = Vec::from_iter(rotation.entries.iter().map(|&entry| match entry {
            Entry::Whole(nth) => {
                let [node, at] = pipeline.wholes[nth];
                kernel(node).1[at].as_ref().expect("it is no field").as_ptr().cast_mut().cast()
            }
            Entry::Backlog => outflow.backlog().cast(),
            Entry::Ring(layers) => {
                let first = scratch.wrapping_add(used);
                // An odd length spreads the rows over the sets of the caches.
                used += ((tile.x.len() + 2 * *overhang as usize) * layers) | 1;
                first.wrapping_offset((overhang - tile.x.start) as isize * layers as isize)
            }
            Entry::Stored(value, row) => {
                home(&sweep.layout, sweep.homes[value], values[value].layers, turn + row)
            }
        }));
        assert!(used <= capacity);
        let partials = sweep.works.iter().map(|_| Partial::default()).collect();
        Self {
            is_foreseen,
            sweep,
            rotation,
            tile,
            turn,
            mark,
            steps,
            fetches,
            outflow,
            scratch,
            table,
            pointers: Vec::new(),
            partials,
        }
    }

    /// Takes the turns before `until`, and gives the row before which other threads can read its
    /// results. It gives up if a quick form's result is not finite.
    pub fn advance(&mut self, until: i32) -> Option<i32> {
        let (rotation, mut pointers) = (self.rotation.clone(), std::mem::take(&mut self.pointers));
        for turn in self.turn..until {
            self.turn = turn;
            self.find_next_rows();
            let (mut arguments, mut fetched) = (&rotation.arguments[..], 0);
            for nth in 0..self.steps.len() {
                let (own, rest) = arguments.split_at(self.steps[nth].arguments as usize);
                arguments = rest;
                self.look_up(own, &mut pointers);
                let x = self.call(nth, &pointers)?;
                let step = &self.steps[nth];
                let fetches = if self.is_foreseen { 0 } else { step.fetches as usize };
                for fetch in &self.fetches[fetched..][..fetches] {
                    self.prefetch(
                        fetch,
                        if fetch.is_asked { columns(&step.area, &x) } else { 0..0 },
                    );
                }
                fetched += step.fetches as usize;
            }
            self.look_up(&rotation.next, &mut pointers);
            self.table.copy_from_slice(&pointers);
        }
        (self.turn, self.pointers) = (until, pointers);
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
    fn look_up(&self, entries: &[u32], pointers: &mut Vec<*mut Line>) {
        let table = &self.table[..];
        pointers.clear();
        pointers.extend(entries.iter().map(|&entry| table[entry as usize]));
    }

    /// It also asks for the ends of each. The first use of a page waits for its address to be looked
    /// up, which in a virtual machine is as slow as memory. Those waits overlap only if they come together.
    fn find_next_rows(&mut self) {
        let layout = &*self.sweep.layout;
        for fetch in &mut self.fetches {
            let (y, layers) = (self.turn + fetch.lead, fetch.layers as usize);
            if !self.is_foreseen {
                let x = computed(layout, &fetch.area, y, 0);
                fetch.lines = lines(layout, layers, columns(&fetch.area, &x));
            }
            self.table[fetch.entry as usize] = home(layout, fetch.home, layers, y);
        }
        for Fetch { entry, lines, .. } in self.fetches.iter().filter(|_| !self.is_foreseen) {
            let some =
                lines.clone().step_by(LINES_MAPPED_TOGETHER).chain(lines.clone().next_back());
            some.for_each(|at| prefetch(self.table[*entry as usize].wrapping_add(at)));
        }
    }

    /// Asks for a value's next row, but for the columns that a stage has `asked` for.
    #[inline]
    fn prefetch(&self, fetch: &Fetch, asked: Range<isize>) {
        let (wanted, asked) =
            (&fetch.lines, lines(&self.sweep.layout, fetch.layers as usize, asked));
        let row = self.table[fetch.entry as usize];
        for lines in
            [wanted.start..asked.start.min(wanted.end), asked.end.max(wanted.start)..wanted.end]
        {
            lines.for_each(|at| prefetch(row.wrapping_add(at)));
        }
    }

    /// Gives the groups on which it has worked, unless it gives up.
    fn call(&mut self, nth: usize, rows: &[*mut Line]) -> Option<Range<i32>> {
        let (step, sweep) = (&self.steps[nth], &*self.sweep);
        let (y, layers, layout) = (self.turn + step.lead, step.layers as usize, &*sweep.layout);
        let x = match (step.action, computed(layout, &step.area, y, step.ahead)) {
            (Action::Sink { node, .. }, _) if y < self.mark.taken[node] => 0..0,
            (Action::Sink { .. }, x) => layout.owned(y, &x),
            (_, x) => x,
        };
        let part = |row: *mut Line| {
            let first = row.wrapping_offset(x.start as isize * layers as isize);
            std::ptr::slice_from_raw_parts_mut(first, x.len() * layers)
        };
        let stored =
            |value: usize| part(home(layout, sweep.homes[value], layers, y)).cast::<Line>();
        match step.action {
            // Even a row with no groups ends the transfer of the one before, whose memory is then free.
            Action::Store { value } if lingers(sweep, layers) => {
                // SAFETY: no other task has these groups of the buffer, and the rotation leaves the
                // row alone until this call's next turn.
                unsafe { self.outflow.push(y, part(rows[0]), stored(value)) }
            }
            _ if x.is_empty() => {}
            Action::Stage { entry, .. } => {
                let entry = entry.expect("it was made to run");
                let Range { start: from, end: to } = columns(&step.area, &x);
                // SAFETY: rings have room for the overhang, and stored fields for a row's length,
                // beyond the groups that are made. The scratch memory is as long as any stage asks.
                unsafe { entry(rows.as_ptr().cast(), from, to, step.numbers, self.scratch.cast()) }
            }
            Action::Source { node, .. } => {
                let Work::Source(source) = &sweep.works[node] else {
                    unreachable!("it is a source")
                };
                // SAFETY: these groups lie in a ring's row, which only this value has.
                source.make(layout, y, x.clone(), unsafe { &mut *part(rows[0]) });
            }
            Action::Sink { node, .. } => {
                let Work::Sink(sink) = &sweep.works[node] else { unreachable!("it is a sink") };
                // SAFETY: these groups are the tile's own, and have been made.
                let row = unsafe { &*part(rows[0]) };
                sink.take(&mut self.partials[node], layout, y, x.clone(), row);
                self.mark.taken[node] = y + 1;
            }
            Action::Verify { .. } => {
                // SAFETY: as for a sink. A stage has made the value, so it lies in this task's ring.
                let row = unsafe { &mut *part(rows[0]) };
                let first = x.start * GROUP as i32;
                let columns = step.area.columns.start - first..step.area.columns.end - first;
                let exact = layout.lanes(Cells::Exact, y, x.clone());
                verify(layout.vector, exact, columns, row).then_some(())?;
            }
            Action::Store { value } => {
                let (from, to) = (part(rows[0]), stored(value));
                // SAFETY: as for a sink. No other task has these groups of the buffer.
                unsafe {
                    match sweep.plan.streams {
                        true => stream(from.cast(), to, from.len()),
                        false => to.copy_from_nonoverlapping(from.cast(), from.len()),
                    }
                }
            }
        }
        Some(x)
    }
}

#[inline]
fn prefetch(line: *mut Line) {
    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
}

/// Whether stored rows with so many layers leave while later stages run.
#[inline]
fn lingers(sweep: &Sweep, layers: usize) -> bool {
    sweep.plan.streams && Outflow::suits(layers, sweep.is_reverse)
}

/// Where group 0 of a row would be, in a buffer that begins at `first`.
#[inline]
fn home(layout: &Layout, first: *mut Line, layers: usize, y: i32) -> *mut Line {
    first.wrapping_offset(layout.start(y) * layers as isize)
}

/// The groups of an area that are computed in a row, or in so many after it.
#[inline]
fn computed(layout: &Layout, area: &Area, y: i32, ahead: i32) -> Range<i32> {
    if !area.rows.contains(&y) {
        return 0..0;
    }
    let each = (y..y + ahead + 1).map(|y| layout.trimmed(y, groups(&area.columns)));
    let hull = |a: Range<i32>, b: Range<i32>| a.start.min(b.start)..a.end.max(b.end);
    each.filter(|x| !x.is_empty()).reduce(hull).unwrap_or(0..0)
}

/// The columns of some groups that lie in an area.
#[inline]
fn columns(area: &Area, x: &Range<i32>) -> Range<isize> {
    let [from, to] = [x.start, x.end].map(|x| x * GROUP as i32);
    from.max(area.columns.start) as isize..to.min(area.columns.end) as isize
}

/// The lines of a row that hold the vectors with these columns.
#[inline]
fn lines(layout: &Layout, layers: usize, columns: Range<isize>) -> Range<usize> {
    if columns.is_empty() || layers == 0 {
        return 0..0;
    }
    let line = |layer, x: isize| layout.vector.place(layers, layer, x as usize) / GROUP;
    line(0, columns.start)..line(layers - 1, columns.end - 1) + 1
}
