//! One problem of a calibration: from the search's vectors to jobs, and back.

use super::cluster::{Answer, Cluster};
use bytes::Bytes;
use ebbtide_calibration::{Comparison, Settings};
use ebbtide_ir::{ClassedProgram, DType, Type};
use ebbtide_products::{Purpose, Weighted, direction_of, tangent, weighted, weights_of};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Error, InputSpec, Kind, Result, Spec, Upload};
use ebbtide_runtime::{Goal, Options, Tensor, numerics_version};
use std::collections::BTreeMap;
use std::sync::Arc;

pub type Tensors = BTreeMap<Arc<str>, Tensor>;

/// For each input that may change, its shape and its free cells. A vector holds those, end to end.
pub struct Free(Vec<(Arc<str>, Vec<usize>, Vec<bool>)>);

impl Free {
    pub fn new(controls: &[Settings]) -> Self {
        let of_input = |it: &Settings| ((*it.name).into(), it.shape.clone(), it.free.clone());
        Self(controls.iter().map(of_input).collect())
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, ..)| &**name)
    }

    /// For the inputs that have other cells too.
    pub fn masks(&self) -> impl Iterator<Item = (Arc<str>, Tensor)> {
        self.0.iter().filter(|(.., free)| free.contains(&false)).map(|(name, shape, free)| {
            let elements = free.iter().copied().map(f64::from).collect();
            (format!("free cells of {name}").into(), Tensor { shape: shape.clone(), elements })
        })
    }

    pub fn pack(&self, fields: &Tensors) -> Result<Vec<f64>> {
        let mut vector = Vec::new();
        for (name, _, free) in &self.0 {
            let cells = fields.get(name).ok_or_else(|| unfit(name))?.elements.iter().zip(free);
            vector.extend(cells.filter_map(|(&x, &is_free)| is_free.then_some(x)));
        }
        Ok(vector)
    }
}

fn unfit(name: &str) -> Error {
    Error::Rejected(format!("the settings for `{name}` do not fit the calibration's inputs"))
}

/// A program, ready to be sent.
struct Encoded {
    spec: Spec,
    bytes: Bytes,
    reads: Vec<Arc<str>>,
}

pub struct Model<'a> {
    cluster: &'a Cluster<'a>,
    free: &'a Free,
    spec: Spec,
    program: ClassedProgram,
    /// The inputs that may change, as they were given.
    starts: Vec<Vec<f64>>,
    latest: Option<(Comparison, Encoded)>,
}

impl<'a> Model<'a> {
    pub fn new(cluster: &'a Cluster, spec: Spec, free: &'a Free) -> Result<Self> {
        let program = PROGRAM.decode(&cluster.upload(spec.program)?);
        let program =
            program.map_err(|why| Error::Rejected(format!("unreadable program: {why}")))?;
        let start = |(name, shape, free): &(Arc<str>, Vec<usize>, Vec<bool>)| {
            let fits = |input: &&InputSpec| {
                let cells = input.upload.len as usize / size_of::<f64>();
                input.streamed.is_none() && input.shape == *shape && cells == free.len()
            };
            let input = spec.inputs.get(name).filter(fits).ok_or_else(|| unfit(name))?;
            let bytes = cluster.upload(input.upload)?;
            Ok(bytes.as_chunks().0.iter().copied().map(f64::from_le_bytes).collect())
        };
        let starts = free.0.iter().map(start).collect::<Result<_>>()?;
        // After an upgrade no earlier gradient is found, so a search never mixes two engines' bits.
        let spec = Spec { numerics: numerics_version(), ..spec };
        Ok(Self { cluster, free, spec, program, starts, latest: None })
    }

    pub fn is_compared(&self) -> bool {
        self.program.reference.is_some()
    }

    pub fn fields(&self, values: &[f64]) -> Tensors {
        self.unpack(values, |start| start)
    }

    pub fn gradient(&mut self, values: &[f64], comparison: Comparison) -> Result<Answer> {
        let comparison = if self.is_compared() { comparison } else { Comparison::None };
        let program = match (self.latest.take(), comparison) {
            (Some((its, program)), _) if its == comparison => program,
            (_, Comparison::None) => self.encode(&self.program.uncompared(), true),
            (_, Comparison::Within { misfit, gradient }) => {
                self.encode(&self.program.compared_within(misfit, gradient), true)
            }
        };
        let answer = self.run(&program, self.fields(values));
        self.latest = Some((comparison, program));
        answer
    }

    /// With the Gauss-Newton matrix, unless the model fails. `known` has the outputs of those of its
    /// forward runs that are done.
    pub fn product(
        &self,
        values: &[f64],
        direction: &[f64],
        known: &mut Vec<Tensors>,
    ) -> Result<Option<Vec<f64>>> {
        match self.multiply(values, direction, known) {
            Err(Error::Job(ebbtide_runtime::Error::Model(_))) => Ok(None),
            product => self.free.pack(&product?).map(Some),
        }
    }

