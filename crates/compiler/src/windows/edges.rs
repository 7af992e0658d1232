//! Strips that are filled from the cells beside them, as in `a.at[0].set(a[1])`.
//!
//! In place such an update costs only its strip. So it becomes a select only where it would
//! otherwise part a kernel in two.

use super::{Rewriter, is_box, is_plane, lengths};
use ebbtide_ir::{Binary, DType, Inst, Op, Span, Unary, Value};
use ebbtide_kernels::REACH;
use rustc_hash::{FxHashMap, FxHashSet};

/// The most operations in a row that are done on a whole array for the sake of a strip.
const MOST_DEPTH: usize = 5;

/// How to compute an array that holds a strip's values where the strip lies.
enum Filling {
    Number(DType, f64),
    Shifted(Value, Vec<isize>),
    Arithmetic(Op, Vec<Filling>),
}

type Makers<'a> = FxHashMap<Value, &'a Inst>;

impl Rewriter<'_> {
    /// Ends the work on the block, and gives its instructions.
    pub(super) fn fuse_edges(mut self) -> Vec<Inst> {
        let insts = std::mem::take(&mut self.w.insts);
        let chosen = self.edges_within_kernels(&insts);
        for (inst, filling) in insts.into_iter().zip(chosen) {
            let (Op::Update { region, add }, Some(filling)) = (&inst.op, filling) else {
                self.w.insts.push(inst);
                continue;
            };
            self.w.site = inst.site;
            let (base, shape) = (inst.args[0], self.w.shape(inst.args[0]));
            let mut new = self.fill(filling, &shape);
            if *add {
                new = self.w.binary(Binary::Add, base, new);
            }
            let args = vec![self.inside(region, &shape), new, base];
            self.w.insts.push(Inst { op: Op::Select, args, ..inst });
        }
        self.w.insts
    }

    /// For each instruction, its filling if it has work to fuse with on both sides.
    fn edges_within_kernels(&self, insts: &[Inst]) -> Vec<Option<Filling>> {
        let makers = Makers::from_iter(insts.iter().filter_map(|i| Some((*i.outs.first()?, i))));
        let (mut computed, mut fillings) = (FxHashSet::default(), Vec::new());
        for inst in insts {
            let follows_work = inst.args.first().is_some_and(|base| computed.contains(base));
            let filling = follows_work.then(|| self.filling_of(inst, &makers)).flatten();
            let is_pad = matches!(inst.op, Op::Window { .. });
            if filling.is_some()
                || is_pad
                || self.is_work(inst)
                || follows_work && self.is_view(inst)
            {
                computed.insert(inst.outs[0]);
            } else if inst.op.communicates() {
                computed.clear();
            }
            fillings.push(filling);
        }
        let mut feeds_work = FxHashSet::default();
        for (inst, filling) in insts.iter().zip(&mut fillings).rev() {
            let leads_to_work = inst.outs.iter().any(|out| feeds_work.contains(out));
            filling.take_if(|_| !leads_to_work);
            if self.is_work(inst) || leads_to_work && (filling.is_some() || self.is_view(inst)) {
                feeds_work.extend(inst.args.iter().copied());
            } else if inst.op.communicates() {
                feeds_work.clear();
            }
        }
        fillings
    }

    fn is_work(&self, inst: &Inst) -> bool {
        let is_arithmetic = matches!(inst.op, Op::Unary(_) | Op::Binary(_) | Op::Select);
        let is_column = matches!(inst.op, Op::Cumsum { .. } | Op::Tridiagonal { .. });
        (is_arithmetic || is_column) && is_plane(&self.w.tables[inst.outs[0]].shape)
    }

    fn is_view(&self, inst: &Inst) -> bool {
        matches!(inst.op, Op::Window { .. })
            || inst.outs.iter().any(|x| self.layers.contains_key(x))
    }

    fn filling_of(&self, inst: &Inst, makers: &Makers) -> Option<Filling> {
        let Op::Update { region, .. } = &inst.op else { return None };
        let ty = &self.w.tables[inst.args[0]];
        let is_strip = is_box(region) && !self.layers.contains_key(&inst.outs[0]);
        let can_fuse = is_strip && is_plane(&ty.shape) && ty.dtype == DType::Float;
        can_fuse.then(|| self.filling(inst.args[1], region, &ty.shape, makers, MOST_DEPTH))?
    }

    fn filling(
        &self,
        x: Value,
        region: &[Span],
        shape: &[usize],
        makers: &Makers,
        depth: usize,
    ) -> Option<Filling> {
        let ty = &self.w.tables[x];
        if let Some(number) = self.known.literal(x) {
            return Some(Filling::Number(ty.dtype, number));
        }
        if let Some((root, start)) = self.views.get(&x).filter(|_| *ty.shape == *lengths(region)) {
            let offset =
                start.iter().zip(region).map(|(&from, to)| from as isize - to.start as isize);
            let (offset, from) = (Vec::from_iter(offset), self.w.shape(*root));
            let is_near = |axis: usize| {
                let (least, most) = (from[axis].min(shape[axis]), from[axis].max(shape[axis]));
                offset[axis].unsigned_abs() <= REACH && most - least <= REACH && 2 * least > most
            };
            let is_stencil = (0..shape.len()).rev().take(2).all(is_near);
            return is_stencil.then_some(Filling::Shifted(*root, offset));
        }
        let Inst { op, args, .. } =
            makers.get(&x).filter(|_| depth > 0 && ty.dtype == DType::Float)?;
        let of = |&arg: &Value| self.filling(arg, region, shape, makers, depth - 1);
        match op {
            // Every view in a filling has the strip's cells in their order, whatever shape they pass through.
            Op::Reshape => of(&args[0]),
            Op::Unary(Unary::Neg) | Op::Binary(Binary::Add | Binary::Sub | Binary::Mul) => {
                Some(Filling::Arithmetic(op.clone(), args.iter().map(of).collect::<Option<_>>()?))
            }
            _ => None,
        }
    }

    fn fill(&mut self, filling: Filling, shape: &[usize]) -> Value {
        match filling {
            Filling::Number(dtype, number) => self.w.constant(dtype, &[], &[number]),
            Filling::Shifted(x, offset) => self.w.window(x, &offset, shape),
            Filling::Arithmetic(op, args) => {
                let args = Vec::from_iter(args.into_iter().map(|arg| self.fill(arg, shape)));
                self.w.apply(op, &args)
            }
        }
    }

    /// Which cells a region holds, from one short list for each axis.
    fn inside(&mut self, region: &[Span], shape: &[usize]) -> Value {
        let mut inside = None;
        for (axis, span) in region.iter().enumerate().filter(|(axis, s)| s.len < shape[*axis]) {
            let holds = |i| f64::from((span.start..span.start + span.len).contains(&i));
            let own = [&[shape[axis]], &vec![1; shape.len() - axis - 1][..]].concat();
            let along =
                self.w.constant(DType::Bool, &own, &Vec::from_iter((0..shape[axis]).map(holds)));
            inside = Some(inside.map_or(along, |other| self.w.binary(Binary::And, other, along)));
        }
        inside.unwrap_or_else(|| self.w.constant(DType::Bool, &[], &[1.0]))
    }
}
