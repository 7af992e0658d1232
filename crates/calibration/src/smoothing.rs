//! Smoothing that stops at coasts, at a cost that does not grow with its length.

use crate::vector::{GRAIN, Vector, each};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::array::from_fn;
use std::marker::PhantomData;

/// Each round's part of the kernel's variance. A step along one axis leaves streaks beside an
/// island, so the rounds grow shorter, and each wipes out those of the round before.
const ROUNDS: [f64; 4] = [0.5, 0.35, 0.12, 0.03];
/// Each cell of a solve waits for the one before, so this many runs of a field are solved abreast.
const ABREAST: usize = 8;
/// They are those of like length among so many neighbours.
const SORTED: usize = 64;

/// Diffuses the values of a field's free cells, by implicit steps along one axis at a time.
///
/// A result is a weighted mean of the values that water joins it to, so it never leaves their range.
#[derive(Clone, Serialize, Deserialize)]
pub struct Smoother {
    axes: Vec<Lines>,
    cells: usize,
}

impl Smoother {
    /// `lengths` is the kernel's standard deviation along each axis, in cells. Free cells that are
    /// not `wet` are joined only to each other. The two ends of a `periodic` axis are neighbours.
    pub fn new(
        shape: &[usize],
        free: &[bool],
        wet: &[bool],
        lengths: &[f64],
        periodic: &[usize],
    ) -> Self {
        let smoothed = (0..shape.len()).filter(|&axis| lengths[axis] > 0.0);
        let axes = smoothed.map(|axis| {
            Lines::new(shape, axis, lengths[axis], periodic.contains(&axis), free, wet)
        });
        let cells = free.iter().filter(|&&is_free| is_free).count();
        Self { axes: axes.filter(|lines| lines.runs().any(|run| run.len() > 1)).collect(), cells }
    }

    pub fn is_identity(&self) -> bool {
        self.axes.is_empty()
    }

    pub fn apply(&self, mut values: Vector) -> Vector {
        self.apply_to(&mut values);
        values
    }

    pub fn transposed(&self, mut values: Vector) -> Vector {
        self.apply_transposed_to(&mut values);
        values
    }

    pub(crate) fn apply_to(&self, values: &mut [f64]) {
        self.steps().for_each(|(part, lines)| lines.diffuse(part, values));
    }

    pub(crate) fn apply_transposed_to(&self, values: &mut [f64]) {
        self.steps().rev().for_each(|(part, lines)| lines.diffuse(part, values));
    }

    /// What [`Self::apply`] gives, for several fields whose values lie side by side in each cell.
    pub(crate) fn apply_to_each<const N: usize>(&self, fields: &mut [[f64; N]]) {
        self.steps().for_each(|(part, lines)| lines.diffuse_each(part, fields));
    }

    fn steps(&self) -> impl DoubleEndedIterator<Item = (f64, &Lines)> {
        ROUNDS.into_iter().flat_map(|part| self.axes.iter().map(move |lines| (part, lines)))
    }
}

/// The free cells along one axis, in runs that reach from coast to coast.
#[derive(Clone, Serialize, Deserialize)]
struct Lines {
    order: Vec<usize>,
    /// Where in `order` each run starts, and the last one ends.
    edges: Vec<usize>,
    length: f64,
    extent: usize,
    is_periodic: bool,
}

