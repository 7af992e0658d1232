//! A job on three blocks and a spare, which loses its snapshots early in the reverse sweep.

use crate::faults::{Fault, Storm};
use crate::scenes::runs_on;
use crate::storage::until;
use crate::users::{Plan, User};
use crate::world::{address, machine_at, now, tell};
use crate::{blocks, chance};
use ebbtide_protocol::{Change, JobId, Stage, Status};
use std::time::Duration;

/// Steps and snapshots. The second can afford its anchors only if a checkpoint empties no queue.
const ROOMY: [u64; 2] = [6000, 100];
const CRAMPED: [u64; 2] = [3000, 50];
pub const BRIEF: [u64; 2] = [400, 50];
const SHELVED: [u64; 2] = [1000, 40];
/// With room for its borders to slide.
const UNCRAMPED: [u64; 2] = [400, u64::MAX];

pub const DEAR: [(&str, fn()); 2] = [
    ("dear anchors", || a_loss_adds_few_repeats(CRAMPED)),
    ("dear second loss", || so_does_another_as_the_first_machine_wakes(CRAMPED)),
];
pub const SCENES: [(&str, fn()); 9] = [
    ("anchors", || a_loss_adds_few_repeats(ROOMY)),
    ("second loss", || so_does_another_as_the_first_machine_wakes(ROOMY)),
    ("damaged anchors", anchors_that_are_damaged_in_every_copy_cost_only_time),
    ("damaged halos", a_damaged_halo_is_never_used),
    ("old halos", blocks_resume_with_the_files_that_they_had),
    ("survivors", survivors_keep_their_work),
    ("heirs", any_losses_leave_heirs_the_same_bits),
    ("loss in a move", a_machine_may_be_lost_while_another_is_left),
    ("loss in a slide", a_machine_may_be_lost_while_the_borders_slide),
];

fn a_loss_adds_few_repeats(size: [u64; 2]) {
    let mut job = Reversal::new(size);
    job.lose(Fault::Crash);
    job.assert_few_repeats();
}

