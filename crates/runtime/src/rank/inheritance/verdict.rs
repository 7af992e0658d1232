//! What follows from all blocks' claims. It depends on nothing else, so all blocks agree on it.

use ebbtide_blocks::partner;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::sync::Arc;

/// What a block has of one state.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Has {
    pub label: bool,
    pub rows: bool,
    /// Its ward's rows.
    pub copy: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    /// That of its testament for the checkpoint.
    digest: Option<u64>,
    /// Each with the number of states in a row that it holds for.
    runs: Vec<(Has, usize)>,
}

impl Claim {
    pub fn new(digest: Option<u64>, states: impl Iterator<Item = Has>) -> Self {
        let states = Vec::from_iter(states);
        Self { digest, runs: states.chunk_by(Has::eq).map(|run| (run[0], run.len())).collect() }
    }

    fn states(&self) -> impl Iterator<Item = Has> {
        self.runs.iter().flat_map(|&(has, count)| std::iter::repeat_n(has, count))
    }
}

pub struct Verdict {
    /// Those whose testaments are missing, or are not of the same epoch as most.
    pub heirs: Vec<usize>,
    pub donor: usize,
    /// By state, the blocks that have it only with their partners, unless it is lost.
    pub absent: Vec<Option<Arc<[usize]>>>,
    /// By block, the states whose labels the donor gives it.
    unlabelled: Vec<Vec<usize>>,
}

impl Verdict {
    /// `None` if no block has a testament.
    pub fn of(claims: &[Claim]) -> Option<Self> {
        let (blocks, digests) = (claims.len(), || claims.iter().filter_map(|claim| claim.digest));
        let usual = digests().max_by_key(|&it| digests().filter(|&other| other == it).count())?;
        let is_heir = |block: usize| claims[block].digest != Some(usual);
        let labels = |block: usize| claims[block].states().filter(|has| has.label).count();
        let donor = (0..blocks).filter(|&it| !is_heir(it)).min_by_key(|&it| Reverse(labels(it)))?;

        let (mut absent, mut unlabelled) = (Vec::new(), vec![Vec::new(); blocks]);
        let mut states = Vec::from_iter(claims.iter().map(Claim::states));
        for state in 0..claims[donor].states().count() {
            let next = |(block, own): (usize, &mut dyn Iterator<Item = Has>)| {
                own.next().filter(|_| !is_heir(block)).unwrap_or_default()
            };
            let has = Vec::from_iter(states.iter_mut().map(|it| it as _).enumerate().map(next));
            let without = Vec::from_iter((0..blocks).filter(|&block| !has[block].rows));
            let is_held =
                has[donor].label && without.iter().all(|&it| has[partner(it, blocks)].copy);
            for &block in without.iter().filter(|&&block| is_held && !has[block].label) {
                unlabelled[block].push(state);
            }
            absent.push(is_held.then(|| without.into()));
        }
        Some(Self {
            heirs: (0..blocks).filter(|&it| is_heir(it)).collect(),
            donor,
            absent,
            unlabelled,
        })
    }

    /// The blocks that the donor gives anything, each with the states whose labels it lacks.
    pub fn needy(&self) -> impl Iterator<Item = (usize, &[usize])> {
        let all = self.unlabelled.iter().map(Vec::as_slice).enumerate();
        all.filter(|(block, states)| !states.is_empty() || self.heirs.contains(block))
    }
}
