//! Takes what leaves the fields from their rows. No result depends on how the rows are divided.

use crate::memory::Line;
use crate::points::Points;
use crate::row_folds::{Folds, RowFolds};
use crate::scans::{checksum, count, only};
use crate::{Cells, Layout};
use ebbtide_ir::{Array, ExactSum};
use ebbtide_kernels::rows::GROUP;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An exact sum is cheapest for so many terms at once.
const TERMS: usize = 1024;

pub enum Sink {
    Totals(usize, Mutex<Vec<ExactSum>>),
    Rows(RowFolds),
    Checksum(AtomicU64),
    /// Counts the elements that are not zero.
    Count(AtomicU64),
    Sample(Arc<Points>, Dense),
    Export(Cells, Dense),
}

/// An array that tasks fill, each in its own cells.
pub struct Dense {
    array: Array,
    first: *mut f64,
}

// SAFETY: no two tasks write one element, and the array is read only after all have ended.
unsafe impl Send for Dense {}
// SAFETY: as for `Send`.
unsafe impl Sync for Dense {}

impl Dense {
    pub fn zeros(len: usize) -> Self {
        let mut array = Array::filled(len, 0.0);
        Self { first: array.make_mut().as_mut_ptr(), array }
    }

    #[inline]
    fn write(&self, at: usize, len: usize, number: f64) {
        assert!(at < len);
        // SAFETY: `len` is the array's, and this cell is the calling task's own.
        unsafe { self.first.add(at).write(number) }
    }
}

/// What one task has taken so far.
#[derive(Default)]
pub struct Partial {
    sums: Vec<Terms>,
    number: u64,
}

/// A sum, and what has yet to be added to it.
#[derive(Default)]
struct Terms(ExactSum, Vec<f64>);

impl Terms {
    #[inline]
    fn add(&mut self, terms: &[f64]) {
        self.1.extend_from_slice(terms);
        self.settle();
    }

    /// The `nth` of every so many runs of a length.
    fn add_runs(&mut self, terms: &[f64], [nth, every]: [usize; 2], len: usize) {
        fn copy<const LEN: usize>(terms: &[f64], [nth, every]: [usize; 2], to: &mut Vec<f64>) {
            let runs = terms.as_chunks::<LEN>().0[nth..].iter().step_by(every);
            runs.for_each(|run| to.extend_from_slice(run));
        }
        // A call to copy one vector takes far longer than its sum.
        match len {
            4 => copy::<4>(terms, [nth, every], &mut self.1),
            GROUP => copy::<GROUP>(terms, [nth, every], &mut self.1),
            _ => terms.chunks(len).skip(nth).step_by(every).for_each(|run| self.1.extend(run)),
        }
        self.settle();
    }

    #[inline]
    fn settle(&mut self) {
        let Self(sum, waiting) = self;
        if waiting.len() >= TERMS {
            waiting.chunks_exact(TERMS).for_each(|terms| sum.add_slice(terms));
            waiting.drain(..waiting.len() - waiting.len() % TERMS);
        }
    }
}

/// What a sink has taken from the cells of some blocks.
#[derive(Serialize, Deserialize)]
pub enum Share {
    Sums(Vec<ExactSum>),
    Number(u64),
    /// Where each begins. All other elements are zeros.
    Runs(Vec<(usize, Vec<f64>)>),
    Rows(Folds),
}

impl Sink {
    pub fn array(&self) -> Option<&Array> {
        if let Self::Sample(_, it) | Self::Export(_, it) = self { Some(&it.array) } else { None }
    }

