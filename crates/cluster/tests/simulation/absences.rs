//! Checkpoints whose holders are away. No job waits for them, and none gives them up.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::started;
use crate::storage::until;
use crate::users::{Plan, STEPS, User, work};
use crate::world::now;
use ebbtide_protocol::{JobId, Stage, Status};
use ebbtide_runtime::Progress;
use ebbtide_store::Group;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const SCENES: [(&str, fn()); 4] = [
    ("pair of holders", a_pair_of_losses_costs_at_most_one_checkpoint),
    ("absent anchors", a_job_goes_on_without_anchors_and_finds_them_all_at_once),
    ("holders return", a_later_checkpoint_is_taken_up_when_its_holder_returns),
    ("holders stay away", a_later_checkpoint_goes_once_the_job_has_passed_it),
];

const MACHINES: usize = 7;
/// Noticing a loss, and two starts.
const PROMPTLY: Duration = Duration::from_secs(12);

fn a_pair_of_losses_costs_at_most_one_checkpoint() {
    let mut run = Run::new(2 * STEPS);
    let earlier = run.until(|_| true).checkpoint;
    run.until(move |status| status.checkpoint != earlier);
    run.freeze();
    let holders = run.holders();
    let newest = holders.keys().map(|(group, _)| *group).max().unwrap();
    let pairs = holders.iter().filter(|((group, _), it)| *group == newest && !it.contains(&0));
    let pairs = Vec::from_iter(pairs.map(|(_, pair)| pair));
    let pair = pairs[chance::below(pairs.len())];
    assert_eq!(pair.len(), 2);
    pair.iter().for_each(|&machine| run.storm.hold(Fault::Crash(machine)));
    run.resume();
    let from = run.finish().resumed_from;
    assert!(steps(from) >= steps(earlier), "it went back to {from:?}");
}

fn a_job_goes_on_without_anchors_and_finds_them_all_at_once() {
    let mut run = Run::new(11 * STEPS);
    let before = run.freeze();
    let groups = BTreeSet::from_iter(run.holders().into_keys().map(|(group, _)| group));
    let anchors = groups.iter().filter(|group| group.serial % 2 == 0).rev().skip(3);
    let anchors = BTreeSet::from_iter(anchors);
    assert!(anchors.len() > 3, "there are only {}", anchors.len());
    run.strand(|group| anchors.contains(&group));
    run.resume();
    let end = run.finish();
    assert!(steps(end.resumed_from) >= steps(before.checkpoint), "reversed steps were given up");
    assert!(end.recoveries <= before.recoveries + 3, "{} recoveries", end.recoveries);
}

fn a_later_checkpoint_is_taken_up_when_its_holder_returns() {
    let (mut run, before) = Run::sent_back();
    // Neither another fault nor the store's clean-up takes it.
    run.storm.begin(Fault::KillWorker);
    run.storm.pass(Duration::from_secs(10));
    run.storm.relent();
    let start = now();
    run.until(move |status| steps(status.resumed_from) >= steps(before.checkpoint));
    assert!(now() - start < PROMPTLY, "it took {:?}", now() - start);
    run.finish();
}

fn a_later_checkpoint_goes_once_the_job_has_passed_it() {
    let (mut run, before) = Run::sent_back();
    let passed = run.until(move |status| steps(status.checkpoint) > steps(before.checkpoint));
    assert_eq!(passed.note, None);
    run.storm.relent();
    run.storm.pass(Duration::from_secs(10));
    assert!(run.holders().is_empty());
    assert_eq!(run.finish().recoveries, passed.recoveries);
}

fn steps(at: Option<Progress>) -> u64 {
    at.map_or(0, |at| at.forward_steps + at.reversed_steps)
}

fn group_of(path: &str) -> Option<Group> {
    let (lease, serial) = path.split_once('/')?.0.split_once('-')?;
    let [lease, serial] = [lease, serial].map(|it| u64::from_str_radix(it, 16).ok());
    Some(Group { lease: lease?, serial: serial? })
}

