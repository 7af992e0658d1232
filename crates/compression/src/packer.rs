//! Packs the strips of a field that follow one another in time, eight runs of cells at a time.
//!
//! Each such bundle has its own orders of prediction: in time, along its runs, and down the layers,
//! since its neighbours may be smooth, rough or zero. `journal/wire.md` has the measurements.
//!
//! A packed strip has its length, a byte for each bundle's orders, the [`codes`] of
//! what the predictions missed by, and a checksum.

use crate::bits::{self, difference, restore};
use crate::orders::{self, ABOVE, Orders, PASTS};
use crate::{codes, tame};
use bytemuck::{Pod, Zeroable};
use multiversion::multiversion;
use twox_hash::XxHash3_64;

pub const COLUMNS: usize = 8;
/// A bundle's orders are chosen anew once in so many strips, since that costs several times its packing.
const TRIAL_INTERVAL: u64 = 32;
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

/// One layer of a group, which has a cell of each run.
type Layer = [f64; COLUMNS];

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub Layer);

/// The lengths of eight runs of neighbouring cells. It takes as many groups as the longest has cells.
pub type Bundle = [usize; COLUMNS];

fn groups(bundle: &Bundle) -> usize {
    bundle.iter().copied().fold(0, usize::max)
}

/// Both ends of a route keep one, and take in the same strips, which lie as `[groups, layers, 8]`.
/// What lies beyond the end of a run comes back as zeros.
pub struct Packer {
    bundles: Vec<Bundle>,
    layers: usize,
    /// Of a strip.
    lines: usize,
    /// Newest first, and tamed.
    past: Vec<Box<[Line]>>,
    /// Of what the last strip's predictions missed by.
    widths: Vec<u8>,
    /// By bundle.
    orders: Vec<Orders>,
    /// It seeds the checksums, so that a strip is refused if one before it was missed.
    strips: u64,
    is_timeless: bool,
}

impl Packer {
    /// For so many groups, whose cells do not predict those of the next.
    pub fn new(groups: usize, layers: usize) -> Self {
        Self::of(vec![[1; COLUMNS]; groups], layers)
    }

    pub fn of(bundles: Vec<Bundle>, layers: usize) -> Self {
        assert!(layers > 0);
        let (lines, orders) = (
            bundles.iter().map(groups).sum::<usize>() * layers,
            vec![Orders::FIRST; bundles.len()],
        );
        let (past, widths) = Default::default();
        Self { bundles, layers, lines, past, widths, orders, strips: 0, is_timeless: false }
    }

    /// One for the same strips, of which each can be unpacked without any other. They are for a
    /// disk, which is quicker than a link, so their codes are longer and quicker too.
    pub fn timeless(&self) -> Self {
        Self { is_timeless: true, ..Self::of(self.bundles.clone(), self.layers) }
    }

    /// Frees the past. The strips that follow will rest on none before them.
    pub fn forget(&mut self) {
        (self.past, self.widths) = Default::default();
    }

    pub fn pack(&mut self, strip: &[f64], bytes: &mut Vec<u8>) {
        assert_eq!(strip.len(), self.lines * COLUMNS);
        self.choose(strip);
        let mut words = bytemuck::cast_slice(strip).to_vec();
        self.advance(&mut words, |word, predicted| (difference(word, predicted), word));

        let start = bytes.len() + size_of::<u32>();
        bytes.resize(start, 0);
        bytes.extend(self.orders.iter().map(|orders| orders.byte()));
        match self.is_timeless {
            true => bits::pack(&words, bytes),
            false => codes::write(&words, &mut self.widths, self.layers * COLUMNS, bytes),
        }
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
        assert_eq!(strip.len(), self.lines * COLUMNS);
        let (len, rest) = bytes.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        *bytes = rest.strip_prefix(&self.checksum(body))?;
        let (orders, misses) = body.split_at_checked(self.bundles.len())?;
        self.orders = orders.iter().map(|&byte| Orders::from_byte(byte)).collect();
        if self.orders.iter().any(|it| it.in_time > self.past.len()) {
            return None;
        }
        let words = bytemuck::cast_slice_mut(strip);
        match self.is_timeless {
            true => bits::unpack(misses, words)?,
            false => codes::read(misses, &mut self.widths, self.layers * COLUMNS, words)?,
        }
        self.advance(words, |word, predicted| (restore(word, predicted), restore(word, predicted)));
        self.strips += 1;
        Some(())
    }

    fn choose(&mut self, strip: &[f64]) {
        let (known, layers, mut first) = (self.past.len(), self.layers, 0);
        for ((nth, bundle), orders) in (0..).zip(&self.bundles).zip(&mut self.orders) {
            let has_gained = orders.lacks_past && orders.in_time < known;
            let is_new = self.strips == 0 || orders.in_time > known;
            if is_new || has_gained || (self.strips + nth).is_multiple_of(TRIAL_INTERVAL) {
                let runs = bundle.iter().filter(|&&len| len > 0).count().max(1);
                let lines = first..first + bundle.iter().sum::<usize>() / runs * layers;
                let past = Vec::from_iter(self.past.iter().map(|past| &past[lines.clone()]));
                let strip = &strip[first * COLUMNS..lines.end * COLUMNS];
                *orders = orders::best(*orders, strip, &past, layers);
            }
            first += groups(bundle) * layers;
        }
    }

