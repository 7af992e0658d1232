//! Sweeps on their way to a worker. A long constant is in every block of code that uses it, but
//! travels once, and is written out once on arrival. A mask travels as a list of runs.

use crate::classes::each_mut;
use crate::{Op, Sweeps, Threshold};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const LEAST_LEN: Threshold = Threshold(256);
const LEAST_MEAN_RUN: usize = 8;

/// Each has a number's bits, and how often that comes.
type Runs = Vec<(u64, usize)>;

#[derive(Serialize, Deserialize)]
pub struct PackedSweeps {
    rest: Sweeps,
    distinct: Vec<Constant>,
    /// For each constant in turn, which of those has been taken out of it.
    taken: Vec<Option<usize>>,
}

#[derive(Serialize, Deserialize)]
enum Constant {
    Runs(Runs),
    Numbers(Arc<[f64]>),
}

impl PackedSweeps {
    pub fn new(sweeps: &Sweeps) -> Self {
        let (mut rest, mut long) = (sweeps.clone(), Vec::new());
        each_constant(&mut rest, |numbers| {
            long.push((numbers.len() >= LEAST_LEN.get()).then(|| std::mem::take(numbers)));
        });
        let (mut distinct, mut places) = (Vec::new(), FxHashMap::<&[u8], _>::default());
        let taken = Vec::from_iter(long.iter().map(|numbers| {
            let numbers = numbers.as_ref()?;
            Some(*places.entry(bytemuck::cast_slice(numbers)).or_insert_with(|| {
                let whole = || Constant::Numbers(numbers.clone());
                distinct.push(runs_of(numbers).map_or_else(whole, Constant::Runs));
                distinct.len() - 1
            }))
        }));
        Self { rest, distinct, taken }
    }

    pub fn unpack(mut self) -> Sweeps {
        let distinct = Vec::from_iter(self.distinct.into_iter().map(|constant| match constant {
            Constant::Runs(runs) => written_out(&runs),
            Constant::Numbers(numbers) => numbers,
        }));
        let mut taken = self.taken.into_iter();
        each_constant(&mut self.rest, |numbers| {
            if let Some(which) = taken.next().expect("each constant is listed") {
                *numbers = distinct[which].clone();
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
