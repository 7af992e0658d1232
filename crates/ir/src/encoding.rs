//! What the binary form of a program needs beyond serde: a content hash, and a bound on nesting.

use crate::{Block, Inst, MAX_LOWERED_DEPTH, Op, Program, RankProgram};
use rayon::prelude::*;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;

impl Program {
    /// A BLAKE3 hash of everything that bears on the results. Source positions do not, so adding a
    /// comment to a model keeps its hash.
    pub fn content_hash(&self) -> [u8; 32] {
        let hash_rank = |RankProgram { tables, main }: &RankProgram| {
            let mut bytes = Vec::new();
            encode(&tables.types, &mut bytes);
            encode_block(main, &mut bytes);
            *blake3::hash(&bytes).as_bytes()
        };
        let Self { inputs, shaped_by, default_wrt, ranks } = self;
        let ranks: Vec<_> = ranks.par_iter().map(hash_rank).collect();
        let mut bytes = Vec::new();
        encode(&(inputs, shaped_by, default_wrt, ranks), &mut bytes);
        blake3::hash(&bytes).into()
    }
}

fn encode(value: &impl Serialize, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a vector has room");
}

fn encode_block(Block { params, insts, results }: &Block, bytes: &mut Vec<u8>) {
    encode(&(params, results, insts.len()), bytes);
    for Inst { op, args, outs, site: _ } in insts {
        encode(&(op.name(), args, outs), bytes);
        match op {
            Op::Repeat { most: count, .. } | Op::TimeLoop { steps: count, .. } => {
                encode(count, bytes);
            }
            Op::When { .. } | Op::Custom { .. } => {}
            _ => encode(op, bytes),
        }
        op.blocks().for_each(|block| encode_block(block, bytes));
    }
}

/// Decoding recurses, so a few kilobytes of nested blocks could overflow the stack before the
/// verifier ever saw them.
pub(crate) fn decode_insts<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Inst>, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth > MAX_LOWERED_DEPTH {
        return Err(D::Error::custom("blocks nest too deeply"));
    }
    DEPTH.set(depth + 1);
    let insts = Vec::deserialize(from);
    DEPTH.set(depth);
    insts
}
