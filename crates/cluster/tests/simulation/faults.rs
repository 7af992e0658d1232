//! One run: a storm of faults, then calm, in which everything must finish and heal.

use crate::chance;
use crate::disk::{Contents, Disk};
use crate::excuses::{Excuses, REJOINING};
use crate::users::User;
use crate::world::{World, now, tell};
use ebbtide_node::Node;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub const STORM: Duration = Duration::from_secs(50);
const CALM: Duration = Duration::from_secs(180);
const LABEL_BYTES: usize = 128;
pub const RESULT_FOLDER_END: &str = "-ffffffffffffffff/";

thread_local! {
    /// When a log was last wiped, damaged or put back.
    pub static LAST_LOG_LOSS: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Whether a node has been asked to stop, which may leave the controllers fewer.
    pub static HAS_STOPPED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Crash(usize),
    Leave(usize),
    PowerCut,
    Pause(usize),
    KillWorker,
    PauseWorker,
    Isolate(usize),
    Cut(usize, usize),
    OneWayCut(usize, usize),
    FullDisk(usize),
    ClockJump(usize),
    Flaky,
    /// These destroy data, so in one run they all hit the same machine.
    Loss(Loss),
}

#[derive(Clone, Copy, Debug)]
pub enum Loss {
    Wipe,
    FlipInStore,
    FlipInLog,
    OldDisk,
    OldDiskInPowerCut,
}

pub struct Storm {
    pub world: World,
    excuses: Arc<Excuses>,
    /// `None` where the promises do not cover the loss of a disk.
    victim: Option<usize>,
    has_lost_data: bool,
    /// Whether a log may go back in the midst of other faults, and so be forgotten for a while.
    pub is_reckless: bool,
    /// Whether another machine is then off for minutes.
    pub has_late_witnesses: bool,
    backups: Vec<Contents>,
    /// When each machine was last off, or at an end of a cut.
    last_away: BTreeMap<usize, Duration>,
    /// Each with the time at which it ends.
    active: Vec<(Fault, Duration)>,
}

pub fn simulate() {
    let shapes = [(1, 1), (3, 1), (3, 3), (3, 3), (4, 3), (5, 3), (5, 5), (6, 5)];
    let (machines, controllers) = shapes[chance::below(shapes.len())];
    let at_once = 1 + chance::below(3);
    tell(format_args!("{machines} machines, {controllers} controllers, {at_once} faults at once"));
    let first = usize::from(controllers == 1);
    let victim =
        (machines > 1 && !chance::one_in(3)).then(|| first + chance::below(machines - first));
    let (mut storm, mut user) = Storm::new(machines, controllers, victim);
    let users = (0..3).map(|_| storm.world.outside.spawn(user.clone().work_until(STORM)));
    let users: Vec<_> = users.collect();
    if chance::one_in(3) {
        storm.world.outside.spawn(user.clone().chatter_until(STORM));
    }

    storm.rage(STORM, at_once);
    let promises = storm.complete("P4: the jobs finish", futures::future::join_all(users));
    let promises: Vec<_> = promises.into_iter().flat_map(Result::unwrap).collect();
    let (repairman, kept) = (user.clone(), promises.clone());
    storm.complete("repair", async move { repairman.await_repair(&kept).await });
    storm.pass_until("clean-up", |storm| {
        let workers = storm.world.network.shared().workers.running.len();
        let uploads = storm.excuses.uploads.lock().unwrap();
        let compiled = storm.world.network.shared().workers.compiled.clone();
        let names = |path: &str| uploads.iter().chain(&compiled).any(|hash| path.contains(hash));
        // What was compiled stays in its program's folder, under a label that holds its blob's name.
        let folder = |path: &str| path.split('/').next().map(str::to_owned);
        let mut folders = BTreeSet::new();
        for disk in user.disks.iter() {
            folders
                .extend(disk.state().contents.files.keys().filter(|p| names(p)).map(|p| folder(p)));
        }
        // One transcript of the ledger stays too.
        let mut paths =
            user.disks.iter().flat_map(|d| d.state().contents.files.clone().into_keys());
        let transcript = paths.find(|path| path.starts_with("log.")).map(|path| folder(&path));
        let is_kept = |path: &str, len: usize| {
            if transcript == Some(folder(path)) {
                return true;
            }
            let is_label = len <= LABEL_BYTES && folders.contains(&folder(path));
            names(path) || is_label || path.contains(RESULT_FOLDER_END) || !path.contains('/')
        };
        let is_clean = |disk: &Disk| {
            disk.state().contents.files.iter().all(|(path, file)| is_kept(path, file.len()))
        };
        workers == 0 && user.disks.iter().all(is_clean)
    });
    if machines >= 3 {
        storm.pass(Duration::from_secs(5));
        let first = chance::below(machines);
        for machine in [first, (first + 1 + chance::below(machines - 1)) % machines] {
            tell(format_args!("machine {machine} is destroyed"));
            storm.hold(Fault::Crash(machine));
            // A real client passes over a silent node within a moment.
            user.machines.retain(|&other| other != machine);
        }
        storm.complete("P3: results outlive any two machines", async move {
            // It is refused if the controllers that are left have a leader.
            _ = user
                .ask(async |node: Arc<Node>| node.salvage("admin", Vec::new(), false).await)
                .await;
            for (job, checksum) in promises {
                user.result("admin", job, &checksum).await;
            }
        });
    }
}

