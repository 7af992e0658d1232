//! Having the runtime plan, compile and deal out a job, and encoding that for an epoch's machines.

use super::dealing::{Dealer, give_pieces};
use super::{Preparation, Prepared};
use bytes::Bytes;
use ebbtide_ir::Program;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Capacity, Error, Laps, Profile, Result, Vectors, wire};
use ebbtide_runtime::{MachineShare, PlannedJob};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::path::Path;

/// Plans a job for its seats, or refuses it.
fn plan(preparation: &Preparation, laps: &mut Laps) -> Result<(Program, PlannedJob)> {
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
    let (kernels, pieces) = rayon::join(
        || build(&job, &seats, cache),
        || job.pieces.par_iter().map(wire::encode).collect::<Vec<_>>(),
    );
    laps.end("compiling");
    let share =
        |seat: &Capacity| MachineShare { cores: seat.cores, bytes: seat.memory_bytes, speed: 1.0 };
    let dealt = job.graph.deal(&Vec::from_iter(seats.iter().map(share)))?;
    let dealer = Dealer::new(&program, &job, &layout, &seats);
    let mut workers = dealer.portions(&dealt);
    give_pieces(&mut workers, |rank| pieces[rank as usize].clone());
    let (plan, steps) = (wire::encode(&job.plan), job.plan.steps);
    let saving_bytes = job.plan.result.saving_bytes;
    let profile = layout.profile.then(|| Profile {
        preparation: laps,
        kernels: job.kernel_lines(),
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
        dealer: wire::encode(&dealer),
        profile,
        notes,
        shaped_by,
    })
}

fn build(job: &PlannedJob, seats: &[Capacity], cache: &Path) -> Result<BTreeMap<Vectors, Bytes>> {
    let widths = seats.iter().map(|seat| seat.vectors.into());
    let binaries = job.build(widths, cache).map_err(super::ranks::from_kernels)?;
    Ok(binaries.par_iter().map(|(isa, binary)| ((*isa).into(), wire::deflate(binary))).collect())
}
