//! Programs, jobs and their results.

use crate::errors::{InputError, from_job};
use crate::operand::Plain;
use crate::options::Options;
use crate::stream::Stream;
use ebbtide::ir::Standing;
use ebbtide::{Progress, Tensor, Tensors, Watch};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Origin, Upload};
use numpy::{PyArray1, PyArrayDyn, PyArrayMethods};
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;

/// A summary to print, and the same facts as JSON.
pub type Report = (String, String);

pub fn report(facts: &(impl std::fmt::Display + serde::Serialize)) -> Report {
    (facts.to_string(), serde_json::to_string(facts).expect("reports have string keys"))
}

fn texts(notes: &ebbtide::ir::Notes) -> BTreeMap<&str, &str> {
    notes.iter().map(|(name, text)| (&**name, &**text)).collect()
}

#[pyclass(frozen)]
pub struct Program(pub Arc<ebbtide::Program>);

#[pymethods]
impl Program {
    #[staticmethod]
    fn load(py: Python, path: PathBuf) -> PyResult<Self> {
        Ok(Self(Arc::new(py.detach(|| ebbtide::load_program(&path)).map_err(from_job)?)))
    }

    fn save(&self, py: Python, path: PathBuf) -> PyResult<()> {
        py.detach(|| ebbtide::save_program(&self.0, &path)).map_err(from_job)
    }

    #[getter]
    fn ranks(&self) -> usize {
        self.0.ranks.len()
    }

    #[getter]
    fn inputs(&self) -> Vec<(&str, &[usize])> {
        self.0.given_inputs().map(|(name, ty)| (&**name, &*ty.shape)).collect()
    }

    /// The shape of each output, without the rows that a time loop adds.
    #[getter]
    fn outputs(&self) -> BTreeMap<&str, &[usize]> {
        let mut outputs = BTreeMap::new();
        for class in self.0.code() {
            class.main.visit(&mut |inst| {
                if let ebbtide::ir::Op::Record { output, shape, .. } = &inst.op {
                    outputs.insert(&**output, &**shape);
                }
            });
        }
        outputs
    }

    #[getter]
    fn shaped_by(&self) -> Vec<&str> {
        self.0.shaped_by.keys().map(|name| &**name).collect()
    }

    #[getter]
    fn default_wrt(&self) -> Vec<&str> {
        self.0.default_wrt.iter().map(|name| &**name).collect()
    }

    /// The `Program::coasts` of the grid that has this shape, if there is one.
    fn coasts(&self, shape: Vec<usize>) -> Vec<usize> {
        self.0.coasts.get(&shape[..]).map_or_else(Vec::new, |coasts| coasts.to_vec())
    }

    #[getter]
    fn notes(&self) -> BTreeMap<&str, &str> {
        texts(&self.0.notes)
    }

    #[getter]
    fn rank_check(&self) -> String {
        self.0.rank_check().to_string()
    }

    #[getter]
    fn blocks(&self) -> String {
        match &self.0.blocks {
            ebbtide::ir::Blocks::NotAsked => String::new(),
            ebbtide::ir::Blocks::Obstacle(obstacle) => format!("none: {obstacle}"),
            ebbtide::ir::Blocks::Whole(_) => "yes".into(),
        }
    }

    #[getter]
    fn is_on_blocks(&self) -> bool {
        self.0.is_on_blocks()
    }

    /// Whether the model, and not the user, keeps it from being held against one rank.
    #[getter]
    fn falls_short(&self) -> bool {
        self.0.rank_check().standing == Standing::Short
    }

    fn compared_forward(&self) -> Self {
        Self(Arc::new(self.0.compared_forward()))
    }

    fn uncompared(&self) -> Self {
        Self(Arc::new(self.0.uncompared()))
    }

    fn with_note(&self, key: &str, text: &str) -> Self {
        let mut program = (*self.0).clone();
        program.notes.insert(key.into(), text.into());
        Self(Arc::new(program))
    }

    /// The same with these `names` as `Origin::REARRANGED`. If it `was_given`, it may have a file.
    fn rearranged(&self, names: &str, was_given: bool) -> Self {
        let mut program = (*self.0).clone();
        if was_given {
            let checksum = || Upload::of(&PROGRAM.encode(&*self.0)).hash.to_string().into();
            program.notes.entry(Origin::TRACED_AS.into()).or_insert_with(checksum);
        }
        program.notes.insert(Origin::REARRANGED.into(), names.into());
        Self(Arc::new(program))
    }

