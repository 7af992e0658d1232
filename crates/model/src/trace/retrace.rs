//! Catches a loop's body that is not the same each time that it is called.
//!
//! The body is traced once, so what it keeps outside the loop's state would silently stand still.

use super::{block, lock, with};
use crate::array::Handle;
use crate::error::fail;
use crate::state::{flatten, refill};
use crate::{State, Traced};
use ebbtide_ir::{Block, Inst, Site, Type, Value};
use std::collections::{BTreeSet, HashMap};

/// For bindings to languages whose functions may change anything: traces `body`, and refuses it if
/// `again` traces differently. Of the ranks that go through the same lines in a body of this
/// `name`, only the first calls `again`, and so does any whose `body` says that it changed
/// something. What `again` traces is thrown away.
///
/// `given` are the loop's own values that the body takes. `again` gets others in their place, as a
/// later turn would, so that it shows if the first were remembered.
pub fn same_each_time<G: State, S: State>(
    name: &str,
    given: &G,
    body: impl FnOnce() -> (S, bool),
    again: impl FnOnce(G) -> S,
) -> S {
    let calls_before = with(|recorder| recorder.count_calls());
    // What looks behind the given arrays must see no more than their stand-ins show.
    let outer = with(|recorder| recorder.starts.clone());
    let arrays = flatten(given);
    let note_starts = |seen: &[Traced]| {
        let start = |(x, given): (&Traced, &Traced)| {
            Some((x.value()?, outer.get(&given.value()?).copied().flatten()))
        };
        with(|recorder| recorder.starts.extend(seen.iter().zip(&arrays).filter_map(start)));
    };
    note_starts(&arrays);
    let (mut state, mut has_changed) = (None, false);
    let mut first = Take::of(&[], |_| {
        let next;
        (next, has_changed) = body();
        flatten(state.insert(next))
    });
    first.block.params = with(|recorder| arrays.iter().map(|&x| recorder.value(x)).collect());
    let kept = (first.is_new(name) || has_changed).then(|| first.clone());
    with(|recorder| first.block.insts.into_iter().for_each(|inst| recorder.builder.append(inst)));
    if let Some(first) = kept {
        let calls = with(|recorder| recorder.rewind_calls(&calls_before));
        let types = Vec::from_iter(arrays.iter().map(|x| x.ty()));
        let step = with(|recorder| recorder.step);
        let second = Take::of(&types, |others| {
            // The step's number has a stand-in too.
            let place = |n: crate::Traced| arrays.iter().position(|x| x.value() == n.value());
            let other = step.map(|(n, steps)| (place(n).map_or(n, |i| others[i]), steps));
            with(|recorder| recorder.step = other);
            note_starts(others);
            flatten(&again(refill(given, others)))
        });
        with(|recorder| (recorder.calls, recorder.step) = (calls, step));
        if let Some(site) = first.difference(second) {
            with(|recorder| recorder.builder.use_site(site));
            fail!(
                Malformed,
                "this line does something else when the loop's body is called again, but the body \
                 is traced only once. Carry all that changes in the loop's state, and make \
                 anything else before the loop"
            );
        }
    }
    with(|recorder| recorder.starts = outer);
    state.expect("the body was called")
}

/// For bindings: keeps what `body` traces only if it returns true.
pub fn tentatively(body: impl FnOnce() -> bool) -> bool {
    let (calls, mut is_kept) = (with(|recorder| recorder.count_calls()), false);
    let traced = block(&[], |_| {
        is_kept = body();
        Vec::new()
    });
    with(|recorder| match is_kept {
        true => traced.insts.into_iter().for_each(|inst| recorder.builder.append(inst)),
        false => drop(recorder.rewind_calls(&calls)),
    });
    is_kept
}

/// A point in a rank's trace.
#[derive(Clone, Copy, Debug)]
pub struct Moment(pub(crate) u32);

impl Moment {
    pub fn now() -> Self {
        Self(with(|recorder| recorder.builder.tables().types.len() as u32))
    }

