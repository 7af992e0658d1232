//! The compact form in which a rank's blocks run: flat instructions over numbered slots, with
//! every last use marked. Lowering also finds the most bytes that each block holds.

mod lower;
mod sizes;
mod timeline;

pub use lower::peak_bytes;
pub use sizes::Sizes;
pub use timeline::{Pass, PhaseCode, RankCode, ReverseCode};

use ebbtide_comm::Expected;
use ebbtide_ir::{Context, DType, Fused, Group, Prepared, Selection, Site};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A slot, and whether its value is dead once the instruction is done.
#[derive(Clone, Copy, Debug)]
pub struct Operand(u32);

impl Operand {
    fn new(slot: u32, dies: bool) -> Self {
        Self(slot << 1 | u32::from(dies))
    }

    pub fn slot(self) -> usize {
        (self.0 >> 1) as usize
    }

    pub fn dies(self) -> bool {
        self.0 & 1 == 1
    }
}

/// A run of [`Code::operands`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Operands {
    start: u32,
    end: u32,
}

/// One block, with its nested blocks laid out in line.
#[derive(Debug, Default)]
pub struct Code {
    pub instructions: Vec<Instruction>,
    operands: Vec<Operand>,
    pub params: Operands,
    pub results: Operands,
    /// The most bytes that its own values take at once, on the worst branch.
    pub peak_bytes: u64,
}

impl std::ops::Index<Operands> for Code {
    type Output = [Operand];

    fn index(&self, run: Operands) -> &[Operand] {
        &self.operands[run.start as usize..run.end as usize]
    }
}

#[derive(Debug)]
pub struct Instruction {
    pub kind: Kind,
    pub args: Operands,
    pub outs: Operands,
    pub site: Site,
}

#[derive(Debug)]
pub enum Kind {
    /// `watched` is an index into [`RankCode::watched`], here and below.
    Pure {
        prepared: Prepared,
        watched: Option<usize>,
    },
    /// `outputs` gives each one's length, and the room in its block.
    Kernel {
        call: Arc<Fused>,
        outputs: Box<[(usize, usize)]>,
        watched: usize,
    },
    Step,

    /// Assigns the arguments to the outputs, all at once. Arguments beyond them are only dropped.
    Move,
    /// Skips this many instructions.
    Skip(usize),
    SkipUnless(usize),
    /// `(go_on) -> index` starts a turn of an inner loop, or skips past its end. The turns so far
    /// are counted in `counter`, a slot that is empty outside the loop.
    Turn {
        most: u64,
        counter: usize,
        skip: usize,
    },
    /// Goes back this many instructions from the next one.
    Back(usize),

    Read {
        input: Arc<str>,
        selection: Selection,
        len: usize,
        watched: usize,
    },
    /// Adds to a gradient or writes an output: an index into [`RankCode::targets`].
    Write(usize),
    AddMisfit,
    Check(Arc<str>),
    CountKinks,

    Message(Message),
}

#[derive(Debug)]
pub enum Message {
    Send { context: Context, dtype: DType },
    Post(Context),
    Wait(Expected),
    Choose { blocking: bool },
    Probe { context: Context, blocking: bool },
    StartSum { context: Context, group: Group, totals: usize },
    FinishSum { context: Context, totals: usize },
    SendAdjoint,
    ReceiveAdjoint { len: usize },
    ReverseSums { context: Context, group: Group, totals: usize },
    SendSumAdjoint,
    ReceiveSumAdjoint,
}

/// The part of a gradient or an output that one instruction writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub name: Arc<str>,
    pub selection: Selection,
    pub is_gradient: bool,
}
