//! Running jobs.

use crate::{Error, Options, Outcome, Plan, Problem, Progress, Result};
use ebbtide_runtime::{Goal, Local};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

/// Is told of a job's progress about ten times a second, and cancels it by breaking.
pub type Watch<'a> = &'a mut dyn FnMut(&Progress) -> ControlFlow<()>;

/// A cluster on this machine that lives as long as its client.
#[derive(Clone, Debug, Default)]
pub struct Embedded {
    /// The `ebbtide` command, which nodes and workers run.
    pub executable: PathBuf,
    /// Where results and checkpoints are kept.
    pub dir: Option<PathBuf>,
    /// The threads of all the workers together.
    pub threads: Option<usize>,
    pub machines: Option<usize>,
}

pub struct Client(Embedded);

impl Client {
    pub fn embedded(embedded: Embedded) -> Result<Self> {
        Ok(Self(embedded))
    }

    pub fn connect(cluster: &Path) -> Result<Self> {
        Err(Error::Cluster(format!("no cluster answers at {}", cluster.display())))
    }

    pub fn gradient(&self, problem: &Problem, options: &Options, watch: Watch) -> Result<Outcome> {
        self.run(problem, options, options.gradient_goal(), watch)
    }

    pub fn forward(&self, problem: &Problem, options: &Options, watch: Watch) -> Result<Outcome> {
        self.run(problem, options, Goal::Forward, watch)
    }

    fn run(&self, problem: &Problem, options: &Options, goal: Goal, _: Watch) -> Result<Outcome> {
        let inputs = problem.inputs.iter().map(|(n, x)| (n.clone(), x.clone().into())).collect();
        let local = Local { threads: self.0.threads, delays: options.delays, ..Local::default() };
        Ok(ebbtide_runtime::run(&problem.program, &inputs, &options.planning(goal), &local)?.into())
    }
}

/// The schedule that a gradient would follow on this machine, or the refusal.
pub fn plan(problem: &Problem, options: &Options) -> Result<Plan> {
    let planning = options.planning(options.gradient_goal());
    Ok(ebbtide_runtime::prepare(&problem.program, &planning)?.plan)
}
