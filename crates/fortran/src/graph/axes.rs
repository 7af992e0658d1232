//! Axes have names, so that a value need not have those along which it is constant.

use smallvec::SmallVec;

/// Where nothing else decides, axes are laid out in the order of their `id`s, the slowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Axis {
    pub id: u32,
    pub len: usize,
}

pub type Axes = SmallVec<[Axis; 4]>;
pub type Shape = SmallVec<[usize; 4]>;

pub const MOST_DIMENSIONS: usize = 32;
pub(super) const FIRST_LANE: u32 = 2 * MOST_DIMENSIONS as u32;

impl Axis {
    /// A dimension of a variable's storage, counted from the fastest.
    pub fn cell(dimension: usize, len: usize) -> Self {
        Self { id: (MOST_DIMENSIONS - 1 - dimension) as u32, len }
    }

    /// A dimension of an array expression.
    pub fn dimension(dimension: usize, len: usize) -> Self {
        Self { id: FIRST_LANE - 1 - dimension as u32, len }
    }

    /// A lane over the separate calls of a routine, counted from the fastest.
    pub fn column(number: usize, len: usize) -> Self {
        Self { id: u32::MAX - number as u32, len }
    }

    pub fn is_column(self) -> bool {
        self.id > u32::MAX - MOST_DIMENSIONS as u32
    }

    /// For bounds on what is unset, a time loop's first step and all its later ones.
    pub const PHASE: Self = Self { id: MOST_DIMENSIONS as u32, len: 2 };

    /// Whether it stands for all the turns of a loop.
    pub fn is_lane(self) -> bool {
        self.id >= FIRST_LANE
    }
}

/// The axes of an array expression, the slowest first.
pub fn dimensions(shape: &[usize]) -> Axes {
    shape.iter().enumerate().rev().map(|(at, &len)| Axis::dimension(at, len)).collect()
}

pub fn size_of(axes: &[Axis]) -> usize {
    axes.iter().fold(1, |size, axis| size.saturating_mul(axis.len))
}

/// All the axes, in the order of the first list that has the most.
pub fn joint<'a>(lists: impl IntoIterator<Item = &'a [Axis], IntoIter: Clone>) -> Axes {
    let lists = lists.into_iter();
    let longest =
        lists.clone().fold(&[][..], |most, list| if list.len() > most.len() { list } else { most });
    let mut axes = Axes::from(longest);
    for axis in lists.flatten() {
        if !axes.contains(axis) {
            axes.insert(axes.iter().filter(|other| *other < axis).count(), *axis);
        }
    }
    axes
}

/// How far apart neighbours along `axis` lie, in an array with these axes.
pub fn stride(axes: &[Axis], axis: Axis) -> isize {
    axes.iter().position(|&each| each == axis).map_or(0, |at| size_of(&axes[at + 1..]) as isize)
}

/// Visits `start + Σ index * stride` for each element of an array with these axes, in order.
pub fn walk(
    axes: &[Axis],
    start: isize,
    stride: &impl Fn(Axis) -> isize,
    visit: &mut impl FnMut(usize),
) {
    let Some((first, rest)) = axes.split_first() else { return visit(start as usize) };
    let step = stride(*first);
    let places = (0..first.len as isize).map(|i| start + i * step);
    match rest {
        [] => places.for_each(|at| visit(at as usize)),
        _ => places.for_each(|at| walk(rest, at, stride, visit)),
    }
}
