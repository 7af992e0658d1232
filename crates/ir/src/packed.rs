//! Sweeps on their way to a worker. A mask has a number for each cell of the grid, in every block of
//! code that uses it. Here it is a list of runs, and it is written out only once on arrival.
//! Any other long constant travels as bytes, which are decoded with no further copy.

use crate::classes::each_mut;
use crate::{Array, Op, Sweeps, Threshold};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const LEAST_LEN: Threshold = Threshold(256);
const LEAST_MEAN_RUN: usize = 8;

/// Each has a number's bits, and how often that comes.
type Runs = Vec<(u64, usize)>;

#[derive(Serialize, Deserialize)]
pub struct PackedSweeps {
    rest: Sweeps,
    distinct: Vec<Runs>,
    /// For each constant in turn, what has been taken out of it.
    taken: Vec<Taken>,
}

#[derive(Serialize, Deserialize)]
enum Taken {
    Nothing,
    /// One of the distinct lists.
    Runs(usize),
    Numbers(Array),
}

impl PackedSweeps {
    pub fn new(sweeps: &Sweeps) -> Self {
        let (mut rest, mut distinct, mut taken) = (sweeps.clone(), Vec::new(), Vec::new());
        each_constant(&mut rest, |numbers| {
            taken.push(match runs_of(numbers) {
                Some(runs) => {
                    *numbers = Arc::default();
                    Taken::Runs(distinct.iter().position(|known| *known == runs).unwrap_or_else(
                        || {
                            distinct.push(runs);
                            distinct.len() - 1
                        },
                    ))
                }
                None if numbers.len() < LEAST_LEN.get() => Taken::Nothing,
                None => Taken::Numbers(std::mem::take(numbers)[..].into()),
            });
        });
        Self { rest, distinct, taken }
    }

    pub fn unpack(mut self) -> Sweeps {
        let distinct = Vec::from_iter(self.distinct.iter().map(written_out));
        let mut taken = self.taken.into_iter();
        each_constant(&mut self.rest, |numbers| {
            match taken.next().expect("each constant is listed") {
                Taken::Nothing => {}
                Taken::Runs(which) => *numbers = distinct[which].clone(),
                Taken::Numbers(all) => *numbers = all[..].into(),
            }
        });
        self.rest
    }
}

fn each_constant(sweeps: &mut Sweeps, mut change: impl FnMut(&mut Arc<[f64]>)) {
    for block in Sweeps::blocks_mut(&mut sweeps.phases) {
        each_mut(block, &mut |inst| {
            if let Op::Const(numbers) = &mut inst.op {
                change(numbers);
            }
        });
    }
}

fn runs_of(numbers: &[f64]) -> Option<Runs> {
    let runs = || numbers.chunk_by(|a, b| a.to_bits() == b.to_bits());
    (numbers.len() >= LEAST_LEN.get() && runs().nth(numbers.len() / LEAST_MEAN_RUN).is_none())
        .then(|| runs().map(|run| (run[0].to_bits(), run.len())).collect())
}

fn written_out(runs: &Runs) -> Arc<[f64]> {
    let len = runs.iter().map(|(_, len)| len).sum();
    let mut numbers = Arc::<[f64]>::from_iter(std::iter::repeat_n(0.0, len));
    let mut rest = Arc::get_mut(&mut numbers).expect("it is new");
    for &(bits, len) in runs {
        rest.split_off_mut(..len).expect("they add up").fill(f64::from_bits(bits));
    }
    numbers
}

#[test]
fn runs_keep_every_bit_and_are_only_for_constants_that_have_few() {
    let bits = |numbers: &[f64]| Vec::from_iter(numbers.iter().map(|x| x.to_bits()));
    let numbers = [0.0, -0.0, f64::NAN, -f64::NAN, 1.0].map(|x| [x; 60]).concat();
    let runs = runs_of(&numbers).unwrap();
    assert_eq!((runs.len(), bits(&written_out(&runs))), (5, bits(&numbers)));
    assert_eq!(runs_of(&[0.0, 1.0].repeat(500)), None);
}
