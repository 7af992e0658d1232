//! What is done once for all of an epoch's machines: plan, compile and deal out the ranks.

use super::{Portion, Preparation, Prepared};
use bytes::Bytes;
use ebbtide_ir::Program;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Capacity, Error, Laps, Profile, Result, Vectors, limits, wire};
use ebbtide_runtime::{Graph, Job, Size, blocks_read};
use ebbtide_store::CHUNK_BYTES;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

/// Plans a job for its seats, or refuses it.
fn plan(preparation: &Preparation, laps: &mut Laps) -> Result<(Program, Job)> {
    let Preparation { program, ranks, options, seats, .. } = preparation;
    let unreadable = |why| Error::Rejected(format!("unreadable program: {why}"));
    let program: Program = PROGRAM.decode(program).map_err(unreadable)?;
    laps.end("reading the program");
    if program.ranks.len() != *ranks as usize {
        return Err(Error::Rejected(format!("the program does not have {ranks} ranks")));
    }
    let job = ebbtide_runtime::prepare(&program, options)?;
    ebbtide_model::check_wrt(&program, &job.plan.wrt).map_err(Error::rejected)?;
    job.plan.result.check_memory(seats[0].memory_bytes)?;
    laps.end("differentiating and planning");
    Ok((program, job))
}

/// Refuses what `prepare` would on any choice of these seats, of which the first is the largest.
pub fn screen(mut preparation: Preparation) -> Result<()> {
    let largest = preparation.seats[0].memory_bytes;
    let (program, job) = plan(&preparation, &mut Laps::default())?;
    let is_too_large = job.plan.rank_bytes > largest;
    std::mem::forget((program, job));
    if !is_too_large {
        return Ok(());
    }
    preparation.options.rank_bytes = Some(largest);
    plan(&preparation, &mut Laps::default()).map(drop).map_err(|refusal| {
        Error::Refused(format!("no machine has room for one of this job's ranks: {refusal}"))
    })
}

pub fn prepare(preparation: Preparation, cache: &Path) -> Result<Prepared> {
    let mut laps = Laps::default();
    let (program, job) = plan(&preparation, &mut laps)?;
    let Preparation { layout, seats, .. } = preparation;
    let widths: BTreeSet<Vectors> = seats.iter().map(|seat| seat.vectors).collect();
    let compile = |vectors: Vectors| Ok((vectors, compile(&job, vectors, cache)?));
    let (kernels, pieces) = rayon::join(
        || widths.into_par_iter().map(compile).collect::<Result<BTreeMap<_, _>>>(),
        || job.pieces.par_iter().map(wire::encode).collect::<Vec<_>>(),
    );
    laps.end("compiling");
    let weights: Vec<_> = seats.iter().map(|seat| seat.cores as f64).collect();
    let dealt = within_memory(&job.graph, &job.graph.place(&weights), &seats)?;
    let mut workers = Vec::new();
    for (seat, ranks) in dealt.iter().enumerate() {
        let groups = ranks.chunks(layout.ranks_per_process.unwrap_or(usize::MAX));
        let threads = layout.threads.unwrap_or(seats[seat].cores).div_ceil(groups.len().max(1));
        workers.extend(groups.map(|ranks| Portion {
            bytes: ranks.iter().map(|&rank| job.graph.ranks[rank as usize].bytes).sum(),
            work: ranks.iter().map(|&rank| job.graph.ranks[rank as usize].work).sum(),
            seat,
            chunks: chunks_read(&program, ranks),
            is_profiled: layout.profile,
            threads: threads.min(ranks.len()),
            pieces: ranks.iter().map(|&rank| (rank, pieces[rank as usize].clone())).collect(),
        }));
    }
    let (plan, steps) = (wire::encode(&job.plan), job.plan.steps);
    let saving_bytes = job.plan.result.saving_bytes;
    let profile = layout.profile.then(|| Profile {
        preparation: laps,
        kernels: job.kernel_lines(),
        seats: workers.iter().map(|portion| portion.seat).collect(),
        ..Profile::default()
    });
    let notes = program.notes.clone();
    let shaped_by = program.shaped_by.clone();
    // The process is about to be killed, and freeing half a million values takes time.
    std::mem::forget((program, job));
    Ok(Prepared {
        plan,
        steps,
        saving_bytes,
        kernels: kernels?,
        workers,
        profile,
        notes,
        shaped_by,
    })
}

fn chunks_read(program: &Program, ranks: &[u32]) -> BTreeMap<Arc<str>, BTreeSet<u64>> {
    const LEN: usize = CHUNK_BYTES / size_of::<f64>();
    // No larger one can have been uploaded, so its job is about to be refused.
    let most = limits::BLOB_BYTES as usize / size_of::<f64>();
    let inputs = program.inputs.par_iter().filter(|(_, ty)| ty.elements() <= most);
    let of_input = inputs.map(|(name, ty)| {
        let of_rank =
            |&rank: &u32| blocks_read(&program.ranks[rank as usize], name, &ty.shape, LEN);
        (name.clone(), ranks.par_iter().flat_map_iter(of_rank).collect())
    });
    of_input.collect()
}

fn compile(job: &Job, vectors: Vectors, cache: &Path) -> Result<Bytes> {
    let binary = job.source.build(vectors.into(), cache).map_err(super::ranks::from_kernels)?;
    Ok(wire::deflate(&binary))
}

/// Each seat's ranks, in order. Those that overfill a seat's memory go where there is most room.
fn within_memory(graph: &Graph, parts: &[usize], seats: &[Capacity]) -> Result<Vec<Vec<u32>>> {
    let mut room: Vec<u64> = seats.iter().map(|seat| seat.memory_bytes).collect();
    let mut dealt = vec![Vec::new(); seats.len()];
    let mut largest_first: Vec<_> = graph.ranks.iter().map(|load| load.bytes).enumerate().collect();
    largest_first.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    for (rank, bytes) in largest_first {
        let roomiest = || (0..seats.len()).max_by_key(|&seat| room[seat]).unwrap_or(0);
        let seat = if room[parts[rank]] >= bytes { parts[rank] } else { roomiest() };
        room[seat] = room[seat].checked_sub(bytes).ok_or_else(|| {
            Error::Refused(format!("no machine has room for rank {rank}'s {}", Size(bytes)))
        })?;
        dealt[seat].push(rank as u32);
    }
    dealt.iter_mut().for_each(|ranks| ranks.sort());
    Ok(dealt)
}
