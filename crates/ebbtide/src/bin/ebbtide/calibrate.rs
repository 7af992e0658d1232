//! `ebbtide calibrate`. Python reads the settings' fields and keeps the logbook, so it drives the search,
//! or hands it to the cluster. It also matches the maps of several members.

use crate::arguments::{JobArgs, Members};
use crate::output::{Destination, print};
use crate::{python, run};
use ebbtide::{Error, Result};
use serde_json::{Value, json};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Calibration {
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten)]
    pub members: Members,
    /// Where to save the calibrated inputs and the history: .npz, .nc or .zarr
    #[arg(long, value_name = "FILE", required_unless_present = "detach")]
    pub out: Option<PathBuf>,
    /// Run the search in the cluster, print its id for `wait` and `result`, and return
    #[arg(long, conflicts_with_all = ["out", "modes", "logbook"])]
    detach: bool,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    course: Course,
}

// Each may be repeated. Without `NAME=`, it holds for all the inputs of `--wrt` that have no other.
#[derive(clap::Args, serde::Serialize)]
#[command(next_help_heading = "For each input (a VALUE is a number, or the name of an input)")]
struct Settings {
    /// The least and the greatest VALUE; either may be left out
    #[arg(long, value_name = "[NAME=]LOWER,UPPER", allow_hyphen_values = true)]
    bounds: Vec<String>,
    /// The size of a plausible change [default: --prior-sigma, or a tenth of the start]
    #[arg(long, value_name = "[NAME=]VALUE", allow_hyphen_values = true)]
    scale: Vec<String>,
    /// The mean of a Gaussian prior [default: the start]
    #[arg(long, value_name = "[NAME=]VALUE", allow_hyphen_values = true)]
    prior_mean: Vec<String>,
    /// The standard deviation of that prior [default: no prior]
    #[arg(long, value_name = "[NAME=]VALUE", allow_hyphen_values = true)]
    prior_sigma: Vec<String>,
    /// The length over which changes are smoothed, or one for each axis
    #[arg(long, value_name = "[NAME=]CELLS[,CELLS]", allow_hyphen_values = true)]
    smoothing: Vec<String>,
    /// Positive in the cells that may change [default: the wet cells of the model's grid]
    #[arg(long, value_name = "[NAME=]VALUE")]
    mask: Vec<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The search")]
struct Course {
    /// The most iterations [default: 50]
    #[arg(long, value_name = "N")]
    iterations: Option<u32>,
    /// Stop once the gradient has fallen to this part of its first size [default: 1e-5]
    #[arg(long, value_name = "X")]
    tolerance: Option<f64>,
    /// How each step is found [default: l-bfgs-b]
    #[arg(long, value_parser = ["l-bfgs-b", "gauss-newton"])]
    method: Option<String>,
    /// Also save error bars, from so many modes of the posterior
    #[arg(long, value_name = "N")]
    modes: Option<std::num::NonZeroU32>,
    /// Give error bars as if there were no bounds, even where one is near
    #[arg(long, requires = "modes")]
    ignore_bounds: bool,
    /// Where finished gradients are kept [default: in --dir, or in ~/.cache/ebbtide]
    #[arg(long, value_name = "DIR")]
    logbook: Option<PathBuf>,
}

pub fn run(calibration @ Calibration { job, out, .. }: &Calibration) -> Result<()> {
    if let Some(out) = out {
        Destination::new(out, Some(&job.model.inputs))?;
    }
    run::require_ranks(&job.model)?;
    if job.model.no_compare {
        let why = "a calibration compares only its first and last point. To do without those too, \
            give it a program from `ebbtide trace --no-compare`";
        return Err(Error::Input(why.into()));
    }
    let answer = python::run("calibrate", &[keywords(calibration).to_string().as_ref()], &[])?;
    print_answer(job.asking.json, &answer)
}

/// `ebbtide gradient`, for several members.
pub fn gradient_of(job: &JobArgs, members: &Members, out: &Path) -> Result<()> {
    Destination::new(out, Some(&job.model.inputs))?;
    run::require_ranks(&job.model)?;
    if job.model.no_compare || job.model.compare_forward {
        let why =
            "several members are compared as their program says: give one from `ebbtide trace`";
        return Err(Error::Input(why.into()));
    }
    let keywords = keywords_of_job(job, members, Some(out));
    print_answer(job.asking.json, &python::run("members", &[keywords.to_string().as_ref()], &[])?)
}

/// Prints the summary or the figures that Python has given.
pub fn print_answer(json: bool, answer: &[u8]) -> Result<()> {
    let (summary, figures): (String, _) = serde_json::from_slice(answer)
        .map_err(|error| Error::Input(format!("Python's answer cannot be read: {error}")))?;
    print(json, summary, figures)
}

/// Those of Python's `calibrate`, as JSON. That has no infinity, and a path need not be text, so
/// floats go as text and paths as bytes.
fn keywords(Calibration { job, members, out, settings, course, .. }: &Calibration) -> Value {
    let mut all = keywords_of_job(job, members, out.as_deref());
    all["settings"] = json!(settings);
    all["plain"]["iterations"] = json!(course.iterations);
    all["plain"]["method"] = json!(course.method);
    all["plain"]["modes"] = json!(course.modes);
    all["plain"]["ignore_bounds"] = json!(course.ignore_bounds);
    all["floats"]["tolerance"] = json!(course.tolerance.map(|x| x.to_string()));
    all["paths"]["logbook"] = json!(course.logbook.as_deref().map(bytes));
    all
}

fn keywords_of_job(job: &JobArgs, members: &Members, out: Option<&Path>) -> Value {
    let JobArgs { model, options, asking } = job;
    let inputs = [&model.inputs].into_iter().chain(&members.others);
    json!({
        "inputs": Vec::from_iter(inputs.map(|path| bytes(path))),
        "options": options,
        "settings": {},
        "plain": {
            "model": model.model,
            "ranks": model.ranks,
            "plain_ranks": model.plain_ranks,
            "own": members.own,
        },
        "floats": { "max_recompute": options.max_recompute.map(|x| x.to_string()) },
        "paths": {
            "out": out.map(bytes),
            "cluster": asking.cluster.as_deref().map(bytes),
            "dir": asking.dir.as_deref().map(bytes),
        },
    })
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}
