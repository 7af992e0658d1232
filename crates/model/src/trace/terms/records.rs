//! Settles the outputs that several ranks write.

use super::edit::Edits;
use super::parts::Effects;
use super::survey::Survey;
use crate::Error;
use ebbtide_ir::{Op, adjoint_output};
use rustc_hash::{FxHashMap, FxHashSet};

/// Refuses a whole output that several ranks write on one occasion, unless they hold one value.
pub(super) fn check(ranks: &[Survey], effects: &[Effects]) -> Result<(), Error> {
    let mut firsts = FxHashMap::default();
    for (survey, Effects { records, .. }) in ranks.iter().zip(effects) {
        let mut seen = FxHashSet::default();
        // Of a rank's own writes, the last stands.
        for (inst, record) in records.iter().rev() {
            let Op::Record { output, shape, .. } = &inst.op else { continue };
            let (size, recipe) = (survey.size(record.value), survey.recipes[record.value]);
            let is_whole = size > 0 && size == shape.iter().product::<usize>();
            let Some(occasion) = survey.occasion(record).filter(|_| is_whole) else { continue };
            let (key, own) = ((output, record.time_loop, occasion), recipe.map(|x| x.elements));
            if seen.insert(key)
                && firsts.insert(key, own).is_some_and(|x| own.is_none() || own != x)
            {
                let output = adjoint_output(output).unwrap_or(output);
                return Err(Error::Job(format!(
                    "{}: several ranks write all of `{output}`, and nothing shows that they hold one value. Record a \
                     total such as `comm.sum(x)`, give each rank its part with `shape` and `at`, or record it only \
                     `if comm.rank == 0`, with `own=True`",
                    survey.text(record.site)
                )));
            }
        }
    }
    Ok(())
}

/// Every rank would otherwise send a row for each step of a global sum that all record.
pub(super) fn leave_to_first(ranks: &[Survey], effects: &[Effects], edits: &mut [Edits]) {
    let mut firsts = FxHashMap::default();
    for (rank, edits) in edits.iter_mut().enumerate() {
        for (place, (inst, term)) in effects[rank].records.iter().enumerate() {
            if matches!(&inst.op, Op::Record { output, .. } if adjoint_output(output).is_some()) {
                // It was there only to be checked.
                edits.records.insert(place);
            } else if let (Op::Record { output, selection, .. }, Some(rows)) =
                (&inst.op, ranks[rank].rows_written(term))
            {
                let first = *firsts.entry((output, selection, rows)).or_insert(rank);
                edits.records.extend((first < rank).then_some(place));
            }
        }
    }
}
