//! The real ledger and scheduler, with jobs that only take time. Hours pass in a moment.

use super::{member, spec};
use crate::ledger::*;
use crate::schedule::SoftState;
use crate::{Beat, EpochStatus, MoveReason, StoreStatus};
use ebbtide_protocol::*;
use ebbtide_store::{Blob, Group, Hash};
use std::collections::BTreeMap;
use std::time::Duration;

pub const GIB: u64 = 1 << 30;

/// What became of a job, in seconds.
#[derive(Clone, Debug, Default)]
pub struct Run {
    pub user: String,
    /// In seconds of one core.
    left: f64,
    pub submitted: u64,
    pub started: Option<u64>,
    pub ended: Option<u64>,
    pub seats: Vec<Seat>,
    pub moves: u32,
    /// Whether it takes no notice when it is asked to move.
    pub is_deaf: bool,
}

#[derive(Default)]
pub struct Lab {
    pub ledger: Ledger,
    soft_state: SoftState,
    pub now: u64,
    pub runs: BTreeMap<JobId, Run>,
    /// The seconds of one core that each user has had.
    pub used: BTreeMap<String, f64>,
    pub are_disks_full: bool,
    jobs: u64,
    era: Option<Era>,
}

/// A job that is like no other, of `ranks` ranks that need `gib` together.
pub fn job(ranks: u32, gib: u64) -> Spec {
    let mut spec = spec(ranks);
    spec.options.rank_bytes = Some(gib * GIB / u64::from(ranks));
    spec
}

impl Lab {
    /// Each core has 4 GiB.
    pub fn new(machines: u64, cores: usize) -> Self {
        let mut lab = Self::default();
        (1..=machines).for_each(|boot| lab.add_machine(boot, cores));
        lab
    }

    pub fn add_machine(&mut self, boot: Boot, cores: usize) {
        self.apply(Command::Join(member(boot, cores, 4 * GIB * cores as u64))).unwrap();
    }

    pub fn apply(&mut self, command: Command) -> Result<Applied> {
        let (entry, stamp) =
            ((self.era, self.ledger.history.index + 1), 1_000_000 * (1 + self.now));
        self.ledger.in_era(entry, command, |ledger, command| ledger.apply(stamp, command))
    }

    /// Until then it has no eras, like the first releases.
    pub fn lead(&mut self, era: Era) {
        self.era = Some(era);
    }

    /// The new leader knows only the ledger.
    pub fn elect(&mut self) {
        self.soft_state = SoftState::default();
    }

    pub fn change(&mut self, user: &str, change: Change) -> Result<()> {
        self.apply(Command::Change(user.into(), change, None)).map(drop)
    }

    pub fn allow(&mut self, user: &str, allowance: Allowance) {
        self.change("admin", Change::Allow { user: Some(user.into()), allowance, reset: false })
            .unwrap();
    }

    /// Gives the job an input of its own, of `bytes`.
    pub fn vary(&mut self, mut spec: Spec, bytes: u64) -> Spec {
        self.jobs += 1;
        let upload = Upload { hash: Hash::of(&self.jobs.to_le_bytes()), len: bytes };
        spec.inputs.insert(
            "x".into(),
            InputSpec { shape: vec![bytes as usize / 8], upload, streamed: None },
        );
        spec
    }

    pub fn offer(
        &mut self,
        user: &str,
        spec: &Spec,
        searched: Option<(JobId, Blob)>,
    ) -> Result<JobId> {
        self.apply(Command::Pin(user.into(), spec.uploads().collect()))?;
        let blobs = spec.uploads().map(|upload| self.ledger.pinned(upload).unwrap()).collect();
        let spec = spec.clone().into();
        match self.apply(Command::Submit {
            user: user.into(),
            spec,
            blobs,
            searched,
            owned: None,
        })? {
            Applied::Submitted(job) => Ok(job),
            other => panic!("{other:?}"),
        }
    }

    /// `work` is in seconds of one core.
    pub fn submit(&mut self, user: &str, spec: Spec, work: f64) -> JobId {
        let spec = self.vary(spec, 8);
        let job = self.offer(user, &spec, None).unwrap();
        self.runs.insert(
            job,
            Run { user: user.into(), left: work, submitted: self.now, ..Run::default() },
        );
        job
    }

    pub fn wait(&self, job: JobId) -> u64 {
        self.runs[&job].started.unwrap_or(self.now) - self.runs[&job].submitted
    }

    /// Why it is not running.
    pub fn note(&self, job: JobId) -> &str {
        self.soft_state.waits.get(&job).map_or("", |note| note)
    }