    /// Whether `x` was computed later. If so, it cannot be used outside the block that was open.
    pub fn precedes(self, x: Traced) -> bool {
        matches!(x.0, Handle::Value { value, .. } if value.0 >= self.0)
    }
}

/// One call of a body.
#[derive(Clone)]
struct Take {
    /// Its parameters are the values that the body was given.
    block: Block,
    results: Vec<Traced>,
    /// The number of the first value that it made.
    start: u32,
}

impl Take {
    fn of(params: &[Type], body: impl FnOnce(&[Traced]) -> Vec<Traced>) -> Self {
        let (Moment(start), mut results) = (Moment::now(), Vec::new());
        let block = block(params, |params| {
            results = body(params);
            Vec::new()
        });
        Self { block, results, start }
    }

    /// Whether no rank has gone through just these lines before.
    fn is_new(&self, name: &str) -> bool {
        with(|recorder| {
            let sites = &recorder.builder.tables().sites;
            let mut is_used = vec![false; sites.len()];
            is_used[recorder.builder.site().line as usize] = true;
            self.block.visit(&mut |inst| is_used[inst.site.line as usize] = true);
            let used = sites.iter().zip(is_used).filter(|(_, is_used)| *is_used);
            let lines = used.map(|(line, _)| line.clone());
            lock(&recorder.job.retraced).insert(BTreeSet::from_iter(lines.chain([name.into()])))
        })
    }

    /// Numbers its values in their order of appearance, down from the greatest number, so that two
    /// calls compare alike. What a later call took from an earlier one keeps its number.
    fn renumbered(mut self) -> (Self, Vec<Type>) {
        let (start, mut numbers, mut types) = (self.start, HashMap::new(), Vec::new());
        with(|recorder| {
            for &param in &self.block.params {
                numbers.insert(param, Value(!(types.len() as u32)));
                types.push(recorder.builder.type_of(param).clone());
            }
            let mut rename = |value: Value| match value.0 < start {
                true => numbers.get(&value).copied().unwrap_or(value),
                false => *numbers.entry(value).or_insert_with(|| {
                    types.push(recorder.builder.type_of(value).clone());
                    Value(!(types.len() as u32 - 1))
                }),
            };
            self.block.map_values(&mut rename);
            for result in &mut self.results {
                if let Handle::Value { value, .. } = &mut result.0 {
                    *value = rename(*value);
                }
            }
        });
        (self, types)
    }

    /// Where a later call first differs from this one.
    fn difference(self, later: Self) -> Option<Site> {
        let ((first, types), (later, later_types)) = (self.renumbered(), later.renumbered());
        let keeps_type =
            |out: &Value| types.get(!out.0 as usize) == later_types.get(!out.0 as usize);
        let site = with(|recorder| recorder.builder.site());
        let in_blocks = first_difference(&first.block, &later.block, &keeps_type, site);
        in_blocks.or((!same(&first.results, &later.results)).then_some(site))
    }
}

/// `end` stands for the blocks' results.
fn first_difference(
    a: &Block,
    b: &Block,
    keeps_type: &impl Fn(&Value) -> bool,
    end: Site,
) -> Option<Site> {
    let differ = |(a, b): (&Inst, &Inst)| {
        let mut nested = a.op.blocks().zip(b.op.blocks());
        let within = nested.find_map(|(x, y)| first_difference(x, y, keeps_type, b.site));
        let is_same = (a == b || same(a, b)) && a.outs.iter().all(keeps_type);
        within.or((!is_same).then_some(b.site))
    };
    let common = a.insts.len().min(b.insts.len());
    let extra = a.insts.get(common).or(b.insts.get(common)).map(|inst| inst.site);
    let results = (a.results != b.results).then_some(end);
    a.insts.iter().zip(&b.insts).find_map(differ).or(extra).or(results)
}

/// Compares as text, in which a NaN equals itself.
fn same<T: std::fmt::Debug>(a: &T, b: &T) -> bool {
    format!("{a:?}") == format!("{b:?}")
}
