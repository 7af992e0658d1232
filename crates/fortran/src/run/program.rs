//! Traces a whole program, with the time loop and the hooks that its user names.

use super::arithmetic::Numbers;
use super::names::Scope;
use super::{Given, Machine, Options, carried, files, mpi};
use crate::Source;
use crate::graph::{Mask, Node, dimensions};
use crate::halt::{Halt, refuse, require};
use crate::memory::Type;
use crate::read::syntax::{Jump, Loop, Site, Statement};
use ebbtide_model::{Binary, Comm, Traced, Unary, time_loop, time_loop_until};
use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::sync::Arc;

#[derive(Clone, Debug, Default)]
pub struct Program {
    /// The `file:line` of its DO statement.
    pub time_loop: Option<String>,
    /// The most turns of a time loop that has no count.
    pub steps: Option<u64>,
    /// So many turns make one step of the job, for a program that alternates. 0 is as 1.
    pub period: u64,
    /// So many first turns are traced before the loop.
    pub peel: u64,
    /// The command line, without the program's name.
    pub arguments: Vec<String>,
    pub stdin: Option<PathBuf>,
    /// The `file:line` of each statement that has a hook before it.
    pub at: Vec<String>,
    /// The variables that get values from the hooks at the start of every turn.
    pub forcing: Vec<String>,
    /// Whether [`Moment::Each`] is wanted.
    pub watches_turns: bool,
    /// Whether to go on after the time loop.
    pub runs_to_its_end: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Moment<'a> {
    At(&'a str),
    /// Before the time loop.
    Before,
    /// At the start of the turn with this number from 0, to set one of the variables in `forcing`.
    Force(&'a str, Traced),
    /// At the end of that turn.
    Each(Traced),
    After,
    End,
}

/// Gives a value only for [`Moment::Force`].
pub type Hooks = Rc<dyn Fn(Moment, &Variables) -> Option<Given>>;

/// The variables that the source can see where a hook is called.
#[derive(Clone)]
pub struct Variables(Weak<Machine>);

pub struct Progress {
    program: Program,
    hooks: Hooks,
    variables: Variables,
    reached: RefCell<Vec<String>>,
    /// The first line within the time loop, and its last.
    loop_lines: RefCell<[Site; 2]>,
    /// While a hook runs, whether it may set variables.
    may_set: Cell<Option<bool>>,
    is_in_time_loop: Cell<bool>,
}

impl Source {
    /// Traces the main program as one rank. Gives the loops that had to run turn by turn.
    pub fn run(
        self: &Arc<Self>,
        comm: &Comm,
        options: &Options,
        program: &Program,
        hooks: Hooks,
    ) -> Result<Vec<String>, String> {
        let main = self.main().ok_or("the sources have no main program")?;
        let machine = Rc::new_cyclic(|weak| {
            let mut machine = Machine::new(self, options);
            let (reached, loop_lines, may_set, is_in_time_loop) = Default::default();
            machine.program = Some(Progress {
                program: program.clone(),
                hooks,
                variables: Variables(weak.clone()),
                reached,
                loop_lines,
                may_set,
                is_in_time_loop,
            });
            machine.files = files::Files::with_input(
                program.stdin.as_ref().map(|path| options.folder.join(path)),
            )
            .into();
            machine.messages = mpi::Messages::of(comm).into();
            machine
        });
        let scope = Scope::lasting(main.clone(), None);
        let outcome = ebbtide_model::attempt(&main.site, || {
            machine.explained(|| machine.main_program(&scope))
        });
        scope.clear();
        outcome.unwrap_or_else(|error| error.throw()).map(|()| machine.unrolled())
    }
}

impl Variables {
    fn with<T>(&self, is_setting: bool, body: impl FnOnce(&Machine) -> T) -> Result<T, String> {
        let machine = self.0.upgrade().filter(|machine| machine.progress().may_set.get().is_some());
        let machine = machine.ok_or("a program's variables can be used only within a hook")?;
        if is_setting && machine.progress().may_set.get() == Some(false) {
            return Err("within the time loop, only `forcing` can set a variable".into());
        }
        let (position, mask) = (machine.position(), machine.mask());
        let outcome =
            ebbtide_model::attempt(&machine.site(), || machine.explained(|| body(&machine)));
        machine.return_to(position);
        machine.memory.mask.set(mask);
        outcome.map_err(|error| error.to_string())?
    }

    /// Any expression, such as `h(1:nx, 1:ny)`.
    pub fn get(&self, expression: &str) -> Result<Given, String> {
        self.with(false, |machine| {
            let expression = machine.parsed_name(expression);
            machine.taken(
                &machine.without_side_effects(&expression, "this expression changes a variable"),
                &[],
                false,
            )
        })
    }

    /// Within the hook of a turn, lets it be called again and make the same instructions.
    pub fn start_afresh(&self) {
        let machine = self.0.upgrade().filter(|it| it.progress().may_set.get() == Some(false));
        machine.iter().for_each(|machine| machine.graph().restart_block());
    }

    /// The first line within the time loop, and its last, once it has been reached.
    pub fn loop_lines(&self) -> Result<[String; 2], String> {
        self.with(false, |machine| {
            machine.progress().loop_lines.borrow().clone().map(|it| it.to_string())
        })
    }

    /// With Fortran's last dimension first.
    pub fn shape(&self, variable: &str) -> Result<Vec<usize>, String> {
        self.with(false, |machine| {
            machine.target(machine.settable(variable)).shape().into_iter().rev().collect()
        })
    }

    pub fn set(&self, variable: &str, value: &Given) -> Result<(), String> {
        self.with(true, |machine| machine.put(&machine.settable(variable), value, &[], variable))
    }
}

impl Machine {
    fn progress(&self) -> &Progress {
        self.program.as_ref().expect("a program is being traced")
    }

    pub(super) fn arguments(&self) -> &[String] {
        self.program.as_ref().map_or(&[], |progress| &progress.program.arguments)
    }

    fn settable(&self, variable: &str) -> crate::memory::View {
        let expression = self.parsed_name(variable);
        let crate::read::syntax::Expr::Path(path) = &expression else {
            refuse!("`{variable}` is not a variable")
        };
        let is_constant = self.owner(&path[0].name).is_some_and(|(owner, own)| {
            owner.unit.declared.get(&own).is_some_and(|each| each.is_parameter)
        });
        require!(!is_constant, "`{variable}` is a PARAMETER, so give its value in `replace`");
        self.slot_or_storage(path)
    }

    fn main_program(&self, scope: &Rc<Scope>) {
        let Progress { program, reached, .. } = self.progress();
        self.check_replacements();
        self.scope.replace(scope.clone());
        let position = self.position();
        let outcome = Halt::catch(|| {
            self.enter();
            self.block(&scope.unit.body);
            require!(
                self.jumps.borrow().iter().all(|(jump, _)| *jump == Jump::Return),
                "a jump leads nowhere, or into a construct"
            );
        });
        let missed = program
            .time_loop
            .iter()
            .chain(&program.at)
            .find(|site| !reached.borrow().contains(site));
        match (outcome, missed) {
            (Err(Halt::Stopped), Some(site)) if program.time_loop.as_ref() == Some(site) => {
                refuse!("the program stops here, before a DO at {site}")
            }
            (Ok(()) | Err(Halt::Stopped), Some(site))
                if program.time_loop.as_ref() == Some(site) =>
            {
                refuse!("the program ends with no DO at {site}")
            }
            (Err(Halt::Stopped), _) if self.progress().is_in_time_loop.get() => {
                refuse!("the program stops here, within its time loop")
            }
            (Ok(()) | Err(Halt::Stopped), _) => {}
            (Err(other), _) => other.raise(),
        }
        self.require_no_requests();
        self.return_to(position);
        if let Some(site) = missed {
            refuse!("this rank runs no statement at {site}");
        }
        self.memory.mask.set(Mask::ALWAYS);
        self.graph().perform(&self.memory.take_effects(None));
        if program.runs_to_its_end {
            self.hook(Moment::End, true);
        }
    }

    fn hook(&self, moment: Moment, may_set: bool) -> Option<Given> {
        let progress = self.progress();
        self.graph().perform(&self.memory.take_effects(None));
        let outer = progress.may_set.replace(Some(may_set));
        let call = || (progress.hooks)(moment, &progress.variables);
        let given = if may_set { call() } else { self.graph().in_block(call) };
        progress.may_set.set(outer);
        given
    }

    pub(super) fn reach(&self, statement: &Statement) {
        let Some(Progress { program, reached, .. }) = &self.program else { return };
        // Several statements may share a line.
        if let Some(site) = program.at.iter().find(|site| **site == *statement.site)
            && !reached.borrow().contains(site)
        {
            self.require_once("a hook");
            reached.borrow_mut().push(site.clone());
            self.hook(Moment::At(site), true);
        }
    }

    pub(super) fn is_time_loop(&self) -> bool {
        self.program
            .as_ref()
            .is_some_and(|progress| progress.program.time_loop.as_deref() == Some(&self.site()))
    }

    pub(super) fn time_loop(&self, each: &Loop) {
        let (graph, Progress { program, reached, .. }) = (self.graph(), self.progress());
        self.require_once("a time loop");
        reached.borrow_mut().push(self.site().to_string());
        let first = each.body.first().map_or(&each.end, |statement| &statement.site);
        self.progress().loop_lines.replace([first.clone(), each.end.clone()]);
        self.hook(Moment::Before, true);
        self.progress().is_in_time_loop.set(true);
        let counting =
            each.control.as_ref().map(|control| (self.counter(control), self.turns_of(control)));
        let turns = match (&counting, program.steps) {
            (Some((_, (.., count))), None) => *count as u64,
            (None, Some(steps)) => steps,
            (Some(_), _) => refuse!("this loop has its own count, so it takes no `steps`"),
            _ => refuse!("this loop has no count, so give the most `steps` that it may take"),
        };
        let (since, period) = (self.jumps.borrow().len(), program.period.max(1));
        let count = |number: &Node| {
            if let Some((counter, (first, step, _))) = &counting {
                self.set_integer(
                    counter,
                    graph.binary(
                        Binary::Add,
                        &graph.binary(Binary::Mul, number, &(*step).into()),
                        &(*first).into(),
                    ),
                );
            }
        };
        let test = || {
            self.leave_unless(
                each.test.as_ref().map_or(Mask::ALWAYS, |test| self.holds(self.value(test))),
            )
        };
        // Gives whether to go on, and leaves the mask as it was.
        let turn = |number: Node, is_real: bool| {
            count(&number);
            for name in &program.forcing {
                self.force(name, is_real.then_some(&number));
            }
            self.turn(each);
            let stays = self.mask();
            self.rejoin(since, |jump| each.is_left_by(jump));
            require!(self.jumps.borrow().len() == since, "only EXIT can leave a time loop");
            if is_real && program.watches_turns {
                self.watch(&number);
            }
            let all = self.memory.mask.replace(stays);
            if stays != Mask::NEVER {
                count(&graph.binary(Binary::Add, &number, &1.into()));
                test();
            }
            let goes_on = graph.test(self.memory.mask.replace(all));
            self.jumps.borrow_mut().truncate(since);
            goes_on
        };
        let require_more = |goes_on: &Node, reason: &str| {
            self.memory.forbid(&graph.unary(Unary::Not, goes_on), &|| reason.into())
        };
        let middle = "the time loop ends in the middle of a `period`. Change `peel`, so that it ends with one";
        test();
        let mut goes_on = graph.test(self.mask());
        self.rejoin(since, |jump| each.is_left_by(jump));
        let peeled = program.peel.min(turns);
        for number in 0..peeled {
            require_more(&goes_on, "the time loop ends within the turns of `peel`");
            goes_on = turn((number as i64).into(), true);
        }
        let steps = if counting.is_some() {
            (turns - peeled) / period
        } else {
            (turns - peeled).div_ceil(period)
        };
        if steps > 0 {
            require_more(&goes_on, "the time loop ends before its first step");
            goes_on = self.steps(steps, &|step, is_real| {
                (0..period).fold(true.into(), |goes_on, within| {
                    require_more(&goes_on, middle);
                    turn(
                        graph.binary(
                            Binary::Add,
                            &graph.binary(Binary::Mul, step, &(period as i64).into()),
                            &((peeled + within) as i64).into(),
                        ),
                        is_real,
                    )
                })
            });
        }
        for number in peeled + steps * period..turns {
            require_more(&goes_on, middle);
            goes_on = turn((number as i64).into(), true);
        }
        match counting {
            None => self.memory.forbid(&goes_on, &|| "the time loop needs more `steps`".into()),
            Some(_) if goes_on.number() == Some(1.0) => count(&(turns as i64).into()),
            Some(_) => {}
        }
        self.progress().is_in_time_loop.set(false);
        self.hook(Moment::After, true);
        if !program.runs_to_its_end {
            Halt::Stopped.raise()
        }
    }

    /// For a turn that is outside the job's loop, the hook is a step of its own, so that what it records
    /// joins the series.
    fn watch(&self, number: &Node) {
        let graph = self.graph();
        let hook = || drop(self.hook(Moment::Each(graph.traced(number, &[])), false));
        if !self.runs_once() {
            return hook();
        }
        graph.perform(&self.memory.take_effects(None));
        ebbtide_model::set_site(&self.site());
        time_loop(1, Vec::<Traced>::new(), |none, _| {
            graph.in_block(|| {
                hook();
                graph.perform(&self.memory.take_effects(None));
            });
            none
        });
    }

    /// On trial, any traced value will do.
    fn force(&self, name: &str, number: Option<&Node>) {
        let (graph, view) = (self.graph(), self.target(self.settable(name)));
        let (Type::Numeric(ty), shape) = (view.ty.clone(), view.shape()) else {
            refuse!("`forcing` can set only numbers")
        };
        let leaf = graph.leaf(&dimensions(&shape), ty.dtype(), true);
        if let Some(number) = number {
            let given = self
                .hook(Moment::Force(name, graph.traced(number, &[])), false)
                .unwrap_or(Given::Unset);
            let copy = self.temporary(&view.ty, &shape);
            self.put(&copy, &given, &[], name);
            let node = self.memory.require_set(&self.load(&copy).numbers().node);
            graph.bind(&leaf, graph.traced(&node, leaf.axes()));
        }
        require!(
            !matches!(ty, crate::memory::Numeric::Complex(_)),
            "`forcing` cannot set complex numbers"
        );
        self.assign(&view, &Numbers { node: leaf, imaginary: None, ty, shape }.into());
    }

    /// Makes the job's time loop. Gives whether the last step would have gone on.
    fn steps(&self, steps: u64, step: &dyn Fn(&Node, bool) -> Node) -> Node {
        let graph = self.graph();
        graph.perform(&self.memory.take_effects(None));
        let (moment, number, site) =
            (graph.moment(), graph.step_number(steps as usize), self.site());
        let (is_first, flag) =
            (graph.binary(Binary::Equal, &number, &0.into()), self.copy_of(&true.into()));
        let step = |is_real: bool| {
            let goes_on = step(&number, is_real);
            self.assign(
                &flag,
                &Numbers::scalar(goes_on.clone(), crate::memory::Numeric::Logical).into(),
            );
            goes_on
        };
        let (pieces, needs) = self.find_state(moment, &is_first, &|| step(false));
        let state = || {
            let contents = self.state(&pieces, Mask::ALWAYS);
            graph.emit(&contents);
            Vec::from_iter(
                contents
                    .iter()
                    .zip(carried::axes_of_state(&pieces))
                    .map(|(node, axes)| graph.traced(node, &axes)),
            )
        };
        graph.emit(&needs);
        let first = state();
        ebbtide_model::set_site(&site);
        let last = time_loop_until(steps, first, |given: Vec<Traced>, n| {
            graph.in_block(|| {
                let (trial, leaves) = self.begin_turn(&pieces, &is_first);
                leaves
                    .iter()
                    .zip(given)
                    .chain([(&number, n)])
                    .for_each(|(leaf, traced)| graph.bind(leaf, traced));
                let goes_on = step(true);
                graph.perform(&self.memory.take_effects(None));
                let next = (state(), !graph.traced(&goes_on, &[]));
                self.memory.undo(&trial);
                next
            })
        });
        self.end_loop(&pieces).iter().zip(last).for_each(|(leaf, traced)| graph.bind(leaf, traced));
        self.load(&flag).numbers().node
    }
}
