//! The commands for jobs that outlive their clients.

use crate::arguments::{Asking, Job};
use crate::clusters::connect;
use crate::output::{Destination, print, print_outcome};
use crate::run;
use ebbtide::{JobId, Progress, Result};
use serde_json::json;
use std::path::Path;

pub fn submit(job: &Job) -> Result<()> {
    let (client, problem) = run::connect_and_load(job)?;
    let id = client.submit(&problem, &job.options)?;
    print(job.asking.json, id, json!({ "job": id }))
}

pub fn status(id: Option<JobId>, asking: &Asking) -> Result<()> {
    let client = connect(asking)?;
    if let Some(id) = id {
        return print_progress(asking, &client.status(id)?);
    }
    let jobs = client.jobs()?;
    let lines: Vec<_> = jobs.iter().map(line).collect();
    let text = if jobs.is_empty() { "no jobs".to_owned() } else { lines.join("\n") };
    print(asking.json, text, json!({ "jobs": jobs }))
}

pub fn wait(id: JobId, asking: &Asking) -> Result<()> {
    let client = connect(asking)?;
    print_progress(asking, &ebbtide::watching(|watch| client.wait(id, watch))?)
}

pub fn result(id: JobId, out: &Path, inputs: Option<&Path>, asking: &Asking) -> Result<()> {
    let destination = Destination::new(out, inputs)?;
    let outcome = connect(asking)?.result(id)?;
    destination.save(&outcome)?;
    print_outcome(asking.json, &outcome)
}

pub fn cancel(id: JobId, asking: &Asking) -> Result<()> {
    print_progress(asking, &connect(asking)?.cancel(id)?)
}

pub fn verify(id: JobId, asking: &Asking) -> Result<()> {
    let verified = connect(asking)?.verify(id)?;
    print(asking.json, &verified, json!(verified))
}

fn line(progress: &Progress) -> String {
    format!("{} {progress}", progress.job)
}

fn print_progress(asking: &Asking, progress: &Progress) -> Result<()> {
    print(asking.json, line(progress), json!(progress))
}
