//! Runs Fortran's statements on known and traced values, once for each rank.

mod arithmetic;
mod arrays;
mod assignment;
mod calls;
mod carried;
mod cases;
mod declarations;
mod expressions;
mod files;
mod formats;
mod given;
mod indices;
mod input;
mod intrinsics;
mod iterations;
mod library;
mod loops;
mod mpi;
mod names;
mod netcdf;
mod omitted;
mod program;
mod statements;
mod text;

pub(crate) use declarations::{Declared, Layout};
pub use given::Given;
pub use library::{Call, Returned};
pub use netcdf::{Header, Netcdf, Variable};
pub use program::{Hooks, Moment, Program, Variables};

use crate::Source;
use crate::graph::{Graph, Mask, Node};
use crate::halt::{Halt, require};
use crate::memory::{Memory, View};
use crate::read::MOST_LISTED;
use crate::read::syntax::{Jump, Name, Site, Unit};
use names::Scope;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

/// How deep calls, constructs and expressions may nest in all, within a small thread's stack.
const MOST_DEPTH: usize = 250;

/// What a user says of a trace.
#[derive(Clone)]
pub struct Options {
    /// Other values for named constants, by `name` or `unit.name`. They may be traced.
    pub replace: Vec<(String, Given)>,
    /// Procedures that are left out. Whatever they could change is unset afterwards.
    pub omit: Vec<String>,
    /// What variables hold before they are set. Without it, to depend on one is refused.
    pub unset: Option<f64>,
    /// The most turns of a loop whose end is traced, by `file:line`, or by an empty name for all.
    pub most: Vec<(String, u64)>,
    /// Whether an iteration is meant to have the slopes of the turns that it takes.
    pub means_turns: bool,
    /// Lasting variables that a routine may change, since no later call needs what it leaves there.
    pub scratch: Vec<String>,
    /// The folder in which the source's files are opened.
    pub folder: PathBuf,
    /// Tracing is refused once it has run so many, since it may never end.
    pub most_statements: u64,
    /// Without it, NetCDF's calls are refused.
    pub netcdf: Option<Netcdf>,
    /// Called now and then, so that it can end a long trace by unwinding.
    pub poll: fn(),
}

impl Default for Options {
    fn default() -> Self {
        let (replace, omit, unset, most, means_turns, scratch, folder) = Default::default();
        Self {
            replace,
            omit,
            unset,
            most,
            means_turns,
            scratch,
            folder,
            most_statements: 30_000_000,
            netcdf: None,
            poll: || {},
        }
    }
}

pub(crate) struct Machine {
    source: Arc<Source>,
    options: Options,
    memory: Memory,
    scope: RefCell<Rc<Scope>>,
    modules: RefCell<FxHashMap<Name, Rc<Scope>>>,
    /// The variables that outlive a call, by their units.
    saved: RefCell<FxHashMap<(*const Unit, Name), View>>,
    commons: RefCell<FxHashMap<Name, Vec<View>>>,
    /// The units whose DATA statements have run.
    initialised: RefCell<FxHashSet<*const Unit>>,
    /// The jumps that have been taken, each under its mask, and have not yet reached their ends.
    jumps: RefCell<Vec<(Jump, Mask)>>,
    /// The lines of the calls that are under way.
    callers: RefCell<Vec<Site>>,
    depth: Cell<usize>,
    /// The loops whose turns could not run at once, by their addresses, with the reasons.
    in_order: RefCell<Vec<(usize, Site, String)>>,
    /// Within a traced loop's body, the mask that holds whenever it runs.
    assumed: Cell<Mask>,
    /// The sizes by which the present statement is split, with the number that each is in this case.
    cases: RefCell<Vec<(Node, f64)>>,
    /// The size that has just been found to need that.
    undecided: RefCell<Option<Node>>,
    /// While a FORALL's assignment runs by cases, what it will store.
    postponed: RefCell<Option<cases::Postponed>>,
    files: RefCell<files::Files>,
    datasets: RefCell<netcdf::Datasets>,
    messages: RefCell<mpi::Messages>,
    program: Option<program::Progress>,
    statements_run: Cell<u64>,
}

/// What a statement that is undone may have left changed, outside storage.
struct Position {
    scope: Rc<Scope>,
    site: Site,
    jumps: usize,
    callers: usize,
    depth: usize,
    cases: usize,
    assumed: Mask,
    guard: Mask,
}

