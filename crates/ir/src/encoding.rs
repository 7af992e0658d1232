//! What the binary form of a program needs beyond serde: a bound on nesting, and shared types.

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

/// A rank has thousands of values, of a few dozen types. Each type is written, and allocated, once.
pub(crate) mod few_types {
    use crate::Type;
    use rustc_hash::FxHashMap;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(types: &[Type], to: S) -> Result<S::Ok, S::Error> {
        let (mut distinct, mut places) = (Vec::new(), FxHashMap::default());
        let place = |ty| {
            *places.entry(ty).or_insert_with(|| {
                distinct.push(ty);
                distinct.len() as u32 - 1
            })
        };
        let places: Vec<u32> = types.iter().map(place).collect();
        (distinct, places).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Type>, D::Error> {
        let (distinct, places) = <(Vec<Type>, Vec<u32>)>::deserialize(from)?;
        if places.iter().any(|&place| place as usize >= distinct.len()) {
            return Err(D::Error::custom("a value has no type"));
        }
        Ok(places.iter().map(|&place| distinct[place as usize].clone()).collect())
    }
}
