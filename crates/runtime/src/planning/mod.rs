//! What is done before a job runs: it is `compiled` once, and then planned for the memory at hand.

pub(crate) mod account;
mod anchors;
mod backlog;
mod block;
mod borders;
mod bounds;
mod care;
mod compiled;
mod cost;
mod division;
mod forecast;
mod gathers;
mod graph;
mod limits;
mod occasions;
pub(crate) mod partition;
mod plan;
pub(crate) mod reads;
mod results;
mod rings;
mod slow;
mod windows;

pub use block::BlockPlan;
pub use compiled::{CompiledJob, Summary};
pub use division::{BlockSeat, Machines};
pub use ebbtide_contract::{
    Anchors, Corrections, Crew, DiskSpace, Forecast, Goal, Options, free_disk, spare_memory,
};
pub use forecast::forecast;
pub use graph::{Graph, Load};
pub use plan::{Output, PhasePlan, Plan};
pub use results::ResultSize;
pub use slow::slow_on_blocks;
pub use windows::Windows;

use crate::Error;
use crate::code::Sizes;
use account::Account;
use compiled::PhaseSummary;
use cost::StepCosts;
pub(crate) use cost::work_of;
use ebbtide_comm::{Gather, Reserve};
use ebbtide_ir::{AsClasses, Member, Rank, Sweeps};
use ebbtide_schedule::{DiskLimits, Limits, Need, Phase, Pool, Refusal, Schedule, peak_bytes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use windows::affords;

/// Keeping payloads takes memory from the snapshots. It may multiply the repeats by this much.
const OFFLINE_WORTH: f64 = 1.5;
/// The messages that all the ranks together may leave waiting, beyond their budgets.
const WAITING_BYTES: u64 = 4 << 30;
/// More than any machines have.
const AMPLE_BYTES: u64 = 1 << 56;
/// More memory is advised only if it would leave at most this part of the repeats.
const WORTH_ADVICE: f64 = 0.9;

/// A program that is ready to run, on any placement and with any values of its inputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedJob {
    /// What every worker needs.
    pub plan: Plan,
    /// What each rank's worker needs, in rank order.
    pub pieces: Vec<Piece>,
    pub graph: Graph,
    /// By rank, what its backlog of messages and its helpers may take beyond its account.
    pub spare_bytes: Vec<u64>,
    /// One for each piece, if those are blocks.
    pub block_seats: Vec<BlockSeat>,
    /// The kernels, to be built for each kind of processor. Empty if the job is interpreted.
    pub source: ebbtide_kernels::Source,
}

/// One rank's part of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub rank: Rank,
    /// Those of its class. They travel apart, once for all of a worker's ranks.
    #[serde(skip)]
    pub sweeps: Arc<Sweeps>,
    pub member: Member,
    pub(crate) load: Load,
    pub(crate) sizes: Sizes,
    pub reserve: Reserve,
    /// Its receives from any source that need no round to close.
    pub gathers: Vec<Gather>,
    /// Its part of the memory with which its worker keeps payloads, if the plan does.
    pub(crate) keeping_bytes: usize,
    /// The scratch memory that other threads may take, to help with its kernels. A block has its rings there.
    pub(crate) lent_bytes: u64,
    /// By phase, the most that one of its snapshots takes.
    pub(crate) snapshot_bytes: Vec<u64>,
    /// By phase, what a block's other arrays leave for its fields, in the first pass and in reverse.
    pub(crate) field_rooms: Vec<[u64; 2]>,
    /// The part of those that is for the new buffers of a move.
    pub(crate) moving_bytes: u64,
    /// What the dense arrays of a block's queue may take.
    pub(crate) queue_bytes: u64,
    /// The same for the results of its repeats that no step has waited for.
    pub(crate) unawaited_bytes: u64,
    /// Tells whether a checkpoint was written by this very program.
    pub(crate) fingerprint: [u8; 32],
}

pub fn prepare(program: &impl AsClasses, options: &Options) -> Result<PlannedJob, Error> {
    prepare_on(program, options, &Machines::this_one())
}

