//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

mod comparing;
mod fallbacks;
mod fewest;
mod ties;

use super::terms::{self, Findings, Hashes, Lessons, OR_OWN};
use super::{Trace, own, proof};
use crate::Error;
use ebbtide_ir::*;
use fewest::Search;

/// The most ranks that are tried for a model that cannot be traced whole on fewer. A job of no more
/// is compared with its fewest, however long that takes.
const FEW: usize = 4;

/// Traces the model again on so many ranks. A model need not have been written for them, and the
/// inner error is how it then fails. The outer one ends all tracing.
pub(super) type Retrace<'a> = dyn FnMut(usize) -> Result<Result<Trace, String>, Error> + 'a;

/// Makes shared terms count once and ties share alike, and gives the program its reference and its note.
pub(super) fn establish(job: &mut Trace, retrace: &mut Retrace) -> Result<Hashes, Error> {
    let (ranks, [own_lines, lines]) = (job.program.ranks.len(), own::lines_of_terms(job));
    let Search { mut fewest, part, obstacle } = match own_lines.len() + lines.len() {
        0 => Search::default(),
        _ => fewest::search(job, retrace)?,
    };
    // A mistake could make one rank seem a part.
    let is_in_doubt = part.is_some();
    let lessons = Lessons::new(job, fewest.iter().chain(&part));

    // The first member of an ensemble is no reference, but shows which terms all members share.
    let of_members = part.map(|part| terms::examine(job, Some(&part), &lessons)).transpose()?;
    let rows_left_over = of_members.as_ref().and_then(|x| x.rows_left_over.clone());
    let findings = match of_members.filter(|findings| findings.has_members) {
        Some(findings) => findings,
        None => {
            let findings = terms::examine(job, fewest.as_ref(), &lessons)?;
            fewest = fewest.filter(|_| !findings.has_members);
            findings
        }
    };
    let Findings { edits, hashes, objection, .. } = findings;
    let reference = fewest.as_mut().filter(|_| !lines.is_empty());
    let of_fewest = reference.map(|fewest| settle(fewest, job, &lessons)).transpose()?.flatten();
    edits.apply(&mut job.program);

    let check = match (fewest, lines.first()) {
        (Some(fewest), Some(line)) => {
            let mut reference = Reference { own_lines, ..Reference::default() };
            if let Some(outputs) = proof::prove(job, &fewest) {
                reference.but_for_own(Standing::Shown.saying(match outputs.is_empty() {
                    true => PROVED.into(),
                    false => format!("{PROVED}, but for {}", outputs_text(&outputs)),
                }))
            } else if let Some(objection) = of_fewest {
                return Err(refusal(objection));
            } else {
                let looks_wrong = objection.is_some();
                let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                reference.advice = format!("{advice}. {OTHER_MODEL}").into();
                let others = fallbacks::other_cuts(job, &fewest, &lessons, looks_wrong, retrace)?;
                // Another count may share a mistake, so a job that looks wrong has all the time.
                let has_deadline = ranks > FEW && !looks_wrong;
                let shortfall = match is_in_doubt {
                    true => Some(ONE_COMPONENT),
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
        (None, Some(_)) if let Some(line) = rows_left_over => {
            return Err(refusal(format!("{line}: {ROWS_LEFT_OVER}")));
        }
        _ if ranks == 1 => return Ok(hashes),
        (_, None) if own_lines.is_empty() => {
            Standing::Waived.saying("nothing to compare, since the model has no misfit")
        }
        (_, None) => Standing::Waived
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

/// Makes the reference's shared terms count once, and gives any objection to one rank's.
fn settle(fewest: &mut Trace, job: &Trace, lessons: &Lessons) -> Result<Option<String>, Error> {
    let mut findings = terms::examine(fewest, None, lessons)?;
    if findings.objection.is_some() && fewest.program.ranks.len() > 1 {
        // Only another count shows what its ranks share. The comparison checks what comes of that.
        let beside_the_job = terms::examine(fewest, Some(job), lessons)?;
        if !beside_the_job.has_guess {
            findings = Findings { objection: None, ..beside_the_job };
        }
    }
    findings.edits.apply(&mut fewest.program);
    Ok(findings.objection)
}

/// Whether some team has several ranks, and as many in both, so that a comparison shows nothing of it.
fn share_a_team(job: &Trace, fewest: &Trace) -> bool {
    let has = |team| job.recorders.iter().any(|rank| rank.teams.contains(team));
    fewest.recorders.iter().flat_map(|rank| &rank.teams).any(|team| team.1 > 1 && has(team))
}

const SAME_TEAM: &str = "nor with another size of one of its teams";
const PROVED: &str = "proved to be that of one rank";
const ONE_COMPONENT: &str = "which seems to do only one component";
const ROWS_LEFT_OVER: &str = "each rank takes the row with its number, and rows are left over, so the misfit \
    changes with the rank count. Run one rank for each row, or share the rows out";
const OTHER_MODEL: &str = "Only if fewer ranks run another model, as with a partition that was made for \
    one rank count, trace it with `compare=False`";
const ADVICE: &str = "among what leads to the misfit, look for a forgotten or wrong exchange, a boundary condition \
    that every rank applies to its own edge, a number that depends on the rank or on the size of its share, or a \
    custom rule that treats an edge or a share in a way of its own";

fn refusal(objection: String) -> Error {
    Error::Job(format!("{objection}. {OR_OWN}"))
}
