//! Finds a forgotten exchange, too narrow a halo, and a boundary that every rank treats as its own.
//!
//! In a loop's state, and in what is exchanged, each cell must be made from the same span of cells
//! as on one rank. Only some ranks along an axis may have a boundary or a source, so their spans are
//! joined before they are compared.

use super::axis::{Axis, Label, Role};
use super::cells::Cells;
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
    /// Whether only some steps exchange, so that spans must be followed turn by turn.
    is_irregular: bool,
}

impl Survey<'_> {
    pub fn exchanged(&self, inst: &Inst) -> Option<(Value, &[Axis])> {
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
                Op::When { .. } => stops.is_irregular |= self.has_exchange(inst),
                _ => {}
            }
        });
        stops
    }
}

impl Stop<'_> {
    /// The labels of the cells that the rank holds, each with the cell's name. There are none if a
    /// message may stand in for an exchange.
    fn held(&self, cells: &Cells) -> Option<Vec<(u64, Label)>> {
        let mut held = Vec::new();
        for (axis, places) in cells.axes.iter().rev().zip(self.places.iter().rev()) {
            let is_padded = axis.len() == places.len();
            if let Axis::Listed(places) = places {
                let places = places.iter().filter(|place| is_padded || place.is_held());
                let pairs = places.zip(axis.labels()).filter(|(place, _)| place.is_held());
                held.extend(pairs.map(|(place, label)| (place.name, label)));
            }
        }
        (!cells.has_mail).then_some(held)
    }
}

/// By key and turn, and then by cell, the labels joined.
type Spans = FxHashMap<(u64, u64), Option<FxHashMap<u64, Label>>>;

fn spans(surveys: &[Survey], stops: &[Stops], is_irregular: bool) -> Spans {
    let held = |(survey, stops): (&Survey, &Stops)| {
        let mut held = Vec::new();
        let mut see =
            |turn, stop: &Stop, cells: &Cells| held.push(((stop.key, turn), stop.held(cells)));
        if is_irregular {
            survey.follow(|turn, value, cells| {
                stops.all.iter().filter(|x| x.value == value).for_each(|x| see(turn, x, cells))
            });
        } else {
            stops.all.iter().for_each(|stop| see(0, stop, &survey.cells[stop.value]));
        }
        held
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

const IRREGULAR: &str = ". An exchange inside `when` is relied on only if a test such as `n % 2 == 0` decides it, \
    so move it out of any other";

const THIN: &str = ". Some tiles are under three cells wide, where a right boundary can look wrong, so try fewer ranks";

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
    let first_line = |keys: &FxHashSet<u64>| {
        ranks.iter().zip(&ours).zip(needed).find_map(|((survey, stops), needed)| {
            let stop =
                stops.all.iter().find(|x| needed.contains(&x.value) && keys.contains(&x.key))?;
            Some(survey.text(stop.site))
        })
    };
    if lines(&ours) != lines(&theirs) {
        return Ok(());
    }
    let is_irregular = ours.iter().chain(&theirs).any(|stops| stops.is_irregular);
    if is_irregular && !ranks.iter().chain(serial).all(Survey::is_quick_to_follow) {
        return Ok(());
    }
    let (found, wanted) = (spans(ranks, &ours, is_irregular), spans(serial, &theirs, is_irregular));
    let differing = |differ: fn(&Label, &Label) -> bool| {
        let differs = |key: &&(u64, u64)| {
            let (Some(found), Some(Some(wanted))) = (&found[key], wanted.get(key)) else {
                return false;
            };
            found.iter().any(|(name, a)| wanted.get(name).is_some_and(|b| differ(a, b)))
        };
        FxHashSet::from_iter(found.keys().filter(differs).map(|&(key, _)| key))
    };
    let (unlike, patched) =
        (differing(|a, b| a.reach != b.reach), differing(|a, b| a.is_patched && !b.is_patched));
    let is_thin = || {
        let is_thin =
            |x: &Axis| x.has(Role::Owned) && x.labels().filter(|x| x.is_held()).count() < 3;
        ours.iter().flat_map(|stops| &stops.all).flat_map(|stop| stop.places).any(is_thin)
    };
    // A write to all of a thin tile need not be one to its edge.
    if let Some(line) = first_line(&unlike).or(first_line(&patched).filter(|_| !is_thin())) {
        let hint = match () {
            _ if is_irregular => IRREGULAR,
            _ if is_thin() => THIN,
            _ => "",
        };
        return Err(Error::Job(format!(
            "{line}: the misfit may change with the rank count: a field that is carried or exchanged here is not made from \
             the neighbours that it has on one rank. Look for a forgotten exchange, too narrow a halo, or a boundary \
             condition that every rank applies to its own edge{hint}"
        )));
    }
    Ok(())
}
