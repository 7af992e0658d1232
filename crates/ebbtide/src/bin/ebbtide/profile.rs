//! `ebbtide profile`.

use crate::arguments::{JobArgs, Profiling};
use crate::output::{Destination, print};
use crate::{clusters, run};
use ebbtide::files::{Output, Reservation};
use ebbtide::profile::Part;
use ebbtide::{Client, Error, Result};
use std::time::Instant;

pub fn run(Profiling { job, forward, trace, out }: &Profiling) -> Result<()> {
    let JobArgs { model, options, asking } = job;
    if *forward {
        run::note_unused_forward(options);
    }
    let destination = out.as_ref().map(|out| Destination::new(out, Some(&model.inputs)));
    let destination = destination.transpose()?;
    if let Some(trace) = trace {
        if !crate::output::has_suffix(trace, "json") || trace.is_dir() {
            let why = format!("cannot write {}: a trace is a .json file", trace.display());
            return Err(Error::Input(why));
        }
        Output::Timeline.check_place(trace)?;
        Reservation::new(trace)?;
    }
    let (client, connecting_s) = timed(|| clusters::connect(asking))?;
    let (problem, loading_s) = timed(|| run::load(model, &options.wrt))?;
    let compute = if *forward { Client::profile_forward } else { Client::profile };
    let mut profile = ebbtide::watching(|watch| compute(&client, &problem, options, watch))?;
    profile.add(Part::Before, "loading the model and inputs", loading_s);
    profile.add(Part::Before, "reaching the cluster", connecting_s);
    if let Some(destination) = destination {
        let ((), seconds) = timed(|| destination.save(&profile.outcome))?;
        profile.add(Part::After, "writing the file", seconds);
    }
    print(asking.json, &profile, profile.to_json())?;
    trace.iter().try_for_each(|trace| profile.save_trace(trace))
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let started = Instant::now();
    Ok((work()?, started.elapsed().as_secs_f64()))
}
