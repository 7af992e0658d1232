//! Kernels on a block's fields, as stages that each make part of one row. The caller decides where
//! rows lie, and in which order the stages of many kernels run.

mod backlog;

pub use backlog::{Backlog, Transfer};

use crate::frame::Offset;
use serde::{Deserialize, Serialize};

/// The columns in a group, which is one vector or several. All the layers of a group lie together.
pub const GROUP: usize = 8;

/// The columns in a vector. A row lies as `[x / lanes, layer, x % lanes]`, so that a stage reads it in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lanes(pub usize);

impl Default for Lanes {
    fn default() -> Self {
        Self(GROUP)
    }
}

impl Lanes {
    /// Where an element lies in a row of so many layers. Columns may be counted from any group.
    #[inline(always)]
    pub fn place(self, layers: usize, layer: usize, column: usize) -> usize {
        let lane = column & (self.0 - 1);
        (column - lane) * layers + layer * self.0 + lane
    }

    /// One layer of a group.
    #[inline(always)]
    pub fn layer(self, group: &[[f64; GROUP]], layer: usize) -> [f64; GROUP] {
        let gathered = |lanes: Self| {
            std::array::from_fn(|x| group.as_flattened()[lanes.place(group.len(), layer, x)])
        };
        // Each arm is compiled to whole vectors.
        match self.0 {
            2 => gathered(Self(2)),
            4 => gathered(Self(4)),
            _ => group[layer],
        }
    }
}

/// Makes at least the columns `from..to`, and writes no group that has none of them. It may read a
/// group further than its links say.
///
/// `rows` has a pointer for each of [`RowStage::rows`], and `numbers` are the call's.
pub type RowEntry = unsafe extern "C" fn(
    rows: *const *mut f64,
    from: isize,
    to: isize,
    numbers: *const f64,
    scratch: *mut f64,
);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowKernel {
    /// Gives the interpreter's bits.
    pub exact: RowForm,
    /// Each of its outputs has those bits, or is NaN.
    pub quick: Option<RowForm>,
    /// For each output, whether it follows a product that needs a guard, and the inputs that it follows.
    /// A tangent's kernel also makes the state itself, which its quick form cannot spoil.
    pub origins: Vec<(bool, Vec<usize>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowForm {
    /// Each reads only inputs, and what it or earlier ones write. Each place is written by one.
    pub stages: Vec<RowStage>,
    /// The layers of each.
    pub temporaries: Vec<usize>,
    /// For each input, whether a NaN in place of its right value could change an output without
    /// showing there.
    pub hides: Vec<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowStage {
    pub rows: Vec<Row>,
    /// Those that read a place come before those that write it.
    pub links: Vec<Link>,
    /// The elements of working memory that it needs, from the start of a cache line.
    pub scratch: usize,
    /// Roughly, its instructions for one group.
    pub work: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Place {
    Input(usize),
    Temporary(usize),
    Output(usize),
}

/// What a stage is given. A row's pointer is to where its group 0 would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Row {
    /// So many rows on from the stage's own.
    Read(Place, i32),
    /// The same. It may read what it has written there for earlier rows.
    Write(Place, i32),
    /// The elements of an input that is no field.
    Whole(usize),
    /// Any row with so many layers, whose same columns are prefetched as the stage goes. Any
    /// address will do.
    Ahead(usize),
    /// A [`Backlog`], of which the stage copies some. Its `current` may be null.
    Backlog,
}

/// A cell that is written depends on a field's cell at this offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub written: Place,
    pub read: Place,
    pub offset: Offset,
}
