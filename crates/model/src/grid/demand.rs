//! Finds which halo cells a few steps read, when ranks compute them instead of exchanging them.
//!
//! The walk goes backwards from what the steps give, and follows each value's needed cells. Work
//! that stands in for a neighbour's must be a stencil on cells that both ranks hold alike, so
//! anything else on the way to a halo is refused.

use ebbtide_ir::{Block, Inst, Op, Site, Span, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};
use std::hash::Hash;

/// From `[start, end]` along y, and the same along x, in an array's own indices.
pub(super) type Cells = [[isize; 2]; 2];

/// What a value's cells are needed for, from the least to the most that it asks of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Own,
    /// To repeat a neighbour's work on them.
    Repeat,
    /// As a number, or a profile, in such work. It must be the same on all ranks.
    Common,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Need {
    pub cells: Cells,
    pub purpose: Purpose,
}

/// Why a neighbour's work cannot be repeated.
pub(super) enum Obstacle {
    /// The instruction reads past the edge of an array.
    Narrow(Site),
    /// It reads something that may differ from what the neighbour has.
    Local(Site),
    /// It is a branch, an inner loop or a custom function.
    Nested(Site),
}

pub(super) struct Demand<'a> {
    pub tables: &'a Tables,
    /// The rank's own cells in a padded field.
    pub tile: Cells,
    /// The padded fields whose halos hold what their owners hold.
    pub whole: &'a FxHashSet<Value>,
    /// For each exchange that was put off, its result and the field that it was given.
    pub deferred: &'a FxHashMap<Value, Value>,
    /// If not, the walk takes those exchanges for real ones, which read only the tile.
    pub repeats: bool,
    pub needs: FxHashMap<Value, Need>,
    /// Of the work that is repeated. Ranks that differ in it could not stand in for each other.
    pub fingerprint: FxHasher,
}

