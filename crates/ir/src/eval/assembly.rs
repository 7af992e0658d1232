//! A scatter that adds, with indices that are known beforehand, as in a mesh's assembly.
//!
//! An element's terms are taken a few at a time, so that it is loaded and stored once for them all.
//! They keep their order, and so the sum keeps its bits.

use crate::Array;
use crate::sharing::{Shared, share_out};

const MOST_TERMS: usize = 6;

#[derive(Clone, Debug)]
pub struct Assembly {
    /// Groups of `u32`: a position in the base, then those of its terms. The longest come first.
    pub groups: Array,
    /// How many groups there are with 1, 2 and more terms.
    counts: [usize; MOST_TERMS],
    /// Whether some element has several of the longest groups.
    repeats_elements: bool,
    extent: usize,
    terms: usize,
}

impl Assembly {
    /// `None` unless there are indices, and all are within the extent.
    pub fn new(indices: &[f64], extent: usize) -> Option<Self> {
        let fits = |&index: &f64| (0.0..extent as f64).contains(&index);
        let largest = extent.max(indices.len());
        if indices.is_empty() || largest > u32::MAX as usize || !indices.iter().all(fits) {
            return None;
        }
        let mut order: Vec<_> = indices.iter().map(|&index| index as u32).zip(0u32..).collect();
        order.sort_unstable();
        let elements = order.chunk_by(|a, b| a.0 == b.0);
        let repeats_elements = elements.clone().any(|terms| terms.len() >= 2 * MOST_TERMS);
        let mut groups: Vec<_> = elements.flat_map(|terms| terms.chunks(MOST_TERMS)).collect();
        // Only an element's last group can be short. Otherwise they follow the terms, for the cache.
        groups.sort_unstable_by_key(|group| (MOST_TERMS - group.len(), group[0].1));

        let (mut counts, mut words) = ([0; MOST_TERMS], Vec::new());
        for group in groups {
            counts[group.len() - 1] += 1;
            words.push(group[0].0);
            words.extend(group.iter().map(|&(_, term)| term));
        }
        words.resize(words.len().next_multiple_of(2), 0);
        let groups = Array::from_bytes(bytemuck::cast_slice(&words))?;
        Some(Self { groups, counts, repeats_elements, extent, terms: indices.len() })
    }

    /// Along the last axis of both arrays.
    pub fn add(&self, base: &mut [f64], part: &[f64]) {
        for (base, part) in base.chunks_exact_mut(self.extent).zip(part.chunks_exact(self.terms)) {
            let words = self.add_groups::<6>(bytemuck::cast_slice(&self.groups), base, part);
            let words = self.add_groups::<5>(words, base, part);
            let words = self.add_groups::<4>(words, base, part);
            let words = self.add_groups::<3>(words, base, part);
            let words = self.add_groups::<2>(words, base, part);
            self.add_groups::<1>(words, base, part);
        }
    }

    /// Gives the words that follow the groups of `N` terms.
    fn add_groups<'a, const N: usize>(
        &self,
        words: &'a [u32],
        base: &mut [f64],
        part: &[f64],
    ) -> &'a [u32] {
        let (groups, rest) = words.split_at(self.counts[N - 1] * (N + 1));
        let (base, count) = (Shared(base.as_mut_ptr()), self.counts[N - 1]);
        let most_shares = if N == MOST_TERMS && self.repeats_elements { 1 } else { count };
        share_out(groups.len(), most_shares, |share| {
            let (own, base) = (share.of(count), base.get());
            for group in groups[own.start * (N + 1)..own.end * (N + 1)].chunks_exact(N + 1) {
                // SAFETY: `new` checked the positions against the lengths that `add` cuts, and no
                // other share has this element.
                unsafe {
                    let y = base.add(group[0] as usize);
                    *y = group[1..]
                        .iter()
                        .fold(*y, |y, &term| y + part.get_unchecked(term as usize));
                }
            }
        });
        rest
    }
}
