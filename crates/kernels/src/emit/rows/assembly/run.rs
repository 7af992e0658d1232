//! Straight code for one layer or a few, as AVX2 operations that have no registers yet.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A vector, or the number that fills one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Address {
    /// Its place among the pass's pointers. The first is to the scratch memory.
    pub pointer: usize,
    /// In a loop, these are for its first turn.
    pub bytes: isize,
    /// The bytes that it moves by for each layer.
    pub stride: isize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    /// The instruction, and the byte that ends it.
    One(&'static str, Option<u8>),
    /// Also the byte with which it takes its operands the other way round, if it can.
    Two(&'static str, Option<u8>, Option<Option<u8>>),
    /// Of what a false lane gets, what a true one gets, and the mask.
    Blend,
    /// Of two factors and a term.
    MultiplyAdd(&'static str),
    Store(Address),
}

pub type Args = SmallVec<[usize; 3]>;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Value {
    /// Nothing changes it while the code runs, so it can be loaded again.
    Memory(Address),
    Broadcast(Address),
    /// What the layer before has left in this register.
    Carry(usize),
    Made(Kind, Args),
}

#[derive(Default)]
pub struct Run {
    /// Operands come first.
    pub values: Vec<Value>,
    /// For each, the step that it is part of, and which copy of that.
    pub origins: Vec<[usize; 2]>,
    /// What it must leave in the first registers.
    pub carried: Vec<usize>,
    known: FxHashMap<Value, usize>,
}

impl Run {
    pub fn push(&mut self, value: Value, origin: [usize; 2]) -> usize {
        *self.known.entry(value.clone()).or_insert_with(|| {
            self.values.push(value);
            self.origins.push(origin);
            self.values.len() - 1
        })
    }

    pub fn args(&self, id: usize) -> &[usize] {
        if let Value::Made(_, args) = &self.values[id] { args } else { &[] }
    }

    pub fn is_made(&self, id: usize) -> bool {
        matches!(self.values[id], Value::Made(..))
    }

    /// Where a value lies that is the same in every layer.
    pub fn fixed(&self, id: usize) -> Option<Address> {
        let Value::Memory(address) = self.values[id] else { return None };
        (address.stride == 0).then_some(address)
    }
}
