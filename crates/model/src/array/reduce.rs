//! Reductions, scans and solves along the axes of one rank's array.

use super::resized;
use crate::error::ensure;
use crate::trace::emit;
use crate::{Traced, arange, select};
use ebbtide_ir::{DType, Op, Reduction, ShapeText};

/// Solves tridiagonal systems along an axis of `rhs`, to which the three bands broadcast. The
/// first `lower` and the last `upper` are not used. A system that needs pivoting gives NaN.
#[track_caller]
pub fn tridiagonal(
    lower: impl Into<Traced>,
    diagonal: impl Into<Traced>,
    upper: impl Into<Traced>,
    rhs: Traced,
    axis: isize,
) -> Traced {
    let op = Op::Tridiagonal { axis: rhs.axis(axis), scaled: false };
    emit(op, &[lower.into(), diagonal.into(), upper.into(), rhs])
}

macro_rules! reductions {
    ($($whole:ident $along:ident $kind:ident),+) => {$(
        /// Of all this rank's elements.
        #[track_caller]
        pub fn $whole(self) -> Traced {
            self.ravel().$along(0)
        }

        #[track_caller]
        pub fn $along(self, axis: isize) -> Traced {
            self.reduce(Reduction::$kind, &[axis], false)
        }
    )+};
}

impl Traced {
    /// Reduces the given axes, from the first to the last. All the elements that tie for a least
    /// or greatest value share its derivative equally.
    #[track_caller]
    pub fn reduce(self, kind: Reduction, axes: &[isize], keepdims: bool) -> Traced {
        let shape = self.shape();
        let mut axes: Vec<_> = axes.iter().map(|&axis| self.axis(axis)).collect();
        axes.sort_unstable();
        ensure!(axes.is_sorted_by(|a, b| a < b), Bounds, "an axis is given twice");
        let (kept, gone): (Vec<_>, Vec<_>) = (0..shape.len()).partition(|a| !axes.contains(a));
        let extents = |axes: &[usize]| Vec::from_iter(axes.iter().map(|&axis| shape[axis]));
        let reduced = match (kind, &gone[..]) {
            (Reduction::Min | Reduction::Max, &[axis, _, ..]) => {
                let order = [&kept[..axis], &gone, &kept[axis..]].concat();
                let mut joined = extents(&kept);
                joined.insert(axis, extents(&gone).iter().product());
                let x = match order.is_sorted() {
                    true => self,
                    false => emit(Op::Transpose { order: order.into() }, &[self]),
                };
                let narrow = gone.iter().fold(shape.to_vec(), |s, &axis| resized(&s, axis, 1));
                emit(Op::Reduce { kind, axis }, &[x.reshape(&joined)]).reshape(&narrow)
            }
            _ => gone.iter().fold(self, |x, &axis| emit(Op::Reduce { kind, axis }, &[x])),
        };
        if keepdims { reduced } else { reduced.reshape(&extents(&kept)) }
    }

    reductions!(sum sum_along Sum, prod prod_along Product, min min_along Min, max max_along Max);

    /// The mean over the given axes.
    #[track_caller]
    pub fn mean_over(self, axes: &[isize], keepdims: bool) -> Traced {
        self.reduce(Reduction::Sum, axes, keepdims) / self.count_over(axes)
    }

    /// The variance over the given axes, with `ddof` taken from the count.
    #[track_caller]
    pub fn var_over(self, axes: &[isize], ddof: f64, keepdims: bool) -> Traced {
        let squares = (self - self.mean_over(axes, true)).pow(2);
        let freedom = (self.count_over(axes) as f64 - ddof).max(0.0);
        squares.reduce(Reduction::Sum, axes, keepdims) / freedom
    }

    fn count_over(self, axes: &[isize]) -> usize {
        axes.iter().map(|&axis| self.shape()[self.axis(axis)]).product()
    }

    #[track_caller]
    pub fn mean(self) -> Traced {
        self.sum() / self.size()
    }

    #[track_caller]
    pub fn any(self) -> Traced {
        self.cast(DType::Bool).sum().gt(0)
    }

    #[track_caller]
    pub fn all(self) -> Traced {
        !(!self.cast(DType::Bool)).any()
    }

    /// The first position of the least element, or of a NaN.
    #[track_caller]
    pub fn argmin(self, axis: isize) -> Traced {
        self.position_of(Reduction::Min, axis)
    }

    /// The first position of the greatest element, or of a NaN.
    #[track_caller]
    pub fn argmax(self, axis: isize) -> Traced {
        self.position_of(Reduction::Max, axis)
    }

    #[track_caller]
    fn position_of(self, kind: Reduction, axis: isize) -> Traced {
        let (shape, at) = (self.shape(), self.axis(axis));
        let positions = arange(shape[at]).reshape(&resized(&vec![1; shape.len()], at, shape[at]));
        let wins = self.eq(self.reduce(kind, &[axis], true)) | self.isnan();
        select(wins, positions, shape[at]).min_along(axis)
    }

    /// Running sums that include each element.
    #[track_caller]
    pub fn cumsum(self, axis: isize) -> Traced {
        emit(Op::Cumsum { axis: self.axis(axis), reverse: false }, &[self])
    }

    /// Running products that include each element, in log n passes.
    #[track_caller]
    pub fn cumprod(self, axis: isize) -> Traced {
        let mut x = self.cast(self.dtype().join(DType::Int)).moveaxis(axis, -1);
        let extent = self.shape()[self.axis(axis)];
        for distance in (0..extent.next_power_of_two().ilog2()).map(|level| 1 << level) {
            x *= x.narrow(-1, 0..extent - distance).pad(&[(distance, 0)], 1);
        }
        x.moveaxis(-1, axis)
    }

    /// NumPy's `matmul`, for small matrices: it holds all the products at once.
    #[track_caller]
    pub fn matmul(self, other: Traced) -> Traced {
        let (a, b) = (self.shape(), other.shape());
        let fits = !a.is_empty() && a.last() == b.get(b.len().saturating_sub(2));
        ensure!(fits, Shape, "shapes {} and {} cannot be multiplied", ShapeText(&a), ShapeText(&b));
        match (a.len(), b.len()) {
            (_, 1) => (self * other).sum_along(-1),
            (1, _) => (self.expand_dims(-1) * other).sum_along(-2),
            _ => (self.expand_dims(-1) * other.expand_dims(-3)).sum_along(-2),
        }
    }

    /// Running sums from the far end of the axis.
    #[track_caller]
    pub fn cumsum_reversed(self, axis: isize) -> Traced {
        emit(Op::Cumsum { axis: self.axis(axis), reverse: true }, &[self])
    }
}
