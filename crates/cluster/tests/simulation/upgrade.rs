//! The disks that the first release left, in `tests/released`, under this build.

mod lives;
pub mod returns;
pub mod rolling;

use crate::chance;
use crate::disk::Disk;
use crate::faults::Storm;
use crate::storage::until;
use crate::users::{HOLD, User};
use crate::world::{ADDRESSES, now};
use ebbtide_node::Node;
use ebbtide_persist::Verdict;
use ebbtide_protocol::tokens::{Bearer, Issuer};
use ebbtide_protocol::{JobId, Stage, stored};
use ebbtide_store::Hash;
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

const RELEASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released");

pub const SCENES: [(&str, fn()); 11] = [
    ("upgrade", an_upgrade_amid_faults_loses_nothing),
    ("downgrade", a_newer_releases_disk_is_left_alone),
    ("missed return", lives::a_controller_that_missed_a_return_undoes_nothing),
    ("late life", lives::a_disk_of_the_life_that_was_given_up_comes_back_later),
    ("tied lives", lives::one_controller_of_each_life_waits_for_the_third),
    ("one life", lives::one_that_is_only_behind_still_makes_a_majority),
    ("old disks", lives::disks_from_before_the_upgrade_are_mended),
    ("named for a majority", lives::one_that_missed_the_upgrade_makes_a_majority_once_it_is_told),
    ("declared return", returns::a_folder_that_was_given_up_is_refused),
    ("second return", returns::a_second_return_does_not_join_the_first),
    ("return undone", returns::the_operator_can_keep_the_life_that_was_given_up),
];

fn an_upgrade_amid_faults_loses_nothing() {
    let (mut storm, user, facts) = released();
    let job = |facts: &Value| facts["job"].as_str().unwrap().parse::<JobId>().unwrap();

    // It is far too long to finish here, but it takes checkpoints of its own, from its first steps.
    let (long, watcher) = (job(&facts["running"]), user.clone());
    let is_anew = |at: ebbtide_runtime::Progress| at.forward_steps < 500 && at.reversed_steps == 0;
    let restart = storm.world.outside.spawn(async move {
        loop {
            let status = watcher.status(long, HOLD).await;
            // The release left it in its first attempt.
            if status.recoveries > 0 && status.checkpoint.is_some_and(is_anew) {
                break;
            }
        }
    });
    storm.rage(now() + chance::millis(0..20_000), 2);
    storm.complete("a new start", restart).unwrap();
    // That may have been before the faults, which it must outlive too.
    let calm = until(&mut storm, &user, long, |_| true).checkpoint.map_or(0, |at| at.forward_steps);
    until(&mut storm, &user, long, move |s| s.checkpoint.is_some_and(|at| at.forward_steps > calm));
    let asker = user.clone();
    let cancel = async move |node: Arc<Node>| node.cancel("ada", long, None).await;
    storm.complete("a cancellation", async move { asker.ask(cancel).await.unwrap() });
    until(&mut storm, &user, job(&facts["queued"]), |status| status.stage == Stage::Saved);

    let saved = facts["saved"].as_array().unwrap().iter();
    let saved = Vec::from_iter(saved.map(|x| (job(x), x["checksum"].as_str().unwrap().to_owned())));
    storm.complete("the results and the revocations", async move {
        for (job, checksum) in saved {
            user.result("bob", job, &checksum).await;
        }
        for (name, is_revoked) in [("ada", false), ("eve", true), ("mallory", true)] {
            let bearer = Bearer::new(name, Some(1));
            let ask = async move |node: Arc<Node>| node.has_revoked(&bearer).await;
            assert_eq!(user.ask(ask).await, Ok(is_revoked), "{name}");
        }
        let check = async |node: Arc<Node>| node.check_issuer(Issuer::RELEASES).await;
        assert_eq!(user.ask(check).await, Ok(()), "the release's files are refused");
        assert!(user.disks.iter().all(|disk| disk.state().logs_put_aside == 0));
    });
}

fn a_newer_releases_disk_is_left_alone() {
    let (mut storm, user, _) = released();
    let (machine, version) = (chance::below(3), [127]);
    let disk = &user.disks[machine];
    let format = [&Hash::of(&version).0[..], &version].concat();
    disk.state().contents.files.insert("format".into(), format.into());
    disk.state().contents.set_log(b"in a layout that is yet to be invented".repeat(200));
    let before = disk.state().contents.clone();
    storm.pass(Duration::from_secs(40));
    assert!(!storm.world.is_running(machine) && disk.state().contents == before);
    assert_eq!(Verdict::of(&stored::claim(disk).unwrap_err()), Verdict::Stop);
}

fn released() -> (Storm, User, Value) {
    let (folder, mut facts) = unpack("0.1.0/stored.tar.gz", "0.1.0/facts.json");
    let facts = facts["cluster"].take();
    let (storm, user) = at_the_addresses_of(&facts);
    for (index, disk) in user.disks.iter().enumerate() {
        load(&folder.path().join(format!("node{index}")), disk);
    }
    (storm, user, facts)
}

fn unpack(archive: &str, facts: &str) -> (TempDir, Value) {
    let facts = serde_json::from_slice(&fs::read(format!("{RELEASES}/{facts}")).unwrap()).unwrap();
    let folder =
        tempfile::Builder::new().prefix(&std::process::id().to_string()).tempdir().unwrap();
    let mut tar = Command::new("tar");
    tar.args(["-xzf", &format!("{RELEASES}/{archive}"), "-C"]).arg(folder.path());
    assert!(tar.status().unwrap().success());
    (folder, facts)
}

fn at_the_addresses_of(facts: &Value) -> (Storm, User) {
    ADDRESSES.set(serde_json::from_value(facts["addresses"].clone()).unwrap());
    let (storm, user) = Storm::new(3, 3, None);
    (storm, User { name: "ada", ..user })
}

fn load(node: &Path, disk: &Disk) {
    disk.state().contents = Default::default();
    disk.state().contents.set_log(fs::read(node.join("raft.redb")).unwrap());
    copy(&node.join("store"), "", disk);
}

fn copy(folder: &Path, prefix: &str, disk: &Disk) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = format!("{prefix}{}", entry.file_name().display());
        match entry.path().is_dir() {
            true => copy(&entry.path(), &format!("{name}/"), disk),
            false => {
                _ = disk.state().contents.files.insert(name, fs::read(entry.path()).unwrap().into())
            }
        }
    }
}
