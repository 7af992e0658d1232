//! How to run a job.

use crate::{Error, Program, Result, Slopes, Vectors};
use ebbtide_protocol::Layout;
use ebbtide_runtime::Goal;
use std::sync::Arc;

// A node reads these from users' forms too, so none may name a file.
/// Of these, only `wrt` can change a bit of the answer.
#[derive(Clone, Debug, Default, clap::Args, serde::Serialize)]
pub struct Options {
    /// The inputs to differentiate for [default: the model's own choice]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    pub wrt: Vec<String>,
    /// Differentiate every inner loop as if it said so, as an older saved program cannot
    #[arg(long, value_name = "turns", value_parser = parse_slopes)]
    pub slopes: Option<Slopes>,
    /// Each rank's memory budget [default: as much as helps, of what the machines have]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,
    /// The most steps to repeat for each step of the run [default: 2]
    #[arg(long, value_name = "X")]
    pub max_recompute: Option<f64>,
    /// A cap on each rank's snapshots and kept payloads on local disk; 0 keeps none [default:
    /// half of what is free, for all the ranks of a machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub disk: Option<u64>,
    /// The machines to spread the ranks over [default: the planner's choice]
    #[arg(long, value_name = "N")]
    pub machines: Option<usize>,
    /// The threads of all the workers on a machine [default: its cores]
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// The most ranks in one worker process [default: all those of a machine]
    #[arg(long, value_name = "N")]
    pub ranks_per_process: Option<usize>,
    /// The least time between durable checkpoints [default: by what they cost]
    #[arg(long, value_name = "SECONDS")]
    pub checkpoint_interval: Option<u64>,
    // Gains a run that can be timed; no other gain was measured. Off, since a saved result has the
    // same bits and needs no run. Turn it on to time a job or try other settings. See
    // journal/baseline.md.
    /// Compute again, even if a result is saved
    #[arg(long)]
    pub fresh: bool,
    /// A name that groups the jobs of one calibration
    #[arg(long, value_name = "NAME")]
    pub series: Option<String>,
    /// What lists of jobs call the inputs [default: their file's name]
    #[arg(long, value_name = "NAME")]
    pub inputs_name: Option<String>,
    // Gains a start with no compiler and no wait for one, which was not measured. Off, since a
    // small diffusion's gradient took 55 to 57 ms with it, and 6.3 to 10.3 ms without. Turn it on
    // for a tiny job, where Rust is not installed, or to test a kernel's bits. See
    // journal/tracing.md.
    /// Run the plain interpreter in place of compiled kernels
    #[arg(long, conflicts_with = "vectors")]
    pub interpret: bool,
    /// The widest vector instructions to use [default: the widest at hand]
    #[arg(long, value_name = "WIDTH")]
    pub vectors: Option<Vectors>,
    // Gains evidence that timing changes no bit: it exposed a planted matching bug in 102 of 300
    // random programs. Off, since it only slows a job, by an amount that was not measured. Turn it
    // on to test a model with wildcard receives. See journal/random-programs.md.
    /// Delay messages at random, to show that no bit changes
    #[arg(long, value_name = "SEED")]
    pub delays: Option<u64>,
}

impl Options {
    pub(crate) fn gradient_goal(&self) -> Goal {
        Goal::Gradient { wrt: self.wrt.iter().map(|name| name.as_str().into()).collect() }
    }

    /// The program, with `slopes` written into its loops. The cluster then needs no such option.
    pub(crate) fn applied_to(&self, program: &Arc<Program>) -> Arc<Program> {
        match self.slopes {
            Some(Slopes::Turns) => program.with_slopes_of_turns().into(),
            Some(Slopes::Unstated) | None => program.clone(),
        }
    }

    pub(crate) fn planning(&self, goal: Goal) -> ebbtide_runtime::Options {
        let default = ebbtide_runtime::Options::default();
        let max_recompute = self.max_recompute.unwrap_or(default.max_recompute);
        let (rank_bytes, disk_bytes, compiled) = (self.memory, self.disk, !self.interpret);
        ebbtide_runtime::Options {
            goal,
            rank_bytes,
            disk_bytes,
            max_recompute,
            compiled,
            ..default
        }
    }

    pub(crate) fn layout(&self, profile: bool) -> Layout {
        let Self { machines, threads, ranks_per_process, vectors, delays, .. } = *self;
        let checkpoint_interval_s = self.checkpoint_interval;
        Layout {
            machines,
            threads,
            ranks_per_process,
            vectors,
            delays,
            checkpoint_interval_s,
            profile,
        }
    }
}

/// Reads the one word that says which slopes a loop has.
pub fn parse_slopes(text: &str) -> Result<Slopes> {
    let why =
        || Error::Input("the only word is `turns`. For an equation, use `fixed_point`".into());
    (text == "turns").then_some(Slopes::Turns).ok_or_else(why)
}

/// Reads a size such as `128MiB`, `1.5 GB` or `4096`, as bytes.
pub fn parse_size(text: &str) -> Result<u64> {
    let size = text.parse::<bytesize::ByteSize>();
    size.map(|size| size.as_u64())
        .map_err(|_| Error::Input(format!("'{text}' is not a size, such as 128MiB or 2GB")))
}
