//! Finds the members of an ensemble that fewer ranks leave out, though they may read them.

use super::recipe::hash;
use super::survey::Survey;
use crate::trace::own::private_values;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

type Inputs = BTreeMap<Arc<str>, Type>;

/// A hash of a line and an input, an axis counted from the last, and its extent.
type Place = (u64, usize, usize);

/// What the lines show at which each rank or team takes the row with its number.
#[derive(Default)]
pub(super) struct Rows {
    /// Whether the job takes all the rows at such a line.
    pub are_members: bool,
    /// A line at which it leaves some over, so that another rank count would give another misfit.
    pub left_over: Option<String>,
}

impl Rows {
    pub fn new(ranks: &[Survey], fewer: &[Survey], inputs: &Inputs) -> Self {
        let mut rows = FxHashMap::<_, FxHashSet<usize>>::default();
        for (place, row, _) in fewer.iter().flat_map(|rank| rank.rows(inputs)) {
            rows.entry(place).or_default().insert(row);
        }
        rows.retain(|&(.., extent), rows| rows.iter().all(|&x| x < fewer.len() && x + 1 < extent));
        if rows.is_empty() {
            return Self::default();
        }
        let taken: Vec<_> = ranks.par_iter().map(|rank| rank.rows(inputs)).collect();
        for &(place, row, _) in taken.iter().flatten() {
            rows.entry(place).and_modify(|rows| _ = rows.insert(row));
        }
        let by_rank = FxHashSet::from_iter(0..ranks.len());
        let is_short = |place: &Place| place.2 > ranks.len() && rows.get(place) == Some(&by_rank);
        let short = taken[ranks.len() - 1].iter().find(|(place, ..)| is_short(place));
        let are_members = rows.iter().any(|(&(.., extent), rows)| {
            (1..=rows.len()).all(|back| extent >= back && rows.contains(&(extent - back)))
        });
        Self { are_members, left_over: short.map(|&(.., line)| line.into()) }
    }
}

impl<'a> Survey<'a> {
    /// The single indices that it takes along each axis, with their lines. Several are `usize::MAX`.
    fn rows(&self, inputs: &Inputs) -> Vec<(Place, usize, &'a str)> {
        let (private, mut found) = (private_values(self.program, self.marks), Vec::new());
        for inst in self.insts() {
            let (input, picks, from) = match &inst.op {
                _ if inst.outs.iter().any(|out| private.contains(out)) => continue,
                Op::Read { input, selection } if inputs.contains_key(input) => {
                    (&**input, selection.to_vec(), &inputs[input])
                }
                Op::Slice(region) if self.recipes[inst.args[0]].is_some() => {
                    let picks = region.iter().map(|&span| Pick::Span(span)).collect();
                    ("", picks, &self.tables[inst.args[0]])
                }
                _ => continue,
            };
            let name = hash((self.line(inst.site), input));
            let axes = picks.iter().rev().zip(from.shape.iter().rev()).enumerate();
            found.extend(axes.map(|(axis, (pick, &extent))| {
                let row = if pick.count() == 1 { pick.index(0) } else { usize::MAX };
                ((name, axis, extent), row, self.text(inst.site))
            }));
        }
        found
    }
}
