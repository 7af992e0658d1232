//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

mod comparing;
mod fewest;
mod series;
mod ties;

use super::terms::{self, Findings, Hashes, OR_OWN};
use super::{Aim, Trace, lift, own, proof};
use crate::{Error, Grid};
use ebbtide_ir::*;
use fewest::Search;
use std::collections::BTreeSet;

/// Traces the model again on so many ranks. A model need not have been written for them, and the
/// inner error is how it then fails. The outer one ends all tracing.
pub(super) type Retrace<'a> = dyn FnMut(usize) -> Result<Result<Trace, String>, Error> + 'a;

/// Makes shared terms count once and ties share alike, and gives the program its reference and its note.
pub(super) fn establish(job: &mut Trace, aim: Aim, retrace: &mut Retrace) -> Result<Hashes, Error> {
    let loosest = Some(comparing::loosest_solve(&job.recorders)).filter(|&it| it > 0.0);
    let note = loosest.map(|it| (RankTolerance::LOOSEST_SOLVE.into(), format!("{it:e}").into()));
    job.program.notes.extend(note);
    let Search { mut fewest, lacks_members, obstacle, was_traced } = fewest::search(job, retrace)?;
    let Findings { edits, hashes, objection, doubt, own_copies } =
        terms::examine(job, fewest.as_ref())?;
    if let Some(doubt) = doubt {
        return Err(Error::Job(doubt));
    }
    for (trace, copies) in [&mut *job].into_iter().chain(&mut fewest).zip(own_copies) {
        own::exempt(trace, |rank, term| lacks_members || copies.contains(&(rank, term)));
    }
    let of_fewest = fewest.as_mut().map(settle).transpose()?.flatten();
    edits.apply(&mut job.program);
    series::even_out(&mut job.program, &hashes);
    let has_grid = job.recorders.iter().any(|rank| Grid::first_of(rank).is_some());
    if has_grid && !matches!(aim, Aim::PlainRanks) {
        job.program.blocks = blocks(job, fewest.as_ref(), retrace)?;
    }
    if let Blocks::Whole(_) = job.program.blocks {
        // Blocks run what one rank does, and it may read more, as for a cell that is far inland.
        let Program { inputs, shaped_by, .. } = job.recorders[0].job.usage().describe();
        (job.program.inputs, job.program.shaped_by) = (inputs, shaped_by);
    }
    if let (Aim::Blocks(review), Blocks::Whole(_)) = (aim, &job.program.blocks)
        && let Some(obstacle) = review(&job.program)
    {
        job.program.blocks = Blocks::Obstacle(obstacle.into());
    }
    let is_whole = matches!(job.program.blocks, Blocks::Whole(_));

    let both = || [&*job].into_iter().chain(&fewest);
    let outputs = BTreeSet::from_iter(both().flat_map(|trace| own::outputs(trace).into_keys()));
    let declared = own::own_outputs(job, fewest.as_ref());
    let is_map = |name: &str| fewest.is_some() && !is_whole && own::holds_rank_numbers(job, name);
    let (own_outputs, outputs): (Vec<_>, Vec<_>) =
        outputs.into_iter().partition(|x| lacks_members || declared.contains(x) || is_map(x));
    let lines = Vec::from_iter(both().map(own::lines_of_terms));
    let [own_lines, mut terms, records] =
        [0, 1, 2].map(|kind| lines.iter().flat_map(move |lines| &lines[kind]).cloned());
    let own_lines = Vec::from_iter(BTreeSet::from_iter(own_lines));
    let line = terms.next().or(records.take(outputs.len()).next());

    let check = match (fewest, line) {
        (Some(_), Some(_)) if is_whole => Standing::Shown.saying(PROVED),
        (Some(mut fewest), Some(line)) => {
            let mut reference = Reference { own_lines, ..Reference::default() };
            let check = match proof::prove(job, &fewest, &own_outputs) {
                Ok(()) => reference.but_for_own(Standing::Shown.saying(PROVED)),
                Err(_) if let Some(objection) = of_fewest => return Err(refusal(objection)),
                Err(loss) => {
                    job.program.notes.extend(loss.map(|line| (RankCheck::LOST_AT.into(), line)));
                    let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                    reference.advice = format!("{advice}. {OTHER_MODEL}").into();
                    ties::count(&mut fewest);
                    comparing::attach(job, reference, fewest)
                }
            };
            check.except(&own_outputs)
        }
        _ if let Some(objection) = objection => return Err(refusal(objection)),
        _ if job.program.ranks.len() == 1 => return Ok(hashes),
        (_, None) if own_lines.is_empty() => {
            Standing::Waived.saying("nothing to compare, since the model has no misfit")
        }
        (_, None) => Standing::Waived
            .saying("not compared, since the model says that its terms are each rank's own"),
        _ => match obstacle.filter(|_| !lacks_members) {
            // A partition file says for itself which count it is for, and so needs no word.
            Some(why) => if was_traced { Standing::Short } else { Standing::NoReference }
                .saying(format!("not compared with fewer ranks, on which the model fails: {why}")),
            None => Standing::Waived.saying(
                "not compared, since fewer ranks cannot do the terms that are not each rank's own",
            ),
        },
    };
    ties::count(job);
    check.note_in(&mut job.program.notes);
    Ok(hashes)
}

/// `fewest` has been settled.
fn blocks(job: &Trace, fewest: Option<&Trace>, retrace: &mut Retrace) -> Result<Blocks, Error> {
    if let Some(serial) = [job].into_iter().chain(fewest).find(|trace| trace.marks.len() == 1) {
        return Ok(lift::lift(job, Ok(serial)));
    }
    let settled = |mut serial| settle(&mut serial).map(|_| serial).map_err(|e| e.to_string());
    Ok(lift::lift(job, retrace(1)?.and_then(settled).as_ref()))
}

/// Makes the reference's shared terms count once, and gives any objection to them. A doubt is none,
/// since the comparison checks what comes of it.
pub(super) fn settle(fewest: &mut Trace) -> Result<Option<String>, Error> {
    let Findings { edits, hashes, objection, .. } = terms::examine(fewest, None)?;
    edits.apply(&mut fewest.program);
    series::even_out(&mut fewest.program, &hashes);
    Ok(objection)
}

pub(super) const PROVED: &str = "proved to be that of one rank";
const OTHER_MODEL: &str = "If fewer ranks do only a part of the model, such as its server, the first members of an \
    ensemble or some shares of a partition file, say so: begin with `assert comm.size > 1`, or assert the count that \
    it needs. Only a term that is meant to change with the rank count needs `add_misfit(x, compare=False)`, or in \
    Rust `add_uncompared_misfit`";
const ADVICE: &str = "among what leads to the misfit, look for a forgotten or wrong exchange, a boundary condition \
    that every rank applies to its own edge, a number that depends on the rank or on the size of its share, or a \
    custom rule that treats an edge or a share in a way of its own";

fn refusal(objection: String) -> Error {
    Error::Job(format!("{objection}. {OR_OWN}"))
}
