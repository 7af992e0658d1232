//! Runs the work on a grid's fields, for a whole block of it, on many threads.
//!
//! A [`Block`] only queues what it is asked for. Every few steps the `queue` becomes a `batch`, which
//! `launch` cuts into `sweep`s. A sweep's `pipeline` is a wavefront of the kernels' row stages, and a
//! `lane` takes it down one tile. Lanes of many sweeps run at once, each a few rows behind those that
//! its `order` names. Only the fields that the caller still holds are kept, and the rest stay in the
//! caches. This crate knows nothing of programs or schedules. `journal/lanes.md` has the design.
//!
//! Several blocks share a frame by a [`Division`]. Each is asked for the same work, and does it on
//! its own cells. They send each other `halos`, and merge their results in `rounds`. A `balancer`
//! slides the cuts, an `itinerary` says where each step runs, and `moves` take the fields there.

mod area;
mod balancer;
mod batch;
mod board;
mod borders;
mod collect;
mod counts;
mod course;
mod cutter;
mod division;
mod halos;
mod itinerary;
mod kept;
mod lane;
mod launch;
mod layout;
mod margin;
mod memoir;
mod memory;
mod milestone;
mod moves;
mod order;
mod pace;
mod parcels;
mod pipeline;
mod points;
mod post;
mod queue;
mod reach;
mod rings;
mod rotation;
mod rounds;
mod row_folds;
mod scans;
mod shelf;
mod shuffle;
mod sinks;
mod slider;
mod solo;
mod sources;
mod spans;
mod stored;
mod strips;
mod sweep;
mod task;
mod team;
mod threads;
mod tiling;
mod window;

pub use area::Area;
pub use division::Division;
pub use itinerary::{Decision, DivisionId};
pub use kept::Keep;
pub use layout::{Cells, Layout};
pub use memoir::{DraftMemoir, Memoir};
pub use milestone::Milestone;
pub use pace::Pace;
pub use parcels::{Absence, Courier, Parcels, partner, ward};
pub use post::{Fault, Inbox, Peers, Post};
pub use queue::Field;
pub use reach::halo_depth;
pub use rings::{OWN_RING_BYTES, Sketch};
pub use scans::stir;
pub use shelf::{Receipt, Shelving, Slot};
pub use slider::Slider;
pub use spans::Span;
pub use stored::Stored;
pub use threads::THREAD_NAME;
pub use tiling::Tuning;

use batch::Plan;
use course::Course;
use ebbtide_ir::{Array, Frame, Fused, Meter};
use ebbtide_kernels::Library;
use margin::Margin;
use memory::Pool;
use points::Points;
use queue::{Pattern, Queue, Work};
use rustc_hash::FxHashMap;
use sinks::{Dense, Sink};
use sources::Source;
use std::collections::VecDeque;
use std::sync::Arc;
use team::Team;
use threads::Threads;
use window::Window;

/// The steps of a batch, forward and in reverse.
pub const SWEEP_STEPS: [usize; 2] = [4, 2];
/// The same for a lone block, which has no halo to keep within. Longer sweeps move less to and from memory.
const LONE_STEPS: [usize; 2] = [4, 4];
/// What a thread's rings usually take at most.
pub const THREAD_BYTES: usize = 4 << 20;
/// The most batches of a round, and the steps after which it ends sooner.
const ROUND_SWEEPS: u64 = 4;
const ROUND_STEPS: [usize; 2] = steps_of(ROUND_SWEEPS);
/// The most steps whose dense arrays are queued, for each of the forward period, if all have as many.
pub const STEPS_QUEUED: usize = steps_of(window::LEAST + 1)[0];
/// The batches by which the first pass may always lead the last round that has come back. They cover
/// the window, a round, and a quick way up and down the tree.
const LEAST_LEAD: u64 = 16;
/// The most, at the start of a job whose cuts may slide, and later.
const SLIDING_LEADS: [u64; 2] = [8, 28];
/// The most batches that such a job queues, since new cuts come after all of them.
const SLIDING_WINDOW: u64 = 64;
/// `LEAST_LEAD` in steps, if batches have the usual length.
pub const STEPS_AHEAD: usize = steps_of(LEAST_LEAD)[0];
/// An inner loop's turns are cut into sweeps too, since margins grow with every kernel.
const MOST_QUEUED: usize = 96;

