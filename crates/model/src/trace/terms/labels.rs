//! The labels of an axis, one for each index.

use super::axis::{Label, Role};
use std::sync::Arc;

/// A label is four times as large as an index, and a mesh has many millions. So those that follow
/// from a list in the program are worked out when they are wanted.
#[derive(Clone, Debug)]
pub(crate) enum Labels {
    Stored(Arc<Vec<Label>>),
    /// Of a plain vector.
    OfNumbers(Arc<[f64]>),
    /// Of an input's cells along an axis, which counts back from the last.
    Read {
        axis: u8,
        indices: Arc<[usize]>,
    },
    /// Of a mesh's nodes or elements: the first of these, as many as have a flag.
    OfMesh {
        items: Arc<[usize]>,
        is_owned: Arc<[bool]>,
    },
}

impl Labels {
    pub fn len(&self) -> usize {
        match self {
            Self::Stored(labels) => labels.len(),
            Self::OfNumbers(numbers) => numbers.len(),
            Self::Read { indices, .. } => indices.len(),
            Self::OfMesh { is_owned, .. } => is_owned.len(),
        }
    }

    #[inline]
    pub fn at(&self, index: usize) -> Label {
        match self {
            Self::Stored(labels) => labels[index],
            Self::OfNumbers(numbers) => Label::of_number(numbers[index]),
            Self::Read { axis, indices } => {
                Label::new(usize::from(*axis), indices[index] as isize, Role::Read)
            }
            Self::OfMesh { items, is_owned } => {
                let role = if is_owned[index] { Role::Owned } else { Role::Ghost };
                Label::new(0, items[index] as isize, role)
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Label> {
        (0..self.len()).map(|index| self.at(index))
    }
}

impl PartialEq for Labels {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Stored(a), Self::Stored(b)) => Arc::ptr_eq(a, b) || a == b,
            (Self::OfNumbers(a), Self::OfNumbers(b)) if Arc::ptr_eq(a, b) => true,
            (Self::OfMesh { items: a, is_owned: p }, Self::OfMesh { items: b, is_owned: q })
                if Arc::ptr_eq(a, b) =>
            {
                p == q
            }
            _ => self.iter().eq(other.iter()),
        }
    }
}
