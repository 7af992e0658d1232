//! Hands a whole-grid program's work on fields to a block's engine.
//!
//! A field in a slot is a handle, and so is what has been asked of one and is not yet known.

mod awaited;
mod bands;
mod copies;
mod estate;
mod halos;
mod later;
mod links;
mod samples;
mod shards;
mod shelf;
mod stored;
mod testament;
mod witnesses;

pub use copies::{Copies, Shipment};
pub use estate::{Estate, Holding, Testament};
pub use halos::KeptHalos;
pub use links::Links;
pub use shards::{read_shards, write_shard};
pub use stored::{read, write};

use super::engine::{Engine, Failure, Fields};
use super::shelf::{Rows, Unlabelled};
use super::{Counters, Stop, Surroundings};
use crate::code::{FieldWork, SWEEP_TURNS, part_in};
use crate::{Boundary, Piece};
use awaited::Awaited;
use ebbtide_blocks::{
    Absence, Area, Block, Cells, DivisionId, Fault, Field, Milestone, Operand, Peers, Receipt,
    Tuning,
};
use ebbtide_comm::{Pass, Step};
use ebbtide_ir::{Array, Frame, Rank, selection_runs};
use samples::Samples;
use shelf::Drafts;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use witnesses::Witnesses;

pub struct OnBlock {
    engine: Block,
    /// As in [`BlockPlan`](crate::BlockPlan).
    is_eager: bool,
    is_first: bool,
    /// As in [`Piece`].
    field_rooms: Vec<[u64; 2]>,
    witnesses: Witnesses,
    /// All that has been put off, and may not be done yet.
    backlog: Awaited<Array>,
    samples: Samples,
    drafts: Drafts,
    /// That of a save which has begun.
    milestone: Option<Milestone>,
    testament: Option<testament::Draft>,
    copies: Option<Arc<Copies>>,
}

impl OnBlock {
    pub fn new(frame: &Frame, piece: &Piece, around: &Surroundings, counters: &Counters) -> Self {
        let Rank(block) = piece.rank;
        let Surroundings { plan, library, scheduler, .. } = around;
        let mut engine = match plan.division.clone().zip(around.links.clone()) {
            Some((division, post)) => {
                let (block, inbox) = (block as usize, scheduler.inbox.clone());
                let (reverses, keep) =
                    (!plan.reversed_steps().is_empty(), around.halos.clone().map(|it| it as _));
                let threads = if scheduler.is_stepwise() { 0 } else { around.threads };
                let peers = Peers { division, block, post, inbox, reverses, keep };
                Block::among(frame, library.clone(), threads, Tuning::default(), peers)
            }
            // A second thread would make a simulation's story depend on real time.
            None if scheduler.is_stepwise() => Block::new(frame, library.clone(), 1),
            None => Block::new(frame, library.clone(), around.threads),
        };
        engine.count_busy_time(counters.helped_ns.clone());
        engine.keep_to(counters.pace.clone());
        engine.lend(piece.lent_bytes as usize);
        engine.keep_for_moves(piece.moving_bytes as usize);
        engine.set_queue_room(piece.queue_bytes as usize);
        engine.set_lead(plan.windows.lag as usize);
        Self {
            engine,
            is_first: block == 0,
            field_rooms: piece.field_rooms.clone(),
            is_eager: plan.block.is_some_and(|block| block.is_eager()),
            witnesses: Witnesses::default(),
            backlog: Awaited::default(),
            milestone: None,
            testament: None,
            copies: around.copies.clone(),
            drafts: Drafts::new(piece.unawaited_bytes as usize),
            samples: Samples::new(around.halos.clone(), piece.unawaited_bytes as usize),
        }
    }

    fn note_time(&mut self, counters: &Counters) {
        crate::profile::follow(&mut self.engine);
        counters.offline_steps.store(self.engine.offline_steps(), Relaxed);
        self.engine.count_when_done(&counters.work, self.engine.cost());
        *counters.area.lock().unwrap() = self.engine.layout().own_area();
        self.engine.count_when_done(&counters.cells, self.engine.layout().cost() as u64);
    }

