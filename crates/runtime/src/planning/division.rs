//! Dividing a job into blocks for its machines. The blocks share the budgets of all its ranks.

use super::{Options, PlannedJob, Summary};
use crate::{Error, MachineShare};
use ebbtide_blocks::{Division, Layout};
use ebbtide_ir::Threshold;
use ebbtide_schedule::Refusal;
use serde::{Deserialize, Serialize};

/// Between machines, a crossing takes longer than the usual sweep of a block of the main job.
pub(super) const LONG_PERIOD: usize = 2;
/// Among so many machines, some link is late for most batches of that period.
const MANY_MACHINES: usize = 16;
pub(super) const LONGEST_PERIOD: usize = 3;
/// With halos that make the fields larger than this, it costs more work and snapshots than it saves.
const MOST_SWELLING: f64 = 1.6;
/// The same for the longest period.
const MOST_SWELLING_OF_MANY: f64 = 1.8;

/// How much a block may grow as cuts slide. It is the first that adds no more than `DEAREST_LEEWAY`
/// to the reverse pass, since that room is taken from the snapshots.
const GROWTHS: [f64; 2] = [1.45, 1.15];
const DEAREST_LEEWAY: f64 = 1.05;

/// What a job's blocks may use. Plain ranks are dealt out after they are planned.
#[derive(Clone, Debug)]
pub struct Machines {
    /// Those that are left out are the last.
    pub shares: Vec<MachineShare>,
    /// With `None`, one block for each machine.
    pub ranks_per_block: Option<usize>,
    /// Whether their speeds may drift apart, so that blocks need room to slide their cuts.
    pub may_drift: bool,
    /// What the disk of each has free. One that is not listed is like that of the temporary folder.
    pub free_disks: Vec<u64>,
}

impl Machines {
    /// So many like machines, whose memory only the job's options limit.
    pub fn alike(count: usize, cores: usize) -> Self {
        let shares = vec![MachineShare { cores, bytes: u64::MAX, speed: 1.0 }; count];
        Self { shares, ranks_per_block: None, may_drift: false, free_disks: Vec::new() }
    }

    /// The room on a machine's disk for a job's snapshots and its log together.
    pub fn disk_room(&self, machine: usize, options: &Options) -> u64 {
        let free = options.free_disk_bytes.or(self.free_disks.get(machine).copied());
        let free = free.unwrap_or_else(|| super::free_disk(&std::env::temp_dir()));
        ebbtide_contract::disk_room(free, options.disk_bytes.is_some())
    }

    pub fn this_one() -> Self {
        Self::alike(1, std::thread::available_parallelism().map_or(1, usize::from))
    }
}

/// Where a block runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockSeat {
    pub machine: usize,
    pub threads: usize,
    /// Its part of the work, in any unit.
    pub(super) weight: f64,
}

/// One way to divide a job.
pub(super) struct Divided {
    pub seats: Vec<BlockSeat>,
    /// `None` for one block.
    pub division: Option<Division>,
    /// By block, the most that a field takes there, as a part of what it takes undivided.
    pub field_shares: Vec<f64>,
    /// The part of those that the blocks' cells fill together. The rest lets cuts slide.
    pub filled: f64,
}

impl Divided {
    fn suits_period(&self) -> bool {
        let is_longest = self.division.as_ref().is_some_and(|it| it.period == LONGEST_PERIOD);
        let most = if is_longest { MOST_SWELLING_OF_MANY } else { MOST_SWELLING };
        self.is_networked() && self.field_shares.iter().sum::<f64>() <= most
    }

    pub fn is_networked(&self) -> bool {
        self.seats.iter().any(|seat| seat.machine != self.seats[0].machine)
    }
}

/// Blocks may have more threads than ranks, if each has this many columns of the grid.
const COLUMNS_A_THREAD: Threshold = Threshold(4096);

/// A limit on repeats is lowered by this factor at a time.
const FEWER_REPEATS: f64 = 1.2;
/// How often a refusal's sum is tried. A machine with no memory at all never grows.
const MOST_GROWTHS: usize = 8;

