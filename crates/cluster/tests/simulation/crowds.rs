//! Clusters so large that their nodes watch each other, with jobs so wide that tasks go over a tree.
//!
//! `EBBTIDE_CROWD=1000,990` gives them that many machines, and the job that many of those.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::scenes::{Scene, runs_on};
use crate::users::{Work, work_of};
use crate::world::{address, machine_at, now, tell};
use ebbtide_controller::DashboardQuery;
use ebbtide_model::{Arrays, Index, add_own_misfit, input, time_loop, trace};
use ebbtide_node::Node;
use ebbtide_protocol::{Layout, Stage};
use ebbtide_runtime::{Goal, Options};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 5] = [
    ("ten losses", ten_losses_cost_one_quick_recovery),
    ("losses at the start", losses_as_a_job_starts_are_blamed_on_nobody_else),
    ("lost leader", the_leader_may_be_among_the_lost),
    ("one of many", one_of_many_machines_is_given_up_soon_with_no_spare),
    ("hiccups", pauses_and_cut_links_raise_no_alarm),
];

const CONTROLLERS: usize = 3;
const STEPS: u64 = 400;

fn ten_losses_cost_one_quick_recovery() {
    let mut crowd = Crowd::new(STEPS);
    crowd.await_checkpoint();
    let (lead, leader) = crowd.calls_a_second();
    assert!(lead < 250.0 && leader < 600.0, "neither grows with the cluster");
    let (noticed, resumed) = crowd.lose(crowd.draw(10));
    assert!(noticed < 5.5 && resumed < 10.0);
    crowd.finish(1);
}

fn losses_as_a_job_starts_are_blamed_on_nobody_else() {
    let mut crowd = Crowd::new(STEPS / 10);
    crowd.scene.storm.pass(chance::millis(0..1500));
    let (noticed, resumed) = crowd.lose(crowd.draw(3));
    assert!(noticed < 5.5 && resumed < 10.0);
    crowd.finish(1);
}

fn the_leader_may_be_among_the_lost() {
    let mut crowd = Crowd::new(STEPS);
    crowd.await_checkpoint();
    let mut lost = crowd.draw(9);
    lost.insert(crowd.scene.leader());
    assert!(crowd.lose(lost).1 < 15.0);
    crowd.finish(1);
}

fn one_of_many_machines_is_given_up_soon_with_no_spare() {
    let mut crowd = Crowd::of(32, 32, STEPS);
    crowd.await_checkpoint();
    let pause = |crowd: &mut Crowd, lost: &BTreeSet<usize>| {
        lost.iter().for_each(|&machine| crowd.scene.storm.hold(Fault::Pause(machine)));
    };
    for _ in 0..4 {
        let paused = crowd.draw(1);
        pause(&mut crowd, &paused);
        crowd.scene.storm.pass(chance::millis(1000..1500));
        crowd.scene.storm.relent();
        crowd.scene.storm.pass(chance::millis(1000..2000));
    }
    assert_eq!(crowd.scene.status().recoveries, 0, "a hiccup is no loss");
    crowd.lost = crowd.draw(1);
    let (lost, start) = (crowd.lost.clone(), now());
    pause(&mut crowd, &lost);
    crowd.scene.until("a recovery", |status| status.recoveries > 0);
    assert!(now() - start <= Duration::from_millis(2600), "it took {:?}", now() - start);
    crowd.finish(1);
}

/// Machines that have no part in the job are cut off from each other, and so from their watchers.
fn pauses_and_cut_links_raise_no_alarm() {
    let mut crowd = Crowd::new(STEPS / 2);
    crowd.await_checkpoint();
    let idle = (CONTROLLERS..crowd.machines).filter(|machine| !crowd.seated.contains(machine));
    let idle = Vec::from_iter(idle);
    for _ in 0..3 {
        let paused = crowd.draw(5);
        let storm = &mut crowd.scene.storm;
        idle[1..].iter().for_each(|&other| storm.hold(Fault::Cut(idle[0], other)));
        storm.pass(Duration::from_secs(3));
        paused.into_iter().for_each(|machine| storm.hold(Fault::Pause(machine)));
        storm.pass(chance::millis(2000..2900));
        assert_eq!(crowd.down(), BTreeSet::new());
        crowd.scene.storm.relent();
    }
    crowd.finish(0);
}

