//! The schedule that all of a job's blocks follow, and the memory that each takes for it.

use super::account::{Account, worst_where};
use super::division::{Divided, LONGEST_PERIOD};
use super::{
    Load, Options, Piece, PlannedJob, Summary, Windows, cost, disk_limits, shelving_period,
};
use crate::Error;
use crate::code::{FieldWork, Kind, Sizes, lower_on_fields};
use ebbtide_blocks::{Area, Division, STEPS_AHEAD, STEPS_QUEUED, SWEEP_STEPS};
use ebbtide_ir::{Array, Block, Inst, Op, Phase, Rank, Sweeps, Tables, Value};
use ebbtide_schedule::{Behind, DiskLimits, Need, Schedule, peak_bytes, peaks};
use serde::{Deserialize, Serialize};

/// What leaves the fields is wanted only once its sweep has ended, so that no thread waits for it.
const WINDOWS: Windows = Windows { lag: STEPS_AHEAD as u32, first: 2, reverse: 2 };
/// The forward steps between two exchanges, at most.
pub(super) const LONGEST_BATCH: u64 =
    (SWEEP_STEPS[0] * Division::periods_of(LONGEST_PERIOD)[0]) as u64;
/// Among several blocks, the part of a state's memory that lets each go on while results travel.
const LEAD_SHARE: f64 = 0.25;
/// How often a step is repeated in a halved stretch, with the repeats inside reversed steps.
const HALVED_REPEATS: f64 = 1.5;
/// A longer lead would only let a failed check show later.
const MOST_LAG: u32 = 1024;
/// What a step holds until its round has come back, besides arrays: its sums and its notes for the log.
const STEP_BYTES: f64 = 2048.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockPlan {
    pub count: u32,
    /// The most that any has.
    pub threads: usize,
    pub thrift: Thrift,
}

/// What blocks give up to fit their budget. Each level includes those before it, and none changes a bit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Thrift {
    None,
    /// Each kernel ends before the next is queued.
    NoQueue,
    /// A lone block waits while a checkpoint is written.
    Waiting,
}

impl BlockPlan {
    pub fn is_eager(&self) -> bool {
        self.thrift != Thrift::None
    }

    pub fn waits_for_writes(&self) -> bool {
        self.thrift == Thrift::Waiting
    }
}

impl std::fmt::Display for BlockPlan {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.count {
            1 => write!(f, "one, on ")?,
            count => write!(f, "{count}, each on ")?,
        }
        match self.threads {
            1 => write!(f, "1 thread")?,
            threads => write!(f, "up to {threads} threads")?,
        }
        if self.is_eager() {
            write!(f, ", a kernel at a time; more memory would be quicker")?;
        }
        Ok(())
    }
}

