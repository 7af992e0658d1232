//! Running jobs on a cluster.

use crate::objective::Objective;
use crate::progress::Pace;
use crate::{JobId, Machine, Options, Outcome, Plan, Problem, Profile, Progress, Result, Verified};
use ebbtide_backup as backup;
use ebbtide_calibration::Request;
use ebbtide_client::{Memo, Submission};
use ebbtide_protocol::{CALIBRATION, Capacity, Saved, Search, Vectors};
use ebbtide_runtime::{CompiledJob, DiskSpace, Goal, Machines};
use ebbtide_worker::{Room, check_room_to_compile};
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Instant;

/// Is told of a job's progress about ten times a second, and ends the wait by breaking. The job
/// is not lost: asking for it again attaches to it, or resumes it.
pub type Watch<'a> = &'a mut dyn FnMut(&Progress) -> ControlFlow<()>;

pub struct Client(ebbtide_client::Client);

impl Client {
    /// Starts a cluster on this machine, which ends with its last client. `executable` is the
    /// `ebbtide` command, and `dir` is where results and checkpoints are kept.
    pub fn embedded(executable: &Path, dir: Option<&Path>) -> Result<Self> {
        Ok(Self(ebbtide_client::Client::embedded(executable, dir)?))
    }

    /// Reaches a running cluster through its folder, or through a user's file.
    pub fn connect(cluster: &Path) -> Result<Self> {
        Ok(Self(ebbtide_client::Client::connect(cluster)?))
    }

    /// From now on a result of over 512 MiB is fetched to a temporary file. Its arrays of over 16 MiB
    /// are then in [`Outcome::unloaded`], and not with the others.
    pub fn leaving_large_results_on_disk(self) -> Self {
        self.holding_results_up_to(512 << 20)
    }

    /// The same from another size on, for the arrays that take over a 32nd of that.
    pub fn holding_results_up_to(mut self, bytes: u64) -> Self {
        self.0.held_bytes = bytes;
        self
    }

    pub fn gradient(&self, problem: &Problem, options: &Options, watch: Watch) -> Result<Outcome> {
        self.run(problem, options, options.gradient_goal(), watch)
    }

    /// The gradient at an objective's present values.
    pub fn evaluate(&self, objective: &Objective, watch: Watch) -> Result<Outcome> {
        let (Objective { problem, options, memo, .. }, started) = (objective, Instant::now());
        let job = submission(problem, options, options.gradient_goal(), false, memo)?;
        Outcome::new(self.see_through(&job, watch)?, started).with_gradient_loaded()
    }

    /// A plain run: no record, no snapshots.
    pub fn forward(&self, problem: &Problem, options: &Options, watch: Watch) -> Result<Outcome> {
        self.run(problem, options, Goal::Forward, watch)
    }

    /// For a model that fails: a plain run that stops short of the failing step, if any can. It is no
    /// result, and only its outputs mean anything.
    pub fn until_failure(
        &self,
        problem: &Problem,
        options: &Options,
        watch: Watch,
    ) -> Result<Option<Outcome>> {
        let (started, options) = (Instant::now(), Options { series: None, ..options.clone() });
        let mut run = |program: crate::Program| {
            let problem = Problem { program: program.into(), ..problem.clone() };
            with_submission(&problem, &options, Goal::Forward, false, |job| {
                match self.see_through(job, watch) {
                    Err(ebbtide_protocol::Error::Job(ebbtide_runtime::Error::Model(failure))) => {
                        Ok(Err(failure))
                    }
                    saved => Ok(Ok(Outcome::new(saved?, started))),
                }
            })
        };
        let whole = problem.program.uncompared();
        let ebbtide_runtime::ModelFailure { rank, site, step, .. } = match run(whole.clone())? {
            Ok(outcome) => return Ok(Some(outcome)),
            Err(failure) => failure,
        };
        let mut beginnings =
            ebbtide_products::beginnings(&whole, rank.0 as usize, site.as_deref(), step);
        beginnings.find_map(|program| run(program).map(Result::ok).transpose()).transpose()
    }

