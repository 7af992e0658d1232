//! What some of a sum's members have given, in a form that does not depend on their order.

use super::SumKey;
use ebbtide_ir::{Array, ExactSum};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Share {
    #[default]
    Nothing,
    Sums(Vec<ExactSum>),
    /// Rows of keys, with the least column so far in each place.
    Least(Vec<f64>),
}

impl Share {
    /// Adds one member's elements. It may have none.
    pub fn add(&mut self, key: SumKey, elements: &[f64]) {
        match self {
            Self::Nothing if key.keys > 0 => *self = Self::Least(elements.to_vec()),
            Self::Nothing => {
                *self = Self::Sums(vec![ExactSum::default(); key.totals]);
                self.add(key, elements);
            }
            Self::Sums(totals) => {
                let runs = elements.chunks(key.run(elements).max(1));
                totals.iter_mut().zip(runs).for_each(|(total, run)| total.add_slice(run));
            }
            Self::Least(least) => {
                let columns = least.len() / key.keys as usize;
                for column in 0..columns {
                    let places = (column..least.len()).step_by(columns);
                    let mut orders = places.clone().map(|at| order(elements[at], least[at]));
                    if orders.find(|order| order.is_ne()) == Some(Ordering::Less) {
                        places.for_each(|at| least[at] = elements[at]);
                    }
                }
            }
        }
    }

    /// Both must [`fit`](Self::fits) the key.
    pub fn merge(&mut self, key: SumKey, other: Self) {
        match (self, other) {
            (this @ Self::Nothing, other) => *this = other,
            (Self::Sums(totals), Self::Sums(parts)) => {
                totals.iter_mut().zip(&parts).for_each(|(total, part)| total.merge(part));
            }
            (this, Self::Least(keys)) => this.add(key, &keys),
            (_, Self::Nothing | Self::Sums(_)) => {}
        }
    }

    pub fn fits(&self, key: SumKey) -> bool {
        match self {
            Self::Nothing => false,
            Self::Sums(totals) => key.keys == 0 && totals.len() == key.totals,
            Self::Least(keys) => key.keys > 0 && keys.len() == key.totals,
        }
    }

    pub fn result(&self) -> Array {
        match self {
            Self::Nothing => Array::default(),
            Self::Sums(totals) => {
                let mut result = Array::scratch(totals.len());
                result.make_mut().iter_mut().zip(totals).for_each(|(x, sum)| *x = sum.round());
                result
            }
            Self::Least(keys) => keys[..].into(),
        }
    }
}

/// A NaN comes before all numbers.
fn order(a: f64, b: f64) -> Ordering {
    a.partial_cmp(&b).unwrap_or_else(|| b.is_nan().cmp(&a.is_nan()))
}
