//! Short stories of one long job on three machines. A storm shows that a job ends well, and these
//! that it does not end slowly.

use crate::chance;
use crate::faults::{Fault, Storm};
use crate::users::{Plan, STEPS, User, Work, work};
use crate::world::{address, machine_at, now};
use ebbtide_node::Node;
use ebbtide_protocol::{Change, Drain, JobId, Machine, Stage, Status};
use ebbtide_runtime::Progress;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Too costly for many seeds.
pub const CROWD: &str = "crowd";

pub const SCENES: [(&str, fn()); 19] = [
    ("pause", a_machine_that_was_paused_is_used_again),
    ("cut", a_link_that_was_cut_is_tried_again),
    ("death", a_dead_process_is_noticed_at_once),
    ("spare", a_recovery_does_nothing_twice),
    ("fewer", a_new_lead_on_fewer_machines_compiles_nothing),
    ("silence", a_short_silence_costs_nothing),
    ("replacement", a_spare_takes_over_soon_unless_that_has_proved_hasty),
    ("two spares", machines_that_are_lost_together_cost_one_recovery_beside_spares),
    ("memory", a_worker_that_lacks_memory_moves_and_is_tried_ever_more_seldom),
    ("growth", no_work_is_given_up_for_more_machines),
    ("drain", drained_machines_can_be_destroyed),
    ("share", long_jobs_make_way_for_another_user),
    ("late", requests_that_come_late_undo_nothing),
    ("quitter", a_job_that_went_on_for_others_stays_cancelled),
    ("cut leader", a_leader_that_reaches_only_the_controllers_steps_aside),
    ("deaf leader", a_leader_that_nobody_can_call_steps_aside),
    ("deaf to the absent", a_deaf_leader_steps_aside_for_nodes_that_were_down),
    ("cut node", a_node_that_no_controller_reaches_costs_no_election),
    (CROWD, a_large_cluster_outlives_a_pause_and_ten_losses),
];

fn a_machine_that_was_paused_is_used_again() {
    let mut scene = Scene::new(3, 3);
    let victim = if chance::one_in(2) { scene.leader() } else { chance::below(3) };
    scene.storm.hold(Fault::Pause(victim));
    scene.user.machines.retain(|&machine| machine != victim);
    let before = scene.until("a recovery", |status| runs_on(status, 2));
    scene.storm.relent();
    scene.storm.pass(Duration::from_secs(3));
    scene.storm.begin(Fault::KillWorker);
    let after = scene.until("another", move |status| status.recoveries > before.recoveries);
    assert!(after.nodes.contains(&address(victim)), "a pause is no fault of a link's");
}

fn a_link_that_was_cut_is_tried_again() {
    let mut scene = Scene::new(3, 1);
    scene.storm.hold(Fault::Cut(1, 2));
    let before = scene.until("a recovery", |status| runs_on(status, 2));
    scene.storm.pass(Duration::from_secs(50));
    assert_eq!(scene.status().recoveries, before.recoveries, "the link is left alone at first");
    scene.storm.relent();
    scene.until("the return", |status| runs_on(status, 3));
}

fn a_dead_process_is_noticed_at_once() {
    let mut scene = Scene::new(3, 3);
    let (leader, lead) = (scene.leader(), machine_at(&scene.status().nodes[0]));
    let victim = if chance::one_in(2) { lead } else { chance::below(3) };
    let start = now();
    scene.storm.world.network.shared().only_processes_die = true;
    scene.storm.hold(Fault::Crash(victim));
    scene.user.machines.retain(|&machine| machine != victim);
    scene.until("a recovery", |status| status.machines == 2);
    let (took, limit) = (now() - start, if victim == leader { 7.0 } else { 1.5 });
    assert!(took.as_secs_f64() < limit, "it took {took:?}");
}

fn a_new_lead_on_fewer_machines_compiles_nothing() {
    let mut scene = Scene::new(3, 3);
    let lead = machine_at(&scene.status().nodes[0]);
    scene.storm.pass(Duration::from_secs(1));
    scene.storm.hold(Fault::Crash(lead));
    scene.user.machines.retain(|&machine| machine != lead);
    scene.until("a recovery", |status| status.recoveries > 0 && runs_on(status, 2));
    let workers = &scene.storm.world.network.shared().workers;
    assert_eq!(workers.compiled.len(), 2, "the job and its kernels are made once each");
}

