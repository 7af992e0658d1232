//! The inputs whose plain values have shaped a program, which then holds for those values alone.

use crate::ShapeText;
use std::collections::BTreeMap;
use std::sync::Arc;

/// In [`crate::Program::shaped_by`], the hash of an input that the model looked for and did not find.
pub const ABSENT: [u8; 32] = [0; 32];

#[derive(Debug, thiserror::Error)]
#[error("input `{0}` shaped this program and has changed since; trace the model again")]
pub struct Reshaped(Arc<str>);

/// What [`crate::Program::shaped_by`] holds for an input, given the BLAKE3 of its little-endian
/// doubles. A cluster names inputs by that, and so can check one without reading it.
pub fn shaping_hash(shape: &[usize], contents: [u8; 32]) -> [u8; 32] {
    blake3::hash(&[ShapeText(shape).to_string().as_bytes(), &contents].concat()).into()
}

/// Refuses inputs other than those that shaped a program.
pub fn check_unchanged<E: From<Reshaped>>(
    shaped_by: &BTreeMap<Arc<str>, [u8; 32]>,
    hash_now: impl Fn(&str) -> Result<[u8; 32], E>,
) -> Result<(), E> {
    for (name, traced_with) in shaped_by {
        if hash_now(name)? != *traced_with {
            return Err(Reshaped(name.clone()).into());
        }
    }
    Ok(())
}