    /// Copies only this block's part of a constant.
    pub fn constant(&mut self, frame: &Frame, numbers: &[f64]) -> Array {
        let shape = [numbers.len() / frame.cells(), frame.shape[0], frame.shape[1]];
        let (picks, area) = part_in(self.engine.held(), &shape.map(|len| (0..len).into()), [0; 2]);
        let mut part = Array::scratch(shape[0] * area.cells());
        let cells = part.make_mut();
        selection_runs(&shape, &picks, |far, near, len| {
            cells[near..][..len].copy_from_slice(&numbers[far..][..len]);
        });
        self.import(part, area, shape[0])
    }

    /// Replaces a dense array of the frame by a field.
    fn import_whole(&mut self, array: &mut Array) {
        *array = Array::holding(self.engine.import(std::mem::take(array)));
    }

    /// Follows whatever has queued work.
    fn keep_up(&mut self) {
        if self.is_eager {
            // A fault lasts, so the next wait gives it.
            _ = self.engine.drain();
        }
    }

    fn queue<'a>(
        &mut self,
        work: &FieldWork,
        mut args: impl Iterator<Item = &'a Array>,
    ) -> Result<Vec<Array>, Failure> {
        let engine = &mut self.engine;
        let mut first = || args.next().expect("it has an argument");
        let field = |array: &'a Array| array.held::<Field>().expect("its type is a field's");
        let made = match work {
            FieldWork::Kernel(call, layers) => {
                let operand = |arg: &Array| match arg.held::<Field>() {
                    Some(field) => Operand::Field(field.clone()),
                    None => Operand::Whole(arg.clone()),
                };
                let made = engine.kernel(call, args.map(operand).collect(), layers);
                return Ok(made.into_iter().map(Array::holding).collect());
            }
            FieldWork::Small(work) => self.compute(work, args.cloned().collect())?,
            FieldWork::Read { .. } => unreachable!("the machine has the inputs"),
            FieldWork::Fill(profile) => Array::holding(engine.fill(profile.clone())),
            FieldWork::Broadcast { profile } => {
                Array::holding(engine.fill(profile.eval(vec![first().clone()])?.remove(0)))
            }
            FieldWork::Lines { lines } => {
                Array::holding(engine.fill_rows(lines.eval(vec![first().clone()])?.remove(0)))
            }
            FieldWork::Fold(kind) => Array::holding(engine.fold_rows(field(first()), *kind)),
            FieldWork::Total { totals } => Array::holding(engine.total(field(first()), *totals)),
            FieldWork::Sample(cells) => {
                let field = field(first());
                Array::holding(engine.sample(field, traced_or(args.next(), cells)))
            }
            FieldWork::Spread { cells, layers } => {
                let values = first().clone();
                Array::holding(engine.spread(traced_or(args.next(), cells), values, *layers))
            }
            FieldWork::CountKinks => {
                engine.count_kinks(field(first()));
                return Ok(Vec::new());
            }
            FieldWork::SubStep => {
                if args.next().is_none_or(|turn| (turn[0] as u64).is_multiple_of(SWEEP_TURNS)) {
                    engine.end_batch();
                }
                return Ok(Vec::new());
            }
            FieldWork::EmptyStack => Array::holding(Vec::<Array>::new()),
            FieldWork::Push => {
                let (rows, _, row) = (stack(first()), first(), first());
                Array::holding([rows, std::slice::from_ref(row)].concat())
            }
            FieldWork::Row => stack(first())[first()[0] as usize].clone(),
            FieldWork::Columns { work, .. } => {
                let own = args.map(|arg| match arg.held::<Field>() {
                    Some(field) => engine.store(field).map(|stored| stored.dense(Cells::Computed)),
                    None => Ok(arg.clone()),
                });
                let own = own.collect::<Result<_, _>>()?;
                let area = engine.layout().own_area();
                let made = match area.is_empty() {
                    true => Array::default(),
                    false => work.on(area.shape()).eval(own)?.remove(0),
                };
                Array::holding(engine.restore(made, work.layers())?)
            }
            FieldWork::Dense { work, cells, is_result: true, .. } => {
                let dense = args.map(|arg| match arg.held::<Field>() {
                    Some(field) => engine.collect(field, *cells),
                    None => Ok(Some(arg.clone()).filter(|_| self.is_first)),
                });
                match dense.collect::<Result<Option<Vec<_>>, _>>()? {
                    Some(dense) => work.eval(dense)?.remove(0),
                    None => Array::default(),
                }
            }
            FieldWork::Dense { work, cells, makes_fields, .. } => {
                let mut args = Vec::from_iter(args.cloned());
                export(engine, &mut args, *cells)?;
                let mut made = work.eval(args)?;
                let fields = made.iter_mut().zip(makes_fields).filter(|(_, is_field)| **is_field);
                fields.for_each(|(array, _)| self.import_whole(array));
                return Ok(made);
            }
        };
        Ok(vec![made])
    }
}