    /// Computes a gradient, even if one is saved, and tells where the time went.
    pub fn profile(&self, problem: &Problem, options: &Options, watch: Watch) -> Result<Profile> {
        self.run_profiled(problem, options, options.gradient_goal(), watch)
    }

    /// The same for a plain run.
    pub fn profile_forward(
        &self,
        problem: &Problem,
        options: &Options,
        watch: Watch,
    ) -> Result<Profile> {
        self.run_profiled(problem, options, Goal::Forward, watch)
    }

    /// The schedule that a gradient would follow on this cluster if it were idle, or the refusal.
    pub fn plan(&self, problem: &Problem, options: &Options) -> Result<Plan> {
        let awaits = self.0.awaits_absent_machines();
        let all = self.machines()?.into_iter().filter(|it| it.up || (awaits && it.drain.is_none()));
        let (serving, awaited): (Vec<_>, Vec<_>) = all.partition(|it| it.up && it.drain.is_none());
        let with = |more: &[Machine]| {
            let all = || serving.iter().chain(more);
            // As a submission is judged by. A node that has only just started has told of none.
            let disks = all().map(|machine| machine.disk).filter(|disk| disk.free_bytes > 0);
            let roomiest = disks.max_by_key(|disk| disk.free_bytes);
            plan_on(all().map(|machine| machine.capacity), roomiest, problem, options)
        };
        // A job that needs drained or absent machines is accepted, and waits for them.
        with(&[]).or_else(|refusal| if awaited.is_empty() { Err(refusal) } else { with(&awaited) })
    }

    pub fn machines(&self) -> Result<Vec<Machine>> {
        Ok(self.0.machines()?)
    }

    /// The builds that a job may get now. There is one, unless the machines differ and none of them has
    /// the cluster's. Gradients that are kept apart from the cluster hold only for these.
    pub fn builds(&self) -> Result<BTreeSet<u32>> {
        let up = Vec::from_iter(self.machines()?.into_iter().filter(|it| it.up));
        let usual = up.iter().find_map(|it| it.cluster_build.filter(|id| it.builds.contains(id)));
        Ok(up.iter().filter_map(|it| usual.or(it.builds.first().copied())).collect())
    }

    /// What each user has and may have: all of them for the operator, and otherwise oneself.
    pub fn users(&self) -> Result<crate::Users> {
        Ok(self.0.users()?)
    }

    pub fn change(&self, change: &crate::Change) -> Result<()> {
        Ok(self.0.change(change)?)
    }

    /// Tells the cluster, for its page, of the points that a calibration has come to. If they are
    /// `fresh`, they take the place of what the series has, from the first of them on.
    pub fn note_iterates(&self, series: &str, all: &[crate::Iterate], fresh: bool) -> Result<()> {
        let mut iterates = all.to_vec();
        crate::Iterate::thin(&mut iterates);
        self.change(&crate::Change::Reach { series: series.into(), iterates, fresh })
    }

    /// Voids all the files that the user has been granted so far.
    pub fn revoke(&self, user: &str) -> Result<()> {
        Ok(self.0.revoke(user)?)
    }

    /// For the operator: brings a folder up to date with the cluster's results, rights and keys.
    pub fn back_up(&self, folder: &Path, watch: backup::Watch) -> Result<backup::Report> {
        Ok(backup::back_up(&self.0, folder, watch)?)
    }

    /// For the operator: gives the cluster what it lacks of such a folder.
    pub fn restore(&self, folder: &Path, watch: backup::Watch) -> Result<backup::Report> {
        Ok(backup::restore(&self.0, folder, watch)?)
    }

