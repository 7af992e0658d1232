//! Writes words in about as many bits as each needs, which is about as many as it needed last time,
//! and as its neighbour did.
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

/// So many bits fit in one load or store, wherever they begin.
const AT_ONCE: u32 = 56;
/// The bytes that those may reach beyond a stream.
const SLACK: usize = 16;

/// `widths` are those of the last words if there were any, and then of these. A `group` of so many
/// words is like the one before it, but grows or shrinks together, as when its prediction changes.
#[multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512cd+avx512vl+bmi1+bmi2",
    "x86_64+avx2+bmi1+bmi2+lzcnt"
))]
pub fn write(words: &[u64], widths: &mut Vec<u8>, group: usize, bytes: &mut Vec<u8>) {
    let has_past = !widths.is_empty();
    widths.resize(words.len(), 0);
    let mut room = vec![0; 2 * words.len()];
    let (counts, excesses) = room.split_at_mut(words.len());
    let start = bytes.len();
    bytes.extend([0; 4]);
    for first in (0..words.len()).step_by(group) {
        let (expected, words) = (&mut counts[first..][..group], &words[first..][..group]);
        expect(expected, widths, first, has_past);
        let own = &mut widths[first..][..group];
        own.iter_mut().zip(words).for_each(|(own, &word)| *own = width(word) as u8);
        let shift = ((total(own) + 64 * group + group / 2 - total(expected)) / group) as u8;
        bytes.push(shift);
        shift_all(expected, shift);
    }
    for ((count, excess), width) in counts.iter_mut().zip(&mut *excesses).zip(&*widths) {
        *excess = width.saturating_sub(*count);
        *count += excess.saturating_sub(1);
    }
    let lens = [total(excesses) + words.len(), total(counts)].map(|bits| bits.div_ceil(8));
    bytes[start..][..4].copy_from_slice(&(lens[0] as u32).to_le_bytes());
    let at = bytes.len();
    bytes.resize(at + lens[0] + lens[1] + SLACK, 0);

    let mut unary = Writer::on(&mut bytes[at..]);
    for excesses in excesses.as_chunks::<8>().0 {
        // Most excesses are small, so eight usually leave together.
        let (mut ones, mut len) = (0, 0);
        for &excess in excesses {
            ones |= 1u64.wrapping_shl(len + u32::from(excess));
            len += u32::from(excess) + 1;
        }
        if len <= AT_ONCE {
            unary.put(ones, len);
            continue;
        }
        for &excess in excesses {
            unary.put_wide(0, excess.into());
            unary.put(1, 1);
        }
    }
    let mut stream = Writer::on(&mut bytes[at + lens[0]..]);
    for (&word, &count) in words.iter().zip(&*counts) {
        stream.put_wide(word, count.into());
    }
    bytes.truncate(at + lens[0] + lens[1]);
}

/// `None` unless the bytes hold so many words.
#[multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512cd+avx512vl+bmi1+bmi2",
    "x86_64+avx2+bmi1+bmi2+lzcnt"
))]
pub fn read(bytes: &[u8], widths: &mut Vec<u8>, group: usize, words: &mut [u64]) -> Option<()> {
    let (unary_bytes, mut bytes) = bytes.split_first_chunk()?;
    let shifts = bytes.split_off(..words.len() / group)?;
    let unary = bytes.split_off(..u32::from_le_bytes(*unary_bytes) as usize)?;
    let excesses = excesses(unary, words.len())?;
    let (has_past, mut counts) = (!widths.is_empty(), vec![0; group]);
    widths.resize(words.len(), 0);
    let (stream, mut bit) = ([bytes, &[0; SLACK]].concat(), 0);
    for (first, &shift) in (0..).step_by(group).zip(shifts) {
        let (words, excesses) = (&mut words[first..][..group], &excesses[first..][..group]);
        expect(&mut counts, widths, first, has_past);
        shift_all(&mut counts, shift);
        let mut widest = 0;
        for (count, excess) in counts.iter_mut().zip(excesses) {
            widest = widest.max(count.saturating_add(*excess));
            *count = count.wrapping_add(excess.saturating_sub(1));
        }
        if widest > 64 || bit + total(&counts) > 8 * bytes.len() {
            return None;
        }
        let load =
            |at: usize| u64::from_le_bytes(*stream[at..].first_chunk().expect("it has slack"));
        for (word, &count) in words.iter_mut().zip(&counts) {
            *word = load(bit / 8) >> (bit % 8);
            if u32::from(widest) > AT_ONCE {
                *word |= load(bit / 8 + 1) << (8 - bit % 8);
            }
            bit += usize::from(count);
        }
        for ((word, &count), &excess) in words.iter_mut().zip(&counts).zip(excesses) {
            *word = low_bits(*word, count) | u64::from(excess > 0) << (count % 64);
        }
        let own = &mut widths[first..][..group];
        own.iter_mut().zip(words).for_each(|(own, word)| *own = width(*word) as u8);
    }
    (bit.div_ceil(8) == bytes.len()).then_some(())
}

