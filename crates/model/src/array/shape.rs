//! Moving elements about without changing them.

use super::{resized, whole};
use crate::error::ensure;
use crate::trace::{emit, emit_as};
use crate::{Index, Traced, constant, full};
use ebbtide_ir::{Op, ShapeText, Span, Type};

/// How [`Traced::extend`] continues an array past its edges, as NumPy's modes of `pad` do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    Edge,
    Wrap,
    Reflect,
    Symmetric,
}

impl Traced {
    #[track_caller]
    fn shaped(self, op: Op, shape: &[usize]) -> Traced {
        emit_as(op, &[self], &Type::new(self.dtype(), shape))
    }

    #[track_caller]
    pub fn reshape(self, shape: &[usize]) -> Traced {
        if *self.shape() == *shape { self } else { self.shaped(Op::Reshape, shape) }
    }

    #[track_caller]
    pub fn ravel(self) -> Traced {
        self.reshape(&[self.size()])
    }

    /// Inserts an axis of extent 1.
    #[track_caller]
    pub fn expand_dims(self, axis: isize) -> Traced {
        let mut shape = self.shape().to_vec();
        let axes = shape.len() as isize + 1;
        ensure!((-axes..axes).contains(&axis), Bounds, "{axes} axes include no axis {axis}");
        shape.insert(axis.rem_euclid(axes) as usize, 1);
        self.reshape(&shape)
    }

    #[track_caller]
    pub fn broadcast_to(self, shape: &[usize]) -> Traced {
        match self.known() {
            Some(number) => constant(self.dtype(), shape, &[number]),
            None if *self.shape() == *shape => self,
            None => self.shaped(Op::Broadcast, shape),
        }
    }

    /// Axis `i` of the result is axis `order[i]` of this array.
    #[track_caller]
    pub fn transpose(self, order: &[isize]) -> Traced {
        self.shape();
        self.permute(&order.iter().map(|&axis| self.axis(axis)).collect::<Vec<_>>())
    }

    #[track_caller]
    pub(crate) fn permute(self, order: &[usize]) -> Traced {
        if order.iter().copied().eq(0..self.shape().len()) {
            return self;
        }
        emit(Op::Transpose { order: order.into() }, &[self])
    }

    #[track_caller]
    pub fn moveaxis(self, from: isize, to: isize) -> Traced {
        let mut order = Vec::from_iter(0..self.shape().len());
        let moved = order.remove(self.axis(from));
        order.insert(self.axis(to), moved);
        self.permute(&order)
    }

    /// An array of the given shape with `y[i] = x[i + offset]`, and zero past the edges of `x`.
    /// `offset` and `extents` are for the last axes; the others stay as they are.
    #[track_caller]
    pub fn window(self, offset: &[isize], extents: &[usize]) -> Traced {
        let shape = self.shape();
        let (axes, text) = (offset.len().max(extents.len()), ShapeText(&shape));
        ensure!(axes <= shape.len(), Shape, "shape {text} has fewer than {axes} axes");
        let offset = [&vec![0; shape.len() - offset.len()], offset].concat();
        let to = [&shape[..shape.len() - extents.len()], extents].concat();
        if *to == *shape && offset.iter().all(|&cells| cells == 0) {
            return self;
        }
        self.shaped(Op::Window { offset: offset.into() }, &to)
    }

    /// `y[i] = x[i + offset]` along the last axes, with zero past the edges.
    #[track_caller]
    pub fn shift(self, offset: &[isize]) -> Traced {
        self.window(offset, &[])
    }

    /// Adds `(before, after)` cells of `fill` to each of the last axes.
    #[track_caller]
    pub fn pad(self, widths: &[(usize, usize)], fill: impl Into<Traced>) -> Traced {
        let (fill, shape) = (fill.into(), self.shape());
        let old = &shape[shape.len().saturating_sub(widths.len())..];
        let offset: Vec<_> = widths.iter().map(|&(before, _)| -(before as isize)).collect();
        let new: Vec<_> = old.iter().zip(widths).map(|(n, (a, b))| a + n + b).collect();
        let padded = self.window(&offset, &new);
        if fill.known().is_some_and(|fill| fill.to_bits() == 0) {
            return padded;
        }
        crate::select(full(old, true).window(&offset, &new), padded, fill)
    }

