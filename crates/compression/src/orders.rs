//! Chooses how a bundle is predicted.
//!
//! The orders are chosen together. What its cells have in common can be taken out in any direction,
//! and each difference doubles the noise.

use crate::packer::{COLUMNS, Line, extend, flat_mut};
use crate::tame;
use multiversion::multiversion;

/// The most strips or cells of a run, and the most layers, that a prediction rests on. More gain 2% at
/// most in `journal/wire.md`, and each strip of the past takes memory.
pub const PASTS: usize = 6;
pub const ABOVE: usize = 4;

/// Of the polynomials through an element's past, through the errors of those before it in its run,
/// and through what is left of the errors above it.
#[derive(Clone, Copy)]
pub struct Orders {
    pub in_time: usize,
    pub along: usize,
    pub down: usize,
    /// Whether it took all the past that there was. Only the sender knows.
    pub lacks_past: bool,
}

impl Orders {
    pub const FIRST: Self = Self { in_time: 0, along: 0, down: 2, lacks_past: false };

    pub fn byte(self) -> u8 {
        ((self.in_time * (PASTS + 1) + self.along) * (ABOVE + 1) + self.down) as u8
    }

    pub fn from_byte(byte: u8) -> Self {
        let (rest, down) = (usize::from(byte) / (ABOVE + 1), usize::from(byte) % (ABOVE + 1));
        Self { in_time: rest / (PASTS + 1), along: rest % (PASTS + 1), down, lacks_past: false }
    }
}

/// What a prediction misses by is a difference of the same orders, so this finds the difference with
/// the least logarithms. It looks only near the `last` orders.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn best(last: Orders, elements: &[f64], past: &[&[Line]], layers: usize) -> Orders {
    let (len, group, mut best) = (elements.len(), layers * COLUMNS, (u64::MAX, last));
    let mut room = vec![Line::default(); 4 * len / COLUMNS];
    let (errors, rest) = room.split_at_mut(len / COLUMNS);
    let (floors, rest) = flat_mut(rest).split_at_mut(len);
    let (misses, spare) = rest.split_at_mut(len);
    for (floor, &element) in floors.iter_mut().zip(elements) {
        // A miss of nothing saves no more than one of the last bit.
        *floor = tame(element).abs() * (f64::EPSILON / 4.0);
    }
    let (middle, mut misses) = (last.in_time.min(past.len()), Misses { now: misses, spare, group });
    for in_time in middle.saturating_sub(1)..=past.len().min(middle + 1) {
        extend(errors, in_time, |age| past[age]);
        let errors = flat_mut(errors);
        errors.iter_mut().zip(elements).for_each(|(error, &own)| *error = tame(own) - *error);

        // The best order along the runs for the last down the layers, and then the other way round.
        misses.now.copy_from_slice(errors);
        (1..=last.down.min(layers - 1)).for_each(|order| misses.differ_down(order));
        let mut along = (misses.cost(floors), 0);
        for order in (1..len / group).take(PASTS) {
            misses.differ_along(order);
            along = along.min((misses.cost(floors), order));
        }
        misses.now.copy_from_slice(errors);
        (1..=along.1).for_each(|order| misses.differ_along(order));
        for down in 0..layers.min(ABOVE + 1) {
            if down > 0 {
                misses.differ_down(down);
            }
            let (cost, lacks_past) = (misses.cost(floors), in_time == past.len());
            if cost < best.0 {
                best = (cost, Orders { in_time, along: along.1, down, lacks_past });
            }
        }
    }
    best.1
}

/// Each further difference leaves out the elements that have too few before them.
struct Misses<'a> {
    now: &'a mut [f64],
    spare: &'a mut [f64],
    group: usize,
}

impl Misses<'_> {
    #[inline(always)]
    fn differ_along(&mut self, order: usize) {
        differ(self.now, self.spare, order * self.group, self.group);
        std::mem::swap(&mut self.now, &mut self.spare);
    }

    #[inline(always)]
    fn differ_down(&mut self, order: usize) {
        for (now, next) in self.now.chunks(self.group).zip(self.spare.chunks_mut(self.group)) {
            differ(now, next, order * COLUMNS, COLUMNS);
        }
        std::mem::swap(&mut self.now, &mut self.spare);
    }

    #[inline(always)]
    fn cost(&self, floors: &[f64]) -> u64 {
        let mut cost = 0;
        for (miss, floor) in self.now.iter().zip(floors) {
            cost += (miss.abs() + floor).to_bits() >> 32;
        }
        cost
    }
}

#[inline(always)]
fn differ(now: &[f64], next: &mut [f64], first: usize, by: usize) {
    next[..first].copy_from_slice(&now[..first]);
    for ((next, own), before) in next[first..].iter_mut().zip(&now[first..]).zip(&now[first - by..])
    {
        *next = own - before;
    }
}
