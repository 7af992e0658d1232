//! Procedures that are left out. All that one could have changed is unset afterwards, so the trace is
//! refused if any of that reaches a result.

mod moves;

use super::Machine;
use super::arithmetic::Numbers;
use super::assignment::ASSIGNMENT;
use super::calls::{Actual, Procedure};
use super::declarations::Layout;
use super::expressions::Value;
use super::names::Scope;
use crate::graph::Node;
use crate::halt::{refuse, require};
use crate::memory::{Held, Numeric, Type, View};
use crate::read::syntax::*;
use moves::Moves;
use rustc_hash::FxHashMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

/// A procedure's reach, judged from its text alone.
#[derive(Default)]
struct Reach {
    /// By procedure, which of its arguments it may change. All, until that is known.
    arguments: FxHashMap<*const Unit, Vec<Name>>,
    /// The variables that outlive the call.
    lasting: Vec<(Rc<Scope>, Name)>,
    /// By operator, the procedures that any type binds to it.
    bound: FxHashMap<Name, Vec<Procedure>>,
    /// The units in whose files it may move. `None` is any.
    units: Vec<Option<i64>>,
    /// The files that it may write, as far as their names are constants.
    outputs: Vec<PathBuf>,
    moves: Moves,
}

impl Machine {
    pub(super) fn is_omitted(&self, name: &str) -> bool {
        self.options.omit.iter().any(|each| {
            each.strip_suffix('*').map_or(each == name, |start| name.starts_with(start))
        })
    }

    pub(super) fn omit(
        &self,
        name: &Name,
        procedures: impl Iterator<Item = Procedure>,
        segment: &Segment,
    ) -> Option<View> {
        let (mut reach, procedures) = (Reach::default(), Vec::from_iter(procedures));
        let mark = self.graph().mark(&format!("what `{name}` may change, which is omitted"));
        let mut changed = self.changed_arguments(&mut reach, &procedures, segment);
        // The calls among its arguments are left out with it.
        for argument in segment.lists.iter().flatten() {
            argument.value.any_path(&mut |path| {
                changed.extend(self.changed_by_call(&mut reach, path, false));
                false
            });
            changed.extend(self.changed_by_operators(&mut reach, &argument.value));
        }
        let moves = &mut reach.moves;
        while let Some(at) = moves.aliases.iter().position(|(dummy, _)| moves.names.contains(dummy))
        {
            moves.names.insert(moves.aliases.swap_remove(at).1);
        }
        // All are found first, since one may be reached through a pointer that is spoilt.
        let mut views = Vec::new();
        for changed in &changed {
            if let Expr::Path(path) = changed
                && self.entity(&path[0].name, !path[0].lists.is_empty()).is_some()
                && !self.is_constant(changed)
                && let Actual::Storage(view, origin) = self.actual(changed)
            {
                views.push(origin.map_or(view, |origin| origin.0));
            }
        }
        views.extend(
            reach.lasting.iter().map(|(owner, name)| self.within(owner, || self.variable(name))),
        );
        views.iter().for_each(|view| self.spoil_moving(view, mark, &reach.moves));
        reach.units.iter().for_each(|&unit| self.files.borrow_mut().lose_place(unit));
        reach.outputs.into_iter().for_each(|path| self.files.borrow_mut().lose_contents(path));
        let result = procedures.first().and_then(|each| {
            let scope = Scope::lasting(each.unit.clone(), each.host.clone());
            Some(self.within(&scope, || {
                self.sort_of(&each.unit.declared[each.unit.result.as_ref()?]).into()
            }))
            .flatten()
        });
        let result = self.temporary(&result.unwrap_or(Type::Numeric(Numeric::Integer(4))), &[]);
        self.spoil(&result, mark);
        Some(result)
    }

    pub(super) fn spoil(&self, view: &View, mark: f64) {
        self.spoil_moving(view, mark, &Moves::default());
    }

