//! What the latest steps tell of the cost's curvature: limited-memory BFGS, in the compact form of
//! Byrd, Nocedal and Schnabel, which can be inverted for any set of free variables.

use crate::vector::{Elimination, Vector, blend, dot, each, exact_sum, quick_dot, times, update};
use ebbtide_ir::ExactSum;
use serde::{Deserialize, Serialize};

/// More steps save gradients, and cost time and memory.
const MOST_NUMBERS: usize = 1 << 25;
const FEWEST_STEPS: usize = 10;
const MOST_STEPS: usize = 100;
/// So many of the latest steps set the curvature in the directions that none has taken.
const RECENT_STEPS: usize = 10;

#[derive(Default, Serialize, Deserialize)]
pub struct Curvature {
    /// Each step, and then the gradient's change over it, scaled so that their product is one.
    rows: Vec<Vector>,
    /// The product of each row with those up to it: over all the variables, and over the free ones.
    /// The latter stay exact, so that a variable that joins or leaves them leaves no rounding behind.
    products: Vec<Vec<(f64, ExactSum)>>,
    free: Vec<bool>,
}

impl Curvature {
    pub fn most_rows(variables: usize) -> usize {
        2 * (MOST_NUMBERS / (2 * variables.max(1))).clamp(FEWEST_STEPS, MOST_STEPS)
    }

    /// A step over which the slope does not grow by more than `rounding` is left out.
    pub fn remember(&mut self, step: Vector, change: Vector, rounding: f64) {
        let (count, product) = (step.len(), dot(&step, &change));
        if !(product.is_finite() && product > rounding) {
            return;
        }
        if self.rows.len() == Self::most_rows(count) {
            self.rows.drain(..2);
            self.products.drain(..2);
            self.products.iter_mut().for_each(|row| drop(row.drain(..2)));
        }
        self.free.resize(count, true);
        let held = Vec::from_iter((0..count).filter(|&i| !self.free[i]));
        for new in [step, change] {
            let new = times(1.0 / product.sqrt(), &new);
            let products = self.rows.iter().chain([&new]).map(|row| {
                let mut sum = exact_sum(count, |i| new[i] * row[i]);
                let whole = sum.round();
                sum.merge(&exact_sum(held.len(), |k| -new[held[k]] * row[held[k]]));
                (whole, sum)
            });
            self.products.push(products.collect());
            self.rows.push(new);
        }
    }

    /// The product with the inverse Hessian of the `free` variables, unless too little is known.
    pub fn inverse(&mut self, free: Vec<bool>) -> Option<impl Fn(&[f64]) -> Vector + '_> {
        let last = self.rows.len().checked_sub(2)?;
        self.set_free(free);
        let whole = |i: usize, j: usize| self.products[i.max(j)][i.min(j)].0;
        let of_free = |i: usize, j: usize| self.products[i.max(j)][i.min(j)].1.round();
        // The steps have dealt with the stiff directions, so the rest are taken to be as soft as
        // any that was lately seen, up to the last step's own. See journal/search-in-rust.md.
        let changes = (1..self.rows.len()).rev().step_by(2).take(RECENT_STEPS);
        let softness = changes.map(|i| 1.0 / of_free(i, i)).fold(0.0, f64::max);
        let root = softness.min(whole(last, last)).sqrt();
        // In these units that softness is one, whatever the cost's and the variables' own are.
        let is_step = |i: usize| i.is_multiple_of(2);
        let unit = move |i: usize| if is_step(i) { 1.0 / root } else { root };
        let entry = |i: usize, j: usize| {
            let (early, late) = (i.min(j), i.max(j));
            let own = if is_step(late) { whole(early, late) } else { 0.0 };
            (own - of_free(i, j)) * unit(i) * unit(j) - f64::from(i == j && !is_step(i))
        };
        let elimination = Elimination::new(last + 2, entry, 0.0);
        let Self { rows, free, .. } = &*self;
        Some(move |gradient: &[f64]| {
            let pull = each(free.len(), |i| if free[i] { root * gradient[i] } else { 0.0 });
            let solution =
                elimination.solve(each(last + 2, |i| unit(i) * quick_dot(&rows[i], &pull)));
            let mut step = blend(pull, &each(last + 2, |i| unit(i) * solution[i]), rows);
            update(&mut step, |i, x| if free[i] { root * x } else { 0.0 });
            step
        })
    }

    fn set_free(&mut self, free: Vec<bool>) {
        let changed = Vec::from_iter((0..free.len()).filter(|&i| free[i] != self.free[i]));
        let signs = each(changed.len(), |k| if free[changed[k]] { 1.0 } else { -1.0 });
        let rows = each(self.rows.len(), |row| each(changed.len(), |k| self.rows[row][changed[k]]));
        for (products, late) in self.products.iter_mut().zip(&rows) {
            for ((_, sum), early) in products.iter_mut().zip(&rows) {
                sum.merge(&exact_sum(signs.len(), |k| signs[k] * late[k] * early[k]));
            }
        }
        self.free = free;
    }
}