    pub fn take(
        &self,
        partial: &mut Partial,
        layout: &Layout,
        y: i32,
        x: Range<i32>,
        row: &[Line],
    ) {
        // The interfaces of one layer are a field of none.
        if row.is_empty() {
            return;
        }
        let ([rows, columns], layers) = (layout.frame, row.len() / x.len());
        let [top, left] = layout.place(y, x.start);
        let exact = layout.lanes(Cells::Exact, y, x.clone());
        let vector = layout.vector;
        let element = |layer, column| row.as_flattened()[vector.place(layers, layer, column)];
        match self {
            Self::Totals(totals, _) => {
                partial.sums.resize_with(*totals, Default::default);
                let (run, mut rest) = (layers / totals, row);
                for alike in exact.chunk_by(|&a, &b| a & b == !0) {
                    let groups = rest.split_off(..alike.len() * layers).expect("it has them");
                    if alike[0] != !0 {
                        for layer in 0..layers {
                            let line = only(alike[0], &vector.layer(groups, layer));
                            partial.sums[layer / run].add(&line);
                        }
                    } else if let [sum] = &mut partial.sums[..] {
                        sum.add(groups.as_flattened());
                    } else {
                        for (nth, sum) in partial.sums.iter_mut().enumerate() {
                            sum.add_runs(groups.as_flattened(), [nth, *totals], run * vector.0);
                        }
                    }
                }
            }
            Self::Rows(folds) => folds.take(vector, [top, rows], exact, row),
            Self::Checksum(_) => {
                let place = top * columns.div_ceil(GROUP) + left / GROUP;
                partial.number = partial.number.wrapping_add(checksum(vector, place, exact, row));
            }
            Self::Count(_) => partial.number += count(vector, exact, row),
            Self::Sample(points, samples) => {
                for [point, group, lane] in points.within(layout, y, x) {
                    for layer in (0..layers).filter(|_| exact[group] >> lane & 1 == 1) {
                        let (at, len) = (layer * points.len() + point, layers * points.len());
                        samples.write(at, len, element(layer, group * GROUP + lane));
                    }
                }
            }
            Self::Export(cells, dense) => {
                let wanted = layout.lanes(*cells, y, x.clone());
                for layer in 0..layers {
                    let first = (layer * rows + top) * columns + left;
                    for (group, &lanes) in wanted.iter().enumerate() {
                        for lane in (0..GROUP).filter(|lane| lanes >> lane & 1 == 1) {
                            let (at, len) = (first + group * GROUP + lane, layers * rows * columns);
                            dense.write(at, len, element(layer, group * GROUP + lane));
                        }
                    }
                }
            }
        }
    }

    pub fn commit(&self, partial: Partial) {
        match self {
            Self::Totals(_, sums) => {
                for (total, Terms(mut sum, terms)) in partial.sums.into_iter().enumerate() {
                    sum.add_slice(&terms);
                    sums.lock()[total].merge(&sum);
                }
            }
            Self::Checksum(sum) | Self::Count(sum) => _ = sum.fetch_add(partial.number, Relaxed),
            Self::Rows(_) | Self::Sample(..) | Self::Export(..) => {}
        }
    }

    /// Once its sweep has ended, as for the two that follow.
    pub fn share(&self) -> Share {
        match self {
            Self::Totals(_, sums) => Share::Sums(sums.lock().clone()),
            Self::Rows(folds) => Share::Rows(folds.share()),
            Self::Checksum(sum) | Self::Count(sum) => Share::Number(sum.load(Relaxed)),
            Self::Sample(_, dense) | Self::Export(_, dense) => {
                let (mut runs, mut start, is_zero) = (Vec::new(), 0, |x: &f64| x.to_bits() == 0);
                for run in dense.array.chunk_by(|a, b| is_zero(a) == is_zero(b)) {
                    runs.extend((!is_zero(&run[0])).then(|| (start, run.to_vec())));
                    start += run.len();
                }
                Share::Runs(runs)
            }
        }
    }

    /// Adds the share of other blocks, or gives `None` if it is of another sink.
    pub fn add(&self, share: Share) -> Option<()> {
        match (self, share) {
            (Self::Totals(totals, own), Share::Sums(sums)) if *totals == sums.len() => {
                own.lock().iter_mut().zip(&sums).for_each(|(own, sum)| own.merge(sum));
            }
            (Self::Rows(own), Share::Rows(folds)) => own.add(folds)?,
            (Self::Checksum(own) | Self::Count(own), Share::Number(number)) => {
                own.fetch_add(number, Relaxed);
            }
            (Self::Sample(_, dense) | Self::Export(_, dense), Share::Runs(runs)) => {
                let len = dense.array.len();
                for (start, run) in runs {
                    len.checked_sub(start)?.checked_sub(run.len())?;
                    (start..).zip(run).for_each(|(at, number)| dense.write(at, len, number));
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// The same for the share of all blocks, which has this one's in it.
    pub fn set(&self, share: Share) -> Option<()> {
        match self {
            Self::Totals(_, own) => own.lock().fill(ExactSum::default()),
            Self::Rows(own) => own.clear(),
            Self::Checksum(own) | Self::Count(own) => own.store(0, Relaxed),
            Self::Sample(..) | Self::Export(..) => {}
        }
        self.add(share)
    }

    /// Once it has all blocks' shares. A checksum or a count is the bits of one element.
    pub fn result(&self) -> Array {
        match self {
            Self::Totals(_, sums) => {
                Vec::from_iter(sums.lock().iter().map(ExactSum::round))[..].into()
            }
            Self::Rows(folds) => folds.result(),
            Self::Checksum(sum) | Self::Count(sum) => {
                Array::scalar(f64::from_bits(sum.load(Relaxed)))
            }
            Self::Sample(_, dense) | Self::Export(_, dense) => dense.array.clone(),
        }
    }
}
