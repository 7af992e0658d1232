//! The compact form in which a rank's blocks run: flat instructions over numbered slots, with
//! every last use marked. Lowering also finds the most bytes that each block holds.

mod columns;
mod copies;
mod edges;
mod fields;
mod lower;
mod placement;
mod sizes;
mod timeline;

pub use fields::{FieldWork, SWEEP_TURNS, check_fields, lower_on_fields};
pub use lower::peak_bytes;
pub use placement::part_in;
pub use sizes::{Sizes, grid_cells};
pub use timeline::{Pass, PhaseCode, RankCode, ReverseCode};

use ebbtide_comm::Expected;
use ebbtide_ir::{
    Context, DType, Fused, Group, LINE, Prepared, Scalars, Selection, Site, Strip, prefetch,
};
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

impl Code {
    pub fn queues_work(&self) -> bool {
        self.instructions.iter().any(|instruction| instruction.kind.queues_work())
    }

    /// Asks for what the instructions after this one will read. Where a thread has many ranks, a
    /// rank's code has left the cache by its next turn.
    #[inline]
    pub fn look_ahead(&self, next: usize) {
        prefetch(self.instructions.as_ptr().wrapping_add(next + 6));
        match self.instructions.get(next + 2).map(|instruction| &instruction.kind) {
            Some(Kind::Pure { prepared, .. }) => prefetch_all(&**prepared),
            Some(Kind::Copies { strips, .. }) => prefetch_all(&**strips),
            _ => {}
        }
    }
}

#[inline]
fn prefetch_all<T: ?Sized>(value: &T) {
    let first = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of_val(value) + LINE / 2)
        .step_by(LINE)
        .for_each(|at| prefetch(first.wrapping_add(at)));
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
    /// The planner's nanoseconds, if it stands for one of the program's instructions.
    pub work: u32,
}

#[derive(Debug)]
pub enum Kind {
    /// `watched` is an index into [`RankCode::watched`], here and below.
    Pure {
        prepared: Box<Prepared>,
        watched: Option<usize>,
    },
    /// `(base, sources...) -> y` applies each strip to the base. With the length of a `blank`, the
    /// base is a new array and no argument.
    Copies {
        strips: Box<[Strip]>,
        blank: Option<usize>,
    },
    /// Stands in for the next `skip` instructions, unless it meets something that they would report.
    /// `watched` is that of one of them.
    Scalars {
        run: Box<Scalars>,
        watched: Option<usize>,
        skip: usize,
    },
    /// `outputs` gives each one's length, and the room in its block.
    Kernel {
        call: Arc<Fused>,
        outputs: Box<[(usize, usize)]>,
        watched: usize,
    },
    /// Work for a block's engine.
    Fields(Box<FieldWork>),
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
    /// Here and in `Post`, the numbers are `known` in place of arguments if all are constants.
    Send {
        context: Context,
        dtype: DType,
        known: Option<[i32; 3]>,
    },
    Post {
        context: Context,
        known: Option<[i32; 2]>,
    },
    Wait(Expected),
    /// A `Post` and its `Wait`, with no argument.
    Receive {
        expected: Expected,
        known: [i32; 2],
    },
    Choose {
        blocking: bool,
    },
    Probe {
        context: Context,
        blocking: bool,
    },
    StartSum {
        context: Context,
        group: Group,
        totals: usize,
        keys: u32,
    },
    FinishSum {
        context: Context,
        totals: usize,
    },
    SendAdjoint,
    ReceiveAdjoint {
        len: usize,
    },
    ReverseSums {
        context: Context,
        group: Group,
        totals: usize,
    },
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
