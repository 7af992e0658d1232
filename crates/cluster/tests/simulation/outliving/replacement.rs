//! A cluster that a restore has put in a lost one's place, beside machines of the lost one.

use super::{Kept, Lab, SETTLING};
use crate::chance;
use crate::disk::Contents;
use crate::faults::Fault;
use crate::keeping::ask;
use crate::upgrade::returns::{declare, life_of};
use bytes::Bytes;
use ebbtide_controller::ledger::{Ledger, Page};
use ebbtide_node::{Declared, Node};
use ebbtide_protocol::{Access, Change, Part, Upload};
use std::sync::Arc;

/// The last machine, which is no controller.
const OLD: usize = 3;

type Backup = Arc<(Ledger, Page, Vec<Bytes>)>;

impl Lab {
    fn back_up(&mut self) -> Backup {
        let take = async |node: Arc<Node>| {
            let (ledger, mut parts) = (node.whole_ledger().await?, Vec::new());
            let receipts = ledger.receipts(Page::new());
            for part in receipts.iter().flat_map(|(&job, it)| Part::all(job, it.result)) {
                parts.push(node.read_part(part).await?);
            }
            Ok(Arc::new((ledger, receipts, parts)))
        };
        ask(&mut self.storm, &self.user, take).unwrap()
    }

    /// The steps of `ebbtide restore`, but for the rights.
    fn restore(&mut self, backup: &Backup) {
        let backup = backup.clone();
        let restore = move |node: Arc<Node>| {
            let backup = backup.clone();
            async move {
                let (ledger, receipts, parts) = &*backup;
                node.replace_cluster_of(ledger.last_change(), &ledger.notices.revoked).await?;
                let (mut parts, mut placed) = (parts.iter(), Page::new());
                for (&job, receipt) in receipts {
                    let upload = Upload { hash: receipt.result.hash, len: receipt.result.len };
                    let place = node.place_result(job, upload).await?;
                    for part in Part::all(job, place) {
                        node.write_part(part, parts.next().unwrap().clone()).await?;
                    }
                    placed.insert(job, receipt.clone().with_result(place));
                }
                node.restore_receipts(placed, 1).await
            }
        };
        ask(&mut self.storm, &self.user, restore).unwrap();
    }

    fn share_with_bob(&mut self, access: Option<Access>) {
        self.change(Change::Share { with: "bob".into(), access });
    }

    /// Ends with new disks in all machines but the last. That is off, and has all that the lost
    /// cluster knew.
    fn lose_all_but_one(controllers: usize) -> (Self, [Kept; 2], Backup) {
        let mut lab = Self::new(4, controllers);
        // So that the last machine is one of the three that hold each copy.
        let away = if controllers == 1 { 1 } else { chance::below(3) };
        lab.storm.hold(Fault::Crash(away));
        lab.user.machines = vec![OLD];
        lab.storm.pass(SETTLING);
        let results = [lab.save(), lab.save()];
        lab.share_with_bob(Some(Access::Read));
        let backup = lab.back_up();
        lab.share_with_bob(None);
        lab.storm.pass(SETTLING);
        lab.storm.relent();
        lab.storm.hold(Fault::Crash(OLD));
        (0..OLD).for_each(|machine| lab.boot_with(machine, Contents::default()));
        lab.user.machines = (0..OLD).collect();
        lab.storm.pass(SETTLING);
        (lab, results, backup)
    }
}

pub fn a_machine_of_the_lost_cluster_undoes_no_removal_and_no_share() {
    let controllers = [1, 3][chance::below(2)];
    let (mut lab, [kept, (removed, _)], backup) = Lab::lose_all_but_one(controllers);
    // A node of the new cluster that misses the restore needs no word.
    let late = if controllers == 1 { 2 } else { chance::below(3) };
    lab.storm.hold(Fault::Crash(late));
    lab.user.machines.remove(late);
    lab.restore(&backup);
    let life = life_of(&mut lab.storm, (late + 1) % 3);
    lab.restore(&backup);
    lab.remove(removed);
    lab.share_with_bob(Some(Access::Read));
    let assert_stands = |lab: &mut Lab, members: usize| {
        lab.storm.pass(SETTLING + SETTLING);
        lab.assert_has("bob", &kept);
        assert!(lab.fetch("user", removed).is_err(), "a removed result is served");
        assert_eq!(lab.machines().iter().filter(|it| it.up).count(), members);
        (0..members).for_each(|machine| assert_eq!(life_of(&mut lab.storm, machine), life));
    };
    lab.storm.relent();
    assert_stands(&mut lab, 3);
    assert!(!lab.is_served(OLD, "user", removed));
    lab.boot_with(0, Contents::default());
    assert_stands(&mut lab, 3);
    declare(&mut lab.storm, OLD, Declared::Life(life));
    assert_stands(&mut lab, 4);
}

/// It brings the backup's own ledger, which is then no lost one.
pub fn a_restore_shuts_out_no_member_that_is_only_late() {
    let (mut lab, [_, (removed, _)], backup) = Lab::lose_all_but_one(1);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    let life = life_of(&mut lab.storm, OLD);
    lab.storm.hold(Fault::Crash(OLD));
    lab.restore(&backup);
    lab.remove(removed);
    lab.storm.relent();
    lab.storm.pass(SETTLING);
    assert_eq!([0, OLD].map(|machine| life_of(&mut lab.storm, machine)), [life; 2]);
    lab.assert_lacks("user", removed);
}
