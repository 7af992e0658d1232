//! The commands and their options. Scripts depend on these.

use clap::{Args, Parser};
use ebbtide::{JobId, Options};
use std::num::NonZeroUsize;
use std::path::PathBuf;

/// Gradients of simulations whose processes talk only by messages.
#[derive(Parser)]
#[command(name = "ebbtide", version)]
pub enum Command {
    /// Compute a model's misfit and its gradient
    Gradient {
        #[command(flatten)]
        job: JobArgs,
        #[command(flatten)]
        members: Members,
        /// Where to save the result: .npz, .nc or .zarr
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Run a model plainly: no record, no snapshots
    Forward {
        #[command(flatten)]
        job: JobArgs,
        /// Where to save the result: .npz, .nc or .zarr
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    #[command(flatten)]
    Product(crate::products::Command),
    /// Find the inputs that fit best, and resume after any interruption
    Calibrate(crate::calibrate::Calibration),
    /// Show a gradient's schedule and its cost, or the refusal
    Plan {
        #[command(flatten)]
        job: JobArgs,
    },
    /// Test a gradient against finite differences, and against one rank
    Check {
        #[command(flatten)]
        job: JobArgs,
    },
    /// Show a rank's program beside its adjoint, its messages beside theirs, and the schedule
    Inspect {
        #[command(flatten)]
        job: JobArgs,
        /// The rank to show
        #[arg(long, value_name = "R", default_value_t = 0)]
        rank: u32,
        /// Show only the program, as this pass of the compiler leaves it
        #[arg(long, value_name = "PASS")]
        after: Option<String>,
    },
    /// Compute a gradient afresh, and show where its time went
    Profile(Profiling),
    /// Save a traced model as a program, which runs without Python
    Trace {
        #[command(flatten)]
        model: Model,
        /// Where to save the program
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Place the readings of gauge tables on a grid, and add them to its inputs
    Gauges(crate::gauges::Gauges),
    /// Compute a gradient of the coastal model, and draw its maps
    Demo {
        // Gains the main job in place of a small one. Off, since that takes minutes on 32 cores,
        // and up to 64 GiB. Turn it on to measure a machine. See journal/baseline.md.
        /// Run 512 ranks for 20,000 steps on 1024 x 1024 x 16 cells, in up to 64 GiB
        #[arg(long)]
        full: bool,
        /// The folder for the inputs, the gradient and the picture
        #[arg(long, value_name = "DIR", default_value = "out")]
        out: PathBuf,
        /// Where the embedded cluster keeps its data [default: in ~/.cache/ebbtide]
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Queue a gradient, print its id, and return
    Submit {
        #[command(flatten)]
        job: JobArgs,
        /// Queue a plain run in place of a gradient
        #[arg(long)]
        forward: bool,
    },
    /// Show how far a job has come, or list all jobs
    Status {
        id: Option<JobId>,
        #[command(flatten)]
        asking: Asking,
    },
    /// Wait until a job is saved
    Wait {
        id: JobId,
        #[command(flatten)]
        asking: Asking,
    },
    /// Fetch a saved result
    Result {
        id: JobId,
        /// Where to save the result: .npz, .nc or .zarr
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The job's inputs, which give the result their coordinates and layout
        #[arg(long, value_name = "FILE")]
        inputs: Option<PathBuf>,
        /// Without --inputs: take the arrays as the model saw them, though its inputs were flipped
        #[arg(long, conflicts_with = "inputs")]
        model_layout: bool,
        #[command(flatten)]
        reading: Reading,
        #[command(flatten)]
        asking: Asking,
    },
    /// Stop a job
    Cancel {
        id: JobId,
        #[command(flatten)]
        asking: Asking,
    },
    /// Read every copy of a saved result against its checksum
    Verify {
        id: JobId,
        #[command(flatten)]
        asking: Asking,
    },
    /// Start a whole cluster on this machine
    Up {
        #[arg(long, value_name = "N")]
        nodes: NonZeroUsize,
        /// Where the cluster keeps its data; pass it to other commands as --cluster
        #[arg(long)]
        dir: PathBuf,
        /// The threads of all the nodes together [default: this machine's cores]
        #[arg(long, value_name = "N")]
        threads: Option<NonZeroUsize>,
        /// The zones to put the nodes in, by turns [default: those that they had]
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        #[arg(value_parser = ebbtide_cluster::parse_zone)]
        zones: Vec<String>,
        /// Print the nodes as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Stop a cluster that `up` started, and keep its data
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
    /// List a cluster's machines
    Machines {
        #[command(flatten)]
        asking: Asking,
    },
    /// Print a link to a cluster's web page, and keep it open
    Web {
        /// The port on this machine [default: any that is free]
        #[arg(long, value_name = "N")]
        port: Option<u16>,
        #[command(flatten)]
        asking: Asking,
    },
    /// Write the file that every node of a real cluster gets
    Init {
        file: PathBuf,
        /// The addresses of 1, 3 or 5 controllers
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        controllers: Vec<String>,
    },
    /// Write the file with which a user reaches a cluster
    Grant {
        user: String,
        /// The file that `init` wrote
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    #[command(flatten)]
    Accounts(crate::accounts::Command),
    #[command(flatten)]
    Backups(crate::backups::Command),
    /// Run one machine of a real cluster
    Node(ebbtide_cluster::NodeOptions),
    #[command(hide = true, subcommand)]
    Convert(ebbtide::convert::Conversion),
    #[command(hide = true)]
    Worker,
    #[command(hide = true)]
    WhichBuild,
}

#[derive(Args, Clone)]
pub struct Model {
    /// `coastal`, `file.py:function`, `package.module:function`, or a program that `trace` saved
    pub model: String,
    /// The model's inputs: .npz, NetCDF or Zarr, as a path or a URL
    pub inputs: PathBuf,
    /// The number of logical processes; a saved program knows its own
    #[arg(long, value_name = "N")]
    pub ranks: Option<NonZeroUsize>,
    // Gains a check of blocks by other code. Off, since it is slower, and its bits depend on the rank
    // count. Use it to see each rank's own messages. See journal/blocks-by-default.md.
    /// Run each rank's own program, even for a grid model that could run on blocks
    #[arg(long)]
    pub plain_ranks: bool,
    // Saves a run on one rank. Off, since a mistake may act only on some inputs. Use it once the model
    // has been compared on like inputs. See journal/proved-or-compared.md.
    /// Leave out the run on other ranks that a model is compared with if it is not proved
    #[arg(long)]
    pub no_compare: bool,
    // Saves that run's snapshots. Off, since a mistake may act only on the gradient. Use it if no machine
    // has room for them. See journal/one-rank-is-the-reference.md.
    /// Compare only the misfit and the outputs with that run, and not the gradient
    #[arg(long, conflicts_with = "no_compare")]
    pub compare_forward: bool,
    #[command(flatten)]
    pub reading: Reading,
}

// The rest of an ensemble, or of a list of windows.
#[derive(Args)]
pub struct Members {
    /// The inputs of further members or windows, whose misfits are added to the first's
    pub others: Vec<PathBuf>,
    /// The inputs of --wrt that each member has for itself [default: all are shared]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "others")]
    pub own: Vec<String>,
}

// How to read a file of inputs.
#[derive(Args, Clone, Default)]
pub struct Reading {
    /// For values outside an input's valid range: `apply` makes them NaN, `ignore` keeps them
    #[arg(long, value_name = "[NAME=]WORD")]
    pub valid_range: Vec<String>,
}

#[derive(Args)]
pub struct JobArgs {
    #[command(flatten)]
    pub model: Model,
    #[command(flatten)]
    pub options: Options,
    #[command(flatten)]
    pub asking: Asking,
}

impl Command {
    pub fn reading(&self) -> Option<&Reading> {
        match self {
            Self::Gradient { job, .. }
            | Self::Forward { job, .. }
            | Self::Calibrate(crate::calibrate::Calibration { job, .. })
            | Self::Plan { job }
            | Self::Check { job }
            | Self::Inspect { job, .. }
            | Self::Profile(Profiling { job, .. })
            | Self::Submit { job, .. } => Some(&job.model.reading),
            Self::Product(it) => Some(&it.arguments().job.model.reading),
            Self::Trace { model, .. } => Some(&model.reading),
            Self::Gauges(gauges) => Some(&gauges.reading),
            Self::Result { reading, .. } => Some(reading),
            _ => None,
        }
    }

    /// Jobs are listed under the name of their inputs' file, unless they are given another.
    pub fn with_inputs_named(mut self) -> Self {
        if matches!(&self, Self::Gradient { members, .. } if !members.others.is_empty()) {
            return self;
        }
        if let Self::Gradient { job, .. }
        | Self::Forward { job, .. }
        | Self::Check { job }
        | Self::Submit { job, .. }
        | Self::Profile(Profiling { job, .. }) = &mut self
        {
            let file = job.model.inputs.file_name().map(|name| name.to_string_lossy().into());
            job.options.inputs_name = job.options.inputs_name.take().or(file);
        }
        self
    }
}

#[derive(Args)]
pub struct Profiling {
    #[command(flatten)]
    pub job: JobArgs,
    /// Profile a plain run instead
    #[arg(long)]
    pub forward: bool,
    /// Where to save a timeline that Perfetto opens, as JSON
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Where to save the result, if it is wanted: .npz, .nc or .zarr
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
}

// Which cluster to ask, and how to print its answer.
#[derive(Args)]
pub struct Asking {
    /// A running cluster [default: an embedded one on this machine]
    #[arg(long, value_name = "DIR|FILE")]
    pub cluster: Option<PathBuf>,
    /// Where the embedded cluster keeps its data [default: in ~/.cache/ebbtide]
    #[arg(long, conflicts_with = "cluster")]
    pub dir: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}
