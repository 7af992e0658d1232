//! How far work reaches beyond the cells that it is for.

use ebbtide_kernels::rows::GROUP;
use serde::{Deserialize, Serialize};

/// Cells before and after, along y and then x.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Margin(pub [[i32; 2]; 2]);

impl Margin {
    pub fn cover(&mut self, other: Self, offset: [i32; 2]) {
        for ((own, [before, after]), by) in self.0.iter_mut().zip(other.0).zip(offset) {
            *own = [own[0].max(before - by), own[1].max(after + by)];
        }
    }

    pub fn groups(self) -> [i32; 2] {
        self.0[1].map(|cells| (cells as u32).div_ceil(GROUP as u32) as i32)
    }

    /// From where a cell is reached.
    pub fn turned(self) -> Self {
        Self(self.0.map(|[before, after]| [after, before]))
    }

    pub fn widest(self) -> i32 {
        self.0.into_iter().flatten().fold(0, i32::max)
    }

    pub fn max(self, other: Self) -> Self {
        self.zip(other, i32::max)
    }

    /// Side by side.
    pub fn zip(self, other: Self, f: impl Fn(i32, i32) -> i32) -> Self {
        Self([0, 1].map(|axis| [0, 1].map(|side| f(self.0[axis][side], other.0[axis][side]))))
    }
}

impl std::ops::Add for Margin {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, |a, b| a + b)
    }
}
