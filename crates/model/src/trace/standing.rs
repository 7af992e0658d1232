//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

mod fallbacks;
pub(super) mod ties;

use super::coverage::Coverage;
use super::terms::{self, Findings, Hashes, OR_OWN};
use super::{Recorder, Trace, delicate, own, proof, roles};
use crate::Error;
use ebbtide_ir::*;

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
    let hashes = decide(job, retrace)?;
    ties::count(job);
    Ok(hashes)
}

fn decide(job: &mut Trace, retrace: &mut Retrace) -> Result<Hashes, Error> {
    let (ranks, coverage) = (job.program.ranks.len(), std::cell::OnceCell::new());
    let (mut part, mut fewest, mut obstacle) = (None, None, None);
    let mut is_in_doubt = false;
    let [own_lines, lines] = own::lines_of_terms(job);
    for count in (1..ranks.min(FEW + 1)).filter(|_| own_lines.len() + lines.len() > 0) {
        match retrace(count)? {
            Err(why) => _ = obstacle.get_or_insert(why),
            Ok(trace) if own::lines_of_terms(&trace).iter().all(Vec::is_empty) => {}
            Ok(trace)
                if !coverage.get_or_init(|| Coverage::of(job)).is_met_by(&trace)
                    || roles::lacks_a_share(&trace.program, &job.program) =>
            {
                is_in_doubt |= roles::may_lack_a_role(&trace, job);
                part.get_or_insert(trace);
            }
            Ok(trace) if lacks_a_role(&trace, job, retrace)? => {
                is_in_doubt = true;
                part.get_or_insert(trace);
            }
            Ok(trace) => {
                fewest = Some(trace);
                break;
            }
        }
    }

    // The first member of an ensemble is no reference, but shows which terms all members share.
    let of_members = part.map(|part| terms::examine(job, Some(&part))).transpose()?;
    let rows_left_over = of_members.as_ref().and_then(|x| x.rows_left_over.clone());
    let findings = match of_members.filter(|findings| findings.has_members) {
        Some(findings) => findings,
        None => {
            let findings = terms::examine(job, fewest.as_ref())?;
            fewest = fewest.filter(|_| !findings.has_members);
            findings
        }
    };
    let Findings { edits, hashes, objection, .. } = findings;
    edits.apply(&mut job.program);

    let note = match (fewest, lines.first()) {
        (Some(mut fewest), Some(line)) => {
            let Findings { edits, objection: of_fewest, .. } = terms::examine(&fewest, None)?;
            edits.apply(&mut fewest.program);
            let mut reference = Reference { own_lines, ..Reference::default() };
            if let Some(outputs) = proof::prove(job, &fewest) {
                reference.qualified(&match outputs.is_empty() {
                    true => PROVED.into(),
                    false => format!("{PROVED}, but for {}", outputs_text(&outputs)),
                })
            } else if of_fewest.is_some() {
                return Err(refusal(objection.or(of_fewest).unwrap_or_default()));
            } else {
                let looks_wrong = objection.is_some();
                let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                reference.advice = format!("{advice}. {OTHER_MODEL}").into();
                reference.delicate_lines = delicate::lines(job, &fewest);
                let others = fallbacks::other_cuts(job, &fewest, looks_wrong, retrace)?;
                // Another count may share a mistake, so a job that looks wrong has all the time.
                let has_deadline = ranks > FEW && !looks_wrong;
                let note = attach(&mut job.program, reference, fewest, others, has_deadline);
                if is_in_doubt { note.replace("compared with a run", ONE_COMPONENT) } else { note }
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
    job.program.notes.insert(RANK_CHECK.into(), String::into(note));
    Ok(hashes)
}

/// Sets a trace beside that of the next count on which the model can be traced.
fn lacks_a_role(fewer: &Trace, job: &Trace, retrace: &mut Retrace) -> Result<bool, Error> {
    if !roles::may_lack_a_role(fewer, job) {
        return Ok(false);
    }
    for count in fewer.program.ranks.len() + 1..job.program.ranks.len().min(FEW + 2) {
        if let Ok(next) = retrace(count)? {
            return Ok(roles::lacks_a_role(fewer, &next));
        }
    }
    Ok(roles::lacks_a_role(fewer, job))
}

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
    fewest: Trace,
    others: Vec<Trace>,
    has_deadline: bool,
) -> String {
    let mut divisions = [fewest].into_iter().chain(others).map(|mut trace| {
        ties::count(&mut trace);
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
