//! Products with a model's Jacobian and Hessian at one point. Each is an ordinary job.

use crate::side_by_side::side_by_side;
use crate::{Client, Error, Options, Outcome, Problem, Result, Tensor, Tensors, Watch};
use ebbtide_ir::{DType, ShapeText, Type};
use ebbtide_products::{Purpose, Weighted, direction_of, tangent, weighted, weights_of};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

/// What a vector is multiplied by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Product {
    /// The Jacobian of these results, or of `misfit` and every output. The outcome holds their
    /// tangents in place of their values.
    Jvp(Option<Vec<Arc<str>>>),
    /// Its transpose. The vector holds weights for some of the outputs, or for `misfit`, and the
    /// outcome has the gradient of their weighted sum.
    Vjp,
    /// `J' J`, where `J` is the Jacobian of the residuals. The outcome's gradient is the product.
    GaussNewton,
    /// The misfit's Hessian. The outcome's gradient is the product.
    Hvp,
}

/// A product, and the names in its vector.
type Question = (Product, Names);
type Names = Vec<Arc<str>>;

/// A model at one value of its inputs. Threads may share it, and their products run side by side.
pub struct Linearization {
    pub(crate) problem: Problem,
    options: Options,
    /// Each has only the inputs that are neither the model's nor the vector's.
    rewritten: Mutex<BTreeMap<Question, Problem>>,
    /// The same model with its residuals as outputs, and their names, if it can have them.
    residuals: OnceLock<Option<(Box<Self>, Names)>>,
}

impl Linearization {
    pub fn new(problem: Problem, options: Options) -> Result<Self> {
        problem.check(&options.gradient_goal())?;
        let problem =
            Problem { program: options.applied_to(&problem.program), ..problem.pinned()? };
        let linearization =
            Self { problem, options, rewritten: Mutex::default(), residuals: OnceLock::new() };
        if linearization.wrt().is_empty() {
            let why = "name the inputs that may change with `wrt`, since the model has no default";
            return Err(Error::Input(why.into()));
        }
        for name in linearization.wrt() {
            ebbtide_products::check_input(&linearization.problem.program.inputs, &name)
                .map_err(ebbtide_products::Error::from)?;
        }
        Ok(linearization)
    }

    pub fn wrt(&self) -> Vec<Arc<str>> {
        self.problem.wrt(&self.options.gradient_goal()).to_vec()
    }

    /// The same model, at other values of some inputs.
    pub fn at(&self, values: Tensors) -> Result<Self> {
        let mut problem = self.problem.clone();
        problem.inputs.extend(values);
        let mut known = self.rewritten.lock().expect("no rewrite panics").clone();
        known.retain(|(product, _), _| *product != Product::Vjp);
        Ok(Self { rewritten: known.into(), ..Self::new(problem, self.options.clone())? })
    }

    /// The misfit and the outputs themselves.
    pub fn forward(&self, client: &Client, watch: Watch) -> Result<Outcome> {
        client.forward(&self.problem, &self.options, watch)?.loaded()
    }

    /// What `vector` leaves out is zero.
    pub fn multiply(
        &self,
        client: &Client,
        product: &Product,
        vector: Tensors,
        watch: Watch,
    ) -> Result<Outcome> {
        if *product == Product::GaussNewton
            && let Some((recorded, names)) = self.residuals()?
        {
            let first =
                recorded.multiply(client, &Product::Jvp(Some(names.clone())), vector, watch)?;
            let mut second = recorded.multiply(client, &Product::Vjp, first.outputs, watch)?;
            second.stats.forward_s += first.stats.forward_s;
            second.stats.total_s += first.stats.total_s;
            second.stats.recoveries += first.stats.recoveries;
            return Ok(second);
        }
        let mut problem =
            self.rewritten(client, (product.clone(), vector.keys().cloned().collect()), watch)?;
        for (name, array) in vector {
            let input =
                if *product == Product::Vjp { weights_of(&name) } else { direction_of(&name) };
            let wanted = &problem.program.inputs[&input].shape;
            if array.shape != **wanted {
                let [given, wanted] = [&array.shape[..], wanted].map(ShapeText);
                return Err(Error::Input(format!("{input} must have shape {wanted}, not {given}")));
            }
            problem.inputs.insert(input, array);
        }
        problem.inputs.extend(self.problem.inputs.clone());
        match product {
            Product::Jvp(_) => client.forward(&problem, &self.options, watch)?.loaded(),
            Product::Hvp => {
                client.gradient(&problem, &self.options, watch).map_err(with_advice)?.loaded()
            }
            _ => client.gradient(&problem, &self.options, watch)?.loaded(),
        }
    }

