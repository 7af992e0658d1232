//! The elements of a value at run time. Shapes are static, so an array does not hold one.

use crate::pool::{self, LINE};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::any::Any;
use std::fmt;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering, fence};

/// The elements that a vector load may overhang an array by, at either end.
pub const SLACK: usize = 16;
/// A longer array has its slack in its own block, where no thread writes while the array lives.
/// Beside a shorter one, slack would be too large a part of the memory.
const MOST_WITHOUT_SLACK: usize = 256;

/// The bytes of slack at each end of an array.
#[inline]
fn slack_bytes(len: usize) -> usize {
    if len > MOST_WITHOUT_SLACK { SLACK * size_of::<f64>() } else { 0 }
}

/// Cloning shares the elements; writing copies them first unless this is the only holder.
///
/// The elements start on a cache line, and the block's first line is a header. An empty array has
/// no block.
pub struct Array {
    first: NonNull<f64>,
    len: usize,
}

struct Header {
    holders: AtomicUsize,
    bytes: usize,
    held: Option<Box<dyn Any + Send + Sync>>,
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
        Self::in_block(len, Self::footprint(len.max(room)))
    }

    /// `bytes` is at least the footprint of `len` elements, of which there are some.
    #[inline]
    fn in_block(len: usize, bytes: usize) -> Self {
        let block = pool::take(bytes);
        // SAFETY: the block is ours, aligned, and has room for the header, slack and elements.
        unsafe {
            block.cast().write(Header { holders: AtomicUsize::new(1), bytes, held: None });
            Self { first: block.add(LINE + slack_bytes(len)).cast(), len }
        }
    }

    /// The start of the block, if there is one.
    #[inline]
    fn block(&self) -> *mut u8 {
        self.first.as_ptr().cast::<u8>().wrapping_sub(LINE + slack_bytes(self.len))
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

    /// Stands in for a value whose elements lie elsewhere. Its own one element is NaN, so that it
    /// cannot pass for them.
    pub fn holding(value: impl Any + Send + Sync) -> Self {
        let array = Self::scalar(f64::NAN);
        // SAFETY: nothing else holds it yet.
        unsafe { (*array.block().cast::<Header>()).held = Some(Box::new(value)) };
        array
    }

    /// What it was given by [`Array::holding`].
    #[inline]
    pub fn held<T: Any>(&self) -> Option<&T> {
        self.header()?.held.as_ref()?.downcast_ref()
    }

    /// The bytes that an array of `len` elements takes.
    #[inline]
    pub fn footprint(len: usize) -> usize {
        assert!(len <= isize::MAX as usize / 64, "an array of {len} elements cannot exist");
        let bytes = LINE + len * size_of::<f64>() + 2 * slack_bytes(len);
        if len == 0 { 0 } else { pool::block_size(bytes) }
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

    /// The first element, through a pointer that may also read the slack, if the array has any.
    #[inline]
    pub fn as_padded_ptr(&self) -> Option<*const f64> {
        (slack_bytes(self.len) > 0).then_some(self.first.as_ptr())
    }

    /// Asks for the header and the first elements.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.block());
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
        let mut copy = Self::in_block(self.len, self.block_bytes());
        copy.make_mut().copy_from_slice(self);
        *self = copy;
    }

    #[inline]
    fn header(&self) -> Option<&Header> {
        // SAFETY: the header was written there, and the block lives as long as any holder.
        (self.len > 0).then(|| unsafe { &*self.block().cast() })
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
        Self { first: NonNull::dangling(), len: 0 }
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
        let Some(&Header { ref holders, bytes, .. }) = self.header() else { return };
        // A sole holder cannot race with anyone, and so is spared the locked instruction.
        if holders.load(Ordering::Relaxed) == 1 || holders.fetch_sub(1, Ordering::Release) == 1 {
            fence(Ordering::Acquire);
            // SAFETY: the block came from `pool::take` with this size, and nothing holds it now.
            unsafe {
                self.block().cast::<Header>().drop_in_place();
                pool::give(NonNull::new_unchecked(self.block()), bytes)
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_held_value_lives_as_long_as_any_copy() {
        let value = std::sync::Arc::new(7);
        let copy = Array::holding(value.clone()).clone();
        assert_eq!(copy.held(), Some(&value));
        drop(copy);
        assert_eq!(std::sync::Arc::strong_count(&value), 1);
        assert_eq!(Array::scalar(1.0).held::<i32>(), None);
    }

    #[test]
    fn slack_lies_in_the_arrays_own_block_and_clear_of_its_header() {
        for len in MOST_WITHOUT_SLACK + 1..5000 {
            let array = Array::scratch(len);
            let (first, block) = (array.as_padded_ptr().unwrap(), array.block().addr());
            assert!(first.wrapping_sub(SLACK).addr() >= block + size_of::<Header>());
            assert!(first.wrapping_add(len + SLACK).addr() <= block + array.block_bytes());
        }
        assert_eq!(Array::scratch(MOST_WITHOUT_SLACK).as_padded_ptr(), None);
    }
}
