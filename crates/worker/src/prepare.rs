//! The three stages that get a job ready. It is compiled once, and its kernels are built once for
//! each kind of processor. Only planning, which is quick, knows of an epoch's machines.

use super::dealing::{Dealer, Readers, readers};
use super::fitting::{deal_evenly, fit, fit_all, fit_by_speeds};
use super::{Compilation, Compiled, Deal, Planned, Planning, Room, give_pieces};
use crate::opaque;
use bytes::Bytes;
use ebbtide_ir::{ClassedProgram, PackedSweeps};
use ebbtide_kernels::{Isa, Source};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Capacity, Error, Result, Vectors};
use ebbtide_runtime::{CompiledJob, PlannedJob, Summary};
use rayon::prelude::*;
use std::path::Path;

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
        summary: opaque::encode(&(&job.summary, readers(&program))),
        classes: job.classes.par_iter().map(|it| opaque::deflate(&PackedSweeps::new(it))).collect(),
        source: opaque::deflate(&job.source),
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

/// Gives `None` if the compiler was killed.
pub fn build(source: &[u8], vectors: Vectors, cache: &Path) -> Result<Option<Bytes>> {
    let isa = match vectors {
        Vectors::Sse2 => Isa::Sse2,
        Vectors::Avx2 => Isa::Avx2,
        Vectors::Avx512 => Isa::Avx512,
    };
    match opaque::inflate::<Source>(source)?.build(isa, cache) {
        Err(ebbtide_kernels::Error::Killed) => Ok(None),
        binary => Ok(Some(opaque::deflate(&binary.map_err(super::ranks::from_kernels)?))),
    }
}

/// Refuses what [`plan`] would.
pub fn screen(summary: &[u8], room: Room) -> Result<()> {
    let (summary, _): (Summary, Readers) = opaque::decode(summary)?;
    fit(&room, &summary).map(drop)
}

pub fn plan(planning: Planning) -> Result<Planned> {
    let Planning { summary, room, earlier, speeds, may_drift, shuns_slow } = planning;
    let (summary, readers): (Summary, Readers) = opaque::decode(&summary)?;
    let with_all = (may_drift && !shuns_slow).then(|| fit_all(&room, &summary, &speeds)).flatten();
    let job = with_all.map_or_else(|| fit_by_speeds(&room, &summary, &speeds, may_drift), Ok)?;
    let Room { layout, seats, .. } = &room;
    let (dealer, is_plain) = (Dealer::new(readers, &job, layout, seats), job.plan.block.is_none());
    let earlier = earlier.filter(|deal| is_plain && fits(deal, &job, seats));
    let (mut workers, follows_speeds) = match earlier {
        Some(deal) => (dealer.portions(&deal.ranks), deal.follows_speeds),
        None if !is_plain => (dealer.block_portions(&summary, &job), true),
        None => (dealer.portions(&deal_evenly(&room, &job)?), false),
    };
    give_pieces(&mut workers, |rank| opaque::encode(&job.pieces[rank as usize]));
    let plain_ranks = 0..if is_plain { job.pieces.len() } else { 0 };
    Ok(Planned {
        plan: opaque::encode(&job.plan),
        steps: job.plan.steps,
        anchors: job.plan.anchors(),
        saving_bytes: job.plan.result.held_bytes,
        rank_bytes: job.plan.rank_bytes,
        workers,
        phase_work: plain_ranks
            .map(|rank| summary.phase_work(&job.plan.phases, rank).collect())
            .collect(),
        follows_speeds,
        dealer: is_plain.then(|| opaque::encode(&dealer)),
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
