//! Upgrades of one node at a time. The builds differ only in their ids, which every worker notes.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::storage::until;
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::now;
use ebbtide_node::Node;
use ebbtide_protocol::{Change, JobId, Stage};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 4] = [
    ("nothing to lose", a_job_with_no_checkpoint_waits_for_no_build),
    ("rolling upgrade", a_job_keeps_its_build_and_its_checkpoints),
    ("build away", a_job_waits_for_its_build_and_in_the_end_starts_again),
    ("upgrade awaits", the_cluster_keeps_its_build_while_a_machine_may_return),
];

const MACHINES: usize = 5;
const OLD: u32 = 1;
const NEW: u32 = 2;
const AWAITED: Duration = Duration::from_secs(300);

fn a_job_keeps_its_build_and_its_checkpoints() {
    let mut run = Run::new();
    let (job, long) = run.begin(14 * STEPS);
    // None is cancelled and asked for again, since after the upgrade that makes another job.
    let (user, end) = (run.user.clone(), now() + AWAITED / 5);
    let others = run.storm.world.outside.spawn(async move {
        while now() < end {
            user.pursue([Plan::Wait, Plan::Wait, Plan::Fail][chance::below(3)]).await;
        }
    });
    let (first, replaced) = (chance::below(MACHINES), chance::below(MACHINES));
    for machine in (first..first + MACHINES).map(|it| it % MACHINES) {
        assert_eq!(run.cluster_build(), OLD);
        run.restart(machine, if machine == replaced { &[NEW] } else { &[NEW, OLD] });
        if chance::one_in(2) {
            run.storm.begin(Fault::KillWorker);
        }
    }
    run.await_upgrade();
    assert!(!until(&mut run.storm, &run.user, job, |_| true).stage.is_final(), "it is too short");
    assert_eq!(run.keepers(), MACHINES - 1);
    run.restart((replaced + 1) % MACHINES, &[NEW, OLD]);
    let (user, small) = (run.user.clone(), work(Plan::Wait, STEPS).reusable());
    let later = run.storm.complete("a submission", async move { user.submit(&small).await });

    run.finish(job, &long);
    until(&mut run.storm, &run.user, later, |status| status.stage == Stage::Saved);
    assert_eq!([run.builds_of(job), run.builds_of(later)], [[OLD].into(), [NEW].into()]);
    run.storm.complete("the other jobs", others).unwrap();
    run.storm.pass(Duration::from_secs(10));
    assert_eq!(run.keepers(), 0, "an executable is kept for no job");
}

fn a_job_waits_for_its_build_and_in_the_end_starts_again() {
    let mut run = Run::new();
    let (job, long) = run.begin(8 * STEPS);
    let keeper = MACHINES - 1;
    run.storm.hold(Fault::PowerCut);
    run.storm.pass(Duration::from_secs(1));
    (0..keeper).for_each(|machine| run.install(machine, &[NEW]));
    run.storm.relent();
    run.storm.hold(Fault::Crash(keeper));
    run.storm.pass(AWAITED * 9 / 10);
    let note = until(&mut run.storm, &run.user, job, |_| true).note.unwrap();
    assert!(note.contains("a machine that has its build"), "{note}");
    let returns = chance::one_in(2);
    if returns {
        run.install(keeper, &[NEW, OLD]);
        run.storm.relent();
    }
    until(&mut run.storm, &run.user, job, |status| status.stage == Stage::Saved);
    assert_eq!(run.builds_of(job), if returns { [OLD].into() } else { [OLD, NEW].into() });
    run.check(job, &long);
}

/// The old build is only on machines that take no jobs, from before or after the submission.
fn a_job_with_no_checkpoint_waits_for_no_build() {
    let mut run = Run::new();
    let drain = |run: &mut Run, machine, undo| {
        let drain = Change::Drain { address: crate::world::address(machine), undo };
        crate::keeping::operate(&mut run.storm, &run.user, drain);
    };
    run.user.machines = vec![0];
    (3..MACHINES).for_each(|machine| run.restart(machine, &[NEW]));
    let is_queued = chance::one_in(2);
    (0..if is_queued { MACHINES } else { 3 }).for_each(|machine| drain(&mut run, machine, false));
    let (user, small, start) = (run.user.clone(), work(Plan::Wait, STEPS), now());
    let job = run.storm.complete("a submission", async move { user.submit(&small).await });
    (3..MACHINES).for_each(|machine| drain(&mut run, machine, true));
    until(&mut run.storm, &run.user, job, |status| status.stage == Stage::Saved);
    assert!(now() - start < AWAITED / 2, "it has waited for its build");
}

