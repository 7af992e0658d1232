//! Finds the inputs and plain arrays that a model cuts to a rank's share by itself.
//!
//! A rank's array is such a *cut* if its numbers, or the indices that it reads, show it to be.

use super::Subject;
use super::forms::Layout;
use super::within::{Placing, others};
use crate::trace::Trace;
use crate::trace::terms::{Mark, hash};
use crate::{Grid, Tile};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// One way in which a rank has a share: for each divided axis, its whole length and the rank's part.
struct Division {
    /// The same on all ranks, and for any rank count.
    name: u64,
    layout: Layout,
    axes: Vec<(usize, Pick)>,
}

/// A line of the model, and the formula of a cut that is made there.
pub(super) type Cut = (Arc<str>, u64);

pub(super) struct Cuts<'a> {
    divisions: Vec<Division>,
    program: &'a Program,
    wholes: &'a Wholes<'a>,
    /// On one rank a share is the whole, so only those count that the job makes too.
    only: Option<&'a FxHashSet<Cut>>,
    /// Whether any of the job's ranks samples none of some set of gauges.
    pub lacks_gauges: bool,
}

/// A plain array, with its type and a hash.
type Plain<'a> = (&'a [f64], &'a Type, u64);

/// By line, those of one rank.
pub(super) struct Wholes<'a>(FxHashMap<&'a str, Vec<Plain<'a>>>);

impl<'a> Wholes<'a> {
    pub fn of(RankProgram { tables, main }: &'a RankProgram) -> Self {
        let mut arrays = FxHashMap::<_, Vec<_>>::default();
        main.visit(&mut |inst| {
            if let Op::Const(numbers) = &inst.op
                && numbers.iter().any(|x| x.to_bits() != numbers[0].to_bits())
            {
                let (line, ty) = (&*tables.sites[inst.site.line as usize], &tables[inst.outs[0]]);
                let name = numbers.iter().fold(hash(ty), |sum, x| hash((sum, x.to_bits())));
                arrays.entry(line).or_default().push((&**numbers, ty, name));
            }
        });
        Self(arrays)
    }
}

/// For each rank, its part of every length of axis that the ranks' first reads share out exactly.
/// The rows or the columns of a grid that lies in bands are no such list.
pub(super) fn shared_out(job: &Program, grid: Option<&Grid>) -> Vec<BTreeMap<usize, Pick>> {
    let firsts = |rank: &RankProgram| {
        let mut parts = BTreeMap::new();
        rank.main.visit(&mut |inst| {
            if let Op::Read { input, selection } = &inst.op {
                let axes = selection.iter().rev().zip(job.inputs[input].shape.iter().rev());
                let partial = Vec::from_iter(axes.filter(|(pick, all)| pick.count() < **all));
                if let [(pick, &all)] = partial[..] {
                    parts.entry(all).or_insert_with(|| pick.clone());
                }
            }
        });
        parts
    };
    let mut ranks = Vec::from_iter(job.ranks.iter().map(firsts));
    let is_exact = |all: &usize| {
        let parts = ranks.iter().map(|parts| parts.get(all)).collect::<Option<Vec<&Pick>>>();
        let mut is_taken = vec![false; *all];
        parts.is_some_and(|parts| {
            let mut each = parts.into_iter().flat_map(indices);
            each.all(|index| !std::mem::replace(&mut is_taken[index], true))
        }) && !is_taken.contains(&false)
    };
    let is_band = |all: &usize| {
        let is_along = |grid: &Grid, axis: usize| {
            let is_tile = |(parts, tile): (&BTreeMap<_, _>, &Tile)| {
                are_same(&parts[all], &[&tile.y, &tile.x][axis].clone().into())
            };
            grid.shape()[axis] == *all && ranks.iter().zip(grid.tiles()).all(is_tile)
        };
        grid.is_some_and(|grid| is_along(grid, 0) || is_along(grid, 1))
    };
    let exact =
        Vec::from_iter(ranks[0].keys().copied().filter(|all| is_exact(all) && !is_band(all)));
    ranks.iter_mut().for_each(|parts| parts.retain(|all, _| exact.contains(all)));
    ranks
}

/// Stands for each set of gauges of which a rank samples at least one.
pub(super) fn sampled_gauges(trace: &Trace, rank: usize) -> FxHashSet<u64> {
    let places = |mark: &Mark| match mark {
        Mark::Claims(claim) if let Subject::Gauges { places, share, .. } = claim.subject => {
            (share.own > 0).then_some(places)
        }
        _ => None,
    };
    trace.marks[rank].values().filter_map(places).collect()
}

fn indices(pick: &Pick) -> impl Iterator<Item = usize> {
    (0..pick.count()).map(|position| pick.index(position))
}

fn are_same(a: &Pick, b: &Pick) -> bool {
    a.count() == b.count() && indices(a).eq(indices(b))
}

