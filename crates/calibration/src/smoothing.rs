//! Smoothing that stops at coasts, at a cost that does not grow with its length.

use crate::vector::{Vector, each};
use serde::{Deserialize, Serialize};

/// Each round's part of the kernel's variance. A step along one axis leaves streaks beside an
/// island, so the rounds grow shorter, and each wipes out those of the round before.
const ROUNDS: [f64; 4] = [0.5, 0.35, 0.12, 0.03];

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
    /// not `wet` are joined only to each other.
    pub fn new(shape: &[usize], free: &[bool], wet: &[bool], lengths: &[f64]) -> Self {
        let smoothed = (0..shape.len()).filter(|&axis| lengths[axis] > 0.0);
        let axes = smoothed.map(|axis| Lines::new(shape, axis, lengths[axis], free, wet));
        let cells = free.iter().filter(|&&is_free| is_free).count();
        Self { axes: axes.filter(|lines| lines.runs().any(|run| run.len() > 1)).collect(), cells }
    }

    pub fn is_identity(&self) -> bool {
        self.axes.is_empty()
    }

    pub fn apply(&self, values: Vector) -> Vector {
        self.steps().fold(values, |values, (part, lines)| lines.diffuse(part, values))
    }

    pub fn transposed(&self, values: Vector) -> Vector {
        self.steps().rfold(values, |values, (part, lines)| lines.diffuse(part, values))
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
}

impl Lines {
    fn new(shape: &[usize], axis: usize, length: f64, free: &[bool], wet: &[bool]) -> Self {
        let mut count = 0;
        let counts = each(free.len(), |i| {
            count += usize::from(free[i]);
            count
        });
        let (extent, stride) = (shape[axis], shape[axis + 1..].iter().product::<usize>());
        let (mut order, mut edges) = (Vec::with_capacity(count), Vec::new());
        for line in 0..free.len() / extent {
            let first = line / stride * stride * extent + line % stride;
            for at in (first..).step_by(stride).take(extent).filter(|&at| free[at]) {
                if at == first || !free[at - stride] || wet[at - stride] != wet[at] {
                    edges.push(order.len());
                }
                order.push(counts[at] - 1);
            }
        }
        edges.push(order.len());
        Self { order, edges, length, extent }
    }

    fn runs(&self) -> impl Iterator<Item = &[usize]> {
        self.edges.windows(2).map(|ends| &self.order[ends[0]..ends[1]])
    }

    /// A symmetric tridiagonal solve in each run. Its factors depend only on the place in the run.
    fn diffuse(&self, part: f64, mut values: Vector) -> Vector {
        let coupling = part * self.length * self.length / 2.0;
        // A run's last pivot. The others are greater by the coupling. In this form nothing cancels.
        let next = |last: &f64| Some(1.0 + last * (coupling / (coupling + last)));
        let pivots = Vec::from_iter(std::iter::successors(Some(1.0), next).take(self.extent));
        let inverses = each(self.extent, |k| 1.0 / (coupling + pivots[k]));
        let mut line = Vec::new();
        for run in self.runs() {
            line.clear();
            line.extend(run.iter().map(|&cell| values[cell]));
            let last = run.len() - 1;
            for k in 0..last {
                line[k + 1] += coupling * inverses[k] * line[k];
            }
            line[last] /= pivots[last];
            for k in (0..last).rev() {
                line[k] = inverses[k] * line[k] + coupling * inverses[k] * line[k + 1];
            }
            run.iter().zip(&line).for_each(|(&cell, &x)| values[cell] = x);
        }
        values
    }
}
