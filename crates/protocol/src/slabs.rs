//! Where an input's elements are in its upload, and how each is written.
//!
//! An array that its client holds is uploaded as doubles in row-major order. In that order a chunk of
//! long forcing has whole records, and every machine would need every chunk. So a streamed input is cut
//! into *slabs* of records, and each record into *bands*. A slab has the first band of all its records,
//! then the second band of them all, and so on.

use ebbtide_contract::Stretch;
use ebbtide_store::{CHUNK_BYTES, Sections};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

// Stored inputs depend on these three.
const SLAB_BYTES: usize = 64 << 20;
const BANDS: usize = 128;
const LEAST_BAND: usize = 512;

/// How the elements of a streamed input are kept. A model always sees them as doubles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Precision {
    Double,
    Single,
    /// Integers of 16 bits. The scale and the offset are the bits of doubles.
    Packed {
        scale_bits: u64,
        offset_bits: u64,
        missing: i16,
    },
}

impl Precision {
    /// The integer `n` stands for `n * scale + offset`, and `missing` for NaN.
    pub fn packed(scale: f64, offset: f64, missing: i16) -> Self {
        Self::Packed { scale_bits: scale.to_bits(), offset_bits: offset.to_bits(), missing }
    }

    pub fn bytes(self) -> usize {
        match self {
            Self::Double => 8,
            Self::Single => 4,
            Self::Packed { .. } => 2,
        }
    }

    /// Tells whether every element will be read back as it is.
    #[must_use]
    pub fn narrow(self, elements: &[f64], into: &mut [u8]) -> bool {
        fn each<const N: usize>(
            elements: &[f64],
            into: &mut [u8],
            narrow: impl Fn(f64) -> ([u8; N], f64),
        ) -> bool {
            elements.iter().zip(into.as_chunks_mut().0).fold(true, |is_exact, (&x, bytes)| {
                let back;
                (*bytes, back) = narrow(x);
                is_exact & ((back.to_bits() == x.to_bits()) | x.is_nan())
            })
        }
        match self {
            Self::Double => each(elements, into, |x| (x.to_le_bytes(), x)),
            Self::Single => each(elements, into, |x| ((x as f32).to_le_bytes(), (x as f32).into())),
            Self::Packed { scale_bits, offset_bits, missing } => {
                let [scale, offset] = [scale_bits, offset_bits].map(f64::from_bits);
                each(elements, into, |x| {
                    let near = (x - offset) / scale;
                    let n =
                        if x.is_nan() { missing } else { (near + 0.5f64.copysign(near)) as i16 };
                    (n.to_le_bytes(), unpacked(n, scale, offset, missing))
                })
            }
        }
    }

    pub fn widen(self, bytes: &[u8], into: &mut [f64]) {
        fn each<const N: usize>(bytes: &[u8], into: &mut [f64], widen: impl Fn([u8; N]) -> f64) {
            into.iter_mut().zip(bytes.as_chunks().0).for_each(|(x, &bytes)| *x = widen(bytes));
        }
        match self {
            Self::Double => each(bytes, into, f64::from_le_bytes),
            Self::Single => each(bytes, into, |x| f32::from_le_bytes(x).into()),
            Self::Packed { scale_bits, offset_bits, missing } => {
                let [scale, offset] = [scale_bits, offset_bits].map(f64::from_bits);
                each(bytes, into, |n| unpacked(i16::from_le_bytes(n), scale, offset, missing));
            }
        }
    }
}

fn unpacked(n: i16, scale: f64, offset: f64, missing: i16) -> f64 {
    if n == missing { f64::NAN } else { f64::from(n) * scale + offset }
}

/// All its lengths and places count elements.
#[derive(Clone, Copy, Debug)]
pub struct Slabs {
    pub precision: Precision,
    pub elements: usize,
    /// Of every slab but the last.
    pub slab: usize,
    pub record: usize,
    /// Of every band but a record's last.
    pub band: usize,
}

impl Slabs {
    /// With no precision, the array was not streamed. It then has one band, and so is in row-major order.
    pub fn new(shape: &[usize], streamed: Option<Precision>) -> Self {
        let precision = streamed.unwrap_or(Precision::Double);
        let elements = if shape.contains(&0) { 0 } else { shape.iter().product() };
        let record = shape.first().map_or(1, |records| elements / records.max(&1)).max(1);
        let records = (streamed.map_or(CHUNK_BYTES, |_| SLAB_BYTES) / precision.bytes()) / record;
        let is_banded = streamed.is_some() && records > 1;
        let band = if is_banded { record.div_ceil(BANDS).max(LEAST_BAND) } else { record };
        Self { precision, elements, slab: record * records.max(1), record, band: band.min(record) }
    }

    pub fn bytes(&self) -> u64 {
        (self.elements * self.precision.bytes()) as u64
    }

