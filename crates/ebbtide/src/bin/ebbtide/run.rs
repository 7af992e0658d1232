//! The commands that take a model and its inputs.

use crate::arguments::{JobArgs, Model};
use crate::output::{Destination, has_suffix, is_local_npz, print, print_outcome};
use crate::streams::Listing;
use crate::{clusters, python};
use ebbtide::files::{Output, Reservation, is_url};
use ebbtide::{Client, Error, Options, Outcome, Problem, Result, Watch};
use serde_json::json;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Instant;

pub fn gradient(job: &JobArgs, out: &Path) -> Result<()> {
    run(job, out, |problem| problem.gradient_len(&job.options), Client::gradient)
}

pub fn forward(job: &JobArgs, out: &Path) -> Result<()> {
    note_unused_forward(&job.options);
    run(job, out, |_| 0, Client::forward)
}

pub fn note_unused_forward(Options { wrt, max_recompute, disk, .. }: &Options) {
    note_unused(
        "a forward run",
        &[
            ("wrt", !wrt.is_empty()),
            ("max-recompute", max_recompute.is_some()),
            ("disk", disk.is_some()),
        ],
    );
}

fn run(
    job: &JobArgs,
    out: &Path,
    gradient_len: impl Fn(&Problem) -> usize,
    compute: fn(&Client, &Problem, &Options, Watch) -> Result<Outcome>,
) -> Result<()> {
    let started = Instant::now();
    let destination = Destination::new(out, Some(&job.model.inputs))?;
    let (client, problem) = connect_and_load(job)?;
    destination.reserve(gradient_len(&problem) + problem.recorded_len())?;
    let run =
        |problem: &_| ebbtide::watching(|watch| compute(&client, problem, &job.options, watch));
    let mut outcome = run(&problem).map_err(|error| match error {
        // Only plain ranks see every value, and so where a NaN began.
        Error::Model(_)
            if problem.program.is_on_blocks() && !is_saved_program(&job.model.model) =>
        {
            eprintln!("note: running on plain ranks, to find the cause of this failure: {error}");
            let plain = Model { plain_ranks: true, ..job.model.clone() };
            let diagnosis = load(&plain, &job.options.wrt).and_then(|problem| run(&problem)).err();
            diagnosis.filter(|found| matches!(found, Error::Model(_))).unwrap_or(error)
        }
        error => error,
    })?;
    destination.save(&outcome)?;
    outcome.stats.total_s = started.elapsed().as_secs_f64();
    // The process is about to end, and freeing half a million values takes time.
    std::mem::forget(problem);
    print_outcome(job.asking.json, &outcome)
}

pub fn plan(job: &JobArgs) -> Result<()> {
    let JobArgs { model, options, asking } = job;
    let running = [
        ("machines", options.machines.is_some() && asking.cluster.is_none()),
        ("delays", options.delays.is_some()),
    ];
    note_unused("a plan", &[&worker_options(job)[..], &running].concat());
    let plan = match &asking.cluster {
        Some(cluster) => Client::connect(cluster)?.plan(&load(model, &options.wrt)?, options)?,
        None => ebbtide::plan(&load(model, &options.wrt)?, options)?,
    };
    note_unused("a plan", &[("threads", options.threads.is_some() && plan.block.is_none())]);
    print(asking.json, &plan, json!(plan))
}

pub fn inspect(job: &JobArgs, rank: u32, after: Option<&str>) -> Result<()> {
    let JobArgs { model, options, asking } = job;
    let elsewhere = [
        ("cluster", asking.cluster.is_some()),
        ("machines", options.machines.is_some()),
        ("ranks-per-process", options.ranks_per_process.is_some()),
    ];
    note_unused("an inspection", &[&worker_options(job)[..], &elsewhere].concat());
    let problem = load(model, &options.wrt)?;
    if let Some(pass) = after {
        let text = ebbtide::inspect_pass(&problem, options, rank, pass)?;
        return print(asking.json, &text, json!({ "rank": rank, "pass": pass, "program": text }));
    }
    let inspection = ebbtide::inspect(&problem, options, rank)?;
    print(asking.json, &inspection, json!(inspection))
}

/// The options that matter only where worker processes run, and whether each was given.
fn worker_options(JobArgs { options, asking, .. }: &JobArgs) -> [(&str, bool); 5] {
    [
        ("dir", asking.dir.is_some()),
        ("checkpoint-interval", options.checkpoint_interval.is_some()),
        ("fresh", options.fresh),
        ("series", options.series.is_some()),
        ("vectors", options.vectors.is_some()),
    ]
}

