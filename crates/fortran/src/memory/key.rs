//! Which elements of an array a statement touches.

use crate::graph::{Axes, Axis, Graph, Node, Pick, joint};
use smallvec::SmallVec;

/// One subscript, counted from 0. It may be out of bounds where the mask is off.
#[derive(Clone)]
pub enum Part {
    At(i64),
    Run { axis: Axis, start: i64, step: i64 },
    Any(Node),
}

/// In Fortran's order. A key with no `Any`, and with no axis twice, is a *box*.
pub type Key = SmallVec<[Part; 4]>;

impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Any(a), Self::Any(b)) => a.is_same(b),
            (Self::Any(_), _) | (_, Self::Any(_)) => false,
            _ => self.axes() == other.axes() && self.lattice() == other.lattice(),
        }
    }
}

/// The box that has every element, along the storage's own axes.
pub fn whole(shape: &[usize]) -> Key {
    shape.iter().enumerate().map(|(at, &len)| Part::all(Axis::cell(at, len))).collect()
}

pub fn axes_of(key: &[Part]) -> Axes {
    key.iter().rev().flat_map(Part::axes).fold(Axes::new(), |mut axes, axis| {
        axes.extend((!axes.contains(axis)).then_some(*axis));
        axes
    })
}

pub(super) fn is_box(key: &[Part]) -> bool {
    let runs = key.iter().filter(|part| matches!(part, Part::Run { .. })).count();
    !key.iter().any(|part| matches!(part, Part::Any(_))) && runs == axes_of(key).len()
}

/// The axes along which it is known to move.
pub fn known_axes(key: &[Part]) -> Axes {
    joint(key.iter().filter(|part| !part.is_traced()).map(Part::axes))
}

impl Part {
    pub fn all(axis: Axis) -> Self {
        Self::Run { axis, start: 0, step: 1 }
    }

    pub fn of(index: Node) -> Self {
        match (index.known(), index.axes()) {
            (Some(&[only]), _) => Self::At(only as i64),
            (Some(all), &[axis])
                if all[1] != all[0]
                    && all.windows(2).all(|pair| pair[1] - pair[0] == all[1] - all[0]) =>
            {
                Self::Run { axis, start: all[0] as i64, step: (all[1] - all[0]) as i64 }
            }
            _ => Self::Any(index),
        }
    }

    pub fn node(&self, graph: &Graph) -> Node {
        match *self {
            Self::At(at) => at.into(),
            Self::Run { axis, start, step } => graph.count(axis, start, step),
            Self::Any(ref index) => index.clone(),
        }
    }

    pub fn axes(&self) -> &[Axis] {
        match self {
            Self::At(_) => &[],
            Self::Run { axis, .. } => std::slice::from_ref(axis),
            Self::Any(index) => index.axes(),
        }
    }

    pub fn is_traced(&self) -> bool {
        matches!(self, Self::Any(index) if !index.is_known())
    }

    /// Of a box's part, the start, the step and the count.
    pub(super) fn lattice(&self) -> (i64, i64, i64) {
        match *self {
            Self::At(at) => (at, 1, 1),
            Self::Run { axis, start, step } => {
                (start, if axis.len == 1 { 1 } else { step }, axis.len as i64)
            }
            Self::Any(_) => unreachable!("a box has none"),
        }
    }

    /// The least and the greatest.
    pub fn ends(&self) -> (i64, i64) {
        if let Self::Any(index) = self {
            return (index.range().0 as i64, index.range().1 as i64);
        }
        let (start, step, count) = self.lattice();
        let last = start + step * (count - 1);
        (start.min(last), start.max(last))
    }

    fn place_of(&self, cell: i64) -> Option<usize> {
        let ((start, step, _), (least, most)) = (self.lattice(), self.ends());
        ((least..=most).contains(&cell) && (cell - start) % step == 0)
            .then(|| ((cell - start) / step) as usize)
    }

    /// True if in doubt.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        let interleaves = match (self, other) {
            (Self::Run { start: a, step, .. }, Self::Run { start: b, step: other, .. }) => {
                step.abs() == other.abs() && (a - b) % step != 0
            }
            _ => false,
        };
        self.ends().0 <= other.ends().1 && other.ends().0 <= self.ends().1 && !interleaves
    }

    pub(super) fn contains(&self, inner: &Self) -> bool {
        let (start, step, count) = inner.lattice();
        [0, 1.min(count - 1), count - 1]
            .into_iter()
            .all(|i| self.place_of(start + step * i).is_some())
    }

    /// How to take what it contains from values along this part.
    pub(super) fn pick(&self, inner: &Self) -> Option<(Axis, Pick)> {
        let start = self.place_of(inner.lattice().0).expect("it is contained");
        let pick = match *inner {
            Self::Run { axis, step, .. } if axis.len > 1 => {
                Pick::Run { start, step: (step / self.lattice().1) as isize, axis }
            }
            _ => Pick::At(start),
        };
        Some((*self.axes().first()?, pick))
    }

    /// Which of a run's turns lie within so many cells.
    pub(super) fn turns_within(&self, cells: usize) -> std::ops::Range<usize> {
        let (start, step, count) = self.lattice();
        let (near, far) = if step > 0 {
            (-start, cells as i64 - start)
        } else {
            (start - cells as i64 + 1, start + 1)
        };
        let turn = |distance: i64| {
            (distance + step.abs() - 1).div_euclid(step.abs()).clamp(0, count) as usize
        };
        turn(near)..turn(far)
    }
}

pub(super) fn may_meet(a: &[Part], b: &[Part]) -> bool {
    a.iter().zip(b).all(|(a, b)| a.overlaps(b))
}

/// Whether the boxes together have all of `wanted`. False if in doubt.
pub(super) fn cover<'a>(boxes: impl Iterator<Item = &'a Key>, wanted: &[Part]) -> bool {
    const MOST_PIECES: usize = 64;
    let mut left = vec![Vec::from_iter(wanted.iter().map(Part::ends))];
    for key in boxes.filter(|key| key.iter().all(|part| part.lattice().1.abs() == 1)) {
        for mut piece in std::mem::take(&mut left) {
            if piece
                .iter()
                .zip(key)
                .any(|(&(least, most), part)| most < part.ends().0 || part.ends().1 < least)
            {
                left.push(piece);
                continue;
            }
            for (at, (low, high)) in key.iter().map(Part::ends).enumerate() {
                let (least, most) = piece[at];
                for outside in
                    [(least, low - 1), (high + 1, most)].into_iter().filter(|(a, b)| a <= b)
                {
                    left.push([&piece[..at], &[outside], &piece[at + 1..]].concat());
                }
                piece[at] = (least.max(low), most.min(high));
            }
        }
        if left.len() > MOST_PIECES {
            return false;
        }
    }
    left.is_empty()
}
