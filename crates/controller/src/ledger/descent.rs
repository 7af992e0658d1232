//! What the releases did in a log, by which two lives of it are told apart.
//!
//! A release that goes on from a copy uses the same terms and indices again. Raft then takes one
//! life's entries for the other's, or overwrites them, and no transcript has what they held.

use super::calendar::Calendar;
use super::history::RELEASED;
use super::{Ledger, Stamp};
use serde::{Deserialize, Serialize};

/// It is settled at the upgrade, and no merger changes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    /// Every leader of 282d52d has left an entry of its own in it.
    calendar: Calendar,
    end: Stamp,
    is_upgraded: bool,
}

impl Descent {
    /// Whether neither can have come from the other. Both must be of committed entries alone.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        let (shorter, longer) = if self.end < other.end { (self, other) } else { (other, self) };
        let has_ended_early = shorter.is_upgraded && shorter.end < longer.end;
        has_ended_early || self.calendar.shared_with(&other.calendar) < shorter.end
    }
}

impl Ledger {
    /// `None` if no release has run it.
    pub fn descent(&self) -> Option<Descent> {
        match self.history.era {
            RELEASED => self.descent_so_far(false),
            _ => self.history.descent.clone(),
        }
    }

    /// To be called before each command that has an era.
    pub(super) fn settle_descent(&mut self) {
        if self.history.era == RELEASED {
            self.history.descent = self.descent_so_far(true);
        }
    }

    pub fn is_upgraded(&self) -> bool {
        self.history.era != RELEASED
    }

    fn descent_so_far(&self, is_upgraded: bool) -> Option<Descent> {
        let end = self.stamp;
        (end > 0).then(|| Descent { calendar: self.calendar.clone(), end, is_upgraded })
    }
}