    /// Adds `(before, after)` cells to each of the last axes, copied from the array itself.
    #[track_caller]
    pub fn extend(mut self, widths: &[(usize, usize)], how: Continuation) -> Traced {
        for (axis, &(before, after)) in (-(widths.len() as isize)..0).zip(widths) {
            let n = self.shape()[self.axis(axis)] as isize;
            ensure!(n > 0, Shape, "an empty axis has no cells to be padded with");
            let bounce = |i: isize, period: isize, mirror: isize| {
                let i = i.rem_euclid(period.max(1));
                if i < n { i } else { mirror - i }
            };
            let source = |i: isize| match how {
                Continuation::Edge => i.clamp(0, n - 1),
                Continuation::Wrap => i.rem_euclid(n),
                Continuation::Reflect => bounce(i, 2 * n - 2, 2 * n - 2),
                Continuation::Symmetric => bounce(i, 2 * n, 2 * n - 1),
            } as usize;
            let cells: Vec<_> = (-(before as isize)..n + after as isize).map(source).collect();
            self = self.gather(cells[..].into(), self.axis(axis));
        }
        self
    }

    /// The cells `range` of one axis.
    #[track_caller]
    pub fn narrow(self, axis: isize, range: std::ops::Range<usize>) -> Traced {
        self.get(&along(self.axis(axis), range.into()))
    }

    #[track_caller]
    pub fn flip(self, axis: isize) -> Traced {
        self.get(&along(self.axis(axis), Index::Range { start: None, stop: None, step: -1 }))
    }

    /// Moves the elements `cells` places up an axis; those that fall off come in at the start.
    #[track_caller]
    pub fn roll(self, cells: isize, axis: isize) -> Traced {
        let extent = self.shape()[self.axis(axis)];
        let cut = (-cells).checked_rem_euclid(extent as isize).unwrap_or(0) as usize;
        concatenate(&[self.narrow(axis, cut..extent), self.narrow(axis, 0..cut)], axis)
    }

    /// The differences of neighbours along an axis.
    #[track_caller]
    pub fn diff(self, axis: isize) -> Traced {
        let last = self.shape()[self.axis(axis)].saturating_sub(1);
        self.narrow(axis, 1..last + 1) - self.narrow(axis, 0..last)
    }
}

/// An index that takes all of the axes before `axis`.
pub(super) fn along(axis: usize, index: Index) -> Vec<Index> {
    [vec![Index::from(..); axis], vec![index]].concat()
}

#[track_caller]
pub fn concatenate(parts: &[Traced], axis: isize) -> Traced {
    ensure!(!parts.is_empty(), Shape, "there are no arrays to join");
    let (axis, first) = (parts[0].axis(axis), parts[0].shape());
    let (mut extent, mut dtype) = (0, parts[0].dtype());
    for ty in parts.iter().map(|part| part.ty()) {
        let fits =
            ty.shape.len() == first.len() && *resized(&ty.shape, axis, first[axis]) == *first;
        let (a, b) = (ShapeText(&first), ShapeText(&ty.shape));
        ensure!(fits, Shape, "shapes {a} and {b} cannot be joined along axis {axis}");
        (extent, dtype) = (extent + ty.shape[axis], dtype.join(ty.dtype));
    }
    if let [only] = parts {
        return *only;
    }
    let shape = resized(&first, axis, extent);
    let mut joined = parts[0].cast(dtype).window(&[], &shape);
    let mut region: Vec<Span> = whole(&first);
    for &part in &parts[1..] {
        let start = region[axis].start + region[axis].len;
        region[axis] = (start..start + part.shape()[axis]).into();
        joined = joined.update(&region, part, false);
    }
    joined
}

/// Joins arrays of one shape along a new axis.
#[track_caller]
pub fn stack(parts: &[Traced], axis: isize) -> Traced {
    let mut layers = Vec::new();
    for part in parts {
        layers.push(part.expand_dims(axis));
    }
    concatenate(&layers, axis)
}