impl Summary {
    /// The schedule is that of one piece with the memory of all the blocks, and a `pooled` budget.
    pub(super) fn plan_divided(
        &self,
        pooled: &Options,
        ranks: u32,
        divided @ Divided { seats, division, field_shares, .. }: &Divided,
        disk_rooms: &[u64],
    ) -> Result<PlannedJob, Error> {
        let disk_bytes = pooled.disk_bytes.map(|bytes| bytes.saturating_mul(ranks.into()));
        let pooled = Options { disk_bytes, networked: false, ..pooled.clone() };
        let period = division.as_ref().map_or(1, |division| division.periods()[0]);
        let lead_bytes = |thrift| match thrift {
            Thrift::None if seats.len() > 1 => {
                LEAD_SHARE * self.accounts[0].state_bytes() / seats.len() as f64
            }
            _ => 0.0,
        };
        let windows = |thrift| {
            let steps = lead_bytes(thrift) / (self.accounts[0].deferred_bytes() + STEP_BYTES);
            let lag = (steps as u32).min(MOST_LAG).max(WINDOWS.lag * period as u32);
            Windows { lag, ..WINDOWS }
        };
        let rings = |thrift| {
            let period = division.as_ref().map_or(1, |division| division.period);
            let period = if thrift == Thrift::None { period } else { 0 };
            self.ring_bytes.get(period).copied().unwrap_or(0.0)
        };
        // A move takes all that a checkpoint would hold, in new buffers and in messages.
        let may_slide = division.as_ref().is_some_and(|division| division.may_slide());
        let moving_bytes = if may_slide { self.accounts[0].checkpoint_bytes() } else { 0.0 };
        let account = |is_first, others: usize, share, thrift| {
            let own = self.account_of(is_first, others, share, thrift);
            let own = own.with_more((1 + others) as f64 * (rings(thrift) + lead_bytes(thrift)));
            let own = own.with_more(2.0 * share * moving_bytes);
            if thrift == Thrift::None { own.with_queue(period) } else { own }
        };
        let (disk, mut behind) = divided.disks(&pooled, disk_rooms);
        // A step that waits for a sum would wait again inside the adjoint.
        if self.sums_lag && pooled.max_recompute >= HALVED_REPEATS {
            let [whole, numbers] = [field_shares.iter().sum(), 0.0].map(|share| {
                account(true, seats.len() - 1, share, Thrift::None).needs(WINDOWS, false)
            });
            let each = whole.iter().zip(numbers).filter(|(it, _)| it.snapshot > 0);
            let each = each.map(|(whole, numbers)| whole.snapshot / numbers.snapshot.max(1));
            behind.hollow_states = each.min().unwrap_or(0);
        }
        let planned = |thrift, shelving: fn(Windows) -> u64| {
            let behind = (thrift == Thrift::None).then_some(behind);
            let disk = |windows| DiskLimits { least_period: shelving(windows), behind, ..disk };
            let together = account(true, seats.len() - 1, field_shares.iter().sum(), thrift);
            let job = self.plan_pieces(&pooled, None, windows(thrift), &[together], &disk);
            job.map(|job| (job, thrift))
        };
        let mut found = planned(Thrift::None, shelving_period)
            .or_else(|_| planned(Thrift::NoQueue, shelving_period));
        // One of several would hold the others up, and fewer blocks are tried instead.
        if seats.len() == 1 {
            found = found.or_else(|_| planned(Thrift::Waiting, shelving_period));
            // No message crosses its states, so a low limit on repeats can put each on disk.
            found = found.or_else(|_| planned(Thrift::Waiting, |_| 1));
        }
        let (mut job, thrift) = found?;
        // In reverse no step lags, and the lead is half for a deep queue.
        let (windows, unawaited_bytes) = (windows(thrift), lead_bytes(thrift) as u64 / 2);

        for (phase, summary) in job.plan.phases.iter_mut().zip(&self.phases) {
            phase.schedule.long_runs = !summary.may_stop;
        }
        job.plan.keeps_payloads =
            divided.is_networked() && disk_bytes != Some(0) && job.plan.recomputed_steps > 0;
        let schedules = Vec::from_iter(job.plan.phases.iter().map(|phase| phase.schedule));
        let (whole, weight) = (job.pieces.remove(0), seats.iter().map(|it| it.weight).sum::<f64>());
        for (block, (seat, &share)) in (0..).zip(seats.iter().zip(field_shares)) {
            let own = account(block == 0, 0, share, thrift);
            let needs = own.needs(windows, false);
            let work = whole.load.work * seat.weight / weight;
            let load = Load { work, bytes: peak_bytes(&needs, &schedules), edges: Vec::new() };
            let snapshot_bytes = needs.iter().map(|need| need.snapshot).collect();
            let dense = account(block == 0, 0, 0.0, thrift);
            let queues = if thrift == Thrift::None { period } else { 0 };
            // Samples and sums are among the dense needs already.
            let parts = (own.handed_bytes(queues) - dense.handed_bytes(queues)) as u64;
            let moving_bytes = (share * moving_bytes) as u64;
            let field_rooms = rooms(
                load.bytes.saturating_sub(parts + moving_bytes),
                &dense.needs(windows, false),
                &schedules,
            );
            let queue_bytes = (own.handed_bytes(queues) - own.handed_bytes(0)) as u64;
            let rank = Rank(block);
            job.pieces.push(Piece {
                rank,
                load,
                snapshot_bytes,
                field_rooms,
                moving_bytes,
                queue_bytes: queue_bytes + unawaited_bytes,
                unawaited_bytes,
                ..whole.clone()
            });
        }
        job.graph.ranks = job.pieces.iter().map(|piece| piece.load.clone()).collect();
        let (plan, threads) =
            (&mut job.plan, seats.iter().map(|it| it.threads).fold(1, usize::max));
        (plan.ranks, plan.division) = (ranks, division.clone());
        plan.block = Some(BlockPlan { count: seats.len() as u32, threads, thrift });
        plan.total_bytes = job.graph.ranks.iter().map(|load| load.bytes).sum();
        let spare = (whole.load.bytes + whole.lent_bytes).saturating_sub(plan.total_bytes);
        for piece in &mut job.pieces {
            piece.lent_bytes = rings(thrift) as u64 + spare / seats.len() as u64;
        }
        plan.rank_bytes = plan.total_bytes.div_ceil(ranks.into());
        Ok(PlannedJob { block_seats: seats.clone(), ..job })
    }

    /// A loop's first step has a multiple of this for its number, under any division. Its states on
    /// disk then lie between two batches.
    pub(super) fn loop_alignment(&self) -> u64 {
        self.block_ranks.map_or(1, |_| LONGEST_BATCH)
    }

    pub(super) fn bytes_without_cells(&self, is_first: bool) -> u64 {
        self.account_of(is_first, 0, 0.0, Thrift::None).fullest() as u64
    }

    /// For one block and so many `others`, none of them the first, whose fields together take this
    /// `share` of what undivided ones would.
    fn account_of(&self, is_first: bool, others: usize, share: f64, thrift: Thrift) -> Account {
        let own = |it: &Account| {
            if thrift == Thrift::Waiting { it.without_checkpoint() } else { it.clone() }
        };
        let whole = own(&self.accounts[0]);
        let Some(without_fields) = &self.without_fields else { return whole };
        let [first, other] = &without_fields.each_ref().map(own);
        let one = if is_first { first } else { other };
        one.plus(others as f64, other, None).plus(share, &whole, Some(first))
    }
}