    fn multiply(
        &self,
        values: &[f64],
        direction: &[f64],
        known: &mut Vec<Tensors>,
    ) -> Result<Tensors> {
        let run = |program: &ClassedProgram, reverses, mut inputs: Tensors| {
            inputs.extend(self.fields(values));
            self.run(&self.encode(program, reverses), inputs)?.end.map(|saved| saved.outcome)
        };
        let (program, direction) = (self.program.uncompared(), self.unpack(direction, |_| 0.0));
        let along = Vec::from_iter(direction.keys().cloned());
        let direction = direction.into_iter().map(|(name, x)| (direction_of(&name), x)).collect();
        let Some((program, residuals)) = ebbtide_products::with_residuals_recorded(&program) else {
            let product = tangent(&program, &along, &Purpose::GaussNewton);
            return Ok(run(&product.map_err(Error::rejected)?, true, direction)?.gradients);
        };
        let mut runs = 0;
        let mut outputs = |program: &ClassedProgram, inputs| {
            runs += 1;
            if known.len() < runs {
                known.push(run(program, false, inputs)?.outputs);
            }
            Ok::<_, Error>(known[runs - 1].clone())
        };
        let first = tangent(&program, &along, &Purpose::Jacobian(Some(residuals)));
        let weights = outputs(&first.map_err(Error::rejected)?, direction)?;
        let names = Vec::from_iter(weights.keys().cloned());
        let Weighted { program, tables } = weighted(&program, &names, |survey| {
            let outputs = outputs(&survey, Tensors::new()).map_err(Unmade)?;
            let array = |x: Tensor| (Type::new(DType::Float, &x.shape), x.elements);
            Ok(outputs.into_iter().map(|(name, x)| (name, array(x))).collect())
        })
        .map_err(|Unmade(error)| error)?;
        let tensor = |(ty, elements): (Type, _)| Tensor { shape: ty.shape.to_vec(), elements };
        let tables = tables.into_iter().map(|(name, x)| (name, tensor(x)));
        let weights = weights.into_iter().map(|(name, x)| (weights_of(&name), x));
        Ok(run(&program, true, tables.chain(weights).collect())?.gradients)
    }

    fn encode(&self, program: &ClassedProgram, reverses: bool) -> Encoded {
        let goal = if reverses { self.spec.options.goal.clone() } else { Goal::Forward };
        let (bytes, options) =
            (PROGRAM.encode(program), Options { goal, ..self.spec.options.clone() });
        let spec = Spec {
            program: Upload::of(&bytes),
            ranks: program.ranks.len() as u32,
            forecast: ebbtide_runtime::forecast(program, &options),
            options,
            kind: Some(Kind::of_program(&program.notes, reverses)),
            ..self.spec.clone()
        };
        let reads = program.given_inputs().map(|(name, _)| name.clone()).collect();
        Encoded { spec, bytes: bytes.into(), reads }
    }

    /// With these inputs beside the problem's own, or in their place.
    fn run(&self, program: &Encoded, inputs: Tensors) -> Result<Answer> {
        let mut spec = program.spec.clone();
        let mut new = vec![(spec.program, program.bytes.clone())];
        spec.inputs.retain(|name, _| program.reads.contains(name));
        for (name, Tensor { shape, elements }) in inputs {
            if program.reads.contains(&name) {
                let bytes = Bytes::copy_from_slice(bytemuck::cast_slice(&elements));
                let upload = Upload::of(&bytes);
                spec.inputs.insert(name, InputSpec { shape, upload, streamed: None });
                new.push((upload, bytes));
            }
        }
        let wants_outputs = spec.options.goal == Goal::Forward;
        self.cluster.run(spec, new, wants_outputs)
    }

    /// `other` gives each cell that is not free, from its start.
    fn unpack(&self, vector: &[f64], other: fn(f64) -> f64) -> Tensors {
        let mut vector = vector.iter().copied();
        let inputs = self.free.0.iter().zip(&self.starts).map(|((name, shape, free), start)| {
            let cell = |(&x, &is_free): (&f64, &bool)| match is_free {
                true => vector.next().expect("it has a value for each free cell"),
                false => other(x),
            };
            let elements = start.iter().zip(free).map(cell).collect();
            (name.clone(), Tensor { shape: shape.clone(), elements })
        });
        inputs.collect()
    }
}

/// Why a product's program could not be made.
struct Unmade(Error);

impl From<ebbtide_products::Error> for Unmade {
    fn from(error: ebbtide_products::Error) -> Self {
        Self(Error::rejected(error))
    }
}
