//! Eight streams of bits side by side, one for each column of a group.
//!
//! Eight words share a width, so all the streams are equally full, and one vector operation serves
//! them all. They lie in turns of 64 bits, and their ends in turns of 8.

pub const COLUMNS: usize = 8;

type Words = [u64; COLUMNS];

/// Unlike `array::from_fn`, this is always inlined, and so has its caller's vector instructions.
#[inline(always)]
pub fn each<T>(of: impl Fn(usize) -> T) -> [T; COLUMNS] {
    [of(0), of(1), of(2), of(3), of(4), of(5), of(6), of(7)]
}

pub struct Writer {
    words: Vec<Words>,
    /// In each stream.
    bits: usize,
}

impl Writer {
    pub fn new(most_words: usize) -> Self {
        Self { words: vec![[0; COLUMNS]; most_words + 1], bits: 0 }
    }

    /// It also notes their widths.
    #[inline(always)]
    pub fn write(&mut self, words: &[Words], widths: &mut [u8]) {
        // In one loop with the rest, the compiler takes the vectors apart for this.
        for (words, width) in words.iter().zip(&mut *widths) {
            *width = crate::bits::width(words.iter().fold(0, |all, word| all | word)) as u8;
        }
        let (mut at, mut fill) = (self.bits / 64, self.bits % 64);
        for (&words, &width) in words.iter().zip(&*widths) {
            // Both are stored, since a branch on the widths could not be foreseen.
            let held = self.words[at];
            self.words[at] = each(|x| held[x] | words[x] << fill);
            self.words[at + 1] = each(|x| words[x] >> 1 >> (63 - fill));
            fill += usize::from(width);
            (at, fill) = (at + fill / 64, fill % 64);
        }
        self.bits = at * 64 + fill;
    }

    pub fn finish(self, bytes: &mut Vec<u8>) {
        let full = self.bits / 64;
        bytes.extend_from_slice(bytemuck::cast_slice(&self.words[..full]));
        for shift in (0..self.bits % 64).step_by(8) {
            bytes.extend(self.words[full].map(|word| (word >> shift) as u8));
        }
    }
}

pub struct Reader {
    words: Vec<Words>,
    bit: usize,
}

impl Reader {
    /// Takes streams of so many bits each from the front of `bytes`, if they are there.
    pub fn new(bytes: &mut &[u8], bits: usize) -> Option<Self> {
        let (full, ends) = (bits / 64, (bits % 64).div_ceil(8));
        // A read looks at the word after its own.
        let mut words = vec![[0; COLUMNS]; full + 2];
        let place: &mut [u8] = bytemuck::cast_slice_mut(&mut words[..full]);
        place.copy_from_slice(bytes.split_off(..place.len())?);
        for (shift, turn) in
            (0..).step_by(8).zip(bytes.split_off(..ends * COLUMNS)?.chunks(COLUMNS))
        {
            words[full] = each(|x| words[full][x] | u64::from(turn[x]) << shift);
        }
        Some(Self { words, bit: 0 })
    }

    #[inline(always)]
    pub fn read(&mut self, width: u8) -> Words {
        let (low, high) = (&self.words[self.bit / 64], &self.words[self.bit / 64 + 1]);
        let (skipped, mask) = (self.bit % 64, !u64::MAX.unbounded_shl(width.into()));
        self.bit += usize::from(width);
        each(|x| (low[x] >> skipped | high[x] << 1 << (63 - skipped)) & mask)
    }
}
