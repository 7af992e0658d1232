//! The elements of a value at run time. Shapes are static, so an array does not hold one.

use std::sync::Arc;

/// Readable elements on either side of every array, so that a vector load may overhang its ends.
pub const SLACK: usize = 16;

/// Cloning shares the elements; writing copies them first unless this is the only holder.
#[derive(Clone, Debug)]
pub struct Array(Arc<Vec<f64>>);

impl Array {
    /// An array with arbitrary contents, for a caller that will write every element.
    pub fn scratch(len: usize) -> Self {
        Self(Arc::new(vec![0.0; len + 2 * SLACK]))
    }

    pub fn filled(len: usize, value: f64) -> Self {
        let mut array = Self::scratch(len);
        array.make_mut().fill(value);
        array
    }

    pub fn make_mut(&mut self) -> &mut [f64] {
        let end = self.0.len() - SLACK;
        &mut Arc::make_mut(&mut self.0)[SLACK..end]
    }

    /// The first element, through a pointer that may also read the slack.
    pub fn as_padded_ptr(&self) -> *const f64 {
        self.0.as_ptr().wrapping_add(SLACK)
    }
}

impl From<&[f64]> for Array {
    fn from(elements: &[f64]) -> Self {
        let mut array = Self::scratch(elements.len());
        array.make_mut().copy_from_slice(elements);
        array
    }
}

impl std::ops::Deref for Array {
    type Target = [f64];

    fn deref(&self) -> &[f64] {
        &self.0[SLACK..self.0.len() - SLACK]
    }
}