impl Machine {
    fn new(source: &Arc<Source>, options: &Options) -> Self {
        let (modules, saved, commons, initialised, jumps, callers) = Default::default();
        let (depth, in_order, files, messages, program, statements_run) = Default::default();
        Self {
            source: source.clone(),
            options: options.clone(),
            memory: Memory::new(Graph::new(options.most_statements)),
            scope: Scope::lasting(Arc::default(), None).into(),
            assumed: Mask::ALWAYS.into(),
            cases: RefCell::default(),
            undecided: RefCell::default(),
            postponed: RefCell::default(),
            datasets: RefCell::default(),
            modules,
            saved,
            commons,
            initialised,
            jumps,
            callers,
            depth,
            in_order,
            files,
            messages,
            program,
            statements_run,
        }
    }

    fn graph(&self) -> &Graph {
        &self.memory.graph
    }

    fn mask(&self) -> Mask {
        self.memory.mask.get()
    }

    fn scope(&self) -> Rc<Scope> {
        self.scope.borrow().clone()
    }

    fn site(&self) -> Site {
        self.graph().site.borrow().clone()
    }

    fn go_to(&self, site: &Site) {
        self.graph().site.replace(site.clone());
    }

    fn deeper<T>(&self, body: impl FnOnce() -> T) -> T {
        if self.depth.replace(self.depth.get() + 1) >= MOST_DEPTH {
            Halt::Exhausted("calls, constructs and expressions are nested too deeply here".into())
                .raise()
        }
        let result = body();
        self.depth.set(self.depth.get() - 1);
        result
    }

    /// Runs `body` with the names of another scope, and comes back to the present line.
    fn within<T>(&self, scope: &Rc<Scope>, body: impl FnOnce() -> T) -> T {
        let (outer, site) = (self.scope.replace(scope.clone()), self.site());
        let result = self.deeper(body);
        self.scope.replace(outer);
        self.go_to(&site);
        result
    }

    /// For what takes whole arrays, and so needs all their elements even within WHERE.
    fn unguarded<T>(&self, body: impl FnOnce() -> T) -> T {
        self.memory.guarded(Mask::ALWAYS, body)
    }

    /// Whether the present statement surely runs, and is not on trial within a loop.
    fn runs_once(&self) -> bool {
        self.mask() == Mask::ALWAYS
            && self.memory.open_trials() <= usize::from(self.program.is_none())
            && self.memory.lanes().is_empty()
    }

    fn require_once(&self, what: &str) {
        self.memory.require_order(what);
        require!(
            self.runs_once(),
            "{what} cannot be traced within a time loop, or where the model's state decides whether it runs"
        );
    }

    fn position(&self) -> Position {
        let (jumps, callers) = (self.jumps.borrow().len(), self.callers.borrow().len());
        Position {
            scope: self.scope(),
            site: self.site(),
            jumps,
            callers,
            depth: self.depth.get(),
            cases: self.cases.borrow().len(),
            assumed: self.assumed.get(),
            guard: self.memory.guard.get(),
        }
    }

    fn return_to(&self, position: Position) {
        self.scope.replace(position.scope);
        self.go_to(&position.site);
        self.jumps.borrow_mut().truncate(position.jumps);
        self.callers.borrow_mut().truncate(position.callers);
        self.depth.set(position.depth);
        self.cases.borrow_mut().truncate(position.cases);
        self.assumed.set(position.assumed);
        self.memory.guard.set(position.guard);
    }

    /// Gives a refusal as its message, with the line, the calls that led there, and the other obstacles.
    fn explained<T>(&self, body: impl FnOnce() -> T) -> Result<T, String> {
        Halt::catch(body).map_err(|halt| {
            let reason = match halt {
                Halt::Refused(reason) | Halt::Exhausted(reason) => reason,
                Halt::Carried(_, reason) => {
                    format!("all columns must be able to run at once, but {reason}")
                }
                Halt::Undecided => "this size must be known while tracing".into(),
                Halt::Stopped => "the program stops here".into(),
            };
            let first = format!("{}: {reason}", self.site());
            let mut lines = vec![first.trim_start_matches(": ").to_owned()];
            lines.extend(
                self.callers
                    .borrow()
                    .iter()
                    .rev()
                    .filter(|site| !site.is_empty())
                    .take(MOST_LISTED)
                    .map(|site| format!("  called from {site}")),
            );
            let others = Vec::from_iter(
                self.source.obstacles().iter().filter(|other| **other != first).take(MOST_LISTED),
            );
            lines.extend(
                others.first().map(|_| "These too will be refused if they are reached:".into()),
            );
            lines.extend(others.iter().map(|other| format!("  {other}")));
            lines.join("\n")
        })
    }

    /// Each loop that ran turn by turn, as `file:line: reason`.
    fn unrolled(&self) -> Vec<String> {
        self.in_order.borrow().iter().map(|(_, site, reason)| format!("{site}: {reason}")).collect()
    }
}

/// Scopes and their names refer to each other.
impl Drop for Machine {
    fn drop(&mut self) {
        self.modules.borrow().values().for_each(|scope| scope.clear());
    }
}
