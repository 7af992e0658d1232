//! Joins the ends of a periodic axis.
//!
//! The frame has a *lap* of cells beyond each end, which stand for those at the other. Work goes on
//! there as anywhere, so each shift leaves more of the lap *stale*. This pass copies the laps afresh
//! before the grid's own cells would suffer. A copy is a sample and a spread, so its derivative and its
//! messages are those of any other. See journal/periodic-grids.md.

use super::frame::Framing;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::iter::repeat;
use std::mem::take;
use std::sync::Arc;

/// The outermost cells of the laps that may be wrong: before and after along y, and then along x.
#[derive(Clone, Copy, Default, PartialEq)]
struct Stale([usize; 4]);

impl Stale {
    const NONE: Self = Self([0; 4]);

    fn or(self, other: Self) -> Self {
        Self(std::array::from_fn(|side| self.0[side].max(other.0[side])))
    }

    fn is_within(self, other: Self) -> bool {
        self.or(other) == other
    }
}

/// What holds at some point of a block.
#[derive(Clone, Default)]
struct Known {
    stale: FxHashMap<Value, Stale>,
    /// The fresh copy that stands for a field from here on.
    copies: FxHashMap<Value, Value>,
}

impl Known {
    fn name(&self, x: Value) -> Value {
        self.copies.get(&x).copied().unwrap_or(x)
    }

    fn of(&self, x: Value) -> Stale {
        self.stale.get(&self.name(x)).copied().unwrap_or_default()
    }
}

struct Seams<'a> {
    tables: &'a mut Tables,
    framing: &'a Framing<'a>,
    whole_laps: Stale,
    /// Each cell of the laps, and the grid's cell that it stands for.
    cells: [Arc<[usize]>; 2],
    is_own: Value,
    /// How many copies have been written.
    count: usize,
    /// Whether loops are passed over, while a loop around them is tried out.
    is_trial: bool,
}

/// All that is constant on the frame must already repeat in the laps.
pub fn join(RankProgram { tables, main }: &mut RankProgram, framing: &Framing) {
    let ([y, x], mut marks) = (framing.laps, vec![1.0; framing.shape[0] * framing.shape[1]]);
    let is_own = tables.new_value(Type::field(DType::Bool, &framing.shape));
    let (whole_laps, cells) = (Stale([y, y, x, x]), framing.images());
    cells[0].iter().for_each(|&lap| marks[lap] = 0.0);
    let mut seams = Seams { tables, framing, whole_laps, cells, is_own, count: 0, is_trial: false };
    seams.block(main, &mut Known::default(), false);
    let op = Op::Const(marks.into());
    main.insts.insert(0, Inst { op, args: Vec::new(), outs: vec![is_own], site: Site::default() });
}

fn is_line(ty: &Type) -> bool {
    !ty.is_field && matches!(*ty.shape, [.., rows, _] if rows > 1)
}

