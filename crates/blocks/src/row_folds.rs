//! Sums and extremes along the frame's rows. None depends on the order in which its cells come.

use crate::memory::Line;
use ebbtide_ir::{Array, ExactSum, Reduction};
use ebbtide_kernels::rows::{GROUP, Lanes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub struct RowFolds {
    kind: Reduction,
    count: usize,
    folds: Mutex<Folds>,
}

/// Those that have had any cell, each after its place in the result.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Folds {
    sums: Vec<(usize, ExactSum)>,
    extremes: Vec<(usize, f64)>,
}

impl RowFolds {
    pub fn new(kind: Reduction, count: usize) -> Self {
        assert_ne!(kind, Reduction::Product);
        Self { kind, count, folds: Mutex::default() }
    }

    fn identity(&self) -> f64 {
        match self.kind {
            Reduction::Min => f64::INFINITY,
            Reduction::Max => f64::NEG_INFINITY,
            Reduction::Sum | Reduction::Product => 0.0,
        }
    }

    /// A NaN wins.
    #[inline]
    fn extreme(&self, a: f64, b: f64) -> f64 {
        let wins = if self.kind == Reduction::Max { a > b } else { a < b };
        if wins || a.is_nan() { a } else { b }
    }

    /// Takes the `exact` cells of some groups of row `y`, of so many `rows`.
    pub fn take(&self, vector: Lanes, [y, rows]: [usize; 2], exact: &[u8], row: &[Line]) {
        let (layers, rest) = (row.len() / exact.len(), self.identity());
        let (mut own, mut lines) = (Folds::default(), Vec::with_capacity(exact.len()));
        for layer in 0..layers {
            lines.clear();
            lines.extend(row.chunks(layers).zip(exact).map(|(group, &lanes)| {
                let line = vector.layer(group, layer);
                let only = |lane: usize| if lanes >> lane & 1 == 1 { line[lane] } else { rest };
                if lanes == !0 { line } else { std::array::from_fn(only) }
            }));
            if self.kind == Reduction::Sum {
                let mut sum = ExactSum::default();
                sum.add_slice(lines.as_flattened());
                own.sums.push((layer * rows + y, sum));
            } else {
                let both = |a: Line, b: &Line| std::array::from_fn(|x| self.extreme(a[x], b[x]));
                let lanes = lines.iter().fold([rest; GROUP], both).into_iter();
                own.extremes.push((layer * rows + y, lanes.fold(rest, |a, b| self.extreme(a, b))));
            }
        }
        self.add(own).expect("its row is in the frame");
    }

    pub fn share(&self) -> Folds {
        self.folds.lock().clone()
    }

    /// `None` if they are those of another sink.
    pub fn add(&self, Folds { sums, extremes }: Folds) -> Option<()> {
        let mut places = sums.iter().map(|it| it.0).chain(extremes.iter().map(|it| it.0));
        places.all(|place| place < self.count).then_some(())?;
        let own = &mut *self.folds.lock();
        own.sums.extend(sums);
        own.extremes.extend(extremes);
        Some(())
    }

    pub fn clear(&self) {
        *self.folds.lock() = Folds::default();
    }

    pub fn result(&self) -> Array {
        let Folds { sums, extremes } = &mut *self.folds.lock();
        let mut result = Array::filled(self.count, self.identity());
        let numbers = result.make_mut();
        sums.sort_unstable_by_key(|it| it.0);
        for parts in sums.chunk_by(|a, b| a.0 == b.0) {
            let mut sum = ExactSum::default();
            parts.iter().for_each(|part| sum.merge(&part.1));
            numbers[parts[0].0] = sum.round();
        }
        for &(place, x) in &*extremes {
            // Neither the sign of a zero nor the bits of a NaN may show the order.
            let found = self.extreme(numbers[place], x);
            numbers[place] = if found.is_nan() { f64::NAN } else { found + 0.0 };
        }
        result
    }
}
