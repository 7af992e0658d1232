//! A worker's part of a result. Its rows stay on the worker's disk until the merger asks for them.

use crate::rank::{Entry, Rows};
use crate::{Error, Share};
use ebbtide_ir::Rank;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

/// What some ranks wrote to some rows of an array. What belongs to no row counts as row 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub(crate) name: Arc<str>,
    pub(crate) is_gradient: bool,
    pub(crate) rows: RangeInclusive<u64>,
    pub(crate) ranks: Range<u32>,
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
    pub(crate) rows: BTreeMap<Arc<str>, BTreeSet<u64>>,
}

/// The numbers.
pub struct ShareRows(Vec<RankRows>);

struct RankRows {
    rank: Rank,
    /// Each target's name, and whether it is a gradient.
    targets: Vec<(Arc<str>, bool)>,
    rows: Rows,
}

impl Share {
    pub fn split(mut self) -> Result<(ShareIndex, ShareRows), Error> {
        let written = Mutex::new(BTreeMap::<_, BTreeSet<_>>::new());
        let ranks = self.contributions.par_iter_mut().map(|contribution| {
            let targets = contribution.targets.iter().map(|it| (it.name.clone(), it.is_gradient));
            let (targets, mut rows) =
                (Vec::from_iter(targets), std::mem::take(&mut contribution.rows));
            let mut own = vec![Vec::new(); targets.len()];
            rows.index(|target, row| own[target].push(row))?;
            for ((name, _), own) in targets.iter().zip(own).filter(|(_, own)| !own.is_empty()) {
                written.lock().unwrap().entry(name.clone()).or_default().extend(own);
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
                let (name, is_gradient) = &own.targets[target];
                (name, is_gradient) == (&ask.name, &ask.is_gradient)
            };
            Ok(Parcel { ask: number, rank: own.rank, entries: own.rows.read(is_asked, &ask.rows)? })
        });
        parcels.collect::<io::Result<_>>().map_err(unreadable)
    }
}

fn unreadable(error: io::Error) -> Error {
    Error::Machine(format!("cannot keep a rank's outputs on disk: {error}"))
}
