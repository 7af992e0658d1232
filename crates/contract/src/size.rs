//! Byte counts for people to read.

use std::fmt;

/// Prints in binary units, as `--memory` takes them. It rounds up, so that a budget which a
/// message recommends is enough.
#[derive(Clone, Copy, Debug)]
pub struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
        let power = self.0.max(1).ilog(1024);
        let hundredths = (u128::from(self.0) * 100).div_ceil(1 << (10 * power));
        f.pad(&format!("{}{}", hundredths as f64 / 100.0, UNITS[power as usize]))
    }
}
