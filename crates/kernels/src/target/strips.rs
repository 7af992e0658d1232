// Runs the table of tasks of a kernel that works in strips, and copies its rows in and out.
// Lane `l` of a row's vector `i` holds column `l * vectors + i` of the block.

use crate::MOST_ARGUMENTS;
use crate::prelude::*;

const N: usize = LANES as usize;
/// The elements in a line of the cache.
const LINE: isize = 8;
/// How many slots of the queue the prefetching may be ahead of the copying.
const DISTANCE: isize = 96;

/// An array with an element for each index. The library's own functions for this are not inlined.
macro_rules! each {
    ($index:ident in $count:expr => $element:expr) => {{
        let mut elements: [_; $count] = core::mem::zeroed();
        for $index in 0..$count as isize {
            elements[$index as usize] = $element;
        }
        elements
    }};
}

pub struct Pipeline {
    /// The most columns in a block.
    pub capacity: isize,
    /// How far to the left and to the right an output depends on anything.
    pub reach: [isize; 2],
    pub least_vectors: isize,
    pub walks: [isize; 2],
    /// How many turns early a share starts.
    pub warm_up: isize,
    /// Where the prefetching queue and the rings start in scratch memory.
    pub queue: isize,
    pub rings: isize,
    pub tasks: &'static [Task],
}

pub struct Task {
    pub lead: isize,
    pub rows: [isize; 2],
    pub wanted: [isize; 2],
    pub writes: &'static [Ring],
    pub work: Work,
}

pub enum Work {
    Load(Port),
    Stage(Stage),
    Store(Port),
}

pub struct Stage {
    /// The quick form and the guarded one.
    pub run: [unsafe fn(&Call); 2],
    pub rows: &'static [Place],
    pub masks: &'static [Cells],
    /// How many slots of the prefetching queue it gets through. A slot has one layer of one row.
    pub slots: isize,
}

pub struct Port {
    pub array: usize,
    pub cells: Cells,
    pub ring: Ring,
}

pub enum Place {
    Ring(Ring),
    Array(usize),
}

pub struct Ring {
    pub start: isize,
    pub stride: isize,
    pub layers: isize,
}

/// Margins from the frame's edges. They are negative along an axis that is broadcast.
pub struct Cells {
    pub low: [isize; 2],
    pub high: [isize; 2],
}

/// What a stage is told.
#[derive(Clone, Copy)]
pub struct Call {
    pub rows: *const *mut f64,
    /// For each mask, the first column and the end.
    pub limits: *const [f64; 2],
    pub scratch: *mut f64,
    pub numbers: *const f64,
    pub vectors: isize,
    /// The lines to prefetch.
    queue: *mut *mut f64,
    /// The frame's column in each lane of the first vector.
    first: V,
}

impl Call {
    #[inline(always)]
    pub unsafe fn ahead(&self, i: isize, slots: isize) -> *mut *mut f64 {
        self.queue.offset((i as usize * N / LINE as usize) as isize * slots)
    }

    #[inline(always)]
    pub unsafe fn columns(&self, i: isize) -> V {
        op_add(self.first, splat(i as f64))
    }
}

#[inline(always)]
pub unsafe fn between(columns: V, [low, end]: [f64; 2]) -> M {
    and(op_lessequal(splat(low), columns), op_less(columns, splat(end)))
}

/// Where in a row the columns `by` to the right of vector `i` lie. Past either end, they are in
/// the next lane of a vector at the other end.
#[inline(always)]
pub fn beside(i: isize, by: isize, vectors: isize, layers: isize) -> isize {
    match i + by {
        to if by < 0 && to < 0 => (to + vectors) * layers * LANES - 1,
        to if by > 0 && to >= vectors => (to - vectors) * layers * LANES + 1,
        to => to * layers * LANES,
    }
}

