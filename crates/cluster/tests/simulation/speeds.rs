//! Jobs on four machines whose speeds differ, and drift.

use crate::faults::Storm;
use crate::users::{Plan, User, Work, work_of};
use crate::worker::REPEAT_S;
use crate::world::{machine_at, now, tell};
use crate::{blocks, chance};
use ebbtide_model::{Arrays, Index, add_own_misfit, input, time_loop, trace};
use ebbtide_protocol::timeouts::SPEED_KEPT;
use ebbtide_protocol::{JobId, Stage, Status};
use ebbtide_runtime::{Goal, Options, Progress};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const MACHINES: usize = 4;
/// Seven for each machine, or four for one at half speed and eight for the rest.
const RANKS: usize = 28;
const STEPS: u64 = 400;
/// How much longer a job must take when one machine has half its speed.
const LEAST_SLOWDOWN: f64 = 8.0 / 7.0;

pub const SCENES: [(&str, fn()); 8] = [
    ("crawl", a_machine_that_crawls_gets_no_ranks_until_its_rating_lapses),
    ("uneven", a_slow_machine_costs_one_move_and_the_next_job_none),
    ("drift", a_job_moves_when_a_machine_slows_if_that_pays),
    ("late drift", a_slowness_is_noticed_before_a_move_has_become_too_dear),
    ("moments", a_moment_of_slowness_moves_nothing),
    ("seesaw", speeds_that_swing_cause_few_moves),
    ("squall", moves_and_faults_change_no_bit),
    ("gale", nor_do_faults_among_machines_that_crawl),
];

pub fn a_slow_machine_costs_one_move_and_the_next_job_none() {
    let mut lab = Lab::new();
    // A damaged halo also starts an epoch, which would be counted as a move.
    lab.storm.world.network.shared().workers.are_caches_sound = true;
    let usual = lab.run(|_, _| {});
    lab.slow_down(Some(chance::below(MACHINES)));
    let [first, next] = [(); 2].map(|()| lab.run(|_, _| {}));
    let are_blocks = blocks::ARE_USED.get();
    assert_eq!([usual.moves, first.moves, next.moves], [0, u32::from(!are_blocks), 0]);
    assert!(first.wait_s < 1.1 * LEAST_SLOWDOWN * usual.wait_s);
    assert!(next.wait_s < 1.03 * LEAST_SLOWDOWN * usual.wait_s);

    lab.slow_down(None);
    let [_, healed] = [(); 2].map(|()| lab.run(|_, _| {}));
    assert!(healed.moves == 0 && healed.wait_s < 1.03 * usual.wait_s);
    assert_eq!(lab.storm.world.network.shared().workers.preparations, 1);
}

/// With repeats, so that cuts slide in both passes.
pub fn slowness_that_wanders_starts_no_epoch() {
    crate::users::IS_CRAMPED.set(true);
    let (mut lab, mut shares) = (Lab::new(), BTreeSet::new());
    lab.storm.world.network.shared().workers.are_caches_sound = true;
    let run = lab.run(|lab, status| {
        shares.extend(status.efforts.first().map(|effort| effort.share.to_bits()));
        let victim = chance::below(MACHINES);
        let speed = |machine| if machine == victim { 0.4 } else { 1.0 };
        lab.storm.world.network.shared().workers.speeds = (0..MACHINES).map(speed).collect();
        lab.storm.pass(chance::millis(20_000..60_000));
    });
    assert!(run.moves == 0 && run.repeats > 0 && shares.len() > 2, "{run:?}, {}", shares.len());
}

/// The rating that it is left with costs the next job no machine, and the status shows who has what.
pub fn a_machine_that_has_crawled_gets_cells_again() {
    let (mut lab, victim) = (Lab::new(), chance::below(MACHINES));
    lab.storm.world.network.shared().workers.speeds[victim] = 0.2;
    let mut efforts = Vec::new();
    let mut note = |status: &Status| {
        if (0.05..0.5).contains(&status.progress.fraction) && status.efforts.len() == MACHINES {
            let seat = status.nodes.iter().position(|node| machine_at(node) == victim);
            assert!((status.efforts.iter().map(|it| it.share).sum::<f64>() - 1.0).abs() < 1e-9);
            efforts.push(status.efforts[seat.unwrap()].clone());
        }
    };
    lab.run(|_, status| note(status));
    lab.slow_down(None);
    assert_eq!(lab.run(|_, status| note(status)).moves, 0);
    let healed = &efforts[efforts.len() - 1];
    assert!(efforts.iter().any(|it| it.share < 0.12));
    assert!(
        healed.share > 0.15 && healed.computing_s > 0.0 && healed.waiting_s > 0.0,
        "{healed:?}"
    );
}