fn the_cluster_keeps_its_build_while_a_machine_may_return() {
    let mut run = Run::new();
    (1..MACHINES).for_each(|machine| run.restart(machine, &[NEW, OLD]));
    run.storm.hold(Fault::Crash(0));
    run.storm.pass(AWAITED * 9 / 10);
    assert_eq!((run.cluster_build(), run.keepers()), (OLD, MACHINES));
    run.await_upgrade();
}

struct Run {
    storm: Storm,
    user: User,
}

impl Run {
    fn new() -> Self {
        let (storm, user) = Storm::new(MACHINES, 3, None);
        let mut run = Self { storm, user };
        (0..MACHINES).for_each(|machine| run.install(machine, &[OLD]));
        (0..MACHINES).for_each(|machine| run.await_machine(machine, OLD));
        run
    }

    /// Returns once the job has a checkpoint.
    fn begin(&mut self, steps: u64) -> (JobId, Arc<Work>) {
        let (user, long) = (self.user.clone(), Arc::new(work(Plan::Wait, steps)));
        let sent = long.clone();
        let job = self.storm.complete("a submission", async move { user.submit(&sent).await });
        until(&mut self.storm, &self.user, job, |status| status.checkpoint.is_some());
        (job, long)
    }

    fn install(&self, machine: usize, builds: &[u32]) {
        self.storm.world.network.shared().builds.insert(machine, builds.into());
    }

    /// It is asked to stop, or is killed.
    fn restart(&mut self, machine: usize, builds: &[u32]) {
        self.install(machine, builds);
        self.storm.hold([Fault::Leave(machine), Fault::Crash(machine)][chance::below(2)]);
        self.storm.pass_until("a stop", |storm| !storm.world.is_running(machine));
        self.storm.relent();
        self.await_machine(machine, builds[0]);
    }

    fn machines(&mut self) -> Vec<ebbtide_protocol::Machine> {
        let user = self.user.clone();
        let ask = async move { user.ask(async |node: Arc<Node>| node.machines().await).await };
        self.storm.complete("a listing", ask).unwrap()
    }

    fn await_machine(&mut self, machine: usize, build: u32) {
        let (address, start) = (crate::world::address(machine), now());
        while !self
            .machines()
            .iter()
            .any(|it| it.address == address && it.up && it.builds[0] == build)
        {
            assert!(now() < start + AWAITED, "machine {machine} does not join");
        }
    }

    fn cluster_build(&mut self) -> u32 {
        self.machines()[0].cluster_build.unwrap()
    }

    fn await_upgrade(&mut self) {
        let start = now();
        while self.cluster_build() != NEW {
            assert!(now() < start + AWAITED / 4, "the cluster keeps its old build");
        }
    }

    fn keepers(&self) -> usize {
        self.storm.world.network.shared().builds.values().filter(|it| it.contains(&OLD)).count()
    }

    fn builds_of(&self, job: JobId) -> BTreeSet<u32> {
        let all = &self.storm.world.network.shared().workers.builds;
        all.iter().filter(|((of, _), _)| *of == job).map(|(_, &build)| build).collect()
    }

    /// It must go on from a checkpoint.
    fn finish(&mut self, job: JobId, work: &Work) {
        let resumed = |status: &ebbtide_protocol::Status| status.stage == Stage::Running;
        assert!(until(&mut self.storm, &self.user, job, resumed).resumed_from.is_some());
        until(&mut self.storm, &self.user, job, |status| status.stage == Stage::Saved);
        self.check(job, work);
    }

    fn check(&mut self, job: JobId, work: &Work) {
        let (user, checksum) = (self.user.clone(), work.expected.clone().unwrap());
        self.storm.complete("the result", async move { user.result("user", job, &checksum).await });
    }
}