fn a_recovery_does_nothing_twice() {
    let mut scene = Scene::new(4, 3);
    let nodes = scene.status().nodes;
    let spare = (0..4).find(|&machine| !nodes.contains(&address(machine))).unwrap();
    // It draws a new place among the machines, and so may be the next lead.
    scene.storm.world.cut_power(spare);
    scene.storm.pass(Duration::from_secs(20));
    let lead = machine_at(&nodes[0]);
    scene.storm.hold(Fault::Crash(lead));
    scene.user.machines.retain(|&machine| machine != lead);
    scene.until("a recovery", |status| status.recoveries > 0 && runs_on(status, 3));
    let workers = &scene.storm.world.network.shared().workers;
    assert_eq!(workers.preparations, 1);
    assert_eq!(workers.files.len(), 3 + 1, "only the spare fetches the input");
    // A machine has one worker, or one for each of its two ranks.
    assert!([3 + 1, 6 + 2].contains(&workers.caches.len()), "the others keep their payloads");
}

fn a_short_silence_costs_nothing() {
    let mut scene = Scene::new(3, 3);
    for _ in 0..5 {
        scene.storm.hold(Fault::Pause(chance::below(3)));
        scene.storm.pass(chance::millis(1000..2900));
        scene.storm.relent();
        scene.storm.pass(chance::millis(2000..3000));
    }
    assert_eq!(scene.status().recoveries, 0);
}

fn a_spare_takes_over_soon_unless_that_has_proved_hasty() {
    let mut scene = Scene::new(5, 3);
    let leader = scene.leader();
    scene.user.machines = vec![leader];
    let pause = |scene: &mut Scene| {
        let mut seated = Vec::from_iter(scene.status().nodes.iter().map(|node| machine_at(node)));
        seated.retain(|&machine| machine != leader);
        scene.storm.hold(Fault::Pause(seated[chance::below(seated.len())]));
    };
    let blink = |scene: &mut Scene, millis| {
        pause(scene);
        scene.storm.pass(chance::millis(millis));
        scene.storm.relent();
        scene.storm.pass(chance::millis(2000..3000));
    };
    (0..4).for_each(|_| blink(&mut scene, 500..1200));
    assert_eq!(scene.status().recoveries, 0, "a hiccup is no loss");

    // A machine that stays away for long was not given up on too soon.
    for (recoveries, absence_s) in [(1, 5), (2, 0)] {
        pause(&mut scene);
        let start = now();
        scene.until("a recovery", move |status| status.recoveries == recoveries);
        assert!(now() - start <= Duration::from_secs(3), "it took {:?}", now() - start);
        scene.storm.pass(Duration::from_secs(absence_s));
        scene.storm.relent();
        scene.until("the next epoch", |status| runs_on(status, 3));
        scene.storm.pass(Duration::from_secs(3));
    }
    (0..4).for_each(|_| blink(&mut scene, 2500..2900));
    assert_eq!(scene.status().recoveries, 2, "one false alarm is enough");
}

fn machines_that_are_lost_together_cost_one_recovery_beside_spares() {
    let mut scene = Scene::new(8, 1);
    let leader = scene.leader();
    scene.user.machines = vec![leader];
    let seated = scene.status().nodes.into_iter().map(|node| machine_at(&node));
    for machine in seated.filter(|&machine| machine != leader).take(2) {
        scene.storm.hold(Fault::Pause(machine));
    }
    let (user, job) = (scene.user.clone(), scene.job);
    let has_done_without = scene.storm.world.outside.spawn(async move {
        let is_told =
            |it: Status| it.note.is_some_and(|note| note.contains("no machine that is up"));
        while !is_told(user.status(job, Duration::from_millis(100)).await) {}
    });
    scene.storm.pass(Duration::from_secs(10));
    // If those two had both copies of a checkpoint or an anchor, the job starts once more without it.
    assert_eq!(scene.status().recoveries, 1 + u32::from(has_done_without.is_finished()));
}