impl<'a> Cuts<'a> {
    pub fn new(
        trace: &'a Trace,
        rank: usize,
        grid: Option<&Grid>,
        parts: BTreeMap<usize, Pick>,
        wholes: &'a Wholes<'a>,
        only: Option<&'a FxHashSet<Cut>>,
        lacks_gauges: bool,
    ) -> Self {
        let program = &trace.program;
        let mut this = Self { divisions: Vec::new(), program, wholes, only, lacks_gauges };
        grid.into_iter().for_each(|grid| this.add_grid(grid));
        for (_, mark) in BTreeMap::from_iter(&trace.marks[rank]) {
            let Mark::Claims(claim) = mark else { continue };
            match &claim.subject {
                &Subject::Gauges { places, ref own, share, .. } => {
                    let layout = Layout::Gauges { places, own: hash(own), share };
                    this.add(places, layout, || vec![(share.all, Pick::List(own.clone()))]);
                }
                Subject::Mesh { mesh, .. } => {
                    let [nodes, elements] = super::meshes::layouts(mesh);
                    let lists = [
                        (nodes, mesh.owners().len(), mesh.own_nodes()),
                        (nodes, mesh.owners().len(), mesh.padded_nodes()),
                        (elements, mesh.element_count(), mesh.elements()),
                    ];
                    if this.divisions.iter().all(|known| known.layout != nodes) {
                        this.divisions.extend(lists.map(|(layout, all, own)| {
                            let name = hash((mesh.name(), layout == nodes));
                            Division { name, layout, axes: vec![(all, Pick::List(own.into()))] }
                        }));
                    }
                }
                Subject::Extreme { .. }
                | Subject::OverRanks { .. }
                | Subject::Found
                | Subject::SumAlong { .. }
                | Subject::Sampled => {}
            }
        }
        for (all, pick) in parts {
            let list = hash(("shared out", all));
            this.add(list, Layout::Listed { list, owned: Some(pick.count()) }, || {
                vec![(all, pick)]
            });
        }
        this
    }

    fn add(&mut self, name: u64, layout: Layout, axes: impl FnOnce() -> Vec<(usize, Pick)>) {
        if self.divisions.iter().all(|known| known.name != name) {
            self.divisions.push(Division { name, layout, axes: axes() });
        }
    }

    fn add_grid(&mut self, grid: &Grid) {
        for pad in [0, grid.halo()] {
            let Tile { y, x } = grid.tile();
            let [y, x] = [(0, y), (1, x)].map(|(axis, own)| {
                (grid.shape()[axis] + 2 * pad, Pick::from(own.start..own.end + 2 * pad))
            });
            self.add(hash(("tile", pad)), Layout::field(pad), || vec![y, x]);
        }
    }

    /// The layout of a list of which the rank has so many.
    pub fn of_length(&self, length: usize) -> Option<Layout> {
        let fits = |x: &&Division| matches!(&x.axes[..], [(_, own)] if own.count() == length);
        self.divisions.iter().find(fits).map(|division| division.layout)
    }

    /// Each way to cut an array of this shape, with what stands for it and the rank's picks.
    fn ways(&self, shape: &[usize]) -> impl Iterator<Item = (u64, Placing, Vec<&Pick>)> {
        self.divisions.iter().flat_map(move |Division { name, layout, axes }| {
            (0..shape.len()).filter_map(move |after| {
                let placing = Placing { layout: *layout, after };
                let fits = axes.iter().map(|axis| &axis.0).eq(&shape[placing.axes(shape.len())]);
                fits.then(|| (hash((name, after)), placing, axes.iter().map(|x| &x.1).collect()))
            })
        })
    }

    /// Each way in which a selection takes the rank's share of such an array, with what stands for it.
    pub fn selected(&self, shape: &[usize], at: &[Pick]) -> impl Iterator<Item = (u64, Placing)> {
        self.ways(shape).filter_map(move |(name, placing, own)| {
            let axes = placing.axes(shape.len());
            let is_share = at[axes.clone()].iter().zip(own).all(|(a, b)| are_same(a, b));
            is_share.then(|| (hash((name, shape, others(at, axes))), placing))
        })
    }

    fn counts(&self, line: &Arc<str>, formula: u64) -> bool {
        self.only.is_none_or(|only| only.contains(&(line.clone(), formula)))
    }

    /// `record` stands for the one that is read, if any.
    pub fn read(
        &self,
        line: &Arc<str>,
        input: &str,
        at: &[Pick],
        record: Option<u64>,
    ) -> Option<(u64, Placing)> {
        let shape = &self.program.inputs[input].shape[usize::from(record.is_some())..];
        let named = |(way, placing)| (hash(("cut", input, record, way)), placing);
        self.selected(shape, at).map(named).find(|cut| self.counts(line, cut.0))
    }

    /// The cuts that a constant equals, which on a small tile may be several.
    pub fn constant(&self, line: &Arc<str>, numbers: &[f64], ty: &Type) -> Vec<(u64, Placing)> {
        let mut found = Vec::new();
        for &(whole, Type { dtype, shape, .. }, name) in
            self.wholes.0.get(&**line).into_iter().flatten()
        {
            for (way, placing, own) in self.ways(shape) {
                let mut at = Vec::from_iter(shape.iter().map(|&all| Pick::from(0..all)));
                at.splice(placing.axes(shape.len()), own.into_iter().cloned());
                let formula = hash(("cut", name, way));
                let mut is_equal = *dtype == ty.dtype
                    && at.iter().map(Pick::count).eq(ty.shape.iter().copied())
                    && self.counts(line, formula);
                if is_equal {
                    selection_runs(shape, &at, |far, near, len| {
                        let own = |i: usize| numbers[(near + i).min(numbers.len() - 1)];
                        is_equal &= (0..len).all(|i| whole[far + i].to_bits() == own(i).to_bits());
                    });
                }
                found.extend(is_equal.then_some((formula, placing)));
            }
        }
        found
    }
}
