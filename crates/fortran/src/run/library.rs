//! Calls one of the source's routines from a model.
//!
//! Every call begins from the source's own initial state, after the calls that set it up. So nothing
//! passes unseen from one call to another, as it could not within a step that is traced only once.

use super::calls::{Actual, Actuals, Procedure, ordered};
use super::names::{Entity, Scope};
use super::{Given, Machine, Options};
use crate::Source;
use crate::graph::{Axes, Axis, Mask, Node};
use crate::halt::{refuse, require};
use crate::memory::{Held, Trial, whole};
use crate::read::syntax::{Name, Site, Unit};
use std::rc::Rc;
use std::sync::Arc;

#[derive(Clone, Debug, Default)]
pub struct Call {
    /// As `name` or `module.name`.
    pub routine: String,
    /// Each with its keyword, if it has one.
    pub arguments: Vec<(Option<String>, Given)>,
    /// So many last axes of the arguments run over separate calls. For an elemental routine, all do.
    pub columns: usize,
    /// Variables of modules to set first, by `name` or `module.name`. Then the routine may be left empty.
    pub variables: Vec<(String, Given)>,
}

pub struct Returned {
    /// A function's result, or what a subroutine has left in each argument that it was given.
    pub values: Result<Given, Vec<Given>>,
    /// The loops that had to run turn by turn, as `file:line: reason`.
    pub unrolled: Vec<String>,
}

impl Source {
    /// Traces `call`, once the calls of `setup` have set the modules' variables. A refusal names its line.
    pub fn call(
        self: &Arc<Self>,
        options: &Options,
        setup: &[Call],
        call: &Call,
    ) -> Result<Returned, String> {
        let machine = Machine::new(self, options);
        let traced = || {
            machine.check_replacements();
            for each in setup {
                require!(each.columns == 0, "a call that sets variables up cannot have columns");
                let trial = machine.memory.begin();
                machine.call_from_model(each, false);
                machine.memory.keep(&trial);
            }
            machine.graph().perform(&machine.memory.take_effects(None));
            let (trial, places) = (machine.memory.begin(), machine.files.borrow_mut().begin_call());
            let values = machine
                .call_from_model(call, true)
                .unwrap_or_else(|| refuse!("a routine must be named"));
            machine.graph().perform(&machine.memory.take_effects(None));
            machine.require_no_memory(&trial, &call.routine);
            if let Some(path) = machine.files.borrow().moved_since(&places) {
                refuse!(
                    "`{}` reads on in {}, which a later call would not see. If this call sets things up, make it with `after`. \
                     Otherwise pass the records as arguments",
                    call.routine,
                    path.display()
                );
            }
            Returned { values, unrolled: machine.unrolled() }
        };
        // Instructions take their lines from the source from here on.
        ebbtide_model::attempt(&call.routine, || machine.explained(traced))
            .unwrap_or_else(|error| error.throw())
    }
}

impl Machine {
    /// The scope that can see `name` or `module.name`, and the name itself.
    fn scope_of(&self, qualified: &str) -> (Rc<Scope>, Name) {
        let qualified = qualified.to_lowercase();
        if let Some((module, name)) = qualified.split_once('.') {
            return (
                self.module(module)
                    .unwrap_or_else(|| refuse!("the module `{module}` is not among the sources")),
                name.into(),
            );
        }
        let name = Name::from(qualified);
        let is_its = |unit: &&Arc<Unit>| {
            let is_variable = unit.declared.get(&name).is_some_and(|each| !each.is_external);
            is_variable || unit.units.contains_key(&name) || unit.generics.contains_key(&name)
        };
        let mut homes = Vec::from_iter(
            self.source.modules.values().filter(is_its).map(|unit| unit.name.clone()),
        );
        homes.sort();
        match &homes[..] {
            [] => (Scope::lasting(Arc::default(), None), name),
            [only] if !self.source.procedures.contains_key(&name) => {
                (self.module(only).expect("it was listed"), name)
            }
            _ => {
                refuse!("`{name}` is defined more than once, so write it as `{}.{name}`", homes[0])
            }
        }
    }

