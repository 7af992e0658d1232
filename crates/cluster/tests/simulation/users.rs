//! Users, who check everything that they are told against the promises.

use crate::disk::Disk;
use crate::excuses::Excuses;
use crate::world::{Network, now, tell};
use crate::{blocks, chance};
use bytes::Bytes;
use ebbtide_ir::{AsClasses, Program};
use ebbtide_model::{
    ANY, Arrays, Index, Traced, add_own_misfit, check, input, record, time_loop, trace,
};
use ebbtide_node::Node;
use ebbtide_protocol::*;
use ebbtide_runtime::{self as runtime, Goal, Local, Options, PlannedJob, Tensor};
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RANKS: usize = 6;
pub const STEPS: u64 = 24;
pub const HOLD: Duration = Duration::from_millis(400);
pub const CRAMPED_BYTES: u64 = 1000 << 10;

thread_local!(pub static IS_CRAMPED: Cell<bool> = const { Cell::new(false) });

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plan {
    Wait,
    Cancel,
    /// The inputs make the model fail its own check.
    Fail,
    /// The model records so much that its outputs go to disk.
    Record,
}

#[derive(Clone)]
pub struct User {
    pub name: &'static str,
    pub network: Network,
    pub disks: Vec<Disk>,
    pub controllers: usize,
    pub excuses: Arc<Excuses>,
    /// The machines that it asks.
    pub machines: Vec<usize>,
}

/// A result that a user has been given, and its checksum.
pub type Promise = (JobId, String);

pub struct Work {
    pub spec: Spec,
    pub uploads: [Bytes; 2],
    pub expected: Result<String, runtime::Error>,
}

impl Work {
    pub fn reusable(self) -> Self {
        Self { spec: Spec { fresh: None, ..self.spec }, ..self }
    }
}

/// All jobs have the same program, so that only their inputs tell their results apart.
pub fn work(plan: Plan, steps: u64) -> Work {
    if blocks::ARE_USED.get() {
        return blocks::work(plan, RANKS, steps);
    }
    let needs_disk = IS_CRAMPED.get() && chance::one_in(3);
    let steps = if needs_disk { 3 * steps } else { steps };
    let x: Vec<_> = (0..RANKS).map(|_| chance::below(1000) as f64 / 1000.0).collect();
    let x = [&x[..], &[if plan == Plan::Fail { steps / 2 } else { steps } as f64]].concat();
    let (shape, is_cramped) = (vec![x.len()], IS_CRAMPED.get());
    let program = trace(RANKS, Arc::new(Arrays::default().with("x", &shape, &x[..])), |comm| {
        let read = |index: usize| input("x").read_part(&[Index::At(index as isize)]);
        let (x, last_good_step) = (read(comm.rank()), read(RANKS));
        // A message crosses every step boundary, and so every checkpoint.
        let pass_on = |x: Traced| {
            comm.send(x, (comm.rank() + 1) % RANKS, 0);
            comm.irecv(&x.ty(), ANY, 0)
        };
        let start = if is_cramped { x.broadcast_to(&[4096]) } else { x };
        let (end, last) = time_loop(steps, (start, pass_on(x)), |(u, request), n| {
            check(last_good_step.gt(n), "the model has had enough");
            let u = u + 0.1 * x * (u * request.wait().data).sin();
            // A sum that lags is held for its batch of turns when a fault or a checkpoint comes.
            check(comm.sum(u).abs().gt(-1.0), "the state is not a number");
            if plan == Plan::Record && comm.rank() == 0 {
                record("u", u.broadcast_to(&[512]));
            }
            (u, pass_on(if is_cramped { u.mean() } else { u }))
        });
        add_own_misfit(end * last.wait().data);
    });
    let program = program.unwrap();
    let mut options = Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        rank_bytes: is_cramped.then_some(CRAMPED_BYTES),
        machine_bytes: Some(1 << 30),
        free_disk_bytes: Some(1 << 40),
        compiled: false,
        ..Options::default()
    };
    if needs_disk {
        let refused =
            runtime::prepare(&program, &Options { rank_bytes: Some(1), ..options.clone() });
        let Err(runtime::Error::Refused(refusal)) = refused else { panic!("one byte was enough") };
        options.rank_bytes = Some(refusal.least_bytes);
    }
    let keeps = |PlannedJob { plan, .. }| {
        if needs_disk { plan.disk_snapshots > 0 } else { plan.keeps_payloads }
    };
    let networked = Options { networked: true, ..options.clone() };
    assert!(!is_cramped || runtime::prepare(&program, &networked).is_ok_and(keeps));
    work_of(&program, x, options)
}