impl Lines {
    fn new(
        shape: &[usize],
        axis: usize,
        length: f64,
        is_periodic: bool,
        free: &[bool],
        wet: &[bool],
    ) -> Self {
        let mut count = 0;
        let counts = Vec::from_iter(free.iter().map(|&is_free| {
            count += usize::from(is_free);
            count
        }));
        let (extent, stride) = (shape[axis], shape[axis + 1..].iter().product::<usize>());
        let (mut order, mut edges) = (Vec::with_capacity(count), Vec::new());
        for line in 0..free.len() / extent {
            let first = line / stride * stride * extent + line % stride;
            let at = |k: usize| first + k % extent * stride;
            let begins_a_run = |k: usize| {
                let before = at(k + extent - 1);
                !free[before] || wet[before] != wet[at(k)]
            };
            // A line that wraps is walked from a coast, if it has one.
            let start = (0..extent).find(|&k| !is_periodic || begins_a_run(k)).unwrap_or(0);
            for k in (start..start + extent).filter(|&k| free[at(k)]) {
                if k == start || begins_a_run(k) {
                    edges.push(order.len());
                }
                order.push(counts[at(k)] - 1);
            }
        }
        edges.push(order.len());
        Self { order, edges, length, extent, is_periodic }
    }

    fn runs(&self) -> impl Iterator<Item = &[usize]> {
        self.edges.windows(2).map(|ends| &self.order[ends[0]..ends[1]])
    }

    fn run(&self, number: usize) -> &[usize] {
        &self.order[self.edges[number]..self.edges[number + 1]]
    }

    /// Calls `solve` with the first of every `count` runs, on all cores, and with room for a line.
    fn in_parallel<T: Send>(&self, count: usize, solve: impl Fn(&mut Vec<T>, usize) + Sync) {
        let groups = (self.edges.len() - 1).div_ceil(count);
        let numbers = self.order.len() * size_of::<T>() / size_of::<f64>() / count.min(ABREAST);
        let least = (groups * GRAIN).div_ceil(numbers);
        let firsts = (0..groups).into_par_iter().with_min_len(least).map(|group| group * count);
        firsts.for_each_init(Vec::new, &solve);
    }

    fn diffuse(&self, part: f64, values: &mut [f64]) {
        let (factors, cells) = (Factors::new(part, self), Cells::new(values));
        self.in_parallel(SORTED, |line: &mut Vec<[f64; ABREAST]>, first| {
            let numbers = first..(first + SORTED).min(self.edges.len() - 1);
            let mut runs = Vec::from_iter(numbers.map(|number| self.run(number)));
            runs.sort_by_key(|run| run.len());
            for some in runs.rchunks(ABREAST) {
                // A run that fills up the lanes is only solved twice.
                let runs: [_; ABREAST] = from_fn(|lane| some[lane.min(some.len() - 1)]);
                let (lengths, shortest) = (runs.map(<[usize]>::len), runs[0].len());
                let (starts, rests) = (runs.map(|x| &x[..shortest]), runs.map(|x| &x[shortest..]));
                // SAFETY: a cell is in one run, and a run is in one call.
                let read = |cell: usize| unsafe { *cells.at(cell) };
                // SAFETY: as above.
                let write = |cell: usize, x: f64| unsafe { *cells.at(cell) = x };
                line.clear();
                line.extend((0..shortest).map(|k| from_fn(|lane| read(starts[lane][k]))));
                line.resize(lengths[ABREAST - 1], [0.0; ABREAST]);
                for (lane, rest) in rests.iter().enumerate() {
                    line[shortest..].iter_mut().zip(*rest).for_each(|(x, &at)| x[lane] = read(at));
                }
                factors.solve(line, lengths);
                for (k, x) in line[..shortest].iter().enumerate() {
                    (0..ABREAST).for_each(|lane| write(starts[lane][k], x[lane]));
                }
                for (lane, rest) in rests.iter().enumerate() {
                    line[shortest..].iter().zip(*rest).for_each(|(x, &at)| write(at, x[lane]));
                }
            }
        });
    }

    fn diffuse_each<const N: usize>(&self, part: f64, fields: &mut [[f64; N]]) {
        let (factors, cells) = (Factors::new(part, self), Cells::new(fields));
        self.in_parallel(1, |line: &mut Vec<[f64; N]>, number| {
            let run = self.run(number);
            line.clear();
            // SAFETY: a cell is in one run, and a run is in one call.
            line.extend(run.iter().map(|&cell| unsafe { *cells.at(cell) }));
            factors.solve(line, [run.len(); N]);
            // SAFETY: as above.
            run.iter().zip(line).for_each(|(&cell, x)| unsafe { *cells.at(cell) = *x });
        });
    }
}

