//! The operations. Each comment gives `(arguments) -> outputs`; shapes come from the values' types.
//!
//! Saved programs hold the variants by position, so new ones go last.

use crate::{Block, Rank, Region, Selection, Type};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use strum::{EnumString, IntoStaticStr, VariantArray};

/// As a source or tag: match any.
pub const ANY: i64 = -1;
/// As a peer: send nothing, or receive zeros at once. As a request or ticket: there is none.
pub const NOBODY: i64 = -2;
/// The length of a ticket, the integer array that identifies a message: the peer's rank, the step
/// that sent it (counted over the whole run), its sequence number, and its count of elements.
pub const TICKET_LEN: usize = 4;
/// A pivot of an [`Op::Tridiagonal`] may be 2^24 times as large as its row, and so may its errors of
/// rounding. This is the least square of that ratio's inverse.
pub const PIVOT_GUARD: f64 = 1.0 / (1u64 << 48) as f64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Op {
    /// `() -> x`. A single number fills the whole shape.
    Const(Arc<[f64]>),
    /// `() -> n`: the step's number within the enclosing time loop, times the loop's stride.
    Step,

    /// `(x) -> y`, elementwise.
    Unary(Unary),
    /// `(a, b) -> y`, elementwise, with NumPy's broadcasting.
    Binary(Binary),
    /// `(condition, a, b) -> y`, elementwise, with NumPy's broadcasting.
    Select,
    /// `(x) -> y`, with NumPy's broadcasting.
    Broadcast,
    /// `(x) -> y`: the same elements in the same order.
    Reshape,
    /// `(x) -> y`: axis `i` of `y` is axis `order[i]` of `x`.
    Transpose { order: Arc<[usize]> },
    /// `(x) -> y`, with `y[i] = x[i + offset]`, and zero past the edges of `x`. Shifts, trims and
    /// pads are all windows. Stencils are made of them, and kernels fuse them.
    Window { offset: Arc<[isize]> },
    /// `(x) -> x[region]`, keeping every axis.
    Slice(Region),
    /// `(base, part) -> y`: `base` with `part` written over, or added to, the region. `part` has
    /// the region's shape or is a scalar. Works in place when nothing else holds `base`.
    Update { region: Region, add: bool },
    /// `(x, indices) -> y`, as `numpy.take`. An index outside `0..extent` is an error.
    Gather { axis: usize },
    /// `(base, indices, part) -> y`: writes or adds `part` where `Gather` would read it, in the
    /// order of `indices`. Works in place when nothing else holds `base`.
    Scatter { axis: usize, add: bool },
    /// `(x) -> y`, where the axis keeps an extent of 1. Folds from index 0 upwards, starting from
    /// the reduction's identity.
    Reduce { kind: Reduction, axis: usize },
    /// `(x) -> y`: inclusive running sums, starting from zero. `(x, weights) -> y` sums their
    /// products, as a scaled `MulAdd` would. Only passes write that.
    Cumsum { axis: usize, reverse: bool },
    /// `(lower, diagonal, upper, rhs) -> x`: tridiagonal systems along the axis. The coefficients
    /// broadcast to the shape of `rhs`; the first `lower` and last `upper` are read as zero.
    /// With `c` and `d` starting at zero, going up: `p = 1 / (diagonal - lower * c)`,
    /// `c = upper * p`, `d = (rhs - lower * d) * p`. Then down, from zero: `x = d - c * x`.
    /// Each of the three differences is a multiply-add, with one rounding.
    /// If `scaled`, the products in `d` and `x` are [`Binary::Scale`]s, so that a system whose
    /// right side is zero gives zero whatever its coefficients. Otherwise a system that needs
    /// pivoting is NaN throughout: the `p` in `d` is NaN if `(diagonal * p)^2 + (lower * p)^2`, with
    /// the first square in a multiply-add, is less than [`PIVOT_GUARD`].
    Tridiagonal { axis: usize, scaled: bool },
    /// `(x) -> x`, with no derivative.
    StopGradient,

    /// `() -> x` reads part of an input. `(record) -> x` reads part of `input[record]`, so that
    /// long forcing is streamed; the selection then covers the remaining axes.
    Read { input: Arc<str>, selection: Selection },
    /// `(x) -> ()`, or `(x, record) -> ()`: the transpose of `Read`.
    AddGradient { input: Arc<str>, selection: Selection },
    /// `(x) -> ()`: adds every element to the job's misfit, exactly.
    AddMisfit,
    /// `(x) -> ()`: writes part of a global output of this shape. In a time loop the output gains
    /// a leading axis, with a row for each step in which any rank wrote it. Where ranks overlap,
    /// the lowest wins; what none writes is NaN.
    Record { output: Arc<str>, shape: Arc<[usize]>, selection: Selection },
    /// `(condition) -> ()`: fails the job unless every element is true.
    Check { message: Arc<str> },
    /// `(points) -> ()`: counts the elements that are not zero as kinks, where a convention decided.
    /// `(is_idle, turns) -> ()` does so for a loop that took no turn, and notes its line. Saved
    /// programs may give it three more arguments, which mean nothing.
    CountKinks,

    /// `(payload, destination, tag, count) -> ticket`: sends the first `count` elements. It never
    /// blocks. Peers are ranks of the whole job, and tags are not negative.
    Send(Channel),
    /// `(source, tag) -> request`: posts a receive with room for `payload`. A request is an
    /// integer scalar, which may be carried in a loop's state.
    Post { channel: Channel, payload: Type },
    /// `(request) -> (payload, source, tag, count, ticket)`. Zeros pad the payload.
    Wait(Channel),
    /// `(request, ...) -> index`: the position of a receive that has completed, which stays to be
    /// waited for. It gives -1 if all are `NOBODY`, or if it does not block and none can complete.
    Choose { blocking: bool },
    /// `(source, tag) -> (found, source, tag, count)`: looks at a message without taking it.
    Probe { channel: Channel, blocking: bool },
    /// `(x) -> request`: starts an exact sum over a group. `x` is taken as `totals` equal runs of
    /// elements, and each run is summed, over all the ranks too, with one rounding.
    ///
    /// With `keys` above zero it finds a least and not a sum. `x` then has `totals` elements, in
    /// `keys` rows, and each column of the result is the least of the members' columns: by its
    /// first number, then by its second, and so on. A NaN comes before all, and zeros are equal.
    /// The last row must tell the members apart. The winner gets the whole derivative.
    StartSum {
        context: Context,
        group: Group,
        totals: usize,
        #[serde(default)]
        keys: usize,
    },
    /// `(request) -> totals`, in any shape with that many elements.
    FinishSum { context: Context },
    /// `(cotangent, ticket) -> ()`: the transpose of `Wait`, or with a request for a ticket, of
    /// `FinishSum`.
    SendAdjoint,
    /// `(ticket) -> cotangent`: the transpose of `Send`, padded with zeros. With a request for a
    /// ticket it is that of `StartSum`, and gives the sum of the members' cotangents.
    ReceiveAdjoint,
    /// `() -> ()`: lets the requests of this step's sums of one kind serve as tickets. It comes
    /// first in a reverse step, and answers for the sums that the step left open.
    ReverseSums { context: Context, group: Group, totals: usize },

    /// `(condition) -> results` of one block or the other. Neither has parameters.
    When { then: Box<Block>, otherwise: Box<Block> },
    /// `(go_on, state...) -> state...`. While `go_on` holds, the body maps `(index, state...)` to
    /// `(go_on, state...)`. Going on after `most` turns is an error.
    Repeat {
        most: u64,
        body: Box<Block>,
        #[serde(default)]
        slopes: Slopes,
    },
    /// `(state...) -> state...`, only in a rank's main block. The body maps `(state...)` to
    /// `(go_on, state...)`, at most `steps` times. All ranks agree on `steps` and on `go_on`.
    /// Users are told of `stride` steps for each, which [`Site::later`](crate::Site) tells apart.
    TimeLoop { steps: u64, stride: u32, body: Box<Block> },
    /// `(x...) -> y...` by `forward`, which is not differentiated. `reverse` maps
    /// `(x..., y..., cotangents of y...)` to the cotangents of `x...`. Both may communicate.
    Custom {
        forward: Box<Block>,
        reverse: Box<Block>,
        #[serde(default)]
        role: Role,
    },
    /// `(x...) -> y...`: pure instructions that one compiled kernel performs.
    Fused(Arc<Fused>),

    /// `(x, y) -> ()`: does nothing. Saved programs may hold it, as a promise that two arrays are
    /// equal in a region.
    AssumeEqual(Region),

    /// `() -> stack`: a stack with no rows, for what the turns of an inner loop leave for its
    /// reverse. Its type has one element more than all the rows that it may get. Its array is only
    /// as long as its rows need, so no other operations than these may compute with it.
    EmptyStack,
    /// `(stack, index, row) -> stack`: adds the row, at the next index. A row may be a stack.
    Push,
    /// `(stack, index) -> row`.
    Row,

    /// `(signal) -> ()`: says that the `Repeat` whose body holds it takes one turn, from a fixed point
    /// of that body. Its reverse takes that same turn again, up to `most` times in all, until the
    /// cotangent of `signal` is zero. That is a scalar of the loop's state.
    FixedPoint { most: u64 },

    /// `(x) -> y`, of floats: `x` is taken as equal runs, one for each element of `y`, and each run
    /// is summed exactly.
    Total,
    /// `(x) -> y`: one axis takes the place of the last two, with these row-major cells of them.
    /// `(x, cells) -> y` takes a list of integers in their place, as `Spread` does too.
    Sample { cells: Arc<[usize]> },
    /// `(x) -> y`, of floats: zeros, to which the elements are added in order, where `Sample`
    /// would read them. Those cells start from -0, so that a lone element keeps its bits.
    Spread { cells: Arc<[usize]> },

    /// `(a, b, c) -> a * b + c` with one rounding, elementwise, with NumPy's broadcasting. If `scaled`,
    /// the product is a [`Binary::Scale`]. Only passes write it, once derivatives have been taken.
    MulAdd { negates_product: bool, negates_addend: bool, scaled: bool },
}

