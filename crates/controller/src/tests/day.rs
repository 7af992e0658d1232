//! A lab's day: forty users, with chains of gradients, bursts, small jobs and jobs of six hours.

use super::express::foreseen;
use super::lab::{Lab, job};
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_protocol::*;
use std::collections::BTreeMap;

const HOUR: u64 = 3600;
const DAY: u64 = 8 * HOUR;
const USERS: u64 = 40;
const CORES: usize = 8;
/// The manual's limit on holding a machine, in seconds.
const HELD: u64 = 90;
/// Of the hours of a day, in which somebody does something.
const EVENTS_AN_HOUR: u64 = 20;

/// Gradients that follow one another.
struct Chain {
    user: String,
    spec: Spec,
    work_s: f64,
    left: u64,
    latest: JobId,
}

struct Day {
    lab: Lab,
    dice: Dice,
    machines: u64,
    chains: Vec<Chain>,
    /// The jobs that one machine can run, until they end.
    narrow: Vec<JobId>,
    /// Those that must start within so many seconds.
    prompt: Vec<(JobId, u64)>,
    /// For how long each machine has stood idle beside a job that it could run.
    idle: BTreeMap<Boot, u64>,
}

impl Day {
    fn submit(&mut self, user: &str, spec: Spec, work_s: f64) -> JobId {
        let bytes = spec.options.rank_bytes.unwrap() * u64::from(spec.ranks);
        let is_narrow = spec.layout.machines.is_none() && bytes <= 16 << 30;
        let id = self.lab.submit(user, foreseen(spec, work_s), work_s);
        self.narrow.extend(is_narrow.then_some(id));
        id
    }

    /// Most fit anywhere, and some need several machines, for their memory or by request.
    fn any_shape(&mut self) -> Spec {
        let wide = 2 + self.dice.below(self.machines - 1);
        let mut spec = match self.dice.below(8) {
            0 => job(64, 24 * wide),
            1 => Spec {
                layout: Layout { machines: Some(wide as usize), ..Layout::default() },
                ..job(64, 8)
            },
            _ => job(8 << self.dice.below(4), 1 + self.dice.below(12)),
        };
        spec.program = Upload::of(&self.dice.below(1000).to_le_bytes());
        spec
    }

    fn act(&mut self) {
        // A few users do most.
        let user = format!("u{}", self.dice.below(USERS).min(self.dice.below(USERS)));
        let is_new = self.lab.runs.values().all(|run| run.user != user);
        let spec = self.any_shape();
        match self.dice.below(20) {
            0 => _ = self.submit(&user, spec, (6 * HOUR * CORES as u64) as f64),
            1 | 2 => {
                for _ in 0..5 + self.dice.below(30) {
                    let work_s = 100 + self.dice.below(1000);
                    self.submit(&user, spec.clone(), work_s as f64);
                }
            }
            3..6 => {
                let spec = Spec { series: Some(self.lab.now.to_string()), ..spec };
                let (work_s, left) = ((100 + self.dice.below(2000)) as f64, self.dice.below(20));
                let latest = self.submit(&user, spec.clone(), work_s);
                self.chains.push(Chain { user, spec, work_s, left, latest });
            }
            6..12 => {
                let work_s = 100 + self.dice.below(10_000);
                let id = self.submit(&user, spec, work_s as f64);
                // The 2 s of waiting and the 20 s that are spared, and two ends of 30 s.
                self.prompt.extend((is_new && self.narrow.contains(&id)).then_some((id, HELD)));
            }
            _ => {
                let mut small = job(4, 1);
                small.options.rank_bytes = Some(16 << 20);
                let work_s = 1 + self.dice.below(20);
                let id = self.submit(&user, small, work_s as f64);
                self.prompt.extend(is_new.then_some((id, 2)));
            }
        }
    }

    fn tick(&mut self, seed: u64) {
        for mut chain in std::mem::take(&mut self.chains) {
            if self.lab.runs[&chain.latest].ended.is_some() {
                let Some(left) = chain.left.checked_sub(1) else { continue };
                chain.latest = self.submit(&chain.user, chain.spec.clone(), chain.work_s);
                chain.left = left;
            }
            self.chains.push(chain);
        }
        self.lab.tick();

        let Self { lab, narrow, prompt, idle, .. } = self;
        let at = format_args!("seed {seed}, at {} s", lab.now);
        narrow.retain(|id| lab.runs[id].ended.is_none());
        let could_run = narrow.iter().any(|id| lab.ledger.jobs[id].epoch().is_none());
        for Member { boot, .. } in lab.ledger.up() {
            let mut seats = lab.ledger.epochs().flat_map(|epoch| &epoch.seats);
            let is_idle = could_run && !seats.any(|it| it.boot == *boot && it.share.cores > 0);
            let seconds = idle.entry(*boot).or_default();
            *seconds = if is_idle { *seconds + 1 } else { 0 };
            assert!(*seconds <= HELD, "{at}: machine {boot} stands idle");
        }
        prompt.retain(|&(id, limit)| {
            assert!(lab.wait(id) <= limit, "{at}: a new user waits: {:?}", lab.runs[&id]);
            lab.runs[&id].started.is_none()
        });
    }
}

fn live_through(seed: u64) {
    let mut dice = Dice::new(seed, 0);
    let machines = 4 + dice.below(9);
    let (chains, narrow, prompt, idle) = Default::default();
    let mut day =
        Day { lab: Lab::new(machines, CORES), dice, machines, chains, narrow, prompt, idle };
    let mut spare_boots = 100..;
    while day.lab.now < DAY || day.lab.ledger.jobs.values().any(Job::is_live) {
        assert!(day.lab.now < 10 * DAY, "seed {seed}: some job never ends");
        if day.lab.now < DAY && day.dice.below(HOUR) < EVENTS_AN_HOUR {
            day.act();
        }
        if day.dice.below(2 * HOUR) == 0 {
            let lost = day.lab.ledger.up().nth(day.dice.below(machines) as usize).unwrap().boot;
            day.lab.apply(Command::Down(lost)).unwrap();
            day.lab.add_machine(spare_boots.next().unwrap(), CORES);
        }
        day.tick(seed);
    }
    // Each move costs a start, so a job must get far more than that between them.
    for run in day.lab.runs.values() {
        let lived = run.ended.unwrap() - run.started.unwrap();
        assert!(u64::from(run.moves) <= 3 + lived / 60, "seed {seed}: {run:?}");
    }
    let moves: u32 = day.lab.runs.values().map(|run| run.moves).sum();
    let used = day.lab.used.values().sum::<f64>() / (machines * CORES as u64 * day.lab.now) as f64;
    let (jobs, hours) = (day.lab.runs.len(), day.lab.now / HOUR);
    println!(
        "seed {seed}: {machines} machines, {jobs} jobs, {moves} moves, {hours} h, {used:.2} used"
    );
}

/// `EBBTIDE_DAYS` sets how many are tried.
#[test]
fn no_machine_stands_idle_and_no_newcomer_waits_in_a_labs_day() {
    let days = std::env::var("EBBTIDE_DAYS").map_or(2, |days| days.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..2 {
            scope.spawn(move || (first..days).step_by(2).for_each(live_through));
        }
    });
}