impl Engine for OnBlock {
    fn fields(&mut self) -> Option<&mut dyn Fields> {
        Some(self)
    }

    /// Fields and other arrays have memory of their own, and the plan lets each pass over a phase
    /// have what the last one freed of either.
    fn begin_pass(&mut self, phase: usize, is_reverse: bool) {
        self.engine.set_room(self.field_rooms[phase][usize::from(is_reverse)] as usize);
        ebbtide_ir::tidy_pool();
    }

    fn set_early(&mut self, is_early: bool) {
        self.engine.set_early(is_early);
    }

    fn name_state(&mut self, step: Step, state: &[Array]) {
        if step.in_loop.is_some() {
            self.engine.name_state(step.number, state.iter().filter_map(Array::held));
        }
    }

    fn begin_step(&mut self, step: Step, counters: &Counters) -> Result<(), Fault> {
        self.engine.enter_step(step.in_loop.map(|_| step.number), step.pass == Pass::Reverse);
        self.note_time(counters);
        self.engine.begin_step(step.pass == Pass::Reverse)?;
        self.write_samples()?;
        self.catch_up()
    }

    fn count(&mut self, counter: &Arc<AtomicU64>, value: u64) {
        self.engine.count_when_done(counter, value);
    }

    fn remember(&mut self, step: Step, kept: &[Array]) {
        if step.in_loop.is_some() {
            self.remember_samples(step.number, kept);
        }
    }

    fn recall(&mut self, step: Step, kept: &mut [Array]) -> Result<(), Fault> {
        self.recall_samples(step.number, kept)
    }

    fn settle(&mut self, array: &mut Array) -> Result<(), Fault> {
        self.await_numbers(array)
    }

    fn can_settle_alone(&self, array: &Array) -> bool {
        self.is_on_its_way(array)
    }

    fn begin_save(&mut self, arrays: &mut dyn Iterator<Item = &mut Array>) {
        let places = Vec::from_iter(arrays.filter(|array| array.held::<Field>().is_some()));
        let mut fields = Vec::from_iter(places.iter().filter_map(|it| it.held::<Field>()).cloned());
        self.milestone = Some(self.engine.milestone(&mut fields));
        self.begin_testament();
        places.into_iter().zip(fields).for_each(|(place, field)| *place = Array::holding(field));
    }

    fn can_end_save(&self) -> bool {
        self.milestone.iter().all(|milestone| self.engine.has_passed(milestone))
    }

    fn end_save(&mut self, arrays: &mut dyn Iterator<Item = &mut Array>) -> Result<u64, Stop> {
        let milestone = self.milestone.take().expect("a save has begun");
        let kinks = self.engine.pass(&milestone)?;
        self.compare_due_witnesses()?;
        for array in arrays {
            self.await_numbers(array)?;
            if let Some(field) = array.held::<Field>() {
                *array = Array::holding(self.engine.store_at(&milestone, field)?);
            }
        }
        Ok(kinks)
    }

