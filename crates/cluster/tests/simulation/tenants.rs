//! A storm over a cluster that several users share. They ask for the same jobs, remove results and ask
//! for them again, while receipts are filed at once, machines are drained and retention is short.

use crate::chance;
use crate::disk::Disk;
use crate::faults::{HAS_STOPPED, RESULT_FOLDER_END, Storm};
use crate::users::{HOLD, Plan, STEPS, User, Work, work};
use crate::world::{now, tell};
use ebbtide_node::Node;
use ebbtide_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

/// Its results go after `KEEP`. Those of the others stay until they remove them.
const FLEETING: &str = "fleeting";
const KEEP: Duration = Duration::from_secs(20);
const STORM: Duration = Duration::from_secs(70);

pub fn simulate() {
    let (machines, controllers) = [(1, 1), (3, 1), (4, 3), (5, 3), (6, 5)][chance::below(5)];
    let (mut storm, user) = Storm::new(machines, controllers, None);
    let operator = User { name: "admin", ..user.clone() };
    let allowance = Allowance { keep_s: Some(KEEP.as_secs()), ..Allowance::default() };
    let retention = Change::Allow { user: Some(FLEETING.into()), allowance, reset: false };
    storm.complete("the retention", operator.clone().change(retention));
    storm.complete("the listing", operator.clone().change(Change::List(chance::below(3) as u64)));

    let end = now() + STORM;
    let works = Arc::new([(); 3].map(|()| work(Plan::Wait, STEPS).reusable()));
    let tenant = |name| User { name, ..user.clone() }.come_and_go(works.clone(), end);
    let tenants = ["ada", "bob", FLEETING].map(|name| storm.world.outside.spawn(tenant(name)));
    let drainer = storm.world.outside.spawn(operator.clone().drain_until(end));
    storm.rage(end, 1 + chance::below(2));
    storm.complete("the operator rests", drainer).unwrap();
    let lives = storm.complete("P4: the jobs finish", futures::future::join_all(tenants));
    let lives: Vec<_> = lives.into_iter().map(Result::unwrap).collect();

    let counts = [lives[0].kept.len() as u64, lives[1].kept.len() as u64, 0];
    storm.complete("retention", async move {
        loop {
            let users = operator.ask(async |node: Arc<Node>| node.users("admin").await).await;
            let users = users.unwrap().users;
            if ["ada", "bob", FLEETING].map(|name| users[name].results) == counts {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
    });
    let kept: BTreeSet<_> = lives[..2].iter().flat_map(|life| life.kept.values()).collect();
    let seen = lives.iter().flat_map(|life| &life.seen).filter(|epoch| !kept.contains(&&epoch.1));
    let removed: BTreeSet<_> = seen.map(|(folder, _)| folder.clone()).collect();
    storm.pass_until("removed results leave the disks", |_| {
        folders(&user, "").is_disjoint(&removed)
    });
    storm.complete("P3: what was not removed is there", async move {
        for (name, life) in ["ada", "bob"].into_iter().zip(&lives) {
            for (&index, &(job, _)) in &life.kept {
                user.result(name, job, works[index].expected.as_ref().unwrap()).await;
            }
        }
    });
}

/// A job, and when it was saved, in microseconds.
type Saving = (JobId, u64);

#[derive(Default)]
struct Life {
    /// By work.
    kept: BTreeMap<usize, Saving>,
    /// The folder of every result that it has been given.
    seen: BTreeSet<(String, Saving)>,
}

/// The folders of results that have a file with this in its name.
fn folders(user: &User, part: &str) -> BTreeSet<String> {
    let files = |disk: &Disk| Vec::from_iter(disk.state().contents.files.keys().cloned());
    let files = user.disks.iter().flat_map(files).filter(|path| path.contains(part));
    files.filter_map(|path| Some(path.split_once(RESULT_FOLDER_END)?.0.to_owned())).collect()
}

impl User {
    /// As a client does, it also repeats a change that a lone controller has made, and that the other
    /// disks are too full to take note of. No other change may be refused for room.
    pub async fn insist<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: impl FnOnce(Arc<Node>) -> F + Clone + Send + 'static,
    ) -> Result<T> {
        loop {
            let answer = self.ask(request.clone()).await;
            let may_be_lone = self.controllers == 1 || HAS_STOPPED.get();
            let is_made = matches!(&answer, Err(Error::Full(why)) if why.contains("has been made"));
            if !(is_made && may_be_lone && self.disks.len() > 1) {
                return answer;
            }
            sleep(chance::millis(0..300)).await;
        }
    }

    pub async fn change(self, change: Change) {
        static NUMBER: AtomicU64 = AtomicU64::new(0);
        let (name, request) = (self.name, Some(NUMBER.fetch_add(1, Relaxed)));
        let change = async move |node: Arc<Node>| node.change(name, change, request).await;
        self.insist(change).await.unwrap();
    }

    async fn drain_until(self, end: Duration) {
        while now() < end {
            let machines = self.ask(async |node: Arc<Node>| node.machines().await).await.unwrap();
            let Some(Machine { address, .. }) = machines.get(chance::below(8)) else { continue };
            for undo in [false, true] {
                sleep(chance::millis(0..15_000)).await;
                tell(format_args!("{address} is drained: {}", !undo));
                self.clone().change(Change::Drain { address: address.clone(), undo }).await;
            }
        }
    }

    async fn come_and_go(self, works: Arc<[Work; 3]>, end: Duration) -> Life {
        let mut life = Life::default();
        while now() < end || life.seen.is_empty() {
            sleep(chance::millis(0..3000)).await;
            let index = chance::below(works.len());
            let Some((hash, status)) = self.obtain(&works[index]).await else { continue };
            let saving = (status.job, (1e6 * status.times.ended.unwrap()) as u64);
            let earlier = life.kept.insert(index, saving).filter(|_| self.name != FLEETING);
            assert!(
                earlier.is_none_or(|earlier| earlier == saving),
                "a kept result was computed again"
            );
            // Results with the same bytes have other folders, and the newest is the one that was committed.
            life.seen.extend(folders(&self, &hash).pop_last().map(|folder| (folder, saving)));
            if self.name != FLEETING && chance::one_in(2) {
                tell(format_args!("{} removes {}", self.name, status.job));
                self.clone()
                    .change(Change::Remove { job: status.job, saved_by: status.times.ended })
                    .await;
                life.kept.remove(&index);
            }
        }
        life
    }

    /// Gives the result's hash, unless retention has had its way.
    async fn obtain(&self, work: &Work) -> Option<(String, Status)> {
        let (name, asked, job) = (self.name, now(), self.submit(work).await);
        let excuse = |error: Error| {
            assert!(
                name == FLEETING && now() >= asked + KEEP,
                "{name} has lost job {job}: {error}"
            );
        };
        let status = loop {
            let status = self.ask(async move |node: Arc<Node>| node.status(name, job, HOLD).await);
            let status = status.await.map_err(excuse).ok()?;
            match status.stage {
                Stage::Saved => break status,
                ref stage => assert!(!stage.is_final(), "P4: {stage:?}"),
            }
        };
        assert_eq!(status.owners, [name], "users know of no others");
        let stranger = self.ask(async move |node: Arc<Node>| node.result("eve", job).await);
        assert!(stranger.await.is_err());
        let result = self.ask(async move |node: Arc<Node>| node.result(name, job).await);
        let (hash, bytes) = result.await.map_err(excuse).ok()?;
        let Saved { outcome, .. } = stored::decode(&bytes).unwrap();
        assert_eq!(Ok(outcome.checksum()), work.expected, "P2");
        assert_eq!(Some(outcome.misfit), status.misfit);
        Some((hash.to_string(), status))
    }
}
