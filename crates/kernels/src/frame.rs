//! A kernel's geometry, with the extents left out so that tiles of any size share one kernel.
//!
//! A kernel works in a *frame* of rows and columns, as large as its largest array. Smaller arrays
//! sit in the middle of it, so every box of cells is given by its margins from the frame's edges.

/// A displacement along `[y, x]`.
pub type Offset = [i32; 2];

/// A shape as `[layers, rows, columns]`, if it has no other axis longer than 1.
pub fn extents(shape: &[usize]) -> Option<[usize; 3]> {
    shape.iter().rev().skip(3).all(|&extent| extent == 1).then(|| last_three(shape, 1))
}

/// The entries for the last three axes, with `missing` for the axes that an array lacks.
pub fn last_three<T: Copy>(axes: &[T], missing: T) -> [T; 3] {
    std::array::from_fn(|axis| (axes.len() + axis).checked_sub(3).map_or(missing, |at| axes[at]))
}

/// The cells from `low` up to `frame - high`, along `[y, x]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Bounds {
    pub low: Offset,
    pub high: Offset,
}

/// The margin along an axis that a value is broadcast over.
const ENDLESS: i32 = -(1 << 24);

impl Bounds {
    pub const EVERYWHERE: Self = Self { low: [ENDLESS; 2], high: [ENDLESS; 2] };

    /// The cells of an array with this many rows and columns.
    pub fn centred(plane: [usize; 2], frame: [usize; 2]) -> Self {
        let mut bounds = Self::EVERYWHERE;
        for axis in 0..2 {
            if plane[axis] > 1 || frame[axis] == 1 {
                let spare = (frame[axis] - plane[axis]) as i32;
                (bounds.low[axis], bounds.high[axis]) = (spare / 2, spare - spare / 2);
            }
        }
        bounds
    }

    pub fn is_broadcast(&self, axis: usize) -> bool {
        self.low[axis] <= ENDLESS / 2
    }

    pub fn moved(self, by: Offset) -> Self {
        Self { low: add(self.low, by), high: add(self.high, opposite(by)) }
    }

    pub fn overlap(self, other: Self) -> Self {
        self.combine(other, i32::max)
    }

    pub fn hull(self, other: Self) -> Self {
        self.combine(other, i32::min)
    }

    pub fn contains(self, other: Self) -> bool {
        self.hull(other) == self
    }

    fn combine(self, other: Self, pick: fn(i32, i32) -> i32) -> Self {
        let each = |a: Offset, b: Offset| [pick(a[0], b[0]), pick(a[1], b[1])];
        Self { low: each(self.low, other.low), high: each(self.high, other.high) }
    }
}

pub fn add(a: Offset, b: Offset) -> Offset {
    [a[0] + b[0], a[1] + b[1]]
}

pub fn opposite(offset: Offset) -> Offset {
    [-offset[0], -offset[1]]
}
