//! What a node's HTTP gateway has done for users who have no client. None of it reaches a cluster.

use crate::client::with_submission;
use crate::{Error, Options, Outcome, Problem, Result, load_program};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::stored;
use serde::Serialize;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Each answers on standard output, with a line of JSON.
#[derive(clap::Subcommand)]
pub enum Conversion {
    /// Gives a form's specification, and then its uploads. The form's fields become `options`, so
    /// none of those may name a file.
    #[command(disable_help_flag = true)]
    Job {
        program: PathBuf,
        inputs: PathBuf,
        /// The version of programs that the cluster reads. It is no option, so no form can name it.
        version: Option<u32>,
        #[command(flatten)]
        options: Box<Options>,
    },
    /// Writes the stored result on standard input as an `.npz`.
    Result {
        into: PathBuf,
        #[arg(long)]
        model_layout: bool,
    },
}

impl Conversion {
    pub fn run(&self) -> Result<()> {
        use ebbtide_protocol::Error::{Refused, Rejected, Unavailable};
        let done = match self {
            Self::Job { program, inputs, version, options } => job(
                program,
                inputs,
                options,
                version.is_some_and(|it| it < PROGRAM.schema.version()),
            ),
            Self::Result { into, model_layout } => result(into, *model_layout),
        };
        let Err(error) = done else { return Ok(()) };
        let error = match error {
            Error::Refused(why) => Refused(why),
            Error::Io { ref cause, .. } if cause.kind() != io::ErrorKind::InvalidInput => {
                Unavailable(error.to_string())
            }
            _ => Rejected(error.to_string()),
        };
        answer(Err::<(), _>(error), [])
    }
}

fn job(program: &Path, inputs: &Path, options: &Options, lags: bool) -> Result<()> {
    // The paths mean nothing to the user, who knows the files by their fields.
    let sent_as = |field| {
        move |error| match error {
            Error::Io { cause, .. } if !is_the_disks(&cause) => {
                Error::Input(format!("cannot read `{field}`: {cause}"))
            }
            other => other,
        }
    };
    let program = load_program(program).map_err(sent_as("program"))?;
    let problem =
        Problem::from_npz_for(program, inputs, &options.wrt).map_err(sent_as("inputs"))?;
    with_submission(&problem, options, options.gradient_goal(), false, |job| {
        let job = job.encode(true, lags)?;
        Ok(answer(Ok(&job.spec), job.held()))
    })?
}

/// A damaged archive can only make the system refuse a seek.
fn is_the_disks(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && error.kind() != io::ErrorKind::InvalidInput
}

fn result(into: &Path, model_layout: bool) -> Result<()> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).map_err(Error::io("read", "the result".as_ref()))?;
    let outcome = Outcome::new(stored::decode(&bytes)?, Instant::now());
    if outcome.origin.is_rearranged() && !model_layout {
        return Err(Error::Input(
            "the model saw this job's inputs flipped or transposed, and only they can turn its \
             result back: use `ebbtide result --inputs`, or add `?model_layout=true` to take it as \
             it is"
                .into(),
        ));
    }
    let written = File::create(into).and_then(|file| outcome.write_npz(file, None));
    written.map_err(Error::io("write", "the .npz".as_ref()))?;
    answer(Ok(()), [])
}

fn answer<'a>(
    line: ebbtide_protocol::Result<impl Serialize>,
    uploads: impl IntoIterator<Item = &'a [u8]>,
) -> Result<()> {
    let write = || {
        let mut out = BufWriter::new(io::stdout().lock());
        serde_json::to_writer(&mut out, &line)?;
        out.write_all(b"\n")?;
        uploads.into_iter().try_for_each(|bytes| out.write_all(bytes))?;
        out.flush()
    };
    write().map_err(Error::io("write", "standard output".as_ref()))
}