struct Run {
    storm: Storm,
    user: User,
    job: JobId,
    checksum: String,
    /// The first.
    epoch: u64,
}

impl Run {
    /// A job that has a checkpoint past so many steps, of which half are in reverse.
    fn new(done: u64) -> Self {
        let (mut storm, mut user) = started(MACHINES, 1);
        user.machines.truncate(1);
        let (work, asker) = (work(Plan::Wait, 10 * STEPS), user.clone());
        let checksum = work.expected.clone().unwrap();
        let job = storm.complete("a submission", async move { asker.submit(&work).await });
        let mut run = Self { storm, user, job, checksum, epoch: 0 };
        run.until(move |status| steps(status.checkpoint) > done);
        let paths =
            run.user.disks.iter().flat_map(|it| it.state().contents.files.clone().into_keys());
        run.epoch = paths.filter_map(|path| group_of(&path)).map(|it| it.lease).max().unwrap();
        run
    }

    /// One that has begun again from its inputs, and its status before that.
    fn sent_back() -> (Self, Status) {
        let mut run = Self::new(8 * STEPS);
        let before = run.freeze();
        run.strand(|_| true);
        let after = run.resume();
        assert_eq!(after.resumed_from, None);
        assert!(after.note.is_some_and(|note| note.contains("a later checkpoint is kept")));
        (run, before)
    }

    fn until(&mut self, reached: impl Fn(&Status) -> bool + Send + 'static) -> Status {
        until(&mut self.storm, &self.user, self.job, reached)
    }

    /// No further checkpoint comes until it resumes.
    fn freeze(&mut self) -> Status {
        self.user.network.shared().workers.are_within_a_step = true;
        self.storm.pass(Duration::from_secs(3));
        self.until(|_| true)
    }

    /// Of each chunk of the first epoch's checkpoints.
    fn holders(&self) -> BTreeMap<(Group, String), BTreeSet<usize>> {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (machine, disk) in self.user.disks.iter().enumerate() {
            for path in disk.state().contents.files.keys() {
                if let Some(group) = group_of(path).filter(|it| it.lease == self.epoch) {
                    holders.entry((group, path.clone())).or_default().insert(machine);
                }
            }
        }
        holders
    }

    /// Leaves these groups of the first epoch on one machine alone, which is down.
    fn strand(&mut self, is_meant: impl Fn(Group) -> bool) {
        let (machine, mut taken) = (1 + chance::below(MACHINES - 1), Vec::new());
        let is_meant = |group: Group| group.lease == self.epoch && is_meant(group);
        self.storm.hold(Fault::Crash(machine));
        for disk in &self.user.disks {
            let files = &mut disk.state().contents.files;
            taken.extend(files.extract_if(.., |path, _| group_of(path).is_some_and(is_meant)));
        }
        self.user.disks[machine].state().contents.files.extend(taken);
    }

    /// Ends its workers, and gives its status once it runs again.
    fn resume(&mut self) -> Status {
        let (before, start) = (self.until(|_| true).recoveries, now());
        self.storm.begin(Fault::KillWorker);
        self.user.network.shared().workers.are_within_a_step = false;
        let after = self.until(move |it| it.recoveries > before && it.stage == Stage::Running);
        assert!(now() - start < PROMPTLY, "it took {:?}", now() - start);
        after
    }

    /// It never stands in the queue for long, and has the right bits.
    fn finish(mut self) -> Status {
        let (mut ran, end) = (now(), now() + Duration::from_secs(600));
        let status = loop {
            let status = self.until(|_| true);
            match status.stage {
                Stage::Running => ran = now(),
                Stage::Saved => break status,
                _ => assert!(now() - ran < PROMPTLY, "it stands: {:?}", status.note),
            }
            assert!(now() < end, "P4: the job does not end");
            self.storm.pass(Duration::from_secs(1));
        };
        let Self { mut storm, user, job, checksum, .. } = self;
        storm.complete("the result", async move { user.result("user", job, &checksum).await });
        status
    }
}