    fn spoil_moving(&self, view: &View, mark: f64, moves: &Moves) {
        self.deeper(|| match &view.ty {
            Type::Numeric(Numeric::Complex(_)) | Type::Record(_) => (0..view.fields().len())
                .for_each(|at| self.spoil_moving(&view.field(at), mark, moves)),
            &Type::Numeric(ty) => {
                self.assign(view, &Numbers::scalar(Node::Number(mark, ty.dtype()), ty).into())
            }
            Type::Text(_) => self.assign(view, &Value::Text(Err(0))),
            Type::Slot(declared) => {
                let is_moved = moves.names.contains(&declared.declaration.name);
                for slot in view.elements(self.graph()) {
                    let (table, at) = self.cell(&slot);
                    let target = match self.memory.held(table, at) {
                        Some(Held::Target(target)) => Some(target),
                        _ => None,
                    };
                    let had_bounds = target.iter().any(|x| x.lower.iter().any(|&bound| bound != 1));
                    if is_moved && (had_bounds || moves.has_bounds) {
                        table.has_lost_bounds.set(true);
                    }
                    target.iter().for_each(|target| self.spoil_moving(target, mark, moves));
                    if is_moved || target.is_none() {
                        self.memory.forget(table, at);
                    }
                }
            }
        });
    }

    /// Without a source, that is all of them.
    fn changed_arguments(
        &self,
        reach: &mut Reach,
        procedures: &[Procedure],
        segment: &Segment,
    ) -> Vec<Expr> {
        let changed = Vec::from_iter(procedures.iter().map(|each| self.follow(reach, each)));
        self.note_moved_arguments(&mut reach.moves, procedures, segment);
        let may_change = |&(at, argument): &(usize, &Argument)| {
            let by = |(each, changed): (&Procedure, &Vec<Name>)| {
                argument
                    .keyword
                    .as_ref()
                    .or(each.unit.dummies.get(at))
                    .is_some_and(|dummy| changed.contains(dummy))
            };
            procedures.is_empty() || procedures.iter().zip(&changed).any(by)
        };
        segment
            .lists
            .iter()
            .take(1)
            .flatten()
            .enumerate()
            .filter(may_change)
            .map(|(_, argument)| argument.value.clone())
            .collect()
    }

    fn note_files(&self, reach: &mut Reach, verb: &str, options: &[Argument]) {
        let constant =
            |name| keyword(options, name).filter(|x| **x != Expr::Star && self.is_constant(x));
        let is_internal = keyword(options, "unit").is_some_and(|unit| self.is_a_string(unit));
        let opens_anew = verb == "open" && keyword(options, "newunit").is_none();
        if opens_anew || matches!(verb, "read" | "rewind" | "backspace") && !is_internal {
            reach.units.push(constant("unit").map(|unit| self.integer(unit)));
        }
        let says = |name, words: &[&str]| {
            constant(name).is_some() && words.contains(&&*self.word(options, name))
        };
        let is_output = says("status", &["new", "replace"])
            || says("action", &["write"])
            || says("position", &["append"]);
        let may_write = is_output
            || !says("status", &["old"])
                && !says("action", &["read"])
                && {
                    any_statement(&self.scope().unit.body, &mut |each| {
                        matches!(&each.action, Action::Transfer(verb, own, _) if &**verb == "write"
                    && keyword(own, "unit") == keyword(options, "unit").or(keyword(options, "newunit")))
                    })
                };
        reach.outputs.extend(
            constant("file").filter(|_| verb == "open" && may_write).map(|name| self.path(name)),
        );
    }

    /// By its declaration, or by the implicit rules.
    fn is_a_string(&self, expression: &Expr) -> bool {
        let Expr::Path(path) = expression else { return false };
        let (last, before) = path.split_last().expect("a path is not empty");
        let is_text = |ty: Option<&TypeSpec>| ty.is_some_and(|ty| ty.base == Base::Character);
        if let Some(layout) = self.record_at(before) {
            return layout.components.iter().any(|each| {
                each.name == last.name
                    && match &each.ty {
                        Type::Slot(slot) => is_text(slot.declaration.ty.as_ref()),
                        ty => matches!(ty, Type::Text(_)),
                    }
            });
        }
        let declared = self
            .owner(&last.name)
            .and_then(|(owner, own)| owner.unit.declared.get(&own)?.ty.clone());
        is_text(declared.or_else(|| self.implicit_type(&self.scope(), &last.name)).as_ref())
    }

