//! Packs the strips of a field that follow one another in time, eight columns at a time.
//!
//! Each group of columns has its own orders of prediction, in time and down the layers, since
//! neighbouring groups may be smooth, rough or zero. `journal/wire.md` has the measurements.
//!
//! A packed strip has its length, a byte for each group's orders, the [`codes`] of
//! what the predictions missed by, and a checksum.

use crate::bits::{difference, restore};
use crate::orders::{self, ABOVE, Orders, PASTS};
use crate::{codes, tame};
use bytemuck::{Pod, Zeroable};
use multiversion::multiversion;
use twox_hash::XxHash3_64;

pub const COLUMNS: usize = 8;
/// A group's orders are chosen anew once in so many strips, since that costs several times its packing.
const TRIAL_INTERVAL: u64 = 16;
/// By the order of a polynomial: the weights of the values that it goes through, nearest first.
const WEIGHTS: [[f64; PASTS]; PASTS + 1] = {
    let (mut weights, mut order) = ([[0.0; PASTS]; PASTS + 1], 1);
    while order <= PASTS {
        let (mut weight, mut age) = (order as f64, 0);
        while age < order {
            weights[order][age] = weight;
            age += 1;
            weight = -weight * (order - age) as f64 / (age + 1) as f64;
        }
        order += 1;
    }
    weights
};

/// One layer of a group.
type Layer = [f64; COLUMNS];

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line(Layer);

/// Both ends of a route keep one, and take in the same strips, which lie as `[groups, layers, 8]`.
pub struct Packer {
    groups: usize,
    layers: usize,
    /// Newest first, and tamed.
    past: Vec<Box<[Line]>>,
    /// Of what the last strip's predictions missed by.
    widths: Vec<u8>,
    /// By group.
    orders: Vec<Orders>,
    /// It seeds the checksums, so that a strip is refused if one before it was missed.
    strips: u64,
}

impl Packer {
    pub fn new(groups: usize, layers: usize) -> Self {
        assert!(layers > 0);
        let (past, widths, orders) = Default::default();
        Self { groups, layers, past, widths, orders, strips: 0 }
    }

    /// Frees the past. The strips that follow will rest on none before them.
    pub fn forget(&mut self) {
        (self.past, self.widths) = Default::default();
    }

    pub fn pack(&mut self, strip: &[f64], bytes: &mut Vec<u8>) {
        assert_eq!(strip.len(), self.groups * self.layers * COLUMNS);
        self.choose(strip);
        let mut words = bytemuck::cast_slice(strip).to_vec();
        self.advance(&mut words, |word, predicted| (difference(word, predicted), word));

        let start = bytes.len() + size_of::<u32>();
        bytes.resize(start, 0);
        bytes.extend(self.orders.iter().map(|orders| orders.byte()));
        self.widths.resize(strip.len(), 0);
        codes::write(&words, &mut self.widths, self.layers * COLUMNS, bytes);
        let (head, body) = bytes.split_at_mut(start);
        let len = u32::try_from(body.len()).expect("a strip is a small part of a field");
        *head.last_chunk_mut().expect("room was made") = len.to_le_bytes();
        let checksum = self.checksum(body);
        bytes.extend(checksum);
        self.strips += 1;
    }

    /// Takes the next strip from the front of `bytes`, unless it is damaged or out of turn.
    #[must_use]
    pub fn unpack(&mut self, bytes: &mut &[u8], strip: &mut [f64]) -> Option<()> {
        assert_eq!(strip.len(), self.groups * self.layers * COLUMNS);
        let (len, rest) = bytes.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        *bytes = rest.strip_prefix(&self.checksum(body))?;
        let (orders, misses) = body.split_at_checked(self.groups)?;
        self.orders = orders.iter().map(|&byte| Orders::from_byte(byte)).collect();
        if self.orders.iter().any(|it| it.in_time > self.past.len() || it.down > ABOVE) {
            return None;
        }
        let words = bytemuck::cast_slice_mut(strip);
        self.widths.resize(words.len(), 0);
        codes::read(misses, &mut self.widths, self.layers * COLUMNS, words)?;
        self.advance(words, |word, predicted| (restore(word, predicted), restore(word, predicted)));
        self.strips += 1;
        Some(())
    }

