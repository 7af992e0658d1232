//! Faults that last, or keep coming, on machines whose nodes still answer.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::keeping::operate;
use crate::scenes::{Scene, runs_on};
use crate::storage::until;
use crate::users::{CRAMPED_BYTES, IS_CRAMPED, Plan, STEPS, User, Work, work, work_of};
use crate::worker::{Ailment, SENT_BYTES_A_SECOND};
use crate::world::{address, machine_at, now};
use ebbtide_model::*;
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Error, JobId, Spec, Stage, Status};
use ebbtide_runtime::Error::Refused;
use ebbtide_runtime::{Goal, Options, Progress};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Too costly for many seeds.
pub const SHEDDING: &str = "shedding";

pub const SCENES: [(&str, fn()); 23] = [
    ("slow link", a_job_leaves_a_machine_whose_link_holds_it_up),
    ("slow links", an_upload_ends_over_slow_links_and_is_sent_few_times),
    ("dead disk", || a_sick_machine_is_left(Ailment::DeadDisk)),
    ("hung disk", || a_sick_machine_is_left(Ailment::HungDisk)),
    ("dying workers", || a_sick_machine_is_left(Ailment::WorkersDie)),
    ("killed workers", || a_sick_machine_is_left(Ailment::WorkersAreKilled)),
    ("endless kills", kills_only_delay_a_job_and_its_own_crashes_end_it),
    ("attended kills", kills_end_no_job_though_it_has_no_checkpoint),
    ("failing workers", || a_sick_machine_is_left(Ailment::WorkersPanic)),
    ("flaky disk", a_disk_that_takes_no_input_is_left_at_once),
    ("all sick", a_job_waits_while_no_disk_works),
    ("bug", an_error_that_every_machine_gives_ends_the_job),
    ("one opinion", one_machines_errors_fail_no_job_while_another_is_away),
    ("no store", a_machine_that_cannot_reach_the_store_is_left),
    ("no store soon", a_cut_from_the_store_is_noticed_as_soon_as_any),
    ("late mail", late_messages_cost_no_recovery_and_outlast_faults),
    ("cramped disk", a_disk_with_no_room_for_snapshots_refuses_and_fails_nothing),
    ("long step", a_step_that_does_not_end_makes_way),
    ("hour-long step", a_step_may_take_any_time),
    ("steady faults", a_reversal_gains_ground_though_its_older_checkpoints_are_gone),
    ("shed repeats", shedding_the_checkpoints_among_repeats_spoils_no_later_one),
    ("sick refusal", a_job_that_fits_no_machine_is_refused_while_one_is_sick),
    (SHEDDING, a_large_cluster_sheds_checkpoints_when_no_disk_has_room),
];

fn steps(at: Option<Progress>) -> u64 {
    at.map_or(0, |at| at.forward_steps + at.reversed_steps)
}

fn has_gained(status: &Status, recoveries: u32) -> bool {
    let is_further = steps(status.checkpoint) > steps(status.resumed_from);
    status.recoveries > recoveries && status.resumed_from.is_some() && is_further
}

fn submit(storm: &mut Storm, user: &User, work: Work) -> (JobId, String) {
    let (user, checksum) = (user.clone(), work.expected.clone().unwrap());
    (storm.complete("a submission", async move { user.submit(&work).await }), checksum)
}

fn assert_is_saved(storm: &mut Storm, user: &User, (job, checksum): (JobId, String)) {
    until(storm, user, job, |status| status.stage == Stage::Saved);
    let user = user.clone();
    storm.complete("a result", async move { user.result("user", job, &checksum).await });
}

fn a_sick_machine_is_left(ailment: Ailment) {
    let mut scene = Scene::new(5, 3);
    let (sick, start) = (machine_at(&scene.status().nodes[chance::below(3)]), now());
    scene.user.network.shared().workers.ailments.insert(sick, ailment);
    let moved = scene.until("a checkpoint elsewhere", |status| has_gained(status, 0));
    assert!(runs_on(&moved, 3) && !moved.nodes.contains(&address(sick)));
    assert!(now() - start < Duration::from_secs(30), "it took {:?}", now() - start);
    let new = submit(&mut scene.storm, &scene.user, work(Plan::Wait, STEPS));
    assert_is_saved(&mut scene.storm, &scene.user, new);
}

