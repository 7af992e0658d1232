//! Each operation, done on the parts of its arrays.

use super::Arranger;
use super::parts::{Parts, in_order};
use super::places::{Layout, Place};
use crate::axes::{Alignment, Dims, is_lookup};
use crate::writer::{Writer, whole};
use ebbtide_ir::{Binary, DType, Inst, Op, Span, Type, Value};

/// Which part of a split axis is read or written.
enum Choice {
    Known(Vec<usize>),
    Traced(Value),
}

/// An instruction, with its arguments in parts.
struct Operation<'a> {
    op: &'a Op,
    /// By dimension.
    layout: &'a Layout,
    args: Vec<(Parts, &'a Dims)>,
}

impl Arranger<'_> {
    pub(super) fn by_parts(&mut self, inst: &Inst, alignment: &Alignment, layout: &Layout) {
        let own_layout = |ty: &Type, dims: &Dims| -> Layout {
            dims.iter().zip(&*ty.shape).map(|(&dim, &n)| layout[dim].filter(|_| n > 1)).collect()
        };
        let (args, out) =
            alignment.arrays.split_at(alignment.arrays.len() - usize::from(inst.op.is_pure()));
        let args = args
            .iter()
            .map(|(x, dims)| (self.parts(*x, &own_layout(&self.w.tables[*x], dims)), dims));
        let operation = Operation { op: &inst.op, layout, args: args.collect() };
        let [(out, dims)] = out else {
            let on_part = |&part: &Value| Inst { args: vec![part], ..inst.clone() };
            return self.w.insts.extend(operation.args[0].0.arrays.iter().map(on_part));
        };

        let along = alignment.along.map(|dim| (dim, layout[dim].expect("it has a place")));
        let is_indexed = matches!(inst.op, Op::Gather { .. } | Op::Scatter { .. });
        let (mut table, mut indices, mut choice) = (None, None, None);
        match along {
            _ if is_lookup(inst, self.w.tables) => table = Some(self.as_written(inst.args[0])),
            Some((_, Place::Axis(_))) if is_indexed => indices = Some(self.list(inst)),
            Some((dim, Place::Split)) if is_indexed => choice = Some(self.choice(inst, dim)),
            _ => {}
        }
        let (ty, w) = (self.w.tables[*out].clone(), &mut self.w);
        let own = own_layout(&ty, dims);
        let part_type = Parts::part_type(&own, &ty);
        let parts = Parts::new(&own, &ty, |position| {
            let section = self.sections.entry(Parts::section(&own, &ty, position));
            w.site.section = *section.or_insert_with_key(|section| {
                // The last number stands for all further sections, which then name no cell.
                let number = w.tables.sections.len() as u16 + 1;
                w.tables.sections.extend((number < u16::MAX).then(|| section.clone()));
                number
            });
            let mut at = vec![0; alignment.dims];
            dims.iter().zip(position).for_each(|(&dim, &p)| at[dim] = p);
            match along {
                Some((dim, Place::Split)) => operation.across(dim, choice.as_ref(), &at, w),
                Some((_, Place::Axis(axis))) => operation.along(axis, indices, &at, w),
                None => operation.part(table, &at, &part_type, w),
            }
        });
        self.arranged.insert(*out, parts);
    }

    /// An instruction's indices with one axis, so that the array keeps all of its own.
    fn list(&mut self, inst: &Inst) -> Value {
        let count = self.w.tables[inst.args[1]].elements();
        if let Some(number) = self.known.literal(inst.args[1]) {
            return self.w.constant(DType::Int, &[count], &[number]);
        }
        let indices = self.as_written(inst.args[1]);
        self.w.reshape(indices, &[count])
    }

    fn choice(&mut self, inst: &Inst, axis: usize) -> Choice {
        if let Some(indices) = self.known.indices(inst, self.w.tables) {
            return Choice::Known(indices);
        }
        // This fails where the instruction would have.
        let extent = self.w.tables[inst.args[0]].shape[axis];
        let all = Vec::from_iter((0..extent).map(|position| position as f64));
        let args = [self.w.constant(DType::Int, &[extent], &all), self.as_written(inst.args[1])];
        Choice::Traced(self.w.apply(Op::Gather { axis: 0 }, &args))
    }
}