impl Summary {
    /// Whole rows make blocks unequal, and other memory gives other cuts. So the sum that a refusal
    /// names is raised until the machines would do, if they grew to it alike.
    pub(super) fn plan_blocks(
        &self,
        options: &Options,
        ranks: u32,
        machines: &Machines,
    ) -> Result<PlannedJob, Error> {
        let may_be_several = machines.shares.len() > 1 || machines.ranks_per_block.is_some();
        let mut refusal = match self.plan_on_enough(options, ranks, machines) {
            Err(Error::Refused(it)) if it.of_machines && machines.shares.len() > 1 => it,
            Err(Error::Refused(it)) if !it.of_machines && may_be_several => {
                return Err(self.with_enough_budget(it, options, ranks, machines).into());
            }
            planned => return planned,
        };
        for _ in 0..MOST_GROWTHS {
            let growth = refusal.least_bytes as f64 / refusal.given_bytes.max(1) as f64;
            let (mut grown, machine_bytes) = (machines.clone(), Some(refusal.least_bytes));
            grown.shares.iter_mut().for_each(|it| it.bytes = (it.bytes as f64 * growth) as u64);
            match self.plan_on_enough(&Options { machine_bytes, ..options.clone() }, ranks, &grown)
            {
                Err(Error::Refused(again)) if again.of_machines && refusal.given_bytes > 0 => {
                    let more = refusal.least_bytes.saturating_add(refusal.least_bytes / 100);
                    refusal.least_bytes = again.least_bytes.max(more);
                }
                _ => break,
            }
        }
        Err(refusal.into())
    }

    /// Blocks' own fullest moments come to light only in a budget that fits their common schedule. So
    /// the one that a refusal names is tried, and raised until it does.
    fn with_enough_budget(
        &self,
        mut refusal: Refusal,
        options: &Options,
        ranks: u32,
        machines: &Machines,
    ) -> Refusal {
        for _ in 0..MOST_GROWTHS {
            let named = Options { rank_bytes: Some(refusal.least_bytes), ..options.clone() };
            match self.plan_on_enough(&named, ranks, machines) {
                Err(Error::Refused(again)) if !again.of_machines => {
                    let more = refusal.least_bytes.saturating_add(refusal.least_bytes / 100);
                    refusal.least_bytes = again.least_bytes.max(more);
                    refusal.least_at_all_bytes =
                        again.least_at_all_bytes.max(refusal.least_at_all_bytes);
                }
                _ => break,
            }
        }
        refusal
    }

    /// Prefers blocks that end together, then blocks that fit the machines' memory, and then fewer,
    /// whose halos take less of the budget.
    fn plan_on_enough(
        &self,
        options: &Options,
        ranks: u32,
        all @ Machines { shares, ranks_per_block, may_drift, .. }: &Machines,
    ) -> Result<PlannedJob, Error> {
        // The interpreter has only whole arrays.
        let most = self.sizes.frame.as_ref().map_or(1, |_| ranks as usize);
        let blocks = ranks_per_block.map(|each| most.div_ceil(each));
        let cells = self.sizes.frame.as_ref().map_or(0, |frame| frame.cells());
        let most_threads = most.max(cells / COLUMNS_A_THREAD.get());
        let disks = Vec::from_iter((0..shares.len()).map(|at| all.disk_room(at, options)));
        let within = |options: &Options, machines: &[MachineShare]| {
            let by = |rooms: &[MachineShare], weight: fn(&MachineShare) -> f64| {
                let seats = seats(rooms, weight, blocks, most_threads);
                let weights = Vec::from_iter(seats.iter().map(|seat| seat.weight));
                let is_roomy = |job: &PlannedJob| job.plan.block.is_some_and(|it| !it.is_eager());
                let plan = |divided: Divided| {
                    let fixed = self.plan_within(options, ranks, &divided, machines, &disks)?;
                    let plan = |options: &_, growth| {
                        let sliding = self.with_leeway(&divided, &weights, growth)?;
                        self.plan_within(options, ranks, &sliding, machines, &disks)
                            .ok()
                            .filter(is_roomy)
                    };
                    let slides = *may_drift && divided.is_networked();
                    Ok(slides
                        .then(|| with_most_leeway(options, &fixed, plan))
                        .flatten()
                        .unwrap_or(fixed))
                };
                let longest =
                    if rooms.len() < MANY_MACHINES { LONG_PERIOD } else { LONGEST_PERIOD };
                let long = (LONG_PERIOD..=longest).rev().map(|it| self.divide(seats.clone(), it));
                let long = long.filter(Divided::suits_period).flat_map(&plan).find(is_roomy);
                long.map_or_else(|| plan(self.divide(seats, 1)), Ok)
            };
            match by(machines, MachineShare::power) {
                Err(Error::Refused(refusal)) if refusal.of_machines && machines.len() > 1 => {
                    let mut rooms = machines.to_vec();
                    for (block, room) in rooms.iter_mut().enumerate() {
                        room.bytes =
                            room.bytes.saturating_sub(self.bytes_without_cells(block == 0));
                    }
                    by(&rooms, |machine| machine.bytes.max(1) as f64)
                }
                planned => planned,
            }
        };
        let on = |machines| with_few_repeats(options, |options| within(options, machines));
        let mut count = shares.len().min(most);
        let mut planned = on(&shares[..count]);
        while lacks_budget(&planned) && blocks.is_none() && count > 1 {
            count -= count.div_ceil(4);
            match on(&shares[..count]) {
                Err(Error::Refused(refusal)) if refusal.of_machines => break,
                fewer => planned = fewer,
            }
        }
        planned
    }

