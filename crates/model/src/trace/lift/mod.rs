//! Rewrites the trace of one rank as the whole-grid program, which blocks run.
//!
//! That is done only if all that the job's ranks do is proved to be what that rank does. `needs`
//! finds the instructions that matter, `writer` and `fields` write them again by their forms, and
//! `frame` has the cells that they then work on. `inland` sees that no check needs others. `boxes`
//! puts edges and whole arrays on the frame, and `seams` joins the ends of a periodic axis.
//! What they write is verified by a pass that shares nothing with them.

mod bounds;
mod boxes;
mod fields;
mod frame;
mod inland;
mod needs;
mod seams;
mod solvers;
mod writer;

use super::proof::Effects;
use super::{Trace, own};
use crate::Grid;
use crate::grid::Origin;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

/// `serial` is the model on one rank, or how it fails there.
pub(super) fn lift(job: &Trace, serial: Result<&Trace, &String>) -> Blocks {
    let whole = match serial {
        Ok(serial) => whole_grid(job, serial),
        Err(why) => Err(format!("the model fails on one rank: {why}")),
    };
    whole.map_or_else(|why| Blocks::Obstacle(why.into()), |whole| Blocks::Whole(whole.into()))
}

fn whole_grid(job: &Trace, serial: &Trace) -> Result<WholeGrid, String> {
    let grid = Grid::first_of(&serial.recorders[0]).ok_or("the model has no fields of a grid")?;
    let strays = |trace| {
        let trace: &Trace = trace;
        (0..trace.marks.len()).into_par_iter().find_map_first(|rank| first_stray(trace, rank))
    };
    strays(serial).or_else(|| strays(job)).map_or(Ok(()), Err)?;
    let effects = Effects::of(job, serial).ok_or("the ranks do not all share one grid")?;
    let unproved = match has_solver(serial) {
        true => Effects::first_unproved_with_solvers(job, serial),
        false => effects.first_unproved(),
    };
    if let Some((line, what)) = unproved {
        return Err(format!("{line}: this keeps {what} from being proved the same on any ranks"));
    }
    let whole = writer::write(serial, grid)?;
    // A proved model is never compared, so nothing else would show a mistake in the lift.
    whole.verify_cells().map(|()| whole).map_err(|wrong| wrong.to_string())
}

pub(super) fn has_solver(serial: &Trace) -> bool {
    let mut found = false;
    serial.program.ranks[0].main.visit(&mut |inst| found |= is_solver(&inst.op));
    found
}

/// Whether it is a part of one of the library's linear solvers.
pub(super) fn is_solver(op: &Op) -> bool {
    matches!(op, Op::Custom { role: Role::Solver | Role::Solution | Role::Test, .. })
}

/// The first thing that a rank does of which the proof says nothing.
pub(super) fn first_stray(trace: &Trace, rank: usize) -> Option<String> {
    let (RankProgram { tables, main }, recorder) =
        (&trace.program.ranks[rank], &trace.recorders[rank]);
    let exchanges = recorder.origins.values().filter_map(|(_, origin)| match origin {
        Origin::Exchange { made, .. } => Some(made),
        Origin::Read { .. } => None,
    });
    let calls = Vec::from_iter(exchanges.chain(&recorder.collections));
    let is_grids = |inst: &Inst| calls.iter().any(|made| made.contains(&inst.outs[0].0));
    // The noise by which a rule tests a matrix takes the rank's place among the others.
    let mut tests = FxHashSet::<&Value>::default();
    main.visit(&mut |inst| {
        if let Op::Custom { reverse, role: Role::Test, .. } = &inst.op {
            reverse.visit(&mut |inst| tests.extend(&inst.outs));
        }
    });
    let is_exact = |rule: &Block| {
        let mut made = rule.insts.iter().flat_map(|inst| &inst.outs);
        made.any(|x| matches!(trace.marks[rank].get(x), Some(super::Mark::ExactRule)))
    };
    let (mut first, mut last) = (None, None);
    main.visit(&mut |inst| {
        // A sum's proof is that of what was given to it just before.
        let given =
            std::mem::replace(&mut last, inst.outs.first()).map(|x| trace.marks[rank].get(x));
        let what = match &inst.op {
            Op::StartSum { keys: 1.., .. } if !is_grids(inst) => "an extreme over the ranks",
            Op::StartSum { group: Group::All, .. }
                if matches!(given, Some(Some(super::Mark::Gives { .. }))) =>
            {
                return;
            }
            Op::FinishSum { .. } => return,
            op if op.communicates() && tests.contains(&inst.outs[0]) => return,
            op if op.communicates() && !is_grids(inst) => "a message that is not the grid's",
            Op::AddMisfit if own::is_own(inst, &trace.marks[rank]) => "a rank's own term",
            Op::Custom { reverse, role: Role::Solution, .. } if !is_exact(reverse) => {
                "a solver of the model's own"
            }
            op if is_solver(op) => return,
            Op::Custom { .. } | Op::FixedPoint { .. } => "a fixed point or a custom rule",
            _ => return,
        };
        first.get_or_insert_with(|| {
            format!("{}: blocks cannot run {what}", tables.sites[inst.site.line as usize])
        });
    });
    first
}
