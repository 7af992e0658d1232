//! Passes over whole rows that give a number or a verdict. Each reads whole vectors, in the order in which they lie.

use crate::area::{lanes, mask};
use crate::memory::Line;
use ebbtide_kernels::rows::{GROUP, Lanes};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ops::Range;

#[inline(always)]
pub fn only<T: Copy + Default>(lanes: u8, line: &[T; GROUP]) -> [T; GROUP] {
    std::array::from_fn(|lane| if lanes >> lane & 1 == 1 { line[lane] } else { T::default() })
}

/// Those of a group, with zeros in its other lanes.
#[inline(always)]
fn elements(vector: Lanes, lanes: u8, group: &[Line]) -> impl Iterator<Item = f64> {
    (0..group.len()).flat_map(move |layer| only(lanes, &vector.layer(group, layer)))
}

/// A checksum's step, which is one to one. With only sums and rotations, the same flip in two words
/// would often cancel. AVX2 multiplies halves of words, and swaps them, in one instruction each.
#[inline(always)]
pub fn stir(word: u64) -> u64 {
    const EVEN: u64 = 0x9e37_79b6;
    word.wrapping_add(u64::from(word as u32) * EVEN).rotate_left(32)
}

/// A sum over columns, in each of which every step is one to one, so that any one changed element
/// shows. All NaNs count as one, because their bits depend on how a kernel was compiled.
#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn checksum(vector: Lanes, place: usize, exact: &[u8], row: &[Line]) -> u64 {
    match vector.0 {
        2 => checksum_by::<2>(place, exact, row),
        4 => checksum_by::<4>(place, exact, row),
        _ => checksum_by::<GROUP>(place, exact, row),
    }
}

/// With the width chosen inside the loop, the compiler would piece each vector together from single numbers.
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
        let next = vectors.as_ptr().wrapping_add((first + ABREAST) * layers);
        let is_last = first + ABREAST >= count;
        for layer in 0..layers {
            // The processor foresees no such short runs.
            for nth in (0..ABREAST).step_by(GROUP / LANES).filter(|_| !is_last) {
                // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
                unsafe {
                    _mm_prefetch::<_MM_HINT_T0>(next.wrapping_add(layer * ABREAST + nth).cast())
                }
            }
            for (hashes, column) in hashes.iter_mut().zip(columns) {
                for (hash, x) in hashes.iter_mut().zip(column[layer]) {
                    let bits = if x.is_nan() { !0 } else { x.to_bits() };
                    *hash = stir(hash.wrapping_add(bits));
                }
            }
        }
        for (nth, hashes) in hashes.iter().enumerate() {
            let column = (first + nth) * LANES;
            let lanes = exact.get(column / GROUP).map_or(0, |lanes| lanes >> (column % GROUP));
            let wanted = &LANE_MASKS[usize::from(lanes)];
            for ((sum, hash), &wanted) in sums.iter_mut().zip(hashes).zip(wanted) {
                let hash = stir(hash ^ hash >> 29);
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
pub fn count(vector: Lanes, exact: &[u8], row: &[Line]) -> u64 {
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
    if row.as_flattened().iter().fold(0, |any, &x| any | flagged(x)) >> 63 == 0 {
        return true;
    }
    match vector.0 {
        2 => verify_by::<2>(exact, columns, row),
        4 => verify_by::<4>(exact, columns, row),
        _ => verify_by::<GROUP>(exact, columns, row),
    }
}

/// Most rows along a coast or a margin have a few NaNs, so this too must be quick.
#[inline(always)]
fn verify_by<const LANES: usize>(exact: &[u8], columns: Range<i32>, row: &mut [Line]) -> bool {
    let (layers, mut is_finite) = (row.len() / exact.len(), true);
    let vectors = row.as_flattened_mut().as_chunks_mut::<LANES>().0;
    for (first, vector) in (0..).step_by(LANES).zip(vectors.chunks_mut(layers)) {
        if vector.as_flattened().iter().fold(0, |any, &x| any | flagged(x)) >> 63 == 0 {
            continue;
        }
        let mut flags = [0; LANES];
        for layer in vector {
            flags = std::array::from_fn(|lane| flags[lane] | flagged(layer[lane]));
            *layer = layer.map(|x| if x.is_nan() { 0.0 } else { x });
        }
        let group = first / GROUP;
        let wanted = (exact[group] & mask(lanes(group as i32, &columns))) >> (first % GROUP);
        is_finite &= (0..LANES).all(|lane| wanted >> lane & 1 == 0 || flags[lane] >> 63 == 0);
    }
    is_finite
}

/// Its highest bit says whether the number is not finite, since only the greatest exponent carries into it.
#[inline(always)]
fn flagged(x: f64) -> u64 {
    (x.to_bits() & 0x7ff << 52) + (1 << 52)
}
