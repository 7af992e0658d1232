//! Lets several steps of a time loop share one exchange of halos.
//!
//! In between, a rank computes the cells that it would have received, as their owners do. The
//! steps then make one kernel, which reads the tile from memory once and waits for nobody.
//!
//! This is a pass over the traced programs of all ranks. `needs` finds the cells of each array that
//! matter. `analysis` picks out a step's `stencil`, the work that leads to its exchanges, which must be
//! alike on all ranks.
//! `period` chooses how many steps go together, and `rewrite` puts that work on a wider frame. A
//! loop for which any of this fails stays as it was written.

mod analysis;
mod messages;
mod needs;
mod period;
mod reach;
mod rewrite;
mod stencil;

pub(super) use period::likely_halo;

use super::Grid;
use crate::state::flatten;
use crate::trace::{self, Hashes, Recorder};
use crate::{Error, Input, State, Traced};
use analysis::Analysis;
use ebbtide_ir::{Inst, Op, RankProgram, Value};
use period::Plan;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use stencil::Loop;

/// The fields that grids have given a rank. Their instructions differ from tile to tile, and do not
/// say how to make a wider one.
pub(crate) type Origins = FxHashMap<Value, (Grid, Origin)>;

pub(crate) enum Origin {
    /// `made` has the numbers of all the values that the call made.
    Exchange {
        field: Value,
        made: Range<u32>,
    },
    Read {
        input: Input,
        record: Option<Traced>,
        fill: Option<Traced>,
    },
}

impl Grid {
    pub(super) fn note(&self, field: Traced, origin: Origin) {
        trace::with(|recorder| {
            let value = recorder.value(field);
            recorder.origins.insert(value, (self.clone(), origin));
        });
    }

    /// All that decides what an exchange makes of a field.
    pub(crate) fn exchange_plan(&self) -> impl std::fmt::Debug {
        (&self.halo, FxBuildHasher.hash_one(&self.layout.near_water))
    }

    /// What this grid made a value from, if it made it.
    fn origin<'a>(&self, origins: &'a Origins, value: Value) -> Option<&'a Origin> {
        let (grid, origin) = origins.get(&value)?;
        Arc::ptr_eq(&grid.halo, &self.halo).then_some(origin)
    }

    /// As [`time_loop`](crate::time_loop). If the grid has an
    /// [`exchange_every`](super::GridOptions::exchange_every), each padded field of the state that
    /// the step begins by exchanging also leaves the loop exchanged.
    #[track_caller]
    pub fn time_loop<S: State>(&self, steps: u64, initial: S, step: impl Fn(S, Traced) -> S) -> S {
        let given = std::cell::Cell::new(Vec::new());
        let last = crate::time_loop(steps, initial, |state, n| {
            given.set(flatten(&state));
            step(state, n)
        });
        let mut arrays = flatten(&last);
        for (array, param) in arrays.iter_mut().zip(given.take()) {
            let is_renewed = self.exchange_every.is_some() && steps > 0 && self.has_sent(param);
            if is_renewed && self.is_padded(param) {
                *array = self.exchange(&[*array])[0];
            }
        }
        crate::state::refill(&last, &arrays)
    }

    fn has_sent(&self, array: Traced) -> bool {
        trace::with(|Recorder { origins, .. }| {
            origins.keys().any(|&result| match self.origin(origins, result) {
                Some(&Origin::Exchange { field, .. }) => Some(field) == array.value(),
                _ => false,
            })
        })
    }
}

/// Groups the steps of each time loop where that is valid, and pays.
pub(crate) fn group_steps(
    programs: &mut [RankProgram],
    recorders: Vec<Recorder>,
    hashes: &Hashes,
) -> Result<(), Error> {
    let grids = programs.iter().zip(&recorders).map(|(rank, recorder)| first_grid(rank, recorder));
    let Some(grids) = grids.collect::<Option<Vec<_>>>() else { return Ok(()) };
    let is_shared = |grid: &Grid| Arc::ptr_eq(&grid.layout, &grids[0].layout);
    if grids[0].tiles().len() < grids.len() || !grids.iter().all(is_shared) {
        return Ok(());
    }
    let analyse = |(rank, recorder): (usize, &Recorder)| {
        let recipe = |value| hashes.of(rank, value);
        Analysis::new(&programs[rank], recorder, &grids[rank], &recipe).loops()
    };
    let loops: Vec<Vec<Option<Loop>>> = recorders.par_iter().enumerate().map(analyse).collect();
    let plan = |index: usize| {
        let all = loops.iter().map(|loops| loops.get(index)?.as_ref());
        Plan::choose(&all.collect::<Option<Vec<_>>>()?, &grids[0])
    };
    let plans = Vec::from_iter((0..loops[0].len()).map(plan));
    if plans.iter().all(Option::is_none) {
        return Ok(());
    }
    let ranks = programs.par_iter_mut().zip(recorders).zip(loops).zip(&grids);
    let outcomes = ranks.map(|(((program, recorder), loops), grid)| {
        let mut loops = loops.into_iter().zip(&plans);
        recorder.rewrite(program, |inst| {
            match matches!(inst.op, Op::TimeLoop { .. }).then(|| loops.next()).flatten() {
                Some((Some(found), Some(plan))) => rewrite::time_loop(inst, &found, plan, grid),
                _ => trace::with(|recorder| recorder.builder.append(inst)),
            }
        })
    });
    outcomes.collect::<Vec<_>>().into_iter().collect()
}

/// The grid of the first exchange that a rank makes at every step. Those of any other grid stay.
fn first_grid(rank: &RankProgram, recorder: &Recorder) -> Option<Grid> {
    let bodies = rank.main.insts.iter().filter_map(step_of);
    let mut made = bodies.flat_map(|body| &body.insts).flat_map(|inst| &inst.outs);
    made.find_map(|value| match recorder.origins.get(value)? {
        (grid, Origin::Exchange { .. }) => Some(grid.clone()),
        (_, Origin::Read { .. }) => None,
    })
}

fn step_of(inst: &Inst) -> Option<&ebbtide_ir::Block> {
    if let Op::TimeLoop { body, .. } = &inst.op { Some(body) } else { None }
}
