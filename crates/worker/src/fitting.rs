//! Whether a job fits some machines, and how. `plan`, a submission and a job's lead all ask here.

use super::{Room, SLOWNESS, usual_speed};
use ebbtide_contract::{DiskSpace, disk_room};
use ebbtide_protocol::{Capacity, Error, Result};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::{MachineShare, Machines, Options, PlannedJob, Summary};

/// So small a difference in speed is noise, or what is left of an old rating.
const ALIKE: f64 = 1.1;
/// The part of a usual machine's cells that any starts with, where cuts slide.
const LEAST_SHARE: f64 = 0.5;
/// Of what is added to the limit on repeats, for a job whose disks have too little room.
const MOST_DOUBLINGS: u32 = 8;

/// The plan for machines of like speed, or the refusal.
pub fn fit(room: &Room, summary: &Summary) -> Result<PlannedJob> {
    let speeds = vec![1.0; room.seats.len()];
    let job = fit_by_speeds(room, summary, &speeds, false)?;
    if job.plan.block.is_none() && room.seats.len() > 1 {
        deal_evenly(room, &job)?;
    }
    Ok(job)
}

/// Plain ranks are yet to be dealt out.
pub(super) fn fit_by_speeds(
    room: &Room,
    summary: &Summary,
    speeds: &[f64],
    may_drift: bool,
) -> Result<PlannedJob> {
    let within =
        |room: &Room| with_files_in_memory(room, |it| on_some(it, summary, speeds, may_drift));
    let refusal = match within(room) {
        Err(Error::Job(Refused(refusal))) => refusal,
        planned => return planned,
    };
    let (own, mut endless) = (room.disks.first().map(|it| it.free_bytes), room.clone());
    endless.disks.clear();
    let fits_with = |free| within(&endless.clone().with_free_disk(free)).is_ok();
    if !fits_with(u64::MAX) {
        return Err(Error::Job(Refused(refusal)));
    }
    // It has been accepted for disks like the first one, so it makes do with these.
    let free = room.options.free_disk_bytes.or(own);
    if room.is_under_way || free.is_some_and(fits_with) {
        // A job with no budget takes only the memory that its limit needs, so that rises by degrees.
        let limits = (0..=MOST_DOUBLINGS).map(|n| room.options.max_recompute + f64::from(1 << n));
        let eased = |max_recompute| {
            within(&Room {
                options: Options { max_recompute, ..room.options.clone() },
                ..room.clone()
            })
        };
        let mut job =
            limits.map(eased).find_map(Result::ok).map_or_else(|| eased(f64::INFINITY), Ok)?;
        job.plan.max_recompute = room.options.max_recompute;
        return Ok(job);
    }
    Err(match free.map(|free| disk_room(free, true)) {
        Some(0) => Error::Full("make room for the job's snapshots, or give it more memory".into()),
        _ => Error::Refused(format!(
            "the disks have too little room for the job's snapshots, so {refusal}"
        )),
    })
}

/// Where a folder is in memory, the job's files get only what its ranks leave of that.
fn with_files_in_memory(
    room: &Room,
    plan: impl Fn(&Room) -> Result<PlannedJob>,
) -> Result<PlannedJob> {
    let (mut job, mut capped) = (plan(room)?, room.clone());
    let in_memory = room.disks.iter().filter(|disk| disk.is_in_memory);
    let room_of = |disk: &DiskSpace| disk_room(disk.free_bytes, room.options.disk_bytes.is_some());
    let Some(most) = in_memory.map(room_of).max() else { return Ok(job) };
    let (all, ranks) = (room.options.machine_bytes.unwrap_or(u64::MAX), u64::from(job.plan.ranks));
    let pooled = most.saturating_mul(room.seats.len() as u64) / ranks;
    // With less disk, a job that has no budget may take more memory.
    loop {
        let left = all.saturating_sub(job.plan.total_bytes) / ranks;
        if capped.options.disk_bytes.unwrap_or(u64::MAX).min(pooled) <= left {
            return Ok(job);
        }
        capped.options.disk_bytes = Some(left);
        job = plan(&capped)?;
    }
}

fn on_some(room: &Room, summary: &Summary, speeds: &[f64], may_drift: bool) -> Result<PlannedJob> {
    let machines = machines(room, speeds, may_drift);
    if let Some(job) = blocks_without_stragglers(summary, room, &machines) {
        return Ok(job);
    }
    planned(summary, &room.options, &room.seats, &machines).or_else(|error| match &error {
        Error::Job(Refused(refusal)) if refusal.of_machines => {
            blocks_without_the_smallest(summary, room, &machines).ok_or(error)
        }
        _ => Err(error),
    })
}

/// A plan for blocks whose cuts slide, if there is one. A machine that was slow in an earlier job
/// is likely to have recovered, and if not, it soon loses its cells. So each starts with enough
/// to grow back from. See `journal/sliding-cuts.md`.
pub(super) fn fit_all(room: &Room, summary: &Summary, speeds: &[f64]) -> Option<PlannedJob> {
    let least = usual_speed(speeds) * LEAST_SHARE;
    speeds.iter().any(|&speed| speed < least).then_some(())?;
    let speeds = Vec::from_iter(speeds.iter().map(|speed| speed.max(least)));
    let job = fit_by_speeds(room, summary, &speeds, true).ok();
    job.filter(|job| job.plan.division.as_ref().is_some_and(|division| division.may_slide()))
}

pub(super) fn deal_evenly(room: &Room, job: &PlannedJob) -> Result<Vec<Vec<u32>>> {
    let share =
        |seat: &Capacity| MachineShare { cores: seat.cores, bytes: seat.memory_bytes, speed: 1.0 };
    Ok(job.graph.deal(&Vec::from_iter(room.seats.iter().map(share)))?)
}

fn machines(Room { seats, layout, disks, .. }: &Room, speeds: &[f64], may_drift: bool) -> Machines {
    let slowest = speeds.iter().copied().fold(f64::INFINITY, f64::min);
    let are_alike = speeds.iter().all(|&speed| speed < ALIKE * slowest);
    let share = |(seat, &speed): (&Capacity, &f64)| MachineShare {
        cores: layout.threads.unwrap_or(seat.cores),
        bytes: seat.memory_bytes,
        speed: if are_alike { 1.0 } else { speed },
    };
    let shares = seats.iter().zip(speeds).map(share).collect();
    let free_disks = disks.iter().map(|disk| disk.free_bytes).collect();
    Machines { shares, ranks_per_block: layout.ranks_per_process, may_drift, free_disks }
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
    let free_disks = kept.iter().filter_map(|&seat| all.free_disks.get(seat).copied()).collect();
    let job = summary.plan(options, &Machines { shares, free_disks, ..*all }).ok();
    let mut job = job.filter(|job| job.plan.block.is_some())?;
    job.plan.result.keep_within(seats[0].memory_bytes).ok()?;
    job.block_seats.iter_mut().for_each(|seat| seat.machine = kept[seat.machine]);
    Some(job)
}