fn a_disk_that_takes_no_input_is_left_at_once() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    for machine in 0..3 {
        user.network.shared().workers.ailments = [(machine, Ailment::FlakyDisk)].into();
        let (job, _) = submit(&mut storm, &user, work(Plan::Wait, STEPS));
        let saved = until(&mut storm, &user, job, |status| status.stage == Stage::Saved);
        assert!(saved.recoveries <= 1, "it took {} recoveries", saved.recoveries);
    }
}

fn a_job_waits_while_no_disk_works() {
    let mut scene = Scene::new(3, 3);
    let ailments = (0..3).map(|machine| (machine, Ailment::DeadDisk));
    scene.user.network.shared().workers.ailments.extend(ailments);
    scene.storm.pass(Duration::from_secs(120));
    let waiting = scene.status();
    assert_eq!(waiting.stage, Stage::Queued);
    scene.user.network.shared().workers.ailments.clear();
    scene.until("a checkpoint", move |status| has_gained(status, waiting.recoveries));
}

fn kills_only_delay_a_job_and_its_own_crashes_end_it() {
    let mut scene = Scene::new(3, 3);
    let network = scene.user.network.clone();
    let afflict =
        |it| network.shared().workers.ailments.extend((0..3).map(|machine| (machine, it)));
    afflict(Ailment::WorkersAreKilled);
    let killed = scene.until("many kills", |status| status.recoveries > 25);
    network.shared().workers.ailments.clear();
    scene.until("a checkpoint", move |status| has_gained(status, killed.recoveries - 1));
    afflict(Ailment::WorkersDie);
    let ended = until(&mut scene.storm, &scene.user, scene.job, |status| status.stage.is_final());
    assert!(ended.note.is_some_and(|note| note.contains("gave up after 20")));
}

fn kills_end_no_job_though_it_has_no_checkpoint() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let ailments = (0..3).map(|machine| (machine, Ailment::WorkersAreKilled));
    user.network.shared().workers.ailments.extend(ailments);
    let mut attended = work(Plan::Wait, STEPS);
    attended.spec.detached = false;
    let (job, _) = submit(&mut storm, &user, attended);
    let killed = until(&mut storm, &user, job, |it| it.recoveries > 25 || it.stage.is_final());
    assert!(!killed.stage.is_final() && killed.note.is_some_and(|note| note.contains("SIGKILL")));
    let detached = submit(&mut storm, &user, work(Plan::Wait, STEPS));
    let killed = until(&mut storm, &user, detached.0, |status| status.recoveries > 25);
    assert!(killed.checkpoint.is_none());
    user.network.shared().workers.ailments.clear();
    assert_is_saved(&mut storm, &user, detached);
}

fn an_error_that_every_machine_gives_ends_the_job() {
    let mut scene = Scene::new(5, 3);
    let ailments = (0..5).map(|machine| (machine, Ailment::WorkersPanic));
    scene.user.network.shared().workers.ailments.extend(ailments);
    let ended = until(&mut scene.storm, &scene.user, scene.job, |status| status.stage.is_final());
    let Stage::Failed(error) = ended.stage else { panic!("it was saved") };
    assert_eq!((&*error.to_string(), ended.recoveries), ("no threads are left", 2));
}

fn one_machines_errors_fail_no_job_while_another_is_away() {
    let (mut storm, mut user) = Storm::new(2, 1, None);
    user.machines.truncate(1);
    storm.pass(Duration::from_secs(10));
    storm.hold(Fault::Crash(1));
    user.network.shared().workers.ailments.insert(0, Ailment::WorkersPanic);
    let job = submit(&mut storm, &user, work(Plan::Wait, STEPS));
    storm.pass(Duration::from_secs(60));
    storm.relent();
    assert_is_saved(&mut storm, &user, job);
}

fn a_machine_that_cannot_reach_the_store_is_left() {
    let (mut storm, user, jobs) = jobs_on_lonely_machines();
    jobs.into_iter().for_each(|job| assert_is_saved(&mut storm, &user, job));
}

fn a_cut_from_the_store_is_noticed_as_soon_as_any() {
    let (mut storm, user, jobs) = jobs_on_lonely_machines();
    storm.pass(Duration::from_secs(12));
    for (job, _) in jobs {
        let status = until(&mut storm, &user, job, |_| true);
        assert!(status.stage != Stage::Starting || status.recoveries > 0, "a job is still cut off");
    }
}

