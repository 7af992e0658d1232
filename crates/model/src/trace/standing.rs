//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

mod fallbacks;
mod fewest;
pub(super) mod ties;

use super::terms::{self, Findings, Hashes, Lessons, OR_OWN};
use super::{Recorder, Trace, delicate, own, proof};
use crate::Error;
use ebbtide_ir::*;
use fewest::Search;
use std::collections::BTreeSet;

/// The most ranks that are tried for a model that cannot be traced whole on fewer. A job of no more
/// is compared with its fewest, however long that takes.
const FEW: usize = 4;
/// A larger job's reference does at most so many operations on one element on each of its ranks.
/// That takes some hours for a gradient.
const MOST_WORK: f64 = (1u64 << 42) as f64;
/// What an inner loop is counted for, unless it is limited to fewer.
const LIKELY_TURNS: u64 = 100;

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

    let note = match (fewest, lines.first()) {
        (Some(fewest), Some(line)) => {
            let mut reference = Reference { own_lines, ..Reference::default() };
            if let Some(outputs) = proof::prove(job, &fewest) {
                reference.qualified(&match outputs.is_empty() {
                    true => PROVED.into(),
                    false => format!("{PROVED}, but for {}", outputs_text(&outputs)),
                })
            } else if let Some(objection) = of_fewest {
                return Err(refusal(objection));
            } else {
                let looks_wrong = objection.is_some();
                let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                reference.advice = format!("{advice}. {OTHER_MODEL}").into();
                let others = fallbacks::other_cuts(job, &fewest, &lessons, looks_wrong, retrace)?;
                // Another division may cut an axis that the job's leaves whole.
                let lines = others.iter().chain([&*job]).flat_map(|x| delicate::lines(x, &fewest));
                reference.delicate_lines = Vec::from_iter(BTreeSet::from_iter(lines));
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
                let note = attach(&mut job.program, reference, divisions, has_deadline);
                shortfall.map(|why| note.replace("compared with a run", why)).unwrap_or(note)
            }
        }
        _ if let Some(objection) = objection => return Err(refusal(objection)),
        (None, Some(_)) if let Some(line) = rows_left_over => {
            return Err(refusal(format!("{line}: {ROWS_LEFT_OVER}")));
        }
        _ if ranks == 1 => return Ok(hashes),
        (_, None) if own_lines.is_empty() => {
            "nothing to compare, since the model has no misfit".into()
        }
        (_, None) => "not compared, since the model says that its terms are each rank's own".into(),
        _ if !own_lines.is_empty() => {
            "not compared, since fewer ranks cannot do the terms that are not each rank's own"
                .into()
        }
        _ => match obstacle {
            Some(why) => format!("not compared with fewer ranks, on which the model fails: {why}"),
            None => "not compared with fewer ranks, which do only a part of the model".into(),
        },
    };
    ties::count(job);
    job.program.notes.insert(RANK_CHECK.into(), String::into(note));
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

const SAME_TEAM: &str =
    "not compared with one rank, nor with another size of one of its teams, but with a run";
const PROVED: &str = "proved to be that of one rank";
const ONE_COMPONENT: &str =
    "not compared with one rank, which seems to do only one component, but with a run";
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

/// Gives the note. With `has_deadline`, it passes over the divisions that would take too long.
fn attach(
    job: &mut Program,
    mut reference: Reference,
    divisions: impl Iterator<Item = Trace>,
    has_deadline: bool,
) -> String {
    let mut divisions = divisions.map(|trace| {
        let Program { inputs, shaped_by, mut ranks, .. } = trace.program;
        for (rank, recorder) in ranks.iter_mut().zip(&trace.recorders) {
            excuse_checks(&mut rank.main, recorder);
        }
        // A later trace lists all that any has used.
        (job.inputs, job.shaped_by) = (inputs, shaped_by);
        Division { ranks }
    });
    reference.ranks = divisions.next().expect("the fewest come first").ranks;
    reference.fallbacks = divisions.collect();
    let (fewest, is_slow) =
        (reference.ranks.len(), |rank: &RankProgram| work(&rank.main, &rank.tables) > MOST_WORK);
    let is_fewer = |next: &Division| next.ranks.len() < job.ranks.len();
    while has_deadline
        && reference.fallbacks.first().is_some_and(is_fewer)
        && reference.ranks.iter().any(is_slow)
    {
        reference.fall_back();
    }
    let note = reference.note(reference.ranks.len() == fewest);
    job.reference = Some(reference);
    note
}

/// A right model's own checks may fail on fewer ranks, for lack of room.
fn excuse_checks(block: &mut Block, recorder: &Recorder) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| excuse_checks(nested, recorder));
        if let Op::Check { message } = &mut inst.op
            && recorder.checks.contains(message)
        {
            *message = Run::Reference.alias(message);
        }
    }
}

/// The operations on one element that a block does.
fn work(block: &Block, tables: &Tables) -> f64 {
    let of_inst = |inst: &Inst| {
        let elements: usize = inst.outs.iter().map(|&out| tables[out].elements()).sum();
        let turns = match inst.op {
            Op::TimeLoop { steps, .. } => steps,
            Op::Repeat { most, .. } => most.min(LIKELY_TURNS),
            _ => 1,
        };
        let nested: f64 = inst.op.blocks().map(|block| work(block, tables)).sum();
        elements as f64 + turns as f64 * nested
    };
    block.insts.iter().map(of_inst).sum()
}