pub fn prepare_on(
    program: &impl AsClasses,
    options: &Options,
    machines: &Machines,
) -> Result<PlannedJob, Error> {
    options.check()?;
    let CompiledJob { summary, classes, source } =
        CompiledJob::new(&program.as_classes(), &options.goal, options.compiled)?;
    let mut job = PlannedJob { source, ..summary.plan(options, machines)? };
    Piece::join(&mut job.pieces, (0..).zip(classes));
    Ok(job)
}

impl Piece {
    /// Gives pieces their sweeps, from those of their classes.
    pub fn join(pieces: &mut [Self], classes: impl IntoIterator<Item = (u32, Sweeps)>) {
        let shared = classes.into_iter().map(|(class, sweeps)| (class, Arc::new(sweeps)));
        let classes = BTreeMap::from_iter(shared);
        pieces.iter_mut().for_each(|piece| piece.sweeps = classes[&piece.member.class].clone());
    }
}

impl Summary {
    /// How many loops of its run before this phase may stop early. A run that the job is compared
    /// with is the same model, and so stops its loops where the job does.
    fn earlier_tests(&self, phase: usize) -> usize {
        let starts = self.compared.iter().flat_map(|it| &it.runs).map(|&(_, start)| start);
        let start = starts.filter(|&start| start <= phase).max().unwrap_or(0);
        self.phases[start..phase].iter().filter(|earlier| earlier.may_stop).count()
    }

    /// Chooses the schedules that suit these budgets. The job is given without its code: its
    /// source and its pieces' sweeps are left empty.
    pub fn plan(&self, options: &Options, machines: &Machines) -> Result<PlannedJob, Error> {
        options.check()?;
        let own = match self.block_ranks {
            Some(ranks) => self.plan_blocks(options, ranks, machines),
            None => self.plan_ranks(options, machines),
        };
        match &self.careful {
            Some(careful) => care::with_room_for(own, careful.plan(options, machines)),
            None => own,
        }
    }

    /// A run that the job is compared with is none of its ranks. If one budget is too small for it,
    /// it may use them all, as far as one machine has the room.
    fn plan_ranks(&self, options: &Options, machines: &Machines) -> Result<PlannedJob, Error> {
        let windows = Windows::narrow(&self.accounts);
        // Whole ranks will be dealt out by the machines' power.
        let (ranks, all) =
            (self.members.len(), machines.shares.iter().map(crate::MachineShare::power));
        let (power, count) = (all.clone().sum::<f64>(), ranks as f64);
        let parts = all.map(|own| (count * own / power).ceil() / count).take(ranks);
        let rooms = (0..).map(|machine| machines.disk_room(machine, options));
        let disk = disk_limits(options, rooms.zip(parts), ranks);
        let plan = |options: &_, pool| {
            let disk = |windows| DiskLimits { least_period: shelving_period(windows), ..disk };
            self.plan_pieces(options, pool, windows, &self.accounts, &disk)
        };
        let most_bytes = machines.shares.iter().map(|share| share.bytes).max().unwrap_or(u64::MAX);
        match (plan(options, None), &self.compared) {
            (Err(Error::Refused(refusal)), Some(compared))
                if !refusal.of_machines && refusal.given_bytes < most_bytes =>
            {
                if refusal.least_bytes > most_bytes {
                    return Err(Error::TooLarge(format!(
                        "no machine has more than {} for one of this job's ranks: {refusal}",
                        ebbtide_schedule::Size(most_bytes)
                    )));
                }
                plan(options, Some(Pool { hosts: compared.ranks as usize, most_bytes }))
            }
            (planned, _) => planned,
        }
    }

