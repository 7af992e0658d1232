//! Decides what shows that a job's answer is that of the serial run: a proof, a comparison that the
//! job makes as it runs, or nothing, which its result then says.

use super::coverage::Coverage;
use super::terms::{self, Findings, Hashes, Mark, OR_OWN};
use super::{Recorder, Trace, proof};
use crate::Error;
use ebbtide_ir::*;

/// The most ranks that are tried for a model that cannot be traced whole on fewer. A job of no more
/// is compared with its fewest, whatever its size.
const FEW: usize = 4;
/// A larger job is too, if that takes no more operations on one element than this...
const SMALL_WORK: f64 = (1u64 << 36) as f64;
/// ...and no instruction or loop has more elements.
const SMALL_STATE: usize = 1 << 24;
/// What an inner loop is counted for, unless it is limited to fewer.
const LIKELY_TURNS: u64 = 100;

/// Traces the model again on so many ranks. A model need not have been written for them, and the
/// inner error is how it then fails. The outer one ends all tracing.
pub(super) type Retrace<'a> = dyn FnMut(usize) -> Result<Result<Trace, String>, Error> + 'a;

/// Makes shared terms count once, and gives the program its reference and its note.
pub(super) fn establish(job: &mut Trace, retrace: &mut Retrace) -> Result<Hashes, Error> {
    let (ranks, coverage) = (job.program.ranks.len(), std::cell::OnceCell::new());
    let (mut part, mut fewest, mut obstacle) = (None, None, None);
    let line = first_term(&job.program);
    for count in (1..ranks.min(FEW + 1)).filter(|_| line.is_some()) {
        match retrace(count)? {
            Err(why) => _ = obstacle.get_or_insert(why),
            Ok(trace) if first_term(&trace.program).is_none() => {}
            Ok(trace) if coverage.get_or_init(|| Coverage::of(job)).is_met_by(&trace) => {
                fewest = Some(trace);
                break;
            }
            Ok(trace) => _ = part.get_or_insert(trace),
        }
    }

    // The first member of an ensemble is no reference, but shows which terms all members share.
    let of_members = part.map(|part| terms::examine(job, Some(&part))).transpose()?;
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

    let says_own = job.marks.iter().flat_map(|x| x.values()).any(|mark| matches!(mark, Mark::Own));
    let note = match (fewest, line) {
        (Some(mut fewest), Some(line)) if !says_own => {
            let Findings { edits, objection: of_fewest, .. } = terms::examine(&fewest, None)?;
            edits.apply(&mut fewest.program);
            if let Some(outputs) = proof::prove(job, &fewest) {
                match outputs.is_empty() {
                    true => PROVED.into(),
                    false => format!("{PROVED}, but for {}", outputs_text(&outputs)),
                }
            } else if of_fewest.is_some() {
                return Err(refusal(objection.or(of_fewest).unwrap_or_default()));
            } else {
                // Another count may share a mistake, so a job that looks wrong is not left to one.
                let is_large = ranks > FEW && objection.is_none() && !is_small(&fewest.program);
                let other = if is_large { other_cuts(ranks, &fewest, retrace)? } else { None };
                let advice = objection.unwrap_or_else(|| format!("{line}: {ADVICE}"));
                // It finds most mistakes, but not one that all counts above one share.
                let how = if other.is_some() { TOO_LARGE } else { "compared with" };
                let reference = other.unwrap_or(fewest);
                let note = format!("{how} a run on {}", RankCount(reference.recorders.len()));
                attach(&mut job.program, reference, format!("{advice}. {OTHER_MODEL}"));
                note
            }
        }
        _ if let Some(objection) = objection => return Err(refusal(objection)),
        _ if ranks == 1 => return Ok(hashes),
        (_, None) => "nothing to compare, since the model has no misfit".into(),
        _ if says_own => "not compared, since the model says that a term is each rank's own".into(),
        _ => match obstacle {
            Some(why) => format!("not compared with fewer ranks, on which the model fails: {why}"),
            None => "not compared with fewer ranks, which do only a part of the model".into(),
        },
    };
    job.program.notes.insert(RANK_CHECK.into(), String::into(note));
    Ok(hashes)
}