impl Op {
    /// The name in the text form.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Unary(f) => f.into(),
            Self::Binary(f) => f.into(),
            _ => self.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[derive(EnumString, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Unary {
    /// The same number under another element type. Narrowing needs `Trunc` or a comparison first.
    Cast,
    Neg,
    Abs,
    Sign,
    Floor,
    Ceil,
    Trunc,
    /// To the nearest whole number, ties to even.
    Round,
    Sqrt,
    Cbrt,
    Exp,
    Expm1,
    Log,
    Log1p,
    Sin,
    Cos,
    Tanh,
    Atan,
    Not,
    Erf,
    Erfc,
    /// `1 / (1 + exp(-x))`.
    Logistic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[derive(EnumString, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Binary {
    Add,
    Sub,
    Mul,
    Div,
    /// The product of derivatives: `a * b`, except that zero times anything is zero. The sign of a zero
    /// that comes from it is not defined, and never reaches a saved gradient.
    Scale,
    /// `a` if `a < b` or `a` is NaN, otherwise `b`.
    Min,
    /// `a` if `a > b` or `a` is NaN, otherwise `b`.
    Max,
    Pow,
    Atan2,
    /// The remainder with the sign of `b`, as in NumPy.
    Mod,
    Less,
    LessEqual,
    Equal,
    NotEqual,
    And,
    Or,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[derive(EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Reduction {
    Sum,
    Product,
    Min,
    Max,
}

/// Which derivative the author of an [`Op::Repeat`] has asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[derive(EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Slopes {
    /// That of its turns, but it is refused if a test of its state decides whether a turn changes that.
    #[default]
    Unstated,
    /// That of the turns that it takes, even if a good start makes those few or none.
    Turns,
}

/// What an [`Op::Custom`] is there for. A gradient treats all alike, but only the library's have tangents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[derive(EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
#[serde(rename = "CustomRole")]
pub enum Role {
    /// A function with a rule of the model's own.
    #[default]
    Model,
    /// Iterations, with no arguments. A linear solver's first instruction copies its right side. Its
    /// result goes through `StopGradient`, and the instructions from there on make the residual.
    Solver,
    /// `(solution, residual, guess) -> solution`, whose rule solves for the transpose.
    Solution,
    /// Gives its one argument back. Its rule does so too, and tests a matrix.
    Test,
    /// Gives a fixed point's state back. Its rule takes a term of a series, and says if that has ended.
    Series,
}

/// A private space of messages, as an MPI communicator has. Every rank that takes part in a
/// collective or a halo exchange derives the same fresh context for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Context(pub u64);

impl Context {
    /// Where the adjoints of this context's sums run, apart from the sums of repeated steps.
    pub fn adjoint(self) -> Self {
        Self(!self.0)
    }

    /// Another, which all ranks derive alike from the same `salt`.
    pub fn apart(self, salt: u64) -> Self {
        Self((self.0 ^ salt << 56).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
    }
}

/// What is known before the run about the messages that an instruction can touch. Ranks agree on
/// which messages have adjoints by channel, without knowing the peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Channel {
    pub context: Context,
    /// `None` if the tag is traced or `ANY`.
    pub tag: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Group {
    All,
    Only(Arc<[Rank]>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fused {
    /// What the kernel must equal. It uses nothing but its parameters.
    pub body: Block,
    /// The kernel's position in the job's compiled library.
    pub kernel: u32,
    /// The extents and constants of this call, which ranks that share the kernel may not share.
    pub numbers: Vec<f64>,
    /// The elements of each argument, then of each output.
    pub lengths: Vec<usize>,
    /// The elements of working memory that a call needs.
    pub scratch: usize,
}
