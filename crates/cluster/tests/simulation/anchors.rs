//! A job on three blocks and a spare, which loses its snapshots early in the reverse sweep.

use crate::faults::{Fault, Storm};
use crate::scenes::runs_on;
use crate::storage::until;
use crate::users::{Plan, User};
use crate::world::{machine_at, now, tell};
use crate::{blocks, chance};
use ebbtide_protocol::{JobId, Stage, Status};
use ebbtide_runtime::{Machines, prepare_on};
use std::time::Duration;

/// Steps and snapshots. A checkpoint costs about six steps here, so only the first can afford its anchors.
const ROOMY: [u64; 2] = [6000, 100];
const CRAMPED: [u64; 2] = [3000, 50];

pub const DEAR: (&str, fn()) = ("dear anchors", || a_loss_adds_few_repeats(CRAMPED));
pub const SCENES: [(&str, fn()); 3] = [
    ("anchors", || a_loss_adds_few_repeats(ROOMY)),
    ("second loss", so_does_another_as_the_first_machine_wakes),
    ("damaged anchors", anchors_that_are_damaged_in_every_copy_cost_only_time),
];

fn a_loss_adds_few_repeats(size: [u64; 2]) {
    let mut job = Reversal::new(size);
    job.lose(Fault::Crash);
    job.assert_few_repeats();
}

fn so_does_another_as_the_first_machine_wakes() {
    let mut job = Reversal::new(ROOMY);
    job.lose(Fault::Pause);
    job.storm.pass(chance::millis(0..2000));
    job.storm.relent();
    job.lose(Fault::Crash);
    job.assert_few_repeats();
}

fn anchors_that_are_damaged_in_every_copy_cost_only_time() {
    let mut job = Reversal::new(ROOMY);
    let folder = |path: &String| {
        let (lease, serial) = path.split_once('/')?.0.split_once('-')?;
        u64::from_str_radix(lease, 16).ok().zip(u64::from_str_radix(serial, 16).ok())
    };
    let disks = job.user.disks.iter();
    let newest = disks.filter_map(|it| it.state().contents.files.keys().filter_map(folder).max());
    let (epoch, last) = newest.max().unwrap();
    for disk in &job.user.disks {
        let contents = &mut disk.state().contents;
        let is_old = |(lease, serial)| lease == epoch && serial < 3 * last / 4;
        for path in Vec::from_iter(contents.files.keys().cloned()) {
            if folder(&path).is_some_and(is_old) {
                contents.damage_file(|it| it == path);
            }
        }
    }
    job.storm.begin(Fault::KillWorker);
    let Status { recoveries, resumed_from, .. } = job.finish().0;
    assert!((2..=32).contains(&recoveries), "{recoveries} recoveries");
    assert!(resumed_from.unwrap().reversed_steps > 0, "the reversed steps were given up");
}

struct Reversal {
    storm: Storm,
    user: User,
    job: JobId,
    checksum: String,
    steps: u64,
}

impl Reversal {
    fn new([steps, snapshots]: [u64; 2]) -> Self {
        let (mut storm, user) = Storm::new(4, 3, None);
        storm.pass(Duration::from_secs(10));
        let (mut work, program) = blocks::work_and_program(Plan::Wait, 6, steps);
        (work.spec.layout.machines, work.spec.layout.ranks_per_process) = (Some(3), None);
        let options = &mut work.spec.options;
        while let plan = prepare_on(&program, options, &Machines::alike(3, 2)).unwrap().plan
            && plan.snapshots > snapshots
        {
            let less = plan.rank_bytes * (plan.snapshots - snapshots) / plan.snapshots / 20;
            options.rank_bytes = Some(plan.rank_bytes - less.max(1));
        }
        let (checksum, submitter) = (work.expected.clone().unwrap(), user.clone());
        let job = storm.complete("a submission", async move { submitter.submit(&work).await });
        // The whole first pass is longer than one wait may be.
        for done in (1..=10).map(|tenth| tenth * steps / 10) {
            until(&mut storm, &user, job, move |status| {
                status.checkpoint.is_some_and(|at| at.forward_steps + at.reversed_steps > done)
            });
        }
        Self { storm, user, job, checksum, steps }
    }

    fn lose(&mut self, fault: fn(usize) -> Fault) {
        let before = until(&mut self.storm, &self.user, self.job, |_| true);
        let victim = machine_at(&before.nodes[chance::below(3)]);
        self.storm.hold(fault(victim));
        self.user.machines = (0..4).filter(|&machine| machine != victim).collect();
        until(&mut self.storm, &self.user, self.job, move |status| {
            status.recoveries > before.recoveries && runs_on(status, 3)
        });
    }

    /// With thirty anchors, it would repeat a step 1.5 times.
    fn assert_few_repeats(self) {
        let (steps, repeats) = (self.steps, self.finish().1);
        assert!((steps / 2..steps * 5 / 4).contains(&repeats), "{repeats} repeats");
    }

    /// Checks the bits, and gives the last status and the repeated steps.
    fn finish(mut self) -> (Status, u64) {
        let (mut repeats, end) = (0, now() + Duration::from_secs(2000));
        let status = loop {
            let status = until(&mut self.storm, &self.user, self.job, |_| true);
            if status.stage.is_final() {
                break status;
            }
            assert!(now() < end, "P4: the job does not end");
            repeats = status.progress.recomputed_steps;
            self.storm.pass(Duration::from_secs(1));
        };
        tell(format_args!("{repeats} repeats, and {} recoveries", status.recoveries));
        assert_eq!(status.stage, Stage::Saved);
        let Self { mut storm, user, job, checksum, .. } = self;
        storm.complete("the result", async move { user.result("user", job, &checksum).await });
        (status, repeats)
    }
}
