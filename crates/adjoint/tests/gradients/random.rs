//! Seeded programs that mix every kind of control flow and communication.

use crate::case::*;
use ebbtide_model::*;
use fastrand::Rng;
use std::cell::RefCell;

const SHAPE: [usize; 2] = [3, 4];

/// Every rank draws the same numbers, so that their messages match.
struct Author<'a> {
    comm: &'a Comm,
    rng: Rng,
}

impl Author<'_> {
    fn pick(&mut self, values: &[Traced]) -> Traced {
        values
            [values.len() - 1 - self.rng.usize(..values.len()).min(self.rng.usize(..values.len()))]
    }

    /// Writes a few statements on top of the values in scope, and returns two.
    fn block(&mut self, mut values: Vec<Traced>, n: Traced, depth: usize) -> [Traced; 2] {
        for _ in 0..self.rng.usize(..7) {
            let [a, b] = [(); 2].map(|()| self.pick(&values));
            match self.rng.usize(..if depth > 0 { 18 } else { 14 }) {
                kind @ ..14 => values.push(self.statement(kind, a, b, n)),
                14 | 15 => {
                    let condition = (n % self.rng.usize(2..4)).eq(0);
                    let [then, otherwise] = [(); 2].map(|()| {
                        let mut author = Author { comm: self.comm, rng: self.rng.fork() };
                        let values = values.clone();
                        move || author.block(values, n, depth - 1)
                    });
                    values.extend(when(condition, then, otherwise));
                }
                _ => {
                    let author = RefCell::new(&mut *self);
                    let turn = |state: [Traced; 2], i: Traced| {
                        author.borrow_mut().block([&values[..], &state].concat(), n + i, depth - 1)
                    };
                    let last = while_loop(2, [a, b], |_, i| i.lt(n % 3), turn);
                    values.extend(last);
                }
            }
        }
        [(); 2].map(|()| self.pick(&values))
    }

    /// Each is smooth, and keeps values small enough for differences to judge.
    fn statement(&mut self, kind: usize, a: Traced, b: Traced, n: Traced) -> Traced {
        let (comm, rank) = (self.comm, self.comm.rank());
        match kind {
            0 => (a * b).sin(),
            1 => 0.5 * a - 0.25 * b,
            2 => a / (2.0 + b * b),
            3 => a.shift(&[self.rng.isize(-1..2), self.rng.isize(-2..3)]),
            4 => a.set(index![.., self.rng.usize(..4)], b.get(index![.., 1])),
            5 => a.add_at(index![n % 3], -0.5 * b.take((n + rank) % 3, 0)),
            6 => (a * b.reduce(Reduction::Sum, &[0], true) * 0.3).tanh(),
            7 => tridiagonal(0.3 * a.sin(), 2.0 + b * b, 0.2, a, self.rng.isize(0..2)),
            8 => {
                let hops = (n + self.rng.usize(..3)) % comm.size();
                let tag = self.rng.usize(..2);
                comm.send(a, (hops + rank) % comm.size(), tag);
                let source = (-hops + rank) % comm.size();
                comm.recv(&floats(&SHAPE), source, tag).data
            }
            9 => a * (0.05 * comm.sum(b)).cos(),
            10 => {
                let inner = a.window(&[0, 1], &[3, 2]).exp() * 0.2;
                inner.pad(&[(0, 0), (1, 1)], 0.0).set(index![.., 0], b.get(index![.., 3]))
            }
            11 => custom(a, |x| x.sin(), |x, _, g| g * x.cos()),
            12 => {
                check(comm.sum(b).isfinite(), "the sum is not finite");
                select(arange(4).gt(rank), a, b)
            }
            _ => {
                add_own_misfit(a.sin() * (rank + 1));
                b
            }
        }
    }
}

#[test]
fn random_programs_agree_with_differences_on_any_schedule() {
    for seed in 0..100 {
        println!("seed {seed}");
        let ranks = 1 + seed as usize % 3;
        let inputs = with("x", &[ranks, 3, 4], &random(12 * ranks, seed));
        let case = inputs.with("p", &[4], &random(4, seed + 1)).on(ranks, |comm| {
            let mut author = Author { comm, rng: Rng::with_seed(seed) };
            let x = input("x").read_part(index![comm.rank()]);
            let mut values = vec![full(&SHAPE, 0.3), read("p").broadcast_to(&SHAPE), x];
            for _ in 0..author.rng.usize(1..3) {
                let [a, b] = [(); 2].map(|()| author.pick(&values));
                let (steps, author) = (author.rng.u64(..6), RefCell::new(&mut author));
                let last = time_loop(steps, [a * b, b], |state, n| {
                    author.borrow_mut().block([&values[..], &state].concat(), n, 2)
                });
                values.extend(last);
            }
            add_own_misfit(author.pick(&values) * x);
        });
        assert_eq!(case.expect_differences().checksum(), case.frugal_gradient().checksum());
    }
}
