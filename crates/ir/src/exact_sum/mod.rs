//! Sums that do not depend on the order of their terms, because they round only once.

mod slices;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The exact sum of any number of `f64`s. Equal sums have equal representations.
///
/// Every finite `f64` is a whole multiple of 2^-1074, so the sum is one too. It is held in base
/// 2^32 with signed digits, which keeps carries short, and only from its first non-zero digit to
/// its last, which is usually three or four.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExactSum {
    /// The place of `digits[0]`.
    lowest: u8,
    digits: SmallVec<[i32; 6]>,
    /// Whether a term was +inf, and whether one was -inf. A NaN counts as both.
    infinite: [bool; 2],
}

impl ExactSum {
    /// The rounded sum of some terms.
    #[inline]
    pub fn of(terms: &[f64]) -> f64 {
        match *terms {
            [x] if !x.is_nan() => x + 0.0,
            _ => {
                let mut sum = Self::default();
                sum.add_slice(terms);
                sum.round()
            }
        }
    }

    pub fn add(&mut self, x: f64) {
        if !x.is_finite() {
            self.add_infinite([x != f64::NEG_INFINITY, x != f64::INFINITY]);
        } else if x != 0.0 {
            let (lowest, digits) = digits(x);
            self.add_digits(lowest as u8, digits.into_iter());
        }
    }

    pub fn add_slice(&mut self, terms: &[f64]) {
        if terms.len() < 2 * crate::sharing::LEAST_SHARE.get() {
            return self.add_alone(terms);
        }
        let total = std::sync::Mutex::new(self);
        crate::sharing::share_out(terms.len(), usize::MAX, |share| {
            let mut own = Self::default();
            own.add_alone(&terms[share.of(terms.len())]);
            total.lock().unwrap().merge(&own);
        });
    }

    fn add_alone(&mut self, terms: &[f64]) {
        for run in terms.chunks(slices::RUN) {
            if run.len() <= 4 {
                run.iter().for_each(|&x| self.add(x));
            } else {
                self.add_each(slices::condense(run, &mut [0.0; _]));
            }
        }
    }

    /// For a run at most. Carries wait until the end.
    fn add_each(&mut self, run: &[f64]) {
        let (mut places, mut lowest, mut end) = ([0; 66], usize::MAX, 0);
        for &x in run {
            if !x.is_finite() {
                self.add(x);
            } else if x != 0.0 {
                let (first, digits) = digits(x);
                places[first..].iter_mut().zip(digits).for_each(|(place, digit)| *place += digit);
                (lowest, end) = (lowest.min(first), end.max(first + digits.len()));
            }
        }
        if lowest < end {
            self.add_digits(lowest as u8, places[lowest..end].iter().copied());
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.add_infinite(other.infinite);
        self.add_digits(other.lowest, other.digits.iter().map(|&digit| digit.into()));
    }

    /// The nearest `f64`, ties to even. Zero is positive.
    pub fn round(&self) -> f64 {
        match self.infinite {
            [true, true] => return f64::NAN,
            [true, false] => return f64::INFINITY,
            [false, true] => return f64::NEG_INFINITY,
            [false, false] => {}
        }
        // Three digits hold at least 63 bits. Those below matter only by their sign, to break ties.
        let (below, top) = self.digits.split_at(self.digits.len().saturating_sub(3));
        let leading = top.iter().rev().fold(0i128, |sum, &digit| (sum << 32) + i128::from(digit));
        let nudge = below.iter().rev().find(|&&digit| digit != 0).map_or(0, |digit| digit.signum());
        let exponent = (32 * (i64::from(self.lowest) + below.len() as i64) - 1075).min(2046);
        let power = |exponent: i64| f64::from_bits(((exponent + 1023) as u64) << 52);
        (2 * leading + i128::from(nudge)) as f64
            * power(exponent / 2)
            * power(exponent - exponent / 2)
    }

    fn add_infinite(&mut self, [up, down]: [bool; 2]) {
        if up || down {
            let infinite = [self.infinite[0] || up, self.infinite[1] || down];
            *self = Self { infinite, ..Self::default() };
        }
    }

    fn add_digits(&mut self, lowest: u8, mut addend: impl ExactSizeIterator<Item = i64>) {
        if self.infinite != [false; 2] || addend.len() == 0 {
            return;
        }
        if self.digits.is_empty() {
            self.lowest = lowest;
        } else if lowest < self.lowest {
            self.digits.insert_many(0, (lowest..self.lowest).map(|_| 0));
            self.lowest = lowest;
        }
        let (mut place, mut carry) = (usize::from(lowest - self.lowest), 0);
        while self.digits.len() < place {
            self.digits.push(0);
        }
        while addend.len() > 0 || carry != 0 {
            if place == self.digits.len() {
                self.digits.push(0);
            }
            let sum = i64::from(self.digits[place]) + addend.next().unwrap_or(0) + carry;
            self.digits[place] = sum as i32;
            carry = (sum - i64::from(sum as i32)) >> 32;
            place += 1;
        }
        while self.digits.last() == Some(&0) {
            self.digits.pop();
        }
        match self.digits.iter().position(|&digit| digit != 0) {
            None => self.lowest = 0,
            Some(0) => {}
            Some(zeros) => {
                self.digits.drain(..zeros);
                self.lowest = self.lowest.saturating_add(zeros as u8);
            }
        }
    }
}

/// A finite number's digits, and the place of the first.
#[inline]
fn digits(x: f64) -> (usize, [i64; 3]) {
    let bits = x.abs().to_bits();
    let shift = (bits >> 52).saturating_sub(1);
    let whole = u128::from(bits - (shift << 52)) << (shift % 32);
    let sign = if x < 0.0 { -1 } else { 1 };
    ((shift / 32) as usize, [0, 32, 64].map(|place| sign * i64::from((whole >> place) as u32)))
}
