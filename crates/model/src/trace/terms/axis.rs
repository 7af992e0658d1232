//! Labels that say which cell of the whole problem each index of an axis stands for.
//!
//! A label is a random odd number, and an element's is the product of those of its indices. So the
//! sum over an array is a product of sums over its axes, and is cheap. If the ranks' sums add up to
//! that of one rank, then they have the same cells as it has, each as often.

use super::labels::Labels;
use super::recipe::hash;
use rustc_hash::FxBuildHasher;
use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Label {
    /// Zero if the cell is not known.
    pub name: u64,
    /// As `name`, for all the cells that the element was made from.
    pub stencil: u64,
    /// This index's share of the row-major position in the grid at which the element stands. A shift
    /// brings another cell's value there, and does not move it.
    pub position: Position,
    pub role: Role,
    pub reach: Reach,
    /// Whether it was made from a cell that was written apart from the rest, as a boundary is.
    pub is_patched: bool,
}

/// A share of a row-major position in a grid. An element stands at a known cell only if its shares
/// come from one row and one column.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
#[repr(Rust, packed)]
pub(crate) struct Position {
    offset: u32,
    rows: u8,
    columns: u8,
}

impl Position {
    pub const NONE: Self = Self { offset: 0, rows: 0, columns: 0 };
    /// No cell, alone or with any other share.
    const NOWHERE: Self = Self { rows: 2, ..Self::NONE };

    pub fn along(axis: usize, offset: usize) -> Self {
        Self { offset: offset as u32, rows: u8::from(axis == 0), columns: u8::from(axis == 1) }
    }

    fn and(self, other: Self) -> Self {
        Self {
            offset: self.offset.wrapping_add(other.offset),
            rows: self.rows.saturating_add(other.rows),
            columns: self.columns.saturating_add(other.columns),
        }
    }

    pub fn cell(self) -> Option<usize> {
        ((self.rows, self.columns) == (1, 1)).then_some(self.offset as usize)
    }
}

/// The first and the last index that an element was made from, since the last exchange.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Reach(i32, i32);

impl Reach {
    pub const NONE: Self = Self(i32::MAX, i32::MIN);

    pub fn and(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }
}

/// Where two labels meet, the earlier of these names the cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Role {
    /// In the rank's tile or part of a mesh.
    Owned,
    Read,
    Halo,
    Ghost,
    /// Read, but then set to zero by a plain mask, as another rank's cell may be.
    Masked,
    Unknown,
    /// Past an array's edge.
    Filled,
    /// On an axis that only gives a shape.
    Unit,
}

impl Role {
    /// Whether another rank may be the one to count it.
    pub fn is_foreign(self) -> bool {
        matches!(self, Self::Halo | Self::Ghost | Self::Masked)
    }

    /// A cell that the model picks out is the rank's to count, wherever it lies.
    pub fn picked(self) -> Self {
        if self < Self::Unknown { Self::Read } else { self }
    }
}

impl Label {
    pub const UNIT: Self = Self::named(1, Role::Unit);
    pub const UNKNOWN: Self = Self { name: 0, stencil: 0, role: Role::Unknown, ..Self::UNIT };
    /// Of a plain array, whose cells are not known but bring in no neighbours.
    pub const PLAIN: Self = Self { stencil: 1, ..Self::UNKNOWN };
    pub const FILLED: Self = Self::named(0x5851_f42d_4c95_7f2d, Role::Filled);

    const fn named(name: u64, role: Role) -> Self {
        let (name, position) = (name | 1, Position::NONE);
        Self { name, stencil: name, position, role, reach: Reach::NONE, is_patched: false }
    }

    /// Of an element of a plain vector, which must meet the same cell as on one rank.
    pub fn of_number(x: f64) -> Self {
        Self { stencil: hash((x as f32 + 0.0).to_bits()) | 1, ..Self::UNKNOWN }
    }

    /// `axis` counts back from the last.
    pub fn new(axis: usize, index: isize, role: Role) -> Self {
        let reach = Reach(index as i32, index as i32);
        Self { reach, ..Self::named(hash((axis, index)), role) }
    }

    /// Whether it names a cell that is the rank's to compute.
    pub fn is_held(self) -> bool {
        self.role <= Role::Read
    }