fn a_machine_that_crawls_gets_no_ranks_until_its_rating_lapses() {
    let mut lab = Lab::new();
    let workers_at_half = |lab: &mut Lab| {
        let mut count = 0;
        let run = lab.run(|lab, status| {
            if status.progress.fraction < 0.5 {
                count = lab.storm.world.network.shared().workers.running.len();
            }
        });
        (count, run.moves)
    };
    lab.storm.world.network.shared().workers.speeds[chance::below(MACHINES)] = 0.2;
    assert_eq!([(); 2].map(|()| workers_at_half(&mut lab)), [(3, 1), (3, 0)]);
    lab.slow_down(None);
    assert_eq!(workers_at_half(&mut lab), (4, 0));
    assert_eq!(lab.storm.world.network.shared().workers.preparations, 1);
}

fn a_job_moves_when_a_machine_slows_if_that_pays() {
    let mut lab = Lab::new();
    let (usual, victim) = (lab.run(|_, _| {}), chance::below(MACHINES));
    let from = |fraction: f64| {
        move |lab: &mut Lab, status: &Status| {
            lab.slow_down((status.progress.fraction > fraction).then_some(victim));
        }
    };
    let early = 0.05 + chance::below(35) as f64 / 100.0;
    let run = lab.run(from(early));
    assert_eq!(run.moves, 1);
    assert!(run.repeats <= usual.repeats + STEPS, "a move repeats no step twice");
    // Noticing takes some 50 steps, and this job has few. A core then has four ranks' repeats.
    let repeating_s = 4.0 * REPEAT_S * (run.repeats - usual.repeats) as f64;
    assert!(
        run.wait_s - repeating_s < (1.15 + (1.0 - early) * (LEAST_SLOWDOWN - 1.0)) * usual.wait_s
    );

    // Near the turn the snapshots may be worth more than a move, and staying doubles the rest.
    lab.storm.pass(SPEED_KEPT);
    let midway = 0.4 + chance::below(30) as f64 / 100.0;
    let run = lab.run(from(midway));
    assert!(run.moves <= 1 && run.wait_s < 1.02 * (2.0 - midway) * usual.wait_s);

    lab.storm.pass(SPEED_KEPT);
    assert_eq!(lab.run(from(0.97)).moves, 0);
}

/// This is the latest at which `drift` demands a move, which few of its seeds draw.
fn a_slowness_is_noticed_before_a_move_has_become_too_dear() {
    let (mut lab, victim) = (Lab::new(), chance::below(MACHINES));
    let run =
        lab.run(|lab, status| lab.slow_down((status.progress.fraction > 0.39).then_some(victim)));
    assert_eq!(run.moves, 1);
}

fn a_moment_of_slowness_moves_nothing() {
    let mut lab = Lab::new();
    let run = lab.run(|lab, _| {
        lab.slow_down(Some(chance::below(MACHINES)));
        lab.storm.pass(chance::millis(500..3000));
        lab.slow_down(None);
        lab.storm.pass(chance::millis(20_000..40_000));
    });
    assert_eq!(run.moves, 0);
}

/// It slows down just after the turn, when a move is dearest.
pub fn a_straggler_is_left_soon_and_once() {
    let (mut lab, victim) = (Lab::new(), chance::below(MACHINES));
    let [brief, lasting] = [5, 3000].map(|lasting_s| {
        let (mut since, mut kept_meanwhile) = (None, Vec::new());
        let run = lab.run(|lab, status| {
            since = since.or((status.progress.reversed_steps > 0).then(now));
            let is_slow = since.is_some_and(|at| now() < at + Duration::from_secs(lasting_s));
            // Besides the 10 s, the window that had begun must end.
            if is_slow
                && status.recoveries == 0
                && since.is_some_and(|at| now() > at + Duration::from_secs(15))
                && kept_meanwhile.last() != Some(&status.checkpoint)
                && (kept_meanwhile.is_empty() || !lab.is_moving(status.job))
            {
                kept_meanwhile.push(status.checkpoint);
            }
            lab.storm.world.network.shared().workers.speeds[victim] =
                if is_slow { 0.2 } else { 1.0 };
        });
        (run.moves, kept_meanwhile)
    });
    assert_eq!([brief.0, lasting.0], [0, 1]);
    assert!(lasting.1.len() <= 1, "it stayed after its next checkpoint");
}

/// Each swing lasts just about long enough to be believed.
fn speeds_that_swing_cause_few_moves() {
    let mut lab = Lab::new();
    let (usual, mut swings) = (lab.run(|_, _| {}), 0);
    let run = lab.run(|lab, _| {
        swings += 1;
        lab.slow_down(Some(swings % MACHINES));
        lab.storm.pass(chance::millis(20_000..60_000));
    });
    assert!(swings > 15 && run.moves <= 5, "{} moves for {swings} swings", run.moves);
    assert!(run.wait_s < 2.2 * usual.wait_s, "staying would take twice as long");
}

