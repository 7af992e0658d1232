//! A checksum that keeps up with the cache, to notice damaged or drifting states.

use ebbtide_blocks::stir;
use ebbtide_ir::Array;

const LANES: usize = 32;

/// Every step is one to one, so a change to any single element always shows. All NaNs count as
/// one, because their bits depend on how a kernel was compiled.
pub fn checksum(arrays: &[Array]) -> u64 {
    let mut lanes = [0; LANES];
    arrays.iter().for_each(|array| absorb(&mut lanes, array));
    lanes.iter().fold(0, |sum: u64, lane| (sum.rotate_left(23) ^ lane).wrapping_mul(0x9e37_79b9))
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn absorb(lanes: &mut [u64; LANES], elements: &[f64]) {
    let mix = |lane: u64, x: f64| {
        stir(lane.wrapping_add(if x.is_nan() { u64::MAX } else { x.to_bits() }))
    };
    let (rows, rest) = elements.as_chunks::<LANES>();
    let mut held = *lanes;
    for row in rows {
        for (lane, &x) in held.iter_mut().zip(row) {
            *lane = mix(*lane, x);
        }
    }
    *lanes = held;
    lanes.iter_mut().zip(rest).for_each(|(lane, &x)| *lane = mix(*lane, x));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_shows_but_the_sign_of_a_nan_does_not() {
        let elements: Vec<f64> = (0..70).map(|i| f64::from(i) / 100.0).chain([f64::NAN]).collect();
        let of = |elements: &[f64]| checksum(&[elements.into(), Array::scalar(1.0)]);
        for (index, bit) in (0..70).flat_map(|index| (0..64).map(move |bit| (index, bit))) {
            let mut damaged = elements.clone();
            damaged[index] = f64::from_bits(damaged[index].to_bits() ^ 1 << bit);
            assert_ne!(of(&damaged), of(&elements));
        }
        assert_eq!(of(&[&elements[..70], &[-f64::NAN]].concat()), of(&elements));
    }

    #[test]
    fn the_same_bit_shows_if_it_is_flipped_in_two_elements() {
        let elements = Vec::from_iter((1..=66 * LANES).map(|i| (i as f64).sin() / 2.0));
        let sound = checksum(&[elements[..].into()]);
        let others = (1..LANES).chain((LANES..elements.len()).step_by(LANES));
        for (other, bit) in others.flat_map(|other| (0..64).map(move |bit| (other, bit))) {
            let mut damaged = elements.clone();
            for at in [0, other] {
                damaged[at] = f64::from_bits(damaged[at].to_bits() ^ 1 << bit);
            }
            assert_ne!(checksum(&[damaged[..].into()]), sound, "bit {bit} of {other}");
        }
    }
}