/// Some of the frame's columns, which are walked down together.
struct Block {
    frame: [isize; 2],
    first: isize,
    /// The columns whose outputs are right.
    kept: [isize; 2],
    arrays: *const *mut f64,
    rings: *mut f64,
    call: Call,
}

/// One row of an array, in all its layers.
struct Row {
    /// Where the block's first column would be.
    start: *mut f64,
    /// The elements before that, and from there to the end in the last layer.
    room: [isize; 2],
    plane: isize,
    layers: isize,
    /// The frame's columns that it has.
    columns: [isize; 2],
}

impl Pipeline {
    #[inline(never)]
    pub unsafe fn run(&self, guarded: bool, arrays: *const *mut f64, scratch: *mut f64, numbers: *const f64, share: [isize; 2]) -> Verdict {
        let frame = [*numbers as isize, *numbers.add(1) as isize];
        let queue = at(scratch, self.queue).cast::<*mut f64>();
        let [own, last] = share_of([self.walks[0], frame[0] - self.walks[1]], share);
        let start = self.walks[0].max(own - self.warm_up);
        let overlap = self.reach[0] + self.reach[1];
        let inner = (frame[1] - overlap).max(1);
        let blocks = (inner - 1) / (self.capacity - overlap).max(1) + 1;
        let step = (inner - 1) / blocks.max(1) + 1;
        let (mut first, mut found) = (0, Findings::none());
        while first < inner {
            let end = (first + step + overlap).min(frame[1]);
            let vectors = ((end - first + LANES - 1) / LANES).max(self.least_vectors);
            let columns = each!(lane in N => (first + lane * vectors) as f64);
            let (rows, limits) = (core::ptr::null(), core::ptr::null());
            let call = Call { rows, limits, scratch, numbers, vectors, queue, first: core::mem::transmute(columns) };
            let kept = [
                if first == 0 { 0 } else { first + self.reach[0] },
                if first + step >= inner { frame[1] } else { end - self.reach[1] },
            ];
            let block = Block { frame, first, kept, arrays, rings: at(scratch, self.rings), call };
            let mut ahead = Lookahead { walk: start, next: 0, row: scratch, plane: 0, layers: 0, asked: 0, copied: 0 };
            for walk in start..last {
                for task in self.tasks {
                    let j = walk + task.lead;
                    match &task.work {
                        _ if !block.has(task.wanted, j) => {}
                        Work::Store(port) if walk < own => ahead.copied += port.ring.layers,
                        _ => self.perform(&block, task, j, guarded, &mut ahead, &mut found),
                    }
                }
            }
            first += step;
        }
        found.verdict()
    }

    #[inline(always)]
    unsafe fn perform(&self, block: &Block, task: &Task, j: isize, guarded: bool, ahead: &mut Lookahead, found: &mut Findings) {
        match &task.work {
            _ if !block.has(task.rows, j) => {
                for ring in task.writes {
                    block.ring_row(ring, j).write_bytes(0, (block.call.vectors * ring.layers) as usize * N);
                }
            }
            Work::Load(port) => {
                block.load(&block.row(port, j), block.ring_row(&port.ring, j));
                ahead.copied += port.ring.layers;
            }
            Work::Store(port) => {
                block.store(&block.row(port, j), block.ring_row(&port.ring, j), &mut found.watch);
                ahead.copied += port.ring.layers;
            }
            Work::Stage(stage) => {
                ahead.fill_queue(self, block, stage.slots);
                block.stage(stage, j, guarded);
            }
        }
    }
}

/// Goes through the copies before the walk does, so that stages can prefetch their rows.
struct Lookahead {
    /// Its place: a turn, and a task.
    walk: isize,
    next: usize,
    /// What is left of the row at hand.
    row: *mut f64,
    plane: isize,
    layers: isize,
    /// The layers that it has passed, and those that the walk has.
    asked: isize,
    copied: isize,
}

