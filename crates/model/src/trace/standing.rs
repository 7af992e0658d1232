//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

mod comparing;
mod fallbacks;
mod fewest;
mod series;
mod ties;

use super::terms::{self, Findings, Hashes, OR_OWN};
use super::{Aim, Trace, lift, own, proof};
use crate::{Error, Grid};
use ebbtide_ir::*;
use fewest::Search;

/// The most ranks that are tried for a model that cannot be traced whole on fewer. A job of no more
/// is compared with its fewest, however long that takes.
const FEW: usize = 4;

/// Traces the model again on so many ranks. A model need not have been written for them, and the
/// inner error is how it then fails. The outer one ends all tracing.
pub(super) type Retrace<'a> = dyn FnMut(usize) -> Result<Result<Trace, String>, Error> + 'a;

/// Makes shared terms count once and ties share alike, and gives the program its reference and its note.
pub(super) fn establish(job: &mut Trace, aim: Aim, retrace: &mut Retrace) -> Result<Hashes, Error> {
    let (ranks, [own_lines, lines]) = (job.program.ranks.len(), own::lines_of_terms(job));
    let Search { mut fewest, part, obstacle } = match own_lines.len() + lines.len() {
        0 => Search::default(),
        _ => fewest::search(job, retrace)?,
    };
    let has_part = part.is_some();
    let Findings { edits, hashes, objection, doubt, has_members, rows_left_over } =
        terms::examine(job, fewest.as_ref(), part.as_ref())?;
    fewest = fewest.filter(|_| !has_members);
    if let Some(doubt) = doubt {
        return Err(Error::Job(doubt));
    } else if let Some(line) = rows_left_over.filter(|_| fewest.is_none() && !lines.is_empty()) {
        return Err(refusal(format!("{line}: {ROWS_LEFT_OVER}")));
    }
    let reference = fewest.as_mut().filter(|_| !lines.is_empty());
    let of_fewest = reference.map(settle).transpose()?.flatten();
    edits.apply(&mut job.program);
    series::even_out(&mut job.program, &hashes);
    let has_grid = job.recorders.iter().any(|rank| Grid::first_of(rank).is_some());
    if has_grid && !matches!(aim, Aim::PlainRanks) {
        job.program.blocks = blocks(job, fewest.as_ref().filter(|_| !lines.is_empty()), retrace)?;
    }
    if let (Aim::Blocks(review), Blocks::Whole(_)) = (aim, &job.program.blocks)
        && let Some(obstacle) = review(&job.program)
    {
        job.program.blocks = Blocks::Obstacle(obstacle.into());
    }
    let is_whole = matches!(job.program.blocks, Blocks::Whole(_));

    let check = match (fewest, lines.first()) {
        (Some(_), Some(_)) if is_whole => Standing::Shown.saying(PROVED),
        (Some(fewest), Some(line)) => {
            let mut reference = Reference { own_lines, ..Reference::default() };
            let proof = proof::prove(job, &fewest);
            if let Ok(outputs) = &proof
                && (outputs.is_empty() || !own::compares_outputs(job))
            {
                let proved = Standing::Shown.saying(PROVED);
                reference.but_for_own(proved.except(outputs, OutputStanding::Unproved))
            } else if let Some(objection) = of_fewest {
                return Err(refusal(objection));
            } else {
                let loss = proof.err().flatten();
                job.program.notes.extend(loss.map(|line| (RankCheck::LOST_AT.into(), line)));
                let looks_wrong = objection.is_some();
                let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                reference.advice = format!("{advice}. {OTHER_MODEL}").into();
                let others = fallbacks::other_cuts(job, &fewest, looks_wrong, retrace)?;
                // Another count may share a mistake, so a job that looks wrong has all the time.
                let has_deadline = ranks > FEW && !looks_wrong;
                let shortfall = match has_part {
                    true => Some(ONLY_A_PART),
                    false => share_a_team(job, &fewest).then_some(SAME_TEAM),
                };
                let divisions = [fewest].into_iter().chain(others).map(|mut trace| {
                    ties::count(&mut trace);
                    trace
                });
                comparing::attach(job, reference, divisions, has_deadline, shortfall)
            }
        }
        _ if let Some(objection) = objection => return Err(refusal(objection)),
        _ if ranks == 1 => return Ok(hashes),
        (_, None) if own_lines.is_empty() => {
            Standing::NoSharedMisfit.saying("nothing to compare, since the model has no misfit")
        }
        (_, None) => Standing::NoSharedMisfit
            .saying("not compared, since the model says that its terms are each rank's own"),
        _ if !own_lines.is_empty() => Standing::Waived.saying(
            "not compared, since fewer ranks cannot do the terms that are not each rank's own",
        ),
        _ => Standing::NoReference.saying(match obstacle {
            Some(why) => format!("not compared with fewer ranks, on which the model fails: {why}"),
            None => "not compared with fewer ranks, which do only a part of the model".into(),
        }),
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
    let Findings { edits, hashes, objection, .. } = terms::examine(fewest, None, None)?;
    edits.apply(&mut fewest.program);
    series::even_out(&mut fewest.program, &hashes);
    Ok(objection)
}

/// Whether some team has several ranks, and as many in both, so that a comparison shows nothing of it.
fn share_a_team(job: &Trace, fewest: &Trace) -> bool {
    let has = |team| job.recorders.iter().any(|rank| rank.teams.contains(team));
    fewest.recorders.iter().flat_map(|rank| &rank.teams).any(|team| team.1 > 1 && has(team))
}

const SAME_TEAM: &str = "nor with another size of one of its teams";
pub(super) const PROVED: &str = "proved to be that of one rank";
const ONLY_A_PART: &str = "which does only a part of the model";
const ROWS_LEFT_OVER: &str = "each rank takes the row with its number, and rows are left over, so the misfit \
    changes with the rank count. Run one rank for each row, or share the rows out";
const OTHER_MODEL: &str = "If one rank is only a part of the model, such as its server, begin with \
    `assert comm.size > 1`. Only if all fewer ranks run another model, as with a partition that was made for one \
    rank count, trace it with `compare=False`";
const ADVICE: &str = "among what leads to the misfit, look for a forgotten or wrong exchange, a boundary condition \
    that every rank applies to its own edge, a number that depends on the rank or on the size of its share, or a \
    custom rule that treats an edge or a share in a way of its own";

fn refusal(objection: String) -> Error {
    Error::Job(format!("{objection}. {OR_OWN}"))
}