const fn steps_of(sweeps: u64) -> [usize; 2] {
    [sweeps as usize * SWEEP_STEPS[0], sweeps as usize * SWEEP_STEPS[1]]
}

pub enum Operand {
    Field(Field),
    Whole(Array),
}

/// What will leave the fields, once its sweep has run.
#[derive(Clone)]
pub struct Pending {
    sink: Arc<Sink>,
    sweep: u64,
}

pub struct Block {
    /// First, so that they end before the memory and the code that they use are dropped.
    threads: Threads,
    /// That of the division in which the queue will run.
    layout: Arc<Layout>,
    library: Arc<Library>,
    pool: Arc<Pool>,
    /// What the pool may hold while any of that is spare, and what it does hold.
    room_bytes: usize,
    pool_bytes: usize,
    /// The part of that room which only moves take, unless nothing else is left.
    moving_bytes: usize,
    /// Where the fields lay that the last two moves of repeats took.
    formers: [Vec<queue::Former>; 2],
    tuning: Tuning,
    queue: Queue,
    /// Whether its steps are.
    is_reverse: bool,
    /// Whether they belong to a sweep that is not needed yet.
    is_early: bool,
    /// Whether any have been reversed.
    has_turned: bool,
    /// The batches so far, those that are known to have ended, and the jobs of all.
    submitted: u64,
    ended: u64,
    jobs: u64,
    window: Window,
    counts: counts::Counts,
    lead: u64,
    plans: FxHashMap<Pattern, Arc<Plan>>,
    /// By the address of their cells.
    points: FxHashMap<usize, Arc<Points>>,
    kinks: (u64, VecDeque<Pending>),
    unwritten: Option<shelf::Unwritten>,
    /// The last jobs that wrote to the log and to the shelf. A file takes only one write at a time.
    last_writes: [Option<Arc<order::Progress>>; 2],
    /// Unless it is alone.
    team: Option<Team>,
}

impl Block {
    /// The calling thread is one of the `threads`.
    pub fn new(frame: &Frame, library: Arc<Library>, threads: usize) -> Self {
        let tuning = Tuning { steps: LONE_STEPS, fused: LONE_STEPS, ..Tuning::default() };
        Self::tuned(frame, library, threads, tuning)
    }

    /// The same with other thresholds, so that tests can give small grids every shape of sweep.
    pub fn tuned(frame: &Frame, library: Arc<Library>, threads: usize, tuning: Tuning) -> Self {
        // It waits for no other, and a deeper queue would only delay its checkpoints.
        let tuning = Tuning { window: [tuning.window[0]; 2], ..tuning };
        Self::of(frame, Layout::new(frame), library, threads, tuning, None)
    }

    /// One of several. The calling thread then only queues, beside the `threads`, unless there are none.
    pub fn among(
        frame: &Frame,
        library: Arc<Library>,
        threads: usize,
        tuning: Tuning,
        peers: Peers,
    ) -> Self {
        if peers.division.blocks() == 1 {
            return Self::tuned(frame, library, threads, tuning);
        }
        let layout = Layout::of(frame, &peers.division, peers.block);
        let steps = [0, 1].map(|way| tuning.steps[way] * peers.division.periods()[way]);
        let most = if peers.division.may_slide() { SLIDING_WINDOW } else { u64::MAX };
        let window = tuning.window.map(|batches| batches.min(most));
        Self::of(frame, layout, library, threads, Tuning { steps, window, ..tuning }, Some(peers))
    }