impl Lookahead {
    #[inline(always)]
    unsafe fn fill_queue(&mut self, pipeline: &Pipeline, block: &Block, slots: isize) {
        while self.asked < self.copied {
            self.next_layer(pipeline, block);
        }
        let (lines, mut entries) = (block.lines(), block.call.queue);
        for _ in 0..slots {
            let is_due = self.asked < self.copied + DISTANCE;
            let start = if is_due { self.next_layer(pipeline, block) } else { block.call.scratch };
            // The row before has brought any line that the two share.
            let (start, mut line) = (at(start, LINE - 1), 0);
            while line < lines {
                store(entries.offset(line).cast(), addresses(at(start, line * LINE)));
                line = index(line + LANES);
            }
            entries = entries.offset(lines);
        }
    }

    #[inline(always)]
    unsafe fn next_layer(&mut self, pipeline: &Pipeline, block: &Block) -> *mut f64 {
        if self.layers == 0 {
            self.next_row(pipeline, block);
        }
        (self.layers, self.asked) = (self.layers - 1, self.asked + 1);
        let after = at(self.row, self.plane);
        core::mem::replace(&mut self.row, after)
    }

    #[inline(never)]
    unsafe fn next_row(&mut self, pipeline: &Pipeline, block: &Block) {
        while self.walk < block.frame[0] - pipeline.walks[1] {
            while let Some(task) = pipeline.tasks.get(self.next) {
                self.next += 1;
                let (Work::Load(port) | Work::Store(port)) = &task.work else { continue };
                let j = self.walk + task.lead;
                if block.has(task.wanted, j) && block.has(task.rows, j) {
                    let row = block.row(port, j);
                    (self.row, self.plane, self.layers) = (row.start, row.plane, row.layers);
                    return;
                }
            }
            (self.walk, self.next) = (self.walk + 1, 0);
        }
        (self.row, self.plane, self.layers) = (block.call.scratch, 0, isize::MAX);
    }
}

impl Block {
    #[inline(always)]
    fn has(&self, [low, high]: [isize; 2], j: isize) -> bool {
        low <= j && j < self.frame[0] - high
    }

    #[inline(always)]
    fn ring_row(&self, ring: &Ring, j: isize) -> *mut f64 {
        at(self.rings, ring.start + j * ring.stride)
    }

    #[inline(always)]
    unsafe fn row(&self, Port { array, cells: Cells { low, high }, ring }: &Port, j: isize) -> Row {
        let extent = |axis: usize| if low[axis] < 0 { 1 } else { self.frame[axis] - low[axis] - high[axis] };
        let index = |axis: usize, cell: isize| if low[axis] < 0 { 0 } else { cell - low[axis] };
        let (plane, before) = (extent(0) * extent(1), index(0, j) * extent(1) + index(1, self.first));
        let (start, columns) = (at(*self.arrays.add(*array), before), [low[1], self.frame[1] - high[1]]);
        Row { start, room: [before, plane - before], plane, layers: ring.layers, columns }
    }

    /// The lines of the cache that a row of one layer fills, and so the entries in a slot.
    #[inline(always)]
    fn lines(&self) -> isize {
        (self.call.vectors * LANES + LINE - 1) / LINE
    }

    #[inline(always)]
    unsafe fn stage(&self, stage: &Stage, j: isize, guarded: bool) {
        let mut rows = core::mem::MaybeUninit::<[*mut f64; MOST_ARGUMENTS]>::uninit();
        let mut limits = core::mem::MaybeUninit::<[[f64; 2]; MOST_ARGUMENTS]>::uninit();
        let (rows, limits) = (rows.as_mut_ptr().cast::<*mut f64>(), limits.as_mut_ptr().cast::<[f64; 2]>());
        for (nth, place) in stage.rows.iter().enumerate() {
            *rows.add(nth) = match place {
                Place::Ring(ring) => self.ring_row(ring, j),
                Place::Array(array) => *self.arrays.add(*array),
            };
        }
        for (nth, Cells { low, high }) in stage.masks.iter().enumerate() {
            let end = if self.has([low[0], high[0]], j) { self.frame[1] - high[1] } else { 0 };
            *limits.add(nth) = [low[1] as f64, end as f64];
        }
        stage.run[guarded as usize](&Call { rows, limits, ..self.call });
    }

