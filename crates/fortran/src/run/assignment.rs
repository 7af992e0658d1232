//! Assignment, pointers and allocation.

use super::Machine;
use super::arithmetic::{Numbers, huge_integer};
use super::calls::Actual;
use super::declarations::{Bounds, Declared};
use super::expressions::{Located, Value};
use super::names::Entity;
use crate::graph::{Mask, Node};
use crate::halt::{refuse, require};
use crate::memory::{Data, Held, Numeric, Type, View};
use crate::read::syntax::*;
use ebbtide_model::{Binary, Reduction};
use std::rc::Rc;

pub(super) const ASSIGNMENT: &str = "assignment(=)";

impl Machine {
    /// `mask` is narrower than the present one within WHERE.
    pub(super) fn assignment(&self, path: &Path, expression: &Expr, mask: Mask) {
        let target = match self.locate(path, false) {
            Located::Storage(view, _) => view,
            Located::Call(None, Segment { name, lists }) if lists.len() == 1 => {
                let dummy = |each: &Argument| {
                    each.value
                        .name()
                        .cloned()
                        .unwrap_or_else(|| refuse!("{}", self.undeclared(name)))
                };
                let formula = (lists[0].iter().map(dummy).collect(), expression.clone());
                let is_in_place = self.is_among_first_statements(path);
                require!(
                    is_in_place && self.entity(name, true).is_none() && !self.gives_a_pointer(name),
                    "`{name}` is not an array here"
                );
                return self.scope().set(name, Entity::Formula(formula.into()));
            }
            _ => self.slot_or_storage(path),
        };
        if mask == self.mask() && !self.postpones() && self.reduced(path, &target, expression) {
            return;
        }
        let value = self.value(expression);
        if matches!(value, Value::Object(_))
            || !matches!(target.ty, Type::Numeric(_) | Type::Text(_))
        {
            let with =
                |source| [target.clone(), source].map(|x| (None, Actual::Storage(x, None))).into();
            if let Some(procedure) = self.generic(&ASSIGNMENT.into(), &with(self.stored(&value))) {
                require!(mask == self.mask(), "a defined assignment within WHERE cannot be traced");
                require!(
                    !self.postpones(),
                    "a defined assignment cannot be traced if its size differs between a FORALL's turns"
                );
                // The right side is a value, which the procedure's own stores must not change.
                return drop(self.invoke(&procedure, with(self.copy_of(&value))));
            }
            self.require_plain_components(&value);
        }
        if let Type::Slot(declared) = &target.ty
            && declared.declaration.is_allocatable
        {
            self.allocate_for(&target, declared, expression, &value);
        }
        let target = self.target(target);
        self.require_conformance(&target, &value);
        if self.postpones() {
            self.postpone(target, value, mask)
        } else {
            self.fill(&target, &value, mask)
        }
    }

    /// Intrinsic assignment would call the assignments that are bound to its components.
    fn require_plain_components(&self, value: &Value) {
        let Value::Object(view @ View { ty: Type::Record(layout), .. }) = value else { return };
        for (at, component) in layout.components.iter().enumerate() {
            let parts = match &component.ty {
                Type::Record(_) => vec![view.field(at)],
                Type::Slot(slot) if slot.declaration.is_allocatable => {
                    view.field(at).elements(self.graph()).filter_map(|x| self.pointee(x)).collect()
                }
                _ => continue,
            };
            for part in parts {
                let Type::Record(inner) = &part.ty else { continue };
                require!(
                    !inner.lineage().any(|each| each.definition.generics.contains_key(ASSIGNMENT)),
                    "a component with an assignment of its own cannot be traced"
                );
                self.deeper(|| self.require_plain_components(&Value::Object(part)));
            }
        }
    }

    /// Statement functions come before all that runs.
    fn is_among_first_statements(&self, path: &Path) -> bool {
        let scope = self.scope();
        let defined = scope.unit.body.iter().map_while(|each| {
            if let Action::Assign(path, _) = &each.action { Some(path) } else { None }
        });
        let mut defined =
            defined.skip_while(|each| matches!(scope.get(&each[0].name), Some(Entity::Formula(_))));
        defined.next().is_some_and(|first| std::ptr::eq(first, path))
    }