fn a_worker_that_lacks_memory_moves_and_is_tried_ever_more_seldom() {
    let mut scene = Scene::new(4, 3);
    let before = scene.status();
    let starved = &before.nodes[chance::below(3)];
    scene.storm.world.network.shared().workers.starved = vec![machine_at(starved)];
    let moved = scene.until("a checkpoint elsewhere", move |status| {
        let steps = |at: Option<Progress>| at.map(|at| at.forward_steps);
        status.recoveries > 0 && steps(status.checkpoint) > steps(status.resumed_from)
    });
    assert!(moved.recoveries == 1 && !moved.nodes.contains(starved));

    scene.storm.world.network.shared().workers.starved = (0..4).collect();
    let has_paused = |status: &Status| status.recoveries > 2 && status.stage == Stage::Queued;
    crate::storage::until(&mut scene.storm, &scene.user, scene.job, has_paused);
    scene.storm.pass(Duration::from_secs(60));
    let waiting = scene.status();
    assert!(!waiting.stage.is_final() && waiting.recoveries <= 1 + 2 + 2, "{waiting:?}");
    assert!(waiting.note.is_some_and(|note| note.contains("lack of memory")));
    scene.storm.world.network.shared().workers.starved.clear();
    scene.until("a later checkpoint", move |status| {
        let steps = |at: Option<Progress>| at.map(|at| at.forward_steps);
        steps(status.checkpoint) > steps(waiting.checkpoint)
    });
}

fn no_work_is_given_up_for_more_machines() {
    let mut scene = Scene::new(3, 1);
    scene.user.machines = vec![0];
    scene.storm.hold(Fault::Pause(2));
    let before = scene.until("a recovery", |status| runs_on(status, 2));
    scene.storm.relent();
    scene.storm.pass(Duration::from_secs(2));
    (1..3).for_each(|machine| scene.storm.hold(Fault::FullDisk(machine)));
    scene.storm.pass(Duration::from_secs(40));
    assert_eq!(scene.status().recoveries, before.recoveries, "it moved with no checkpoint");
    scene.storm.relent();
    scene.until("the move", |status| runs_on(status, 3));
}