    pub fn pass(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.tick());
    }

    pub fn finish(&mut self, job: JobId, within: u64) {
        let deadline = self.now + within;
        while self.runs[&job].ended.is_none() {
            assert!(self.now < deadline, "{:?}", self.runs[&job]);
            self.tick();
        }
    }

    pub fn save(&mut self, job: JobId, epoch: Stamp, len: u64) -> Blob {
        let result = Blob {
            group: Group { lease: epoch, serial: RESULT_SERIAL },
            hash: Hash([0; 32]),
            len,
            home: None,
        };
        let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
        self.apply(Command::Report(job, epoch, saved)).unwrap();
        result
    }

    pub fn interrupt(&mut self, job: JobId, cause: Cause) {
        let epoch = self.ledger.jobs[&job].epoch().expect("the job runs").id;
        let setback = Setback { reason: String::new(), cause };
        self.apply(Command::Report(job, epoch, Report::Interrupted(setback))).unwrap();
    }

    /// One second. The scheduler has its say once jobs have ended, and so before their users can react.
    pub fn tick(&mut self) {
        self.decide();
        self.now += 1;
        self.soft_state.detector.now += 10;
        let running =
            self.ledger.jobs.iter().filter_map(|(&id, job)| Some((id, job.epoch()?.clone())));
        for (id, epoch) in running.collect::<Vec<_>>() {
            let (run, cores) = (self.runs.get_mut(&id).unwrap(), epoch.cores_used() as f64);
            run.left -= cores;
            *self.used.entry(run.user.clone()).or_default() += cores;
            let is_drained =
                epoch.seats.iter().any(|s| self.ledger.notices.drained.contains_key(&s.address));
            let move_reason = self.soft_state.move_reason(epoch.id).filter(|_| !run.is_deaf);
            if run.left <= 0.0 {
                run.ended = Some(self.now);
                self.save(id, epoch.id, 8);
            } else if (is_drained || move_reason.is_some()) && run.left > 30.0 * cores {
                run.moves += u32::from(move_reason == Some(MoveReason::Share));
                self.interrupt(id, if is_drained { Cause::Departure } else { Cause::Moved });
            }
        }
        self.decide();
    }

    fn decide(&mut self) {
        let (progress, steps, note, spent, busiest_s, efforts) = Default::default();
        let running =
            EpochStatus { stage: Stage::Running, progress, steps, note, spent, busiest_s, efforts };
        for member in self.ledger.up() {
            self.soft_state.hear(&Beat {
                is_sure: true,
                bulletin: Default::default(),
                transcripts: Vec::new(),
                member: member.clone(),
                former: Default::default(),
                is_named: false,
                leaving: false,
                roster_stamp: 0,
                store_status: StoreStatus { is_full: self.are_disks_full, ..Default::default() },
                wall_clock: Duration::ZERO,
                epochs: self.ledger.epochs().map(|it| (it.id, Some(running.clone()))).collect(),
                round_trip: None,
                speed: 1.0,
                hold: Duration::ZERO,
            });
        }
        let mut commands = Vec::new();
        loop {
            if commands.is_empty() {
                commands = self.soft_state.decide(&self.ledger);
            }
            let Some(command) = commands.pop().or_else(|| self.pause_a_search()) else { return };
            self.apply(command.clone()).unwrap();
            if let Command::Begin { job, seats, .. } = command {
                assert!(
                    seats.iter().all(|s| !self.ledger.notices.drained.contains_key(&s.address))
                );
                let run = self.runs.get_mut(&job).unwrap();
                run.started.get_or_insert(self.now);
                run.seats = seats;
                self.check_that_nothing_is_given_twice();
            }
        }
    }

    /// It has no step to end first.
    fn pause_a_search(&self) -> Option<Command> {
        self.ledger.jobs.iter().filter(|(_, job)| job.is_search()).find_map(|(&id, job)| {
            let epoch = job.epoch()?.id;
            self.soft_state.move_reason(epoch)?;
            let setback = Setback { reason: String::new(), cause: Cause::Moved };
            Some(Command::Report(id, epoch, Report::Interrupted(setback)))
        })
    }

    fn check_that_nothing_is_given_twice(&self) {
        for Member { boot, capacity, .. } in self.ledger.up() {
            let seats = self.ledger.epochs().flat_map(|epoch| &epoch.seats);
            let shares = seats.filter(|seat| seat.boot == *boot).map(|seat| seat.share);
            let (cores, bytes) =
                shares.fold((0, 0), |all, s| (all.0 + s.cores, all.1 + s.memory_bytes));
            assert!(cores <= capacity.cores && bytes <= capacity.memory_bytes, "machine {boot}");
        }
    }
}
