//! Rows on their way to memory. Copying one at once would stall the thread until it had left, so the
//! stages that follow take a few of its lines at a time.

use crate::memory::Line;
use ebbtide_kernels::rows::{Backlog, GROUP, Transfer};
use std::arch::x86_64::*;
use std::cell::UnsafeCell;
use std::ptr::null_mut;

/// Stages could copy this much more than a turn stores, so that they seldom leave any.
const HASTE: f64 = 1.5;

pub struct Outflow {
    /// Boxed, since a task's table points to it.
    backlog: Box<UnsafeCell<Backlog>>,
    /// Each with the number of its row.
    transfers: Vec<(UnsafeCell<Transfer>, i32)>,
    oldest: usize,
}

impl Outflow {
    /// Whether such rows leave by it. An adjoint stores little for its work, and is quicker if they
    /// leave at once: see `journal/avx2-sweeps.md`.
    pub fn suits(layers: usize, is_reverse: bool) -> bool {
        layers > 1 && !is_reverse
    }

    /// For turns that store so many `rows`, of so many `layers` together, and do this `work` on a group.
    pub fn new(rows: usize, layers: usize, work: usize) -> Self {
        let idle = || Transfer { from: null_mut(), to: null_mut(), lines: 0, next: null_mut() };
        let transfers = Vec::from_iter((0..rows).map(|_| (UnsafeCell::new(idle()), 0)));
        for (nth, (transfer, ..)) in transfers.iter().enumerate() {
            // SAFETY: nothing else has them yet.
            unsafe { (*transfer.get()).next = transfers[(nth + 1) % rows].0.get() }
        }
        let current = transfers.first().map_or(null_mut(), |first| first.0.get());
        let pace = (HASTE * (layers * Backlog::WORK / (GROUP * work.max(1))) as f64) as usize;
        Self { backlog: Box::new(Backlog { current, pace }.into()), transfers, oldest: 0 }
    }

    pub fn backlog(&self) -> *mut Backlog {
        self.backlog.get()
    }

    /// Takes the place of the oldest transfer, which it ends first.
    ///
    /// # Safety
    /// `from` stays unchanged until another has taken its place. Nothing else uses as many lines at
    /// `to` until this is dropped.
    pub unsafe fn push(&mut self, y: i32, from: *mut [Line], to: *mut Line) {
        let (transfer, number) = &mut self.transfers[self.oldest];
        // SAFETY: no stage is running.
        let transfer = unsafe { &mut *transfer.get() };
        finish(transfer);
        (transfer.from, transfer.to, transfer.lines) = (from.cast(), to.cast(), from.len());
        *number = y;
        self.oldest = (self.oldest + 1) % self.transfers.len();
    }

    /// Ends the transfers that are more than a turn old, and gives the row before which all have arrived.
    pub fn settle(&mut self, turn: i32) -> i32 {
        let old = self.transfers.iter_mut().filter(|(.., y)| *y < turn - 1);
        old.for_each(|(transfer, ..)| finish(transfer.get_mut()));
        // SAFETY: as in `drop`.
        unsafe { _mm_sfence() };
        turn - i32::from(!self.transfers.is_empty())
    }
}

impl Drop for Outflow {
    fn drop(&mut self) {
        self.transfers.iter_mut().for_each(|(transfer, ..)| finish(transfer.get_mut()));
        // SAFETY: every x86-64 processor has SSE. Streamed rows must arrive before others read them.
        unsafe { _mm_sfence() };
    }
}

fn finish(Transfer { from, to, lines, .. }: &mut Transfer) {
    // SAFETY: whoever pushed it answers for both ends.
    unsafe { stream(from.cast(), to.cast(), std::mem::take(lines)) }
}

/// Copies lines without reading what they replace.
///
/// # Safety
/// As for any copy. Lines are aligned, and an [`Outflow`] is settled or dropped before others read them.
pub unsafe fn stream(from: *const Line, to: *mut Line, lines: usize) {
    /// A whole line at a time takes a quarter less.
    #[target_feature(enable = "avx512f")]
    unsafe fn stream_lines(from: *const Line, to: *mut Line, lines: usize) {
        for at in 0..lines {
            // SAFETY: the caller answers for it.
            unsafe { _mm512_stream_pd(to.add(at).cast(), _mm512_load_pd(from.add(at).cast())) }
        }
    }
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has that, and the caller answers for the rest.
        return unsafe { stream_lines(from, to, lines) };
    }
    for at in (0..lines * GROUP).step_by(2) {
        // SAFETY: the caller answers for it.
        unsafe { _mm_stream_pd(to.cast::<f64>().add(at), _mm_load_pd(from.cast::<f64>().add(at))) }
    }
}