    fn plan_pieces(
        &self,
        options: &Options,
        pool: Option<Pool>,
        narrow: Windows,
        accounts: &[Account],
        disk: &dyn Fn(Windows) -> DiskLimits,
    ) -> Result<PlannedJob, Error> {
        let Self { costs, members, .. } = self;
        let class = |rank: usize| members[rank].class as usize;
        let cost =
            |p: usize| (0..members.len()).map(|rank| costs[class(rank)][p]).sum::<StepCosts>();
        let outline = |(p, phase): (usize, &PhaseSummary)| Phase {
            steps: phase.steps,
            stride: phase.stride,
            reversed: phase.is_reversed,
            test: phase.may_stop.then(|| self.earlier_tests(p)),
            step_cost: cost(p).again,
        };
        let outlines: Vec<Phase> = self.phases.iter().enumerate().map(outline).collect();
        let machine_bytes = options.machine_bytes.unwrap_or_else(spare_memory);
        self.result.check_all_memory(machine_bytes)?;
        let planned = |windows: Windows, keeps_payloads| {
            let of_rank = |rank| accounts[class(rank)].needs(windows, keeps_payloads);
            let needs = Vec::from_iter((0..members.len()).map(of_rank));
            schedules(&outlines, &needs, options, machine_bytes, disk(windows), pool)
                .map(|schedules| (schedules, needs))
        };
        let is_compared = self.compared.is_some();
        let plain = planned(narrow, false).map_err(|refusal| Refusal { is_compared, ..refusal })?;
        let may_keep =
            options.networked && options.disk_bytes != Some(0) && repeats(&plain.0) > 0.0;
        let keeping = may_keep.then(|| planned(narrow, true).ok()).flatten();
        let keeping =
            keeping.filter(|keeping| repeats(&keeping.0) <= OFFLINE_WORTH * repeats(&plain.0));
        let keeps_payloads = keeping.is_some();
        let least = keeping.unwrap_or(plain);
        let room = if options.rank_bytes.is_some() { machine_bytes } else { machine_bytes / 2 };
        let wide = narrow.wider().filter(|_| options.networked).find_map(|windows| {
            let (schedules, needs) = planned(windows, keeps_payloads).ok()?;
            let bytes: u64 = needs.iter().map(|needs| peak_bytes(needs, &schedules)).sum();
            (bytes <= room && affords(&least.0, &schedules))
                .then_some((windows, (schedules, needs)))
        });
        let (windows, (schedules, needs)) = wide.unwrap_or((narrow, least));

        let mut next = 0u64;
        let phases = schedules.iter().enumerate().map(|(p, &schedule)| {
            let PhaseSummary { steps, stride, is_loop, repeats_sums, .. } = self.phases[p];
            let offset = next.next_multiple_of(if is_loop { self.loop_alignment() } else { 1 });
            next = offset + steps + 1;
            let repeat_room =
                accounts.iter().map(|account| account.repeat_room(p)).fold(1, u64::max);
            let costs = cost(p);
            PhasePlan { steps, stride, is_loop, schedule, offset, repeat_room, repeats_sums, costs }
        });
        let phases: Vec<PhasePlan> = phases.collect();
        let graph = self.graph.clone().loaded(|rank| {
            let each = phases.iter().zip(&costs[class(rank)]);
            let work = each.map(|(phase, costs)| phase.work(costs).iter().sum::<f64>());
            (work.sum(), peak_bytes(&needs[rank], &schedules))
        });
        let mut plan = Plan::new(self, phases, windows, keeps_payloads, options, &graph);
        let shelved = |needs: &Vec<Need>| plan.shelf_bytes(needs.iter().map(|need| need.snapshot));
        plan.set_disk_snapshot_bytes(needs.iter().map(shelved).sum(), disk(windows).behind);
        // Fresh memory takes time too, so a plan may leave some that it has.
        let ample = Options { rank_bytes: Some(AMPLE_BYTES), ..options.clone() };
        plan.wants_memory = plan.may_miss_aim()
            && self::schedules(&outlines, &needs, &ample, AMPLE_BYTES, disk(windows), None)
                .is_ok_and(|roomy| repeats(&roomy) < WORTH_ADVICE * repeats(&schedules));
        // Helping threads and a backlog may take the rest of a rank's budget, but not fill the machines.
        let share = machine_bytes.saturating_sub(plan.total_bytes) / 2 / u64::from(plan.ranks);
        let spare = |(rank, load): (usize, &Load)| {
            let all =
                options.rank_bytes.map_or(share, |all| share.min(all.saturating_sub(load.bytes)));
            let lent = accounts[class(rank)].lent_bytes(all);
            // The slots of snapshots on disk have no room to grow.
            (lent, if plan.disk_snapshots > 0 { 0 } else { all - lent })
        };
        let (lent, spare): (Vec<_>, Vec<_>) = graph.ranks.iter().enumerate().map(spare).unzip();
        let ranks = u64::from(plan.ranks);
        let most_waiting = options
            .rank_bytes
            .unwrap_or(machine_bytes / ranks)
            .saturating_add(WAITING_BYTES / ranks);
        let piece = |(rank, load): (usize, &Load)| Piece {
            rank: Rank(rank as u32),
            sweeps: Arc::default(),
            member: members[rank].clone(),
            load: load.clone(),
            sizes: self.sizes.clone(),
            reserve: accounts[class(rank)].reserve(&plan, &schedules, spare[rank], most_waiting),
            lent_bytes: lent[rank],
            gathers: self.gathers[rank].clone(),
            keeping_bytes: accounts[class(rank)].keeping_bytes(windows) as usize,
            snapshot_bytes: needs[rank].iter().map(|need| need.snapshot).collect(),
            field_rooms: Vec::new(),
            moving_bytes: 0,
            queue_bytes: 0,
            unawaited_bytes: 0,
            fingerprint: compiled::hash(&(rank, self.hashes[class(rank)], &members[rank])),
        };
        let pieces = graph.ranks.iter().enumerate().map(piece).collect();
        let spare_bytes = spare.iter().zip(&lent).map(|(spare, lent)| spare + lent).collect();
        Ok(PlannedJob {
            plan,
            pieces,
            graph,
            spare_bytes,
            block_seats: Vec::new(),
            source: Default::default(),
        })
    }
}