    /// Takes in the next strip. `code` is given each word with the bits that are predicted for it,
    /// and returns what replaces the word, and the element's own bits.
    fn advance(&mut self, words: &mut [u64], code: impl Fn(u64, u64) -> (u64, u64)) {
        // One more than is in use lets the next trial find that it would gain.
        let used = self.orders.iter().map(|it| it.in_time).fold(0, usize::max);
        let wanted = if self.is_timeless { 0 } else { PASTS.min(used + 1) };
        self.past.truncate(wanted);
        if self.past.len() < wanted {
            self.past.push(vec![Line::default(); self.lines].into());
        }
        let bundles = (&self.bundles[..], &self.orders[..], self.layers);
        code_bundles(words.as_chunks_mut().0, bundles, &mut self.past, code);
        self.past.rotate_right(wanted.min(1));
    }

    fn checksum(&self, body: &[u8]) -> [u8; 8] {
        let seed = if self.is_timeless { 0 } else { self.strips };
        XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes()
    }
}

/// The strip takes the place of the last of the past, if there is any.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn code_bundles<F: Fn(u64, u64) -> (u64, u64)>(
    words: &mut [[u64; COLUMNS]],
    bundles: (&[Bundle], &[Orders], usize),
    past: &mut [Box<[Line]>],
    code: F,
) {
    /// The groups whose errors in time are remembered.
    const RING: usize = PASTS.next_power_of_two();
    let (bundles, orders, layers) = bundles;
    let mut room = vec![Line::default(); (RING + 3) * layers];
    let (errors, rest) = room.split_at_mut(RING * layers);
    let (guesses, rest) = rest.split_at_mut(layers);
    let (corrections, unkept) = rest.split_at_mut(layers);
    let mut first = 0;
    for (bundle, orders) in bundles.iter().zip(orders) {
        for cell in 0..groups(bundle) {
            extend(guesses, orders.in_time, |age| &past[age][first..][..layers]);
            let before = |age: usize| &errors[(cell - 1 - age) % RING * layers..][..layers];
            extend(corrections, orders.along.min(cell), before);

            let newest = past.last_mut().map_or(&mut *unkept, |past| &mut past[first..][..layers]);
            let errors = &mut errors[cell % RING * layers..][..layers];
            let group = &mut words[first..][..layers];
            let present = each(|x| if cell < bundle[x] { u64::MAX } else { 0 });
            let mut above = [[0.0; COLUMNS]; ABOVE];
            for layer in 0..layers {
                let (words, guess, along) = (group[layer], guesses[layer].0, corrections[layer].0);
                let (weights, mut sum) = (&WEIGHTS[orders.down.min(layer)], [0.0; COLUMNS]);
                for up in (0..ABOVE).rev() {
                    sum = each(|x| sum[x] + weights[up] * above[up][x]);
                }
                let predicted = each(|x| guess[x] + (along[x] + sum[x]));
                let coded = |x: usize| code(words[x], predicted[x].to_bits());
                group[layer] = each(|x| coded(x).0 & present[x]);
                let values = each(|x| tame(f64::from_bits(coded(x).1 & present[x])));
                let error = each(|x| values[x] - guess[x]);
                (newest[layer], errors[layer]) = (Line(values), Line(error));
                for up in (1..ABOVE).rev() {
                    above[up] = above[up - 1];
                }
                above[0] = each(|x| error[x] - along[x]);
            }
            first += layers;
        }
    }
}

/// Goes on along the polynomials through so many `known` lines, which come by their age.
#[inline(always)]
pub(crate) fn extend<'a>(next: &mut [Line], order: usize, known: impl Fn(usize) -> &'a [Line]) {
    // Over whole lines, the compiler would gather one lane of eight into each vector.
    let (next, known) = (flat_mut(next), |age| flat(known(age)));
    match order {
        0 => next.fill(0.0),
        1 => next.copy_from_slice(known(0)),
        2 => extend_by::<2>(next, known),
        3 => extend_by::<3>(next, known),
        4 => extend_by::<4>(next, known),
        5 => extend_by::<5>(next, known),
        _ => extend_by::<PASTS>(next, known),
    }
}

#[inline(always)]
fn extend_by<'a, const ORDER: usize>(next: &mut [f64], of_age: impl Fn(usize) -> &'a [f64]) {
    let mut known = [&[][..]; ORDER];
    for (age, known) in known.iter_mut().enumerate() {
        *known = &of_age(age)[..next.len()];
    }
    for (at, next) in next.iter_mut().enumerate() {
        // SAFETY: all are as long. A check here would keep the last vector of each out of the loop.
        let term = |age: usize| WEIGHTS[ORDER][age] * unsafe { *known[age].get_unchecked(at) };
        *next = (1..ORDER).fold(term(0), |sum, age| sum + term(age));
    }
}

#[inline(always)]
fn flat(lines: &[Line]) -> &[f64] {
    bytemuck::cast_slice(lines)
}

#[inline(always)]
pub(crate) fn flat_mut(lines: &mut [Line]) -> &mut [f64] {
    bytemuck::cast_slice_mut(lines)
}

/// Unlike `array::from_fn`, this is always inlined, and so has its caller's vector instructions.
#[inline(always)]
fn each<T>(of: impl Fn(usize) -> T) -> [T; COLUMNS] {
    [of(0), of(1), of(2), of(3), of(4), of(5), of(6), of(7)]
}