    /// Fills a ring's row, with zeros where the array has no cells.
    #[inline(never)]
    unsafe fn load(&self, row: &Row, ring: *mut f64) {
        let (vectors, layers) = (self.call.vectors, row.layers);
        let cell = |i: isize, layer: isize| at(ring, (i * layers + layer) * LANES);
        if row.columns[0] < 0 {
            for i in 0..vectors {
                for layer in 0..layers {
                    store(cell(i, layer), load_one(at(row.start, layer * row.plane)));
                }
            }
            return;
        }
        let mut i = 0;
        while i < vectors {
            let count = (vectors - i).min(LANES);
            // Whole vectors take in other rows' cells, but must not leave the array.
            if count == 1 || row.room[0] + i < 0 || (LANES - 1) * vectors + i + LANES > row.room[1] {
                for lane in 0..LANES {
                    let column = lane * vectors + i;
                    let is_held = (row.columns[0]..row.columns[1]).contains(&(self.first + column));
                    let (from, plane) = if is_held { (at(row.start, column).cast_const(), row.plane) } else { (&0.0 as *const f64, 0) };
                    for layer in 0..layers {
                        *at(cell(i, layer), lane) = *from.offset(layer * plane);
                    }
                }
                i += 1;
                continue;
            }
            let limits = [row.columns[0] as f64, row.columns[1] as f64];
            let masks = each!(n in N => between(self.call.columns(i + n), limits));
            for layer in 0..layers {
                let from = at(row.start, layer * row.plane + i);
                let strips = transpose(each!(lane in N => load(at(from, lane * vectors))));
                for n in 0..N {
                    if count == LANES || (n as isize) < count {
                        store(cell(i + n as isize, layer), keep(masks[n], strips[n]));
                    }
                }
            }
            i += count;
        }
    }

    /// Writes the block's part of an output's row.
    #[inline(never)]
    unsafe fn store(&self, row: &Row, ring: *mut f64, watch: &mut V) {
        let (vectors, layers) = (self.call.vectors, row.layers);
        let cell = |i: isize, layer: isize| at(ring, (i * layers + layer) * LANES);
        let (low, end) = (row.columns[0].max(self.kept[0]), row.columns[1].min(self.kept[1]));
        // One watch for each lane, or every store would wait for the last.
        let (mut i, mut watches) = (0, [splat(0.0); N]);
        while i < vectors {
            let count = (vectors - i).min(LANES);
            let column = |lane: isize| lane * vectors + i;
            if count == 1 {
                for lane in 0..LANES {
                    let is_kept = (low..end).contains(&(self.first + column(lane)));
                    for layer in 0..if is_kept { layers } else { 0 } {
                        *at(row.start, layer * row.plane + column(lane)) = *at(cell(i, layer), lane);
                    }
                }
                let cells = between(self.call.columns(i), [low as f64, end as f64]);
                for layer in 0..layers {
                    watches[0] = op_add(watches[0], add_zero_times(splat(0.0), cells, load(cell(i, layer))));
                }
            } else {
                let (low, end) = (low - self.first, end - self.first);
                let masks = each!(lane in N => lanes_within(true, low - column(lane), (end - column(lane)).min(count)));
                for layer in 0..layers {
                    let runs = transpose(each!(n in N => load(cell(i + n.min(count - 1), layer))));
                    for lane in 0..N {
                        let to = at(row.start, layer * row.plane + column(lane as isize));
                        output(to, masks[lane], runs[lane], &mut watches[lane]);
                    }
                }
            }
            i += count;
        }
        for lane in 0..N {
            *watch = op_add(*watch, watches[lane]);
        }
    }
}
