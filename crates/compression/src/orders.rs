//! Chooses how a group of columns is predicted.
//!
//! Both orders are chosen together. What the layers have in common can be taken out in either
//! direction, and each difference doubles the noise.

use crate::packer::COLUMNS;
use crate::tame;
use multiversion::multiversion;

/// The most strips, and the most layers, that a prediction rests on. More gain 2% at most in
/// `journal/wire.md`, and each strip of the past takes memory.
pub const PASTS: usize = 8;
pub const ABOVE: usize = 4;

/// Of the polynomials through an element's past, and through the errors above it.
#[derive(Clone, Copy, Default)]
pub struct Orders {
    pub in_time: usize,
    pub down: usize,
}

impl Orders {
    pub fn byte(self) -> u8 {
        (self.in_time | self.down << 4) as u8
    }

    pub fn from_byte(byte: u8) -> Self {
        Self { in_time: usize::from(byte & 15), down: usize::from(byte >> 4) }
    }
}

/// What a prediction misses by is a difference of the same orders, so this finds the difference
/// with the least logarithms. `series` has the group and then its past, and is used up.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn best(series: &mut [f64], len: usize) -> Orders {
    let mut room = vec![0.0; 3 * len];
    let (floors, rest) = room.split_at_mut(len);
    let (mut misses, mut next) = rest.split_at_mut(len);
    for (floor, value) in floors.iter_mut().zip(&mut *series) {
        *value = tame(*value);
        // A miss of nothing saves no more than one of the last bit.
        *floor = value.abs() * (f64::EPSILON / 4.0);
    }
    let (mut best, times) = ((u64::MAX, Orders::default()), series.len() / len);
    for in_time in 0..times {
        misses.copy_from_slice(&series[..len]);
        for down in 0..(len / COLUMNS).min(ABOVE + 1) {
            if down > 0 {
                let top = down * COLUMNS;
                next[..top].copy_from_slice(&misses[..top]);
                let pairs = misses[top..].iter().zip(&misses[top - COLUMNS..]);
                next[top..].iter_mut().zip(pairs).for_each(|(next, (own, up))| *next = own - up);
                std::mem::swap(&mut misses, &mut next);
            }
            let mut cost = 0;
            for (miss, floor) in misses.iter().zip(&*floors) {
                cost += (miss.abs() + floor).to_bits() >> 32;
            }
            best = if cost < best.0 { (cost, Orders { in_time, down }) } else { best };
        }
        for age in 1..times - in_time {
            let (newer, older) = series[(age - 1) * len..].split_at_mut(len);
            newer.iter_mut().zip(&*older).for_each(|(newer, older)| *newer -= older);
        }
    }
    best.1
}
