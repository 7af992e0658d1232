//! Parts of a chunk. Each machine of a wide job needs only a few rows of an input.

use crate::CHUNK_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::{BitOrAssign, Range, Sub};

pub const SECTION_BYTES: usize = CHUNK_BYTES / u128::BITS as usize;

/// A set of a chunk's equal sections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sections(pub(crate) u128);

impl Sections {
    pub const ALL: Self = Self(u128::MAX);

    /// Those that have any of these bytes of the chunk.
    pub fn covering(bytes: Range<usize>) -> Self {
        let below = |section: usize| !u128::MAX.unbounded_shl(section as u32);
        let (first, end) = (bytes.start / SECTION_BYTES, bytes.end.div_ceil(SECTION_BYTES));
        Self(if bytes.is_empty() { 0 } else { below(end) & !below(first) })
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Their bytes in a chunk of this length, in order, with neighbours joined.
    pub fn runs(self, len: usize) -> impl Iterator<Item = Range<usize>> {
        let mut left = self.0 & Self::covering(0..len).0;
        std::iter::from_fn(move || {
            let first = left.trailing_zeros();
            let end = first + left.checked_shr(first)?.trailing_ones();
            left &= u128::MAX.unbounded_shl(end);
            Some(first as usize * SECTION_BYTES..len.min(end as usize * SECTION_BYTES))
        })
    }

    pub fn bytes(self, len: usize) -> usize {
        self.runs(len).map(|run| run.len()).sum()
    }
}

impl BitOrAssign for Sections {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Sub for Sections {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[test]
fn runs_are_rounded_out_joined_and_cut_at_the_end() {
    const S: usize = SECTION_BYTES;
    let mut some = Sections::default();
    for bytes in [1..2, S..S + 1, 3 * S + 5..3 * S + 5, 5 * S - 1..5 * S, 127 * S..200 * S] {
        some |= Sections::covering(bytes);
    }
    assert!(some.runs(CHUNK_BYTES).eq([0..2 * S, 4 * S..5 * S, 127 * S..CHUNK_BYTES]));
    assert!(some.runs(4 * S + 3).eq([0..2 * S, 4 * S..4 * S + 3]));
    assert_eq!([0, 7, CHUNK_BYTES].map(|len| Sections::ALL.bytes(len)), [0, 7, CHUNK_BYTES]);
}
