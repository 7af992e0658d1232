//! `ebbtide calibrate`. The optimiser is SciPy's, so Python runs the search.

use crate::arguments::{Command, JobArgs};
use crate::output::{Destination, print};
use crate::{python, run};
use clap::CommandFactory;
use clap::parser::ValueSource;
use ebbtide::{Error, Result};
use std::ffi::OsString;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Calibration {
    #[command(flatten)]
    pub job: JobArgs,
    /// Where to save the calibrated inputs and the history: .npz, .nc or .zarr
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    course: Course,
}

// Each may be repeated. Without `NAME=`, it holds for all the inputs of `--wrt` that have no other.
#[derive(clap::Args)]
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
    /// Where finished gradients are kept [default: in --dir, or in ~/.cache/ebbtide]
    #[arg(long, value_name = "DIR")]
    logbook: Option<PathBuf>,
}

pub fn run(Calibration { job, out, .. }: &Calibration) -> Result<()> {
    Destination::new(out, Some(&job.model.inputs))?;
    run::require_ranks(&job.model)?;
    let keywords = keywords();
    let answer = python::run("calibrate", &Vec::from_iter(keywords.iter().map(|k| &**k)), &[])?;
    let (summary, figures): (String, _) = serde_json::from_slice(&answer)
        .map_err(|error| Error::Input(format!("Python's answer cannot be read: {error}")))?;
    print(job.asking.json, summary, figures)
}

/// What was typed, as `name=value`, or `name` for a flag. Python's keywords have the same names.
fn keywords() -> Vec<OsString> {
    let (command, typed) = (Command::command(), Command::command().get_matches());
    let (name, typed) = typed.subcommand().expect("the command line has been parsed before");
    let mut keywords = Vec::new();
    for argument in command.find_subcommand(name).into_iter().flat_map(|it| it.get_arguments()) {
        let id = argument.get_id().as_str();
        if typed.value_source(id) == Some(ValueSource::CommandLine) {
            let keyword = |value| match argument.get_action().takes_values() {
                true => OsString::from_iter([id.as_ref(), "=".as_ref(), value]),
                false => id.into(),
            };
            keywords.extend(typed.get_raw(id).into_iter().flatten().map(keyword));
        }
    }
    keywords
}
