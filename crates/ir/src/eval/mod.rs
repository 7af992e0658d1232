//! The plain interpreter. It defines the bits: every compiled kernel must equal it, up to the
//! signs and payloads of NaNs.

mod along;
mod assembly;
mod block;
pub(crate) mod loops;
mod products;
mod scalars;
mod stack;
mod strided;
mod strip;
mod transfer;

pub use block::{BlockError, PreparedBlock};
pub use scalars::Scalars;
pub use strip::{Part, Strip};

use crate::*;
use along::{Along, Systems};
use assembly::Assembly;
use loops::Rows;
use products::{MulAdd, WeightedSums};
use sharing::share_items;
use std::sync::Arc;
use strided::{Nest, View};

/// How a pure instruction can fail.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum EvalError {
    #[error("index {index} is out of bounds for an axis of size {extent}")]
    Index { index: f64, extent: usize },
    #[error("an integer result is undefined, or not below 2^53")]
    Overflow,
    #[error("{value:?} cannot be converted to {dtype}")]
    Cast { value: f64, dtype: DType },
}

/// A pure instruction with one output, with its loops worked out once for many calls.
#[derive(Clone, Debug)]
pub struct Prepared {
    work: Work,
    /// The output's number of elements.
    len: usize,
    /// The type that the output must be checked against.
    checked: Option<DType>,
}

#[derive(Clone, Debug)]
enum Work {
    Fill(f64),
    Constant(Array),
    /// The argument's elements are the output's.
    Keep,
    Unary(Unary),
    Binary(Binary, Nest<3>),
    Select(Box<Nest<4>>),
    MulAdd(Box<MulAdd>),
    Copy {
        nest: Nest<2>,
        pads: bool,
    },
    Update {
        nest: Nest<2>,
        add: bool,
    },
    Gather(Along),
    Scatter {
        along: Along,
        add: bool,
    },
    Assemble(Assembly),
    Reduce {
        along: Along,
        kind: Reduction,
        identity: f64,
    },
    Cumsum {
        along: Along,
        reverse: bool,
    },
    WeightedSums(Box<WeightedSums>),
    Tridiagonal(Box<Systems>),
    Push {
        most: usize,
    },
    Row,
    Total,
    /// The cells of a layer, and those that are picked.
    Sample(usize, Arc<[usize]>),
    Spread(usize, Arc<[usize]>),
}

impl Prepared {
    /// # Panics
    /// If the instruction is not pure, or is `Fused`, whose body is for [`PreparedBlock`].
    pub fn new(inst: &Inst, tables: &Tables) -> Self {
        let out = &tables[inst.outs[0]];
        let shape = |arg: usize| &*tables[inst.args[arg]].shape;
        let dense = || View::dense(&out.shape);
        let spread = |arg| View::broadcast(shape(arg), out.shape.len());
        let copy = |from| {
            let nest = Nest::new(&out.shape, [dense(), from]).with_long_rows();
            Work::Copy { nest, pads: false }
        };
        let layer = |shape: &[usize]| shape.iter().rev().take(2).product();
        let work = match &inst.op {
            Op::Const(numbers) if numbers.len() < out.elements() => Work::Fill(numbers[0]),
            Op::Const(numbers) => Work::Constant(numbers[..out.elements()].into()),
            Op::Unary(Unary::Cast) | Op::Reshape | Op::StopGradient => Work::Keep,
            Op::Unary(f) => Work::Unary(*f),
            Op::Binary(f) => {
                Work::Binary(*f, Nest::new(&out.shape, [dense(), spread(0), spread(1)]))
            }
            Op::Select => {
                let views = [dense(), spread(0), spread(1), spread(2)];
                Work::Select(Nest::new(&out.shape, views).into())
            }
            &Op::MulAdd { negates_product, negates_addend, scaled } => {
                let nest = Nest::new(&out.shape, [dense(), spread(0), spread(1), spread(2)]);
                Work::MulAdd(MulAdd { nest, negates_product, negates_addend, scaled }.into())
            }
            Op::Broadcast => copy(spread(0)),
            Op::Transpose { order } => {
                let strides = View::dense(shape(0)).strides;
                copy(View { start: 0, strides: order.iter().map(|&axis| strides[axis]).collect() })
            }
            Op::Window { offset } => window(&out.shape, shape(0), offset),
            Op::Slice(region) => copy(View::region(shape(0), region)),
            Op::Update { region, add } => {
                let place: Vec<_> = region.iter().map(|span| span.len).collect();
                let nest = Nest::new(&place, [View::region(&out.shape, region), spread(1)]);
                Work::Update { nest: nest.with_long_rows(), add: *add }
            }
            &Op::Gather { axis } => Work::Gather(Along::new(shape(0), axis)),
            &Op::Scatter { axis, add } => Work::Scatter { along: Along::new(shape(0), axis), add },
            &Op::Reduce { kind, axis } => {
                let identity = match (kind, out.dtype) {
                    (Reduction::Sum, _) | (Reduction::Max, DType::Bool) => 0.0,
                    (Reduction::Product, _) | (Reduction::Min, DType::Bool) => 1.0,
                    (Reduction::Min, _) => f64::INFINITY,
                    (Reduction::Max, _) => f64::NEG_INFINITY,
                };
                Work::Reduce { along: Along::new(shape(0), axis), kind, identity }
            }
            &Op::Cumsum { axis, reverse } if inst.args.len() == 2 => {
                Work::WeightedSums(WeightedSums::new(shape(0), shape(1), axis, reverse).into())
            }
            &Op::Cumsum { axis, reverse } => {
                Work::Cumsum { along: Along::new(shape(0), axis), reverse }
            }
            &Op::Tridiagonal { axis, scaled } => {
                let args = std::array::from_fn(|arg| &tables[inst.args[arg]]);
                Work::Tridiagonal(Systems::new(args, axis, scaled).into())
            }
            Op::EmptyStack => Work::Constant(Array::default()),
            Op::Push => {
                let room = out.elements().saturating_sub(1);
                Work::Push { most: room.checked_div(tables[inst.args[2]].elements()).unwrap_or(0) }
            }
            Op::Row => Work::Row,
            Op::Total => Work::Total,
            Op::Sample { cells } => Work::Sample(layer(shape(0)), cells.clone()),
            Op::Spread { cells } => Work::Spread(layer(&out.shape), cells.clone()),
            op @ (Op::Fused(_) | impure_ops!()) => {
                panic!("`{}` is not a single pure operation", op.name())
            }
        };
        let checked = inst.is_range_checked(tables).then_some(out.dtype);
        Self { work, len: out.elements(), checked }
    }

