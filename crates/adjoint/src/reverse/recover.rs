//! Finds the values of a step that can be read from the next state, with no computing.
//!
//! A field that is padded and then given its halo is still there, inside the padded array.

use crate::emit::Emitter;
use ebbtide_ir::{Block, Inst, Op, Span, Tables, Value};
use rustc_hash::FxHashMap;
use std::sync::Arc;

type Definitions<'a> = FxHashMap<Value, &'a Inst>;

/// How many updates of one array are looked through, which keeps the time linear.
const MOST_UPDATES: usize = 64;

/// A window on a next state.
#[derive(Clone, PartialEq)]
struct Place {
    state: Value,
    offset: Arc<[isize]>,
}

#[derive(Default)]
pub struct Recoveries {
    exact: FxHashMap<Value, Place>,
    /// Values that are only trimmed, and solutions that are only masked. The cells that are cut off
    /// are lost, but have no cotangent.
    trimmed: FxHashMap<Value, Place>,
}

impl Recoveries {
    /// `next` is what the reverse step calls the body's next state.
    pub fn new(body: &Block, next: &[Value], definitions: &Definitions, tables: &Tables) -> Self {
        let mut found = Self::default();
        for (&result, &state) in body.results[1..].iter().zip(next) {
            let whole = Place { state, offset: vec![0; tables[result].shape.len()].into() };
            let aliases = std::iter::successors(Some(result), |&x| passed_on(x, definitions));
            found.exact.extend(aliases.map(|alias| (alias, whole.clone())));
            if let Some(padded) = Padded::behind(result, definitions)
                && padded.holds_field(tables)
            {
                let offset = opposite(padded.offset);
                found.exact.entry(padded.field).or_insert(Place { state, offset });
            }
        }
        // A stretch has no state. Later phases give its values cotangents by uses that it cannot see.
        if !body.params.is_empty() {
            found.add_trimmed(body, definitions, tables);
        }
        found
    }

    fn add_trimmed(&mut self, body: &Block, definitions: &Definitions, tables: &Tables) {
        let mut uses = FxHashMap::<Value, usize>::default();
        let used = body.insts.iter().flat_map(Inst::uses).chain(body.results.iter().copied());
        used.for_each(|value| *uses.entry(value).or_default() += 1);
        // Where each use of a value leaves what it takes of it.
        let mut places = FxHashMap::<Value, Vec<Place>>::default();
        for Inst { op, args, outs, .. } in &body.insts {
            if let Op::Window { offset: trim } = op
                && let Some(Place { state, offset }) = self.exact.get(&outs[0])
                && keeps_whole_systems(definitions.get(&args[0]), trim, outs[0], tables)
            {
                let offset = offset.iter().zip(&**trim).map(|(a, b)| a - b).collect();
                places.entry(args[0]).or_default().push(Place { state: *state, offset });
            }
        }
        for (value, places) in places {
            if places.len() == uses[&value] && places.iter().all(|place| *place == places[0]) {
                self.trimmed.insert(value, places[0].clone());
            }
        }
        for inst in body.insts.iter().filter(|inst| inst.op == Op::Select) {
            if let Some(place) = self.exact.get(&inst.outs[0])
                && let Some(solution) = masked_solution(inst, definitions, &uses, tables)
            {
                self.trimmed.insert(solution, place.clone());
            }
        }
    }

    pub fn covers(&self, value: Value) -> bool {
        self.exact.contains_key(&value) || self.trimmed.contains_key(&value)
    }

    pub fn exact(&self, value: Value, e: &mut Emitter) -> Option<Value> {
        Some(self.exact.get(&value)?.read(value, e))
    }

    pub fn where_it_matters(&self, value: Value, e: &mut Emitter) -> Option<Value> {
        Some(self.trimmed.get(&value)?.read(value, e))
    }
}

impl Place {
    fn read(&self, like: Value, e: &mut Emitter) -> Value {
        e.window(self.state, self.offset.clone(), &e.shape(like))
    }
}

