//! Telling nodes who the members are. Each is sent only what has changed since it last heard, or
//! every join and loss would cost the leader as much as the square of their number.

use super::ledger::{Ledger, Member, NodeId, Notices, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A node that is further behind than this many changes is sent the whole roster.
const CHANGES_KEPT: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Roster {
    pub stamp: Stamp,
    /// The stamp with which the places of chunks last changed: by a member, a drain or a stop.
    pub places_stamp: Stamp,
    /// In the order of their ids.
    pub members: Vec<Member>,
    pub notices: Notices,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterDelta {
    stamp: Stamp,
    /// The entries to take out first. With `None`, all of them.
    outdated: Option<BTreeSet<NodeId>>,
    members: Vec<Member>,
    notices: Notices,
}

/// The rosters that a leader has given out.
#[derive(Default)]
pub struct Rosters {
    stamp: Stamp,
    members: BTreeMap<NodeId, Member>,
    /// Earlier rosters, each with the entries in which the next differed.
    changes: VecDeque<(Stamp, Vec<NodeId>)>,
}

impl RosterDelta {
    /// Those of the roster before it that the same leader has since forgotten.
    pub fn lapsed<'a>(&'a self, before: &'a Roster) -> impl Iterator<Item = &'a Member> {
        before.members.iter().filter(|old| {
            old.down_since.is_some()
                && self.outdated.as_ref().is_some_and(|ids| ids.contains(&old.id))
                && self.members.iter().all(|new| new.id != old.id && new.address != old.address)
        })
    }
}

impl Roster {
    pub fn amend(&mut self, RosterDelta { stamp, outdated, members, notices }: RosterDelta) {
        let has_same_members = outdated.as_ref().is_some_and(BTreeSet::is_empty);
        let Notices { drained, leaving, .. } = &self.notices;
        if !has_same_members || notices.drained != *drained || notices.leaving != *leaving {
            self.places_stamp = stamp;
        }
        self.members
            .retain(|member| outdated.as_ref().is_some_and(|ids| !ids.contains(&member.id)));
        self.members.extend(members);
        self.members.sort_by_key(|member| member.id);
        (self.stamp, self.notices) = (stamp, notices);
    }
}

impl Rosters {
    /// What a node lacks that has the roster of this stamp.
    pub fn since(&mut self, known: Stamp, ledger: &Ledger) -> Option<RosterDelta> {
        self.catch_up(ledger);
        if known == self.stamp {
            return None;
        }
        let first = self.changes.iter().rposition(|(stamp, _)| *stamp == known);
        let outdated: Option<BTreeSet<_>> =
            first.map(|first| self.changes.range(first..).flat_map(|c| c.1.clone()).collect());
        let members = match &outdated {
            Some(ids) => ids.iter().filter_map(|id| self.members.get(id).cloned()).collect(),
            None => self.members.values().cloned().collect(),
        };
        Some(RosterDelta { stamp: self.stamp, outdated, members, notices: ledger.notices.clone() })
    }

    fn catch_up(&mut self, ledger: &Ledger) {
        if self.stamp != ledger.members_stamp {
            let old = std::mem::replace(&mut self.members, ledger.members.clone());
            let ids = old.keys().chain(self.members.keys()).copied();
            let changed = ids.filter(|id| old.get(id) != self.members.get(id)).collect();
            self.changes.push_back((self.stamp, changed));
            self.changes.drain(..self.changes.len().saturating_sub(CHANGES_KEPT));
            self.stamp = ledger.members_stamp;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Command;

    fn join(id: NodeId, host: u64) -> Command {
        Command::Join(Member { address: format!("{host}:1"), ..crate::tests::member(id, 1, 1) })
    }

    #[test]
    fn a_node_that_hears_now_and_then_has_the_ledgers_members() {
        let (mut ledger, mut leader) = (Ledger::default(), Rosters::default());
        let mut nodes = [1, 7, 2 * CHANGES_KEPT as u64].map(|every| (every, Roster::default()));
        for turn in 1..=4 * CHANGES_KEPT as u64 {
            // New nodes come to old addresses, and take the place of those that were there.
            let change =
                if turn % 3 == 0 { Command::Down(turn - 2) } else { join(turn, turn % 40) };
            ledger.apply(turn, change).unwrap();
            if turn == 100 {
                leader = Rosters::default();
            }
            for (every, roster) in nodes.iter_mut().filter(|(every, _)| turn % every == 0) {
                let delta = leader.since(roster.stamp, &ledger).unwrap();
                assert!(delta.members.len() as u64 <= *every || (100..107).contains(&turn));
                roster.amend(delta);
                assert!(roster.members.iter().eq(ledger.members.values()));
                assert!(leader.since(roster.stamp, &ledger).is_none());
            }
        }
    }
}
