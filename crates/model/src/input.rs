//! A job's inputs: named global arrays, which a model reads as it runs or while it is traced.

use crate::array::Access;
use crate::error::{Cause, Error, ensure, fail, raise};
use crate::trace;
use crate::{Index, Traced};
use ebbtide_ir::{ABSENT, AsClasses, DType, Pick, Program, Type, check_unchanged, shaping_hash};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Where a model's inputs come from while it is traced.
pub trait Dataset: Send + Sync {
    fn names(&self) -> Vec<String>;
    fn ty(&self, name: &str) -> Option<Type>;
    /// Asked of the inputs that shape the program.
    fn values(&self, name: &str) -> Result<Arc<[f64]>, Cause>;
}

/// A dataset in memory.
#[derive(Clone, Debug, Default)]
pub struct Arrays(pub BTreeMap<String, (Type, Arc<[f64]>)>);

impl Arrays {
    /// Adds an array of floats, in row-major order.
    pub fn with(mut self, name: &str, shape: &[usize], values: impl Into<Arc<[f64]>>) -> Self {
        self.0.insert(name.into(), (Type::new(DType::Float, shape), values.into()));
        self
    }
}

impl Dataset for Arrays {
    fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    fn ty(&self, name: &str) -> Option<Type> {
        self.0.get(name).map(|(ty, _)| ty.clone())
    }

    fn values(&self, name: &str) -> Result<Arc<[f64]>, Cause> {
        Ok(self.0.get(name).ok_or_else(|| format!("there is no input `{name}`"))?.1.clone())
    }
}

/// How a model has used its inputs so far.
#[derive(Default)]
pub(crate) struct Usage {
    /// `None` for an input that is not there.
    types: BTreeMap<Arc<str>, Option<Type>>,
    pub shaping: BTreeMap<Arc<str>, Arc<[f64]>>,
    default_wrt: Vec<Arc<str>>,
    /// By shape, the cells that no grid counts as wet.
    land: BTreeMap<[usize; 2], Vec<bool>>,
}

impl Usage {
    pub fn note_grid(&mut self, shape: [usize; 2], wet: Option<&[bool]>) {
        let wet = wet.unwrap_or_default();
        let land = self.land.entry(shape).or_insert_with(|| vec![true; wet.len()]);
        *land = land.iter().zip(wet).map(|(&land, &wet)| land && !wet).collect();
    }

    /// It changes whenever a model uses an input in a new way.
    pub fn extent(&self) -> (usize, usize, Vec<Arc<str>>) {
        (self.types.len(), self.shaping.len(), self.default_wrt.clone())
    }

    /// A program with all but its ranks.
    pub fn describe(&self) -> Program {
        let mut program = Program { default_wrt: self.default_wrt.clone(), ..Program::default() };
        for (name, ty) in &self.types {
            let Some(ty) = ty else {
                program.shaped_by.insert(name.clone(), ABSENT);
                continue;
            };
            program.inputs.insert(name.clone(), ty.clone());
            if let Some(values) = self.shaping.get(name) {
                program.shaped_by.insert(name.clone(), hash_of(&ty.shape, values));
            }
        }
        for (shape, land) in self.land.iter().filter(|(_, land)| land.contains(&true)) {
            let turns = (0..land.len()).filter(|&cell| land[cell] != (cell > 0 && land[cell - 1]));
            program.coasts.insert(shape[..].into(), turns.collect());
        }
        program
    }
}

fn hash_of(shape: &[usize], values: &[f64]) -> [u8; 32] {
    let bytes = Vec::from_iter(values.iter().flat_map(|x| x.to_le_bytes()));
    shaping_hash(shape, blake3::hash(&bytes).into())
}

/// Refuses inputs other than those that shaped a program, and a gradient that would be incomplete.
pub fn check_shaping(
    program: &impl AsClasses,
    dataset: &dyn Dataset,
    wrt: &[impl AsRef<str>],
) -> Result<(), Error> {
    let program = &*program.as_classes();
    check_unchanged(&program.shaped_by, |name| match dataset.ty(name) {
        Some(ty) => Ok(hash_of(&ty.shape, &dataset.values(name).map_err(Error::Foreign)?)),
        None => Ok::<_, Error>(ABSENT),
    })?;
    ebbtide_adjoint::check_wrt(program, wrt).map_err(|error| Error::Job(error.to_string()))
}

