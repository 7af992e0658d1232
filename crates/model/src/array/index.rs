//! NumPy's indexing, for reading and for writing.

use super::resized;
use crate::error::{ensure, fail};
use crate::trace::emit;
use crate::{Traced, constant, full, insist, select};
use ebbtide_ir::{Binary, DType, Op, Pick, ShapeText, Span};
use std::collections::BTreeSet;
use std::ops::{Range, RangeFrom, RangeFull, RangeTo};

/// A slice that trims no more than this from each end is a stencil's, and is fused with it.
const STENCIL_REACH: usize = 4;

/// One item of an index. Negative positions count from the end. See also [`index!`](crate::index).
#[derive(Clone, Copy, Debug)]
pub enum Index {
    At(isize),
    Range {
        start: Option<isize>,
        stop: Option<isize>,
        step: isize,
    },
    /// Integers, which may be traced. Several such arrays broadcast together.
    Array(Traced),
    NewAxis,
    Ellipsis,
}

/// Builds an index from integers, ranges, traced integers and [`Index`] items:
/// `x.get(index![0, 1..-1, ..])`.
#[macro_export]
macro_rules! index {
    ($($item:expr),* $(,)?) => {
        &{
            #[allow(clippy::reversed_empty_ranges)]
            let items = [$($crate::Index::from($item)),*];
            items
        }
    };
}

macro_rules! positions {
    ($($int:ty),+) => {$(
        impl From<$int> for Index {
            fn from(position: $int) -> Self {
                Self::At(position as isize)
            }
        }

        impl From<Range<$int>> for Index {
            fn from(Range { start, end }: Range<$int>) -> Self {
                Self::Range { start: Some(start as isize), stop: Some(end as isize), step: 1 }
            }
        }

        impl From<RangeFrom<$int>> for Index {
            fn from(range: RangeFrom<$int>) -> Self {
                Self::Range { start: Some(range.start as isize), stop: None, step: 1 }
            }
        }

        impl From<RangeTo<$int>> for Index {
            fn from(range: RangeTo<$int>) -> Self {
                Self::Range { start: None, stop: Some(range.end as isize), step: 1 }
            }
        }
    )+};
}
positions!(i32, usize);

impl From<RangeFull> for Index {
    fn from(_: RangeFull) -> Self {
        Self::Range { start: None, stop: None, step: 1 }
    }
}

impl From<Traced> for Index {
    fn from(indices: Traced) -> Self {
        Self::Array(indices)
    }
}

/// What becomes of the cells that an index takes.
#[derive(Clone, Copy, PartialEq)]
enum Store {
    Set,
    Add,
    Combine(Binary),
}

/// An index worked out for one shape: a box to cut, and then what to look up in it.
pub(crate) struct Access {
    region: Vec<Span>,
    /// The box's shape, without the axes of single positions and with the new ones.
    shape: Vec<usize>,
    lookup: Option<Lookup>,
}

/// The index arrays of an access, merged into one that indexes one merged axis.
struct Lookup {
    /// Brings the indexed axes together, at `axis`.
    order: Vec<usize>,
    axis: usize,
    merged_shape: Vec<usize>,
    indices: Traced,
    /// The arrays that were merged, each with the extent of its axis.
    parts: Vec<(Traced, usize)>,
}

impl Access {
    #[track_caller]
    fn new(extents: &[usize], index: &[Index]) -> Self {
        Self::with_lookups(extents, index, |_, indices, extent| (indices, extent))
    }

    /// An access to a global array, and the least part of it to read.
    #[track_caller]
    pub fn to_input(extents: &[usize], index: &[Index]) -> (Self, Vec<Pick>) {
        let mut lists = Vec::new();
        let access = Self::with_lookups(extents, index, |axis, indices, extent| {
            let Some(wanted) = known_positions(indices, extent) else { return (indices, extent) };
            let list = Vec::from_iter(BTreeSet::from_iter(wanted.iter().copied()));
            let places = wanted.iter().map(|position| list.partition_point(|p| p < position));
            let narrowed = (same_shape(indices, places), list.len());
            lists.push((axis, Pick::List(list.into())));
            narrowed
        });
        let mut picks = Vec::from_iter(access.region.iter().copied().map(Pick::Span));
        lists.into_iter().for_each(|(axis, list)| picks[axis] = list);
        (access, picks)
    }

