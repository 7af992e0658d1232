//! The simulation's one source of chance.

use ebbtide_comm::testing::Dice;
use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

thread_local!(static DICE: RefCell<Dice> = RefCell::new(Dice::new(0, 0)));

pub fn seed(seed: u64) {
    DICE.set(Dice::new(seed, 0));
}

pub fn below(bound: usize) -> usize {
    DICE.with_borrow_mut(|dice| dice.below(bound as u64)) as usize
}

pub fn any() -> u64 {
    below(usize::MAX) as u64
}

pub fn one_in(n: usize) -> bool {
    below(n) == 0
}

pub fn millis(range: Range<usize>) -> Duration {
    Duration::from_millis((range.start + below(range.len())) as u64)
}

/// Stands in for the C library's, from which Tokio, openraft and hash maps seed their own dice.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, len: usize, _flags: u32) -> isize {
    for offset in 0..len {
        // SAFETY: the caller gives a buffer of `len` bytes.
        unsafe { buffer.add(offset).write(any() as u8) };
    }
    len as isize
}