/// One of the job's global arrays.
#[derive(Clone, Debug)]
pub struct Input {
    name: Arc<str>,
    ty: Type,
}

#[track_caller]
fn find(name: &str) -> Option<Type> {
    let job = trace::with(|recorder| recorder.job.clone());
    job.usage().types.entry(name.into()).or_insert_with(|| job.dataset.ty(name)).clone()
}

#[track_caller]
pub fn input(name: &str) -> Input {
    let Some(ty) = find(name) else {
        let names = trace::with(|recorder| recorder.job.clone()).dataset.names().join(", ");
        fail!(Bounds, "the model needs an input `{name}`, but the inputs are: {names}")
    };
    Input { name: name.into(), ty }
}

#[track_caller]
pub fn has_input(name: &str) -> bool {
    find(name).is_some()
}

/// Names the inputs to differentiate for when a job names none.
#[track_caller]
pub fn default_wrt(names: &[impl AsRef<str>]) {
    let names = names.iter().map(|name| name.as_ref().into()).collect();
    trace::with(|recorder| recorder.job.usage().default_wrt = names);
}

impl Input {
    /// An input that the engine supplies. Its type is the one that it was first given.
    #[track_caller]
    pub(crate) fn never_stored(name: Arc<str>, ty: Type) -> Self {
        let job = trace::with(|recorder| recorder.job.clone());
        let ty = job.usage().types.entry(name.clone()).or_default().get_or_insert(ty).clone();
        Self { name, ty }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn shape(&self) -> &[usize] {
        &self.ty.shape
    }

    pub fn dtype(&self) -> DType {
        self.ty.dtype
    }

    /// The plain values, for masks, meshes and whatever else shapes the program. The program then
    /// holds only for these values, and has no gradient for them.
    #[track_caller]
    pub fn values(&self) -> Arc<[f64]> {
        let job = trace::with(|recorder| recorder.job.clone());
        let fetch = || job.dataset.values(&self.name).unwrap_or_else(|cause| raise(cause));
        let values = job.usage().shaping.entry(self.name.clone()).or_insert_with(fetch).clone();
        let (name, ty, count) = (&self.name, &self.ty, values.len());
        ensure!(count == ty.elements(), Shape, "input `{name}` is {ty}, but has {count} values");
        values
    }

    #[track_caller]
    pub fn read(&self) -> Traced {
        self.read_part(&[])
    }

    /// Reads only what the index needs. A traced first index streams one record at a time, but any
    /// other traced index needs its whole axis.
    #[track_caller]
    pub fn read_part(&self, index: &[Index]) -> Traced {
        match index {
            [Index::Array(record), rest @ ..]
                if record.shape().is_empty() && record.known().is_none() =>
            {
                self.read_record(*record, rest)
            }
            _ => self.read_indexed(None, index),
        }
    }

    /// Reads part of `input[record]`, so that a long series need not fit in memory.
    #[track_caller]
    pub fn read_record(&self, record: impl Into<Traced>, index: &[Index]) -> Traced {
        ensure!(!self.shape().is_empty(), Shape, "input `{}` has no records", self.name);
        self.read_indexed(Some(record.into()), index)
    }

    /// Reads the outer product of one pick for each axis, of the whole input or of one record.
    #[track_caller]
    pub fn read_picks(&self, record: Option<Traced>, picks: &[Pick]) -> Traced {
        trace::with(|recorder| {
            let record = record.map(|record| recorder.value(record));
            let value = recorder.build(|b| b.read(&self.name, &self.ty, picks, record));
            recorder.handle(value)
        })
    }

    #[track_caller]
    fn read_indexed(&self, record: Option<Traced>, index: &[Index]) -> Traced {
        // A record counts as a position, since that decides where NumPy puts looked-up axes.
        let records = usize::from(record.is_some());
        let shape = [&[1][..records], &self.shape()[records..]].concat();
        let (access, picks) =
            Access::to_input(&shape, &[&[Index::At(0)][..records], index].concat());

        access.finish(self.read_picks(record, &picks[records..]))
    }
}