    fn call_from_model(
        &self,
        call: &Call,
        wants_values: bool,
    ) -> Option<Result<Given, Vec<Given>>> {
        self.go_to(&Site::default());
        for (name, given) in &call.variables {
            let (scope, own) = self.scope_of(name);
            require!(
                scope.unit.declared.get(&own).is_some_and(|each| !each.is_parameter),
                "no module has a variable `{name}`"
            );
            self.within(&scope, || self.put(&self.variable(&own), given, &[], name));
        }
        let (scope, name) = (!call.routine.is_empty()).then(|| self.scope_of(&call.routine))?;
        let actuals = |columns: &Axes| -> Actuals {
            let actual = |(keyword, given): &(Option<String>, Given)| {
                (
                    keyword.as_ref().map(|each| each.to_lowercase().into()),
                    Actual::Given(given.clone(), columns.clone()),
                )
            };
            call.arguments.iter().map(actual).collect()
        };
        let procedure = self.within(&scope, || match &self.specifics(&name)[..] {
            [] => self
                .procedure(&scope, &name)
                .unwrap_or_else(|| refuse!("`{name}` is not among the sources' procedures")),
            specifics => {
                let columns =
                    (0..call.columns.min(16)).map(|number| Axis::column(number, 1)).collect();
                self.fitting(specifics, &actuals(&columns))
                    .unwrap_or_else(|| refuse!("no `{name}` takes these arguments"))
            }
        });
        let unit = &procedure.unit;
        let in_order = |columns| {
            ordered(unit, &actuals(columns)).unwrap_or_else(|mistake| refuse!("{mistake}"))
        };
        let none = Axes::new();
        let columns = self.columns(&procedure, &in_order(&none), call.columns);
        let lanes = Vec::from_iter(columns.iter().filter(|axis| axis.len > 1).map(|&axis| {
            let trial = self.memory.begin();
            self.memory.open_lane(&trial, axis, false);
            trial
        }));
        let scope = self.run(&procedure, in_order(&columns));
        self.go_to(&unit.site);
        let left_in = |name: &Name, has_columns: bool| match self
            .within(&scope, || self.entity(name, false))
        {
            Some(Entity::Variable(view)) if unit.result.as_ref() == Some(name) => self
                .pointee(view)
                .map_or(Given::Unset, |view| self.taken(&self.load(&view), &columns, true)),
            Some(Entity::Variable(view)) => self.taken_argument(&view, &columns, has_columns),
            _ => Given::Unset,
        };
        let values = wants_values.then(|| match &unit.result {
            Some(result) => Ok(left_in(result, true)),
            None => Err(Vec::from_iter(call.arguments.iter().enumerate().map(
                |(at, (keyword, given))| {
                    let name = keyword.as_ref().map_or_else(
                        || unit.dummies[at].clone(),
                        |keyword| keyword.to_lowercase().into(),
                    );
                    if unit.declared[&name].is_value {
                        return given.clone();
                    }
                    left_in(
                        &name,
                        given
                            .shape()
                            .is_none_or(|shape| shape.len() > unit.declared[&name].extents.len()),
                    )
                },
            ))),
        });
        scope.clear();
        for trial in lanes.iter().rev() {
            self.memory.settle_lane(trial);
            self.memory.keep(trial);
        }
        values
    }

    /// What the arguments' last axes broadcast to, the slowest first.
    fn columns(&self, procedure: &Procedure, actuals: &[Actual], count: usize) -> Axes {
        let (unit, mut shapes, mut nested) = (&procedure.unit, Vec::new(), Vec::new());
        for (name, actual) in unit.dummies.iter().zip(actuals) {
            let Actual::Given(given, _) = actual else { continue };
            shapes.extend(
                given.shape().and_then(|shape| {
                    Some(shape.get(unit.declared[name].extents.len()..)?.to_vec())
                }),
            );
            nested.extend(
                if let Given::Record(parts) = given { &parts[..] } else { &[] }
                    .iter()
                    .filter_map(|(_, part)| part.shape()),
            );
        }
        let most = |shapes: &[Vec<usize>]| shapes.iter().map(Vec::len).max().unwrap_or(0);
        let count = if unit.is_elemental { most(&shapes).max(count) } else { count };
        if most(&shapes) < count {
            shapes.extend(nested.into_iter().max_by_key(Vec::len));
        }
        require!(count <= most(&shapes).min(16), "no argument has {count} axes of columns");
        let len = |number: usize| {
            shapes
                .iter()
                .filter_map(|shape| shape.iter().rev().nth(number))
                .copied()
                .find(|&len| len != 1)
                .unwrap_or(1)
        };
        require!(
            (0..count).all(|number| len(number) > 0),
            "there are no columns to call `{}` for",
            unit.name
        );
        (0..count).rev().map(|number| Axis::column(number, len(number))).collect()
    }

    /// Refuses a call that has changed what a later one could read.
    fn require_no_memory(&self, trial: &Trial, routine: &str) {
        let graph = self.graph();
        let mut stores =
            Vec::from_iter(self.memory.written(trial).into_iter().map(|(store, _)| store));
        let mut seen = rustc_hash::FxHashSet::default();
        stores.retain(|store| seen.insert(Rc::as_ptr(store)));
        let contents = || {
            Vec::from_iter(
                stores.iter().map(|store| store.peek(graph, &whole(&store.shape), Mask::ALWAYS)),
            )
        };
        let (after, cells) = (contents(), self.memory.changed_cells(trial));
        self.memory.undo(trial);
        let was_set =
            |before: &Node| !before.is_known() || graph.shadow(before, true).range().0 == 0.0;
        let numbers = stores
            .iter()
            .zip(contents())
            .zip(after)
            .filter(|((_, before), after)| was_set(before) && !before.is_same(after));
        let others = cells
            .iter()
            .filter(|(table, _, before)| table.is_of_slots || *before != Some(Held::Nothing));
        let is_needed = |name: &&Name| {
            !self.options.scratch.iter().any(|each| name.split('%').next() == Some(each))
        };
        if let Some(name) = numbers
            .map(|((store, _), _)| &store.name)
            .chain(others.map(|(table, ..)| &table.name))
            .find(is_needed)
        {
            refuse!(
                "`{routine}` changes `{name}`, which a later call would not see. If this call sets things up, make it with `after`. \
                 If no later call needs that variable, name it in `scratch`"
            );
        }
    }
}