impl Operation<'_> {
    /// An argument's part at a position of the instruction's dimensions.
    fn arg(&self, position: usize, at: &[usize]) -> Value {
        let (parts, dims) = &self.args[position];
        parts.at(|axis| at[dims[axis]])
    }

    fn all_args(&self, at: &[usize]) -> Vec<Value> {
        (0..self.args.len()).map(|position| self.arg(position, at)).collect()
    }

    /// Moves a position along the split dimensions. `None` if it goes outside.
    fn moved(
        &self,
        at: &[usize],
        to: impl Fn(usize, usize) -> Option<usize>,
    ) -> Option<Vec<usize>> {
        let is_split = |dim: usize| self.layout[dim] == Some(Place::Split);
        (0..at.len()).map(|dim| if is_split(dim) { to(dim, at[dim]) } else { Some(0) }).collect()
    }

    fn part(&self, table: Option<Value>, at: &[usize], ty: &Type, w: &mut Writer) -> Value {
        let boxed = |region: &[Span]| in_order(self.layout, region, Span::from(0..1));
        let index = |span: Span, p: usize| span.start.wrapping_add_signed(span.step * p as isize);
        match self.op {
            Op::Reshape | Op::Transpose { .. } => self.arg(0, at),
            Op::Window { offset } => {
                let shape = &self.args[0].0.ty.shape;
                let source =
                    |dim, p: usize| p.checked_add_signed(offset[dim]).filter(|&p| p < shape[dim]);
                match self.moved(at, source) {
                    Some(at) => w.window(
                        self.arg(0, &at),
                        &in_order(self.layout, offset, 0),
                        &ty.to_shape(),
                    ),
                    None => w.filled(ty.clone(), &[0.0]),
                }
            }
            Op::Slice(region) => {
                let at = self.moved(at, |dim, p| Some(index(region[dim], p)));
                w.slice(self.arg(0, &at.expect("a slice is in bounds")), &boxed(region))
            }
            Op::Update { region, add } => {
                let source =
                    |dim: usize, p| (0..region[dim].len).find(|&i| index(region[dim], i) == p);
                let (base, part) = (self.arg(0, at), self.moved(at, source));
                match (part.map(|at| self.arg(1, &at)), boxed(region)) {
                    (None, _) => base,
                    (Some(part), region) if !add && region[..] == whole(&ty.shape) => {
                        w.broadcast(part, ty)
                    }
                    (Some(part), region) => w.update(base, &region, part, *add),
                }
            }
            Op::Broadcast => w.broadcast(self.arg(0, at), ty),
            op => {
                let args = [table.as_slice(), &self.all_args(at)].concat();
                w.push(op.clone(), &args, Some(ty.clone()))[0]
            }
        }
    }

    /// Works along one of a part's own axes.
    fn along(&self, to: usize, indices: Option<Value>, at: &[usize], w: &mut Writer) -> Value {
        let (mut op, mut args) = (self.op.clone(), self.all_args(at));
        if let Op::Gather { axis }
        | Op::Scatter { axis, .. }
        | Op::Reduce { axis, .. }
        | Op::Cumsum { axis, .. }
        | Op::Tridiagonal { axis, .. } = &mut op
        {
            *axis = to;
        }
        args.splice(1..1, indices);
        w.apply(op, &args)
    }

    /// Works along a split dimension: a gather, a scatter or a sum.
    fn across(&self, dim: usize, choice: Option<&Choice>, at: &[usize], w: &mut Writer) -> Value {
        let extent = self.args[0].0.ty.shape[dim];
        let source = |p: usize| self.arg(0, &[&at[..dim], &[p], &at[dim + 1..]].concat());
        let select = |index: Value, p: usize, then: Value, otherwise: Value, w: &mut Writer| {
            let p = w.index(p);
            let is_chosen = w.binary(Binary::Equal, index, p);
            w.apply(Op::Select, &[is_chosen, then, otherwise])
        };
        match (self.op, choice) {
            (&Op::Scatter { add, .. }, Some(choice)) => {
                let base = self.arg(0, at);
                let written =
                    |w: &mut Writer| w.update(base, &whole(&w.shape(base)), self.arg(1, at), add);
                match choice {
                    Choice::Known(indices) if indices[0] == at[dim] => written(w),
                    Choice::Known(_) => base,
                    Choice::Traced(index) => select(*index, at[dim], written(w), base, w),
                }
            }
            (_, Some(Choice::Known(indices))) => source(indices[at[dim]]),
            (_, Some(Choice::Traced(index))) => {
                (1..extent).fold(source(0), |other, p| select(*index, p, source(p), other, w))
            }
            (_, None) => {
                let zero = w.constant(DType::Float, &[], &[0.0]);
                (0..extent).fold(zero, |sum, p| w.binary(Binary::Add, sum, source(p)))
            }
        }
    }
}
