//! Whether a job fits some machines, and how. `plan`, a submission and a job's lead all ask here.

use super::Room;
use ebbtide_comm::Allotment;
use ebbtide_protocol::{Capacity, Error, Layout, Memory, Result};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::{MachineShare, Machines, Options, PlannedJob, Size, Summary};

/// So small a difference in speed is noise, or what is left of an old rating.
const ALIKE: f64 = 1.1;
/// A machine that is so many times as slow as most is left, which costs at most a factor of two.
pub const SLOWNESS: f64 = 3.0;
/// The part of a usual machine's cells that any starts with, where cuts slide.
const LEAST_SHARE: f64 = 0.5;

/// Compiling comes before any plan, so this goes by the size of the stored program alone.
pub fn check_room_to_compile(program_bytes: u64, machine_bytes: u64) -> Result<()> {
    /// A node and its worker hold at least so many together.
    const COPIES: u64 = 5;
    /// What any worker may take outside the budget.
    const BUFFER_BYTES: u64 = 24 << 20;
    let needed = COPIES * program_bytes;
    if needed.saturating_sub(BUFFER_BYTES) <= machine_bytes {
        return Ok(());
    }
    let [program, needed, most] = [program_bytes, needed, machine_bytes].map(Size);
    Err(Error::Refused(format!(
        "compiling a program of {program} takes {needed} of memory or more, and no machine has \
         more than {most}. Give its large constants as inputs"
    )))
}

impl Room {
    /// What a job has of these parts of machines.
    pub fn new(options: &Options, layout: &Layout, ranks: u32, shares: &[Capacity]) -> Self {
        let rank_bytes = Memory::of(shares, ranks).usable_bytes / u64::from(ranks.max(1));
        let own_bytes = rank_bytes.saturating_sub(layout.overhead_bytes());
        let for_ranks = |&share: &Capacity| Capacity {
            memory_bytes: share.memory_bytes
                - share.memory_bytes / rank_bytes.max(1) * (rank_bytes - own_bytes),
            ..share
        };
        let all = options.machine_bytes.unwrap_or(u64::MAX).min(own_bytes * u64::from(ranks));
        let options =
            Options { machine_bytes: Some(all), networked: shares.len() > 1, ..options.clone() };
        Self { options, layout: layout.clone(), seats: shares.iter().map(for_ranks).collect() }
    }

    pub fn with_free_disk(mut self, bytes: u64) -> Self {
        self.options.free_disk_bytes = Some(bytes);
        self
    }

    /// Unless the room on the disks is known, each machine is taken to have so much free. What must be
    /// left of a disk is left of each, though the plan sees them as one.
    pub fn with_disks_like(mut self, free_bytes: u64) -> Self {
        let others = self.seats.len().saturating_sub(1) as u64;
        let of_others = Allotment::room(free_bytes, true).saturating_mul(others);
        self.options.free_disk_bytes.get_or_insert(free_bytes.saturating_add(of_others));
        self
    }

    /// The plan for machines of like speed, or the refusal.
    pub fn fit(&self, summary: &Summary) -> Result<PlannedJob> {
        let speeds = vec![1.0; self.seats.len()];
        let job = self.fit_by_speeds(summary, &speeds, false)?;
        if job.plan.block.is_none() && self.seats.len() > 1 {
            self.deal_evenly(&job)?;
        }
        Ok(job)
    }

    /// Plain ranks are yet to be dealt out.
    pub(super) fn fit_by_speeds(
        &self,
        summary: &Summary,
        speeds: &[f64],
        may_drift: bool,
    ) -> Result<PlannedJob> {
        let machines = machines(&self.seats, speeds, &self.layout, may_drift);
        if let Some(job) = blocks_without_stragglers(summary, self, &machines) {
            return Ok(job);
        }
        let within = |room: &Self| planned(summary, &room.options, &room.seats, &machines);
        let job = within(self).or_else(|error| match &error {
            Error::Job(Refused(refusal)) if refusal.of_machines => {
                blocks_without_the_smallest(summary, self, &machines).ok_or(error)
            }
            _ => Err(error),
        });
        job.map_err(|error| match error {
            Error::Job(Refused(refusal))
                if within(&self.clone().with_free_disk(u64::MAX)).is_ok() =>
            {
                match self.options.free_disk_bytes.map(|free| Allotment::room(free, true)) {
                    Some(0) => Error::Full(
                        "make room for the job's snapshots, or give it more memory".into(),
                    ),
                    _ => Error::Refused(format!(
                        "the disks have too little room for the job's snapshots, so {refusal}"
                    )),
                }
            }
            other => other,
        })
    }

    /// A plan for blocks whose cuts slide, if there is one. A machine that was slow in an earlier job
    /// is likely to have recovered, and if not, it soon loses its cells. So each starts with enough
    /// to grow back from. See `journal/sliding-cuts.md`.
    pub(super) fn fit_all(&self, summary: &Summary, speeds: &[f64]) -> Option<PlannedJob> {
        let least = usual_speed(speeds) * LEAST_SHARE;
        speeds.iter().any(|&speed| speed < least).then_some(())?;
        let speeds = Vec::from_iter(speeds.iter().map(|speed| speed.max(least)));
        let job = self.fit_by_speeds(summary, &speeds, true).ok();
        job.filter(|job| job.plan.division.as_ref().is_some_and(|division| division.may_slide()))
    }

