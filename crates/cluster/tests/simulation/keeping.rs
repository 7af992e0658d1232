//! Stories in which saved results are at risk: from machines that come and go, from a wrong clock,
//! and from a loss that nobody is told of.

use crate::chance;
use crate::disk::Contents;
use crate::faults::{Fault, RESULT_FOLDER_END, Storm};
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::{address, machine_at, now, tell};
use async_trait::async_trait;
use ebbtide_node::Node;
use ebbtide_protocol::*;
use ebbtide_store::{self as store, Copies, Group, Peers, Shelf, Store};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub const SCENES: [(&str, fn()); 13] = [
    ("churn", repair_and_draining_end_while_the_roster_keeps_changing),
    ("clock", a_clock_that_jumps_and_returns_deletes_nothing),
    ("rot", a_result_with_no_sound_copy_is_reported_and_computed_again),
    ("absence", a_result_is_lost_only_once_its_holders_stay_away),
    ("succession", a_new_leader_does_not_wait_for_holders_all_over_again),
    ("unasked", a_loss_is_found_with_nobody_asking),
    ("full drain", a_drain_waits_for_room_on_the_machines_that_stay),
    ("pages away", filed_results_come_back_with_their_disks),
    ("refiled", a_page_that_is_rewritten_meanwhile_outlives_the_stand_in_disks),
    ("lost page", a_result_on_a_lost_page_leaves_its_owners_quota),
    ("found page", a_page_that_comes_back_is_charged_again),
    ("stranded", an_interrupted_submissions_uploads_make_way),
    ("filed loss", the_loss_of_a_filed_result_is_counted),
];

const DAY_S: u64 = 24 * 3600;

fn repair_and_draining_end_while_the_roster_keeps_changing() {
    const RESULTS: u64 = 3000;
    const LIMIT: Duration = Duration::from_secs(60);
    let (destroyed, drained, restless) = (3, 4, 5);
    let (mut storm, mut user) = started(6, 3);
    user.machines.truncate(3);
    let operator = User { name: "admin", ..user.clone() };
    storm.complete("years of results", plant(user.clone(), RESULTS));
    storm.pass(chance::millis(0..5000));
    // Or all would be repaired between two changes.
    storm.world.network.shared().latency = Some(Duration::from_millis(100));

    // How many chunks have fewer than three copies outside these machines.
    let short = |without: &[usize]| {
        let mut copies = BTreeMap::<String, usize>::new();
        for (machine, disk) in user.disks.iter().enumerate() {
            for path in disk.state().contents.files.keys().filter(|path| is_result(path)) {
                *copies.entry(path.clone()).or_default() +=
                    usize::from(!without.contains(&machine));
            }
        }
        assert_eq!(copies.len() as u64, RESULTS);
        copies.values().filter(|&&copies| copies < 3).count()
    };
    let churn = |storm: &mut Storm| {
        if chance::one_in(2) {
            storm.world.cut_power(restless);
        } else {
            let revoke = Change::Revoke { user: "eve".into(), until: chance::any() };
            storm.complete("a revocation", operator.clone().change(revoke));
        }
        storm.pass(Duration::from_secs(3));
    };

    let watcher = user.clone();
    let has_seen_a_backlog = storm.world.outside.spawn(async move {
        let machines = async || watcher.ask(async |node: Arc<Node>| node.machines().await).await;
        while machines().await.unwrap().iter().all(|machine| machine.backlog.chunks == 0) {
            sleep(Duration::from_millis(200)).await;
        }
    });
    storm.hold(Fault::Crash(destroyed));
    let start = now();
    while let left @ 1.. = short(&[destroyed]) {
        assert!(now() < start + LIMIT, "{left} chunks still lack a copy");
        churn(&mut storm);
    }
    tell(format_args!("repair took {:?}", now() - start));
    storm.complete("a backlog is shown", has_seen_a_backlog).unwrap();

    let drain = Change::Drain { address: address(drained), undo: false };
    storm.complete("a drain", operator.clone().change(drain));
    let start = now();
    while !machines(&mut storm, &user).iter().any(|m| m.drain == Some(Drain::Drained)) {
        assert!(now() < start + LIMIT, "the drain does not end");
        churn(&mut storm);
    }
    tell(format_args!("draining took {:?}", now() - start));
    assert_eq!(short(&[destroyed, drained]), 0);
}