    fn require_conformance(&self, target: &View, value: &Value) {
        let (have, wanted) = (value.shape(), target.shape());
        require!(
            have.is_empty() || have == wanted,
            "an array of shape {have:?} is assigned to one of shape {wanted:?}"
        );
    }

    pub(super) fn assign(&self, target: &View, value: &Value) {
        self.require_conformance(target, value);
        self.fill(target, value, self.mask());
    }

    /// The value is repeated along the dimensions that it lacks.
    pub(super) fn fill(&self, target: &View, value: &Value, mask: Mask) {
        let graph = self.graph();
        match (&target.ty, &target.data, value) {
            _ if target.shape().contains(&0) => {}
            (&Type::Numeric(ty), Data::Numbers(store), Value::Numbers(numbers)) => {
                self.memory.write(
                    store,
                    &target.key(graph),
                    &self.converted(numbers, ty).node,
                    mask,
                );
            }
            (&Type::Numeric(ty), _, Value::Numbers(numbers)) => {
                for (at, part) in self.converted(numbers, ty).parts().into_iter().enumerate() {
                    self.fill(&target.field(at), &part.into(), mask);
                }
            }
            (Type::Record(layout), _, Value::Object(source))
                if self.accepts(&target.ty, &source.ty) =>
            {
                for at in 0..layout.components.len() {
                    self.deeper(|| {
                        self.fill(&target.field(at), &self.load(&source.field(at)), mask)
                    });
                }
            }
            _ if mask != self.mask() => refuse!("only numbers can be assigned within WHERE"),
            (Type::Text(_), _, Value::Text(text)) => {
                target.elements(graph).for_each(|element| self.store_text(&element, text))
            }
            (Type::Text(_), _, Value::Object(source @ View { ty: Type::Text(length), .. })) => {
                let texts = Vec::from_iter(
                    source.elements(graph).map(|each| self.load_text(&each, *length)),
                );
                target
                    .elements(graph)
                    .zip(texts.iter().cycle())
                    .for_each(|(element, text)| self.store_text(&element, text));
            }
            (Type::Slot(declared), _, Value::Object(source @ View { ty: Type::Slot(_), .. })) => {
                let targets = Vec::from_iter(source.elements(graph).map(|each| self.pointee(each)));
                for (element, held) in target.elements(graph).zip(targets.iter().cycle()) {
                    let copy = |held: View| {
                        let mut copy = self.copy_of(&self.load(&held));
                        copy.lower = held.lower;
                        copy
                    };
                    self.point(
                        &element,
                        if declared.declaration.is_pointer {
                            held.clone()
                        } else {
                            held.clone().map(copy)
                        },
                    );
                }
            }
            _ => refuse!("a {} cannot be assigned to a {}", value.ty(), target.ty),
        }
    }

    /// Makes `s = s + x`, `s = max(s, x)` and their like one operation over the turns of the open lanes.
    fn reduced(&self, path: &Path, target: &View, expression: &Expr) -> bool {
        use Operator::*;
        let is_target = |each: &Expr| matches!(each, Expr::Path(other) if other == path);
        let all_are = |rest: &[(Operator, Expr)], wanted: &[Operator]| {
            rest.iter().all(|(operator, _)| wanted.contains(operator))
        };
        let (kind, terms): (_, Vec<(&Operator, &Expr)>) = match expression {
            _ if self.memory.lanes().is_empty() => return false,
            Expr::Chain(first, rest) if is_target(first) => {
                let kinds = [
                    (&[Add, Sub][..], Reduction::Sum),
                    (&[Mul], Reduction::Product),
                    (&[And], Reduction::Min),
                    (&[Or], Reduction::Max),
                ];
                let Some((_, kind)) = kinds.iter().find(|(operators, _)| all_are(rest, operators))
                else {
                    return false;
                };
                (*kind, rest.iter().map(|(operator, term)| (operator, term)).collect())
            }
            Expr::Path(call) if self.owner(&call[0].name).is_none() && call.len() == 1 => {
                let kind = match &*call[0].name {
                    "min" | "dmin1" | "min0" => Reduction::Min,
                    "max" | "dmax1" | "max0" => Reduction::Max,
                    _ => return false,
                };
                let (own, others): (Vec<_>, Vec<_>) =
                    arguments_of(call).map(|each| &each.value).partition(|each| is_target(each));
                if own.is_empty() || others.is_empty() {
                    return false;
                }
                (kind, others.into_iter().map(|term| (&Add, term)).collect())
            }
            _ => return false,
        };
        self.reduce_into(target, kind, &terms, false)
    }

