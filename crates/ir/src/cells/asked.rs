//! Finds the cells of each field that the model asks for.
//!
//! A block computes every field on the whole frame, even one that stands for an edge. The other cells
//! have no cotangent, but a root of zero acts without one, and a kink counts without one.

use super::masks::Masks;
use super::sets::Set;
use super::{Cells, MOST_TURNS, across, bounds, plane};
use crate::*;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// The cells from which a derivative can come. What goes into a loop's state, a branch's result or a
/// sample is taken to be wanted in all the near cells, as it is in all of a rank's tile.
pub struct Asked {
    cells: Cells,
    /// The own ones of the near cells.
    counted: Set,
    by_value: FxHashMap<Value, Set>,
    /// By an operation's result, and one of its arguments.
    by_use: FxHashMap<[Value; 2], Set>,
    marks: FxHashMap<Set, Arc<[f64]>>,
}

impl WholeGrid {
    /// For this program, or for what passes have made of it. Records count only if `has_outputs`.
    pub fn asked(&self, main: &Block, tables: &Tables, has_outputs: bool) -> Asked {
        let mut cells = Cells::new(self);
        let masks = Masks::of(main, tables, &mut cells);
        let counted = cells.sets.and(cells.near, cells.own);
        let (by_value, by_use, marks) = Default::default();
        let mut asked = Asked { cells, counted, by_value, by_use, marks };
        Search { asked: &mut asked, masks, tables, has_outputs }.block(main);
        asked
    }
}

impl Asked {
    pub fn of(&self, x: Value) -> Set {
        self.by_value.get(&x).copied().unwrap_or(Set::NONE)
    }

    /// The part of those that one instruction asks for.
    pub fn by(&self, user: &Inst, x: Value) -> Set {
        match user.op {
            array_ops!() => self.by_use.get(&[user.outs[0], x]).copied().unwrap_or(Set::NONE),
            _ => self.of(x),
        }
    }

    /// Where a field's kinks count, unless that is in all the near cells. A lap's count in its image.
    pub fn for_kinks(&mut self, x: Value) -> Option<Set> {
        let images = self.cells.repeated(self.of(x));
        let images = self.cells.sets.and(images, self.counted);
        (images != self.counted).then_some(images)
    }

    /// A constant field of truths.
    pub fn marks(&mut self, set: Set) -> (Op, Type) {
        let Cells { sets, frame, .. } = &self.cells;
        let marks = self.marks.entry(set).or_insert_with(|| {
            let mut marks = vec![0.0; frame[0] * frame[1]];
            sets.runs(set).for_each(|run| marks[run].fill(1.0));
            marks.into()
        });
        (Op::Const(marks.clone()), Type::field(DType::Bool, frame))
    }
}

struct Search<'a> {
    asked: &'a mut Asked,
    masks: Masks<'a>,
    tables: &'a Tables,
    has_outputs: bool,
}

impl Search<'_> {
    /// Gives the part of the set that can have a derivative.
    fn ask(&mut self, x: Value, set: Set) -> Set {
        let (ty, before, cells) = (&self.tables[x], self.asked.of(x), &mut self.asked.cells);
        let set = match ty.dtype {
            DType::Float if ty.is_field => cells.sets.and(set, cells.exact),
            DType::Float => set,
            DType::Int | DType::Bool => return Set::NONE,
        };
        self.asked.by_value.insert(x, cells.sets.or(before, set));
        set
    }

    /// Each of the values is handed on to one of the others.
    fn pass(&mut self, values: &[Value], to: &[Value]) {
        for (&x, &to) in values.iter().zip(to) {
            self.ask(x, if self.tables[x].is_field { self.asked.counted } else { Set::ALL });
            self.ask(x, self.asked.of(to));
        }
    }

    fn block(&mut self, block: &Block) {
        for inst @ Inst { op, args, outs, .. } in block.insts.iter().rev() {
            match op {
                Op::When { then, otherwise } => {
                    for way in [then, otherwise] {
                        self.pass(&way.results, outs);
                        self.block(way);
                    }
                }
                Op::TimeLoop { body, .. } | Op::Repeat { body, .. } => self.looped(inst, body),
                Op::Custom { forward, reverse, .. } => {
                    self.pass(&forward.results, outs);
                    self.block(forward);
                    self.pass(args, &forward.params);
                    self.pass(&reverse.results, &reverse.results);
                    self.block(reverse);
                }
                Op::AddMisfit => _ = self.ask(args[0], Set::ALL),
                Op::Record { .. } if self.has_outputs => _ = self.ask(args[0], Set::ALL),
                array_ops!() if *op != Op::StopGradient && self.asked.of(outs[0]) != Set::NONE => {
                    for (at, &x) in args.iter().enumerate() {
                        let (set, before) = (self.taken(inst, at), self.asked.by(inst, x));
                        let set = self.ask(x, set);
                        let set = self.asked.cells.sets.or(before, set);
                        self.asked.by_use.insert([outs[0], x], set);
                    }
                }
                _ => {}
            }
        }
    }

    fn looped(&mut self, Inst { args, outs, .. }: &Inst, body: &Block) {
        let turns = body.params.len() - outs.len();
        let (state, nexts) = (&body.params[turns..], &body.results[1..]);
        self.pass(nexts, outs);
        for turn in 0.. {
            self.block(body);
            let before = Vec::from_iter(nexts.iter().map(|&x| self.asked.of(x)));
            self.pass(nexts, state);
            if nexts.iter().map(|&x| self.asked.of(x)).eq(before) {
                break;
            } else if turn == MOST_TURNS {
                nexts.iter().for_each(|&x| _ = self.ask(x, Set::ALL));
            }
        }
        self.pass(&args[turns..], outs);
        self.pass(&args[turns..], state);
    }

    /// The cells of an argument that make those which are asked of the result.
    fn taken(&mut self, Inst { op, args, outs, .. }: &Inst, at: usize) -> Set {
        let (from, to) = (&self.tables[args[at]], &self.tables[outs[0]]);
        let (wanted, counted) = (self.asked.of(outs[0]), self.asked.counted);
        let Cells { sets, own, .. } = &mut self.asked.cells;
        match op {
            Op::Window { .. } | Op::Slice(_) if self.masks.is_sample(args[0]) => Set::ALL,
            Op::Window { offset } => {
                let back = across(offset).map(|by| -by);
                sets.window(wanted, plane(&to.shape), plane(&from.shape), back)
            }
            Op::Slice(region) if !from.is_field => {
                sets.rectangle(plane(&from.shape), bounds(region))
            }
            // What is asked of such a sample is given as cells of the field that it comes from.
            Op::Spread { cells } if let Some((_, sampled, _)) = self.masks.transfer(outs[0]) => {
                let pairs = cells.iter().zip(sampled).filter(|(to, _)| sets.has(wanted, **to));
                let sampled = Vec::from_iter(pairs.map(|(_, &from)| from));
                sets.of_cells(sampled)
            }
            _ if !from.is_field => Set::ALL,
            Op::Sample { .. } if wanted != Set::ALL => wanted,
            Op::Sample { cells } => {
                let cells = sets.of_cells(cells.iter().copied());
                sets.or(cells, counted)
            }
            _ if !to.is_field => *own,
            Op::Select if at > 0 => {
                sets.without(wanted, self.masks.cells_in(outs[0], args[0], f64::from(at == 2)))
            }
            _ => wanted,
        }
    }
}
