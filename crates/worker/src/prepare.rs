//! The three stages that get a job ready. It is compiled once, and its kernels are built once for
//! each kind of processor. Only planning, which is quick, knows of an epoch's machines.

use super::dealing::{Dealer, Readers, give_pieces, readers};
use super::{Compilation, Compiled, Deal, Planned, Planning, Room};
use bytes::Bytes;
use ebbtide_ir::{ClassedProgram, PackedSweeps};
use ebbtide_kernels::Source;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Capacity, Error, Layout, Result, Vectors, wire};
use ebbtide_runtime::{CompiledJob, MachineShare, Machines, Options, PlannedJob, Summary};
use rayon::prelude::*;
use std::path::Path;

/// So small a difference in speed is noise, or what is left of an old rating.
const ALIKE: f64 = 1.1;
/// A machine that is so many times as slow as most is left, which costs at most a factor of two.
pub const SLOWNESS: f64 = 3.0;

pub fn compile(compilation: Compilation) -> Result<Compiled> {
    let Compilation { program, ranks, goal, fuses, is_careful } = compilation;
    let unreadable = |why| Error::Rejected(format!("unreadable program: {why}"));
    let mut program: ClassedProgram = PROGRAM.decode(&program).map_err(unreadable)?;
    if is_careful {
        ebbtide_runtime::insist_on(ebbtide_runtime::Care::Full, &mut program.notes);
    }
    if program.ranks.len() != ranks as usize {
        return Err(Error::Rejected(format!("the program does not have {ranks} ranks")));
    }
    program.verify_names().map_err(Error::rejected)?;
    let job = CompiledJob::new(&program, &goal, fuses)?;
    ebbtide_adjoint::check_wrt(&program, &job.summary.wrt).map_err(Error::rejected)?;
    let compiled = Compiled {
        summary: wire::encode(&(&job.summary, readers(&program))),
        classes: job.classes.par_iter().map(|it| wire::deflate(&PackedSweeps::new(it))).collect(),
        source: wire::deflate(&job.source),
        kernel_lines: job.kernel_lines(),
        notes: program.notes.clone(),
        shaped_by: program.shaped_by.clone(),
        result_bytes: job.summary.result.least_bytes,
        most_result_bytes: job.summary.result.bound_bytes(),
    };
    // The process is about to be killed, and freeing half a million values takes time.
    std::mem::forget((program, job));
    Ok(compiled)
}

pub fn build(source: &[u8], vectors: Vectors, cache: &Path) -> Result<Bytes> {
    let binary = wire::inflate::<Source>(source)?.build(vectors.into(), cache);
    Ok(wire::deflate(&binary.map_err(super::ranks::from_kernels)?))
}

fn machines(seats: &[Capacity], speeds: &[f64], layout: &Layout) -> Machines {
    let slowest = speeds.iter().copied().fold(f64::INFINITY, f64::min);
    let are_alike = speeds.iter().all(|&speed| speed < ALIKE * slowest);
    let share = |(seat, &speed): (&Capacity, &f64)| MachineShare {
        cores: layout.threads.unwrap_or(seat.cores),
        bytes: seat.memory_bytes,
        speed: if are_alike { 1.0 } else { speed },
    };
    let shares = seats.iter().zip(speeds).map(share).collect();
    Machines { shares, ranks_per_block: layout.ranks_per_process }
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
fn blocks_without_stragglers(
    summary: &Summary,
    Room { options, seats }: &Room,
    all: &Machines,
) -> Option<PlannedJob> {
    let speeds = Vec::from_iter(all.shares.iter().map(|share| share.speed));
    let least = ALIKE * usual_speed(&speeds) / SLOWNESS;
    let kept = Vec::from_iter((0..seats.len()).filter(|&seat| speeds[seat] > least));
    if kept.len() == seats.len() {
        return None;
    }
    let shares = kept.iter().map(|&seat| all.shares[seat]).collect();
    let job = summary.plan(options, &Machines { shares, ..*all }).ok();
    let mut job = job.filter(|job| job.plan.block.is_some())?;
    job.plan.result.keep_within(seats[0].memory_bytes).ok()?;
    job.block_seats.iter_mut().for_each(|seat| seat.machine = kept[seat.machine]);
    Some(job)
}

/// Refuses what [`plan`] would on any choice of these seats, of which the first is the largest.
pub fn screen(summary: &[u8], Room { options, seats }: Room) -> Result<()> {
    let (summary, _): (Summary, Readers) = wire::decode(summary)?;
    let machines = machines(&seats, &vec![1.0; seats.len()], &Layout::default());
    planned(&summary, &options, &seats, &machines).map(drop)
}

pub fn plan(planning: Planning) -> Result<Planned> {
    let Planning { summary, room, layout, earlier, speeds } = planning;
    let (summary, readers): (Summary, Readers) = wire::decode(&summary)?;
    let machines = machines(&room.seats, &speeds, &layout);
    let job = blocks_without_stragglers(&summary, &room, &machines);
    let Room { options, seats } = room;
    let job = job.map_or_else(|| planned(&summary, &options, &seats, &machines), Ok)?;
    let (dealer, is_plain) =
        (Dealer::new(readers, &job, &layout, &seats), job.plan.block.is_none());
    let earlier = earlier.filter(|deal| is_plain && fits(deal, &job, &seats));
    let (mut workers, follows_speeds) = match earlier {
        Some(deal) => (dealer.portions(&deal.ranks), deal.follows_speeds),
        None if !is_plain => (dealer.block_portions(&summary, &job), true),
        None => {
            let share = |seat: &Capacity| MachineShare {
                cores: seat.cores,
                bytes: seat.memory_bytes,
                speed: 1.0,
            };
            let ranks = job.graph.deal(&Vec::from_iter(seats.iter().map(share)))?;
            (dealer.portions(&ranks), false)
        }
    };
    give_pieces(&mut workers, |rank| wire::encode(&job.pieces[rank as usize]));
    let plain_ranks = 0..if is_plain { job.pieces.len() } else { 0 };
    Ok(Planned {
        plan: wire::encode(&job.plan),
        steps: job.plan.steps,
        anchors: job.plan.anchors(),
        saving_bytes: job.plan.result.held_bytes,
        rank_bytes: job.plan.rank_bytes,
        workers,
        phase_work: plain_ranks
            .map(|rank| summary.phase_work(&job.plan.phases, rank).collect())
            .collect(),
        follows_speeds,
        dealer: is_plain.then(|| wire::encode(&dealer)),
    })
}

/// By the rule under which the deal was made.
fn fits(deal: &Deal, job: &PlannedJob, seats: &[Capacity]) -> bool {
    let bytes = |&rank: &u32| {
        let spare = if deal.follows_speeds { job.spare_bytes[rank as usize] } else { 0 };
        job.graph.ranks[rank as usize].bytes + spare
    };
    let mut each = deal.ranks.iter().zip(seats);
    each.all(|(ranks, seat)| ranks.iter().map(bytes).sum::<u64>() <= seat.memory_bytes)
}
