//! The commands that stand between a cluster and those who have no client: browsers, and curl.

use crate::arguments::Asking;
use crate::clusters::connect;
use crate::output::print;
use ebbtide::{Client, Error, JobId, Options, Problem, Result};
use serde_json::{Value, json};
use std::fs::File;
use std::path::{Path, PathBuf};

/// What a node has done for a user of its HTTP interface.
#[derive(clap::Subcommand)]
pub enum Errand {
    /// A form's fields become `options`, so none of those may name a file.
    #[command(disable_help_flag = true)]
    Submit {
        program: PathBuf,
        inputs: PathBuf,
        #[command(flatten)]
        options: Box<Options>,
    },
    Fetch {
        job: JobId,
        into: PathBuf,
    },
}

pub fn serve(port: Option<u16>, asking: &Asking) -> Result<()> {
    match connect(asking)?.serve_page(port.unwrap_or(0), |link| {
        _ = print(asking.json, link, json!({ "link": link }));
        eprintln!("Open it in a browser on this machine, and keep it to yourself. Ctrl-C ends it.");
    })? {}
}

/// Answers the node that started it.
pub fn run(cluster: &Path, errand: &Errand) -> Result<()> {
    use ebbtide_protocol::Error::{Refused, Rejected, Unavailable};
    // A node runs few errands at once, so one that waited would hold up other users'.
    let answer = Client::connect(cluster).and_then(|client| errand.run(&client.impatient()));
    let answer = answer.map_err(|error| match error {
        Error::Refused(why) => Refused(why),
        Error::Cluster(_) | Error::Io { .. } => Unavailable(error.to_string()),
        _ => Rejected(error.to_string()),
    });
    print(true, "", json!(answer))
}

impl Errand {
    fn run(&self, client: &Client) -> Result<Value> {
        // The paths mean nothing to the user, who knows the files by their fields.
        let sent_as = |field| {
            move |error| match error {
                Error::Io { cause, .. } => Error::Input(format!("cannot read `{field}`: {cause}")),
                other => other,
            }
        };
        match self {
            Self::Submit { program, inputs, options } => {
                let program = ebbtide::load_program(program).map_err(sent_as("program"))?;
                let problem = Problem::from_npz(program, inputs).map_err(sent_as("inputs"))?;
                Ok(json!(client.submit(&problem, options)?))
            }
            Self::Fetch { job, into } => {
                let outcome = client.result(*job)?;
                let written = File::create(into).and_then(|file| outcome.write_npz(file, None));
                written.map(|()| Value::Null).map_err(Error::io("write", "the .npz".as_ref()))
            }
        }
    }
}