pub fn check(job: &JobArgs) -> Result<()> {
    let (client, problem) = connect_and_load(job)?;
    let serial = Model { ranks: Some(NonZeroUsize::MIN), plain_ranks: true, ..job.model.clone() };
    let one_rank = || load(&serial, &job.options.wrt);
    let mut check =
        ebbtide::watching(|watch| client.check(&problem, one_rank, &job.options, watch))?;
    if ebbtide::check::Gfortran::applies_to(&problem) && !is_saved_program(&job.model.model) {
        // An embedded cluster's folder serves one process at a time.
        drop(client);
        let places =
            [&job.asking.cluster, &job.asking.dir].map(|it| it.clone().unwrap_or_default());
        let [cluster, dir] = places.each_ref().map(|place| place.as_os_str());
        let arguments = [job.model.model.as_ref(), job.model.inputs.as_ref(), cluster, dir];
        let found = python::run("gfortran", &arguments, &[])?;
        check = check.with_gfortran(&String::from_utf8_lossy(&found));
    }
    print(job.asking.json, &check, json!(check))?;
    if check.passed { Ok(()) } else { Err(Error::Model("the check did not pass".into())) }
}

pub fn trace(model: &Model, out: &Path) -> Result<()> {
    Output::Program.check_place(out)?;
    Reservation::new(out)?;
    ebbtide::save_program(&load(model, &[])?.program, out)
}

/// A script may give one set of options to several commands, but is told of those that do nothing.
fn note_unused(what: &str, options: &[(&str, bool)]) {
    for (name, _) in options.iter().filter(|(_, given)| *given) {
        eprintln!("note: --{name} has no effect on {what}");
    }
}

pub fn connect_and_load(job: &JobArgs) -> Result<(Client, Problem)> {
    Ok((clusters::connect(&job.asking)?, load(&job.model, &job.options.wrt)?))
}

fn is_saved_program(model: &str) -> bool {
    Path::new(model).is_file() && !has_suffix(model.as_ref(), "py")
}

pub fn require_ranks(Model { model, ranks, .. }: &Model) -> Result<()> {
    if ranks.is_none() && !is_saved_program(model) {
        let why = format!("--ranks is needed, since {model} is not a saved program");
        return Err(Error::Input(why));
    }
    Ok(())
}

/// Inputs in `wrt` are traced as floats, even if their file holds whole numbers.
pub fn load(model: &Model, wrt: &[String]) -> Result<Problem> {
    let mut problem = as_traced(model, wrt)?;
    if model.no_compare {
        problem.program = problem.program.uncompared().into();
    } else if model.compare_forward {
        problem.program = problem.program.compared_forward().into();
    }
    Ok(problem)
}

fn as_traced(model: &Model, wrt: &[String]) -> Result<Problem> {
    require_ranks(model)?;
    let Model { model, inputs, ranks, plain_ranks, .. } = model;
    if !is_url(inputs) {
        inputs.metadata().map_err(Error::io("read", inputs))?;
    }
    let (path, asked) = (Path::new(model), ranks.map(usize::from));
    let ranks = if is_saved_program(model) {
        let program = ebbtide::load_program(path)?;
        let traced = program.ranks.len();
        if let Some(asked) = asked.filter(|&asked| asked != traced) {
            return Err(Error::Input(format!(
                "{model} was traced for {traced} ranks, not {asked}"
            )));
        }
        if *plain_ranks && program.is_on_blocks() {
            return Err(Error::Input(format!("{model} was traced without --plain-ranks")));
        }
        if is_local_npz(inputs) {
            return Problem::from_npz_for(program, inputs, wrt);
        }
        traced
    } else {
        asked.expect("it was required")
    };
    let (ranks, plain_ranks) = (ranks.to_string(), plain_ranks.to_string());
    let mut arguments = vec![model.as_ref(), inputs.as_ref(), ranks.as_ref(), plain_ranks.as_ref()];
    arguments.extend(wrt.iter().map(std::ffi::OsStr::new));
    let traced = python::run("trace", &arguments, &[])?;
    let read = || {
        let mut lines = traced.splitn(2, |&byte| byte == b'\n');
        let listing: Listing = serde_json::from_slice(lines.next().unwrap_or_default())?;
        let problem = Problem::read(lines.next().unwrap_or_default())?;
        Ok(Problem { streams: listing.open(inputs), ..problem })
    };
    read().map_err(Error::io("read the trace of", path))
}