    fn choose(&mut self, strip: &[f64]) {
        let (known, len, mut series) = (self.past.len(), self.layers * COLUMNS, Vec::new());
        self.orders.resize(self.groups, Orders::default());
        for (group, orders) in self.orders.iter_mut().enumerate() {
            let lacks_past = known < PASTS && orders.in_time + 1 >= known;
            if lacks_past || (self.strips + group as u64).is_multiple_of(TRIAL_INTERVAL) {
                series.clear();
                series.extend_from_slice(&strip[group * len..][..len]);
                for past in &self.past {
                    let layers = &past[group * self.layers..][..self.layers];
                    series.extend_from_slice(bytemuck::cast_slice(layers));
                }
                *orders = orders::best(&mut series, len);
            }
        }
    }

    /// Takes in the next strip. `code` is given each word with the bits that are predicted for it,
    /// and returns what replaces the word, and the element's own bits.
    fn advance(&mut self, words: &mut [u64], code: impl Fn(u64, u64) -> (u64, u64)) {
        if self.past.len() < PASTS {
            self.past.push(vec![Line::default(); self.groups * self.layers].into());
        }
        code_groups(words.as_chunks_mut().0, self.layers, &self.orders, &mut self.past, code);
        self.past.rotate_right(1);
    }

    fn checksum(&self, body: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(self.strips, body).to_le_bytes()
    }
}

/// The strip takes the place of the last of the past.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn code_groups<F: Fn(u64, u64) -> (u64, u64)>(
    words: &mut [[u64; COLUMNS]],
    layers: usize,
    orders: &[Orders],
    past: &mut [Box<[Line]>],
    code: F,
) {
    let mut guesses = vec![Line::default(); layers];
    for (first, (group, orders)) in (0..).step_by(layers).zip(words.chunks_mut(layers).zip(orders))
    {
        guess(&mut guesses, &past[..orders.in_time], first);
        let newest = &mut past[past.len() - 1][first..][..layers];
        let mut column = Column::new(orders.down);
        for (layer, place) in group.iter_mut().enumerate() {
            let (words, guess) = (*place, guesses[layer].0);
            let predicted = column.predict(layer, &guess);
            let coded = |x: usize| code(words[x], predicted[x].to_bits());
            *place = each(|x| coded(x).0);
            newest[layer] = column.take(&each(|x| f64::from_bits(coded(x).1)), &guess);
        }
    }
}

/// Goes on from all of `past`, for the group whose layers begin at `first`.
#[inline(always)]
fn guess(guesses: &mut [Line], past: &[Box<[Line]>], first: usize) {
    for (at, guess) in (first..).zip(guesses) {
        let mut sum = [0.0; COLUMNS];
        for (weight, past) in WEIGHTS[past.len()].iter().zip(past) {
            let past = &past[at].0;
            sum = each(|x| sum[x] + weight * past[x]);
        }
        guess.0 = sum;
    }
}

/// Corrects each layer's guess by a polynomial through the errors of the guesses above it.
struct Column {
    order: usize,
    /// Nearest first.
    errors: [Layer; ABOVE],
}

impl Column {
    #[inline(always)]
    fn new(order: usize) -> Self {
        Self { order, errors: [[0.0; COLUMNS]; ABOVE] }
    }

    #[inline(always)]
    fn predict(&self, layer: usize, guess: &Layer) -> Layer {
        let (weights, mut sum) = (&WEIGHTS[self.order.min(layer)], [0.0; COLUMNS]);
        for up in (0..ABOVE).rev() {
            sum = each(|x| sum[x] + weights[up] * self.errors[up][x]);
        }
        each(|x| guess[x] + sum[x])
    }

    /// Gives the layer as the past holds it.
    #[inline(always)]
    fn take(&mut self, values: &Layer, guess: &Layer) -> Line {
        let values = each(|x| tame(values[x]));
        for up in (1..ABOVE).rev() {
            self.errors[up] = self.errors[up - 1];
        }
        self.errors[0] = each(|x| values[x] - guess[x]);
        Line(values)
    }
}

/// Unlike `array::from_fn`, this is always inlined, and so has its caller's vector instructions.
#[inline(always)]
fn each<T>(of: impl Fn(usize) -> T) -> [T; COLUMNS] {
    [of(0), of(1), of(2), of(3), of(4), of(5), of(6), of(7)]
}