fn a_clock_that_jumps_and_returns_deletes_nothing() {
    let count = [1, 3][chance::below(2)];
    let (mut storm, user) = started(count, count);
    let operator = User { name: "admin", ..user.clone() };
    // A short retention, for anyone, has the controllers clean up every second.
    let allowance = Allowance { keep_s: Some(10), ..Allowance::default() };
    let retention = Change::Allow { user: Some("eve".into()), allowance, reset: false };
    storm.complete("a retention", operator.change(retention));
    let works = [(); 3].map(|()| Arc::new(work(Plan::Wait, STEPS)));
    let before = save(&mut storm, &user, &works[0]);
    let cancelled = storm.complete("a submission", user.clone().submit_long_job());
    let cancel = async move |node: Arc<Node>| node.cancel("user", cancelled, None).await;
    ask(&mut storm, &user, cancel).unwrap();
    let remove_older = |storm: &mut Storm, age_s| {
        storm.complete("a removal", user.clone().change(Change::RemoveOlder { user: None, age_s }));
    };

    let leader = machines(&mut storm, &user).into_iter().find(|machine| machine.leader).unwrap();
    let (leader, error_s) = (machine_at(&leader.address), 40 * DAY_S as i64);
    let error_s = if chance::one_in(4) { -error_s } else { error_s };
    let restarts = chance::one_in(2);
    tell(format_args!("the clock of {leader} is off by {error_s} s; it restarts: {restarts}"));
    storm.world.network.shared().clock_errors_s[leader] = error_s;
    if restarts {
        storm.world.cut_power(leader);
    }
    storm.pass(Duration::from_secs(6));
    let during = save(&mut storm, &user, &works[1]);
    if chance::one_in(2) {
        remove_older(&mut storm, 30 * DAY_S);
    }
    storm.world.network.shared().clock_errors_s[leader] = 0;
    storm.pass(Duration::from_secs(70));

    let after = save(&mut storm, &user, &works[2]);
    remove_older(&mut storm, 30 * DAY_S);
    for (status, work) in [&before, &during, &after].into_iter().zip(&works) {
        fetch(&mut storm, &user, status.job, work);
    }
    status(&mut storm, &user, cancelled).expect("a cancelled job is remembered for a week");
    assert_eq!(status(&mut storm, &user, before.job).unwrap().times, before.times);
    let is_recent = |status: &Status, within_s: f64| {
        let age_s = 1.8e9 + now().as_secs_f64() - status.times.ended.unwrap();
        (0.0..within_s).contains(&age_s)
    };
    assert!(is_recent(&after, 10.0), "{:?}", after.times);
    // A lone machine that starts with a wrong clock has nothing to hold it against.
    let is_alone = count == 1 && (restarts || error_s < 0);
    assert!(is_alone || is_recent(&during, 100.0), "{:?}", during.times);

    remove_older(&mut storm, 60);
    let kept = [before, during, after].map(|old| status(&mut storm, &user, old.job).is_ok());
    assert_eq!(kept, [false, false, true], "real age still counts");
}

fn a_result_with_no_sound_copy_is_reported_and_computed_again() {
    let count = [1, 3][chance::below(2)];
    let (mut storm, user) = started(count, count);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let mut job = save(&mut storm, &user, &work).job;
    for is_verified in [false, true] {
        storm.pass(Duration::from_secs(5));
        for disk in &user.disks {
            let files = &mut disk.state().contents.files;
            files.iter_mut().filter(|file| is_result(file.0)).for_each(|file| file.1.truncate(50));
        }
        if is_verified {
            assert_is_lost(&mut storm, &user, job);
        }
        job = save(&mut storm, &user, &work).job;
        fetch(&mut storm, &user, job, &work);
        assert_eq!(save(&mut storm, &user, &work).job, job, "it is computed again only once");
    }
}

fn a_result_is_lost_only_once_its_holders_stay_away() {
    let (mut storm, mut user) = started(5, 3);
    user.machines.truncate(3);
    let work = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save(&mut storm, &user, &work).job;
    strand_results(&mut storm, &user, 4);
    storm.pass(Duration::from_secs(100));
    assert_eq!(status(&mut storm, &user, job).unwrap().stage, Stage::Saved);

    if chance::one_in(2) {
        let drain = Change::Drain { address: address(4), undo: false };
        storm.complete("a drain", User { name: "admin", ..user.clone() }.change(drain));
    } else {
        storm.pass(Duration::from_secs(230));
    }
    assert_is_lost(&mut storm, &user, job);
    let again = save(&mut storm, &user, &work).job;
    fetch(&mut storm, &user, again, &work);

    storm.relent();
    storm.pass(Duration::from_secs(10));
    assert_eq!(status(&mut storm, &user, job).unwrap().stage, Stage::Saved);
    fetch(&mut storm, &user, job, &work);
}

