//! A traced program with the values of its inputs.

use crate::files::{Output, npz, write_whole};
use crate::{Error, Options, Program, Result, Stream, Tensor};
use ebbtide_client::Given;
use ebbtide_ir::{Block, Inst, Op, Type};
use ebbtide_model::{Aim, Arrays, Cause, Comm, DType, Dataset, check_shaping};
use ebbtide_persist::schema;
use ebbtide_protocol::sealed::{Format, PROGRAM};
use ebbtide_runtime::Goal;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

static PROBLEM: Format = Format {
    kind: "problem",
    schema: schema!("formats/problem.jsonl", "Reference.delicate_lines", "Reference.fallbacks"),
    deflated_from: None,
};

/// Whole arrays, by name.
pub type Tensors = BTreeMap<Arc<str>, Tensor>;
/// Large arrays, by name.
pub type Streams = BTreeMap<Arc<str>, Stream>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub program: Arc<Program>,
    /// The inputs that the program reads, and those that shaped it.
    pub inputs: Tensors,
    /// Those that are too large to be among `inputs`. None of them can have shaped the program.
    #[serde(skip)]
    pub streams: Streams,
}

impl Problem {
    /// Blocks, for a model that they can run, and run no slower than plain ranks.
    pub const BLOCKS: Aim = Aim::Blocks(ebbtide_runtime::slow_on_blocks);

    /// Calls `model` once for each rank. A grid model that is wholly proved will run on blocks.
    pub fn trace(ranks: usize, inputs: Arrays, model: impl Fn(&Comm) + Sync) -> Result<Self> {
        Self::trace_for(Self::BLOCKS, ranks, inputs, model)
    }

    /// The same for another aim, such as [`Aim::PlainRanks`].
    pub fn trace_for(
        aim: Aim,
        ranks: usize,
        inputs: Arrays,
        model: impl Fn(&Comm) + Sync,
    ) -> Result<Self> {
        let name = std::any::type_name_of_val(&model);
        let program = ebbtide_model::trace_for(aim, ranks, Arc::new(inputs.clone()), &model)?;
        Ok(Self::new(program, name, inputs))
    }

    /// As [`trace`](Self::trace), with further inputs that are never held whole.
    pub fn trace_with_streams(
        ranks: usize,
        inputs: Arrays,
        streams: Streams,
        model: impl Fn(&Comm) + Sync,
    ) -> Result<Self> {
        let name = std::any::type_name_of_val(&model);
        let all = Arc::new(WithStreams(inputs.clone(), streams.clone()));
        let program = ebbtide_model::trace_for(Self::BLOCKS, ranks, all, &model)?;
        Ok(Self { streams, ..Self::new(program, name, inputs) })
    }

    fn new(mut program: ebbtide_ir::Program, name: &str, inputs: Arrays) -> Self {
        program.notes.insert("model".into(), name.into());
        let tensor = |(name, (ty, values)): (String, (Type, Arc<[f64]>))| {
            (name.into(), Tensor { shape: ty.shape.to_vec(), elements: values.to_vec() })
        };
        Self {
            program: Arc::new(program.into()),
            inputs: inputs.0.into_iter().map(tensor).collect(),
            streams: Streams::new(),
        }
    }

    /// Takes the arrays that the program needs from an `.npz` archive.
    pub fn from_npz(program: Program, path: &Path) -> Result<Self> {
        Self::from_npz_for(program, path, &[])
    }

    /// The same for a gradient. The inputs of `wrt` count as floats, even if they hold whole numbers.
    pub fn from_npz_for(program: Program, path: &Path, wrt: &[String]) -> Result<Self> {
        let archive = npz::Archive::open(path)?;
        archive.check_looks(&program, wrt)?;
        let names = program.given_inputs().map(|(name, _)| name).chain(program.shaped_by.keys());
        let suits = |name: &str, shape: &[usize]| {
            program.inputs.get(name).map_or(Ok(()), |ty| check_shape(name, shape, ty))
        };
        let inputs = archive.read(names.map(|name| &**name), suits)?;
        Ok(Self { program: Arc::new(program), inputs, streams: Streams::new() })
    }

    /// The same, with its streams held to the elements that they have now.
    pub(crate) fn pinned(mut self) -> Result<Self> {
        for (name, stream) in &mut self.streams {
            *stream = stream.pinned();
            if self.program.inputs.contains_key(name) && !self.inputs.contains_key(name) {
                stream.checksum(name)?;
            }
        }
        Ok(self)
    }

