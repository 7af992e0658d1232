//! Turns a run of terms into a few with the same exact sum, by plain vector additions.
//!
//! Every term is cut into slices of bits, each with its own accumulator. An accumulator starts so
//! high that its exponent never changes. It takes a term down to its own last place, and hands the
//! rest on. The range of the terms' sizes says how many slices there are: two or three are usual.

use std::arch::x86_64::*;

const RUN_BITS: u64 = 10;
/// The most terms in a run.
pub const RUN: usize = 1 << RUN_BITS;
/// The bits of each term in a run that one accumulator can take without rounding.
const SLICE_BITS: u64 = 51 - RUN_BITS;
const MOST_SLICES: usize = 10;

/// Gives the run itself if its sizes are too far apart, or too near to overflowing.
pub fn condense<'a>(run: &'a [f64], sums: &'a mut [f64; MOST_SLICES]) -> &'a [f64] {
    assert!(run.len() <= RUN);
    // SAFETY: each runs only on a processor that has its instructions.
    let slices = unsafe {
        match () {
            () if is_x86_feature_detected!("avx512f") => avx512::condense(run, sums),
            () if is_x86_feature_detected!("avx2") => avx2::condense(run, sums),
            () => sse2::condense(run, sums),
        }
    };
    slices.map_or(run, |slices| &sums[..slices])
}

/// The compiler's own vectors for these loops are full of shuffles, so they are spelled out.
macro_rules! for_width {
    ($module:ident, $feature:literal, $lanes:literal, $vector:ty,
     $add:ident, $sub:ident, $min:ident, $max:ident, $subtract_bits:ident) => {
        mod $module {
            use super::*;
            use bytemuck::cast;

            /// Two vectors abreast hide an addition's latency.
            type Pair = [$vector; 2];
            type Group = [f64; 2 * $lanes];

            fn both(x: f64) -> Pair {
                cast([x; 2 * $lanes])
            }

            #[target_feature(enable = $feature)]
            pub fn condense(run: &[f64], sums: &mut [f64; MOST_SLICES]) -> Option<usize> {
                let ((groups, rest), mut last) = (run.as_chunks(), Group::default());
                last[..rest.len()].copy_from_slice(rest);
                let (mut most, mut least) = (both(0.0), both(f64::INFINITY));
                let mut measure = |group: &Group| {
                    for (side, x) in cast::<_, Pair>(*group).into_iter().enumerate() {
                        // The number below zero is a NaN, which `min` and `max` ignore in their
                        // first argument. A term that is a NaN spoils its slices, as it should.
                        let size = $max(x, $sub(both(0.0)[0], x));
                        let below = cast($subtract_bits(cast(size), cast([1u64; $lanes])));
                        (most[side], least[side]) =
                            ($max(size, most[side]), $min(below, least[side]));
                    }
                };
                groups.iter().for_each(&mut measure);
                measure(&last);

                // Both are exponents as they are stored.
                let exponents =
                    |x: $vector| cast::<_, [u64; $lanes]>(x).map(|bits| bits >> 52).into_iter();
                let top = exponents($max(most[0], most[1])).max()? + RUN_BITS + 3;
                let bottom = exponents($min(least[0], least[1])).min()?;
                match 1 + top.saturating_sub(bottom).div_ceil(SLICE_BITS) {
                    _ if top >= 2046 => None,
                    ..=2 => Some(slice::<2>(groups, &last, top, sums)),
                    3 => Some(slice::<3>(groups, &last, top, sums)),
                    4 => Some(slice::<4>(groups, &last, top, sums)),
                    5 | 6 => Some(slice::<6>(groups, &last, top, sums)),
                    7..=10 => Some(slice::<MOST_SLICES>(groups, &last, top, sums)),
                    _ => None,
                }
            }

            #[target_feature(enable = $feature)]
            fn slice<const N: usize>(
                groups: &[Group],
                last: &Group,
                top: u64,
                sums: &mut [f64],
            ) -> usize {
                let start = |slice: usize| {
                    both(
                        1.5 * f64::from_bits(
                            top.saturating_sub(slice as u64 * SLICE_BITS).max(1) << 52,
                        ),
                    )
                };
                let mut accumulators: [Pair; N] = std::array::from_fn(start);
                for part in [groups, std::slice::from_ref(last)] {
                    for group in part {
                        let mut left: Pair = cast(*group);
                        for pair in &mut accumulators {
                            for side in 0..2 {
                                let next = $add(pair[side], left[side]);
                                left[side] = $sub(left[side], $sub(next, pair[side]));
                                pair[side] = next;
                            }
                        }
                    }
                }
                for (slice, [a, b]) in accumulators.into_iter().enumerate() {
                    let gained = $add($sub(a, start(slice)[0]), $sub(b, start(slice)[0]));
                    sums[slice] = cast::<_, [f64; $lanes]>(gained).iter().sum();
                }
                N
            }
        }
    };
}

for_width!(sse2, "sse2", 2, __m128d, _mm_add_pd, _mm_sub_pd, _mm_min_pd, _mm_max_pd, _mm_sub_epi64);
for_width! {
    avx2, "avx2", 4, __m256d,
    _mm256_add_pd, _mm256_sub_pd, _mm256_min_pd, _mm256_max_pd, _mm256_sub_epi64
}
for_width! {
    avx512, "avx512f", 8, __m512d,
    _mm512_add_pd, _mm512_sub_pd, _mm512_min_pd, _mm512_max_pd, _mm512_sub_epi64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ExactSum;

    #[test]
    fn every_width_keeps_the_sum() {
        let exact = |terms: &[f64]| {
            let mut sum = ExactSum::default();
            terms.iter().for_each(|&x| sum.add(x));
            sum
        };
        type Condense = unsafe fn(&[f64], &mut [f64; MOST_SLICES]) -> Option<usize>;
        let widths: [(bool, Condense); 3] = [
            (true, sse2::condense),
            (is_x86_feature_detected!("avx2"), avx2::condense),
            (is_x86_feature_detected!("avx512f"), avx512::condense),
        ];
        let (mut rng, mut condensed) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..4000 {
            let (lowest, range) =
                (rng.u64(..2300).saturating_sub(200), rng.u64(..400) >> rng.u8(..4));
            // Terms of one sign and of the greatest size come nearest to spoiling an accumulator.
            let (signs, is_full) = (rng.u64(..2) << 63, rng.bool());
            let mut run: Vec<f64> = (0..[RUN, rng.usize(..RUN)][rng.usize(..2)])
                .map(|_| {
                    let above = if is_full && rng.u8(..) > 0 { range } else { rng.u64(..=range) };
                    let fraction = if is_full { !rng.u64(..4) } else { rng.u64(..) };
                    let bits = rng.u64(..) & signs | (lowest + above).min(2046) << 52;
                    f64::from_bits(bits | fraction & ((1 << 52) - 1))
                })
                .collect();
            for x in run.iter_mut().take(rng.usize(..3)) {
                *x = [0.0, -0.0, 0.0, -0.0, f64::NAN, f64::NEG_INFINITY][rng.usize(..6)];
            }
            for (_, condense) in widths.into_iter().filter(|(is_here, _)| *is_here) {
                let mut sums = [0.0; MOST_SLICES];
                // SAFETY: the processor has its instructions.
                if let Some(slices) = unsafe { condense(&run, &mut sums) } {
                    assert_eq!(exact(&sums[..slices]), exact(&run));
                    condensed += 1;
                }
            }
        }
        assert!(condensed > 2000);
    }
}