impl Divided {
    /// What the machines' disks offer, and what they do for blocks that queue their work.
    fn disks(&self, pooled: &Options, rooms: &[u64]) -> (DiskLimits, Behind) {
        let first = self.seats.iter().filter(|seat| seat.machine == self.seats[0].machine);
        let (mut parts, all) = (vec![0.0; rooms.len()], self.field_shares.iter().sum::<f64>());
        for (seat, share) in self.seats.iter().zip(&self.field_shares) {
            parts[seat.machine] += share / all;
        }
        let machines = parts.iter().filter(|&&part| part > 0.0).count() as u64;
        let periods = self.division.as_ref().filter(|_| self.is_networked()).map(Division::periods);
        let behind = Behind {
            copy_cost: cost::FRESH_BYTE + 2.0 * cost::COPIED_BYTE,
            filled: self.filled,
            cached_bytes: machines * ebbtide_contract::MOST_WAITING_BYTES,
            reversed_steps: periods.map(|[_, period]| (period * SWEEP_STEPS[1]) as u64),
            hollow_states: 0,
        };
        let rooms = rooms.iter().copied().zip(parts);
        (disk_limits(pooled, rooms, first.map(|seat| seat.threads).sum()), behind)
    }
}

/// By phase, what these needs leave of so many bytes, in the first pass and in reverse.
fn rooms(bytes: u64, needs: &[Need], schedules: &[Schedule]) -> Vec<[u64; 2]> {
    peaks(needs, schedules).map(|peaks| peaks.map(|peak| bytes.saturating_sub(peak))).collect()
}

impl PlannedJob {
    /// A block's own cells of the frame, unless the job is interpreted.
    pub fn area(&self, block: usize) -> Option<crate::Area> {
        let whole = || Some(Area::whole(self.pieces[block].sizes.frame.as_ref()?.shape));
        let own = self.plan.division.as_ref().map(|division| division.own(block));
        own.or_else(whole).map(crate::plain_area)
    }
}

/// What a block holds besides the values of its timeline: dense arrays always, and if it queues its
/// work, more of those and fields.
///
/// A sweep lets go of its inputs only once its results have their memory. And the dense arrays that
/// it reads are held until it has ended, in memory that fields never use.
pub(super) fn queue_bytes(Sweeps { tables, phases }: &Sweeps, sizes: &Sizes) -> [f64; 3] {
    let is_field = |value: &&Value| sizes.layers(tables, **value).is_some();
    let dense = |value: &Value| Array::footprint(tables[*value].elements()) as f64;
    let part = |value: &Value| sizes.part_bytes(tables[*value].elements()) as f64;
    let stored = |values: &[Value]| {
        values.iter().filter(is_field).map(|&value| sizes.bytes(tables, value) as f64).sum::<f64>()
    };
    let (mut inputs, mut queued, mut passing) = (0f64, 0f64, 0f64);
    for Phase { steps, initial, finals, first, lagging, reverse } in phases {
        let mut note = |block: &Block| {
            let handed = |inst: &Inst| match lower_on_fields(inst, tables, sizes) {
                Some(Kind::Fields(work)) if matches!(*work, FieldWork::Read { .. }) => {
                    part(&inst.outs[0])
                }
                Some(Kind::Fields(work))
                    if matches!(*work, FieldWork::Dense { bytes: 1.., .. }) =>
                {
                    inst.outs.iter().filter(is_field).map(dense).sum()
                }
                Some(Kind::Fields(_)) => {
                    inst.args.iter().chain(&inst.outs).filter(|x| !is_field(x)).map(dense).sum()
                }
                _ => 0.0,
            };
            let at_once = steps.map_or(1, |steps| steps.min(STEPS_QUEUED as u64));
            let each = worst_where(block, &|body| awaits_a_sum(body, tables), &handed);
            queued = queued.max(at_once as f64 * each);
        };
        [first, lagging].into_iter().for_each(&mut note);
        inputs = inputs.max(stored(initial));
        let mut saved = finals.clone();
        if let Some(reverse) = reverse {
            note(&reverse.step);
            let states = SWEEP_STEPS[1] as f64 * stored(initial);
            inputs = inputs.max(states + stored(&reverse.start.results));
            saved.extend(&reverse.finals);
        }
        // A checkpoint is written and read a field at a time.
        passing = saved.iter().filter(is_field).map(part).fold(passing, f64::max);
    }
    [passing, queued, inputs]
}

/// Whether a loop goes on by what its turn has summed of a field, as a solver does. All that earlier
/// turns have queued has then ended.
fn awaits_a_sum(body: &Block, tables: &Tables) -> bool {
    let mut late = Vec::new();
    for Inst { op, args, outs, .. } in &body.insts {
        let is_late = match op {
            Op::Total if tables[args[0]].is_field => true,
            Op::When { .. } => late.contains(&args[0]),
            _ => op.is_pure() && args.iter().any(|arg| late.contains(arg)),
        };
        late.extend(outs.iter().copied().filter(|_| is_late));
    }
    late.contains(&body.results[0])
}
