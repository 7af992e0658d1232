//! The sizes from which the engine does the same work in another way.

use std::sync::LazyLock;

/// Such a size may change the cost, and never the meaning. The suite `large` checks that, by
/// setting this variable, under which small models go the ways of large ones.
static ALL_ARE_LARGE: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("EBBTIDE_ALL_ARE_LARGE").is_some());

pub struct Threshold(pub usize);

impl Threshold {
    #[inline]
    pub fn get(&self) -> usize {
        if *ALL_ARE_LARGE { 4 } else { self.0 }
    }
}
