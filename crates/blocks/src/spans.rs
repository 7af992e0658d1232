//! What each thread did and when, for a profile.

use crate::Block;
use crate::queue::{Kind, Pattern};
use ebbtide_kernels::Library;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

/// A thread waits between its spans.
pub struct Span {
    /// The caller is 0.
    pub thread: usize,
    pub time: Range<Instant>,
    /// `None` while the caller queues, or does work of its own.
    pub is_reverse: Option<bool>,
    pub kernels: Shares,
}

/// A task's kernels, each with its part of the instructions. They take turns row by row, which is too
/// quick to time.
pub type Shares = Arc<[(u32, f64)]>;

pub(crate) fn shares(pattern: &Pattern, library: &Library) -> Shares {
    let mut works = BTreeMap::<u32, usize>::new();
    for node in &pattern.nodes {
        if let Kind::Kernel(kernel) = node.kind {
            let stages = library.row_kernel(kernel).into_iter().flat_map(|x| &x.exact.stages);
            *works.entry(kernel).or_insert(1) += stages.map(|stage| stage.work).sum::<usize>();
        }
    }
    let all = works.values().sum::<usize>() as f64;
    works.into_iter().map(|(kernel, work)| (kernel, work as f64 / all)).collect()
}

impl Block {
    /// Those that have ended since the last call. None are kept before the first.
    pub fn take_spans(&mut self) -> Vec<Span> {
        self.threads.take_spans()
    }

    /// With the caller.
    pub fn all_threads(&self) -> usize {
        self.threads.others.len() + 1
    }
}