/// Of a symmetric tridiagonal matrix. They depend only on a cell's place in its run.
struct Factors {
    coupling: f64,
    /// A run's last pivot. The others are greater by the coupling. In this form nothing cancels.
    pivots: Vector,
    inverses: Vector,
    /// For a run that goes right round a periodic axis: what the link between its ends takes from each
    /// cell, for each unit by which the first would exceed the last. This is Sherman and Morrison's formula.
    closing: Vector,
}

impl Factors {
    fn new(part: f64, lines: &Lines) -> Self {
        let coupling = part * lines.length * lines.length / 2.0;
        let next = |last: &f64| Some(1.0 + last * (coupling / (coupling + last)));
        let pivots = Vec::from_iter(std::iter::successors(Some(1.0), next).take(lines.extent));
        let inverses = each(lines.extent, |k| 1.0 / (coupling + pivots[k]));
        let mut factors = Self { coupling, pivots, inverses, closing: Vec::new() };
        if let (true, n @ 2..) = (lines.is_periodic, lines.extent) {
            let mut ends = vec![[0.0]; n];
            (ends[0], ends[n - 1]) = ([1.0], [-1.0]);
            factors.solve(&mut ends, [n]);
            // It is odd about the middle, but for its rounding.
            let odd = each(n, |k| coupling * (ends[k][0] - ends[n - 1 - k][0]) / 2.0);
            factors.closing = each(n, |k| odd[k] / (1.0 + 2.0 * odd[0]));
        }
        factors
    }

    /// Solves several runs abreast, of which the longest fills the line.
    fn solve<const N: usize>(&self, line: &mut [[f64; N]], lengths: [usize; N]) {
        let mut latest = line[0];
        for (cell, inverse) in line[1..].iter_mut().zip(&self.inverses) {
            let carried = self.coupling * inverse;
            latest = from_fn(|lane| cell[lane] + carried * latest[lane]);
            *cell = latest;
        }
        let shortest = lengths.into_iter().fold(line.len(), usize::min);
        for (k, cell) in line.iter_mut().enumerate().rev() {
            let (inverse, carried) = (self.inverses[k], self.coupling * self.inverses[k]);
            latest = from_fn(|lane| inverse * cell[lane] + carried * latest[lane]);
            if k + 1 >= shortest && lengths.contains(&(k + 1)) {
                // What a lane held beyond its run's end is dropped here.
                let last = |lane: usize| cell[lane] / self.pivots[k];
                latest =
                    from_fn(|lane| if lengths[lane] == k + 1 { last(lane) } else { latest[lane] });
            }
            *cell = latest;
        }
        if line.len() == self.closing.len() {
            let (first, last, n) = (line[0], line[line.len() - 1], line.len());
            let steps: [f64; N] =
                from_fn(|lane| if lengths[lane] == n { first[lane] - last[lane] } else { 0.0 });
            for (cell, part) in line.iter_mut().zip(&self.closing) {
                *cell = from_fn(|lane| cell[lane] - part * steps[lane]);
            }
        }
    }
}

/// A field whose runs are changed by different threads.
struct Cells<'a, T>(*mut T, usize, PhantomData<&'a mut [T]>);

// SAFETY: it gives out only pointers, whose users see to it that no two threads have one cell.
unsafe impl<T: Send> Sync for Cells<'_, T> {}

impl<'a, T> Cells<'a, T> {
    fn new(cells: &'a mut [T]) -> Self {
        Self(cells.as_mut_ptr(), cells.len(), PhantomData)
    }

    fn at(&self, cell: usize) -> *mut T {
        assert!(cell < self.1);
        self.0.wrapping_add(cell)
    }
}