const PROVED: &str = "proved to be that of one rank";
const TOO_LARGE: &str = "not compared with one rank, for which it is too large, but with";
const OTHER_MODEL: &str = "Only if fewer ranks run another model, as with a partition that was made for \
    one rank count, trace it with `compare=False`";
const ADVICE: &str = "among what leads to the misfit, look for a forgotten or wrong exchange, a boundary condition \
    that every rank applies to its own edge, a number that depends on the rank or on the size of its share, or a \
    custom rule that treats an edge or a share in a way of its own";

/// Whether tracing found a likely mistake, which only the comparison can clear.
pub fn looks_wrong(reference: &Reference) -> bool {
    !reference.advice.contains(ADVICE)
}

fn refusal(objection: String) -> Error {
    Error::Job(format!("{objection}. {OR_OWN}"))
}

fn attach(job: &mut Program, reference: Trace, advice: String) {
    // It was traced later, so it lists all that either has used.
    let Program { inputs, shaped_by, mut ranks, .. } = reference.program;
    for (rank, recorder) in ranks.iter_mut().zip(&reference.recorders) {
        excuse_checks(&mut rank.main, recorder);
    }
    (job.inputs, job.shaped_by) = (inputs, shaped_by);
    job.reference = Some(Reference { ranks, advice: advice.into() });
}

/// A right model's own checks may fail on fewer ranks, for lack of room.
fn excuse_checks(block: &mut Block, recorder: &Recorder) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| excuse_checks(nested, recorder));
        if let Op::Check { message } = &mut inst.op
            && recorder.checks.contains(message)
        {
            *message = Reference::alias(message);
        }
    }
}

/// The model on about half the ranks, which need about twice the time and memory. A count that
/// shares no factor with the job's shares no cuts, but the model may need one that divides it.
fn other_cuts(ranks: usize, fewest: &Trace, retrace: &mut Retrace) -> Result<Option<Trace>, Error> {
    let is_factor = |factor: usize| ranks.is_multiple_of(factor);
    let is_coprime = |&count: &usize| !(2..=count).any(|x| is_factor(x) && count.is_multiple_of(x));
    let counts = [(ranks / 2 + 1..ranks).find(is_coprime), (2..ranks).rfind(|&x| is_factor(x))];
    let coverage = Coverage::of(fewest);
    for count in counts.into_iter().flatten().filter(|&count| count > fewest.program.ranks.len()) {
        if let Ok(mut other) = retrace(count)?
            && coverage.is_met_by(&other)
            && let Ok(Findings { edits, objection: None, .. }) =
                terms::examine(&other, Some(fewest))
        {
            edits.apply(&mut other.program);
            return Ok(Some(other));
        }
    }
    Ok(None)
}

fn is_small(program: &Program) -> bool {
    fn work(block: &Block, tables: &Tables) -> f64 {
        let of_inst = |inst: &Inst| {
            let elements: usize = inst.outs.iter().map(|&out| tables[out].elements()).sum();
            let turns = match inst.op {
                Op::TimeLoop { steps, .. } => steps,
                Op::Repeat { most, .. } => most.min(LIKELY_TURNS),
                _ => 1,
            };
            let nested: f64 = inst.op.blocks().map(|block| work(block, tables)).sum();
            if elements > SMALL_STATE {
                f64::INFINITY
            } else {
                elements as f64 + turns as f64 * nested
            }
        };
        block.insts.iter().map(of_inst).sum()
    }
    program.ranks.iter().all(|rank| work(&rank.main, &rank.tables) <= SMALL_WORK)
}

/// The line of the first term that is added to the misfit.
fn first_term(program: &Program) -> Option<std::sync::Arc<str>> {
    program.ranks.iter().find_map(|RankProgram { tables, main }| {
        let mut found = None;
        main.visit(&mut |inst| {
            found = found.or(matches!(inst.op, Op::AddMisfit).then_some(inst.site))
        });
        Some(tables.sites[found?.line as usize].clone())
    })
}