    /// Gives up a saved result, which is deleted once it has no owner.
    pub fn remove(&self, job: JobId) -> Result<()> {
        use ebbtide_protocol::{Error, Status};
        let status = match self.0.status(job) {
            Ok(status) => status,
            Err(error) if error.is_transient() => return Err(error.into()),
            // A result with no status may be withheld, or be one that the operator finds by its label.
            Err(error) => {
                return match self.0.copies(job) {
                    Err(other) if other.is_transient() => Err(other.into()),
                    Err(same) if same == error && error != Error::withheld(job) => {
                        Err(error.into())
                    }
                    _ => self.change(&crate::Change::Remove { job, saved_by: None }),
                };
            }
        };
        let has_left_gradients = status.search.is_some() && status.stage.is_final();
        if !status.was_saved && !has_left_gradients {
            return Err(crate::Error::Input(format!("job {job} has no result to remove")));
        }
        let remove = |saved_by| self.change(&crate::Change::Remove { job, saved_by });
        remove(status.times.ended)?;
        // If the disks have gone back meanwhile, that same submission has been saved again since.
        match self.0.status(job) {
            Ok(Status { was_saved: true, times, .. })
                if times.submitted == status.times.submitted
                    && times.ended > status.times.ended =>
            {
                remove(times.ended)
            }
            _ => Ok(()),
        }
    }

    /// Serves the cluster's web page on loopback for ever, and tells `announce` the link to it.
    pub fn serve_page(
        self,
        port: u16,
        announce: impl FnOnce(&str),
    ) -> Result<std::convert::Infallible> {
        Ok(self.0.serve_page(port, announce)?)
    }

    /// Queues a gradient, which goes on after this client has gone.
    pub fn submit(&self, problem: &Problem, options: &Options) -> Result<JobId> {
        with_submission(problem, options, options.gradient_goal(), false, |job| self.0.submit(job))
    }

    /// The same for a plain run.
    pub fn submit_forward(&self, problem: &Problem, options: &Options) -> Result<JobId> {
        with_submission(problem, options, Goal::Forward, false, |job| self.0.submit(job))
    }

    /// The same for a whole calibration, of the sum of the objectives' misfits. The first one's
    /// options hold for all. Its result has the calibrated inputs and the history as its outputs.
    pub fn submit_calibration(
        &self,
        objectives: &[&Objective],
        request: &Request,
    ) -> Result<JobId> {
        let all = objectives.iter().map(|Objective { problem, options, memo, .. }| {
            let goal = options.gradient_goal();
            submission(problem, options, goal, false, memo)
        });
        let mut all = all.collect::<Result<Vec<_>>>()?;
        let names = Vec::from_iter(all.iter().map(|job| job.inputs_name.unwrap_or("no file")));
        let names = names.iter().any(|name| *name != names[0]).then(|| names.join(Search::AND));
        if let Some(names) = &names {
            all[0].inputs_name = Some(names);
        }
        let none = || crate::Error::Input("a calibration needs a problem".into());
        let (first, others) = all.split_first().ok_or_else(none)?;
        Ok(self.0.submit_search(first, others, &CALIBRATION.encode(request))?)
    }

    pub fn status(&self, job: JobId) -> Result<Progress> {
        Ok(Progress::from(&self.0.status(job)?))
    }

    pub fn jobs(&self) -> Result<Vec<Progress>> {
        Ok(self.0.jobs()?.iter().map(Progress::from).collect())
    }

    /// Returns once the job is saved, and gives its error if it fails.
    pub fn wait(&self, job: JobId, watch: Watch) -> Result<Progress> {
        let mut pace = Pace::default();
        let status = self.0.wait(job, &mut |status| watch(&pace.follow(status)))?;
        match status.stage {
            ebbtide_protocol::Stage::Failed(why) => Err(why.into()),
            _ => Ok(Progress::from(&status)),
        }
    }

    pub fn result(&self, job: JobId) -> Result<Outcome> {
        let started = Instant::now();
        Ok(Outcome::new(self.0.result(job)?, started))
    }

    pub fn cancel(&self, job: JobId) -> Result<Progress> {
        Ok(Progress::from(&self.0.cancel(job)?))
    }

    /// Reads every copy of a saved result against its checksum.
    pub fn verify(&self, job: JobId) -> Result<Verified> {
        let ebbtide_protocol::Verified { checksum, copies, .. } = self.0.verify(job)?;
        Ok(Verified { checksum, copies })
    }

    fn run(
        &self,
        problem: &Problem,
        options: &Options,
        goal: Goal,
        watch: Watch,
    ) -> Result<Outcome> {
        let started = Instant::now();
        Ok(Outcome::new(self.follow(problem, options, goal, false, watch)?, started))
    }