/// There are enough jobs for every machine, and enough machines that most inputs are on no controller.
fn jobs_on_lonely_machines() -> (Storm, User, Vec<(JobId, String)>) {
    const MACHINES: usize = 20;
    let (mut storm, mut user) = Storm::new(MACHINES, 3, None);
    user.machines.truncate(3);
    storm.pass(Duration::from_secs(10));
    let plain = || 3..MACHINES;
    let cuts = plain().step_by(4).flat_map(|lonely| plain().map(move |other| (lonely, other)));
    cuts.filter(|(a, b)| a != b).for_each(|(a, b)| storm.hold(Fault::Cut(a, b)));
    let jobs = Vec::from_iter((0..MACHINES).map(|_| {
        let mut work = work(Plan::Wait, 4 * STEPS);
        work.spec.layout.machines = Some(1);
        submit(&mut storm, &user, work)
    }));
    (storm, user, jobs)
}

/// Its input says how late its messages are received. Each takes 8 kB.
fn delay_line(late: u64, rank_bytes: u64) -> Work {
    const STEPS: u64 = 60;
    let x = vec![0.3, 0.8, late as f64];
    let program = trace(2, Arc::new(Arrays::default().with("x", &[3], &x[..])), |comm| {
        let read = |index: usize| input("x").read_part(&[Index::At(index as isize)]);
        let peer = |is_due: Traced| select(is_due, 1 - comm.rank(), NOBODY);
        add_own_misfit(time_loop(STEPS, read(comm.rank()), |x, n| {
            let field = full(&[1000], x);
            comm.send(field, peer((n + read(2)).lt(STEPS)), 0);
            (x + comm.recv(&field.ty(), peer(n.ge(read(2))), 0).data.mean()).sin()
        }));
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        rank_bytes: Some(rank_bytes),
        machine_bytes: Some(1 << 30),
        free_disk_bytes: Some(0),
        compiled: false,
        ..Options::default()
    };
    work_of(&program.unwrap(), x, options)
}

fn late_messages_cost_no_recovery_and_outlast_faults() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let job = submit(&mut storm, &user, delay_line(20, 4 << 20));
    until(&mut storm, &user, job.0, |status| status.checkpoint.is_some());
    storm.begin(Fault::KillWorker);
    assert_is_saved(&mut storm, &user, job);

    // No schedule has room for these messages.
    let job = submit(&mut storm, &user, delay_line(30, 2 << 20));
    let ended = until(&mut storm, &user, job.0, |status| status.stage.is_final());
    assert_eq!(ended.recoveries, 0);
    assert_is_saved(&mut storm, &user, job);

    let job = submit(&mut storm, &user, delay_line(29, 2 << 20));
    let is_reversing = |at: Progress| at.reversed_steps > 0;
    until(&mut storm, &user, job.0, move |status| status.checkpoint.is_some_and(is_reversing));
    storm.begin(Fault::KillWorker);
    until(&mut storm, &user, job.0, |status| status.resumed_from.is_some());
    assert_is_saved(&mut storm, &user, job);
}

fn a_disk_with_no_room_for_snapshots_refuses_and_fails_nothing() {
    IS_CRAMPED.set(true);
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let cramp = |machines: &[usize]| {
        let ailments = machines.iter().map(|&machine| (machine, Ailment::CrampedDisk));
        user.network.shared().workers.ailments = ailments.collect();
    };
    let needy = || {
        let mut works = std::iter::repeat_with(|| work(Plan::Wait, STEPS));
        let mut work =
            works.find(|work| work.spec.options.rank_bytes != Some(CRAMPED_BYTES)).unwrap();
        work.spec.options.free_disk_bytes = None;
        work
    };
    for machine in 0..3 {
        cramp(&[machine]);
        storm.pass(Duration::from_secs(5));
        // With two, the second is planned by the node that takes it in.
        let asker = User { machines: vec![machine], ..user.clone() };
        let jobs = [(); 2].map(|()| submit(&mut storm, &asker, needy()));
        jobs.into_iter().for_each(|job| assert_is_saved(&mut storm, &user, job));
    }

    let drain = |storm: &mut Storm, undo| {
        (0..3).for_each(|m| operate(storm, &user, Change::Drain { address: address(m), undo }));
    };
    drain(&mut storm, false);
    let accepted = submit(&mut storm, &user, needy());
    cramp(&[0, 1, 2]);
    storm.pass(Duration::from_secs(5));
    drain(&mut storm, true);
    until(&mut storm, &user, accepted.0, |status| status.recoveries > 3);
    cramp(&[]);
    assert_is_saved(&mut storm, &user, accepted);
}

