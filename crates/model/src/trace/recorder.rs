//! The trace of one rank, which the thread that runs the model holds.

use super::SharedState;
use super::agreement::Calls;
use super::terms::{Mark, Marks};
use crate::Traced;
use crate::array::Handle;
use crate::error::{Error, catch, throw};
use crate::grid::Origins;
use ebbtide_ir::{Block, Builder, Built, Context, Inst, Op, Problem, RankProgram, Type, Value};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::Location;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

thread_local!(static CURRENT: RefCell<Option<Recorder>> = const { RefCell::new(None) });

pub(crate) struct Recorder {
    pub job: Arc<SharedState>,
    pub rank: usize,
    pub ranks: usize,
    pub builder: Builder,
    /// The collective calls made on each communicator.
    pub calls: BTreeMap<Context, Calls>,
    pub marks: Marks,
    pub origins: Origins,
    /// Each array that gauges have picked from a field, with that field and the grid's cells.
    pub samples: Vec<(Value, Value, Vec<[usize; 2]>)>,
    /// The numbers of the values that each collection of samples, or of tiles' extremes, made.
    pub collections: Vec<std::ops::Range<u32>>,
    /// The tiles that the mask has made zero on land. They are found once the trace has ended.
    pub zero_on_land: rustc_hash::FxHashSet<Value>,
    /// The messages of the model's own checks.
    pub checks: rustc_hash::FxHashSet<Arc<str>>,
    /// The greatest tolerance of the library's solvers, or 0.
    pub loosest_solve: f64,
    /// The greatest that the model has stated for the comparison.
    pub rank_tolerance: Option<f64>,
    pub own_outputs: rustc_hash::FxHashSet<Arc<str>>,
    /// In a time loop, the number of the step, and how many it takes.
    pub step: Option<(Traced, u64)>,
    /// The arrays that the open bodies were given. Those of a time loop have what they began as.
    pub starts: BTreeMap<Value, Option<Traced>>,
    /// The arrays that were made with the type of another.
    pub type_sources: BTreeMap<Value, Value>,
    /// The communicators that `split` has given this rank, each with its size.
    pub teams: Vec<(ebbtide_ir::Context, usize)>,
    /// The values that stand for counts of ties, until the trace is finished.
    pub tie_counts: rustc_hash::FxHashSet<Value>,
    /// The shapes of the fields of grids that have land.
    pub coasts: Vec<[usize; 2]>,
    /// How many of the open blocks may run several times within a step.
    pub repeating: usize,
    /// The most turns that those loops take together.
    pub turns: u64,
    /// Whether the model stopped for something that a rank not yet traced will say.
    pub stalled: bool,
    /// Tells this trace's handles from any other's.
    serial: u32,
    caller: Option<&'static Location<'static>>,
    /// Whether another language names the source positions, through [`attempt`].
    foreign_sites: bool,
}

impl Recorder {
    /// Runs a model with a new recorder as this thread's.
    pub fn record(
        job: Arc<SharedState>,
        [rank, ranks]: [usize; 2],
        model: impl FnOnce(),
    ) -> (Self, Result<(), Error>) {
        static SERIALS: AtomicU32 = AtomicU32::new(0);
        let recorder = Self {
            job,
            rank,
            ranks,
            builder: Builder::new(),
            calls: BTreeMap::new(),
            marks: Marks::default(),
            origins: Origins::default(),
            samples: Vec::new(),
            collections: Vec::new(),
            zero_on_land: Default::default(),
            checks: Default::default(),
            loosest_solve: 0.0,
            rank_tolerance: None,
            own_outputs: Default::default(),
            step: None,
            starts: BTreeMap::new(),
            type_sources: BTreeMap::new(),
            teams: Vec::new(),
            tie_counts: Default::default(),
            coasts: Vec::new(),
            repeating: 0,
            turns: 1,
            stalled: false,
            serial: SERIALS.fetch_add(1, Ordering::Relaxed),
            caller: None,
            foreign_sites: false,
        };
        recorder.run(model)
    }

    /// Writes a rank's finished program again, with what `write` makes of each instruction.
    pub fn rewrite(
        mut self,
        program: &mut RankProgram,
        write: impl FnMut(Inst),
    ) -> Result<(), Error> {
        let RankProgram { tables, main } = std::mem::take(program);
        (self.builder, self.foreign_sites) = (Builder::resume(tables), true);
        let (recorder, outcome) = self.run(|| main.insts.into_iter().for_each(write));
        outcome?;
        *program = recorder.builder.finish().map_err(|error| Error::Job(error.to_string()))?;
        Ok(())
    }

    fn run(self, model: impl FnOnce()) -> (Self, Result<(), Error>) {
        struct Restore(Option<Recorder>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }
        let _outer = Restore(CURRENT.replace(Some(self)));
        let outcome = catch(model);
        (CURRENT.take().expect("set above"), outcome)
    }

    pub fn site(&self) -> Arc<str> {
        self.builder.tables().sites[self.builder.site().line as usize].clone()
    }

    /// How many collective calls have been made on each communicator.
    pub fn count_calls(&self) -> Vec<(Context, usize)> {
        self.calls.iter().map(|(&context, calls)| (context, calls.len())).collect()
    }

    /// Forgets the calls since they were counted, and gives them all.
    pub fn rewind_calls(&mut self, counts: &[(Context, usize)]) -> BTreeMap<Context, Calls> {
        let earlier = counts.iter().map(|&(id, count)| (id, self.calls[&id][..count].to_vec()));
        let earlier = earlier.collect();
        std::mem::replace(&mut self.calls, earlier)
    }

    pub fn error(&self, problem: Problem) -> Error {
        Error::Model { site: self.site(), rank: self.rank, problem }
    }