    /// Gives the arguments that it may change.
    fn follow(&self, reach: &mut Reach, procedure: &Procedure) -> Vec<Name> {
        let unit = &procedure.unit;
        if let Some(known) = reach.arguments.get(&Arc::as_ptr(unit)) {
            return known.clone();
        }
        reach.arguments.insert(Arc::as_ptr(unit), unit.dummies.clone());
        let (scope, mut changed, first) =
            (Scope::lasting(unit.clone(), procedure.host.clone()), Vec::new(), reach.lasting.len());
        self.within(&scope, || {
            any_statement(&unit.body, &mut |statement| {
                self.go_to(&statement.site);
                self.changed_by(reach, &statement.action, &mut changed);
                false
            })
        });
        for dummy in unit.dummies.iter().map(|name| &unit.declared[name]).filter(|x| x.is_only_out)
        {
            changed.push(dummy.name.clone());
            reach.moves.names.extend(dummy.is_slot().then(|| dummy.name.clone()));
            if let Some(layout) = self.record_of(&scope, dummy) {
                self.note_moved_components(&mut reach.moves, &layout);
            }
        }
        // Its inner procedures may have changed its arguments too.
        changed.extend(
            reach
                .lasting
                .extract_if(first.., |(owner, _)| Rc::ptr_eq(owner, &scope))
                .map(|(_, name)| name),
        );
        changed.retain(|name| {
            let found = self.owners(&scope, name).first().cloned().or_else(|| {
                let host = scope
                    .chain()
                    .skip(1)
                    .filter(|host| host.unit.mentions.contains(name))
                    .last()?;
                Some((host.clone(), name.clone()))
            });
            let Some((owner, own)) = found else { return false };
            let (declared, is_own) = (owner.unit.declared.get(&own), Rc::ptr_eq(&owner, &scope));
            // A variable with an obstacle may share a block of COMMON, by EQUIVALENCE.
            if let Some(Declaration { obstacle: Some(reason), site, .. }) = declared
                && owner
                    .unit
                    .declared
                    .values()
                    .any(|each| each.obstacle.is_some() && each.common.is_some())
            {
                self.go_to(site);
                refuse!(
                    "{reason}, so what an omitted routine may change through it cannot be told"
                );
            }
            let is_variable = declared.map_or(
                owner.unit.mentions.contains(&own) && self.procedure(&owner, &own).is_none(),
                |each| {
                    // INTENT(IN) does not protect what is pointed to.
                    let may_point = || each.is_pointer || self.holds_pointers(&owner, each);
                    !each.is_parameter && !each.is_external && (!each.is_only_in || may_point())
                },
            );
            let is_saved = || {
                let is_fixed = |x: &Expr| self.within(&scope, || self.is_constant(x));
                declared.is_some_and(|each| each.is_saved)
                    || unit.saves_all
                        && !unit.dummies.iter().chain(&unit.result).any(|each| *each == own)
                        && declared.is_none_or(|each| each.extents.iter().all(is_fixed))
            };
            let is_lasting = || {
                declared.is_some_and(|each| each.common.is_some())
                    || !self.is_omitted(&unit.name) && is_saved()
            };
            if is_variable && (!is_own || is_lasting()) {
                reach.lasting.push((
                    if is_own {
                        Scope::lasting(unit.clone(), procedure.host.clone())
                    } else {
                        owner
                    },
                    own,
                ));
            }
            is_variable && is_own
        });
        scope.clear();
        reach.arguments.insert(Arc::as_ptr(unit), changed.clone());
        changed
    }