    fn run_profiled(
        &self,
        problem: &Problem,
        options: &Options,
        goal: Goal,
        watch: Watch,
    ) -> Result<Profile> {
        let (asked, started) = (ebbtide_runtime::wall_clock(), Instant::now());
        let saved = self.follow(problem, options, goal, true, watch)?;
        let mut profile = Profile::new(saved, asked, started)?;
        if !options.interpret {
            profile.find_unfused(&problem.under(options).program)?;
        }
        Ok(profile)
    }

    fn follow(
        &self,
        problem: &Problem,
        options: &Options,
        goal: Goal,
        is_profiled: bool,
        watch: Watch,
    ) -> Result<Saved> {
        with_submission(problem, options, goal, is_profiled, |job| {
            let mut end = self.see_through(job, watch);
            if let Err(ebbtide_protocol::Error::Job(ebbtide_runtime::Error::Model(why))) = &mut end
            {
                crate::cells::place(why, &problem.program);
            }
            end
        })
    }

    fn see_through(&self, job: &Submission, watch: Watch) -> ebbtide_protocol::Result<Saved> {
        let mut pace = Pace::default();
        self.0.run(job, &mut |status| watch(&pace.follow(status)))
    }
}

pub(crate) fn with_submission<T>(
    problem: &Problem,
    options: &Options,
    goal: Goal,
    is_profiled: bool,
    send: impl FnOnce(&Submission) -> ebbtide_protocol::Result<T>,
) -> Result<T> {
    let problem = &*problem.under(options);
    problem.check(&goal)?;
    Ok(send(&submission(problem, options, goal, is_profiled, &Memo::default())?)?)
}

fn submission<'a>(
    problem: &'a Problem,
    options: &'a Options,
    goal: Goal,
    is_profiled: bool,
    memo: &'a Memo,
) -> Result<Submission<'a>> {
    problem.program.check_reference().map_err(crate::Error::Input)?;
    // However its names are listed, it is one job.
    let wrt = BTreeSet::from_iter(problem.wrt(&goal).iter().cloned()).into_iter().collect();
    let goal = if goal == Goal::Forward { goal } else { Goal::Gradient { wrt } };
    Ok(Submission {
        program: &problem.program,
        inputs: problem.read_inputs()?,
        options: options.planning(goal),
        layout: options.layout(is_profiled),
        fresh: options.fresh || is_profiled,
        series: options.series.clone(),
        inputs_name: options.inputs_name.as_deref(),
        memo,
    })
}

/// The schedule that a gradient would follow on this machine, or the refusal.
pub fn plan(problem: &Problem, options: &Options) -> Result<Plan> {
    let (cores, memory_bytes) =
        (Machines::this_one().shares[0].cores, ebbtide_runtime::spare_memory());
    plan_on([Capacity { cores, memory_bytes, vectors: Vectors::Sse2 }], None, problem, options)
}

fn plan_on(
    machines: impl IntoIterator<Item = Capacity>,
    disk: Option<DiskSpace>,
    problem: &Problem,
    options: &Options,
) -> Result<Plan> {
    let (planning, layout) = (options.planning(options.gradient_goal()), options.layout(false));
    let problem = &*problem.under(options);
    problem.check(&planning.goal)?;
    planning.check()?;
    let ranks = problem.program.ranks.len() as u32;
    let seats = layout.roomiest(machines, ranks);
    if seats.is_empty() {
        return Err(crate::Error::Refused("there is no machine to plan for".into()));
    }
    let program_bytes = ebbtide_protocol::sealed::PROGRAM.encode(&problem.program).len() as u64;
    let largest = seats.iter().map(|seat| seat.memory_bytes).max();
    check_room_to_compile(program_bytes, largest.unwrap_or(u64::MAX))?;
    let job = CompiledJob::new(&problem.program, &planning.goal, planning.compiled)?;
    let room = Room::new(&planning, &layout, ranks, &seats);
    let disk = disk.unwrap_or_else(|| DiskSpace::of(&std::env::temp_dir()));
    Ok(ebbtide_worker::fit(&room.with_disks(disk, &[]), &job.summary)?.plan)
}