impl Demand<'_> {
    pub fn all_of(&self, value: Value, purpose: Purpose) -> Need {
        Need { cells: self.plane(value).map(|extent| [0, extent]), purpose }
    }

    /// Says whether that is more than was needed before.
    pub fn require(&mut self, value: Value, need: Need) -> bool {
        let is_uniform = need.purpose == Purpose::Repeat && self.plane(value) == [1, 1];
        let need = if is_uniform { self.all_of(value, Purpose::Common) } else { need };
        let old = self.needs.get(&value).copied();
        let Need { cells, purpose } = old.unwrap_or(need);
        let hull = |[a, b]: [isize; 2], [c, d]: [isize; 2]| [a.min(c), b.max(d)];
        let cells = [0, 1].map(|axis| hull(cells[axis], need.cells[axis]));
        let new = Need { cells, purpose: purpose.max(need.purpose) };
        self.needs.insert(value, new) != Some(new)
    }

    /// Hands the needs of instructions' outputs on to their arguments.
    pub fn walk(&mut self, insts: &[Inst]) -> Result<(), Obstacle> {
        insts.iter().rev().try_for_each(|inst| self.visit(inst))
    }

    /// The same before the loop, where only what is repeated has to be looked at.
    pub fn walk_repeated(&mut self, insts: &[Inst]) -> Result<(), Obstacle> {
        insts.iter().rev().try_for_each(|inst| {
            let mut needs = inst.outs.iter().filter_map(|out| self.needs.get(out));
            match &inst.op {
                _ if needs.all(|need| need.purpose == Purpose::Own) => Ok(()),
                Op::TimeLoop { body, .. } => self.through_loop(inst, body),
                _ => self.visit(inst),
            }
        })
    }

    /// An earlier loop's state is fit to be repeated if it starts so, and each step keeps it so.
    fn through_loop(&mut self, inst: &Inst, body: &Block) -> Result<(), Obstacle> {
        loop {
            let mut has_grown = false;
            for (index, (out, param)) in inst.outs.iter().zip(&body.params).enumerate() {
                for need in [out, param].map(|value| self.needs.get(value).copied()) {
                    let Some(need) = need.filter(|need| need.purpose > Purpose::Own) else {
                        continue;
                    };
                    self.require(inst.args[index], need);
                    has_grown |= self.require(body.results[index + 1], need);
                }
            }
            if !has_grown {
                return Ok(());
            }
            self.walk_repeated(&body.insts)?;
        }
    }

    fn visit(&mut self, inst: &Inst) -> Result<(), Obstacle> {
        let needed = inst.outs.iter().filter_map(|&out| Some((out, *self.needs.get(&out)?)));
        let Some((out, mut need)) = needed.max_by_key(|(_, need)| need.purpose) else {
            return if inst.op.has_effects() { self.use_all(inst, Purpose::Own) } else { Ok(()) };
        };
        if let Some(&field) = self.deferred.get(&out).filter(|_| need.purpose != Purpose::Common) {
            if !self.repeats {
                need.cells = self.tile;
            } else if !contains(self.tile, need.cells) {
                need.purpose = Purpose::Repeat;
            }
            self.require(field, need);
            return Ok(());
        }
        if self.whole.contains(&out) && need.purpose == Purpose::Repeat {
            need.purpose = Purpose::Own;
        }
        let shift = self.shift(inst);
        match (need.purpose, &inst.op) {
            (Purpose::Own, _) if shift.is_none() => return self.use_all(inst, Purpose::Own),
            (Purpose::Own, _) => {}
            (Purpose::Repeat, op) if shift.is_some() => {
                (op.name(), shift).hash(&mut self.fingerprint);
                if let Op::Const(number) = op {
                    number[0].to_bits().hash(&mut self.fingerprint);
                }
            }
            (Purpose::Common, op) if is_common(op) && !self.deferred.contains_key(&out) => {
                format!("{op:?}").hash(&mut self.fingerprint);
                return self.use_all(inst, Purpose::Common);
            }
            (_, op) if op.blocks().next().is_some() => return Err(Obstacle::Nested(inst.site)),
            _ => return Err(Obstacle::Local(inst.site)),
        }
        let shift = shift.expect("matched above");
        let moved = [0, 1].map(|axis| need.cells[axis].map(|edge| edge + shift[axis]));
        for &arg in &inst.args {
            let all = self.all_of(arg, need.purpose);
            let is_window = matches!(inst.op, Op::Window { .. } | Op::Slice(_));
            let cells = match (is_window || self.plane(arg) == self.plane(out), need.purpose) {
                (false, Purpose::Repeat) if self.plane(arg) != [1, 1] => {
                    return Err(Obstacle::Local(inst.site));
                }
                (false, _) => all.cells,
                (true, Purpose::Repeat) if !contains(all.cells, moved) => {
                    return Err(Obstacle::Narrow(inst.site));
                }
                (true, _) => overlap(moved, all.cells),
            };
            self.require(arg, Need { cells, ..all });
        }
        Ok(())
    }

    fn use_all(&mut self, inst: &Inst, purpose: Purpose) -> Result<(), Obstacle> {
        for block in inst.op.blocks() {
            for &result in &block.results {
                self.require(result, self.all_of(result, purpose));
            }
            self.walk(&block.insts)?;
            let mut needs = block.params.iter().filter_map(|param| self.needs.get(param));
            if needs.any(|need| need.purpose > purpose) {
                return Err(Obstacle::Nested(inst.site));
            }
        }
        inst.args.iter().for_each(|&arg| _ = self.require(arg, self.all_of(arg, purpose)));
        Ok(())
    }

    /// How far along y and x a column of the output lies from the columns that it is made of, if
    /// the instruction works column by column.
    fn shift(&self, Inst { op, args, outs, .. }: &Inst) -> Option<[isize; 2]> {
        let axes = self.tables[*outs.first()?].shape.len();
        let keeps_plane = || self.plane(args[0]) == self.plane(outs[0]);
        let starts = |region: &[Span]| {
            let spans: &[Span; 2] = region.last_chunk()?;
            spans.iter().all(|span| span.step == 1).then(|| spans.map(|span| span.start as isize))
        };
        let is_in_place = match op {
            Op::Window { offset } => return offset.last_chunk().copied(),
            Op::Slice(region) => return starts(region),
            Op::Const(numbers) => numbers.len() == 1,
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => true,
            Op::Reshape => keeps_plane(),
            Op::Update { region, .. } => region.last_chunk().is_some_and(|spans| {
                *spans == self.plane(outs[0]).map(|extent| Span::from(0..extent as usize))
            }),
            Op::Gather { axis } => axis + 2 < self.tables[args[0]].shape.len(),
            Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. } => {
                axis + 2 < axes
            }
            _ => false,
        };
        is_in_place.then_some([0, 0])
    }

    fn plane(&self, value: Value) -> [isize; 2] {
        let mut extents = self.tables[value].shape.iter().rev().map(|&extent| extent as isize);
        let columns = extents.next().unwrap_or(1);
        [extents.next().unwrap_or(1), columns]
    }
}

/// Whether ranks that give it the same arguments get the same result.
pub(super) fn is_common(op: &Op) -> bool {
    op.is_pure() || matches!(op, Op::Read { .. } | Op::Step)
}

pub(super) fn contains(outer: Cells, inner: Cells) -> bool {
    overlap(outer, inner) == inner
}

pub(super) fn overlap(a: Cells, b: Cells) -> Cells {
    [0, 1].map(|axis| [a[axis][0].max(b[axis][0]), a[axis][1].min(b[axis][1])])
}
