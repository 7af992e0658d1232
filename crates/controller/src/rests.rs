//! Work that cannot run side by side takes turns. Each swap costs a start, so the turns grow longer.

use ebbtide_protocol::timeouts::{RESTS, Ticks};

/// Of work that has given up its turn. It takes nothing from others until the rest is over.
#[derive(Default)]
pub struct Rest {
    until: Ticks,
    /// How often it has taken its turn back, and whether it has since the last rest began.
    doublings: u32,
    is_back: bool,
}

impl Rest {
    pub fn begin(&mut self, now: Ticks) {
        self.doublings += u32::from(std::mem::take(&mut self.is_back));
        self.until = now + RESTS.1.min(RESTS.0 << self.doublings.min(16));
    }

    pub fn take_turn_back(&mut self) {
        self.is_back = true;
    }

    pub fn lasts(&self, now: Ticks) -> bool {
        now < self.until
    }
}
