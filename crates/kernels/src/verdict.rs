// Kernels include this text.

/// What a kernel says of its outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Verdict {
    Finite,
    /// Some output holds a NaN or an infinity.
    NotFinite,
    /// An index or an integer is out of range, and the outputs mean nothing. Interpreting the
    /// kernel's body gives the error.
    Failed,
}