    fn text(&self, rank: usize) -> PyResult<String> {
        let absent = || InputError::new_err(format!("there is no rank {rank} of {}", self.ranks()));
        let text = || match &self.0.blocks {
            ebbtide::ir::Blocks::Whole(whole) => whole.program.to_string(),
            _ => self.0.rank(rank).to_string(),
        };
        (rank < self.ranks()).then(text).ok_or_else(absent)
    }
}

#[pyclass(frozen)]
pub struct Problem(pub ebbtide::Problem);

#[pymethods]
impl Problem {
    #[new]
    #[pyo3(signature = (program, arrays, streams = BTreeMap::new()))]
    fn new(
        program: &Program,
        arrays: BTreeMap<String, Plain>,
        streams: BTreeMap<String, PyRef<Stream>>,
    ) -> Self {
        let streams = streams.into_iter().map(|(name, it)| (name.into(), it.0.clone())).collect();
        let tensor = |Plain { shape, elements, .. }| Tensor { shape, elements };
        let inputs = arrays.into_iter().map(|(name, array)| (name.into(), tensor(array))).collect();
        Self(ebbtide::Problem { program: program.0.clone(), inputs, streams })
    }

    #[getter]
    fn is_on_blocks(&self) -> bool {
        self.0.program.is_on_blocks()
    }

    fn to_bytes(&self) -> PyResult<Vec<u8>> {
        let mut bytes = Vec::new();
        self.0.write(&mut bytes)?;
        Ok(bytes)
    }
}

#[pyfunction]
pub fn plan(
    py: Python,
    problem: &Problem,
    options: &Options,
    cluster: Option<&Client>,
) -> PyResult<Report> {
    let plan = py.detach(|| match cluster {
        Some(client) => client.0.plan(&problem.0, &options.0),
        None => ebbtide::plan(&problem.0, &options.0),
    });
    Ok(report(&plan.map_err(from_job)?))
}

/// Whether to show progress on standard error, or a function to give it to.
#[derive(FromPyObject)]
pub enum Watcher {
    Show(bool),
    Call(Py<PyAny>),
}

impl Watcher {
    /// Waits with other Python threads free to run, and stops waiting on Ctrl-C.
    pub fn wait<T: Send>(
        &self,
        py: Python,
        wait: impl FnOnce(Watch) -> ebbtide::Result<T> + Send,
    ) -> PyResult<T> {
        let mut interruption = None;
        let follow = |show: Watch| {
            wait(&mut |progress| {
                interruption = Python::attach(|py| self.tell(py, progress)).err();
                if interruption.is_some() { ControlFlow::Break(()) } else { show(progress) }
            })
        };
        let answer = py.detach(|| match self {
            Self::Show(true) => ebbtide::watching(follow),
            _ => follow(&mut |_| ControlFlow::Continue(())),
        });
        py.check_signals()?;
        interruption.map_or_else(|| answer.map_err(from_job), Err)
    }

    fn tell(&self, py: Python, progress: &Progress) -> PyResult<()> {
        if let Self::Call(function) = self {
            function.call1(py, report(progress))?;
        }
        py.check_signals()
    }
}

#[pyclass(frozen)]
pub struct Client(pub ManuallyDrop<ebbtide::Client>);

impl Client {
    fn new(client: ebbtide::Client, held_bytes: u64) -> Self {
        Self(ManuallyDrop::new(client.holding_results_up_to(held_bytes)))
    }
}

impl Drop for Client {
    /// The last client of an embedded node waits for it to end.
    fn drop(&mut self) {
        // SAFETY: nothing uses the field after this.
        let client = unsafe { ManuallyDrop::take(&mut self.0) };
        Python::try_attach(|py| py.detach(|| drop(client)));
    }
}

#[pymethods]
impl Client {
    #[staticmethod]
    fn embedded(
        py: Python,
        executable: PathBuf,
        dir: Option<PathBuf>,
        held_bytes: u64,
    ) -> PyResult<Self> {
        let client = py.detach(|| ebbtide::Client::embedded(&executable, dir.as_deref()));
        Ok(Self::new(client.map_err(from_job)?, held_bytes))
    }

    #[staticmethod]
    fn connect(py: Python, cluster: PathBuf, held_bytes: u64) -> PyResult<Self> {
        let client = py.detach(|| ebbtide::Client::connect(&cluster));
        Ok(Self::new(client.map_err(from_job)?, held_bytes))
    }