    fn changed_by(&self, reach: &mut Reach, action: &Action, changed: &mut Vec<Name>) {
        let root = |expression: &Expr| {
            if let Expr::Path(path) = expression { Some(path[0].name.clone()) } else { None }
        };
        self.note_moves(&mut reach.moves, action);
        if let Action::Transfer(verb, options, items) = action {
            self.note_files(reach, verb, options);
            for item in items {
                item.any_part(&mut |part| {
                    if let Expr::ImpliedDo(control, _) = part {
                        changed.push(control.counter.clone());
                    }
                    false
                });
            }
        }
        match action {
            Action::Assign(path, value) => {
                changed.push(path[0].name.clone());
                let operands = self.changed_operands(reach, &ASSIGNMENT.into(), value);
                changed.extend(operands.iter().filter_map(root));
                changed.extend(self.shared_with(path, value));
            }
            // What has another name may be changed through that.
            Action::Point(path, target) => {
                changed.extend([path[0].name.clone()].into_iter().chain(root(target)))
            }
            Action::Associate(pairs, _) => {
                changed.extend(pairs.iter().filter_map(|(_, selector)| root(selector)))
            }
            Action::SelectType(_, selector, _) => changed.extend(root(selector)),
            Action::Do(each) => {
                changed.extend(each.control.iter().map(|control| control.counter.clone()))
            }
            Action::Allocate(_, paths, options) | Action::Deallocate(paths, options) => {
                changed.extend(paths.iter().map(|path| path[0].name.clone()).chain(
                    ["stat", "errmsg"].iter().filter_map(|x| keyword(options, x)).filter_map(root),
                ));
                if let Some(source) = keyword(options, "source") {
                    changed.extend(paths.iter().flat_map(|path| self.shared_with(path, source)));
                }
            }
            Action::Transfer(verb, options, _) if !matches!(&**verb, "read" | "inquire") => {
                changed.extend(
                    ["iostat", "iomsg", "newunit"]
                        .iter()
                        .filter_map(|name| keyword(options, name))
                        .filter_map(root),
                );
                changed.extend(
                    keyword(options, "unit").filter(|x| self.is_a_string(x)).and_then(root),
                );
            }
            Action::Transfer(..) => {
                action.any_path(&mut |path| {
                    match self.namelist(&path[0].name) {
                        // Its members need not be visible here, and other variables may have their names.
                        Some((home, group)) if !Rc::ptr_eq(&home, &self.scope()) => {
                            for member in &home.unit.namelists[&group] {
                                let owner = self.owners(&home, member).first().cloned();
                                reach.lasting.push(owner.unwrap_or((home.clone(), member.clone())));
                            }
                        }
                        Some((home, group)) => {
                            changed.extend_from_slice(&home.unit.namelists[&group])
                        }
                        None => changed.push(path[0].name.clone()),
                    }
                    false
                });
            }
            Action::Block(unit) => {
                require!(unit.uses.is_empty(), "what a BLOCK with USE may change cannot be told")
            }
            Action::Refused(reason) => refuse!("{reason}"),
            _ => {}
        }
        action.any_path(&mut |path| {
            let is_subroutine = matches!(action, Action::Call(own) if std::ptr::eq(own, path));
            changed
                .extend(self.changed_by_call(reach, path, is_subroutine).iter().filter_map(root));
            false
        });
        let (paths, expressions) = action.parts();
        for each in paths.into_iter().flat_map(arguments_of).map(|x| &x.value).chain(expressions) {
            changed.extend(self.changed_by_operators(reach, each).iter().filter_map(root));
        }
    }

    fn changed_by_operators(&self, reach: &mut Reach, expression: &Expr) -> Vec<Expr> {
        let mut changed = Vec::new();
        expression.any_part(&mut |part| {
            for operator in part.operators() {
                changed.extend(self.changed_operands(reach, &operator.generic_name(), part));
            }
            false
        });
        changed
    }

    /// Follows all that an operator or assignment may stand for, since the text does not give the
    /// operands' types. Those are INTENT(IN), so they can change only through pointers.
    fn changed_operands(&self, reach: &mut Reach, name: &Name, operands: &Expr) -> Vec<Expr> {
        let bound = reach.bound.entry(name.clone()).or_insert_with(|| self.bound_to(name)).clone();
        let mut changed = Vec::new();
        for procedure in self.specifics(name).iter().chain(&bound) {
            let (unit, own) = (&procedure.unit, self.follow(reach, procedure));
            let given = unit.dummies.iter().skip(usize::from(&**name == ASSIGNMENT));
            for dummy in given.filter(|dummy| own.contains(dummy)) {
                operands.any_path(&mut |path| {
                    if let Some((owner, own)) = self.owner(&path[0].name)
                        && let Some(declared) = owner.unit.declared.get(&own)
                        && (unit.declared[dummy].is_pointer
                            || self.holds_pointers(&owner, declared))
                    {
                        changed.push(Expr::named(&path[0].name));
                    }
                    false
                });
            }
        }
        changed
    }