impl Storm {
    pub fn new(machines: usize, controllers: usize, victim: Option<usize>) -> (Self, User) {
        let (world, excuses) = (World::new(machines, controllers), Arc::<Excuses>::default());
        let user = User {
            name: "user",
            machines: (0..machines).collect(),
            network: world.network.clone(),
            disks: world.machines.iter().map(|machine| machine.disk.clone()).collect(),
            controllers,
            excuses: excuses.clone(),
        };
        let (backups, last_away, active) = Default::default();
        (
            Self {
                world,
                excuses,
                victim,
                has_lost_data: false,
                is_reckless: false,
                has_late_witnesses: false,
                backups,
                last_away,
                active,
            },
            user,
        )
    }

    pub fn rage(&mut self, end: Duration, at_once: usize) {
        while now() < end {
            self.pass(chance::millis(100..5000));
            if self.active.len() < at_once {
                let fault = self.choose();
                self.begin(fault);
            }
        }
        self.pass_until("the faults end", |storm| storm.active.is_empty());
    }

    /// Begins a fault that lasts until the storm relents.
    pub fn hold(&mut self, fault: Fault) {
        self.begin(fault);
        self.active.last_mut().unwrap().1 = Duration::MAX;
    }

    pub fn relent(&mut self) {
        self.active.clear();
    }

    fn choose(&self) -> Fault {
        let count = self.world.machines.len();
        let one = chance::below(count);
        let other = (one + 1 + chance::below(count.max(2) - 1)) % count;
        let losses = [
            Loss::Wipe,
            Loss::FlipInStore,
            Loss::FlipInLog,
            Loss::OldDisk,
            Loss::OldDiskInPowerCut,
        ];
        match chance::below(18) {
            0..=2 => Fault::Crash(one),
            3 => Fault::Leave(one),
            4 => Fault::PowerCut,
            5 | 6 => Fault::Pause(one),
            7 => Fault::KillWorker,
            8 => Fault::PauseWorker,
            9 if count > 1 => Fault::Isolate(one),
            10 if count > 1 => Fault::Cut(one, other),
            11 if count > 1 => Fault::OneWayCut(one, other),
            12 => Fault::FullDisk(one),
            13 => Fault::ClockJump(one),
            14 => Fault::Flaky,
            _ if self.victim.is_some() => Fault::Loss(losses[chance::below(losses.len())]),
            _ => Fault::Crash(one),
        }
    }

    pub fn begin(&mut self, fault: Fault) {
        let mut lasts = chance::millis(200..14_000) * if chance::one_in(6) { 4 } else { 1 };
        tell(format_args!("{fault:?} for {lasts:?}"));
        let network = self.world.network.clone();
        let everyone = 0..self.world.machines.len();
        match fault {
            Fault::Crash(machine) => self.world.cut_power(machine),
            Fault::Leave(machine) => {
                HAS_STOPPED.set(true);
                self.world.ask_to_leave(machine)
            }
            Fault::PowerCut => everyone.for_each(|machine| self.world.cut_power(machine)),
            Fault::KillWorker | Fault::PauseWorker => {
                let running = &mut network.shared().workers.running;
                let which = chance::below(running.len().max(1));
                match (running.values_mut().nth(which), fault) {
                    (Some(worker), Fault::KillWorker) => worker.doomed = true,
                    (Some(worker), _) => worker.frozen_turns = lasts.as_millis() as u32 / 100,
                    (None, _) => {}
                }
                lasts = Duration::ZERO;
            }
            Fault::ClockJump(machine) => {
                let error_s = (chance::below(7200) as i64 - 3600) * [1, 48][chance::below(2)];
                (network.shared().clock_errors_s[machine], lasts) = (error_s, Duration::ZERO);
            }
            Fault::Loss(loss) => return self.lose(loss),
            _ => {}
        }
        self.active.push((fault, now() + lasts));
    }

