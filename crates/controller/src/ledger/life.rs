//! Naming the lives of a cluster. Each upgrade begins one, and so does each declared return to a backup,
//! and each restore by which a new ledger takes a lost one's place.
//!
//! What an earlier version did on a copy, or what a return has given up, must not be merged in as an old
//! disk's loss would be. So folders of two lives have no dealings.

use super::calendar::Calendar;
use super::history::{Moment, RELEASED};
use super::{Ledger, Stamp};
use crate::LedgerId;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

/// From the top: its parent's tag, a bit for a return, one for a replacement, and its own tag. That
/// is 0 while the life is *pending*, until a leader has drawn it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life(u64);

const REPLACEMENT: u64 = 1 << 31;
const TAG: u64 = REPLACEMENT - 1;
/// The lowest tags are not drawn.
const DRAWN: std::ops::Range<u64> = 4..TAG + 1;

impl Life {
    /// That of a ledger which has had no upgrade and no return.
    pub const FIRST: Self = Self(3 << 33 | 2);

    /// What follows the releases that named no lives. Only the last of them had ledgers' ids.
    pub fn after_a_release(has_id: bool) -> Self {
        Self(u64::from(has_id) << 33)
    }

    /// The pending life that follows. One that is pending itself has not begun, and is passed over.
    pub fn next(self, is_return: bool) -> Self {
        let start = if self.is_pending() { self.0 } else { (self.0 & TAG) << 33 };
        Self(start | u64::from(is_return) << 32)
    }

    /// The life in which this ledger has taken a lost one's place. Its own nodes can all work that
    /// out, and no pending life precedes it. A second restore changes nothing.
    pub fn replaced(self, ledger: LedgerId) -> Self {
        // The lower half of an id changes when the controllers move.
        let own = Self(REPLACEMENT).drawn(ledger >> 32).0;
        match self.is_pending() || self.0 & (REPLACEMENT | TAG) == own {
            true => self,
            false => Self((self.0 & TAG) << 33 | own),
        }
    }

    pub fn is_replacement(self) -> bool {
        self.0 & REPLACEMENT != 0
    }

    pub fn number(self) -> u64 {
        self.0
    }

    pub fn is_return(self) -> bool {
        self.0 & 1 << 32 != 0
    }

    pub fn is_pending(self) -> bool {
        self.0 & TAG == 0
    }

    pub fn drawn(self, random: u64) -> Self {
        Self(self.0 & !TAG | (DRAWN.start + random % (DRAWN.end - DRAWN.start)))
    }

    /// Whether this is pending, and may become the other.
    pub fn precedes(self, other: Self) -> bool {
        self != other && self.0 == other.0 & !TAG
    }
}

impl fmt::Display for Life {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Life {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// What shows whether another ledger has gone on from this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    changed: Moment,
    calendar: Calendar,
}

impl Ledger {
    /// The last life that its log has begun.
    pub fn life(&self) -> Option<Life> {
        self.history.life
    }

    /// If two leaders have drawn one, the first holds.
    pub(super) fn begin_life(&mut self, life: Life) {
        if !self.life().is_some_and(|begun| Life(life.0 & !TAG).precedes(begun)) {
            self.history.life = Some(life);
            self.history.returned.clear();
        }
    }

    pub(super) fn note_return_of(&mut self, address: &str) {
        if self.life().is_some_and(Life::is_return) {
            self.history.returned.insert(address.into());
        }
    }

    pub fn has_returned(&self, address: &str) -> bool {
        self.history.returned.contains(address)
    }

    pub fn origin(&self) -> Origin {
        Origin { changed: self.last_change(), calendar: self.calendar.clone() }
    }

    /// Whether it has all that was changed in the other.
    pub fn descends_from(&self, Origin { changed, calendar }: &Origin) -> bool {
        match changed.era {
            RELEASED => self.has_released(changed.stamp, calendar),
            _ => self.knows(*changed),
        }
    }

    /// Whether the stamps of the first two releases mean the same in both, as a merger needs. Those
    /// drew no eras, so one that went on from a copy has used its stamps again.
    pub fn can_take_in(&self, theirs: &Self) -> bool {
        let [own, other] = [self, theirs].map(|ledger| ledger.end_of(RELEASED));
        other == 0 || other == own || theirs.has_released(own, &self.calendar)
    }

    fn has_released(&self, stamp: Stamp, calendar: &Calendar) -> bool {
        stamp <= self.end_of(RELEASED).min(self.calendar.shared_with(calendar))
    }
}

#[test]
fn a_pending_life_precedes_only_those_that_are_drawn_from_it() {
    let mut life = Life::FIRST;
    for random in [0, u64::MAX, DRAWN.end, 12345] {
        let (upgrade, restored) = (life.next(false), life.next(true));
        assert_eq!((upgrade.next(true), restored.next(false)), (restored, restored));
        let drawn = restored.drawn(random);
        assert!(restored.precedes(drawn) && !drawn.is_pending());
        let others = [life, upgrade, drawn, drawn.next(true), Life::after_a_release(true)];
        assert!(!others.iter().any(|other| other.precedes(drawn)));
        assert_eq!(drawn.to_string().parse(), Ok(drawn));
        life = drawn;
    }
}

#[test]
fn only_its_own_ledger_comes_to_a_replacement() {
    let (ours, lost) = (7 << 32, 8 << 32);
    for life in [Life::FIRST, Life::FIRST.next(true).drawn(5), Life::FIRST.replaced(lost)] {
        let new = life.replaced(ours);
        assert!(new.is_replacement() && !new.is_return() && !new.is_pending());
        assert_eq!([new.replaced(ours), life.replaced(ours + 1)], [new; 2]);
        for other in [life, life.replaced(lost), life.next(false), life.next(true)] {
            assert!(other != new && !other.precedes(new));
        }
        assert_eq!(life.next(false).replaced(ours), life.next(false));
        assert!(new.next(false).precedes(new.next(false).drawn(u64::MAX)));
    }
}