fn a_step_that_does_not_end_makes_way() {
    let (mut storm, user) = Storm::new(1, 1, None);
    storm.pass(Duration::from_secs(10));
    let mut long = work(Plan::Wait, 100 * STEPS);
    long.spec.layout.threads = None;
    let (long, _) = submit(&mut storm, &user, long);
    until(&mut storm, &user, long, |status| status.checkpoint.is_some());
    // The step that is under way then takes years.
    user.network.shared().workers.speeds = vec![1e-9];
    storm.pass(Duration::from_secs(2));
    user.network.shared().workers.speeds.clear();
    let (light, start) = (User { name: "light", ..user.clone() }, now());
    let (short, _) = submit(&mut storm, &light, work(Plan::Wait, STEPS));
    until(&mut storm, &light, short, |status| status.stage == Stage::Saved);
    assert!(now() - start < Duration::from_secs(75), "it took {:?}", now() - start);
    until(&mut storm, &user, long, |status| has_gained(status, 0));
}

fn a_step_may_take_any_time() {
    let (mut storm, user) = Storm::new(1 + chance::below(3), 1, None);
    storm.pass(Duration::from_secs(10));
    user.network.shared().workers.are_caches_sound = true;
    let job = submit(&mut storm, &user, work(Plan::Wait, 4 * STEPS));
    until(&mut storm, &user, job.0, |status| status.checkpoint.is_some());
    user.network.shared().workers.are_within_a_step = true;
    storm.pass(Duration::from_hours(1));
    let before = until(&mut storm, &user, job.0, |_| true);
    assert_eq!((&before.stage, before.recoveries), (&Stage::Running, 0));
    user.network.shared().workers.are_within_a_step = false;
    let kept = steps(before.checkpoint);
    let after = until(&mut storm, &user, job.0, move |status| steps(status.checkpoint) > kept);
    assert_eq!(after.recoveries, 0);
    assert_is_saved(&mut storm, &user, job);
}

/// Repeating the steps from the first takes several times as long as any epoch lasts.
fn a_reversal_gains_ground_though_its_older_checkpoints_are_gone() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let job = long_job_in_reverse(&mut storm, &user);
    fill_disks_for_a_moment(&mut storm, &user);
    let end = now() + Duration::from_secs(900);
    while !until(&mut storm, &user, job.0, |_| true).stage.is_final() {
        assert!(now() < end, "P4: the job does not end");
        storm.begin(Fault::KillWorker);
        storm.pass(Duration::from_secs(8));
    }
    assert_is_saved(&mut storm, &user, job);
}

fn long_job_in_reverse(storm: &mut Storm, user: &User) -> (JobId, String) {
    let job = submit(storm, user, work(Plan::Wait, 30 * STEPS));
    // The whole first pass, which meets with no fault, is longer than one wait may be.
    for done in [15 * STEPS, 30 * STEPS] {
        until(storm, user, job.0, move |status| steps(status.checkpoint) > done);
    }
    job
}

fn fill_disks_for_a_moment(storm: &mut Storm, user: &User) {
    user.disks.iter().for_each(|disk| disk.state().has_reserve = true);
    (0..user.disks.len()).for_each(|machine| storm.hold(Fault::FullDisk(machine)));
    storm.pass(Duration::from_secs(6));
    storm.relent();
}

fn shedding_the_checkpoints_among_repeats_spoils_no_later_one() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let (job, _) = long_job_in_reverse(&mut storm, &user);
    fill_disks_for_a_moment(&mut storm, &user);
    // The next epoch's first checkpoints are then among repeats.
    storm.begin(Fault::KillWorker);
    storm.pass(Duration::from_secs(8));
    fill_disks_for_a_moment(&mut storm, &user);
    let before = until(&mut storm, &user, job, |status| has_gained(status, 0));
    storm.begin(Fault::KillWorker);
    let after = until(&mut storm, &user, job, move |status| has_gained(status, before.recoveries));
    assert_eq!(after.recoveries, before.recoveries + 1);
    assert!(steps(after.resumed_from) >= steps(before.checkpoint));
}

