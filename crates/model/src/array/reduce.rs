//! Reductions, scans and solves along the axes of one rank's array.

use super::resized;
use crate::error::ensure;
use crate::trace::emit;
use crate::{Traced, arange, select};
use ebbtide_ir::{DType, Op, Reduction};

/// Solves tridiagonal systems along an axis of `rhs`, to which the three bands broadcast. The
/// first `lower` and the last `upper` are not used.
#[track_caller]
pub fn tridiagonal(
    lower: impl Into<Traced>,
    diagonal: impl Into<Traced>,
    upper: impl Into<Traced>,
    rhs: Traced,
    axis: isize,
) -> Traced {
    let op = Op::Tridiagonal { axis: rhs.axis(axis) };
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
    /// Reduces the given axes, from the first to the last.
    #[track_caller]
    pub fn reduce(self, kind: Reduction, axes: &[isize], keepdims: bool) -> Traced {
        let shape = self.shape();
        let mut axes: Vec<_> = axes.iter().map(|&axis| self.axis(axis)).collect();
        axes.sort_unstable();
        ensure!(axes.is_sorted_by(|a, b| a < b), Bounds, "an axis is given twice");
        let reduced = axes.iter().fold(self, |x, &axis| emit(Op::Reduce { kind, axis }, &[x]));
        let kept = (0..shape.len()).filter(|axis| !axes.contains(axis)).map(|axis| shape[axis]);
        if keepdims { reduced } else { reduced.reshape(&Vec::from_iter(kept)) }
    }

    reductions!(sum sum_along Sum, prod prod_along Product, min min_along Min, max max_along Max);

    #[track_caller]
    pub fn mean(self) -> Traced {
        self.sum() / self.size()
    }

    #[track_caller]
    pub fn mean_along(self, axis: isize) -> Traced {
        self.sum_along(axis) / self.shape()[self.axis(axis)]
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

    /// Running sums from the far end of the axis.
    #[track_caller]
    pub fn cumsum_reversed(self, axis: isize) -> Traced {
        emit(Op::Cumsum { axis: self.axis(axis), reverse: true }, &[self])
    }
}
