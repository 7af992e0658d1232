//! Finds a forgotten exchange, too narrow a halo, and a boundary that every rank treats as its own.
//!
//! In a loop's state, and in what is exchanged, each cell must be made from the same span of cells
//! as on one rank. Only some ranks along an axis may have a boundary or a source, so their spans are
//! joined before they are compared.

use super::axis::{Axis, Label, Role};
use super::ledger::OR_OWN;
use super::recipe::hash;
use super::survey::Survey;
use super::{Field, Made, Mark};
use crate::Error;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// A value to compare, with the axes that say which cells it has.
struct Stop<'a> {
    /// Stands for the line that takes it and the line that makes it.
    key: u64,
    site: Site,
    value: Value,
    places: &'a [Axis],
}

#[derive(Default)]
struct Stops<'a> {
    all: Vec<Stop<'a>>,
    /// The lines that exchange.
    exchanges: FxHashSet<u64>,
    /// Whether only some steps exchange, so that spans cannot be followed.
    is_irregular: bool,
}

impl Survey<'_> {
    fn exchanged(&self, inst: &Inst) -> Option<(Value, &[Axis])> {
        match self.marks.get(inst.outs.first()?)? {
            Mark::Field(Field { made: Made::From(field), axes, .. }) => Some((*field, axes)),
            _ => None,
        }
    }

    fn stops(&self) -> Stops<'_> {
        let mut stops = Stops::default();
        self.main.visit(&mut |inst| {
            let (site, line) = (inst.site, self.line(inst.site));
            let key = |value| hash((line, self.origin(value)));
            if let Some((value, places)) = self.exchanged(inst) {
                stops.exchanges.insert(line);
                stops.all.push(Stop { key: key(value), site, value, places });
            }
            match &inst.op {
                Op::TimeLoop { body, .. } | Op::Repeat { body, .. } => {
                    for (&value, &next) in
                        body.params.iter().rev().zip(body.results[1..].iter().rev())
                    {
                        let places = &self.cells[value].axes;
                        stops.all.push(Stop { key: key(next), site, value, places });
                    }
                }
                Op::When { .. } if !inst.outs.is_empty() => inst.op.blocks().for_each(|block| {
                    block.visit(&mut |inst| stops.is_irregular |= self.exchanged(inst).is_some())
                }),
                _ => {}
            }
        });
        stops
    }

    /// The labels of the cells that the rank holds, each with the cell's name. There are none if a
    /// message may stand in for an exchange, or a tile is too narrow for its axes to be told apart.
    fn held(&self, stop: &Stop) -> Option<Vec<(u64, Label)>> {
        let (cells, mut held) = (&self.cells[stop.value], Vec::new());
        for (axis, places) in cells.axes.iter().rev().zip(stop.places.iter().rev()) {
            let (is_padded, before) = (axis.len() == places.len(), held.len());
            if let Axis::Listed(places) = places {
                let places = places.iter().filter(|place| is_padded || place.is_held());
                let pairs = places.zip(axis.labels()).filter(|(place, _)| place.is_held());
                held.extend(pairs.map(|(place, label)| (place.name, label)));
            }
            if places.has(Role::Owned) && held.len() - before < 3 {
                return None;
            }
        }
        (!cells.has_mail).then_some(held)
    }
}

/// By key and by cell, the labels joined.
type Spans = FxHashMap<u64, Option<FxHashMap<u64, Label>>>;

fn spans(surveys: &[Survey], stops: &[Stops]) -> Spans {
    let held = |(survey, stops): (&Survey, &Stops)| {
        Vec::from_iter(stops.all.iter().map(|stop| (stop.key, survey.held(stop))))
    };
    let mut spans = Spans::default();
    for (key, held) in surveys.par_iter().zip(stops).flat_map_iter(held).collect::<Vec<_>>() {
        match (spans.entry(key).or_insert_with(|| Some(FxHashMap::default())), held) {
            (Some(cells), Some(held)) => held.into_iter().for_each(|(name, label)| {
                cells.entry(name).and_modify(|old| *old = old.reaching(label)).or_insert(label);
            }),
            (cells, _) => *cells = None,
        }
    }
    spans
}

/// `needed` has each rank's values that the misfit depends on.
pub(super) fn check(
    ranks: &[Survey],
    serial: &[Survey],
    needed: &[FxHashSet<Value>],
) -> Result<(), Error> {
    let [ours, theirs] =
        [ranks, serial].map(|job| job.par_iter().map(Survey::stops).collect::<Vec<_>>());
    let lines =
        |job: &[Stops]| FxHashSet::from_iter(job.iter().flat_map(|x| &x.exchanges).copied());
    if ours.iter().chain(&theirs).any(|stops| stops.is_irregular) || lines(&ours) != lines(&theirs)
    {
        return Ok(());
    }
    let (found, wanted) = (spans(ranks, &ours), spans(serial, &theirs));
    let differs = |key: &&u64| {
        let (Some(found), Some(Some(wanted))) = (&found[key], wanted.get(key)) else {
            return false;
        };
        found.iter().any(|(name, a)| {
            wanted.get(name).is_some_and(|b| a.reach != b.reach || (a.is_patched && !b.is_patched))
        })
    };
    let wrong = FxHashSet::from_iter(found.keys().filter(differs));
    for ((survey, stops), needed) in ranks.iter().zip(&ours).zip(needed) {
        let is_wrong = |stop: &&Stop| wrong.contains(&stop.key) && needed.contains(&stop.value);
        if let Some(stop) = stops.all.iter().find(is_wrong) {
            return Err(Error::Job(format!(
                "{}: the misfit may change with the rank count: a field that is carried or exchanged here is not made from \
                 the neighbours that it has on one rank. Look for a forgotten exchange, too narrow a halo, or a boundary \
                 condition that every rank applies to its own edge. {OR_OWN}",
                survey.text(stop.site)
            )));
        }
    }
    Ok(())
}