/// Three of six, the leader among them, would otherwise take the majority and some results with them.
fn drained_machines_can_be_destroyed() {
    let mut scene = Scene::new(6, 3);
    let (user, short) = (scene.user.clone(), work(Plan::Wait, STEPS));
    let checksum = short.expected.clone().unwrap();
    let saved = scene.storm.complete("a result", async move {
        let job = user.submit(&short).await;
        while user.status(job, Duration::from_secs(1)).await.stage != Stage::Saved {}
        job
    });
    let mut victims = vec![scene.leader(), machine_at(&scene.status().nodes[0])];
    victims.extend((0..6).map(|_| chance::below(6)).chain(0..6));
    let mut drained = BTreeSet::new();
    victims.into_iter().for_each(|victim| _ = drained.len() < 3 && drained.insert(victim));
    let (operator, before) = (User { name: "admin", ..scene.user.clone() }, scene.status());
    for &machine in &drained {
        let drain = Change::Drain { address: address(machine), undo: false };
        scene.storm.complete("a drain", operator.clone().change(drain));
    }
    scene.storm.complete("the draining", async move {
        let is_done =
            |machine: &&Machine| machine.drain == Some(Drain::Drained) && !machine.controller;
        let machines = async || operator.ask(async |node: Arc<Node>| node.machines().await).await;
        while machines().await.unwrap().iter().filter(is_done).count() < 3 {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    drained.iter().for_each(|&machine| scene.storm.hold(Fault::Crash(machine)));
    scene.user.machines.retain(|machine| !drained.contains(machine));
    let after = scene.until("the move", |status| runs_on(status, 3));
    assert!(after.resumed_from.unwrap().fraction >= before.progress.fraction, "no work is lost");
    let user = scene.user.clone();
    scene.storm.complete("the result", async move { user.result("user", saved, &checksum).await });
}

fn long_jobs_make_way_for_another_user() {
    let mut scene = Scene::new(3, 3);
    for _ in 0..6 {
        scene.storm.complete("a submission", scene.user.clone().submit_long_job());
    }
    scene.storm.pass(Duration::from_secs(130));
    let (light, start) = (User { name: "light", ..scene.user.clone() }, now());
    scene.storm.complete("another user's job", async move {
        let job = light.submit(&work(Plan::Wait, STEPS)).await;
        assert_eq!(light.status(job, Duration::from_secs(2)).await.stage, Stage::Queued);
        while light.status(job, Duration::from_secs(1)).await.stage != Stage::Saved {}
    });
    assert!(now() - start < Duration::from_secs(75), "it took {:?}", now() - start);
}

/// A paused node holds copies of a removal and a cancellation, which another node has carried out.
fn requests_that_come_late_undo_nothing() {
    let (mut storm, mut user) = Storm::new(4, 3, None);
    storm.pass(Duration::from_secs(10));
    user.machines.retain(|&machine| machine != 3);
    let (long, short) = (Arc::new(work(Plan::Wait, 20 * STEPS)), work(Plan::Wait, STEPS));
    let submit = |user: User, work: Arc<Work>| async move { user.submit(&work).await };
    let job = storm.complete("a submission", submit(user.clone(), long.clone()));
    let removal = async |node: Arc<Node>| {
        node.change("user", Change::RemoveOlder { user: None, age_s: 0 }, Some(1)).await
    };
    let cancellation = async move |node: Arc<Node>| node.cancel("user", job, Some(2)).await;

    storm.hold(Fault::Pause(3));
    let network = user.network.clone();
    let late = storm.world.outside.spawn(async move {
        tokio::join!(network.visit(None, 3, removal), network.visit(None, 3, cancellation))
    });
    let (asker, checksum) = (user.clone(), short.expected.clone().unwrap());
    let saved = storm.complete("what comes after", async move {
        asker.ask(removal).await.unwrap();
        assert!(asker.ask(cancellation).await.unwrap().stage.is_final());
        let saved = asker.submit(&short).await;
        while asker.status(saved, Duration::from_secs(1)).await.stage != Stage::Saved {}
        assert_eq!(asker.submit(&long).await, job);
        saved
    });
    storm.relent();
    let (removed, cancelled) = storm.complete("the late copies", late).unwrap();
    removed.unwrap().unwrap();
    assert!(!cancelled.unwrap().unwrap().stage.is_final());
    storm.complete("the result", async move { user.result("user", saved, &checksum).await });
}

fn a_job_that_went_on_for_others_stays_cancelled() {
    let (mut storm, user) = Storm::new(3, 3, None);
    storm.pass(Duration::from_secs(10));
    let (quitter, work) =
        (User { name: "quitter", ..user.clone() }, work(Plan::Wait, 3 * STEPS).reusable());
    storm.complete("both users", async move {
        let job = user.submit(&work).await;
        assert_eq!(quitter.submit(&work).await, job);
        let cancel = async move |node: Arc<Node>| node.cancel("quitter", job, None).await;
        let cancelled = quitter.ask(cancel).await.unwrap().stage;
        assert!(matches!(cancelled, Stage::Failed(_)));
        while user.status(job, Duration::from_secs(1)).await.stage != Stage::Saved {}
        let status = quitter.status(job, Duration::ZERO).await;
        assert_eq!((status.stage, status.misfit), (cancelled, None));
        assert!(
            quitter
                .ask(async move |node: Arc<Node>| node.result("quitter", job).await)
                .await
                .is_err()
        );
        quitter.submit(&work).await;
        quitter.result("quitter", job, work.expected.as_ref().unwrap()).await;
    });
}

/// Its successor is then cut off in the same way.
fn a_leader_that_reaches_only_the_controllers_steps_aside() {
    const MACHINES: usize = 14;
    let mut scene = Scene::new(MACHINES, 3);
    scene.user.machines = vec![0, 1, 2];
    for _ in 0..2 {
        let leader = scene.leader();
        let cut = [Fault::Cut, Fault::OneWayCut, |a, b| Fault::OneWayCut(b, a)][chance::below(3)];
        (3..MACHINES).for_each(|machine| scene.storm.hold(cut(leader, machine)));
        for _ in 0..60 {
            scene.storm.pass(Duration::from_millis(200));
            assert!(scene.machines().iter().all(|machine| machine.up), "a sound machine is down");
        }
        assert_ne!(scene.leader(), leader);
        scene.storm.relent();
        scene.storm.pass(Duration::from_secs(5));
    }
    scene.until("the job", |status| runs_on(status, 3));
}

fn a_leader_that_nobody_can_call_steps_aside() {
    let mut scene = Scene::new(5, 3);
    let deaf = scene.leader();
    scene.storm.world.network.shared().deaf = Some(deaf);
    scene.user.machines.retain(|&machine| machine != deaf);
    scene.storm.pass(Duration::from_secs(8));
    let asked = now();
    assert_ne!(scene.leader(), deaf);
    assert!(now() - asked < Duration::from_secs(1), "there was no leader");
    let is_sound = |address: &str| machine_at(address) != deaf;
    assert!(scene.machines().iter().all(|machine| machine.up || !is_sound(&machine.address)));
    scene.until("the job", |status| status.stage == Stage::Running);
}

fn a_deaf_leader_steps_aside_for_nodes_that_were_down() {
    let mut scene = Scene::new(5, 3);
    let deaf = scene.leader();
    scene.storm.hold(Fault::Crash((deaf + 1) % 3));
    scene.storm.pass(Duration::from_secs(2));
    scene.storm.world.network.shared().deaf = Some(deaf);
    scene.storm.pass(Duration::from_secs(23));
    scene.storm.relent();
    scene.user.machines.retain(|&machine| machine != deaf);
    assert_ne!(scene.leader(), deaf);
}

fn a_node_that_no_controller_reaches_costs_no_election() {
    let mut scene = Scene::new(5, 3);
    scene.user.machines = vec![0, 1, 2];
    let leader = scene.leader();
    scene.storm.hold(Fault::Isolate(4));
    scene.storm.pass(Duration::from_secs(5));
    let down = Vec::from_iter(scene.machines().into_iter().filter(|m| !m.up).map(|m| m.address));
    assert_eq!((down, scene.leader()), (vec![address(4)], leader));
}

fn a_large_cluster_outlives_a_pause_and_ten_losses() {
    const MACHINES: usize = 260;
    let mut scene = Scene::new(MACHINES, 3);
    scene.user.machines = vec![0];
    let seated = scene.status().nodes.iter().map(|node| machine_at(node)).max().unwrap();
    scene.storm.hold(Fault::Pause(seated));
    scene.storm.pass(Duration::from_millis(2900));
    scene.storm.relent();
    scene.storm.pass(Duration::from_secs(3));
    assert_eq!(scene.status().recoveries, 0);

    let lost = (3..MACHINES).filter(|&machine| machine != seated).take(9).chain([seated]);
    lost.for_each(|machine| scene.storm.hold(Fault::Crash(machine)));
    let start = now();
    let after = scene.until("a recovery", |status| status.recoveries > 0 && runs_on(status, 3));
    assert!(after.resumed_from.is_some() && now() - start < Duration::from_secs(12));
}

pub fn runs_on(status: &Status, machines: usize) -> bool {
    status.stage == Stage::Running && status.machines == machines
}

pub struct Scene {
    pub storm: Storm,
    pub user: User,
    pub job: JobId,
}

impl Scene {
    /// Starts some time after the job's first checkpoint.
    pub fn new(machines: usize, controllers: usize) -> Self {
        let (mut storm, user) = Storm::new(machines, controllers, None);
        storm.pass(Duration::from_secs(10));
        let job = storm.complete("a submission", user.clone().submit_long_job());
        let mut scene = Self { storm, user, job };
        scene.until("a checkpoint", |status| runs_on(status, 3) && status.checkpoint.is_some());
        scene.storm.pass(chance::millis(0..3000));
        scene
    }

    pub fn status(&mut self) -> Status {
        let (user, job) = (self.user.clone(), self.job);
        self.storm.complete("a status", async move { user.status(job, Duration::ZERO).await })
    }

    /// The first status that meets the condition, of a job that has machines.
    pub fn until(
        &mut self,
        goal: &str,
        reached: impl Fn(&Status) -> bool + Send + 'static,
    ) -> Status {
        let (user, job) = (self.user.clone(), self.job);
        self.storm.complete(goal, async move {
            loop {
                let status = user.status(job, Duration::from_millis(50)).await;
                assert!(!status.stage.is_final(), "the job ended too soon");
                if status.machines > 0 && reached(&status) {
                    return status;
                }
            }
        })
    }

    pub fn machines(&mut self) -> Vec<Machine> {
        let user = self.user.clone();
        let machines = async move { user.ask(async |node: Arc<Node>| node.machines().await).await };
        self.storm.complete("the machines", machines).unwrap()
    }

    pub fn leader(&mut self) -> usize {
        machine_at(&self.machines().iter().find(|machine| machine.leader).unwrap().address)
    }
}