/// A state goes to disk once the messages that cross it have come, and before the next is due.
fn shelving_period(windows: Windows) -> u64 {
    u64::from(windows.first) + 2
}

/// Each disk has a room, and takes a part of all the snapshots. So many `cores` would wait for one.
fn disk_limits(
    options: &Options,
    disks: impl Iterator<Item = (u64, f64)>,
    cores: usize,
) -> DiskLimits {
    let wholes =
        disks.filter(|&(_, part)| part > 0.0).map(|(room, part)| (room as f64 / part) as u64);
    let cores = cores.min(cost::CORES_A_DISK) as f64;
    DiskLimits {
        rank_bytes: options.disk_bytes.unwrap_or(u64::MAX),
        machine_bytes: wholes.min().unwrap_or(0),
        least_period: 1,
        behind: None,
        byte_cost: cores * cost::DISK_BYTE,
        fixed_cost: cores * cost::DISK_LEVEL,
    }
}

fn repeats(schedules: &[Schedule]) -> f64 {
    schedules.iter().map(|schedule| schedule.repeats() as f64).sum()
}

fn schedules(
    phases: &[Phase],
    needs: &[Vec<Need>],
    options: &Options,
    all: u64,
    disk: DiskLimits,
    pool: Option<Pool>,
) -> Result<Vec<Schedule>, Refusal> {
    let Options { rank_bytes, max_recompute, .. } = *options;
    let byte_cost = if options.networked { 0.0 } else { cost::FRESH_BYTE };
    let within = |machine_bytes| {
        let limits = Limits { rank_bytes, machine_bytes, max_recompute, byte_cost, disk, pool };
        ebbtide_schedule::plan(phases, needs, limits)
    };
    let usual = match rank_bytes {
        Some(_) if pool.is_none() => return within(all),
        Some(bytes) => bytes.saturating_mul(needs.len() as u64).min(all),
        None => all / 2,
    };
    within(usual).or_else(|refusal| match refusal.of_machines {
        true => within(refusal.least_bytes.min(all)),
        false => Err(refusal),
    })
}
