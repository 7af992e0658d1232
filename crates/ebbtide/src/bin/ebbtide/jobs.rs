//! The commands for jobs that outlive their clients.

use crate::arguments::{Asking, JobArgs};
use crate::clusters::{connect, repair, zones};
use crate::output::{Destination, is_local_npz, print, print_outcome};
use crate::{calibrate, run};
use ebbtide::files::npz;
use ebbtide::{Client, JobId, Kind, Progress, Result, printable_line};
use serde_json::json;
use std::array;
use std::iter::once;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

pub fn submit(job: &JobArgs, is_forward: bool) -> Result<()> {
    if is_forward {
        run::note_unused_forward(&job.options);
    }
    let submit = if is_forward { Client::submit_forward } else { Client::submit };
    let (client, problem) = run::connect_and_load(job)?;
    let id = submit(&client, &problem, &job.options)?;
    print(job.asking.json, id, json!({ "job": id }))
}

pub fn status(id: Option<JobId>, asking: &Asking) -> Result<()> {
    let client = connect(asking)?;
    if let Some(id) = id {
        let progress = client.status(id)?;
        let text = Vec::from_iter(once(line(&progress)).chain(efforts(&progress))).join("\n");
        return print(asking.json, text, json!(progress));
    }
    let jobs = client.jobs()?;
    let text = if jobs.is_empty() { "no jobs".to_owned() } else { table(&jobs) };
    let machines = client.machines()?;
    for news in zones(&machines).into_iter().chain(repair(&machines)) {
        eprintln!("{news}");
    }
    print(asking.json, text, json!({ "jobs": jobs }))
}

pub fn wait(id: JobId, asking: &Asking) -> Result<()> {
    let client = connect(asking)?;
    print_progress(asking, &ebbtide::watching(|watch| client.wait(id, watch))?)
}

pub fn result(
    id: JobId,
    out: &Path,
    inputs: Option<&Path>,
    model_layout: bool,
    asking: &Asking,
) -> Result<()> {
    let destination = Destination::new(out, inputs)?;
    let outcome = connect(asking)?.result(id)?;
    if inputs.is_none() && !model_layout && outcome.origin.is_rearranged() {
        return Err(ebbtide::Error::Input(
            "the model saw this job's inputs flipped or transposed, and only they can turn its \
             result back: give the job's own --inputs, or --model-layout to take it as it is"
                .into(),
        ));
    }
    if let Some(inputs) = inputs.filter(|inputs| is_local_npz(inputs)) {
        check_inputs(inputs, &outcome)?;
    }
    if outcome.kind() == Kind::Calibration {
        return calibrate::print_answer(asking.json, &destination.save_by_python(&outcome)?);
    }
    destination.save(&outcome)?;
    print_outcome(asking.json, &outcome)
}

/// Python does the same for the other formats.
fn check_inputs(path: &Path, outcome: &ebbtide::Outcome) -> Result<()> {
    let origin = &outcome.origin;
    let held =
        npz::Archive::open(path)?.read(origin.inputs.keys().map(|name| &**name), |_, _| Ok(()))?;
    let other = held.iter().find(|(name, array)| !origin.was_given(name, &array.elements));
    let fault = match (other, origin.inputs.keys().next()) {
        (Some((name, _)), _) => format!("`{name}` differs"),
        (None, Some(name)) if held.is_empty() => format!("`{name}` is absent"),
        _ => return Ok(()),
    };
    Err(ebbtide::Error::Input(format!(
        "{} does not hold this job's inputs: {fault}. The result is still on the cluster: fetch it \
         with the job's own inputs",
        path.display()
    )))
}

pub fn cancel(id: JobId, asking: &Asking) -> Result<()> {
    print_progress(asking, &connect(asking)?.cancel(id)?)
}

pub fn verify(id: JobId, asking: &Asking) -> Result<()> {
    let verified = connect(asking)?.verify(id)?;
    print(asking.json, &verified, json!(verified))
}

/// An id says nothing, so each job has what its owner would know it by.
fn table(jobs: &[Progress]) -> String {
    let row = |job: &Progress| {
        let submitted = UNIX_EPOCH + Duration::from_secs(job.times.submitted as u64);
        [
            job.job.to_string(),
            job.owners.join(","),
            humantime::format_rfc3339(submitted).to_string(),
            job.names.model.clone().unwrap_or_default(),
            job.names.inputs.clone().unwrap_or_default(),
            job.ranks.to_string(),
            job.series.clone().unwrap_or_default(),
            job.misfit.map(|misfit| format!("{misfit:.6e}")).unwrap_or_default(),
            job.to_string(),
        ]
        .map(|cell| printable_line(&cell))
    };
    let headings =
        ["job", "user", "submitted", "model", "inputs", "ranks", "series", "misfit", "stage"];
    aligned(headings, jobs.iter().map(row))
}

/// The machine that waits least is the one that holds the others up.
fn efforts(job: &Progress) -> Option<String> {
    let rows = job.nodes.iter().zip(&job.efforts).map(|(node, effort)| {
        let [computing, waiting] =
            [effort.computing_s, effort.waiting_s].map(|s| format!("{s:.1} s"));
        [printable_line(node), format!("{:.1}%", 100.0 * effort.share), computing, waiting]
    });
    (job.efforts.len() > 1).then(|| aligned(["machine", "share", "computing", "waiting"], rows))
}

fn aligned<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows = Vec::from_iter(once(headings.map(String::from)).chain(rows));
    let widths: [usize; N] =
        array::from_fn(|i| rows.iter().map(|row| row[i].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}

fn line(progress: &Progress) -> String {
    format!("{} {progress}", progress.job)
}

fn print_progress(asking: &Asking, progress: &Progress) -> Result<()> {
    print(asking.json, line(progress), json!(progress))
}
