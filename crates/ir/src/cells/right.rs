//! Verifies that a whole-grid program takes nothing from a cell that a block may get wrong.
//!
//! A cell is *right* if it has the value that it would have on an endless frame, on which every cell
//! is computed and periodic axes truly wrap. These are the rules:
//!
//! - No field is right beyond the exact cells.
//! - What comes onto the frame is right in the own cells, and a constant wherever it repeats them.
//! - Work within a cell is right where all that it may use is, and a shift moves the right cells.
//! - A lap is right again where it gets the value of a right cell that it stands for.
//! - A loop's state is right where it is so in every turn.
//! - A sample or a window may take only right cells off the frame, unless the rest are then discarded.
//!   A sum or an extreme may take only right cells that are own, so that none counts twice.
//!
//! It does not check that the program is the model's, the reach of the adjoint, or that cells which
//! are chosen while the job runs lie outside the laps.

use super::masks::Masks;
use super::sets::{Plane, Set};
use super::{Cells, MOST_TURNS, across, plane};
use crate::*;
use rustc_hash::FxHashMap;
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
#[error("{line}: blocks would get this `{op}` wrong, by the cell at {cell:?}")]
pub struct WrongCell {
    line: Arc<str>,
    op: &'static str,
    /// In the grid, or in the array that has been taken from it.
    cell: [isize; 2],
}

impl WholeGrid {
    /// Its types must be sound.
    pub fn verify_cells(&self) -> Result<(), WrongCell> {
        let (RankProgram { tables, main }, mut cells) = (&self.program, Cells::new(self));
        let masks = Masks::of(main, tables, &mut cells);
        let (corner, right) = (self.own().map(|own| own.start), FxHashMap::default());
        Verifier { tables, masks, cells, corner, right, cotangents: Vec::new() }.block(main)
    }
}

struct Verifier<'a> {
    tables: &'a Tables,
    masks: Masks<'a>,
    cells: Cells,
    corner: [usize; 2],
    /// What is not listed is right throughout.
    right: FxHashMap<Value, Set>,
    /// Those that rules are given. Each cell has a part of its image's.
    cotangents: Vec<Value>,
}

