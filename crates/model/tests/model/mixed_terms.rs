//! Random misfits of own and shared terms. Each must give its answer on one rank, or be refused.

use crate::harness::*;
use fastrand::Rng;
use std::cell::RefCell;

const CELLS: usize = 12;

/// Writes one model. It draws the same numbers on every rank, and for every rank count.
struct Author<'a> {
    comm: &'a Comm,
    rng: Rng,
    /// This rank's cells.
    own: Traced,
}

impl Author<'_> {
    fn weight(&mut self) -> Traced {
        [0.5, 0.25, 2.0, 1.0 / 3.0, -1.0, 6.0][self.rng.usize(..6)].into()
    }

    /// A number that is the same on every rank, and for every rank count.
    fn shared(&mut self) -> Traced {
        let parameter = input("k").read_part(index![self.rng.usize(..2)]);
        match self.rng.usize(..7) {
            0 => parameter,
            1 => parameter.pow(2),
            2 => input("k").read().sin().sum(),
            3 => self.comm.sum(self.own),
            4 => self.comm.sum(self.own * self.own).sqrt() * parameter,
            5 => self.comm.allreduce(self.own.max(), Reduction::Max),
            _ => self.weight(),
        }
    }

    /// A number for each of this rank's cells.
    fn cells(&mut self) -> Traced {
        match self.rng.usize(..6) {
            0 => self.own,
            1 => (self.own - self.shared()).pow(2),
            2 => self.own + self.shared(),
            3 => full(&self.own.shape(), self.shared()),
            4 => select(self.own.gt(1.0), self.own, self.shared()),
            _ => self.cells() * self.cells(),
        }
    }

    /// Elements that each belong in the misfit once.
    fn elements(&mut self, depth: usize) -> Traced {
        match self.rng.usize(..if depth == 0 { 3 } else { 9 }) {
            0 => self.cells(),
            1 => input("k").read() * self.shared(),
            2 => full(&[self.rng.usize(1..5)], self.shared()),
            3 | 4 => concatenate(&[self.elements(depth - 1), self.elements(depth - 1)], 0),
            5 => self.elements(depth - 1).pow(2),
            6 => (self.elements(depth - 1) - self.shared()).cos(),
            7 => {
                let residuals = concatenate(&[self.cells(), input("k").read()], 0);
                let weights = [vec![0.5; self.own.size()], vec![2.0; 2]].concat();
                residuals * Traced::from(&weights[..])
            }
            _ => self.elements(depth - 1).flip(0),
        }
    }

    /// A number that is a sum of terms.
    fn sum(&mut self, depth: usize) -> Traced {
        let (size, count) = (self.comm.size(), self.own.size());
        match self.rng.usize(..if depth == 0 { 7 } else { 17 }) {
            0 => self.shared(),
            1 => self.cells().sum(),
            2 => self.elements(2).sum(),
            3 => self.shared() * count,
            4 => self.shared() * (1.0 / size as f64),
            5 => self.comm.sum(self.cells()),
            6 => match (self.shared(), self.comm.rank()) {
                (shared, 0) => shared,
                _ => 0.0.into(),
            },
            7 | 8 => self.sum(depth - 1) + self.sum(depth - 1),
            9 => self.sum(depth - 1) - self.weight() * self.sum(depth - 1),
            10 => self.sum(depth - 1) * self.shared(),
            11 => stack(&[self.sum(depth - 1), self.sum(depth - 1)], 0).sum(),
            12 => {
                let (first, sum) = (self.sum(depth - 1), self.sums(depth - 1));
                for_loop(2, first, |total, _| total + sum())
            }
            13 => {
                let (first, second) = (self.sum(depth - 1), self.sum(depth - 1));
                when(self.shared().gt(1.0), || first, || second)
            }
            14 => {
                let shared = self.shared();
                (0..count).fold(0.0.into(), |total, i| total + self.own.take(i, 0) + shared)
            }
            15 => self.comm.sum(self.sum(depth - 1)),
            _ => self.sum(depth - 1) / self.weight(),
        }
    }

    /// For a loop's body, which cannot borrow the author to change it.
    fn sums(&mut self, depth: usize) -> impl Fn() -> Traced {
        let author = RefCell::new(self);
        move || author.borrow_mut().sum(depth)
    }

    fn add_term(&mut self) {
        match self.rng.usize(..6) {
            0 => add_misfit(self.elements(2)),
            1 => {
                let sum = self.sums(1);
                add_misfit(time_loop(2, 0.0.into(), |total: Traced, _| total + sum()));
            }
            2 => {
                let sum = self.sums(1);
                time_loop(3, (), |(), n| {
                    let term = sum();
                    only_when(n.gt(0), || add_misfit(term));
                });
            }
            _ => add_misfit(self.sum(2)),
        }
    }
}

#[test]
fn any_mix_of_terms_gives_the_answer_of_one_rank_or_is_refused() {
    let data = x(&[CELLS], &numbers(CELLS)).with("k", &[2], [0.7, 1.3]);
    let seeds = std::env::var("EBBTIDE_SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let (mut accepted, mut refused) = (0, 0);
    for seed in 0..seeds {
        let model = |comm: &Comm| {
            let mut author = Author { comm, rng: Rng::with_seed(seed), own: own_share(comm) };
            (0..=seed % 2).for_each(|_| author.add_term());
            // So that both inputs are read, whatever was drawn.
            add_misfit(0.0 * (author.own.sum() + input("k").read().sum()));
        };
        let answer = |ranks| {
            let goal = ebbtide_runtime::Goal::Gradient { wrt: vec!["x".into(), "k".into()] };
            let options = ebbtide_runtime::Options { goal, ..interpreted() };
            let outcome = run_with(options, local(), ranks, &data, model)?;
            let slopes = outcome.gradients.values().flat_map(|slopes| slopes.elements.clone());
            Ok::<_, String>(Vec::from_iter(slopes.chain([outcome.misfit])))
        };
        let expected = answer(1).unwrap();
        for ranks in [2, 3, 5, 7, 12] {
            match answer(ranks) {
                Ok(found) => {
                    let is_close = |(a, b): (&f64, &f64)| (a - b).abs() <= 1e-9 * (1.0 + b.abs());
                    let is_right = found.iter().zip(&expected).all(is_close);
                    assert!(is_right, "seed {seed} on {ranks} ranks: {found:?}, not {expected:?}");
                    accepted += 1;
                }
                Err(message) => {
                    let is_plain =
                        message.starts_with(file!()) && message.contains("one rank only");
                    assert!(is_plain, "seed {seed} on {ranks} ranks: {message}");
                    refused += 1;
                }
            }
        }
    }
    println!("{accepted} accepted, {refused} refused");
    assert!(accepted > refused / 2 && refused > 0, "{accepted} accepted, {refused} refused");
}