    /// `narrow` gets each index array with its axis and that axis's extent, and may replace both.
    #[track_caller]
    fn with_lookups(
        extents: &[usize],
        index: &[Index],
        mut narrow: impl FnMut(usize, Traced, usize) -> (Traced, usize),
    ) -> Self {
        let takes_axis = |item: &&Index| !matches!(item, Index::NewAxis | Index::Ellipsis);
        let (given, text) = (index.iter().filter(takes_axis).count(), ShapeText(extents));
        ensure!(given <= extents.len(), Bounds, "{given} indices are too many for shape {text}");
        let ellipses = index.iter().filter(|item| matches!(item, Index::Ellipsis)).count();
        ensure!(ellipses <= 1, Bounds, "an index can have only one ellipsis");

        let (mut region, mut shape, mut arrays) = (Vec::<Span>::new(), Vec::new(), Vec::new());
        for &item in index.iter().chain(&[Index::Ellipsis][ellipses..]) {
            let (axis, extent) = (region.len(), extents.get(region.len()).map_or(0, |n| *n));
            match item {
                Index::At(at) => region.push(Span { start: position(at, extent), step: 1, len: 1 }),
                Index::Range { start, stop, step } => {
                    region.push(span(start, stop, step, extent));
                    shape.push(region[axis].len);
                }
                Index::Array(indices) => {
                    let (indices, extent) = narrow(axis, indices, extent);
                    arrays.push((shape.len(), indices));
                    region.push((0..extent).into());
                    shape.push(extent);
                }
                Index::NewAxis => shape.push(1),
                Index::Ellipsis => {
                    let rest = &extents[axis..axis + extents.len() - given];
                    region.extend(rest.iter().map(|&extent| Span::from(0..extent)));
                    shape.extend(rest);
                }
            }
        }
        // As in NumPy, looked-up axes come first if a slice stands between them.
        let is_lookup = |item: &Index| matches!(item, Index::At(_) | Index::Array(_));
        let runs = index.split(|item| !is_lookup(item)).filter(|run| !run.is_empty()).count();
        let lookup = arrays.first().map(|&(first, _)| if runs > 1 { 0 } else { first });
        let lookup = lookup.map(|axis| Lookup::new(&shape, &arrays, axis));
        Self { region, shape, lookup }
    }

    /// Finishes reading, given the contents of the box.
    #[track_caller]
    pub fn finish(&self, contents: Traced) -> Traced {
        let contents = contents.reshape(&self.shape);
        match &self.lookup {
            Some(lookup) => lookup.merge(contents).gather(lookup.indices, lookup.axis),
            None => contents,
        }
    }
}

impl Lookup {
    fn new(shape: &[usize], arrays: &[(usize, Traced)], axis: usize) -> Self {
        let indexed = || arrays.iter().map(|&(axis, _)| axis);
        let mut order: Vec<_> = (0..shape.len()).filter(|i| indexed().all(|a| a != *i)).collect();
        let mut merged_shape: Vec<_> = order.iter().map(|&axis| shape[axis]).collect();
        merged_shape.insert(axis, indexed().map(|axis| shape[axis]).product());
        order.splice(axis..axis, indexed());

        let mut merged = None;
        for &(axis, indices) in arrays {
            let (indices, extent) = (from_start(indices, shape[axis]), shape[axis]);
            if arrays.len() > 1 && known_positions(indices, extent).is_none() {
                let message = format!("an index is out of bounds for an axis of size {extent}");
                insist(indices.ge(0) & indices.lt(extent), &message);
            }
            merged = Some(merged.map_or(indices, |outer: Traced| outer * extent + indices));
        }
        let parts = arrays.iter().map(|&(axis, indices)| (indices, shape[axis])).collect();
        Self { order, axis, merged_shape, indices: merged.expect("there is an index array"), parts }
    }

    /// Every element of the merged array, if all its parts are constants.
    #[track_caller]
    fn positions(&self) -> Option<Vec<usize>> {
        let (shape, mut merged) = (self.indices.shape(), vec![0; self.indices.size()]);
        for &(indices, extent) in &self.parts {
            let (known, own) = (known_positions(indices, extent)?, indices.shape());
            for (mut rest, position) in merged.iter_mut().enumerate() {
                let (mut at, mut stride) = (0, 1);
                for (len, own_len) in shape.iter().rev().zip(own.iter().rev()) {
                    at += rest % len % own_len * stride;
                    (rest, stride) = (rest / len, stride * own_len);
                }
                // One number may fill a constant.
                *position = *position * extent + known[at % known.len()];
            }
        }
        Some(merged)
    }

    fn merge(&self, x: Traced) -> Traced {
        x.permute(&self.order).reshape(&self.merged_shape)
    }

    fn unmerge(&self, x: Traced, shape: &[usize]) -> Traced {
        let mut back = Vec::from_iter(0..shape.len());
        back.sort_by_key(|&position| self.order[position]);
        x.reshape(&self.order.iter().map(|&axis| shape[axis]).collect::<Vec<_>>()).permute(&back)
    }
}