fn a_new_leader_does_not_wait_for_holders_all_over_again() {
    let (mut storm, mut user) = started(5, 3);
    user.machines.truncate(3);
    let job = save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS))).job;
    strand_results(&mut storm, &user, 4);
    storm.pass(Duration::from_secs(200));
    let leader = machines(&mut storm, &user).into_iter().find(|machine| machine.leader).unwrap();
    storm.world.cut_power(machine_at(&leader.address));
    storm.pass(Duration::from_secs(70));
    assert_eq!(status(&mut storm, &user, job).unwrap().stage, Stage::Saved);
    storm.pass(Duration::from_secs(60));
    assert_is_lost(&mut storm, &user, job);
}

fn a_loss_is_found_with_nobody_asking() {
    let (mut storm, mut user) = started(4, 3);
    user.machines.truncate(3);
    save(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    strand_results(&mut storm, &user, 3);
    user.disks[3].state().contents = Default::default();
    storm.relent();
    storm.pass(Duration::from_secs(30));
    let jobs = ask(&mut storm, &user, async |node: Arc<Node>| node.jobs("user").await).unwrap();
    assert!(matches!(jobs[0].stage, Stage::Failed(Error::Lost(_))), "{:?}", jobs[0].stage);
}

fn a_drain_waits_for_room_on_the_machines_that_stay() {
    let (mut storm, mut user) = started(6, 3);
    user.machines.truncate(3);
    let works = [(); 6].map(|()| Arc::new(work(Plan::Wait, STEPS)));
    let jobs = works.each_ref().map(|work| save(&mut storm, &user, work).job);
    storm.pass(Duration::from_secs(5));
    let mut taken = Vec::new();
    for disk in &user.disks[..3] {
        taken.extend(disk.state().contents.files.extract_if(.., |path, _| is_result(path)));
        disk.state().has_reserve = true;
    }
    (0..3).for_each(|machine| storm.hold(Fault::FullDisk(machine)));
    for machine in 3..6 {
        user.disks[machine].state().contents.files.extend(taken.clone());
        operate(&mut storm, &user, Change::Drain { address: address(machine), undo: false });
    }
    let drained = |storm: &mut Storm| {
        machines(storm, &user).iter().filter(|m| m.drain == Some(Drain::Drained)).count()
    };
    storm.pass(Duration::from_secs(30));
    assert_eq!(drained(&mut storm), 0);
    storm.relent();
    storm.pass(Duration::from_secs(30));
    assert_eq!(drained(&mut storm), 3);
    (3..6).for_each(|machine| storm.hold(Fault::Crash(machine)));
    jobs.into_iter().zip(&works).for_each(|(job, work)| fetch(&mut storm, &user, job, work));
}

/// The machine boots once without its disk, which has the only copy of a page.
fn filed_results_come_back_with_their_disks() {
    let (mut storm, mut user) = started(4, 3);
    user.machines.truncate(3);
    let first = Arc::new(work(Plan::Wait, STEPS).reusable());
    let job = save_and_file(&mut storm, &user, &first);
    let (second, third) = (on_the_page_of(job), on_the_page_of(job));
    operate(&mut storm, &user, Change::List(10));
    let other = save(&mut storm, &user, &second).job;
    strand(&mut storm, &user, 3, |path| path.contains('/'));
    let mut disk = std::mem::take(&mut user.disks[3].state().contents);
    storm.relent();
    storm.pass(Duration::from_secs(10));

    operate(&mut storm, &user, Change::List(0));
    let new = save(&mut storm, &user, &third).job;
    fetch(&mut storm, &user, new, &third);
    storm.pass(Duration::from_secs(20));
    assert!(matches!(status(&mut storm, &user, job), Err(Error::Lost(_))));
    let (result, checksum) = (disk.files.clone(), first.expected.clone().unwrap());
    user.disks[0].state().contents.files.extend(result.into_iter().filter(|f| is_result(&f.0)));
    let operator = user.clone();
    storm.complete("the operator's", async move { operator.result("admin", job, &checksum).await });

    storm.world.cut_power(3);
    disk.files.retain(|path, _| path.contains('/'));
    user.disks[3].state().contents.files.extend(disk.files);
    storm.pass(Duration::from_secs(20));
    fetch(&mut storm, &user, job, &first);
    fetch(&mut storm, &user, other, &second);
}

/// All machines but the controller boot once with other disks, which are then thrown away.
fn a_page_that_is_rewritten_meanwhile_outlives_the_stand_in_disks() {
    let (mut storm, user) = started(8, 1);
    let first = Arc::new(work(Plan::Wait, STEPS));
    let job = save_and_file(&mut storm, &user, &first);
    let boot_with = |storm: &mut Storm, disks: &[Contents]| {
        for (machine, contents) in (1..).zip(disks) {
            storm.world.cut_power(machine);
            user.disks[machine].state().contents = contents.clone();
            user.disks[machine].state().contents.lose_power();
        }
        storm.pass(Duration::from_secs(20));
    };
    let own = Vec::from_iter(user.disks[1..].iter().map(|disk| disk.state().contents.clone()));
    boot_with(&mut storm, &own);
    save_and_file(&mut storm, &user, &on_the_page_of(job));
    boot_with(&mut storm, &own);
    fetch(&mut storm, &user, job, &first);
}

fn a_result_on_a_lost_page_leaves_its_owners_quota() {
    let (mut storm, user) = started(1, 1);
    save_and_file(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    user.disks[0].state().contents.files.retain(|path, _| !path.contains('-'));
    let removal = Change::RemoveOlder { user: None, age_s: 0 };
    storm.complete("a removal", user.clone().change(removal));
    storm.pass(Duration::from_secs(30));
    let users = ask(&mut storm, &user, async |node: Arc<Node>| node.users("user").await).unwrap();
    assert_eq!(users.users["user"].results, 0, "it is still charged");
}

fn a_page_that_comes_back_is_charged_again() {
    let (mut storm, user) = started(1, 1);
    save_and_file(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    let charged = |storm: &mut Storm| {
        storm.world.cut_power(0);
        storm.pass(Duration::from_secs(30));
        let users = ask(storm, &user, async |node: Arc<Node>| node.users("user").await).unwrap();
        users.users["user"].results
    };
    let files = user.disks[0].state().contents.files.clone();
    let files = Vec::from_iter(files.into_iter().filter(|(path, _)| path.contains('-')));
    user.disks[0].state().contents.files.retain(|path, _| !path.contains('-'));
    assert_eq!(charged(&mut storm), 0);
    user.disks[0].state().contents.files.extend(files);
    assert_eq!(charged(&mut storm), 1);
}

fn an_interrupted_submissions_uploads_make_way() {
    let (mut storm, user) = started(1, 1);
    let allowance = Allowance { storage_bytes: Some(1000), ..Allowance::default() };
    operate(&mut storm, &user, Change::Allow { user: None, allowance, reset: false });
    let reserve = |storm: &mut Storm, byte| {
        let upload = Upload::of(&[byte; 600]);
        ask(storm, &user, async move |node: Arc<Node>| node.reserve("user", vec![upload]).await)
    };
    assert!(reserve(&mut storm, 1).is_ok());
    assert!(reserve(&mut storm, 2).is_err());
    storm.pass(Duration::from_secs(30));
    assert!(reserve(&mut storm, 2).is_ok());
}

pub fn on_the_page_of(job: JobId) -> Arc<Work> {
    let mut work = work(Plan::Wait, STEPS);
    let id = |nonce: &u64| JobId::from(stored::name_of(&(work.spec.identity(), *nonce)));
    work.spec.fresh = (0..).find(|nonce| id(nonce).page() == job.page());
    Arc::new(work)
}

fn the_loss_of_a_filed_result_is_counted() {
    let (mut storm, mut user) = started(4, 3);
    user.machines.truncate(3);
    save_and_file(&mut storm, &user, &Arc::new(work(Plan::Wait, STEPS)));
    strand_results(&mut storm, &user, 3);
    user.disks[3].state().contents = Default::default();
    storm.relent();
    storm.pass(Duration::from_secs(30));
    let leader = machines(&mut storm, &user).into_iter().find(|machine| machine.leader).unwrap();
    user.machines = vec![machine_at(&leader.address)];
    let metrics = ask(&mut storm, &user, async |node: Arc<Node>| Ok(node.metrics().await)).unwrap();
    assert!(metrics.contains("results_missing{state=\"lost\"} 1"), "{metrics}");
}

fn save_and_file(storm: &mut Storm, user: &User, work: &Arc<Work>) -> JobId {
    let job = save(storm, user, work).job;
    operate(storm, user, Change::List(0));
    storm.pass(Duration::from_secs(10));
    assert!(ask(storm, user, async |node: Arc<Node>| node.jobs("user").await).unwrap().is_empty());
    job
}

pub fn operate(storm: &mut Storm, user: &User, change: Change) {
    storm.complete("the operator's change", User { name: "admin", ..user.clone() }.change(change));
}

fn assert_is_lost(storm: &mut Storm, user: &User, job: JobId) {
    let copies = async move |node: Arc<Node>| node.copies_of_result("user", job).await;
    let copies = ask(storm, user, copies);
    assert!(matches!(copies, Err(Error::Lost(_))), "{copies:?}");
    let result = ask(storm, user, async move |node: Arc<Node>| node.result("user", job).await);
    assert!(matches!(result, Err(Error::Lost(_))));
    let stage = status(storm, user, job).unwrap().stage;
    assert!(matches!(stage, Stage::Failed(Error::Lost(_))), "{stage:?}");
}

/// Leaves the only copies of the results on one machine, which then stays down.
fn strand_results(storm: &mut Storm, user: &User, machine: usize) {
    strand(storm, user, machine, is_result);
}

fn strand(storm: &mut Storm, user: &User, machine: usize, is_meant: fn(&str) -> bool) {
    storm.pass(Duration::from_secs(5));
    storm.hold(Fault::Crash(machine));
    let mut taken = Vec::new();
    for disk in &user.disks {
        taken.extend(disk.state().contents.files.extract_if(.., |path, _| is_meant(path)));
    }
    user.disks[machine].state().contents.files.extend(taken);
}

pub fn is_result(path: &str) -> bool {
    path.contains(RESULT_FOLDER_END)
}

pub fn started(machines: usize, controllers: usize) -> (Storm, User) {
    let (mut storm, user) = Storm::new(machines, controllers, None);
    storm.pass(Duration::from_secs(10));
    (storm, user)
}

pub fn ask<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    storm: &mut Storm,
    user: &User,
    request: impl FnOnce(Arc<Node>) -> F + Clone + Send + 'static,
) -> Result<T> {
    let user = user.clone();
    storm.complete("an answer", async move { user.ask(request).await })
}

pub fn machines(storm: &mut Storm, user: &User) -> Vec<Machine> {
    ask(storm, user, async |node: Arc<Node>| node.machines().await).unwrap()
}

pub fn status(storm: &mut Storm, user: &User, job: JobId) -> Result<Status> {
    ask(storm, user, async move |node: Arc<Node>| node.status("user", job, Duration::ZERO).await)
}

pub fn save(storm: &mut Storm, user: &User, work: &Arc<Work>) -> Status {
    let (user, work) = (user.clone(), work.clone());
    storm.complete("a saved job", async move {
        let job = user.submit(&work).await;
        loop {
            match user.status(job, Duration::from_secs(1)).await {
                status if status.stage == Stage::Saved => return status,
                status => assert!(!status.stage.is_final(), "{:?}", status.stage),
            }
            sleep(Duration::from_millis(20)).await;
        }
    })
}

pub fn fetch(storm: &mut Storm, user: &User, job: JobId, work: &Work) {
    let (user, checksum) = (user.clone(), work.expected.clone().unwrap());
    storm.complete("a result", async move { user.result("user", job, &checksum).await });
}

/// Puts results on the disks as earlier jobs would have, which is far quicker than running them.
async fn plant(user: User, results: u64) {
    struct Shelves(Vec<Shelf>);

    #[async_trait]
    impl Peers for Shelves {
        fn nodes(&self) -> BTreeMap<String, bool> {
            (0..self.0.len()).map(|machine| (address(machine), true)).collect()
        }

        async fn ask(&self, node: &str, request: store::Request) -> store::Result<store::Reply> {
            self.0[machine_at(node)].serve(request)
        }
    }

    let shelves = user.disks.iter().map(|disk| Shelf::new(Arc::new(disk.clone()), String::new()));
    let store = Store::new(Arc::new(Shelves(shelves.collect())), address(0));
    for lease in 1..=results {
        let (group, bytes) = (Group { lease, serial: u64::MAX }, lease.to_le_bytes().to_vec());
        store.put(group, bytes.into(), Copies { required: 3, wanted: 3 }).await.unwrap();
    }
}