    /// What any type of the source binds to a generic name, or overrides that with.
    fn bound_to(&self, generic: &Name) -> Vec<Procedure> {
        if !self.source.binding_names.contains(generic) {
            return Vec::new();
        }
        let modules = self.source.modules.keys().filter_map(|name| self.module(name));
        let others = self.source.units.iter().map(|unit| Scope::lasting(unit.clone(), None));
        let scopes = Vec::from_iter(modules.chain(others));
        let types = || scopes.iter().flat_map(|x| x.unit.types.values().map(move |ty| (x, ty)));
        let names = types().filter_map(|(_, ty)| ty.generics.get(generic)).flatten();
        let bound = |name| {
            types().filter_map(move |(x, ty)| self.procedure(x, &ty.bindings.get(name)?.procedure))
        };
        let found = names.flat_map(bound).collect();
        scopes.iter().filter(|x| x.unit.role != Role::Module).for_each(|x| x.clear());
        found
    }

    /// The arguments that a path may change, if it is a call.
    fn changed_by_call(&self, reach: &mut Reach, path: &Path, is_subroutine: bool) -> Vec<Expr> {
        let segment = &path[path.len() - 1];
        if path.len() > 1 {
            require!(
                !is_subroutine && !self.source.binding_names.contains(&segment.name),
                "what a bound procedure may change cannot be told"
            );
            return Vec::new();
        }
        // One that is only named is an argument, and may be called by whatever gets it.
        let named = self.procedure(&self.scope(), &segment.name);
        let procedures = Vec::from_iter(named.into_iter().chain(self.specifics(&segment.name)));
        let is_foreign = self.owner(&segment.name).map_or_else(
            || !super::intrinsics::is_intrinsic(&segment.name),
            |(owner, own)| {
                owner.unit.declared.get(&own).is_some_and(|each| {
                    each.extents.is_empty()
                        && !each.is_intrinsic
                        && each.ty.as_ref().is_none_or(|ty| ty.base != Base::Character)
                })
            },
        );
        match is_subroutine || is_foreign || !procedures.is_empty() {
            true => self.changed_arguments(reach, &procedures, segment),
            false => Vec::new(),
        }
    }

    /// The variables whose targets a copy at `path` may come to share.
    fn shared_with(&self, path: &Path, value: &Expr) -> Vec<Name> {
        let mut names = Vec::new();
        if self.record_at(path).is_some_and(|layout| has_pointers(&layout)) {
            value.any_path(&mut |path| {
                names.push(path[0].name.clone());
                false
            });
        }
        names
    }

    fn holds_pointers(&self, owner: &Rc<Scope>, declared: &Declaration) -> bool {
        self.record_of(owner, declared).is_some_and(|layout| has_pointers(&layout))
    }

    /// Its derived type, unless it has none or that has no source.
    fn record_of(&self, owner: &Rc<Scope>, declared: &Declaration) -> Option<Rc<Layout>> {
        let (Base::Type(name) | Base::Class(name)) = &declared.ty.as_ref()?.base else {
            return None;
        };
        self.within(owner, || self.layout(name))
    }

    fn record_at(&self, path: &[Segment]) -> Option<Rc<Layout>> {
        let (owner, own) = self.owner(&path.first()?.name)?;
        let first = self.record_of(&owner, owner.unit.declared.get(&own)?)?;
        path[1..].iter().try_fold(first, |layout, segment| {
            match &layout.components.iter().find(|each| each.name == segment.name)?.ty {
                Type::Record(inner) => Some(inner.clone()),
                Type::Slot(slot) => self.record_of(&slot.scope, &slot.declaration),
                _ => None,
            }
        })
    }
}

/// An allocatable of a derived type counts as one, since that type may be its own.
fn has_pointers(layout: &Layout) -> bool {
    layout.components.iter().any(|component| match &component.ty {
        Type::Record(inner) => has_pointers(inner),
        Type::Slot(slot) => {
            let base = slot.declaration.ty.as_ref().map(|ty| &ty.base);
            slot.declaration.is_pointer || matches!(base, Some(Base::Type(_) | Base::Class(_)))
        }
        _ => false,
    })
}