    /// Speeds up a scatter whose indices will always be these. Gives the table that it makes of
    /// them, if any, for the caller's account of memory.
    pub fn fix_indices(&mut self, indices: &[f64]) -> Option<Array> {
        let (Work::Scatter { along, add: true }, None) = (&self.work, self.checked) else {
            return None;
        };
        let assembly = Assembly::new(indices, along.last_extent()?)?;
        let table = assembly.groups.clone();
        self.work = Work::Assemble(assembly);
        Some(table)
    }

    /// Whether the output is made from the first argument, which is copied only if something else
    /// holds it too.
    pub fn takes_first(&self) -> bool {
        self.is_in_place() || matches!(self.work, Work::Push { .. })
    }

    /// Whether it then needs no other memory. A stack may have to grow.
    pub fn is_in_place(&self) -> bool {
        matches!(
            self.work,
            Work::Keep | Work::Update { .. } | Work::Scatter { .. } | Work::Assemble(_)
        )
    }

    /// The output. If [`Self::takes_first`], `base` is the first argument and `args[0]` is ignored.
    /// Otherwise `base` is.
    pub fn eval(&self, base: Array, args: &[&Array]) -> Result<Array, EvalError> {
        let mut out = match &self.work {
            Work::Constant(array) => return Ok(array.clone()),
            // Rows with no elements need no room.
            Work::Push { most: 0 } => return Ok(base),
            &Work::Push { most } => return stack::push(base, most, args[1][0], args[2]),
            Work::Row => return stack::row(args[0], args[1][0]),
            _ if self.takes_first() => base,
            _ => Array::scratch(self.len),
        };
        if !matches!(self.work, Work::Keep) {
            self.write(out.make_mut(), args)?;
        }
        if let Some(dtype) = self.checked {
            self.check(out.make_mut(), dtype)?;
        }
        Ok(out)
    }

    /// Also makes zeros positive, since integers have only one.
    fn check(&self, out: &mut [f64], dtype: DType) -> Result<(), EvalError> {
        // No early exit, so that it vectorises.
        fn all(out: &mut [f64], fits: impl Fn(f64) -> bool) -> bool {
            let misfits = out.iter_mut().map(|x| {
                *x += 0.0;
                if fits(*x) { 0 } else { u64::MAX }
            });
            misfits.fold(0, |any, misfit| any | misfit) == 0
        }
        if !matches!(self.work, Work::Keep) {
            return all(out, |x| x.abs() <= MAX_INT).then_some(()).ok_or(EvalError::Overflow);
        }
        if all(out, |x| dtype.holds(x)) {
            return Ok(());
        }
        let value = out.iter().copied().find(|&x| !dtype.holds(x)).unwrap_or_default();
        Err(EvalError::Cast { value, dtype })
    }