/// For the group from the `first` word on, when only the `widths` before that are new.
#[inline(always)]
fn expect(expected: &mut [u8], widths: &[u8], first: usize, has_past: bool) {
    let last = &widths[first..][..expected.len()];
    let before = first.checked_sub(last.len()).map_or(last, |start| &widths[start..first]);
    let last = if has_past { last } else { before };
    for ((expected, last), before) in expected.iter_mut().zip(last).zip(before) {
        *expected = (last + before).div_ceil(2);
    }
}

/// By byte: the zeros before each of its ones, how many ones it has, and the zeros after the last.
static UNARY: [(u64, u8, u8); 256] = {
    let (mut table, mut at) = ([(0, 0, 0); 256], 0);
    while at < 8 * 256 {
        let (gaps, ones, zeros) = table[at / 8];
        table[at / 8] = match (at / 8) >> (at % 8) & 1 {
            0 => (gaps, ones, zeros + 1),
            _ => (gaps | (zeros as u64) << (8 * ones), ones + 1, 0),
        };
        at += 1;
    }
    table
};

/// `None` unless there are so many.
#[inline(always)]
fn excesses(unary: &[u8], count: usize) -> Option<Vec<u8>> {
    let (mut excesses, mut found, mut carried) = (vec![0; count + SLACK], 0, 0);
    for &byte in unary {
        let (gaps, ones, zeros) = UNARY[usize::from(byte)];
        *excesses.get_mut(found..)?.first_chunk_mut()? = gaps.wrapping_add(carried).to_le_bytes();
        found += usize::from(ones);
        carried = select_unpredictable(byte == 0, carried, 0) + u64::from(zeros);
    }
    (found == count).then_some(excesses)
}

/// Appends bits, and may write zeros over the slack after them.
struct Writer<'a> {
    bytes: &'a mut [u8],
    at: usize,
    /// Those of the byte there, and how many they are.
    held: u64,
    fill: u32,
}

impl<'a> Writer<'a> {
    #[inline(always)]
    fn on(bytes: &'a mut [u8]) -> Self {
        Self { bytes, at: 0, held: 0, fill: 0 }
    }

    /// Each turn stores a word, since a branch on when that is full could not be foreseen.
    #[inline(always)]
    fn put(&mut self, bits: u64, count: u32) {
        let (held, fill) = (self.held | bits << self.fill, self.fill + count);
        self.bytes[self.at..self.at + 8].copy_from_slice(&held.to_le_bytes());
        (self.at, self.held, self.fill) =
            (self.at + fill as usize / 8, held >> (fill & 56), fill % 8);
    }

    /// The lowest bits of a word, up to all.
    #[inline(always)]
    fn put_wide(&mut self, word: u64, count: u32) {
        if count <= AT_ONCE {
            return self.put(word & ((1 << count) - 1), count);
        }
        self.put(low_bits(word, 32), 32);
        self.put(low_bits(word >> 32, count as u8 - 32), count - 32);
    }
}

/// A `shift` of 64 changes nothing.
#[inline(always)]
fn shift_all(widths: &mut [u8], shift: u8) {
    widths.iter_mut().for_each(|it| *it = it.saturating_add(shift).saturating_sub(64).min(64));
}

#[inline(always)]
fn total(widths: &[u8]) -> usize {
    // Narrow sums take fewer vectors.
    let part = |widths: &[u8]| widths.iter().fold(0, |sum, &width| sum + u16::from(width));
    widths.chunks(256).fold(0, |sum, widths| sum + usize::from(part(widths)))
}

#[inline(always)]
fn low_bits(word: u64, count: u8) -> u64 {
    word & !u64::MAX.unbounded_shl(count.into())
}
