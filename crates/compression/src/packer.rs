//! Packs the strips of a field that follow one another in time, eight columns at a time.
//!
//! Each group of columns has its own orders of prediction, in time and down the layers, since
//! neighbouring groups may be smooth, rough or zero. `journal/wire.md` has the measurements.
//!
//! A packed strip has, for each group, a byte for its two orders and one for each layer's width.
//! Then come the misses, as [`lanes`](crate::lanes) writes them, and a checksum.

use crate::bits::{difference, restore};
use crate::lanes::{COLUMNS, Reader, Writer, each};
use crate::orders::{self, ABOVE, Orders, PASTS};
use crate::tame;
use bytemuck::{Pod, Zeroable};
use multiversion::multiversion;
use twox_hash::XxHash3_64;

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
    /// By group. Only the sender has them.
    orders: Vec<Orders>,
    /// It seeds the checksums, so that a strip is refused if one before it was missed.
    strips: u64,
}

impl Packer {
    pub fn new(groups: usize, layers: usize) -> Self {
        assert!(layers > 0);
        Self { groups, layers, past: Vec::new(), orders: Vec::new(), strips: 0 }
    }

    /// Frees the past. The strips that follow will rest on none before them.
    pub fn forget(&mut self) {
        self.past.clear();
    }

    pub fn pack(&mut self, strip: &[f64], bytes: &mut Vec<u8>) {
        assert_eq!(strip.len(), self.groups * self.layers * COLUMNS);
        let start = bytes.len();
        bytes.resize(start + self.groups * (1 + self.layers), 0);
        self.choose(strip);
        self.make_room();
        let heads = &mut bytes[start..];
        encode(strip.as_chunks().0, self.layers, &mut self.past, &self.orders, heads).finish(bytes);
        let checksum = self.checksum(&bytes[start..]);
        bytes.extend_from_slice(&checksum);
        self.turn();
    }

    /// Takes the next strip from the front of `bytes`. If that is damaged, nothing changes.
    #[must_use]
    pub fn unpack(&mut self, bytes: &mut &[u8], strip: &mut [f64]) -> Option<()> {
        assert_eq!(strip.len(), self.groups * self.layers * COLUMNS);
        let (heads, mut rest) = bytes.split_at_checked(self.groups * (1 + self.layers))?;
        let mut bits = 0;
        for head in heads.chunks(1 + self.layers) {
            let (Orders { in_time, down }, widths) = (Orders::from_byte(head[0]), &head[1..]);
            let widest = widths.iter().fold(0, |widest, &width| width.max(widest));
            if in_time > self.past.len() || down > ABOVE || widest > 64 {
                return None;
            }
            bits += widths.iter().map(|&width| usize::from(width)).sum::<usize>();
        }
        let misses = Reader::new(&mut rest, bits)?;
        *bytes = rest.strip_prefix(&self.checksum(&bytes[..bytes.len() - rest.len()]))?;
        self.make_room();
        decode(strip.as_chunks_mut().0, self.layers, &mut self.past, heads, misses);
        self.turn();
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

    /// The last of the past then takes the next strip.
    fn make_room(&mut self) {
        if self.past.len() < PASTS {
            self.past.push(vec![Line::default(); self.groups * self.layers].into());
        }
    }

    fn turn(&mut self) {
        self.past.rotate_right(1);
        self.strips += 1;
    }

    fn checksum(&self, bytes: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(self.strips, bytes).to_le_bytes()
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+lzcnt+bmi2", "x86_64+avx2+lzcnt+bmi2"))]
fn encode(
    strip: &[Layer],
    layers: usize,
    past: &mut [Box<[Line]>],
    orders: &[Orders],
    heads: &mut [u8],
) -> Writer {
    let (mut misses, mut guesses) = (Writer::new(strip.len()), vec![Line::default(); layers]);
    let mut words = vec![[0; COLUMNS]; layers];
    let groups = strip.chunks_exact(layers).zip(heads.chunks_exact_mut(1 + layers)).zip(orders);
    for (first, ((group, head), orders)) in (0..).step_by(layers).zip(groups) {
        guess(&mut guesses, &past[..orders.in_time], first);
        let newest = &mut past[past.len() - 1][first..][..layers];
        let mut column = Column::new(orders.down);
        for (layer, words) in words.iter_mut().enumerate() {
            let (values, guess) = (group[layer], guesses[layer].0);
            let predicted = column.predict(layer, &guess);
            *words = each(|x| difference(values[x].to_bits(), predicted[x].to_bits()));
            newest[layer] = column.take(&values, &guess);
        }
        head[0] = orders.byte();
        misses.write(&words, &mut head[1..]);
    }
    misses
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+lzcnt+bmi2", "x86_64+avx2+lzcnt+bmi2"))]
fn decode(
    strip: &mut [Layer],
    layers: usize,
    past: &mut [Box<[Line]>],
    heads: &[u8],
    mut misses: Reader,
) {
    let mut guesses = vec![Line::default(); layers];
    let groups = strip.chunks_exact_mut(layers).zip(heads.chunks_exact(1 + layers));
    for (first, (group, head)) in (0..).step_by(layers).zip(groups) {
        let Orders { in_time, down } = Orders::from_byte(head[0]);
        guess(&mut guesses, &past[..in_time], first);
        let (mut column, newest) =
            (Column::new(down), &mut past[past.len() - 1][first..][..layers]);
        for (layer, &width) in head[1..].iter().enumerate() {
            let (miss, guess) = (misses.read(width), &guesses[layer].0);
            let predicted = column.predict(layer, guess);
            let values = each(|x| f64::from_bits(restore(miss[x], predicted[x].to_bits())));
            (group[layer], newest[layer]) = (values, column.take(&values, guess));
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
