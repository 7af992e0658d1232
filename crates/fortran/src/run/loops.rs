//! DO loops. One first runs all its turns at once. If that has not kept their order, it is undone and
//! runs turn by turn.

use super::Machine;
use super::arithmetic::Numbers;
use super::iterations::Watch;
use crate::graph::{Mask, Node};
use crate::halt::{Halt, refuse, require};
use crate::memory::{Numeric, Type, View};
use crate::read::syntax::*;
use ebbtide_model::{Binary, Reduction};

/// A loop whose constant bounds give it no more turns goes over variables or a stencil's points, which
/// are better kept as arrays of their own.
const MOST_SHORT_TURNS: i64 = 8;
/// So many may be added by each of several nested loops.
const MOST_TESTS_OF_JUMPS: usize = 128;
/// Traced bounds that may lie further apart than this need `most`.
const MOST_MASKED_TURNS: f64 = (1 << 16) as f64;

impl Loop {
    pub(super) fn is_left_by(&self, jump: &Jump) -> bool {
        matches!(jump, Jump::Exit(name) if name.is_none() || *name == self.name)
    }
}

impl Machine {
    /// The first value, the step and the count, which must all be known.
    pub(super) fn turns_of(&self, control: &Control) -> (i64, i64, i64) {
        let (first, step) = (self.integer(&control.first), self.step_of(control));
        (first, step, ((self.integer(&control.last) - first + step) / step).max(0))
    }

    fn step_of(&self, control: &Control) -> i64 {
        let step = control.step.as_ref().map_or(1, |step| self.integer(step));
        require!(step != 0, "a loop's step cannot be zero");
        step
    }

    pub(super) fn counter(&self, control: &Control) -> View {
        let counter = self.target(self.variable(&control.counter));
        require!(
            matches!(counter.ty, Type::Numeric(Numeric::Integer(_))) && counter.rank() == 0,
            "a loop's counter must be one integer"
        );
        counter
    }

    pub(super) fn set_integer(&self, variable: &View, node: Node) {
        self.assign(variable, &Numbers::scalar(node, Numeric::Integer(8)).into());
    }

    pub(super) fn do_loop(&self, each: &Loop) {
        let since = self.jumps.borrow().len();
        match &each.control {
            _ if self.is_time_loop() => self.time_loop(each),
            Some(control) => self.counted(each, control),
            None => self.repeat(
                each,
                None,
                &|| {
                    self.leave_unless(
                        each.test
                            .as_ref()
                            .map_or(Mask::ALWAYS, |test| self.holds(self.value(test))),
                    )
                },
                &|| {},
            ),
        }
        self.rejoin(since, |jump| each.is_left_by(jump));
    }

    pub(super) fn leave_unless(&self, holds: Mask) {
        let (graph, entry) = (self.graph(), self.mask());
        if !graph.implies(entry, holds) {
            self.memory.mask.set(graph.without(entry, holds));
            self.jump(Jump::Exit(None));
            self.memory.mask.set(graph.and(entry, holds));
        }
    }

    pub(super) fn turn(&self, each: &Loop) {
        let (since, site) = (self.jumps.borrow().len(), self.site());
        self.count_statement();
        self.block(&each.body);
        self.rejoin(
            since,
            |jump| matches!(jump, Jump::Cycle(name) if name.is_none() || *name == each.name),
        );
        self.go_to(&site);
    }