fn so_does_another_as_the_first_machine_wakes(size: [u64; 2]) {
    let mut job = Reversal::new(size);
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

/// From its anchors alone, it would repeat its steps over the network.
fn survivors_keep_their_work() {
    let mut job = Reversal::with_sound_disks(SHELVED);
    job.storm.world.network.shared().workers.speeds = vec![1.0; 4];
    job.come_to(job.steps / 2 + chance::below(job.steps as usize) as u64);
    match chance::below(3) {
        0 => job.storm.begin(Fault::KillWorker),
        fault => job.lose([Fault::Crash, Fault::Leave][fault - 1]),
    }
    let (steps, network) = (job.steps, job.storm.world.network.clone());
    let (status, repeats) = job.finish();
    let offline = network.shared().workers.offline_steps;
    let left = steps - status.resumed_from.unwrap().reversed_steps;
    assert!(repeats < steps * 9 / 8, "{repeats} repeats");
    assert!(offline > left * 3 / 4, "{offline} of {left} steps were offline");
}

/// The machines' speeds swing, so the cuts slide.
fn any_losses_leave_heirs_the_same_bits() {
    let mut job = Reversal::with_sound_disks(SHELVED);
    let mut done = 0;
    for _ in 0..3 {
        done += chance::below(job.steps as usize / 2) as u64;
        job.come_to(done);
        job.lose([Fault::Crash, Fault::Pause, Fault::Leave][chance::below(3)]);
        job.storm.relent();
    }
    job.finish();
}

fn a_damaged_halo_is_never_used() {
    let job = Reversal::submit(BRIEF);
    job.storm.world.network.shared().workers.are_caches_sound = true;
    let mut job = job.turned();
    let caches = job.storm.world.network.shared().workers.caches.clone();
    // The highest bit of every fraction. No check of the model notices it, and no rounding erases it.
    let cache = &caches[chance::below(caches.len())];
    cache.bytes().iter_mut().skip(6).step_by(8).for_each(|byte| *byte ^= 8);
    let status = until(&mut job.storm, &job.user, job.job, |status| {
        status.recoveries > 0 || status.stage.is_final()
    });
    assert_eq!(job.finish().0.recoveries, 1);
    assert!(format!("{status:?}").contains("halo"), "{status:?}");
}

fn blocks_resume_with_the_files_that_they_had() {
    let mut job = Reversal::submit(BRIEF);
    until(&mut job.storm, &job.user, job.job, |status| status.checkpoint.is_some());
    job.storm.begin(Fault::KillWorker);
    until(&mut job.storm, &job.user, job.job, |status| status.recoveries > 0 && runs_on(status, 3));
    assert_eq!(job.storm.world.network.shared().workers.caches.len(), 3);
}

fn a_machine_may_be_lost_while_the_borders_slide() {
    let (mut job, [victim, _]) = Reversal::with_a_slow_machine(UNCRAMPED);
    let shares = |status: &Status| Vec::from_iter(status.efforts.iter().map(|it| it.share));
    let first = until(&mut job.storm, &job.user, job.job, |status| status.efforts.len() == 3);
    let (planned, end) = (shares(&first), now() + Duration::from_secs(300));
    let sliding = until(&mut job.storm, &job.user, job.job, move |status| {
        assert!(now() < end, "the borders do not slide");
        shares(status).iter().zip(&planned).any(|(now, then)| (now - then).abs() > 0.02)
    });
    assert_eq!(sliding.recoveries, 0);
    job.lose_soon(victim, now());
    let resumed = until(&mut job.storm, &job.user, job.job, |status| {
        status.recoveries > 0 && runs_on(status, 3)
    });
    let (from, saved) = (resumed.resumed_from.unwrap(), sliding.checkpoint.unwrap());
    assert!(from.fraction >= saved.fraction, "the last checkpoint was given up");
    job.storm.relent();
    job.finish();
}

/// The old division has ended, and the new one has no checkpoint yet.
fn a_machine_may_be_lost_while_another_is_left() {
    let (mut job, [victim, drained]) = Reversal::with_a_slow_machine(BRIEF);
    let drain = |job: &mut Reversal, undo| {
        let (operator, address) = (User { name: "admin", ..job.user.clone() }, address(drained));
        job.storm.complete("a drain", operator.change(Change::Drain { address, undo }));
    };
    let network = job.storm.world.network.clone();
    let newest_worker = || network.shared().workers.running.keys().max().copied();
    let (old, end) = (newest_worker(), now() + Duration::from_secs(300));
    drain(&mut job, false);
    while newest_worker() <= old {
        assert!(now() < end, "the job does not move");
        job.storm.pass(Duration::from_millis(20));
    }
    let began = now();
    drain(&mut job, true);
    job.lose_soon(victim, began);
    let moved = until(&mut job.storm, &job.user, job.job, |status| status.recoveries > 0);
    let resumed = until(&mut job.storm, &job.user, job.job, |status| {
        status.recoveries > 1 && runs_on(status, 3)
    });
    let steps = |status: Status| status.resumed_from.unwrap().forward_steps;
    assert_eq!(steps(resumed), steps(moved), "the move's own checkpoint was given up");
    job.storm.relent();
    job.finish();
}

pub struct Reversal {
    pub storm: Storm,
    pub user: User,
    pub job: JobId,
    checksum: String,
    steps: u64,
}

impl Reversal {
    fn new(size: [u64; 2]) -> Self {
        Self::submit(size).turned()
    }

    /// From its first checkpoint on. It also draws two of the job's machines.
    fn with_a_slow_machine(size: [u64; 2]) -> (Self, [usize; 2]) {
        let mut job = Self::submit(size);
        let before = until(&mut job.storm, &job.user, job.job, |it| it.checkpoint.is_some());
        let [slow, victim] = [(); 2].map(|()| chance::below(3));
        let [slow, victim, other] =
            [slow, victim, victim + 1].map(|it| machine_at(&before.nodes[it % 3]));
        let speeds = (0..4).map(|it| if it == slow { 0.5 } else { 1.0 }).collect();
        job.storm.world.network.shared().workers.speeds = speeds;
        (job, [victim, other])
    }

    /// It may repeat so few steps that it needs snapshots on disk.
    fn with_sound_disks(size: [u64; 2]) -> Self {
        let job = Self::repeating(size, Some(1.0));
        job.storm.world.network.shared().workers.are_caches_sound = true;
        job
    }

    /// Waits for a checkpoint after so many steps of both passes.
    fn come_to(&mut self, steps: u64) {
        // The whole first pass is longer than one wait may be.
        for done in (1..=10).map(|tenth| tenth * steps / 10) {
            until(&mut self.storm, &self.user, self.job, move |status| {
                status.checkpoint.is_some_and(|at| at.forward_steps + at.reversed_steps > done)
            });
        }
    }

    fn lose_soon(&mut self, victim: usize, after: Duration) {
        self.storm.pass((after + chance::millis(0..1000)).saturating_sub(now()));
        self.storm.hold([Fault::Crash, Fault::Pause][chance::below(2)](victim));
        self.user.machines.retain(|&machine| machine != victim);
    }

    pub fn turned(mut self) -> Self {
        self.come_to(self.steps);
        self
    }

    pub fn submit(size: [u64; 2]) -> Self {
        Self::repeating(size, None)
    }

    fn repeating([steps, snapshots]: [u64; 2], most: Option<f64>) -> Self {
        let (mut storm, user) = Storm::new(4, 3, None);
        storm.pass(Duration::from_secs(10));
        let (mut work, program) = blocks::work_and_program(Plan::Wait, 6, steps);
        (work.spec.layout.machines, work.spec.layout.ranks_per_process) = (Some(3), None);
        most.inspect(|&most| work.spec.options.max_recompute = most);
        blocks::cramp(&mut work, &program, snapshots);
        let (checksum, submitter) = (work.expected.clone().unwrap(), user.clone());
        let job = storm.complete("a submission", async move { submitter.submit(&work).await });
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
    pub fn finish(mut self) -> (Status, u64) {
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