/// The positions that a constant array of integers stands for.
#[track_caller]
fn known_positions(indices: Traced, extent: usize) -> Option<Vec<usize>> {
    let numbers = indices.constants().filter(|_| indices.dtype() == DType::Int)?;
    Some(numbers.iter().map(|&number| position(number as isize, extent)).collect())
}

fn same_shape(indices: Traced, positions: impl IntoIterator<Item = usize>) -> Traced {
    let numbers: Vec<_> = positions.into_iter().map(|position| position as f64).collect();
    constant(DType::Int, &indices.shape(), &numbers)
}

#[track_caller]
fn from_start(indices: Traced, extent: usize) -> Traced {
    if let Some(positions) = known_positions(indices, extent) {
        return same_shape(indices, positions);
    }
    match indices.dtype() {
        DType::Int => select(indices.lt(0), indices + extent, indices),
        DType::Float => fail!(DType, "indices must be integers, not floats"),
        DType::Bool => fail!(DType, "a traced mask would give an array of unknown size; use where"),
    }
}

#[track_caller]
fn position(index: isize, extent: usize) -> usize {
    let inside = (-(extent as isize)..extent as isize).contains(&index);
    ensure!(inside, Bounds, "index {index} is out of bounds for an axis of size {extent}");
    index.rem_euclid(extent as isize) as usize
}

/// A slice with Python's defaults and clamping.
#[track_caller]
fn span(start: Option<isize>, stop: Option<isize>, step: isize, extent: usize) -> Span {
    ensure!(step != 0, Bounds, "a slice's step cannot be zero");
    let extent = extent as isize;
    let (first, end) = if step > 0 { (0, extent) } else { (extent - 1, -1) };
    let clamp =
        |at: isize| (if at < 0 { at + extent } else { at }).clamp(first.min(end), first.max(end));
    let (start, stop) = (start.map_or(first, clamp), stop.map_or(end, clamp));
    let len = (((stop - start) * step.signum()).max(0) as usize).div_ceil(step.unsigned_abs());
    Span { start: start.max(0) as usize, step: if len > 1 { step } else { 1 }, len }
}

impl Traced {
    /// NumPy's `x[index]`.
    #[track_caller]
    pub fn get(self, index: &[Index]) -> Traced {
        let access = Access::new(&self.shape(), index);
        access.finish(self.cut(&access.region))
    }

    /// A copy of this array after NumPy's `x[index] = values`. Of repeated indices, the last wins.
    #[track_caller]
    pub fn set(self, index: &[Index], values: impl Into<Traced>) -> Traced {
        self.store(index, values.into(), Store::Set)
    }

    /// A copy of this array after NumPy's `add.at(x, index, values)`. Repeated indices add up.
    #[track_caller]
    pub fn add_at(self, index: &[Index], values: impl Into<Traced>) -> Traced {
        self.store(index, values.into(), Store::Add)
    }

    /// A copy of this array after NumPy's `f.at(x, index, values)`, as for a product or a greatest.
    /// A constant index that repeats counts each time. A traced one that repeats fails the job.
    #[track_caller]
    pub fn combine_at(self, index: &[Index], f: Binary, values: impl Into<Traced>) -> Traced {
        self.store(index, values.into(), Store::Combine(f))
    }

    #[track_caller]
    pub fn take(self, indices: impl Into<Traced>, axis: isize) -> Traced {
        let axis = self.axis(axis);
        self.gather(from_start(indices.into(), self.shape()[axis]), axis)
    }

    /// Takes one element along an axis for each element of `indices`, which has as many axes.
    #[track_caller]
    pub fn take_along_axis(self, indices: Traced, axis: isize) -> Traced {
        let (axis, shape) = (self.axis(axis), self.shape());
        let axes = shape.len();
        ensure!(indices.shape().len() == axes, Shape, "the indices must have {axes} axes");
        let whole =
            |i: usize| crate::arange(shape[i]).reshape(&resized(&vec![1; axes], i, shape[i]));
        let index = (0..axes).map(|i| Index::Array(if i == axis { indices } else { whole(i) }));
        self.get(&index.collect::<Vec<_>>())
    }

    /// [`take`](Self::take), for indices that are not negative.
    #[track_caller]
    pub(crate) fn gather(self, indices: Traced, axis: usize) -> Traced {
        emit(Op::Gather { axis }, &[self, indices])
    }

    #[track_caller]
    pub(crate) fn scatter(self, indices: Traced, axis: usize, part: Traced, add: bool) -> Traced {
        emit(Op::Scatter { axis, add }, &[self, indices, part])
    }

