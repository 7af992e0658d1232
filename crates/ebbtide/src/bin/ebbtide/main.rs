//! The `ebbtide` command.

mod accounts;
mod arguments;
mod backups;
mod calibrate;
mod clusters;
mod demo;
mod gauges;
mod jobs;
mod output;
mod overwrites;
mod products;
mod profile;
mod python;
mod run;
mod streams;
mod web;

use arguments::Command;
use clap::Parser;
use ebbtide::{Error, Result};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: ebbtide::ir::HugePages = ebbtide::ir::HugePages;

const FAILED: u8 = 1;
const REFUSED: u8 = 2;

fn main() -> ExitCode {
    let command = match Command::try_parse() {
        Ok(command) => command.with_inputs_named(),
        // Left to itself, clap would give a typing mistake the status of a refusal.
        Err(usage) if usage.use_stderr() => {
            let _ = usage.print();
            return FAILED.into();
        }
        Err(help) => help.exit(),
    };
    match dispatch(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(why @ Error::Refused(_)) => {
            eprintln!("refused: {why}");
            REFUSED.into()
        }
        Err(error) => {
            eprintln!("error: {error}");
            FAILED.into()
        }
    }
}

fn dispatch(command: Command) -> Result<()> {
    let valid_range = command.reading().cloned().unwrap_or_default().valid_range;
    python::tell_every_task(&overwrites::check(&command)?, valid_range);
    match command {
        Command::Gradient { job, members, out } if members.others.is_empty() => {
            run::gradient(&job, &out)
        }
        Command::Gradient { job, members, out } => calibrate::gradient_of(&job, &members, &out),
        Command::Forward { job, out } => run::forward(&job, &out),
        Command::Product(product) => product.run(),
        Command::Calibrate(calibration) => calibrate::run(&calibration),
        Command::Plan { job } => run::plan(&job),
        Command::Check { job } => run::check(&job),
        Command::Inspect { job, rank, after } => run::inspect(&job, rank, after.as_deref()),
        Command::Profile(profiling) => profile::run(&profiling),
        Command::Trace { model, out } => run::trace(&model, &out),
        Command::Gauges(gauges) => gauges::run(&gauges),
        Command::Demo { full, out, dir } => demo::run(full, &out, dir),
        Command::Submit { job, forward } => jobs::submit(&job, forward),
        Command::Status { id, asking } => jobs::status(id, &asking),
        Command::Wait { id, asking } => jobs::wait(id, &asking),
        Command::Result { id, out, inputs, model_layout, asking, .. } => {
            jobs::result(id, &out, inputs.as_deref(), model_layout, &asking)
        }
        Command::Cancel { id, asking } => jobs::cancel(id, &asking),
        Command::Verify { id, asking } => jobs::verify(id, &asking),
        Command::Up { nodes, dir, threads, zones, json } => {
            clusters::up(&dir, nodes, threads, &zones, json)
        }
        Command::Down { dir } => Ok(ebbtide_cluster::down(&dir)?),
        Command::Machines { asking } => clusters::machines(&asking),
        Command::Init { file, controllers } => {
            Ok(ebbtide_protocol::credentials::init(&file, &controllers)?)
        }
        Command::Grant { user, cluster, out } => accounts::grant(&cluster, &user, &out),
        Command::Accounts(command) => accounts::dispatch(command),
        Command::Backups(command) => backups::dispatch(command),
        Command::Node(options) => {
            // A heap for each thread would keep what each epoch's large messages have freed there.
            // SAFETY: it only changes which heap a thread allocates from.
            unsafe { libc::mallopt(libc::M_ARENA_MAX, 2) };
            Ok(ebbtide_cluster::run_node(options, ebbtide_worker::engine())?)
        }
        Command::Web { port, asking } => web::serve(port, &asking),
        Command::Convert(conversion) => conversion.run(),
        Command::WhichBuild => {
            output::print(true, "", serde_json::json!(ebbtide_worker::engine().build))
        }
        Command::Worker => ebbtide_worker::run_worker(),
    }
}