    fn counted(&self, each: &Loop, control: &Control) {
        let (graph, counter, step) = (self.graph(), self.counter(control), self.step_of(control));
        let [first, last] = [&control.first, &control.last].map(|bound| self.indices(bound));
        require!(
            first.shape.is_empty() && last.shape.is_empty(),
            "a loop's bounds must be scalars"
        );
        let [first, last] =
            [first, last].map(|bound| bound.with(bound.node.clone(), Numeric::Integer(8)));
        let gap = self.operate(
            &Operator::Add,
            &self.operate(&Operator::Sub, &last, &first),
            &step.into(),
        );
        let count = self
            .extreme(Reduction::Max, &self.operate(&Operator::Div, &gap, &step.into()), &0.into())
            .node;
        let value_in = |start: &Node, turn: &Node| {
            graph.binary(Binary::Add, start, &graph.binary(Binary::Mul, turn, &step.into()))
        };
        let (start, turns) = match count.number() {
            Some(turns) => (first.node.clone(), turns as i64),
            None => self.turns_that_cover(&first.node, &last.node, &count, step),
        };
        let turn = |turn: &Node| {
            let (entry, value) = (self.mask(), value_in(&start, turn));
            let [low, high] =
                if step > 0 { [&first.node, &last.node] } else { [&last.node, &first.node] };
            let inside = || {
                graph.and(
                    graph.mask(&graph.binary(Binary::LessEqual, low, &value)),
                    graph.mask(&graph.binary(Binary::LessEqual, &value, high)),
                )
            };
            let inside = if count.number().is_some() { Mask::ALWAYS } else { inside() };
            self.memory.mask.set(graph.and(entry, inside));
            if !graph.is_dead(self.mask()) {
                self.set_integer(&counter, value);
                self.turn(each);
            }
            self.memory.mask.set(graph.or(self.mask(), graph.without(entry, inside)));
        };
        let is_short =
            || turns <= MOST_SHORT_TURNS && control.bounds().all(|bound| self.is_constant(bound));
        if each.is_forall && turns > 1 {
            self.for_all(turns as usize, &turn);
        } else if turns < 2 || is_short() || !self.loop_at_once(each, turns as usize, &turn) {
            let has_jumps = || {
                any_statement(&each.body, &mut |each| {
                    matches!(each.action, Action::Jump(Jump::Exit(_) | Jump::Return | Jump::To(_)))
                })
            };
            if let (Some(end), true) =
                (value_in(&first.node, &count).number(), self.memory.lanes().is_empty())
                && has_jumps()
                && !uses_counter(each, control)
            {
                let now = || self.load(&counter).numbers();
                self.set_integer(&counter, first.node);
                let test = || {
                    self.leave_unless(self.holds(
                        self.operate(&Operator::NotEqual, &now(), &(end as i64).into()).into(),
                    ))
                };
                return self.repeat(each, Some(turns as u64), &test, &|| {
                    self.assign(
                        &counter,
                        &self.operate(&Operator::Add, &now(), &step.into()).into(),
                    )
                });
            }
            self.in_order(turns, &turn);
        }
        if self.mask() != Mask::NEVER {
            self.set_integer(&counter, value_in(&first.node, &count));
        }
    }

    /// For bounds that differ from cell to cell, the counter's first value and so many turns that they
    /// include those of every cell.
    fn turns_that_cover(&self, first: &Node, last: &Node, count: &Node, step: i64) -> (Node, i64) {
        let (graph, sign) = (self.graph(), step.signum() as f64);
        let (earliest, latest) = if step > 0 {
            (first.range().0, last.range().1)
        } else {
            (first.range().1, last.range().0)
        };
        let span = (latest - earliest) * sign + 1.0;
        let most = self.stated_most().map(|most| most as f64);
        if step.abs() == 1
            && span <= most.filter(|_| !count.is_known()).unwrap_or(MOST_MASKED_TURNS)
        {
            return ((earliest as i64).into(), span.max(0.0) as i64);
        }
        let turns = match count.range().1 {
            turns if count.is_known() || turns <= most.unwrap_or(MOST_MASKED_TURNS) => turns,
            _ => self.require_most() as f64,
        };
        self.memory.forbid(&graph.binary(Binary::Less, &(turns as i64).into(), count), &|| {
            format!("this loop takes more than its `most` of {turns} turns")
        });
        // A counter that is known makes slices, where a traced one makes lookups.
        match last.number().filter(|_| step.abs() == 1) {
            Some(last) => (((last - sign * (turns - 1.0)) as i64).into(), turns as i64),
            None => (first.clone(), turns as i64),
        }
    }

    fn stated_most(&self) -> Option<u64> {
        let stated = |name: &str| {
            self.options.most.iter().find(|(site, _)| site == name).map(|(_, most)| *most)
        };
        stated(&self.site()).or(stated(""))
    }

    fn require_most(&self) -> u64 {
        self.stated_most().unwrap_or_else(|| refuse!("how many turns this loop takes depends on the model's state, so give the `most` that it may take"))
    }

    fn in_order(&self, turns: i64, turn: &dyn Fn(&Node)) {
        let (entry, since, mut watch) =
            (self.mask(), self.jumps.borrow().len(), self.watch_turns());
        for index in 0..turns {
            if self.graph().is_dead(self.mask()) {
                break;
            }
            turn(&index.into());
            watch.iter_mut().for_each(Watch::end_turn);
            self.gather_jumps(entry, since);
        }
    }

    /// Each turn that may leave a loop adds a test to the mask. Once they are many, this makes one test
    /// of them for each place that they lead to.
    fn gather_jumps(&self, entry: Mask, since: usize) {
        let graph = self.graph();
        if graph.height(self.mask()) < graph.height(entry) + MOST_TESTS_OF_JUMPS {
            return;
        }
        let (mut jumps, mut places) = (self.jumps.borrow_mut(), Vec::<(Jump, Mask)>::new());
        for (jump, mask) in jumps.drain(since..) {
            match places.iter_mut().find(|(each, _)| *each == jump) {
                Some((_, all)) => *all = graph.or(*all, mask),
                None => places.push((jump, mask)),
            }
        }
        let mut rest = entry;
        for (jump, mask) in places {
            let taken = graph.and(rest, graph.sealed(mask));
            rest = graph.without(rest, taken);
            jumps.push((jump, taken));
        }
        self.memory.mask.set(rest);
    }

