//! Which cells of one rank's result an instruction makes, given which cells of its arguments it has.
//!
//! Each function takes the same operation twice: the rank's `own`, and that of `all` the grid.

use ebbtide_ir::{Pick, Span};
use std::ops::Range;

/// Where a rank's array lies along one axis of the array that one rank has.
#[derive(Clone, PartialEq)]
pub(super) struct Stretch {
    /// The index there of its first element.
    pub start: isize,
    /// The indices there at which the two are equal.
    pub valid: Range<isize>,
}

/// With no stretch, neither array varies along the axis.
pub(super) type Axis = Option<Stretch>;

impl Stretch {
    pub fn of(start: usize, len: usize) -> Self {
        Self { start: start as isize, valid: start as isize..(start + len) as isize }
    }

    /// `None` if nothing is left.
    pub fn within(self, cells: Range<isize>) -> Option<Self> {
        let valid = meet(&self.valid, &cells);
        (!valid.is_empty()).then_some(Self { valid, ..self })
    }

    fn of_length(self, own: usize) -> Option<Self> {
        let held = self.start..self.start + own as isize;
        self.within(held)
    }
}

fn meet(a: &Range<isize>, b: &Range<isize>) -> Range<isize> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn moved(cells: &Range<isize>, by: isize) -> Range<isize> {
    cells.start + by..cells.end + by
}

/// An axis of an argument, with both its extents.
#[derive(Clone)]
pub(super) struct Along {
    pub held: Axis,
    pub own: usize,
    pub all: usize,
}

impl Along {
    pub fn new(held: Axis, own: usize, all: usize) -> Option<Self> {
        let held = match held {
            Some(held) => Some(held.of_length(own)?.within(0..all as isize)?),
            None => None,
        };
        Some(Self { held: held.filter(|_| [own, all] != [1, 1]), own, all })
    }

    pub fn is_whole(&self) -> bool {
        self.own == self.all && self.held.as_ref().is_none_or(|it| *it == Stretch::of(0, self.all))
    }
}

/// What a slice or a window takes along an axis. Past the ends it takes zeros.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Take {
    pub start: isize,
    pub step: isize,
    pub len: usize,
}

impl From<&Span> for Take {
    fn from(&Span { start, step, len }: &Span) -> Self {
        Self { start: start as isize, step, len }
    }
}

impl Take {
    pub fn all(len: usize) -> Self {
        Self { start: 0, step: 1, len }
    }

    pub fn is_inside(self, extent: usize) -> bool {
        let last = self.start + self.step * (self.len as isize - 1);
        [self.start, last].iter().all(|index| (0..extent as isize).contains(index))
    }

    fn cells(self) -> Option<Range<isize>> {
        (self.step == 1).then(|| self.start..self.start + self.len as isize)
    }
}

/// Of a slice that one rank does not make, as a part of the same array.
pub(super) fn narrowed(held: &Axis, extent: usize, own: Take) -> Option<Axis> {
    let Some(held) = held else { return own.is_inside(extent).then_some(None) };
    let cells = moved(&own.cells()?, held.start);
    Stretch { start: cells.start, ..held.clone() }.within(cells).map(Some)
}

pub(super) fn taken(from: &Along, own: Take, all: Take) -> Option<Axis> {
    if from.held.is_none() && own.is_inside(from.own) && all.is_inside(from.all) {
        return Some(None);
    } else if from.is_whole() && own == all {
        return Some(Some(Stretch::of(0, all.len)));
    }
    let (Stretch { start, valid }, by) = (narrowed(&from.held, from.own, own)??, -all.start);
    let kept = moved(&all.cells()?, by);
    Stretch { start: start + by, valid: moved(&valid, by) }.within(kept).map(Some)
}

/// Of an operation on the elements in the same place, whose result has these extents.
pub(super) fn shared<'a>(
    args: impl IntoIterator<Item = &'a Along>,
    extents: [usize; 2],
) -> Option<Axis> {
    args.into_iter().try_fold(None, |so_far: Axis, arg| {
        let Some(held) = &arg.held else { return Some(so_far) };
        let so_far = so_far.unwrap_or_else(|| held.clone());
        let is_in_line = [arg.own, arg.all] == extents && so_far.start == held.start;
        so_far.within(held.valid.clone()).filter(|_| is_in_line).map(Some)
    })
}

/// `starts` are where the rank's array may begin, should nothing else say so.
pub(super) fn updated(
    [base, part]: [&Along; 2],
    [own, all]: [Take; 2],
    starts: &[usize],
) -> Option<Axis> {
    if [own, all] == [base.own, base.all].map(Take::all) {
        return shared([base, part], [base.own, base.all]);
    } else if base.is_whole() && own == all && (part.held.is_none() || part.is_whole()) {
        return Some(Some(Stretch::of(0, base.all)));
    }
    let due = all.cells()?;
    let from = |mut held: Stretch| {
        let written = moved(&own.cells()?, held.start);
        let both = meet(&written, &held.valid);
        (!both.is_empty() && both == meet(&due, &held.valid)).then_some(())?;
        let Some(part) = &part.held else { return Some(held) };
        let right = moved(&part.valid, due.start);
        if right.start > both.start {
            held = held.within(right.start..isize::MAX)?;
        }
        if right.end < both.end {
            held = held.within(isize::MIN..right.end)?;
        }
        (part.start + due.start == written.start).then_some(held)
    };
    match &base.held {
        Some(held) => from(held.clone()),
        None => starts.iter().find_map(|&start| from(Stretch::of(start, base.own))),
    }
    .map(Some)
}

/// An axis of which the rank has a part must stay an axis.
pub(super) fn reshaped(from: &[Along], own: &[usize], all: &[usize]) -> Option<Vec<Axis>> {
    let mut axes = Vec::from_iter(all.iter().map(|&len| Some(Stretch::of(0, len))));
    let (mut shape, mut before) = (all.to_vec(), 1);
    for along in from {
        let is_it = |&axis: &usize| {
            all[axis] == along.all && all[..axis].iter().product::<usize>() == before
        };
        match (0..all.len()).find(is_it).filter(|_| along.all > 1) {
            Some(axis) => (axes[axis], shape[axis]) = (along.held.clone(), along.own),
            None => along.is_whole().then_some(())?,
        }
        before *= along.all;
    }
    (shape == own).then_some(axes)
}

/// Of a read.
pub(super) fn picked(own: &Pick, all: &Pick) -> Option<Axis> {
    let first =
        (0..=all.count().checked_sub(own.count())?).find(|&at| all.index(at) == own.index(0))?;
    let is_run = own == all || (0..own.count()).all(|i| all.index(first + i) == own.index(i));
    is_run.then(|| Some(Stretch::of(first, own.count())))
}