impl Seams<'_> {
    /// In an inner loop, the copies go with the sums, which every block must wait for anyway.
    fn block(&mut self, block: &mut Block, known: &mut Known, is_inner: bool) {
        let (mut insts, mut before_sum) = (Vec::new(), FxHashSet::default());
        let mut made = Vec::new();
        for mut inst in take(&mut block.insts) {
            let mut due = Vec::from_iter(inst.uses().filter(|x| before_sum.contains(x)));
            match &inst.op {
                Op::Window { .. } if !self.shifted(&inst, known).is_within(self.whole_laps) => {
                    due.push(inst.args[0])
                }
                Op::Repeat { .. } | Op::TimeLoop { .. } => due.extend(inst.uses()),
                _ => {}
            }
            self.refresh(&due, known, inst.site, &mut insts);
            inst.args.iter_mut().for_each(|x| *x = known.name(*x));
            let stale = self.follow(&mut inst, known, is_inner);
            let (outs, site) = (inst.outs.clone(), inst.site);
            if is_inner && inst.op == Op::Total {
                before_sum.extend(made.drain(..));
            }
            let is_source =
                inst.op.is_pure() && !inst.args.iter().any(|&x| self.tables[x].is_field);
            insts.push(inst);
            let fields = outs.into_iter().zip(stale).filter(|&(x, _)| self.tables[x].is_field);
            for (out, stale) in Vec::from_iter(fields) {
                known.stale.insert(out, stale);
                made.push(out);
                // Whatever it meets would be as stale, and may well have more layers.
                if is_source || stale == self.whole_laps {
                    self.refresh(&[out], known, site, &mut insts);
                }
            }
        }
        let due = block.results.iter().copied().filter(|x| before_sum.contains(x));
        let site = insts.last().map(|inst| inst.site).unwrap_or_default();
        self.refresh(&Vec::from_iter(due), known, site, &mut insts);
        block.results.iter_mut().for_each(|x| *x = known.name(*x));
        block.insts = insts;
    }

    /// What a window makes stale. It goes beyond the laps if it takes a wrong cell for a right one.
    fn shifted(&self, Inst { op, args, outs, .. }: &Inst, known: &Known) -> Stale {
        let (from, to, Stale(had)) =
            (&self.tables[args[0]], &self.tables[outs[0]], known.of(args[0]));
        let (Op::Window { offset }, true) = (op, from.is_field) else { return self.whole_laps };
        Stale(std::array::from_fn(|side| {
            let (axis, lap) = (side / 2, self.whole_laps.0[side]);
            let at = offset.len() - 2 + axis;
            let [before, after] = match to.is_field {
                true => [-offset[at], offset[at]],
                false => {
                    let own = self.framing.corner[axis] as isize;
                    let end = own + self.framing.grid.shape()[axis] as isize;
                    let beyond = [own - offset[at], offset[at] + to.shape[at] as isize - end];
                    beyond.map(|cells| cells.max(0))
                }
            };
            // A field is right in no cell beyond the laps, so a shift towards a side frees nothing there.
            let more = [before, after][side % 2].max(0) as usize;
            if lap == 0 { 0 } else { had[side] + more }
        }))
    }

    /// Rewrites an instruction's blocks, and gives how stale each of its outputs is.
    fn follow(&mut self, inst: &mut Inst, known: &Known, is_inner: bool) -> Vec<Stale> {
        let of =
            |values: &[Value], known: &Known| Vec::from_iter(values.iter().map(|&x| known.of(x)));
        let given = of(&inst.args, known);
        match &mut inst.op {
            Op::Window { .. } => vec![self.shifted(inst, known)],
            Op::Spread { .. } => vec![self.whole_laps],
            Op::Broadcast if is_line(&self.tables[inst.args[0]]) => {
                vec![Stale([self.whole_laps.0[0], self.whole_laps.0[1], 0, 0])]
            }
            Op::When { then, otherwise } => {
                let [a, b] = [then, otherwise].map(|way| {
                    let known = &mut known.clone();
                    self.block(way, known, is_inner);
                    of(&way.results, known)
                });
                a.into_iter().zip(b).map(|(a, b)| a.or(b)).collect()
            }
            Op::Repeat { .. } | Op::TimeLoop { .. } if self.is_trial => {
                vec![Stale::NONE; inst.outs.len()]
            }
            Op::TimeLoop { body, .. } => self.looped(body, known, false, inst.site),
            Op::Repeat { body, .. } => self.looped(body, known, true, inst.site),
            Op::Custom { forward, reverse, role } => {
                let known = &mut known.clone();
                known.stale.extend(forward.params.iter().copied().zip(given.clone()));
                match role {
                    Role::Solver => self.solver(forward, known, inst.site),
                    _ => self.block(forward, &mut known.clone(), is_inner),
                }
                let stale = of(&forward.results, known);
                let each = given.into_iter().chain(stale.clone()).chain(repeat(self.whole_laps));
                known.stale.extend(reverse.params.iter().copied().zip(each));
                let mut copies = Vec::new();
                if let (Role::Solution, Some(&cotangent)) = (role, reverse.params.last()) {
                    let whole = self.gathered(cotangent, inst.site, &mut copies);
                    known.copies.insert(cotangent, whole);
                    known.stale.insert(whole, self.whole_laps);
                    self.refresh(&[cotangent], known, inst.site, &mut copies);
                }
                self.block(reverse, known, false);
                reverse.insts.splice(..0, copies);
                stale
            }
            _ => vec![given.into_iter().fold(Stale::NONE, Stale::or)],
        }
    }

    /// A tangent gives a solver another right side, and takes its result as it is.
    fn solver(&mut self, steps: &mut Block, known: &Known, site: Site) {
        let (mut insts, known) = (Vec::new(), &mut known.clone());
        if let [_] = steps.results[..] {
            let mut copy = steps.insts.remove(0);
            copy.args[0] = known.name(copy.args[0]);
            let side = copy.outs[0];
            insts.push(copy);
            known.stale.extend(self.tables[side].is_field.then_some((side, self.whole_laps)));
            self.refresh(&[side], known, site, &mut insts);
        }
        self.block(steps, known, false);
        steps.insts.splice(..0, insts);
        self.refresh(&steps.results, known, site, &mut steps.insts);
        steps.results.iter_mut().for_each(|x| *x = known.name(*x));
    }

    /// Each turn begins by copying the laps of its state, all in one wait. That is left out for any
    /// field that can stay as stale as the last turn made it, at no cost.
    fn looped(
        &mut self,
        body: &mut Block,
        known: &Known,
        is_inner: bool,
        site: Site,
    ) -> Vec<Stale> {
        let state = body.params[body.params.len() + 1 - body.results.len()..].to_vec();
        let trial = |this: &mut Self, first: &[Stale]| {
            let (mut body, known) = (body.clone(), &mut known.clone());
            let (values, count) = (this.tables.types.len(), take(&mut this.count));
            known.stale.extend(state.iter().copied().zip(first.iter().copied()));
            this.is_trial = true;
            this.block(&mut body, known, is_inner);
            this.is_trial = false;
            this.tables.types.truncate(values);
            let last = Vec::from_iter(body.results[1..].iter().map(|&x| known.of(x)));
            (last, std::mem::replace(&mut this.count, count))
        };
        let mut first = vec![Stale::NONE; state.len()];
        let (last, count) = trial(self, &first);
        let mut copied = Vec::new();
        for nth in (0..state.len()).filter(|&nth| last[nth] != Stale::NONE) {
            first[nth] = last[nth];
            let (now, copies) = trial(self, &first);
            let stays =
                |(&now, &first): (&Stale, &Stale)| first == Stale::NONE || now.is_within(first);
            let spoils =
                now.iter().zip(&last).any(|(&now, &last)| now != last && last == Stale::NONE);
            if copies > count || spoils || !now.iter().zip(&first).all(stays) {
                first[nth] = Stale::NONE;
                copied.push(state[nth]);
            }
        }

        let (mut insts, known) = (Vec::new(), &mut known.clone());
        known.stale.extend(state.iter().copied().zip(first.iter().copied()));
        known.stale.extend(copied.iter().map(|&x| (x, self.whole_laps)));
        self.refresh(&copied, known, site, &mut insts);
        self.block(body, known, is_inner);
        body.insts.splice(..0, insts);
        // The trials only chose. This is what makes each turn begin as was assumed.
        let is_due = |&nth: &usize| {
            !copied.contains(&state[nth]) && !known.of(body.results[1 + nth]).is_within(first[nth])
        };
        let due = Vec::from_iter((0..state.len()).filter(is_due).map(|nth| body.results[1 + nth]));
        self.refresh(&due, known, site, &mut body.insts);
        body.results.iter_mut().for_each(|x| *x = known.name(*x));
        body.results[1..].iter().map(|&x| known.of(x)).collect()
    }

    /// Gives fresh laps to those of these values that need them. All samples come first, since the
    /// first spread waits.
    fn refresh(&mut self, values: &[Value], known: &mut Known, site: Site, insts: &mut Vec<Inst>) {
        let mut seen = FxHashSet::default();
        let is_due = |x: &&Value| known.of(**x) != Stale::NONE && seen.insert(**x);
        let due = Vec::from_iter(values.iter().filter(is_due).copied());
        let ([laps, own], is_own) = (self.cells.clone(), self.is_own);
        let fields = Vec::from_iter(due.iter().map(|&x| (known.name(x), self.tables[x].clone())));
        self.count += due.len();
        let mut push = self.writer(site, insts);
        let floats = Vec::from_iter(fields.iter().map(|(x, ty)| match ty.dtype {
            DType::Float => *x,
            _ => push(Op::Unary(Unary::Cast), &[*x], Some(ty.with_dtype(DType::Float))),
        }));
        let sample = |&x: &Value| push(Op::Sample { cells: own.clone() }, &[x], None);
        let samples = Vec::from_iter(floats.iter().map(sample));
        let spread = |(&x, (_, ty)): (&Value, &(Value, Type))| {
            push(Op::Spread { cells: laps.clone() }, &[x], Some(ty.with_dtype(DType::Float)))
        };
        let spreads = Vec::from_iter(samples.iter().zip(&fields).map(spread));
        for ((&name, (x, ty)), mut images) in due.iter().zip(&fields).zip(spreads) {
            if ty.dtype == DType::Bool {
                let zero = push(Op::Const([0.0].into()), &[], Some(Type::scalar(DType::Float)));
                images = push(Op::Binary(Binary::NotEqual), &[images, zero], None);
            } else if ty.dtype == DType::Int {
                images = push(Op::Unary(Unary::Cast), &[images], Some(ty.clone()));
            }
            known.copies.insert(name, push(Op::Select, &[is_own, *x, images], None));
        }
    }

    /// A cotangent lies partly in the laps, and a rule needs all of it in the grid's own cells.
    fn gathered(&mut self, cotangent: Value, site: Site, insts: &mut Vec<Inst>) -> Value {
        let ([laps, own], ty) = (self.cells.clone(), self.tables[cotangent].clone());
        let mut push = self.writer(site, insts);
        let parts = push(Op::Sample { cells: laps }, &[cotangent], None);
        let parts = push(Op::Spread { cells: own }, &[parts], Some(ty));
        push(Op::Binary(Binary::Add), &[cotangent, parts], None)
    }

    fn writer(
        &mut self,
        site: Site,
        insts: &mut Vec<Inst>,
    ) -> impl FnMut(Op, &[Value], Option<Type>) -> Value {
        move |op, args, stated| {
            let types = output_types(&op, args, stated.as_ref(), self.tables);
            let out = self.tables.new_value(types.expect("copies keep types").remove(0));
            insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site });
            out
        }
    }
}
