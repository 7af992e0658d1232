//! The system's allocator, with huge pages for large blocks, as NumPy has.
//!
//! A large block is fresh memory every time, and in a virtual machine its page faults take several
//! times as long as filling it does. See `journal/many-parameters.md`.

use std::alloc::{GlobalAlloc, Layout, System};

const LEAST_BYTES: usize = 4 << 20;
const PAGE: usize = 4 << 10;

pub struct HugePages;

#[inline]
fn advised(block: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= LEAST_BYTES && !block.is_null() {
        // From the start of its page, or its mapping would be split and could not grow in place.
        let before = block.addr() % PAGE;
        let page = block.wrapping_sub(before).cast();
        // SAFETY: this advice changes no contents. It only saves time, so a failure is no error.
        unsafe { libc::madvise(page, before + bytes, libc::MADV_HUGEPAGE) };
    }
    block
}

// SAFETY: every block is the system allocator's, and is passed on unchanged.
unsafe impl GlobalAlloc for HugePages {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller has promised the same.
        advised(unsafe { System.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        advised(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        advised(unsafe { System.realloc(block, layout, bytes) }, bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}