    fn builds(&self, py: Python) -> PyResult<Vec<u32>> {
        py.detach(|| self.0.builds()).map(Vec::from_iter).map_err(from_job)
    }

    fn gradient(
        &self,
        py: Python,
        problem: &Problem,
        options: &Options,
        watcher: Watcher,
    ) -> PyResult<Outcome> {
        watcher.wait(py, |watch| self.0.gradient(&problem.0, &options.0, watch)).map(Outcome)
    }

    fn until_failure(
        &self,
        py: Python,
        problem: &Problem,
        options: &Options,
        watcher: Watcher,
    ) -> PyResult<Option<Outcome>> {
        Ok(watcher
            .wait(py, |watch| self.0.until_failure(&problem.0, &options.0, watch))?
            .map(Outcome))
    }

    fn forward(
        &self,
        py: Python,
        problem: &Problem,
        options: &Options,
        watcher: Watcher,
    ) -> PyResult<Outcome> {
        watcher.wait(py, |watch| self.0.forward(&problem.0, &options.0, watch)).map(Outcome)
    }
}

#[pyclass(frozen)]
pub struct Outcome(pub ebbtide::Outcome);

type Arrays<'py> = Vec<(String, Bound<'py, PyArrayDyn<f64>>)>;

fn to_numpy<'py>(py: Python<'py>, tensors: &Tensors) -> PyResult<Arrays<'py>> {
    let array = |x: &Tensor| PyArray1::from_slice(py, &x.elements).reshape(&x.shape[..]);
    tensors.iter().map(|(name, x)| Ok((name.to_string(), array(x)?))).collect()
}

#[pymethods]
impl Outcome {
    #[staticmethod]
    fn from_bytes(bytes: &[u8]) -> PyResult<Self> {
        Ok(Self(ebbtide::Outcome::read(bytes)?))
    }

    /// The names of those that the ranks read.
    #[getter]
    fn inputs(&self) -> Vec<&str> {
        self.0.origin.inputs.keys().map(|name| &**name).collect()
    }

    fn checksum_of(&self, input: &str) -> Option<&String> {
        self.0.origin.inputs.get(input)
    }

    fn was_given(&self, name: &str, input: Plain) -> bool {
        self.0.origin.was_given(name, &input.elements)
    }

    #[getter]
    fn misfit(&self) -> f64 {
        self.0.misfit
    }

    #[getter]
    fn kind(&self) -> String {
        self.0.kind().to_string()
    }

    #[getter]
    fn models_misfit(&self) -> Option<f64> {
        self.0.models_misfit()
    }

    #[getter]
    fn misfit_tangent(&self) -> Option<f64> {
        self.0.misfit_tangent()
    }

    #[getter]
    fn checksum(&self) -> &str {
        &self.0.checksum
    }

    #[getter]
    fn rank_check(&self) -> &str {
        self.0.rank_check()
    }

    #[getter]
    fn falls_short(&self) -> bool {
        self.0.falls_short()
    }

    #[getter]
    fn kinks(&self) -> u64 {
        self.0.kinks
    }

    fn warnings(&self) -> Vec<String> {
        self.0.warnings()
    }

    /// As JSON.
    #[getter]
    fn stats(&self) -> String {
        serde_json::to_string(&self.0.stats).expect("its keys are strings")
    }

    fn gradient<'py>(&self, py: Python<'py>) -> PyResult<Arrays<'py>> {
        to_numpy(py, &self.0.gradient)
    }

    /// As JSON, where the gradients and the outputs are that have been left on disk.
    fn unloaded(&self) -> String {
        let ebbtide::Unloaded { gradient, outputs } = &self.0.unloaded;
        serde_json::json!([gradient, outputs].map(ebbtide::OnDisk::places)).to_string()
    }

    fn outputs<'py>(&self, py: Python<'py>) -> PyResult<Arrays<'py>> {
        to_numpy(py, &self.0.outputs)
    }

    /// As JSON.
    fn provenance(&self, inputs: Option<PathBuf>) -> String {
        self.0.provenance(inputs.as_deref()).to_string()
    }

    #[getter]
    fn notes(&self) -> BTreeMap<&str, &str> {
        texts(&self.0.origin.notes)
    }

    #[getter]
    fn rearranged(&self) -> Vec<String> {
        self.0.origin.rearranged()
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }
}