    fn of(
        frame: &Frame,
        mut layout: Layout,
        library: Arc<Library>,
        threads: usize,
        tuning: Tuning,
        peers: Option<Peers>,
    ) -> Self {
        layout.vector = library.lanes;
        let layout = Arc::new(layout);
        let threads = Threads::new(threads, peers.clone(), tuning.shuffle);
        let course = |peers| Course::new(frame, peers, &layout, threads.count());
        let team = peers.as_ref().map(|peers| Team::new(peers, course(peers), &tuning));
        threads.add_ring_room(threads.count() * tuning.thread_bytes);
        let (pool, queue, [is_reverse, has_turned], window, plans, points, kinks) =
            Default::default();
        Self {
            threads,
            layout,
            library,
            pool,
            room_bytes: usize::MAX,
            pool_bytes: 0,
            moving_bytes: 0,
            formers: Default::default(),
            tuning,
            queue,
            is_reverse,
            is_early: false,
            has_turned,
            submitted: 0,
            ended: 0,
            jobs: 0,
            window,
            counts: Default::default(),
            lead: LEAST_LEAD,
            plans,
            points,
            kinks,
            unwritten: None,
            last_writes: Default::default(),
            team,
        }
    }

    /// A batch may end here, so fields that are no longer needed should have been dropped.
    pub fn begin_step(&mut self, is_reverse: bool) -> Result<(), Fault> {
        let (steps, reach) = (self.queue.steps(), self.queue.reach as usize);
        // Ending it within the step would store more fields.
        let would_pass = |team: &Team| reach * (steps + 1) > team.depth as usize * steps;
        if is_reverse != self.is_reverse
            || steps >= self.tuning.steps[usize::from(is_reverse)]
            || self.team.as_ref().is_some_and(would_pass)
        {
            self.flush();
            self.advance(0, 0)?;
        }
        // The first repeats are of the last steps, so all must know by then whether those were logged.
        if is_reverse && !std::mem::replace(&mut self.has_turned, true) {
            self.await_round(self.submitted)?;
            self.team.iter_mut().for_each(|team| team.sure = self.submitted);
        }
        if is_reverse && !self.is_reverse {
            // A block may then wait for what a repeat has sampled, whether or not the others do.
            self.close_round(self.submitted);
        }
        self.is_reverse = is_reverse;
        self.queue.begin_step();
        Ok(())
    }

    /// Begins or ends a piece of a sweep that is not needed yet. That keeps to buffers of its own, so
    /// that no other repeats wait for it. All blocks must call this alike.
    pub fn set_early(&mut self, is_early: bool) {
        self.flush();
        // The other repeats may need the room of a state that it is writing.
        self.end_shelving();
        self.is_early = is_early;
    }