    pub(super) fn deal_evenly(&self, job: &PlannedJob) -> Result<Vec<Vec<u32>>> {
        let share = |seat: &Capacity| MachineShare {
            cores: seat.cores,
            bytes: seat.memory_bytes,
            speed: 1.0,
        };
        Ok(job.graph.deal(&Vec::from_iter(self.seats.iter().map(share)))?)
    }
}

fn machines(seats: &[Capacity], speeds: &[f64], layout: &Layout, may_drift: bool) -> Machines {
    let slowest = speeds.iter().copied().fold(f64::INFINITY, f64::min);
    let are_alike = speeds.iter().all(|&speed| speed < ALIKE * slowest);
    let share = |(seat, &speed): (&Capacity, &f64)| MachineShare {
        cores: layout.threads.unwrap_or(seat.cores),
        bytes: seat.memory_bytes,
        speed: if are_alike { 1.0 } else { speed },
    };
    let shares = seats.iter().zip(speeds).map(share).collect();
    Machines { shares, ranks_per_block: layout.ranks_per_process, may_drift }
}

fn planned(
    summary: &Summary,
    options: &Options,
    seats: &[Capacity],
    machines: &Machines,
) -> Result<PlannedJob> {
    let largest = seats.iter().map(|seat| seat.memory_bytes).max().unwrap_or(0);
    let within = |options: &Options| -> Result<PlannedJob> {
        let mut job = summary.plan(options, machines)?;
        job.plan.result.keep_within(seats[0].memory_bytes)?;
        Ok(job)
    };
    let mut job = within(options)?;
    if job.plan.block.is_some() {
        return Ok(job);
    }
    // Schedules count each phase's ranks together, but a machine keeps room for each rank's fullest
    // phase. Those differ in a job that is compared, which may then fit only in a smaller budget.
    let all = seats.iter().fold(0, |all, seat| seat.memory_bytes.saturating_add(all));
    let (mut low, mut high) = (0, if job.plan.total_bytes > all { job.plan.rank_bytes } else { 0 });
    while high - low > high / 256 + 1 {
        let budget = low.midpoint(high);
        match within(&Options { rank_bytes: Some(budget), ..options.clone() }) {
            Ok(leaner) if leaner.plan.total_bytes <= all => (job, low) = (leaner, budget),
            Ok(_) => high = budget,
            Err(_) => low = budget,
        }
    }
    if job.plan.rank_bytes <= largest {
        return Ok(job);
    }
    within(&Options { rank_bytes: Some(largest), ..options.clone() }).map_err(|refusal| {
        Error::Refused(format!("no machine has room for one of this job's ranks: {refusal}"))
    })
}

pub fn usual_speed(speeds: &[f64]) -> f64 {
    let mut speeds = speeds.to_vec();
    speeds.sort_by(f64::total_cmp);
    speeds[speeds.len() / 2]
}

/// A straggler would delay every halo however small its block, so it gets none if the others suffice.
fn blocks_without_stragglers(summary: &Summary, room: &Room, all: &Machines) -> Option<PlannedJob> {
    let speeds = Vec::from_iter(all.shares.iter().map(|share| share.speed));
    let least = ALIKE * usual_speed(&speeds) / SLOWNESS;
    blocks_on_some(summary, room, all, |share| share.speed > least)
}

/// Even a block of one row takes some memory, so a small machine may have room for none.
fn blocks_without_the_smallest(
    summary: &Summary,
    room: &Room,
    all: &Machines,
) -> Option<PlannedJob> {
    let mut least = 0;
    loop {
        let sizes = all.shares.iter().map(|share| share.bytes);
        least = sizes.filter(|&bytes| bytes >= least).min()?.checked_mul(2)?.max(1);
        if let Some(job) = blocks_on_some(summary, room, all, |share| share.bytes >= least) {
            return Some(job);
        }
    }
}

/// `None` unless that leaves some machines out, and the others suffice.
fn blocks_on_some(
    summary: &Summary,
    Room { options, seats, .. }: &Room,
    all: &Machines,
    is_kept: impl Fn(&MachineShare) -> bool,
) -> Option<PlannedJob> {
    let kept = Vec::from_iter((0..seats.len()).filter(|&seat| is_kept(&all.shares[seat])));
    if !(1..seats.len()).contains(&kept.len()) {
        return None;
    }
    let shares = kept.iter().map(|&seat| all.shares[seat]).collect();
    let job = summary.plan(options, &Machines { shares, ..*all }).ok();
    let mut job = job.filter(|job| job.plan.block.is_some())?;
    job.plan.result.keep_within(seats[0].memory_bytes).ok()?;
    job.block_seats.iter_mut().for_each(|seat| seat.machine = kept[seat.machine]);
    Some(job)
}
