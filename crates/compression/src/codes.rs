//! Writes words in about as many bits as each needs, which is about as many as it needed last time,
//! and as its neighbour did.
//!
//! This is an exponential Golomb code. A word that fits its expected width takes so many bits, and a
//! wider one takes all but its top bit. Its excess is in unary, in a stream of its own, so that
//! finding one word need not wait for the bits of another.
//!
//! The bytes are the length of the excesses, each group's shift of its expected widths, the
//! excesses, and the words.

use multiversion::multiversion;
use std::hint::select_unpredictable;

/// So many bits fit in one load or store, wherever they begin.
const AT_ONCE: u32 = 56;
/// The bytes that those may reach beyond a stream.
const SLACK: usize = 16;
/// A one in each byte.
const BYTES: u64 = u64::MAX / 255;

/// `widths` are those of the last words if there were any, and then of these. A `group` of so many
/// words is like the one before it, but grows or shrinks together, as when its prediction changes.
#[multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512cd+avx512vl+bmi1+bmi2",
    "x86_64+avx2+bmi1+bmi2+lzcnt"
))]
pub fn write(words: &[u64], widths: &mut Vec<u8>, group: usize, bytes: &mut Vec<u8>) {
    assert!(group.is_multiple_of(8) && words.len().is_multiple_of(group));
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
        measure(words, own);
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
        // Most excesses are small, so eight usually leave together. Each byte here is the place of a one.
        let small = u64::from_le_bytes(*excesses);
        let places = small.wrapping_mul(BYTES).wrapping_add(0x0706_0504_0302_0100);
        let len = (places >> 56) as u32 + 1;
        // SAFETY: the stream has room for all the excesses.
        unsafe {
            if small & (0xf0 * BYTES) == 0 && len <= AT_ONCE {
                unary.put((0..8).fold(0, |ones, at| ones | 1 << (places >> (8 * at) & 63)), len);
                continue;
            }
            for &excess in excesses {
                unary.put_wide(0, excess.into());
                unary.put(1, 1);
            }
        }
    }
    let mut stream = Writer::on(&mut bytes[at + lens[0]..]);
    for (words, counts) in words.as_chunks::<8>().0.iter().zip(counts.as_chunks::<8>().0) {
        let each = words.iter().zip(counts).map(|(&word, &count)| (word, u32::from(count)));
        // SAFETY: it has room for all the counts.
        unsafe {
            match are_short(counts) {
                true => each.for_each(|(word, count)| stream.put(word & ((1 << count) - 1), count)),
                false => each.for_each(|(word, count)| stream.put_wide(word, count)),
            }
        }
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
        let groups = words.as_chunks_mut::<8>().0.iter_mut().zip(counts.as_chunks::<8>().0);
        for (words, counts) in groups {
            // SAFETY: the group's bits lie within the bytes, and slack follows those.
            let load = |at| unsafe { stream.as_ptr().add(at).cast::<u64>().read_unaligned() };
            let mut take = |word: &mut u64, count: u8, is_short: bool| {
                let rest = if is_short { 0 } else { load(bit / 8 + 1) << (8 - bit % 8) };
                *word = load(bit / 8) >> (bit % 8) | rest;
                bit += usize::from(count);
            };
            match are_short(counts) {
                true => (0..8).for_each(|at| take(&mut words[at], counts[at], true)),
                false => (0..8).for_each(|at| take(&mut words[at], counts[at], false)),
            }
        }
        for ((word, &count), &excess) in words.iter_mut().zip(&counts).zip(excesses) {
            let top = 1u64.unbounded_shl(count.into());
            *word = *word & top.wrapping_sub(1) | if excess > 0 { top } else { 0 };
        }
        measure(words, &mut widths[first..][..group]);
    }
    (bit.div_ceil(8) == bytes.len()).then_some(())
}

/// Whether none of these counts, which are at most 64, passes [`AT_ONCE`].
#[inline(always)]
fn are_short(counts: &[u8; 8]) -> bool {
    (u64::from_le_bytes(*counts) + (127 - u64::from(AT_ONCE)) * BYTES) & (128 * BYTES) == 0
}

#[inline(always)]
fn measure(words: &[u64], widths: &mut [u8]) {
    /// A double with these bits and 52 others is that much more than 2 ** 52.
    const BASE: u64 = (1023 + 52) << 52;
    // AVX2 counts no zeros, but a double's exponent does.
    for (own, &word) in widths.iter_mut().zip(words) {
        let exact = |bits: u64| f64::from_bits(BASE | bits) - f64::from_bits(BASE);
        let (high, low) =
            (exact(word >> 32) * (1u64 << 32) as f64, exact(word & 0xffff_ffff) + 0.5);
        *own = ((if high > low { high } else { low }).to_bits() >> 52).wrapping_sub(1022) as u8;
    }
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

/// Appends bits. Its caller answers for the room that those take, and for the slack after them.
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
    unsafe fn put(&mut self, bits: u64, count: u32) {
        let (held, fill) = (self.held | bits << self.fill, self.fill + count);
        debug_assert!(self.at + 8 <= self.bytes.len());
        // SAFETY: the caller answers for it.
        unsafe { self.bytes.as_mut_ptr().add(self.at).cast::<u64>().write_unaligned(held) }
        (self.at, self.held, self.fill) =
            (self.at + fill as usize / 8, held >> (fill & 56), fill % 8);
    }

    /// The lowest bits of a word, up to all.
    #[inline(always)]
    unsafe fn put_wide(&mut self, word: u64, count: u32) {
        let low = count.min(32);
        // SAFETY: as for `put`.
        unsafe {
            self.put(word & ((1 << low) - 1), low);
            self.put(word >> 32 & ((1 << (count - low)) - 1), count - low);
        }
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