    /// The same, with [its program under the options](Options::applied_to).
    pub(crate) fn under(&self, options: &Options) -> Cow<'_, Self> {
        match options.slopes {
            None => Cow::Borrowed(self),
            Some(_) => {
                Cow::Owned(Self { program: options.applied_to(&self.program), ..self.clone() })
            }
        }
    }

    pub(crate) fn wrt<'a>(&'a self, goal: &'a Goal) -> &'a [Arc<str>] {
        match goal {
            Goal::Forward => &[],
            Goal::Gradient { wrt } if wrt.is_empty() => &self.program.default_wrt,
            Goal::Gradient { wrt } => wrt,
        }
    }

    /// The elements of a gradient with these options.
    pub fn gradient_len(&self, options: &Options) -> usize {
        let goal = options.gradient_goal();
        self.wrt(&goal)
            .iter()
            .filter_map(|name| self.program.inputs.get(name))
            .map(Type::elements)
            .sum()
    }

    /// The elements that the model is sure to record.
    pub fn recorded_len(&self) -> usize {
        fn visit<'a>(block: &'a Block, rows: usize, lens: &mut BTreeMap<&'a str, usize>) {
            for inst in &block.insts {
                match &inst.op {
                    Op::TimeLoop { steps, stride, body } => {
                        let never_stops = |inst: &Inst| {
                            matches!(inst.op, Op::Const(_))
                                && inst.outs.first() == body.results.first()
                        };
                        let rows = if body.insts.iter().any(never_stops) { *steps } else { 1 };
                        visit(body, rows as usize * *stride as usize, lens);
                    }
                    Op::Record { output, shape, .. } => {
                        lens.insert(output, shape.iter().fold(rows, |n, &x| n.saturating_mul(x)));
                    }
                    _ => {}
                }
            }
        }
        let mut lens = BTreeMap::new();
        self.program.code().iter().for_each(|class| visit(&class.main, 1, &mut lens));
        lens.values().sum()
    }

    /// The inputs that the ranks read.
    pub(crate) fn read_inputs<'a>(&'a self) -> Result<BTreeMap<&'a str, Given<'a>>> {
        let checked = |(name, ty): (&'a Arc<str>, &Type)| {
            let streamed = self.streams.get(name).map(Given::Streamed);
            let input = self.inputs.get(name).map(Given::Held).or(streamed);
            let input =
                input.ok_or_else(|| Error::Input(format!("the input `{name}` is missing")))?;
            check_shape(name, input.shape(), ty).map(|()| (&**name, input))
        };
        self.program.given_inputs().map(checked).collect()
    }

    /// Makes sure that the inputs suit the program.
    pub(crate) fn check(&self, goal: &Goal) -> Result<()> {
        self.read_inputs()?;
        let shaping = (self.program.shaped_by.keys())
            .filter_map(|name| self.inputs.get_key_value(name))
            .fold(Arrays::default(), |all, (name, x)| all.with(name, &x.shape, &x.elements[..]));
        Ok(check_shaping(&self.program, &shaping, self.wrt(goal))?)
    }

    pub fn write(&self, to: impl Write) -> io::Result<()> {
        if let Some(name) = self.streams.keys().next() {
            return Err(io::Error::other(format!(
                "a problem's file cannot hold the stream `{name}`"
            )));
        }
        PROBLEM.write(self, to)
    }

    pub fn read(from: impl Read) -> io::Result<Self> {
        PROBLEM.read(from)
    }
}

struct WithStreams(Arrays, Streams);

impl Dataset for WithStreams {
    fn names(&self) -> Vec<String> {
        self.0.names().into_iter().chain(self.1.keys().map(|name| name.to_string())).collect()
    }

    fn ty(&self, name: &str) -> Option<Type> {
        self.0.ty(name).or_else(|| Some(Type::new(DType::Float, &self.1.get(name)?.shape)))
    }

    fn values(&self, name: &str) -> Result<Arc<[f64]>, Cause> {
        match self.0.ty(name) {
            Some(_) => self.0.values(name),
            None => Err(format!("the stream `{name}` cannot shape a program").into()),
        }
    }
}

fn check_shape(name: &str, shape: &[usize], traced: &Type) -> Result<()> {
    match *shape == *traced.shape {
        true => Ok(()),
        false => Err(Error::Input(format!(
            "the input `{name}` has shape {shape:?}, but the program was traced for {:?}",
            traced.shape
        ))),
    }
}

pub fn save_program(program: &Program, path: &Path) -> Result<()> {
    Output::Program.check_place(path)?;
    write_whole(path, |file| PROGRAM.write(program, file))
}

/// An old file is converted on threads that end with the call, so the process may still be forked.
pub fn load_program(path: &Path) -> Result<Program> {
    let read = |pool: &ThreadPool| pool.install(|| PROGRAM.read(File::open(path)?));
    let program = ThreadPoolBuilder::new().build_scoped(ThreadBuilder::run, read);
    program.map_err(io::Error::other).flatten().map_err(Error::io("read", path))
}

#[test]
fn problems_agree_with_their_schema() {
    PROBLEM.audit::<Problem>().assert_passes(env!("CARGO_MANIFEST_DIR"));
}