    #[track_caller]
    pub(crate) fn slice(self, region: &[Span]) -> Traced {
        emit(Op::Slice(region.into()), &[self])
    }

    #[track_caller]
    pub(crate) fn update(self, region: &[Span], part: Traced, add: bool) -> Traced {
        emit(Op::Update { region: region.into(), add }, &[self, part])
    }

    /// The contents of a box, in the form that kernels fuse best: single layers are sliced, and
    /// then a stencil's trim is a window.
    fn cut(self, region: &[Span]) -> Traced {
        let shape = self.shape();
        let is_trim = |(span, &extent): (&Span, &usize)| {
            let trimmed = span.start.max(extent.saturating_sub(span.start + span.len));
            span.len == 1 || span.step == 1 && trimmed <= STENCIL_REACH
        };
        if !region.iter().zip(&*shape).all(is_trim) {
            return self.slice(region);
        }
        let layer = |(span, &extent): (&Span, &usize)| match span.len {
            1 => *span,
            _ => (0..extent).into(),
        };
        let layers: Vec<_> = region.iter().zip(&*shape).map(layer).collect();
        let is_whole = layers.iter().map(|span| &span.len).eq(&*shape);
        let offset = region.iter().zip(&layers).map(|(a, b)| (a.start - b.start) as isize);
        let extents: Vec<_> = region.iter().map(|span| span.len).collect();
        (if is_whole { self } else { self.slice(&layers) })
            .window(&Vec::from_iter(offset), &extents)
    }

    #[track_caller]
    fn store(self, index: &[Index], values: Traced, how: Store) -> Traced {
        let add = how == Store::Add;
        let Access { region, shape, lookup } = Access::new(&self.shape(), index);
        let box_shape: Vec<_> = region.iter().map(|span| span.len).collect();
        let Some(lookup) = lookup else {
            let is_scalar = values.shape().is_empty();
            let mut part = if is_scalar { values } else { values.fit(&shape).reshape(&box_shape) };
            if let Store::Combine(f) = how {
                part = self.cut(&region).binary(f, part);
            }
            return self.update(&region, part, add);
        };
        let Lookup { axis, indices, ref merged_shape, .. } = lookup;
        let place = [&merged_shape[..axis], &indices.shape(), &merged_shape[axis + 1..]].concat();
        let contents = lookup.merge(self.cut(&region).reshape(&shape));
        let contents = match how {
            Store::Combine(f) => contents.combine(&lookup, f, values.fit(&place)),
            Store::Set | Store::Add => contents.scatter(indices, axis, values.fit(&place), add),
        };
        let contents = lookup.unmerge(contents, &shape).reshape(&box_shape);
        let is_whole = *box_shape == *self.shape() && region.iter().all(|span| span.step == 1);
        if is_whole { contents } else { self.update(&region, contents, false) }
    }

    /// Works in rounds, in each of which no index repeats.
    #[track_caller]
    fn combine(mut self, lookup: &Lookup, f: Binary, values: Traced) -> Traced {
        let (shape, axis, indices) = (self.shape(), lookup.axis, lookup.indices.ravel());
        let values = values.reshape(&resized(&shape, axis, indices.size()));
        let Some(positions) = lookup.positions() else {
            let ones = full(&[indices.size()], 1);
            let visits = full(&[shape[axis]], 0).scatter(indices, 0, ones, true);
            insist(visits.le(1), "traced indices may repeat only in `set` and `add`");
            return self.scatter(
                indices,
                axis,
                self.gather(indices, axis).binary(f, values),
                false,
            );
        };
        let (mut rounds, mut visits) = (Vec::<Vec<usize>>::new(), vec![0; shape[axis]]);
        for (at, &position) in positions.iter().enumerate() {
            rounds.resize(rounds.len().max(visits[position] + 1), Vec::new());
            rounds[visits[position]].push(at);
            visits[position] += 1;
        }
        for round in rounds {
            let indices = Traced::from(&Vec::from_iter(round.iter().map(|&at| positions[at]))[..]);
            let part = self.gather(indices, axis).binary(f, values.gather(round[..].into(), axis));
            self = self.scatter(indices, axis, part, false);
        }
        self
    }

    /// Broadcasts as an assignment does, which also drops leading axes of extent 1.
    fn fit(self, shape: &[usize]) -> Traced {
        let own = self.shape();
        let spare = own.len().saturating_sub(shape.len());
        let ones = own[..spare].iter().take_while(|&&extent| extent == 1).count();
        self.reshape(&own[ones..]).broadcast_to(shape)
    }
}