/// The program has one input, named `x`.
pub fn work_of(program: &Program, x: Vec<f64>, options: Options) -> Work {
    let shape = program.inputs["x"].shape.to_vec();
    let uploads = [
        Bytes::from(ebbtide_protocol::sealed::PROGRAM.encode(&program.as_classes())),
        x.iter().flat_map(|x| x.to_le_bytes()).collect(),
    ];
    let inputs = [("x".into(), Tensor { shape: shape.clone(), elements: x }.into())].into();
    let local = Local { threads: Some(1), ..Local::default() };
    let expected = runtime::run(program, &inputs, &options, &local).map(|o| o.checksum());
    let spec = Spec {
        forecast: None,
        program: Upload::of(&uploads[0]),
        ranks: program.ranks.len() as u32,
        inputs: [(
            "x".into(),
            InputSpec { shape, upload: Upload::of(&uploads[1]), streamed: None },
        )]
        .into(),
        options,
        layout: Layout {
            threads: Some(2),
            ranks_per_process: chance::one_in(3).then_some(1),
            ..Layout::default()
        },
        fresh: chance::one_in(2).then(chance::any),
        detached: true,
        request: None,
        series: None,
        names: Default::default(),
        numerics: runtime::numerics_version(),
        planned_bytes: 0,
        accepted_with: None,
        search: None,
        asked_by: None,
        kind: None,
    };
    Work { spec, uploads, expected }
}

/// Uploads those that the node lacks.
pub async fn send(node: &Node, user: &str, uploads: [Bytes; 2]) -> Result<()> {
    let names = Vec::from_iter(uploads.iter().rev().map(|bytes| Upload::of(bytes)));
    let missing = node.reserve(user, names).await?;
    for bytes in uploads.into_iter().filter(|b| missing.contains(&Upload::of(b))) {
        node.upload(user, Upload::of(&bytes).hash, bytes).await?;
    }
    Ok(())
}