    /// For a loop without a count that is unrolled under masks, whether to trace another turn.
    pub(super) fn goes_on(&self, entry: Mask, traced_turns: &mut u64) -> bool {
        self.count_statement();
        if self.graph().is_dead(self.mask()) {
            return false;
        } else if self.graph().traced_tests(self.mask(), entry).is_empty() {
            return true;
        }
        let most = self.require_most();
        *traced_turns += 1;
        if *traced_turns > most {
            self.memory.forbid(&true.into(), &|| {
                format!("this loop takes more than its `most` of {most} turns")
            });
        }
        *traced_turns <= most
    }

    /// `test` may leave before a turn, and `advance` follows one. Once the end is traced and the same for
    /// all cells, the turns that are left become a loop of the program's.
    fn repeat(&self, each: &Loop, count: Option<u64>, test: &dyn Fn(), advance: &dyn Fn()) {
        let (graph, entry, mut traced_turns) = (self.graph(), self.mask(), 0);
        let turn = || {
            self.turn(each);
            if !graph.is_dead(self.mask()) {
                advance();
                test();
            }
        };
        let since = self.jumps.borrow().len();
        test();
        let mut watch = self.watch_turns();
        while !graph.is_dead(self.mask()) {
            if self.memory.lanes().is_empty() && !graph.traced_tests(self.mask(), entry).is_empty()
            {
                return self.while_loop(count.unwrap_or_else(|| self.require_most()), &turn);
            } else if !self.goes_on(entry, &mut traced_turns) {
                return;
            }
            turn();
            watch.iter_mut().for_each(Watch::end_turn);
            self.gather_jumps(entry, since);
        }
    }

    fn loop_at_once(&self, each: &Loop, turns: usize, turn: &dyn Fn(&Node)) -> bool {
        let (address, known) = (std::ptr::from_ref(each).addr(), self.in_order.borrow().len());
        if self.in_order.borrow().iter().any(|(each, ..)| *each == address) {
            return false;
        }
        let Err(reason) = self.at_once(turns, turn) else { return true };
        self.in_order.borrow_mut().truncate(known);
        if self.at_once_by_guessing(each, turns, turn) {
            return true;
        }
        // The loops within it may do better once this one runs in order.
        let mut in_order = self.in_order.borrow_mut();
        in_order.truncate(known);
        in_order.push((address, self.site(), reason));
        false
    }

    /// Runs all the turns as a lane, or else changes nothing and says why not.
    pub(super) fn at_once(&self, turns: usize, turn: &dyn Fn(&Node)) -> Result<(), String> {
        let (position, trial, lane) =
            (self.position(), self.memory.begin(), self.graph().new_lane(turns));
        self.memory.open_lane(&trial, lane, false);
        let outcome = Halt::catch(|| {
            turn(&self.graph().count(lane, 0, 1));
            require!(self.jumps.borrow().len() == position.jumps, "a jump leaves it");
            self.memory.settle_lane(&trial);
        });
        let reason = match outcome {
            Ok(()) => {
                self.memory.keep(&trial);
                return Ok(());
            }
            Err(Halt::Refused(reason)) => reason,
            Err(Halt::Undecided) => "a size differs between its turns".into(),
            Err(Halt::Carried(axis, reason)) if axis == lane => reason,
            Err(other) => other.raise(),
        };
        self.memory.undo(&trial);
        self.return_to(position);
        Err(reason)
    }

    /// FORALL means that all the turns run at once.
    fn for_all(&self, turns: usize, turn: &dyn Fn(&Node)) {
        let (trial, lane) = (self.memory.begin(), self.graph().new_lane(turns));
        self.memory.open_lane(&trial, lane, true);
        match Halt::catch(|| {
            turn(&self.graph().count(lane, 0, 1));
            self.memory.settle_lane(&trial);
        }) {
            Err(Halt::Carried(axis, reason)) if axis == lane => {
                refuse!("this FORALL cannot be traced, since {reason}")
            }
            Err(other) => other.raise(),
            Ok(()) => self.memory.keep(&trial),
        }
    }
}

/// Whether the counter is in any subscript or argument.
fn uses_counter(each: &Loop, control: &Control) -> bool {
    let has_counter =
        |argument: &Argument| argument.value.any_path(&mut |path| path[0].name == control.counter);
    any_statement(&each.body, &mut |statement| {
        statement.action.any_path(&mut |path| arguments_of(path).any(has_counter))
    })
}