    /// Runs the jobs of several products side by side.
    pub fn multiply_all(
        &self,
        client: &Client,
        product: &Product,
        vectors: Vec<Tensors>,
        watch: Watch,
    ) -> Result<Vec<Outcome>> {
        side_by_side(vectors.len(), watch, |number, watch| {
            self.multiply(client, product, vectors[number].clone(), watch)
        })
    }

    fn residuals(&self) -> Result<&Option<(Box<Self>, Names)>> {
        if let Some(known) = self.residuals.get() {
            return Ok(known);
        }
        let found = match ebbtide_products::with_residuals_recorded(&self.problem.program) {
            Some((program, names)) => Some((self.with(program)?.into(), names)),
            None => None,
        };
        Ok(self.residuals.get_or_init(|| found))
    }

    /// With the names of its residuals, and whether those are all.
    pub(crate) fn with_residuals_shown(&self) -> Result<(Self, Names, bool)> {
        let (program, names, are_all) =
            ebbtide_products::with_residuals_shown(&self.problem.program);
        Ok((self.with(program)?, names, are_all))
    }

    /// The same point, with a program that is compared with nothing.
    pub fn uncompared(&self) -> Result<Self> {
        self.with(self.problem.program.uncompared())
    }

    fn with(&self, program: crate::Program) -> Result<Self> {
        Self::new(Problem { program: program.into(), ..self.problem.clone() }, self.options.clone())
    }

    fn rewritten(&self, client: &Client, question: Question, watch: Watch) -> Result<Problem> {
        let mut known = self.rewritten.lock().expect("no rewrite panics");
        if let Some(problem) = known.get(&question) {
            return Ok(problem.clone());
        }
        let problem = match &question {
            (_, names) if names.is_empty() => {
                return Err(Error::Input("the vector is empty".into()));
            }
            (Product::Vjp, results) => {
                // This runs a job, and `watch` may wait for a thread that wants the lock.
                drop(known);
                let problem = self.weighted(client, results, watch)?;
                known = self.rewritten.lock().expect("no rewrite panics");
                problem
            }
            (Product::Jvp(results), along) => {
                self.tangent(along, Purpose::Jacobian(results.clone()))?
            }
            (Product::GaussNewton, along) => self.tangent(along, Purpose::GaussNewton)?,
            (Product::Hvp, along) => self.tangent(along, Purpose::Hessian)?,
        };
        Ok(known.entry(question).or_insert(problem).clone())
    }

    fn tangent(&self, along: &[Arc<str>], purpose: Purpose) -> Result<Problem> {
        let wrt = self.wrt();
        if let Some(name) = along.iter().find(|name| !wrt.contains(name)) {
            let wrt = wrt.join(", ");
            return Err(Error::Input(format!("`{name}` is not among the inputs of `wrt`: {wrt}")));
        }
        let program = tangent(&self.problem.program, along, &purpose)?.into();
        Ok(Problem { program, inputs: Default::default(), streams: self.problem.streams.clone() })
    }

    fn weighted(&self, client: &Client, results: &[Arc<str>], watch: Watch) -> Result<Problem> {
        let Weighted { program, tables } = weighted(&self.problem.program, results, |survey| {
            let survey = Problem { program: survey.into(), ..self.problem.clone() };
            let outputs =
                client.forward(&survey, &self.options, watch)?.loaded()?.outputs.into_iter();
            let array = |x: Tensor| (Type::new(DType::Float, &x.shape), x.elements);
            Ok::<_, Error>(outputs.map(|(name, x)| (name, array(x))).collect())
        })?;
        let tensor = |(ty, elements): (Type, _)| Tensor { shape: ty.shape.to_vec(), elements };
        let inputs = tables.into_iter().map(|(name, x)| (name, tensor(x))).collect();
        Ok(Problem { program: program.into(), inputs, streams: self.problem.streams.clone() })
    }
}

fn with_advice(error: Error) -> Error {
    match error {
        Error::Model(why) if why.contains("is not finite") => Error::Model(format!(
            "{why}\n`hvp` finds no curvature at a root of 0 that moves. If that line has one, add a \
             small number under it, or write the square itself"
        )),
        error => error,
    }
}

impl From<ebbtide_products::Error> for Error {
    fn from(error: ebbtide_products::Error) -> Self {
        Self::Input(error.to_string())
    }
}
