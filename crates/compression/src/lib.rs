//! Predicting a payload from those before it.
//!
//! A polynomial through an element's last few values gives a guess. Another, through what the guess
//! missed by in the layers above, corrects it, since the layers of a field tend to change together.
//!
//! A [`History`] takes flat payloads of any shape. A [`Packer`] takes the halos of blocks.

mod bits;
mod codes;
mod orders;
mod packer;

pub use packer::{Bundle, Packer};

use ebbtide_ir::Array;
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Rounding errors double with each payload that a guess rests on, so more gain little.
pub const DEPTH: usize = 6;
/// By the order of the guess: the weights of the past payloads, newest first.
const WEIGHTS: [&[f64]; DEPTH + 1] = [
    &[],
    &[1.0],
    &[2.0, -1.0],
    &[3.0, -3.0, 1.0],
    &[4.0, -6.0, 4.0, -1.0],
    &[5.0, -10.0, 10.0, -5.0, 1.0],
    &[6.0, -15.0, 20.0, -15.0, 6.0, -1.0],
];
const MOST_LAYERS: usize = 128;
/// The sender tries every recipe on this many elements, once in this many payloads.
const SAMPLES: usize = 32;
const TRIAL_INTERVAL: usize = 64;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Recipe {
    order: usize,
    /// The payload's shape is not known here, so its first axis is found by trial.
    layers: usize,
    /// How many of the layers above correct a guess.
    above: usize,
}

/// Both ends of a route keep one, and take in the same payloads.
#[derive(Default)]
pub struct History {
    len: usize,
    /// Newest first, and tamed.
    past: VecDeque<Box<[f64]>>,
    /// Of any length, and of this one.
    all_payloads: u64,
    payloads: usize,
    recipe: Recipe,
    next_trial: usize,
    /// If they need not be found by trial.
    layers: Option<usize>,
}

impl History {
    /// For payloads that are known to have so many layers.
    pub fn in_layers(layers: usize, width: usize) -> Self {
        Self { len: layers * width, layers: Some(layers), ..Self::default() }
    }

    pub fn elements(&self) -> usize {
        self.len
    }

    pub fn payloads(&self) -> u64 {
        self.all_payloads
    }

    /// A payload of another length starts afresh.
    pub fn resized(&mut self, len: usize) -> &mut Self {
        if self.len != len {
            *self = Self { len, all_payloads: self.all_payloads, ..Self::default() };
        }
        self
    }

    pub fn can_follow(&self, Recipe { order, layers, above }: Recipe) -> bool {
        order <= self.past.len()
            && above <= DEPTH
            && self.len > 0
            && self.len.is_multiple_of(layers)
    }

    pub fn recipe_for(&mut self, payload: &[f64]) -> Recipe {
        let is_due = self.past.len() == DEPTH && self.payloads >= self.next_trial;
        if is_due || self.payloads < 2 {
            self.next_trial = if is_due { self.payloads + TRIAL_INTERVAL } else { 0 };
            let layers = self.layers.map_or(1..=MOST_LAYERS, |known| known..=known);
            let layers = layers.filter(|&layers| self.len.is_multiple_of(layers));
            let first =
                self.best(layers.map(|layers| Recipe { order: 0, layers, above: 1 }), payload);
            self.recipe = self.best((1..=DEPTH).map(|above| Recipe { above, ..first }), payload);
        }
        Recipe { order: self.recipe.order.min(self.past.len()), ..self.recipe }
    }

    pub fn pack(&mut self, recipe: Recipe, mut payload: Array, bytes: &mut Vec<u8>) {
        let words = bytemuck::cast_slice_mut(payload.make_mut());
        self.advance(recipe, words, |word, predicted| {
            std::mem::replace(word, bits::difference(*word, predicted))
        });
        bits::pack(words, bytes);
    }

    /// The next payload, unless its recipe or its bytes are damaged.
    pub fn unpack(&mut self, len: usize, recipe: Recipe, bytes: &[u8]) -> Option<Array> {
        if !self.resized(len).can_follow(recipe) {
            return None;
        }
        let mut array = Array::scratch(len);
        let words = bytemuck::cast_slice_mut(array.make_mut());
        bits::unpack(bytes, words)?;
        self.advance(recipe, words, |word, predicted| {
            *word = bits::restore(*word, predicted);
            *word
        });
        Some(array)
    }

    /// The payloads that follow will rest on none before them.
    pub fn forget(&mut self) {
        self.past.clear();
    }