    fn lose(&mut self, loss: Loss) {
        let victim = self.victim.unwrap();
        self.has_lost_data = true;
        let disk = self.world.machines[victim].disk.clone();
        if let Loss::FlipInStore = loss {
            return disk.state().contents.damage_file(|_| true);
        }
        // A log that has silently gone back is made good at once only if the other controllers are
        // there. Damage to the newest commit can have that effect too.
        let silent = !matches!(loss, Loss::Wipe) && !self.is_reckless;
        if silent {
            self.pass_until("the faults end", |storm| storm.active.is_empty());
            self.pass(Duration::from_secs(1));
        }
        match loss {
            Loss::OldDiskInPowerCut => {
                // The victim and those that missed the news are a majority, and could outvote it.
                let others = (0..self.world.controllers).filter(|&other| other != victim);
                let behind = others.cycle().skip(chance::below(4)).take(self.world.controllers / 2);
                let end = now() + Duration::from_secs(8);
                self.active.extend(behind.map(|machine| (Fault::Isolate(machine), end)));
                self.pass(end - now());
                (0..self.world.machines.len()).for_each(|machine| self.world.cut_power(machine));
            }
            _ => self.world.cut_power(victim),
        }
        if self.has_late_witnesses {
            let count = self.world.machines.len();
            let witness = (victim + 1 + chance::below(count - 1)) % count;
            self.world.cut_power(witness);
            self.active.push((Fault::Crash(witness), now() + chance::millis(60_000..160_000)));
        }
        tell(format_args!("machine {victim} suffers {loss:?}"));
        LAST_LOG_LOSS.set(now());
        let mut state = disk.state();
        match loss {
            Loss::FlipInLog => state.contents.damage_log(),
            Loss::Wipe => state.contents = Contents::default(),
            _ => state.contents = self.backups[chance::below(self.backups.len())].clone(),
        }
        state.contents.lose_power();
        drop(state);
        if silent {
            self.pass(Duration::from_secs(8));
        }
    }

    /// Lets time pass. A node that no fault keeps down is started again, as by a service manager.
    pub fn pass(&mut self, time: Duration) {
        if let Some(victim) = self.victim.filter(|_| now() < STORM) {
            self.backups.push(self.world.machines[victim].disk.state().contents.clone());
        }
        let end = now() + time;
        while now() < end {
            self.active.retain(|&(_, end)| now() < end);
            self.apply();
            self.world.tick();
        }
    }

    fn apply(&mut self) {
        let count = self.world.machines.len();
        let (mut down, mut paused, mut full) =
            (vec![false; count], vec![false; count], vec![false; count]);
        let network = self.world.network.clone();
        let mut shared = network.shared();
        (shared.cuts, shared.flaky) = Default::default();
        for &(fault, _) in &self.active {
            match fault {
                Fault::Crash(machine) | Fault::Leave(machine) => down[machine] = true,
                Fault::PowerCut => down.fill(true),
                Fault::Pause(machine) => paused[machine] = true,
                Fault::Isolate(a) => shared
                    .cuts
                    .extend((0..count).filter(|&b| b != a).flat_map(|b| [(a, b), (b, a)])),
                Fault::Cut(a, b) => shared.cuts.extend([(a, b), (b, a)]),
                Fault::OneWayCut(a, b) => _ = shared.cuts.insert((a, b)),
                Fault::FullDisk(machine) => full[machine] = true,
                Fault::Flaky => shared.flaky = true,
                _ => {}
            }
        }
        let lonely = self.active.iter().filter_map(|&(fault, _)| match fault {
            Fault::Isolate(machine) | Fault::Cut(machine, _) | Fault::OneWayCut(machine, _) => {
                Some(machine)
            }
            _ => None,
        });
        let off = (0..count).filter(|&it| down[it] || paused[it] || !self.world.is_running(it));
        let harmed = self.victim.filter(|_| self.has_lost_data);
        let away = BTreeSet::from_iter(lonely.chain(off).chain(harmed));
        // Either end of a cut may be the one that is done without.
        let far_ends = self.active.iter().filter_map(|&(fault, _)| match fault {
            Fault::Cut(_, machine) | Fault::OneWayCut(_, machine) => Some(machine),
            _ => None,
        });
        self.last_away.extend(away.iter().copied().chain(far_ends).map(|it| (it, now())));
        self.last_away.retain(|_, at| now() < *at + REJOINING);
        if !away.is_empty() && !shared.workers.written.is_empty() && self.excuses.are_wanted() {
            let disks = Vec::from_iter(self.world.machines.iter().map(|it| &it.disk));
            if away.len() > 1 {
                self.excuses.note_absence(self.last_away.keys().copied().collect(), &disks);
            } else {
                self.excuses.note_unreadable(away, &disks);
            }
        }
        drop(shared);
        for machine in 0..count {
            self.world.machines[machine].paused = paused[machine];
            self.world.machines[machine].disk.state().full = full[machine];
            if !down[machine] && !self.world.is_running(machine) && chance::one_in(20) {
                self.world.start(machine);
            }
        }
    }

    pub fn pass_until(&mut self, goal: &str, reached: impl Fn(&Self) -> bool) {
        let start = now();
        while !reached(self) {
            assert!(now() < start + CALM, "{goal}: not within {CALM:?}");
            self.pass(Duration::from_millis(500));
        }
        tell(format_args!("done: {goal}"));
    }

    pub fn complete<T: Send + 'static>(
        &mut self,
        goal: &str,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let task = self.world.outside.spawn(task);
        self.pass_until(goal, |_| task.is_finished());
        self.world.outside.block_on(task).unwrap()
    }
}
