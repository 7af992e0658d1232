//! `ebbtide jvp`, `vjp`, `gauss-newton` and `hvp`.

use crate::arguments::JobArgs;
use crate::output::{Destination, has_suffix, is_local_npz, print_outcome};
use crate::{python, run};
use ebbtide::files::npz;
use ebbtide::{Error, Linearization, Problem, Product, Result, Tensors};
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compute the tangents of the misfit and the outputs, for a change of some inputs
    Jvp {
        #[command(flatten)]
        arguments: Arguments,
        /// The outputs to give tangents of, which may include `misfit` [default: all]
        #[arg(long, value_name = "A,B", value_delimiter = ',')]
        outputs: Option<Vec<String>>,
    },
    /// Compute the gradient of a weighted sum of the outputs and the misfit
    Vjp(Arguments),
    /// Multiply a change of some inputs by the Gauss-Newton matrix of the residuals
    GaussNewton(Arguments),
    /// Multiply a change of some inputs by the misfit's Hessian
    Hvp(Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub job: JobArgs,
    /// The changes or the weights, each under the name of its input or output
    #[arg(long, value_name = "FILE")]
    pub vector: PathBuf,
    /// Where to save the result: .npz, .nc or .zarr
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
}

impl Command {
    pub fn arguments(&self) -> &Arguments {
        match self {
            Self::Jvp { arguments, .. } => arguments,
            Self::Vjp(arguments) | Self::GaussNewton(arguments) | Self::Hvp(arguments) => arguments,
        }
    }

    fn product(&self) -> Product {
        match self {
            Self::Jvp { outputs, .. } => Product::Jvp(
                outputs.as_ref().map(|x| x.iter().map(|name| name[..].into()).collect()),
            ),
            Self::Vjp(_) => Product::Vjp,
            Self::GaussNewton(_) => Product::GaussNewton,
            Self::Hvp(_) => Product::Hvp,
        }
    }

    pub fn run(&self) -> Result<()> {
        let (Arguments { job, vector, out }, product) = (self.arguments(), self.product());
        let destination = Destination::new(out, Some(&job.model.inputs))?;
        vector.metadata().map_err(Error::io("read", vector))?;
        let (client, problem) = run::connect_and_load(job)?;
        let vector = read_vector(vector, &product, &problem, &job.model.inputs)?;
        let linearization = Linearization::new(problem, job.options.clone())?;
        let outcome =
            ebbtide::watching(|watch| linearization.multiply(&client, &product, vector, watch))?;
        destination.save(&outcome)?;
        print_outcome(job.asking.json, &outcome)
    }
}

/// Python brings arrays with named axes into the layout that the model sees.
fn read_vector(
    path: &Path,
    product: &Product,
    problem: &Problem,
    inputs: &Path,
) -> Result<Tensors> {
    if has_suffix(path, "npz") && is_local_npz(inputs) {
        let archive = npz::Archive::open(path)?;
        let names = archive.names()?;
        let names = names.iter().map(String::as_str).filter(|&name| name != "provenance");
        return archive.read(names, |_, _| Ok(()));
    }
    let mut program = Vec::new();
    let written = ebbtide_protocol::sealed::PROGRAM.write(&*problem.program, &mut program);
    written.map_err(Error::io("read", path))?;
    let kind = if *product == Product::Vjp { "weights" } else { "direction" };
    let arranged =
        python::run("arrange", &[kind.as_ref(), path.as_ref(), inputs.as_ref()], &program)?;
    Ok(Problem::read(&arranged[..]).map_err(Error::io("read", path))?.inputs)
}
