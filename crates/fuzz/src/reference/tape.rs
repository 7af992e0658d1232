//! A scalar tape: every operation on a number is written down with its partial derivatives.

use std::collections::HashSet;

/// A number, and its place on the tape unless it is a constant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Number {
    pub value: f64,
    node: Option<u32>,
}

impl From<f64> for Number {
    fn from(value: f64) -> Self {
        Self { value, node: None }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Derivative {
    pub value: f64,
    /// The sum of its terms' magnitudes, to which any method's rounding error is proportional.
    pub scale: f64,
}

#[derive(Default)]
pub struct Tape {
    nodes: u32,
    /// `(result, argument, partial derivative)`, in order.
    edges: Vec<(u32, u32, f64)>,
    /// The results whose slope is infinite.
    kinks: HashSet<u32>,
}

impl Tape {
    pub fn variable(&mut self, value: f64) -> Number {
        self.nodes += 1;
        Number { value, node: Some(self.nodes - 1) }
    }

    pub fn push(
        &mut self,
        value: f64,
        partials: impl IntoIterator<Item = (Number, f64)>,
    ) -> Number {
        let (result, before) = (self.nodes, self.edges.len());
        let edge = |(argument, partial): (Number, f64)| Some((result, argument.node?, partial));
        self.edges.extend(partials.into_iter().filter_map(edge));
        if self.edges.len() == before { value.into() } else { self.variable(value) }
    }

    /// A finite result with an infinite slope.
    pub fn kink(&mut self, value: f64, argument: Number) -> Number {
        let result = self.push(value, [(argument, f64::INFINITY)]);
        self.kinks.extend(result.node);
        result
    }

    /// The derivative of `y` by any number. An exact zero times anything is zero, and the truth says
    /// whether that decided a slope at a kink.
    pub fn gradient(&self, y: Number) -> (impl Fn(Number) -> Derivative, bool) {
        let mut adjoints = vec![Derivative::default(); self.nodes as usize];
        if let Some(node) = y.node {
            adjoints[node as usize] = Derivative { value: 1.0, scale: 1.0 };
        }
        // What rounding has dropped from each sum. A scalar may have many thousands of equal terms,
        // whose errors all lean one way.
        let mut dropped = vec![0.0; adjoints.len()];
        for &(result, argument, partial) in self.edges.iter().rev() {
            adjoints[result as usize].value += std::mem::take(&mut dropped[result as usize]);
            let (from, to) = (adjoints[result as usize], &mut adjoints[argument as usize]);
            let times = |a: f64, b: f64| if a == 0.0 || b == 0.0 { 0.0 } else { a * b };
            let (sum, error) = two_sum(to.value, times(from.value, partial));
            to.value = sum;
            dropped[argument as usize] += error;
            to.scale += times(from.scale, partial.abs());
        }
        adjoints.iter_mut().zip(dropped).for_each(|(adjoint, error)| adjoint.value += error);
        // Terms that cancel may leave their rounding behind.
        let matters = |node: u32| {
            let Derivative { value, scale } = adjoints[node as usize];
            value.abs() > 1e-6 * scale
        };
        let mut uses = self.edges.iter().filter(|(_, argument, _)| self.kinks.contains(argument));
        let has_kinks = uses.any(|&(_, root, _)| matters(root));
        (
            move |x: Number| {
                x.node.map_or_else(Derivative::default, |node| adjoints[node as usize])
            },
            has_kinks,
        )
    }
}

/// A rounded sum, and its exact error if it is finite.
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let (large, small) = if a.abs() >= b.abs() { (a, b) } else { (b, a) };
    let sum = a + b;
    (sum, if sum.is_finite() { large - sum + small } else { 0.0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_equal_terms_add_up_without_drift() {
        let mut tape = Tape::default();
        let x = tape.variable(1.0);
        let y = tape.push(1.0, [(x, 1.0)]);
        let total = tape.push(1e4, std::iter::repeat_n((y, 0.1), 100_000));
        assert_eq!(tape.gradient(total).0(x).value, 1e4);
    }
}