    fn write(&self, out: &mut [f64], args: &[&Array]) -> Result<(), EvalError> {
        // An integer that grows too large on the way to a result must not come back in range.
        let sticky = |x: f64| if x.abs() <= MAX_INT { x } else { f64::NAN };
        let (whole, len) = (self.checked.is_some(), out.len());
        match &self.work {
            Work::Constant(_) | Work::Keep | Work::Push { .. } | Work::Row => {}
            Work::Fill(x) => _ = share_items(len, (out, len), |at| at, |_, _, out| out.fill(*x)),
            Work::Unary(f) => (f.definition().value)(out, args[0]),
            Work::Binary(f, nest) => nest.in_shares(out, |nest, out| {
                (f.definition().value)(Rows { nest: Some(nest), out, a: args[0], b: args[1] })
            }),
            Work::Select(nest) => loops::select(nest, out, args[0], args[1], args[2]),
            Work::MulAdd(work) => products::mul_add(work, out, [args[0], args[1], args[2]]),
            Work::WeightedSums(work) => products::weighted_sums(work, out, args[0], args[1]),
            Work::Copy { nest, pads: false } => {
                nest.in_shares(out, |nest, out| nest.copy(out, args[0]))
            }
            Work::Copy { nest, pads: true } => {
                nest.in_shares(out, |nest, out| nest.pad(out, args[0]))
            }
            Work::Update { nest, add: false } => {
                nest.in_shares(out, |nest, out| nest.overwrite(out, args[1]))
            }
            Work::Update { nest, add: true } => {
                nest.in_shares(out, |nest, out| nest.add(out, args[1]))
            }
            Work::Gather(along) => along.gather(out, args[0], args[1])?,
            Work::Scatter { along, add } => match add {
                false => along.scatter(out, args[1], args[2], |_, x| x)?,
                true if whole => along.scatter(out, args[1], args[2], |y, x| sticky(y + x))?,
                true => along.scatter(out, args[1], args[2], |y, x| y + x)?,
            },
            Work::Assemble(assembly) => assembly.add(out, args[2]),
            Work::Reduce { along, kind, identity } => {
                let x = &**args[0];
                out.fill(*identity);
                match kind {
                    Reduction::Sum if whole => along.fold(out, x, |y, x| sticky(y + x)),
                    Reduction::Sum => along.fold(out, x, |y, x| y + x),
                    Reduction::Product => along.fold(out, x, |y, x| y * x),
                    Reduction::Min => along.extreme(out, x, elementwise::min),
                    Reduction::Max => along.extreme(out, x, elementwise::max),
                }
            }
            Work::Cumsum { along, reverse } => along.cumsum(out, args[0], *reverse),
            Work::Tridiagonal(systems) => systems.solve(out, std::array::from_fn(|i| &**args[i])),
            Work::Total => {
                let run = args[0].len().checked_div(out.len()).unwrap_or(0);
                for (index, total) in out.iter_mut().enumerate() {
                    *total = ExactSum::of(&args[0][index * run..][..run]);
                }
            }
            Work::Sample(layer, cells) => {
                let places = places(*layer, cells, args.get(1).map(|list| &list[..]))?;
                out.iter_mut().zip(places).for_each(|(y, at)| *y = args[0][at]);
            }
            Work::Spread(layer, cells) => {
                out.fill(0.0);
                let places = || places(*layer, cells, args.get(1).map(|list| &list[..]));
                places()?.take(args[0].len()).for_each(|at| out[at] = -0.0);
                args[0].iter().zip(places()?).for_each(|(x, at)| out[at] += x);
            }
        }
        Ok(())
    }
}

/// Where the fixed cells, or else the traced ones, are in one layer after another.
fn places(
    layer: usize,
    fixed: &Arc<[usize]>,
    traced: Option<&[f64]>,
) -> Result<impl Iterator<Item = usize> + use<>, EvalError> {
    let cells = match traced {
        Some(list) => {
            list.iter().map(|&cell| along::position(cell, layer)).collect::<Result<_, _>>()?
        }
        None => fixed.clone(),
    };
    let end = if cells.is_empty() { 0 } else { usize::MAX };
    Ok((0..end).map(move |index| index / cells.len() * layer + cells[index % cells.len()]))
}

/// A copy of the box where the window and the array overlap.
fn window(to: &[usize], from: &[usize], offset: &[isize]) -> Work {
    let (mut written, mut read) = (Vec::new(), Vec::new());
    for ((&to, &from), &offset) in to.iter().zip(from).zip(offset) {
        let start = (-offset).max(0);
        let len = ((to as isize).min(from as isize - offset) - start).max(0) as usize;
        written.push(Span { start: start as usize, step: 1, len });
        read.push(Span { start: (start + offset) as usize, step: 1, len });
    }
    let overlap: Vec<_> = written.iter().map(|span| span.len).collect();
    let nest = Nest::new(&overlap, [View::region(to, &written), View::region(from, &read)]);
    Work::Copy { nest: nest.with_long_rows(), pads: overlap != to }
}