    /// Makes `if (x < s) s = x` one operation likewise.
    pub(super) fn kept_extreme(&self, branches: &[Branch]) -> bool {
        use Operator::*;
        let [Branch { test: Some(Expr::Chain(left, rest)), body, .. }] = branches else {
            return false;
        };
        let ([(operator, right)], [Statement { action: Action::Assign(path, term), .. }]) =
            (&rest[..], &body[..])
        else {
            return false;
        };
        let is_target = |each: &Expr| matches!(each, Expr::Path(other) if other == path);
        let kind =
            match (operator, **left == *term && is_target(right), is_target(left) && right == term)
            {
                (Less | LessEqual, true, _) | (Greater | GreaterEqual, _, true) => Reduction::Min,
                (Greater | GreaterEqual, true, _) | (Less | LessEqual, _, true) => Reduction::Max,
                _ => return false,
            };
        !self.memory.lanes().is_empty()
            && !self.scope().unit.is_forall
            && self.reduce_into(&self.slot_or_storage(path), kind, &[(&Add, term)], true)
    }

    /// A comparison with NaN is false, so a term that `is_compared` first is passed over if it is NaN.
    fn reduce_into(
        &self,
        target: &View,
        kind: Reduction,
        terms: &[(&Operator, &Expr)],
        is_compared: bool,
    ) -> bool {
        let (&Type::Numeric(ty), Data::Numbers(store)) = (&target.ty, &target.data) else {
            return false;
        };
        let (graph, key) = (self.graph(), target.key(self.graph()));
        let lanes = self.memory.lanes_across(store, &key);
        let is_extreme = matches!(kind, Reduction::Min | Reduction::Max);
        // The order of a sum shows in single precision.
        let accumulates = lanes.is_empty()
            && kind == Reduction::Sum
            && matches!(ty, Numeric::Real(_))
            && self.memory.can_accumulate(store, &key);
        if lanes.is_empty() && !accumulates
            || target.size() == 0
            || self.is_single(ty) && !is_extreme
        {
            return false;
        }
        let term = |(operator, term): &(&Operator, &Expr)| {
            let term = self.numbers(term);
            self.require_conformance(target, &term.clone().into());
            let widest =
                self.alike(&term, &Numbers::scalar(Node::Number(0.0, ty.dtype()), ty))[0].ty;
            let is_exact = widest == ty
                || matches!((widest, ty), (Numeric::Real(_), Numeric::Real(_)))
                    && !self.is_single(ty);
            require!(is_exact, "`{}` is rounded in every turn", store.name);
            let term = self.converted(&term, ty);
            if **operator == Operator::Sub { self.negated(&term) } else { term }
        };
        if accumulates {
            let terms = Vec::from_iter(terms.iter().map(|&(operator, each)| {
                (
                    if *operator == Operator::Sub { Binary::Sub } else { Binary::Add },
                    term(&(&Operator::Add, each)),
                )
            }));
            self.memory.accumulate(store, &key, |old| {
                terms.iter().fold(old, |sum, (f, term)| graph.binary(*f, &sum, &term.node))
            });
            return true;
        }
        let huge = if let Numeric::Integer(kind) = ty { huge_integer(kind) } else { f64::INFINITY };
        let (operator, idle) = match (kind, ty) {
            (Reduction::Sum, _) => (Some(Operator::Add), 0.0),
            (Reduction::Product, _) => (Some(Operator::Mul), 1.0),
            (Reduction::Min, Numeric::Logical) => (Some(Operator::And), 1.0),
            (Reduction::Max, Numeric::Logical) => (Some(Operator::Or), 0.0),
            (Reduction::Min, _) => (None, huge),
            (Reduction::Max, _) => (None, -huge),
        };
        let both = |a: Numbers, b: Numbers| {
            operator.as_ref().map_or_else(
                || self.extreme(kind, &a, &b),
                |operator| self.operate(operator, &a, &b),
            )
        };
        let mut total = terms.iter().map(term).reduce(both).expect("there is a term").node;
        let idle = Node::Number(idle, ty.dtype());
        if is_compared && matches!(ty, Numeric::Real(_)) {
            total = graph.select(&graph.binary(Binary::Equal, &total, &total), &total, &idle);
        }
        let total = self.memory.reduce(store, &key, &lanes, kind, &total, &idle);
        if let Numeric::Integer(_) = ty {
            self.memory.require_set(&self.fitted(graph.checked(&total), ty));
        }
        true
    }