pub fn moves_and_faults_change_no_bit() {
    let mut lab = Lab::new();
    for _ in 0..2 {
        lab.run(|lab, _| lab.shake(|| 0.5 + chance::below(100) as f64 / 100.0));
    }
}

/// Some are so slow that they lose all their ranks. Such a job is not held to a time while faults last.
fn nor_do_faults_among_machines_that_crawl() {
    let mut lab = Lab::new();
    for _ in 0..2 {
        let calm = now() + Duration::from_secs(1500);
        lab.run(|lab, _| {
            if now() <= calm {
                lab.shake(|| 0.2 + chance::below(130) as f64 / 100.0);
            }
        });
    }
}

struct Lab {
    storm: Storm,
    user: User,
}

#[derive(Debug)]
struct Run {
    wait_s: f64,
    moves: u32,
    repeats: u64,
}

impl Lab {
    fn new() -> Self {
        let (storm, user) = Storm::new(MACHINES, 3, None);
        let mut lab = Self { storm, user };
        lab.slow_down(None);
        lab.storm.pass(Duration::from_secs(10));
        lab
    }

    /// All the others get their full speed.
    fn slow_down(&mut self, victim: Option<usize>) {
        let speed = |machine| if Some(machine) == victim { 0.5 } else { 1.0 };
        self.storm.world.network.shared().workers.speeds = (0..MACHINES).map(speed).collect();
    }

    /// A look can fall between the commit of a checkpoint and that of the move which began with it.
    fn is_moving(&mut self, job: JobId) -> bool {
        tell(format_args!("a second checkpoint shows, and no move yet"));
        self.storm.pass(Duration::from_millis(100));
        let user = self.user.clone();
        let look = async move { user.status(job, Duration::ZERO).await };
        self.storm.complete("a status", look).recoveries > 0
    }

    /// Draws new speeds, and brings faults a while later.
    fn shake(&mut self, speed: fn() -> f64) {
        let speeds = (0..MACHINES).map(|_| speed());
        self.storm.world.network.shared().workers.speeds = speeds.collect();
        self.storm.pass(chance::millis(5000..60_000));
        self.storm.rage(now() + chance::millis(0..10_000), 2);
    }

    /// Runs a gradient and checks its bits. `meddle` is called again and again until it is saved.
    fn run(&mut self, mut meddle: impl FnMut(&mut Self, &Status)) -> Run {
        let mut work =
            if blocks::ARE_USED.get() { blocks::work(Plan::Wait, RANKS, STEPS) } else { ring() };
        work.spec.layout.ranks_per_process = None;
        let (checksum, user) = (work.expected.clone().unwrap(), self.user.clone());
        let (start, job) =
            (now(), self.storm.complete("a submission", async move { user.submit(&work).await }));
        let mut repeats = 0;
        let status = loop {
            let user = self.user.clone();
            let status = self.storm.complete("a status", async move {
                user.status(job, Duration::from_secs(2)).await
            });
            if status.stage.is_final() {
                break status;
            }
            assert!(now() < start + Duration::from_secs(3000), "P4: the job does not end");
            repeats = status.progress.recomputed_steps;
            let steps = |at: Progress| at.forward_steps + at.reversed_steps;
            let (done, kept) = (steps(status.progress), status.checkpoint.map_or(0, steps));
            tell(format_args!("{done} steps are done, {kept} kept and {repeats} repeated"));
            meddle(self, &status);
        };
        assert_eq!(status.stage, Stage::Saved);
        let (run, user) = (
            Run { wait_s: (now() - start).as_secs_f64(), moves: status.recoveries, repeats },
            self.user.clone(),
        );
        self.storm.complete("the result", async move { user.result("user", job, &checksum).await });
        tell(format_args!("{run:?}"));
        run
    }
}

pub fn ring() -> Work {
    let x: Vec<_> = (0..RANKS).map(|_| chance::below(1000) as f64 / 1000.0).collect();
    let program = trace(RANKS, Arc::new(Arrays::default().with("x", &[RANKS], &x[..])), |comm| {
        let x = input("x").read_part(&[Index::At(comm.rank() as isize)]);
        add_own_misfit(time_loop(STEPS, x, |u, _| {
            comm.send(u, (comm.rank() + 1) % RANKS, 0);
            let behind = comm.irecv(&u.ty(), (comm.rank() + RANKS - 1) % RANKS, 0);
            u + 0.01 * x * (u * behind.wait().data).sin()
        }));
    });
    let options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        machine_bytes: Some(1 << 30),
        free_disk_bytes: Some(1 << 40),
        compiled: false,
        ..Options::default()
    };
    work_of(&program.unwrap(), x, options)
}