    /// Comes before a forward step of a loop begins. A `step` must always have the same `state`.
    pub fn name_state<'a>(&mut self, step: u64, state: impl IntoIterator<Item = &'a Field>) {
        if self.team.is_some() {
            // Every pass then ends its sweeps at the same steps.
            if step.is_multiple_of(self.tuning.steps[0] as u64) {
                self.flush();
            }
            self.await_log(step);
            (0..).zip(state).for_each(|(place, field)| _ = field.name().set((step, place)));
        }
    }

    /// Within a step, where what follows would widen the margins of all that came before. Such
    /// batches are too unequal to keep threads busy by following one another.
    pub fn end_batch(&mut self) {
        self.tuning.followers = 1;
        self.flush();
    }

    /// Those that all the work so far lies in.
    pub fn batches(&self) -> u64 {
        self.submitted + u64::from(self.queue.len() > 0)
    }

    /// The batches whose results had come when it last looked. That depends on timing.
    pub fn merged(&self) -> u64 {
        self.team.as_ref().map_or(self.ended, |team| team.rounds.merged)
    }

    /// The repeated steps that needed no halos but those on disk.
    pub fn offline_steps(&self) -> u64 {
        self.team.as_ref().map_or(0, |team| team.offline_steps)
    }

    /// From `[layers, rows, columns]` of the frame.
    pub fn import(&mut self, dense: Array) -> Field {
        let frame = Area::whole(self.layout.frame);
        let layers = dense.len() / frame.cells();
        self.source(Source::Dense(dense, frame), layers)
    }

    /// The same from an area of the frame. It is zero elsewhere.
    pub fn import_area(&mut self, dense: Array, area: Area, layers: usize) -> Field {
        assert_eq!(dense.len(), layers * area.cells());
        self.source(Source::Dense(dense, area), layers)
    }

    /// The only cells of the frame that it needs of what is imported now.
    pub fn held(&self) -> &Area {
        &self.layout.held
    }

    /// That of the present division.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// That of the planned division.
    pub fn home(&self) -> &Layout {
        self.team.as_ref().map_or(&self.layout, |team| &team.course.home)
    }

    /// The [`cost`](Layout::cost) of all the loops' steps that one of several has queued.
    pub fn cost(&self) -> u64 {
        self.team.as_ref().map_or(0, |team| team.course.cost)
    }

    /// With one number for each layer.
    pub fn fill(&mut self, profile: Array) -> Field {
        let layers = profile.len();
        self.source(Source::Profile(profile), layers)
    }

    /// With one number for each layer and each row of the frame.
    pub fn fill_rows(&mut self, lines: Array) -> Field {
        let layers = lines.len() / self.layout.frame[0];
        self.source(Source::Lines(lines), layers)
    }

    /// As [`Op::Spread`](ebbtide_ir::Op::Spread).
    pub fn spread(&mut self, cells: Arc<[usize]>, values: Array, layers: usize) -> Field {
        let points = self.points(cells);
        self.source(Source::Spread(points, values), layers)
    }

    /// `layers` are those of each output.
    pub fn kernel(
        &mut self,
        call: &Arc<Fused>,
        args: Vec<Operand>,
        layers: &[usize],
    ) -> Vec<Field> {
        let cells: usize = self.layout.frame.iter().product();
        let length = |arg: &Operand| match arg {
            Operand::Field(field) => field.layers() * cells,
            Operand::Whole(array) => array.len(),
        };
        let lengths = args.iter().map(length).chain(layers.iter().map(|layers| layers * cells));
        assert!(lengths.eq(call.lengths.iter().copied()));
        let parted = args.into_iter().map(|arg| match arg {
            Operand::Field(field) => (Some(field), None),
            Operand::Whole(array) => (None, Some(array)),
        });
        let (fields, wholes): (Vec<_>, _) = parted.unzip();
        let mut reaches = self.reaches(call, &fields, layers.len());
        let passes = |team: &Team| reaches.iter().any(|reach| reach.widest() > team.depth);
        if self.queue.len() >= MOST_QUEUED || self.team.as_ref().is_some_and(passes) {
            self.flush();
            reaches = self.reaches(call, &fields, layers.len());
        }
        let (args, outs) = (fields.iter().map(Option::as_ref), layers.iter().copied().zip(reaches));
        self.queue.push(Work::Kernel(call.clone(), wholes), args, outs)
    }

    /// The exact sums of so many equal runs of layers.
    pub fn total(&mut self, field: &Field, totals: usize) -> Pending {
        assert!(field.layers().is_multiple_of(totals));
        self.sink(field, Sink::Totals(totals, vec![Default::default(); totals].into()))
    }

    /// The exact sum, the least or the greatest of each layer's cells in each row of the frame.
    pub fn fold_rows(&mut self, field: &Field, kind: ebbtide_ir::Reduction) -> Pending {
        let count = field.layers() * self.layout.frame[0];
        self.sink(field, Sink::Rows(row_folds::RowFolds::new(kind, count)))
    }

    /// As [`Op::Sample`](ebbtide_ir::Op::Sample).
    pub fn sample(&mut self, field: &Field, cells: Arc<[usize]>) -> Pending {
        let samples = Dense::zeros(field.layers() * cells.len());
        let points = self.points(cells);
        self.sink(field, Sink::Sample(points, samples))
    }

    /// One element, whose bits are the checksum of the exact cells. It is taken in the field's
    /// own division, which it then stays in, so that looking at an old snapshot moves nothing.
    pub fn checksum(&mut self, field: &Field) -> Pending {
        if field.division().is_some_and(|id| id != self.layout.division) {
            // The queue may be about to move it.
            self.flush();
            self.enter(field.layout().division);
        }
        self.sink(field, Sink::Checksum(0.into()))
    }

    /// Every block gets the result for the whole frame.
    pub fn wait(&mut self, pending: &Pending) -> Result<Array, Fault> {
        if pending.sweep == self.submitted {
            self.threads.is_coming = true;
            self.flush();
            self.threads.is_coming = false;
        }
        self.await_round(pending.sweep + 1).map(|()| pending.sink.result())
    }

    /// Whether this block could wait for it, though the others do not.
    pub fn is_on_its_way(&self, pending: &Pending) -> bool {
        self.team.iter().all(|team| pending.sweep < team.rounds.closed)
    }

    /// As `[layers, rows, columns]` of the frame.
    pub fn export(&mut self, fields: &[Field], cells: Cells) -> Result<Vec<Array>, Fault> {
        let plane: usize = self.layout.frame.iter().product();
        let start = |field: &Field| {
            self.sink(field, Sink::Export(cells, Dense::zeros(field.layers() * plane)))
        };
        let pending = Vec::from_iter(fields.iter().map(start));
        pending.iter().map(|pending| self.wait(pending)).collect()
    }

    /// Counts the exact cells that are not zero.
    pub fn count_kinks(&mut self, field: &Field) {
        // A fault lasts, so the next wait gives it.
        _ = self.add_kinks(self.submitted.saturating_sub(self.ahead()));
        let pending = self.sink(field, Sink::Count(0.into()));
        self.kinks.1.push_back(pending);
    }

    /// Those counted since it was last called.
    pub fn take_kinks(&mut self) -> Result<u64, Fault> {
        self.add_kinks(u64::MAX)?;
        self.advance(0, 0).map(|()| std::mem::take(&mut self.kinks.0))
    }

    /// Waits until this block has sent all that the others need of it. It may then be dropped.
    pub fn finish(&mut self) -> Result<(), Fault> {
        let closed = self.team.as_ref().map_or(0, |team| team.rounds.closed);
        self.advance(self.submitted, closed)
    }

    /// From now on it keeps freed fields for reuse only while all its fields take no more than this.
    pub fn set_room(&mut self, bytes: usize) {
        self.room_bytes = bytes;
    }

    /// Comes before the caller takes memory that fields may have had.
    #[inline]
    pub fn make_room(&mut self) {
        if self.pool_bytes > self.room_bytes {
            self.fit_pool();
        }
    }

    /// It also charges the pool to this thread's meter.
    fn fit_pool(&mut self) {
        let is_over = self.pool.bytes() > self.room_bytes && self.pool.has_spare();
        // A fault lasts, so the next wait gives it.
        if is_over && self.advance(self.submitted, 0).is_ok() {
            self.pool.trim(self.room_bytes, self.ended);
        }
        let before = std::mem::replace(&mut self.pool_bytes, self.pool.bytes());
        Meter::default().install().plus(self.pool_bytes as isize - before as isize).install();
    }

    /// Lets its tasks have this much working memory beyond their threads' own. It comes before any work.
    pub fn lend(&mut self, bytes: usize) {
        self.threads.add_ring_room(bytes);
    }

    /// Lets the queue be deeper while its dense arrays take no more than this.
    pub fn set_queue_room(&mut self, bytes: usize) {
        self.window.room_bytes = bytes;
    }

    /// Lets it be so many forward steps ahead of the results. All blocks must say the same, before any work.
    pub fn set_lead(&mut self, steps: usize) {
        self.lead = LEAST_LEAD.max((steps / self.tuning.steps[0]) as u64);
    }

    fn add_kinks(&mut self, before_sweep: u64) -> Result<(), Fault> {
        while let Some(pending) = self.kinks.1.pop_front_if(|pending| pending.sweep < before_sweep)
        {
            self.kinks.0 += self.wait(&pending)?[0].to_bits();
        }
        Ok(())
    }

    /// A lone block has no halo to keep within, and so does not count.
    fn reaches(&mut self, call: &Fused, args: &[Option<Field>], outputs: usize) -> Vec<Margin> {
        match &mut self.team {
            Some(team) => team.reaches((&self.library, call.kernel), args, outputs),
            None => vec![Margin::default(); outputs],
        }
    }

    fn points(&mut self, cells: Arc<[usize]>) -> Arc<Points> {
        // A list that nobody else holds cannot come again.
        if Arc::strong_count(&cells) == 1 {
            return Points::new(cells).into();
        }
        self.points
            .entry(cells.as_ptr().addr())
            .or_insert_with(|| Points::new(cells).into())
            .clone()
    }

    fn source(&mut self, source: Source, layers: usize) -> Field {
        self.queue.push(Work::Source(source), [], [(layers, Margin::default())]).remove(0)
    }

    fn sink(&mut self, field: &Field, sink: Sink) -> Pending {
        let sink = Arc::new(sink);
        self.queue.push(Work::Sink(sink.clone()), [Some(field)], []);
        Pending { sink, sweep: self.submitted }
    }

    /// A step that is repeated soon after its halos were kept waits for one round, and not for them all.
    fn await_log(&mut self, step: u64) {
        if let Some(batch) = self.team.as_ref().and_then(|team| team.kept.as_ref()?.doubt(step)) {
            // A fault lasts, so the next wait gives it.
            _ = self.await_round(batch + 1);
            self.team.iter_mut().for_each(|team| team.sure = team.sure.max(batch + 1));
        }
    }

    /// Waits until so many batches have all blocks' results.
    fn await_round(&mut self, batches: u64) -> Result<(), Fault> {
        self.close_round(batches);
        self.advance(batches, batches)
    }

    /// Ends the open round, if it has any of so many batches.
    fn close_round(&mut self, batches: u64) {
        if let Some(team) = self.team.as_mut().filter(|team| team.rounds.closed < batches) {
            team.close_round(self.submitted);
        }
    }

    /// The most batches since the last whose round has come back.
    fn ahead(&self) -> u64 {
        // New cuts hold only once all have waited for them, and the first are the most urgent.
        let slides = self.team.iter().any(|team| team.peers.division.may_slide());
        let [first, most] = SLIDING_LEADS;
        let most = if slides { (self.submitted / 4).clamp(first, most) } else { u64::MAX };
        self.lead.min(most) + if self.has_turned { self.tuning.window[1] } else { 0 }
    }

    /// Waits until so many batches have ended here, and so many have all blocks' results.
    fn advance(&mut self, ended: u64, merged: u64) -> Result<(), Fault> {
        loop {
            let now = self.threads.ended()?;
            self.note_ended(now);
            let mut is_over = now >= ended;
            if let Some(Team { rounds, course, .. }) = &mut self.team {
                rounds
                    .advance(now, &self.threads, |efforts| course.judge(efforts))
                    .inspect_err(|&x| self.threads.fail(x))?;
                is_over &= rounds.merged >= merged;
            }
            if is_over {
                return Ok(());
            }
            self.threads.await_news();
        }
    }

    fn flush(&mut self) {
        let batch = std::mem::take(&mut self.queue).close();
        if batch.works.is_empty() {
            return;
        }
        self.window.add(&batch.works);
        self.launch(batch);
        let is_due = |team: &&mut Team| {
            team.rounds.closed + ROUND_SWEEPS <= self.submitted
                || team.steps >= ROUND_STEPS[usize::from(self.is_reverse)]
        };
        if let Some(team) = self.team.as_mut().filter(is_due) {
            team.close_round(self.submitted);
        }
        let running = self.window.fit(self.tuning.window[usize::from(self.has_turned)]);
        let [ended, merged] = [running, self.ahead()].map(|x| self.submitted.saturating_sub(x));
        self.team.iter_mut().for_each(|team| team.sure = team.sure.max(merged));
        // A fault lasts, so the next wait gives it.
        _ = self.advance(ended, merged);
    }
}
