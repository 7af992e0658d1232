//! Takes what leaves the fields from their rows. No result depends on how the rows are divided.

use crate::area::{lanes, mask};
use crate::memory::Line;
use crate::points::Points;
use crate::{Cells, Layout};
use ebbtide_ir::{Array, ExactSum};
use ebbtide_kernels::rows::{GROUP, Lanes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An exact sum is cheapest for so many terms at once.
const TERMS: usize = 1024;

pub enum Sink {
    Totals(usize, Mutex<Vec<ExactSum>>),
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
    sums: Vec<(ExactSum, Vec<Line>)>,
    number: u64,
}

/// What a sink has taken from the cells of some blocks.
#[derive(Serialize, Deserialize)]
pub enum Share {
    Sums(Vec<ExactSum>),
    Number(u64),
    /// Where each begins. All other elements are zeros.
    Runs(Vec<(usize, Vec<f64>)>),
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
                let run = layers / totals;
                for (&lanes, lines) in exact.iter().zip(row.chunks(layers)) {
                    for (total, (sum, terms)) in partial.sums.iter_mut().enumerate() {
                        for layer in total * run..(total + 1) * run {
                            let line = vector.layer(lines, layer);
                            terms.push(if lanes == !0 { line } else { only(lanes, &line) });
                            if terms.len() * GROUP == TERMS {
                                sum.add_slice(terms.as_flattened());
                                terms.clear();
                            }
                        }
                    }
                }
            }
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
                for (total, (mut sum, terms)) in partial.sums.into_iter().enumerate() {
                    sum.add_slice(terms.as_flattened());
                    sums.lock()[total].merge(&sum);
                }
            }
            Self::Checksum(sum) | Self::Count(sum) => _ = sum.fetch_add(partial.number, Relaxed),
            Self::Sample(..) | Self::Export(..) => {}
        }
    }

    /// Once its sweep has ended, as for the two that follow.
    pub fn share(&self) -> Share {
        match self {
            Self::Totals(_, sums) => Share::Sums(sums.lock().clone()),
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
            Self::Checksum(sum) | Self::Count(sum) => {
                Array::scalar(f64::from_bits(sum.load(Relaxed)))
            }
            Self::Sample(_, dense) | Self::Export(_, dense) => dense.array.clone(),
        }
    }
}

#[inline(always)]
fn only<T: Copy + Default>(lanes: u8, line: &[T; GROUP]) -> [T; GROUP] {
    std::array::from_fn(|lane| if lanes >> lane & 1 == 1 { line[lane] } else { T::default() })
}

/// Those of a group, with zeros in its other lanes.
#[inline(always)]
fn elements(vector: Lanes, lanes: u8, group: &[Line]) -> impl Iterator<Item = f64> {
    (0..group.len()).flat_map(move |layer| only(lanes, &vector.layer(group, layer)))
}

/// A sum over columns, in each of which every step is one to one, so that any one changed element
/// shows. All NaNs count as one, because their bits depend on how a kernel was compiled.
#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn checksum(vector: Lanes, place: usize, exact: &[u8], row: &[Line]) -> u64 {
    match vector.0 {
        2 => checksum_by::<2>(place, exact, row),
        4 => checksum_by::<4>(place, exact, row),
        _ => checksum_by::<GROUP>(place, exact, row),
    }
}

/// It reads whole vectors in the order in which they lie. With the width chosen inside the loop,
/// the compiler would piece each together from single numbers.
#[inline(always)]
fn checksum_by<const LANES: usize>(place: usize, exact: &[u8], row: &[Line]) -> u64 {
    // Each layer of a column waits for the one before, so several vectors go abreast.
    const ABREAST: usize = 4;
    let (vectors, layers) = (row.as_flattened().as_chunks::<LANES>().0, row.len() / exact.len());
    let (count, mut sums) = (exact.len() * GROUP / LANES, [0u64; LANES]);
    for first in (0..count).step_by(ABREAST) {
        let (mut columns, mut hashes) = ([&vectors[..layers]; ABREAST], [[0u64; LANES]; ABREAST]);
        for nth in 0..ABREAST {
            columns[nth] = &vectors[(first + nth).min(count - 1) * layers..][..layers];
            let column = place * GROUP + (first + nth) * LANES;
            hashes[nth] = std::array::from_fn(|lane| (column + lane) as u64);
        }
        for layer in 0..layers {
            for (hashes, column) in hashes.iter_mut().zip(columns) {
                for (hash, x) in hashes.iter_mut().zip(column[layer]) {
                    let bits = if x.is_nan() { !0 } else { x.to_bits() };
                    *hash = hash.wrapping_add(bits).rotate_left(23);
                }
            }
        }
        for (nth, hashes) in hashes.iter().enumerate() {
            let column = (first + nth) * LANES;
            let lanes = exact.get(column / GROUP).map_or(0, |lanes| lanes >> (column % GROUP));
            let wanted = &LANE_MASKS[usize::from(lanes)];
            for ((sum, hash), &wanted) in sums.iter_mut().zip(hashes).zip(wanted) {
                *sum = sum.wrapping_add((hash ^ hash >> 29) & i64::from(wanted) as u64);
            }
        }
    }
    sums.into_iter().fold(0, u64::wrapping_add)
}

/// For each set of lanes, all ones in those and zeros in the others.
static LANE_MASKS: [[i8; GROUP]; 256] = {
    let (mut masks, mut at) = ([[0; GROUP]; 256], 0);
    while at < 256 * GROUP {
        masks[at / GROUP][at % GROUP] = -(((at / GROUP) >> (at % GROUP) & 1) as i8);
        at += 1;
    }
    masks
};

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn count(vector: Lanes, exact: &[u8], row: &[Line]) -> u64 {
    let flat = row.as_flattened();
    if flat.iter().fold(0, |any, x| any | x.to_bits() << 1) == 0 {
        return 0;
    }
    let groups = exact.iter().zip(row.chunks(row.len() / exact.len()));
    let cells = groups.flat_map(|(&lanes, lines)| elements(vector, lanes, lines));
    cells.filter(|&x| x != 0.0).count() as u64
}

/// Whether every exact cell in some `columns` of these groups is finite. Other NaNs become zeros,
/// which is what any cotangent is there, since a later sweep could shift them onto exact cells and
/// take them for right.
#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn verify(vector: Lanes, exact: &[u8], columns: Range<i32>, row: &mut [Line]) -> bool {
    // The greatest exponent alone carries into the sign.
    let flagged = |x: &f64| (x.to_bits() & 0x7ff << 52) + (1 << 52);
    if row.as_flattened().iter().fold(0, |any, x| any | flagged(x)) >> 63 == 0 {
        return true;
    }
    let wanted = (0..).zip(exact).map(|(group, exact)| exact & mask(lanes(group, &columns)));
    let mut groups = wanted.zip(row.chunks(row.len() / exact.len()));
    let is_finite = groups.all(|(lanes, lines)| elements(vector, lanes, lines).all(f64::is_finite));
    row.as_flattened_mut().iter_mut().for_each(|x| *x = if x.is_nan() { 0.0 } else { *x });
    is_finite
}
