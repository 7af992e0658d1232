//! Predicting a payload from those before it.
//!
//! A polynomial through an element's last few values gives a guess. Another, through what the guess
//! missed by in the layers above, corrects it, since the layers of a field tend to change together.

use super::bits;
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

#[derive(Default)]
pub struct History {
    len: usize,
    /// Newest first, and tamed.
    past: VecDeque<Box<[f64]>>,
    payloads: usize,
    recipe: Recipe,
    next_trial: usize,
}

impl History {
    pub fn len(&self) -> usize {
        self.len
    }

    /// A payload of another length starts afresh.
    pub fn resized(&mut self, len: usize) -> &mut Self {
        if self.len != len {
            *self = Self { len, ..Self::default() };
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
            let layers = (1..=MOST_LAYERS).filter(|&layers| self.len.is_multiple_of(layers));
            let first =
                self.best(layers.map(|layers| Recipe { order: 0, layers, above: 1 }), payload);
            self.recipe = self.best((1..=DEPTH).map(|above| Recipe { above, ..first }), payload);
        }
        Recipe { order: self.recipe.order.min(self.past.len()), ..self.recipe }
    }

    /// The payloads that follow will rest on none before them.
    pub fn forget(&mut self) {
        self.past.clear();
    }

    /// Takes in the next payload. `code` is given each word with the bits that are predicted for
    /// it, and returns the element's own.
    #[inline]
    pub fn advance(
        &mut self,
        recipe: Recipe,
        words: &mut [u64],
        code: impl Fn(&mut u64, u64) -> u64,
    ) {
        let mut guesses = vec![0.0; self.len];
        add_weighted(&mut guesses, WEIGHTS[recipe.order], self.past.iter().map(|past| &past[..]));
        let oldest = if self.past.len() == DEPTH { self.past.pop_back() } else { None };
        let mut newest = oldest.unwrap_or_else(|| vec![0.0; self.len].into());
        let width = self.len / recipe.layers;
        let mut predicted = vec![0.0; width];
        let layers = words.chunks_mut(width).zip(newest.chunks_mut(width));
        for (layer, (words, newest)) in layers.enumerate() {
            // A layer's misses take the place of its guesses.
            let (misses, guesses) = guesses.split_at_mut(layer * width);
            predicted.copy_from_slice(&guesses[..width]);
            let weights = WEIGHTS[recipe.above.min(layer)];
            add_weighted(&mut predicted, weights, misses.rchunks(width));
            for (((word, newest), guess), predicted) in
                words.iter_mut().zip(newest).zip(guesses).zip(&predicted)
            {
                *newest = tame(f64::from_bits(code(word, predicted.to_bits())));
                *guess = *newest - *guess;
            }
        }
        self.past.push_front(newest);
        self.payloads += 1;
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

#[inline]
fn add_weighted<'a>(sums: &mut [f64], weights: &[f64], rows: impl Iterator<Item = &'a [f64]>) {
    for (weight, row) in weights.iter().zip(rows) {
        sums.iter_mut().zip(row).for_each(|(sum, term)| *sum += weight * term);
    }
}

/// Sums of these can neither overflow nor be subnormal, so every processor gives the same bits.
#[inline]
fn tame(element: f64) -> f64 {
    if (element.abs() > 1e-270) & (element.abs() < 1e270) { element } else { 0.0 }
}