impl User {
    /// Asks one node after another, for as long as none can answer.
    pub async fn ask<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: impl FnOnce(Arc<Node>) -> F + Clone + Send + 'static,
    ) -> Result<T> {
        loop {
            let machine = self.machines[chance::below(self.machines.len())];
            let visit = self.network.visit(None, machine, request.clone());
            match timeout(Duration::from_secs(20), visit).await {
                Ok(Ok(Err(Error::Unavailable(_))) | Err(_)) | Err(_) => {
                    sleep(chance::millis(0..300)).await
                }
                Ok(Ok(answer)) => return answer,
            }
        }
    }

    pub async fn submit(&self, work: &Work) -> JobId {
        self.offer(work, true).await.unwrap()
    }

    /// Tries until the job is accepted, or is refused and not to be followed.
    pub async fn offer(&self, work: &Work, is_followed: bool) -> Result<JobId> {
        let (name, request) = (self.name, Some(chance::any()));
        loop {
            let (spec, uploads) = (Spec { request, ..work.spec.clone() }, work.uploads.clone());
            let submit = async move |node: Arc<Node>| {
                send(&node, name, uploads).await?;
                node.submit(name, spec, is_followed).await
            };
            match self.ask(submit).await {
                Ok(status) => return Ok(status.job),
                Err(refusal @ (Error::Refused(_) | Error::Job(runtime::Error::Refused(_))))
                    if !is_followed =>
                {
                    return Err(refusal);
                }
                Err(error) => tell(format_args!("a submission failed: {error}")),
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub async fn submit_long_job(self) -> JobId {
        self.submit(&work(Plan::Wait, 100 * STEPS)).await
    }

    pub async fn status(&self, job: JobId, hold: Duration) -> Status {
        let name = self.name;
        let status = self.ask(async move |node: Arc<Node>| node.status(name, job, hold).await);
        status.await.expect("P4: a job that was accepted is never forgotten")
    }

    /// Makes the log so long that it is cut, and that a controller may need a snapshot to catch up.
    pub async fn chatter_until(self, end: Duration) {
        while now() < end {
            let reserve =
                || self.ask(async |node: Arc<Node>| node.reserve("user", Vec::new()).await);
            futures::future::try_join_all((0..5).map(|_| reserve())).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    }

    pub async fn work_until(self, end: Duration) -> Vec<Promise> {
        let mut promises = Vec::new();
        while now() < end {
            sleep(chance::millis(0..8000)).await;
            let plan = [Plan::Wait, Plan::Wait, Plan::Cancel, Plan::Fail][chance::below(4)];
            promises.extend(self.pursue(plan).await);
        }
        promises
    }

    /// Returns once the job has ended as it should.
    pub async fn pursue(&self, plan: Plan) -> Option<Promise> {
        let work = work(plan, STEPS);
        let hashes = work.spec.uploads().map(|upload| upload.hash.to_string());
        self.excuses.uploads.lock().unwrap().extend(hashes);
        let promised = self.promised_copies().await;
        let job = self.submit(&work).await;
        tell(format_args!("job {job} is accepted; its user will {plan:?}"));
        if plan == Plan::Cancel {
            sleep(chance::millis(0..12_000)).await;
            let cancel =
                self.insist(async move |node: Arc<Node>| node.cancel("user", job, None).await);
            if let cancelled @ Stage::Failed(_) = cancel.await.unwrap().stage {
                sleep(Duration::from_secs(8)).await;
                assert_eq!(
                    self.status(job, HOLD).await.stage,
                    cancelled,
                    "a cancelled job stays so"
                );
                // Asking again takes it up where it was.
                assert_eq!(self.submit(&work).await, job);
            }
        }
        let (mut seen, mut before) = (now(), self.status(job, HOLD).await);
        loop {
            let asked = now();
            let status = self.status(job, HOLD).await;
            self.check_resumption((&before, seen), &status);
            match (&status.stage, &work.expected) {
                (Stage::Saved, Ok(checksum)) => {
                    self.check_result(&status, checksum, promised).await;
                    return Some((job, checksum.clone()));
                }
                (Stage::Failed(Error::Job(error)), Err(expected)) if error == expected => {
                    return None;
                }

                // A cancellation that was sent twice.
                (Stage::Failed(Error::Job(runtime::Error::Cancelled)), _)
                    if plan == Plan::Cancel =>
                {
                    self.submit(&work).await;
                }
                (stage, expected) => assert!(!stage.is_final(), "P4: {stage:?}, not {expected:?}"),
            }
            (seen, before) = (asked, status);
        }
    }

    fn check_resumption(&self, (before, seen): (&Status, Duration), now: &Status) {
        let done = |progress: Option<runtime::Progress>| progress.map_or(0.0, |p| p.fraction);
        let began = now.recoveries > before.recoveries && !now.nodes.is_empty();
        if began || now.checkpoint != before.checkpoint {
            let (kept, from) = (done(now.checkpoint), done(now.resumed_from));
            tell(format_args!(
                "job {}: epoch {} from {from:.2}, kept {kept:.2}",
                now.job, now.recoveries
            ));
        }
        if began {
            let resumed = done(now.resumed_from) >= done(before.checkpoint);
            let is_excused = || {
                let shared = self.network.shared();
                let of_job = shared.workers.written.iter().filter(|it| it.job == now.job);
                let parts =
                    Vec::from_iter(of_job.filter(|it| it.fraction == done(before.checkpoint)));
                self.excuses.was_stranded(&parts, &self.disks, seen)
            };
            assert!(resumed || is_excused(), "P4: a job resumes from its last checkpoint");
            let is_kept = now.note.as_ref().is_some_and(|it| it.contains("checkpoint is kept"));
            let has_passed = done(now.checkpoint) >= done(before.checkpoint);
            assert!(
                resumed || is_kept || has_passed,
                "P4: a checkpoint is kept until it is passed"
            );
        }
    }

    /// A lone controller cannot know of a machine that has never joined.
    async fn promised_copies(&self) -> usize {
        let mut joined = self.controllers;
        if joined == 1 {
            let listed = self.ask(async |node: Arc<Node>| node.machines().await).await.unwrap();
            let told = self.disks.iter().filter(|disk| disk.state().history.contains("memento"));
            joined = listed.len().max(told.count());
        }
        if joined >= 3 { 2 } else { 1 }
    }

    async fn check_result(&self, status: &Status, checksum: &str, promised: usize) {
        // The store names a chunk after its blob's hash, so the disks show when the copies came.
        let written: Vec<_> = self.disks.iter().map(|disk| disk.state().history.clone()).collect();
        let (hash, saved) = self.result("user", status.job, checksum).await;
        let copies = written.iter().filter(|files| files.iter().any(|f| f.contains(&hash))).count();
        assert!(copies >= promised, "P3: saved with {copies} copies");
        assert_eq!(saved.recoveries, status.recoveries, "only the last epoch may save a result");
        tell(format_args!("job {} is saved after {} recoveries", status.job, status.recoveries));
    }

    pub async fn result(&self, user: &'static str, job: JobId, checksum: &str) -> (String, Saved) {
        let result = self.ask(async move |node: Arc<Node>| node.result(user, job).await).await;
        let (hash, bytes) = result.expect("P3: a saved result is never lost");
        let saved: Saved = stored::decode(&bytes).unwrap();
        assert_eq!(saved.outcome.checksum(), checksum, "P2: no fault changes a bit");
        (hash.to_string(), saved)
    }

    /// Returns once every result has all its copies, and every controller is on a live node.
    pub async fn await_repair(&self, promises: &[Promise]) {
        for &(job, _) in promises {
            let copies = async move |node: Arc<Node>| node.copies_of_result("user", job).await;
            while self.ask(copies).await.unwrap() < self.disks.len().min(3) {
                sleep(Duration::from_secs(1)).await;
            }
        }
        let machines = async || self.ask(async |node: Arc<Node>| node.machines().await).await;
        while machines().await.unwrap().iter().filter(|m| m.up && m.controller).count()
            != self.controllers
        {
            sleep(Duration::from_secs(1)).await;
        }
    }
}