    pub(super) fn point(&self, slot: &View, target: Option<View>) {
        let (table, at) = self.cell(slot);
        self.memory.hold(table, at, target.map(Rc::new).map_or(Held::Nothing, Held::Target));
    }

    pub(super) fn slot(&self, path: &Path) -> (View, Rc<Declared>) {
        let view = self.slot_or_storage(path);
        let Type::Slot(declared) = view.ty.clone() else {
            refuse!("`{}` is not a pointer or an allocatable", path[path.len() - 1].name)
        };
        (view, declared)
    }

    /// A path without its last list, and that list.
    fn split_bounds<'a>(&self, path: &'a Path) -> (Path, Vec<&'a Expr>) {
        let mut bare = path.clone();
        bare.last_mut().expect("a path is not empty").lists.clear();
        (bare, path[path.len() - 1].lists.iter().flatten().map(|each| &each.value).collect())
    }

    pub(super) fn pointer_assignment(&self, path: &Path, expression: &Expr) {
        let (bare, extents) = self.split_bounds(path);
        let (slot, declared) = self.slot(&bare);
        let target = match expression {
            Expr::Null => None,
            Expr::Path(path) => match self.locate(path, false) {
                Located::Call(object, segment) => self.pointee(
                    self.call(object, segment).unwrap_or_else(|| refuse!("this is no target")),
                ),
                _ => self.pointee(self.slot_or_storage(path)),
            },
            _ => refuse!("this is no target"),
        };
        let target = target.map(|mut target| {
            let (lower, lens): (Vec<_>, Vec<_>) =
                extents.iter().map(|extent| self.extent(extent)).unzip();
            if let Some((last, leading)) = lens
                .iter()
                .copied()
                .collect::<Option<Vec<_>>>()
                .as_deref()
                .and_then(<[_]>::split_last)
            {
                target = target.sequence(
                    &self.memory,
                    &vec![0.into(); target.rank()],
                    leading,
                    Some(*last),
                );
            }
            target.lower.iter_mut().zip(lower).for_each(|(own, given)| *own = given);
            let sort = self.within(&declared.scope, || self.sort_of(&declared.declaration));
            let fits = target.rank() == declared.declaration.extents.len()
                && self.accepts(&sort, &target.ty)
                && !target.has_list();
            require!(fits, "`{}` cannot point to this", declared.declaration.name);
            target
        });
        self.point(&slot, target);
    }

    /// Gives a slot new storage. `like` tells a length or a type that its declaration leaves open.
    pub(super) fn allocate(
        &self,
        slot: &View,
        declared: &Declared,
        bounds: &[(i64, usize)],
        like: Option<Type>,
    ) -> View {
        let Declared { declaration, scope } = declared;
        require!(
            bounds.len() == declaration.extents.len(),
            "`{}` has {} dimensions",
            declaration.name,
            declaration.extents.len()
        );
        let length = || if let Some(Type::Text(length)) = like { Some(length) } else { None };
        let ty = self.within(scope, || self.type_of(declaration, length));
        let is_class =
            declaration.ty.as_ref().is_some_and(|spec| matches!(spec.base, Base::Class(_)));
        let ty = like.filter(|like| is_class && self.accepts(&ty, like)).unwrap_or(ty);
        let view = self.build(&declaration.name, &ty, bounds, &[], &self.memory.birth());
        self.point(slot, Some(view.clone()));
        view
    }

    /// An assignment allocates anew if the shape, the length or the type differs.
    fn allocate_for(&self, slot: &View, declared: &Declared, expression: &Expr, value: &Value) {
        let (old, spec) = (self.pointee(slot.clone()), declared.declaration.ty.as_ref());
        let is_open = spec.is_some_and(|spec| {
            matches!(spec.base, Base::Class(_)) || matches!(spec.length, Some(Expr::Range(_)))
        });
        let is_same_type = |old: &View| match (&old.ty, value.ty()) {
            (Type::Text(a), Type::Text(b)) => *a == b,
            (Type::Record(a), Type::Record(b)) => a.is(&b),
            _ => true,
        };
        let bounds = match &old {
            Some(old) if value.shape().is_empty() || value.shape() == old.shape() => {
                if !is_open || is_same_type(old) {
                    return;
                }
                old.bounds()
            }
            _ => self.bounds_of(expression, value),
        };
        self.allocate(slot, declared, &bounds, Some(value.ty()));
    }

    /// Only a whole variable has lower bounds other than 1.
    fn bounds_of(&self, expression: &Expr, value: &Value) -> Bounds {
        if let Expr::Path(path) = expression
            && path[path.len() - 1].lists.is_empty()
            && let Located::Storage(view, _) = self.locate(path, false)
        {
            return self.target(view).bounds();
        }
        value.shape().into_iter().map(|len| (1, len)).collect()
    }

    pub(super) fn allocation(&self, spec: Option<&TypeSpec>, paths: &[Path], options: &[Argument]) {
        let model = keyword(options, "source")
            .or(keyword(options, "mold"))
            .map(|each| (each, self.value(each)));
        let like = spec
            .map(|spec| self.type_from(spec, || None))
            .or(model.as_ref().map(|(_, value)| value.ty()));
        let mut failure = None;
        for path in paths {
            let (bare, extents) = self.split_bounds(path);
            let (slot, declared) = self.slot(&bare);
            if declared.declaration.is_allocatable && self.pointee(slot.clone()).is_some() {
                failure = Some(format!("`{}` is allocated already", declared.declaration.name));
                break;
            }
            let bounds = match &model {
                Some((expression, value)) if extents.is_empty() => {
                    self.bounds_of(expression, value)
                }
                _ => self.bounds(extents, &[]),
            };
            let view = self.allocate(&slot, &declared, &bounds, like.clone());
            model
                .iter()
                .filter(|_| keyword(options, "source").is_some())
                .for_each(|(_, value)| self.assign(&view, value));
        }
        self.report(options, failure);
    }

    pub(super) fn deallocation(&self, paths: &[Path], options: &[Argument]) {
        let mut failure = None;
        for (slot, declared) in paths.iter().map(|path| self.slot(path)) {
            if self.pointee(slot.clone()).is_none() {
                failure = Some(format!("`{}` is not allocated", declared.declaration.name));
                break;
            }
            self.point(&slot, None);
        }
        self.report(options, failure);
    }

    fn report(&self, options: &[Argument], failure: Option<String>) {
        if let Some(message) = keyword(options, "errmsg").filter(|_| failure.is_some()) {
            self.assign(&self.storage(message), &Value::Text(Err(0)));
        }
        match (keyword(options, "stat"), failure) {
            (Some(status), failure) => {
                self.assign(&self.storage(status), &i64::from(failure.is_some()).into())
            }
            (None, Some(failure)) => refuse!("{failure}"),
            (None, None) => {}
        }
    }
}