/// The value that only gets a different derivative to become this one, as in a linear solve.
fn passed_on(value: Value, definitions: &Definitions) -> Option<Value> {
    let Inst { op, args, outs, .. } = definitions.get(&value)?;
    match op {
        Op::StopGradient => Some(args[0]),
        Op::Custom { forward, .. } => {
            let result = forward.results[outs.iter().position(|&out| out == value)?];
            Some(args[forward.params.iter().position(|&param| param == result)?])
        }
        _ => None,
    }
}

/// The rule for a solve needs all of a column, if it needs any.
fn keeps_whole_systems(inst: Option<&&Inst>, trim: &[isize], out: Value, tables: &Tables) -> bool {
    let Some(Inst { op: Op::Tridiagonal { axis, .. }, outs, .. }) = inst else { return true };
    trim[*axis] == 0 && tables[out].shape[*axis] == tables[outs[0]].shape[*axis]
}

/// The solution that has no other use than to give this selection some whole systems, as on a
/// block, where an exchange is a mask.
fn masked_solution<'a>(
    mut inst: &'a Inst,
    definitions: &Definitions<'a>,
    uses: &FxHashMap<Value, usize>,
    tables: &Tables,
) -> Option<Value> {
    let (ty, mut masks) = (&tables[inst.outs[0]], Vec::new());
    while inst.op == Op::Select && uses[&inst.args[1]] == 1 && tables[inst.args[1]] == *ty {
        masks.push(&tables[inst.args[0]].shape);
        inst = definitions.get(&inst.args[1])?;
    }
    let Op::Tridiagonal { axis, .. } = inst.op else { return None };
    let from_end = ty.shape.len() - 1 - axis;
    let is_whole = masks.iter().all(|mask| mask.iter().rev().nth(from_end).is_none_or(|&n| n == 1));
    is_whole.then_some(inst.outs[0])
}

/// An array that was made by a window on a field, and then updated.
struct Padded<'a> {
    field: Value,
    offset: &'a [isize],
    window: Value,
    updates: Vec<&'a [Span]>,
}

impl<'a> Padded<'a> {
    fn behind(mut value: Value, definitions: &Definitions<'a>) -> Option<Self> {
        let mut updates = Vec::new();
        while updates.len() <= MOST_UPDATES {
            let Inst { op, args, .. } = definitions.get(&value)?;
            match op {
                Op::Update { region, .. } => updates.push(&**region),
                Op::Window { offset } => {
                    return Some(Self { field: args[0], offset, window: value, updates });
                }
                _ => return None,
            }
            value = args[0];
        }
        None
    }

    /// Where the field's cells lie in the array: a range for each axis.
    fn cells(&self, tables: &Tables) -> impl Iterator<Item = (isize, isize)> {
        let extents = self.offset.iter().zip(tables[self.field].shape.iter());
        extents.map(|(&offset, &extent)| (-offset, extent as isize - offset))
    }

    fn holds_field(&self, tables: &Tables) -> bool {
        let mut axes = self.cells(tables).zip(tables[self.window].shape.iter());
        axes.all(|((start, end), &extent)| 0 <= start && end <= extent as isize)
            && self.updates.iter().all(|region| are_apart(hull(region), self.cells(tables)))
    }
}

/// Whether a region of an array holds only the zeros that it was padded with. Its cotangent there
/// is then never read, and need not be cleared.
pub fn is_padding(
    array: Value,
    region: &[Span],
    definitions: &Definitions,
    tables: &Tables,
) -> bool {
    Padded::behind(array, definitions).is_some_and(|padded| {
        are_apart(hull(region), padded.cells(tables))
            && padded.updates.iter().all(|other| are_apart(hull(region), hull(other)))
    })
}

pub fn opposite(offset: &[isize]) -> Arc<[isize]> {
    offset.iter().map(|shift| -shift).collect()
}

/// The least box around a region.
fn hull(region: &[Span]) -> impl Iterator<Item = (isize, isize)> {
    region.iter().map(|&Span { start, step, len }| {
        let (first, last) = (start as isize, start as isize + step * (len.max(1) as isize - 1));
        (first.min(last), first.max(last) + 1)
    })
}

fn are_apart(
    a: impl Iterator<Item = (isize, isize)>,
    b: impl Iterator<Item = (isize, isize)>,
) -> bool {
    a.zip(b).any(|(a, b)| a.1 <= b.0 || b.1 <= a.0)
}
