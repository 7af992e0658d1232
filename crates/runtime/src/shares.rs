//! A worker's part of a result. Its rows stay on the worker's disk until the merger asks for them.

use crate::code::Target;
use crate::origin::{Origin, Symptom};
use crate::rank::{Contribution, Entry, Rows};
use crate::{Error, Excess, ModelFailure, Statistics};
use ebbtide_ir::{Array, Pick, Rank, selection_runs};
use rayon::prelude::*;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

/// What one worker's ranks produced, or that the model failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub(crate) contributions: Vec<Contribution>,
    pub(crate) failure: Option<ModelFailure>,
    pub(crate) symptoms: Vec<Symptom>,
    pub(crate) origins: Vec<Origin>,
    pub(crate) excesses: BTreeSet<Excess>,
    pub statistics: Statistics,
}

/// What some ranks wrote to some rows of an array. What belongs to no row counts as row 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub(crate) name: Arc<str>,
    pub(crate) is_gradient: bool,
    pub(crate) rows: RangeInclusive<u64>,
    pub(crate) ranks: Range<u32>,
    /// With one, each write is cut down to what lies in it.
    pub(crate) cut: Option<Cut>,
}

/// Some row-major elements of an array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub shape: Vec<usize>,
    pub cells: Range<usize>,
}

impl Cut {
    /// For each run of a selection that lies in it, its start here and its place in the selection.
    pub fn runs(&self, picks: &[Pick], mut visit: impl FnMut(usize, Range<usize>)) {
        selection_runs(&self.shape, picks, |far, near, len| {
            let (start, end) = (far.max(self.cells.start), (far + len).min(self.cells.end));
            if start < end {
                visit(start - self.cells.start, near + start - far..near + end - far);
            }
        });
    }

    fn of(&self, picks: &[Pick], all: &[f64]) -> Array {
        let mut len = 0;
        self.runs(picks, |_, run| len += run.len());
        let (mut some, mut done) = (Array::scratch(len), 0);
        let cells = some.make_mut();
        self.runs(picks, |_, run| {
            done += run.len();
            cells[done - run.len()..done].copy_from_slice(&all[run]);
        });
        some
    }
}

/// One rank's answer to one of a batch of asks, in the order of its writes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub(crate) ask: usize,
    pub(crate) rank: Rank,
    pub(crate) entries: Vec<Entry>,
}

/// All of a share but its numbers.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShareIndex {
    pub(crate) share: Share,
    /// Those that its ranks wrote of each output.
    pub(crate) rows: BTreeMap<Arc<str>, RoaringTreemap>,
}

/// The numbers.
pub struct ShareRows(Vec<RankRows>);

struct RankRows {
    rank: Rank,
    targets: Vec<Target>,
    rows: Rows,
}

impl Share {
    pub fn split(mut self) -> Result<(ShareIndex, ShareRows), Error> {
        let written = Mutex::new(BTreeMap::<_, RoaringTreemap>::new());
        let ranks = self.contributions.par_iter_mut().map(|contribution| {
            let (targets, mut rows) =
                (contribution.targets.clone(), std::mem::take(&mut contribution.rows));
            let mut own = vec![RoaringTreemap::new(); targets.len()];
            rows.index(|target, rows| own[target] = rows)?;
            for (target, own) in targets.iter().zip(own).filter(|(_, own)| !own.is_empty()) {
                let written = &mut *written.lock().unwrap();
                let all = written.entry(target.name.clone()).or_default();
                *all |= own;
                all.optimize();
            }
            Ok(RankRows { rank: contribution.rank, targets, rows })
        });
        let ranks = ranks.collect::<io::Result<_>>().map_err(unreadable)?;
        Ok((ShareIndex { share: self, rows: written.into_inner().unwrap() }, ShareRows(ranks)))
    }
}

impl ShareRows {
    /// Each of its ranks answers each ask that names it, even if it wrote nothing there.
    pub fn parcels(&self, asks: &[Ask]) -> Result<Vec<Parcel>, Error> {
        let pairs = asks.iter().enumerate().flat_map(|(number, ask)| {
            let asked = self.0.iter().filter(|own| ask.ranks.contains(&own.rank.0));
            asked.map(move |own| (number, ask, own))
        });
        let parcels = Vec::from_iter(pairs).into_par_iter().map(|(number, ask, own)| {
            let is_asked = |target: usize| {
                let Target { name, is_gradient, .. } = &own.targets[target];
                (name, is_gradient) == (&ask.name, &ask.is_gradient)
            };
            let mut entries = own.rows.read(is_asked, &ask.rows)?;
            if let Some(cut) = &ask.cut {
                for Entry { target, elements, .. } in &mut entries {
                    *elements = cut.of(&own.targets[*target].selection, elements);
                }
            }
            Ok(Parcel { ask: number, rank: own.rank, entries })
        });
        parcels.collect::<io::Result<_>>().map_err(unreadable)
    }
}

fn unreadable(error: io::Error) -> Error {
    Error::Machine(format!("cannot keep a rank's outputs on disk: {error}"))
}