    fn finish(&mut self, counters: &Counters) -> Result<u64, Stop> {
        let kinks = self.engine.take_kinks()?;
        self.compare_all_witnesses()?;
        self.engine.finish()?;
        self.note_time(counters);
        Ok(kinks)
    }

    fn witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault> {
        self.take_witness(state, values)
    }

    fn has_witness(&self, state: u64) -> bool {
        self.witnesses.has(state)
    }

    fn check_witness(&mut self, offset: u64, n: u64, values: &[Array]) -> Result<(), Stop> {
        self.queue_comparison(offset, n, values);
        Ok(())
    }

    fn dismiss_witness(&mut self, state: u64) -> Result<(), Stop> {
        self.forget_witness(state)
    }

    fn recall_witness(&mut self, state: u64, witness: u64) {
        self.restore_witness(state, witness);
    }
}

impl Fields for OnBlock {
    fn held(&self) -> &Area {
        self.engine.held()
    }

    fn own(&self) -> Area {
        self.engine.home().own_area()
    }

    fn make_room(&mut self) {
        self.engine.make_room();
    }

    fn perform(
        &mut self,
        work: &FieldWork,
        args: &mut dyn Iterator<Item = &Array>,
    ) -> Result<Vec<Array>, Failure> {
        self.queue(work, args).inspect(|_| self.keep_up())
    }

    fn import(&mut self, part: Array, area: Area, layers: usize) -> Array {
        let field = self.engine.import_area(part, area, layers);
        self.keep_up();
        Array::holding(field)
    }

    fn restore(&mut self, own: Array, layers: usize) -> Result<Array, Fault> {
        self.engine.enter(DivisionId::HOME);
        self.engine.restore(own, layers).map(Array::holding)
    }

    fn precede_shelving(&mut self, position: u64, values: &[Array]) {
        self.witness_before_shelving(position, values);
    }

    fn shelve(&mut self, state: Unlabelled, rows: Rows, steps: u64) {
        self.begin_draft(state, rows, steps);
        self.keep_up();
    }

    fn end_shelving(&mut self, all: bool) -> Result<Vec<Unlabelled>, Fault> {
        self.end_draft(all)
    }

    fn await_shelving(&mut self, position: u64) -> Result<Vec<Unlabelled>, Fault> {
        self.await_draft(position)
    }

    fn bequeath(&mut self, boundary: Boundary) -> Result<(), Fault> {
        self.end_testament(boundary, false)
    }

    fn inherit(
        &mut self,
        testament: Testament,
        heirs: &[usize],
        from: Boundary,
    ) -> Result<(), Fault> {
        self.follow_testament(testament, heirs, from)
    }

    fn unshelve(
        &mut self,
        step: u64,
        receipt: &Receipt,
        rows: Rows,
        absence: Absence,
    ) -> Result<Vec<Array>, Fault> {
        let fields = self.engine.unshelve(receipt, Arc::new(rows), absence)?;
        self.engine.bring_for_repeat(step, &fields);
        self.keep_up();
        Ok(fields.into_iter().map(Array::holding).collect())
    }
}

fn stack(array: &Array) -> &[Array] {
    array.held::<Vec<Array>>().expect("its type is that of a stack of fields")
}

fn traced_or(traced: Option<&Array>, fixed: &Arc<[usize]>) -> Arc<[usize]> {
    traced.map_or_else(|| fixed.clone(), |list| list.iter().map(|&cell| cell as usize).collect())
}

/// Replaces the fields among these by dense arrays.
fn export(engine: &mut Block, arrays: &mut [Array], cells: Cells) -> Result<(), Fault> {
    let fields = Vec::from_iter(arrays.iter().filter_map(Array::held::<Field>).cloned());
    // An export would wait for all that is queued.
    if !fields.is_empty() {
        let places = arrays.iter_mut().filter(|array| array.held::<Field>().is_some());
        places.zip(engine.export(&fields, cells)?).for_each(|(place, dense)| *place = dense);
    }
    Ok(())
}
