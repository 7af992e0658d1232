//! Programs in static single assignment form.

use crate::{Blocks, Context, Op, Reference, Type};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A logical process of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank(pub u32);

/// An index into its rank's [`Tables::types`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value(pub u32);

/// Where in the model an instruction stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    /// An index into its rank's [`Tables::sites`].
    pub line: u32,
    /// In step `n` of a time loop, it is part of the model's step `n * stride + later`.
    pub later: u8,
    /// In sweeps, whether it came from inside a function with a custom rule.
    pub in_custom: bool,
    /// If the compiler has laid its array out anew, its number in [`Tables::sections`], from 1. It
    /// is short, since every message carries a site.
    #[serde(default)]
    pub section: u16,
}

/// Where an array of the compiler's lies in one of the model's, so that a failure can name its cell.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Section {
    pub whole: Arc<[usize]>,
    pub corner: Vec<usize>,
    /// The model's axis for each of its own. The others have one element.
    pub axes: [Option<usize>; 3],
}

impl Section {
    /// The model's index, unless an array of this shape is another one than the section.
    pub fn locate(&self, index: &[usize], shape: &[usize]) -> Option<Vec<usize>> {
        (*shape == self.axes.map(|axis| axis.map_or(1, |axis| self.whole[axis]))).then(|| {
            let mut cell = self.corner.clone();
            self.axes
                .iter()
                .zip(index)
                .for_each(|(axis, &at)| axis.iter().for_each(|&x| cell[x] = at));
            cell
        })
    }
}

impl Site {
    pub fn at(line: u32) -> Self {
        Self { line, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inst {
    pub op: Op,
    pub args: Vec<Value>,
    pub outs: Vec<Value>,
    /// The model's line that this instruction came from, or that it is the adjoint of.
    pub site: Site,
}

/// Instructions in order. A nested block may also use the values of the blocks around it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub params: Vec<Value>,
    #[serde(deserialize_with = "crate::encoding::decode_insts")]
    pub insts: Vec<Inst>,
    pub results: Vec<Value>,
}

/// What one rank's values and sites stand for, and what it has promised of its messages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tables {
    #[serde(with = "crate::encoding::few_types")]
    pub types: Vec<Type>,
    /// Source positions, as `file:line`.
    pub sites: Vec<Arc<str>>,
    /// For some contexts, the most elements that the rank sends in one of the model's steps, in all
    /// its messages together, and the most that it receives. The run holds it to that.
    #[serde(default)]
    pub bounds: BTreeMap<Context, u64>,
    #[serde(default)]
    pub sections: Vec<Section>,
}

impl Tables {
    pub fn new_value(&mut self, ty: Type) -> Value {
        self.types.push(ty);
        Value(self.types.len() as u32 - 1)
    }
}

impl std::ops::Index<Value> for Tables {
    type Output = Type;

    fn index(&self, value: Value) -> &Type {
        &self.types[value.0 as usize]
    }
}

/// What one rank does. `main` has no parameters or results: it acts through its effects.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankProgram {
    pub tables: Tables,
    pub main: Block,
}

/// Text by name, such as a model's own name under `model`.
pub type Notes = BTreeMap<Arc<str>, Arc<str>>;
/// The note that says why a program is not its model's own.
pub const REWRITTEN_FOR: &str = "rewritten for";
/// The message of the check with which a plain adjoint gives up. The job must then start again.
pub const NEEDS_CARE: &str = "a huge or infinite value needs the careful adjoint";

/// A traced model, rank by rank. It is stored and compiled as a [`ClassedProgram`](crate::ClassedProgram).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Program {
    /// They change no result, but are saved with it.
    pub notes: Notes,
    /// The global arrays that ranks read while they run.
    pub inputs: BTreeMap<Arc<str>, Type>,
    /// The hashes of the inputs whose values shaped the program while it was traced.
    pub shaped_by: BTreeMap<Arc<str>, [u8; 32]>,
    /// The inputs to differentiate for when a job names none.
    pub default_wrt: Vec<Arc<str>>,
    /// For the shape of each grid that has land: where, in row-major order, water turns to land and
    /// back. It changes no result, but tells a calibration which cells to leave alone.
    pub coasts: BTreeMap<Arc<[usize]>, Arc<[usize]>>,
    pub ranks: Vec<RankProgram>,
    /// With one, a job gives a result only if the two agree.
    pub reference: Option<Reference>,
    pub blocks: Blocks,
}
