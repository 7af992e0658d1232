//! Runs blocks of statements. A branch narrows the mask, and a jump takes its part of the mask with it
//! until the place that it leads to.

use super::Machine;
use super::calls::Actual;
use super::expressions::Value;
use super::iterations::Watch;
use super::names::{Entity, Scope};
use crate::graph::{Mask, Shape};
use crate::halt::{Halt, refuse, require};
use crate::memory::{Numeric, Type};
use crate::read::syntax::*;
use std::sync::Arc;

const STATEMENTS_PER_POLL: u64 = 1 << 14;

impl Machine {
    pub(super) fn block(&self, body: &[Statement]) {
        let (graph, entry, since) = (self.graph(), self.mask(), self.jumps.borrow().len());
        // What goes on after a statement from which a GOTO has led back, by the next one's place.
        let (mut at, mut waiting, mut turns) = (0, Vec::<(usize, Mask)>::new(), 0);
        let has_label = body.iter().any(|statement| matches!(statement.action, Action::Label(_)));
        let mut watch = has_label.then(|| self.watch_turns()).flatten();
        loop {
            for (_, mask) in waiting.extract_if(.., |(place, _)| *place == at) {
                self.memory.mask.set(graph.or(self.mask(), mask));
            }
            let Some(statement) = body.get(at) else { return };
            match statement.action {
                Action::Label(label) => self.rejoin(since, |jump| *jump == Jump::To(label)),
                _ if self.mask() != Mask::NEVER => self.execute(statement),
                _ => {}
            }
            at += 1;
            while let Some((place, label)) = self.jump_back(since, &body[..at]) {
                waiting.push((at, self.memory.mask.replace(Mask::NEVER)));
                self.rejoin(since, |jump| *jump == Jump::To(label));
                self.go_to(&body[place].site);
                watch.iter_mut().for_each(Watch::end_turn);
                if self.goes_on(entry, &mut turns) {
                    at = place;
                }
            }
        }
    }

    fn jump_back(&self, since: usize, before: &[Statement]) -> Option<(usize, Label)> {
        let place = |(jump, _): &(Jump, Mask)| {
            let &Jump::To(label) = jump else { return None };
            Some((
                before
                    .iter()
                    .position(|each| matches!(each.action, Action::Label(own) if own == label))?,
                label,
            ))
        };
        self.jumps.borrow()[since..].iter().filter_map(place).min()
    }

    /// Widens the mask by these jumps, of those that were taken after the first `since`.
    pub(super) fn rejoin(&self, since: usize, ends_here: impl Fn(&Jump) -> bool) {
        for (_, mask) in self.jumps.borrow_mut().extract_if(since.., |(jump, _)| ends_here(jump)) {
            self.memory.mask.set(self.graph().or(self.mask(), mask));
        }
    }

    pub(super) fn jump(&self, jump: Jump) {
        self.jumps.borrow_mut().push((jump, self.memory.mask.replace(Mask::NEVER)));
    }

    pub(super) fn count_statement(&self) {
        self.graph().spend(1);
        if self
            .statements_run
            .replace(self.statements_run.get() + 1)
            .is_multiple_of(STATEMENTS_PER_POLL)
        {
            (self.options.poll)();
        }
    }

    fn execute(&self, statement: &Statement) {
        self.go_to(&statement.site);
        self.count_statement();
        self.reach(statement);
        self.deeper(|| self.by_cases(statement));
    }

