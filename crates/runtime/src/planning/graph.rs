//! Who talks to whom, and how much.

use super::cost::visit_expected;
use ebbtide_ir::{ClassedProgram, Op, RankProgram};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a message costs besides its payload, in bytes.
const MESSAGE_BYTES: f64 = 256.0;

/// The traced communication graph, with each rank's work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Graph {
    pub ranks: Vec<Load>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The estimated nanoseconds of the whole job.
    pub work: f64,
    /// The most that the rank holds, by its account.
    pub bytes: u64,
    /// Its peers in order, with the bytes that pass both ways in the first pass. A pair is missing
    /// if both ends choose their peer from data.
    pub edges: Vec<(u32, f64)>,
}

impl Graph {
    /// With no work and no bytes as yet.
    pub(super) fn new(program: &ClassedProgram) -> Self {
        let seen: Vec<_> = program.classes.par_iter().map(traffic).collect();
        let mut edges = vec![BTreeMap::<u32, f64>::new(); program.ranks.len()];
        for (rank, member) in (0..).zip(&program.ranks) {
            for &(peer, bytes) in &seen[member.class as usize] {
                let peer = member.number(peer) as u32;
                if peer != rank && (peer as usize) < edges.len() {
                    // Each end sees a message, and gives half.
                    *edges[rank as usize].entry(peer).or_default() += bytes / 2.0;
                    *edges[peer as usize].entry(rank).or_default() += bytes / 2.0;
                }
            }
        }
        let load = |edges| Load { edges: Vec::from_iter(edges), ..Load::default() };
        Self { ranks: edges.into_iter().map(load).collect() }
    }

    pub(super) fn loaded(mut self, work_and_bytes: impl Fn(usize) -> (f64, u64)) -> Self {
        for (rank, load) in self.ranks.iter_mut().enumerate() {
            (load.work, load.bytes) = work_and_bytes(rank);
        }
        self
    }
}

/// The bytes that a rank sends to, or receives from, each peer that it names by a constant.
fn traffic(rank: &RankProgram) -> Vec<(f64, f64)> {
    let (mut constants, mut seen) = (FxHashMap::default(), Vec::new());
    visit_expected(&rank.main, 1.0, &mut |inst, times| {
        let (peer, payload) = match &inst.op {
            Op::Const(numbers) if numbers.len() == 1 && numbers[0] >= 0.0 => {
                constants.insert(inst.outs[0], numbers[0]);
                return;
            }
            Op::Send(_) => (inst.args[1], &rank.tables[inst.args[0]]),
            Op::Post { payload, .. } => (inst.args[0], payload),
            _ => return,
        };
        let bytes = times * (MESSAGE_BYTES + 8.0 * payload.elements() as f64);
        seen.extend(constants.get(&peer).map(|&peer| (peer, bytes)));
    });
    seen
}
