//! Reading the global arrays that a job is given.

pub use ebbtide_contract::{Source, Stretch, Tensor};

use ebbtide_ir::{Op, Pick, RankProgram, selection_runs};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

/// Lone elements are read with their page. A list of indices would else take a system call for each.
const PAGE: usize = 512;

/// A job's inputs, by name.
pub type Inputs = BTreeMap<Arc<str>, Input>;

/// A global array, wherever its elements are kept.
#[derive(Clone)]
pub struct Input {
    pub shape: Vec<usize>,
    pub source: Arc<dyn Source>,
}

impl Input {
    /// Fills `into` with a selection from the array, or from one of its records.
    pub(crate) fn read(
        &self,
        record: Option<u64>,
        picks: &[Pick],
        into: &mut [f64],
    ) -> io::Result<()> {
        let shape = &self.shape[usize::from(record.is_some())..];
        let elements: usize = shape.iter().product();
        let start = record.unwrap_or(0) as usize * elements;
        let (mut page, mut first, mut outcome) = (Vec::new(), usize::MAX, Ok(()));
        let all = into.len();
        selection_runs(shape, picks, |far, near, len| {
            if outcome.is_err() {
                return;
            }
            if len > 1 || all == 1 {
                outcome = self.source.read(start + far, &mut into[near..][..len]);
            } else {
                if far - far % PAGE != first {
                    first = far - far % PAGE;
                    page.resize(PAGE.min(elements - first), 0.0);
                    outcome = self.source.read(start + first, &mut page);
                }
                into[near] = page[far - first];
            }
        });
        outcome
    }
}

/// All of an input that a rank may ever ask its [`Source`] for.
pub fn stretches_read(rank: &RankProgram, name: &str, shape: &[usize]) -> BTreeSet<Stretch> {
    let mut all = BTreeSet::new();
    rank.main.visit(&mut |inst| match &inst.op {
        Op::Read { input, selection } if **input == *name => {
            all.extend(stretches_of(shape, !inst.args.is_empty(), selection));
        }
        _ => {}
    });
    all
}

/// Covers a selection from an input, or from any of its records. The stretches are rounded out, so
/// that they are few, and neighbouring ranks have the same.
pub fn stretches_of(shape: &[usize], is_of_records: bool, picks: &[Pick]) -> Vec<Stretch> {
    const GRAINS: usize = 512;
    let shape = &shape[usize::from(is_of_records)..];
    let elements: usize = shape.iter().product();
    let grain = elements.div_ceil(GRAINS).max(1).next_multiple_of(PAGE);
    let mut is_read = [false; GRAINS];
    selection_runs(shape, picks, |far, _, len| {
        is_read[far / grain..(far + len).div_ceil(grain)].fill(true);
    });
    let mut end = 0;
    let stretch = |grains: &[bool]| {
        let start = end;
        end += grains.len() * grain;
        grains[0].then_some(Stretch { is_of_records, start, end: end.min(elements) })
    };
    is_read.chunk_by(|a, b| a == b).filter_map(stretch).collect()
}

/// A job's inputs, with those whose gradients are adjoint fields.
pub(crate) fn with_zeros(given: &Inputs, types: &BTreeMap<Arc<str>, ebbtide_ir::Type>) -> Inputs {
    struct Zeros;
    impl Source for Zeros {
        fn read(&self, _: usize, into: &mut [f64]) -> io::Result<()> {
            into.fill(-0.0);
            Ok(())
        }
    }
    let fields = types.iter().filter(|(name, _)| ebbtide_ir::adjoint_output(name).is_some());
    let zeros = |shape: &[usize]| Input { shape: shape.to_vec(), source: Arc::new(Zeros) };
    given
        .clone()
        .into_iter()
        .chain(fields.map(|(name, ty)| (name.clone(), zeros(&ty.shape))))
        .collect()
}

impl From<Tensor> for Input {
    fn from(tensor: Tensor) -> Self {
        Self { shape: tensor.shape, source: Arc::new(tensor.elements) }
    }
}
