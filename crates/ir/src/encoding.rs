//! What the binary form of a program needs beyond serde: a bound on nesting.

use crate::{Inst, MAX_LOWERED_DEPTH};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use std::cell::Cell;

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