/// A ring of ranks, one on each machine.
fn wide_work(ranks: usize, steps: u64) -> Work {
    let x = Vec::from_iter((0..ranks).map(|_| chance::below(1000) as f64 / 1000.0));
    let program = trace(ranks, Arc::new(Arrays::default().with("x", &[ranks], &x[..])), |comm| {
        // All read the first element, so its gradient shows the order in which theirs are added.
        let [shared, x] = [0, comm.rank()].map(|i| input("x").read_part(&[Index::At(i as isize)]));
        // It leaves no room, so a recovery that counted a message twice would fail the job.
        let comm = comm.bounded(1);
        add_own_misfit(time_loop(steps, x, |u, _| {
            comm.send(u, (comm.rank() + 1) % ranks, 0);
            let other = comm.recv(&u.ty(), (comm.rank() + ranks - 1) % ranks, 0).data;
            u + 0.01 * shared * (u * other).sin()
        }));
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        machine_bytes: Some(1 << 30),
        free_disk_bytes: Some(1 << 40),
        compiled: false,
        ..Options::default()
    };
    let mut work = work_of(&program.unwrap(), x, options);
    work.spec.layout = Layout { machines: Some(ranks), threads: Some(1), ..Layout::default() };
    work
}

struct Crowd {
    scene: Scene,
    machines: usize,
    /// By seat, in the first epoch.
    seated: Vec<usize>,
    lost: BTreeSet<usize>,
    checksum: String,
}

impl Crowd {
    /// Returns as soon as the job has its machines.
    fn new(steps: u64) -> Self {
        let sizes = std::env::var("EBBTIDE_CROWD").unwrap_or("260,70".into());
        let (machines, seats) = sizes.split_once(',').expect("two numbers");
        Self::of(machines.parse().unwrap(), seats.parse().unwrap(), steps)
    }

    fn of(machines: usize, seats: usize, steps: u64) -> Self {
        let (mut storm, mut user) = Storm::new(machines, CONTROLLERS, None);
        user.machines.truncate(CONTROLLERS);
        storm.pass(Duration::from_secs(15));
        let (work, submitter) = (wide_work(seats, steps), user.clone());
        let checksum = work.expected.clone().unwrap();
        let job = storm.complete("a submission", async move { submitter.submit(&work).await });
        let mut scene = Scene { storm, user, job };
        let seated = scene.until("machines", |_| true).nodes;
        let seated = seated.iter().map(|node| machine_at(node)).collect();
        Self { scene, machines, seated, lost: BTreeSet::new(), checksum }
    }

    fn await_checkpoint(&mut self) {
        self.scene.until("a checkpoint", |status| status.checkpoint.is_some());
        self.scene.storm.pass(chance::millis(0..3000));
    }

    /// Some of the job's machines that are no controllers.
    fn draw(&self, count: usize) -> BTreeSet<usize> {
        let mut drawn = BTreeSet::new();
        while drawn.len() < count {
            let machine = self.seated[chance::below(self.seated.len())];
            drawn.extend((machine >= CONTROLLERS).then_some(machine));
        }
        drawn
    }

    /// Those that the lead makes, and those that the leader gets.
    fn calls_a_second(&mut self) -> (f64, f64) {
        const SECONDS: u64 = 8;
        let (lead, leader) = (self.seated[0], self.scene.leader());
        let network = self.scene.storm.world.network.clone();
        network.shared().calls.clear();
        self.scene.storm.pass(Duration::from_secs(SECONDS));
        let calls = std::mem::take(&mut network.shared().calls);
        let rate = |of: &dyn Fn(&(usize, usize)) -> bool| {
            let counts = calls.iter().filter(|(link, _)| of(link)).map(|(_, count)| count);
            counts.sum::<u64>() as f64 / SECONDS as f64
        };
        let made = rate(&|&(from, to)| from == lead && (lead != leader || to >= CONTROLLERS));
        let got = rate(&|&(_, to)| to == leader);
        tell(format_args!("calls a second: {made:.0} by the lead, {got:.0} to the leader"));
        (made, got)
    }

    fn down(&mut self) -> BTreeSet<usize> {
        let down = self.scene.machines().into_iter().filter(|machine| !machine.up);
        down.map(|machine| machine_at(&machine.address)).collect()
    }

    /// Gives the seconds until all are known to be down, and until the job runs again.
    fn lose(&mut self, lost: BTreeSet<usize>) -> (f64, f64) {
        // A machine that has crashed may refuse calls, and one that is frozen says nothing.
        let fault = [Fault::Crash, Fault::Pause][chance::below(2)];
        lost.iter().for_each(|&machine| self.scene.storm.hold(fault(machine)));
        self.scene.user.machines.retain(|machine| !lost.contains(machine));
        let (start, seats) = (now(), self.seated.len());
        while let down = self.down()
            && down != lost
        {
            assert!(down.is_subset(&lost), "a sound machine is down");
            assert!(now() - start < Duration::from_secs(30), "a loss goes unnoticed");
        }
        let noticed = (now() - start).as_secs_f64();
        self.scene.until("a recovery", move |it| it.recoveries > 0 && runs_on(it, seats));
        let resumed = (now() - start).as_secs_f64();
        tell(format_args!("all are down after {noticed:.1} s, and it runs after {resumed:.1} s"));
        self.lost = lost;
        (noticed, resumed)
    }

    fn interruptions(&mut self) -> Vec<String> {
        let (user, job) = (self.scene.user.clone(), self.scene.job);
        let ask =
            async move |node: Arc<Node>| node.query("user", DashboardQuery::History(job)).await;
        let json = self.scene.storm.complete("the history", async move { user.ask(ask).await });
        let history: serde_json::Value = serde_json::from_str(&json.unwrap()).unwrap();
        let attempts = history["attempts"].as_array().unwrap().iter();
        attempts.filter_map(|attempt| Some(attempt["interruption"].as_str()?.into())).collect()
    }

    fn finish(mut self, recoveries: u32) {
        let (user, job, checksum) =
            (self.scene.user.clone(), self.scene.job, self.checksum.clone());
        let status = loop {
            self.scene.storm.pass(Duration::from_secs(5));
            let status = self.scene.status();
            assert_eq!(status.recoveries, recoveries, "{:?}", self.interruptions());
            assert!(now() < Duration::from_secs(400), "the job is stuck");
            if status.stage.is_final() {
                break status;
            }
        };
        assert_eq!(status.stage, Stage::Saved);
        let interruptions = self.interruptions();
        assert_eq!(interruptions.len(), recoveries as usize);
        for reason in interruptions {
            let names = |&lost: &usize| reason.starts_with(&format!("node {} ", address(lost)));
            assert!(self.lost.iter().any(names), "another was blamed: {reason}");
        }
        assert_eq!(self.down(), self.lost);
        self.scene.storm.complete("the result", async move {
            user.result("user", job, &checksum).await;
        });
    }
}