    /// Calls the builder, and turns its refusal into the model's error.
    pub fn build<T>(&mut self, call: impl FnOnce(&mut Builder) -> Built<T>) -> T {
        call(&mut self.builder).unwrap_or_else(|error| throw(self.error(error.problem)))
    }

    pub fn handle(&self, value: Value) -> Traced {
        Traced(Handle::Value { trace: self.serial, value })
    }

    pub fn value(&mut self, x: Traced) -> Value {
        match x.0 {
            Handle::Number(number, dtype) => {
                self.build(|builder| builder.constant(&Type::scalar(dtype), &[number]))
            }
            Handle::Value { trace, value } if trace == self.serial => value,
            Handle::Value { .. } => throw(
                self.error(Problem::Malformed(
                    "this array was kept from the trace of another rank or model; \
                 ranks share arrays only by messages"
                        .into(),
                )),
            ),
        }
    }

    fn values(&mut self, arrays: &[Traced]) -> Vec<Value> {
        arrays.iter().map(|&x| self.value(x)).collect()
    }

    /// Keeps the position of the latest call that came from outside this library.
    fn called_from(&mut self, caller: &'static Location<'static>) {
        let library = file!().split_at(file!().len() - "trace/recorder.rs".len()).0;
        if !self.foreign_sites && self.caller != Some(caller) && !caller.file().starts_with(library)
        {
            self.caller = Some(caller);
            self.builder.set_site(&format!("{}:{}", caller.file(), caller.line()));
        }
    }
}

const NOT_TRACING: &str = "traced arrays can be used only while their model is being traced";

#[track_caller]
pub(crate) fn with<T>(access: impl FnOnce(&mut Recorder) -> T) -> T {
    let caller = Location::caller();
    CURRENT.with_borrow_mut(|recorder| {
        let recorder = recorder.as_mut().expect(NOT_TRACING);
        recorder.called_from(caller);
        access(recorder)
    })
}

/// For bindings to other languages: makes calls to this library on behalf of the source position
/// `site`, and returns their mistake instead of unwinding.
pub fn attempt<T>(site: &str, calls: impl FnOnce() -> T) -> Result<T, Error> {
    if CURRENT.with_borrow(Option::is_none) {
        return Err(Error::Job(NOT_TRACING.into()));
    }
    let (outer, depth) = with(|recorder| {
        let outer = recorder.builder.site();
        recorder.foreign_sites = true;
        recorder.builder.set_site(site);
        (outer, recorder.builder.depth())
    });
    let outcome = catch(calls);
    with(|recorder| {
        while recorder.builder.depth() > depth {
            recorder.build(|builder| builder.close(&[]));
        }
        recorder.builder.use_site(outer);
    });
    outcome
}

/// Within an [`attempt`], names the source position of the calls that follow.
pub fn set_site(site: &str) {
    with(|recorder| recorder.builder.set_site(site));
}

/// Adds an instruction. `stated` is the first output's type, for the operations that need it.
#[track_caller]
pub(crate) fn emit_all(op: Op, args: &[Traced], stated: Option<&Type>) -> Vec<Traced> {
    with(|recorder| {
        let args = recorder.values(args);
        let outs = recorder.build(|builder| builder.infer(op, &args, stated).map(<[_]>::to_vec));
        outs.into_iter().map(|out| recorder.handle(out)).collect()
    })
}

#[track_caller]
pub(crate) fn emit(op: Op, args: &[Traced]) -> Traced {
    emit_all(op, args, None)[0]
}

#[track_caller]
pub(crate) fn emit_as(op: Op, args: &[Traced], ty: &Type) -> Traced {
    emit_all(op, args, Some(ty))[0]
}

#[track_caller]
pub(crate) fn emit_effect(op: Op, args: &[Traced]) {
    emit_all(op, args, None);
}

/// Notes what the library knows of an array, and gives it back.
#[track_caller]
pub(crate) fn mark(x: Traced, mark: Mark) -> Traced {
    with(|recorder| {
        let value = recorder.value(x);
        recorder.marks.insert(value, mark);
    });
    x
}

/// Traces `body` into a block of its own.
#[track_caller]
pub(crate) fn block(params: &[Type], body: impl FnOnce(&[Traced]) -> Vec<Traced>) -> Block {
    let params: Vec<_> = with(|recorder| {
        recorder.builder.open(params).into_iter().map(|param| recorder.handle(param)).collect()
    });
    let results = keeping_site(|| body(&params));
    with(|recorder| {
        let results = recorder.values(&results);
        recorder.build(|builder| builder.close(&results))
    })
}

/// Adds to a finished block that has no parameters, and gives it new results.
pub(crate) fn continue_block(finished: Block, rest: impl FnOnce() -> Vec<Traced>) -> Block {
    block(&[], |_| {
        with(|recorder| finished.insts.into_iter().for_each(|inst| recorder.builder.append(inst)));
        rest()
    })
}

/// Calls back into the model, and then returns to the line that gave the callback.
#[track_caller]
pub(crate) fn keeping_site<T>(callback: impl FnOnce() -> T) -> T {
    let (site, caller) = with(|recorder| (recorder.builder.site(), recorder.caller));
    let result = callback();
    with(|recorder| {
        recorder.builder.use_site(site);
        recorder.caller = caller;
    });
    result
}

/// Puts all that `write` adds at the caller's line, with these words after it.
#[track_caller]
pub(crate) fn at_site_with<T>(words: &str, write: impl FnOnce() -> T) -> T {
    keeping_site(|| {
        let was_foreign = with(|recorder| {
            recorder.builder.set_site(&format!("{}{words}", recorder.site()));
            std::mem::replace(&mut recorder.foreign_sites, true)
        });
        let made = write();
        with(|recorder| recorder.foreign_sites = was_foreign);
        made
    })
}