    /// Of the element that has both these indices.
    pub fn and(self, other: Self) -> Self {
        Self {
            name: self.name.wrapping_mul(other.name),
            stencil: self.stencil.wrapping_mul(other.stencil),
            position: self.position.and(other.position),
            role: [self, other]
                .into_iter()
                .find(|x| x.role.is_foreign())
                .map_or(self.role.min(other.role), |x| x.role),
            ..self
        }
    }

    /// This cell, made from `other` too.
    pub fn using(self, other: Self) -> Self {
        let stencil = if other.stencil == self.stencil { 1 } else { other.stencil };
        Self { stencil: self.stencil.wrapping_mul(stencil), ..self.reaching(other) }
    }

    /// As `using`, for an elementwise result. One of two places of a grid stands at neither.
    fn meeting(self, other: Self) -> Self {
        let is_on_grid = |x: Self| matches!(x.role, Role::Owned | Role::Halo);
        let is_between = is_on_grid(self) && is_on_grid(other) && self.position != other.position;
        // An input that is read at a mesh's items has their ghosts.
        let is_ghost =
            (self.role, other.role) == (Role::Read, Role::Ghost) && self.name == other.name;
        let role = if is_ghost { Role::Ghost } else { self.role };
        Self {
            role,
            position: if is_between { Position::NOWHERE } else { self.position },
            ..self.using(other)
        }
    }

    /// As `using`, but for the stencil.
    pub fn reaching(self, other: Self) -> Self {
        let is_patched = self.is_patched || other.is_patched;
        Self { reach: self.reach.and(other.reach), is_patched, ..self }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Axis {
    Repeated(Label, usize),
    Listed(Labels),
    /// Several axes that a reshape has made one.
    Joined(Arc<[Axis]>),
}

impl FromIterator<Label> for Axis {
    fn from_iter<I: IntoIterator<Item = Label>>(labels: I) -> Self {
        Self::Listed(Labels::Stored(shared(Vec::from_iter(labels).into())))
    }
}

/// An equal list that this thread has made lately, or else this one. Most of a rank's arrays have
/// the same rows as some other, and the same columns as its neighbour's.
fn shared(labels: Arc<Vec<Label>>) -> Arc<Vec<Label>> {
    const SLOTS: usize = 2048;
    const LONGEST: usize = 256;
    thread_local!(static RECENT: RefCell<Vec<Arc<Vec<Label>>>> = vec![Arc::default(); SLOTS].into());
    if labels.len() > LONGEST {
        return still_held(labels);
    }
    let slot = FxBuildHasher.hash_one(&labels) as usize % SLOTS;
    RECENT.with_borrow_mut(|recent| {
        if recent[slot] != labels {
            recent[slot] = labels;
        }
        recent[slot].clone()
    })
}

/// The same for a long list, such as a mesh's, which is not kept alive for the purpose.
fn still_held(labels: Arc<Vec<Label>>) -> Arc<Vec<Label>> {
    const MOST: usize = 64;
    thread_local!(static MADE: RefCell<Vec<Weak<Vec<Label>>>> = RefCell::default());
    MADE.with_borrow_mut(|made| {
        made.retain(|list| list.strong_count() > 0);
        made.drain(..made.len().saturating_sub(MOST));
        made.iter().filter_map(Weak::upgrade).find(|list| *list == labels).unwrap_or_else(|| {
            made.push(Arc::downgrade(&labels));
            labels
        })
    })
}

impl Axis {
    pub fn of_mesh(items: &Arc<[usize]>, is_owned: impl Iterator<Item = bool>) -> Self {
        Self::Listed(Labels::OfMesh { items: items.clone(), is_owned: is_owned.collect() })
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Repeated(_, len) => *len,
            Self::Listed(labels) => labels.len(),
            Self::Joined(axes) => axes.iter().map(Self::len).product(),
        }
    }

    pub fn at(&self, mut index: usize) -> Label {
        match self {
            Self::Repeated(label, _) => *label,
            Self::Listed(labels) => labels.at(index),
            Self::Joined(axes) => axes.iter().rev().fold(Label::UNIT, |label, axis| {
                let own = index % axis.len();
                index /= axis.len();
                label.and(axis.at(own))
            }),
        }
    }

    pub fn labels(&self) -> impl Iterator<Item = Label> {
        (0..self.len()).map(|index| self.at(index))
    }

    /// The axes that it stands for, none of them joined.
    pub fn factors(&self) -> Vec<&Self> {
        match self {
            Self::Joined(axes) => axes.iter().flat_map(Self::factors).collect(),
            axis => vec![axis],
        }
    }

    pub fn has(&self, role: Role) -> bool {
        match self {
            Self::Repeated(label, _) => label.role == role,
            Self::Listed(labels) => labels.iter().any(|label| label.role == role),
            Self::Joined(axes) => axes.iter().any(|axis| axis.has(role)),
        }
    }

    pub fn has_halo(&self) -> bool {
        self.has(Role::Halo) || self.has(Role::Ghost)
    }

    /// Whether it was shifted past an edge, so that its names are not those of its places.
    pub fn has_edge(&self) -> bool {
        let is_filled = |index| self.at(index).role == Role::Filled;
        self.len() > 0 && (is_filled(0) || is_filled(self.len() - 1))
    }

    /// Lower for the axis that says more. One that was broadcast says little.
    fn doubt(&self) -> usize {
        let doubt = |role| (if role == Role::Masked { Role::Read } else { role }) as usize;
        match self {
            Self::Repeated(label, len) => doubt(label.role).max(Role::Ghost as usize) * len,
            Self::Listed(labels) => labels.iter().map(|label| doubt(label.role)).sum(),
            Self::Joined(axes) => {
                axes.iter().map(|x| x.doubt() * self.len() / x.len().max(1)).max().unwrap_or(0)
            }
        }
    }

    /// Both, the one that says more first.
    pub fn ranked<'a>(&'a self, other: &'a Self) -> [&'a Self; 2] {
        if other.doubt() < self.doubt() { [other, self] } else { [self, other] }
    }

