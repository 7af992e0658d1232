//! Compares the fields that two jobs' time loops leave. In a few steps, a mistake at the edge of a
//! tile need not reach any gauge.

use super::super::flow::Facts;
use super::super::kind::Kind;
use super::super::survey::Survey;
use super::excerpt::{record_name, state_name};
use ebbtide_ir::*;
use ebbtide_runtime::Outcome;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

/// Wide enough for rounding in a solver, and too narrow for wrong values to match by chance.
const TOLERANCE: f64 = 1e-9;

/// An array that a time loop of the job of one rank carries.
pub(in super::super) struct Carried {
    /// The loop's number and line.
    number: usize,
    line: String,
    output: String,
    /// Whether the ranks trade it by hand, and it is no list of slots.
    is_traded: bool,
    /// Which cells are neither land nor halo, along the middle axis of this shape.
    counted: Option<([usize; 3], Vec<bool>)>,
}

impl Carried {
    /// An output in which every cell counts.
    pub(super) fn whole(number: usize, line: &str, output: String) -> Self {
        Self { number, line: line.into(), output, is_traded: false, counted: None }
    }
}

impl Survey<'_> {
    /// The lines of the time loops whose state takes in the model's own messages.
    pub(in super::super) fn traded(&self) -> impl Iterator<Item = u64> {
        let loops = self.main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        loops
            .filter(|inst| {
                inst.outs.iter().any(|&x| self.cells[x].has_mail && !self.cells[x].has_slots)
            })
            .map(|inst| self.line(inst.site))
    }

    pub(in super::super) fn carried(
        &self,
        rank: usize,
        kinds: &Facts<Kind>,
        traded: &FxHashSet<u64>,
    ) -> Vec<Carried> {
        let loops = self.main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        let is_field = |&(.., x): &(usize, Site, Value)| {
            matches!(kinds[x], Kind::Cells | Kind::Received | Kind::Local(_))
                && self.tables[x].dtype == DType::Float
                && self.size(x) > 1
        };
        let state =
            loops.enumerate().flat_map(|(i, x)| x.outs.iter().map(move |&out| (i, x.site, out)));
        let carried = |(number, site, value)| Carried {
            number,
            line: self.text(site).into(),
            output: state_name(number, rank, value),
            is_traded: traded.contains(&self.line(site)) && !self.cells[value].has_slots,
            counted: self.cells[value].counted(true),
        };
        state.filter(is_field).map(carried).collect()
    }
}

/// The line of a loop that leaves a number on one rank which it leaves on none of the job's. That
/// needs no knowledge of which rank has which cell.
pub(super) fn unmatched<'a>(
    fields: &'a [Carried],
    job: &Outcome,
    serial: &Outcome,
) -> Option<&'a str> {
    fields.chunk_by(|a, b| a.number == b.number).find_map(|fields| {
        let arrays =
            job.outputs.iter().filter(|x| x.0.starts_with(&record_name(fields[0].number, "")));
        let found = sorted(arrays.flat_map(|(_, array)| array.elements.iter().copied()));
        let is_missing = |field: &Carried| {
            let counts = |index: usize| {
                field.counted.as_ref().is_none_or(|([_, len, after], x)| x[index / after % len])
            };
            let all = serial.outputs.get(&*field.output).map_or(&[][..], |x| &x.elements);
            let wanted = sorted(all.iter().enumerate().filter(|x| counts(x.0)).map(|x| *x.1));
            let size = typical(&wanted);
            wanted.par_iter().any(|&x| {
                let room = TOLERANCE * x.abs().max(size);
                found.get(found.partition_point(|&y| y < x - room)).is_none_or(|&y| y > x + room)
            })
        };
        fields.iter().any(is_missing).then_some(&*fields[0].line)
    })
}

/// The line of a loop that trades a field by hand, and leaves it flat in most places but not in all.
/// A message of the wrong cells would not show until what is elsewhere has spread.
pub(super) fn flat<'a>(fields: &'a [Carried], serial: &Outcome) -> Option<&'a str> {
    let is_flat = |field: &&Carried| {
        let all = serial.outputs.get(&*field.output).map_or(&[][..], |x| &x.elements);
        let alike =
            all.windows(2).filter(|x| (x[0] - x[1]).abs() <= TOLERANCE * x[0].abs()).count();
        2 * alike > all.len() && alike + 1 < all.len()
    };
    fields.iter().filter(|field| field.is_traded).find(is_flat).map(|field| &*field.line)
}

/// Whether it was recorded, and no three cells in a row are so alike that a mistake could hide there.
pub(super) fn varies_everywhere(field: &Carried, serial: &Outcome) -> bool {
    let all = serial.outputs.get(&*field.output).map_or(&[][..], |x| &x.elements);
    let size = typical(&sorted(all.iter().copied()));
    let differ = |a: f64, b: f64| (a - b).abs() > 10.0 * TOLERANCE * a.abs().max(size);
    all.len() > 2
        && all.iter().all(|x| x.is_finite())
        && all.windows(3).all(|x| differ(x[0], x[1]) || differ(x[1], x[2]))
}

/// A size that no fill value decides.
fn typical(sorted: &[f64]) -> f64 {
    let [a, b] = [1, 3].map(|i| sorted.get(sorted.len() * i / 4).map_or(0.0, |x| x.abs()));
    a.max(b)
}

fn sorted(numbers: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut numbers = Vec::from_iter(numbers.filter(|x| x.is_finite()));
    numbers.par_sort_unstable_by(f64::total_cmp);
    numbers.dedup();
    numbers
}
