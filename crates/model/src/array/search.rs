//! Sorting, searching and interpolation.

use crate::error::ensure;
use crate::{Traced, arange, full, insist, select, trace};
use ebbtide_ir::{DType, ShapeText};

/// As a part of the nearest interval: a clock that adds up its steps may pass a series' end by so much.
const ROUNDING: f64 = 1e-6;

/// Which side of its equals a value is placed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
}

/// Whether `a` sorts strictly before `b`. NaNs go last.
fn precedes(a: Traced, b: Traced) -> Traced {
    a.lt(b) | b.isnan() & !a.isnan()
}

/// A series at `time`, linear between the records on either side of it. `times` ascends, and
/// `read` gives the record with a traced number, so only two records are held at once.
#[track_caller]
pub fn interpolate_in_time(
    times: Traced,
    time: impl Into<Traced>,
    mut read: impl FnMut(Traced) -> Traced,
) -> Traced {
    let (time, count) = (time.into(), times.length());
    ensure!(count > 1 && time.shape().is_empty(), Shape, "expected several times, and one to find");
    insist(times.diff(0).gt(0), "the times of a series must ascend");
    let [first, second, last_but_one, last] = [0, 1, -2, -1].map(|at| times.take(at, 0));
    let covered = (first - time).le(ROUNDING * (second - first))
        & (time - last).le(ROUNDING * (last - last_but_one));
    insist(covered, "the time is outside those of the series");
    let within = select(time.lt(first), first, select(time.gt(last), last, time));
    let time = time - (time - within).stop_gradient();
    let record = times.interval(time);
    let (low, high) = (times.gather(record, 0), times.gather(record + 1, 0));
    let weight = (time - low) / (high - low);
    blend(read(record), read(record + 1), weight)
}

/// Exact at both ends, where the other end may be a NaN. The weight then has no slope.
fn blend(before: Traced, after: Traced, weight: Traced) -> Traced {
    let weight = select(before.isnan() | after.isnan(), weight.stop_gradient(), weight);
    let known = |x: Traced, unused: f64| select(weight.eq(unused) & x.isnan(), 0.0, x);
    (1.0 - weight) * known(before, 1.0) + weight * known(after, 0.0)
}

impl Traced {
    #[track_caller]
    fn length(self) -> usize {
        let shape = self.shape();
        ensure!(shape.len() == 1, Shape, "expected one axis, not shape {}", ShapeText(&shape));
        shape[0]
    }

    /// Where each of `values` would go in this ascending array.
    #[track_caller]
    pub fn searchsorted(self, values: impl Into<Traced>, side: Side) -> Traced {
        let (values, count) = (values.into(), self.length());
        let mut passed = full(&values.shape(), 0);
        for stride in (0..usize::BITS - count.leading_zeros()).rev().map(|level| 1usize << level) {
            let further = (passed + stride).minimum(count);
            let last = self.gather(further - 1, 0);
            let passes = match side {
                Side::Left => precedes(last, values),
                Side::Right => !precedes(values, last),
            };
            passed = select(passes, further, passed);
        }
        passed
    }

    /// The interval of this ascending array that is nearest to each `x`.
    fn interval(self, x: Traced) -> Traced {
        (self.searchsorted(x, Side::Right) - 1).clip(0, self.length() - 2)
    }

    /// NumPy's `interp`: the line through `(knots, values)` at these points, level past its ends.
    #[track_caller]
    pub fn interp(self, knots: Traced, values: Traced) -> Traced {
        let (count, given) = (knots.length(), values.length());
        ensure!(count == given && count > 0, Shape, "{count} knots were given {given} values");
        let (first, last) = (values.take(0, 0).cast(DType::Float), values.take(-1, 0));
        if count == 1 {
            return first.broadcast_to(&self.shape());
        }
        insist(knots.diff(0).ge(0), "the knots of an interpolation must ascend");
        let start = knots.interval(self);
        let (low, high) = (knots.gather(start, 0), knots.gather(start + 1, 0));
        let (before, after) = (values.gather(start, 0), values.gather(start + 1, 0));
        // NumPy's own arithmetic, with its second thoughts where an end is not finite.
        let slope = (after - before) / (high - low);
        let (rising, falling) = (slope * (self - low) + before, slope * (self - high) + after);
        let line = select(rising.isnan() | self.eq(high), falling, rising);
        let is_level = self.eq(low) | before.eq(after) & !self.isnan();
        let at_end = select(self.eq(high), after, select(is_level, before, line));
        let inside = select(slope.isfinite(), line, at_end);
        select(self.lt(knots.take(0, 0)), first, select(self.gt(knots.take(-1, 0)), last, inside))
    }