fn a_job_that_fits_no_machine_is_refused_while_one_is_sick() {
    let (mut storm, mut user) = Storm::new(3, 3, None);
    user.machines.truncate(1);
    user.network.shared().workers.ailments.insert(2, Ailment::DeadDisk);
    storm.pass(Duration::from_secs(15));
    let fitting = work(Plan::Wait, STEPS);
    let options = Options { rank_bytes: Some(1), ..fitting.spec.options.clone() };
    let unfit = Spec { options, fresh: Some(chance::any()), ..fitting.spec.clone() };
    let job = submit(&mut storm, &user, fitting);
    assert_is_saved(&mut storm, &user, job);
    // Its lead could not tell it from a job that waits for the sick machine's memory.
    let offer = async move |node: Arc<Node>| node.submit("user", unfit, true).await;
    let answer = storm.complete("an answer", async move { user.ask(offer).await });
    assert!(matches!(answer, Err(Error::Job(Refused(_)))), "{answer:?}");
}

/// It has more machines than the ledger remembers setbacks, so a job cannot try them all.
fn a_large_cluster_sheds_checkpoints_when_no_disk_has_room() {
    let (mut storm, user) = Storm::new(70, 3, None);
    storm.pass(Duration::from_secs(15));
    let (job, _) = submit(&mut storm, &user, work(Plan::Record, 20 * STEPS));
    let before = until(&mut storm, &user, job, |status| steps(status.checkpoint) >= 100);
    user.network.shared().workers.is_scratch_full = true;
    storm.begin(Fault::KillWorker);
    // A group's folder ends in its serial. That of a checkpoint's moving parts is even, and not 0.
    let checkpoints = || {
        let files = |disk: &crate::disk::Disk| disk.state().contents.files.clone().into_keys();
        let is_moving = |folder: &String| {
            let serial = folder.rsplit_once('-').map(|(_, n)| u64::from_str_radix(n, 16).unwrap());
            serial.is_some_and(|serial| serial > 0 && serial % 2 == 0)
        };
        let folders = user.disks.iter().flat_map(files);
        let folders = folders.filter_map(|path| Some(path.split_once('/')?.0.to_owned()));
        BTreeSet::from_iter(folders.filter(is_moving)).len()
    };
    storm.pass(Duration::from_secs(60));
    assert!(checkpoints() > 2, "none goes while other disks are yet to be tried");
    storm.pass_until("the shedding", |_| checkpoints() == 1);
    user.network.shared().workers.is_scratch_full = false;
    let after = until(&mut storm, &user, job, move |status| has_gained(status, before.recoveries));
    assert!(steps(after.resumed_from) >= steps(before.checkpoint));
}

/// Each chunk takes longer than a silent node would be waited for.
fn an_upload_ends_over_slow_links_and_is_sent_few_times() {
    const BYTES: usize = 8 << 20;
    let (mut storm, user) = Storm::new(6, 3, None);
    storm.pass(Duration::from_secs(10));
    user.network.shared().bandwidth = Some(300_000);
    let uploads = [vec![chance::any() as u8; BYTES].into(), "small".into()];
    let send = async move |node: Arc<Node>| crate::users::send(&node, "user", uploads).await;
    let network = user.network.clone();
    let sent = async move { network.visit(None, chance::below(6), send).await };
    storm.complete("an upload", sent).unwrap().unwrap();
    let sent = user.network.shared().large_bytes_sent;
    assert!(sent < 4 * BYTES, "{sent} bytes were sent");
}

fn a_job_leaves_a_machine_whose_link_holds_it_up() {
    let (mut storm, user) = Storm::new(5, 3, None);
    user.network.shared().workers.speeds = vec![1.0; 5];
    storm.pass(Duration::from_secs(10));
    let mut work = work(Plan::Wait, 4 * STEPS);
    work.spec.layout.ranks_per_process = None;
    let job = submit(&mut storm, &user, work);
    let before = until(&mut storm, &user, job.0, |status| status.checkpoint.is_some());
    let (slow, start) = (&before.nodes[chance::below(3)], now());
    user.network.shared().workers.narrow = Some((machine_at(slow), SENT_BYTES_A_SECOND / 10));
    let moved = until(&mut storm, &user, job.0, |it| it.recoveries > 0 && runs_on(it, 3));
    assert!(!moved.nodes.contains(slow) && moved.resumed_from.is_some());
    assert!(now() - start < Duration::from_secs(40), "it took {:?}", now() - start);
    assert_is_saved(&mut storm, &user, job);
}
