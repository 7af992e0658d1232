//! Decides once which row's memory each call of a turn is given. Every turn then does the same, on a
//! table of pointers that is shuffled in between. A stage drives such lists out of the caches, so
//! they are few and short.

use crate::pipeline::{Action, Argument, Pipeline};
use rustc_hash::FxHashMap;

/// What an entry of the table points to in a task's first turn.
#[derive(Clone, Copy)]
pub enum Entry {
    /// One of [`Pipeline::wholes`].
    Whole(usize),
    Backlog,
    /// A row of working memory, with so many layers.
    Ring(usize),
    /// A stored value, so many rows on from the turn's own.
    Stored(usize, i32),
}

/// All threads read it in every turn, so it shares no line with the counts of its `Arc`.
#[repr(align(64))]
pub struct Rotation {
    pub entries: Vec<Entry>,
    /// For each entry, the one whose pointer it has in the next turn.
    pub next: Vec<u32>,
    /// By stored value, the entry of the row after its newest. That is found anew in each turn.
    pub arrivals: FxHashMap<usize, usize>,
    /// The entries of all the calls' arguments, one call after another.
    pub arguments: Vec<u32>,
}

impl Rotation {
    /// If stored rows with some layers `linger`, each is left alone until the next one is stored.
    pub fn new(pipeline: &Pipeline, linger: impl Fn(usize) -> bool) -> Self {
        let Pipeline { values, calls, classes, .. } = pipeline;
        let rows = |value: usize| values[value].rows.expect("it is used");
        // Rows are named by their value, and by how far they are from the turn's own.
        let (mut entries, mut places) = (vec![Entry::Backlog], FxHashMap::default());
        let mut add = |entry| {
            entries.push(entry);
            entries.len() - 1
        };
        let wholes = Vec::from_iter((0..pipeline.wholes.len()).map(|nth| add(Entry::Whole(nth))));
        // These serve for what makes only garbage.
        let blanks = Vec::from_iter(classes.iter().map(|&layers| add(Entry::Ring(layers))));
        let (mut arrivals, mut lasting) = (FxHashMap::default(), Vec::new());
        for &value in &pipeline.stored {
            let [oldest, newest] = rows(value);
            for row in oldest..=newest + 1 {
                places.insert((value, row), add(Entry::Stored(value, row)));
            }
            lasting.extend((oldest..=newest).map(|row| (value, row)));
            arrivals.insert(value, places[&(value, newest + 1)]);
        }
        let releases = releases(pipeline, linger);
        for &(value, oldest) in releases.iter().flatten() {
            for row in oldest..rows(value)[1] {
                places.insert((value, row), add(Entry::Ring(values[value].layers)));
                lasting.push((value, row));
            }
        }

        // By class, the rows that are free, and those that must be so when the turn begins. The last
        // to be freed is used first, since it is still in the cache.
        let [mut spare, mut borrowed] = [(); 2].map(|()| vec![Vec::new(); classes.len()]);
        let mut arguments = Vec::new();
        for (call, released) in calls.iter().zip(releases) {
            for &(value, dy) in &call.made {
                let class = values[value].class;
                let entry = spare[class].pop().unwrap_or_else(|| {
                    let entry = add(Entry::Ring(classes[class]));
                    borrowed[class].push(entry);
                    entry
                });
                places.insert((value, call.lead + dy), entry);
            }
            arguments.extend(call.rows.iter().map(|&argument| match argument {
                Argument::Row(value, dy) => {
                    *places.get(&(value, call.lead + dy)).unwrap_or(&blanks[values[value].class])
                }
                Argument::Whole(nth) => wholes[nth],
                Argument::Ahead(layers) => blanks[classes.binary_search(&layers).unwrap_or(0)],
                Argument::Backlog => 0,
            } as u32));
            released.iter().for_each(|row| spare[values[row.0].class].push(places[row]));
        }

        let mut next = Vec::from_iter(0..entries.len() as u32);
        for (value, row) in lasting {
            next[places[&(value, row)]] = places[&(value, row + 1)] as u32;
        }
        for (borrowed, spare) in borrowed.iter().zip(&spare) {
            assert_eq!(borrowed.len(), spare.len(), "a turn frees as many rows as it makes");
            borrowed.iter().zip(spare.iter().rev()).for_each(|(&to, &from)| next[to] = from as u32);
        }
        Self { entries, next, arrivals, arguments }
    }
}

/// By call, the rows of rings that are free after it.
fn releases(pipeline: &Pipeline, linger: impl Fn(usize) -> bool) -> Vec<Vec<(usize, i32)>> {
    let Pipeline { values, calls, .. } = pipeline;
    let stores = calls.iter().enumerate().filter_map(|(nth, call)| match call.action {
        Action::Store { value } if linger(values[value].layers) => Some((value, nth)),
        _ => None,
    });
    let (stores, mut releases) = (FxHashMap::from_iter(stores), vec![Vec::new(); calls.len()]);
    for (last_user, call) in calls.iter().enumerate() {
        for &value in &call.freed {
            let [oldest, newest] = values[value].rows.expect("it is made");
            match stores.get(&value) {
                Some(&store) if oldest == newest || oldest == newest - 1 && last_user < store => {
                    releases[store].push((value, newest - 1));
                }
                _ => releases[last_user].push((value, oldest)),
            }
        }
    }
    releases
}