    /// Takes in the next payload. `code` is given each word with the bits that are predicted for
    /// it, and returns the element's own.
    #[inline]
    fn advance(&mut self, recipe: Recipe, words: &mut [u64], code: impl Fn(&mut u64, u64) -> u64) {
        let mut guesses = Array::scratch(self.len);
        guess(guesses.make_mut(), recipe.order, &self.past);
        let oldest = if self.past.len() == DEPTH { self.past.pop_back() } else { None };
        let mut newest = oldest.unwrap_or_else(|| vec![0.0; self.len].into());
        code_layers(recipe, guesses.make_mut(), words, &mut newest, code);
        self.past.push_front(newest);
        self.payloads += 1;
        self.all_payloads += 1;
    }

    /// The best of these recipes, at any order.
    fn best(&self, recipes: impl Iterator<Item = Recipe>, payload: &[f64]) -> Recipe {
        let orders = |recipe| (0..=self.past.len()).map(move |order| Recipe { order, ..recipe });
        let best = recipes.flat_map(orders).min_by_key(|&recipe| self.cost(recipe, payload));
        best.expect("there is a guess of zero")
    }

    /// The bits that a scattered sample would take.
    fn cost(&self, recipe: Recipe, payload: &[f64]) -> u32 {
        let weights = || WEIGHTS[recipe.order].iter().zip(&self.past);
        let guess = |i: usize| weights().map(|(weight, past)| weight * past[i]).sum::<f64>();
        let width = self.len / recipe.layers;
        let bits = |i: usize| {
            let above = WEIGHTS[recipe.above.min(i / width)].iter().zip(1..);
            let miss = |i: usize| tame(payload[i]) - guess(i);
            let predicted =
                above.fold(guess(i), |sum, (weight, n)| sum + weight * miss(i - n * width));
            bits::width(bits::difference(payload[i].to_bits(), predicted.to_bits()))
        };
        let golden = |sample: usize| sample * 40_503 % 65_536 * self.len / 65_536;
        (0..SAMPLES).map(golden).map(bits).sum()
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn guess(guesses: &mut [f64], order: usize, past: &VecDeque<Box<[f64]>>) {
    extrapolate(guesses, order, |age| &past[age]);
}

/// A layer's misses take the place of its guesses.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn code_layers<F: Fn(&mut u64, u64) -> u64>(
    recipe: Recipe,
    guesses: &mut [f64],
    words: &mut [u64],
    newest: &mut [f64],
    code: F,
) {
    let width = guesses.len() / recipe.layers;
    let mut corrections = Array::scratch(width);
    let corrections = corrections.make_mut();
    let layers = words.chunks_mut(width).zip(newest.chunks_mut(width));
    for (layer, (words, newest)) in layers.enumerate() {
        let (misses, guesses) = guesses.split_at_mut(layer * width);
        extrapolate(corrections, recipe.above.min(layer), |up| &misses[(layer - 1 - up) * width..]);
        for (((word, newest), guess), correction) in
            words.iter_mut().zip(newest).zip(guesses).zip(&*corrections)
        {
            *newest = tame(f64::from_bits(code(word, (*guess + correction).to_bits())));
            *guess = *newest - *guess;
        }
    }
}

/// Goes on from the last `order` rows, of which row 0 is the nearest. They are read side by side,
/// since a history has left the cache by the time that it is next needed.
#[inline(always)]
fn extrapolate<'a>(next: &mut [f64], order: usize, row: impl Fn(usize) -> &'a [f64]) {
    #[inline(always)]
    fn from<'a, const ORDER: usize>(next: &mut [f64], row: impl Fn(usize) -> &'a [f64]) {
        let mut rows = [&[][..]; ORDER];
        for (age, place) in rows.iter_mut().enumerate() {
            *place = &row(age)[..next.len()];
        }
        for (i, next) in next.iter_mut().enumerate() {
            *next = (0..ORDER).fold(0.0, |sum, age| sum + WEIGHTS[ORDER][age] * rows[age][i]);
        }
    }
    match order {
        0 => from::<0>(next, row),
        1 => from::<1>(next, row),
        2 => from::<2>(next, row),
        3 => from::<3>(next, row),
        4 => from::<4>(next, row),
        5 => from::<5>(next, row),
        _ => from::<DEPTH>(next, row),
    }
}

/// Sums of these can neither overflow nor be subnormal, so every processor gives the same bits.
#[inline]
fn tame(element: f64) -> f64 {
    if (element.abs() > 1e-270) & (element.abs() < 1e270) { element } else { 0.0 }
}
