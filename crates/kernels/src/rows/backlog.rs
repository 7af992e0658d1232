// Both this crate and the generated kernels include this file.

/// Lines that stages stream to memory, a few before each pass, so that they leave while it computes.
#[repr(C)]
pub struct Backlog {
    /// One of a cycle.
    pub current: *mut Transfer,
    /// The lines for each [`Backlog::WORK`] operations on a cell.
    pub pace: usize,
}

impl Backlog {
    pub const WORK: usize = 1 << 16;
}

/// Both pointers are to the start of a cache line.
#[repr(C)]
pub struct Transfer {
    pub from: *mut f64,
    pub to: *mut f64,
    pub lines: usize,
    pub next: *mut Transfer,
}