    /// This array between its cells, at fractional positions along its last two axes. Derivatives
    /// reach the positions too. A position outside the array fails the job. A field of a grid that
    /// has land is refused, and needs [`bilinear_in`](Self::bilinear_in).
    #[track_caller]
    pub fn bilinear(self, y: impl Into<Traced>, x: impl Into<Traced>) -> Traced {
        let shape = self.shape();
        ensure!(
            !trace::with(|recorder| recorder.coasts.iter().any(|coast| shape.ends_with(coast))),
            Shape,
            "this field has the shape of one on a grid with land, which `bilinear` would mix in. Say which of its cells to use, \
             as in `wet=grid.read_padded(mask) > 0`, or `wet=True` for all. In Rust, call `bilinear_in`"
        );
        self.bilinear_in(true, y, x)
    }

    /// As [`bilinear`](Self::bilinear), with the weights shared among the cells where `wet` is
    /// positive. A position with no such cell around it fails the job.
    #[track_caller]
    pub fn bilinear_in(
        self,
        wet: impl Into<Traced>,
        y: impl Into<Traced>,
        x: impl Into<Traced>,
    ) -> Traced {
        let (wet, y, x) = (wet.into(), y.into(), x.into());
        if wet.known().is_some_and(|wet| wet > 0.0) {
            return self.between(y, x);
        }
        let (wet, shape) = (wet.gt(0), self.shape());
        let (given, wanted) = (wet.shape(), ShapeText(&shape));
        let fits = given.len() > 1 && shape.ends_with(&given);
        ensure!(fits, Shape, "`wet` has shape {}, but the field has {wanted}", ShapeText(&given));
        // The weights have the field's gaps, so that both lose the same slopes beside them.
        let water = select(wet, self, 0.0);
        let weight = select(water.isnan(), f64::NAN, wet.cast(DType::Float)).between(y, x);
        insist(!weight.le(0), "a position to interpolate at has only land around it");
        water.between(y, x) / weight
    }

    #[track_caller]
    fn between(self, y: Traced, x: Traced) -> Traced {
        let shape = self.shape();
        let (ny, nx) = (shape[self.axis(-2)], shape[self.axis(-1)]);
        let split = |position: Traced, extent: usize| {
            let inside = position.ge(0) & position.le(extent as f64 - 1.0);
            insist(inside, "a position to interpolate at is outside the array");
            let cell = position.cast(DType::Int).minimum(extent.saturating_sub(2));
            (cell, position - cell, usize::from(extent > 1))
        };
        let ((row, up, rows), (column, along, columns)) = (split(y, ny), split(x, nx));
        let (layers, first) = (&shape[..shape.len() - 2], row * nx + column);
        let cells = self.reshape(&[layers, &[ny * nx]].concat());
        let at = |offset: usize| cells.gather(first + offset, layers.len());
        let [low, high] = [0, rows * nx].map(|offset| [at(offset), at(offset + columns)]);
        // A gap in one row must not leave the position a part of its slope, from the other.
        let has_gap = |[a, b]: [Traced; 2], unused: f64| (a.isnan() | b.isnan()) & !up.eq(unused);
        let along = select(has_gap(low, 1.0) | has_gap(high, 0.0), along.stop_gradient(), along);
        let [low, high] = [low, high].map(|[before, after]| blend(before, after, along));
        blend(low, high, up)
    }

    /// The positions that sort an axis. Equal elements keep their order, and NaNs go last.
    #[track_caller]
    pub fn argsort(self, axis: isize) -> Traced {
        let mut keys = self.stop_gradient().moveaxis(axis, -1);
        let (last, count) = (keys.axis(-1), self.shape()[self.axis(axis)]);
        let mut order = arange(count).broadcast_to(&keys.shape());
        // A bitonic network whose comparisons all ascend, so that it takes any length.
        let merges = (0..count.next_power_of_two().ilog2()).map(|level| {
            [(2usize << level) - 1].into_iter().chain((0..level).rev().map(|bit| 1 << bit))
        });
        for flip in merges.flatten() {
            let partners = (0..count).map(|i| if i ^ flip < count { i ^ flip } else { i });
            let partners = Traced::from(&Vec::from_iter(partners)[..]);
            let (other_keys, others) = (keys.gather(partners, last), order.gather(partners, last));
            let other_first =
                precedes(other_keys, keys) | !precedes(keys, other_keys) & others.lt(order);
            let swap = other_first.eq(arange(count).lt(partners));
            (keys, order) = (select(swap, other_keys, keys), select(swap, others, order));
        }
        order.moveaxis(-1, axis)
    }

    #[track_caller]
    pub fn sort(self, axis: isize) -> Traced {
        self.take_along_axis(self.argsort(axis), axis)
    }
}