    pub(super) fn act(&self, action: &Action) {
        match action {
            Action::Assign(path, value) => self.assignment(path, value, self.mask()),
            Action::Point(path, target) => self.pointer_assignment(path, target),
            Action::Call(path) => self.subroutine(path),
            Action::If(branches) if self.kept_extreme(branches) => {}
            Action::If(branches) => self.if_construct(branches),
            Action::Where(branches) => self.where_construct(branches, self.mask(), None),
            Action::Select(selector, cases) => self.select_case(selector, cases),
            Action::SelectType(name, selector, cases) => self.select_type(name, selector, cases),
            Action::Do(each) => self.do_loop(each),
            Action::Block(unit) => self.construct(unit.clone(), [], &|| {
                self.enter();
                self.block(&unit.body);
            }),
            Action::Associate(pairs, body) => {
                let names = Vec::from_iter(
                    pairs.iter().map(|(name, selector)| (name, self.selected(selector))),
                );
                self.construct(Arc::default(), names, &|| self.block(body));
            }
            Action::Named(name, body) => {
                let since = self.jumps.borrow().len();
                self.block(body);
                self.rejoin(since, |jump| matches!(jump, Jump::Exit(Some(own)) if own == name));
            }
            Action::Label(_) => {}
            Action::Jump(jump) => self.jump(jump.clone()),
            Action::Stop(status) => self.stop(status.as_ref()),
            Action::Allocate(spec, paths, options) => {
                self.allocation(spec.as_ref(), paths, options)
            }
            Action::Deallocate(paths, options) => self.deallocation(paths, options),
            Action::Transfer(verb, options, items) => self.transfer(verb, options, items),
            Action::Data(objects, values) => self.data(objects, values),
            Action::Refused(reason) => refuse!("{reason}"),
        }
    }

    /// Under a traced mask, the job fails if it gets here, so what follows may run as if it had not.
    pub(super) fn stop(&self, status: Option<&Expr>) {
        if self.runs_once() {
            let is_an_error = matches!(status.map(|status| self.value(status)), Some(Value::Numbers(status)) if status.node.number() != Some(0.0));
            require!(!is_an_error, "the program stops here with an error");
            Halt::Stopped.raise()
        }
        self.memory.forbid(&true.into(), &|| "the program stops here".into());
    }

    fn selected(&self, selector: &Expr) -> Entity {
        match self.actual(selector) {
            Actual::Storage(view, _) => Entity::Variable(self.named_by(selector, view)),
            _ => refuse!("this selector is not present"),
        }
    }

    fn construct<'a>(
        &self,
        unit: Arc<Unit>,
        names: impl IntoIterator<Item = (&'a Name, Entity)>,
        body: &dyn Fn(),
    ) {
        let scope = Scope::new(unit, Some(self.scope()), self.memory.birth());
        names.into_iter().for_each(|(name, entity)| scope.set(name, entity));
        self.within(&scope, body);
        scope.clear();
    }

    /// Where a scalar test holds.
    pub(super) fn holds(&self, test: Value) -> Mask {
        let test = test.numbers();
        require!(
            test.ty == Numeric::Logical && test.shape.is_empty(),
            "this test must be one logical"
        );
        self.graph().mask(&self.memory.require_set(&test.node))
    }

    /// Runs each body where its test is the first to hold. One without a test takes all that is left.
    fn branches<'a, T>(
        &self,
        branches: impl Iterator<Item = (Option<T>, &'a Body)>,
        holds: impl Fn(T) -> Mask,
    ) {
        let (graph, mut rest, mut after) = (self.graph(), self.mask(), Mask::NEVER);
        for (test, body) in branches {
            if graph.is_dead(rest) {
                break;
            }
            self.memory.mask.set(rest);
            let test = test.map_or(Mask::ALWAYS, &holds);
            self.memory.mask.set(graph.and(rest, test));
            rest = graph.without(rest, test);
            if !graph.is_dead(self.mask()) {
                self.block(body);
            }
            after = graph.or(after, self.mask());
        }
        self.memory.mask.set(graph.or(after, rest));
    }

    fn if_construct(&self, branches: &[Branch]) {
        // A test that only decides what is printed may rest on a clock, or on an omitted routine.
        let only_prints = |branch: &Branch| branch.body.iter().all(|each| self.is_idle(each));
        if branches.iter().all(only_prints)
            && !branches
                .iter()
                .flat_map(|branch| &branch.test)
                .any(|test| self.calls_a_procedure(test))
        {
            return;
        }
        self.branches(
            branches.iter().map(|branch| {
                (branch.test.as_ref().map(|test| (&branch.site, test)), &branch.body)
            }),
            |(site, test)| {
                self.go_to(site);
                self.holds(self.value(test))
            },
        );
    }