    fn divide(&self, mut seats: Vec<BlockSeat>, period: usize) -> Divided {
        let Some(frame) = self.sizes.frame.as_ref().filter(|_| seats.len() > 1) else {
            return Divided { seats, division: None, field_shares: vec![1.0], filled: 1.0 };
        };
        let weights = Vec::from_iter(seats.iter().map(|seat| seat.weight));
        let division = Division::new(frame, &weights, self.halo_depth).with_period(period);
        let share = |(block, seat): (usize, &mut BlockSeat)| {
            let layout = Layout::of(frame, &division, block);
            // Cuts fall between rows and groups, and that rounding must not be taken for a speed.
            seat.weight = layout.own_work().max(1) as f64;
            self.sizes.share_of(&layout)
        };
        let field_shares = seats.iter_mut().enumerate().map(share).collect();
        Divided { seats, division: Some(division), field_shares, filled: 1.0 }
    }

    fn with_leeway(&self, divided: &Divided, weights: &[f64], growth: f64) -> Option<Divided> {
        let (frame, mut seats) = (self.sizes.frame.as_ref()?, divided.seats.clone());
        let division = divided.division.clone()?.evened(frame, weights);
        let division = division.with_leeway(frame, growth, self.loops_read());
        let share = |(block, seat): (usize, &mut BlockSeat)| {
            let layout = Layout::of(frame, &division, block);
            seat.weight = layout.cost().max(1) as f64;
            self.sizes.share_of(&layout)
        };
        let field_shares = Vec::from_iter(seats.iter_mut().enumerate().map(share));
        let filled = divided.field_shares.iter().sum::<f64>() / field_shares.iter().sum::<f64>();
        Some(Divided { seats, division: Some(division), field_shares, filled })
    }

    /// A schedule is chosen for all the blocks together, but each has a fullest moment of its own, and
    /// must fit its own machine. So a plan that is too large is made again with less.
    fn plan_within(
        &self,
        options: &Options,
        ranks: u32,
        divided: &Divided,
        machines: &[MachineShare],
        disk_rooms: &[u64],
    ) -> Result<PlannedJob, Error> {
        let budget = options.rank_bytes.map(|bytes| bytes.saturating_mul(ranks.into()));
        let all = machines.iter().fold(0, |all, machine| machine.bytes.saturating_add(all));
        let all = options.machine_bytes.unwrap_or_else(super::spare_memory).min(all);
        // By how much the budget, and the machines' memory, are taken to be less than they are.
        let mut margins = [1.0; 2];
        loop {
            let less = |bytes: u64, margin: f64| bytes.min((bytes as f64 / margin) as u64);
            let rank_bytes = budget.map(|bytes| less(bytes, margins[0]));
            let machine_bytes = Some(less(all, margins[1]));
            let pooled = Options { rank_bytes, machine_bytes, ..options.clone() };
            let mut job = match self.plan_divided(&pooled, ranks, divided, disk_rooms) {
                Err(Error::Refused(refusal)) => {
                    let (given_bytes, margin, among) = match refusal.of_machines {
                        true => (all, margins[1], 1),
                        false => (options.rank_bytes.unwrap_or(0), margins[0], ranks.into()),
                    };
                    let more = |bytes: u64| ((bytes as f64 * margin).ceil() as u64).div_ceil(among);
                    let [least_bytes, least_at_all_bytes] =
                        [refusal.least_bytes, refusal.least_at_all_bytes].map(more);
                    return Err(Refusal {
                        given_bytes,
                        least_bytes,
                        least_at_all_bytes,
                        ..refusal
                    }
                    .into());
                }
                planned => planned?,
            };
            let mut held = vec![0; machines.len()];
            let blocks = divided.seats.iter().zip(&job.graph.ranks);
            blocks.for_each(|(seat, load)| held[seat.machine] += load.bytes);
            let (total, part) = (job.plan.total_bytes, |of: u64, all: u64| of as f64 / all as f64);
            let fullest =
                held.iter().zip(machines).map(|(&held, machine)| part(held, machine.bytes));
            let parts =
                [part(total, budget.unwrap_or(total)), fullest.fold(part(total, all), f64::max)];
            if parts.iter().all(|&part| part <= 1.0) {
                job.plan.budget_bytes = options.rank_bytes.unwrap_or(job.plan.rank_bytes);
                return Ok(job);
            }
            for (margin, part) in margins.iter_mut().zip(parts).filter(|(_, part)| *part > 1.0) {
                *margin *= part.max(1.01);
            }
        }
    }
}