    /// The slab that has this element. It takes the same places in the upload as in the array.
    pub fn slab_around(&self, element: usize) -> Range<usize> {
        let start = element - element % self.slab;
        start..self.elements.min(start + self.slab)
    }

    /// The place of a row-major element, and how many from it on are side by side.
    pub fn locate(&self, element: usize) -> (usize, usize) {
        if self.band == self.record {
            return (element, self.elements - element);
        }
        let (slab, cell) = (self.slab_around(element), element % self.record);
        let (records, record) = (slab.len() / self.record, (element - slab.start) / self.record);
        let before = cell - cell % self.band;
        let width = self.band.min(self.record - before);
        (slab.start + before * records + record * width + cell - before, before + width - cell)
    }

    /// By chunk, the sections that hold these stretches, as far as the array has them.
    pub fn sections<'a>(
        &self,
        stretches: impl IntoIterator<Item = &'a Stretch>,
    ) -> BTreeMap<u64, Sections> {
        let (mut chunks, width) = (BTreeMap::<u64, Sections>::new(), self.precision.bytes());
        // From one cell of some records of a slab to another.
        let mut cover = |first: usize, last: usize| {
            let (from, to) = (self.locate(first).0 * width, (self.locate(last).0 + 1) * width);
            for chunk in from / CHUNK_BYTES..to.div_ceil(CHUNK_BYTES) {
                let start = chunk * CHUNK_BYTES;
                *chunks.entry(chunk as u64).or_default() |=
                    Sections::covering(from.saturating_sub(start)..CHUNK_BYTES.min(to - start));
            }
        };
        for &Stretch { is_of_records, start, end } in BTreeSet::from_iter(stretches) {
            let end = end.min(if is_of_records { self.record } else { self.elements });
            if start >= end {
                continue;
            }
            let all = if is_of_records { 0..self.elements } else { start - start % self.slab..end };
            for slab in all.step_by(self.slab).map(|first| self.slab_around(first)) {
                let (first, last) = (start.max(slab.start), end.min(slab.end) - 1);
                if is_of_records {
                    cover(slab.start + start, slab.end - self.record + end - 1);
                } else if self.band == self.record || first / self.record == last / self.record {
                    cover(first, last);
                } else {
                    cover(slab.start, slab.end - 1);
                }
            }
        }
        chunks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKED: Precision = Precision::Packed {
        scale_bits: 0.013f64.to_bits(),
        offset_bits: 271.3f64.to_bits(),
        missing: -32767,
    };

    #[test]
    fn the_sections_of_a_stretch_hold_all_of_it() {
        let shapes = [&[8760, 181, 181][..], &[5, 3000, 3001], &[40_000_000], &[70, 1024, 1024]];
        for shape in shapes {
            for streamed in [None, Some(Precision::Double), Some(Precision::Single), Some(PACKED)] {
                let slabs = Slabs::new(shape, streamed);
                let holds = |chunks: &BTreeMap<u64, Sections>, at| {
                    let byte = slabs.locate(at).0 * slabs.precision.bytes();
                    let (chunk, byte) = ((byte / CHUNK_BYTES) as u64, byte % CHUNK_BYTES);
                    (Sections::covering(byte..byte + 1) - chunks[&chunk]).is_empty()
                };
                for (is_of_records, len) in [(true, slabs.record), (false, slabs.elements)] {
                    for (start, end) in [(0, 1), (len / 3, len / 2 + 1), (len - 1, len)] {
                        let chunks = slabs.sections(&[Stretch { is_of_records, start, end }]);
                        let cells = (start..end).step_by(len / 97 + 1).chain([end - 1]);
                        for first in (0..slabs.elements).step_by(len).step_by(1 + shape[0] / 999) {
                            assert!(cells.clone().all(|at| holds(&chunks, first + at)));
                        }
                    }
                }
            }
        }
    }

    #[test]
    fn a_quarter_of_the_rows_of_long_forcing_is_under_a_third_of_its_chunks() {
        let slabs = Slabs::new(&[8760, 181, 181], Some(Precision::Single));
        let rows = Stretch { is_of_records: true, start: 45 * 181, end: 90 * 181 };
        assert!(3 * slabs.sections(&[rows]).len() * CHUNK_BYTES < slabs.bytes() as usize);
    }

    #[test]
    fn a_number_that_its_precision_cannot_hold_is_noticed() {
        let all = Vec::from_iter((i16::MIN..=i16::MAX).flat_map(i16::to_le_bytes));
        let (mut elements, mut again) = (vec![0.0; 1 << 16], vec![0; all.len()]);
        PACKED.widen(&all, &mut elements);
        assert!(elements[1].is_nan() && elements[32768] == 271.3);
        assert!(PACKED.narrow(&elements, &mut again) && again == all);
        for precision in [PACKED, Precision::Single] {
            assert!(
                !precision.narrow(&[0.1], &mut again) && !precision.narrow(&[1e99], &mut again)
            );
        }
    }
}
