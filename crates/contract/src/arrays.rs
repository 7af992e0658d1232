//! The global arrays that a job reads and writes.

use serde::{Deserialize, Serialize};
use std::io;

/// Row-major elements of an input, or the same elements of each of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    pub is_of_records: bool,
    pub start: usize,
    pub end: usize,
}

/// Where an input's elements come from. Ranks ask for short runs, from many threads, and for a
/// streamed input one record at a time, so a source on a disk should cache a few chunks.
pub trait Source: Send + Sync {
    /// Fills `into` with the row-major elements from `start` on.
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()>;

    /// Lets a wrapper be recognised by the code that made it.
    #[doc(hidden)]
    fn as_any(&self) -> Option<&dyn std::any::Any> {
        None
    }
}

impl Source for Vec<f64> {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        let run = self.get(start..start + into.len()).ok_or(io::ErrorKind::UnexpectedEof)?;
        into.copy_from_slice(run);
        Ok(())
    }
}

/// A whole row-major array in memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tensor {
    pub shape: Vec<usize>,
    #[serde(with = "as_bytes")]
    pub elements: Vec<f64>,
}

/// One copy, where an encoder would otherwise take millions of elements one by one.
mod as_bytes {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(elements: &[f64], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytemuck::cast_slice(elements))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
        match <&[u8]>::deserialize(from)?.as_chunks() {
            (elements, []) => Ok(elements.iter().copied().map(f64::from_le_bytes).collect()),
            _ => Err(D::Error::custom("an array ends in part of an element")),
        }
    }
}