    /// Gives what was cut from a grid's axis the positions at which it now stands: those of the
    /// axis if it is as long, or those of the tile if a halo has gone.
    pub fn seat(&self, cut: Self) -> Self {
        let owned = || self.labels().filter(|label| label.role == Role::Owned).count();
        let is_tile = || self.has(Role::Halo) && cut.len() == owned();
        let places = self.labels().skip(self.len().saturating_sub(cut.len()) / 2);
        if !matches!(self, Self::Listed(_)) {
            return cut;
        } else if cut.len() != self.len() && !is_tile() {
            // The tile is no longer in the middle of what has lost more halo on one side.
            let is_middle =
                self.len() % 2 == cut.len() % 2 && cut.labels().eq(places.take(cut.len()));
            let is_lopsided = cut.has(Role::Halo) && !is_middle;
            let nowhere = |label| Label { position: Position::NOWHERE, ..label };
            return if is_lopsided { cut.labels().map(nowhere).collect() } else { cut };
        }
        cut.labels()
            .zip(places)
            .map(|(label, at)| Label { position: at.position, ..label })
            .collect()
    }

    /// Of an elementwise result.
    pub fn meet(&self, other: &Self) -> Self {
        match (self, other) {
            (axis, Self::Repeated(Label::UNIT, _)) | (Self::Repeated(Label::UNIT, _), axis) => {
                axis.clone()
            }
            _ if self == other => self.clone(),
            (Self::Joined(a), Self::Joined(b))
                if a.iter().map(Self::len).eq(b.iter().map(Self::len)) =>
            {
                Self::Joined(a.iter().zip(&**b).map(|(a, b)| a.meet(b)).collect())
            }
            _ => match self.ranked(other) {
                [Self::Repeated(a, len), Self::Repeated(b, _)] => Self::Repeated(a.using(*b), *len),
                [Self::Listed(best), Self::Listed(other)] => {
                    best.iter().zip(other.iter()).map(|(a, b)| a.meeting(b)).collect()
                }
                [best, other] => {
                    best.labels().zip(other.labels()).map(|(a, b)| a.meeting(b)).collect()
                }
            },
        }
    }

    /// Of a loop's state, whose stencil would grow with each turn. Only its reach is followed.
    pub fn round(&self, other: &Self) -> Self {
        let afresh = |a: Label, b| Label { stencil: a.name, ..a.reaching(b) };
        match self.ranked(other) {
            [Self::Repeated(a, len), Self::Repeated(b, _)] => Self::Repeated(afresh(*a, *b), *len),
            [Self::Joined(axes), _] => Self::Joined(axes.iter().map(|x| x.round(x)).collect()),
            [best @ Self::Listed(a), Self::Listed(b)]
                if a.iter().zip(b.iter()).all(|(a, b)| afresh(a, b) == a) =>
            {
                best.clone()
            }
            [best, other] => best.labels().zip(other.labels()).map(|(a, b)| afresh(a, b)).collect(),
        }
    }
}
