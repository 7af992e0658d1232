//! Stories in which a controller loses its disk again, while the first loss is being made good.

use super::{Kept, Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::Fault;
use crate::keeping::ask;
use crate::world::{TICK, address, machine_at, now};
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Machine};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

impl Lab {
    pub(super) fn machines(&mut self) -> Vec<Machine> {
        ask(&mut self.storm, &self.user, async |node: Arc<Node>| node.machines().await).unwrap()
    }

    /// Stops at the very tick.
    fn tick_until(&mut self, goal: &str, is_reached: impl Fn(&Self) -> bool) {
        let deadline = now() + SETTLING;
        while !is_reached(self) {
            assert!(now() < deadline, "{goal}: not within {SETTLING:?}");
            self.storm.pass(TICK);
        }
    }

    /// The pieces of transcripts that would outlive the first machine.
    fn pieces_elsewhere(&self) -> BTreeSet<String> {
        let paths = (1..self.user.disks.len()).flat_map(|it| self.disk(it).files.into_keys());
        paths.filter(|path| path.starts_with("log.")).collect()
    }

    /// A lone controller has begun a new ledger, and the others are about to bring it the old one.
    fn before_a_merger() -> (Self, Kept) {
        let mut lab = Self::new(3, 1);
        let kept = lab.save();
        lab.storm.pass(SETTLING);
        (1..3).for_each(|machine| lab.storm.hold(Fault::Crash(machine)));
        lab.boot_with(0, Contents::default());
        lab.user.machines = vec![0];
        lab.limit("other", 1);
        lab.storm.relent();
        (lab, kept)
    }
}

/// The leader comes back empty, so its successor has yet to hear of the old id, and a vote is to move.
pub fn no_machine_has_two_votes() {
    let mut lab = Lab::new(3, 3);
    let kept = lab.save();
    let wiped = machine_at(&lab.machines().iter().find(|it| it.leader).unwrap().address);
    let going = (wiped + 1 + chance::below(2)) % 3;
    lab.operate(Change::Drain { address: address(going), undo: false });
    lab.boot_with(wiped, Contents::default());
    lab.storm.world.start(wiped);
    lab.user.machines = vec![3 - wiped - going];
    // The ledger lists the old id as a controller until the new one has joined.
    let (mut has_joined, deadline) = (false, now() + SETTLING);
    loop {
        let votes = lab.machines().iter().any(|it| it.address == address(wiped) && it.controller);
        if has_joined && votes {
            break;
        }
        has_joined |= !votes;
        assert!(now() < deadline, "the empty node gets no vote");
    }
    lab.storm.pass(Duration::from_millis(500));
    lab.boot_with(wiped, Contents::default());
    lab.storm.relent();
    lab.limit("other", 1);
    lab.assert_has("user", &kept);
}

pub fn a_wiped_leader_is_listed_as_a_controller_only_with_a_vote() {
    let mut lab = Lab::new(3, 3);
    let kept = lab.save();
    let first = machine_at(&lab.machines().iter().find(|it| it.leader).unwrap().address);
    lab.boot_with(first, Contents::default());
    lab.user.machines.retain(|&it| it != first);
    let deadline = now() + SETTLING;
    while !lab.machines().iter().all(|it| it.up && it.controller) {
        assert!(now() < deadline, "the empty node gets no vote");
    }
    lab.boot_with(lab.user.machines[chance::below(2)], Contents::default());
    lab.limit("other", 1);
    lab.assert_has("user", &kept);
}

pub fn a_merger_is_on_another_disk_when_the_old_transcripts_go() {
    let (mut lab, kept) = Lab::before_a_merger();
    let old = lab.pieces_elsewhere();
    lab.tick_until("the old transcript goes", |lab| lab.pieces_elsewhere().is_disjoint(&old));
    lab.boot_with(0, Contents::default());
    lab.assert_has("user", &kept);
}

pub fn they_stay_while_no_other_disk_takes_it() {
    let (mut lab, kept) = Lab::before_a_merger();
    let others = lab.user.disks[1..].to_vec();
    others.iter().for_each(|disk| disk.state().is_full_for_logs = true);
    lab.storm.pass(SETTLING);
    assert_eq!(lab.usage("user").results, 1, "the ledgers have not been merged");
    lab.boot_with(0, Contents::default());
    others.iter().for_each(|disk| disk.state().is_full_for_logs = false);
    lab.assert_has("user", &kept);
}
