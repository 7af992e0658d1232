//! The elements of a value at run time. Shapes are static, so an array does not hold one.

use crate::pool::{self, LINE};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering, fence};

/// Readable elements on either side of every array, so that a vector load may overhang its ends.
/// They hold arbitrary bits and may belong to another array, so they must never be written.
pub const SLACK: usize = 16;

/// Cloning shares the elements; writing copies them first unless this is the only holder.
///
/// The elements start on a cache line, and the line before them is a header. An empty array has
/// no block.
pub struct Array {
    first: NonNull<f64>,
    len: usize,
}

struct Header {
    holders: AtomicUsize,
    bytes: usize,
}

// SAFETY: the count is atomic, and elements are written only through their sole holder.
unsafe impl Send for Array {}
// SAFETY: as for `Send`.
unsafe impl Sync for Array {}

impl Array {
    /// An array with arbitrary contents, for a caller that will write every element.
    #[inline]
    pub fn scratch(len: usize) -> Self {
        Self::roomy_scratch(len, len)
    }

    /// The same, in a block that could hold `room` elements. Arrays of slightly different lengths
    /// can then take over each other's blocks.
    #[inline]
    pub fn roomy_scratch(len: usize, room: usize) -> Self {
        if len == 0 {
            return Self::default();
        }
        let bytes = Self::footprint(len.max(room));
        let block = pool::take(bytes);
        // SAFETY: the block is ours, aligned, and a line longer than the elements.
        unsafe {
            block.cast().write(Header { holders: AtomicUsize::new(1), bytes });
            Self { first: block.add(LINE).cast(), len }
        }
    }

    /// Unlike `make_mut`, this does not read the header, which waits for a block that is cold.
    #[inline]
    fn written(len: usize, write: impl FnOnce(&mut [f64])) -> Self {
        let array = Self::scratch(len);
        // SAFETY: nothing else holds it yet, and the pool's memory is always initialised.
        write(unsafe { std::slice::from_raw_parts_mut(array.first.as_ptr(), len) });
        array
    }

    #[inline]
    pub fn filled(len: usize, value: f64) -> Self {
        Self::written(len, |elements| elements.fill(value))
    }

    #[inline]
    pub fn scalar(value: f64) -> Self {
        Self::filled(1, value)
    }

    /// The bytes that an array of `len` elements takes.
    #[inline]
    pub fn footprint(len: usize) -> usize {
        assert!(len <= isize::MAX as usize / 64, "an array of {len} elements cannot exist");
        if len == 0 { 0 } else { pool::block_size(LINE + len * size_of::<f64>()) }
    }

    /// The bytes that this array takes.
    #[inline]
    pub fn block_bytes(&self) -> usize {
        self.header().map_or(0, |header| header.bytes)
    }

    #[inline]
    pub fn is_shared(&self) -> bool {
        self.header().is_some_and(|header| header.holders.load(Ordering::Acquire) > 1)
    }

    #[inline]
    pub fn make_mut(&mut self) -> &mut [f64] {
        if self.is_shared() {
            self.unshare();
        }
        // SAFETY: this is the only holder, and the pool's memory is always initialised.
        unsafe { std::slice::from_raw_parts_mut(self.first.as_ptr(), self.len) }
    }

    /// The first element, through a pointer that may also read the slack.
    #[inline]
    pub fn as_padded_ptr(&self) -> *const f64 {
        self.first.as_ptr()
    }

    /// Asks for the header and the first elements.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.as_ptr().wrapping_byte_sub(LINE));
        prefetch(self.as_ptr());
    }

    /// The elements as this little-endian machine holds them.
    pub fn as_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(self)
    }

    /// The inverse of [`Array::as_bytes`], or `None` if the bytes are not whole elements.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.len().is_multiple_of(size_of::<f64>()).then(|| {
            let mut array = Self::scratch(bytes.len() / size_of::<f64>());
            bytemuck::cast_slice_mut(array.make_mut()).copy_from_slice(bytes);
            array
        })
    }

    #[inline(never)]
    fn unshare(&mut self) {
        let room = (self.block_bytes() - LINE) / size_of::<f64>();
        let mut copy = Self::roomy_scratch(self.len, room);
        copy.make_mut().copy_from_slice(self);
        *self = copy;
    }

    #[inline]
    fn header(&self) -> Option<&Header> {
        // SAFETY: the header was written there, and the block lives as long as any holder.
        (self.len > 0).then(|| unsafe { self.first.byte_sub(LINE).cast().as_ref() })
    }
}

/// Asks for a line of memory that will soon be needed.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

const _: () = assert!(cfg!(target_endian = "little"), "stored arrays are little-endian");

impl Default for Array {
    #[inline]
    fn default() -> Self {
        #[repr(align(64))]
        struct Slack([f64; 2 * SLACK]);
        static AROUND_NOTHING: Slack = Slack([0.0; 2 * SLACK]);
        // SAFETY: the middle of the static is in bounds.
        Self { first: unsafe { NonNull::from(&AROUND_NOTHING.0).cast().add(SLACK) }, len: 0 }
    }
}

impl Clone for Array {
    #[inline]
    fn clone(&self) -> Self {
        if let Some(header) = self.header() {
            header.holders.fetch_add(1, Ordering::Relaxed);
        }
        Self { first: self.first, len: self.len }
    }
}

impl Drop for Array {
    #[inline]
    fn drop(&mut self) {
        let Some(&Header { ref holders, bytes }) = self.header() else { return };
        // A sole holder cannot race with anyone, and so is spared the locked instruction.
        if holders.load(Ordering::Relaxed) == 1 || holders.fetch_sub(1, Ordering::Release) == 1 {
            fence(Ordering::Acquire);
            // SAFETY: the block came from `pool::take` with this size, and nothing holds it now.
            unsafe { pool::give(self.first.byte_sub(LINE).cast(), bytes) }
        }
    }
}

impl From<&[f64]> for Array {
    #[inline]
    fn from(elements: &[f64]) -> Self {
        Self::written(elements.len(), |to| to.copy_from_slice(elements))
    }
}

impl std::ops::Deref for Array {
    type Target = [f64];

    #[inline]
    fn deref(&self) -> &[f64] {
        // SAFETY: the elements are initialised, and are not written while they are shared.
        unsafe { std::slice::from_raw_parts(self.first.as_ptr(), self.len) }
    }
}

impl fmt::Debug for Array {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Array {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Array {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Elements;

        impl de::Visitor<'_> for Elements {
            type Value = Array;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("whole 8-byte elements")
            }

            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Array, E> {
                Array::from_bytes(bytes).ok_or_else(|| E::invalid_length(bytes.len(), &self))
            }
        }

        deserializer.deserialize_bytes(Elements)
    }
}