impl Verifier<'_> {
    fn of(&self, x: Value) -> Set {
        self.right.get(&x).copied().unwrap_or(Set::ALL)
    }

    fn all(&self, values: &[Value]) -> Vec<Set> {
        values.iter().map(|&x| self.of(x)).collect()
    }

    fn plane(&self, x: Value) -> Plane {
        plane(&self.tables[x].shape)
    }

    fn set(&mut self, values: &[Value], sets: &[Set]) {
        for (&x, &set) in values.iter().zip(sets) {
            let whole = self.cells.sets.whole(self.plane(x));
            let set = match self.tables[x].is_field {
                true => self.cells.sets.and(set, self.cells.exact),
                false if self.cells.sets.without(whole, set) == Set::NONE => Set::ALL,
                false => set,
            };
            self.right.insert(x, set);
        }
    }

    fn meet(&mut self, a: &[Set], b: &[Set]) -> Vec<Set> {
        a.iter().zip(b).map(|(&a, &b)| self.cells.sets.and(a, b)).collect()
    }

    /// Fails unless the cells that are `taken` of `x` are all `sound`.
    fn require(&mut self, inst: &Inst, x: Value, taken: Set, sound: Set) -> Result<(), WrongCell> {
        let (plane, sets) = (self.plane(x), &mut self.cells.sets);
        let (whole, wrong) = (sets.whole(plane), sets.without(taken, sound));
        let wrong = sets.and(whole, wrong);
        let Some(first) = sets.runs(wrong).next() else { return Ok(()) };
        let corner = if self.tables[x].is_field { self.corner } else { [0; 2] };
        let at = [first.start / plane[1], first.start % plane[1]];
        Err(WrongCell {
            line: self.tables.sites[inst.site.line as usize].clone(),
            op: inst.op.name(),
            cell: [0, 1].map(|axis| at[axis] as isize - corner[axis] as isize),
        })
    }

    fn require_all(&mut self, inst: &Inst, x: Value) -> Result<(), WrongCell> {
        self.require(inst, x, Set::ALL, self.of(x))
    }

    /// Every cell of a field counts, unless it is known to hold the number that does nothing.
    fn require_once(&mut self, inst: &Inst, x: Value, idle: f64) -> Result<(), WrongCell> {
        let counted = self.cells.sets.without(Set::ALL, self.masks.cells(x, idle));
        let sound = self.cells.sets.and(self.of(x), self.cells.own);
        self.require(inst, x, counted, sound)
    }

    /// The cells that may leave the frame. A block gives zeros for those that it does not compute.
    fn readable(&mut self, x: Value) -> Set {
        let zeros = self.cells.sets.and(self.masks.cells(x, 0.0), self.cells.own);
        self.cells.sets.or(self.of(x), zeros)
    }

    fn block(&mut self, block: &Block) -> Result<(), WrongCell> {
        block.insts.iter().try_for_each(|inst| self.inst(inst))
    }

    fn inst(&mut self, inst: &Inst) -> Result<(), WrongCell> {
        let Inst { op, args, outs, .. } = inst;
        let made = match op {
            Op::When { then, otherwise } => {
                self.require_all(inst, args[0])?;
                self.block(then).and_then(|()| self.block(otherwise))?;
                self.meet(&self.all(&then.results), &self.all(&otherwise.results))
            }
            Op::TimeLoop { body, .. } | Op::Repeat { body, .. } => self.looped(inst, body)?,
            Op::Custom { forward, reverse, role } => {
                self.custom(inst, [forward, reverse], *role)?
            }
            array_ops!() => vec![self.array(inst)?],
            Op::Step | Op::Read { .. } | Op::Fused(_) | result_ops!() | message_ops!() => {
                return args.iter().try_for_each(|&x| self.require_all(inst, x));
            }
        };
        self.set(outs, &made);
        Ok(())
    }

    fn looped(&mut self, inst: &Inst, body: &Block) -> Result<Vec<Set>, WrongCell> {
        let turns = body.params.len() - inst.outs.len();
        let (state, mut right) = (&body.params[turns..], self.all(&inst.args[turns..]));
        for turn in 0.. {
            self.set(state, &right);
            self.block(body)?;
            let next = self.meet(&right, &self.all(&body.results[1..]));
            if next == right {
                break;
            }
            for (was, now) in right.iter_mut().zip(next) {
                *was = if now == *was || turn < MOST_TURNS { now } else { Set::NONE };
            }
        }
        let mut tests = inst.args[..turns].iter().chain(&body.results[..1]);
        tests.try_for_each(|&x| self.require_all(inst, x)).map(|()| right)
    }

    fn custom(
        &mut self,
        inst: &Inst,
        [forward, rule]: [&Block; 2],
        role: Role,
    ) -> Result<Vec<Set>, WrongCell> {
        let given = self.all(&inst.args);
        self.set(&forward.params, &given);
        for (nth, inst) in forward.insts.iter().enumerate() {
            self.inst(inst)?;
            // A tangent puts a right side of its own there, with any laps.
            if role == Role::Solver && nth == 0 && !forward.results.is_empty() {
                let own = self.cells.sets.and(self.of(inst.outs[0]), self.cells.own);
                self.set(&inst.outs, &[own]);
            }
        }
        let made = self.all(&forward.results);
        let (primal, cotangents) = rule.params.split_at(given.len() + made.len());
        self.set(primal, &[&given[..], &made].concat());
        let whole = self.gathered(Set::NONE);
        for &x in cotangents.iter().filter(|&&x| self.tables[x].is_field) {
            self.cotangents.push(x);
            self.right.insert(x, whole);
        }
        self.block(rule)?;
        for &x in rule.results.iter().filter(|x| !cotangents.contains(x)) {
            match self.tables[x].is_field {
                true => self.require_once(inst, x, 0.0)?,
                false => self.require_all(inst, x)?,
            }
        }
        Ok(made)
    }

    /// The cells that hold all of their cotangent, once the parts in these others have been added.
    fn gathered(&mut self, added: Set) -> Set {
        let Cells { own, exact, near, .. } = self.cells;
        let left = [own, added].into_iter().fold(near, |a, b| self.cells.sets.without(a, b));
        let (short, own) = (self.cells.repeated(left), self.cells.sets.and(own, exact));
        self.cells.sets.without(own, short)
    }

    /// For a cotangent plus its own parts from the laps, the cells that those came from.
    fn added_parts(&mut self, args: &[Value]) -> Option<Set> {
        let (x, from, to) = self.masks.transfer(args[1])?;
        let is_sound = || from.iter().zip(to).all(|(&from, &to)| self.cells.image(from) == to);
        let is_gathered = x == args[0] && self.cotangents.contains(&x) && is_sound();
        is_gathered.then(|| self.cells.sets.of_cells(from.iter().copied()))
    }

    fn array(&mut self, inst: &Inst) -> Result<Set, WrongCell> {
        let (op, args, out) = (&inst.op, &inst.args[..], inst.outs[0]);
        let gives_field = self.tables[out].is_field;
        let takes_field = args.iter().any(|&x| self.tables[x].is_field);
        let (from, to) = (args.first().map_or([1; 2], |&x| self.plane(x)), self.plane(out));
        Ok(match op {
            Op::Const(numbers) if gives_field => self.repeating(numbers),
            Op::Window { offset } if takes_field && gives_field => {
                self.cells.sets.window(self.of(args[0]), from, to, across(offset))
            }
            Op::Window { offset } if takes_field => {
                let readable = self.readable(args[0]);
                self.cells.sets.window(readable, from, to, across(offset))
            }
            Op::Window { offset } => {
                let taken = self.cells.sets.window(Set::ALL, to, from, across(offset).map(|x| -x));
                self.require(inst, args[0], taken, self.of(args[0]))?;
                if gives_field { self.cells.own } else { Set::ALL }
            }
            Op::Slice(region) if !takes_field => {
                let taken = self.cells.sets.rectangle(from, super::bounds(region));
                self.require(inst, args[0], taken, self.of(args[0])).map(|()| Set::ALL)?
            }
            // A refresh samples cells that it may have no use for, so only a use can fail.
            Op::Sample { cells } if takes_field && args.len() == 1 => {
                let readable = self.readable(args[0]);
                let are_right = cells.iter().all(|&cell| self.cells.sets.has(readable, cell));
                if are_right { Set::ALL } else { Set::NONE }
            }
            Op::Sample { .. } if takes_field => {
                let readable = self.readable(args[0]);
                self.require(inst, args[0], self.cells.own, readable)?;
                self.require_all(inst, args[1]).map(|()| Set::ALL)?
            }
            Op::Spread { .. } if gives_field => {
                let are_right = args.iter().all(|&x| self.of(x) == Set::ALL);
                if are_right { self.cells.own } else { Set::NONE }
            }
            Op::Total | Op::Reduce { .. } if takes_field && !gives_field => {
                let idle = match op {
                    Op::Reduce { kind: Reduction::Max, .. } => f64::NEG_INFINITY,
                    Op::Reduce { kind: Reduction::Min, .. } => f64::INFINITY,
                    Op::Reduce { kind: Reduction::Product, .. } => 1.0,
                    _ => 0.0,
                };
                self.require_once(inst, args[0], idle).map(|()| Set::ALL)?
            }
            Op::Broadcast if gives_field && !takes_field && from[0] > 1 => {
                self.require_all(inst, args[0])?;
                let rows = self.cells.periods[0].clone().unwrap_or(0..to[0]);
                self.cells.sets.rectangle(to, [rows, 0..to[1]])
            }
            Op::Select if let Some(refresh) = self.masks.refresh(out) => {
                self.cells.refreshed(self.of(refresh.field), refresh)
            }
            Op::Binary(Binary::Add) if let Some(added) = self.added_parts(args) => {
                self.gathered(added)
            }
            Op::Select => {
                let [test, a, b] = [0, 1, 2].map(|at| self.operand(inst, args[at]));
                let known = [1.0, 0.0].map(|truth| self.masks.cells_in(out, args[0], truth));
                let chosen = self.cells.chosen(known, [a?, b?]);
                self.cells.sets.and(test?, chosen)
            }
            &Op::Binary(f @ (Binary::And | Binary::Or)) => {
                let [a, b] = [0, 1].map(|at| self.operand(inst, args[at]));
                let decisive = f64::from(f == Binary::Or);
                let decides = [0, 1].map(|at| self.masks.cells_in(out, args[at], decisive));
                self.cells.chosen(decides, [a?, b?])
            }
            // The typing rules see to it that the rest keep each cell of a field where it is.
            _ => args.iter().try_fold(Set::ALL, |right, &x| {
                if gives_field && self.tables[x].is_field {
                    return Ok(self.cells.sets.and(right, self.of(x)));
                }
                self.require_all(inst, x).map(|()| right)
            })?,
        })
    }

    /// The right cells of what is broadcast to an instruction's result.
    fn operand(&mut self, inst: &Inst, x: Value) -> Result<Set, WrongCell> {
        match self.plane(x) == self.plane(inst.outs[0]) {
            true => Ok(self.of(x)),
            false => self.require_all(inst, x).map(|()| Set::ALL),
        }
    }

    /// The cells in which a constant field has the bits of those that they stand for.
    fn repeating(&mut self, numbers: &[f64]) -> Set {
        let (frame, own) = (self.cells.frame, self.cells.own);
        let others = self.cells.sets.without(self.cells.exact, own);
        let repeats = |&cell: &usize| {
            let mut layers = numbers.chunks_exact(frame[0] * frame[1]);
            layers.all(|layer| layer[cell].to_bits() == layer[self.cells.image(cell)].to_bits())
        };
        let others = Vec::from_iter(self.cells.sets.runs(others).flatten().filter(repeats));
        let others = self.cells.sets.of_cells(others);
        self.cells.sets.or(own, others)
    }
}
