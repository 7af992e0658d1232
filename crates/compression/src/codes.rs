//! Writes words in about as many bits as each needs, which is about as many as it needed last time.
//!
//! This is an exponential Golomb code. A word that fits its expected width takes so many bits, and a
//! wider one takes all but its top bit. Its excess is in unary, in a stream of its own, so that
//! finding one word need not wait for the bits of another.
//!
//! The bytes are the length of the excesses, each group's shift of its expected widths, the
//! excesses, and the words.

use crate::bits::width;
use multiversion::multiversion;
use std::hint::select_unpredictable;

/// `widths` are those of the last words, and then of these. A `group` of so many words grows or
/// shrinks together, as when its prediction changes.
#[multiversion(targets(
    "x86_64+avx512bw+avx512cd+avx512vl+bmi1+bmi2",
    "x86_64+avx2+bmi1+bmi2+lzcnt"
))]
pub fn write(words: &[u64], widths: &mut [u8], group: usize, bytes: &mut Vec<u8>) {
    let (mut counts, mut excesses) = (widths.to_vec(), vec![0; words.len()]);
    for (own, &word) in widths.iter_mut().zip(words) {
        *own = width(word) as u8;
    }
    let start = bytes.len();
    bytes.extend([0; 4]);
    for (expected, widths) in counts.chunks_exact_mut(group).zip(widths.chunks_exact(group)) {
        let shift = ((total(widths) + 64 * group + group / 2 - total(expected)) / group) as u8;
        bytes.push(shift);
        shift_all(expected, shift);
    }
    for ((count, excess), width) in counts.iter_mut().zip(&mut excesses).zip(&*widths) {
        *excess = width.saturating_sub(*count);
        *count += excess.saturating_sub(1);
    }
    let bits = [total(&excesses) + words.len(), total(&counts)];
    let mut stream = vec![0u64; bits[0].max(bits[1]) / 64 + 1];

    // Each turn stores its word, since a branch on when that is full could not be foreseen.
    let (mut one, mut held) = (usize::MAX, 0);
    for &excess in &excesses {
        let next = one.wrapping_add(usize::from(excess) + 1);
        held = select_unpredictable(next ^ one < 64, held, 0) | 1 << (next % 64);
        (stream[next / 64], one) = (held, next);
    }
    bytes.extend_from_slice(&bytemuck::cast_slice(&stream)[..bits[0].div_ceil(8)]);
    bytes[start..][..4].copy_from_slice(&(bits[0].div_ceil(8) as u32).to_le_bytes());

    let (mut bit, mut held) = (0, 0);
    for (&word, &count) in words.iter().zip(&counts) {
        let (word, fill) = (low_bits(word, count), bit % 64);
        held |= word << fill;
        stream[bit / 64] = held;
        let is_full = fill + usize::from(count) >= 64;
        held = select_unpredictable(is_full, word >> 1 >> (63 - fill), held);
        bit += usize::from(count);
    }
    stream[bit / 64] = held;
    bytes.extend_from_slice(&bytemuck::cast_slice(&stream)[..bits[1].div_ceil(8)]);
}

/// `None` unless the bytes hold so many words.
#[multiversion(targets(
    "x86_64+avx512bw+avx512cd+avx512vl+bmi1+bmi2",
    "x86_64+avx2+bmi1+bmi2+lzcnt"
))]
pub fn read(bytes: &[u8], widths: &mut [u8], group: usize, words: &mut [u64]) -> Option<()> {
    let (unary_bytes, mut bytes) = bytes.split_first_chunk()?;
    let shifts = bytes.split_off(..words.len() / group)?;
    let unary = padded(bytes.split_off(..u32::from_le_bytes(*unary_bytes) as usize)?);
    let (mut counts, mut excesses) = (widths.to_vec(), vec![0; words.len()]);
    for (expected, &shift) in counts.chunks_exact_mut(group).zip(shifts) {
        shift_all(expected, shift);
    }
    let (mut slots, mut next) = (excesses.iter_mut(), 0);
    for (first, mut ones) in (0..).step_by(64).zip(unary) {
        while ones != 0 {
            let one = first + ones.trailing_zeros() as usize;
            *slots.next()? = (one - next) as u8;
            (next, ones) = (one + 1, ones & (ones - 1));
        }
    }
    let (is_whole, mut widest) = (slots.len() == 0, 0);
    for (count, excess) in counts.iter_mut().zip(&excesses) {
        widest = widest.max(count.saturating_add(*excess));
        *count = count.wrapping_add(excess.saturating_sub(1));
    }
    if !is_whole || widest > 64 || total(&counts).div_ceil(8) != bytes.len() {
        return None;
    }
    let (stream, mut bit) = (padded(bytes), 0);
    for (word, &count) in words.iter_mut().zip(&counts) {
        let pair = u128::from(stream[bit / 64 + 1]) << 64 | u128::from(stream[bit / 64]);
        *word = (pair >> (bit % 64)) as u64;
        bit += usize::from(count);
    }
    for (((word, own), &count), &excess) in words.iter_mut().zip(widths).zip(&counts).zip(&excesses)
    {
        *word = low_bits(*word, count) | u64::from(excess > 0) << (count % 64);
        *own = width(*word) as u8;
    }
    Some(())
}

/// A `shift` of 64 changes nothing.
#[inline(always)]
fn shift_all(widths: &mut [u8], shift: u8) {
    widths.iter_mut().for_each(|it| *it = it.saturating_add(shift).saturating_sub(64).min(64));
}

#[inline(always)]
fn total(widths: &[u8]) -> usize {
    widths.iter().fold(0, |sum, &width| sum + usize::from(width))
}

#[inline(always)]
fn low_bits(word: u64, count: u8) -> u64 {
    word & !u64::MAX.unbounded_shl(count.into())
}

/// With zeros after them, since a read looks at the word after its own.
fn padded(bytes: &[u8]) -> Vec<u64> {
    let mut words = vec![0; bytes.len() / 8 + 2];
    bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
    words
}
