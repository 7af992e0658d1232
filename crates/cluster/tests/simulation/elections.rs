//! What the loss of a leader costs, when many wait for it and when many machines have gone.

use crate::faults::{Fault, Storm};
use crate::scenes::{Scene, runs_on};
use crate::users::{Plan, work};
use crate::world::{machine_at, now, tell};
use ebbtide_node::Node;
use ebbtide_protocol::Change;
use ebbtide_protocol::timeouts::LEASE;
use std::sync::Arc;
use std::time::Duration;

pub const SCENES: [(&str, fn()); 4] = [
    ("waiting clients", clients_that_wait_for_an_election_make_no_calls),
    ("departed", machines_that_have_gone_stretch_no_time_out),
    ("dark crowd", a_large_cluster_waits_quietly_for_its_controllers),
    ("busy leader", a_large_cluster_spares_its_controllers_and_finds_lost_neighbours),
];

fn a_large_cluster_spares_its_controllers_and_finds_lost_neighbours() {
    let mut scene = crowd(260);
    let (leader, network) = (scene.leader(), scene.storm.world.network.clone());
    network.shared().calls.clear();
    scene.storm.pass(Duration::from_secs(4));
    let calls = network.shared().calls[&(leader, (leader + 1) % 3)] / 4;
    tell(format_args!("{calls} calls a second to a follower"));
    assert!(calls < 75, "{calls} calls a second to a follower");

    // They follow one another in the roster, so most lose all their watchers.
    let others = scene.machines().into_iter().filter(|machine| !machine.controller);
    others.take(7).for_each(|it| scene.storm.hold(Fault::Pause(machine_at(&it.address))));
    scene.storm.pass(Duration::from_millis(6500));
    assert_eq!(scene.machines().iter().filter(|machine| !machine.up).count(), 7);
}

fn a_large_cluster_waits_quietly_for_its_controllers() {
    const MACHINES: usize = 260;
    let mut scene = crowd(MACHINES);
    let network = scene.storm.world.network.clone();
    network.shared().only_processes_die = true;
    (0..3).for_each(|machine| scene.storm.hold(Fault::Crash(machine)));
    (3..MACHINES).for_each(|machine| scene.storm.world.cut_power(machine));
    network.shared().calls.clear();
    scene.storm.pass(Duration::from_secs(5));
    let calls = std::mem::take(&mut network.shared().calls);
    assert_eq!(calls.keys().filter(|(_, to)| *to >= 3).count(), 0, "nodes that call others");

    scene.storm.relent();
    let start = now();
    scene.until("a recovery", |status| status.recoveries > 0 && runs_on(status, 3));
    assert!(now() - start < Duration::from_secs(15), "it took {:?}", now() - start);
}

fn crowd(machines: usize) -> Scene {
    let (mut storm, mut user) = Storm::new(machines, 3, None);
    user.machines.truncate(3);
    storm.pass(Duration::from_secs(10));
    let job = storm.complete("a submission", user.clone().submit_long_job());
    let mut scene = Scene { storm, user, job };
    assert_eq!(scene.machines().iter().filter(|machine| machine.up).count(), machines);
    scene
}

fn clients_that_wait_for_an_election_make_no_calls() {
    let mut scene = Scene::new(16, 3);
    let (leader, job) = (scene.leader(), scene.job);
    scene.user.machines = Vec::from_iter((0..3).filter(|&machine| machine != leader));
    for _ in 0..400 {
        let user = scene.user.clone();
        scene.storm.world.outside.spawn(async move {
            loop {
                user.status(job, Duration::from_millis(200)).await;
            }
        });
    }
    scene.storm.pass(Duration::from_secs(1));
    let network = scene.storm.world.network.clone();
    network.shared().only_processes_die = true;
    scene.storm.hold(Fault::Crash(leader));
    // The requests that were under way have failed by then, and no election has begun.
    scene.storm.pass(Duration::from_millis(500));
    network.shared().calls.clear();
    // If the leader had a seat, the next is elected as soon as its lease is over.
    scene.storm.pass(Duration::from_millis(1200));
    let calls = std::mem::take(&mut network.shared().calls);
    let by_gateways = calls.iter().filter(|((from, _), _)| *from < 3);
    let count: u64 = by_gateways.map(|(_, count)| count).sum();
    tell(format_args!("{count} calls by the nodes that the clients wait at"));
    assert!(count < 240, "{count} calls for 400 clients");
    assert_ne!(scene.leader(), leader);
}

fn machines_that_have_gone_stretch_no_time_out() {
    const MACHINES: usize = 510;
    const LEFT: usize = 12;
    let mut scene = crowd(MACHINES);
    let network = scene.storm.world.network.clone();
    let up = |scene: &mut Scene| scene.machines().iter().filter(|machine| machine.up).count();
    let start = now();
    network.shared().only_processes_die = true;
    (LEFT..MACHINES).for_each(|machine| scene.storm.hold(Fault::Crash(machine)));
    while up(&mut scene) > LEFT {
        assert!(now() - start < Duration::from_secs(100), "a loss goes unnoticed");
    }
    tell(format_args!("all are down after {:?}", now() - start));

    let leader = scene.leader();
    scene.user.machines.retain(|&machine| machine != leader);
    scene.storm.hold(Fault::Pause(leader));
    let (start, user) = (now(), scene.user.clone());
    let submit = async move { user.submit(&work(Plan::Wait, 1)).await };
    scene.job = scene.storm.complete("a job", submit);
    while !scene.status().stage.is_final() {}
    tell(format_args!("a job is saved after {:?}", now() - start));
    assert!(now() - start < Duration::from_secs(10));

    // Those that have gone may only be cut off, and have the leases of a cluster of their size.
    let revoke = async |node: Arc<Node>| {
        node.change("admin", Change::Void { user: "eve".into() }, Some(1)).await
    };
    let user = scene.user.clone();
    scene.storm.complete("a revocation", async move { user.ask(revoke).await }).unwrap();
    assert!(now() - start > 3 * LEASE);

    // Every time-out goes by the same slack as the heartbeats do.
    let leader = scene.leader();
    network.shared().calls.clear();
    scene.storm.pass(Duration::from_secs(10));
    let calls = std::mem::take(&mut network.shared().calls);
    for machine in (3..LEFT).filter(|&machine| machine != leader) {
        let count = calls.get(&(machine, leader));
        assert!(count >= Some(&9), "a node has called its leader {count:?} times in 10 s");
    }

    // A node that is cut off from the controllers is given up as soon as in a small cluster.
    let machines = scene.machines();
    let (controllers, others): (Vec<_>, _) = machines.iter().partition(|it| it.controller);
    let victim = machine_at(&others.iter().find(|it| it.up).unwrap().address);
    for controller in controllers {
        scene.storm.hold(Fault::Cut(victim, machine_at(&controller.address)));
    }
    scene.storm.pass(Duration::from_secs(6));
    assert_eq!(up(&mut scene), LEFT - 2);
}