/// The plan for the greatest growth that costs little beside the one with `fixed` cuts.
fn with_most_leeway(
    options: &Options,
    fixed: &PlannedJob,
    plan: impl Fn(&Options, f64) -> Option<PlannedJob>,
) -> Option<PlannedJob> {
    // Its first repeat would also cost a job the writing of a log.
    let max_recompute = if fixed.plan.recomputed_steps == 0 { 0.0 } else { options.max_recompute };
    let options = Options { max_recompute, ..options.clone() };
    let mut plans = GROWTHS.into_iter().filter_map(|growth| plan(&options, growth));
    plans.find(|job| job.plan.reverse_estimate <= DEAREST_LEEWAY * fixed.plan.reverse_estimate)
}

/// Queues and wide halos take a budget's room from the snapshots as soon as the limit on repeats
/// lets them. So a limit above the default is used only as far as that gains time.
fn with_few_repeats(
    options: &Options,
    plan: impl Fn(&Options) -> Result<PlannedJob, Error>,
) -> Result<PlannedJob, Error> {
    let (mut job, usual) = (plan(options)?, Options::default().max_recompute);
    while options.rank_bytes.is_some()
        && job.plan.repeats_a_step() > usual
        && let max_recompute = usual.max(job.plan.repeats_a_step() / FEWER_REPEATS)
        && let Ok(fewer) = plan(&Options { max_recompute, ..options.clone() })
        && fewer.plan.reverse_estimate < job.plan.reverse_estimate
    {
        job = fewer;
    }
    job.plan.max_recompute = options.max_recompute;
    Ok(job)
}

/// A given number of `blocks` are alike, so that they take the same budget on any machines.
fn seats(
    machines: &[MachineShare],
    weight: fn(&MachineShare) -> f64,
    blocks: Option<usize>,
    most_threads: usize,
) -> Vec<BlockSeat> {
    let Some(blocks) = blocks else {
        let seat = |(machine, share): (usize, &MachineShare)| BlockSeat {
            machine,
            threads: share.cores.clamp(1, most_threads),
            weight: weight(share),
        };
        return machines.iter().enumerate().map(seat).collect();
    };
    let mut counts = vec![0usize; machines.len()];
    for _ in 0..blocks {
        let with_one_more =
            |&machine: &usize| (counts[machine] + 1) as f64 / weight(&machines[machine]);
        let soonest =
            (0..machines.len()).min_by(|a, b| with_one_more(a).total_cmp(&with_one_more(b)));
        counts[soonest.expect("there is a machine")] += 1;
    }
    let of_machine = |(machine, count): (usize, usize)| {
        let threads =
            machines[machine].cores.div_ceil(count.max(1)).clamp(1, most_threads.div_ceil(blocks));
        vec![BlockSeat { machine, threads, weight: 1.0 }; count]
    };
    counts.into_iter().enumerate().flat_map(of_machine).collect()
}

fn lacks_budget(planned: &Result<PlannedJob, Error>) -> bool {
    matches!(planned, Err(Error::Refused(refusal)) if !refusal.of_machines)
}