    fn select_case(&self, selector: &Expr, cases: &[(Vec<Expr>, Body)]) {
        let (graph, selector) = (self.graph(), self.value(selector));
        let compare = |operator, bound: &Expr| {
            self.holds(self.binary(&operator, selector.clone(), self.value(bound)))
        };
        let matches = |value: &Expr| match (value, selector.ty()) {
            (Expr::Range(parts), _) => {
                let side = |at: usize, operator| {
                    parts[at].as_ref().map_or(Mask::ALWAYS, |bound| compare(operator, bound))
                };
                graph.and(side(0, Operator::GreaterEqual), side(1, Operator::LessEqual))
            }
            (_, Type::Numeric(Numeric::Logical)) => compare(Operator::Eqv, value),
            _ => compare(Operator::Equal, value),
        };
        let (defaults, others): (Vec<_>, Vec<_>) =
            cases.iter().partition(|(values, _)| values.is_empty());
        let cases = others
            .into_iter()
            .chain(defaults)
            .map(|(values, body)| (Some(values).filter(|values| !values.is_empty()), body));
        self.branches(cases, |values| {
            values.iter().fold(Mask::NEVER, |any, value| graph.or(any, matches(value)))
        });
    }

    fn select_type(&self, name: &Name, selector: &Expr, cases: &[(Option<Base>, Body)]) {
        let entity = self.selected(selector);
        let Entity::Variable(crate::memory::View { ty: Type::Record(layout), .. }) = &entity else {
            refuse!("this selector has no derived type")
        };
        let distance = |case: &Option<Base>| match case {
            Some(Base::Type(name)) => {
                self.layout(name).filter(|wanted| wanted.is(layout)).map(|_| 0)
            }
            Some(Base::Class(name)) => self
                .layout(name)
                .and_then(|wanted| layout.lineage().position(|each| each.is(&wanted)))
                .map(|at| at + 1),
            _ => Some(usize::MAX),
        };
        if let Some((_, body)) = cases
            .iter()
            .filter_map(|(case, body)| Some((distance(case)?, body)))
            .min_by_key(|case| case.0)
        {
            self.construct(Arc::default(), [(name, entity.clone())], &|| self.block(body));
        }
    }

    /// Its masks apply to what is written and to the checks of single elements. They cannot be the
    /// statement's own, since a function may reduce whole arrays.
    fn where_construct(&self, branches: &[Branch], mut rest: Mask, mut shape: Option<Shape>) {
        let graph = self.graph();
        for Branch { site, test, body } in branches {
            self.go_to(site);
            let test = test.as_ref().map_or(Mask::ALWAYS, |test| {
                let test = self.memory.guarded(rest, || self.numbers(test));
                require!(
                    test.ty == Numeric::Logical
                        && test.shape == *shape.get_or_insert(test.shape.clone()),
                    "this mask does not conform"
                );
                self.memory.guarded(rest, || graph.mask(&self.memory.require_set(&test.node)))
            });
            let mask = graph.and(rest, test);
            rest = graph.without(rest, test);
            for Statement { site, action } in body {
                self.go_to(site);
                match action {
                    Action::Where(inner) => {
                        self.deeper(|| self.where_construct(inner, mask, shape.clone()))
                    }
                    Action::Assign(path, value) => self.memory.guarded(mask, || {
                        require!(
                            Some(self.target(self.slot_or_storage(path)).shape()) == shape,
                            "this array does not conform to its mask"
                        );
                        self.assignment(path, value, mask);
                    }),
                    _ => refuse!("only assignments can stand within WHERE"),
                }
            }
        }
    }
}
